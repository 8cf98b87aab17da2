//! A real cluster under the steady load keeps its promises while nodes die, freeze, come and go.
//!
//! The load checks every answer and reads every stream back, so a run that passes has lost,
//! repeated and reordered nothing.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use freshet_fake_s3::{Conditions, LogStores, Stats};
use freshet_harness::{Cluster, ClusterOptions, EVERY_NODE_A_WRITER, StoreChoice};
use freshet_load::{Load, Plan, Setback, Tally};

const HANDOFF_LIMIT: Duration = Duration::from_secs(10);
const APPENDS_PER_S: u64 = 1_000;
const VICTIM: usize = 1;

/// Three nodes that each own shards, under load.
struct Scene {
    cluster: Cluster,
    load: Load,
}

impl Scene {
    async fn start(store: StoreChoice) -> Result<Self> {
        Self::start_with(ClusterOptions { store, ..Default::default() }).await
    }

    async fn start_with(options: ClusterOptions) -> Result<Self> {
        let mut cluster = Cluster::start(options).await?;
        cluster.wait_balanced().await?;
        let appends_per_s = APPENDS_PER_S as f64;
        let plan =
            Plan { appends_per_s, streams: 1_000, tailers: 500, workers: 1, ..Plan::for_nodes(3) };
        println!("seed {}", plan.seed);
        let load = Load::prepare(plan, &cluster.state().urls()).await?;
        load.measure();
        load.begin();

        let scene = Self { cluster, load };
        // Longer than a checkpoint's interval, so that recovery needs both runs and the log.
        scene.carry(7 * APPENDS_PER_S).await?;
        scene.ensure_owner(VICTIM).await?;
        Ok(scene)
    }

    async fn ensure_owner(&self, node: usize) -> Result<()> {
        let view = self.cluster.view(node).await?;
        let owns =
            view.shards.iter().any(|shard| shard.owner.is_some() && shard.owner == view.node_epoch);
        ensure!(owns, "node {node} owns no shard: {view:?}");
        Ok(())
    }

    /// Waits until this many more appends are acknowledged, or an answer is wrong.
    async fn carry(&self, appends: u64) -> Result<()> {
        let (goal, began) = (self.load.acknowledged() + appends, Instant::now());
        while self.load.acknowledged() < goal && !self.load.has_failed() {
            ensure!(began.elapsed() < Duration::from_secs(120), "the load has come to a halt");
            self.load.run_for(Duration::from_millis(20)).await;
        }
        Ok(())
    }

    /// Lets the cluster come to rest and carry more load, and judges the whole run.
    async fn finish(mut self) -> Result<Tally> {
        self.cluster.wait_balanced().await?;
        self.carry(3 * APPENDS_PER_S).await?;
        let tally = self.load.finish().await?;
        let unavailable = tally.longest_wait;
        println!("unavailable for {unavailable:?} at most, with retries {:?}", tally.retries);
        tally.verdict()?;
        ensure!(unavailable < HANDOFF_LIMIT, "a stream was unavailable for {unavailable:?}");
        self.cluster.stop().await?;
        Ok(tally)
    }
}

async fn killing_an_owner_loses_nothing(store: StoreChoice) -> Result<()> {
    let mut scene = Scene::start(store).await?;
    scene.cluster.kill(VICTIM).await?;
    scene.finish().await.map(drop)
}

async fn an_owner_that_wakes_from_a_pause_does_no_harm(store: StoreChoice) -> Result<()> {
    let mut scene = Scene::start(store).await?;
    scene.cluster.pause(VICTIM)?;
    scene.load.run_for(Duration::from_secs(20)).await;
    scene.cluster.resume(VICTIM)?;
    scene.finish().await.map(drop)
}

async fn killing_every_node_loses_nothing(store: StoreChoice) -> Result<()> {
    let mut scene = Scene::start(store).await?;
    for node in 0..3 {
        scene.cluster.kill(node).await?;
    }
    for node in 0..3 {
        scene.cluster.spawn(node).await?;
    }
    scene.finish().await.map(drop)
}

async fn clients_see_no_error_when_a_node_joins(store: StoreChoice) -> Result<()> {
    // Otherwise the newcomer would be a standby, and no shard would move.
    let node_flags = vec![EVERY_NODE_A_WRITER.to_owned()];
    let mut scene =
        Scene::start_with(ClusterOptions { store, node_flags, ..Default::default() }).await?;
    let newcomer = scene.cluster.add_nodes(1).await?.start;
    scene.load.route_to(&scene.cluster.state().urls())?;
    scene.cluster.wait_balanced().await?;
    scene.ensure_owner(newcomer).await?;
    let retries = scene.finish().await?.retries;
    ensure!(retries.is_empty(), "clients saw {retries:?}");
    Ok(())
}

/// The load is not told. It finds the port closed, as a load balancer would, and goes elsewhere.
async fn clients_see_no_error_when_a_node_is_terminated(store: StoreChoice) -> Result<()> {
    let mut scene = Scene::start(store).await?;
    scene.cluster.terminate(VICTIM).await?;
    let retries = scene.finish().await?.retries;
    ensure!(retries.keys().all(|&setback| setback == Setback::Unsent), "clients saw {retries:?}");
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn clients_see_no_error_when_rolling_restarts_turn_log_buckets_on_and_off() -> Result<()> {
    let mut scene = Scene::start(StoreChoice::default()).await?;
    let store = scene.cluster.store_control().context("the stand-in")?.clone();
    let flag = LogStores { log_stores: 3, ..LogStores::default() }.node_flag().context("a flag")?;
    for is_on in [true, false] {
        if is_on {
            scene.cluster.add_node_flag(&flag);
        } else {
            scene.cluster.remove_node_flag(&flag);
        }
        for node in 0..3 {
            scene.cluster.terminate(node).await?;
            scene.cluster.restart(node).await?;
        }
        let before = store.stats().await?;
        scene.carry(APPENDS_PER_S).await?;
        let after = store.stats().await?;
        let has_grown = |count: fn(&Stats) -> u64| count(&after) > count(&before);
        ensure!(has_grown(|stats| stats.log_buckets[2].bytes_in) == is_on);
        ensure!(has_grown(|stats| stats.prefixes["log/"].bytes_in) != is_on);
    }
    let retries = scene.finish().await?.retries;
    ensure!(retries.keys().all(|&setback| setback == Setback::Unsent), "clients saw {retries:?}");
    Ok(())
}

macro_rules! on_each_store {
    ($($promise:ident),* $(,)?) => {$(
        mod $promise {
            use super::*;

            #[tokio::test(flavor = "multi_thread", worker_threads = 2)]
            async fn on_the_stand_in() -> Result<()> {
                $promise(StoreChoice::default()).await
            }

            #[tokio::test(flavor = "multi_thread", worker_threads = 2)]
            async fn on_seaweedfs() -> Result<()> {
                $promise(StoreChoice::SeaweedFs).await
            }
        }
    )*};
}

on_each_store!(
    killing_an_owner_loses_nothing,
    an_owner_that_wakes_from_a_pause_does_no_harm,
    killing_every_node_loses_nothing,
    clients_see_no_error_when_a_node_joins,
    clients_see_no_error_when_a_node_is_terminated,
);

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn killing_an_owner_loses_nothing_on_azurite() -> Result<()> {
    killing_an_owner_loses_nothing(StoreChoice::Azurite).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_owner_that_wakes_from_a_pause_does_no_harm_on_azurite() -> Result<()> {
    an_owner_that_wakes_from_a_pause_does_no_harm(StoreChoice::Azurite).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn killing_an_owner_loses_nothing_on_the_stand_in_as_gcs() -> Result<()> {
    killing_an_owner_loses_nothing(StoreChoice::LabAsGcs(Conditions::default())).await
}
