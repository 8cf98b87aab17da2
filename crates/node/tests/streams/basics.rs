//! The basic promises, through a failover, a move, a compaction and an old database.

use std::time::Duration;

use freshet_core::Seq;
use freshet_core::cluster::{Command, Plan};
use freshet_core::codec::Versioned;
use freshet_core::stream::{Answer, Create, Expiry, Op, Refusal, Settings, Start};
use freshet_host::Event;
use freshet_meta::{CatchUp, Database, MapSnapshot};
use freshet_node::{Fatal, Mismatch};
use freshet_rig::wal;
use freshet_rig::{Rig, append, create, is_behind, name, read_all, stamped};
use futures::future::join_all;

#[tokio::test(start_paused = true)]
async fn tails_and_producers_carry_on_when_an_owner_dies() {
    let rig = Rig::new();
    let mut nodes = rig.start(3).await;
    let names: Vec<_> = (0..40).map(name).collect();
    let mut tails = Vec::new();
    for name in &names {
        create(&nodes[0], name).await;
        let mut tail = nodes[2].tail(name.clone(), Start::Oldest);
        assert!(tail.next().await.unwrap().spans.is_empty());
        tails.push(tail);
    }
    join_all(names.iter().map(|name| append(&nodes[1], name, 0, "before"))).await;

    drop(nodes.remove(0));
    for (name, tail) in names.iter().zip(&mut tails) {
        let again = append(&nodes[0], name, 0, "before").await;
        assert_eq!((again.duplicate, again.records), (true, Some(Seq(0)..Seq(1))));
        append(&nodes[0], name, 1, "after").await;
        let mut seen = Vec::new();
        while seen.len() < 2 {
            seen.extend(tail.next().await.unwrap().bodies().map(<[u8]>::to_vec));
        }
        assert_eq!(seen, [b"before".to_vec(), b"after".to_vec()]);
    }
}

#[tokio::test(start_paused = true)]
async fn changes_keep_their_order_while_shards_move() {
    let rig = Rig::new();
    let nodes = rig.start(2).await;
    let names: Vec<_> = (0..16).map(name).collect();
    join_all(names.iter().map(|name| create(&nodes[0], name))).await;
    let write = async {
        let mut calls = Vec::new();
        for counter in 0..400 {
            for name in &names {
                let Op::Append(mut append) = stamped(0, &counter.to_string()) else {
                    unreachable!()
                };
                append.stamp = None;
                calls.push(nodes[1].call(name.clone(), Op::Append(append)));
            }
            rig.host.sleep(Duration::from_millis(2)).await;
        }
        join_all(calls).await
    };
    let (answers, ()) = futures::join!(write, nodes[0].drain());
    assert!(answers.iter().all(Result::is_ok));
    assert_eq!(nodes[0].gauges().shards, 0);
    let expected: Vec<_> = (0..400).map(|counter| counter.to_string()).collect();
    for name in &names {
        assert_eq!(read_all(&nodes[0], name).await.unwrap(), expected);
    }
}

#[tokio::test(start_paused = true)]
async fn an_append_waits_for_the_one_that_it_has_overtaken() {
    let rig = Rig::new();
    let node = &rig.start(1).await[0];
    create(node, &name(0)).await;
    let calls =
        [2, 1, 0, 9].map(|counter| node.call(name(0), stamped(counter, &counter.to_string())));
    let answers = join_all(calls).await;
    assert!(answers[..3].iter().all(Result::is_ok));
    assert_eq!(answers[3], Err(Refusal::ProducerGap { expected: 3, received: 9 }));
    assert_eq!(read_all(node, &name(0)).await.unwrap(), ["0", "1", "2"]);
}

#[tokio::test(start_paused = true)]
async fn histories_outlive_compactions_eviction_and_every_node() {
    let mut rig = Rig::new();
    (rig.config.stream_object_bytes, rig.config.idle_after) = (2000, Duration::from_millis(100));
    let nodes = rig.start(2).await;
    let body = |stream: usize, counter: u64| format!("{counter:>width$}", width = 4 << stream);
    join_all((0..8).map(async |stream| {
        create(&nodes[0], &name(stream)).await;
        for counter in 0..200 {
            append(&nodes[stream % 2], &name(stream), counter, &body(stream, counter)).await;
            rig.host.sleep(Duration::from_millis(300)).await;
        }
    }))
    .await;
    for event in [Event::Compacted, Event::StreamObjectsJoined, Event::StreamEvicted] {
        assert!(rig.host.count(event) > 0, "{event:?}");
    }

    drop(nodes);
    let node = &rig.start(1).await[0];
    for stream in 0..8 {
        let expected: Vec<_> = (0..200).map(|counter| body(stream, counter)).collect();
        assert_eq!(read_all(node, &name(stream)).await.unwrap(), expected);
    }
    let verification = rig.verify().await;
    assert_eq!((verification.problems, verification.records), (Vec::new(), 1600));
}

#[tokio::test(start_paused = true)]
async fn deleted_trimmed_and_expired_records_leave_the_bucket_untouched() {
    let mut rig = Rig::new();
    (rig.config.stream_object_bytes, rig.config.reclaim_within) = (0, Duration::from_secs(6));
    let node = &rig.start(1).await[0];
    let expiry = Expiry::At(rig.host.wall() + Duration::from_secs(20));
    let settings = Settings { expiry, ..Settings::default() };
    node.call(name(2), Op::Create(Create { settings, ..Create::default() })).await.unwrap();
    join_all([0, 1].map(async |stream| create(node, &name(stream)).await)).await;
    join_all([0, 1, 2].map(async |stream| append(node, &name(stream), 0, "doomed").await)).await;
    rig.until("stream objects", async || rig.stream_objects().await == 3).await;

    assert_eq!(node.call(name(0), Op::Delete).await, Ok(Answer::Deleted));
    node.call(name(1), Op::Trim { before: Seq(1) }).await.unwrap();
    rig.until("no stream objects", async || rig.keys("streams/").await.is_empty()).await;
    rig.until("no orphans", async || rig.verify().await.unreferenced.is_empty()).await;
    let verification = rig.verify().await;
    assert_eq!((verification.streams, verification.live_bytes), (1, 0));
    let objects = async || wal::wal_objects(&*rig.store).await;
    assert!(!objects().await.iter().any(|it| it.body.windows(6).any(|bytes| bytes == b"doomed")));
    rig.until("no entries", async || objects().await.iter().all(|it| it.batches.is_empty())).await;
}

#[tokio::test(start_paused = true)]
async fn a_database_from_an_old_backup_is_refused_and_nothing_is_deleted() {
    let rig = Rig::new();
    let nodes = rig.start(1).await;
    let backup = rig.database.backup();
    create(&nodes[0], &name(0)).await;
    rig.until_trimmed().await;

    rig.database.restore(backup);
    let before = rig.keys("runs/").await;
    assert!(rig.try_start().await.is_err_and(is_behind));
    create(&nodes[0], &name(1)).await;
    assert!(is_behind(nodes[0].stopped().await));
    let after = rig.keys("runs/").await;
    assert!(before.iter().all(|key| after.contains(key)));
}

#[tokio::test(start_paused = true)]
async fn a_bucket_of_another_cluster_is_refused() {
    let first = Rig::new();
    let _nodes = first.start(1).await;
    let mut second = Rig::new();
    second.store = first.store.clone();
    assert!(matches!(second.try_start().await, Err(Fatal::Mismatch(Mismatch::OtherCluster))));
}

#[tokio::test(start_paused = true)]
async fn markers_do_not_pile_up_between_sweeps_however_many_shards_move() {
    let mut rig = Rig::new();
    rig.config.tuning.compaction_fan_in = 2;
    let nodes = rig.start(3).await;
    let names: Vec<_> = (0..40).map(name).collect();
    join_all(names.iter().map(|name| create(&nodes[0], name))).await;
    // The sweep that a new coordinator makes is over by then.
    rig.host.sleep(Duration::from_secs(15)).await;
    for round in 0..100 {
        let (map, new_owner) = (nodes[0].map(), nodes[round % 3].epoch().unwrap());
        let shard = map.shard_of(nodes[0].seed().hash(&names[round % 40]));
        nodes[0]
            .propose(Command::ChangePlans(vec![shard.plan_change(Some(Plan::Move(new_owner)))]))
            .await
            .unwrap();
        join_all(names.iter().map(|name| append(&nodes[0], name, round as u64, "x"))).await;
        rig.host.sleep(Duration::from_millis(130)).await;
    }
    let markers = rig.keys("marks/").await;
    assert!(markers.len() <= 3 * nodes.len(), "{} markers", markers.len());
}

#[tokio::test(start_paused = true)]
async fn a_running_node_refuses_a_log_that_went_back_and_has_grown_past_it() {
    let rig = Rig::new();
    let node = &rig.start(1).await[0];
    let reweigh = |weight| Command::SetWeight { node: node.epoch().unwrap(), weight };
    let (backup, before) = (rig.database.backup(), node.map().position);
    node.propose(reweigh(2)).await.unwrap();
    rig.until("the lost command", async || node.map().position > before).await;

    // Nothing here waits, so the node never sees the log while it is short.
    rig.database.restore(backup);
    for weight in [3, 4] {
        rig.database.propose(before, reweigh(weight).to_bytes()).await.unwrap();
    }
    let stopped = rig.host.timeout(Duration::from_secs(10), node.stopped()).await;
    assert!(stopped.is_some_and(is_behind));
}

#[tokio::test(start_paused = true)]
async fn a_running_node_refuses_a_restored_log_however_many_of_its_last_commands_are_the_same() {
    for news in [0, 1] {
        let rig = Rig::new();
        let node = &rig.start(1).await[0];
        let reweigh =
            |weight| Command::SetWeight { node: node.epoch().unwrap(), weight }.to_bytes();
        let (backup, before) = (rig.database.backup(), node.map().position);
        let write = async |first, more| {
            for weight in std::iter::once(first).chain(std::iter::repeat_n(1, more)) {
                rig.database.propose(before, reweigh(weight)).await.unwrap();
            }
        };
        write(2, 20).await;
        rig.until("the lost commands", async || node.map().position == before + 21).await;

        rig.database.restore(backup);
        write(3, 20 + news).await;
        let stopped = rig.host.timeout(Duration::from_secs(10), node.stopped()).await;
        assert!(stopped.is_some_and(is_behind));
    }
}

#[tokio::test(start_paused = true)]
async fn a_snapshot_in_which_a_sealed_node_is_live_is_refused_and_not_waited_on() {
    let rig = Rig::new();
    let first = rig.start(1).await.remove(0);
    let (node, mut lost) = (first.epoch().unwrap(), (*first.map()).clone());
    drop(first);

    rig.database.seal(lost.position, node, Command::Seal(node).to_bytes()).await.unwrap();
    lost.apply(Command::SetWeight { node, weight: 2 });
    let CatchUp { end: at, fingerprint, .. } = rig.database.catch_up(lost.position).await.unwrap();
    let snapshot = MapSnapshot { at, fingerprint, map: lost.to_bytes(), drop_through: at };
    rig.database.save_snapshot(snapshot).await.unwrap();
    assert!(rig.try_start().await.is_err_and(is_behind));
}
