//! Odd answers from the store, and what must not be concluded from them.

mod writer;

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use freshet_core::cluster::Fingerprint;
use freshet_core::timing::STORE_STALL_TIMEOUT;
use freshet_core::{BatchNo, Generation, LogPosition, NodeEpoch};
use freshet_host::{Host, Instant, RealMachine};
use freshet_storage::markers::{MarkerBody, ProgressMarker};
use freshet_storage::wal::{
    Landing, ReadPurpose, RecoveryBudget, WalBuckets, WalReader, encode_batch,
};
use freshet_storage::{
    ListedObject, ObjectStoreBackend, Put, RetryingStore, Store, StoreError, Tag, Tagged,
};
use parking_lot::Mutex;
use writer::{LOG, SHAPE, SteppedWriter};

const MARKER: ProgressMarker = ProgressMarker {
    generation: Generation(1),
    node: NodeEpoch(2),
    serial: 1,
    shards: 0,
    commits: 3,
    position: LogPosition(4),
    fingerprint: Fingerprint(5),
};

/// A store whose writes are first put to `quirk`, which may change or refuse them. It takes a request
/// at each `pace`, and spends that time on it even if the caller has given up.
struct Quirky<F> {
    cloud: ObjectStoreBackend,
    host: Host,
    quirk: F,
    pace: Duration,
    busy_until: Mutex<Instant>,
}

impl<F> Quirky<F> {
    async fn turn(&self) -> &ObjectStoreBackend {
        let served = {
            let mut last = self.busy_until.lock();
            *last = self.host.now().max(*last) + self.pace;
            *last
        };
        self.host.sleep(served - self.host.now()).await;
        &self.cloud
    }
}

#[async_trait]
impl<F: Fn(Put) -> Result<Put, StoreError> + Send + Sync + 'static> Store for Quirky<F> {
    async fn put(&self, key: &str, body: Vec<Bytes>, mode: Put) -> Result<Tag, StoreError> {
        self.turn().await.put(key, body, (self.quirk)(mode)?).await
    }

    async fn get_tagged(&self, key: &str, range: Option<Range<u64>>) -> Result<Tagged, StoreError> {
        self.turn().await.get_tagged(key, range).await
    }

    async fn list(&self, folder: &str, keys: Range<&str>) -> Result<Vec<ListedObject>, StoreError> {
        self.turn().await.list(folder, keys).await
    }

    async fn delete(&self, keys: &[String]) -> Result<(), StoreError> {
        self.turn().await.delete(keys).await
    }
}

fn bucket(quirk: impl Fn(Put) -> Result<Put, StoreError> + Send + Sync + 'static) -> RetryingStore {
    let (cloud, host) =
        (ObjectStoreBackend::in_memory(), Host::new(RealMachine::on_current_runtime()));
    let (pace, busy_until) = (Duration::from_millis(2), Mutex::default());
    RetryingStore::new(
        Arc::new(Quirky { cloud, host: host.clone(), quirk, pace, busy_until }),
        host,
    )
}

#[tokio::test(start_paused = true)]
async fn a_marker_is_saved_although_its_first_write_meets_a_conflict() {
    let bucket = bucket_with_conflicts(1);
    MARKER.save(&bucket, &MarkerBody::default()).await;
    assert_eq!(ProgressMarker::list(&bucket).await, [MARKER]);
}

#[tokio::test(start_paused = true)]
async fn a_store_that_ignores_conditions_is_found_out() {
    assert!(bucket(Ok).honours_conditions(LOG.node).await);
    assert!(!bucket(|_| Ok(Put::Overwrite)).honours_conditions(LOG.node).await);
}

async fn writer(bucket: &RetryingStore) -> SteppedWriter {
    SteppedWriter::new(&WalBuckets::main(bucket), SHAPE, 0).await
}

/// Fences a log that has no entries, and says where it ends.
async fn seal(bucket: &RetryingStore, writer: &SteppedWriter) -> Result<BatchNo, String> {
    let (buckets, budget) = (WalBuckets::main(bucket), RecoveryBudget::new(1 << 20));
    let mut recovery = WalReader::open(&buckets, &budget, writer.known(), ReadPurpose::Seal).await;
    assert_eq!(recovery.next_range(usize::MAX).await, Ok(None));
    recovery.outcome().map_err(|gap| gap.reason)
}

/// A writer that has made its keys, and its bucket, which refuses the next writes although nothing has changed.
async fn writer_with_conflicts(count: usize) -> (RetryingStore, SteppedWriter) {
    let conflicts = Mutex::new(vec![StoreError::Exists; count]);
    let bucket = bucket(move |mode| match mode {
        Put::IfMatch(_) => conflicts.lock().pop().map_or(Ok(mode), Err),
        _ => Ok(mode),
    });
    let writer = writer(&bucket).await;
    (bucket, writer)
}

/// A bucket whose first writes are told "already exists", although nothing does.
fn bucket_with_conflicts(count: usize) -> RetryingStore {
    let conflicts = Mutex::new(vec![StoreError::Exists; count]);
    bucket(move |mode| conflicts.lock().pop().map_or(Ok(mode), Err))
}

#[tokio::test(start_paused = true)]
async fn a_conflict_that_leaves_a_slot_free_is_no_landing() {
    let (bucket, mut writer) = writer_with_conflicts(1).await;
    let object = writer.cut(encode_batch(&[]));
    assert_eq!(writer.write(&object).await, Landing::Landed);
    assert_eq!(seal(&bucket, &writer).await, Ok(BatchNo(1)));
}

#[tokio::test(start_paused = true)]
async fn a_conflict_that_leaves_a_slot_free_is_no_fence() {
    // Each fence is sent twice at once, and one that got through would hide a mistake in the other.
    let (bucket, mut writer) = writer_with_conflicts(2 * usize::from(LOG.window)).await;
    seal(&bucket, &writer).await.unwrap();
    let object = writer.cut(encode_batch(&[]));
    assert_eq!(writer.write(&object).await, Landing::Fenced);
}

/// A bucket that has been asked for far more than its store can do, for some seconds, and a writer
/// that had made its keys before.
async fn flooded_bucket() -> (RetryingStore, SteppedWriter) {
    let bucket = bucket(Ok);
    let writer = writer(&bucket).await;
    for _ in 0..3000 {
        let (host, bucket) = (bucket.host(), bucket.clone());
        host.detach(async move {
            loop {
                bucket.delete(&["runs/1.1".to_owned()]).await;
            }
        });
    }
    bucket.host().sleep(Duration::from_secs(5)).await;
    (bucket, writer)
}

#[tokio::test(start_paused = true)]
async fn a_recovery_does_not_queue_behind_a_flood_of_other_requests() {
    let (bucket, writer) = flooded_bucket().await;
    let recovery = async {
        ProgressMarker::list(&bucket).await;
        seal(&bucket, &writer).await.unwrap();
        MARKER.save(&bucket, &MarkerBody::default()).await;
    };
    assert_eq!(bucket.host().timeout(Duration::from_secs(10), recovery).await, Some(()));
}

#[tokio::test(start_paused = true)]
async fn a_flood_of_other_requests_soon_makes_way_for_the_log() {
    let (bucket, mut writer) = flooded_bucket().await;
    let object = writer.cut(encode_batch(&[]));
    let written = bucket.host().timeout(STORE_STALL_TIMEOUT, writer.write(&object)).await;
    assert_eq!(written, Some(Landing::Landed));
}

#[tokio::test(start_paused = true)]
async fn a_slot_that_holds_damaged_bytes_is_given_up() {
    let (store, host) =
        (ObjectStoreBackend::in_memory(), Host::new(RealMachine::on_current_runtime()));
    let mut writer = writer(&RetryingStore::new(Arc::new(store.clone()), host.clone())).await;
    let object = writer.cut(encode_batch(&[]));
    store.put(&LOG.key(object.cut.key), vec![vec![7; 4096].into()], Put::Overwrite).await.unwrap();
    let written = host.timeout(Duration::from_secs(10), writer.write(&object)).await;
    assert_eq!(written, Some(Landing::Spoiled));
}

#[tokio::test(start_paused = true)]
async fn no_attempt_to_save_a_marker_can_land_late_on_top_of_a_whole_one() {
    let unconditional = |mode| (mode == Put::IfAbsent).then_some(mode).ok_or(StoreError::Exists);
    let bucket = bucket(unconditional);
    let body = MarkerBody::default();
    let saved = MARKER.save(&bucket, &body);
    assert!(bucket.host().timeout(Duration::from_secs(60), saved).await.is_some());
}
