//! Fetching a directory block for a lookup: alone, or in its *segment* if many lookups want that part
//! of the directory at once.
//!
//! After a handoff every active stream is cold. They lie scattered among the idle ones, so between them
//! they need nearly every block, and a GET for each would take far longer than a handoff may. Like a
//! kernel's readahead, a larger read begins only once the misses show that it will be used.
//!
//! A segment is cached as it is stored, and a block is decompressed for each lookup. Caching the blocks
//! too would evict segments that are still wanted.

use std::ops::Range;

use bytes::Bytes;
use freshet_admission::Tenant;
use freshet_host::ThreadPool;

use super::cache::Fetch;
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
        if let Some(cached) = self.blocks.get_ready(place) {
            return cached.await;
        }
        let segment = self.segment_of(index, block);
        if let Some(fetch) = self.segment_for(tenant, table, segment.clone(), block) {
            match fetch.await.map(|bytes| block.open(&bytes, segment.start)) {
                Ok(Some(raw)) => return Ok(raw),
                Err(error) if !error.is_damage() => return Err(error),
                // Only a read of the block itself can tell whether it is damaged.
                Ok(None) | Err(_) => {}
            }
        }
        self.block_in(tenant, table, block, priority).await
    }

    /// The range of the table with the blocks that begin in the same aligned stretch as `block`.
    fn segment_of(&self, index: &Index, block: BlockRef) -> Range<u64> {
        let bytes = self.segment_bytes.min(self.sizes.block_bytes / FEWEST_CACHED_SEGMENTS).max(1);
        let number = |block: &BlockRef| block.offset as usize / bytes;
        let start = index.blocks.partition_point(|(_, it)| number(it) < number(&block));
        let end = index.blocks.partition_point(|(_, it)| number(it) <= number(&block));
        let blocks = index.blocks.get(start..end).unwrap_or_default();
        let [first, last] = [blocks.first(), blocks.last()].map(|it| it.map_or(block, |it| it.1));
        first.range().start..last.range().end
    }

    /// The stored bytes of the segment, unless `block` is better fetched alone.
    fn segment_for(
        &self,
        tenant: Tenant,
        table: &Table,
        segment: Range<u64>,
        block: BlockRef,
    ) -> Option<Fetch<Bytes>> {
        let object = table.object;
        let range = table.locate(segment);
        let address = BlockAddress::in_table(table, block);
        if range.is_empty() || range == address.range() {
            return None;
        }
        // Blocks are cached under their first byte, so a segment is under its last.
        let place = (object, range.end - 1);
        let mut loader = self.blocks.loader();
        if loader.get(address.place()).is_some() {
            return None;
        }
        if let Some(fetch) = loader.join(place, tenant) {
            return Some(fetch);
        }
        let misses = loader.count_in_flight((object, range.start)..place);
        if misses < MISSES_BEFORE_SEGMENT || self.recent_writes(object, range.clone()).is_some() {
            return None;
        }
        let bytes = u32::try_from(range.end - range.start).ok()?;
        let requesters = Requesters::new(tenant);
        // Whoever asks first, loads may come to wait for it.
        let bucket =
            self.bucket.with_priority(StorePriority::Load).on_behalf_of(requesters.clone());
        // Each block is checked when it is opened, so a damaged one fails no lookup in another.
        let read = async move { bucket.read(&address.key, range, Some).await };
        let read = self.bucket.host().spawn(ThreadPool::Requests, read);
        Some(loader.expect(place, bytes, requesters, read))
    }
}
