//! Pruning: deleting old backups, and then every object that no backup needs.
//!
//! A prune holds no lock, and its DELETEs can land at any later time. So it deletes only objects that
//! no later backup can need, which are those that the cluster has dropped. It has two proofs of that:
//!
//! - An earlier backup has the object, and the latest does not.
//! - No backup has it, and nothing has been copied from later roots than the latest backup's. A backup
//!   leaves a *cut note* before it copies from roots, and a backup that is listed deletes the notes from
//!   before its own cuts. So what a killed backup has copied stays until the next one is complete.
//!
//! A backup that is under way may have older roots than the latest one, and need dropped objects. So a
//! prune writes a note, and *then* reads the pending backup and the list. A backup makes itself the
//! pending one, *then* reads the note, and enters the list only if that is unchanged. One of the two
//! sees the other, as in Dekker's algorithm.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use freshet_core::HashRange;
use freshet_core::codec::{self, DecodeError, Versioned};
use freshet_host::ThreadPool;
use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};

use super::error::BackupError;
use super::hold::held_backups;
use super::reader::PARALLEL_SHARDS;
use super::shard::scan_reader;
use super::store::{Backup, BackupStore, SourceIdentity};
use crate::gc::stream_object_pages;
use crate::lsm::{Scan, Table};
use crate::markers::MarkedShard;
use crate::pack_sweep::pack_pages_within;
use crate::{ListedObject, Put, ReadError, keys};

/// Tells one prune from the next.
#[derive(Default, PartialEq, Serialize, Deserialize)]
pub struct PruneNote {
    nonce: u64,
}

impl Versioned for PruneNote {
    const VERSION: u8 = 2;

    fn from_earlier_version(version: u8, bytes: &[u8]) -> Result<Self, DecodeError> {
        let 1 = version else { return Err(DecodeError::Version(version)) };
        let (nonce, _is_unfinished): (u64, bool) = codec::decode(bytes)?;
        Ok(Self { nonce })
    }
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

/// A backup whose entry is still listed after so many deletions is kept whole.
const DELETION_ATTEMPTS: usize = 3;

/// Deletes the backups that `is_kept` rejects, but never the latest, nor one that overlaps it in time,
/// nor one that a restore [holds](super::BackupHold).
/// `is_kept` is given each backup's age and the number of later ones. The age is by this machine's
/// clock or the store's, whichever says less. In a store without a clock, the latest backup stands in
/// for that, and what steps of the cluster's time have skipped does not count.
pub async fn prune(
    store: &BackupStore,
    is_kept: impl Fn(Duration, usize) -> bool,
) -> Result<Pruned, BackupError> {
    // Without these, this may be the bucket of a cluster, or the first backup may be under way.
    store.read::<SourceIdentity>(keys::BACKUP_SOURCE).await?.ok_or(BackupError::NoBackup)?;
    store.with_landmark(|store| async move { prune_confirmed(&store, is_kept).await }).await
}

async fn prune_confirmed(
    store: &BackupStore,
    is_kept: impl Fn(Duration, usize) -> bool,
) -> Result<Pruned, BackupError> {
    let listed = BTreeSet::from_iter(store.keys_in(keys::BACKUPS).await);
    let mut earlier = store.list().await?;
    let whole = BTreeSet::from_iter(earlier.iter().map(|backup| keys::backup(backup.time)));
    let latest = earlier.pop().ok_or(BackupError::NoBackup)?;

    let bucket = &store.bucket;
    let note = PruneNote { nonce: bucket.host().random() };
    store.write(keys::BACKUP_PRUNING, &note, Put::Overwrite).await;
    let now = bucket.host().wall();
    let noted = bucket.written_at(keys::BACKUP_PRUNING).await;
    let now = noted.map_or(now, |noted| noted.min(now));
    let aged_until = noted.map_or(now.min(latest.earliest_time()), |_| now);
    let skipped_by = |backup: &Backup| backup.time_setting.skipped.total;
    let age_of = |backup: &Backup| match noted {
        Some(_) => aged_until.since(backup.time),
        None => {
            aged_until.since(backup.time + skipped_by(&latest).saturating_sub(skipped_by(backup)))
        }
    };
    let held = held_backups(store, now).await?;
    let is_expired = |(backup, later): &(Backup, usize)| {
        backup.until <= latest.time && !is_kept(age_of(backup), *later) && !held.contains(backup)
    };
    let expired = earlier.into_iter().rev().zip(1..).filter(is_expired);
    let expired = Vec::from_iter(expired.map(|(backup, _)| backup));

    let pending = store.read::<Backup>(keys::BACKUP_PENDING).await?;
    let mut kept = store.list().await?;
    kept.retain(|backup| !expired.contains(backup));
    // A backup from the future that is being dated anew can slip through a listing.
    if !kept.contains(&latest) {
        kept.push(latest.clone());
    }
    // Torn uploads go first and from the last, since only the entries before them tell them from damage.
    for torn in listed.iter().rev().filter(|key| !whole.contains(*key)) {
        bucket.delete(std::slice::from_ref(torn)).await;
    }
    // An entry whose deletion went to another bucket must not stay listed while its objects go.
    let mut entries = Vec::from_iter(expired.iter().map(|it| keys::backup(it.time)));
    for _ in 0..DELETION_ATTEMPTS {
        bucket.delete(&entries).await;
        let left = store.keys_in(keys::BACKUPS).await;
        entries.retain(|key| left.contains(key));
        if entries.is_empty() {
            break;
        }
    }
    let (undeleted, expired): (Vec<_>, Vec<_>) =
        expired.into_iter().partition(|it| entries.contains(&keys::backup(it.time)));
    kept.extend(undeleted);

    let runs = by_key(bucket.list_all(keys::RUNS).await);
    // A pending or held backup that lacks objects was overtaken by an earlier prune, and is never used.
    let has_runs = |backup: &Backup| run_keys(backup).all(|key| runs.contains_key(&key));
    for needed in pending.into_iter().chain(held_backups(store, now).await?) {
        if !kept.contains(&needed) && has_runs(&needed) {
            kept.push(needed);
        }
    }
    let pruner = Arc::new(Pruner { store: store.clone(), listed, kept, expired });

    let sweep = |shard: &MarkedShard| {
        bucket.host().spawn(ThreadPool::Compute, pruner.clone().sweep_shard(shard.range))
    };
    let sweeps = stream::iter(&latest.shards).map(sweep).buffer_unordered(PARALLEL_SHARDS);
    let swept: Result<Vec<u64>, _> = sweeps.try_collect().await;
    // The runs go last, since they say which stream objects the expired backups had.
    let run_bytes = pruner.sweep_runs(runs).await;
    let stream_bytes: u64 = swept.map_err(BackupError::in_backup)?.iter().sum();
    Ok(Pruned { backups: pruner.expired.len(), bytes: run_bytes + stream_bytes })
}

/// Objects by their keys, each with its size in bytes.
type ObjectSizes = BTreeMap<String, u64>;

struct Pruner {
    store: BackupStore,
    /// The keys of the backups that were listed when the prune began.
    listed: BTreeSet<String>,
    kept: Vec<Backup>,
    expired: Vec<Backup>,
}

impl Pruner {
    /// Deletes those of the listed run `objects` that no backup can need. Returns their size.
    async fn sweep_runs(&self, mut objects: ObjectSizes) -> u64 {
        self.kept.iter().flat_map(run_keys).for_each(|key| _ = objects.remove(&key));
        if !objects.is_empty() && self.may_have_later_objects().await {
            let dropped = BTreeSet::from_iter(self.expired.iter().flat_map(run_keys));
            objects.retain(|key, _| dropped.contains(key));
        }
        self.delete(objects).await
    }

    /// The same for the stream objects in `range`, and for the packs of the shards that began there.
    async fn sweep_shard(self: Arc<Self>, range: HashRange) -> Result<u64, ReadError> {
        let bucket = &self.store.bucket;
        let mut listed = stream_object_pages(bucket, range).next(usize::MAX).await;
        listed.extend(pack_pages_within(bucket, range).next(usize::MAX).await);
        // Any shard that has been split from a pack's may refer to the pack.
        let mut by_last_hash = BTreeMap::<_, ObjectSizes>::new();
        for ListedObject { key, bytes, .. } in listed {
            let last = keys::parse_pack(&key).map_or(range.last, |(it, _)| it.last.max(range.last));
            by_last_hash.entry(last).or_default().insert(key, bytes);
        }
        let mut bytes = 0;
        for (last, objects) in by_last_hash {
            bytes += self.sweep_objects(HashRange { last, ..range }, objects).await?;
        }
        Ok(bytes)
    }

    /// The same for `objects` that only streams in `range` can refer to.
    async fn sweep_objects(
        &self,
        range: HashRange,
        mut objects: ObjectSizes,
    ) -> Result<u64, ReadError> {
        self.remove_objects_of(&self.kept, range, &mut objects).await?;
        if !objects.is_empty() && self.may_have_later_objects().await {
            let mut strays = objects.clone();
            // What a damaged backup hides is left for a later prune.
            _ = self.remove_objects_of(&self.expired, range, &mut strays).await;
            objects.retain(|key, _| !strays.contains_key(key));
        }
        Ok(self.delete(objects).await)
    }

    /// Whether an object that has been listed by now may be of later roots than the latest backup's.
    async fn may_have_later_objects(&self) -> bool {
        // A backup enters the list before it deletes its notes, so they are read in the other order.
        !self.store.keys_in(keys::BACKUP_CUTS).await.is_empty()
            || self.store.keys_in(keys::BACKUPS).await.iter().any(|key| !self.listed.contains(key))
    }

    /// Removes from `objects` the stream objects and packs in `range` that any of the `backups` has.
    async fn remove_objects_of(
        &self,
        backups: &[Backup],
        range: HashRange,
        objects: &mut ObjectSizes,
    ) -> Result<(), ReadError> {
        let run_reader = scan_reader(&self.store.bucket);
        for backup in backups {
            for shard in &backup.shards {
                if objects.is_empty() || shard.range.overlap(range).is_none() {
                    continue;
                }
                let runs = shard.manifest().runs;
                let mut scan =
                    Scan::in_any_order(&run_reader, backup.seed, shard.range, &runs, false).await?;
                while scan.next().await?.is_some() {
                    while let Some(page) = scan.next_extents().await? {
                        page.object_keys().for_each(|key| _ = objects.remove(&key));
                    }
                }
            }
        }
        Ok(())
    }

    async fn delete(&self, objects: ObjectSizes) -> u64 {
        let bytes = objects.values().sum();
        self.store.bucket.delete(&Vec::from_iter(objects.into_keys())).await;
        bytes
    }
}

fn run_keys(backup: &Backup) -> impl Iterator<Item = String> {
    backup.shards.iter().flat_map(|shard| &shard.tables).map(Table::object_key)
}

fn by_key(listed: Vec<ListedObject>) -> ObjectSizes {
    listed.into_iter().map(|object| (object.key, object.bytes)).collect()
}
