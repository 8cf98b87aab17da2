//! The queue of fork references to check. Owners and the relay fill it, and the relay empties it.

use std::collections::{BTreeSet, VecDeque};

use freshet_core::stream::fork::ForkRefCheck;
use parking_lot::Mutex;
use tokio::sync::Notify;

const MOST_QUEUED: usize = 4096;
const PARALLEL_REVIEWS: usize = 64;

#[derive(Default)]
pub(crate) struct Reviews {
    queue: Mutex<Queue>,
    pub asked: Notify,
}

#[derive(Default)]
struct Queue {
    order: VecDeque<ForkRefCheck>,
    members: BTreeSet<ForkRefCheck>,
}

impl Reviews {
    pub fn ask(&self, ref_check: ForkRefCheck) {
        let mut queue = self.queue.lock();
        if queue.order.len() < MOST_QUEUED && queue.members.insert(ref_check.clone()) {
            queue.order.push_back(ref_check);
            self.asked.notify_one();
        }
    }

    /// Whether there is room for those who can wait, beside those who cannot.
    pub fn is_mostly_free(&self) -> bool {
        self.queue.lock().order.len() < MOST_QUEUED / 2
    }

    pub fn take(&self) -> Vec<ForkRefCheck> {
        let Queue { order, members } = &mut *self.queue.lock();
        let taken = order.drain(..order.len().min(PARALLEL_REVIEWS));
        taken.filter(|ref_check| members.remove(ref_check)).collect()
    }
}
