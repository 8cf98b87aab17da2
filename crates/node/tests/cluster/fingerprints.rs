//! A log that was restored and has grown back, and each moment at which a running node must tell it
//! from the one that it read. Any one check would stop the node in the end, so the others are held up.

use std::time::Duration;

use freshet_core::LogPosition;
use freshet_core::cluster::{ClusterMap, Command, Plan};
use freshet_core::codec::Versioned;
use freshet_core::stream::{Op, Refusal};
use freshet_meta::{Database, Snapshot};
use freshet_node::{Fatal, Node};
use freshet_storage::mark::Mismatch;

use crate::rig::{Rig, create, name_at, order, soon};

async fn stops(node: &Node) -> bool {
    matches!(soon(node.stopped()).await, Fatal::Mismatch(Mismatch::Behind(_)))
}

/// Has the node read one command, and then puts `count` others in its place, all while the node is
/// not looking. Returns the map of the new log.
async fn rewrite(rig: &Rig, node: &Node, count: usize) -> ClusterMap {
    let (backup, mut map) = (rig.database.backup(), (*node.map()).clone());
    node.propose(Command::Reweigh { node: node.epoch().unwrap(), weight: 2 }).await.unwrap();
    rig.until("the lost command", async || node.map().position > map.position).await;

    rig.database.restore(backup);
    for command in std::iter::repeat_n(Command::Order(Vec::new()), count) {
        rig.database.propose(map.position, command.to_bytes()).await.unwrap();
        map.apply(command);
    }
    map
}

#[tokio::test(start_paused = true)]
async fn a_log_that_brings_no_news_is_refused_if_it_is_another() {
    let rig = Rig::new();
    let (node, faults) = rig.start_faulty().await;
    let _ledgers = faults.hold("sql ledger");
    rewrite(&rig, &node, 1).await;
    assert!(stops(&node).await);
}

#[tokio::test(start_paused = true)]
async fn the_news_of_another_log_never_reaches_the_map() {
    let rig = Rig::new();
    let (node, faults) = rig.start_faulty().await;
    let _ledgers = faults.hold("sql ledger");
    let other = rewrite(&rig, &node, 2).await;
    assert!(stops(&node).await);
    assert!(node.map().position < other.position);
}

#[tokio::test(start_paused = true)]
async fn a_running_node_refuses_the_snapshot_of_another_log() {
    let rig = Rig::new();
    let (node, faults) = rig.start_faulty().await;
    let _ledgers = faults.hold("sql ledger");
    let other = rewrite(&rig, &node, 2).await;
    let (at, fingerprint) = (other.position, other.fingerprint());
    let snapshot = Snapshot { at, fingerprint, map: other.to_bytes(), drop_through: at };
    rig.database.save_snapshot(snapshot).await.unwrap();
    assert!(rig.database.catch_up(node.map().position).await.unwrap().snapshot.is_some());
    assert!(stops(&node).await);
}

#[tokio::test(start_paused = true)]
async fn an_heir_that_hears_no_more_of_the_log_learns_from_the_ledger_that_its_handoff_is_lost() {
    let mut rig = Rig::new();
    rig.config.checkpoint_every = Duration::from_secs(3600);
    let (owner, owner_faults) = rig.start_faulty().await;
    let (heir, faults) = rig.start_faulty().await;
    let name = name_at(&owner);
    create(&owner, &name).await;

    let (release, manifests) = (owner_faults.hold("sql commit"), faults.hold("sql ledger"));
    order(&owner, &name, Plan::Move(heir.epoch().unwrap())).await;
    release.caught(1).await;
    let backup = rig.database.backup();
    let _unheard = (owner_faults.hold("sql catch up"), owner_faults.hold("sql propose"));
    drop(release);
    let is_heir = async || heir.map().shard_of(heir.seed().hash(&name)).owner() == heir.epoch();
    rig.until("the handoff", is_heir).await;

    let _deaf = faults.hold("sql catch up");
    rig.database.restore(backup);
    rig.database.propose(LogPosition(0), Command::Order(Vec::new()).to_bytes()).await.unwrap();
    drop(manifests);
    assert_eq!(heir.call(name, Op::Inspect).await, Err(Refusal::Unavailable));
    assert!(stops(&heir).await);
}
