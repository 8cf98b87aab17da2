//! How little a node asks of the database, and how it commits to it.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use freshet_core::StreamName;
use freshet_core::cluster::Command;
use freshet_core::stream::{Refusal, Shortage};
use freshet_host::Event;
use freshet_meta::{Database, Wanted};
use freshet_node::Node;
use freshet_rig::faults::Faults;
use freshet_rig::rebuild::lose_and_rebuild;
use freshet_rig::wal::wal_objects;
use freshet_rig::{Rig, SKIPPED, append, create, history, name, name_at, read_all, stamped};
use freshet_storage::ListedObject;
use futures::future::join_all;

#[tokio::test(start_paused = true)]
async fn neither_the_database_nor_a_start_grows_with_the_streams() {
    let footprint = async |streams: usize| {
        let mut rig = Rig::new();
        let owner = &rig.start(1).await[0];
        let names: Vec<StreamName> = (0..streams).map(name).collect();
        join_all(names.iter().map(|name| create(owner, name))).await;
        rig.until_trimmed().await;
        let snapshot = rig.database.metadata_snapshot(&Wanted::Everything).await.unwrap();

        rig.config.weight = 0;
        let (_relay, faults) = rig.start_faulty().await;
        let read_back = faults.calls("put marks/").remove(0).replace("put", "get");
        assert_eq!(faults.calls("get marks/"), [read_back]);
        assert_eq!((faults.calls("get claims/").len(), faults.calls("get").len()), (6, 7));
        (snapshot.end.0, snapshot.tables.iter().map(|row| row.table.len()).sum::<usize>())
    };
    let (few, many) = (footprint(500).await, footprint(10_000).await);
    assert!(many.0 < 2 * few.0 && many.1 < 2 * few.1, "{few:?} became {many:?}");
}

#[tokio::test(start_paused = true)]
async fn without_the_database_an_owner_takes_more_than_its_wal_buffer_holds_but_not_for_ever() {
    let mut rig = Rig::new();
    rig.config.memory_bytes = 16 << 20;
    let (node, faults) = rig.start_faulty().await;
    let (outage, body) = (faults.hold("sql"), "x".repeat(50_000));

    join_all([0, 1].map(async |stream| create(&node, &name(stream)).await)).await;
    append(&node, &name(1), 0, "small").await;
    let mut stored = 0;
    let refusal = loop {
        match node.call(name(0), stamped(stored, &body)).await {
            Ok(_) => stored += 1,
            Err(refusal) => break refusal,
        }
        let gauges = node.gauges();
        assert!(gauges.uncheckpointed_bytes <= gauges.uncheckpointed_limit_bytes + 2 * body.len());
        assert!(stored as usize * body.len() < rig.config.memory_bytes, "it never pushed back");
    };
    assert_eq!(refusal, Refusal::Overloaded(Shortage::Log));
    let buffer_bytes = node.gauges().uncheckpointed_limit_bytes;
    assert!(
        stored as usize * body.len() > 4 * buffer_bytes,
        "it pushed back after {stored} appends"
    );
    assert_eq!(read_all(&node, &name(0)).await.unwrap().len(), stored as usize);
    assert_eq!(read_all(&node, &name(1)).await.unwrap(), ["small"]);

    drop(outage);
    rig.until_trimmed().await;
    append(&node, &name(0), stored, "last").await;
}

/// Appends a record to stream 0 in each of ten checkpoint intervals, and returns the records.
async fn append_through_ten_checkpoints(rig: &Rig, node: &Node) -> Vec<String> {
    let records = Vec::from_iter((0..10).map(|counter| format!("record {counter}")));
    for (counter, record) in (0..).zip(&records) {
        append(node, &name(0), counter, record).await;
        rig.until("a checkpoint", async || node.gauges().uncheckpointed_bytes == 0).await;
    }
    records
}

#[tokio::test(start_paused = true)]
async fn an_owner_that_dies_with_uncommitted_checkpoints_loses_nothing() {
    for is_database_lost in [false, true] {
        let rig = Rig::new();
        let (node, faults) = rig.start_faulty().await;
        create(&node, &name(0)).await;
        let _outage = faults.hold("sql commit");
        let records = append_through_ten_checkpoints(&rig, &node).await;
        drop(node);

        if is_database_lost {
            lose_and_rebuild(&rig).await;
        }
        assert_eq!(read_all(&rig.start(1).await[0], &name(0)).await.unwrap(), records);
        assert!(rig.verify().await.clean);
    }
}

#[tokio::test(start_paused = true)]
async fn a_failover_after_an_outage_of_the_database_takes_under_ten_seconds() {
    assert_prompt_failover_after_an_outage(false, false).await;
}

#[tokio::test(start_paused = true)]
async fn a_failover_after_an_outage_that_a_peer_has_outlasted_needs_no_listing() {
    assert_prompt_failover_after_an_outage(true, true).await;
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "bug 476")]
async fn a_lone_nodes_failover_after_an_outage_needs_no_listing() {
    assert_prompt_failover_after_an_outage(false, true).await;
}

async fn assert_prompt_failover_after_an_outage(has_peer: bool, listings_hang: bool) {
    let mut rig = Rig::new();
    rig.config.memory_bytes = 64 << 20;
    let (node, faults) = rig.start_faulty().await;
    create(&node, &name(0)).await;
    let weight = std::mem::take(&mut rig.config.weight);
    let _peer = match has_peer {
        true => Some(rig.try_start_with(faults.clone(), faults.clone()).await.unwrap()),
        false => None,
    };
    rig.config.weight = weight;
    rig.host.sleep(Duration::from_secs(has_peer.into())).await;
    let _outage = faults.hold("sql");
    let mut records = Vec::new();
    for counter in 0..400 {
        let noise = (0..4000).map(|_| format!("{:016x}", rig.host.random()));
        records.push(String::from_iter(noise));
        append(&node, &name(0), counter, records.last().unwrap()).await;
    }
    drop(node);

    rig.config.memory_bytes = 16 << 20;
    let slow = Faults::new(rig.store.clone(), rig.database.clone());
    slow.delay_reads(Duration::from_millis(150));
    rig.host.sleep(Duration::from_secs(300)).await;
    let listings = listings_hang.then(|| slow.hold("list log/"));
    let new_owner = rig.try_start_with(slow.clone(), slow).await.unwrap();
    let since = rig.host.now();
    let awaited =
        if listings_hang { "a failover without listings (bug 476)" } else { "the failover" };
    rig.until(awaited, async || new_owner.gauges().shards > 0).await;
    let outage = rig.host.now() - since;
    assert!(outage < Duration::from_secs(10), "{outage:?}");
    drop(listings);
    assert!(read_all(&new_owner, &name(0)).await.unwrap() == records);
    let own = format!("progress/{}-", new_owner.epoch().unwrap());
    let is_swept = async || {
        let listed = rig.store.list("progress/", "progress/".."progress/~").await.unwrap();
        let is_fence = |it: &ListedObject| it.key.ends_with("-end-copies") && it.bytes == 0;
        listed.iter().all(|it| it.key.starts_with(&own) || is_fence(it))
    };
    rig.until("a sweep", is_swept).await;
    assert!(rig.verify().await.clean);
}

async fn start_three(rig: &Rig) -> (Vec<Node>, Vec<Arc<Faults>>) {
    let started = [rig.start_faulty().await, rig.start_faulty().await, rig.start_faulty().await];
    started.into_iter().unzip()
}

/// Lets the nodes run for a while, and kills one. Its stream must be back in time, and no other sealed.
async fn fail_over(rig: &Rig, mut nodes: Vec<Node>) {
    let stream = name_at(&nodes[2]);
    create(&nodes[0], &stream).await;
    let epochs = Vec::from_iter(nodes.iter().map(Node::epoch));
    rig.host.sleep(Duration::from_secs(20)).await;
    assert_eq!(nodes[2].epoch(), epochs[2]);
    nodes.pop();
    assert!(nodes[0].call(stream, stamped(0, "after")).await.is_ok(), "bug 129");
    assert_eq!(Vec::from_iter(nodes.iter().map(Node::epoch)), epochs[..2]);
}

#[tokio::test(start_paused = true)]
async fn a_failover_takes_under_ten_seconds_while_the_database_is_slow() {
    let rig = Rig::new();
    let (nodes, faults) = start_three(&rig).await;
    faults.iter().for_each(|it| it.delay_database(Duration::from_millis(250)));
    fail_over(&rig, nodes).await;
}

/// About one seed in four is in time.
#[test]
#[should_panic(expected = "bug 129")]
fn a_failover_takes_under_ten_seconds_while_the_database_takes_most_of_a_second() {
    for seed in (1_799_500_000_000_000_000..).take(30) {
        freshet_rig::seeded::run_with_seed(seed, async {
            let rig = Rig::new();
            let (nodes, faults) = start_three(&rig).await;
            faults.iter().for_each(|it| it.delay_database(Duration::from_millis(900)));
            fail_over(&rig, nodes).await;
        });
    }
}

#[tokio::test(start_paused = true)]
async fn a_failover_ends_while_the_database_takes_most_of_a_second() {
    let rig = Rig::new();
    let (mut nodes, faults) = start_three(&rig).await;
    let stream = name_at(&nodes[2]);
    create(&nodes[0], &stream).await;
    let epochs = Vec::from_iter(nodes.iter().map(Node::epoch));
    faults.iter().for_each(|it| it.delay_database(Duration::from_millis(900)));
    rig.host.sleep(Duration::from_secs(20)).await;
    nodes.pop();
    let since = rig.host.now();
    rig.until("the failover", async || {
        nodes[0].call(stream.clone(), stamped(0, "a")).await.is_ok()
    })
    .await;
    assert!(rig.host.now() - since < Duration::from_secs(40), "{:?}", rig.host.now() - since);
    assert_eq!(Vec::from_iter(nodes.iter().map(Node::epoch)), epochs[..2]);
}

#[tokio::test(start_paused = true)]
async fn a_node_whose_own_way_to_the_database_is_slow_keeps_its_shards_and_is_given_no_more() {
    // A slow node's heartbeat is recent for only a part of the time, so the death comes at several.
    for (slow, wait_ms) in (0..2).flat_map(|slow| (0..5).map(move |it| (slow, 20_000 + it * 350))) {
        let rig = Rig::new();
        let (mut nodes, faults) = start_three(&rig).await;
        let (quick, epoch) = (1 - slow, nodes[slow].epoch().unwrap());
        let shards = nodes[quick].map().shards_of(epoch).count();
        faults[slow].delay_database(Duration::from_millis(850));
        rig.host.sleep(Duration::from_millis(wait_ms)).await;
        let dead = nodes.pop().unwrap().epoch().unwrap();
        let since = rig.host.now();
        rig.until("the failover", async || !nodes[quick].map().members.contains_key(&dead)).await;
        assert!(rig.host.now() - since < Duration::from_secs(5), "{:?}", rig.host.now() - since);
        rig.host.sleep(Duration::from_secs(60)).await;
        assert_eq!(nodes[quick].map().shards_of(epoch).count(), shards);
        assert_eq!(nodes[quick].gauges().shards + shards, nodes[quick].map().shards().len());

        faults[slow].delay_database(Duration::ZERO);
        rig.until("its share", async || nodes[quick].map().shards_of(epoch).count() > shards).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_node_is_not_sealed_while_it_connects_to_a_slow_database_again() {
    let rig = Rig::new();
    let (nodes, faults) = start_three(&rig).await;
    let members = nodes[0].map().members.clone();
    faults.iter().for_each(|it| it.delay_database(Duration::from_millis(300)));
    rig.host.sleep(Duration::from_secs(10)).await;
    // A call is lost, and the next handshake takes six round trips.
    let reconnection = faults[2].hold("sql");
    rig.host.sleep(Duration::from_millis(2800)).await;
    drop(reconnection);
    rig.host.sleep(Duration::from_secs(10)).await;
    assert_eq!(nodes[0].map().members, members);
}

#[tokio::test(start_paused = true)]
async fn a_failover_takes_under_ten_seconds_while_the_database_stalls_again_and_again() {
    let rig = Rig::new();
    let (nodes, faults) = start_three(&rig).await;
    let stalls = async {
        loop {
            let stall = Vec::from_iter(faults.iter().map(|it| it.hold("sql")));
            rig.host.sleep(Duration::from_millis(450)).await;
            drop(stall);
            rig.host.sleep(Duration::from_millis(100)).await;
        }
    };
    tokio::select! {
        biased;
        () = fail_over(&rig, nodes) => {}
        () = stalls => {}
    }
}

#[tokio::test(start_paused = true)]
async fn an_outage_that_fills_the_wal_leaves_less_than_a_checkpoint_to_replay() {
    let mut rig = Rig::new();
    rig.config.memory_bytes = 16 << 20;
    let (node, faults) = rig.start_faulty().await;
    create(&node, &name(0)).await;
    let (_outage, body) = (faults.hold("sql"), "x".repeat(10_000));
    let mut stored = 0;
    while node.call(name(0), stamped(stored, &body)).await.is_ok() {
        stored += 1;
    }
    let checkpoint_slots = node.gauges().uncheckpointed_limit_bytes / 4 / body.len();
    drop(node);

    let mut objects = wal_objects(&*rig.store).await;
    objects.retain(|object| object.has_new_entries());
    let (new_owner, faults) = rig.start_faulty().await;
    // Afterwards the audit reads the first bytes of every key.
    let recovery = faults.calls("").into_iter().take_while(|call| !call.starts_with("sql finish"));
    let recovery = BTreeSet::from_iter(recovery);
    let slots_read =
        objects.iter().filter(|it| recovery.contains(&format!("get {}", it.key))).count();
    assert!(slots_read < checkpoint_slots + 128, "{slots_read} slots were read");
    assert_eq!(read_all(&new_owner, &name(0)).await.unwrap().len(), stored as usize);
}

#[tokio::test(start_paused = true)]
async fn an_uncommitted_checkpoint_that_is_lost_is_made_again_from_the_wal() {
    let rig = Rig::new();
    let (node, faults) = rig.start_faulty().await;
    let _outage = faults.hold("sql commit");
    create(&node, &name(0)).await;
    let records = append_through_ten_checkpoints(&rig, &node).await;
    drop(node);

    rig.store.delete(&rig.keys("runs/").await[3..4]).await.unwrap();
    assert_eq!(read_all(&rig.start(1).await[0], &name(0)).await.unwrap(), records);
    assert!(rig.verify().await.clean);
}

#[tokio::test(start_paused = true)]
async fn a_resume_keeps_the_uncommitted_checkpoints_and_skips_the_numbers_after_them() {
    let mut rig = Rig::new();
    rig.config.checkpoint_every = Duration::from_secs(5);
    let (node, faults) = rig.start_faulty().await;
    let _outage = faults.hold("sql");
    create(&node, &name(0)).await;
    let mut records = append_through_ten_checkpoints(&rig, &node).await;
    append(&node, &name(0), 10, "lost").await;
    rig.host.sleep(Duration::from_secs(1)).await;
    let dead = node.epoch().unwrap();
    drop(node);
    rig.store.delete(&rig.keys("log/").await).await.unwrap();

    let new_owner = rig.try_start().await.unwrap();
    rig.until("the stop", async || new_owner.map().has_stopped(dead)).await;
    new_owner.propose(Command::Resume(dead)).await.unwrap();
    rig.until("the recovery", async || !new_owner.map().has_stopped(dead)).await;
    records.push(SKIPPED.to_owned());
    assert_eq!(history(&new_owner, &name(0)).await, records);
}

#[tokio::test(start_paused = true)]
async fn a_resume_that_another_node_has_overtaken_harms_nothing() {
    let mut rig = Rig::new();
    rig.config.checkpoint_every = Duration::from_secs(5);
    let (node, faults) = rig.start_faulty().await;
    let _outage = faults.hold("sql");
    create(&node, &name(0)).await;
    let mut records = append_through_ten_checkpoints(&rig, &node).await;
    append(&node, &name(0), 10, "lost").await;
    rig.host.sleep(Duration::from_secs(1)).await;
    let dead = node.epoch().unwrap();
    drop(node);
    rig.store.delete(&rig.keys("log/").await).await.unwrap();

    let faults = Faults::new(rig.store.clone(), rig.database.clone());
    let slow = rig.try_start_with(faults.clone(), faults.clone()).await.unwrap();
    rig.until("the stop", async || slow.map().has_stopped(dead)).await;
    let manifests = faults.hold("sql snapshot shards");
    slow.propose(Command::Resume(dead)).await.unwrap();
    manifests.caught(1).await;
    let quick = rig.try_start().await.unwrap();
    let unaware = faults.hold("sql catch up");
    rig.until("the recovery", async || !quick.map().members.contains_key(&dead)).await;
    drop(manifests);
    rig.host.sleep(Duration::from_secs(1)).await;
    drop(unaware);

    records.push(SKIPPED.to_owned());
    assert_eq!(history(&slow, &name(0)).await, records);
    assert_eq!(rig.verify().await.problems, [""; 0]);
}

#[tokio::test(start_paused = true)]
async fn no_progress_report_names_a_stream_once_its_checkpoints_are_committed() {
    let rig = Rig::new();
    let (node, faults) = rig.start_faulty().await;
    let outage = faults.hold("sql commit");
    create(&node, &name(0)).await;
    append_through_ten_checkpoints(&rig, &node).await;
    let is_named = async || {
        let keys = rig.keys("progress/").await;
        let reports = join_all(keys.iter().map(|key| rig.store.get(key, None))).await;
        reports.iter().flatten().any(|it| String::from_utf8_lossy(it).contains("streams/0"))
    };
    assert!(is_named().await);
    drop(outage);
    rig.until("the name to go", async || !is_named().await).await;
}

#[tokio::test(start_paused = true)]
async fn uncommitted_checkpoints_are_not_compacted_and_share_one_commit() {
    let mut rig = Rig::new();
    rig.config.tuning.compaction_fan_in = 2;
    let (node, faults) = rig.start_faulty().await;
    let outage = faults.hold("sql commit");
    create(&node, &name(0)).await;
    let records = append_through_ten_checkpoints(&rig, &node).await;
    // A WAL that falls idle cuts one empty batch, whose checkpoint must share that commit too.
    rig.host.sleep(Duration::from_secs(1)).await;
    assert_eq!(node.gauges().compactions_due, 0);

    drop(outage);
    rig.until_trimmed().await;
    assert_eq!(rig.host.count(Event::Checkpointed), 2, "the first, and then all the others");
    rig.until("a compaction", async || rig.host.count(Event::Compacted) > 0).await;
    drop(node);
    assert_eq!(read_all(&rig.start(1).await[0], &name(0)).await.unwrap(), records);
    assert!(rig.verify().await.clean);
}

#[tokio::test(start_paused = true)]
async fn a_commit_in_doubt_is_sent_again_and_no_other_is_sent_meanwhile() {
    let mut rig = Rig::new();
    rig.config.tuning.compaction_fan_in = 2;
    let (node, faults) = rig.start_faulty().await;
    let compaction = faults.hold("sql commit compaction");
    create(&node, &name(0)).await;
    rig.until_trimmed().await;
    append(&node, &name(0), 0, "a").await;
    compaction.caught(1).await;

    let checkpoints = faults.calls("sql commit checkpoint");
    append(&node, &name(0), 1, "b").await;
    compaction.caught(3).await;
    assert_eq!(faults.calls("sql commit checkpoint"), checkpoints);

    drop(compaction);
    rig.until_trimmed().await;
    drop(node);
    assert_eq!(read_all(&rig.start(1).await[0], &name(0)).await.unwrap(), ["a", "b"]);
}

#[tokio::test(start_paused = true)]
async fn a_heartbeat_that_lands_after_a_hang_does_not_make_the_hang_count_against_others() {
    let rig = Rig::new();
    let (first, first_faults) = rig.start_faulty().await;
    let (second, second_faults) = rig.start_faulty().await;
    rig.host.sleep(Duration::from_secs(5)).await;
    let (first_hang, _second_hang) = (first_faults.hold("sql"), second_faults.hold("sql"));
    rig.host.sleep(Duration::from_secs(5)).await;

    rig.database.set_heartbeat(first.epoch().unwrap(), Default::default());
    let _unheard = first_faults.hold_answers("sql heartbeat");
    drop(first_hang);
    rig.host.sleep(Duration::from_secs(1)).await;
    assert!(first.map().is_live(second.epoch().unwrap()));
}

#[tokio::test(start_paused = true)]
async fn a_node_stays_ready_but_says_so_when_any_kind_of_call_to_the_database_goes_unanswered() {
    for calls in ["sql heartbeat", "sql commit", "sql catch up"] {
        let rig = Rig::new();
        let (node, faults) = rig.start_faulty().await;
        let outage = faults.hold(calls);
        create(&node, &name(0)).await;
        rig.until("the silence", async || node.gauges().database_silence_s > 30.0).await;
        assert!(node.is_ready());
        drop(outage);
        rig.until("its end", async || node.gauges().database_silence_s < 1.0).await;
    }
}
