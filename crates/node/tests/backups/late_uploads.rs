//! What a sealed node's uploads do to a purge.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use freshet_core::stream::Op;
use freshet_core::{NodeEpoch, ObjectId, StreamName};
use freshet_node::RebuildError;
use freshet_rig::erasure::purge;
use freshet_rig::faults::Faults;
use freshet_rig::rebuild::lose_and_rebuild;
use freshet_rig::undo::{delete_and_keep, list_deleted, undelete};
use freshet_rig::{Rig, append, create, name_at, owns, read_all};
use freshet_storage::{ListedObject, Put, Store, StoreError, Tag, Tagged, keys};
use parking_lot::Mutex;

use crate::rebuild::rebuild_through;

/// A store in which each PUT with a body stays on its way. It keeps the first.
struct Detour {
    store: Arc<dyn Store>,
    on_its_way: Mutex<Option<(String, Vec<Bytes>, Put)>>,
}

#[async_trait]
impl Store for Detour {
    async fn put(&self, key: &str, body: Vec<Bytes>, mode: Put) -> Result<Tag, StoreError> {
        if !body.concat().is_empty() {
            self.on_its_way.lock().get_or_insert((key.to_owned(), body, mode));
            return std::future::pending().await;
        }
        self.store.put(key, body, mode).await
    }

    async fn get_tagged(&self, key: &str, range: Option<Range<u64>>) -> Result<Tagged, StoreError> {
        self.store.get_tagged(key, range).await
    }

    async fn list(&self, folder: &str, keys: Range<&str>) -> Result<Vec<ListedObject>, StoreError> {
        self.store.list(folder, keys).await
    }

    async fn delete(&self, keys: &[String]) -> Result<(), StoreError> {
        self.store.delete(keys).await
    }
}

#[tokio::test(start_paused = true)]
async fn no_upload_lands_after_a_confirmed_purge() {
    for folder in ["runs/", "streams/"] {
        let mut rig = Rig::new();
        rig.config.tuning.sizes.object_bytes = 64 << 10;
        rig.config.stream_object_bytes = 2 << 10;
        let (survivor, (owner, faults)) = (rig.start(1).await.remove(0), rig.start_faulty().await);
        let name = name_at(&owner);
        let detour = Arc::new(Detour { store: rig.store.clone(), on_its_way: Mutex::default() });
        faults.divert(folder, detour.clone());
        create(&owner, &name).await;
        append(&owner, &name, 0, &"secret".repeat(20_000)).await;
        rig.until("the upload", async || detour.on_its_way.lock().is_some()).await;
        drop(owner);
        rig.until("the failover", async || owns(&survivor, &name)).await;
        survivor.call(name, Op::Delete).await.unwrap();
        purge(&rig, &survivor).await;

        let (key, body, mode) = detour.on_its_way.lock().take().unwrap();
        assert_eq!(rig.store.put(&key, body, mode).await, Err(StoreError::Exists));
    }
}

impl Detour {
    fn of(rig: &Rig, faults: &Faults, folder: &'static str) -> Arc<Self> {
        let detour = Arc::new(Self { store: rig.store.clone(), on_its_way: Mutex::default() });
        faults.divert(folder, detour.clone());
        detour
    }

    async fn until_used(&self, rig: &Rig) {
        rig.until("the upload", async || self.on_its_way.lock().is_some()).await;
    }

    /// Has a new node delete the stream and purge it, and then lets the upload arrive.
    async fn assert_is_refused_after_a_purge(&self, rig: &Rig, name: StreamName) {
        let node = rig.start(1).await.remove(0);
        assert_eq!(read_all(&node, &name).await.unwrap(), ["secret"]);
        node.call(name, Op::Delete).await.unwrap();
        purge(rig, &node).await;
        let (key, body, mode) = self.on_its_way.lock().take().unwrap();
        assert_eq!(rig.store.put(&key, body, mode).await, Err(StoreError::Exists));
    }
}

#[tokio::test(start_paused = true)]
async fn no_copy_of_a_wals_end_lands_after_a_confirmed_purge() {
    for is_rebuilt in [false, true] {
        let rig = Rig::new();
        let (owner, (recoverer, faults)) = (rig.start(1).await.remove(0), rig.start_faulty().await);
        let name = name_at(&owner);
        let detour = Detour::of(&rig, &faults, keys::PROGRESS);
        create(&owner, &name).await;
        append(&owner, &name, 0, "secret").await;
        drop(owner);
        detour.until_used(&rig).await;
        drop(recoverer);
        if is_rebuilt {
            lose_and_rebuild(&rig).await;
        }
        detour.assert_is_refused_after_a_purge(&rig, name).await;
    }
}

/// A rig whose only node has died with a record in its WAL.
async fn with_a_wal() -> (Rig, StreamName) {
    let rig = Rig::new();
    let owner = rig.start(1).await.remove(0);
    let name = name_at(&owner);
    create(&owner, &name).await;
    append(&owner, &name, 0, "secret").await;
    (rig, name)
}

#[tokio::test(start_paused = true)]
async fn no_upload_of_an_overtaken_rebuild_lands_after_a_confirmed_purge() {
    let (rig, name) = with_a_wal().await;
    let faults = Faults::new(rig.store.clone(), rig.database.clone());
    let detour = Detour::of(&rig, &faults, keys::RUNS);
    tokio::select! {
        biased;
        _ = rebuild_through(&rig, &faults) => unreachable!(),
        () = detour.until_used(&rig) => {}
    }
    lose_and_rebuild(&rig).await;
    detour.assert_is_refused_after_a_purge(&rig, name).await;
}

#[tokio::test(start_paused = true)]
async fn a_rebuild_fills_no_blank_that_has_landed_after_it_was_overtaken() {
    let (rig, _) = with_a_wal().await;
    let faults = Faults::new(rig.store.clone(), rig.database.clone());
    let blank = faults.hold("put runs/");
    let (outcome, (_node, key)) = tokio::join!(rebuild_through(&rig, &faults), async {
        blank.caught(1).await;
        lose_and_rebuild(&rig).await;
        let node = rig.start(1).await;
        let key = faults.calls("put runs/").pop().unwrap().replace("put ", "");
        drop(blank);
        (node, key)
    });
    assert!(matches!(outcome, Err(RebuildError::Overtaken)), "{outcome:?}");
    assert!(rig.store.get(&key, None).await.unwrap().is_empty());
}

#[tokio::test(start_paused = true)]
async fn a_node_fills_no_blank_until_it_knows_that_it_has_not_been_recovered_since() {
    let rig = Rig::new();
    let (node, faults) = rig.start_faulty().await;
    let name = name_at(&node);
    let blank = faults.hold("put runs/");
    create(&node, &name).await;
    append(&node, &name, 0, "secret").await;
    blank.caught(1).await;
    let key = faults.calls("put runs/").pop().unwrap().replace("put ", "");
    let proofs = [faults.hold("sql"), faults.hold("put log/")];
    drop(blank);
    rig.host.sleep(Duration::from_secs(2)).await;
    assert!(rig.store.get(&key, None).await.unwrap().is_empty());

    drop(proofs);
    rig.until("the upload", async || !rig.store.get(&key, None).await.unwrap().is_empty()).await;
}

#[tokio::test(start_paused = true)]
async fn a_sweep_that_is_over_a_period_late_leaves_out_no_shard() {
    let rig = Rig::new();
    let node = rig.start(1).await.remove(0);
    for shard in node.map().shards() {
        let orphan = keys::pack(shard.range, ObjectId { node: NodeEpoch(0), serial: 1 });
        rig.store.put(&orphan, vec!["secret".into()], Put::Overwrite).await.unwrap();
    }
    tokio::time::advance(rig.config.sweep_every).await;
    rig.until("the sweep", async || rig.keys("packs/").await.is_empty()).await;
}

#[tokio::test(start_paused = true)]
async fn a_node_that_comes_back_after_a_purge_ends_the_undo_of_no_later_deletion() {
    let rig = Rig::new();
    let (survivor, (absent, faults)) = (rig.start(1).await.remove(0), rig.start_faulty().await);
    let (name, epoch) = (name_at(&survivor), absent.epoch().unwrap());
    create(&survivor, &name).await;
    append(&survivor, &name, 0, "order").await;
    let cut = faults.hold("sql");
    rig.seal(epoch).await;
    purge(&rig, &survivor).await;
    delete_and_keep(&survivor, &name).await;

    drop(cut);
    rig.until("the return", async || absent.epoch().is_some_and(|it| it != epoch)).await;
    rig.host.sleep(Duration::from_secs(120)).await;
    let deleted = list_deleted(&survivor).await;
    assert_eq!(deleted.len(), 1);
    undelete(&survivor, &deleted[0]).await;
    assert_eq!(read_all(&survivor, &name).await.unwrap(), ["order"]);
}
