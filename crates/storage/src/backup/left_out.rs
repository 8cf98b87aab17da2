//! Keeping the streams that have been erased since a backup out of a new cluster.

use std::collections::BTreeMap;

use freshet_core::cluster::{Ownership, Shard};
use freshet_core::{NodeEpoch, StreamId, StreamName, Timestamp};
use futures::{StreamExt, TryStreamExt, future};

use super::ancestry::Ancestry;
use super::deletions::{UnloggedDeletion, log_in_new_epoch};
use super::erasures::KnownErasures;
use super::error::BackupError;
use super::reader::{BackupReader, SavedStream};
use super::store::{Backup, BackupStore};
use crate::lsm::TableSizes;
use crate::lsm::checkpoint::Checkpoint;
use crate::markers::MarkedShard;
use crate::wal::BatchRange;
use crate::{ObjectIdAllocator, RetryingStore};

const PARALLEL_STREAMS: usize = 64;

#[derive(Debug, Default)]
pub struct LeftOut(BTreeMap<StreamName, ErasedStream>);

#[derive(Debug)]
struct ErasedStream {
    id: StreamId,
    changed: Timestamp,
    has_forks: bool,
}

impl LeftOut {
    /// Finds the streams of `backup` that it or a later one shows to be erased.
    pub async fn find(store: &BackupStore, backup: &Backup) -> Result<Self, BackupError> {
        let reader = &BackupReader::new(store, backup);
        let erasures = &KnownErasures::read(reader).await?;
        erasures.add_later_backup(store).await?;
        if erasures.is_empty() {
            return Ok(Self::default());
        }
        let ancestry =
            &Ancestry::read(reader).await.map_err(BackupError::in_search_for_erasures)?;
        let if_erased = move |saved: SavedStream| async move {
            let ancestors = ancestry.ancestors_of(reader, &saved).await;
            let ancestors = ancestors.map_err(BackupError::in_backup)?;
            if saved.head.settings().is_none() || !erasures.cover(&saved, &ancestors) {
                return Ok(None);
            }
            let head = reader.head(&saved.name).await.map_err(BackupError::in_backup)?;
            let has_forks = head.fork_refs().next().is_some();
            Ok(Some((
                saved.name,
                ErasedStream { id: head.id, changed: head.changed.max(head.touched), has_forks },
            )))
        };
        let found = reader.all_heads("").map_ok(if_erased).try_buffer_unordered(PARALLEL_STREAMS);
        Ok(Self(found.try_filter_map(future::ok).boxed().try_collect().await?))
    }

    pub fn names(&self) -> impl ExactSizeIterator<Item = &StreamName> {
        self.0.keys()
    }

    /// Deletes the streams in one more run of the backup's `shards`.
    pub(super) async fn delete_in(
        &self,
        backup: &Backup,
        bucket: &RetryingStore,
        shards: &mut [MarkedShard],
    ) {
        let deletions = self.0.iter().map(|(name, &ErasedStream { id, changed, has_forks })| {
            UnloggedDeletion { name: name.clone(), id, at: changed, stays_for_its_forks: has_forks }
        });
        let BatchRange { batches, end } = log_in_new_epoch(shards, backup.seed, deletions);
        let free = |shard: &MarkedShard| Shard::new(shard.range, shard.epoch, Ownership::Free);
        let next = Vec::from_iter(shards.iter().map(free));
        let index_of = |hash| next.partition_point(|shard| shard.range.last < hash);
        let checkpoint = Checkpoint {
            seed: backup.seed,
            sizes: TableSizes { version: backup.version, ..TableSizes::default() },
            stream_object_bytes: usize::MAX,
            shards: &next,
            end,
        };
        let node = NodeEpoch(backup.position.0);
        let lease = ObjectIdAllocator::on_behalf_of(node, bucket.host().random()).lease();
        let written = checkpoint.write(bucket, &lease, batches).await;
        for written in written.expect("the shards cover all hashes") {
            shards[index_of(written.table.hashes.start)].tables.push(written.table);
        }
    }
}
