//! A database restored from an old backup: each step that progress markers must record, and each step
//! that checks the database against them.

use std::time::Duration;

use freshet_core::cluster::{Command, Plan};
use freshet_core::codec::Versioned;
use freshet_core::stream::Refusal;
use freshet_core::{LogPosition, NodeEpoch, ObjectId};
use freshet_host::Event;
use freshet_meta::{Database, MemoryBackup, Wanted};
use freshet_node::{Fatal, Node};
use freshet_rig::faults::Faults;
use freshet_rig::wal::wal_objects;
use freshet_rig::{Rig, append, create, is_behind, name, name_at, plan_shard, read_all, soon};
use freshet_storage::{Put, keys};

async fn is_refused(rig: &Rig, backup: MemoryBackup) -> bool {
    rig.database.restore(backup);
    rig.try_start().await.err().is_some_and(is_behind)
}

/// Makes the database forget a commit of `owner`, and nothing that any other node has seen.
async fn lose_a_commit(rig: &Rig, owner: &Node) {
    let backup = rig.database.backup();
    create(owner, &name_at(owner)).await;
    rig.until_trimmed().await;
    rig.database.restore(backup);
}

#[tokio::test(start_paused = true)]
async fn a_database_that_has_forgotten_a_join_is_refused() {
    let mut rig = Rig::new();
    let first = rig.start(1).await;
    let backup = rig.database.backup();
    rig.config.weight = 0;
    drop((rig.try_start().await.unwrap(), first));
    assert!(is_refused(&rig, backup).await);
}

#[tokio::test(start_paused = true)]
async fn a_database_that_has_forgotten_a_join_is_refused_though_its_log_has_grown_back() {
    let mut rig = Rig::new();
    let first = rig.start(1).await;
    let backup = rig.database.backup();
    rig.config.weight = 0;
    drop((rig.try_start().await.unwrap(), first));
    let end = async || rig.database.metadata_snapshot(&Wanted::Epochs).await.unwrap().end;
    let lost = end().await;

    rig.database.restore(backup);
    while end().await < lost {
        rig.database
            .propose(LogPosition(0), Command::ChangePlans(Vec::new()).to_bytes())
            .await
            .unwrap();
    }
    assert!(rig.try_start().await.err().is_some_and(is_behind));
}

#[tokio::test(start_paused = true)]
async fn a_database_that_has_forgotten_a_handoff_is_refused() {
    let rig = Rig::new();
    let nodes = rig.start(2).await;
    let (backup, name, shards) =
        (rig.database.backup(), name_at(&nodes[0]), nodes[1].gauges().shards);
    plan_shard(&nodes[0], &name, Plan::Move(nodes[1].epoch().unwrap())).await;
    rig.until("the move", async || nodes[1].gauges().shards > shards).await;
    create(&nodes[1], &name).await;
    drop(nodes);
    assert!(is_refused(&rig, backup).await);
}

#[tokio::test(start_paused = true)]
async fn a_sweep_deletes_nothing_for_a_commit_that_no_marker_shows() {
    let mut rig = Rig::new();
    rig.config.sweep_every = Duration::from_secs(1);
    let (coordinator, (owner, faults)) = (rig.start(1).await, rig.start_faulty().await);
    let (backup, collection) = (rig.database.backup(), faults.hold("sql snapshot"));
    create(&owner, &name_at(&owner)).await;
    let wal = wal_objects(&*rig.store).await;
    rig.until("a checkpoint", async || rig.host.count(Event::Checkpointed) > 0).await;
    // The loss of this orphan shows that a sweep has deleted all that it would.
    let orphan = keys::run_object(ObjectId { node: NodeEpoch(999), serial: 0 });
    rig.store.put(&orphan, Vec::new(), Put::Overwrite).await.unwrap();
    rig.host.sleep(Duration::from_secs(30)).await;
    assert!(!rig.keys("runs/").await.contains(&orphan));
    assert!(!wal.is_empty() && wal_objects(&*rig.store).await.starts_with(&wal));

    drop(collection);
    rig.until_trimmed().await;
    drop((coordinator, owner));
    assert!(is_refused(&rig, backup).await);
}

#[tokio::test(start_paused = true)]
async fn a_database_that_has_forgotten_a_node_whose_marker_was_swept_is_refused() {
    let mut rig = Rig::new();
    let coordinator = rig.start(1).await;
    let backup = rig.database.backup();
    rig.config.weight = 0;
    drop(rig.try_start().await.unwrap());
    assert_eq!(rig.keys("marks/").await.len(), 2);
    rig.until("a sweep", async || rig.keys("marks/").await.len() == 1).await;
    drop(coordinator);
    assert!(is_refused(&rig, backup).await);
}

#[tokio::test(start_paused = true)]
async fn no_seal_is_finished_on_a_database_that_is_behind() {
    let rig = Rig::new();
    let ((sealer, faults), owner) = (rig.start_faulty().await, rig.start(1).await.remove(0));
    lose_a_commit(&rig, &owner).await;
    drop(owner);
    assert!(is_behind(soon(sealer.stopped()).await));
    assert_eq!(faults.calls("sql finish"), [""; 0]);
}

#[tokio::test(start_paused = true)]
async fn no_sweep_is_made_on_a_database_that_is_behind() {
    let mut rig = Rig::new();
    rig.config.sweep_every = Duration::from_secs(1);
    let nodes = rig.start(2).await;
    lose_a_commit(&rig, &nodes[1]).await;
    assert!(is_behind(soon(nodes[0].stopped()).await));
}

#[tokio::test(start_paused = true)]
async fn no_shard_is_adopted_from_a_database_that_is_behind() {
    let rig = Rig::new();
    let ((coordinator, faults), nodes) = (rig.start_faulty().await, rig.start(2).await);
    let _sweeps = faults.hold("list runs/");
    lose_a_commit(&rig, &nodes[0]).await;
    plan_shard(&coordinator, &name_at(&coordinator), Plan::Move(nodes[1].epoch().unwrap())).await;
    assert!(is_behind(soon(nodes[1].stopped()).await));
}

#[tokio::test(start_paused = true)]
async fn a_store_that_ignores_conditions_is_refused() {
    let rig = Rig::new();
    let faults = Faults::new(rig.store.clone(), rig.database.clone());
    faults.ignore_conditions();
    assert_eq!(rig.try_start_with(faults.clone(), faults).await.err(), Some(Fatal::Unconditional));
}

#[tokio::test(start_paused = true)]
async fn a_running_node_stops_once_its_store_begins_to_ignore_conditions() {
    let rig = Rig::new();
    let (node, faults) = rig.start_faulty().await;
    let tests = || faults.calls("put checks/missing").len();
    let at_start = tests();
    create(&node, &name(0)).await;
    for counter in 0..60 {
        append(&node, &name(0), counter, "busy").await;
        rig.host.sleep(Duration::from_secs(1)).await;
    }
    let while_busy = tests() - at_start;
    assert!((6..=7).contains(&while_busy), "{while_busy} tests in a busy minute");
    rig.host.sleep(Duration::from_secs(600)).await;
    assert_eq!(tests() - at_start, while_busy);

    faults.ignore_conditions();
    append(&node, &name(0), 60, "last").await;
    let stopped = rig.host.timeout(Duration::from_secs(2), node.stopped()).await;
    assert_eq!(stopped, Some(Fatal::Unconditional));
}

#[tokio::test(start_paused = true)]
async fn a_failover_waits_for_no_listing() {
    let rig = Rig::new();
    let ((new_owner, faults), owner) = (rig.start_faulty().await, rig.start(1).await.remove(0));
    let name = name_at(&owner);
    create(&owner, &name).await;
    append(&owner, &name, 0, "before").await;
    let _listings = faults.hold("list");
    drop(owner);
    append(&new_owner, &name, 1, "after").await;
}

/// Another node may have listed the markers of the restored database before this one landed.
#[tokio::test(start_paused = true)]
async fn nothing_is_deleted_on_a_marker_that_lands_after_a_restore() {
    let rig = Rig::new();
    let (owner, faults) = rig.start_faulty().await;
    rig.host.sleep(Duration::from_secs(20)).await;
    let (backup, marker) = (rig.database.backup(), faults.hold("put marks/"));
    create(&owner, &name(0)).await;
    marker.caught(1).await;
    let slots = rig.keys("log/").await;
    rig.database.restore(backup);
    drop(marker);
    assert!(is_behind(soon(owner.stopped()).await));
    assert_eq!(rig.keys("log/").await, slots);
}

#[tokio::test(start_paused = true)]
async fn a_replaced_owner_gives_no_stale_read_though_the_database_has_forgotten_its_seal() {
    let rig = Rig::new();
    let (old, faults) = rig.start_faulty().await;
    create(&old, &name(0)).await;
    append(&old, &name(0), 0, "old").await;
    rig.until_trimmed().await;
    let database_cut = faults.hold("sql");
    let _store_cut = (faults.hold("get"), faults.hold("put"), faults.hold("list"));
    let _peers_cut = rig.intercept(&old, "hidden");
    let backup = rig.database.backup();

    rig.seal(old.epoch().unwrap()).await;
    let new = rig.try_start().await.unwrap();
    let _old_cut = rig.intercept(&new, "hidden too");
    append(&new, &name(0), 1, "new").await;
    drop(new);
    rig.database.restore(backup);
    drop(database_cut);
    rig.host.sleep(Duration::from_secs(1)).await;
    assert_eq!(read_all(&old, &name(0)).await, Err(Refusal::Unavailable));
}
