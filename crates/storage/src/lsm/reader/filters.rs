//! Loading a shard's filters and indexes ahead of use, so that creating a stream needs no GET.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::pin::pin;
use std::sync::Arc;

use bytes::Bytes;
use freshet_admission::Tenant;
use freshet_host::ThreadPool;
use futures::StreamExt;
use futures::future::{join_all, select};
use futures::stream::FuturesUnordered;

use super::{BlockAddress, RunReader};
use crate::StorePriority;
use crate::lsm::{Index, Manifest, Table};
use crate::store::retrying::Requesters;
use crate::timing;

/// A directory up to this size takes no longer to fetch than its index alone.
const SMALL_DIRECTORY_BYTES: u64 = 256 << 10;
/// The most older filters of one adoption that are on their way at once. The rest are not queued for
/// the store, so a call that needs one of them fetches it at once.
const PARALLEL_FILTERS: usize = 128;

impl RunReader {
    /// Starts loading the filters of the checkpoints in these manifests, whose number follows the
    /// load and not the bytes stored. An adoption waits for them, so they go ahead of the cold streams
    /// of the shards that came before. It stops waiting if the store keeps failing one of them.
    pub fn load_recent_filters(
        &self,
        manifests: &[Arc<Manifest>],
    ) -> impl Future<Output = ()> + use<> {
        let tables = manifests.iter().flat_map(|manifest| manifest.tables());
        let load = |table: &Table| {
            self.fetch_recent_directory(table);
            self.index_with(Tenant::DEFAULT, table, StorePriority::Recovery)
        };
        let recent =
            tables.filter(|table| table.is_in_checkpoint() && self.has_room_for_index(table));
        let (loads, keys): (Vec<_>, BTreeSet<_>) =
            recent.map(|table| (load(table), table.object_key())).unzip();
        let bucket = self.bucket.clone();
        async move {
            let is_awaited = |key: &str| keys.contains(key);
            let failure =
                bucket.until_one_keeps_failing(is_awaited, timing::FAILING_FILTER_PATIENCE);
            select(join_all(loads), pin!(failure)).await;
        }
    }

    /// Loads the filters of the compacted runs, newest first, as far as they fit.
    pub async fn load_older_filters(&self, manifests: &[Arc<Manifest>]) {
        let tables = manifests.iter().flat_map(|manifest| manifest.tables());
        let mut older = Vec::from_iter(tables.filter(|table| !table.is_in_checkpoint()));
        older.sort_by_key(|table| Reverse(table.written));
        let mut loads = FuturesUnordered::new();
        for table in older {
            if loads.len() == PARALLEL_FILTERS {
                loads.next().await;
            }
            if self.has_room_for_index(table) {
                loads.push(self.index_with(Tenant::DEFAULT, table, StorePriority::Warming));
            }
        }
        loads.count().await;
    }

    /// An index counts as cached from the moment that its fetch begins.
    fn has_room_for_index(&self, table: &Table) -> bool {
        self.indexes.get(table.place()).is_some()
            || self.indexes.bytes() + u64::from(table.index.raw_bytes)
                <= self.sizes.index_bytes as u64
    }

    /// A checkpoint's streams are those most likely to be wanted next. So if its index has to be
    /// fetched, the same GET brings the directory.
    fn fetch_recent_directory(&self, table: &Table) {
        let (place, origin) = (table.place(), u64::from(table.directory));
        let is_small =
            table.bytes().checked_sub(origin).is_some_and(|b| b <= SMALL_DIRECTORY_BYTES);
        let mut loader = self.indexes.loader();
        if !is_small || loader.get(place).is_some() {
            return;
        }
        let requesters = Requesters::new(Tenant::DEFAULT);
        let (bucket, blocks, weight) = (
            self.bucket.with_priority(StorePriority::Recovery).on_behalf_of(requesters.clone()),
            self.blocks.clone(),
            table.index.raw_bytes,
        );
        let table = table.clone();
        let fetch = async move {
            let open = |bytes: Bytes| Some((table.index.open(&bytes, origin)?, bytes));
            let range = table.locate(origin..table.bytes());
            let (index, bytes) = bucket.read(&table.object_key(), range, open).await?;
            let index = Index::decode(&index)?;
            for &(_, block) in &index.blocks {
                let address = BlockAddress::in_directory(&table, block);
                let Some(raw) = address.open(&bytes, origin) else { continue };
                blocks.insert(address.place(), block.raw_bytes, raw);
            }
            Ok(Arc::new(index))
        };
        drop(loader.expect(
            place,
            weight,
            requesters,
            self.bucket.host().spawn(ThreadPool::Compute, fetch),
        ));
    }
}
