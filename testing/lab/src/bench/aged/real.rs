//! `bench aged-cluster`: the same life on real processes, with streams of their full size. Its figures
//! check those of `bench aged --close-up-streams 0`, in which only time is reduced as it is here.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use async_trait::async_trait;
use clap::{Args, value_parser};
use freshet_client::{Client, Error, Item};
use freshet_core::StreamName;
use freshet_core::listing::ListPage;
use freshet_core::stream::{Answer, Refusal};
use freshet_fake_s3::{PrefixStats, Stats, StoreControl, client_builder};
use freshet_node::NodeConfig;
use freshet_storage::keys;
use futures::{StreamExt, TryStreamExt, stream};
use object_store::{ObjectMeta, ObjectStore, ObjectStoreExt};

use super::population::{Population, Servers};
use super::projection::Usage;
use super::reduction::{DAYS_PER_MONTH, Reduction};
use crate::bench::figures::{figures, publish_figures};
use crate::bench::store_meter::Requests;
use crate::bench::target::OwnCluster;

const NODES: usize = 3;
/// The shards that a new cluster has.
const FIRST_SHARDS: u32 = 16;
const PARALLEL_GETS: usize = 32;

#[derive(Args, Debug)]
pub struct AgedClusterOptions {
    /// The streams that exist at any time. They take 25 KB a day each
    #[arg(long, default_value_t = 26_000, value_parser = value_parser!(u32).range(20..))]
    streams: u32,
    #[arg(long, default_value_t = 3)]
    months: u32,
    /// How long a day lasts
    #[arg(long, default_value = "20s", value_parser = humantime::parse_duration)]
    day: Duration,
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// End each month's figures with one line of JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    own: OwnCluster,
}

struct RealServers {
    client: Client,
    started: Instant,
}

pub async fn run(options: AgedClusterOptions) -> Result<()> {
    let AgedClusterOptions { streams, months, day, seed, json, mut own } = options;
    let reduction = Reduction { streams, shards: FIRST_SHARDS, shrink: 1, day, steps_per_day: 24 };
    let config = reduction.scale(&NodeConfig::default());
    let times = [
        ("checkpoint-every", config.checkpoint_every),
        ("reclaim-within", config.reclaim_within),
        ("sweep-every", config.sweep_every),
        ("idle-after", config.idle_after),
    ];
    own.node_flags.extend(times.map(|(flag, time)| format!("--{flag}={}ms", time.as_millis())));
    let mut cluster = own.start(NODES).await?;
    let state = cluster.state();
    let store = StoreControl::new(&state.store_url)?;
    let servers =
        RealServers { client: Client::connect(state.urls()).await?, started: Instant::now() };
    let mut population = Population::new(reduction, seed, &servers);

    for month in 1..=months {
        let (stats_before, appended_before) = (store.stats().await?, population.appended_bytes);
        let began = servers.now();
        population.live(&servers, DAYS_PER_MONTH - 1).await?;
        let (stats, took) = (store.stats().await?, servers.now() - began);
        let usage =
            usage_between(&stats_before, &stats, population.appended_bytes - appended_before);
        let bill = usage.project(reduction, DAYS_PER_MONTH - 1);
        let dead_for = longest_dead(&state.store_url, &servers, &mut population, day).await?;
        ensure!(dead_for <= config.reclaim_within, "a record has been dead for {dead_for:?}");

        let victim = month as usize % NODES;
        cluster.kill(victim).await?;
        population.live(&servers, 1).await?;
        cluster.restart(victim).await?;
        let days = if month == months { f64::INFINITY } else { DAYS_PER_MONTH.into() };
        let records_read_back = population.read_back(&servers, days).await?;
        population.list_all(&servers).await?;
        cluster.ensure_no_crash()?;

        let stream_objects = folder(&stats, keys::STREAMS).objects as f64;
        let month = figures([
            ("month", month.into()),
            ("seconds_per_day", (took.as_secs_f64() / f64::from(DAYS_PER_MONTH - 1)).into()),
            ("appended_gb_so_far", (population.appended_bytes as f64 / 1e9).into()),
            ("stored_gb", (stats.bytes_stored as f64 / 1e9).into()),
            ("amplification_of_runs", bill.amplification[0].into()),
            ("amplification_of_stream_objects", bill.amplification[2].into()),
            ("dollars_for_stream_objects", bill.dollars[0].into()),
            ("million_stream_objects", (stream_objects * reduction.stream_factor() / 1e6).into()),
            ("dead_for_hours", (dead_for.div_duration_f64(day) * 24.0).into()),
            ("records_read_back", records_read_back.into()),
        ]);
        publish_figures(month, json);
    }
    let verification = cluster.verify().await?;
    ensure!(verification.clean, "the bucket has problems: {:?}", verification.problems);
    cluster.stop().await
}

fn folder(stats: &Stats, folder: &str) -> PrefixStats {
    stats.prefixes.get(folder).copied().unwrap_or_default()
}

/// The runs' directories count as records, since nothing is shrunk.
fn usage_between(before: &Stats, after: &Stats, appended_bytes: u64) -> Usage {
    let growth = |name, count: fn(PrefixStats) -> u64| {
        (count(folder(after, name)) - count(folder(before, name))) as f64
    };
    Usage {
        appended_bytes: appended_bytes as f64,
        run_record_bytes: growth(keys::RUNS, |it| it.bytes_in),
        stream_object_bytes: growth(keys::STREAMS, |it| it.bytes_in),
        streams: Requests {
            put: growth(keys::STREAMS, |it| it.put),
            get: growth(keys::STREAMS, |it| it.get),
            ..Requests::default()
        },
        ..Usage::default()
    }
}

/// Searches the bucket for dead records. The nodes go on, so it begins with the runs, and misses what
/// is deleted before its turn.
async fn longest_dead(
    store_url: &str,
    servers: &RealServers,
    population: &mut Population,
    reclaim_within: Duration,
) -> Result<Duration> {
    let bucket = client_builder(store_url).build()?;
    let now = servers.now();
    let dead = population.take_dead_records(now.saturating_sub(reclaim_within));
    let mut objects: Vec<_> = bucket.list(None).try_collect().await?;
    objects.sort_by_key(|object| !object.location.as_ref().starts_with(keys::RUNS));
    let search = async |object: ObjectMeta| match bucket.get(&object.location).await {
        Err(object_store::Error::NotFound { .. }) => Ok(None),
        found => anyhow::Ok(dead.earliest_in(&found?.bytes().await?)),
    };
    let searches = stream::iter(objects).map(search).buffer_unordered(PARALLEL_GETS);
    let earliest = searches.try_collect::<Vec<_>>().await?.into_iter().flatten().min();
    Ok(earliest.map_or(Duration::ZERO, |died| now.saturating_sub(died)))
}

#[async_trait]
impl Servers for RealServers {
    fn takes(&self, _: &StreamName) -> bool {
        true
    }

    fn now(&self) -> Duration {
        self.started.elapsed()
    }

    async fn sleep(&self, duration: Duration) {
        tokio::time::sleep(duration).await;
    }

    async fn batch(&self, items: Vec<Item>) -> Result<Vec<Result<Answer, Refusal>>> {
        let outcome = |result| match result {
            Ok(answer) => Ok(Ok(answer)),
            Err(Error::Refused(refusal)) => Ok(Err(refusal)),
            Err(error) => Err(error.into()),
        };
        self.client.batch(items).await.into_iter().map(outcome).collect()
    }

    async fn list(
        &self,
        prefix: &str,
        after: Option<StreamName>,
        limit: usize,
    ) -> Result<ListPage> {
        Ok(self.client.list(prefix, after, limit).await?)
    }
}
