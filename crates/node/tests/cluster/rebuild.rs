//! The bucket is enough: a lost database is rebuilt from it, with every acknowledged record.

use std::time::Duration;

use freshet_core::cluster::Plan;
use freshet_core::stream::{Op, Refusal};
use freshet_host::Event;
use freshet_meta::Backup;
use freshet_node::{RebuildConsent, RebuildError, rebuild};

use crate::rig::{Rig, append, create, is_behind, name, name_at, plan_shard, read_all, stamped};

const REPLACE: RebuildConsent = RebuildConsent { replace: true, accept_loss: false };

async fn try_rebuild(rig: &Rig, consent: RebuildConsent) -> Result<(), RebuildError> {
    let Rig { host, store, database, config, .. } = rig;
    rebuild(host.clone(), store.clone(), database.clone(), config.clone(), consent, drop).await
}

async fn lose_and_rebuild(rig: &Rig) {
    rig.database.restore(Backup::default());
    try_rebuild(rig, RebuildConsent::default()).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn records_producers_and_deletions_are_as_they_were() {
    let rig = Rig::new();
    let nodes = rig.start(3).await;
    for stream in 0..20 {
        create(&nodes[0], &name(stream)).await;
        append(&nodes[1], &name(stream), 0, "in a run").await;
    }
    rig.until_trimmed().await;
    let (last, deleted) = (name(0), name(1));
    let (ack, _) = tokio::join!(
        append(&nodes[2], &last, 1, "only in the WAL"),
        nodes[2].call(deleted.clone(), Op::Delete)
    );
    drop(nodes);

    // The second time, no node has run in between.
    lose_and_rebuild(&rig).await;
    lose_and_rebuild(&rig).await;
    let node = &rig.start(2).await[0];
    assert_eq!(read_all(node, &last).await.unwrap(), ["in a run", "only in the WAL"]);
    assert_eq!(read_all(node, &deleted).await, Err(Refusal::NotFound));
    assert_eq!(append(node, &last, 1, "a retry").await.records, ack.records);
    for stream in 2..20 {
        assert_eq!(read_all(node, &name(stream)).await.unwrap(), ["in a run"]);
    }
    assert!(rig.verify().await.clean);
}

#[tokio::test(start_paused = true)]
async fn a_node_that_still_runs_has_its_appends_kept_or_not_acknowledged() {
    let rig = Rig::new();
    let (old, faults) = rig.start_faulty().await;
    create(&old, &name(0)).await;
    let _outage = faults.hold("sql");
    let mut acknowledged = Vec::new();
    let appends = async {
        while old.call(name(0), stamped(acknowledged.len() as u64, "x")).await.is_ok() {
            acknowledged.push("x");
            rig.host.sleep(Duration::from_millis(10)).await;
        }
    };
    tokio::join!(appends, lose_and_rebuild(&rig));

    let found = read_all(&rig.start(1).await[0], &name(0)).await.unwrap();
    assert!(acknowledged.len() > 50 && found.starts_with(&vec!["x".into(); acknowledged.len()]));
}

#[tokio::test(start_paused = true)]
async fn a_shard_is_kept_between_its_release_and_its_adoption() {
    let rig = Rig::new();
    let (old, (new, faults)) = (rig.start(1).await.remove(0), rig.start_faulty().await);
    let (moved, released) = (name_at(&old), rig.host.count(Event::ShardReleased));
    create(&old, &moved).await;
    append(&old, &moved, 0, "kept").await;
    let _adoption = faults.hold("put marks/");
    plan_shard(&old, &moved, Plan::Move(new.epoch().unwrap())).await;
    rig.until("the release", async || rig.host.count(Event::ShardReleased) > released).await;
    // The old owner goes on to save later markers, and to delete the WAL that held the record.
    create(&old, &name_at(&old)).await;
    rig.until_trimmed().await;
    drop((old, new));

    lose_and_rebuild(&rig).await;
    assert_eq!(read_all(&rig.start(1).await[0], &moved).await.unwrap(), ["kept"]);
}

#[tokio::test(start_paused = true)]
async fn a_dead_nodes_wal_is_not_swept_before_its_shards_are_adopted() {
    let mut rig = Rig::new();
    rig.config.sweep_every = Duration::from_secs(1);
    rig.config.weight = 0;
    let sweeper = rig.try_start().await.unwrap();
    rig.config.weight = 1;
    let owner = rig.start(1).await;
    create(&owner[0], &name(0)).await;
    append(&owner[0], &name(0), 0, "kept").await;
    drop(owner);
    rig.until("the recovery", async || rig.host.count(Event::RecoveryFinished) > 0).await;
    rig.host.sleep(Duration::from_secs(30)).await;
    drop(sweeper);

    lose_and_rebuild(&rig).await;
    assert_eq!(read_all(&rig.start(1).await[0], &name(0)).await.unwrap(), ["kept"]);
}

#[tokio::test(start_paused = true)]
async fn an_old_backup_is_replaced_only_on_demand_and_is_refused_afterwards() {
    let rig = Rig::new();
    drop(rig.start(1).await);
    let latest = rig.database.backup();
    let refused = try_rebuild(&rig, RebuildConsent::default()).await;
    assert!(matches!(refused, Err(RebuildError::DatabaseInUse)));

    try_rebuild(&rig, REPLACE).await.unwrap();
    rig.database.restore(latest);
    assert!(rig.try_start().await.err().is_some_and(is_behind));
}

#[tokio::test(start_paused = true)]
async fn a_cluster_whose_database_works_is_left_alone() {
    let rig = Rig::new();
    let node = &rig.start(1).await[0];
    let mut elsewhere = Rig::new();
    elsewhere.store = rig.store.clone();
    for mistaken in [&elsewhere, &rig] {
        assert!(matches!(try_rebuild(mistaken, REPLACE).await, Err(RebuildError::BucketInUse)));
    }
    create(node, &name(0)).await;
    rig.until_trimmed().await;
}

#[tokio::test(start_paused = true)]
async fn a_gap_in_a_wal_stops_the_rebuild_unless_its_loss_is_accepted() {
    let mut rig = Rig::new();
    rig.config.checkpoint_every = Duration::from_secs(3600);
    let nodes = rig.start(1).await;
    create(&nodes[0], &name(0)).await;
    for counter in 0..5 {
        append(&nodes[0], &name(0), counter, "x").await;
    }
    drop(nodes);
    rig.store.delete(&rig.keys("log/").await[3..4]).await.unwrap();

    assert!(matches!(try_rebuild(&rig, REPLACE).await, Err(RebuildError::Gap(_))));
    try_rebuild(&rig, RebuildConsent { accept_loss: true, ..REPLACE }).await.unwrap();
    assert_eq!(read_all(&rig.start(1).await[0], &name(0)).await.unwrap(), ["x", "x"]);
}

#[tokio::test(start_paused = true)]
async fn a_bucket_that_lacks_a_shards_marker_is_not_rebuilt_without_that_shard() {
    let rig = Rig::new();
    let nodes = rig.start(2).await;
    for node in &nodes {
        create(node, &name_at(node)).await;
    }
    rig.host.sleep(Duration::from_secs(5)).await;
    drop(nodes);
    rig.store.delete(&rig.keys("marks/").await[..1]).await.unwrap();
    assert!(matches!(try_rebuild(&rig, REPLACE).await, Err(RebuildError::NoRoot(_))));
}
