//! What the clients of the target's load saw during some time.

use std::collections::BTreeMap;
use std::ops::AddAssign;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::Latencies;

/// What is timed, each from the moment at which it was due.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Timed {
    /// From an append to its tailer, for both kinds of client.
    Delivery,
    /// The same for the stock clients alone.
    StockDelivery,
    /// Until an append is acknowledged, unless it is a cold one.
    Append,
    ColdAppend,
    Create,
    Replay,
    Listing,
    Deletion,
    /// How late the generator's own threads woke.
    Lateness,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Counted {
    /// Requests and items that were sent again.
    Retries,
    /// Arrivals that were left out, because too many of their kind were unanswered.
    Skipped,
    /// Streams that were found gone soon after their TTL.
    Expired,
    /// Streams that were still there then, as they may be after a failover.
    ExpiredLate,
    /// The bodies of requests and responses.
    BytesSent,
    BytesReceived,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Observed {
    times: BTreeMap<Timed, Latencies>,
    counts: BTreeMap<Counted, u64>,
}

impl Observed {
    pub(super) fn time(&mut self, what: Timed, took: Duration) {
        self.times.entry(what).or_default().record(took);
    }

    pub(super) fn add(&mut self, what: Counted, count: u64) {
        *self.counts.entry(what).or_default() += count;
    }

    pub fn done(&self, what: Timed) -> u64 {
        self.times.get(&what).map_or(0, Latencies::count)
    }

    pub fn percentile_ms(&self, what: Timed, percent: f64) -> Option<f64> {
        self.times.get(&what)?.percentile_ms(percent)
    }

    pub fn count(&self, what: Counted) -> u64 {
        self.counts.get(&what).copied().unwrap_or_default()
    }
}

impl AddAssign for Observed {
    fn add_assign(&mut self, other: Self) {
        for (what, latencies) in other.times {
            *self.times.entry(what).or_default() += latencies;
        }
        other.counts.into_iter().for_each(|(what, count)| self.add(what, count));
    }
}
