//! Pruning: deleting old backups, and then every object that no backup needs.
//!
//! A prune holds no lock, and its DELETEs can land at any later time. So it deletes only objects that
//! no later backup can need, which are those that the cluster has dropped.
//!
//! A backup leaves a [`CutNote`] that names what it is about to copy. A backup that is listed deletes the notes from
//! before its own cuts. So an object that neither the latest backup nor any note names is from earlier roots than the
//! latest backup's, and has been dropped. What a killed backup has copied stays until the next one is complete.
//!
//! That proof fails beside a note that cannot be read, or a backup that has been listed during the prune. The prune
//! then deletes only what the backups that it has itself removed have had, and reports the rest.
//!
//! A backup that is under way may have older roots than the latest one, and need dropped objects. So a
//! prune writes a note, and *then* reads the pending backup and the list. A backup makes itself the
//! pending one, *then* reads the note, and enters the list only if that is unchanged. One of the two
//! sees the other, as in Dekker's algorithm.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use freshet_core::codec::{self, DecodeError, Versioned};
use freshet_core::{HashRange, HashSeed, ObjectId};
use freshet_host::ThreadPool;
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::cut_note::CutNote;
use super::error::BackupError;
use super::hold::held_backups;
use super::reader::PARALLEL_SHARDS;
use super::shard::scan_reader;
use super::store::{Backup, BackupStore, Framed, SourceIdentity};
use crate::gc::stream_object_pages;
use crate::lsm::{RunReader, Scan, Table};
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
    /// The size of the objects that no backup has, but that may be those of a backup which is under way. They may hold
    /// deleted records, and go with the first prune after the next backup.
    pub bytes_in_doubt: u64,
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
    let has_runs = |backup: &Backup| {
        backup.shards.iter().flat_map(run_keys).all(|key| runs.contains_key(&key))
    };
    for needed in pending.into_iter().chain(held_backups(store, now).await?) {
        if !kept.contains(&needed) && has_runs(&needed) {
            kept.push(needed);
        }
    }
    let pruner = Arc::new(Pruner {
        store: store.clone(),
        seed: latest.seed,
        listed,
        kept,
        expired,
        notes: Mutex::default(),
        bytes_in_doubt: AtomicU64::default(),
    });

    let sweep = |shard: &MarkedShard| {
        bucket.host().spawn(ThreadPool::Compute, pruner.clone().sweep_shard(shard.range))
    };
    let sweeps = stream::iter(&latest.shards).map(sweep).buffer_unordered(PARALLEL_SHARDS);
    let swept: Result<Vec<u64>, _> = sweeps.try_collect().await;
    // The runs go last, since they say which stream objects the expired backups had.
    let run_bytes = pruner.sweep_runs(runs).await;
    let stream_bytes: u64 = swept.map_err(BackupError::in_backup)?.iter().sum();
    Ok(Pruned {
        backups: pruner.expired.len(),
        bytes: run_bytes + stream_bytes,
        bytes_in_doubt: pruner.bytes_in_doubt.load(Relaxed),
    })
}

/// Objects by their keys, each with its size in bytes.
type ObjectSizes = BTreeMap<String, u64>;

struct Pruner {
    store: BackupStore,
    seed: HashSeed,
    /// The keys of the backups that were listed when the prune began.
    listed: BTreeSet<String>,
    kept: Vec<Backup>,
    expired: Vec<Backup>,
    /// The cut notes that have been read, by their keys.
    notes: Mutex<BTreeMap<String, Arc<CutNote>>>,
    bytes_in_doubt: AtomicU64,
}

impl Pruner {
    /// Deletes those of the listed run `objects` that no backup can need. Returns their size.
    async fn sweep_runs(&self, mut objects: ObjectSizes) -> u64 {
        shards_of(&self.kept).flat_map(run_keys).for_each(|key| _ = objects.remove(&key));
        if objects.is_empty() {
            return 0;
        }
        if let Some(notes) = self.notes_of_later_objects().await {
            let noted = notes.iter().flat_map(|note| &note.shards);
            noted.flat_map(run_keys).for_each(|key| _ = objects.remove(&key));
            let is_noted =
                |id: ObjectId| notes.iter().any(|it| it.own_serials.contains(&id.serial));
            objects.retain(|key, _| !keys::parse_run_object(key).is_some_and(is_noted));
        } else {
            let mut strays = objects.clone();
            shards_of(&self.expired).flat_map(run_keys).for_each(|key| _ = strays.remove(&key));
            self.spare_in_doubt(&mut objects, &strays);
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
        let reader = scan_reader(&self.store.bucket);
        for shard in shards_of(&self.kept) {
            self.remove_objects_of(&reader, shard, range, &mut objects).await?;
        }
        if objects.is_empty() {
            return Ok(0);
        }
        if let Some(notes) = self.notes_of_later_objects().await {
            for shard in notes.iter().flat_map(|note| &note.shards) {
                match self.remove_objects_of(&reader, shard, range, &mut objects).await {
                    // The backup has not got beyond this shard's runs.
                    Ok(()) | Err(ReadError::Gone(_)) => {}
                    // A run may be torn and not yet checked, or it may have been damaged since.
                    Err(_) => self.spare_unless_expired(range, &mut objects).await,
                }
            }
        } else {
            self.spare_unless_expired(range, &mut objects).await;
        }
        Ok(self.delete(objects).await)
    }

    /// Leaves only those of the `objects` in `range` that the expired backups have had.
    async fn spare_unless_expired(&self, range: HashRange, objects: &mut ObjectSizes) {
        let (reader, mut strays) = (scan_reader(&self.store.bucket), objects.clone());
        for shard in shards_of(&self.expired) {
            // What a damaged backup hides is left for a later prune.
            _ = self.remove_objects_of(&reader, shard, range, &mut strays).await;
        }
        self.spare_in_doubt(objects, &strays);
    }

    fn spare_in_doubt(&self, objects: &mut ObjectSizes, strays: &ObjectSizes) {
        objects.retain(|key, _| !strays.contains_key(key));
        self.bytes_in_doubt.fetch_add(strays.values().sum(), Relaxed);
    }

    /// The notes that name every object which has been listed by now, and may be of later roots than the latest
    /// backup's. Returns `None` if there may be further such objects.
    async fn notes_of_later_objects(&self) -> Option<Vec<Arc<CutNote>>> {
        let mut notes = Vec::new();
        for key in self.store.keys_in(keys::BACKUP_CUTS).await {
            if !self.notes.lock().contains_key(&key) {
                match self.store.read_framed(&key).await {
                    Ok(Framed::Whole(note)) => {
                        self.notes.lock().insert(key.clone(), Arc::new(note))
                    }
                    Ok(Framed::Absent) => continue,
                    Ok(Framed::Short) | Err(_) => return None,
                };
            }
            notes.push(self.notes.lock()[&key].clone());
        }
        // A backup enters the list before it deletes notes, so they are read in the other order.
        let backups = self.store.keys_in(keys::BACKUPS).await;
        backups.iter().all(|key| self.listed.contains(key)).then_some(notes)
    }

    /// Removes from `objects` the stream objects and packs in `range` that the `shard` has.
    async fn remove_objects_of(
        &self,
        reader: &RunReader,
        shard: &MarkedShard,
        range: HashRange,
        objects: &mut ObjectSizes,
    ) -> Result<(), ReadError> {
        if objects.is_empty() || shard.range.overlap(range).is_none() {
            return Ok(());
        }
        let runs = shard.manifest().runs;
        let mut scan = Scan::in_any_order(reader, self.seed, shard.range, &runs, false).await?;
        while scan.next().await?.is_some() {
            while let Some(page) = scan.next_extents().await? {
                page.object_keys().for_each(|key| _ = objects.remove(&key));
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

fn shards_of(backups: &[Backup]) -> impl Iterator<Item = &MarkedShard> {
    backups.iter().flat_map(|backup| &backup.shards)
}

fn run_keys(shard: &MarkedShard) -> impl Iterator<Item = String> {
    shard.tables.iter().map(Table::object_key)
}

fn by_key(listed: Vec<ListedObject>) -> ObjectSizes {
    listed.into_iter().map(|object| (object.key, object.bytes)).collect()
}
