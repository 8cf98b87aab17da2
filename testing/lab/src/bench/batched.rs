//! `bench batched`: records at a fixed rate through the Rust client's producers.
//!
//! A rate above what the nodes can take builds a backlog, which should make each record cheaper.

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

/// What happened after the warm-up.
pub struct Measured {
    duration: Duration,
    /// Of each record that was acknowledged, from when it was due.
    latencies: Latencies,
    node_cpu: Duration,
}

impl Measured {
    pub fn cpu_s_per_million(&self) -> f64 {
        self.node_cpu.as_secs_f64() * 1e6 / self.latencies.count() as f64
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
pub async fn run(target: &Target, options: BatchedOptions) -> Result<Measured> {
    let config = Config { token: target.tokens.first().cloned(), ..Config::default() };
    let connect = |_| Client::connect_with(&target.urls, config.clone());
    let clients = try_join_all((0..options.producers).map(connect)).await?;
    let (start, Timing { warm_up, duration, .. }) = (Instant::now(), options.timing);
    let spawn = |client| tokio::spawn(produce(client, options, start));
    let producers = Vec::from_iter(clients.into_iter().map(spawn));

    sleep_until(start + warm_up).await;
    let cpu_before = procfs::cpu_time(&target.pids)?;
    sleep(duration).await;
    let node_cpu = procfs::cpu_time(&target.pids)? - cpu_before;

    let mut latencies = Latencies::default();
    for producer in producers {
        latencies += producer.await??;
    }
    Ok(Measured { duration, latencies, node_cpu })
}

/// Runs one producer's share of the load.
async fn produce(client: Client, options: BatchedOptions, start: Instant) -> Result<Latencies> {
    let rate = options.rate / options.producers as f64;
    let streams = options.streams.div_ceil(options.producers);
    let measured_from = start + options.timing.warm_up;
    let end = measured_from + options.timing.duration;
    let shelf = Shelf::new("batched", rand::random());
    let first_stream = u64::from(rand::random::<u32>()) * streams;
    let producer = client.producer(ProducerConfig::of(ContentType::JSON).or_create(Expiry::Never));
    let (receipts, mut to_check) = mpsc::channel::<(u64, Instant, Receipt)>(1 << 20);

    let producing = async move {
        for turn in 0.. {
            let due = start + Duration::from_secs_f64(turn as f64 / rate);
            let now = Instant::now();
            if due.max(now) >= end {
                break;
            } else if due > now {
                sleep_until(due).await;
            }
            let (stream, number) = (first_stream + turn % streams, turn / streams);
            let record = shelf.content(stream).record(number);
            let receipt = producer.append(&shelf.name(stream), record).await?;
            receipts.send((number, due, receipt)).await?;
        }
        anyhow::Ok(())
    };
    let checking = async {
        let mut latencies = Latencies::default();
        // In any order, or one slow record would hide all that were acknowledged behind it.
        // Under tokio's budget for a task, each poll would go through every receipt that waits.
        let settled = stream::poll_fn(|context| to_check.poll_recv(context)).map(
            |(number, due, receipt)| async move { (number, due, unconstrained(receipt).await) },
        );
        let mut settled = pin!(settled.buffer_unordered(usize::MAX));
        while let Some((number, due, got)) = settled.next().await {
            let got = got?;
            ensure!(got == Seq(number), "a stream's record {number} was stored as {got}");
            let now = Instant::now();
            if (measured_from..end).contains(&now) {
                latencies.record(now - due);
            }
        }
        Ok(latencies)
    };
    tokio::try_join!(producing, checking).map(|((), latencies)| latencies)
}
