//! Streams that have to be fetched from the runs.

use std::sync::Arc;
use std::time::Duration;

use freshet_admission::Tenant;
use freshet_core::stream::{Op, Refusal, Shortage, Start};
use freshet_core::{Seq, StreamName};
use freshet_host::Event;
use freshet_node::Node;
use freshet_rig::faults::Faults;
use freshet_rig::{Rig, append, create, history_from, impatient, name, read_all, stamped};
use freshet_storage::timing::LONGEST_READ_TURN;
use futures::future::join_all;

#[tokio::test(start_paused = true)]
async fn a_call_that_is_refused_for_want_of_room_leaves_no_work_behind() {
    let mut rig = Rig::new();
    let first = rig.start(1).await.remove(0);
    let names: Vec<_> = (0..2000).map(name).collect();
    join_all(names.iter().map(|name| create(&first, name))).await;
    first.leave().await;

    let roomy = std::mem::replace(&mut rig.config.memory_bytes, 4 << 20);
    let _owner = rig.start(1).await;
    (rig.config.memory_bytes, rig.config.weight) = (roomy, 0);
    let relay = &rig.start(1).await[0];
    let impatient = relay.streams(impatient(Tenant::DEFAULT));
    let answers =
        join_all(names.iter().map(|name| impatient.call(name.clone(), Op::Inspect))).await;
    assert!(answers.contains(&Err(Refusal::Overloaded(Shortage::Memory))));
    let served = answers.iter().filter(|answer| answer.is_ok()).count();
    assert_eq!(rig.host.count(Event::StreamLoaded), served as u64);
}

#[tokio::test(start_paused = true)]
async fn appends_that_wait_for_a_predecessor_leave_room_for_other_streams() {
    let mut rig = Rig::new();
    let roomy = std::mem::replace(&mut rig.config.memory_bytes, 4 << 20);
    let _owner = rig.start(1).await;
    (rig.config.memory_bytes, rig.config.weight) = (roomy, 0);
    let relay = &rig.start(1).await[0];
    join_all([name(0), name(1)].iter().map(|name| create(relay, name))).await;
    append(relay, &name(1), 0, "kept").await;

    let _early: Vec<_> = (1..2000).map(|n| relay.call(name(0), stamped(n, "early"))).collect();
    assert_eq!(read_all(relay, &name(1)).await.unwrap(), ["kept"]);
}

#[tokio::test(start_paused = true)]
async fn records_that_keep_being_read_stay_in_memory_through_a_compaction() {
    for stream_object_bytes in [1 << 20, 0] {
        let mut rig = Rig::new();
        rig.config.reclaim_within = Duration::from_secs(3);
        rig.config.stream_object_bytes = stream_object_bytes;
        let ((node, faults), still) = (rig.start_faulty().await, name(0));
        create(&node, &still).await;
        for counter in 0..3 {
            append(&node, &still, counter, "kept").await;
            // Only a compaction from the oldest run can drop what this trims.
            node.call(still.clone(), Op::Trim { before: Seq(counter) }).await.unwrap();
            rig.until_trimmed().await;
            let compactions = rig.host.count(Event::Compacted);
            for _ in 0..2 {
                assert_eq!(read_all(&node, &still).await.unwrap(), ["kept"]);
            }
            rig.until("a compaction", async || rig.host.count(Event::Compacted) > compactions)
                .await;

            let _store_down = faults.hold("get ");
            assert_eq!(read_all(&node, &still).await.unwrap(), ["kept"]);
        }
    }
}

/// Starts a node with little memory on 40 streams that each hold `record`. It has loaded their heads,
/// but none of their records.
async fn start_small_node_with_cold_records(
    rig: &mut Rig,
    record: &str,
) -> (Node, Arc<Faults>, Vec<StreamName>) {
    let first = rig.start(1).await.remove(0);
    let names: Vec<_> = (0..40).map(name).collect();
    join_all(names.iter().map(|name| create(&first, name))).await;
    join_all(names.iter().map(|name| append(&first, name, 0, record))).await;
    first.leave().await;

    rig.config.memory_bytes = 16 << 20;
    let (node, faults) = rig.start_faulty().await;
    join_all(names.iter().map(|name| node.call(name.clone(), Op::Inspect))).await;
    (node, faults, names)
}

#[tokio::test(start_paused = true)]
async fn a_read_of_cached_records_does_not_queue_behind_reads_that_wait_for_the_store() {
    let mut rig = Rig::new();
    let record = "long".repeat(10_000);
    let (node, faults, names) = start_small_node_with_cold_records(&mut rig, &record).await;
    let (cached, cold) = names.split_first().unwrap();
    read_all(&node, cached).await.unwrap();

    let _store_down = faults.hold("get ");
    let read = |name: &StreamName| node.call(name.clone(), Op::read(Start::Oldest));
    let _waiting: Vec<_> = cold.iter().map(read).collect();
    rig.host.sleep(Duration::from_millis(10)).await;
    let records = rig.host.timeout(Duration::from_millis(100), read_all(&node, cached)).await;
    assert!(records == Some(Ok(vec![record])));
}

#[tokio::test(start_paused = true)]
async fn a_crowd_of_reads_takes_turns_and_those_that_hang_give_theirs_up() {
    let mut rig = Rig::new();
    let first = rig.start(1).await.remove(0);
    let names = Vec::from_iter((0..=3000).map(name));
    join_all(names.iter().map(|name| create(&first, name))).await;
    let (cached, cold) = names.split_first().unwrap();
    let (short, long) = ("short".repeat(1000), "long".repeat(100_000));
    join_all(cold.iter().map(|name| append(&first, name, 0, &short))).await;
    for counter in 0..2 {
        append(&first, cached, counter, &long).await;
    }
    first.leave().await;

    (rig.config.memory_bytes, rig.config.idle_after) = (512 << 20, Duration::from_secs(20));
    let (node, faults) = rig.start_faulty().await;
    cool_down(&rig, &node, &faults).await;
    rig.host.sleep(rig.config.idle_after).await;
    join_all(names.iter().map(|name| node.call(name.clone(), Op::Inspect))).await;
    let read_cached = || history_from(&node, cached, Start::At(Seq(1)));
    read_cached().await;

    let store_down = faults.hold("get ");
    let reads = join_all(cold.iter().map(|name| node.call(name.clone(), Op::read(Start::Oldest))));
    rig.host.sleep(ROUND_TRIP).await;
    let began = rig.host.now();
    assert!(read_cached().await == [long]);
    let waited = rig.host.now() - began;
    assert!((LONGEST_READ_TURN / 2..=LONGEST_READ_TURN).contains(&waited), "{waited:?}");
    drop(store_down);
    assert!(reads.await.iter().all(Result::is_ok));
}

#[tokio::test(start_paused = true)]
async fn reads_that_queue_for_memory_for_seconds_are_not_refused() {
    let mut rig = Rig::new();
    let record = "long".repeat(10_000);
    let (node, faults, names) = start_small_node_with_cold_records(&mut rig, &record).await;
    let store_down = faults.hold("get ");
    let reads = join_all(names.iter().map(|name| node.call(name.clone(), Op::read(Start::Oldest))));
    rig.host.sleep(Duration::from_secs(4)).await;
    drop(store_down);
    assert!(reads.await.iter().all(Result::is_ok));
}

#[tokio::test(start_paused = true)]
async fn a_cold_stream_that_is_in_many_runs_is_loaded_with_one_get() {
    let mut rig = Rig::new();
    rig.config.idle_after = Duration::from_secs(20);
    let ((node, faults), device) = (rig.start_faulty().await, name(0));
    create(&node, &device).await;
    for counter in 0..10 {
        // A stream's head is noted once in a few batches.
        for other in 1..10 {
            create(&node, &name(10 * counter as usize + other)).await;
        }
        append(&node, &device, counter, "reading").await;
        rig.until_trimmed().await;
    }
    rig.until("every stream to be cold", async || node.gauges().warm_streams == 0).await;
    // By then the idle node has let go of all but its filters.
    rig.host.sleep(rig.config.idle_after).await;

    let before = faults.calls("get runs/").len();
    append(&node, &device, 10, "reading").await;
    assert_eq!(faults.calls("get runs/").len() - before, 1);
    assert_eq!(read_all(&node, &device).await.unwrap(), ["reading"; 11]);
}

const ROUND_TRIP: Duration = Duration::from_millis(100);

/// Waits until the node has let go of all but its filters, and then slows its reads down.
async fn cool_down(rig: &Rig, node: &Node, faults: &Faults) {
    rig.until("every stream to be cold", async || node.gauges().warm_streams == 0).await;
    rig.host.sleep(rig.config.idle_after).await;
    faults.delay_reads(ROUND_TRIP);
}

#[tokio::test(start_paused = true)]
async fn a_cold_replay_takes_one_round_trip_and_a_read_at_the_end_only_one_get() {
    let mut rig = Rig::new();
    (rig.config.idle_after, rig.config.tuning.compaction_fan_in) = (Duration::from_secs(20), 100);
    let ((node, faults), chat) = (rig.start_faulty().await, name(0));
    create(&node, &chat).await;
    let turns = Vec::from_iter((0..10).map(|turn| format!("turn {turn}")));
    for (counter, turn) in (0..).zip(&turns) {
        for other in 1..10 {
            create(&node, &name(10 * counter as usize + other)).await;
        }
        append(&node, &chat, counter, turn).await;
        rig.until_trimmed().await;
    }
    for (first, most_gets) in [(0, 22), (10, 1)] {
        cool_down(&rig, &node, &faults).await;
        let (before, began) = (faults.calls("get runs/").len(), rig.host.now());
        let read = history_from(&node, &chat, Start::At(Seq(first))).await;
        assert_eq!(read, turns[first as usize..]);
        assert!(rig.host.now() - began < 2 * ROUND_TRIP);
        let gets = faults.calls("get runs/").len() - before;
        assert!(gets <= most_gets && gets > most_gets / 2, "{gets}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_long_replay_reads_as_far_ahead_as_the_cache_has_room_for() {
    let mut rig = Rig::new();
    (rig.config.idle_after, rig.config.memory_bytes) = (Duration::from_secs(20), 256 << 20);
    let (node, faults) = rig.start_faulty().await;
    create(&node, &name(0)).await;
    let records = Vec::from_iter((0..96).map(|number| format!("{number:>8}").repeat(64 << 10)));
    for (counter, record) in (0..).zip(&records) {
        append(&node, &name(0), counter, record).await;
    }
    rig.until_trimmed().await;
    cool_down(&rig, &node, &faults).await;
    let began = rig.host.now();
    assert!(read_all(&node, &name(0)).await.unwrap() == records);
    let took = rig.host.now() - began;
    assert!(took < 9 * ROUND_TRIP, "{took:?}");
}
