//! Counts the requests that a store charges for: every attempt, whatever becomes of it.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use async_trait::async_trait;
use bytes::Bytes;
use freshet_core::Timestamp;
use freshet_core::cluster::BilledRequests;

use crate::{
    ListedObject, ListedPage, Put, Space, Store, StoreError, Tag, Tagged, VersionCursor,
    VersionSearch,
};

/// How many keys S3 lists for the price of one request.
const KEYS_PER_REQUEST: u64 = 1000;

pub(super) struct BilledStore {
    store: Arc<dyn Store>,
    puts_and_lists: AtomicU64,
    gets: AtomicU64,
}

impl BilledStore {
    pub fn new(store: Arc<dyn Store>) -> Self {
        Self { store, puts_and_lists: 0.into(), gets: 0.into() }
    }

    pub fn requests(&self) -> BilledRequests {
        BilledRequests {
            puts_and_lists: self.puts_and_lists.load(Relaxed),
            gets: self.gets.load(Relaxed),
        }
    }

    fn counting(&self, counter: &AtomicU64) -> &dyn Store {
        counter.fetch_add(1, Relaxed);
        &*self.store
    }
}

#[async_trait]
impl Store for BilledStore {
    async fn put(&self, key: &str, body: Vec<Bytes>, mode: Put) -> Result<Tag, StoreError> {
        self.counting(&self.puts_and_lists).put(key, body, mode).await
    }

    async fn get_tagged(&self, key: &str, range: Option<Range<u64>>) -> Result<Tagged, StoreError> {
        self.counting(&self.gets).get_tagged(key, range).await
    }

    async fn list(&self, folder: &str, keys: Range<&str>) -> Result<Vec<ListedObject>, StoreError> {
        let listed = self.counting(&self.puts_and_lists).list(folder, keys).await?;
        let further_pages = (listed.len() as u64).saturating_sub(1) / KEYS_PER_REQUEST;
        self.puts_and_lists.fetch_add(further_pages, Relaxed);
        Ok(listed)
    }

    async fn list_first(
        &self,
        folder: &str,
        keys: Range<&str>,
        limit: usize,
    ) -> Result<Vec<ListedObject>, StoreError> {
        self.counting(&self.puts_and_lists).list_first(folder, keys, limit).await
    }

    async fn list_one_page(&self, folder: &str, after: &str) -> Result<ListedPage, StoreError> {
        self.counting(&self.puts_and_lists).list_one_page(folder, after).await
    }

    async fn find_old_version(
        &self,
        folder: &str,
        from: VersionCursor,
    ) -> Result<VersionSearch, StoreError> {
        self.counting(&self.puts_and_lists).find_old_version(folder, from).await
    }

    async fn delete(&self, keys: &[String]) -> Result<(), StoreError> {
        self.store.delete(keys).await
    }

    async fn written_at(&self, key: &str) -> Result<Option<Timestamp>, StoreError> {
        self.counting(&self.gets).written_at(key).await
    }

    async fn date(&self, key: &str) -> Result<Option<Timestamp>, StoreError> {
        self.counting(&self.gets).date(key).await
    }

    async fn sync_deletions(&self) -> Result<(), StoreError> {
        self.store.sync_deletions().await
    }

    fn is_local(&self) -> bool {
        self.store.is_local()
    }

    fn space(&self) -> Space {
        self.store.space()
    }
}
