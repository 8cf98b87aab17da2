//! How many bytes of carried batches may be on their way to the store.
//!
//! Carry is paid for by what the store has just been seen to take, as a retry budget is by
//! successes. Lateness cannot bound it: a quiet node knows nothing of the store's bandwidth, and
//! by the time that a large batch is late, every object since has taken a copy of it.

use std::collections::VecDeque;
use std::time::Duration;

use freshet_host::Instant;
use freshet_storage::wal::{Landing, SlotObject};

/// An object that has landed adds its size to the budget for this long.
const EARNED_FOR: Duration = Duration::from_secs(1);
/// The budget of a log that has been idle, in bytes.
const LEAST_BYTES: usize = 256 << 10;

#[derive(Default)]
pub(crate) struct CarryBudget {
    /// When each recent object landed, and its size.
    landed: VecDeque<(Instant, usize)>,
    carried_in_flight: usize,
}

impl CarryBudget {
    /// Whether the next object may carry. It may overshoot, so a batch of any size gets one copy.
    pub fn has_room(&mut self, now: Instant) -> bool {
        while self.landed.pop_front_if(|(at, _)| now - *at > EARNED_FOR).is_some() {}
        let earned = self.landed.iter().map(|(_, bytes)| bytes).sum::<usize>();
        self.carried_in_flight < LEAST_BYTES + earned
    }

    pub fn note_sent(&mut self, object: &SlotObject) {
        self.carried_in_flight += object.carried_bytes();
    }

    /// The object is no longer in flight. It has no `landing` if it was given up.
    pub fn note_ended(&mut self, now: Instant, object: &SlotObject, landing: Option<Landing>) {
        self.carried_in_flight -= object.carried_bytes();
        if landing == Some(Landing::Landed) {
            self.landed.push_back((now, object.bytes()));
        }
    }
}
