//! `bench batched`: records at a fixed rate through the Rust client's producers.
//!
//! A rate above what the nodes can take builds a backlog, which should make each record cheaper.

use std::ops::Range;
use std::pin::pin;
use std::time::Duration;

use anyhow::{Result, ensure};
use clap::Args;
use freshet_client::{Client, Config, ContentType, Expiry, ProducerConfig, Receipt, Seq};
use freshet_harness::procfs;
use freshet_load::Latencies;
use futures::future::try_join_all;
use futures::{StreamExt, stream};
use serde_json::json;
use tokio::sync::mpsc;
use tokio::task::unconstrained;
use tokio::time::{Instant, sleep, sleep_until};

use super::figures::{Figures, figures};
use super::options::Timing;
use super::storage::Shelf;
use super::target::Target;

#[derive(Args, Clone, Copy, Debug)]
#[command(next_help_heading = "Load")]
pub struct BatchedOptions {
    /// Records per second that are offered, over all producers
    #[arg(long, default_value_t = 40_000.0)]
    pub rate: f64,
    /// Streams being written, over all producers. They take turns
    #[arg(long, default_value_t = 10_000)]
    pub streams: u64,
    /// Producers, each with a client and streams of its own
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u64).range(1..))]
    pub producers: u64,
    #[command(flatten)]
    pub timing: Timing,
}

/// Which record is due when. Each producer has consecutive streams, which take turns.
#[derive(Clone, Copy)]
pub struct Schedule {
    pub options: BatchedOptions,
    pub shelf: Shelf,
    pub first_stream: u64,
    pub start: Instant,
}

impl Schedule {
    /// It starts now, on streams that no earlier run has used.
    pub fn new(options: BatchedOptions) -> Self {
        let shelf = Shelf::new("batched", rand::random());
        let first_stream = u64::from(rand::random::<u32>()) * options.streams;
        Self { options, shelf, first_stream, start: Instant::now() }
    }

    pub fn streams_per_producer(&self) -> u64 {
        self.options.streams.div_ceil(self.options.producers)
    }

    pub fn due(&self, stream: u64, number: u64) -> Instant {
        let streams = self.streams_per_producer();
        let turn = number * streams + (stream - self.first_stream) % streams;
        let rate = self.options.rate / self.options.producers as f64;
        self.start + Duration::from_secs_f64(turn as f64 / rate)
    }

    /// The time after the warm-up.
    pub fn measured(&self) -> Range<Instant> {
        let Timing { warm_up, duration, .. } = self.options.timing;
        self.start + warm_up..self.start + warm_up + duration
    }
}

/// What happened after the warm-up.
pub struct Measured {
    /// With those of the warm-up.
    pub records_stored: u64,
    duration: Duration,
    /// Of each record that was acknowledged, from when it was due.
    latencies: Latencies,
    node_cpu: Duration,
}

impl Measured {
    pub fn cpu_s_per_million(&self) -> f64 {
        self.node_cpu.as_secs_f64() * 1e6 / self.latencies.count() as f64
    }

    pub fn node_cores(&self) -> f64 {
        self.node_cpu.div_duration_f64(self.duration)
    }

    pub fn figures(&self) -> Figures {
        let records = self.latencies.count() as f64;
        figures([
            ("records_per_s", json!(records / self.duration.as_secs_f64())),
            ("records_per_node_cpu_s", json!(records / self.node_cpu.as_secs_f64())),
            ("ack_p50_ms", json!(self.latencies.percentile_ms(50.0))),
            ("ack_p99_ms", json!(self.latencies.percentile_ms(99.0))),
        ])
    }
}

/// Fails unless every record that a producer took is stored, under the right number.
pub async fn run(target: &Target, schedule: Schedule) -> Result<Measured> {
    let config = Config { token: target.tokens.first().cloned(), ..Config::default() };
    let connect = |_| Client::connect_with(&target.urls, config.clone());
    let clients = try_join_all((0..schedule.options.producers).map(connect)).await?;
    let spawn = |(client, index)| tokio::spawn(produce(client, schedule, index));
    let producers = Vec::from_iter(clients.into_iter().zip(0..).map(spawn));

    let duration = schedule.options.timing.duration;
    sleep_until(schedule.measured().start).await;
    let cpu_before = procfs::cpu_time(&target.pids)?;
    sleep(duration).await;
    let node_cpu = procfs::cpu_time(&target.pids)? - cpu_before;

    let mut measured =
        Measured { records_stored: 0, duration, latencies: Latencies::default(), node_cpu };
    for producer in producers {
        let (records, latencies) = producer.await??;
        measured.records_stored += records;
        measured.latencies += latencies;
    }
    Ok(measured)
}

/// Runs the share of the producer with this index, and returns how many records it stored.
async fn produce(client: Client, schedule: Schedule, index: u64) -> Result<(u64, Latencies)> {
    let streams = schedule.streams_per_producer();
    let first_stream = schedule.first_stream + index * streams;
    let shelf = schedule.shelf;
    let Range { start: measured_from, end } = schedule.measured();
    let producer = client.producer(ProducerConfig::of(ContentType::JSON).or_create(Expiry::Never));
    let (receipts, mut to_check) = mpsc::channel::<(u64, Instant, Receipt)>(1 << 20);

    let producing = async move {
        for turn in 0.. {
            let (stream, number) = (first_stream + turn % streams, turn / streams);
            let due = schedule.due(stream, number);
            let now = Instant::now();
            if due.max(now) >= end {
                break;
            } else if due > now {
                sleep_until(due).await;
            }
            let record = shelf.content(stream).record(number);
            let receipt = producer.append(&shelf.name(stream), record).await?;
            receipts.send((number, due, receipt)).await?;
        }
        anyhow::Ok(())
    };
    let checking = async {
        let mut latencies = Latencies::default();
        let mut records = 0;
        // In any order, or one slow record would hide all that were acknowledged behind it.
        // Under tokio's budget for a task, each poll would go through every receipt that waits.
        let settled = stream::poll_fn(|context| to_check.poll_recv(context)).map(
            |(number, due, receipt)| async move { (number, due, unconstrained(receipt).await) },
        );
        let mut settled = pin!(settled.buffer_unordered(usize::MAX));
        while let Some((number, due, got)) = settled.next().await {
            let got = got?.seq;
            ensure!(got == Seq(number), "a stream's record {number} was stored as {got}");
            records += 1;
            let now = Instant::now();
            if (measured_from..end).contains(&now) {
                latencies.record(now - due);
            }
        }
        Ok((records, latencies))
    };
    tokio::try_join!(producing, checking).map(|((), checked)| checked)
}
