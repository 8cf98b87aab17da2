//! Listing by prefix, wherever the streams happen to be: in the WAL, in runs, or between owners.

use std::collections::BTreeSet;
use std::time::Duration;

use freshet_core::cluster::Plan;
use freshet_core::stream::fork::Fork;
use freshet_core::stream::{Answer, Create, Expiry, Op, Refusal, Retention, Settings, Start};
use freshet_core::{Seq, StreamName};
use freshet_node::{Node, Timeline};
use freshet_rig::{Rig, append, create, name, plan_shard, soon, stamped};
use futures::FutureExt;
use futures::future::join_all;

/// The names, and the number of pages that they took.
async fn list(node: &Node, prefix: &str, limit: usize) -> (Vec<StreamName>, usize) {
    let (mut names, mut after) = (Vec::new(), None);
    for pages in 1.. {
        let page = node.list(prefix, after.clone(), limit).await.unwrap();
        assert!(page.streams.len() <= limit);
        names.extend(page.streams.into_iter().map(|stream| stream.name));
        match page.next_after {
            Some(next) => assert!(after.replace(next.clone()) < Some(next)),
            None => return (names, pages),
        }
    }
    unreachable!()
}

#[tokio::test(start_paused = true)]
async fn a_listing_is_exact_through_compactions_splits_moves_and_a_crash() {
    let mut rig = Rig::new();
    let sizes = &mut rig.config.tuning.sizes;
    (sizes.directory_block_bytes, sizes.object_bytes) = (256, 2048);
    let mut nodes = rig.start(3).await;
    let mut expected = BTreeSet::new();
    for round in 0..24 {
        let node = &nodes[round % nodes.len()];
        let new = Vec::from_iter((0..150).map(|n| name(n * 24 + round)));
        join_all(new.iter().map(|name| create(node, name))).await;
        let doomed = Vec::from_iter(expected.iter().skip(round).step_by(17).cloned());
        let deleted = join_all(doomed.iter().cloned().map(|name| node.call(name, Op::Delete)));
        assert!(deleted.await.iter().all(Result::is_ok));
        expected.extend(new);
        expected.retain(|name| !doomed.contains(name));

        match round % 3 {
            _ if round == 13 => drop(nodes.remove(0)),
            0 => plan_shard(node, &name(round), Plan::Split).await,
            _ => plan_shard(node, &name(round), Plan::Move(node.epoch().unwrap())).await,
        }
        for (node, (prefix, limit)) in nodes.iter().zip([("", 97), ("streams/1", 40), ("s", 1000)])
        {
            let matching = expected.iter().filter(|name| name.as_str().starts_with(prefix));
            assert_eq!(list(node, prefix, limit).await.0, Vec::from_iter(matching.cloned()));
        }
    }
    assert_eq!(list(&nodes[0], "streams/x", 10).await, (Vec::new(), 1));
}

fn chats_of(user: usize) -> Vec<StreamName> {
    Vec::from_iter((0..3).map(|chat| StreamName::new(&format!("users/{user}/{chat}")).unwrap()))
}

#[tokio::test(start_paused = true)]
async fn a_user_is_listed_whole_from_runs_and_from_the_lanes_of_the_wal() {
    let mut rig = Rig::new();
    rig.config.threads = 4;
    let node = &rig.start(1).await[0];
    for chat in 0..3 {
        join_all((0..100).map(async |user| create(node, &chats_of(user)[chat]).await)).await;
        if chat == 0 {
            rig.until_trimmed().await;
        }
    }
    join_all((0..100).map(|user| node.call(chats_of(user).remove(1), Op::Delete))).await;
    let listed = join_all((0..100).map(async |it| list(node, &format!("users/{it}/"), 10).await.0));
    for (user, listed) in listed.await.into_iter().enumerate() {
        assert_eq!(listed, [0, 2].map(|chat| chats_of(user).remove(chat)));
    }
    assert!(node.gauges().uncheckpointed_bytes > 0);
}

#[tokio::test(start_paused = true)]
async fn cold_listings_of_many_users_wait_for_the_store_together() {
    let mut rig = Rig::new();
    rig.config.tuning.sizes.directory_block_bytes = 256;
    let first = rig.start(1).await.remove(0);
    join_all((0..600).flat_map(chats_of).map(async |name| create(&first, &name).await)).await;
    first.leave().await;
    let (node, faults) = rig.start_faulty().await;
    list(&node, "nobody/", 10).await;
    // An idle node keeps only its indexes.
    rig.host.sleep(rig.config.idle_after).await;

    let (round_trip, began) = (Duration::from_millis(100), rig.host.now());
    faults.delay_reads(round_trip);
    let check = async |user| {
        assert_eq!(list(&node, &format!("users/{user}/"), 1000).await.0, chats_of(user));
    };
    let before = faults.calls("get runs/").len();
    join_all((0..600).step_by(10).map(check)).await;
    assert!(faults.calls("get runs/").len() - before >= 60, "the listings were not cold");
    assert!(rig.host.now() - began < 4 * round_trip);
}

#[tokio::test(start_paused = true)]
async fn listings_that_find_most_of_their_blocks_cached_wait_for_the_others_together() {
    let mut rig = Rig::new();
    rig.config.tuning.sizes.directory_block_bytes = 1;
    rig.config.idle_after = Duration::from_secs(20);
    let (node, faults) = rig.start_faulty().await;
    let names_of = |user: usize| {
        let chats = (0..30).map(|chat| format!("chats/{chat:02}"));
        let names = chats.chain((0..10).map(|note| format!("notes/{note}")));
        Vec::from_iter(names.map(|it| StreamName::new(&format!("{user}/{it}")).unwrap()))
    };
    join_all((0..100).flat_map(names_of).map(async |name| create(&node, &name).await)).await;
    rig.until_trimmed().await;
    rig.host.sleep(2 * rig.config.idle_after).await;
    join_all((0..100).map(async |user| list(&node, &format!("{user}/chats/"), 1000).await)).await;

    let (round_trip, began) = (Duration::from_millis(100), rig.host.now());
    faults.delay_reads(round_trip);
    let check =
        async |user| assert_eq!(list(&node, &format!("{user}/"), 1000).await.0, names_of(user));
    let before = faults.calls("get runs/").len();
    join_all((0..100).map(check)).await;
    assert!(faults.calls("get runs/").len() - before >= 100, "the listings were not cold");
    let took = rig.host.now() - began;
    assert!(took < 4 * round_trip, "{took:?}");
}

#[tokio::test(start_paused = true)]
async fn a_page_ends_among_tombstones_and_the_next_goes_on_from_there() {
    let rig = Rig::new();
    let node = &rig.start(1).await[0];
    let names = Vec::from_iter((10_000..15_000).map(name));
    join_all(names.iter().map(|name| create(node, name))).await;
    rig.until_trimmed().await;
    join_all(names[..4999].iter().map(|name| node.call(name.clone(), Op::Delete))).await;
    for _in_the_log_and_then_in_runs in 0..2 {
        let (listed, pages) = list(node, "", 10).await;
        assert_eq!((&listed[..], pages > 1), (&names[4999..], true));
        rig.until_trimmed().await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_listing_shows_no_change_until_it_is_durable() {
    let rig = Rig::new();
    let (node, faults) = rig.start_faulty().await;
    join_all([0, 1].map(async |n| create(&node, &name(n)).await)).await;
    append(&node, &name(0), 0, "durable").await;
    let seen = async || {
        let streams = soon(node.list("", None, 10)).await.unwrap().streams;
        Vec::from_iter(streams.into_iter().map(|stream| (stream.name, stream.next)))
    };

    let log = faults.hold("put log/");
    let changes = [stamped(1, "late"), Op::Delete, Op::Create(Create::default())];
    let changes = join_all(changes.into_iter().enumerate().map(|(n, op)| node.call(name(n), op)));
    log.caught(1).await;
    assert_eq!(seen().await, [(name(0), Seq(1)), (name(1), Seq(0))]);
    drop(log);
    changes.await;
    assert_eq!(seen().await, [(name(0), Seq(2)), (name(2), Seq(0))]);
}

#[tokio::test(start_paused = true)]
async fn bytes_and_the_last_write_add_up_through_failovers_and_count_only_what_is_durable() {
    let rig = Rig::new();
    let (mut node, mut faults) = rig.start_faulty().await;
    create(&node, &name(0)).await;
    let shown = async |node: &Node| {
        let listed = soon(node.list("", None, 10)).await.unwrap().streams.remove(0);
        let Ok(Answer::Found(info)) = node.call(name(0), Op::Inspect).await else { panic!() };
        let activity = info.activity.unwrap();
        assert_eq!((listed.bytes, listed.changed_ms), (activity.bytes, activity.changed));
        (activity.bytes, activity.changed)
    };
    for round in 0..8 {
        rig.host.sleep(Duration::from_secs(1)).await;
        let before = shown(&node).await;
        let log = faults.hold("put log/");
        let sent_at = rig.host.wall();
        let appended = node.call(name(0), stamped(round, "12345"));
        log.caught(1).await;
        assert_eq!(shown(&node).await, before);
        drop(log);
        appended.await.unwrap();
        if round % 2 == 0 {
            drop(node);
            (node, faults) = rig.start_faulty().await;
        }
        let (bytes, changed) = shown(&node).await;
        assert_eq!(bytes, 5 * (round + 1));
        assert!(changed >= sent_at && changed > before.1);
    }
}

#[tokio::test(start_paused = true)]
async fn an_owner_that_cannot_tell_whether_it_has_been_replaced_lists_nothing() {
    let rig = Rig::new();
    let (node, faults) = rig.start_faulty().await;
    create(&node, &name(0)).await;
    let _cut_off = (faults.hold("sql"), faults.hold("put log/"));
    assert_eq!(node.list("", None, 10).await, Err(Refusal::Unavailable));
}

#[tokio::test(start_paused = true)]
async fn an_expired_stream_is_not_listed_unless_a_tail_keeps_it_alive() {
    let rig = Rig::new();
    let node = &rig.start(1).await[0];
    let settings = Settings { expiry: Expiry::Idle { seconds: 1 }, ..Settings::default() };
    let create = Op::Create(Create { settings, ..Create::default() });
    join_all([0, 1].map(|n| node.call(name(n), create.clone()))).await;
    let mut tail = node.tail(name(1), Start::Oldest);
    tail.next().await.unwrap();
    assert!(tail.next().now_or_never().is_none());
    rig.host.sleep(Duration::from_secs(5)).await;
    assert_eq!(list(node, "", 10).await.0, [name(1)]);
}

#[tokio::test(start_paused = true)]
async fn a_source_that_has_expired_unseen_is_left_out_and_its_fork_is_not() {
    let rig = Rig::new();
    let node = &rig.start(1).await[0];
    let settings = Settings { expiry: Expiry::Idle { seconds: 1 }, ..Settings::default() };
    node.call(name(0), Op::Create(Create { settings, ..Create::default() })).await.unwrap();
    node.fork(name(1), Fork { expiry: Some(Expiry::Never), ..Fork::of(name(0)) }).await.unwrap();
    rig.host.sleep(Duration::from_secs(5)).await;
    assert_eq!(list(node, "", 10).await.0, [name(1)]);
}

#[tokio::test(start_paused = true)]
async fn neither_a_read_nor_a_retentions_trim_moves_the_time_of_the_last_change() {
    let rig = Rig::new();
    let node = &rig.start(1).await[0];
    for (stream, expiry) in [Expiry::Never, Expiry::Idle { seconds: 16 }].into_iter().enumerate() {
        let inspect = async || {
            let Ok(Answer::Found(info)) = node.call(name(stream), Op::Inspect).await else {
                panic!()
            };
            (info.first, info.activity.unwrap().changed)
        };
        let settings =
            Settings { expiry, retention: Retention::from_secs(3).ok(), ..Settings::default() };
        node.call(name(stream), Op::Create(Create { settings, ..Create::default() }))
            .await
            .unwrap();
        append(node, &name(stream), 0, "old").await;
        rig.host.sleep(Duration::from_secs(2)).await;
        let read = node.call(name(stream), Op::read(Start::Oldest)).await;
        let Ok(Answer::Read(chunk)) = read else { panic!() };
        rig.host.sleep(Duration::from_secs(3)).await;
        assert_eq!(inspect().await, (Seq(1), chunk.spans[0].timestamp));
    }
}

#[tokio::test(start_paused = true)]
async fn an_append_that_is_on_its_way_does_not_take_the_time_of_change_back_before_a_trim() {
    let rig = Rig::new();
    let (node, faults) = rig.start_faulty().await;
    let changed = async || {
        let Ok(Answer::Found(info)) = node.call(name(0), Op::Inspect).await else { panic!() };
        info.activity.unwrap().changed
    };
    create(&node, &name(0)).await;
    append(&node, &name(0), 0, "old").await;
    let appended = changed().await;
    rig.host.sleep(Duration::from_millis(5)).await;
    node.call(name(0), Op::Trim { before: Seq(1) }).await.unwrap();
    let trimmed = changed().await;
    assert!(trimmed > appended);

    let upload = faults.hold("put log/");
    let inspect = async {
        upload.caught(1).await;
        assert_eq!(changed().await, trimmed);
        drop(upload);
    };
    futures::future::join(append(&node, &name(0), 1, "new"), inspect).await;
}

#[tokio::test(start_paused = true)]
async fn a_listings_wait_for_a_failover_is_explained_as_a_hold() {
    let rig = Rig::new();
    let mut nodes = rig.start(2).await;
    drop(nodes.remove(0));
    let arrived = nodes[0].host().now();
    let listing = Timeline::record(async {
        list(&nodes[0], "", 10).await;
        Timeline::take()
    });
    let (timeline, now) = (listing.await, nodes[0].host().now());
    let phases = Vec::from_iter(timeline.phases(arrived, now));
    let is_most = |&(name, took): &(&str, Duration)| name == "hold" && took > (now - arrived) / 2;
    assert!(phases.iter().any(is_most), "{phases:?} in {:?}", now - arrived);
}
