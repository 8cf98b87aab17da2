//! Counts the streams that are being replayed at length, which share the memory for read-ahead.

use std::collections::BTreeSet;

use freshet_core::NameHash;
use freshet_host::Instant;

use crate::timing::LONG_READER_PERIOD;

#[derive(Default)]
pub(super) struct LongReaders {
    period_began: Instant,
    /// The streams that have been read in this period.
    current: BTreeSet<NameHash>,
    /// How many were read in the one before.
    previous: usize,
}

impl LongReaders {
    /// Notes a long read of this stream, and returns how many streams have such reads now.
    pub fn note(&mut self, stream: NameHash, now: Instant) -> usize {
        let elapsed = now - self.period_began;
        if elapsed >= LONG_READER_PERIOD {
            let ended = std::mem::take(&mut self.current).len();
            self.previous = if elapsed < 2 * LONG_READER_PERIOD { ended } else { 0 };
            self.period_began = now;
        }
        self.current.insert(stream);
        self.current.len().max(self.previous)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stream_counts_once_and_until_a_whole_period_has_passed_without_it() {
        let mut readers = LongReaders::default();
        let reads = [(1, 0), (1, 0), (2, 0), (3, 0), (1, 1), (1, 2), (2, 2), (1, 9)];
        let counts = reads.map(|(stream, period)| {
            readers.note(NameHash(stream), Instant::default() + LONG_READER_PERIOD * period)
        });
        assert_eq!(counts, [1, 1, 2, 3, 3, 1, 2, 1]);
    }
}
