//! `database-failover`: the database is down for as long as a managed PostgreSQL can take to fail over.
//!
//! The target load has nine writers, which share nothing but the store while the database is down. So
//! three stand for them here, each with a writer's share of that load.

use anyhow::Result;
use freshet_harness::FEWEST_WRITERS;

use crate::chaos::peak::report::Limit::AtMost;
use crate::chaos::peak::report::PeakReport;
use crate::chaos::peak::stage::Stage;
use crate::chaos::peak::trial::Trial;

pub const NODES: usize = FEWEST_WRITERS;
/// Appends do not wait for the database, so its failover must not show as a handoff does.
const UNAVAILABLE_LIMIT_S: f64 = 2.0;

pub async fn run(mut stage: Stage) -> Result<PeakReport> {
    let nodes = stage.cluster.nodes as u64;
    stage.load.appends_per_s = (stage.size.pick(500, 28_000) * nodes) as f64;
    stage.load.streams = stage.size.pick(1_000, 220_000) * nodes;
    stage.load.tailers = stage.size.pick(200, 33_000) * nodes;
    stage.set_default_flag(stage.size.pick("--threads=1", "--threads=4"));
    let mut trial = Trial::start(stage).await?;
    let outcome = play(&mut trial).await;
    let judge = async |report: &mut PeakReport| {
        let unavailable_s = report.longest_unavailable_s;
        report.target("longest unavailable, s", unavailable_s, AtMost(UNAVAILABLE_LIMIT_S));
        Ok(())
    };
    trial.finish(outcome, judge).await
}

async fn play(trial: &mut Trial) -> Result<()> {
    let size = trial.size;
    trial.phase("warm-up").await;
    trial.run_phase_for(size.seconds(1, 10)).await?;
    trial.be_quiet().await?;
    trial.phase("database away").await;
    trial.cluster.sql().kill().await?;
    trial.run_phase_for(size.seconds(12, 120)).await?;
    trial.phase("database back").await;
    trial.cluster.sql().restart().await?;
    trial.run_phase_for(size.seconds(4, 60)).await
}
