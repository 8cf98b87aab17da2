//! What a node holds, waits for and asks of the database must not grow with the bytes stored.

use std::sync::Arc;
use std::time::Duration;

use freshet_core::stream::{Answer, Op, Start};
use freshet_core::{NodeEpoch, ObjectId, StreamId};
use freshet_node::Node;
use freshet_rig::faults::Faults;
use freshet_rig::{Rig, append, create, name, read_all, stamped};
use freshet_storage::{Put, keys};
use futures::future::join_all;

const GET_LATENCY: Duration = Duration::from_millis(100);

/// The largest number that follows `beginning` in any call.
fn largest_count(faults: &Faults, beginning: &str) -> usize {
    let calls = faults.calls(beginning);
    calls.iter().map(|call| call[beginning.len()..].parse().unwrap()).max().unwrap()
}

/// Has the node compact all of its checkpoints, and leave.
async fn compact_and_leave(rig: &Rig, node: Node) {
    rig.until_trimmed().await;
    rig.host.sleep(rig.config.reclaim_within).await;
    node.leave().await;
}

/// Starts a node that has its filters but no blocks, and whose GETs take [`GET_LATENCY`].
async fn start_cold(rig: &Rig) -> (Node, Arc<Faults>) {
    let (node, faults) = rig.start_faulty().await;
    rig.host.sleep(rig.config.idle_after).await;
    faults.delay_reads(GET_LATENCY);
    (node, faults)
}

/// A rig whose nodes soon compact their checkpoints, and soon drop their caches.
fn ageing_rig() -> Rig {
    let mut rig = Rig::new();
    rig.config.reclaim_within = Duration::from_secs(6);
    rig.config.idle_after = Duration::from_secs(4);
    rig
}

#[tokio::test(start_paused = true)]
async fn a_new_owner_opens_its_shards_without_the_filters_of_compacted_runs() {
    let rig = ageing_rig();
    let first = rig.start(1).await.remove(0);
    join_all((0..200).map(async |n| create(&first, &name(n)).await)).await;
    compact_and_leave(&rig, first).await;

    let faults = Faults::new(rig.store.clone(), rig.database.clone());
    let filters = faults.hold("get runs/");
    let node = rig.try_start_with(faults.clone(), faults.clone()).await.unwrap();
    rig.host.sleep(Duration::from_millis(500)).await;
    assert_eq!(node.gauges().shards, node.map().shards().len());

    // They are loaded meanwhile, so that a new name needs no GET.
    drop(filters);
    rig.host.sleep(Duration::from_millis(500)).await;
    let _store_down = faults.hold("get runs/");
    let created = rig.host.timeout(Duration::from_secs(1), create(&node, &name(200))).await;
    assert!(created.is_some());
}

#[tokio::test(start_paused = true)]
async fn a_cold_page_of_a_listing_takes_one_round_of_gets() {
    let mut rig = ageing_rig();
    rig.config.tuning.sizes.directory_block_bytes = 4 << 10;
    let first = rig.start(1).await.remove(0);
    let mut names = Vec::from_iter((0..8000).map(name));
    join_all(names.iter().map(|name| create(&first, name))).await;
    compact_and_leave(&rig, first).await;
    names.sort();

    let (node, _faults) = start_cold(&rig).await;
    let began = rig.host.now();
    let page = node.list("", Some(names[2999].clone()), 1000).await.unwrap();
    assert_eq!((rig.host.now() - began).div_duration_f64(GET_LATENCY).round(), 1.0);
    assert!(page.streams.iter().map(|it| &it.name).eq(&names[3000..4000]));
}

#[tokio::test(start_paused = true)]
async fn the_first_chunk_of_a_long_stream_takes_a_get_for_its_head_and_one_for_its_records() {
    let mut rig = ageing_rig();
    rig.config.stream_object_bytes = 0;
    rig.config.tuning.chunk_bytes = 256;
    rig.config.tuning.sizes.stream_block_bytes = 256;
    rig.config.tuning.sizes.directory_block_bytes = 1 << 10;
    let first = rig.start(1).await.remove(0);
    create(&first, &name(0)).await;
    let record = "long".repeat(100);
    join_all((0..2000).map(|counter| first.call(name(0), stamped(counter, &record)))).await;
    compact_and_leave(&rig, first).await;

    let (node, _faults) = start_cold(&rig).await;
    let began = rig.host.now();
    let chunk = node.call(name(0), Op::read(Start::Oldest)).await;
    assert!(matches!(chunk, Ok(Answer::Read(_))));
    assert_eq!((rig.host.now() - began).div_duration_f64(GET_LATENCY).round(), 2.0);
    assert_eq!(read_all(&node, &name(0)).await.unwrap().len(), 2000);
}

#[tokio::test(start_paused = true)]
async fn sweeps_go_through_the_bucket_in_pages_and_find_the_orphans_of_every_page() {
    let mut rig = Rig::new();
    rig.config.stream_object_bytes = 0;
    rig.config.sweep_every = Duration::from_secs(5);
    rig.config.tuning.runs_per_sweep_page = 4;
    rig.config.tuning.stream_objects_per_sweep_page = 4;
    let (node, faults) = rig.start_faulty().await;
    let names = Vec::from_iter((0..200).map(name));
    join_all(names.iter().map(|name| create(&node, name))).await;
    for counter in 0..8 {
        join_all(names.iter().map(|name| append(&node, name, counter, "kept"))).await;
        rig.until_trimmed().await;
    }
    for (serial, name) in (0..).zip(&names) {
        let object = ObjectId { node: NodeEpoch(1_000_000), serial };
        let stream_object =
            keys::stream_object(node.seed().hash(name), StreamId::default(), object);
        for key in [keys::run_object(object), stream_object] {
            rig.store.put(&key, Vec::new(), Put::Overwrite).await.unwrap();
        }
    }
    assert!(rig.verify().await.unreferenced.len() >= 400);

    rig.until("no orphans", async || rig.verify().await.unreferenced.is_empty()).await;
    assert_eq!(largest_count(&faults, "sql snapshot references "), 4);
    assert_eq!(faults.calls("sql snapshot everything"), [""; 0]);
    assert_eq!(rig.verify().await.problems, [""; 0]);
    for name in &names {
        assert_eq!(read_all(&node, name).await.unwrap(), ["kept"; 8]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_table_that_is_committed_in_the_middle_of_a_sweep_is_not_swept() {
    let mut rig = Rig::new();
    rig.config.sweep_every = Duration::from_secs(5);
    rig.config.tuning.runs_per_sweep_page = 1;
    let (node, faults) = rig.start_faulty().await;
    create(&node, &name(0)).await;
    rig.until_trimmed().await;
    for (counter, pages_passed) in (0..).zip(0..3) {
        // The table is in the bucket, and in no manifest, when the sweep lists it and asks for it.
        let commit = faults.hold("sql commit checkpoint");
        append(&node, &name(0), counter, "kept").await;
        commit.caught(1).await;
        let mut answers = faults.hold_answers("sql snapshot references");
        answers.caught(1).await;
        for _ in 0..pages_passed {
            let questions = faults.hold("sql snapshot references");
            drop(answers);
            questions.caught(1).await;
            answers = faults.hold_answers("sql snapshot references");
            drop(questions);
            answers.caught(1).await;
        }
        drop(commit);
        rig.until_trimmed().await;
        // The floor passes the table only with the next commit.
        create(&node, &name(1 + pages_passed)).await;
        rig.until_trimmed().await;
        drop(answers);
        rig.host.sleep(rig.config.sweep_every).await;
        assert_eq!(rig.verify().await.problems, [""; 0]);
    }
}
