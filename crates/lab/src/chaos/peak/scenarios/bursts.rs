//! `bursts`: far more appends than the nodes can take, for a moment, for seconds and for a minute.
//!
//! The ordinary clients use about half of the nodes' CPU throughout. The excess comes from a second
//! load, a [surge](Workload::Surge), whose appends are each tried once. So the nodes get the
//! planned rate of requests whatever they refuse, and the trouble ends when the burst does.

use std::time::{Duration, Instant};

use anyhow::{Result, bail};

use crate::chaos::Size;
use crate::chaos::peak::report::Limit::{AtLeast, AtMost};
use crate::chaos::peak::report::PeakReport;
use crate::chaos::peak::stage::Stage;
use crate::chaos::peak::trial::{self, Trial};
use crate::load::{Load, Plan, Setback, Tally, Workload};

const ORDINARY_CPU: f64 = 0.5;

/// The search for the capacity raises the rate by this factor at each step.
const RAMP: f64 = 1.15;
const LOWEST_FIRST_STEP: f64 = 5_000.0;
const MOST_STEPS: usize = 40;
/// The nodes have fallen behind once they accept less than this part of what is offered.
const KEEPING_UP: f64 = 0.92;

const LEAST_GOODPUT: f64 = 0.8;
const ACCEPTED_P99_LIMIT_MS: f64 = 2_000.0;
/// A refusal is prompt if it takes no longer than an acceptance may.
const REFUSED_P99_LIMIT_MS: f64 = ACCEPTED_P99_LIMIT_MS;
/// The share of requests that may time out, which is what a p99 leaves out.
const UNANSWERED_LIMIT: f64 = 0.01;
/// Longer than the clients' timeout.
const AFTERMATH_S: u64 = 4;

struct Burst {
    name: &'static str,
    /// The whole rate of appends, as a multiple of the capacity.
    load: f64,
    length: Duration,
    /// Whether the nodes can work off the excess within a second, and so must refuse nothing.
    must_be_queued: bool,
}

fn bursts(size: Size) -> [Burst; 3] {
    let burst = |name, load, length| Burst { name, load, length, must_be_queued: false };
    [
        // The ordinary clients leave over half of the capacity for working this off.
        Burst { must_be_queued: true, ..burst("2x for a moment", 2.0, Duration::from_millis(400)) },
        burst("3x for seconds", 3.0, size.seconds(2, 5)),
        burst("2x for long", 2.0, size.seconds(4, 60)),
    ]
}

/// Each node's burst takes about two cores to make.
pub fn nodes(size: Size, cores: usize) -> usize {
    size.pick(2, (cores / 4).clamp(2, 3))
}

pub async fn run(stage: Stage) -> Result<PeakReport> {
    // Each request in flight needs a stream, so there must be enough for seconds of queueing.
    let streams = stage.size.pick(40_000, 100_000) * stage.cluster.nodes as u64;
    let surge = Plan {
        seed: rand::random(),
        workload: Workload::Surge,
        streams,
        tailers: 0,
        setup_concurrency: 2_048,
        ..stage.load.clone()
    };
    let mut trial = Trial::start(stage).await?;
    let surge = trial.open_load(surge).await?;
    surge.set_rate(0.0);
    surge.begin();

    let mut capacity = None;
    let outcome = play(&mut trial, &surge, &mut capacity).await;
    let (surge, size) = (tokio::spawn(trial::finish(surge)), trial.size);
    let judge = async |report: &mut PeakReport| {
        let surge = surge.await??;
        report.records_read_back += surge.records_replayed;
        if let Some(capacity) = capacity {
            bursts(size).iter().for_each(|burst| burst.judge(report, &surge, capacity));
        }
        surge.verdict()
    };
    trial.finish(outcome, judge).await
}

async fn play(trial: &mut Trial, surge: &Load, found: &mut Option<f64>) -> Result<()> {
    trial.calibrate(ORDINARY_CPU).await?;
    trial.be_quiet().await?;
    let capacity = *found.insert(find_capacity(trial, surge).await?);
    trial.note("capacity_per_s", capacity);
    trial.phase("rest").await;
    trial.run_phase_for(trial.size.seconds(2, 6)).await?;

    for burst in bursts(trial.size) {
        trial.phase(burst.name).await;
        surge.set_rate(burst.load * capacity - trial.load.rate());
        if burst.must_be_queued {
            trial.run_for(burst.length).await?;
            surge.set_rate(0.0);
            trial.run_phase_for(trial.size.seconds(2, 5)).await?;
        } else {
            trial.run_phase_for(burst.length).await?;
            let end_burst = async |_: &mut Trial| {
                surge.set_rate(0.0);
                Ok(())
            };
            trial.recover(end_burst).await?;
        }
    }
    Ok(())
}

/// Raises the rate step by step until the nodes have fallen behind twice in a row, and returns the
/// most appends a second that they accepted in two steps together.
async fn find_capacity(trial: &mut Trial, surge: &Load) -> Result<f64> {
    trial.phase("finding the capacity").await;
    let ordinary = trial.load.rate();
    let acknowledged = || trial.load.acknowledged() + surge.acknowledged();
    let step = Duration::from_millis(trial.size.pick(400, 1_000));
    let mut offered = (ordinary / ORDINARY_CPU).max(LOWEST_FIRST_STEP);
    let (mut capacity, mut previous, mut steps_behind) = (0.0f64, 0.0, 0);
    for _ in 0..MOST_STEPS {
        surge.set_rate(offered - ordinary);
        let (before, began) = (acknowledged(), Instant::now());
        trial.run_for(step).await?;
        let accepted = (acknowledged() - before) as f64 / began.elapsed().as_secs_f64();
        capacity = capacity.max(accepted.midpoint(previous));
        // Against the step before, since answers lag behind requests.
        steps_behind = if accepted < KEEPING_UP * offered / RAMP { steps_behind + 1 } else { 0 };
        if steps_behind == 2 {
            surge.set_rate(0.0);
            return Ok(capacity);
        }
        (previous, offered) = (accepted, offered * RAMP);
    }
    surge.set_rate(0.0);
    bail!("the nodes kept up with {offered:.0} appends a second, so their capacity is not known")
}

impl Burst {
    /// Judges the requests of both loads together.
    fn judge(&self, report: &mut PeakReport, surge: &Tally, capacity: f64) {
        let Some(seconds) = report.phase(self.name).map(|phase| phase.unix_seconds.clone()) else {
            return;
        };
        let mut during = report.tally.during(seconds.clone());
        during += surge.during(seconds.clone());
        let named = |figure| format!("{}: {figure}", self.name);
        if self.must_be_queued {
            let failed = during.setbacks.values().sum::<u64>() as f64;
            return report.target(&named("requests that failed"), failed, AtMost(0.0));
        }

        // The burst's last requests are answered, or time out, after its end.
        let mut answers = during.clone();
        answers += surge.during(seconds.end..seconds.end + AFTERMATH_S);
        let whole = capacity * (seconds.end - seconds.start) as f64;
        // Falls short if the generator lacks CPU, or if nodes hold so many requests that the surge
        // runs out of streams.
        let offered = during.attempts as f64 / whole;
        report.target(&named("requests over capacity"), offered, AtLeast(0.9 * self.load));
        let goodput = during.accepted.count() as f64 / whole;
        report.target(&named("accepted over capacity"), goodput, AtLeast(LEAST_GOODPUT));
        let accepted_ms = answers.accepted.percentile_ms(99.0);
        report.target(
            &named("p99 of the accepted, ms"),
            accepted_ms,
            AtMost(ACCEPTED_P99_LIMIT_MS),
        );
        let refused_ms = answers.refused.percentile_ms(99.0);
        report.target(&named("p99 of the 429s, ms"), refused_ms, AtMost(REFUSED_P99_LIMIT_MS));
        let failures = answers.setbacks.iter().filter(|(setback, _)| is_unanswered(**setback));
        let unanswered =
            failures.map(|(_, count)| count).sum::<u64>() as f64 / during.attempts as f64;
        report.target(
            &named("share neither accepted nor refused"),
            unanswered,
            AtMost(UNANSWERED_LIMIT),
        );
    }
}

/// A 409 for an append whose predecessor was refused is part of that refusal.
fn is_unanswered(setback: Setback) -> bool {
    !matches!(setback, Setback::Throttled | Setback::Overtook)
}
