//! The bucket is enough: a lost database is rebuilt from it, with every acknowledged record.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use freshet_core::cluster::Plan;
use freshet_core::stream::{Op, Refusal};
use freshet_core::{NodeEpoch, StreamName};
use freshet_host::Event;
use freshet_meta::{Database, MemoryBackup, Wanted};
use freshet_node::{Node, RebuildConsent, RebuildError, rebuild};
use freshet_rig::faults::Faults;
use freshet_rig::rebuild::{REPLACE, lose_and_rebuild, try_rebuild};
use freshet_rig::wal::{Harm, holders_of_change};
use freshet_rig::{
    Rig, SKIPPED, append, create, history, is_behind, name, name_at, owns, plan_shard, read_all,
    stamped,
};
use freshet_storage::markers::{ProgressMarker, Roots};
use freshet_storage::{Put, RetryingStore, StoreError};

/// Runs a rebuild whose calls pass through `faults`.
pub async fn rebuild_through(rig: &Rig, faults: &Arc<Faults>) -> Result<(), RebuildError> {
    rebuild(
        rig.host.clone(),
        faults.clone(),
        rig.log_stores.opener(),
        faults.clone(),
        rig.config.clone(),
        REPLACE,
        drop,
    )
    .await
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
async fn a_node_that_still_runs_stops_writing_before_the_rebuild_has_caught_up_with_it() {
    let rig = Rig::new();
    let (old, old_faults) = rig.start_faulty().await;
    create(&old, &name(0)).await;
    let _outage = old_faults.hold("sql");
    let faults = Faults::new(rig.store.clone(), rig.database.clone());
    let reading = faults.hold("get log/");
    let appends = async {
        let mut acknowledged = 0;
        while old.call(name(0), stamped(acknowledged, "x")).await.is_ok() {
            acknowledged += 1;
            assert!(acknowledged < 100, "the node has gone on for 10 s");
            rig.host.sleep(Duration::from_millis(100)).await;
        }
        drop(reading);
        acknowledged as usize
    };
    let (acknowledged, outcome) = tokio::join!(appends, rebuild_through(&rig, &faults));
    outcome.unwrap();

    let found = read_all(&rig.start(1).await[0], &name(0)).await.unwrap();
    assert!(acknowledged > 20 && found.len() >= acknowledged);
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
    sweep_after_the_only_owner_has_died(|_| {}).await;
}

#[tokio::test(start_paused = true)]
async fn a_root_that_the_sweeper_cannot_read_is_not_swept() {
    let denied = StoreError::Denied("403 AccessDenied".to_owned());
    sweep_after_the_only_owner_has_died(|faults| faults.fail_reads("marks/", denied)).await;
}

async fn sweep_after_the_only_owner_has_died(hinder_sweeper: impl FnOnce(&Faults)) {
    let mut rig = Rig::new();
    rig.config.sweep_every = Duration::from_secs(1);
    rig.config.weight = 0;
    let faults = Faults::new(rig.store.clone(), rig.database.clone());
    let sweeper = rig.try_start_with(faults.clone(), faults.clone()).await.unwrap();
    hinder_sweeper(&faults);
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
    for object in holders_of_change(&*rig.store, 3).await {
        object.harm(&*rig.store, Harm::Lost).await;
    }

    assert!(matches!(try_rebuild(&rig, REPLACE).await, Err(RebuildError::Gap(_))));
    try_rebuild(&rig, RebuildConsent { accept_loss: true, ..REPLACE }).await.unwrap();
    assert_eq!(history(&rig.start(1).await[0], &name(0)).await, ["x", "x", SKIPPED]);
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

#[tokio::test(start_paused = true)]
async fn a_torn_marker_is_passed_over_and_a_corrupt_one_is_not() {
    let rig = Rig::new();
    drop(rig.start(1).await);
    let root = rig.keys("marks/").await.pop().unwrap();
    let body = rig.store.get(&root, None).await.unwrap();
    let root = ProgressMarker::parse(&root).unwrap();
    let put = async |marker: ProgressMarker, body: Vec<u8>| {
        rig.store.put(&marker.to_string(), vec![body.into()], Put::Overwrite).await.unwrap();
    };

    // The upload broke off, and the sweep has taken the markers of its node that came before it.
    let lone = ProgressMarker { node: NodeEpoch(root.node.0 + 1), ..root };
    for length in [3, body.len() / 2] {
        put(lone, body[..length].to_vec()).await;
        try_rebuild(&rig, REPLACE).await.unwrap();
    }

    // An earlier marker is no substitute. The first of these bytes is in the length of the frame.
    for damaged in [2, body.len() - 1] {
        let mut body = body.to_vec();
        body[damaged] ^= 1;
        put(ProgressMarker { serial: root.serial + 1, ..root }, body).await;
        assert!(matches!(try_rebuild(&rig, REPLACE).await, Err(RebuildError::Marker(_))));
    }
}

#[tokio::test(start_paused = true)]
async fn a_slow_rebuild_leaves_alone_the_cluster_that_another_has_rebuilt() {
    let rig = Rig::new();
    drop(rig.start(1).await);
    rig.database.restore(MemoryBackup::default());
    let faults = Faults::new(rig.store.clone(), rig.database.clone());
    let marking = faults.hold("put marks/");
    let rival = async {
        marking.caught(1).await;
        let reading = faults.hold("get marks/");
        drop(marking);
        reading.caught(1).await;
        try_rebuild(&rig, RebuildConsent::default()).await.unwrap();
        let node = rig.start(1).await.remove(0);
        create(&node, &name(0)).await;
        drop(reading);
        node
    };
    let (slow, node) = tokio::join!(rebuild_through(&rig, &faults), rival);
    assert!(matches!(slow, Err(RebuildError::Overtaken)), "{slow:?}");
    assert_eq!(faults.calls("put log/"), [""; 0]);
    assert!(rig.host.timeout(Duration::from_secs(30), node.stopped()).await.is_none());
    append(&node, &name(0), 0, "x").await;
}

#[tokio::test(start_paused = true)]
async fn a_rebuild_gives_way_to_a_node_that_claims_the_bucket_just_before_its_marker() {
    let rig = Rig::new();
    let (node, node_faults) = rig.start_faulty().await;
    let faults = Faults::new(rig.store.clone(), rig.database.clone());
    let (pause, marker) = (node_faults.hold("sql snapshot"), faults.hold("put marks/"));
    let claims = rig.host.count(Event::BucketClaimed);
    let resume = async {
        marker.caught(1).await;
        drop(pause);
        rig.until("a claim", async || rig.host.count(Event::BucketClaimed) > claims).await;
        drop(marker);
    };
    let (outcome, ()) = tokio::join!(rebuild_through(&rig, &faults), resume);
    assert!(matches!(outcome, Err(RebuildError::BucketInUse)), "{outcome:?}");
    create(&node, &name(0)).await;
    rig.until_trimmed().await;
}

#[tokio::test(start_paused = true)]
async fn no_node_epoch_is_used_again_though_its_first_marker_has_not_landed() {
    let rig = Rig::new();
    let first = rig.start(1).await;
    let faults = Faults::new(rig.store.clone(), rig.database.clone());
    let marker = faults.hold("put marks/");
    tokio::select! {
        biased;
        _ = rig.try_start_with(faults.clone(), faults.clone()) => unreachable!(),
        () = marker.caught(1) => drop(first),
    }
    let end = async || rig.database.metadata_snapshot(&Wanted::Epochs).await.unwrap().end;
    let lost_end = end().await;
    lose_and_rebuild(&rig).await;
    assert!(end().await >= lost_end);
}

#[tokio::test(start_paused = true)]
async fn the_roots_hold_the_manifests_that_the_database_has() {
    let rig = Rig::new();
    let node = &rig.start(1).await[0];
    create(node, &name(0)).await;
    rig.until_trimmed().await;

    let roots = Roots::read(&RetryingStore::new(rig.store.clone(), rig.host.clone())).await;
    let marked = roots
        .all()
        .iter()
        .flat_map(|root| root.shard().tables.iter().map(|table| table.row(root.range.start)));
    let rows = rig.database.metadata_snapshot(&Wanted::Everything).await.unwrap().tables;
    assert_eq!((rows.len(), Vec::from_iter(marked)), (1, rows));
}

/// Returns three names in different shards of `node`, and the key of a run object. The first two
/// streams have been created, and have their tables in that object.
async fn share_an_object(rig: &Rig, node: &Node) -> ([StreamName; 3], String) {
    let shard_of = |name: &_| node.map().shard_of(node.seed().hash(name)).id();
    let own = (0..1000).map(name).filter(|name| owns(node, name));
    let mut by_shard = BTreeMap::from_iter(own.map(|name| (shard_of(&name), name))).into_values();
    let names = std::array::from_fn(|_| by_shard.next().unwrap());
    tokio::join!(create(node, &names[0]), create(node, &names[1]));
    rig.until_trimmed().await;
    rig.host.sleep(Duration::from_secs(1)).await;
    let [object] = rig.keys("runs/").await.try_into().unwrap();
    (names, object)
}

pub async fn move_shard(rig: &Rig, name: &StreamName, to: &Node) {
    plan_shard(to, name, Plan::Move(to.epoch().unwrap())).await;
    rig.until("the move", async || owns(to, name)).await;
}

#[tokio::test(start_paused = true)]
async fn a_shared_object_stays_until_both_nodes_have_marked_their_compactions() {
    let mut rig = Rig::new();
    rig.config.tuning.compaction_fan_in = 2;
    rig.config.sweep_every = Duration::from_secs(2);
    let (new, (old, faults)) = (rig.start(1).await.remove(0), rig.start_faulty().await);
    let ([stays, moves, _], shared) = share_an_object(&rig, &old).await;
    move_shard(&rig, &moves, &new).await;

    let markers = faults.hold("put marks/");
    for (name, compactions) in [(stays, 1), (moves, 2)] {
        append(&new, &name, 0, "x").await;
        rig.until("a compaction", async || rig.host.count(Event::Compacted) == compactions).await;
    }
    rig.host.sleep(Duration::from_secs(10)).await;
    assert!(rig.verify().await.unreferenced.contains(&shared));
    drop(markers);
    rig.until("the deletion", async || !rig.keys("runs/").await.contains(&shared)).await;
}

#[tokio::test(start_paused = true)]
async fn the_marker_of_an_idle_node_does_not_keep_garbage_for_ever() {
    let mut rig = Rig::new();
    rig.config.tuning.compaction_fan_in = 2;
    rig.config.sweep_every = Duration::from_secs(2);
    let nodes = rig.start(2).await;
    let (busy, idle) = (&nodes[0], &nodes[1]);
    let ([stays, moves, third], shared) = share_an_object(&rig, idle).await;

    // Other shards still refer to both inputs of this compaction, so it leaves no garbage.
    tokio::join!(append(idle, &stays, 0, "x"), create(idle, &third));
    rig.until("a compaction", async || rig.host.count(Event::Compacted) > 0).await;
    move_shard(&rig, &moves, busy).await;
    append(busy, &moves, 0, "x").await;
    rig.until("the deletion", async || !rig.keys("runs/").await.contains(&shared)).await;
}

#[tokio::test(start_paused = true)]
async fn a_store_that_cannot_fence_is_not_rebuilt_from() {
    let mut rig = Rig::new();
    let (node, faults) = rig.start_faulty().await;
    drop(node);
    faults.ignore_conditions();
    rig.store = faults;
    assert!(matches!(try_rebuild(&rig, REPLACE).await, Err(RebuildError::Unconditional)));
}

#[tokio::test(start_paused = true)]
async fn of_two_overlapping_rebuilds_the_later_one_writes_the_database() {
    for step in ["get log/", "sql replace"] {
        let rig = Rig::new();
        drop(rig.start(1).await);
        rig.database.restore(MemoryBackup::default());
        let [earlier, later] = [0; 2].map(|_| Faults::new(rig.store.clone(), rig.database.clone()));
        let (earlier_pause, later_pause) = (earlier.hold(step), later.hold("sql replace"));
        let (earlier_outcome, later_outcome, ()) = tokio::join!(
            rebuild_through(&rig, &earlier),
            async {
                rig.host.sleep(Duration::from_secs(10)).await;
                rebuild_through(&rig, &later).await
            },
            async {
                later_pause.caught(1).await;
                drop(earlier_pause);
                rig.host.sleep(Duration::from_secs(10)).await;
                drop(later_pause);
            }
        );
        assert!(matches!(earlier_outcome, Err(RebuildError::Overtaken)), "{step}");
        later_outcome.unwrap();
        rig.start(1).await;
    }
}

#[tokio::test(start_paused = true)]
async fn nodes_may_reach_a_rebuilt_database_at_another_address_than_the_rebuild_did() {
    let mut rig = Rig::new();
    rig.config.database_addresses = vec!["pooler".to_owned()];
    create(&rig.start(1).await[0], &name(0)).await;
    rig.config.database_addresses = vec!["direct".to_owned()];
    lose_and_rebuild(&rig).await;
    rig.config.database_addresses = vec!["pooler".to_owned()];
    assert!(read_all(&rig.start(1).await[0], &name(0)).await.is_ok());
}

#[tokio::test(start_paused = true)]
async fn a_rebuild_brings_back_a_cluster_whose_claim_is_lost_or_damaged() {
    for is_lost in [true, false] {
        let rig = Rig::new();
        let node = rig.start(1).await.remove(0);
        create(&node, &name(0)).await;
        append(&node, &name(0), 0, "in a run").await;
        rig.until_trimmed().await;
        append(&node, &name(0), 1, "only in the WAL").await;
        drop(node);
        let claim = rig.keys("claims/").await.pop().unwrap();
        if is_lost {
            rig.store.delete(&[claim]).await.unwrap();
        } else {
            let overwrite = freshet_storage::Put::Overwrite;
            rig.store.put(&claim, vec!["torn".into()], overwrite).await.unwrap();
        }

        let refusal = rig.try_start().await.err().unwrap().to_string();
        try_rebuild(&rig, REPLACE).await.unwrap();
        assert!(refusal.contains("freshet rebuild --replace"), "{refusal}");
        let records = read_all(&rig.start(1).await[0], &name(0)).await.unwrap();
        assert_eq!(records, ["in a run", "only in the WAL"]);
    }
}
