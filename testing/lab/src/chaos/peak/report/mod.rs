//! What a trial at peak load measured, and which of its targets it missed.

mod phase;
mod record;
mod text;

use std::collections::BTreeMap;
use std::time::{Duration, SystemTime};

use freshet_load::{ClientSummary, Tally};
use serde::Serialize;

pub use self::phase::PeakPhase;
pub use self::record::{PhaseKind, PhaseStart, Record};
use super::seals::{Injury, Seal};
use crate::chaos::Size;

/// P4's limit, which holds at every size and load.
pub const UNAVAILABLE_LIMIT_S: f64 = 10.0;
/// The promised time in which a tail gets an acknowledged record, while its owner is healthy.
const TAIL_LAG_LIMIT: Duration = Duration::from_secs(2);
/// How soon after some trouble latency must be normal, unless a scenario says otherwise.
pub const RECOVERY_LIMIT: Duration = Duration::from_secs(10);
/// How far below the wanted part of their CPU the nodes may be. A lighter load would prove less.
pub(super) const CPU_TOLERANCE: f64 = 0.05;

/// The outcome of one scenario at peak load, for people and for programs.
#[derive(Clone, Debug, Serialize)]
pub struct PeakReport {
    pub scenario: String,
    pub records_read_back: u64,
    pub healthy_nodes_sealed: usize,
    /// As [`Tally::longest_unavailable`] defines it, from the quiet phase on.
    pub longest_unavailable_s: f64,
    /// From an append's first send to its acknowledgement, with nothing left out.
    pub longest_wait_s: f64,
    pub phases: Vec<PeakPhase>,
    pub clients: Vec<ClientSummary>,
    /// What a scenario has to say besides its figures.
    pub notes: Vec<String>,
    pub seals: Vec<SealLine>,
    pub figures: BTreeMap<&'static str, f64>,
    pub targets: Vec<Target>,
    /// Empty if the scenario passed.
    pub failures: Vec<String>,
    /// The ordinary clients' seconds, with Unix time as the nodes' logs have it.
    pub timeline: Vec<serde_json::Value>,
    #[serde(skip)]
    pub tally: Tally,
    #[serde(skip)]
    size: Size,
}

#[derive(Clone, Debug, Serialize)]
pub struct SealLine {
    /// Since the trial began.
    pub at_s: f64,
    /// None if the node was still joining.
    pub node: Option<usize>,
    pub cause: Option<String>,
    /// For how long the node had been hurt. None if it was healthy.
    pub hurt_for_s: Option<f64>,
}

/// A figure and its limit.
#[derive(Clone, Debug, Serialize)]
pub struct Target {
    pub name: String,
    /// None if there was nothing to measure, which is a miss.
    pub measured: Option<f64>,
    pub limit: Limit,
    pub is_met: bool,
    /// Whether a miss fails the scenario at this size.
    pub is_judged: bool,
}

#[derive(Clone, Copy, Debug, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Limit {
    AtMost(f64),
    AtLeast(f64),
}

impl PeakReport {
    pub(super) fn new(record: Record, tally: Tally, seals: &[Seal]) -> Self {
        let phases = phase::measure(&record, &tally);
        let seal_lines = Vec::from_iter(seals.iter().map(|seal| SealLine::new(seal, &record)));
        let from_quiet = phases
            .iter()
            .skip_while(|phase| !matches!(phase.kind, PhaseKind::Quiet | PhaseKind::TooQuiet));
        let mut report = Self {
            scenario: record.scenario,
            records_read_back: tally.records_replayed,
            healthy_nodes_sealed: seal_lines.iter().filter(|it| it.hurt_for_s.is_none()).count(),
            longest_unavailable_s: from_quiet.map(|phase| phase.unavailable_s).fold(0.0, f64::max),
            longest_wait_s: tally.longest_wait.as_secs_f64(),
            phases,
            clients: ClientSummary::of_each_kind(&tally),
            notes: tally.npm.iter().map(ToString::to_string).collect(),
            seals: seal_lines,
            figures: record.figures,
            targets: Vec::new(),
            failures: [record.failures, tally.wrong_answers.clone()].concat(),
            timeline: tally.timeline_json(),
            tally,
            size: record.size,
        };
        report.judge_tails(&record.injuries);
        // Besides a failure detector that sleeps, this catches a log whose words have changed.
        for injury in record.injuries {
            if !seals.iter().any(|seal| injury.explains(seal)) {
                report
                    .failures
                    .push(format!("node {} was hurt, and no log tells of its seal", injury.node));
            }
        }
        report.judge(record.cpu, record.expects_refusals);
        report
    }

    fn judge(&mut self, cpu: Option<(f64, Option<f64>)>, expects_refusals: bool) {
        use Limit::{AtLeast, AtMost};
        self.require("healthy nodes sealed", self.healthy_nodes_sealed as f64, AtMost(0.0));
        let unavailable_s = self.longest_unavailable_s;
        let limit = AtMost(UNAVAILABLE_LIMIT_S);
        self.add_target(
            "longest unavailable (P4), s",
            Some(unavailable_s),
            limit,
            !expects_refusals,
        );
        for [trouble, recovery] in self.phases.clone().array_windows() {
            if let Some(limit_s) = recovery.back_within_s {
                let name = format!("{}: latency back to normal after, s", trouble.name.trim());
                self.target(&name, recovery.back_after_s, AtMost(limit_s));
            }
        }
        match cpu {
            Some((used, Some(wanted))) => {
                self.target("nodes' CPU when quiet", used, AtLeast(wanted - CPU_TOLERANCE));
            }
            Some((used, None)) => drop(self.figures.insert("nodes_cpu_when_quiet", used)),
            None => {}
        }
        let lag_ms = self.tally.lag.percentile_ms(99.0);
        self.figures.extend(lag_ms.map(|ms| ("generator_lag_p99_ms", ms)));
    }

    /// Holds tails to their promise, in the seconds in which every node was healthy. In the others,
    /// the lab cannot tell whether a late tail's own node or its stream's owner was hurt.
    fn judge_tails(&mut self, injuries: &[Injury]) {
        let quiet = self.phases.iter().find(|phase| phase.kind == PhaseKind::Quiet);
        let Some(from) = quiet.map(|phase| phase.unix_seconds.start) else { return };
        let is_healthy = |unix_second: u64| {
            let start = SystemTime::UNIX_EPOCH + Duration::from_secs(unix_second);
            let end = start + Duration::from_secs(1) + TAIL_LAG_LIMIT;
            injuries.iter().all(|injury| end < injury.time.start || injury.time.end < start)
        };
        let healthy = self.tally.timeline.range(from..).filter(|&(&second, _)| is_healthy(second));
        let longest = healthy.map(|(_, second)| second.tail_lag).max().unwrap_or_default();
        let limit = Limit::AtMost(TAIL_LAG_LIMIT.as_secs_f64());
        self.target("from acknowledgement to tail (P3), s", longest.as_secs_f64(), limit);
    }

    pub fn has_passed(&self) -> bool {
        self.failures.is_empty()
    }

    /// The first phase with this name. None if the run ended before it.
    pub fn phase(&self, name: &str) -> Option<&PeakPhase> {
        self.phases.iter().find(|phase| phase.name == name)
    }

    /// Holds a figure to a limit at every size.
    pub fn require(&mut self, name: &str, measured: impl Into<Option<f64>>, limit: Limit) {
        self.add_target(name, measured.into(), limit, true);
    }

    /// Holds a figure to a limit at the full size. The small one runs on busy machines, and only
    /// reports it.
    pub fn target(&mut self, name: &str, measured: impl Into<Option<f64>>, limit: Limit) {
        self.add_target(name, measured.into(), limit, self.size == Size::Full);
    }

    fn add_target(&mut self, name: &str, measured: Option<f64>, limit: Limit, is_judged: bool) {
        let is_met = measured.is_some_and(|measured| match limit {
            Limit::AtMost(most) => measured <= most,
            Limit::AtLeast(least) => measured >= least,
        });
        if is_judged && !is_met {
            self.failures.push(format!("missed a target: {name}"));
        }
        self.targets.push(Target { name: name.to_owned(), measured, limit, is_met, is_judged });
    }
}

impl SealLine {
    fn new(seal: &Seal, record: &Record) -> Self {
        let injury = record.injuries.iter().find(|injury| injury.explains(seal));
        let hurt_for = injury.and_then(|injury| seal.sealed.duration_since(injury.time.start).ok());
        Self {
            at_s: record.seconds_to(seal.sealed),
            node: seal.joined.map(|(node, _)| node),
            cause: seal.cause.clone(),
            hurt_for_s: hurt_for.as_ref().map(Duration::as_secs_f64),
        }
    }
}
