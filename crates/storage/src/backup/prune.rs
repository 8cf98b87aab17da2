//! Pruning: deleting old backups, and then every object that no backup needs.
//!
//! A backup that is being taken needs objects too. It holds no lock, which a killed process would leave
//! behind. Instead a prune writes a note, and *then* reads the pending backup and the list. A backup
//! makes itself the pending one, *then* reads the note, and enters the list only if that is unchanged.
//! So one of the two sees the other, as in Dekker's algorithm.

use std::collections::BTreeMap;
use std::sync::Arc;

use freshet_core::HashRange;
use freshet_core::codec::Versioned;
use freshet_host::ThreadPool;
use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};

use super::copier::run_objects;
use super::error::BackupError;
use super::shard::{PARALLEL_SHARDS, scan_reader};
use super::store::{Backup, BackupStore, SourceIdentity};
use crate::gc::stream_object_pages;
use crate::lsm::Scan;
use crate::markers::MarkedShard;
use crate::{ListedObject, Put, ReadError, RetryingStore, keys};

/// The state of the latest prune.
#[derive(Default, PartialEq, Serialize, Deserialize)]
pub(super) struct PruneNote {
    /// Tells one prune from the next.
    nonce: u64,
    pub is_unfinished: bool,
}

impl Versioned for PruneNote {
    const VERSION: u8 = 1;
}

impl PruneNote {
    pub async fn read(store: &BackupStore) -> Result<Self, BackupError> {
        Ok(store.read(keys::BACKUP_PRUNING).await?.unwrap_or_default())
    }
}

/// What a prune has deleted.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct Pruned {
    pub backups: usize,
    pub bytes: u64,
}

/// Deletes the backups that `is_kept` rejects, but never the latest. It is given each backup with the
/// number of later ones. Only one prune may run at a time.
pub async fn prune(
    store: &BackupStore,
    is_kept: impl Fn(&Backup, usize) -> bool,
) -> Result<Pruned, BackupError> {
    // Without these, this may be the bucket of a cluster, or the first backup may be under way.
    store.read::<SourceIdentity>(keys::BACKUP_SOURCE).await?.ok_or(BackupError::NoBackup)?;
    store.find(None).await?;
    let bucket = &store.bucket;
    let mut note = PruneNote { nonce: bucket.host().random(), is_unfinished: true };
    store.write(keys::BACKUP_PRUNING, &note, Put::Overwrite).await;

    let pending = store.read::<Backup>(keys::BACKUP_PENDING).await?;
    let mut kept = Vec::new();
    let mut expired = Vec::new();
    for (later, backup) in store.list().await?.into_iter().rev().enumerate() {
        if later == 0 || is_kept(&backup, later) {
            kept.push(backup);
        } else {
            expired.push(keys::backup(backup.time));
        }
    }
    bucket.delete(&expired).await;

    let mut runs = by_key(bucket.list_all(keys::RUNS).await);
    // A pending backup that lacks objects was overtaken by an earlier prune, and never gets published.
    let has_runs =
        |shard: &MarkedShard| run_objects(&shard.tables).keys().all(|key| runs.contains_key(key));
    let is_needed = |it: &Backup| !kept.contains(it) && it.shards.iter().all(has_runs);
    let pending = pending.filter(is_needed);
    kept.extend(pending);
    for shard in kept.iter().flat_map(|backup| &backup.shards) {
        run_objects(&shard.tables).keys().for_each(|key| _ = runs.remove(key));
    }
    let run_bytes = delete(bucket, runs).await;
    let ranges = Vec::from_iter(kept.first().iter().flat_map(|it| &it.shards).map(|it| it.range));
    let kept = Arc::<[Backup]>::from(kept);
    let sweep = |range| {
        let sweep = sweep_stream_objects(bucket.clone(), kept.clone(), range);
        bucket.host().spawn(ThreadPool::Compute, sweep)
    };
    let sweeps = stream::iter(ranges).map(sweep).buffer_unordered(PARALLEL_SHARDS);
    let swept: Result<Vec<u64>, _> = sweeps.try_collect().await;

    // A damaged backup stops the prune, but must not stop the taking of new ones.
    note.is_unfinished = false;
    store.write(keys::BACKUP_PRUNING, &note, Put::Overwrite).await;
    let stream_bytes: u64 = swept.map_err(BackupError::in_backup)?.iter().sum();
    Ok(Pruned { backups: expired.len(), bytes: run_bytes + stream_bytes })
}

/// Deletes the stream objects in `range` that none of the backups needs. Returns their size.
async fn sweep_stream_objects(
    bucket: RetryingStore,
    backups: Arc<[Backup]>,
    range: HashRange,
) -> Result<u64, ReadError> {
    let mut unneeded = by_key(stream_object_pages(&bucket, range).next(usize::MAX).await);
    let run_reader = scan_reader(&bucket);
    for backup in &*backups {
        for shard in &backup.shards {
            if unneeded.is_empty() || shard.range.overlap(range).is_none() {
                continue;
            }
            let runs = shard.manifest().runs;
            let mut scan = Scan::open(&run_reader, backup.seed, shard.range, &runs, false).await?;
            while let Some(stream) = scan.next().await? {
                for key in stream.object_keys().iter().chain(&stream.superseded) {
                    unneeded.remove(key);
                }
            }
        }
    }
    Ok(delete(&bucket, unneeded).await)
}

fn by_key(listed: Vec<ListedObject>) -> BTreeMap<String, u64> {
    listed.into_iter().map(|object| (object.key, object.bytes)).collect()
}

async fn delete(bucket: &RetryingStore, sizes: BTreeMap<String, u64>) -> u64 {
    let bytes = sizes.values().sum();
    bucket.delete(&Vec::from_iter(sizes.into_keys())).await;
    bytes
}
