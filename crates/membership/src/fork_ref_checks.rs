//! The queue of fork references to check. The owner and the relay add to it, and the relay runs the
//! checks.
//!
//! A check is correct whichever node runs it, however late and however often. So the queue is only
//! in memory, and may lose checks. Compaction queues one again for every reference that keeps any
//! records alive, and so does a request to a deleted source that only its references keep.

use std::collections::{BTreeSet, VecDeque};

use freshet_core::stream::fork::ForkRefCheck;
use parking_lot::Mutex;
use tokio::sync::Notify;

const CAPACITY: usize = 4096;

#[derive(Default)]
pub struct ForkRefCheckQueue {
    queued: Mutex<QueuedChecks>,
    added: Notify,
}

#[derive(Default)]
struct QueuedChecks {
    order: VecDeque<ForkRefCheck>,
    /// The same checks as in `order`, for finding duplicates.
    members: BTreeSet<ForkRefCheck>,
}

impl ForkRefCheckQueue {
    /// Queues a check, unless it is queued already or the queue is full.
    pub fn push(&self, check: ForkRefCheck) {
        let mut queued = self.queued.lock();
        if queued.order.len() < CAPACITY && queued.members.insert(check.clone()) {
            queued.order.push_back(check);
            self.added.notify_one();
        }
    }

    /// Whether the check is waiting in the queue.
    pub fn contains(&self, check: &ForkRefCheck) -> bool {
        self.queued.lock().members.contains(check)
    }

    /// Whether the queue is less than half full. Background work adds checks only then, which leaves
    /// room for those that requests add.
    pub fn is_mostly_free(&self) -> bool {
        self.queued.lock().order.len() < CAPACITY / 2
    }

    /// Waits until there are checks, and takes the oldest, up to `limit`.
    pub async fn take(&self, limit: usize) -> Vec<ForkRefCheck> {
        loop {
            let checks = self.queued.lock().take(limit);
            if !checks.is_empty() {
                return checks;
            }
            self.added.notified().await;
        }
    }
}

impl QueuedChecks {
    fn take(&mut self, limit: usize) -> Vec<ForkRefCheck> {
        let oldest = self.order.drain(..self.order.len().min(limit));
        oldest.filter(|check| self.members.remove(check)).collect()
    }
}
