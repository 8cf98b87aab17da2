//! Reading a few streams as they are now, in the bucket of the cluster that was backed up.

use std::collections::BTreeMap;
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
use super::reader::BackupReader;
use super::rounds::BackupSource;
use super::shard::{EarlierCopies, ShardCopier};
use super::store::{Backup, BackupStore, SourceIdentity};
use crate::{ListedObject, ListedPage, Put, Store, StoreError, Tag, Tagged, claim, keys, timing};

/// Fails unless `original` is the bucket of the cluster whose backups are in `store`, and is no older than those.
pub async fn check_original(
    original: &BackupSource,
    store: &BackupStore,
) -> Result<(), BackupError> {
    let source = store.read::<SourceIdentity>(keys::BACKUP_SOURCE).await?;
    let last_claim = store.read::<BucketClaim>(keys::BACKUP_CLAIM).await?;
    let bucket = &original.bucket;
    let find_fault = async {
        let Some(first) = claim::read(bucket, Generation(1)).await else {
            return Some("it holds no cluster");
        };
        match last_claim {
            _ if source.is_some_and(|it| it.first_claim != first.claim) => {
                Some("it holds another cluster")
            }
            Some(last) if !claim::is_in(bucket, last).await => Some("it is an earlier copy"),
            _ => None,
        }
    };
    let fault = bucket.host().timeout(timing::ORIGINAL_ANSWER_TIMEOUT, find_fault).await;
    let fault = fault.unwrap_or(Some("its store denies the reads, or does not answer"));
    fault.map_or(Ok(()), |why| Err(BackupError::NoOriginal(why.to_owned())))
}

/// Cuts the shards with these `names`, as the next backup after `backup` would, but writes nothing. The reader is good
/// for no other names, and only until the cluster deletes an object that it needs.
pub(super) async fn cut(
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
