//! `many-nodes`: a large cluster loses a zone, all of its nodes, or its database.
//!
//! One machine has no core for each of 80 nodes, so they are not pinned and the load is light. What
//! remains is how the work of a mass failure is spread over the nodes, and over time.

use std::time::Duration;

use anyhow::{Context, Result};

use crate::chaos::Size;
use crate::chaos::peak::report::{Limit, PeakReport};
use crate::chaos::peak::stage::Stage;
use crate::chaos::peak::trial::{Harm, Trial};

/// Machines that lost power together do not boot together. Their nodes start over this time.
const BOOT_SPREAD: Duration = Duration::from_secs(4);
/// For how long all nodes are down, before the first is started again.
const DOWNTIME: Duration = Duration::from_secs(2);
/// From the first node's start until every stream is served.
const BACK_WITHIN_S: f64 = 15.0;

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum ManyNodesVariant {
    /// One zone of three falls silent to its peers and clients alike, and returns.
    ZoneLost,
    /// All nodes are killed at once, and start again over 4 s.
    RestartAll,
    /// The database is away for 45 s, and the nodes then catch up on checkpoints and compaction.
    DatabaseAway,
}

impl ManyNodesVariant {
    pub const ALL: [Self; 3] = [Self::ZoneLost, Self::RestartAll, Self::DatabaseAway];

    pub fn name(self) -> &'static str {
        match self {
            Self::ZoneLost => "many-nodes-zone-lost",
            Self::RestartAll => "many-nodes-restart-all",
            Self::DatabaseAway => "many-nodes-database-away",
        }
    }

    pub(super) fn nodes(size: Size) -> usize {
        size.pick(9, 80)
    }

    pub(super) async fn run(self, mut stage: Stage) -> Result<PeakReport> {
        let nodes = stage.cluster.nodes as u64;
        stage.load.appends_per_s = (stage.size.pick(100, 500) * nodes) as f64;
        stage.load.streams = stage.size.pick(500, 5_000) * nodes;
        stage.load.tailers = stage.size.pick(50, 1_000) * nodes;
        stage.load.workers = stage.size.pick(2, 4);
        let mut trial = Trial::start(stage).await?;
        let outcome = self.play(&mut trial).await;
        let judge = async |report: &mut PeakReport| {
            if self == Self::RestartAll {
                let back_s = report.longest_unavailable_s - DOWNTIME.as_secs_f64();
                report.require("back after the restart, s", back_s, Limit::AtMost(BACK_WITHIN_S));
            }
            Ok(())
        };
        trial.finish(outcome, judge).await
    }

    async fn play(self, trial: &mut Trial) -> Result<()> {
        let (size, nodes) = (trial.size, trial.cluster.state().nodes.len());
        trial.phase("warm-up").await;
        trial.run_phase_for(size.seconds(1, 10)).await?;
        trial.be_quiet().await?;
        match self {
            Self::ZoneLost => {
                trial.phase("zone lost").await;
                trial.hurt(&trial.cluster.nodes_in_zone(0), Harm::Pause).await?;
                trial.run_phase_for(size.seconds(5, 20)).await?;
                trial.phase("zone back").await;
                trial.mend().await?;
            }
            Self::RestartAll => {
                // P4's limit is for a cluster that has nodes.
                trial.expect_refusals();
                trial.phase("restart").await;
                trial.hurt(&Vec::from_iter(0..nodes), Harm::Kill).await?;
                trial.run_for(DOWNTIME).await?;
                trial.mend_over(BOOT_SPREAD).await?;
            }
            Self::DatabaseAway => {
                trial.phase("database away").await;
                trial.cluster.sql().kill().await?;
                trial.run_phase_for(size.seconds(5, 45)).await?;
                trial.phase("database back").await;
                trial.cluster.sql().restart().await?;
            }
        }
        let busiest = busiest_second_of_runs(trial, size.seconds(4, 30)).await?;
        trial.note("runs_busiest_second_mb", busiest as f64 / 1e6);
        Ok(())
    }
}

/// Lets the load run for `time`. Returns the most bytes of runs that the store moved in any second.
async fn busiest_second_of_runs(trial: &Trial, time: Duration) -> Result<u64> {
    let store = trial.cluster.store_control().context("this store counts no bytes")?;
    let mut totals = Vec::new();
    for _ in 0..=time.as_secs() {
        let runs = store.stats().await?.prefixes.get("runs/").copied().unwrap_or_default();
        totals.push(runs.bytes_in + runs.bytes_out);
        trial.run_for(Duration::from_secs(1)).await?;
    }
    Ok(totals.windows(2).map(|pair| pair[1] - pair[0]).max().unwrap_or_default())
}
