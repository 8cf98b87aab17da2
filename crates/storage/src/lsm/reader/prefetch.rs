//! Loading the heads of a shard's active streams in bulk, before the shard arrives.
//!
//! Otherwise each active stream costs its new owner a GET in every run that knows it, just when
//! that stream's requests have piled up.

use freshet_admission::Tenant;
use futures::future::join_all;

use super::{BlockAddress, RunReader};
use crate::StorePriority;
use crate::lsm::{Manifest, Run};

/// About what each row adds to a table's index, in its filter.
const INDEX_BYTES_PER_ROW: usize = 3;
/// The part of the block cache that one shard's directories may take.
const CACHE_SHARE: usize = 16;

impl RunReader {
    /// Brings whole directories into the cache, newest first, with a GET for every few megabytes.
    /// A run is skipped if it has more blocks than the active streams would ask for one by one.
    pub async fn prefetch_directories(&self, manifest: &Manifest) {
        let is_active = manifest.is_active(self.bucket.host().wall());
        let Some(newest) = manifest.runs.last().filter(|_| is_active) else { return };
        let index_bytes: usize = newest.tables().iter().map(|t| t.index.raw_bytes as usize).sum();
        let active_streams = index_bytes / INDEX_BYTES_PER_ROW;

        let (mut room, mut fetches) = (self.sizes.block_bytes / CACHE_SHARE, Vec::new());
        for run in manifest.runs.iter().rev() {
            let Some(blocks) = self.directory_of(run, active_streams).await else { continue };
            let bytes = blocks.iter().map(|address| address.block.raw_bytes as usize).sum();
            if let Some(left) = room.checked_sub(bytes) {
                room = left;
                fetches.extend(self.blocks(Tenant::DEFAULT, &blocks, StorePriority::Load));
            }
        }
        join_all(fetches).await;
    }

    /// The run's directory blocks, unless there are over `most` or an index cannot be read.
    async fn directory_of(&self, run: &Run, most: usize) -> Option<Vec<BlockAddress>> {
        let mut blocks = Vec::new();
        for table in run.tables() {
            let index = self.index(Tenant::DEFAULT, table).await.ok()?;
            if blocks.len() + index.blocks.len() > most {
                return None;
            }
            blocks.extend(
                index.blocks.iter().map(|&(_, block)| BlockAddress::in_table(table, block)),
            );
        }
        Some(blocks)
    }
}
