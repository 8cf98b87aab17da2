//! The place where backups are kept, and the list of them.

use std::sync::Arc;

use bytes::Bytes;
use freshet_core::cluster::{ClusterVersion, TimeSetting};
use freshet_core::codec::{self, DecodeError, Versioned};
use freshet_core::stream::{OutagesByShard, ShardOutages};
use freshet_core::{Generation, HashSeed, LogPosition, StreamName, Timestamp};
use freshet_host::Host;
use freshet_meta::BucketClaim;
use serde::{Deserialize, Serialize};

use super::error::BackupError;
use crate::markers::{MarkedShard, MarkerBody, ProgressMarker};
use crate::store::retrying::READS_BEFORE_DAMAGE;
use crate::{Put, RetryingStore, Store, StorePriority, claim, frame, keys, timing};

/// The generation of the marker that keeps nodes out. No database reaches it, so each is refused.
const UNREACHABLE_GENERATION: Generation = Generation(999_999_999_999);

/// One point in time of a cluster.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Backup {
    /// The cluster's version. The backup has that version's formats, and so has a cluster restored from it.
    pub version: ClusterVersion,
    /// Every change that was acknowledged before this time is in the backup. It also names the backup.
    pub time: Timestamp,
    /// No change that was sent after this time is in it.
    pub until: Timestamp,
    pub streams: u64,
    /// The size of its objects, most of which it shares with other backups.
    pub bytes: u64,
    pub seed: HashSeed,
    /// The latest position of the command log that any of the cluster's markers showed.
    pub position: LogPosition,
    /// In the order of their ranges, which cover all hashes.
    pub(super) shards: Vec<MarkedShard>,
    /// What a store's clock showed at a moment between `time` and `until`: that of the backups, or if they
    /// have none, the cluster's. If neither has one, this is the cluster's time by the machine's uptime.
    pub(super) store_time: Option<Timestamp>,
    /// How the cluster's time, in which its streams' deadlines are, stood to the clocks.
    pub time_setting: TimeSetting,
    /// Those that could still put off an expiry when the shards were cut. Empty before version 7.
    pub(super) outages: OutagesByShard,
}

impl Backup {
    /// Decodes the backup at the front of `bytes`. Version 3 lacks the store's time and the setting.
    pub(super) fn take_earlier_version(
        version: u8,
        bytes: &mut &[u8],
    ) -> Result<Self, DecodeError> {
        let cluster_version = match version {
            3 | 5 => ClusterVersion::default(),
            6 => codec::take(bytes)?,
            _ => return Err(DecodeError::Version(version)),
        };
        let (time, until, streams, size, seed, position, shards) = codec::take(bytes)?;
        let (store_time, time_setting) = match version {
            3 => Default::default(),
            5 => (codec::take(bytes)?, TimeSetting::take_version_1(bytes)?),
            _ => codec::take(bytes)?,
        };
        Ok(Self {
            version: cluster_version,
            time,
            until,
            streams,
            bytes: size,
            seed,
            position,
            shards,
            store_time,
            time_setting,
            outages: OutagesByShard::default(),
        })
    }

    pub fn outages_of(&self, name: &StreamName) -> ShardOutages {
        self.outages.of(self.seed.hash(name))
    }

    /// When it was taken, by its machine's clock or the store's, whichever says earlier.
    ///
    /// The machine's clock alone proves nothing. Then this is the time of the newest table that the cluster itself has written.
    pub(super) fn earliest_time(&self) -> Timestamp {
        let Some(store_time) = self.store_time else {
            let written = self.shards.iter().flat_map(|it| &it.tables).map(|table| table.written);
            return written.filter(|&time| time < self.time).max().unwrap_or_default();
        };
        self.time.min(store_time + timing::STORE_CLOCK_RESOLUTION)
    }
}

impl Versioned for Backup {
    const VERSION: u8 = 7;

    fn cluster_version(&self) -> ClusterVersion {
        self.version
    }

    fn from_earlier_version(version: u8, mut bytes: &[u8]) -> Result<Self, DecodeError> {
        let backup = Self::take_earlier_version(version, &mut bytes)?;
        codec::decode(bytes).map(|()| backup)
    }
}

/// The cluster whose backups a store holds. A copy of that cluster, or one that was restored from
/// it, may use the same keys for other objects, so its backups must go elsewhere.
#[derive(PartialEq, Serialize, Deserialize)]
pub struct SourceIdentity {
    pub bucket_name: String,
    pub first_claim: Option<BucketClaim>,
}

impl Versioned for SourceIdentity {
    const VERSION: u8 = 1;
}

/// A bucket or prefix that holds the backups of one cluster. Cheap to clone.
#[derive(Clone)]
pub struct BackupStore {
    pub(super) bucket: RetryingStore,
    pub(super) without_retries: Arc<dyn Store>,
}

impl BackupStore {
    pub fn new(store: Arc<dyn Store>, host: Host) -> Self {
        let bucket =
            RetryingStore::new(store.clone(), host).with_priority(StorePriority::Checkpoint);
        Self { bucket, without_retries: store }
    }

    /// Runs `work` with a handle that is [tied](RetryingStore::with_landmark) to the store's source.
    pub(super) async fn with_landmark<T, F: Future<Output = Result<T, BackupError>>>(
        &self,
        work: impl FnOnce(Self) -> F,
    ) -> Result<T, BackupError> {
        let work = |bucket| work(Self { bucket, ..self.clone() });
        let outcome = self.bucket.with_landmark(keys::BACKUP_SOURCE.to_owned(), work).await;
        outcome.ok_or(BackupError::Swapped("the place for the backups"))?
    }

    /// The name of the bucket that the backups are of.
    pub async fn source_name(&self) -> Result<Option<String>, BackupError> {
        Ok(self.read::<SourceIdentity>(keys::BACKUP_SOURCE).await?.map(|it| it.bucket_name))
    }

    /// The complete backups, oldest first.
    pub async fn list(&self) -> Result<Vec<Backup>, BackupError> {
        let mut backups = Vec::new();
        for key in self.keys_in(keys::BACKUPS).await {
            backups.extend(self.read_listed(&key).await?);
        }
        Ok(backups)
    }

    /// The latest backup whose time is no later than `at`, or the latest of all.
    pub async fn find(&self, at: Option<Timestamp>) -> Result<Backup, BackupError> {
        let last_key = at.map_or(keys::END.to_owned(), keys::backup);
        let listed = self.keys_in(keys::BACKUPS).await;
        for key in listed.iter().rev().filter(|key| **key <= last_key) {
            if let Some(backup) = self.read_listed(key).await? {
                return Ok(backup);
            }
        }
        Err(BackupError::NoBackup)
    }

    /// Reads an entry of the list, unless it has been pruned or is a torn upload. Any other that ends too
    /// early is damaged, and to pass over it would make an older backup the latest.
    pub(super) async fn read_listed(&self, key: &str) -> Result<Option<Backup>, BackupError> {
        match self.read_framed(key).await? {
            Framed::Absent => Ok(None),
            Framed::Whole(backup) => Ok(Some(backup)),
            Framed::Short if self.was_published_again(key).await? => Ok(None),
            Framed::Short => Err(BackupError::DamagedMetadata(key.to_owned())),
        }
    }

    /// Whether the short entry at `key` is a torn upload, as a whole one just before it shows. See
    /// [`Self::publish`], which in earlier releases did not delete them.
    async fn was_published_again(&self, key: &str) -> Result<bool, BackupError> {
        let mut next = keys::backup_before(key);
        while let Some(key) = next {
            match self.read_framed::<Backup>(&key).await? {
                Framed::Whole(_) => return Ok(true),
                Framed::Absent => break,
                Framed::Short => next = keys::backup_before(&key),
            }
        }
        Ok(false)
    }

    /// Checks that the store is for the backups of `source`, or makes it so if it is empty.
    pub(super) async fn reserve_for(&self, source: &SourceIdentity) -> Result<(), BackupError> {
        let guard = ProgressMarker::of_rebuild(UNREACHABLE_GENERATION);
        match self.read::<SourceIdentity>(keys::BACKUP_SOURCE).await? {
            Some(found) if found == *source => return Ok(()),
            Some(found) => return Err(BackupError::OtherCluster(found.bucket_name)),
            None if !is_empty_but_for(&self.bucket, &[guard]).await => {
                return Err(BackupError::NotEmpty("the place for the backups"));
            }
            None => {}
        }
        // A node that was given this store by mistake would take every object for garbage.
        guard.save(&self.bucket, &MarkerBody::default()).await;
        self.write(keys::BACKUP_SOURCE, source, Put::Overwrite).await;
        Ok(())
    }

    /// Checks that the `source` has the claim that it had at the last backup, and records its last one.
    /// Otherwise the backups are of a history that it has left, and a prune would let the two displace
    /// each other.
    pub(super) async fn follow_claims(&self, source: &RetryingStore) -> Result<(), BackupError> {
        let known = self.read::<BucketClaim>(keys::BACKUP_CLAIM).await?;
        if let Some(known) = known
            && !claim::is_in(source, known).await
        {
            return Err(BackupError::OtherHistory);
        }
        let last = claim::last(source, known.unwrap_or_default()).await.claim;
        let is_new = |last: &BucketClaim| *last != known.unwrap_or_default();
        if let Some(last) = last.filter(is_new) {
            self.write(keys::BACKUP_CLAIM, &last, Put::Overwrite).await;
        }
        Ok(())
    }

    /// The keys of the backups, holds or cut notes, in order.
    pub(super) async fn keys_in(&self, folder: &'static str) -> Vec<String> {
        let listed = self.bucket.list_all(folder).await.into_iter().map(|listed| listed.key);
        listed.filter(|key| keys::is_of_backups(key)).collect()
    }

    /// Adds a backup to the list. If its time is taken, it gets the last earlier one that is free.
    pub(super) async fn publish(&self, backup: &mut Backup) -> Result<(), BackupError> {
        loop {
            let key = keys::backup(backup.time);
            if self.write(&key, backup, Put::IfAbsent).await {
                return Ok(());
            }
            match self.read_framed::<Backup>(&key).await? {
                Framed::Whole(found) if found == *backup => return Ok(()),
                Framed::Short => self.bucket.delete(&[key]).await,
                Framed::Whole(_) | Framed::Absent => {}
            }
            backup.time.0 -= 1;
        }
    }

    /// Returns whether this call is known to have stored the value.
    pub(super) async fn write(&self, key: &str, value: &impl Versioned, mode: Put) -> bool {
        self.bucket.put(key, &[framed(value)], mode).await
    }

    /// Reads a value. `None` means that it is absent, or that its upload was torn.
    pub(super) async fn read<T: Versioned>(&self, key: &str) -> Result<Option<T>, BackupError> {
        match self.read_framed(key).await? {
            Framed::Whole(value) => Ok(Some(value)),
            Framed::Absent | Framed::Short => Ok(None),
        }
    }

    pub(super) async fn read_framed<T: Versioned>(
        &self,
        key: &str,
    ) -> Result<Framed<T>, BackupError> {
        let mut is_short = false;
        for _ in 0..READS_BEFORE_DAMAGE {
            let Some(found) = self.bucket.get(key, 0).await else { return Ok(Framed::Absent) };
            if let Some(payload) = frame::read(&found) {
                return Ok(Framed::Whole(T::from_bytes(&payload)?));
            }
            is_short = frame::size(&found).is_none_or(|size| found.len() < size);
        }
        if is_short { Ok(Framed::Short) } else { Err(BackupError::DamagedMetadata(key.to_owned())) }
    }
}

/// The object that has `value` as its one [frame].
pub(super) fn framed(value: &impl Versioned) -> Bytes {
    let mut body = Vec::new();
    frame::write(&mut body, |payload| payload.extend(value.to_bytes()));
    body.into()
}

/// What a key holds whose object is one [frame].
pub(super) enum Framed<T> {
    Absent,
    Whole(T),
    /// Fewer bytes than the frame's length says.
    Short,
}

/// Whether the bucket holds nothing of a cluster or of backups, except perhaps these markers.
pub(super) async fn is_empty_but_for(bucket: &RetryingStore, markers: &[ProgressMarker]) -> bool {
    use keys::{
        BACKUPS, CLAIMS, LOG, PACKS, PROGRESS, RECEIPTS, RUNS, SEALS, STREAMS, WAL_RECEIPTS,
    };
    for folder in
        [BACKUPS, CLAIMS, LOG, PACKS, PROGRESS, RECEIPTS, RUNS, SEALS, STREAMS, WAL_RECEIPTS]
    {
        if !bucket.all_pages(folder).next(1).await.is_empty() {
            return false;
        }
    }
    ProgressMarker::list(bucket).await.iter().all(|found| markers.contains(found))
}
