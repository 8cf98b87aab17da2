//! Limits on how many suspect jobs a node runs at once, so that a crash points at few of them.

use std::sync::Arc;

use freshet_core::cluster::Job;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// How many suspect shards are adopted at once, before any is retried alone. After a crash those are
/// retried one by one, so about the square root of a node's shards keeps both queues short.
const SUSPECTS_PER_GROUP: usize = 6;

pub(super) struct Isolation {
    /// Adoptions that have not been retried. Most are harmless, and clients are waiting for them.
    group: Arc<Semaphore>,
    /// Recoveries and retried adoptions, one at a time.
    failover: Arc<Semaphore>,
    /// Compactions, one at a time. They can take minutes, and a failover must not wait for that.
    compaction: Arc<Semaphore>,
}

impl Default for Isolation {
    fn default() -> Self {
        Self {
            group: Arc::new(Semaphore::new(SUSPECTS_PER_GROUP)),
            failover: Arc::new(Semaphore::new(1)),
            compaction: Arc::new(Semaphore::new(1)),
        }
    }
}

impl Isolation {
    pub async fn admit(&self, suspect: Job, retries: u32) -> OwnedSemaphorePermit {
        let limit = match suspect {
            Job::Adoption(_) if retries == 0 => &self.group,
            Job::Adoption(_) | Job::Recovery(_) => &self.failover,
            Job::Compaction { .. } => &self.compaction,
        };
        limit.clone().acquire_owned().await.expect("it is never closed")
    }
}
