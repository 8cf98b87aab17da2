//! `bench idle`: what very many streams cost while nobody uses them, and how fast one wakes.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use clap::Args;
use freshet_client::{Expiry, Start};
use freshet_fake_s3::Stats;
use futures::{StreamExt, TryStreamExt, stream};
use rand::SeedableRng;
use rand::rngs::Xoshiro256PlusPlus;
use rand::seq::index;

use super::progress::{progress, wait};
use super::rig::Rig;
use super::shelf::{Shelf, write};
use super::{RigOptions, probe};

const CREATES_PER_BATCH: u64 = 3_000;
const BATCHES_IN_FLIGHT: usize = 32;
const BURSTS: u64 = 50;
const RECORDS_PER_BURST: u64 = 10;
/// A start takes a few requests to the store, each of a random length, so one start says little.
const REPLACEMENTS: usize = 5;
const WATCHES: u64 = 3;
const WARM_STREAMS: u64 = 16;

#[derive(Args, Debug)]
pub struct IdleOptions {
    /// Streams to create, each with one record
    #[arg(long, default_value_t = 40_000_000)]
    streams: u64,
    /// Calls of each kind to time; ten times as many streams are read back
    #[arg(long, default_value_t = 2_000, value_parser = clap::value_parser!(u64).range(1..))]
    samples: u64,
    /// How long to count the settled cluster's requests to the store
    #[arg(long, default_value = "60s", value_parser = humantime::parse_duration)]
    watch: Duration,
    #[command(flatten)]
    rig: RigOptions,
}

pub async fn run(IdleOptions { streams, samples, watch, rig }: IdleOptions) -> Result<()> {
    ensure!(streams >= 11 * samples, "create at least 11 streams for each of --samples");
    rig.run(async |rig| {
        let idle = Shelf::new("idle", rig.seed);
        let [histories, new] = ["history", "new"].map(|kind| Shelf::new(kind, rig.seed));
        let replacements = REPLACEMENTS.max(rig.nodes);
        let ready_when_empty = rig.replace_nodes(replacements).await?;
        let empty_bytes: u64 = rig.resident_bytes()?.iter().sum();

        let (before, began) = (rig.stats().await?, Instant::now());
        let record_bytes = fill(rig, idle, streams, histories, samples).await?;
        rig.note("streams", streams);
        rig.note("creates_per_s", streams as f64 / began.elapsed().as_secs_f64());
        rig.settle().await?;
        rig.note_bill(&before, &rig.stats().await?, record_bytes);
        watch_idle(rig, watch).await?;
        note_memory(rig, "per_stream", empty_bytes, streams).await?;
        rig.note("database_mb", rig.cluster.database_bytes().await? as f64 / 1e6);
        rig.note("runs", rig.gauges().await?.runs);

        let ready = rig.replace_nodes(replacements).await?;
        rig.note("ready_ms", ready.as_secs_f64() * 1e3);
        rig.note("ready_empty_ms", ready_when_empty.as_secs_f64() * 1e3);
        rig.note("ready_over_empty", ready.div_duration_f64(ready_when_empty));

        let mut rng = Xoshiro256PlusPlus::seed_from_u64(rig.seed);
        let chosen = index::sample(&mut rng, streams as usize, 11 * samples as usize).into_vec();
        let (to_wake, to_read) = chosen.split_at(samples as usize);
        time_calls(rig, [idle, histories, new], to_wake).await?;
        rig.settle().await?;
        note_memory(rig, "per_stream_on_new_nodes", empty_bytes, streams).await?;

        let untouched = to_read.iter().map(|&stream| (idle, stream as u64, 1));
        let woken = to_wake.iter().map(|&stream| (idle, stream as u64, 2));
        let long = (0..samples).map(|stream| (histories, stream, BURSTS * RECORDS_PER_BURST));
        read_back(rig, untouched.chain(woken).chain(long).collect()).await?;
        rig.settle().await?;
        rig.verify(streams + 2 * samples + WARM_STREAMS).await.map(drop)
    })
    .await
}

/// Counts the requests to the store in a stretch without moves. Shards that were placed by their
/// load are evened out some time after it has ended, and until then the cluster is not idle.
async fn watch_idle(rig: &mut Rig, watch: Duration) -> Result<()> {
    let read = async |rig: &Rig| {
        let Stats { put, get, head, list, delete, .. } = rig.stats().await?;
        anyhow::Ok((rig.cluster.view(0).await?.position, get, put + head + list + delete))
    };
    for spoiled in 0..WATCHES {
        let (position, gets_before, before) = read(rig).await?;
        wait("Watching the idle cluster", watch).await;
        let (later_position, gets_after, after) = read(rig).await?;
        rig.note("idle_store_gets", gets_after - gets_before);
        rig.note("idle_other_store_requests", after - before);
        rig.note("idle_watched_s", watch.as_secs_f64());
        rig.note("idle_watches_with_moves", spoiled + u64::from(later_position != position));
        if later_position == position {
            break;
        }
        rig.settle().await?;
    }
    Ok(())
}

/// Notes what the nodes hold beyond an empty cluster's memory, and how much of it is in caches.
async fn note_memory(rig: &mut Rig, label: &str, empty_bytes: u64, streams: u64) -> Result<()> {
    let resident = rig.resident_bytes()?.iter().sum::<u64>().saturating_sub(empty_bytes);
    let cached = rig.gauges().await?.cached_bytes;
    rig.note(format!("memory_bytes_{label}"), resident as f64 / streams as f64);
    rig.note(format!("cached_bytes_{label}"), cached as f64 / streams as f64);
    Ok(())
}

/// Creates the idle streams, and along the way writes the histories, a burst at a time.
async fn fill(rig: &Rig, idle: Shelf, streams: u64, histories: Shelf, count: u64) -> Result<u64> {
    let bar = progress("Creating streams", streams);
    let (created, mut created_so_far) = tokio::sync::watch::channel(0);
    let creating = stream::iter((0..streams).step_by(CREATES_PER_BATCH as usize))
        .map(|first| {
            let (client, batch) =
                (rig.client.clone(), first..streams.min(first + CREATES_PER_BATCH));
            tokio::spawn(async move {
                let creates = batch.clone().map(|stream| idle.create(stream, 1, Expiry::Never));
                anyhow::Ok((batch.end - batch.start, write(&client, creates).await?))
            })
        })
        .buffer_unordered(BATCHES_IN_FLIGHT)
        .map(|joined| joined?)
        .try_fold(0, async |sum, (count, bytes)| {
            bar.inc(count);
            created.send_replace(bar.position());
            Ok(sum + bytes)
        });
    let bursting = async {
        let mut bytes = 0;
        for burst in 0..BURSTS {
            created_so_far.wait_for(|&created| created >= streams * burst / BURSTS).await?;
            let records = burst * RECORDS_PER_BURST..(burst + 1) * RECORDS_PER_BURST;
            let appends = (0..count).map(|stream| histories.append(stream, records.clone()));
            bytes += write(&rig.client, appends).await?;
        }
        Ok(bytes)
    };
    tokio::try_join!(creating, bursting).map(|(created, appended)| created + appended)
}

/// Times each kind of call beside the one that it is compared with, all at once.
async fn time_calls(
    rig: &mut Rig,
    [idle, histories, new]: [Shelf; 3],
    cold: &[usize],
) -> Result<()> {
    let warm = Shelf::new("warm", rig.seed);
    let (client, samples) = (&rig.client, cold.len() as u64);
    write(client, (0..WARM_STREAMS).map(|stream| warm.create(stream, 0, Expiry::Never))).await?;
    rig.store.prepare_bare_gets().await?;

    let bar = progress("Timing calls", 5 * samples);
    let write = async |one| write(client, [one]).await.map(drop);
    let producer = client.producer(probe::eager());
    let (warm_append, create, cold_append, cold_read, bare_get) = tokio::try_join!(
        probe::time(samples, &bar, async |call| {
            warm.produce(&producer, call % WARM_STREAMS, call / WARM_STREAMS).await
        }),
        probe::time(samples, &bar, async |call| write(new.create(call, 1, Expiry::Never)).await),
        probe::time(samples, &bar, async |call| {
            write(idle.append(cold[call as usize] as u64, 1..2)).await
        }),
        probe::time(samples, &bar, async |call| {
            let chunk = client.stream(histories.name(call).as_str())?.read(Start::Oldest).await?;
            ensure!(histories.check(call, 0, &chunk)? > 0, "a history's first chunk is empty");
            Ok(())
        }),
        probe::time(samples, &bar, async |_| rig.store.bare_get().await),
    )?;
    let warm_append = rig.note_latencies("warm_append", &warm_append);
    let bare_get = rig.note_latencies("bare_get", &bare_get);
    for (name, latencies, other, p99) in [
        ("create", create, "warm_append", warm_append),
        ("cold_append", cold_append, "bare_get", bare_get),
        ("cold_history", cold_read, "bare_get", bare_get),
    ] {
        let ratio = rig.note_latencies(name, &latencies) / p99;
        rig.note(format!("{name}_p99_over_{other}"), ratio);
    }
    Ok(())
}

/// Checks streams, each given with its shelf and the number of its records.
async fn read_back(rig: &mut Rig, streams: Vec<(Shelf, u64, u64)>) -> Result<()> {
    let bar = progress("Reading a sample back", streams.len() as u64);
    let read = async |(shelf, stream, records): (Shelf, _, _)| {
        shelf.read_back(&rig.client, stream, 0..records).await.inspect(|()| bar.inc(1))
    };
    stream::iter(streams).map(Ok).try_for_each_concurrent(256, read).await?;
    rig.note("streams_read_back", bar.position());
    Ok(())
}
