//! Backpressure for a WAL that the store cannot keep up with.
//!
//! By Little's law, a batch waits for as long as the bytes ahead of it take to become durable. So
//! while the WAL lags, it accepts only as much as it makes durable in [`WAL_TARGET_LAG`]. The
//! appends that it accepts then wait about that long, however many more are refused.

use std::collections::VecDeque;
use std::time::Duration;

use freshet_host::Instant;
use freshet_membership::timing::owner::{
    BACKPRESSURE_AFTER_LAG, BACKPRESSURE_HOLD, BACKPRESSURE_UPDATE_INTERVAL, WAL_TARGET_LAG,
};
use freshet_storage::timing::slow_transfer;

/// The rate at which the WAL drains is measured over this many times the target lag.
const MEASURED_OVER: u32 = 4;
/// The lowest limit. Unless some appends were accepted, nothing would show that the store recovers.
/// Every writer sends this much twice, however narrow the store is.
const MIN_LIMIT_BYTES: usize = 32 << 10;

#[derive(Default)]
pub(super) struct LagLimit {
    /// When each recent batch became durable, and the bytes of entries that it counts for.
    drained: VecDeque<(Instant, usize)>,
    applies_until: Instant,
    updated_at: Instant,
    /// Since when the updates have come on time. A writer that was paused, or short of processor
    /// time, may have left the store's answers waiting, so lag from before then is not the store's.
    on_time_since: Instant,
}

impl LagLimit {
    /// Notes that a batch of so many `bytes`, which was cut at `cut_at`, is durable.
    ///
    /// A large batch that took little more than its transfer time has met no queue, so the store
    /// could have taken more. It counts twice, as in TCP's slow start. Otherwise the limit would
    /// measure only what the limit itself had let through, and outlast its cause.
    pub fn note_durable(&mut self, now: Instant, cut_at: Instant, bytes: usize) {
        let was_prompt = now - cut_at < 2 * slow_transfer(bytes);
        self.drained.push_back((now, if was_prompt { 2 * bytes } else { bytes }));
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
        if was_reached || !self.overdue(lag).is_zero() {
            self.applies_until = now + BACKPRESSURE_HOLD;
        }
        let drained = || self.drained.iter().map(|(_, bytes)| bytes).sum::<usize>();
        (now < self.applies_until)
            .then(|| (drained() / MEASURED_OVER as usize).max(MIN_LIMIT_BYTES))
    }

    /// By how much the store has made a batch late that had waited for `lag` at the last update.
    pub fn overdue(&self, lag: Duration) -> Duration {
        lag.min(self.updated_at - self.on_time_since).saturating_sub(BACKPRESSURE_AFTER_LAG)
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
    fn large_batches_that_meet_no_queue_raise_the_limit() {
        let limit_if_batches_take = |milliseconds| {
            let mut limit = LagLimit::default();
            let now = Instant::default() + Duration::from_millis(milliseconds);
            limit.note_durable(now, Instant::default(), 12 << 20);
            limit.update(now, Duration::ZERO, true)
        };
        assert_eq!(limit_if_batches_take(750), Some(3 << 20));
        assert_eq!(limit_if_batches_take(300), Some(6 << 20));
    }

    #[test]
    fn lag_counts_only_while_the_writer_runs_on_time() {
        assert_eq!(limit_after(12, BACKPRESSURE_UPDATE_INTERVAL), Some(MIN_LIMIT_BYTES));
        assert_eq!(limit_after(12, BACKPRESSURE_UPDATE_INTERVAL * 6), None);
    }
}
