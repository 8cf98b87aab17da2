//! How many of a WAL's objects are asked of one bucket at a time.
//!
//! Their sizes are unknown, so the store's congestion control counts each as small. On a narrow store, hundreds of
//! them would share the link, time out together, and all be asked for again. So a reader begins with a few, and
//! then keeps as many under way as the bucket has shown that it delivers well within a timeout.

use std::sync::Arc;
use std::time::Duration;

use freshet_host::{Host, Instant};
use parking_lot::Mutex;
use tokio::sync::Semaphore;

use crate::{RetryingStore, timing};

/// The number of reads at first, and at the least.
const FEWEST_READS: usize = 32;
/// The small objects are answered first, and would make the bucket look wider than it is.
const ANSWERS_BEFORE_GROWTH: usize = FEWEST_READS * 3 / 4;
const MOST_READS: usize = 1024;

pub(super) struct ReadPace {
    host: Host,
    began: Instant,
    /// The part of a read's time that does not depend on its size.
    latency: Duration,
    turns: Semaphore,
    /// How many reads have been answered, and how many turns there are.
    counts: Mutex<(usize, usize)>,
}

impl ReadPace {
    pub fn new(store: &RetryingStore) -> Arc<Self> {
        Arc::new(Self {
            host: store.host().clone(),
            began: store.host().now(),
            latency: store.last_latency(),
            turns: Semaphore::new(FEWEST_READS),
            counts: Mutex::new((0, FEWEST_READS)),
        })
    }

    /// Makes the `read` when its turn has come. Turns are given in order.
    pub async fn run<T>(&self, read: impl Future<Output = T>) -> T {
        let _turn = self.turns.acquire().await;
        let answer = read.await;
        let (answers, turns) = &mut *self.counts.lock();
        *answers += 1;
        if *answers >= ANSWERS_BEFORE_GROWTH {
            let transfer = (self.host.now() - self.began).saturating_sub(self.latency);
            let fitting = *answers as f64 * timing::WAL_READS_IN_FLIGHT.div_duration_f64(transfer);
            let more = (fitting as usize).min(MOST_READS).saturating_sub(*turns);
            self.turns.add_permits(more);
            *turns += more;
        }
        answer
    }
}
