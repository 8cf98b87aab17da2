//! Requests to a store that is slow, throttles or fails for a while must finish, and cheaply.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use freshet_core::cluster::{Ownership, Shard};
use freshet_core::stream::{Change, Entry};
use freshet_core::{BatchNo, HashRange, HashSeed, NodeEpoch, StreamEpoch, StreamId, StreamName};
use freshet_host::{Host, Instant, RealMachine};
use freshet_storage::lsm::checkpoint::Checkpoint;
use freshet_storage::lsm::compaction::{Compaction, SpillPolicy};
use freshet_storage::lsm::{
    BlockRef, CacheSizes, Manifest, Run, RunReader, Table, TableSizes, TableSource,
};
use freshet_storage::markers::ProgressMarker;
use freshet_storage::{
    EpochLiveness, ListedObject, ObjectIdAllocator, ObjectStoreBackend, Put, RetryingStore, Store,
    StoreError, StorePriority, Tag, Tagged,
};
use futures::future::BoxFuture;
use parking_lot::Mutex;

/// Every request takes `latency`, and fails with `error` if it ends before `down_until`.
struct Slow {
    objects: ObjectStoreBackend,
    host: Host,
    latency: Duration,
    down_until: Mutex<Instant>,
    error: Mutex<StoreError>,
    attempts: Mutex<u32>,
}

impl Slow {
    fn open(latency: Duration) -> (Arc<Self>, RetryingStore) {
        let host = Host::new(RealMachine::on_current_runtime());
        let (objects, (down_until, attempts)) =
            (ObjectStoreBackend::in_memory(), Default::default());
        let error = Mutex::new(StoreError::Failed("it is down".to_owned()));
        let store =
            Arc::new(Self { objects, host: host.clone(), latency, down_until, error, attempts });
        (store.clone(), RetryingStore::new(store, host))
    }

    async fn serve(&self) -> Result<&ObjectStoreBackend, StoreError> {
        *self.attempts.lock() += 1;
        self.host.sleep(self.latency).await;
        let is_up = self.host.now() >= *self.down_until.lock();
        is_up.then_some(&self.objects).ok_or_else(|| self.error.lock().clone())
    }
}

#[async_trait]
impl Store for Slow {
    async fn put(&self, key: &str, body: Vec<Bytes>, mode: Put) -> Result<Tag, StoreError> {
        self.serve().await?.put(key, body, mode).await
    }

    async fn get_tagged(&self, key: &str, range: Option<Range<u64>>) -> Result<Tagged, StoreError> {
        self.serve().await?.get_tagged(key, range).await
    }

    async fn list(&self, folder: &str, keys: Range<&str>) -> Result<Vec<ListedObject>, StoreError> {
        self.serve().await?.list(folder, keys).await
    }

    async fn delete(&self, keys: &[String]) -> Result<(), StoreError> {
        self.serve().await?.delete(keys).await
    }
}

struct LiveEpoch;

impl EpochLiveness for LiveEpoch {
    fn confirm(&self) -> BoxFuture<'_, ()> {
        Box::pin(async {})
    }
}

/// A checkpoint of one row, by the first object IDs of node 2.
async fn write_table(bucket: &RetryingStore) -> Table {
    let (seed, sizes) = (HashSeed(1), TableSizes::default());
    let shards = &[Shard::new(HashRange::ALL, StreamEpoch(1), Ownership::Free)];
    let name = StreamName::new("s").unwrap();
    let change = Change::Trim { before: Default::default(), at: Default::default() };
    let batch = vec![Entry::new(name, StreamId::default(), change)];
    let lease = ObjectIdAllocator::new(NodeEpoch(2), 0, Some(Arc::new(LiveEpoch))).lease();
    let checkpoint =
        Checkpoint { seed, sizes, stream_object_bytes: usize::MAX, shards, end: BatchNo(1) };
    checkpoint.write(bucket, &lease, vec![batch]).await.unwrap().remove(0).table
}

fn run_reader(bucket: &RetryingStore, bytes: usize) -> Arc<RunReader> {
    let [index_bytes, block_bytes, fresh_bytes, reading_bytes, window_bytes] = [bytes; 5];
    let sizes = CacheSizes { index_bytes, block_bytes, fresh_bytes, reading_bytes, window_bytes };
    Arc::new(RunReader::new(bucket.clone(), sizes))
}

fn seconds(count: u64) -> Duration {
    Duration::from_secs(count)
}

#[tokio::test(start_paused = true)]
async fn a_slow_listing_takes_no_longer_than_the_store_does_and_is_no_sign_of_a_stall() {
    let (store, bucket) = Slow::open(seconds(30));
    let stalled_midway = async {
        store.host.sleep(seconds(15)).await;
        bucket.stalled()
    };
    let listing = store.host.timeout(seconds(31), ProgressMarker::list(&bucket));
    assert_eq!(futures::join!(listing, stalled_midway), (Some(Vec::new()), Duration::ZERO));
}

#[tokio::test(start_paused = true)]
async fn a_slow_bulk_delete_is_sent_once_and_finishes() {
    let (store, bucket) = Slow::open(seconds(6));
    let deleted = store.host.timeout(seconds(7), bucket.delete(&["runs/1.1".to_owned()])).await;
    assert_eq!((deleted, *store.attempts.lock()), (Some(()), 1));
}

#[tokio::test(start_paused = true)]
async fn a_store_that_is_down_gets_few_attempts_and_is_used_again_at_once() {
    let (store, bucket) = Slow::open(Duration::from_millis(10));
    *store.down_until.lock() = store.host.now() + seconds(20);
    let keys = ["runs/1.1".to_owned()];
    let deletes = futures::future::join_all((0..100).map(|_| bucket.delete(&keys)));
    assert!(store.host.timeout(seconds(22), deletes).await.is_some());
    assert!(*store.attempts.lock() < 1000, "{} attempts", store.attempts.lock());
}

#[tokio::test(start_paused = true)]
async fn a_compaction_outlasts_a_store_that_fails_for_half_a_minute() {
    let (store, bucket) = Slow::open(Duration::from_millis(10));
    let (seed, sizes, range) = (HashSeed(1), TableSizes::default(), HashRange::ALL);
    let table = write_table(&bucket).await;
    let lease = ObjectIdAllocator::new(NodeEpoch(1), 0, Some(Arc::new(LiveEpoch))).lease();

    *store.down_until.lock() = store.host.now() + seconds(30);
    let compaction = Compaction {
        run_reader: run_reader(&bucket, 1 << 20),
        lease,
        seed,
        sizes,
        spill: SpillPolicy::by_size(usize::MAX),
        range,
        inputs: vec![Run::new(vec![table])],
        tombstone_retention: None,
        tombstone_grace: Default::default(),
        keys_expired_before: Default::default(),
        from_oldest: false,
    };
    assert_eq!(compaction.run().await.map(|output| output.tables.len()), Ok(1));
}

#[tokio::test(start_paused = true)]
async fn neither_a_recovery_nor_a_cold_stream_queues_behind_a_new_owners_large_indexes() {
    let (store, bucket) = Slow::open(Duration::from_millis(100));
    let table = write_table(&bucket).await;
    let large = |offset| {
        let index = BlockRef { stored_bytes: 1 << 20, ..table.index };
        Run::new(vec![Table { offset, index, source: TableSource::Compaction, ..table.clone() }])
    };
    let manifests =
        [Manifest { range: HashRange::ALL, runs: (0..200).map(large).collect() }.into()];
    let run_reader = run_reader(&bucket, 1 << 30);
    let read_beside = async |priority| {
        store.host.sleep(Duration::from_millis(10)).await;
        let bucket = bucket.with_priority(priority);
        let read = bucket.try_get("absent", 1, None);
        assert_eq!(store.host.timeout(Duration::from_millis(150), read).await, Some(Ok(None)));
    };
    let (recovery, load) = (read_beside(StorePriority::Recovery), read_beside(StorePriority::Load));
    futures::join!(run_reader.load_older_filters(&manifests), recovery, load);
}

#[tokio::test(start_paused = true)]
async fn a_store_that_throttles_is_neither_stalled_nor_fit_for_a_recovery() {
    let (store, bucket) = Slow::open(Duration::from_millis(10));
    *store.down_until.lock() = store.host.now() + seconds(20);
    *store.error.lock() = StoreError::Throttled("slow down".to_owned());
    assert_eq!((bucket.probe().await, bucket.stalled()), (false, Duration::ZERO));
}
