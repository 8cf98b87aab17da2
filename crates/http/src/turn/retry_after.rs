//! The `Retry-After` of the requests for which the queue has no memory.
//!
//! A refusal costs a third of an append. If refused clients came back after a second, a large backlog would leave the
//! node no time for anything else. So the wait grows for as long as refusals are many, and shrinks when they are few.

use std::time::Duration;

use freshet_admission::MIN_RETRY_AFTER_S;
use freshet_host::Instant;

use crate::timing::{MAX_QUEUE_RETRY_AFTER_S, REFUSALS_COUNTED_FOR};

/// Refusals are many if fewer requests than this begin for each.
const BEGUN_PER_REFUSAL: u64 = 8;

pub(super) struct RetryAfter {
    longest: Duration,
    counted_since: Instant,
    refused: u64,
    begun: u64,
}

impl RetryAfter {
    const SHORTEST: Duration = Duration::from_secs(MIN_RETRY_AFTER_S as u64);

    pub fn new() -> Self {
        Self { longest: Self::SHORTEST, counted_since: Instant::default(), refused: 0, begun: 0 }
    }

    pub fn note_begun(&mut self) {
        self.begun += 1;
    }

    /// Counts a refusal, and returns its wait in seconds. That is the same for all requests of one `line`, and spread
    /// over the lines, so that their clients do not all come back at once.
    pub fn refuse(&mut self, line: u64) -> u32 {
        self.refused += 1;
        let longest = self.longest.as_secs();
        (longest - line % longest.div_ceil(2)) as u32
    }

    pub fn advance(&mut self, now: Instant) {
        let passed = now - self.counted_since;
        if passed < REFUSALS_COUNTED_FOR {
            return;
        }
        // The wait shrinks as fast as time passes, so the clients that were sent away last are not the last to be back.
        let longest = match self.refused * BEGUN_PER_REFUSAL > self.begun {
            true => self.longest * 3 / 2,
            false => self.longest.saturating_sub(passed),
        };
        let longest =
            longest.clamp(Self::SHORTEST, Duration::from_secs(MAX_QUEUE_RETRY_AFTER_S.into()));
        *self = Self { longest, counted_since: now, refused: 0, begun: 0 };
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn the_wait_grows_to_ten_seconds_while_refusals_are_many_and_shrinks_once_they_are_few() {
        let (mut wait, mut now) = (RetryAfter::new(), Instant::default());
        let mut waits_after = |periods, begun| {
            let mut waits = BTreeSet::new();
            for _ in 0..periods {
                waits = (0..10).map(|line| wait.refuse(line)).collect();
                (0..begun).for_each(|_| wait.note_begun());
                now = now + REFUSALS_COUNTED_FOR;
                wait.advance(now);
            }
            Vec::from_iter(waits)
        };
        assert_eq!(waits_after(1, 10), [1]);
        assert_eq!(waits_after(20, 10), [6, 7, 8, 9, 10]);
        assert_eq!(waits_after(40, 100), [1]);
    }
}
