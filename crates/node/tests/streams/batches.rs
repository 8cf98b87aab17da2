//! Calls that are submitted together, and travel together. None has a producer, so only the relay and its
//! links keep them in order.

use std::ops::Range;
use std::time::Duration;

use freshet_core::cluster::Plan;
use freshet_core::stream::{Answer, Append, Expiry, Op, Terms};
use freshet_core::{Bodies, Seq};
use freshet_node::{BatchedCall, Node, OutcomesFuture};
use freshet_rig::{Rig, name, owns, plan_shard, read_all};
use futures::future::join_all;

const STREAMS: usize = 50;

fn body(round: u64) -> String {
    format!("{round:>300}")
}

/// Appends one record to every stream for each of the `rounds`, as one batch.
fn submit(node: &Node, rounds: Range<u64>) -> OutcomesFuture {
    let call = |round, stream| {
        let bodies = Bodies::one(body(round).as_bytes()).unwrap();
        let op = Op::Append(Append { bodies, or_create: Some(Expiry::Never), ..Append::default() });
        BatchedCall { name: name(stream), op, terms: Terms::default(), is_ordered: true }
    };
    let calls = rounds.flat_map(|round| (0..STREAMS).map(move |stream| call(round, stream)));
    node.ordered_calls().call_all(Vec::from_iter(calls).into_iter())
}

/// Checks that the batches, which cover `rounds` rounds between them, were stored once and in order.
async fn assert_stored_in_order(node: &Node, batches: Vec<OutcomesFuture>, rounds: u64) {
    let outcomes = join_all(batches.into_iter().map(|batch| batch.all(|_| {}))).await;
    for (place, (outcome, _)) in outcomes.into_iter().flatten().enumerate() {
        let Ok(Answer::Appended(ack)) = outcome else { panic!("{place}: {outcome:?}") };
        let round = Seq((place / STREAMS) as u64);
        assert_eq!(ack.records, Some(round..round + 1));
    }
    for stream in 0..STREAMS {
        assert!(read_all(node, &name(stream)).await.unwrap().into_iter().eq((0..rounds).map(body)));
    }
}

#[tokio::test(start_paused = true)]
async fn batches_keep_their_order_while_their_shards_move_to_and_fro() {
    let rig = Rig::new();
    let nodes = rig.start(3).await;
    let mut batches = Vec::new();
    for round in 0..400 {
        if round % 20 == 0 {
            let moved = name(round as usize / 20);
            let next = nodes.iter().find(|node| !owns(node, &moved)).unwrap();
            plan_shard(&nodes[0], &moved, Plan::Move(next.epoch().unwrap())).await;
        }
        batches.push(submit(&nodes[0], 2 * round..2 * round + 2));
        rig.host.sleep(Duration::from_millis(5)).await;
    }
    assert_stored_in_order(&nodes[0], batches, 800).await;
}

#[tokio::test(start_paused = true)]
async fn batches_in_flight_at_a_crash_are_stored_once_and_before_later_ones() {
    let rig = Rig::new();
    let (relay, (owner, faults)) = (rig.start(1).await.remove(0), rig.start_faulty().await);
    let mut batches = vec![submit(&relay, 0..2)];
    rig.until("the first batch", async || {
        let stored = join_all((0..STREAMS).map(async |it| read_all(&relay, &name(it)).await));
        stored.await.iter().all(|it| it.as_ref().is_ok_and(|records| records.len() == 2))
    })
    .await;

    let unheard = faults.hold_answers("put log/");
    batches.push(submit(&relay, 2..4));
    unheard.caught(1).await;
    let unsent = faults.hold("put log/");
    batches.push(submit(&relay, 4..6));
    unsent.caught(1).await;
    drop(owner);
    for round in 6..60 {
        batches.push(submit(&relay, round..round + 1));
        rig.host.sleep(Duration::from_millis(20)).await;
    }
    assert_stored_in_order(&relay, batches, 60).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_links_backlog_keeps_each_streams_order_when_several_threads_decide_it() {
    let mut rig = Rig::new();
    (rig.config.threads, rig.config.memory_bytes, rig.socket_bytes) = (4, 8 << 30, 4 << 20);
    let _owner = rig.start(1).await;
    rig.config.weight = 0;
    let relay = rig.start(1).await.remove(0);
    assert_stored_in_order(&relay, vec![submit(&relay, 0..1)], 1).await;
    let batch = submit(&relay, 1..400).all(|_| {}).await;
    assert!(batch.into_iter().all(|(outcome, _)| outcome.is_ok()));
    assert_stored_in_order(&relay, Vec::new(), 400).await;
}
