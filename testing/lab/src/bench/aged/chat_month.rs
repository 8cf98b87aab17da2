//! `bench aged-chats`: what storage writes and costs in a month of two billion streams at peak load.
//!
//! A real node on the simulated clock takes one shard's part of [the load](super::chats), at its full rate and with
//! every size as it is. Only the day is shorter, and with it the TTL and `--reclaim-within`. So the shard has fewer
//! streams, but makes as many requests in a second as one of the target's. It lacks only the third tier of merges.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use bytesize::ByteSize;
use clap::{Args, value_parser};
use freshet_admission::Tenant;
use freshet_core::codec::Versioned;
use freshet_core::{Seq, Timestamp};
use freshet_load::{Content, Sizes};
use freshet_node::NodeConfig;
use freshet_sim::sandbox;
use freshet_storage::lsm::{CacheSizes, Manifest, RecordReader, RunReader};
use freshet_storage::{ReadError, RetryingStore};
use serde::Serialize;

use super::chats::{
    APPENDS, ChatLoad, ChatStream, MESSAGES, SHARDS, STEP, TURNS, TURNS_PER_SESSION, WRITERS,
};
use super::projection::Usage;
use super::simulated::{SimulatedCluster, simulate};
use super::store::CountingStore;
use crate::bench::store_meter::{Requests, SECONDS_PER_MONTH};

/// Streams begin to leave the bucket in the second day.
const DAYS_TO_SETTLE: u32 = 2;
const RECORD_BYTES: f64 = 240.0;
/// What a link adds to a record: its stream's name, a stamp and an answer.
const BYTES_BESIDE_A_RECORD: f64 = 60.0;
/// One call in ten is relayed, and two in three of those cross zones.
const SHARE_BETWEEN_ZONES: f64 = 0.1 * 2.0 / 3.0;
const DOLLARS_PER_GB_BETWEEN_ZONES: f64 = 0.02;

#[derive(Args, Clone, Debug)]
pub struct ChatMonthOptions {
    /// How long a day lasts on the nodes' clock, in seconds
    #[arg(long, default_value_t = 900, value_parser = value_parser!(u64).range(30..=86_400))]
    day_seconds: u64,
    /// The days that are counted, after two that are not
    #[arg(long, default_value_t = 2, value_parser = value_parser!(u32).range(1..))]
    days: u32,
    /// The percentage of answers that have no TTL
    #[arg(long, default_value_t = 0, value_parser = value_parser!(u64).range(..=100))]
    lasting_percent: u64,
    /// The PUTs a second to each writer's WAL, which are priced and not simulated
    #[arg(long, default_value_t = NodeConfig::default().log_puts_per_s)]
    log_puts: u32,
    /// The node's --stream-object-size
    #[arg(long)]
    stream_object_size: Option<ByteSize>,
    /// Keep short streams in the runs until they get objects of their own
    #[arg(long)]
    no_packs: bool,
    /// The same seed gives the same figures
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// End with the figures as one line of JSON
    #[arg(long)]
    json: bool,
}

#[derive(Debug, Serialize)]
struct ChatMonth {
    /// Bytes written for each compressed byte appended.
    amplification: Vec<(&'static str, f64)>,
    dollars: Vec<(&'static str, f64)>,
    gets_per_cold_replay: f64,
    share_of_cold_replays_within_two_gets: f64,
    runs_per_shard: f64,
    in_runs_tb: f64,
    records_read_back: u64,
}

pub fn run(options: ChatMonthOptions) -> Result<()> {
    let month = simulate(options.seed, live(options.clone()))()?;
    let tables = [
        ("Bytes written for each compressed byte appended", &month.amplification, 2),
        ("Dollars a month", &month.dollars, 0),
    ];
    for (title, rows, digits) in tables {
        println!("{title}");
        let sum = ("in all", rows.iter().map(|(_, figure)| figure).sum());
        rows.iter()
            .chain([&sum])
            .for_each(|(what, figure)| println!("{figure:>10.digits$}  {what}"));
    }
    println!(
        "A cold replay takes {:.2} GETs, and {:.0}% take two at most.",
        month.gets_per_cold_replay,
        100.0 * month.share_of_cold_replays_within_two_gets
    );
    println!(
        "A shard has {:.0} runs, and all runs hold {:.1} TB.",
        month.runs_per_shard, month.in_runs_tb
    );
    if options.json {
        println!("{}", serde_json::to_string(&month)?);
    }
    Ok(())
}

async fn live(options: ChatMonthOptions) -> Result<ChatMonth> {
    let day = Duration::from_secs(options.day_seconds);
    let mut config = NodeConfig {
        memory_bytes: 4 << 30,
        reclaim_within: day,
        sweep_every: day,
        idle_after: day / 4,
        ..NodeConfig::default()
    };
    config.tuning.checkpoint_bytes /= (SHARDS / WRITERS) as usize;
    config.tuning.packs_short_streams = !options.no_packs;
    if let Some(size) = options.stream_object_size {
        config.stream_object_bytes = size.0 as usize;
    }
    let mut cluster = SimulatedCluster::start_with(config, 1).await?;
    let mut load = ChatLoad::new(&cluster, day, options.lasting_percent).await?;
    let steps_per_day = day.div_duration_f64(STEP) as u32;
    for _ in 0..DAYS_TO_SETTLE * steps_per_day {
        load.step(&cluster).await?;
    }

    cluster.begin_counting();
    let (begun, appended_before) = (sandbox::now(), load.appended_bytes());
    let (probe, mut cold_gets, mut holdings) = (ColdProbe::new(&cluster), Vec::new(), Vec::new());
    for step in 0..options.days * steps_per_day {
        load.step(&cluster).await?;
        if step % 4 == 0 {
            let manifest = cluster.first_manifest().await?;
            cold_gets.extend(probe.replay(&cluster, &manifest, load.idle_conversation()).await?);
            let row_bytes: usize = manifest.tables().map(|table| table.to_bytes().len()).sum();
            holdings.push([
                manifest.runs.len() as f64,
                manifest.bytes() as f64,
                row_bytes as f64,
                manifest.tables().count() as f64,
            ]);
        }
    }
    let seconds = (day * options.days).as_secs_f64();
    ensure!((sandbox::now() - begun).as_secs_f64() < 1.1 * seconds, "the node has not kept up");
    let usage = cluster.usage(load.appended_bytes() - appended_before);
    let [runs_per_shard, run_bytes, row_bytes, tables] =
        [0, 1, 2, 3].map(|at| mean(holdings.iter().map(|it| it[at])));
    let streams_factor = 86_400.0 / day.as_secs_f64();
    // A shard's part of its writer's markers. Each run has a table, and the others grow with the streams.
    let full_tables = runs_per_shard + (tables - runs_per_shard + 1.0) * streams_factor;
    let markers = seconds / NodeConfig::default().checkpoint_every.as_secs_f64();
    let gets_per_cold_replay = mean(cold_gets.iter().copied());
    Ok(ChatMonth {
        amplification: amplification(&usage, markers * full_tables * row_bytes / tables),
        dollars: dollars(&usage, seconds, gets_per_cold_replay, options.log_puts),
        gets_per_cold_replay,
        share_of_cold_replays_within_two_gets: mean(
            cold_gets.iter().map(|&it| f64::from(it <= 2.0)),
        ),
        runs_per_shard,
        in_runs_tb: run_bytes * streams_factor * SHARDS / 1e12,
        records_read_back: load.read_back(&cluster).await?,
    })
}

fn mean(figures: impl ExactSizeIterator<Item = f64>) -> f64 {
    let count = figures.len() as f64;
    figures.sum::<f64>() / count
}

fn amplification(usage: &Usage, marker_bytes: f64) -> Vec<(&'static str, f64)> {
    let raw =
        Vec::from_iter((0..4000).flat_map(|it| Content::new(0, 0, Sizes::Messages).record(it)));
    let ratio =
        zstd::bulk::compress(&raw, 1).expect("it is in memory").len() as f64 / raw.len() as f64;
    let written = [
        ("records in runs", usage.run_record_bytes),
        ("packs", usage.pack_bytes),
        ("stream objects", usage.stream_object_bytes),
        ("directories", usage.directory_bytes),
        ("markers", marker_bytes),
    ];
    written.map(|(what, bytes)| (what, bytes / (usage.appended_bytes * ratio))).into()
}

fn dollars(usage: &Usage, seconds: f64, cold_gets: f64, log_puts: u32) -> Vec<(&'static str, f64)> {
    let (none, checkpoints) = (Requests::default(), usage.checkpoints);
    let monthly =
        |requests: Requests, count: f64| requests.times(count / seconds).dollars_per_month();
    // A writer's checkpoint has all of its shards, in three parts. Each part is read back, and one listing proves all.
    let checkpoint = Requests { put: 3.0, get: 3.0, list: 1.0, ..none };
    let merges = Requests {
        put: usage.run_puts - checkpoints,
        // At full size, little of a merge's input is still in memory.
        get: usage.run_gets - checkpoints
            + (usage.run_record_bytes + usage.directory_bytes) / super::projection::WINDOW_BYTES,
        list: usage.compactions,
        ..none
    };
    let others = Requests {
        list: (usage.others.list - checkpoints - usage.compactions).max(0.0),
        ..usage.others
    };
    // Among millions of stream objects, each new one takes a listing of its own as proof.
    let stream_objects = Requests { list: usage.streams.put, ..usage.streams };
    let replays = Requests { get: TURNS * cold_gets / TURNS_PER_SESSION as f64, ..none };
    let relayed_bytes = 2.0 * APPENDS * (RECORD_BYTES + BYTES_BESIDE_A_RECORD)
        + TURNS * MESSAGES as f64 * RECORD_BYTES;
    vec![
        ("checkpoints", monthly(checkpoint.times(checkpoints), WRITERS)),
        ("merges", monthly(merges, SHARDS)),
        ("packs: PUTs", monthly(Requests { put: usage.packs.put, ..none }, SHARDS)),
        ("packs: GETs", monthly(Requests { get: usage.packs.get, ..none }, SHARDS)),
        ("packs: listings", monthly(Requests { list: usage.packs.list, ..none }, SHARDS)),
        ("stream objects", monthly(stream_objects, SHARDS)),
        ("markers and claims", monthly(others, WRITERS)),
        ("replays, if only the first of a session is cold", replays.dollars_per_month()),
        (
            "the WAL, by arithmetic",
            Requests { put: WRITERS * f64::from(log_puts), ..none }.dollars_per_month(),
        ),
        (
            "between zones, by arithmetic",
            relayed_bytes * SHARE_BETWEEN_ZONES / 1e9
                * DOLLARS_PER_GB_BETWEEN_ZONES
                * SECONDS_PER_MONTH,
        ),
    ]
}

/// Reads as an owner would that has the filters in memory, and no block.
struct ColdProbe {
    store: Arc<CountingStore>,
    run_reader: RunReader,
}

impl ColdProbe {
    fn new(cluster: &SimulatedCluster) -> Self {
        let store = Arc::new(cluster.store.without_latency());
        let [index_bytes, block_bytes, reading_bytes, window_bytes] = [64 << 20; 4];
        let sizes =
            CacheSizes { index_bytes, block_bytes, fresh_bytes: 0, reading_bytes, window_bytes };
        let bucket = RetryingStore::new(store.clone(), cluster.node().host().clone());
        Self { store, run_reader: RunReader::new(bucket, sizes) }
    }

    /// The GETs for the stream's head, and for its records in the runs. `None` if a compaction got in the way.
    async fn replay(
        &self,
        cluster: &SimulatedCluster,
        manifest: &Manifest,
        stream: &ChatStream,
    ) -> Result<Option<f64>> {
        let (tenant, name, hash) =
            (Tenant::DEFAULT, &stream.name, cluster.node().seed().hash(&stream.name));
        let count_gets = async || {
            // The second call finds the reader idle.
            (0..2).for_each(|_| self.run_reader.release_if_idle());
            *self.store.usage.lock() = Usage::default();
            let head = self.run_reader.head(tenant, manifest, name, hash).await?;
            let (stream, records, since) = (head.id, Seq(0)..head.next, Timestamp(0));
            RecordReader {
                tenant,
                manifest,
                name,
                hash,
                stream,
                records,
                since,
                bytes: 4 << 20,
                is_replay: true,
            }
            .read(&self.run_reader)
            .await?;
            let usage = self.store.usage.lock();
            Ok(usage.run_gets + usage.packs.get + usage.streams.get)
        };
        // The first read loads the filters.
        match count_gets().await.and(count_gets().await) {
            Err(ReadError::Gone(_)) => Ok(None),
            gets => Ok(Some(gets?)),
        }
    }
}
