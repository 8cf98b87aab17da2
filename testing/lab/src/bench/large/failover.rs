//! `bench large-failover`: what large records do to small appends on their node, and to its failover.

use std::time::{Duration, Instant};

use anyhow::Result;
use freshet_client::{Client, Expiry, Producer, StreamName};
use freshet_harness::Cluster;
use freshet_load::Latencies;
use futures::future::try_join_all;
use indicatif::ProgressBar;
use tokio::time::sleep;

use super::load::LargeLoadOptions;
use super::{LargeOptions, connect};
use crate::bench::figures::{Figures, figures};
use crate::bench::storage::probe;
use crate::bench::{Shelf, write};

/// The node that owns every stream, and is killed.
const VICTIM: usize = 0;
/// So much more than the other node's that the balancer leaves the load where it is.
const VICTIM_WEIGHT: &str = "--weight=1000";
const SMALL_STREAMS: u32 = 16;
/// How long the load runs before small appends are timed.
const WARM_UP: Duration = Duration::from_secs(1);
/// How long the load goes on after the kill.
const AFTER_KILL: Duration = Duration::from_secs(3);

pub async fn run(mut options: LargeOptions) -> Result<()> {
    options.own.node_flags.push(VICTIM_WEIGHT.to_owned());
    options.run(2, measure).await
}

async fn measure(cluster: &mut Cluster, mut load: LargeLoadOptions) -> Result<Figures> {
    cluster.remove_node_flag(VICTIM_WEIGHT);
    cluster.add_nodes(1).await?;
    let client = connect(cluster).await?;
    let mut small = SmallStreams::create(cluster, &client).await?;
    let large = Shelf::new("large", 0);
    let names = numbers_on_victim(cluster, large, load.streams).await?;
    let names: Vec<_> = names.into_iter().map(|number| large.name(number)).collect();
    let timed_for = load.duration;
    let quiet = small.time_appends(timed_for).await?;

    load.duration += WARM_UP + AFTER_KILL;
    let writing = load.start(cluster, names.clone()).await?;
    sleep(WARM_UP).await;
    let loaded = small.time_appends(timed_for).await?;
    let share_on_victim = share_on_victim(cluster, &names).await?;
    let uncheckpointed_bytes = cluster.gauges(VICTIM).await?.unchecked_bytes;

    let killed = Instant::now();
    cluster.kill(VICTIM).await?;
    small.append_to_each().await?;
    let failover = killed.elapsed();
    let written = writing.await?;
    written.replay(&client).await?;
    small.read_back(&client).await?;

    let p99 = |latencies: &Latencies| latencies.percentile_ms(99.0).unwrap_or(f64::NAN);
    Ok(figures([
        ("offered_mb_per_s", (written.megabytes() / load.duration.as_secs_f64()).into()),
        ("large_ack_p50_ms", written.latencies.percentile_ms(50.0).into()),
        ("small_quiet_p50_ms", quiet.percentile_ms(50.0).into()),
        ("small_quiet_p99_ms", p99(&quiet).into()),
        ("small_loaded_p50_ms", loaded.percentile_ms(50.0).into()),
        ("small_loaded_p99_ms", p99(&loaded).into()),
        ("small_p99_over_quiet", (p99(&loaded) / p99(&quiet)).into()),
        ("share_of_streams_on_killed_node", share_on_victim.into()),
        ("uncheckpointed_mb_at_kill", (uncheckpointed_bytes as f64 / 1e6).into()),
        ("failover_s", failover.as_secs_f64().into()),
    ]))
}

/// Streams of small records on the victim, which all have the same length.
struct SmallStreams {
    shelf: Shelf,
    numbers: Vec<u64>,
    producer: Producer,
    records_each: u64,
}

impl SmallStreams {
    async fn create(cluster: &Cluster, client: &Client) -> Result<Self> {
        let shelf = Shelf::new("small", rand::random());
        let numbers = numbers_on_victim(cluster, shelf, SMALL_STREAMS).await?;
        write(client, numbers.iter().map(|&number| shelf.create(number, 0, Expiry::Never))).await?;
        Ok(Self { shelf, numbers, producer: client.producer(probe::eager()), records_each: 0 })
    }

    /// Times appends to the streams in turn, for about this long.
    async fn time_appends(&mut self, duration: Duration) -> Result<Latencies> {
        let streams = self.numbers.len() as u64;
        let rounds = duration.div_duration_f64(probe::duration(streams)).ceil() as u64;
        let append = async |call: u64| {
            let stream = self.numbers[(call % streams) as usize];
            self.shelf.produce(&self.producer, stream, self.records_each + call / streams).await
        };
        let latencies = probe::time(rounds * streams, &ProgressBar::hidden(), append).await?;
        self.records_each += rounds;
        Ok(latencies)
    }

    async fn append_to_each(&mut self) -> Result<()> {
        let append = |&stream| self.shelf.produce(&self.producer, stream, self.records_each);
        try_join_all(self.numbers.iter().map(append)).await?;
        self.records_each += 1;
        Ok(())
    }

    async fn read_back(&self, client: &Client) -> Result<()> {
        let read = |&stream| self.shelf.read_back(client, stream, 0..self.records_each);
        try_join_all(self.numbers.iter().map(read)).await.map(drop)
    }
}

/// The numbers of the shelf's first `count` streams that the victim owns.
async fn numbers_on_victim(cluster: &Cluster, shelf: Shelf, count: u32) -> Result<Vec<u64>> {
    let mut numbers = Vec::new();
    let mut number = 0;
    while numbers.len() < count as usize {
        if cluster.owner(shelf.name(number).as_str()).await? == VICTIM {
            numbers.push(number);
        }
        number += 1;
    }
    Ok(numbers)
}

/// The share of these streams that the balancer has left on the victim.
async fn share_on_victim(cluster: &Cluster, names: &[StreamName]) -> Result<f64> {
    let owners = try_join_all(names.iter().map(|name| cluster.owner(name.as_str()))).await?;
    Ok(owners.iter().filter(|&&owner| owner == VICTIM).count() as f64 / names.len() as f64)
}
