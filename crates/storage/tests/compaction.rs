//! What a compaction holds in memory, and what it leaves there.

#[path = "compaction/listings.rs"]
mod listings;
#[path = "compaction/whole_heads.rs"]
mod whole_heads;

use std::ops::Range;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex};

use async_trait::async_trait;
use bytes::Bytes;
use freshet_admission::Tenant;
use freshet_core::cluster::{Ownership, Shard};
use freshet_core::feed::Watermark;
use freshet_core::stream::{Change, Creation, Entry, Expiry, Settings, Write};
use freshet_core::{
    BatchNo, Bodies, HashRange, HashSeed, LogicalTime, NodeEpoch, Seq, Span, StreamEpoch, StreamId,
    StreamName, Timestamp,
};
use freshet_host::{Host, RealMachine};
use freshet_storage::lsm::checkpoint::{Checkpoint, LogPart};
use freshet_storage::lsm::compaction::{Compaction, CompactionOutput, DueScan, SpillPolicy};
use freshet_storage::lsm::{CacheSizes, Manifest, Part, RowKey, Run, RunReader, Table, TableSizes};
use freshet_storage::{
    ListedObject, ObjectIdAllocator, ObjectStoreBackend, Put, RetryingStore, Store, StoreError,
    Tag, Tagged, verify,
};
use futures::future::{join_all, try_join_all};

const SEED: HashSeed = HashSeed(1);
const STREAMS: u64 = 1000;
const RECORD_BYTES: usize = 1000;
const WINDOW_BYTES: usize = 10_000;
const SIZES: TableSizes = TableSizes {
    version: freshet_core::cluster::SupportedVersions::THIS_RELEASE.newest,
    directory_block_bytes: 1 << 10,
    record_block_bytes: 4 << 10,
    stream_block_bytes: 4 << 10,
    object_bytes: 16 << 20,
};
const CACHE_SIZES: CacheSizes = CacheSizes {
    index_bytes: 64 << 20,
    block_bytes: 64 << 20,
    fresh_bytes: 64 << 20,
    reading_bytes: 64 << 20,
    window_bytes: WINDOW_BYTES,
};

/// A store that knows how much of what it has answered is still in memory.
struct Watched {
    cloud: ObjectStoreBackend,
    held_bytes: Arc<AtomicUsize>,
    most_held_bytes: AtomicUsize,
    gets: AtomicUsize,
    /// A bit flips in every answer that is a whole window.
    garbles: AtomicBool,
}

struct Answer(Vec<u8>, Arc<AtomicUsize>);

impl AsRef<[u8]> for Answer {
    fn as_ref(&self) -> &[u8] {
        &self.0
    }
}

impl Drop for Answer {
    fn drop(&mut self) {
        self.1.fetch_sub(self.0.len(), Relaxed);
    }
}

#[async_trait]
impl Store for Watched {
    async fn put(&self, key: &str, body: Vec<Bytes>, mode: Put) -> Result<Tag, StoreError> {
        self.cloud.put(key, body, mode).await
    }

    async fn get_tagged(&self, key: &str, range: Option<Range<u64>>) -> Result<Tagged, StoreError> {
        self.gets.fetch_add(1, Relaxed);
        let found = self.cloud.get_tagged(key, range).await?;
        let mut bytes = found.body.to_vec();
        if self.garbles.load(Relaxed) && bytes.len() == WINDOW_BYTES {
            bytes[0] ^= 1;
        }
        let held_bytes = self.held_bytes.fetch_add(bytes.len(), Relaxed) + bytes.len();
        self.most_held_bytes.fetch_max(held_bytes, Relaxed);
        Ok(Tagged { body: Bytes::from_owner(Answer(bytes, self.held_bytes.clone())), ..found })
    }

    async fn list(&self, folder: &str, keys: Range<&str>) -> Result<Vec<ListedObject>, StoreError> {
        self.cloud.list(folder, keys).await
    }

    async fn delete(&self, keys: &[String]) -> Result<(), StoreError> {
        self.cloud.delete(keys).await
    }
}

fn name(stream: u64) -> StreamName {
    StreamName::new(&format!("s/{stream}")).unwrap()
}

/// Its record does not compress.
fn entry(stream: u64, record: u64) -> Entry {
    let noise = |at| SEED.hash(&name((stream * 2 + record) << 16 | at as u64)).0.to_le_bytes();
    let bodies = Bodies::one(&Vec::from_iter((0..RECORD_BYTES / 8).flat_map(noise))).unwrap();
    let birth = Creation {
        settings: Settings::default(),
        cleared: LogicalTime::default(),
        ancestry: Default::default(),
    };
    let write = Write {
        is_json: false,
        cohort: Default::default(),
        creation: (record == 0).then(|| birth.into()),
        span: Span { first: Seq(record), timestamp: Timestamp(0), bodies },
        stamp: None,
        overflow: false,
        writer_seq: None,
        close: false,
        call: StreamId::default(),
    };
    Entry::new(name(stream), StreamId::default(), Change::Write(write))
}

struct Fixture {
    store: Arc<Watched>,
    run_reader: Arc<RunReader>,
    object_ids: Arc<ObjectIdAllocator>,
    manifest: Manifest,
}

impl Fixture {
    /// Two checkpoints of a hundred windows each, of which nothing is cached.
    async fn new() -> Self {
        let mut shard = Self::empty();
        for record in 0..2 {
            shard.checkpoint((0..STREAMS).map(|stream| entry(stream, record)).collect()).await;
        }
        shard
    }

    fn empty() -> Self {
        let (cloud, (held_bytes, most_held_bytes, gets, garbles)) =
            (ObjectStoreBackend::in_memory(), Default::default());
        let store = Arc::new(Watched { cloud, held_bytes, most_held_bytes, gets, garbles });
        let bucket =
            RetryingStore::new(store.clone(), Host::new(RealMachine::on_current_runtime()));
        let run_reader = Arc::new(RunReader::new(bucket, CACHE_SIZES));
        let object_ids = ObjectIdAllocator::new(NodeEpoch(1), 0, None);
        let manifest = Manifest { range: HashRange::ALL, runs: Vec::new() };
        Self { store, run_reader, object_ids, manifest }
    }

    async fn checkpoint(&mut self, batch: Vec<Entry>) {
        self.checkpoint_part(batch).await;
    }

    async fn checkpoint_part(&mut self, batch: impl LogPart) {
        let checkpoint = Checkpoint {
            seed: SEED,
            sizes: SIZES,
            stream_object_bytes: usize::MAX,
            shards: &[Shard::new(HashRange::ALL, StreamEpoch(1), Ownership::Free)],
            end: BatchNo(self.manifest.runs.len() as u64),
        };
        let lease = self.object_ids.lease();
        let written =
            checkpoint.write(self.run_reader.bucket(), &lease, vec![batch]).await.unwrap();
        self.manifest.runs.push(Run::new(written.into_iter().map(|it| it.table).collect()));
    }

    async fn compact_all(&mut self) {
        self.compact_all_with(SIZES, SpillPolicy::by_size(usize::MAX)).await;
    }

    async fn compact_all_with(
        &mut self,
        sizes: TableSizes,
        spill: SpillPolicy,
    ) -> CompactionOutput {
        let output = self.compaction(sizes, spill).run().await.unwrap();
        let inputs = self.manifest.runs.clone();
        self.manifest = self.manifest.with(&inputs, Run::new(output.tables.clone()));
        self.run_reader.forget(inputs.iter().flat_map(Run::tables), |_| false);
        output
    }

    fn compaction(&self, sizes: TableSizes, spill: SpillPolicy) -> Compaction {
        Compaction {
            run_reader: self.run_reader.clone(),
            lease: self.object_ids.lease(),
            seed: SEED,
            sizes,
            spill,
            range: HashRange::ALL,
            inputs: self.manifest.runs.clone(),
            tombstone_retention: None,
            tombstone_grace: Default::default(),
            keys_expired_before: Default::default(),
            from_oldest: true,
        }
    }

    async fn assert_whole(&self) {
        let found = verify::shard(&self.run_reader, SEED, &self.manifest).await.unwrap();
        assert_eq!((found.problems, found.records), (Vec::new(), 2 * STREAMS));
    }

    async fn load_heads(&self) {
        for name in (0..STREAMS).map(name) {
            let head = self
                .run_reader
                .head(Tenant::DEFAULT, &self.manifest, &name, SEED.hash(&name))
                .await
                .unwrap();
            assert_eq!(head.next, Seq(2));
        }
    }
}

#[tokio::test]
async fn a_feed_finds_an_annotation_whose_owner_had_a_slower_clock_than_the_last() {
    let mut shard = Fixture::empty();
    let change = Change::Annotate { annotations: Default::default(), at: Timestamp(100) };
    shard.checkpoint(vec![Entry::new(name(0), StreamId::default(), change)]).await;
    let has_changed_since =
        |epoch| shard.manifest.has_changed_since(Watermark { epoch, time: Timestamp(200) });
    assert!(has_changed_since(StreamEpoch(0)));
    assert!(!has_changed_since(StreamEpoch(1)));
}

#[tokio::test]
async fn a_compaction_holds_only_a_few_windows_of_each_input() {
    let mut shard = Fixture::new().await;
    shard.compact_all().await;
    assert!(shard.store.most_held_bytes.load(Relaxed) <= 2 * 8 * WINDOW_BYTES);
    shard.assert_whole().await;
}

#[tokio::test]
async fn a_block_that_arrives_damaged_in_its_window_is_read_again() {
    let mut shard = Fixture::new().await;
    shard.store.garbles.store(true, Relaxed);
    shard.compact_all().await;
    shard.assert_whole().await;
}

#[tokio::test]
async fn nothing_stays_cached_of_a_table_that_is_forgotten() {
    let shard = Fixture::new().await;
    shard.load_heads().await;
    let both = shard.run_reader.cached_bytes();
    shard.run_reader.forget(shard.manifest.runs[0].tables(), |_| false);
    assert!((both / 3..both * 2 / 3).contains(&shard.run_reader.cached_bytes()));
    shard.run_reader.forget(shard.manifest.runs[1].tables(), |_| false);
    assert_eq!(shard.run_reader.cached_bytes(), 0);
}

#[tokio::test]
async fn of_records_that_are_compacted_again_only_the_directory_stays_cached() {
    let mut shard = Fixture::new().await;
    shard.compact_all().await;
    let bytes: u64 = shard.manifest.tables().map(Table::bytes).sum();
    assert!(shard.run_reader.cached_bytes() > bytes);

    shard.compact_all().await;
    assert!(shard.run_reader.cached_bytes() < bytes / 10);
    shard
        .store
        .delete(&Vec::from_iter(shard.manifest.tables().map(Table::object_key)))
        .await
        .unwrap();
    shard.load_heads().await;
}

#[tokio::test]
async fn a_block_is_fetched_once_for_all_who_wait_even_if_the_cache_has_no_room_for_it() {
    let shard = Fixture::new().await;
    let [index_bytes, block_bytes, fresh_bytes, reading_bytes, window_bytes] = [1; 5];
    let sizes = CacheSizes { index_bytes, block_bytes, fresh_bytes, reading_bytes, window_bytes };
    let (run_reader, name) = (RunReader::new(shard.run_reader.bucket().clone(), sizes), name(7));
    let heads = (0..100)
        .map(|_| run_reader.head(Tenant::DEFAULT, &shard.manifest, &name, SEED.hash(&name)));
    try_join_all(heads).await.unwrap();
    // An index and a directory block from each of the two runs.
    assert_eq!(shard.store.gets.load(Relaxed), 4);
}

#[tokio::test(start_paused = true)]
async fn a_damaged_block_in_a_segment_fails_only_its_own_lookups() {
    let shard = Fixture::new().await;
    let table = shard.manifest.tables().next().unwrap();
    let mut object = shard.store.get(&table.object_key(), None).await.unwrap().to_vec();
    object[(table.offset + u64::from(table.directory)) as usize + 1000] ^= 1;
    shard.store.put(&table.object_key(), vec![object.into()], Put::Overwrite).await.unwrap();

    let failures = async |segment_bytes| {
        let run_reader = RunReader::new(shard.run_reader.bucket().clone(), CACHE_SIZES);
        let run_reader = run_reader.with_segments(segment_bytes);
        let fails = async |name| {
            let head = run_reader.head(Tenant::DEFAULT, &shard.manifest, &name, SEED.hash(&name));
            let head = head.await.map(|head| assert_eq!(head.next, Seq(2)));
            head.inspect_err(|error| assert!(error.is_damage())).is_err()
        };
        shard.store.gets.store(0, Relaxed);
        (join_all((0..STREAMS).map(name).map(fails)).await, shard.store.gets.load(Relaxed))
    };
    let (block_by_block, gets) = failures(0).await;
    let (in_segments, fewer_gets) = failures(256 << 10).await;
    assert!((1..100).contains(&block_by_block.iter().filter(|&&fails| fails).count()));
    assert_eq!(in_segments, block_by_block);
    assert!(fewer_gets < gets / 2, "{fewer_gets} GETs against {gets}");
}

#[tokio::test]
async fn a_compaction_lists_no_more_retired_objects_than_a_table_would_hold() {
    let mut shard = Fixture::new().await;
    shard.compact_all_with(SIZES, SpillPolicy::by_size(0)).await;
    let change = Change::Delete { cleared: LogicalTime::default(), at: Timestamp(0) };
    let delete = |stream| Entry { change: change.clone(), ..entry(stream, 0) };
    shard.checkpoint((0..STREAMS).map(delete).collect()).await;

    let sizes = TableSizes { object_bytes: 10_000, ..SIZES };
    let output = shard.compact_all_with(sizes, SpillPolicy::by_size(0)).await;
    assert!(output.retired.concat().len() <= sizes.object_bytes && output.needs_sweep);
}

#[tokio::test]
async fn expired_streams_are_found_a_page_at_a_time() {
    let mut shard = Fixture::empty();
    let expired = |stream| {
        let mut entry = entry(stream, 0);
        let Change::Write(write) = &mut entry.change else { unreachable!() };
        write.creation.as_mut().unwrap().settings.expiry = Expiry::At(Timestamp(1));
        entry
    };
    shard.checkpoint((0..3000).map(expired).chain([entry(3000, 0)]).collect()).await;
    assert!(shard.compact_all_with(SIZES, SpillPolicy::by_size(usize::MAX)).await.has_due);

    let run = &shard.manifest.runs[0];
    let mut scan = DueScan::open(&shard.run_reader, SEED, HashRange::ALL, run).await.unwrap();
    let mut pages = Vec::new();
    while let Some(page) = scan.next_page().await.unwrap() {
        pages.push(page.expired.len());
    }
    assert_eq!(pages, [1024, 1024, 952]);
}

#[tokio::test]
async fn a_compactions_table_keeps_its_size_however_many_extents_one_stream_has() {
    let mut shard = Fixture::empty();
    shard.checkpoint((0..8000).map(|record| entry(0, record)).collect()).await;
    let sizes = TableSizes { object_bytes: 8 << 10, ..SIZES };
    let output = shard.compact_all_with(sizes, SpillPolicy::by_size(0)).await;
    let largest = output.tables.iter().map(Table::bytes).max().unwrap();
    assert!(largest <= 2 * sizes.object_bytes as u64, "a table has {largest} bytes");
}

#[tokio::test]
async fn a_salvage_loses_only_the_records_of_a_long_streams_lost_table() {
    let mut shard = Fixture::empty();
    shard.checkpoint((0..2000).map(|record| entry(0, record)).collect()).await;
    let sizes = TableSizes { object_bytes: 8 << 10, ..SIZES };
    let tables = shard.compact_all_with(sizes, SpillPolicy::by_size(0)).await.tables;
    let start_of = |table: &Table| match RowKey::parse(&table.first_name).unwrap().part {
        Part::LaterExtents { after, .. } => after,
        part => panic!("{part:?}"),
    };
    let lost = start_of(&tables[2])..start_of(&tables[3]);
    shard.store.delete(&[tables[2].object_key()]).await.unwrap();
    shard.run_reader.forget(&tables, |_| false);

    let losses = Mutex::new(Vec::new());
    let compaction = shard.compaction(sizes, SpillPolicy::by_size(0));
    let output = compaction
        .salvage(Some(freshet_core::ClusterLife::new(|| 1)), |loss| {
            losses.lock().unwrap().push(loss)
        })
        .await
        .unwrap();
    let loss = format!("s/0 lost records {}..{}", lost.start, lost.end);
    assert_eq!(losses.into_inner().unwrap()[0], loss);
    shard.manifest.runs = vec![Run::new(output.tables)];
    let found = verify::shard(&shard.run_reader, SEED, &shard.manifest).await.unwrap();
    assert_eq!((found.problems, found.records), (Vec::new(), 2000 - (lost.end - lost.start)));
}
