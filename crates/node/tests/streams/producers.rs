//! Streams with more producers than fit in a stream's head.

use std::time::Duration;

use freshet_core::Seq;
use freshet_core::cluster::{Plan, Shard};
use freshet_core::stream::fork::Fork;
use freshet_core::stream::{Answer, Op, Refusal};
use freshet_node::Node;
use freshet_rig::producers::{by, create_with_producers, send};
use freshet_rig::{Rig, create, name, plan_shard, read_all, soon};
use futures::future::join_all;

async fn run_bytes(rig: &Rig) -> u64 {
    let runs = rig.store.list("runs/", "runs/".."runs/~").await.unwrap();
    runs.iter().map(|object| object.bytes).sum()
}

#[tokio::test(start_paused = true)]
async fn every_producer_is_remembered_through_compaction_a_split_a_move_and_a_crash() {
    const PRODUCERS: u64 = 2000;
    let mut rig = Rig::new();
    rig.config.tuning.sizes.object_bytes = 16 << 10;
    let mut nodes = rig.start(3).await;
    let stream = name(0);
    create_with_producers(&rig, &nodes[0], &stream, PRODUCERS).await;
    for counter in 1..4 {
        let shard = |node: &Node| node.map().shard_of(node.seed().hash(&stream)).clone();
        let stored = send(&nodes[0], &stream, 0..PRODUCERS, counter).await;
        assert!(stored.iter().all(|ack| !ack.duplicate));
        let before = shard(&nodes[0]);
        let other =
            nodes.iter().find_map(|node| node.epoch().filter(|&it| Some(it) != before.owner()));
        match counter {
            1 => plan_shard(&nodes[0], &stream, Plan::Split).await,
            2 => plan_shard(&nodes[0], &stream, Plan::Move(other.unwrap())).await,
            _ => nodes.retain(|node| node.epoch() != before.owner()),
        }
        let has_changed = |now: Shard| (now.range, now.epoch) != (before.range, before.epoch);
        rig.until("the change", async || has_changed(shard(&nodes[0]))).await;
        for earlier in 0..=counter {
            let retries = send(&nodes[0], &stream, 0..PRODUCERS, earlier).await;
            for (ack, record) in retries.into_iter().zip(earlier * PRODUCERS..) {
                assert_eq!(
                    (ack.duplicate, ack.records),
                    (true, Some(Seq(record)..Seq(record + 1)))
                );
            }
        }
    }
    assert_eq!(rig.verify().await.problems, [""; 0]);
}

#[tokio::test(start_paused = true)]
async fn a_streams_memory_does_not_grow_with_its_producers_and_new_ones_wait_for_no_lookup() {
    let rig = Rig::new();
    let node = rig.start(1).await.remove(0);
    create_with_producers(&rig, &node, &name(0), 10_000).await;
    assert!(node.gauges().head_bytes < 128 << 10, "{}", node.gauges().head_bytes);

    node.leave().await;
    let (node, faults) = rig.start_faulty().await;
    node.call(name(0), Op::Inspect).await.unwrap();
    let gets = faults.calls("get runs/").len();
    send(&node, &name(0), 10_000..10_200, 0).await;
    // A filter is wrong once in 65,536 times.
    assert!(faults.calls("get runs/").len() <= gets + 2);
}

#[tokio::test(start_paused = true)]
async fn calls_keep_their_order_while_a_producer_is_fetched_and_other_streams_do_not_wait() {
    let rig = Rig::new();
    let first = rig.start(1).await.remove(0);
    create_with_producers(&rig, &first, &name(0), 5000).await;
    first.leave().await;
    let (node, faults) = rig.start_faulty().await;
    create(&node, &name(1)).await;
    node.call(name(0), Op::Trim { before: Seq(5000) }).await.unwrap();

    let hold = faults.hold("get runs/");
    let sent = [(1000, 2), (9000, 0), (2000, 1), (1000, 1), (1000, 0), (0, 1), (3000, 5)];
    let calls = join_all(sent.map(|(producer, counter)| node.call(name(0), by(producer, counter))));
    let meanwhile = async {
        hold.caught(1).await;
        soon(send(&node, &name(1), 0..1, 0)).await;
        drop(hold);
    };
    let (answers, ()) = futures::join!(calls, meanwhile);
    assert_eq!(answers[6], Err(Refusal::ProducerGap { expected: 1, received: 5 }));
    let stored = read_all(&node, &name(0)).await.unwrap();
    assert_eq!(stored, ["9000.0", "2000.1", "1000.1", "1000.2", "0.1"]);
}

#[tokio::test(start_paused = true)]
async fn a_stream_that_is_created_again_knows_none_of_the_old_ones_producers() {
    let rig = Rig::new();
    let node = &rig.start(1).await[0];
    for _ in 0..2 {
        create_with_producers(&rig, node, &name(0), 1000).await;
        node.call(name(0), Op::Delete).await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn a_deleted_streams_producers_leave_the_bucket_even_if_a_fork_keeps_its_records() {
    for forked in [false, true] {
        let mut rig = Rig::new();
        rig.config.reclaim_within = Duration::from_secs(30);
        let node = &rig.start(1).await[0];
        create_with_producers(&rig, node, &name(0), 5000).await;
        assert!(run_bytes(&rig).await > 100_000);
        if forked {
            node.fork(name(1), Fork { offset: Some(Seq(9)), ..Fork::of(name(0)) }).await.unwrap();
            // A fork has producers of its own.
            assert!(send(node, &name(1), 0..20, 0).await.iter().all(|ack| !ack.duplicate));
        }
        node.call(name(0), Op::Delete).await.unwrap();
        rig.until("the rows to go", async || run_bytes(&rig).await < 5000).await;
    }
}

#[tokio::test(start_paused = true)]
async fn an_append_whose_producer_cannot_be_read_is_refused_and_holds_up_no_other() {
    let rig = Rig::new();
    let first = rig.start(1).await.remove(0);
    create_with_producers(&rig, &first, &name(0), 5000).await;
    first.leave().await;
    let node = &rig.start(1).await[0];
    node.call(name(0), Op::Inspect).await.unwrap();
    rig.store.delete(&rig.keys("runs/").await).await.unwrap();

    let (old, new) = (node.call(name(0), by(1000, 0)), node.call(name(0), by(9000, 0)));
    let (old, new) = futures::join!(old, new);
    assert!(matches!((&old, &new), (Err(Refusal::Damaged(_)), Ok(_))), "{old:?}, {new:?}");
}

/// Several threads take a producer's batch calls, so that whole calls overtake one another.
#[tokio::test(start_paused = true)]
async fn ten_thousand_appends_that_overtake_their_predecessor_are_all_stored_in_order() {
    let mut rig = Rig::new();
    rig.config.memory_bytes = 2 << 30;
    let (node, stream) = (rig.start(1).await.remove(0), name(0));
    create(&node, &stream).await;
    let counters = (1..=10_000).chain([0]);
    let calls = counters.clone().map(|counter| node.call(stream.clone(), by(0, counter)));
    for (counter, outcome) in counters.zip(join_all(calls).await) {
        let Ok(Answer::Appended(ack)) = outcome else { panic!("append {counter}: {outcome:?}") };
        assert_eq!(ack.records, Some(Seq(counter)..Seq(counter + 1)));
    }
}
