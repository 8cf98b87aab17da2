//! Where the time of one request has gone, however many calls it has made.
//!
//! The timeline is local to the request's future, as a span of `tracing` is. So a fork, an erasure or a tail
//! adds its calls without knowing of it.
//!
//! It follows the critical path. Of steps that overlap, such as the parts of a batch, only the last to end
//! counts. Steps that follow one another add up.

use std::cell::RefCell;
use std::time::Duration;

use freshet_core::{NameHash, NodeEpoch};
use freshet_host::Instant;
use freshet_peer::waits::CallWaits;

tokio::task_local! {
    static CURRENT: RefCell<Timeline>;
}

/// One round trip to the owners: calls that were submitted together, as the last to be answered has fared.
#[derive(Clone, Copy, Default)]
pub struct TimedStep {
    pub submitted: Instant,
    pub end: StepEnd,
}

#[derive(Clone, Copy, Default)]
pub struct StepEnd {
    pub at: Instant,
    pub waits: CallWaits,
    /// The last owner that the call was sent to.
    pub owner: Option<NodeEpoch>,
    pub stream: Option<NameHash>,
}

impl TimedStep {
    /// A wait for an owner that can be asked.
    pub fn held(from: Instant, until: Instant) -> Self {
        let mut waits = CallWaits::starting(from);
        waits.count_until(until);
        Self { submitted: from, end: StepEnd { at: until, waits, ..StepEnd::default() } }
    }

    /// Adds the step to the timeline of the future that is being polled, if that has one.
    pub fn note(self) {
        _ = CURRENT.try_with(|timeline| timeline.borrow_mut().add(self));
    }
}

#[derive(Clone, Default)]
pub struct Timeline {
    last: Option<TimedStep>,
    /// Boxed, since nearly all requests have one step.
    earlier: Option<Box<EarlierSteps>>,
}

#[derive(Clone, Copy, Default)]
struct EarlierSteps {
    first_submitted: Option<Instant>,
    ended: Instant,
    /// The sum of their lengths.
    took: Duration,
    waits: CallWaits,
}

impl From<TimedStep> for Timeline {
    fn from(step: TimedStep) -> Self {
        Self { last: Some(step), earlier: None }
    }
}

impl EarlierSteps {
    fn add(&mut self, TimedStep { submitted, end }: &TimedStep) {
        self.first_submitted.get_or_insert(*submitted);
        self.ended = end.at;
        self.took += end.at - *submitted;
        self.waits.add(&end.waits);
    }
}

impl Timeline {
    /// Gives the future a timeline of its own.
    pub fn record<F: Future>(future: F) -> impl Future<Output = F::Output> {
        CURRENT.scope(RefCell::default(), future)
    }

    /// Takes what has been recorded for the future that is being polled.
    pub fn take() -> Self {
        CURRENT.try_with(RefCell::take).unwrap_or_default()
    }

    /// Makes this the timeline of the future that is being polled, for which another task has done the work.
    pub fn resume(self) {
        _ = CURRENT.try_with(|timeline| timeline.replace(self));
    }

    fn add(&mut self, step: TimedStep) {
        match &self.last {
            Some(last) if step.end.at < last.end.at => return,
            Some(last) if step.submitted >= last.end.at => {
                self.earlier.get_or_insert_default().add(last)
            }
            _ => drop(self.earlier.take_if(|earlier| step.submitted < earlier.ended)),
        }
        self.last = Some(step);
    }

    /// The owner that the request waited for last.
    pub fn owner(&self) -> Option<NodeEpoch> {
        self.last?.end.owner
    }

    /// The hash of the stream that the request waited for last.
    pub fn stream(&self) -> Option<NameHash> {
        self.last?.end.stream
    }

    /// The name and the length of each phase of a request that has `arrived` then and is answered `now`. What they
    /// leave of its time has gone into this node's own work between and after the steps, or into waiting for records.
    pub fn phases(
        &self,
        arrived: Instant,
        now: Instant,
    ) -> impl Iterator<Item = (&'static str, Duration)> + Clone + use<> {
        let mut all = self.earlier.as_deref().copied().unwrap_or_default();
        self.last.iter().for_each(|last| all.add(last));
        let queue = all.first_submitted.unwrap_or(now) - arrived;
        let relay = all.took.saturating_sub(all.waits.total());
        [("queue", queue), ("relay", relay)].into_iter().chain(all.waits.each())
    }
}

#[cfg(test)]
mod tests {
    use freshet_peer::waits::CallWait;

    use super::*;

    fn at(ms: u64) -> Instant {
        Instant(Duration::from_millis(ms))
    }

    /// The phases of steps that each spend 2 ms on their way, and the rest on one wait.
    fn phases_of(steps: &[(u64, u64, CallWait)]) -> Vec<(&'static str, u128)> {
        let mut timeline = Timeline::default();
        for &(from, to, wait) in steps {
            let mut waits = CallWaits::starting(at(from + 1));
            waits.current = wait;
            waits.count_until(at(to - 1));
            let end = StepEnd { at: at(to), waits, ..StepEnd::default() };
            timeline.add(TimedStep { submitted: at(from), end });
        }
        let phases = timeline.phases(at(0), at(1000)).map(|(name, time)| (name, time.as_millis()));
        phases.filter(|&(_, ms)| ms > 0).collect()
    }

    #[test]
    fn steps_in_a_row_add_up_and_of_overlapping_ones_the_last_to_end_counts() {
        use CallWait::{Check, Load, Wal};
        assert_eq!(phases_of(&[]), [("queue", 1000)]);
        assert_eq!(
            phases_of(&[(10, 50, Load), (60, 160, Wal)]),
            [("queue", 10), ("relay", 4), ("load", 38), ("wal", 98)]
        );
        assert_eq!(
            phases_of(&[(10, 50, Load), (20, 90, Wal), (30, 40, Check)]),
            [("queue", 20), ("relay", 2), ("wal", 68)]
        );
        assert_eq!(
            phases_of(&[(10, 50, Load), (50, 60, Check), (5, 900, Wal)]),
            [("queue", 5), ("relay", 2), ("wal", 893)]
        );
    }
}
