//! A report as text.

use std::fmt;

use super::phase::LongestAway;
use super::{Limit, PeakPhase, PeakReport, PhaseKind, SealLine, Target};

/// One fault tends to show many times, and a few examples say enough.
const EXAMPLES: usize = 12;

impl fmt::Display for PeakReport {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let verdict = if self.has_passed() { "passed" } else { "FAILED" };
        writeln!(f, "{}: {verdict}, {} records read back", self.scenario, self.records_read_back)?;
        write!(f, "   from  {:<26} accepted/s   p99, ms: ack  delivery", "phase")?;
        writeln!(f, "  x quiet  unavailable")?;
        self.phases.iter().try_for_each(|phase| writeln!(f, "  {phase}"))?;
        for (name, away) in self.phases.iter().filter_map(|it| Some((&it.name, it.away?))) {
            writeln!(f, "  {name}: {away}")?;
        }
        some_of(f, &self.clients)?;
        self.notes.iter().try_for_each(|note| writeln!(f, "  {note}"))?;
        some_of(f, &self.seals)?;
        for (name, value) in &self.figures {
            writeln!(f, "  {}: {}", name.replace('_', " "), rounded(*value))?;
        }
        writeln!(f, "  the clients' longest wait: {:.2} s", self.longest_wait_s)?;
        self.targets.iter().try_for_each(|target| writeln!(f, "  {target}"))?;
        some_of(f, &self.failures)
    }
}

impl fmt::Display for PeakPhase {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { start_s, name, accepted_per_s, unavailable_s, .. } = self;
        write!(f, "{start_s:>3.0} s  {name:<26} {accepted_per_s:>10.0}")?;
        write!(f, " {:>14} {:>9}", shown(self.ack_p99_ms, 0), shown(self.delivery_p99_ms, 0))?;
        write!(f, " {:>8} {unavailable_s:>10.2} s", shown(self.p99_over_quiet, 2))?;
        match (self.kind, self.back_after_s) {
            (PhaseKind::Recovery, Some(seconds)) => write!(f, "  back after {seconds} s")?,
            (PhaseKind::Recovery, None) => write!(f, "  not back")?,
            _ => {}
        }
        if self.lost > 0 {
            write!(f, "  lost {}", self.lost)?;
        }
        self.setbacks.iter().try_for_each(|(setback, count)| write!(f, "  {setback:?} {count}"))
    }
}

impl fmt::Display for LongestAway {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [well, hurt, rust] =
            [self.at_well_nodes_s, self.at_hurt_nodes_s, self.rust_client_s].map(|it| shown(it, 2));
        write!(
            f,
            "away for {well} s at well nodes, {hurt} s at hurt ones, {rust} s in the Rust client"
        )
    }
}

impl fmt::Display for SealLine {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let cause = self.cause.as_deref().unwrap_or("no cause given");
        let node = self.node.map_or("a joining node".to_owned(), |node| format!("node {node}"));
        write!(f, "at {:.1} s {node} was sealed ({cause}), ", self.at_s)?;
        match self.hurt_for_s {
            Some(seconds) => write!(f, "{seconds:.2} s after it was hurt"),
            None => write!(f, "though HEALTHY"),
        }
    }
}

impl fmt::Display for Target {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let verdict = match (self.is_met, self.is_judged) {
            (true, _) => "met",
            (false, true) => "MISSED",
            (false, false) => "not judged",
        };
        let measured = self.measured.map_or("none".to_owned(), |it| rounded(it).to_string());
        let (side, limit) = match self.limit {
            Limit::AtMost(limit) => ("at most", limit),
            Limit::AtLeast(limit) => ("at least", limit),
        };
        write!(f, "{verdict:<10} {}: {measured} ({side} {})", self.name, rounded(limit))
    }
}

fn some_of(f: &mut fmt::Formatter<'_>, lines: &[impl fmt::Display]) -> fmt::Result {
    lines.iter().take(EXAMPLES).try_for_each(|line| writeln!(f, "  {line}"))?;
    match lines.len().saturating_sub(EXAMPLES) {
        0 => Ok(()),
        more => writeln!(f, "  and {more} more"),
    }
}

fn shown(figure: Option<f64>, digits: usize) -> String {
    figure.map_or("-".to_owned(), |figure| format!("{figure:.digits$}"))
}

fn rounded(figure: f64) -> f64 {
    (figure * 1000.0).round() / 1000.0
}
