//! A store's address leads to two buckets at once, and the pages of one listing come from both.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use freshet_host::Host;
use freshet_rig::{Rig, append, create, name, read_all};
use freshet_storage::{
    ListedObject, ListedPage, ObjectStoreBackend, Put, Store, StoreError, Tag, Tagged, keys,
};

/// Once it is split, new runs go to the other bucket, and so does the page that is asked for next after the last
/// key of the cluster's own. Each page has at most `page_keys` keys.
struct TwoBuckets {
    host: Host,
    own: Arc<dyn Store>,
    other: ObjectStoreBackend,
    is_split: AtomicBool,
    page_keys: usize,
    /// Whether the last page has ended the own bucket's keys.
    is_others_turn: AtomicBool,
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

    async fn list_one_page(&self, folder: &str, after: &str) -> Result<ListedPage, StoreError> {
        let is_astray = self.is_others_turn.swap(false, Relaxed);
        let bucket: &dyn Store = if is_astray { &self.other } else { &*self.own };
        self.host.sleep(Duration::from_millis(1)).await;
        let listed = bucket.list(folder, after..keys::END).await?;
        let keys = Vec::from_iter(listed.iter().take(self.page_keys).map(|it| it.key.clone()));
        let has_ended = keys.len() == listed.len();
        // A store may say that there is more although there is not.
        let goes_astray =
            has_ended && !keys.is_empty() && !is_astray && self.is_split.load(Relaxed);
        self.is_others_turn.fetch_or(goes_astray, Relaxed);
        Ok(ListedPage { keys, is_last: has_ended && !goes_astray })
    }

    async fn delete(&self, keys: &[String]) -> Result<(), StoreError> {
        self.own.delete(keys).await
    }
}

fn two_buckets(rig: &Rig, page_keys: usize) -> Arc<TwoBuckets> {
    let (own, other) = (rig.store.clone(), ObjectStoreBackend::in_memory());
    let (is_split, is_others_turn) = Default::default();
    Arc::new(TwoBuckets { host: rig.host.clone(), own, other, is_split, page_keys, is_others_turn })
}

#[tokio::test(start_paused = true)]
async fn no_stray_checkpoint_is_committed_though_a_later_page_of_a_listing_shows_it() {
    for page_keys in [1, 1000] {
        let rig = Rig::new();
        let store = two_buckets(&rig, page_keys);
        let node = rig.try_start_with(store.clone(), rig.database.clone()).await.unwrap();
        create(&node, &name(0)).await;
        rig.until_trimmed().await;
        store.is_split.store(true, Relaxed);
        append(&node, &name(0), 0, "paid").await;
        rig.host.sleep(Duration::from_secs(20)).await;
        drop(node);
        assert_ne!(store.other.list(keys::RUNS, keys::RUNS..keys::END).await.unwrap(), []);
        let read = read_all(&rig.try_start().await.unwrap(), &name(0)).await;
        assert_eq!(read, Ok(vec!["paid".to_owned()]));
    }
}

#[tokio::test(start_paused = true)]
async fn checkpoints_are_committed_in_one_bucket_whose_pages_can_never_overlap() {
    let rig = Rig::new();
    let node = rig.try_start_with(two_buckets(&rig, 1), rig.database.clone()).await.unwrap();
    create(&node, &name(0)).await;
    let epoch = node.epoch();
    for counter in 0..3 {
        append(&node, &name(0), counter, "paid").await;
        rig.until_trimmed().await;
    }
    assert_eq!(node.epoch(), epoch);
}
