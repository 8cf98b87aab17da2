//! What one kind of client saw over a whole load, as reports show it.

use std::collections::BTreeMap;
use std::fmt;

use serde::Serialize;

use crate::Tally;

#[derive(Clone, Debug, Serialize)]
pub struct ClientSummary {
    pub kind: String,
    /// Records that became due while the load was measured.
    pub due: u64,
    /// Records that were acknowledged in that time, without those that had been lost.
    pub accepted: u64,
    pub lost: u64,
    /// 429s and 503s by reason. The Rust client retries its own, and they are not seen here.
    pub refusals: BTreeMap<String, u64>,
    pub ack_p99_ms: Option<f64>,
    pub longest_wait_s: f64,
    pub longest_unavailable_s: f64,
}

impl ClientSummary {
    /// One summary for each kind of client in `tally`.
    pub fn of_each_kind(tally: &Tally) -> Vec<Self> {
        tally.by_client.iter().map(|(kind, tally)| Self::new(kind, tally)).collect()
    }

    fn new(kind: &str, tally: &Tally) -> Self {
        let seconds = || tally.timeline.values();
        Self {
            kind: kind.to_owned(),
            due: seconds().map(|second| second.due).sum(),
            accepted: seconds().map(|second| second.accepted.count()).sum(),
            lost: tally.lost,
            refusals: tally.refusals.clone(),
            ack_p99_ms: tally.ack.percentile_ms(99.0),
            longest_wait_s: tally.longest_wait.as_secs_f64(),
            longest_unavailable_s: tally.longest_unavailable.as_secs_f64(),
        }
    }
}

impl fmt::Display for ClientSummary {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { kind, due, accepted, lost, longest_wait_s, longest_unavailable_s, .. } = self;
        write!(f, "{kind}: {due} records due, {accepted} accepted, {lost} lost, ")?;
        write!(f, "p99 {:.0} ms, ", self.ack_p99_ms.unwrap_or_default())?;
        write!(f, "longest wait {longest_wait_s:.2} s, unavailable {longest_unavailable_s:.2} s")?;
        self.refusals
            .iter()
            .try_for_each(|(reason, count)| write!(f, ", refused ({reason}) {count}"))
    }
}
