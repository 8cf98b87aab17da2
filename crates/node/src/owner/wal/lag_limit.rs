//! Backpressure for a WAL that the store cannot keep up with.
//!
//! By Little's law, a batch waits for as long as the bytes ahead of it take to become durable. So
//! while the WAL lags, it accepts only as much as it makes durable in [`WAL_TARGET_LAG`]. The
//! appends that it accepts then wait about that long, however many more are refused.

use std::collections::VecDeque;
use std::time::Duration;

use freshet_host::Instant;

use crate::timing::owner::{
    BACKPRESSURE_AFTER_LAG, BACKPRESSURE_HOLD, BACKPRESSURE_UPDATE_INTERVAL, WAL_TARGET_LAG,
};

/// The rate at which the WAL drains is measured over this many times the target lag.
const MEASURED_OVER: u32 = 4;
/// The lowest limit. Unless some appends were accepted, nothing would show that the store recovers.
const MIN_LIMIT_BYTES: usize = 64 << 10;

#[derive(Default)]
pub(super) struct LagLimit {
    /// When each recent batch became durable, and its bytes of entries.
    drained: VecDeque<(Instant, usize)>,
    applies_until: Instant,
    updated_at: Instant,
    /// Since when the updates have come on time. A writer that was paused, or short of processor
    /// time, may have left the store's answers waiting, so lag from before then is not the store's.
    on_time_since: Instant,
}

impl LagLimit {
    pub fn note_durable(&mut self, now: Instant, bytes: usize) {
        self.drained.push_back((now, bytes));
    }

    /// Returns the most bytes of entries that may be waiting to become durable, if there is a
    /// limit. `lag` is the age of the oldest such batch, and `was_reached` says whether the last
    /// limit was reached.
    pub fn update(&mut self, now: Instant, lag: Duration, was_reached: bool) -> Option<usize> {
        let is_old = |(at, _): &mut (Instant, usize)| now - *at > WAL_TARGET_LAG * MEASURED_OVER;
        while self.drained.pop_front_if(is_old).is_some() {}
        if now - self.updated_at > BACKPRESSURE_UPDATE_INTERVAL * 2 {
            self.on_time_since = now;
        }
        self.updated_at = now;
        if was_reached || lag.min(now - self.on_time_since) > BACKPRESSURE_AFTER_LAG {
            self.applies_until = now + BACKPRESSURE_HOLD;
        }
        let drained = || self.drained.iter().map(|(_, bytes)| bytes).sum::<usize>();
        (now < self.applies_until)
            .then(|| (drained() / MEASURED_OVER as usize).max(MIN_LIMIT_BYTES))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The limit after a batch has waited for `updates` times `gap`.
    fn limit_after(updates: u32, gap: Duration) -> Option<usize> {
        let mut limit = LagLimit::default();
        let lags = (0..=updates).map(|update| gap * update);
        lags.fold(None, |_, lag| limit.update(Instant::default() + lag, lag, false))
    }

    #[test]
    fn lag_counts_only_while_the_writer_runs_on_time() {
        assert_eq!(limit_after(12, BACKPRESSURE_UPDATE_INTERVAL), Some(MIN_LIMIT_BYTES));
        assert_eq!(limit_after(12, BACKPRESSURE_UPDATE_INTERVAL * 6), None);
    }
}
