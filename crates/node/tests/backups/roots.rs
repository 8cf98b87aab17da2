//! A shard is never taken from the progress marker of an earlier owner.

use std::time::Duration;

use freshet_core::{NodeEpoch, ObjectId, StreamName};
use freshet_node::{Node, RebuildError};
use freshet_rig::backups::Vault;
use freshet_rig::faults::Faults;
use freshet_rig::rebuild::{REPLACE, try_rebuild};
use freshet_rig::wal::{Harm, wal_objects};
use freshet_rig::{Rig, append, create, name, name_at, owns};
use freshet_storage::backup::{BackupError, EarlierCopies};
use freshet_storage::markers::{ProgressMarker, Roots};
use freshet_storage::{Put, RetryingStore, StoreError, keys};

use crate::rebuild::{move_shard, rebuild_through};

async fn marker_of(rig: &Rig, node: &Node) -> String {
    let is_own = |key: &String| ProgressMarker::parse(key).map(|it| it.node) == node.epoch();
    rig.keys("marks/").await.into_iter().rfind(is_own).unwrap()
}

fn root_of(roots: &Roots, node: &Node, name: &StreamName) -> Option<NodeEpoch> {
    let hash = node.seed().hash(name);
    roots.all().iter().find(|root| root.range.contains(hash)).map(|root| root.node)
}

#[tokio::test(start_paused = true)]
async fn a_shard_that_moves_while_the_markers_are_read_has_its_root_at_its_new_owner() {
    let rig = Rig::new();
    let nodes = rig.start(2).await;
    let (new_owner, old_owner) = (&nodes[0], &nodes[1]);
    let moved = name_at(old_owner);
    rig.host.sleep(Duration::from_secs(30)).await;

    let faults = Faults::new(rig.store.clone(), rig.database.clone());
    let late_read = faults.hold(format!("get {}", marker_of(&rig, old_owner).await).leak());
    let bucket = RetryingStore::new(faults.clone(), rig.host.clone());
    let (roots, epoch) = tokio::join!(Roots::read(&bucket), async {
        late_read.caught(1).await;
        move_shard(&rig, &moved, new_owner).await;
        let stays = (0..).map(name).find(|name| owns(old_owner, name)).unwrap();
        create(old_owner, &stays).await;
        for counter in 0..5 {
            append(old_owner, &stays, counter, "x").await;
            rig.until_trimmed().await;
        }
        drop(late_read);
        new_owner.map().shard_of(new_owner.seed().hash(&moved)).epoch
    });
    assert_eq!(root_of(&roots, new_owner, &moved), new_owner.epoch());
    assert!(roots.all().iter().any(|root| root.shard().epoch == epoch));
}

#[tokio::test(start_paused = true)]
async fn a_node_that_has_released_a_shard_reads_no_bystanders_marker() {
    let rig = Rig::new();
    let (others, (old_owner, faults)) = (rig.start(2).await, rig.start_faulty().await);
    let (new_owner, bystander) = (&others[0], &others[1]);
    rig.host.sleep(Duration::from_secs(30)).await;
    let earlier = faults.calls("get marks/").len();
    move_shard(&rig, &name_at(&old_owner), new_owner).await;
    rig.host.sleep(Duration::from_secs(3)).await;
    let reads = faults.calls("get marks/").split_off(earlier);
    assert!(reads.contains(&format!("get {}", marker_of(&rig, new_owner).await)), "{reads:?}");
    assert!(!reads.contains(&format!("get {}", marker_of(&rig, bystander).await)), "{reads:?}");
}

#[tokio::test(start_paused = true)]
async fn the_loss_of_a_new_owners_marker_is_noticed_although_the_old_owner_is_idle() {
    let rig = Rig::new();
    let old_owner = rig.start(1).await.remove(0);
    let new_owner = rig.start(1).await.remove(0);
    let moved = name_at(&new_owner);
    create(&new_owner, &moved).await;
    rig.until_trimmed().await;
    rig.host.sleep(Duration::from_secs(3)).await;
    let marker = marker_of(&rig, &new_owner).await;
    drop((old_owner, new_owner));
    rig.store.delete(&[marker]).await.unwrap();

    assert!(Vault::of(&rig).try_take(EarlierCopies::Trust).await.is_err());
    assert!(!rig.verify().await.clean);
    assert!(matches!(try_rebuild(&rig, REPLACE).await, Err(RebuildError::NoRoot(_))));
}

#[tokio::test(start_paused = true)]
async fn the_loss_of_a_marker_is_noticed_before_a_dead_predecessors_is_swept() {
    let rig = Rig::new();
    drop(rig.start(1).await);
    let new_owner = rig.start(1).await.remove(0);
    create(&new_owner, &name(0)).await;
    rig.host.sleep(Duration::from_secs(1)).await;
    let marker = marker_of(&rig, &new_owner).await;
    drop(new_owner);
    rig.store.delete(&[marker]).await.unwrap();

    assert!(!rig.verify().await.clean);
    let backup = Vault::of(&rig).try_take(EarlierCopies::Trust).await;
    assert!(matches!(backup, Err(BackupError::NoRoot(_))));
    assert!(matches!(try_rebuild(&rig, REPLACE).await, Err(RebuildError::NoRoot(_))));
}

#[tokio::test(start_paused = true)]
async fn the_loss_of_a_marker_is_noticed_although_its_nodes_earlier_one_has_landed_again() {
    let rig = Rig::new();
    let node = rig.start(1).await.remove(0);
    let earlier = marker_of(&rig, &node).await;
    let body = rig.store.get(&earlier, None).await.unwrap();
    create(&node, &name(0)).await;
    rig.until_trimmed().await;
    let latest = marker_of(&rig, &node).await;
    drop(node);
    rig.store.put(&earlier, vec![body], Put::IfAbsent).await.unwrap();
    rig.store.delete(&[latest]).await.unwrap();

    let backup = Vault::of(&rig).try_take(EarlierCopies::Trust).await;
    assert!(matches!(backup, Err(BackupError::NoRoot(_))));
    assert!(matches!(try_rebuild(&rig, REPLACE).await, Err(RebuildError::NoRoot(_))));
}

#[tokio::test(start_paused = true)]
async fn a_sweep_keeps_the_receipt_of_a_lost_marker_until_its_shards_are_adopted_again() {
    let mut rig = Rig::new();
    rig.config.sweep_every = Duration::from_secs(1);
    let old_owner = rig.start(1).await.remove(0);
    let old_marker = marker_of(&rig, &old_owner).await;
    let body = rig.store.get(&old_marker, None).await.unwrap();
    drop(old_owner);
    let new_owner = rig.start(1).await.remove(0);
    create(&new_owner, &name(0)).await;
    rig.host.sleep(Duration::from_secs(10)).await;
    rig.config.weight = 0;
    let _sweeper = rig.try_start().await.unwrap();
    let lost = marker_of(&rig, &new_owner).await;
    drop(new_owner);
    rig.store.put(&old_marker, vec![body], Put::Overwrite).await.unwrap();
    rig.store.delete(&[lost]).await.unwrap();
    rig.host.sleep(Duration::from_secs(30)).await;
    let vault = Vault::of(&rig);
    assert!(matches!(vault.try_take(EarlierCopies::Trust).await, Err(BackupError::NoRoot(_))));

    rig.config.weight = 1;
    let _last_owner = rig.start(1).await;
    assert_eq!(vault.take().await.streams, 1);
    rig.until("a sweep", async || rig.keys("receipts/").await.len() == 1).await;
}

#[tokio::test(start_paused = true)]
async fn a_receipt_that_lands_after_its_marker_was_swept_stops_no_backup() {
    let rig = Rig::new();
    drop(rig.start(1).await);
    let receipt = rig.keys("receipts/").await.pop().unwrap();
    let body = rig.store.get(&receipt, None).await.unwrap();
    let node = rig.start(1).await;
    rig.until("a sweep", async || !rig.keys("receipts/").await.contains(&receipt)).await;
    drop(node);
    rig.store.put(&receipt, vec![body], Put::Overwrite).await.unwrap();
    Vault::of(&rig).take().await;
}

#[tokio::test(start_paused = true)]
async fn a_backup_notices_the_loss_of_a_marker_together_with_its_receipt() {
    let rig = Rig::new();
    drop(rig.start(1).await);
    let earlier_receipts = rig.keys("receipts/").await;
    let new_owner = rig.start(1).await.remove(0);
    create(&new_owner, &name(0)).await;
    rig.host.sleep(Duration::from_secs(1)).await;
    let mut lost = rig.keys("receipts/").await;
    lost.retain(|key| !earlier_receipts.contains(key));
    lost.push(marker_of(&rig, &new_owner).await);
    drop(new_owner);
    rig.store.delete(&lost).await.unwrap();

    assert!(!rig.verify().await.clean);
    let backup = Vault::of(&rig).try_take(EarlierCopies::Trust).await;
    assert!(matches!(backup, Err(BackupError::NoRoot(_))), "{backup:?}");
}

#[tokio::test(start_paused = true)]
async fn the_loss_of_a_marker_and_its_receipt_is_noticed_after_the_wal_has_been_trimmed() {
    for is_own_marker_left in [false, true] {
        let rig = Rig::new();
        let mut node = rig.start(1).await.remove(0);
        let earlier = marker_of(&rig, &node).await;
        let body = rig.store.get(&earlier, None).await.unwrap();
        if !is_own_marker_left {
            drop(node);
            node = rig.start(1).await.remove(0);
        }
        for stream in 0..20 {
            create(&node, &name(stream)).await;
        }
        rig.until_trimmed_where(|it| Some(it) == node.epoch()).await;
        drop(node);
        forget_wals(&rig).await;
        let lost = [rig.keys("marks/").await, rig.keys("receipts/").await].concat();
        rig.store.delete(&lost).await.unwrap();
        rig.store.put(&earlier, vec![body], Put::IfAbsent).await.unwrap();

        assert!(Vault::of(&rig).try_take(EarlierCopies::Trust).await.is_err());
        let rebuilt = try_rebuild(&rig, REPLACE).await;
        assert!(matches!(rebuilt, Err(RebuildError::NoRoot(_) | RebuildError::Gap(_))));
    }
}

#[tokio::test(start_paused = true)]
async fn a_backup_notices_the_loss_of_a_marker_together_with_all_receipts() {
    let rig = Rig::new();
    drop(rig.start(1).await);
    let new_owner = rig.start(1).await.remove(0);
    create(&new_owner, &name(0)).await;
    let mut lost = rig.keys("receipts/").await;
    lost.push(marker_of(&rig, &new_owner).await);
    drop(new_owner);
    rig.store.delete(&lost).await.unwrap();

    let backup = Vault::of(&rig).try_take(EarlierCopies::Trust).await;
    assert!(backup.ok().is_none_or(|backup| backup.streams == 1));
}

/// Without the WAL, only runs are left to see.
#[tokio::test(start_paused = true)]
async fn a_nodes_wal_or_runs_show_the_loss_of_its_marker_and_all_receipts() {
    for is_trimmed in [false, true] {
        let mut rig = Rig::new();
        if !is_trimmed {
            rig.config.checkpoint_every = Duration::from_secs(3600);
        }
        drop(rig.start(1).await);
        let new_owner = rig.start(1).await.remove(0);
        create(&new_owner, &name(0)).await;
        if is_trimmed {
            rig.until_trimmed_where(|it| Some(it) == new_owner.epoch()).await;
        }
        rig.config.weight = 0;
        drop(rig.try_start().await.unwrap());
        let mut lost = rig.keys("receipts/").await;
        lost.push(marker_of(&rig, &new_owner).await);
        if is_trimmed {
            lost.extend(rig.keys(&format!("log/{}-", new_owner.epoch().unwrap())).await);
        }
        drop(new_owner);
        rig.store.delete(&lost).await.unwrap();
        let bucket = RetryingStore::new(rig.store.clone(), rig.host.clone());
        assert_eq!(Roots::read(&bucket).await.uncovered(), None);

        assert!(Vault::of(&rig).try_take(EarlierCopies::Trust).await.is_err());
        assert!(try_rebuild(&rig, REPLACE).await.is_err());
    }
}

#[tokio::test(start_paused = true)]
async fn no_backup_or_rebuild_passes_over_a_denied_run_that_no_marker_names() {
    let rig = Rig::new();
    create(&rig.start(1).await[0], &name(0)).await;
    let key = keys::run_object(ObjectId { node: NodeEpoch(99), serial: 1 });
    rig.store.put(&key, vec!["a later owner's".into()], Put::Overwrite).await.unwrap();
    let vault = Vault::of(&rig);
    vault.source_faults.fail_reads(&key, StoreError::Denied("403".to_owned()));

    let refusal = vault.try_take(EarlierCopies::Trust).await.unwrap_err();
    assert!(refusal.to_string().contains(&key), "{refusal}");
    let refusal = rebuild_through(&rig, &vault.source_faults).await.unwrap_err();
    assert!(refusal.to_string().contains(&key), "{refusal}");

    rig.store.delete(&[key]).await.unwrap();
    vault.source_faults.mend_reads();
    rebuild_through(&rig, &vault.source_faults).await.unwrap();
}

/// The node's marker from before it had a shard is back, as after an upload that has landed late.
#[tokio::test(start_paused = true)]
async fn a_wal_or_a_run_shows_a_lost_adoption_though_its_node_has_an_earlier_marker() {
    for is_trimmed in [false, true] {
        let mut rig = Rig::new();
        if !is_trimmed {
            rig.config.checkpoint_every = Duration::from_secs(3600);
        }
        drop(rig.start(1).await);
        let old_marker = rig.keys("marks/").await.pop().unwrap();
        let old_body = rig.store.get(&old_marker, None).await.unwrap();
        let node = rig.start(1).await.remove(0);
        create(&node, &name(0)).await;
        let epoch = node.epoch().unwrap();
        if is_trimmed {
            rig.until_trimmed_where(|it| it == epoch).await;
        }
        drop(node);
        if is_trimmed {
            forget_wals(&rig).await;
        }
        lose_all_markers_and_receipts(&rig).await;
        rig.store.put(&old_marker, vec![old_body], Put::IfAbsent).await.unwrap();
        let first = ProgressMarker { node: epoch, serial: 1, ..ProgressMarker::default() };
        rig.store.put(&first.to_string(), Vec::new(), Put::IfAbsent).await.unwrap();

        let backup = Vault::of(&rig).try_take(EarlierCopies::Trust).await;
        assert!(matches!(backup, Err(BackupError::NoRoot(_))), "{is_trimmed}");
        assert!(matches!(try_rebuild(&rig, REPLACE).await, Err(RebuildError::NoRoot(_))));
    }
}

#[tokio::test(start_paused = true)]
async fn a_run_shows_that_its_nodes_earlier_marker_lacks_a_trimmed_part_of_the_wal() {
    let rig = Rig::new();
    let node = rig.start(1).await.remove(0);
    let earlier = marker_of(&rig, &node).await;
    let body = rig.store.get(&earlier, None).await.unwrap();
    create(&node, &name(0)).await;
    rig.until_trimmed().await;
    drop(node);
    forget_wals(&rig).await;
    lose_all_markers_and_receipts(&rig).await;
    rig.store.put(&earlier, vec![body], Put::IfAbsent).await.unwrap();

    let backup = Vault::of(&rig).try_take(EarlierCopies::Trust).await;
    assert!(matches!(backup, Err(BackupError::DamagedCluster(_))), "{backup:?}");
    assert!(matches!(try_rebuild(&rig, REPLACE).await, Err(RebuildError::Gap(_))));
}

/// A trimmed batch stays in its ring for a lap, and could be replayed from there. This leaves no trace of any.
async fn forget_wals(rig: &Rig) {
    for object in wal_objects(&*rig.store).await {
        object.harm(&*rig.store, Harm::Forgotten).await;
    }
}

async fn lose_all_markers_and_receipts(rig: &Rig) {
    for folder in ["marks/", "receipts/"] {
        rig.store.delete(&rig.keys(folder).await).await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn objects_that_land_after_their_nodes_marker_was_swept_stop_no_backup_or_rebuild() {
    let rig = Rig::new();
    let node = rig.start(1).await.remove(0);
    create(&node, &name(0)).await;
    let object = wal_objects(&*rig.store).await.pop().unwrap();
    rig.until_trimmed().await;
    let marker = marker_of(&rig, &node).await;
    drop(node);
    let node = rig.start(1).await;
    rig.until("a sweep", async || !rig.keys("marks/").await.contains(&marker)).await;
    drop(node);
    object.restore(&*rig.store).await;

    assert_eq!(Vault::of(&rig).take().await.streams, 1);
    try_rebuild(&rig, REPLACE).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_backup_notices_the_loss_of_all_that_a_shards_last_owner_has_written() {
    let rig = Rig::new();
    drop(rig.start(1).await);
    let earlier = rig.keys("").await;
    let new_owner = rig.start(1).await.remove(0);
    create(&new_owner, &name(0)).await;
    drop(new_owner);
    let mut lost = rig.keys("").await;
    lost.retain(|key| !earlier.contains(key));
    rig.store.delete(&lost).await.unwrap();

    let backup = Vault::of(&rig).try_take_with_database().await;
    assert!(backup.ok().is_none_or(|backup| backup.streams == 1), "bug 5");
}
