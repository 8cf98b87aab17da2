//! A change's deadline at its owner, which keeps it from running after its client has been answered.
//!
//! The two nodes need no common time. The owner stamps each packet with its own uptime, and the relay
//! adds the time that the change has left to the last stamp that it has heard. The stamp is older than it
//! seems by however long it took to arrive, so the deadline can only be early. As with a lease, the
//! clocks need only run at about the same rate.

use std::time::Duration;

use freshet_host::{Host, Instant};
use serde::{Deserialize, Serialize};

/// The owner's clock may be slower than the relay's by one part in this many. Chrony slews a clock by at
/// most one in twelve.
const CLOCK_DRIFT_PARTS: u32 = 10;

/// A reading of an owner's uptime, in milliseconds. It counts the time for which its machine was suspended.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct OwnerTime(u64);

impl OwnerTime {
    pub(crate) fn now(host: &Host) -> Self {
        Self(0).plus(host.uptime())
    }

    /// What this node's own uptime will be at `deadline`, at the least.
    pub(crate) fn at(deadline: Instant, host: &Host) -> Self {
        Self::now(host).plus(deadline - host.now())
    }

    fn plus(self, duration: Duration) -> Self {
        Self(self.0.saturating_add(duration.as_millis() as u64))
    }
}

/// The last stamp that a relay has heard from an owner.
#[derive(Clone, Copy, Default)]
pub(crate) struct OwnerClock {
    pub stamp: OwnerTime,
    /// When it was heard, by the relay's clock.
    pub heard: Instant,
}

impl OwnerClock {
    /// A time that the owner's clock will have reached when the relay's shows `deadline`.
    pub fn translate(self, deadline: Instant) -> OwnerTime {
        let left = deadline - self.heard;
        self.stamp.plus(left - left / CLOCK_DRIFT_PARTS)
    }
}
