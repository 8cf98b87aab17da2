//! Finds the entries of a durable batch whose names have some [stem](Stem), so that a listing need not read the
//! names of all entries since the last checkpoint.
//!
//! The first listing that asks a batch about a depth builds the index for that depth. So appends pay nothing
//! where nobody lists.

use std::sync::OnceLock;

use freshet_core::NameHash;
use freshet_core::listing::Stem;
use freshet_core::stream::Entry;

/// For each depth, the entries that have a stem of that depth, sorted.
#[derive(Default)]
pub(super) struct StemIndex([OnceLock<Box<[IndexedEntry]>>; Stem::MAX_DEPTH]);

/// Half of the hash of an entry's stem, above the entry's position in its batch.
type IndexedEntry = u64;

impl StemIndex {
    /// The positions of those `entries` that may have the stem with this `hash` at this `depth`, in order.
    pub fn positions<'a>(
        &self,
        entries: impl Iterator<Item = &'a Entry>,
        depth: usize,
        hash: NameHash,
    ) -> impl Iterator<Item = usize> {
        let sorted = self.0[depth - 1].get_or_init(|| {
            let indexed = entries.zip(0..).filter_map(|(entry, position)| {
                Some(Stem::all_of(entry.name.as_str()).nth(depth - 1)?.hash().0 << 32 | position)
            });
            let mut sorted = Box::from_iter(indexed);
            sorted.sort_unstable();
            sorted
        });
        let first = hash.0 << 32;
        let from_first = &sorted[sorted.partition_point(|&it| it < first)..];
        from_first.iter().map_while(move |it| u32::try_from(it - first).ok()).map(|it| it as usize)
    }
}
