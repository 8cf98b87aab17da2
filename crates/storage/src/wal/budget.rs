//! The memory that a node may spend on reading other nodes' logs.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// The budget is handed out in this many equal parts.
const PARTS: usize = 32;

/// A byte budget that all recoveries of a node share. Cheap to clone.
///
/// Each reader takes half of what is free, so a lone recovery is fast and several still run at once.
/// A reader never waits while it holds a reservation, so readers cannot deadlock.
#[derive(Clone)]
pub struct RecoveryBudget {
    parts: Arc<Semaphore>,
    part_bytes: usize,
    answers: Arc<AtomicU64>,
}

/// One reader's part of a [`RecoveryBudget`], which goes back when this is dropped.
pub(super) struct RecoveryReservation {
    budget: RecoveryBudget,
    parts: OwnedSemaphorePermit,
}

impl RecoveryBudget {
    pub fn new(bytes: usize) -> Self {
        Self {
            parts: Arc::new(Semaphore::new(PARTS)),
            part_bytes: bytes / PARTS,
            answers: Arc::default(),
        }
    }

    /// The bytes that are reserved now.
    pub fn used(&self) -> usize {
        (PARTS - self.parts.available_permits()) * self.part_bytes
    }

    /// How many requests of all its readers have been answered. While that grows, they are slow and not stuck.
    pub fn answers(&self) -> u64 {
        self.answers.load(Relaxed)
    }

    /// Waits, in order of arrival, until some of the budget is free.
    pub(super) async fn reserve(&self) -> RecoveryReservation {
        let parts = self.parts.clone().acquire_owned().await.expect("it is never closed");
        let mut reservation = RecoveryReservation { budget: self.clone(), parts };
        reservation.grow();
        reservation
    }
}

impl RecoveryReservation {
    pub fn bytes(&self) -> usize {
        self.parts.num_permits() * self.budget.part_bytes
    }

    pub fn note_answer(&self) {
        self.budget.answers.fetch_add(1, Relaxed);
    }

    /// Grows to half of what other readers do not hold, if that is more than it has.
    pub fn grow(&mut self) {
        self.grow_to_quarters(2);
    }

    /// Grows to three quarters of that. Memory alone sets the pace of a reader of large objects, and the last quarter
    /// still lets other readers begin.
    pub fn grow_for_large_objects(&mut self) {
        self.grow_to_quarters(3);
    }

    fn grow_to_quarters(&mut self, quarters: usize) {
        let held = self.parts.num_permits();
        let within_reach = self.budget.parts.available_permits() + held;
        let wanted = (within_reach * quarters / 4).saturating_sub(held);
        if let Ok(more) = self.budget.parts.clone().try_acquire_many_owned(wanted as u32) {
            self.parts.merge(more);
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[test]
    fn readers_share_the_budget_and_the_rest_wait_their_turn() {
        let budget = RecoveryBudget::new(3200);
        let mut held: Vec<_> = std::iter::from_fn(|| budget.reserve().now_or_never()).collect();
        let bytes: Vec<_> = held.iter().map(RecoveryReservation::bytes).collect();
        assert_eq!(bytes, [1600, 800, 400, 200, 100, 100]);

        let mut last = held.pop().unwrap();
        drop(held);
        last.grow();
        assert_eq!(budget.used(), 1600);
        last.grow_for_large_objects();
        last.grow_for_large_objects();
        assert_eq!(budget.used(), 2400);
    }
}
