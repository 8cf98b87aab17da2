//! What a sweep may call an orphan.

use std::sync::Arc;

use bytes::Bytes;
use freshet_core::cluster::ClusterMap;
use freshet_core::cluster::{Fingerprint, RingKey};
use freshet_core::stream::{Change, Entry};
use freshet_core::{
    BatchNo, Generation, HashRange, HashSeed, LogPosition, NameHash, NodeEpoch, ObjectId,
    StreamEpoch, StreamId, StreamName, Timestamp,
};
use freshet_host::{Host, RealMachine};
use freshet_meta::{EpochRow, MetadataSnapshot, TableKey, TableRow};
use freshet_storage::gc::{self, InventoryPages, Orphans};
use freshet_storage::keys::{self, WalKeys};
use freshet_storage::lsm::checkpoint::Checkpoint;
use freshet_storage::lsm::{CacheSizes, Manifest, RunReader, TableSizes};
use freshet_storage::markers::{MarkedShard, MarkerBody, ProgressMarker, Roots};
use freshet_storage::wal::{blank_body, fence_body};
use freshet_storage::{ObjectIdAllocator, ObjectStoreBackend, Put, RetryingStore, Store};

const NODE: NodeEpoch = NodeEpoch(7);
const LIVE: EpochRow = EpochRow { node: NODE, seal: None, commits: 1, trim: BatchNo(3), floor: 2 };
const SEALED: EpochRow = EpochRow { seal: Some(Fingerprint(0)), ..LIVE };

async fn bucket_with(keys: &[String]) -> RetryingStore {
    let store = Arc::new(ObjectStoreBackend::in_memory());
    for key in keys {
        store.put(key, vec![Bytes::from("records")], Put::Overwrite).await.unwrap();
    }
    RetryingStore::new(store, Host::new(RealMachine::on_current_runtime()))
}

/// With no `epoch`, the node is finished.
async fn orphans(
    bucket: &RetryingStore,
    epoch: Option<EpochRow>,
    referred: &[ObjectId],
) -> Orphans {
    let row =
        |&object| TableRow { key: TableKey { shard: NameHash(0), object }, table: Bytes::new() };
    let (epochs, tables) = (Vec::from_iter(epoch), referred.iter().map(row).collect());
    let snapshot = MetadataSnapshot { epochs, tables, ..MetadataSnapshot::default() };
    let mut orphans = Orphans::default();
    let mut pages = InventoryPages::new(bucket, Vec::new(), 2);
    while let Some(page) = pages.next().await {
        let found = page.orphans(&snapshot, &ClusterMap::default(), &Roots::read(bucket).await);
        assert!(!page.is_all_in_use(&snapshot) || found == Orphans::default());
        orphans.delete.extend(found.delete);
        orphans.empty.extend(found.empty);
        orphans.held.extend(found.held);
    }
    orphans
}

/// Saves a marker in which the node has one empty shard for all hashes, and a floor of 2.
async fn mark(bucket: &RetryingStore, serial: u64, trim: BatchNo) {
    let manifest = Manifest { range: HashRange::ALL, runs: Vec::new() };
    let shards = vec![MarkedShard::new(&manifest, Generation(1), StreamEpoch(1))];
    let marker = ProgressMarker { node: NODE, serial, shards: 1, ..ProgressMarker::default() };
    marker.save(bucket, &MarkerBody { trim, floor: 2, shards, ..MarkerBody::default() }).await;
}

fn objects() -> [ObjectId; 3] {
    [0, 1, 2].map(|serial| ObjectId { node: NODE, serial })
}

fn slots() -> Vec<String> {
    (0..20).map(|slot| WalKeys { node: NODE, window: 4 }.slot(BatchNo(slot))).collect()
}

#[tokio::test]
async fn a_run_stays_while_a_manifest_or_a_future_commit_can_refer_to_it() {
    let keys = objects().map(keys::run_object);
    let bucket = bucket_with(&keys).await;
    assert_eq!(orphans(&bucket, Some(LIVE), &objects()[..1]).await.delete, keys[1..2]);
    assert_eq!(orphans(&bucket, None, &objects()[..1]).await.delete, keys[1..]);
}

#[tokio::test]
async fn a_stream_object_stays_while_a_compaction_of_its_owner_can_commit_it() {
    let keys = objects().map(|id| keys::stream_object(NameHash(1), StreamId::default(), id));
    let bucket = bucket_with(&keys).await;
    let listed = gc::stream_object_pages(&bucket, HashRange::ALL).next(3).await;
    let [index_bytes, block_bytes, fresh_bytes, reading_bytes, window_bytes] = [1 << 20; 5];
    let sizes = CacheSizes { index_bytes, block_bytes, fresh_bytes, reading_bytes, window_bytes };
    let run_reader = RunReader::new(bucket, sizes);
    let manifest = Manifest { range: HashRange::ALL, runs: Vec::new() };
    let orphans =
        gc::orphaned_stream_objects(&run_reader, HashSeed(0), &manifest, listed, (NODE, 2));
    assert_eq!(orphans.await.unwrap(), keys[..2]);
}

#[tokio::test]
async fn the_checkpoint_of_a_sealer_stays_exactly_until_the_seal_is_finished() {
    let (bucket, map) = (bucket_with(&[]).await, ClusterMap::default());
    let (name, change) = (StreamName::new("s").unwrap(), Change::Touch { at: Timestamp(0) });
    let batches = [vec![Entry::new(name, StreamId::default(), change)]];
    let (seed, sizes, end) = (HashSeed(0), TableSizes::default(), BatchNo(4));
    let checkpoint =
        Checkpoint { seed, sizes, stream_object_bytes: usize::MAX, shards: map.shards(), end };
    checkpoint
        .write(&bucket, &ObjectIdAllocator::on_behalf_of(NODE, 0).lease(), batches.to_vec())
        .await
        .unwrap();

    assert_eq!(orphans(&bucket, Some(SEALED), &[]).await.count(), 0);
    assert_eq!(orphans(&bucket, None, &[]).await.count(), 1);
}

#[tokio::test]
async fn slots_from_the_trim_point_on_stay_until_the_seal_is_finished() {
    let bucket = bucket_with(&slots()).await;
    // The marker may be behind the database, or ahead of it if the database has lost a commit.
    for (serial, (marked, deleted)) in [(0, 0), (2, 2), (3, 3), (5, 3)].into_iter().enumerate() {
        mark(&bucket, serial as u64, BatchNo(marked)).await;
        for epoch in [LIVE, SEALED] {
            let mut markers = ProgressMarker::list(&bucket).await;
            markers.pop();
            let mut delete = slots()[..deleted].to_vec();
            delete.extend(markers.iter().map(ProgressMarker::to_string));
            let expected =
                Orphans { delete, empty: Vec::new(), held: slots()[deleted..3].to_vec() };
            assert_eq!(orphans(&bucket, Some(epoch), &[]).await, expected);
        }
    }
}

#[tokio::test]
async fn a_finished_node_keeps_what_a_rebuild_needs_while_it_is_the_last_to_have_marked_a_shard() {
    let runs = objects().map(keys::run_object);
    let bucket = bucket_with(&[&slots()[..], &runs].concat()).await;
    mark(&bucket, 0, BatchNo(2)).await;
    let Orphans { delete, empty, held } = orphans(&bucket, None, &[]).await;
    assert_eq!(delete, [&slots()[..2], &runs[..2]].concat());
    assert_eq!((empty, held), (Vec::new(), runs[2..].to_vec()));
}

#[tokio::test]
async fn slots_of_a_node_without_shards_stay_only_until_a_marker_shows_their_commit() {
    let bucket = bucket_with(&slots()).await;
    for (commits, deleted) in [(0, 0), (LIVE.commits, 3)] {
        let marker = ProgressMarker { node: NODE, serial: commits, commits, ..Default::default() };
        marker.save(&bucket, &MarkerBody::default()).await;
        let Orphans { mut delete, held, .. } = orphans(&bucket, Some(LIVE), &[]).await;
        delete.retain(|key| !key.starts_with(keys::MARKERS));
        assert_eq!((&delete[..], &held[..]), slots()[..3].split_at(deleted));
    }
}

#[tokio::test]
async fn a_run_that_the_database_has_let_go_of_stays_while_a_root_refers_to_it() {
    let (bucket, map) = (bucket_with(&[]).await, ClusterMap::default());
    let (name, change) = (StreamName::new("s").unwrap(), Change::Touch { at: Timestamp(0) });
    let batches = [vec![Entry::new(name, StreamId::default(), change)]];
    let (seed, sizes, end) = (HashSeed(0), TableSizes::default(), BatchNo(4));
    let checkpoint =
        Checkpoint { seed, sizes, stream_object_bytes: usize::MAX, shards: map.shards(), end };
    let earlier_owner = ObjectIdAllocator::new(NodeEpoch(3), 0, None).lease();
    let table =
        checkpoint.write(&bucket, &earlier_owner, batches.to_vec()).await.unwrap().remove(0).table;
    let key = [keys::run_object(table.object)];

    let (adopted_under, epoch) = (Generation(1), StreamEpoch(1));
    let shard = MarkedShard { range: HashRange::ALL, adopted_under, epoch, tables: vec![table] };
    let marker = ProgressMarker { node: NODE, shards: 1, ..ProgressMarker::default() };
    marker.save(&bucket, &MarkerBody { shards: vec![shard], ..MarkerBody::default() }).await;
    assert_eq!(orphans(&bucket, Some(LIVE), &[]).await.held, key);
    mark(&bucket, 1, end).await;
    assert_eq!(orphans(&bucket, Some(LIVE), &[]).await.delete[..1], key);
}

#[tokio::test]
async fn an_adoption_that_the_database_lost_is_no_root_once_its_epoch_is_used_again() {
    let bucket = bucket_with(&[]).await;
    let manifest = Manifest { range: HashRange::ALL, runs: Vec::new() };
    for (node, generation, epoch) in [(7, 1, 5), (8, 2, 4), (9, 1, 4)] {
        let shards = vec![MarkedShard::new(&manifest, Generation(generation), StreamEpoch(epoch))];
        let marker = ProgressMarker { node: NodeEpoch(node), shards: 1, ..Default::default() };
        marker.save(&bucket, &MarkerBody { shards, ..MarkerBody::default() }).await;
    }
    let roots = Roots::read(&bucket).await;
    assert_eq!(Vec::from_iter(roots.all().iter().map(|root| root.node)), [NodeEpoch(8)]);
}

#[tokio::test]
async fn the_last_two_windows_of_a_finished_log_stay_for_ever_as_fences() {
    let bucket = bucket_with(&slots()).await;
    let first = orphans(&bucket, None, &[]).await;
    assert_eq!(
        first,
        Orphans { delete: slots()[..12].to_vec(), empty: slots()[12..].to_vec(), held: Vec::new() }
    );
    first.clear(&bucket).await;
    assert_eq!(orphans(&bucket, None, &[]).await.count(), 0);
}

#[tokio::test]
async fn a_finished_log_that_is_cut_by_the_end_of_a_page_keeps_its_fences() {
    let log = WalKeys { node: NODE, window: 4 };
    let slots = Vec::from_iter((0..10_003).map(|slot| log.slot(BatchNo(slot))));
    let bucket = bucket_with(&slots).await;
    for kept in [8 + 3, 8] {
        orphans(&bucket, None, &[]).await.clear(&bucket).await;
        let left = bucket.all_pages(keys::LOG).next(usize::MAX).await;
        assert_eq!(Vec::from_iter(left.into_iter().map(|it| it.key)), slots[slots.len() - kept..]);
    }
}

/// Two rings, each with an object, a blank and a fence.
async fn bucket_with_rings() -> (RetryingStore, Vec<String>) {
    let store = Arc::new(ObjectStoreBackend::in_memory());
    let mut keys = Vec::new();
    for ring in [0, 4].map(BatchNo) {
        let bodies = [Bytes::from(vec![1; 100]), blank_body(NODE, 0), fence_body(NODE, ring + 2)];
        for (index, body) in (0..).zip(bodies) {
            let key = WalKeys { node: NODE, window: 4 }.key(RingKey { ring, index });
            store.put(&key, vec![body], Put::Overwrite).await.unwrap();
            keys.push(key);
        }
    }
    (RetryingStore::new(store, Host::new(RealMachine::on_current_runtime())), keys)
}

/// The orphans in `log/` of a finished node, by a listing that began after `position`.
async fn orphaned_ring_keys(bucket: &RetryingStore, position: u64) -> Vec<String> {
    let mut map = ClusterMap::default();
    map.position = LogPosition(position);
    let mut page = InventoryPages::new(bucket, Vec::new(), 2).next().await.unwrap();
    page.listed_after(&map);
    let mut found = page.orphans(&MetadataSnapshot::default(), &map, &Roots::read(bucket).await);
    assert!(found.empty.is_empty());
    found.delete.retain(|key| key.starts_with(keys::LOG));
    found.delete
}

async fn mark_by_next_owner(bucket: &RetryingStore) {
    let manifest = Manifest { range: HashRange::ALL, runs: Vec::new() };
    let shards = vec![MarkedShard::new(&manifest, Generation(1), StreamEpoch(2))];
    let marker = ProgressMarker { node: NodeEpoch(9), shards: 1, ..ProgressMarker::default() };
    marker.save(bucket, &MarkerBody { shards, ..MarkerBody::default() }).await;
}

#[tokio::test]
async fn the_rings_of_a_finished_log_go_but_for_their_fences_once_no_root_needs_them() {
    let (bucket, keys) = bucket_with_rings().await;
    mark(&bucket, 0, BatchNo(0)).await;
    assert!(orphaned_ring_keys(&bucket, 20).await.is_empty());
    mark_by_next_owner(&bucket).await;
    assert_eq!(orphaned_ring_keys(&bucket, 20).await, [0, 1, 3, 4].map(|it| keys[it].clone()));
}

#[tokio::test]
async fn no_key_goes_by_a_listing_that_may_be_older_than_its_fence() {
    let (bucket, _) = bucket_with_rings().await;
    mark_by_next_owner(&bucket).await;
    assert!(orphaned_ring_keys(&bucket, NODE.0 - 1).await.is_empty());
}
