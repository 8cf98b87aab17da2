//! A change's deadline at its owner, which keeps it from running after its client has been answered.
//!
//! The two nodes need no common time. The owner stamps each packet with its own uptime, and the relay
//! adds the time that the change has left to a stamp that it has heard. The stamp is older than it
//! seems by however long it took to arrive, so the deadline can only be early. As with a lease, the
//! clocks need only run at about the same rate.

use std::time::Duration;

use freshet_host::{Host, Instant};
use freshet_membership::timing::relay::QUICKEST_STAMP_PERIOD;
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

    /// How many milliseconds this is after `other`. [`Self::shifted`] undoes it.
    pub fn shift_from(self, other: Self) -> i32 {
        (i128::from(self.0) - i128::from(other.0)).clamp(i32::MIN.into(), i32::MAX.into()) as i32
    }

    pub fn shifted(self, millis: i32) -> Self {
        Self(self.0.saturating_add_signed(millis.into()))
    }
}

/// What a relay knows of an owner's clock.
#[derive(Clone, Copy, Default)]
pub struct OwnerClock {
    /// The stamp that deadlines go by, and when it was heard.
    last: Option<(OwnerTime, Instant)>,
    /// How many milliseconds the owner's clock is ahead, by the quickest stamp of this period and of the one before.
    leads: [Option<i64>; 2],
    /// The link's quickest round trips in the same two periods.
    round_trips: [Option<Duration>; 2],
    /// It stands in for those if both periods have had none.
    last_round_trip: Duration,
    period_end: Instant,
}

impl OwnerClock {
    /// Notes a packet's stamp. One that has queued for so long that an earlier one says more changes nothing.
    pub fn note(&mut self, stamp: OwnerTime, now: Instant) {
        if stamp >= self.translate(now) {
            self.last = Some((stamp, now));
        }
        if now >= self.period_end {
            self.round_trips = [None, self.round_trips[0]];
            (self.leads, self.period_end) = ([None, self.leads[0]], now + QUICKEST_STAMP_PERIOD);
        }
        let lead = (stamp.0 as i64).saturating_sub(now.0.as_millis() as i64);
        self.leads[0] = self.leads[0].max(Some(lead));
    }

    /// Notes that a message has gone to the owner and back in no more than this `time`.
    pub fn note_round_trip(&mut self, time: Duration) {
        self.round_trips[0] = self.round_trips[0].into_iter().chain([time]).min();
        self.last_round_trip = time;
    }

    /// A time that the owner's clock had not passed when the relay's showed `at`. The quickest stamp is older than it
    /// seems by less than the quickest round trip. Unlike [`Self::reached_by`], this ignores a link that is slow just now.
    pub fn not_passed_by(&self, at: Instant) -> OwnerTime {
        let lead = self.leads[0].max(self.leads[1]).unwrap_or(i64::MIN);
        let round_trip =
            self.round_trips.into_iter().flatten().fold(self.last_round_trip, Ord::min);
        OwnerTime(((at + round_trip).0.as_millis() as u64).saturating_add_signed(lead))
    }

    /// A time that the owner's clock will have reached when the relay's shows `deadline`.
    pub fn translate(&self, deadline: Instant) -> OwnerTime {
        let Some((stamp, heard)) = self.last else { return OwnerTime::default() };
        let left = deadline - heard;
        stamp.plus(left - left / CLOCK_DRIFT_PARTS)
    }

    /// A time that the owner's clock had reached when the relay's showed `at`.
    ///
    /// The time from the stamp to a later `at` counts in full. It is at most that between two pings, and a tenth of that
    /// would make every request over an idle link look late.
    pub fn reached_by(&self, at: Instant) -> OwnerTime {
        let Some((stamp, heard)) = self.last else { return OwnerTime::default() };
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
    fn stamps_that_are_delayed_do_not_make_a_fresh_request_look_older() {
        let owner_clock = |number: u64| OwnerTime((number - 900) * 1000);
        let mut clock = OwnerClock::default();
        clock.note(owner_clock(1000), second(1000));
        for number in 1001..1006 {
            clock.note(owner_clock(number).shifted(-90), second(number));
            assert_eq!(clock.not_passed_by(second(number)), owner_clock(number));
        }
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
