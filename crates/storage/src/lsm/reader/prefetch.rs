//! Loading the heads of shards' active streams in bulk, before their requests come.
//!
//! Otherwise each active stream costs its new owner a GET, just when that stream's requests have piled up.
//! The directories are fetched in [segments](super::segments) and stay compressed, so a node that only
//! follows a shard spends next to no CPU on it.

use std::sync::Arc;

use freshet_admission::Tenant;
use freshet_core::Timestamp;
use futures::future::{join, join_all};

use super::RunReader;
use crate::lsm::{Index, Manifest, Run, Table};
use crate::timing;

/// Shards share this part of the block cache, in percent. The rest is for the blocks that lookups open.
const CACHE_PERCENT: usize = 60;
/// No shard gets more of that than one of so many would, since a node may load others at another time.
const FEWEST_SHARDS: usize = 8;

impl RunReader {
    /// Loads what the shards' first requests will need: their filters, and the directories with the heads of
    /// their active streams. What is cached already is left alone, so a caller can follow a shard by calling
    /// this with each new manifest. What cannot be read is left for its readers to meet.
    pub async fn warm(&self, manifests: &[Arc<Manifest>]) {
        let filters = self.load_recent_filters(manifests);
        let room =
            self.sizes.block_bytes / 100 * CACHE_PERCENT / manifests.len().max(FEWEST_SHARDS);
        let directories = async {
            filters.await;
            join_all(manifests.iter().map(|it| self.prefetch_directories(it, room))).await;
        };
        join(directories, self.load_older_filters(manifests)).await;
    }

    /// Brings whole directories into the cache, newest first, as far as they fit in `room`. A run is skipped if
    /// it has more blocks than the active streams would ask for one by one.
    async fn prefetch_directories(&self, manifest: &Manifest, mut room: usize) {
        let now = self.bucket.host().wall();
        let Some(newest) = manifest.runs.last().filter(|_| manifest.is_active(now)) else { return };
        let active_streams = newest.rows_in(manifest.range);
        let (mut has_whole_heads, mut fetches) = (false, Vec::new());
        for run in manifest.runs.iter().rev() {
            // Once the newer runs have whole heads, an old one has none that an active stream needs.
            if has_whole_heads
                && last_change_in(run) + timing::SHARD_ACTIVE_WITHIN < last_change_in(newest)
            {
                break;
            }
            let Some(left) = room.checked_sub(run.tables().iter().map(directory_bytes).sum())
            else {
                continue;
            };
            let Some(indexes) = self.indexes_of(run, active_streams).await else { continue };
            room = left;
            for (table, index) in run.tables().iter().zip(indexes) {
                has_whole_heads |= index.has_whole_heads;
                fetches.extend(self.prefetch_segments(table, &index));
            }
        }
        join_all(fetches).await;
    }

    /// The indexes of the run's tables, unless they have over `most_blocks` or one cannot be read.
    async fn indexes_of(&self, run: &Run, most_blocks: usize) -> Option<Vec<Arc<Index>>> {
        let (mut indexes, mut blocks_left) = (Vec::new(), most_blocks);
        for table in run.tables() {
            let index = self.index(Tenant::DEFAULT, table).await.ok()?;
            blocks_left = blocks_left.checked_sub(index.blocks.len())?;
            indexes.push(index);
        }
        Some(indexes)
    }
}

fn directory_bytes(table: &Table) -> usize {
    table.index.offset.saturating_sub(table.directory) as usize
}

fn last_change_in(run: &Run) -> Timestamp {
    run.tables().iter().map(|table| table.changes.latest).max().unwrap_or_default()
}
