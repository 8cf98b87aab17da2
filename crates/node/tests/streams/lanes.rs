//! Many threads add to the WAL's batches at once, and several encode and acknowledge each.

#![allow(clippy::disallowed_methods, reason = "a client that panics must fail the test")]

use std::time::Duration;

use freshet_core::stream::{Answer, Start};
use freshet_core::{Seq, StreamName};
use freshet_host::Event;
use freshet_node::{Node, NodeConfig};
use freshet_rig::{Rig, create, name, read_all, stamped};
use futures::future::{join_all, try_join_all};

const CLIENTS: usize = 6;

const STREAMS_PER_CLIENT: usize = 100;

const ROUNDS: u64 = 4;

/// The appends to each stream that a client makes at once.
const BURST: u64 = 3;

/// A few streams have records so large that batches fill up, and are closed by a client's thread.
fn body(stream: usize, counter: u64) -> String {
    let padding = if stream.is_multiple_of(STREAMS_PER_CLIENT) { 900_000 } else { 100 };
    format!("{stream} {counter} {}", "x".repeat(padding))
}

fn all_bodies(stream: usize) -> Vec<String> {
    (0..ROUNDS * BURST).map(|counter| body(stream, counter)).collect()
}

async fn write(node: Node, client: usize) {
    let streams = client * STREAMS_PER_CLIENT..(client + 1) * STREAMS_PER_CLIENT;
    for round in 0..ROUNDS {
        let counters = round * BURST..(round + 1) * BURST;
        let appends = Vec::from_iter(counters.flat_map(|it| streams.clone().map(move |s| (s, it))));
        let calls = appends.iter().map(|&(s, it)| node.call(name(s), stamped(it, &body(s, it))));
        for (outcome, (_, counter)) in join_all(calls).await.into_iter().zip(appends) {
            let Ok(Answer::Appended(ack)) = outcome else { panic!("{outcome:?}") };
            assert_eq!(ack.records, Some(Seq(counter)..Seq(counter + 1)));
        }
    }
}

async fn follow(node: Node, name: StreamName) -> Vec<String> {
    let (mut tail, mut bodies) = (node.tail(name, Start::Oldest), Vec::new());
    while bodies.len() < (ROUNDS * BURST) as usize {
        let chunk = tail.next().await.unwrap();
        bodies.extend(chunk.bodies().map(|body| String::from_utf8_lossy(body).into_owned()));
    }
    bodies
}

#[tokio::test(flavor = "multi_thread", worker_threads = 6)]
async fn what_many_threads_append_at_once_is_delivered_in_order_and_recovered_from_the_wal() {
    let mut rig = Rig::new();
    rig.config = NodeConfig { threads: 4, memory_bytes: 8 << 30, ..NodeConfig::default() };
    rig.config.checkpoint_every = Duration::from_secs(3600);
    rig.config.tuning.checkpoint_bytes = 1 << 30;
    let node = rig.start(1).await.remove(0);
    let streams = 0..CLIENTS * STREAMS_PER_CLIENT;
    join_all(streams.clone().map(async |stream| create(&node, &name(stream)).await)).await;

    let tails = streams.clone().map(|stream| tokio::spawn(follow(node.clone(), name(stream))));
    let tails = try_join_all(Vec::from_iter(tails));
    try_join_all((0..CLIENTS).map(|it| tokio::spawn(write(node.clone(), it)))).await.unwrap();
    assert!(tails.await.unwrap().into_iter().eq(streams.clone().map(all_bodies)));

    assert_eq!(rig.host.count(Event::Checkpointed), 0);
    drop(node);
    let next = rig.start(1).await.remove(0);
    let stored = try_join_all(streams.clone().map(async |it| read_all(&next, &name(it)).await));
    assert!(stored.await.unwrap().into_iter().eq(streams.map(all_bodies)));
}
