//! Undoing a deletion: what comes back, and what ends the time for it.

use std::time::Duration;

use freshet_admission::Tenant;
use freshet_core::feed::FeedStart;
use freshet_core::stream::fork::Fork;
use freshet_core::stream::{Answer, Append, Create, Expiry, Op, Refusal, Settings, Start};
use freshet_core::{Bodies, StreamName};
use freshet_node::Node;
use freshet_rig::feed::open;
use freshet_rig::undo::{delete_and_keep, list_deleted, undelete};
use freshet_rig::{Rig, append, create, name, read_all, soon};
use futures::future::join_all;

async fn create_with_record(node: &Node, name: &StreamName, body: &str) {
    create(node, name).await;
    append(node, name, 0, body).await;
}

#[tokio::test(start_paused = true)]
async fn a_stream_comes_back_with_its_id_times_producers_and_settings_but_only_under_a_free_name() {
    let rig = Rig::new();
    let node = &rig.start(2).await[0];
    let settings = Settings { expiry: Expiry::Idle { seconds: 60 }, ..Settings::default() };
    node.call(name(0), Op::Create(Create { settings, ..Create::default() })).await.unwrap();
    append(node, &name(0), 0, "old").await;
    let read = async || match node.call(name(0), Op::read(Start::Oldest)).await {
        Ok(Answer::Read(chunk)) => {
            (chunk.info.offset(chunk.info.next), chunk.info.settings, chunk.spans)
        }
        other => panic!("{other:?}"),
    };
    let before = read().await;
    delete_and_keep(node, &name(0)).await;
    assert_eq!(read_all(node, &name(0)).await, Err(Refusal::NotFound));
    create_with_record(node, &name(0), "new").await;
    rig.host.sleep(Duration::from_secs(120)).await;

    let [deleted] = &list_deleted(node).await[..] else { panic!() };
    assert_eq!((deleted.by.as_deref(), deleted.in_use), (Some("tester"), true));
    assert_eq!(undelete(node, deleted).await.in_use, [name(0)]);
    assert_eq!(read_all(node, &name(0)).await.unwrap(), ["new"]);
    delete_and_keep(node, &name(0)).await;
    for _ in 0..2 {
        assert_eq!(undelete(node, deleted).await.undeleted, 1);
    }
    assert_eq!(read().await, before);
    assert!(append(node, &name(0), 0, "old").await.duplicate);

    // A late copy of the request undoes no later deletion.
    delete_and_keep(node, &name(0)).await;
    assert_eq!(undelete(node, deleted).await.gone, [name(0)]);
}

#[tokio::test(start_paused = true)]
async fn a_live_follower_gets_the_records_again_before_any_later_one() {
    let rig = Rig::new();
    let node = &rig.start(2).await[0];
    create_with_record(node, &name(0), "a").await;
    let mut feed = open(node, FeedStart::Now).await;
    delete_and_keep(node, &name(0)).await;
    while !soon(feed.next()).await.unwrap().changes.iter().any(|it| it.deleted) {}
    let bring_back = async {
        undelete(node, &list_deleted(node).await[0]).await;
        append(node, &name(0), 1, "b").await;
    };
    let follow = async {
        let mut changes = Vec::new();
        while changes.last().is_none_or(|it: &freshet_core::feed::StreamChange| it.next.0 < 2) {
            changes.extend(soon(feed.next()).await.unwrap().changes);
        }
        changes
    };
    let ((), changes) = tokio::join!(bring_back, follow);
    assert!(changes[0].undeleted.is_some());
    assert_eq!(Vec::from_iter(changes.iter().flat_map(|it| it.bodies())), [b"a", b"b"]);
}

#[tokio::test(start_paused = true)]
async fn expiry_keeps_nothing_and_nor_does_the_deletion_of_a_fork_or_its_source() {
    let rig = Rig::new();
    let node = &rig.start(1).await[0];
    let bodies = Bodies::one(b"x").unwrap();
    let expiries =
        [Expiry::Idle { seconds: 1 }, Expiry::At(rig.host.wall() + Duration::from_secs(20))];
    for (number, expiry) in expiries.into_iter().enumerate() {
        let first = Append { bodies: bodies.clone(), or_create: Some(expiry), ..Append::default() };
        node.call(name(number), Op::Append(first)).await.unwrap();
    }
    create_with_record(node, &name(2), "x").await;
    node.fork(name(3), Fork::of(name(2))).await.unwrap();
    for number in 1..4 {
        delete_and_keep(node, &name(number)).await;
    }
    assert_eq!(list_deleted(node).await.len(), 1);
    rig.host.sleep(Duration::from_secs(30)).await;
    assert_eq!(read_all(node, &name(0)).await, Err(Refusal::NotFound));
    assert_eq!(list_deleted(node).await, []);
}

#[tokio::test(start_paused = true)]
async fn kept_records_leave_the_bucket_in_the_time_for_deleted_ones() {
    // Other deletions bring a compaction at any moment of the time for the undo.
    for other_deletion_s in [0, 40, 90] {
        let mut rig = Rig::new();
        (rig.config.stream_object_bytes, rig.config.reclaim_within) = (0, Duration::from_secs(600));
        let node = &rig.start(1).await[0];
        let shard = |name: &_| node.map().shard_of(node.seed().hash(name)).id();
        let other = (1..).map(name).find(|it| shard(it) == shard(&name(0))).unwrap();
        create_with_record(node, &name(0), "doomed").await;
        create(node, &other).await;
        delete_and_keep(node, &name(0)).await;
        rig.host.sleep(Duration::from_secs(other_deletion_s)).await;
        node.call(other, Op::Delete).await.unwrap();
        rig.host.sleep(Duration::from_secs(295 - other_deletion_s)).await;
        assert_eq!((list_deleted(node).await.len(), rig.keys("streams/").await.len()), (1, 1));
        rig.host.sleep(Duration::from_secs(305)).await;
        assert_eq!(rig.keys("streams/").await, [""; 0]);
    }
}

#[tokio::test(start_paused = true)]
async fn an_erasure_takes_every_kept_stream_also_one_that_goes_or_returns_after_its_plan() {
    let rig = Rig::new();
    let node = &rig.start(2).await[0];
    let streams = node.streams(Tenant::DEFAULT);
    // With three streams under each name, a page of names has more than a page of streams.
    let names = Vec::from_iter((0..400).map(name));
    for _ in 0..2 {
        join_all(names.iter().map(async |name| {
            create(node, name).await;
            delete_and_keep(node, name).await;
        }))
        .await;
    }
    join_all(names[1..].iter().map(|name| create(node, name))).await;
    let deleted = list_deleted(node).await;
    let plan = streams.plan_erasure("streams/", None).await.unwrap();
    assert_eq!(list_deleted(node).await, deleted);
    assert_eq!(undelete(node, &deleted[0]).await.undeleted, 1);
    delete_and_keep(node, &name(1)).await;
    streams.erase_roots(plan.streams, plan.planned.as_ref(), &|_| true).await.unwrap();
    let mut after = plan.next_after;
    while after.is_some() {
        after = streams.erase_prefix("streams/", after, &|_| true).await.unwrap().next_after;
    }
    assert_eq!(list_deleted(node).await, []);
    assert_eq!(streams.list("streams/", None, 1000).await.unwrap().streams, []);
    assert_eq!(undelete(node, &deleted[1]).await.gone, [name(0)]);
}

#[tokio::test(start_paused = true)]
async fn neither_an_undo_nor_its_follower_waits_for_a_rare_checkpoint() {
    let mut rig = Rig::new();
    rig.config.checkpoint_every = Duration::from_secs(300);
    let node = &rig.start(2).await[0];
    create_with_record(node, &name(0), "a").await;
    let mut feed = open(node, FeedStart::Now).await;
    delete_and_keep(node, &name(0)).await;
    let start = rig.host.now();
    assert_eq!(undelete(node, &list_deleted(node).await[0]).await.undeleted, 1);
    while !soon(feed.next()).await.unwrap().changes.iter().any(|it| it.undeleted.is_some()) {
        assert!(rig.host.now() - start < Duration::from_secs(20));
    }

    // Checkpoints are rare again afterwards.
    rig.host.sleep(Duration::from_secs(20)).await;
    let runs = rig.keys("runs/").await;
    assert!(!runs.is_empty());
    append(node, &name(0), 1, "b").await;
    rig.host.sleep(Duration::from_secs(20)).await;
    assert!(rig.keys("runs/").await.iter().all(|it| runs.contains(it)));
}
