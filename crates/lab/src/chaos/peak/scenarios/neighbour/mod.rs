//! `noisy-neighbour`: one tenant floods every node, in one way after another.
//!
//! The ordinary clients are other tenants, whose latency is compared with the quiet phase's. A
//! [`Bystander`] adds the larger requests that each flood competes with. None may be refused.

mod bystander;
mod client;
mod floods;

use anyhow::Result;
use tokio_util::task::AbortOnDropHandle;

use self::bystander::Bystander;
use self::client::Client;
use self::floods::Flood;
use crate::chaos::Size;
use crate::chaos::peak::report::Limit::AtMost;
use crate::chaos::peak::report::PeakReport;
use crate::chaos::peak::stage::Stage;
use crate::chaos::peak::trial::Trial;

pub const NODES: usize = 2;
const ORDINARY_CPU: f64 = 0.4;
/// Appends a second at the small size, whose nodes may get only a fraction of their cores. Ordinary
/// clients that asked for more than a fair part of that would rightly be refused.
const SMALL_RATE: f64 = 300.0;
const P99_OVER_QUIET_LIMIT: f64 = 1.25;

pub async fn run(mut stage: Stage) -> Result<PeakReport> {
    // The floods are sized to fill the pools of a node that has this much.
    let flags = &mut stage.cluster.node_flags;
    flags.retain(|flag| !flag.starts_with("--memory"));
    flags.push("--memory=1GiB".to_owned());
    let mut trial = Trial::start(stage).await?;
    let mut failures = Vec::new();
    let outcome = play(&mut trial, &mut failures).await;
    let judge = async |report: &mut PeakReport| {
        for (flood, bystander_failures) in failures {
            judge(report, flood, bystander_failures);
        }
        Ok(())
    };
    trial.finish(outcome, judge).await
}

/// Adds to `failures` what went wrong for the bystander under each flood.
async fn play(trial: &mut Trial, failures: &mut Vec<(Flood, Vec<String>)>) -> Result<()> {
    let clients = |subject| -> Result<Vec<Client>> {
        let token = trial.cluster.token_for(subject)?;
        trial.cluster.state().urls().iter().map(|url| Client::new(url, &token)).collect()
    };
    let (noisy, bystander) = (clients("noisy")?, Bystander::start(clients("bystander")?).await?);
    floods::prepare(&noisy[0]).await?;
    match trial.size {
        Size::Small => trial.load.set_rate(SMALL_RATE),
        Size::Full => trial.calibrate(ORDINARY_CPU).await?,
    }
    trial.be_quiet().await?;

    for flood in Flood::ALL {
        trial.phase(flood.name()).await;
        let flooding = noisy.iter().map(|client| tokio::spawn(flood.run(client.clone())));
        let flooding = Vec::from_iter(flooding.map(AbortOnDropHandle::new));
        trial.run_phase_for(trial.size.seconds(2, 8)).await?;
        trial.phase("  it ends").await;
        for stopped in flooding.into_iter().filter(AbortOnDropHandle::is_finished) {
            stopped.await??;
        }
        trial.run_phase_for(trial.size.seconds(1, 2)).await?;
        failures.push((flood, bystander.take_failures()));
    }
    Ok(())
}

fn judge(report: &mut PeakReport, flood: Flood, bystander_failures: Vec<String>) {
    let Some(phase) = report.phase(flood.name()).cloned() else { return };
    let named = |figure| format!("{}: {figure}", flood.name());
    // The flood's last effects show in the second after it.
    let seconds = phase.unix_seconds.start..phase.unix_seconds.end + 1;
    let setbacks: u64 = report.tally.during(seconds).setbacks.values().sum();
    let failed = setbacks as usize + bystander_failures.len();
    report.require(&named("others' requests that failed"), failed as f64, AtMost(0.0));
    report.failures.extend(bystander_failures.first().map(|first| named(first)));
    let p99 = named("others' p99 over quiet");
    report.target(&p99, phase.p99_over_quiet, AtMost(P99_OVER_QUIET_LIMIT));
}
