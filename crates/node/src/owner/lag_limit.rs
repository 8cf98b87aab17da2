//! Backpressure for a log that the store cannot keep up with.
//!
//! By Little's law, a batch waits for as long as the bytes ahead of it take to become durable. So
//! while the log lags, it takes on only as much as it makes durable in [`TARGET_LAG`]. The
//! appends that it accepts then wait about that long, however many more are refused.

use std::collections::VecDeque;
use std::time::Duration;

use freshet_host::Instant;

/// A burst that can be worked off in this time is queued.
const TARGET_LAG: Duration = Duration::from_secs(1);
/// The limit applies from when a batch has waited for half the target, and for this long after.
const APPLIES_FOR: Duration = Duration::from_secs(2);
/// The rate at which the log drains is measured over this many times the target.
const MEASURED_OVER: u32 = 3;
/// Some appends are always accepted, or nothing would show that the store has recovered.
const LEAST_BYTES: usize = 64 << 10;

#[derive(Default)]
pub(super) struct LagLimit {
    /// When each recent batch became durable, and its bytes of entries.
    drained: VecDeque<(Instant, usize)>,
    applies_until: Instant,
}

impl LagLimit {
    pub fn note_durable(&mut self, now: Instant, bytes: usize) {
        self.drained.push_back((now, bytes));
    }

    /// The most bytes of entries that may be waiting to become durable, if there is a limit.
    /// `lag` is the age of the oldest such batch.
    pub fn bytes(&mut self, now: Instant, lag: Duration) -> Option<usize> {
        while self.drained.pop_front_if(|(at, _)| now - *at > TARGET_LAG * MEASURED_OVER).is_some()
        {
        }
        if lag > TARGET_LAG / 2 {
            self.applies_until = now + APPLIES_FOR;
        }
        let drained = || self.drained.iter().map(|(_, bytes)| bytes).sum::<usize>();
        (now < self.applies_until).then(|| (drained() / MEASURED_OVER as usize).max(LEAST_BYTES))
    }
}
