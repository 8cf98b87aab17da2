//! Keeps a step of the cluster's time from shortening any TTL or retention, or ending a stream at once.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::Timestamp;
use crate::timing::LONGEST_CLOCK_DOUBT;

/// The time that forward steps of the cluster's clock have skipped, and that ages nothing.
///
/// A use that was stamped `t` counts as if at `t + total` or at `until`, whichever is earlier, but
/// never as earlier than `t`. No step has carried its true moment beyond either.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SkippedTime {
    /// The sum of all forward steps.
    pub total: Duration,
    /// A time by which every node has made the last step.
    pub until: Timestamp,
}

/// A stop of all nodes that a step has ended. [`SkippedTime`] is only a sum, and stops divide that sum into what
/// came before them and what came after. Without a stop, more steps count against a use, so it only ends later.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterStop {
    /// A time just after the last heartbeat, and before the end of the step.
    pub began: Timestamp,
    /// What had been skipped by then.
    pub skipped: SkippedTime,
}

/// A forward step that a machine's uptime has contradicted, so that its clocks were wrong before it or are wrong now.
/// A step that only ends a stop is no jump.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClockJump {
    pub from: Timestamp,
    pub to: Timestamp,
}

/// All that is known of the forward steps.
#[derive(Clone, Copy, Debug, Default)]
pub struct ClockSteps<'a> {
    pub skipped: SkippedTime,
    /// Oldest first.
    pub stops: &'a [ClusterStop],
    /// Oldest first.
    pub jumps: &'a [ClockJump],
}

impl ClockSteps<'_> {
    /// The steps between each two stops, oldest first: their sum, and a time by which every node had made them.
    fn groups(self) -> impl DoubleEndedIterator<Item = SkippedTime> {
        let sum_at =
            move |index| self.stops.get(index).map_or(self.skipped, |it: &ClusterStop| it.skipped);
        (0..=self.stops.len()).map(move |index| {
            let earlier = index.checked_sub(1).map(sum_at).unwrap_or_default();
            let SkippedTime { total, until } = sum_at(index);
            SkippedTime { total: total.saturating_sub(earlier.total), until }
        })
    }

    /// The same without the steps that certainly came after this time.
    fn up_to(self, time: Timestamp) -> Self {
        let (stops, later) = self.stops.split_at(self.stops.partition_point(|it| it.began < time));
        Self { skipped: later.first().map_or(self.skipped, |next| next.skipped), stops, ..self }
    }

    /// The time with which to compare, as of `time`, a deadline that was set `lifetime` ahead.
    pub(super) fn discount(self, time: Timestamp, lifetime: Duration) -> Timestamp {
        let mut discounted = time;
        for steps in self.up_to(time).groups().rev() {
            if steps.until + lifetime <= discounted {
                break;
            }
            discounted = discounted - steps.total;
        }
        discounted
    }

    /// A time by which the stop had ended whose step may have skipped this `deadline`, if there is such a stop.
    pub(super) fn end_of_stop_over(self, deadline: Timestamp) -> Option<Timestamp> {
        let earlier_stops = self.stops.partition_point(|it| it.began < deadline);
        let steps = self.groups().nth(earlier_stops).filter(|_| earlier_stops > 0)?;
        (deadline <= steps.until).then_some(steps.until)
    }

    /// When a stream with this fixed `deadline` expires.
    ///
    /// A jump over the deadline may be wrong, so the stream keeps the time that it had left. A jump may also
    /// be right, and years long, so it keeps at most [`LONGEST_CLOCK_DOUBT`].
    pub(super) fn put_off(self, deadline: Timestamp) -> Timestamp {
        self.jumps.iter().fold(deadline, |deadline, &ClockJump { from, to }| {
            let is_jumped_over = from < deadline && deadline <= to;
            if is_jumped_over {
                to + deadline.since(from).min(LONGEST_CLOCK_DOUBT)
            } else {
                deadline
            }
        })
    }
}
