//! Fetching blocks for readers: through the cache, and with one GET for neighbours.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use freshet_admission::Tenant;
use freshet_host::ThreadPool;
use futures::FutureExt;
use futures::future::{self, BoxFuture};

use super::cache::Fetch;
use super::{BlockAddress, RunReader};
use crate::lsm::{BlockRef, Table};
use crate::store::retrying::Requesters;
use crate::{ReadError, StorePriority};

/// Adjacent blocks are fetched together up to this size.
const COALESCED_BYTES: u64 = 4 << 20;
/// More than this takes too long to decompress among the requests.
const REQUEST_POOL_BYTES: u64 = 128 << 10;

impl RunReader {
    pub(crate) fn is_cached(&self, address: &BlockAddress) -> bool {
        self.blocks.get(address.place()).is_some()
    }

    /// Whether this block of a table can be had without another GET.
    pub(super) fn has_block(&self, table: &Table, block: BlockRef) -> bool {
        let range = table.locate(block.range());
        self.blocks.get((table.object, range.start)).is_some()
            || self.recent_writes(table.object, range).is_some()
    }

    pub(super) fn has_arrived(&self, address: &BlockAddress) -> bool {
        self.blocks.get_ready(address.place()).is_some()
    }

    /// Starts fetching those of the blocks that are neither cached nor on their way.
    pub(crate) fn blocks(
        &self,
        tenant: Tenant,
        addresses: &[BlockAddress],
        priority: StorePriority,
    ) -> Vec<Fetch<Bytes>> {
        self.note_use();
        let cached = addresses.iter().map_while(|address| self.blocks.get_ready(address.place()));
        let mut fetches = Vec::from_iter(cached);
        if fetches.len() == addresses.len() {
            return fetches;
        }
        let mut loader = self.blocks.loader();
        while let [first, rest @ ..] = &addresses[fetches.len()..] {
            if let Some(cached) = loader.join(first.place(), tenant) {
                fetches.push(cached);
                continue;
            }
            let mut group = vec![first.clone()];
            let mut range = first.range();
            for next in rest {
                let adjacent = next.object == first.object && next.range().start == range.end;
                let is_full = range.end - range.start >= COALESCED_BYTES;
                if !adjacent || is_full || loader.get(next.place()).is_some() {
                    break;
                }
                range.end = next.range().end;
                group.push(next.clone());
            }
            let requesters = Requesters::new(tenant);
            let together = self.fetch(group.clone(), priority, requesters.clone()).shared();
            for (at, address) in group.iter().enumerate() {
                let block = together.clone().map(move |all| Ok(all?[at].clone()));
                fetches.push(loader.expect(
                    address.place(),
                    address.block.raw_bytes,
                    requesters.clone(),
                    block,
                ));
            }
        }
        fetches
    }

    /// Starts fetching adjacent blocks of one object.
    pub(super) fn fetch(
        &self,
        group: Vec<BlockAddress>,
        priority: StorePriority,
        requesters: Requesters,
    ) -> BoxFuture<'static, Result<Arc<[Bytes]>, ReadError>> {
        let fresh = self.recent_writes(group[0].object, range_of(&group));
        self.fetch_from(future::ready(fresh), group, priority, requesters)
    }

    /// The same, with no GET if `stored` gives their bytes and those are sound.
    pub(super) fn fetch_from(
        &self,
        stored: impl Future<Output = Option<Bytes>> + Send + 'static,
        group: Vec<BlockAddress>,
        priority: StorePriority,
        requesters: Requesters,
    ) -> BoxFuture<'static, Result<Arc<[Bytes]>, ReadError>> {
        let raw_bytes: u64 = group.iter().map(|address| u64::from(address.block.raw_bytes)).sum();
        let pool =
            if raw_bytes > REQUEST_POOL_BYTES { ThreadPool::Compute } else { ThreadPool::Requests };
        let bucket = self.bucket.with_priority(priority).on_behalf_of(requesters);
        let fetch = async move {
            let origin = group[0].block.range().start;
            let open = |bytes: Bytes| group.iter().map(|a| a.open(&bytes, origin)).collect();
            match stored.await.and_then(open) {
                Some(blocks) => Ok(blocks),
                None => bucket.read(&group[0].key, range_of(&group), open).await,
            }
        };
        self.bucket.host().spawn(pool, fetch).boxed()
    }
}

fn range_of(adjacent: &[BlockAddress]) -> Range<u64> {
    adjacent[0].range().start..adjacent[adjacent.len() - 1].range().end
}
