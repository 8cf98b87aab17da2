//! The memory for blocks that readers are waiting for, and the two queues for it.
//!
//! In one queue, a few hundred replays would keep every short read waiting for seconds.

use std::time::Duration;

use freshet_host::Host;
use tokio::sync::{Semaphore, SemaphorePermit};

use crate::ReadError;

/// A read that returns no more than this is short.
const SHORT_BYTES: usize = 256 << 10;
/// A reader is turned away while it still listens, so that no queue is worked off for nobody.
const PATIENCE: Duration = Duration::from_secs(3);

pub(crate) struct ReadingRoom {
    short: Queue,
    long: Queue,
}

/// Has a permit for each KiB.
struct Queue {
    permits: Semaphore,
    total: usize,
}

impl ReadingRoom {
    pub fn new(bytes: usize) -> Self {
        let queue = |total| Queue { permits: Semaphore::new(total), total };
        let (all, quarter) = (bytes >> 10, bytes >> 12);
        Self { short: queue(quarter), long: queue(all - quarter) }
    }

    /// Waits for room for `block_bytes`, of which the reader's records are `own_bytes`.
    pub async fn enter(
        &self,
        host: &Host,
        own_bytes: usize,
        block_bytes: usize,
    ) -> Result<SemaphorePermit<'_>, ReadError> {
        let queue = if own_bytes <= SHORT_BYTES { &self.short } else { &self.long };
        let seat = queue.permits.acquire_many((block_bytes >> 10).min(queue.total) as u32);
        let seat = host.timeout(PATIENCE, seat).await.and_then(Result::ok);
        seat.ok_or_else(|| ReadError::Unavailable("too many reads are waiting for it".to_owned()))
    }
}
