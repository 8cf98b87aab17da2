//! Limits the bytes of carried batches that are on their way to the store.
//!
//! Carry is earned by what the store has just accepted, as a retry budget is earned by successes.
//! Backing off once PUTs are late is not enough: a quiet node knows nothing of the store's
//! bandwidth, and by the time that a large batch is late, every object since has taken a copy of
//! it.

use std::collections::VecDeque;

use freshet_host::Instant;
use freshet_membership::timing::owner::CARRY_CREDIT_LIFETIME;
use freshet_storage::wal::{Landing, SlotObject};

/// The budget of a WAL that has been idle, in bytes.
const IDLE_BUDGET_BYTES: usize = 256 << 10;

#[derive(Default)]
pub(super) struct CarryBudget {
    /// When each recent object landed, and its size.
    landed: VecDeque<(Instant, usize)>,
    carried_in_flight: usize,
}

impl CarryBudget {
    /// Whether the next object may carry spare copies. It may exceed the budget, so that a batch of any
    /// size can be rescued.
    pub fn has_room(&mut self, now: Instant) -> bool {
        while self.landed.pop_front_if(|(at, _)| now - *at > CARRY_CREDIT_LIFETIME).is_some() {}
        let earned = self.landed.iter().map(|(_, bytes)| bytes).sum::<usize>();
        self.carried_in_flight < IDLE_BUDGET_BYTES + earned
    }

    pub fn note_sent(&mut self, object: &SlotObject) {
        self.carried_in_flight += object.carried_bytes();
    }

    /// Notes that the object is no longer in flight. It has no `landing` if it was given up.
    pub fn note_ended(&mut self, now: Instant, object: &SlotObject, landing: Option<Landing>) {
        self.carried_in_flight -= object.carried_bytes();
        if landing == Some(Landing::Landed) {
            self.landed.push_back((now, object.bytes()));
        }
    }
}
