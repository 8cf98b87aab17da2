//! `bench producers`: one stream with millions of producers, through a failover, and what that does
//! to the other streams of its shard.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use clap::Args;
use freshet_client::{
    Ack, Answer, Append, Bodies, Client, ContentType, Expiry, Item, Op, ProducerId, Stamp,
};
use freshet_harness::procfs;
use freshet_load::Latencies;
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use indicatif::ProgressBar;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use super::progress::progress;
use super::rig::Rig;
use super::shelf::{Shelf, write};
use super::{RigOptions, probe};

const APPENDS_PER_BATCH: u64 = 1_000;
const BATCHES_IN_FLIGHT: usize = 16;
/// Enough small streams that every shard has some on both sides of the crowded one.
const BYSTANDERS: u64 = 1_000;
/// The small streams that are read cold, of the crowded stream's shard and of others.
const COLD_READS: usize = 16;

#[derive(Args, Debug)]
pub struct ProducersOptions {
    /// Producers, each of which appends once
    #[arg(long, default_value_t = 4_000_000, value_parser = clap::value_parser!(u64).range(1..))]
    producers: u64,
    /// The length of each one's random ID
    #[arg(long, default_value_t = 36, value_parser = clap::value_parser!(u16).range(16..=256))]
    id_bytes: u16,
    /// New producers a second
    #[arg(long, default_value_t = 50_000, value_parser = clap::value_parser!(u32).range(1..))]
    rate: u32,
    /// Appends to time on a neighbour, and duplicates to send
    #[arg(long, default_value_t = 1_000, value_parser = clap::value_parser!(u64).range(1..))]
    samples: u64,
    #[command(flatten)]
    rig: RigOptions,
}

/// The stream with the many producers, and how it is written.
struct Crowd {
    shelf: Shelf,
    seed: u64,
    producers: u64,
    id_bytes: u16,
    rate: u32,
    samples: u64,
}

/// In the order of names, it lies in the middle of the bystanders.
const CROWDED: u64 = 5;

pub async fn run(options: ProducersOptions) -> Result<()> {
    let ProducersOptions { producers, id_bytes, rate, samples, rig } = options;
    rig.run(async |rig| {
        let (seed, small) = (rig.seed, Shelf::new("small", rig.seed));
        let crowd =
            Crowd { shelf: Shelf::new("crowded", seed), seed, producers, id_bytes, rate, samples };
        let creates = (0..BYSTANDERS).map(|stream| small.create(stream, 1, Expiry::Never));
        write(&rig.client, creates.chain([crowd.shelf.create(CROWDED, 0, Expiry::Never)])).await?;
        rig.note("producers", producers);

        let acks = crowd.fill(rig).await?;
        let owner = rig.cluster.owner(crowd.shelf.name(CROWDED).as_str()).await?;
        rig.note("owner_peak_resident_mib", peak_resident_mib(rig, owner)?);
        rig.cluster.kill(owner).await?;
        crowd.send_duplicates(rig, &acks).await?;
        crowd.read_bystanders(rig, small).await?;

        let others = (0..rig.nodes).filter(|&node| node != owner);
        let peaks = others.map(|node| peak_resident_mib(rig, node));
        rig.note("others_peak_resident_mib", peaks.collect::<Result<Vec<_>>>()?);
        rig.cluster.restart(owner).await?;
        rig.settle().await?;
        rig.verify(BYSTANDERS + 3).await.map(drop)
    })
    .await
}

fn peak_resident_mib(rig: &Rig, node: usize) -> Result<u64> {
    Ok(procfs::peak_resident_bytes(rig.cluster.state().nodes[node].pid)? >> 20)
}

impl Crowd {
    /// The one append of the producer with this number, or an append without a producer.
    fn append(&self, producer: Option<u64>) -> Item {
        let stamp = producer.map(|number| {
            let mut random = StdRng::seed_from_u64(self.seed.wrapping_add(number));
            let digit = |_| char::from(b"0123456789abcdef"[random.random_range(0..16)]);
            let id = String::from_iter((0..self.id_bytes).map(digit));
            Stamp {
                producer: ProducerId::new(&id).expect("of a valid length"),
                epoch: 0,
                counter: 0,
            }
        });
        let bodies = Bodies::one(b"1").expect("a valid record");
        let append = Append { content_type: ContentType::JSON, bodies, stamp, ..Append::default() };
        self.shelf.item(CROWDED, Op::Append(append))
    }

    /// Sends the numbered appends at the rate, and returns the answers to the first and to a sample.
    async fn send(
        &self,
        client: &Client,
        numbers: Range<u64>,
        stamped: bool,
    ) -> Result<BTreeMap<u64, Ack>> {
        let bar = progress(
            if stamped { "New producers" } else { "Control" },
            numbers.end - numbers.start,
        );
        let (began, Range { start, end }) = (tokio::time::Instant::now(), numbers);
        let batch = async |first: u64| {
            tokio::time::sleep_until(began + Duration::from_secs(first - start) / self.rate).await;
            let numbers = first..end.min(first + APPENDS_PER_BATCH);
            let items = numbers.clone().map(|number| self.append(stamped.then_some(number)));
            let (client, items) = (client.clone(), Vec::from_iter(items));
            let answers = tokio::spawn(async move { client.batch(items).await }).await?;
            bar.inc(answers.len() as u64);
            let mut sample = Vec::new();
            for (number, answer) in numbers.zip(answers) {
                let Ok(Answer::Appended(ack)) = answer else { bail!("an append gave {answer:?}") };
                if number % self.producers.div_ceil(self.samples) == 0 {
                    sample.push((number, ack));
                }
            }
            Ok(sample)
        };
        let batches = stream::iter((start..end).step_by(APPENDS_PER_BATCH as usize)).map(batch);
        Ok(batches.buffer_unordered(BATCHES_IN_FLIGHT).try_concat().await?.into_iter().collect())
    }

    /// Brings in the producers. A neighbour's appends are timed while the last of them come, and for
    /// a control, beforehand under the same load without producers.
    async fn fill(&self, rig: &mut Rig) -> Result<BTreeMap<u64, Ack>> {
        let timed = probe::duration(self.samples).as_secs_f64() * f64::from(self.rate);
        let last = self.producers.saturating_sub(timed as u64)..self.producers;
        let (_, control) = self.send_beside_neighbour(rig, last.clone(), false).await?;

        // The first producer goes alone, so that it is the first to arrive.
        let (began, untimed) = (Instant::now(), last.start.max(1));
        let mut acks = self.send(&rig.client, 0..1, true).await?;
        acks.extend(self.send(&rig.client, 1..untimed, true).await?);
        let (rest, crowded) = self.send_beside_neighbour(rig, untimed..last.end, true).await?;
        acks.extend(rest);
        rig.note("new_producers_per_s", self.producers as f64 / began.elapsed().as_secs_f64());
        let ratio = rig.note_latencies("neighbour_append", &crowded)
            / rig.note_latencies("control_append", &control);
        rig.note("neighbour_append_p99_over_control", ratio);
        Ok(acks)
    }

    async fn send_beside_neighbour(
        &self,
        rig: &Rig,
        numbers: Range<u64>,
        stamped: bool,
    ) -> Result<(BTreeMap<u64, Ack>, Latencies)> {
        let shelf = Shelf::new(if stamped { "neighbour" } else { "control" }, self.seed);
        let neighbour = self.find(rig, shelf, 0..u64::MAX, true, 1).await?[0];
        write(&rig.client, [shelf.create(neighbour, 0, Expiry::Never)]).await?;
        // The neighbour is another client, with connections and a thread of its own.
        let client = Client::connect(rig.cluster.state().urls()).await?;
        let (producer, samples) = (client.producer(probe::eager()), self.samples);
        let runtime = tokio::runtime::Handle::current();
        let probes = tokio::task::spawn_blocking(move || {
            let append = async |number| shelf.produce(&producer, neighbour, number).await;
            runtime.block_on(probe::time(samples, &ProgressBar::hidden(), append))
        });
        Ok((self.send(&rig.client, numbers, stamped).await?, probes.await??))
    }

    /// Up to `count` of the shelf's streams that are in the crowded stream's shard, or that are not.
    async fn find(
        &self,
        rig: &Rig,
        shelf: Shelf,
        streams: Range<u64>,
        same_shard: bool,
        count: usize,
    ) -> Result<Vec<u64>> {
        let crowded = rig.cluster.shard(self.shelf.name(CROWDED).as_str()).await?;
        let mut found = Vec::new();
        for stream in streams {
            if (rig.cluster.shard(shelf.name(stream).as_str()).await? == crowded) == same_shard {
                found.push(stream);
            }
            if found.len() == count {
                break;
            }
        }
        Ok(found)
    }

    /// Each must be refused, and told the numbers of its original.
    async fn send_duplicates(&self, rig: &mut Rig, acks: &BTreeMap<u64, Ack>) -> Result<()> {
        let (acks, client) = (Vec::from_iter(acks), rig.client.clone());
        let duplicate = async |at: u64| {
            let (&number, original) = acks[at as usize];
            match client.batch([self.append(Some(number))]).await.pop().context("no result")? {
                Ok(Answer::Appended(ack)) if ack.duplicate && ack.records == original.records => {
                    Ok(())
                }
                other => bail!("after a failover, producer {number}'s duplicate gave {other:?}"),
            }
        };
        let began = Instant::now();
        duplicate(0).await?;
        rig.note("first_duplicate_refused_after_kill_ms", began.elapsed().as_secs_f64() * 1e3);
        let bar = progress("Duplicates", acks.len() as u64);
        rig.note_latencies("duplicate", &probe::time(acks.len() as u64, &bar, duplicate).await?);
        rig.note("duplicates_refused", acks.len());
        Ok(())
    }

    /// Times the first reads of small streams beside the crowded one and elsewhere, and a listing.
    async fn read_bystanders(&self, rig: &mut Rig, small: Shelf) -> Result<()> {
        for (figure, same_shard) in [("neighbour_cold_read", true), ("control_cold_read", false)] {
            let streams = self.find(rig, small, 0..BYSTANDERS, same_shard, COLD_READS).await?;
            // All at once, or the first would warm the others.
            let read = async |&stream: &u64| {
                let began = Instant::now();
                small.read_back(&rig.client, stream, 0..1).await.map(|()| began.elapsed())
            };
            let mut latencies = Latencies::default();
            try_join_all(streams.iter().map(read))
                .await?
                .into_iter()
                .for_each(|it| latencies.record(it));
            rig.note_latencies(figure, &latencies);
        }
        let began = Instant::now();
        let listed: Vec<_> = rig.client.list_all("").try_collect().await?;
        rig.note("listing_ms", began.elapsed().as_secs_f64() * 1e3);
        ensure!(listed.len() as u64 == BYSTANDERS + 3, "{} streams are listed", listed.len());
        Ok(())
    }
}
