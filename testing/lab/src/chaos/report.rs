//! The outcome of one scenario, for people and for programs.

use std::collections::BTreeMap;
use std::fmt;

use serde::Serialize;

/// One fault tends to show on many streams, and a few examples say enough.
const FAILURES_SHOWN: usize = 8;

/// All times are as seen through nodes that were not hurt. Latencies are those of appends, and a
/// stream is untouched while it is not about to change owners, and has not just done so.
#[derive(Clone, Debug, Serialize)]
pub struct Report {
    pub scenario: String,
    pub operations: usize,
    /// This and the worst second leave out the phases that are excused.
    pub longest_unavailable_s: f64,
    /// The same, without the time after a failed request in which nobody asked for the stream.
    pub longest_wait_s: f64,
    pub slowest_delivery_s: f64,
    pub quiet_p99_ms: Option<f64>,
    pub untouched_worst_second_p99_ms: Option<f64>,
    /// Answers that said that stored data is damaged.
    pub damage_errors: usize,
    pub phases: Vec<Phase>,
    /// What only this scenario measures.
    pub figures: BTreeMap<&'static str, f64>,
    /// Empty if the scenario passed.
    pub failures: Vec<String>,
}

#[derive(Clone, Debug, Serialize)]
pub struct Phase {
    pub name: String,
    /// On the clock of the history.
    pub start_s: f64,
    /// The promises about time did not apply when it began.
    pub is_excused: bool,
    /// Of a longer outage, only the part within this phase.
    pub unavailable_s: f64,
    pub failed_requests: usize,
    pub untouched_p99_ms: Option<f64>,
    pub untouched_worst_second_p99_ms: Option<f64>,
}

impl Report {
    pub fn has_passed(&self) -> bool {
        self.failures.is_empty()
    }

    fn against_quiet(&self, p99_ms: Option<f64>) -> String {
        match p99_ms.zip(self.quiet_p99_ms) {
            Some((p99_ms, quiet_ms)) => format!("{p99_ms:.0} ms, {:.2}x", p99_ms / quiet_ms),
            None => "-".to_owned(),
        }
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let verdict = if self.has_passed() { "passed" } else { "FAILED" };
        writeln!(f, "{}: {verdict}, {} operations checked", self.scenario, self.operations)?;
        writeln!(f, "  {:>7}  {:<44} unavailable  failed  untouched, worst p99", "from", "phase")?;
        for phase in &self.phases {
            let Phase { name, start_s, unavailable_s, failed_requests, .. } = phase;
            let name = format!("{name}{}", if phase.is_excused { " (excused)" } else { "" });
            let p99 = self.against_quiet(phase.untouched_worst_second_p99_ms);
            write!(f, "  {start_s:>5.1} s  {name:<44} {unavailable_s:>9.2} s")?;
            writeln!(f, "  {failed_requests:>6}  {p99}")?;
        }
        let worst = self.against_quiet(self.untouched_worst_second_p99_ms);
        writeln!(f, "  longest unavailability: {:.2} s", self.longest_unavailable_s)?;
        writeln!(f, "  the same, while somebody was asking: {:.2} s", self.longest_wait_s)?;
        writeln!(f, "  slowest delivery to a tail: {:.2} s", self.slowest_delivery_s)?;
        writeln!(f, "  worst second's p99 of untouched streams, against quiet: {worst}")?;
        if self.damage_errors > 0 {
            writeln!(f, "  answers that reported damage: {}", self.damage_errors)?;
        }
        for (name, value) in &self.figures {
            writeln!(f, "  {name}: {}", (value * 100.0).round() / 100.0)?;
        }
        for failure in self.failures.iter().take(FAILURES_SHOWN) {
            writeln!(f, "{failure}")?;
        }
        match self.failures.len().saturating_sub(FAILURES_SHOWN) {
            0 => Ok(()),
            more => writeln!(f, "and {more} more failures"),
        }
    }
}
