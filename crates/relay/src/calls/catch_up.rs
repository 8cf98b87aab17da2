//! The changes that an outage of some shards has held, and how fast they are sent once it is over.
//!
//! Sent at once, they would take seconds of the survivors' CPU, and the streams that never moved would
//! queue behind them. So they leave as from a delay line: at the pace at which they arrived, and faster
//! only with CPU to spare. New changes to the same shards join the line. Its delay never grows, so no
//! change waits longer than the first one did.

use std::collections::{BTreeMap, BTreeSet};

use freshet_admission::Patience;
use freshet_core::{NameHash, StreamEpoch};
use freshet_host::Instant;
use freshet_membership::timing::relay::{CATCH_UP_FIRST_STEP, CATCH_UP_MAX_DELAY};
use freshet_peer::wire::{Call, CallKey};

/// How fast the line moves, as a multiple of the pace at which its calls arrived, and the fewest calls
/// that leave it in a round.
#[derive(Clone, Copy)]
pub(super) struct CatchUpPace {
    speed: f32,
    least_calls: usize,
}

impl CatchUpPace {
    /// While other requests queue. It gains a little, or a node that is always busy would never catch up.
    pub const BUSY: Self = Self { speed: 1.1, least_calls: 1 };
    /// Otherwise. Most of a call's cost comes only after its stream has been loaded, so a higher speed
    /// would overshoot before any queue showed it.
    pub const IDLE: Self = Self { speed: 2.0, least_calls: 4 };
}

/// When a call `arrived`, if it takes its turn in a catch-up. A reader is owed its records at once, a
/// client that gives up would not last, and a batch's other streams would wait with it.
pub(super) fn place_in_catch_up(
    call: &Call,
    patience: Patience,
    arrived: Option<Instant>,
) -> Option<Instant> {
    arrived
        .filter(|_| call.kind.is_change() && patience == Patience::Waits && !call.class.is_ordered)
}

/// One tenant's changes that wait for their turn to go to one owner.
pub(super) struct CatchUpLine {
    /// The epochs of the owner's shards that were away.
    pub epochs: BTreeSet<StreamEpoch>,
    /// The hash and the time of arrival of each call, by serial.
    pub calls: BTreeMap<u64, (NameHash, Instant)>,
    /// The calls that had arrived by then need not wait.
    sent_until: Instant,
    advanced_at: Instant,
}

impl CatchUpLine {
    /// Begins with the oldest held call, which `arrived` then.
    pub fn new(arrived: Instant, now: Instant) -> Self {
        let earliest = Instant(now.0.saturating_sub(CATCH_UP_MAX_DELAY));
        Self {
            epochs: BTreeSet::new(),
            calls: BTreeMap::new(),
            sent_until: earliest.max(arrived + CATCH_UP_FIRST_STEP),
            advanced_at: now,
        }
    }

    /// Whether a change that `arrived` then must wait, if its shard has this `epoch`.
    pub fn delays(&self, epoch: StreamEpoch, arrived: Instant) -> bool {
        arrived > self.sent_until && self.epochs.contains(&epoch)
    }

    /// Moves the calls whose turn has come to `released`.
    pub fn advance(&mut self, now: Instant, pace: CatchUpPace, released: &mut Vec<CallKey>) {
        let elapsed = now - std::mem::replace(&mut self.advanced_at, now);
        self.sent_until = self.sent_until + elapsed.mul_f32(pace.speed);
        let enough = released.len() + pace.least_calls;
        while let Some(next) = self.calls.first_entry()
            && (next.get().1 <= self.sent_until || released.len() < enough)
        {
            let (serial, (hash, arrived)) = next.remove_entry();
            self.sent_until = self.sent_until.max(arrived);
            released.push(CallKey { hash, serial });
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    const EPOCH: StreamEpoch = StreamEpoch(7);

    /// A call arrives every millisecond, and those of the first 3 s are held. Returns the most calls
    /// that leave the line in a round of 20 ms, and the longest wait in milliseconds.
    fn catch_up(pace: CatchUpPace) -> (usize, u64) {
        let at = |ms| Instant(Duration::from_millis(ms));
        let mut line = CatchUpLine::new(at(0), at(3000));
        line.epochs.insert(EPOCH);
        assert!(!line.delays(StreamEpoch(1), at(3000)), "a shard that has stayed must not wait");
        let (mut most_calls, mut longest_wait, mut last_serial) = (0, 0, 0);
        for now in 0..60_000 {
            if line.delays(EPOCH, at(now)) {
                line.calls.insert(now, (NameHash(0), at(now)));
            }
            if now <= 3000 || now % 20 != 0 {
                continue;
            }
            let mut released = Vec::new();
            line.advance(at(now), pace, &mut released);
            most_calls = most_calls.max(released.len());
            for CallKey { serial, .. } in released {
                assert!(std::mem::replace(&mut last_serial, serial) < serial);
                longest_wait = longest_wait.max(now - serial);
            }
            if line.calls.is_empty() {
                return (most_calls, longest_wait);
            }
        }
        panic!("the line never caught up");
    }

    #[test]
    fn held_changes_leave_in_order_at_little_more_than_their_pace_and_wait_less_than_the_first() {
        for (pace, limit) in [(CatchUpPace::BUSY, 23), (CatchUpPace::IDLE, 41)] {
            let (most_calls, longest_wait) = catch_up(pace);
            assert!(most_calls <= limit, "{most_calls} calls left in one round");
            assert!(longest_wait < 3000, "a call waited {longest_wait} ms");
        }
    }
}
