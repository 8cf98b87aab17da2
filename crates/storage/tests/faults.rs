//! Odd answers from the store, and what must not be concluded from them.

use std::ops::Range;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use freshet_core::cluster::Fingerprint;
use freshet_core::{BatchNo, LogPosition, NodeEpoch};
use freshet_host::{Host, RealMachine};
use freshet_storage::keys::Log;
use freshet_storage::mark::{Manifests, Mark};
use freshet_storage::wal::{Inquest, Landing, Window, encode_batch, write_slot};
use freshet_storage::{Bucket, Cloud, Listed, Put, Store, StoreError};
use parking_lot::Mutex;

const LOG: Log = Log { node: NodeEpoch(2), window: 4 };
const MARK: Mark = Mark {
    cluster: 1,
    node: NodeEpoch(2),
    commits: 3,
    position: LogPosition(4),
    fingerprint: Fingerprint(5),
};

/// A store whose writes are first put to `.1`, which may change or refuse them.
struct Quirky<F>(Cloud, F);

#[async_trait]
impl<F: Fn(Put) -> Result<Put, StoreError> + Send + Sync + 'static> Store for Quirky<F> {
    async fn put(&self, key: &str, body: Vec<Bytes>, mode: Put) -> Result<(), StoreError> {
        self.0.put(key, body, self.1(mode)?).await
    }

    async fn get(&self, key: &str, range: Option<Range<u64>>) -> Result<Bytes, StoreError> {
        self.0.get(key, range).await
    }

    async fn list(&self, folder: &str, keys: Range<&str>) -> Result<Vec<Listed>, StoreError> {
        self.0.list(folder, keys).await
    }

    async fn delete(&self, keys: &[String]) -> Result<(), StoreError> {
        self.0.delete(keys).await
    }
}

fn bucket(quirk: impl Fn(Put) -> Result<Put, StoreError> + Send + Sync + 'static) -> Bucket {
    let store = Arc::new(Quirky(Cloud::in_memory(), quirk));
    Bucket::new(store, Host::new(RealMachine::on_current_runtime()))
}

#[tokio::test(start_paused = true)]
async fn a_mark_is_saved_although_its_first_write_meets_a_conflict() {
    let bucket = bucket_with_a_conflict();
    MARK.save(&bucket, &Manifests::default()).await;
    assert_eq!(Mark::list(&bucket).await, [MARK]);
}

#[tokio::test(start_paused = true)]
async fn a_store_that_ignores_conditions_is_found_out() {
    let bucket = bucket(|_| Ok(Put::Overwrite));
    MARK.save(&bucket, &Manifests::default()).await;
    assert!(!MARK.is_safe_from_overwriting(&bucket).await);
}

#[tokio::test]
async fn an_object_that_has_lost_its_end_reads_short_and_not_as_an_outage() {
    let store = Cloud::in_memory();
    store.put("runs/1.1", vec![Bytes::from("stump")], Put::Overwrite).await.unwrap();
    assert_eq!(store.get("runs/1.1", Some(3..9)).await, Ok(Bytes::from("mp")));
    assert_eq!(store.get("runs/1.1", Some(5..9)).await, Ok(Bytes::new()));
}

/// A bucket whose first write is told "already exists", although nothing does.
fn bucket_with_a_conflict() -> Bucket {
    let conflict = Mutex::new(Some(StoreError::Exists));
    bucket(move |mode| conflict.lock().take().map_or(Ok(mode), Err))
}

#[tokio::test(start_paused = true)]
async fn a_conflict_that_leaves_a_slot_free_is_no_landing() {
    let bucket = bucket_with_a_conflict();
    let object = Window::new(LOG, 0).cut(encode_batch(&[]), false);
    assert_eq!(write_slot(&bucket, LOG, &object).await, Landing::Landed);
    assert_eq!(Inquest::open(&bucket, LOG, BatchNo(0)).await.end(), BatchNo(1));
}

#[tokio::test(start_paused = true)]
async fn a_conflict_that_leaves_a_slot_free_is_no_fence() {
    let bucket = bucket_with_a_conflict();
    Inquest::open(&bucket, LOG, BatchNo(0)).await.fence(&bucket).await;
    let object = Window::new(LOG, 0).cut(encode_batch(&[]), false);
    assert_eq!(write_slot(&bucket, LOG, &object).await, Landing::Fenced);
}
