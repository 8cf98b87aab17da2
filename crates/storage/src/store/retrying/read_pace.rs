//! How many of a WAL's objects are asked of one bucket at a time.
//!
//! Their sizes are unknown, so the store's congestion control counts each as small. On a narrow store, hundreds of
//! them would share the link, time out together, and all be asked for again. So a reader begins with a few, and
//! then keeps as many under way as the bucket has shown that it delivers well within a timeout. And a read is
//! repeated only if it is slow beside the others, since a second copy of each would only halve the bandwidth.

use std::sync::Arc;
use std::time::Duration;

use freshet_host::{Host, Instant};
use parking_lot::{Mutex, MutexGuard};
use tokio::sync::Semaphore;

use crate::timing;

const FIRST_READS: usize = 32;
/// The small objects are answered first, and would make the bucket look wider than it is.
const ANSWERS_BEFORE_GROWTH: usize = FIRST_READS * 3 / 4;
/// All new owners of a node's shards read its WAL at once, so each may get a small part of a narrow store.
const FEWEST_READS: usize = 2;
const MOST_READS: usize = 1024;
/// So few reads say nothing of each other, and cost little to repeat.
const TOO_FEW_TO_COMPARE: usize = 8;
/// A straggler takes so many times the mean. That has room for objects of twice the mean size.
const STRAGGLER_FACTOR: u32 = 4;

pub(crate) struct ReadPace {
    host: Host,
    began: Instant,
    /// The part of a read's time that does not depend on its size.
    latency: Duration,
    turns: Semaphore,
    counts: Mutex<Counts>,
}

struct Counts {
    turns: usize,
    answers: usize,
    /// How many reads have been under way since `counted_at`.
    under_way: usize,
    counted_at: Instant,
    /// The time that all reads have taken until then, those under way too.
    busy: Duration,
}

impl ReadPace {
    pub fn new(host: &Host, latency: Duration) -> Arc<Self> {
        Arc::new(Self {
            host: host.clone(),
            began: host.now(),
            latency,
            turns: Semaphore::new(FIRST_READS),
            counts: Mutex::new(Counts {
                turns: FIRST_READS,
                answers: 0,
                under_way: 0,
                counted_at: host.now(),
                busy: Duration::ZERO,
            }),
        })
    }

    /// Makes the `read` when its turn has come. Turns are given in order.
    pub async fn run<T>(&self, read: impl Future<Output = T>) -> T {
        let turn = self.turns.acquire().await.expect("it is never closed");
        drop(self.counts());
        let answer = read.await;
        let Counts { answers, turns, under_way, .. } = &mut *self.counts();
        (*answers, *under_way) = (*answers + 1, under_way.saturating_sub(1));
        let transfer = (self.host.now() - self.began).saturating_sub(self.latency);
        let pace = timing::WAL_READS_IN_FLIGHT.div_duration_f64(transfer);
        let fitting = ((*answers as f64 * pace) as usize).clamp(FEWEST_READS, MOST_READS);
        if *answers >= ANSWERS_BEFORE_GROWTH && fitting > *turns {
            self.turns.add_permits(fitting - *turns);
            *turns = fitting;
        } else if pace < 1.0 && fitting < *turns {
            turn.forget();
            *turns -= 1;
        }
        answer
    }

    /// Returns once an attempt that was `sent` then is far slower than the others.
    pub(super) async fn until_straggling(&self, sent: Instant) {
        while !self.is_straggler(self.host.now() - sent) {
            self.host.sleep(timing::WAL_STRAGGLER_POLL_INTERVAL).await;
        }
    }

    fn is_straggler(&self, age: Duration) -> bool {
        let Counts { answers, under_way, busy, .. } = *self.counts();
        answers + under_way <= TOO_FEW_TO_COMPARE
            || age >= timing::LONGEST_WAL_READ_PATIENCE
            || age * answers as u32 > busy * STRAGGLER_FACTOR
    }

    /// The counts, brought up to date.
    fn counts(&self) -> MutexGuard<'_, Counts> {
        let mut counts = self.counts.lock();
        let now = self.host.now();
        counts.busy = counts.busy + (now - counts.counted_at) * counts.under_way as u32;
        counts.counted_at = now;
        counts.under_way = counts.turns.saturating_sub(self.turns.available_permits());
        counts
    }
}
