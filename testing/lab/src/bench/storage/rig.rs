//! A cluster of the benchmark's own, and what the storage benchmarks do to it.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use bytesize::ByteSize;
use clap::Args;
use freshet_client::Client;
use freshet_fake_s3::Stats;
use freshet_harness::{Cluster, Gauges, Verification};
use futures::future::try_join_all;
use serde_json::Value;
use tokio::time::sleep;

use super::Figures;
use super::progress::progress;
use crate::bench::{print_figures, store_meter::StoreMeter, target::OwnCluster, target::Target};

/// Ends a wait for compactions that is hopeless.
const SETTLE_WITHIN: Duration = Duration::from_secs(30 * 60);

#[derive(Args, Debug)]
#[command(next_help_heading = "Cluster")]
pub struct RigOptions {
    /// End with the figures as one line of JSON
    #[arg(long)]
    json: bool,
    /// Nodes to start
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u8).range(2..))]
    nodes: u8,
    /// Each node's memory budget
    #[arg(long, default_value = "2GiB")]
    pub(super) memory: ByteSize,
    /// A stream with this much in a compaction gets an object of its own
    #[arg(long, default_value = "256KiB")]
    stream_object_size: ByteSize,
    /// How long an unused stream stays in memory; also how long a calm must last to count
    #[arg(long, default_value = "10s", value_parser = humantime::parse_duration)]
    idle_after: Duration,
    #[command(flatten)]
    pub(super) own: OwnCluster,
}

pub struct Rig {
    pub cluster: Cluster,
    pub client: Client,
    pub store: StoreMeter,
    /// Decides the streams' contents, and which of them are sampled.
    pub seed: u64,
    pub nodes: usize,
    pub(super) calm_for: Duration,
    figures: Figures,
}

impl RigOptions {
    /// Runs `benchmark`, and prints what it has noted, also if a wrong answer ended it.
    pub(super) async fn run(
        self,
        benchmark: impl AsyncFnOnce(&mut Rig) -> Result<()>,
    ) -> Result<()> {
        let Self { json, nodes, memory, stream_object_size, idle_after, mut own } = self;
        own.node_flags.extend([
            format!("--memory={}", memory.0),
            format!("--stream-object-size={}", stream_object_size.0),
            format!("--idle-after={}ms", idle_after.as_millis()),
        ]);
        let cluster = own.start(nodes.into()).await?;
        let state = cluster.state();
        let mut rig = Rig {
            cluster,
            client: Client::connect(state.urls()).await?,
            store: StoreMeter::connect(&state.store_url).await?,
            seed: rand::random(),
            nodes: nodes.into(),
            calm_for: idle_after,
            figures: Figures::new(),
        };
        rig.note("seed", rig.seed.to_string());
        rig.note("stream_object_bytes", stream_object_size.0);
        let outcome = tokio::select! {
            outcome = benchmark(&mut rig) => outcome,
            _ = tokio::signal::ctrl_c() => {
                rig.cluster.discard();
                anyhow::bail!("interrupted");
            }
        };
        print_figures(&rig.figures);
        if json {
            println!("{}", Value::from(rig.figures));
        }
        outcome?;
        rig.cluster.stop().await
    }
}

impl Rig {
    pub fn note(&mut self, name: impl Into<String>, figure: impl Into<Value>) {
        self.figures.insert(name.into(), figure.into());
    }

    pub async fn stats(&self) -> Result<Stats> {
        self.cluster.store_control().context("the store keeps no counts")?.stats().await
    }

    /// The sums over all nodes.
    pub async fn gauges(&self) -> Result<Gauges> {
        let each = try_join_all((0..self.nodes).map(|node| self.cluster.gauges(node))).await?;
        let sum = |gauge: fn(&Gauges) -> u64| each.iter().map(gauge).sum();
        Ok(Gauges {
            shards: sum(|node| node.shards),
            warm_streams: sum(|node| node.warm_streams),
            runs: sum(|node| node.runs),
            merges_due: sum(|node| node.merges_due),
            unchecked_bytes: sum(|node| node.unchecked_bytes),
            cached_bytes: sum(|node| node.cached_bytes),
        })
    }

    /// Of each node.
    pub fn resident_bytes(&self) -> Result<Vec<u64>> {
        Target::try_from(self.cluster.state())?.resident_bytes()
    }

    /// Waits until, for a while, no stream has been warm and no checkpoint or compaction has been due.
    pub async fn settle(&mut self) -> Result<()> {
        let (bar, began) = (progress("Settling", self.calm_for.as_secs()), Instant::now());
        let mut busy_at = began;
        while busy_at.elapsed() < self.calm_for {
            sleep(Duration::from_millis(200)).await;
            self.cluster.ensure_no_crash()?;
            let gauges = self.gauges().await?;
            if gauges.warm_streams + gauges.merges_due + gauges.unchecked_bytes > 0 {
                ensure!(began.elapsed() < SETTLE_WITHIN, "the cluster does not settle: {gauges:?}");
                busy_at = Instant::now();
            }
            bar.set_position(busy_at.elapsed().as_secs());
            bar.set_message(format!(
                "{} warm, {} compactions due",
                gauges.warm_streams, gauges.merges_due
            ));
        }
        Ok(())
    }

    /// Replaces the nodes in turn, `times` in all, and returns the median time that a new process
    /// took to be ready.
    pub async fn replace_nodes(&mut self, times: usize) -> Result<Duration> {
        let (bar, mut waits) = (progress("Replacing nodes", times as u64), Vec::new());
        for node in (0..self.nodes).cycle().take(times) {
            self.cluster.terminate(node).await?;
            let began = Instant::now();
            self.cluster.restart(node).await?;
            waits.push(began.elapsed());
            self.cluster.wait_balanced().await?;
            bar.inc(1);
        }
        // The old client would go by the old map for a moment.
        self.client = Client::connect(self.cluster.state().urls()).await?;
        waits.sort();
        Ok(waits[times / 2])
    }

    /// Fails unless `freshet verify` finds the bucket sound, with this many streams in it.
    pub async fn verify(&mut self, streams: u64) -> Result<Verification> {
        let (bar, began) = (progress("Verifying the bucket", 1), Instant::now());
        let found = self.cluster.verify().await?;
        bar.inc(1);
        self.note("verify_s", began.elapsed().as_secs_f64());
        self.note("verify_clean", found.clean);
        self.note("verify_unreferenced", found.unreferenced.len());
        ensure!(found.clean, "the bucket has problems: {:?}", found.problems);
        ensure!(
            found.streams == streams,
            "the bucket has {} streams, not {streams}",
            found.streams
        );
        Ok(found)
    }
}
