//! Finding a name in a shard's runs: first in each table's index, and then in its directory.

use std::sync::Arc;

use bytes::Bytes;
use freshet_core::codec::DecodeError;
use freshet_core::stream::Head;
use freshet_core::{NameHash, StreamName};
use freshet_host::Lane;
use futures::FutureExt;
use futures::future::{Shared, join_all, try_join_all};

use super::cache::Fetch;
use super::{Address, Archive};
use crate::ReadError;
use crate::run::{Index, Manifest, Row, Table};

/// A directory up to this size takes no longer to fetch than its index alone.
const SMALL_DIRECTORY_BYTES: u64 = 256 << 10;

impl Archive {
    /// Whether the filters in memory show, with no I/O, that no run knows the name.
    pub fn rules_out(&self, manifest: &Manifest, name: &StreamName, hash: NameHash) -> bool {
        manifest.tables_of(name).all(|table| {
            let index = self.indexes.get(table.place());
            matches!(index.as_ref().and_then(Shared::peek), Some(Ok(i)) if i.block_of(name, hash).is_none())
        })
    }

    /// The sum of all that the shard's runs know of a name.
    pub async fn head(
        &self,
        manifest: &Manifest,
        name: &StreamName,
        hash: NameHash,
    ) -> Result<Head, ReadError> {
        let rows =
            manifest.tables_of(name).map(|table| self.row(table, name, hash, |row| row.head()));
        let mut head = Head::default();
        try_join_all(rows).await?.into_iter().flatten().for_each(|newer| head.absorb(newer));
        Ok(head)
    }

    /// Some part of the table's row for `name`, if it has one.
    pub(crate) async fn row<T>(
        &self,
        table: &Table,
        name: &StreamName,
        hash: NameHash,
        part: impl FnOnce(Row) -> Result<T, DecodeError>,
    ) -> Result<Option<T>, ReadError> {
        let Some(block) = self.index(table).await?.block_of(name, hash) else { return Ok(None) };
        let block = self.block_in(table, block).await?;
        Ok(Row::find(&block, name.as_str())?.map(part).transpose()?)
    }

    pub(crate) fn index(&self, table: &Table) -> Fetch<Arc<Index>> {
        self.indexes.get(table.place()).unwrap_or_else(|| {
            let fetch = self.fetch(vec![Address::in_table(table, table.index)]);
            let index = async move { Ok(Arc::new(Index::decode(&fetch.await?[0])?)) };
            self.indexes.expect(table.place(), table.index.raw_bytes, index)
        })
    }

    /// Starts loading the shard's filters, as far as they fit.
    pub fn warm(&self, manifest: &Manifest) -> impl Future<Output = ()> + use<> {
        let mut room = (self.sizes.index_bytes as u64).saturating_sub(self.indexes.bytes());
        let fits = |table: &&Table| {
            room.checked_sub(table.index.raw_bytes.into()).map(|left| room = left).is_some()
        };
        let load = |table: &Table| {
            self.fetch_recent_directory(table);
            self.index(table)
        };
        join_all(manifest.tables().filter(fits).map(load)).map(drop)
    }

    /// A checkpoint's streams are those most likely to be wanted next. So if its index has to be
    /// fetched, the same GET brings the directory.
    fn fetch_recent_directory(&self, table: &Table) {
        let (place, origin) = (table.place(), u64::from(table.directory));
        let is_small =
            table.bytes().checked_sub(origin).is_some_and(|b| b <= SMALL_DIRECTORY_BYTES);
        if !table.in_checkpoint || !is_small || self.indexes.get(place).is_some() {
            return;
        }
        let (bucket, blocks, weight) =
            (self.bucket.clone(), self.blocks.clone(), table.index.raw_bytes);
        let table = table.clone();
        let fetch = async move {
            let open = |bytes: Bytes| Some((table.index.open(&bytes, origin)?, bytes));
            let range = table.locate(origin..table.bytes());
            let (index, bytes) = bucket.read(&table.object_key(), range, open).await?;
            let index = Index::decode(&index)?;
            for &(_, block) in &index.blocks {
                let Some(raw) = block.open(&bytes, origin) else { continue };
                blocks.insert(
                    (table.object, table.locate(block.range()).start),
                    block.raw_bytes,
                    raw,
                );
            }
            Ok(Arc::new(index))
        };
        drop(self.indexes.expect(place, weight, self.bucket.host().spawn(Lane::Bulk, fetch)));
    }
}
