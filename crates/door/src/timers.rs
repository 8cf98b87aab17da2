//! A door's one table of timers.
//!
//! Nearly every timer is put off or cleared before it is due, and its slot is then used again for a later time. Neither
//! touches the heap: a slot keeps its earliest entry there, and the entry is moved when it comes up.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use freshet_host::Instant;

/// Each request and each connection has one timer of each of its kinds, which is named by its index.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Timer {
    /// The application's deadline for a request.
    Deadline(u32),
    Upload(u32),
    Connection(u32),
}

const NEVER: u64 = u64::MAX;

/// Times are in nanoseconds, which keeps a waiting reader's timers small.
#[derive(Clone, Copy)]
struct Slot {
    due: u64,
    /// The time of the slot's entry in the heap. An entry with another time is stale.
    queued: u64,
}

#[derive(Default)]
pub(crate) struct Timers {
    slots: [Vec<Slot>; 3],
    heap: BinaryHeap<Reverse<(u64, Timer)>>,
}

impl Timers {
    fn slot(&mut self, timer: Timer) -> &mut Slot {
        let (slots, index) = match timer {
            Timer::Deadline(index) => (&mut self.slots[0], index as usize),
            Timer::Upload(index) => (&mut self.slots[1], index as usize),
            Timer::Connection(index) => (&mut self.slots[2], index as usize),
        };
        if slots.len() <= index {
            slots.resize(index + 1, Slot { due: NEVER, queued: NEVER });
        }
        &mut slots[index]
    }

    pub fn set(&mut self, timer: Timer, at: Instant) {
        self.set_nanos(timer, nanos(at));
    }

    pub fn clear(&mut self, timer: Timer) {
        self.slot(timer).due = NEVER;
    }

    fn set_nanos(&mut self, timer: Timer, due: u64) {
        let slot = self.slot(timer);
        slot.due = due;
        if due < slot.queued {
            slot.queued = due;
            self.heap.push(Reverse((due, timer)));
        }
    }

    /// No timer is due before this time.
    pub fn earliest(&self) -> Option<Instant> {
        self.heap.peek().map(|&Reverse((at, _))| Instant(std::time::Duration::from_nanos(at)))
    }

    /// Clears and returns a timer that is due.
    pub fn pop_due(&mut self, now: Instant) -> Option<Timer> {
        let now = nanos(now);
        while let Some(&Reverse((at, timer))) = self.heap.peek().filter(|it| it.0.0 <= now) {
            self.heap.pop();
            let slot = self.slot(timer);
            if slot.queued != at {
                continue;
            }
            slot.queued = NEVER;
            let due = std::mem::replace(&mut slot.due, NEVER);
            if due <= now {
                return Some(timer);
            }
            self.set_nanos(timer, due);
        }
        None
    }
}

fn nanos(at: Instant) -> u64 {
    at.0.as_nanos().try_into().unwrap_or(NEVER)
}

#[cfg(test)]
mod tests {
    use std::collections::{BTreeMap, BTreeSet};
    use std::time::Duration;

    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn a_timer_fires_once_at_the_time_that_it_was_last_given(
            steps in vec((0..4u32, proptest::option::of(0..20u64), 0..5u64), 0..100),
        ) {
            let (mut timers, mut model, mut now) = (Timers::default(), BTreeMap::new(), Instant::default());
            for (index, wait, passing) in steps {
                let timer = Timer::Deadline(index);
                match wait.map(|wait| now + Duration::from_secs(wait)) {
                    Some(at) => (timers.set(timer, at), model.insert(timer, at)),
                    None => (timers.clear(timer), model.remove(&timer)),
                };
                prop_assert!(model.values().all(|&at| timers.earliest().is_some_and(|it| it <= at)));
                now = now + Duration::from_secs(passing);
                let due = BTreeSet::from_iter(model.extract_if(.., |_, at| *at <= now).map(|it| it.0));
                prop_assert_eq!(BTreeSet::from_iter(std::iter::from_fn(|| timers.pop_due(now))), due);
            }
        }
    }

    #[test]
    fn a_slot_that_is_used_again_and_again_has_one_entry() {
        let mut timers = Timers::default();
        for millis in 0..1000 {
            timers.set(Timer::Deadline(0), Instant(Duration::from_millis(12_000 + millis)));
            timers.clear(Timer::Deadline(0));
        }
        assert_eq!(timers.heap.len(), 1);
    }
}
