//! `resize`: a cluster grows tenfold and shrinks again, while its clients notice next to nothing.
//!
//! One machine has no core for each of 80 nodes, so they are not pinned and the load is light. What
//! remains is the cost of joins, splits, moves and the compactions that follow. So light a load
//! would stay on three writers, so every node is made one.

use std::time::Duration;

use anyhow::{Context, Result};
use freshet_harness::EVERY_NODE_A_WRITER;
use tokio::time::timeout;

use crate::chaos::Size;
use crate::chaos::peak::report::{Limit, PeakReport};
use crate::chaos::peak::stage::Stage;
use crate::chaos::peak::trial::Trial;

const P99_RATIO_LIMIT: f64 = 1.5;
/// Keeps a run short, even if the cluster never comes to rest.
const BALANCED_WITHIN: Duration = Duration::from_secs(60);

const GROWING: &str = "growing";
const SHRINKING: &str = "shrinking";

pub fn nodes(size: Size) -> usize {
    size.pick(2, 8)
}

pub async fn run(mut stage: Stage) -> Result<PeakReport> {
    let nodes = stage.cluster.nodes as u64;
    stage.load.appends_per_s = (stage.size.pick(250, 500) * nodes) as f64;
    stage.load.streams = stage.size.pick(1_000, 5_000) * nodes;
    stage.load.tailers = stage.size.pick(100, 500) * nodes;
    stage.load.workers = 2;
    stage.set_default_flag(EVERY_NODE_A_WRITER);
    let mut trial = Trial::start(stage).await?;
    let outcome = play(&mut trial).await;
    let judge = async |report: &mut PeakReport| {
        for name in [GROWING, SHRINKING] {
            let ratio = report.phase(name).and_then(|phase| phase.p99_over_quiet);
            report.target(
                &format!("{name}: p99 over quiet"),
                ratio,
                Limit::AtMost(P99_RATIO_LIMIT),
            );
        }
        Ok(())
    };
    trial.finish(outcome, judge).await
}

async fn play(trial: &mut Trial) -> Result<()> {
    let few = trial.cluster.state().nodes.len();
    let many = few * trial.size.pick(3, 10);
    trial.note("most_nodes", many as f64);
    trial.phase("warm-up").await;
    trial.run_phase_for(trial.size.seconds(1, 5)).await?;
    trial.be_quiet().await?;

    trial.phase(GROWING).await;
    trial.grow(many - few).await?;
    settle(trial).await?;

    trial.phase(SHRINKING).await;
    trial.retire(&Vec::from_iter(few..many)).await?;
    settle(trial).await
}

/// The trouble ends when no more shards are to move.
async fn settle(trial: &mut Trial) -> Result<()> {
    let balanced = timeout(BALANCED_WITHIN, trial.cluster.wait_balanced()).await;
    balanced.with_context(|| format!("shards still moved after {BALANCED_WITHIN:?}"))??;
    trial.recover(async |_| Ok(())).await
}
