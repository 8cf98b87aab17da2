//! Opening log buckets, whose URLs a process learns from `--log-store` and from other nodes' epochs.

use std::ops::Range;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use freshet_metrics::Metered;
use freshet_storage::wal::StoreOpener;
use freshet_storage::{
    ListedObject, ListedPage, ObjectStoreBackend, Put, Store, StoreError, Tag, Tagged,
    VersionCursor, VersionSearch,
};
use tokio::sync::OnceCell;

use crate::{stall, store};

pub fn opener() -> StoreOpener {
    Arc::new(|url| Arc::new(Metered(LazyBucket { url: url.to_owned(), backend: OnceCell::new() })))
}

/// The same for a one-off command, which [gives up](stall) on stores that keep failing.
pub fn opener_for_command() -> StoreOpener {
    let open = opener();
    Arc::new(move |url| stall::watch(open(url)))
}

/// What to tell the operator of a copied or restored cluster, if its original has `folders` in log buckets.
pub fn advice_on_old_folders(folders: impl IntoIterator<Item = String>) -> Option<String> {
    let folders = folders.into_iter().reduce(|all, folder| format!("{all} {folder}"))?;
    Some(format!(
        "The original's log buckets may still have records, and this cluster confirms no purge while they do. \
         If the original goes on, or those buckets are gone, delete old-logs/ in this cluster's bucket. \
         Otherwise delete these folders with the original's bucket: {folders}"
    ))
}

/// A bucket that is opened by its first request, and whose connections run on that request's runtime.
struct LazyBucket {
    url: String,
    backend: OnceCell<ObjectStoreBackend>,
}

impl LazyBucket {
    async fn backend(&self) -> Result<&ObjectStoreBackend, StoreError> {
        let opened = self.backend.get_or_try_init(|| store::open_bucket(&self.url)).await;
        opened.map_err(|error| StoreError::Failed(format!("cannot open {}: {error:#}", self.url)))
    }
}

#[async_trait]
impl Store for LazyBucket {
    async fn put(&self, key: &str, body: Vec<Bytes>, mode: Put) -> Result<Tag, StoreError> {
        self.backend().await?.put(key, body, mode).await
    }

    async fn get_tagged(&self, key: &str, range: Option<Range<u64>>) -> Result<Tagged, StoreError> {
        self.backend().await?.get_tagged(key, range).await
    }

    async fn list(&self, folder: &str, keys: Range<&str>) -> Result<Vec<ListedObject>, StoreError> {
        self.backend().await?.list(folder, keys).await
    }

    async fn list_one_page(&self, folder: &str, after: &str) -> Result<ListedPage, StoreError> {
        self.backend().await?.list_one_page(folder, after).await
    }

    async fn find_old_version(
        &self,
        folder: &str,
        from: VersionCursor,
    ) -> Result<VersionSearch, StoreError> {
        self.backend().await?.find_old_version(folder, from).await
    }

    async fn delete(&self, keys: &[String]) -> Result<(), StoreError> {
        self.backend().await?.delete(keys).await
    }
}
