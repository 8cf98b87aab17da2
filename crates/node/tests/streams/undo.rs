//! Undoing a deletion: what comes back, and what ends the time for it.

use std::time::Duration;

use freshet_admission::Tenant;
use freshet_core::erasure::{PrefixError, RestoredFork};
use freshet_core::feed::FeedStart;
use freshet_core::listing::NameRange;
use freshet_core::stream::fork::{Fork, copy_id};
use freshet_core::stream::{
    Annotate, Answer, Append, Create, Expiry, NotKept, OffsetTerm, Op, ProducerId, Refusal,
    Settings, SnapshotMark, Stamp, Start, Terms,
};
use freshet_core::undo::DeletedStream;
use freshet_core::{Bodies, Seq, StreamId, StreamName, StreamTag, Timestamp};
use freshet_node::Node;
use freshet_rig::backups::Vault;
use freshet_rig::clocked_store::ClockedStore;
use freshet_rig::clocks::{DAY_MS, Skewed, rig_with_database_clock, rig_with_one_clock};
use freshet_rig::erasure::{has_completed, purge};
use freshet_rig::feed::{catch_up, last_position, open};
use freshet_rig::rebuild::lose_and_rebuild;
use freshet_rig::restored_streams::{restore, select};
use freshet_rig::ttl_in_outages::join_as_earlier_release;
use freshet_rig::undo::{delete_and_keep, list_deleted, undelete};
use freshet_rig::{Rig, append, create, name, read_all, soon, stamped};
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
    for (number, answer) in (1..).zip([None, Some(NotKept::Source), Some(NotKept::Fork)]) {
        assert_eq!(delete_and_keep(node, &name(number)).await, answer);
    }
    assert_eq!(list_deleted(node).await.len(), 1);
    let page = node.streams(Tenant::DEFAULT).deleted(NameRange::default(), Timestamp(0)).await;
    assert_eq!(page.unwrap().not_kept, [name(2), name(3)]);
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
        node.call(other, Op::DeleteUnlessForked).await.unwrap();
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

async fn bring_back_only(node: &Node) {
    let [deleted] = &list_deleted(node).await[..] else { panic!("no single stream is kept") };
    assert_eq!(undelete(node, deleted).await.undeleted, 1);
}

#[tokio::test(start_paused = true)]
async fn a_deletion_is_kept_whatever_its_relay_has_added() {
    let rig = Rig::new();
    let node = &rig.start(1).await[0];
    create_with_record(node, &name(0), "a").await;
    assert_eq!(node.call(name(0), Op::Delete).await, Ok(Answer::Deleted));
    bring_back_only(node).await;
    node.call(name(0), Op::DeleteUnlessForked).await.unwrap();
    assert_eq!(list_deleted(node).await, []);
}

fn short_lived_fork_of(source: &StreamName) -> Fork {
    Fork { expiry: Some(Expiry::Idle { seconds: 1 }), ..Fork::of(source.clone()) }
}

#[tokio::test(start_paused = true)]
async fn a_stream_whose_forks_are_gone_is_kept_and_the_calls_behind_its_deletion_find_its_name_free()
 {
    let rig = Rig::new();
    let node = &rig.start(2).await[0];
    create_with_record(node, &name(0), "a").await;
    // They take three rounds of checks.
    for fork in
        join_all((1..600).map(|it| node.fork(name(it), short_lived_fork_of(&name(0))))).await
    {
        fork.unwrap();
    }
    rig.host.sleep(Duration::from_secs(20)).await;
    let ordered = node.ordered_calls();
    let calls = [Op::Delete, Op::Inspect].map(|op| ordered.call(name(0), op));
    assert_eq!(join_all(calls).await, [Ok(Answer::Deleted), Err(Refusal::NotFound)]);
    bring_back_only(node).await;
    assert_eq!(read_all(node, &name(0)).await.unwrap(), ["a"]);
}

#[tokio::test(start_paused = true)]
async fn a_jump_of_the_clock_takes_no_time_from_an_undo() {
    let (mut rig, machine) = rig_with_one_clock();
    rig.config.keep_deleted = Duration::from_secs(120);
    let node = &machine.in_boot(0).start(&mut rig).await;
    for name in [name(0), name(1)] {
        create_with_record(node, &name, "a").await;
        delete_and_keep(node, &name).await;
    }
    machine.wall.set(DAY_MS);
    rig.host.sleep(Duration::from_secs(100)).await;
    let deleted = list_deleted(node).await;
    assert_eq!(deleted.len(), 2);
    assert!(deleted[0].kept_until_ms > node.host().wall());
    assert_eq!(undelete(node, &deleted[0]).await.undeleted, 1);
    rig.host.sleep(Duration::from_secs(60)).await;
    assert_eq!(list_deleted(node).await, []);
    assert_eq!(undelete(node, &deleted[1]).await.gone, [name(1)]);
}

#[tokio::test(start_paused = true)]
async fn a_purge_spares_what_is_deleted_after_its_request_even_across_a_failover() {
    let rig = Rig::new();
    let (node, faults) = rig.start_faulty().await;
    for name in [name(0), name(1)] {
        create_with_record(&node, &name, "a").await;
    }
    delete_and_keep(&node, &name(0)).await;
    let _no_checkpoint = faults.hold("put runs/");
    let id = node.request_purge().await.unwrap();
    rig.until("the news", async || node.map().position >= id).await;
    delete_and_keep(&node, &name(1)).await;
    drop(node);
    let node = &rig.start(1).await[0];
    rig.until("the purge", async || has_completed(node, id)).await;
    assert_eq!(Vec::from_iter(list_deleted(node).await.into_iter().map(|it| it.name)), [name(1)]);
    purge(&rig, node).await;
    assert_eq!(list_deleted(node).await, []);
}

#[tokio::test(start_paused = true)]
async fn a_purge_does_not_wait_for_rare_checkpoints() {
    let mut rig = Rig::new();
    rig.config.checkpoint_every = Duration::from_secs(300);
    let node = &rig.start(2).await[0];
    create_with_record(node, &name(0), "a").await;
    delete_and_keep(node, &name(0)).await;
    let start = rig.host.now();
    purge(&rig, node).await;
    assert!(rig.host.now() - start < Duration::from_secs(60), "{:?}", rig.host.now() - start);
}

#[tokio::test(start_paused = true)]
async fn the_stream_that_a_restore_overwrites_is_kept() {
    let rig = Rig::new();
    let node = &rig.start(1).await[0];
    create_with_record(node, &name(0), "placed").await;
    let snapshot = Annotate { meta: None, snapshot: Some(SnapshotMark::FirstRecord) };
    let terms = Terms { annotate: Some(Box::new(snapshot)), ..Terms::default() };
    let streams = node.streams(Tenant::DEFAULT);
    streams.call_conditional(name(0), stamped(1, "packed"), terms).await.unwrap();
    let annotations =
        async || node.call(name(0), Op::Inspect).await.unwrap().annotations().cloned();
    let (vault, saved) = (Vault::of(&rig), annotations().await);
    let backup = vault.take().await;
    append(node, &name(0), 2, "paid").await;
    restore(node, (&vault, &backup), select("streams/", true)).await;
    assert_eq!(read_all(node, &name(0)).await.unwrap(), ["placed", "packed"]);
    assert_eq!(annotations().await, saved);
    node.call(name(0), Op::DeleteUnlessForked).await.unwrap();
    bring_back_only(node).await;
    assert_eq!(read_all(node, &name(0)).await.unwrap(), ["placed", "packed", "paid"]);
}

#[tokio::test(start_paused = true)]
async fn a_copy_that_names_no_ancestors_is_kept_until_the_erasure_of_one_that_refers_to_it() {
    let rig = Rig::new();
    let node = &rig.start(1).await[0];
    let streams = node.streams(Tenant::DEFAULT);
    // A restore before version 3 has imported a stream, and linked the copy to its original's name.
    let original = StreamTag::of(StreamId::default());
    let stamp = Stamp { producer: ProducerId::new("restore").unwrap(), epoch: 0, counter: 0 };
    let import = Append {
        bodies: Bodies::one(b"a").unwrap(),
        stamp: Some(stamp),
        if_next: Some(Seq(0)),
        or_create: Some(Expiry::Never),
        ..Append::default()
    };
    let offsets = Some(Box::new(OffsetTerm::CopyOf(vec![original.at(Seq(1))])));
    let terms = Terms { offsets, ..Terms::default() };
    streams.call_conditional(name(1), Op::Import(import), terms).await.unwrap();
    let id = copy_id(original, &name(1), None);
    let link = RestoredFork { name: name(1), id, ancestor: name(0) };
    streams.link_restored_forks(vec![link]).await.unwrap();

    assert_eq!(delete_and_keep(node, &name(1)).await, None);
    bring_back_only(node).await;
    // The purge checks the link while the copy is kept.
    let id = node.request_purge().await.unwrap();
    rig.until("the news", async || node.map().position >= id).await;
    assert_eq!(delete_and_keep(node, &name(1)).await, None);
    rig.until("the purge", async || has_completed(node, id)).await;
    assert_eq!(list_deleted(node).await.len(), 1);
    streams.erase(name(0), &|_| true).await.unwrap();
    assert_eq!(list_deleted(node).await, []);
}

#[tokio::test(start_paused = true)]
async fn a_stream_comes_back_with_the_time_of_its_last_change() {
    let rig = Rig::new();
    let node = rig.start(1).await.remove(0);
    let changed = async |node: &Node| {
        let Ok(Answer::Found(info)) = node.call(name(0), Op::Inspect).await else { panic!() };
        let listed = node.streams(Tenant::DEFAULT).list("", None, 1).await.unwrap().streams;
        (info.activity.unwrap().changed, listed[0].changed_ms)
    };
    create_with_record(&node, &name(0), "a").await;
    let before = changed(&node).await;
    delete_and_keep(&node, &name(0)).await;
    bring_back_only(&node).await;
    assert_eq!(changed(&node).await, before);
    rig.until_trimmed().await;
    drop(node);
    assert_eq!(changed(&rig.start(1).await[0]).await, before);
}

#[tokio::test(start_paused = true)]
async fn a_kept_neighbour_neither_blocks_an_erasure_nor_goes_with_it() {
    let rig = Rig::new();
    let node = &rig.start(2).await[0];
    let [own, neighbour] = ["users/4/chat", "users/42/chat"].map(|it| StreamName::new(it).unwrap());
    for name in [&own, &neighbour] {
        create(node, name).await;
        delete_and_keep(node, name).await;
    }
    node.streams(Tenant::DEFAULT).erase_prefix("users/4", None, &|_| true).await.unwrap();
    assert_eq!(Vec::from_iter(list_deleted(node).await.into_iter().map(|it| it.name)), [neighbour]);
}

/// An undo takes such a prefix as it is, and so would bring back what seems to have been erased.
#[tokio::test(start_paused = true)]
async fn a_kept_stream_refuses_an_erasure_whose_prefix_ends_in_a_separator_other_than_a_slash() {
    let rig = Rig::new();
    let node = &rig.start(2).await[0];
    let kept = StreamName::new("chat:42:a").unwrap();
    create(node, &kept).await;
    delete_and_keep(node, &kept).await;
    let erased = node.streams(Tenant::DEFAULT).erase_prefix("chat:42:", None, &|_| true).await;
    assert!(
        matches!(erased, Err(PrefixError::InsideSegment { neighbour, .. }) if neighbour == kept)
    );
}

#[tokio::test(start_paused = true)]
async fn a_stream_that_a_boot_with_a_wrong_clock_has_expired_comes_back_once_the_clock_is_right() {
    let (mut rig, machine) = rig_with_one_clock();
    let node = machine.in_boot(0).start(&mut rig).await;
    let expiry = Expiry::At(node.host().wall() + Duration::from_secs(3600));
    let bodies = Bodies::one(b"a").unwrap();
    let first = Append { bodies, or_create: Some(expiry), ..Append::default() };
    node.call(name(0), Op::Append(first)).await.unwrap();
    drop(node);

    machine.wall.set(DAY_MS);
    let node = machine.in_boot(1).start(&mut rig).await;
    rig.until("the expiry", async || read_all(&node, &name(0)).await == Err(Refusal::NotFound))
        .await;
    drop(node);

    machine.wall.set(0);
    let node = &machine.in_boot(2).start(&mut rig).await;
    let is_right = async || node.host().wall() < rig.host.wall() + Duration::from_secs(60);
    rig.until("the right time", is_right).await;
    bring_back_only(node).await;
    assert_eq!(read_all(node, &name(0)).await.unwrap(), ["a"]);
}

#[tokio::test(start_paused = true)]
async fn a_stream_that_three_wrong_clocks_have_expired_in_a_bucket_comes_back_once_they_are_right()
{
    let (mut rig, database_clock) = rig_with_database_clock();
    let (store, machine) = (ClockedStore::install(&mut rig), Skewed::by(0, &rig));
    let set_clocks = |lead| [&database_clock, &store.skew, &machine.wall].map(|it| it.set(lead));
    let node = machine.in_boot(0).start(&mut rig).await;
    let expiry = Expiry::At(node.host().wall() + Duration::from_secs(3600));
    let bodies = Bodies::one(b"a").unwrap();
    let first = Append { bodies, or_create: Some(expiry), ..Append::default() };
    node.call(name(0), Op::Append(first)).await.unwrap();
    drop(node);

    set_clocks(DAY_MS);
    let node = machine.in_boot(1).start(&mut rig).await;
    rig.until("the expiry", async || read_all(&node, &name(0)).await == Err(Refusal::NotFound))
        .await;
    drop(node);

    set_clocks(0);
    let node = &machine.in_boot(2).start(&mut rig).await;
    let is_right = async || node.host().wall() < rig.host.wall() + Duration::from_secs(60);
    rig.until("the right time", is_right).await;
    bring_back_only(node).await;
    assert_eq!(read_all(node, &name(0)).await.unwrap(), ["a"]);
}

#[tokio::test(start_paused = true)]
async fn only_the_return_of_an_older_stream_counts_as_an_earlier_run_of_the_undo() {
    let rig = Rig::new();
    let node = &rig.start(1).await[0];
    for life in ["first", "second", "third"] {
        create_with_record(node, &name(0), life).await;
        delete_and_keep(node, &name(0)).await;
    }
    assert_eq!(undelete(node, &list_deleted(node).await[1]).await.undeleted, 1);
    let others = list_deleted(node).await.into_iter().map(|it| it.other_undeleted_ms.is_some());
    assert_eq!(Vec::from_iter(others), [false, true]);
}

/// A purge checks the link, and stops the import that has not come.
#[tokio::test(start_paused = true)]
async fn a_forks_restore_that_is_cut_short_is_no_deletion() {
    let rig = Rig::new();
    let node = &rig.start(1).await[0];
    let streams = node.streams(Tenant::DEFAULT);
    let look_up = async || node.call(name(1), Op::LookUpName).await.unwrap();
    let (condition, position) = (look_up().await, last_position(node).await);
    let id = copy_id(StreamTag(1), &name(1), None);
    let link = RestoredFork { name: name(1), id, ancestor: name(0) };
    streams.link_restored_forks(vec![link]).await.unwrap();

    let id = node.request_purge().await.unwrap();
    let ends_without_a_word = async || {
        assert_eq!(catch_up(node, position.clone()).await.summary(), [].into());
        let deleted = streams.deleted(NameRange::default(), Timestamp(0)).await.unwrap();
        assert!(!deleted.not_kept.contains(&name(1)));
        has_completed(node, id)
    };
    rig.until("the purge", ends_without_a_word).await;
    assert_ne!(look_up().await, condition);
}

/// The streams of the name `name(0)` that were deleted `since` then, in the order in which an undo takes them.
async fn deleted_since(node: &Node, since: Timestamp) -> Vec<DeletedStream> {
    node.streams(Tenant::DEFAULT).deleted(NameRange::default(), since).await.unwrap().streams
}

#[tokio::test(start_paused = true)]
async fn each_time_reaches_the_same_stream_however_often_that_is_brought_back_and_deleted() {
    let rig = Rig::new();
    let mut node = rig.start(1).await.remove(0);
    for life in ["first", "second", "third"] {
        create_with_record(&node, &name(0), life).await;
        delete_and_keep(&node, &name(0)).await;
    }
    let at_first = list_deleted(&node).await;
    for (round, wanted) in [0, 0, 1, 0, 2, 1, 1, 0, 2, 0, 1, 2].into_iter().enumerate() {
        let DeletedStream { id, deleted_ms: since, .. } = &at_first[wanted];
        let chosen = deleted_since(&node, *since).await.remove(0);
        assert_eq!(chosen.id, *id, "round {round}");
        assert_eq!(undelete(&node, &chosen).await.undeleted, 1);
        append(&node, &name(0), 1, "more").await;
        // A repeat has nothing left to do. One from before an older stream's deletion finds the name in use.
        for (index, earlier) in at_first.iter().enumerate().take(wanted + 1) {
            let others = deleted_since(&node, earlier.deleted_ms).await;
            let first = others.iter().find(|it| it.other_undeleted_ms.is_none());
            let expected = (index < wanted).then_some(&earlier.id);
            assert_eq!(first.map(|it| &it.id), expected, "round {round}");
        }
        delete_and_keep(&node, &name(0)).await;
        if round % 4 == 0 {
            drop(node);
            node = rig.start(1).await.remove(0);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn an_undo_before_the_upgrade_is_finalised_leaves_nothing_for_verify_to_report() {
    let mut rig = Rig::new();
    rig.config.tuning.compaction_fan_in = 20;
    rig.seal(join_as_earlier_release(&rig).await).await;
    let node = &rig.start(1).await[0];
    create_with_record(node, &name(0), "a").await;
    delete_and_keep(node, &name(0)).await;
    bring_back_only(node).await;
    for _ in 0..3 {
        rig.until_trimmed().await;
        node.call(name(0), Op::Claim { if_epoch: None }).await.unwrap();
    }
    rig.until_trimmed().await;
    assert_eq!(rig.verify().await.problems, [""; 0]);
}

#[tokio::test(start_paused = true)]
async fn no_stream_that_was_kept_before_a_rebuild_returns_after_thousands_of_erasures() {
    let rig = Rig::new();
    let node = rig.start(1).await.remove(0);
    create_with_record(&node, &name(0), "a").await;
    delete_and_keep(&node, &name(0)).await;
    drop(node);
    lose_and_rebuild(&rig).await;
    let node = &rig.start(1).await[0];
    assert_eq!(list_deleted(node).await, []);
    for round in 0..90 {
        let erase = async |number| {
            let prefix = format!("users/{round}-{number}");
            node.streams(Tenant::DEFAULT).erase_prefix(&prefix, None, &|_| true).await.unwrap();
        };
        join_all((0..100).map(erase)).await;
    }
    assert_eq!(list_deleted(node).await, []);
}

/// Whether the same `since` reaches the first of two streams, before and after that is brought back and deleted again.
async fn repeat_reaches_the_same_stream(node: &Node) -> bool {
    create_with_record(node, &name(0), "first").await;
    let ops = [Op::Delete, Op::Create(Create::default()), Op::Delete];
    join_all(ops.map(|op| node.call(name(0), op))).await;
    let deleted = list_deleted(node).await;
    assert_eq!(deleted[0].deleted_ms, deleted[1].deleted_ms);
    assert_eq!(deleted_since(node, Timestamp(1)).await[0], deleted[0]);
    assert_eq!(undelete(node, &deleted[0]).await.undeleted, 1);
    delete_and_keep(node, &name(0)).await;
    deleted_since(node, Timestamp(1)).await[0].id == deleted[0].id
}

#[tokio::test(start_paused = true)]
async fn a_repeated_undo_keeps_the_order_of_two_deletions_in_one_millisecond() {
    let rig = Rig::new();
    assert!(repeat_reaches_the_same_stream(&rig.start(1).await[0]).await);
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "bug 723")]
async fn a_repeated_undo_gives_the_same_stream_before_the_upgrade_is_finalised() {
    let rig = Rig::new();
    rig.seal(join_as_earlier_release(&rig).await).await;
    assert!(repeat_reaches_the_same_stream(&rig.start(1).await[0]).await, "bug 723");
}
