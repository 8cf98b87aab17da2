//! A store's address leads to two buckets at once, and the pages of one listing come from both.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use freshet_storage::{
    ListedObject, ObjectStoreBackend, Put, Store, StoreError, Tag, Tagged, keys,
};

use crate::rig::{Rig, append, create, name, read_all};

/// Once it is split, new runs go to the other bucket, and so does the second page of each listing.
struct TwoBuckets {
    own: Arc<dyn Store>,
    other: ObjectStoreBackend,
    is_split: AtomicBool,
}

#[async_trait]
impl Store for TwoBuckets {
    async fn put(&self, key: &str, body: Vec<Bytes>, mode: Put) -> Result<Tag, StoreError> {
        match self.is_split.load(Relaxed) && key.starts_with(keys::RUNS) {
            true => self.other.put(key, body, mode).await,
            false => self.own.put(key, body, mode).await,
        }
    }

    async fn get_tagged(&self, key: &str, range: Option<Range<u64>>) -> Result<Tagged, StoreError> {
        self.other.get_tagged(key, range.clone()).await.or(self.own.get_tagged(key, range).await)
    }

    async fn list(&self, folder: &str, keys: Range<&str>) -> Result<Vec<ListedObject>, StoreError> {
        let first_page = self.own.list(folder, keys.clone()).await?;
        let after = first_page.last().map_or(keys.start, |last| &last.key);
        let second_page = self.other.list(folder, after..keys.end).await?;
        Ok([first_page, second_page].concat())
    }

    async fn delete(&self, keys: &[String]) -> Result<(), StoreError> {
        self.own.delete(keys).await
    }
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "bug 359")]
async fn no_stray_checkpoint_is_committed_though_a_later_page_of_a_listing_shows_it() {
    let rig = Rig::new();
    let (own, other) = (rig.store.clone(), ObjectStoreBackend::in_memory());
    let store = Arc::new(TwoBuckets { own, other, is_split: false.into() });
    let node = rig.try_start_with(store.clone(), rig.database.clone()).await.unwrap();
    create(&node, &name(0)).await;
    rig.until_trimmed().await;
    store.is_split.store(true, Relaxed);
    append(&node, &name(0), 0, "paid").await;
    rig.host.sleep(Duration::from_secs(20)).await;
    drop(node);
    let read = read_all(&rig.try_start().await.unwrap(), &name(0)).await;
    assert_eq!(read, Ok(vec!["paid".to_owned()]), "bug 359");
}
