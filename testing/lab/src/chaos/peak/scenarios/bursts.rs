//! `bursts`: far more appends than the nodes can take, for a moment, for seconds and for a minute.
//!
//! The ordinary clients use about half of the nodes' CPU throughout. The excess comes from a second
//! load, a [surge](Workload::Surge), whose appends are each tried once. So the nodes get the
//! planned rate of requests whatever they refuse, and the trouble ends when the burst does.
//! Both loads are of the chosen kind of client, and each kind has its own targets.

use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use freshet_load::{ClientKind, ClientSummary, Clients, Load, Plan, Second, Tally, Workload};

use crate::chaos::Size;
use crate::chaos::peak::calibration::calibrate;
use crate::chaos::peak::report::Limit::{AtLeast, AtMost};
use crate::chaos::peak::report::{PeakReport, UNAVAILABLE_LIMIT_S};
use crate::chaos::peak::stage::Stage;
use crate::chaos::peak::trial::{self, Trial};

const ORDINARY_CPU: f64 = 0.5;

/// The search for the capacity raises the rate by this factor at each step.
const RAMP: f64 = 1.15;
const LOWEST_FIRST_STEP: f64 = 5_000.0;
const MOST_STEPS: usize = 40;
/// The nodes have fallen behind once they accept less than this part of what is offered.
const KEEPING_UP: f64 = 0.92;

/// The parts of the capacity that must be acknowledged during a burst.
const LEAST_STOCK_GOODPUT: f64 = 0.85;
const LEAST_IMPATIENT_GOODPUT: f64 = 0.5;
/// Batching clients must have all their records acknowledged, up to this multiple of the capacity.
const BATCHING_LOAD: f64 = 2.0;
/// They must do so while the burst lasts, but for this part, which is in flight at its end.
const BATCHING_IN_FLIGHT: f64 = 0.02;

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

pub async fn run(mut stage: Stage) -> Result<PeakReport> {
    let (clients, ordinary) = (stage.clients, stage.load.clone());
    // Each request in flight needs a stream, so there must be enough for seconds of queueing.
    let streams = stage.size.pick(40_000, 100_000) * stage.cluster.nodes as u64;
    let surge_of = |ordinary: &Plan| Plan {
        seed: rand::random(),
        workload: Workload::Surge,
        streams,
        tailers: 0,
        setup_concurrency: 2_048,
        ..ordinary.clone()
    };
    // Batching raises the capacity, so its target is a multiple of what stock clients get.
    if clients == Clients::Batching {
        stage.load = Plan { seed: rand::random(), clients: vec![ClientKind::Stock], ..stage.load };
    }
    let first_surge = surge_of(&stage.load);
    let mut trial = Trial::start(stage).await?;
    let mut surge = open_surge(&trial, first_surge).await?;

    let mut capacity = None;
    let outcome = async {
        calibrate(&mut trial, ORDINARY_CPU).await?;
        if clients != Clients::Batching {
            trial.be_quiet().await?;
        }
        let capacity = *capacity.insert(find_capacity(&mut trial, &surge).await?);
        trial.note("capacity_per_s", capacity);
        if clients == Clients::Batching {
            trial.phase("changing the clients").await;
            let batching = open_surge(&trial, surge_of(&ordinary)).await?;
            trial::finish(std::mem::replace(&mut surge, batching)).await?.verdict()?;
            trial.replace_load(Plan { appends_per_s: trial.load.rate(), ..ordinary }).await?;
            trial.run_for(trial.size.seconds(1, 5)).await?;
            trial.be_quiet().await?;
        }
        play(&mut trial, &surge, capacity).await
    };
    let outcome = outcome.await;
    let (surge, size) = (tokio::spawn(trial::finish(surge)), trial.size);
    let judge = async |report: &mut PeakReport| {
        let surge = surge.await??;
        report.records_read_back += surge.records_replayed;
        let kinds = ClientSummary::of_each_kind(&surge);
        report.notes.extend(kinds.iter().map(|kind| format!("the excess, {kind}")));
        let verdict = surge.verdict();
        let mut both = report.tally.clone();
        both += surge;
        if let Some(capacity) = capacity {
            bursts(size).iter().for_each(|burst| burst.judge(report, &both, clients, capacity));
        }
        if let Clients::Stock | Clients::Mix = clients {
            judge_stock(report, &both.by_client[ClientKind::Stock.name()], clients);
        }
        verdict
    };
    trial.finish(outcome, judge).await
}

async fn open_surge(trial: &Trial, plan: Plan) -> Result<Load> {
    let surge = trial.open_load(plan).await?;
    surge.set_rate(0.0);
    surge.begin();
    Ok(surge)
}

async fn play(trial: &mut Trial, surge: &Load, capacity: f64) -> Result<()> {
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
        let cpu = trial.cpu_during(step).await?;
        let accepted = (acknowledged() - before) as f64 / began.elapsed().as_secs_f64();
        capacity = capacity.max(accepted.midpoint(previous));
        // Against the step before, since answers lag behind requests.
        steps_behind = if accepted < KEEPING_UP * offered / RAMP { steps_behind + 1 } else { 0 };
        if steps_behind == 2 {
            surge.set_rate(0.0);
            // Far below 1, it says that something other than the nodes' CPU ended the search.
            trial.note("nodes_cpu_at_capacity", cpu);
            return Ok(capacity);
        }
        (previous, offered) = (accepted, offered * RAMP);
    }
    surge.set_rate(0.0);
    bail!("the nodes kept up with {offered:.0} appends a second, so their capacity is not known")
}

impl Burst {
    /// Judges the requests of `both` loads together.
    fn judge(&self, report: &mut PeakReport, both: &Tally, clients: Clients, capacity: f64) {
        let Some(seconds) = report.phase(self.name).map(|phase| phase.unix_seconds.clone()) else {
            return;
        };
        let during = both.during(seconds.clone());
        let named = |figure: &str| format!("{}: {figure}", self.name);
        if self.must_be_queued {
            let failed = during.setbacks.values().sum::<u64>() as f64;
            return report.target(&named("requests that failed"), failed, AtMost(0.0));
        }

        let whole = capacity * (seconds.end - seconds.start) as f64;
        for (kind, tally) in &both.by_client {
            let own = tally.during(seconds.clone());
            report.notes.extend((own.due > 0).then(|| named(&describe(kind, &own, whole))));
        }
        // Falls short if the generator lacks CPU, or if nodes hold so many of the impatient clients'
        // requests that the surge runs out of streams.
        let offered = during.offered as f64 / whole;
        report.target(&named("offered over capacity"), offered, AtLeast(0.9 * self.load));
        let accepted = during.accepted.count() as f64;
        let mut goodput = |least| {
            report.target(&named("accepted over capacity"), accepted / whole, AtLeast(least))
        };
        match clients {
            Clients::Stock => goodput(LEAST_STOCK_GOODPUT),
            Clients::Impatient => goodput(LEAST_IMPATIENT_GOODPUT),
            Clients::Batching if self.load <= BATCHING_LOAD => {
                let never = during.due.saturating_sub(during.ack.count()) as f64;
                report.target(&named("records never acknowledged"), never, AtMost(0.0));
                let (share, least) = (accepted / during.due as f64, 1.0 - BATCHING_IN_FLIGHT);
                report.target(&named("accepted over due"), share, AtLeast(least));
            }
            Clients::Batching | Clients::Mix => {}
        }
    }
}

/// Says what one kind of client saw in a burst, in which the capacity came to `whole` records.
fn describe(kind: &str, during: &Second, whole: f64) -> String {
    let Second { offered, accepted, lost, unavailable, .. } = during;
    format!(
        "{kind} offered {:.2} of the capacity, accepted {:.2} (p99 {:.0} ms), refused {}, \
         lost {lost}, unavailable {unavailable:.1?}",
        *offered as f64 / whole,
        accepted.count() as f64 / whole,
        accepted.percentile_ms(99.0).unwrap_or_default(),
        during.refusals(),
    )
}

/// Judges the stock clients of both loads over the whole run, the search for the capacity included.
fn judge_stock(report: &mut PeakReport, stock: &Tally, clients: Clients) {
    let all = stock.during(0..u64::MAX);
    let refused = all.refusals() + report.tally.npm.as_ref().map_or(0, |npm| npm.refused);
    report.target("stock clients' requests refused", refused as f64, AtMost(0.0));
    if clients == Clients::Stock {
        let unavailable_s = all.unavailable.as_secs_f64();
        let name = "longest unavailable, with the excess, s";
        report.target(name, unavailable_s, AtMost(UNAVAILABLE_LIMIT_S));
    }
}
