//! What a sealed node's uploads do to a purge.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use freshet_core::cluster::Plan;
use freshet_core::stream::Op;
use freshet_core::{NodeEpoch, ObjectId, StreamName};
use freshet_node::RebuildError;
use freshet_rig::backups::Vault;
use freshet_rig::erasure::purge;
use freshet_rig::faults::Faults;
use freshet_rig::rebuild::lose_and_rebuild;
use freshet_rig::undo::{delete_and_keep, list_deleted, undelete};
use freshet_rig::{Rig, append, create, name_at, owns, plan_shard, read_all};
use freshet_storage::backup::Backup;
use freshet_storage::wal::FENCE_BYTES;
use freshet_storage::{ListedObject, Put, Store, StoreError, Tag, Tagged, keys};
use futures::future::select;
use parking_lot::Mutex;

use crate::rebuild::rebuild_through;

/// A node's blanks are empty, and a restore's have a random number.
const MAX_BLANK_BYTES: usize = 8;

/// A store in which each PUT of more than a blank stays on its way. It keeps the first.
struct Detour {
    store: Arc<dyn Store>,
    on_its_way: Mutex<Option<(String, Vec<Bytes>, Put)>>,
}

#[async_trait]
impl Store for Detour {
    async fn put(&self, key: &str, body: Vec<Bytes>, mode: Put) -> Result<Tag, StoreError> {
        if body.concat().len() > MAX_BLANK_BYTES {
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

async fn restore_through(rig: &Rig, faults: &Arc<Faults>, vault: &Vault, backup: &Backup) {
    let mut through = rig.empty_beside();
    (through.store, through.database) = (faults.clone(), rig.database.clone());
    vault.restore_into(backup, &through).await.unwrap_err();
}

#[tokio::test(start_paused = true)]
async fn no_upload_of_an_overtaken_restore_lands_after_a_confirmed_purge() {
    let (original, name) = with_a_wal().await;
    let vault = Vault::of(&original);
    let backup = vault.take().await;
    // The upload either makes the object, or mends what an earlier run has left torn.
    for is_torn in [false, true] {
        let rig = original.empty_beside();
        let faults = Faults::new(rig.store.clone(), rig.database.clone());
        let stop = faults.hold("put runs/");
        let (torn, run) = (vault.rig.keys(keys::RUNS).await, Box::pin(stop.caught(1)));
        select(Box::pin(restore_through(&rig, &faults, &vault, &backup)), run).await;
        for key in torn.iter().filter(|_| is_torn) {
            rig.store.put(key, vec!["torn".into()], Put::Overwrite).await.unwrap();
        }

        let faults = Faults::new(rig.store.clone(), rig.database.clone());
        let detour = Detour::of(&rig, &faults, keys::RUNS);
        tokio::select! {
            biased;
            () = restore_through(&rig, &faults, &vault, &backup) => unreachable!(),
            () = detour.until_used(&rig) => {}
        }
        vault.restore_into(&backup, &rig).await.unwrap();
        detour.assert_is_refused_after_a_purge(&rig, name.clone()).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_restore_that_wakes_after_a_purge_copies_no_records_in() {
    let (original, name) = with_a_wal().await;
    let vault = Vault::of(&original);
    let (backup, rig) = (vault.take().await, original.empty_beside());
    let faults = Faults::new(rig.store.clone(), rig.database.clone());
    let frozen = faults.hold("put runs/");
    let ((), _node) = tokio::join!(restore_through(&rig, &faults, &vault, &backup), async {
        frozen.caught(1).await;
        vault.restore_into(&backup, &rig).await.unwrap();
        let node = rig.start(1).await.remove(0);
        node.call(name, Op::Delete).await.unwrap();
        purge(&rig, &node).await;
        drop(frozen);
        node
    });
    for key in vault.rig.keys(keys::RUNS).await {
        let copy = rig.store.get(&key, None).await.unwrap_or_default();
        assert!(copy.len() <= MAX_BLANK_BYTES, "{key}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_recovered_wal_goes_soon_though_the_markers_were_behind_at_the_first_sweep() {
    let mut rig = Rig::new();
    rig.config.sweep_every = Duration::from_secs(1 << 40);
    let (coordinator, owner) = (rig.start(1).await.remove(0), rig.start(1).await.remove(0));
    let (late, faults) = rig.start_faulty().await;
    let (name, wal) = (name_at(&owner), format!("log/{}-", owner.epoch().unwrap()));
    create(&owner, &name).await;
    append(&owner, &name, 0, "secret").await;
    // One node's markers come into sight only a minute later.
    let aside = rig.empty_beside();
    faults.divert(keys::MARKERS, aside.store.clone());
    drop(owner);
    plan_shard(&coordinator, &name_at(&coordinator), Plan::Move(late.epoch().unwrap())).await;
    rig.host.sleep(Duration::from_secs(60)).await;
    assert_eq!(read_all(&coordinator, &name).await.unwrap(), ["secret"]);
    faults.divert(keys::MARKERS, rig.store.clone());
    for key in aside.keys(keys::MARKERS).await {
        let marker = aside.store.get(&key, None).await.unwrap();
        rig.store.put(&key, vec![marker], Put::Overwrite).await.unwrap();
    }

    let has_only_fences = async || {
        let listed = rig.store.list(keys::LOG, ""..keys::END).await.unwrap();
        listed.iter().all(|it| !it.key.starts_with(&wal) || it.bytes == FENCE_BYTES)
    };
    rig.until("the WAL's deletion", has_only_fences).await;
}

/// A store that answers the first conditional PUT to each key as S3 does in a conflict.
struct Conflicts {
    store: Arc<dyn Store>,
    seen: Mutex<BTreeSet<String>>,
}

#[async_trait]
impl Store for Conflicts {
    async fn put(&self, key: &str, body: Vec<Bytes>, mode: Put) -> Result<Tag, StoreError> {
        if mode != Put::Overwrite && self.seen.lock().insert(key.to_owned()) {
            return Err(StoreError::Failed("409 ConditionalRequestConflict".into()));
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
async fn a_checkpoint_ends_though_each_blank_first_meets_a_conflict() {
    let rig = Rig::new();
    let (node, faults) = rig.start_faulty().await;
    faults
        .divert(keys::RUNS, Arc::new(Conflicts { store: rig.store.clone(), seen: <_>::default() }));
    let name = name_at(&node);
    create(&node, &name).await;
    append(&node, &name, 0, "record").await;
    rig.until_trimmed().await;
    assert_eq!(rig.verify().await.problems, Vec::<String>::new());
}
