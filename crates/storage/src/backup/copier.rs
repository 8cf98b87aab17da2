//! Copying objects from one bucket to another.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::slice;
use std::sync::Arc;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use tokio::sync::Semaphore;

use super::progress::BackupProgress;
use crate::lsm::{BlockRef, Table};
use crate::store::retrying::READS_BEFORE_DAMAGE;
use crate::{EpochLiveness, Put, ReadError, RetryingStore, StorePriority, keys};

/// The most objects that are on their way, and so in memory. Few are larger than 16 MiB.
pub(super) const PARALLEL_OBJECTS: usize = 64;

/// Run objects by their keys, each with its least size in bytes.
pub(super) type RunObjects = BTreeMap<String, u64>;

/// The objects that hold these tables.
pub(super) fn run_objects<'a>(tables: impl IntoIterator<Item = &'a Table>) -> RunObjects {
    tables.into_iter().map(|table| (table.object_key(), table.offset + table.bytes())).collect()
}

/// A stream object or a pack, with the blocks of it that are in use. One of a deleted stream has none.
pub(super) struct StreamObject {
    pub key: String,
    pub blocks: Vec<BlockRef>,
}

impl StreamObject {
    /// Its least size.
    pub fn bytes(&self) -> u64 {
        self.blocks.iter().map(|block| block.range().end).max().unwrap_or(0)
    }

    /// Reads it, and checks its blocks.
    pub async fn read(&self, bucket: &RetryingStore) -> Result<Bytes, ReadError> {
        for _ in 0..READS_BEFORE_DAMAGE {
            let body = fetch(bucket, &self.key, self.bytes()).await?;
            if self.blocks.iter().all(|block| block.stored(&body, 0).is_some()) {
                return Ok(body);
            }
        }
        Err(ReadError::Damaged(format!("{} fails its checksum", self.key)))
    }
}

pub(super) struct ObjectCopier {
    pub from: RetryingStore,
    pub to: RetryingStore,
    /// The run objects that are known to be in `to`. One may be torn until it has been checked.
    present_runs: Mutex<BTreeSet<String>>,
    turns: Semaphore,
    /// Held while an object is mended, so that no mending undoes another.
    mending: tokio::sync::Mutex<()>,
    pub progress: BackupProgress,
    /// That of a restore, none of whose copies may land once a cluster runs in the destination.
    pub liveness: Option<Arc<dyn EpochLiveness>>,
}

impl ObjectCopier {
    pub async fn open(from: &RetryingStore, to: &RetryingStore, progress: BackupProgress) -> Self {
        let listed = to.list_all(keys::RUNS).await;
        Self {
            from: from.with_priority(StorePriority::Replay),
            to: to.with_priority(StorePriority::Checkpoint),
            present_runs: Mutex::new(listed.into_iter().map(|object| object.key).collect()),
            turns: Semaphore::new(PARALLEL_OBJECTS),
            mending: tokio::sync::Mutex::default(),
            progress,
            liveness: None,
        }
    }

    pub fn has_run_object(&self, key: &str) -> bool {
        self.present_runs.lock().contains(key)
    }

    /// Records a run object that is in the destination now.
    pub fn add_run_object(&self, key: String) {
        self.present_runs.lock().insert(key);
    }

    /// Copies those of the run objects that are not there yet, in the order given.
    pub async fn copy_run_objects(
        &self,
        objects: impl IntoIterator<Item = (String, u64)>,
    ) -> Result<(), ReadError> {
        let missing = objects.into_iter().filter(|(key, _)| !self.has_run_object(key));
        let copies = stream::iter(Vec::from_iter(missing))
            .map(|(key, bytes)| self.copy_run_object(key, bytes));
        copies.buffer_unordered(PARALLEL_OBJECTS).try_collect().await
    }

    async fn copy_run_object(&self, key: String, bytes: u64) -> Result<(), ReadError> {
        let _turn = self.turns.acquire().await;
        // Shards share objects, so another may have copied this one meanwhile.
        if !self.has_run_object(&key) {
            // These bytes are unchecked, so they replace nothing. Each shard then checks its part.
            self.store_if_absent(&key, &fetch(&self.from, &key, bytes).await?).await;
            self.add_run_object(key);
        }
        Ok(())
    }

    /// Copies a table again, whose original the caller has checked.
    pub async fn mend_table(&self, table: &Table) -> Result<(), ReadError> {
        let _turn = self.turns.acquire().await;
        let key = table.object_key();
        let part = table.offset..table.offset + table.bytes();
        let original = fetch_twice(&self.from, &key, part.end).await?;
        self.mend(&key, &original, std::iter::once(part)).await
    }

    /// Copies a stream object, if it passes its checksums. With `may_be_there`, a sound copy will do.
    pub async fn copy_stream_object(
        &self,
        object: &StreamObject,
        may_be_there: bool,
    ) -> Result<(), ReadError> {
        let _turn = self.turns.acquire().await;
        if may_be_there && object.read(&self.to).await.is_ok() {
            return Ok(());
        }
        match object.read(&self.from).await {
            Ok(body) if self.store_if_absent(&object.key, &body).await => {}
            Ok(body) => {
                self.mend(&object.key, &body, object.blocks.iter().map(|it| it.range())).await?
            }
            // Only compaction would look at it, and does without.
            Err(_) if object.blocks.is_empty() => {}
            Err(error) => return Err(error),
        }
        Ok(())
    }

    /// Returns whether the destination is known to have the object now. The PUT is conditional, so that
    /// a torn attempt cannot land late on top of a sound copy.
    async fn store_if_absent(&self, key: &str, body: &Bytes) -> bool {
        let is_stored = self.put(key, slice::from_ref(body), Put::IfAbsent).await;
        self.progress.update(|counts| {
            counts.objects_copied += 1;
            counts.bytes_copied += body.len() as u64;
        });
        is_stored
    }

    async fn put(&self, key: &str, body: &[Bytes], mode: Put) -> bool {
        match &self.liveness {
            Some(liveness) => {
                self.to.put_while(&**liveness, key, body, mode == Put::Overwrite).await
            }
            None => self.to.put(key, body, mode).await,
        }
    }

    /// Gives the copy the `checked` parts of the original, and the end that it lacks if it is torn. Its
    /// other bytes stay as they are, since other shards or backups may have checked them.
    async fn mend(
        &self,
        key: &str,
        original: &Bytes,
        checked: impl Iterator<Item = Range<u64>>,
    ) -> Result<(), ReadError> {
        let _mending = self.mending.lock().await;
        let copy = match fetch_twice(&self.to, key, original.len() as u64).await {
            Err(ReadError::Gone(_)) => Bytes::new(),
            copy => copy?,
        };
        let mut mended = [&copy[..], original.get(copy.len()..).unwrap_or_default()].concat();
        for part in checked.map(|part| part.start as usize..part.end as usize) {
            let cut_short = || ReadError::Damaged(format!("{key} is cut short"));
            let sound = original.get(part.clone()).ok_or_else(cut_short)?;
            mended[part].copy_from_slice(sound);
        }
        if mended != copy {
            self.put(key, &[mended.into()], Put::Overwrite).await;
        }
        Ok(())
    }
}

/// Fetches an object until it reads the same twice, since a bit may flip on the way.
async fn fetch_twice(bucket: &RetryingStore, key: &str, bytes: u64) -> Result<Bytes, ReadError> {
    let mut body = fetch(bucket, key, bytes).await?;
    for _ in 0..READS_BEFORE_DAMAGE {
        let again = fetch(bucket, key, bytes).await?;
        if std::mem::replace(&mut body, again) == body {
            return Ok(body);
        }
    }
    Err(ReadError::Unavailable(format!("{key} reads differently each time")))
}

async fn fetch(bucket: &RetryingStore, key: &str, bytes: u64) -> Result<Bytes, ReadError> {
    bucket.try_get(key, bytes, None).await?.ok_or_else(|| ReadError::Gone(key.to_owned()))
}
