//! Fetching a directory block for a lookup: alone, or in its *segment* if many lookups want that part
//! of the directory at once.
//!
//! After a handoff every active stream is cold. They lie scattered among the idle ones, so between them
//! they need nearly every block, and a GET for each would take far longer than a handoff may. Like a
//! kernel's readahead, a larger read begins only once the misses show that it will be used,
//! and within [a budget](super::segment_budget).
//!
//! A segment is cached as it is stored, and a lookup decompresses its block. That block is cached too only if it
//! is [opened often](super::opened_blocks), or it would evict segments that are still wanted.

use std::ops::Range;

use bytes::Bytes;
use freshet_admission::Tenant;
use freshet_core::{ObjectId, Timestamp};
use freshet_host::ThreadPool;

use super::cache::{CacheKey, Fetch, Loader};
use super::{BlockAddress, RunReader};
use crate::lsm::{BlockRef, Index, Table};
use crate::store::retrying::Requesters;
use crate::{ReadError, StorePriority};

/// On a small node, segments shrink so that the block cache holds this many. That is twice as many as
/// the store is asked for at once.
const FEWEST_CACHED_SEGMENTS: usize = 512;
/// A segment is fetched when a lookup finds this many of its other blocks on their way. Lookups that
/// are spread thinly over a large directory seldom do.
const MISSES_BEFORE_SEGMENT: usize = 2;

impl RunReader {
    /// One of the directory blocks in the table's `index`.
    pub(super) async fn directory_block(
        &self,
        tenant: Tenant,
        table: &Table,
        index: &Index,
        block: BlockRef,
        priority: StorePriority,
    ) -> Result<Bytes, ReadError> {
        self.note_use();
        let place = (table.object, table.locate(block.range()).start);
        if let Some(cached) = self.blocks.get_arrived(place) {
            return Ok(cached);
        }
        self.segment_budget.note_lookup();
        let address = BlockAddress::in_directory(table, block);
        let segment = self.segment_of(index, block);
        if let Some(fetch) = self.segment_for(tenant, table, segment.clone(), &address) {
            let open = |bytes: Bytes| {
                self.blocks.get_arrived(place).or_else(|| address.open(&bytes, segment.start))
            };
            match fetch.await.map(open) {
                Ok(Some(raw)) => {
                    if self.opened_blocks.note(place) {
                        self.blocks.insert(place, block.raw_bytes, raw.clone());
                    }
                    return Ok(raw);
                }
                Err(error) if !error.is_damage() => return Err(error),
                // Only a read of the block itself can tell whether it is damaged.
                Ok(None) | Err(_) => {}
            }
        }
        self.blocks(tenant, &[address], priority).remove(0).await
    }

    /// Starts fetching those segments of the table's directory that are not at hand, and mostly hold heads.
    /// Others are filled by a few streams' producers or extents, of which few will be wanted.
    pub(super) fn prefetch_segments(&self, table: &Table, index: &Index) -> Vec<Fetch<Bytes>> {
        self.note_use();
        let (mut fetches, mut rest) = (Vec::new(), &index.blocks[..]);
        while let [(_, first), others @ ..] = rest {
            let segment = self.segment_of(index, *first);
            let count = others.iter().take_while(|(_, it)| it.range().end <= segment.end).count();
            let changed = &index.changed[index.blocks.len() - rest.len()..][..=count];
            let (own, later) = rest.split_at(1 + count);
            rest = later;
            if 2 * changed.iter().filter(|&&at| at > Timestamp(0)).count() <= own.len() {
                continue;
            }
            let range = table.locate(segment);
            let is_cached = |(_, block): &(_, BlockRef)| {
                self.blocks.get((table.object, table.locate(block.range()).start)).is_some()
            };
            if own.iter().all(is_cached)
                || self.recent_writes(table.object, range.clone()).is_some()
            {
                continue;
            }
            let address = BlockAddress::in_directory(table, *first);
            if range.is_empty() || range == address.range() {
                fetches.extend(self.blocks(Tenant::DEFAULT, &[address], StorePriority::Load));
                continue;
            }
            let mut loader = self.blocks.loader();
            let known = loader.get(place_of_segment(table.object, &range));
            fetches.extend(
                known.or_else(|| self.fetch_segment(&mut loader, Tenant::DEFAULT, &address, range)),
            );
        }
        fetches
    }

    /// Whether the segment with this block is cached, or on its way.
    pub(super) fn has_segment(&self, table: &Table, index: &Index, block: BlockRef) -> bool {
        let range = table.locate(self.segment_of(index, block));
        !range.is_empty() && self.blocks.get(place_of_segment(table.object, &range)).is_some()
    }

    pub(super) fn largest_segment_bytes(&self) -> usize {
        self.segment_bytes.min(self.sizes.block_bytes / FEWEST_CACHED_SEGMENTS)
    }

    /// The range of the table with the blocks that begin in the same aligned part of it as `block`.
    fn segment_of(&self, index: &Index, block: BlockRef) -> Range<u64> {
        let bytes = self.largest_segment_bytes().max(1);
        let number = |block: &BlockRef| block.offset as usize / bytes;
        let start = index.blocks.partition_point(|(_, it)| number(it) < number(&block));
        let end = index.blocks.partition_point(|(_, it)| number(it) <= number(&block));
        let blocks = index.blocks.get(start..end).unwrap_or_default();
        let [first, last] = [blocks.first(), blocks.last()].map(|it| it.map_or(block, |it| it.1));
        first.range().start..last.range().end
    }

    /// The stored bytes of the segment, unless the block at `address` is better fetched alone.
    fn segment_for(
        &self,
        tenant: Tenant,
        table: &Table,
        segment: Range<u64>,
        address: &BlockAddress,
    ) -> Option<Fetch<Bytes>> {
        let object = table.object;
        let range = table.locate(segment);
        if range.is_empty() || range == address.range() {
            return None;
        }
        let place = place_of_segment(object, &range);
        let mut loader = self.blocks.loader();
        if loader.get(address.place()).is_some() {
            return None;
        }
        if let Some(fetch) = loader.join(place, tenant) {
            return Some(fetch);
        }
        let misses = loader.count_in_flight((object, range.start)..place);
        if misses < MISSES_BEFORE_SEGMENT
            || self.recent_writes(object, range.clone()).is_some()
            || !self.segment_budget.try_spend()
        {
            return None;
        }
        self.fetch_segment(&mut loader, tenant, address, range)
    }

    fn fetch_segment(
        &self,
        loader: &mut Loader<Bytes>,
        tenant: Tenant,
        address: &BlockAddress,
        range: Range<u64>,
    ) -> Option<Fetch<Bytes>> {
        let place = place_of_segment(address.object, &range);
        // Whoever asks first, loads may come to wait for it.
        self.fetch_stored(loader, tenant, address, place, range, StorePriority::Load)
    }

    /// Starts fetching this range of the object that has the block at `address`, to be cached in `place` as it is stored.
    pub(super) fn fetch_stored(
        &self,
        loader: &mut Loader<Bytes>,
        tenant: Tenant,
        address: &BlockAddress,
        place: CacheKey,
        range: Range<u64>,
        priority: StorePriority,
    ) -> Option<Fetch<Bytes>> {
        let bytes = u32::try_from(range.end - range.start).ok()?;
        let requesters = Requesters::new(tenant);
        let bucket = self.bucket.with_priority(priority).on_behalf_of(requesters.clone());
        // Each block is checked when it is opened, so a damaged one fails no lookup in another.
        let key = address.key.clone();
        let read = async move { bucket.read(&key, range, Some).await };
        let read = self.bucket.host().spawn(ThreadPool::Requests, read);
        Some(loader.expect(place, bytes, requesters, read))
    }
}

/// Blocks are cached under their first byte, so a segment is under its last.
fn place_of_segment(object: ObjectId, range: &Range<u64>) -> CacheKey {
    (object, range.end - 1)
}
