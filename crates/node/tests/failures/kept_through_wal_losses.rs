//! `resume` ends the undo only where a WAL has really lost changes.

use std::time::Duration;

use freshet_core::StreamName;
use freshet_core::cluster::Command;
use freshet_rig::erasure::purge;
use freshet_rig::undo::{delete_and_keep, list_deleted, undelete};
use freshet_rig::wal::{Harm, WalMark};
use freshet_rig::{Rig, append, create, name, name_at, owns, read_all};

/// Resumes the shards of a node whose WAL has lost its end. Returns the names of a stream that another node had kept and
/// of one that this node had, and then those that have come back.
async fn resume(is_restored: bool) -> ([StreamName; 2], Vec<StreamName>) {
    let mut rig = Rig::new();
    rig.config.stream_object_bytes = 0;
    let (node, (victim, faults)) = (rig.start(1).await.remove(0), rig.start_faulty().await);
    let names = [name_at(&node), name_at(&victim)];
    for name in &names {
        create(&node, name).await;
        append(&node, name, 0, "kept").await;
        delete_and_keep(&node, name).await;
    }
    rig.until_trimmed().await;
    let (_no_checkpoint, dead) = (faults.hold("put runs/"), victim.epoch().unwrap());
    let mark = WalMark::now(&*rig.store, dead).await;
    create(&node, &(1000..).map(name).find(|it| owns(&victim, it)).unwrap()).await;
    rig.host.sleep(Duration::from_secs(1)).await;
    drop(victim);
    let lost = mark.later_objects(&*rig.store).await;
    for object in &lost {
        object.harm(&*rig.store, Harm::Lost).await;
    }
    rig.until("the stop", async || node.map().has_stopped(dead)).await;
    for object in lost.iter().filter(|_| is_restored) {
        object.restore(&*rig.store).await;
    }
    node.propose(Command::Resume(dead)).await.unwrap();
    rig.until("the end of the stop", async || !node.map().has_stopped(dead)).await;

    let mut back = Vec::new();
    for deleted in list_deleted(&node).await {
        assert_eq!(undelete(&node, &deleted).await.undeleted, 1);
        assert_eq!(read_all(&node, &deleted.name).await.unwrap(), ["kept"]);
        back.push(deleted.name);
    }
    purge(&rig, &node).await;
    assert_eq!(rig.verify().await.problems, [""; 0]);
    assert!(rig.stream_objects().await <= back.len());
    (names, back)
}

#[tokio::test(start_paused = true)]
async fn resuming_a_wal_that_is_whole_again_ends_no_undo() {
    let (mut names, back) = resume(true).await;
    names.sort();
    assert_eq!(back, names);
}

#[tokio::test(start_paused = true)]
async fn a_lost_end_of_a_wal_ends_the_undo_in_its_own_shards_and_no_others() {
    let ([elsewhere, _], back) = resume(false).await;
    assert_eq!(back, [elsewhere]);
}
