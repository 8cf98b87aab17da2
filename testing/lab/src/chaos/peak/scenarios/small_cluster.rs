//! `small-cluster`: three nodes with default flags have one writer. It is killed, and then the load surges.

use anyhow::Result;
use freshet_harness::wait::wait_for;

use crate::chaos::peak::report::Limit::{AtLeast, AtMost};
use crate::chaos::peak::report::PeakReport;
use crate::chaos::peak::stage::Stage;
use crate::chaos::peak::trial::{Harm, Trial};

pub const NODES: usize = 3;
const QUIET_APPENDS_PER_S: f64 = 100.0;
const KILL: &str = "kill the only writer";
const KILL_LIMIT_S: f64 = 1.5;
const SURGE: &str = "surge";
const SURGE_LIMIT_S: f64 = 2.0;

pub async fn run(mut stage: Stage, surge_to: Option<u32>) -> Result<PeakReport> {
    let surge_to = f64::from(surge_to.unwrap_or(stage.size.pick(5_000, 100_000)));
    stage.cluster.min_writers = None;
    stage.cluster.nice_nodes = false;
    stage.set_default_flag(stage.size.pick("--threads=1", "--threads=4"));
    stage.load.appends_per_s = QUIET_APPENDS_PER_S;
    stage.load.streams = surge_to as u64 / 2;
    stage.load.tailers = surge_to as u64 / 10;
    // Creating streams at full speed would be a surge of its own, whose writers stay for minutes.
    stage.idle_streams = 0;
    stage.load.setup_concurrency = 256;
    let mut trial = Trial::start(stage).await?;
    let outcome = play(&mut trial, surge_to).await;
    let judge = async |report: &mut PeakReport| {
        report.require("writers", report.figures.get("writers").copied(), AtMost(1.0));
        for (name, limit_s) in [(KILL, KILL_LIMIT_S), (SURGE, SURGE_LIMIT_S)] {
            let longest_s = report.phase(name).and_then(|phase| {
                let seconds = report.tally.timeline.range(phase.unix_seconds.clone());
                let waits = seconds.filter_map(|(_, second)| second.ack.percentile_ms(100.0));
                Some(waits.reduce(f64::max)? / 1000.0)
            });
            report.target(&format!("{name}: longest wait, s"), longest_s, AtMost(limit_s));
        }
        let accepted_per_s = report.phase(SURGE).map(|phase| phase.accepted_per_s);
        report.target("surge: appends a second", accepted_per_s, AtLeast(surge_to * 0.9));
        Ok(())
    };
    trial.finish(outcome, judge).await
}

async fn play(trial: &mut Trial, surge_to: f64) -> Result<()> {
    let size = trial.size;
    trial.phase("warm-up").await;
    trial.run_phase_for(size.seconds(1, 5)).await?;
    trial.be_quiet().await?;

    let writers = trial.cluster.writers().await?;
    let writer = writers[0];
    trial.phase(KILL).await;
    trial.hurt(&[writer], Harm::Kill).await?;
    trial.run_phase_for(size.seconds(3, 8)).await?;
    trial.phase("it comes back").await;
    trial.mend().await?;
    trial.cluster.wait_ready(writer).await?;
    trial.cluster.wait_balanced().await?;
    // The standbys that have taken the shards count as balanced until those are gathered.
    let is_gathered =
        async || Ok((trial.cluster.writers().await?.len() == writers.len()).then_some(()));
    wait_for("as many writers as before", is_gathered).await?;

    trial.phase(SURGE).await;
    trial.load.set_rate(surge_to);
    trial.run_phase_for(size.seconds(5, 30)).await?;
    let writers = trial.cluster.writers().await?.len();
    trial.note("writers_after_the_surge", writers as f64);
    Ok(())
}
