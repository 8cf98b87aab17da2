//! Backpressure for a log that the store cannot keep up with.
//!
//! By Little's law, a batch waits for as long as the bytes ahead of it take to become durable. So
//! while the log lags, it takes on only as much as it makes durable in [`TARGET_LAG`]. The
//! appends that it accepts then wait about that long, however many more are refused.

use std::collections::VecDeque;
use std::time::Duration;

use freshet_host::Instant;

/// A burst that can be worked off in this time is queued.
pub(crate) const TARGET_LAG: Duration = Duration::from_millis(750);
/// The writer updates the limit at least this often while a batch is not durable.
pub(crate) const UPDATE_EVERY: Duration = Duration::from_millis(50);
/// The limit applies from when a batch has waited for the store for this long.
const LAGGING_AFTER: Duration = Duration::from_millis(500);
/// It ends once neither that nor a refusal has happened for this long. If it ended while it was
/// still refusing, the clients' whole backlog would enter the log before the lag could show.
const APPLIES_FOR: Duration = Duration::from_secs(2);
/// The rate at which the log drains is measured over this many times the target.
const MEASURED_OVER: u32 = 4;
/// Some appends are always accepted, or nothing would show that the store has recovered.
const LEAST_BYTES: usize = 64 << 10;

#[derive(Default)]
pub(crate) struct LagLimit {
    /// When each recent batch became durable, and its bytes of entries.
    drained: VecDeque<(Instant, usize)>,
    applies_until: Instant,
    updated: Instant,
    /// Since when the updates have come on time. A writer that was paused, or short of processor
    /// time, may have left the store's answers waiting, so lag from before then is not the store's.
    on_time_since: Instant,
}

impl LagLimit {
    pub fn note_durable(&mut self, now: Instant, bytes: usize) {
        self.drained.push_back((now, bytes));
    }

    /// Returns the most bytes of entries that may be waiting to become durable, if there is a limit.
    /// `lag` is the age of the oldest such batch, and `was_reached` says whether the last limit was.
    pub fn update(&mut self, now: Instant, lag: Duration, was_reached: bool) -> Option<usize> {
        while self.drained.pop_front_if(|(at, _)| now - *at > TARGET_LAG * MEASURED_OVER).is_some()
        {
        }
        if now - self.updated > UPDATE_EVERY * 2 {
            self.on_time_since = now;
        }
        self.updated = now;
        if was_reached || lag.min(now - self.on_time_since) > LAGGING_AFTER {
            self.applies_until = now + APPLIES_FOR;
        }
        let drained = || self.drained.iter().map(|(_, bytes)| bytes).sum::<usize>();
        (now < self.applies_until).then(|| (drained() / MEASURED_OVER as usize).max(LEAST_BYTES))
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
        assert_eq!(limit_after(12, UPDATE_EVERY), Some(LEAST_BYTES));
        assert_eq!(limit_after(12, UPDATE_EVERY * 6), None);
    }
}
