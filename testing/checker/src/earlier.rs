//! The one question that real time asks: what is the most that was known before a moment?

use crate::Micros;

/// Values that each became known at some moment, and who showed them.
pub struct Earlier<V, W> {
    /// Only those that beat all before them.
    highs: Vec<(Micros, V, W)>,
}

impl<V: Ord + Copy, W: Copy> Earlier<V, W> {
    pub fn new(known: impl IntoIterator<Item = (Micros, V, W)>) -> Self {
        let mut highs: Vec<_> = known.into_iter().collect();
        highs.sort_by_key(|&(at, ..)| at);
        highs.dedup_by(|later, high| later.1 <= high.1);
        Self { highs }
    }

    /// The highest value from strictly before `moment`.
    pub fn highest(&self, moment: Micros) -> Option<(V, W)> {
        let before = self.highs.partition_point(|&(at, ..)| at < moment);
        self.highs[..before].last().map(|&(_, value, witness)| (value, witness))
    }
}

/// The mirror image: the least that was shown by anything that began after a moment.
pub struct Later<W>(Earlier<u64, W>);

impl<W: Copy> Later<W> {
    pub fn new(shown: impl IntoIterator<Item = (Micros, u64, W)>) -> Self {
        Self(Earlier::new(shown.into_iter().map(|(at, value, witness)| (!at, !value, witness))))
    }

    pub fn lowest(&self, moment: Micros) -> Option<(u64, W)> {
        self.0.highest(!moment).map(|(value, witness)| (!value, witness))
    }
}
