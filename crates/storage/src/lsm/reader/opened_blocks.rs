//! Tells which blocks of cached segments are opened often enough to be worth caching themselves.
//!
//! Decompressing a block takes as long as all the rest of a cold append. But where lookups are spread over more
//! blocks than the cache holds, caching each would only evict the segments. So a block is cached when it is
//! opened for the second time within a short while. This is the doorkeeper of TinyLFU (Einziger et al.).

use std::hash::BuildHasher;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use foldhash::fast::FixedState;

use super::cache::CacheKey;

/// There is a slot for so many bytes of the cache, which is about one for every other block that it can hold.
const CACHE_BYTES_PER_SLOT: usize = 24 << 10;

/// In each slot, a part of the hash of the last block that has been opened with that slot.
pub(super) struct OpenedBlocks(Box<[AtomicU32]>);

impl OpenedBlocks {
    pub fn new(cache_bytes: usize) -> Self {
        Self((0..=cache_bytes / CACHE_BYTES_PER_SLOT).map(|_| AtomicU32::default()).collect())
    }

    /// Notes that the block in this place is being opened. Returns whether it has been not long ago.
    pub fn note(&self, place: CacheKey) -> bool {
        let hash = FixedState::default().hash_one(place);
        let (slot, mark) = ((hash >> 32) as usize % self.0.len(), hash as u32);
        self.0[slot].swap(mark, Relaxed) == mark
    }
}

#[cfg(test)]
mod tests {
    use freshet_core::ObjectId;

    use super::*;

    #[test]
    fn blocks_are_cached_if_they_are_few_and_not_if_they_are_too_many_for_the_cache() {
        let cached_in_second_pass = |blocks: u64| {
            let opened = OpenedBlocks::new(1000 * CACHE_BYTES_PER_SLOT);
            let pass =
                || (0..blocks).filter(|it| opened.note((ObjectId::default(), it * 5003))).count();
            assert_eq!(pass(), 0);
            pass()
        };
        assert!(cached_in_second_pass(100) > 75);
        assert!(cached_in_second_pass(10_000) < 100);
    }
}
