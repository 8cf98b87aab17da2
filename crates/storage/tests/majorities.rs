//! What a writer and a recovery make of a WAL in three buckets, when they reach different ones.

mod writer;

use std::collections::BTreeSet;
use std::ops::Range;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use freshet_core::cluster::{ClusterMap, LogBuckets};
use freshet_core::stream::{Change, Entry};
use freshet_core::{BatchNo, StreamId, StreamName, Timestamp};
use freshet_host::{Host, RealMachine};
use freshet_storage::wal::{
    KnownLog, Landing, LogStores, ReadPurpose, RecoveryBudget, SlotObject, WalBuckets, WalReader,
    WalShape, blank_body, encode_batch,
};
use freshet_storage::{
    ListedObject, ObjectStoreBackend, Put, RetryingStore, Store, StoreError, Tag, Tagged,
};
use futures::FutureExt;
use parking_lot::Mutex;
use writer::{LOG, SHAPE, SteppedWriter};

const PATIENCE: Duration = Duration::from_secs(60);

/// How long each bucket's requests take for one process.
type LatenciesMs = Arc<Mutex<[u64; 3]>>;

/// The bucket with this index, as one process reaches it.
struct Distant(ObjectStoreBackend, usize, LatenciesMs);

impl Distant {
    async fn reach(&self) -> &ObjectStoreBackend {
        let latency = Duration::from_millis(self.2.lock()[self.1]);
        host().sleep(latency).await;
        &self.0
    }
}

#[async_trait]
impl Store for Distant {
    async fn put(&self, key: &str, body: Vec<Bytes>, mode: Put) -> Result<Tag, StoreError> {
        self.reach().await.put(key, body, mode).await
    }

    async fn get_tagged(&self, key: &str, range: Option<Range<u64>>) -> Result<Tagged, StoreError> {
        self.reach().await.get_tagged(key, range).await
    }

    async fn list(&self, folder: &str, keys: Range<&str>) -> Result<Vec<ListedObject>, StoreError> {
        self.reach().await.list(folder, keys).await
    }

    async fn delete(&self, keys: &[String]) -> Result<(), StoreError> {
        self.reach().await.delete(keys).await
    }
}

fn host() -> Host {
    Host::new(RealMachine::on_current_runtime())
}

/// The latency of a bucket that cannot be reached.
const DOWN: u64 = 1 << 30;

struct Zones {
    buckets: [ObjectStoreBackend; 3],
    recorded: LogBuckets,
    writer: SteppedWriter,
    writer_latencies: LatenciesMs,
    known: KnownLog,
}

fn stores(buckets: &[ObjectStoreBackend; 3], latencies: &LatenciesMs) -> LogStores {
    let (buckets, latencies) = (buckets.clone(), latencies.clone());
    let open = move |url: &str| {
        let index: usize = url[..1].parse().unwrap();
        Arc::new(Distant(buckets[index].clone(), index, latencies.clone())) as _
    };
    let main = RetryingStore::new(Arc::new(ObjectStoreBackend::in_memory()), host());
    let log_stores = LogStores::new(&main, Arc::new(open));
    log_stores.set_folder("folder".to_owned());
    log_stores
}

impl Zones {
    async fn new() -> Self {
        let buckets = [(); 3].map(|()| ObjectStoreBackend::in_memory());
        let writer_latencies = Arc::new(Mutex::new([1; 3]));
        let stores = stores(&buckets, &writer_latencies);
        let urls = ["0", "1", "2"].map(str::to_owned);
        let recorded = stores.prepare(&urls, &ClusterMap::default()).await;
        let shape = WalShape { buckets: 3, ..SHAPE };
        let writer = SteppedWriter::new(&stores.buckets(&recorded), shape, 0).await;
        Self { buckets, recorded, known: writer.known(), writer, writer_latencies }
    }

    /// The buckets as a new process finds them.
    fn view(&self, latencies_ms: [u64; 3]) -> WalBuckets {
        stores(&self.buckets, &Arc::new(Mutex::new(latencies_ms))).buckets(&self.recorded)
    }

    fn key(&self, slot: BatchNo) -> String {
        LOG.key(self.known.rings.key(slot).unwrap())
    }

    /// An object whose one entry is about `bytes` long.
    fn cut(&mut self, bytes: usize) -> SlotObject {
        let random = |_| char::from(b'a' + (host().random() % 26) as u8);
        let name = StreamName::new(&String::from_iter((0..bytes).map(random))).unwrap();
        let entry = Entry::new(name, StreamId::default(), Change::Touch { at: Timestamp(0) });
        self.writer.cut(encode_batch(&[entry]))
    }

    /// `None` if the writer is still waiting.
    async fn write(&mut self, latencies_ms: [u64; 3], object: &SlotObject) -> Option<Landing> {
        *self.writer_latencies.lock() = latencies_ms;
        host().timeout(PATIENCE, self.writer.write(object)).await
    }

    async fn put(&self, bucket: usize, slot: BatchNo, bytes: Bytes) {
        self.buckets[bucket].put(&self.key(slot), vec![bytes], Put::Overwrite).await.unwrap();
    }

    async fn empty(&self, bucket: usize) {
        let listed = self.buckets[bucket].list("", "".."~").await.unwrap();
        self.buckets[bucket]
            .delete(&Vec::from_iter(listed.into_iter().map(|it| it.key)))
            .await
            .unwrap();
    }

    /// The end of the log, `Some(None)` for a gap, or `None` if the recovery is still waiting.
    async fn seal(&self, latencies_ms: [u64; 3], budget_bytes: usize) -> Option<Option<u64>> {
        let budget = RecoveryBudget::new(budget_bytes);
        let recover = async {
            let mut recovery = WalReader::open(
                &self.view(latencies_ms),
                &budget,
                self.known.clone(),
                ReadPurpose::Seal,
            )
            .await;
            recovery.skip_to_end().await.unwrap();
            recovery.outcome().ok().map(|end| end.0)
        };
        host().timeout(PATIENCE, recover).await
    }
}

const ROOMY: usize = 64 << 20;

#[tokio::test(start_paused = true)]
async fn an_object_lands_in_two_buckets_and_not_in_one() {
    let mut zones = Zones::new().await;
    let object = zones.cut(1);
    assert_eq!(zones.write([1, DOWN, DOWN], &object).await, None);
    assert_eq!(zones.write([1, 1, DOWN], &object).await, Some(Landing::Landed));
}

#[tokio::test(start_paused = true)]
async fn a_recovery_needs_two_buckets_and_then_stops_a_writer_that_has_any_two() {
    let mut zones = Zones::new().await;
    assert_eq!(zones.seal([1, DOWN, DOWN], ROOMY).await, None);
    assert_eq!(zones.seal([1, 50, DOWN], ROOMY).await, Some(Some(0)));
    let object = zones.cut(1);
    assert_eq!(zones.write([DOWN, 50, 1], &object).await, Some(Landing::Fenced));
}

#[tokio::test(start_paused = true)]
async fn a_batch_is_recovered_from_one_copy_however_late_that_comes() {
    let mut zones = Zones::new().await;
    let object = zones.cut(1);
    assert_eq!(zones.write([1, 1, DOWN], &object).await, Some(Landing::Landed));
    assert_eq!(zones.seal([DOWN, 900, 1], ROOMY).await, Some(Some(1)));
}

#[tokio::test(start_paused = true)]
async fn the_silence_of_an_emptied_bucket_does_not_count() {
    let mut zones = Zones::new().await;
    let object = zones.cut(1);
    assert_eq!(zones.write([1, 1, DOWN], &object).await, Some(Landing::Landed));
    zones.empty(0).await;
    assert_eq!(zones.seal([1, DOWN, 1], ROOMY).await, None);
    assert_eq!(zones.seal([1, 900, 1], ROOMY).await, Some(Some(1)));
}

#[tokio::test(start_paused = true)]
async fn a_bucket_that_has_lost_its_fences_lets_no_sealed_writer_land() {
    let mut zones = Zones::new().await;
    assert_eq!(zones.seal([1, 1, DOWN], ROOMY).await, Some(Some(0)));
    zones.empty(0).await;
    let object = zones.cut(1);
    assert_eq!(zones.write([1, DOWN, 1], &object).await, None);
}

#[tokio::test(start_paused = true)]
async fn a_damaged_copy_is_passed_over_for_a_sound_one() {
    let mut zones = Zones::new().await;
    let object = zones.cut(1);
    zones.put(0, object.cut.slot, vec![7; object.bytes()].into()).await;
    zones.put(1, object.cut.slot, object.to_bytes()).await;
    assert_eq!(zones.seal([1, DOWN, 1], ROOMY).await, Some(None));
    assert_eq!(zones.seal([1, 100, 1], ROOMY).await, Some(Some(1)));
}

#[tokio::test(start_paused = true)]
async fn a_large_torn_upload_in_one_bucket_is_no_fence() {
    let mut zones = Zones::new().await;
    let object = zones.cut(200);
    zones.put(0, object.cut.slot, object.to_bytes().slice(..150)).await;
    assert_eq!(zones.seal([1, 20, 20], 0).await, Some(Some(0)));
    assert_eq!(zones.write([DOWN, 1, 1], &object).await, Some(Landing::Fenced));
}

#[tokio::test(start_paused = true)]
async fn recoveries_may_differ_on_an_unacknowledged_batch_and_a_reader_finds_its_one_copy() {
    let mut zones = Zones::new().await;
    let object = zones.cut(1);
    zones.put(0, object.cut.slot, object.to_bytes()).await;
    let ends = [zones.seal([DOWN, 1, 1], ROOMY).await, zones.seal([1, 20, DOWN], ROOMY).await];
    assert_eq!(ends, [Some(Some(0)), Some(Some(1))]);

    let mut found = BTreeSet::new();
    let take = |batch, entries: Option<_>| found.extend(entries.map(|_| batch));
    let budget = RecoveryBudget::new(ROOMY);
    let known = KnownLog { stated: BatchNo(1), ..zones.known.clone() };
    let purpose = ReadPurpose::Observe { limit: BatchNo(1) };
    let reader = WalReader::open(&zones.view([100, 1, 1]), &budget, known, purpose).await;
    reader.read_past_gaps(take).await;
    assert_eq!(found, [BatchNo(0)].into());
}

#[tokio::test(start_paused = true)]
async fn a_write_needs_no_turn_of_its_busy_caller_between_its_steps() {
    let mut zones = Zones::new().await;
    *zones.writer_latencies.lock() = [10, 10, DOWN];
    let object = zones.cut(10);
    let mut write = pin!(zones.writer.write(&object));
    assert_eq!(write.as_mut().now_or_never(), None);
    host().sleep(Duration::from_millis(100)).await;
    assert_eq!(write.now_or_never(), Some(Landing::Landed));
}

#[tokio::test(start_paused = true)]
async fn the_last_bucket_is_heard_though_the_others_have_taken_the_fence() {
    let mut zones = Zones::new().await;
    let object = zones.cut(1);
    assert_eq!(zones.write([1, 1, DOWN], &object).await, Some(Landing::Landed));
    zones.put(0, object.cut.slot, blank_body(LOG.node, 0)).await;
    assert_eq!(zones.seal([1, 900, 1], ROOMY).await, Some(Some(1)));
}

#[tokio::test(start_paused = true)]
async fn a_lost_key_is_no_vote() {
    let mut zones = Zones::new().await;
    let object = zones.cut(1);
    assert_eq!(zones.write([1, 1, DOWN], &object).await, Some(Landing::Landed));
    zones.buckets[0].delete(&[zones.key(object.cut.slot)]).await.unwrap();
    assert_eq!(zones.seal([1, DOWN, 1], ROOMY).await, Some(None));
    assert_eq!(zones.seal([1, 1, 1], ROOMY).await, Some(Some(1)));
}

#[tokio::test(start_paused = true)]
async fn a_bucket_that_is_not_known_to_have_had_its_keys_is_fenced_all_the_same() {
    let mut zones = Zones::new().await;
    zones.known.rings.ready[0] = BatchNo(0);
    let keys = Vec::from_iter((0..8).map(|slot| zones.key(BatchNo(slot))));
    zones.buckets[0].delete(&keys).await.unwrap();
    assert_eq!(zones.seal([1, DOWN, 1], ROOMY).await, Some(Some(0)));
    let object = zones.cut(1);
    assert_eq!(zones.write([1, 50, DOWN], &object).await, Some(Landing::Fenced));
}
