//! The rig's log buckets, which can go down, slow down and be emptied.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use freshet_host::{Host, RealMachine};
use freshet_storage::keys::{COOKIES, WalKeys};
use freshet_storage::wal::{StoreOpener, blank_body};
use freshet_storage::{ListedObject, ObjectStoreBackend, Put, Store, StoreError, Tag, Tagged};
use parking_lot::Mutex;

use crate::wal::{Harm, WalObject, blank_keys, wal_objects};

pub const ZONES: [&str; 3] = ["a", "b", "c"];

#[derive(Default)]
pub struct LogStores {
    /// By the URL of a cluster's folder, which is `{bucket}/{folder}`.
    folders: Arc<Mutex<BTreeMap<String, ObjectStoreBackend>>>,
    /// By bucket: how long each request takes. With an error, each fails.
    latencies: Mutex<BTreeMap<String, Result<Duration, StoreError>>>,
    deleted: Mutex<BTreeSet<String>>,
}

impl LogStores {
    pub fn opener(self: &Arc<Self>) -> StoreOpener {
        let stores = self.clone();
        Arc::new(move |url| Arc::new(Folder { stores: stores.clone(), url: url.to_owned() }))
    }

    /// The same buckets, by a way that has faults of its own.
    pub fn by_another_way(&self) -> Arc<Self> {
        Arc::new(Self { folders: self.folders.clone(), ..Self::default() })
    }

    pub fn take_down(&self, bucket: &str) {
        let error = StoreError::Failed("the zone is down".to_owned());
        self.latencies.lock().insert(bucket.to_owned(), Err(error));
    }

    /// Makes the bucket answer each request with 503, which a node cannot tell from throttling.
    pub fn make_unavailable(&self, bucket: &str) {
        let error = StoreError::Throttled("503 Service Unavailable".to_owned());
        self.latencies.lock().insert(bucket.to_owned(), Err(error));
    }

    pub fn bring_up(&self, bucket: &str, latency: Duration) {
        self.latencies.lock().insert(bucket.to_owned(), Ok(latency));
    }

    pub fn empty(&self, bucket: &str) {
        self.folders.lock().retain(|url, _| !url.starts_with(bucket));
    }

    /// Makes the addresses of these buckets lead to empty ones, and returns what puts them back.
    pub fn swap(&self, buckets: &[&str]) -> impl FnOnce() + use<'_> {
        let before = self.folders.lock().clone();
        buckets.iter().for_each(|bucket| self.empty(bucket));
        || *self.folders.lock() = before
    }

    /// Harms the bucket's last `count` WAL objects, which must have entries, and leaves its cookies.
    pub async fn harm_last(&self, bucket: &str, count: usize, harm: Harm) {
        let [folder] = &self.folders_of(bucket)[..] else { panic!("{bucket} is shared") };
        let objects = wal_objects(folder).await;
        for object in &objects[objects.len() - count..] {
            assert!(object.has_new_entries());
            object.harm(folder, harm).await;
        }
    }

    /// Deletes the bucket's WAL keys that no slot has used yet.
    pub async fn lose_blanks(&self, bucket: &str) {
        let [folder] = &self.folders_of(bucket)[..] else { panic!("{bucket} is shared") };
        let blanks = blank_keys(folder).await;
        assert!(!blanks.is_empty());
        folder.delete(&blanks).await.unwrap();
    }

    /// Empties the bucket. An attempt at each key's blank, which had been delayed, then lands.
    pub async fn empty_before_late_blanks(&self, bucket: &str) {
        self.lose_cookies(bucket).await;
        let [folder] = &self.folders_of(bucket)[..] else { panic!("{bucket} is shared") };
        for ListedObject { key, .. } in self.slots(bucket).await {
            let blank = blank_body(WalKeys::parse_key(&key).unwrap().0.node, 0);
            folder.put(&key, vec![blank], Put::Overwrite).await.unwrap();
        }
    }

    pub async fn wal_objects(&self, bucket: &str) -> Vec<WalObject> {
        let mut objects = Vec::new();
        for folder in self.folders_of(bucket) {
            objects.extend(wal_objects(&folder).await);
        }
        objects
    }

    pub fn folders_of(&self, bucket: &str) -> Vec<ObjectStoreBackend> {
        let folders = self.folders.lock();
        folders.iter().filter(|(url, _)| url.starts_with(bucket)).map(|it| it.1.clone()).collect()
    }

    /// Deletes the bucket's cookies, and leaves its WAL objects.
    pub async fn lose_cookies(&self, bucket: &str) {
        let cookies = Vec::from_iter(self.list(bucket, COOKIES).await.into_iter().map(|it| it.key));
        for folder in self.folders_of(bucket) {
            folder.delete(&cookies).await.unwrap();
        }
    }

    pub fn delete(&self, bucket: &str) {
        self.deleted.lock().insert(bucket.to_owned());
    }

    /// The WAL objects, blanks and fences in the bucket.
    pub async fn slots(&self, bucket: &str) -> Vec<ListedObject> {
        self.list(bucket, "log/").await
    }

    /// Empties the folder with this URL.
    pub fn empty_folder(&self, url: &str) {
        self.folders.lock().remove(url.trim_end_matches('/'));
    }

    pub async fn count_cookies(&self, bucket: &str) -> usize {
        self.list(bucket, COOKIES).await.len()
    }

    async fn list(&self, bucket: &str, prefix: &str) -> Vec<ListedObject> {
        let folders = self.folders.lock().clone();
        let mut listed = Vec::new();
        for (_, folder) in folders.iter().filter(|(url, _)| url.starts_with(bucket)) {
            listed.extend(folder.list(prefix, prefix.."~").await.unwrap());
        }
        listed
    }
}

struct Folder {
    stores: Arc<LogStores>,
    url: String,
}

impl Folder {
    async fn reach(&self) -> Result<ObjectStoreBackend, StoreError> {
        let (bucket, _) = self.url.split_once('/').unwrap();
        if self.stores.deleted.lock().contains(bucket) {
            return Err(StoreError::NoBucket("404 NoSuchBucket".to_owned()));
        }
        let latency = self.stores.latencies.lock().get(bucket).cloned();
        let latency = latency.unwrap_or(Ok(Duration::from_millis(5)))?;
        Host::new(RealMachine::on_current_runtime()).sleep(latency).await;
        let mut folders = self.stores.folders.lock();
        Ok(folders.entry(self.url.clone()).or_insert_with(ObjectStoreBackend::in_memory).clone())
    }
}

#[async_trait]
impl Store for Folder {
    async fn put(&self, key: &str, body: Vec<Bytes>, mode: Put) -> Result<Tag, StoreError> {
        self.reach().await?.put(key, body, mode).await
    }

    async fn get_tagged(&self, key: &str, range: Option<Range<u64>>) -> Result<Tagged, StoreError> {
        self.reach().await?.get_tagged(key, range).await
    }

    async fn list(&self, folder: &str, keys: Range<&str>) -> Result<Vec<ListedObject>, StoreError> {
        self.reach().await?.list(folder, keys).await
    }

    async fn delete(&self, keys: &[String]) -> Result<(), StoreError> {
        self.reach().await?.delete(keys).await
    }
}
