//! Reading a few streams as they are now, in the bucket of the cluster that served last.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use freshet_core::{Generation, HashRange, StreamName};
use freshet_meta::BucketClaim;
use parking_lot::Mutex;

use super::copier::ObjectCopier;
use super::cut::{ShardCutter, read_roots};
use super::error::BackupError;
use super::inherited::InheritedSettings;
use super::reader::BackupReader;
use super::rounds::BackupSource;
use super::shard::{EarlierCopies, ShardCopier};
use super::store::{Backup, BackupStore, SourceIdentity};
use super::succession::Succession;
use crate::{ListedObject, ListedPage, Put, Store, StoreError, Tag, Tagged, claim, keys, timing};

/// A running cluster may delete an object between the cut and its read.
const READ_ATTEMPTS: usize = 3;

/// The cluster that an operator says has served last: the one that was backed up, or a moved or restored successor.
pub(super) struct Original<'a> {
    source: &'a BackupSource,
    backup: &'a Backup,
    /// Whether a restore has made it, so that its logs may have parted from the backups'.
    pub is_restored: bool,
    pub succession: Succession,
}

impl<'a> Original<'a> {
    /// Fails if the `source` is of a cluster that is no relative of the `backup`'s, or is older than the backups.
    pub async fn open(
        source: &'a BackupSource,
        store: &BackupStore,
        backup: &'a Backup,
    ) -> Result<Self, BackupError> {
        let backed_up = store.read::<SourceIdentity>(keys::BACKUP_SOURCE).await?;
        let last_claim = store.read::<BucketClaim>(keys::BACKUP_CLAIM).await?;
        let bucket = &source.bucket;
        let refusal = |why: &str| BackupError::NoOriginal(why.to_owned());
        let identify = async {
            let first = claim::read(bucket, Generation(1)).await.ok_or("it holds no cluster")?;
            let is_restored = backed_up.is_some_and(|it| it.first_claim != first.claim);
            match last_claim {
                Some(last) if !is_restored && !claim::is_in(bucket, last).await => {
                    Err("it is an earlier copy")
                }
                _ => Ok(is_restored),
            }
        };
        let answer = bucket.host().timeout(timing::ORIGINAL_ANSWER_TIMEOUT, identify).await;
        let answer = answer.unwrap_or(Err("its store denies the reads, or does not answer"));
        let is_restored = answer.map_err(refusal)?;
        let roots = read_roots(bucket).await.map_err(as_refusal)?;
        if roots.latest_body().seed != backup.seed {
            return Err(refusal("it holds another cluster"));
        }
        let succession = Succession::read(store, Some(bucket)).await?;
        // Release 0.3.0 copies no notes into its backups. But each restore begins a later era than its original's.
        let is_earlier = roots.all().iter().all(|root| root.node.era() < backup.position.era());
        if is_restored && is_earlier && !succession.is_noted_in_backups {
            return Err(refusal("it is older than the cluster that was backed up"));
        }
        Ok(Self { source, backup, is_restored, succession })
    }

    /// Has `learn` read the streams with these `names` as they are now.
    pub async fn read<T, Learn: Future<Output = Result<T, BackupError>>>(
        &self,
        names: &[StreamName],
        learn: impl Fn(BackupReader) -> Learn,
    ) -> Result<T, BackupError> {
        let mut attempts = 1..READ_ATTEMPTS;
        loop {
            match async { learn(cut(self.source, self.backup, names).await?).await }.await {
                Err(_) if attempts.next().is_some() => {}
                learnt => return learnt.map_err(as_refusal),
            }
        }
    }

    pub async fn inherited_settings(&self) -> InheritedSettings {
        InheritedSettings::read(&self.source.bucket).await
    }

    /// The folders in log buckets in which it may have left records.
    pub async fn log_folders(&self) -> Result<BTreeSet<String>, BackupError> {
        let roots = read_roots(&self.source.bucket).await?;
        Ok(self.source.as_named_in(&roots).log_folders(&roots).await)
    }
}

fn as_refusal(error: BackupError) -> BackupError {
    match error {
        BackupError::TrimmedErasures | BackupError::Format(_) => error,
        error => BackupError::NoOriginal(error.to_string()),
    }
}

/// Cuts the shards with these `names`, as the next backup after `backup` would, but writes nothing. The reader is good
/// for no other names, and only until the cluster deletes an object that it needs.
async fn cut(
    original: &BackupSource,
    backup: &Backup,
    names: &[StreamName],
) -> Result<BackupReader, BackupError> {
    let (source, seed) = (&original.bucket, backup.seed);
    let roots = read_roots(source).await?;
    let (log_stores, runs) = original.as_named_in(&roots).find_wals(&roots).await?;
    let overlay = Overlay { below: source.without_retries(), written: Mutex::default() };
    let scratch = BackupStore::new(Arc::new(overlay), source.host().clone());
    let objects = ObjectCopier::open(source, &scratch.bucket, <_>::default()).await;
    let copier = ShardCopier::new(objects, seed, EarlierCopies::Trust);
    let cutter = ShardCutter::new(source.clone(), scratch.clone(), log_stores, runs, seed, copier);

    let is_wanted = |range: &HashRange| names.iter().any(|name| range.contains(seed.hash(name)));
    let ranges = roots.all().iter().map(|root| root.range).filter(is_wanted).collect();
    let cuts = cutter.cut(ranges, &mut Vec::new()).await?;
    let mut shards = Vec::from_iter(cuts.into_iter().map(|cut| cut.shard));
    shards.sort_by_key(|shard| shard.range.start);
    Ok(BackupReader::new(&scratch, &Backup { shards, ..backup.clone() }))
}

/// A store whose writes stay in memory, and show in reads but not in listings.
struct Overlay {
    below: Arc<dyn Store>,
    written: Mutex<BTreeMap<String, Bytes>>,
}

#[async_trait]
impl Store for Overlay {
    async fn put(&self, key: &str, body: Vec<Bytes>, _: Put) -> Result<Tag, StoreError> {
        self.written.lock().insert(key.to_owned(), body.concat().into());
        Ok(Tag::new(key))
    }

    async fn get_tagged(&self, key: &str, range: Option<Range<u64>>) -> Result<Tagged, StoreError> {
        let Some(body) = self.written.lock().get(key).cloned() else {
            return self.below.get_tagged(key, range).await;
        };
        let Range { start, end } = range.unwrap_or(0..u64::MAX);
        let size = body.len() as u64;
        let within = |offset: u64| offset.min(size) as usize;
        Ok(Tagged { body: body.slice(within(start)..within(end)), size, tag: Tag::new(key) })
    }

    async fn list(&self, folder: &str, keys: Range<&str>) -> Result<Vec<ListedObject>, StoreError> {
        self.below.list(folder, keys).await
    }

    async fn list_first(
        &self,
        folder: &str,
        keys: Range<&str>,
        limit: usize,
    ) -> Result<Vec<ListedObject>, StoreError> {
        self.below.list_first(folder, keys, limit).await
    }

    async fn list_one_page(&self, folder: &str, after: &str) -> Result<ListedPage, StoreError> {
        self.below.list_one_page(folder, after).await
    }

    async fn delete(&self, keys: &[String]) -> Result<(), StoreError> {
        self.written.lock().retain(|key, _| !keys.contains(key));
        Ok(())
    }
}
