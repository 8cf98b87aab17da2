//! A change's deadline at its owner, which keeps it from running after its client has been answered.
//!
//! The two nodes need no common time. The owner stamps each packet with its own uptime, and the relay
//! adds the time that the change has left to a stamp that it has heard. The stamp is older than it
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
pub struct OwnerTime(pub(super) u64);

impl OwnerTime {
    pub fn now(host: &Host) -> Self {
        Self(0).plus(host.uptime())
    }

    /// What this node's own uptime will be at `deadline`, at the least.
    pub fn at(deadline: Instant, host: &Host) -> Self {
        Self::now(host).plus(deadline - host.now())
    }

    pub fn plus(self, duration: Duration) -> Self {
        Self(self.0.saturating_add(duration.as_millis() as u64))
    }

    /// How long after `earlier` this is.
    pub fn since(self, earlier: Self) -> Duration {
        Duration::from_millis(self.0.saturating_sub(earlier.0))
    }
}

/// What a relay knows of an owner's clock: a stamp, and when it was heard.
#[derive(Clone, Copy, Default)]
pub struct OwnerClock(Option<(OwnerTime, Instant)>);

impl OwnerClock {
    /// Notes a packet's stamp, unless it has queued for so long that an earlier one says more.
    pub fn note(&mut self, stamp: OwnerTime, now: Instant) {
        if stamp >= self.translate(now) {
            self.0 = Some((stamp, now));
        }
    }

    /// A time that the owner's clock will have reached when the relay's shows `deadline`.
    pub fn translate(&self, deadline: Instant) -> OwnerTime {
        let Some((stamp, heard)) = self.0 else { return OwnerTime::default() };
        let left = deadline - heard;
        stamp.plus(left - left / CLOCK_DRIFT_PARTS)
    }

    /// A time that the owner's clock had reached when the relay's showed `at`.
    ///
    /// The time from the stamp to a later `at` counts in full. It is at most that between two pings, and a tenth of that
    /// would make every request over an idle link look late.
    pub fn reached_by(&self, at: Instant) -> OwnerTime {
        let Some((stamp, heard)) = self.0 else { return OwnerTime::default() };
        let age = heard - at;
        let age = (age + age / CLOCK_DRIFT_PARTS).as_millis() as u64;
        OwnerTime(stamp.plus(at - heard).0.saturating_sub(age))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn second(number: u64) -> Instant {
        Instant(Duration::from_secs(number))
    }

    #[test]
    fn a_deadline_is_not_late_on_a_slow_clock_and_a_queued_stamp_does_not_shorten_it() {
        let slow_clock = |number: u64| OwnerTime((number - 990) * 900);
        let mut clock = OwnerClock::default();
        clock.note(slow_clock(1000), second(1000));
        assert_eq!(clock.translate(second(1010)), slow_clock(1010));

        clock.note(slow_clock(1001), second(1006));
        assert_eq!(clock.translate(second(1010)), slow_clock(1010));
    }

    #[test]
    fn an_arrival_is_not_late_on_a_fast_clock_and_an_old_stamp_does_not_age_it() {
        let fast_clock = |number: u64| OwnerTime((number - 900) * 1100);
        let mut clock = OwnerClock::default();
        clock.note(fast_clock(1000), second(1000));
        assert_eq!(clock.reached_by(second(990)), fast_clock(990));
        assert_eq!(clock.reached_by(second(1005)).since(fast_clock(1000)).as_secs(), 5);
    }
}
