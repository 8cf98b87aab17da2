//! `noisy-neighbour`: one tenant floods every node, in one way after another.
//!
//! The ordinary clients are other tenants, whose latency is compared with the quiet phase's. A
//! [`Bystander`] adds the larger requests that each flood competes with. None may be refused.

mod bystander;
mod client;
mod floods;
mod resets;

use std::sync::Arc;

use anyhow::Result;
use http::Method;
use tokio_util::task::AbortOnDropHandle;

use self::bystander::{Bystander, Probe};
use self::client::{Client, complete};
pub use self::floods::Flood;
use self::floods::Flooder;
use crate::chaos::Size;
use crate::chaos::peak::calibration::calibrate;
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
/// A node must close a connection before it has taken this many rapid resets.
const RESETS_LIMIT: f64 = 50_000.0;
const SUBJECTS: usize = 5;
/// How many probes of a flood's own kind the bystander keeps up at each node.
const PROBES: usize = 16;

/// What was seen under one flood, besides the ordinary clients' tally.
struct Outcome {
    flood: Flood,
    bystander_failures: Vec<String>,
    /// The flood's own figure, if it has one: its name, its value and its limit.
    figure: Option<(&'static str, Option<f64>, f64)>,
}

pub async fn run(mut stage: Stage, floods: Vec<Flood>) -> Result<PeakReport> {
    // The floods are sized to fill the pools of a node that has this much.
    let flags = &mut stage.cluster.node_flags;
    flags.retain(|flag| !flag.starts_with("--memory"));
    flags.push("--memory=1GiB".to_owned());
    let mut trial = Trial::start(stage).await?;
    let mut outcomes = Vec::new();
    let outcome = play(&mut trial, &floods, &mut outcomes).await;
    let judge = async |report: &mut PeakReport| {
        outcomes.into_iter().for_each(|outcome| judge(report, outcome));
        Ok(())
    };
    trial.finish(outcome, judge).await
}

async fn play(trial: &mut Trial, floods: &[Flood], outcomes: &mut Vec<Outcome>) -> Result<()> {
    let clients = |subject| -> Result<Vec<Client>> {
        let token = trial.cluster.token_for(subject)?;
        trial.cluster.state().urls().iter().map(|url| Client::new(url, &token)).collect()
    };
    let (noisy, modest) = (clients("noisy")?, clients("bystander")?);
    tokio::try_join!(floods::prepare(&noisy[0]), bystander::prepare(&modest[0]))?;
    let bystander = Bystander::start(&modest, &Probe::USUAL);
    match trial.size {
        Size::Small => trial.load.set_rate(SMALL_RATE),
        Size::Full => calibrate(trial, ORDINARY_CPU).await?,
    }
    trial.be_quiet().await?;

    for &flood in floods {
        let mut outcome = run_flood(trial, flood, &noisy, &modest).await?;
        outcome.bystander_failures.extend(bystander.take().failures);
        outcomes.push(outcome);
    }
    Ok(())
}

/// Runs one flood at every node, with any probes that the bystander adds for it.
async fn run_flood(
    trial: &mut Trial,
    flood: Flood,
    noisy: &[Client],
    modest: &[Client],
) -> Result<Outcome> {
    let (mut noisy, length) = (noisy.to_vec(), trial.size.seconds(2, 8));
    let (mut probes, mut modest) = (Vec::new(), modest.to_vec());
    let mut subjects = Vec::new();
    match flood {
        Flood::SeveralSubjects => subjects.extend((0..SUBJECTS).map(|n| format!("noisy-{n}"))),
        Flood::ManyTokens => subjects.resize(trial.size.pick(5_000, 50_000), "noisy".to_owned()),
        Flood::CrowdWithoutTokens => probes.extend([Probe::PooledConnection; PROBES]),
        Flood::ColdLoads => probes.extend([Probe::ColdRead(trial.idle); PROBES]),
        Flood::SharedGateway => {
            probes.extend([Probe::Read, Probe::Append, Probe::Listing]);
            for (noisy, modest) in noisy.iter_mut().zip(&mut modest) {
                *noisy = Client::gateway(&noisy.url, &noisy.token)?;
                // The first token that the node sees on this connection is the flooder's.
                complete(noisy.request(Method::HEAD, "/v1/stream/noisy/quiet")).await?;
                *modest = noisy.with_token(&modest.token);
            }
        }
        _ => {}
    }
    let tokens = subjects.iter().map(|subject| trial.cluster.token_for(subject));
    let (tokens, idle) = (tokens.collect::<Result<Arc<_>>>()?, trial.idle);
    let flooder =
        |client| Flooder { client, tokens: tokens.clone(), idle, closed_after: Arc::default() };
    let flooders = Vec::from_iter(noisy.into_iter().map(flooder));

    let bystander = Bystander::start(&modest, &probes);
    if flood == Flood::ColdLoads {
        trial.phase("cold reads alone").await;
        trial.run_phase_for(length).await?;
    }
    trial.phase(flood.name()).await;
    let before = bystander.take();
    let flooding = flooders.iter().map(|flooder| tokio::spawn(flood.run(flooder.clone())));
    let flooding = Vec::from_iter(flooding.map(AbortOnDropHandle::new));
    trial.run_phase_for(length).await?;
    trial.phase("  it ends").await;
    for stopped in flooding.into_iter().filter(AbortOnDropHandle::is_finished) {
        stopped.await??;
    }
    trial.run_phase_for(trial.size.seconds(1, 2)).await?;
    let during = bystander.take();

    let figure = match flood {
        Flood::ColdLoads => {
            let [before, during] = [&before, &during].map(|it| it.latencies.percentile_ms(99.0));
            let ratio = during.zip(before).map(|(during, before)| during / before);
            Some(("the bystander's cold reads, p99 over alone", ratio, P99_OVER_QUIET_LIMIT))
        }
        Flood::RapidResets => {
            let mut closed_after = flooders.iter().map(|it| it.closed_after.get().copied());
            let most = closed_after.try_fold(0, |most, resets| Some(resets?.max(most)));
            Some(("resets until a connection was closed", most.map(f64::from), RESETS_LIMIT))
        }
        _ => None,
    };
    Ok(Outcome { flood, bystander_failures: [before.failures, during.failures].concat(), figure })
}

fn judge(report: &mut PeakReport, Outcome { flood, bystander_failures, figure }: Outcome) {
    let Some(phase) = report.phase(flood.name()).cloned() else { return };
    let named = |figure: &str| format!("{}: {figure}", flood.name());
    // The flood's last effects show in the second after it.
    let seconds = phase.unix_seconds.start..phase.unix_seconds.end + 1;
    let setbacks: u64 = report.tally.during(seconds).setbacks.values().sum();
    let failed = setbacks as usize + bystander_failures.len();
    report.require(&named("others' requests that failed"), failed as f64, AtMost(0.0));
    report.failures.extend(bystander_failures.first().map(|first| named(first)));
    let p99 = named("others' p99 over quiet");
    report.target(&p99, phase.p99_over_quiet, AtMost(P99_OVER_QUIET_LIMIT));
    if let Some((name, measured, limit)) = figure {
        report.target(&named(name), measured, AtMost(limit));
    }
}
