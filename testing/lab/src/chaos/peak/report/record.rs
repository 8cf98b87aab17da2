//! The phases, faults and figures of a trial, collected while it runs.

use std::collections::BTreeMap;
use std::time::{Duration, SystemTime};

use serde::Serialize;

use crate::chaos::Size;
use crate::chaos::peak::seals::Injury;

/// What a trial writes down as it goes.
pub struct Record {
    pub(super) scenario: String,
    pub(super) size: Size,
    pub began: SystemTime,
    pub phases: Vec<PhaseStart>,
    pub injuries: Vec<Injury>,
    /// The part of their CPU that the nodes used while all was quiet, and the part that was wanted.
    pub cpu: Option<(f64, Option<f64>)>,
    pub figures: BTreeMap<&'static str, f64>,
    pub failures: Vec<String>,
    pub expects_refusals: bool,
}

/// The beginning of a phase, which lasts until the next.
pub struct PhaseStart {
    pub name: String,
    pub kind: PhaseKind,
    pub unix_second: u64,
    /// Of a recovery that is judged: how soon latency must be normal.
    pub recovery_limit: Option<Duration>,
    /// The nodes that are hurt in this phase.
    pub victims: Vec<usize>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum PhaseKind {
    Quiet,
    /// A quiet phase that was run again at a higher rate. Its streams must be available all the same.
    TooQuiet,
    /// It begins when some trouble ends.
    Recovery,
    Other,
}

impl Record {
    pub fn new(scenario: String, size: Size) -> Self {
        let (phases, injuries, cpu, figures, failures) = Default::default();
        Self {
            scenario,
            size,
            began: SystemTime::now(),
            phases,
            injuries,
            cpu,
            figures,
            failures,
            expects_refusals: false,
        }
    }

    /// Tells whoever is watching what happens next.
    pub fn announce(&self, step: &str) {
        eprintln!("{}: {:>3.0} s  {step}", self.scenario, self.seconds_to(SystemTime::now()));
    }

    pub(super) fn seconds_to(&self, moment: SystemTime) -> f64 {
        moment.duration_since(self.began).unwrap_or_default().as_secs_f64()
    }
}
