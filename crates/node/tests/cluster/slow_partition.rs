//! A dozen busy writers, on a store that is slow for a sixteenth of its keys, or that some of them cannot write to.

use std::cell::Cell;
use std::sync::Arc;
use std::time::Duration;

use freshet_core::Bodies;
use freshet_core::stream::{Append, Op};
use freshet_host::Event;
use freshet_node::{Node, NodeConfig};
use futures::future::join_all;

use crate::rig::{Rig, create, name};
use crate::short_store::{ShortStore, SlowPartition};

const NODES: usize = 12;
const STREAMS: usize = 200;
const APPENDS_PER_S: u32 = 200;
/// Large enough for a WAL to be stuck now and then. With tiny records it only slows down.
const RECORD_BYTES: usize = 8000;

fn rig_of_writers() -> (Rig, Arc<ShortStore>) {
    let mut rig = Rig::new();
    rig.config = NodeConfig { writer_load: None, ..NodeConfig::default() };
    let store = ShortStore::install(&mut rig);
    (rig, store)
}

async fn warm_up(rig: &Rig, node: &Node) {
    join_all((0..STREAMS).map(async |stream| create(node, &name(stream)).await)).await;
    load(rig, node, 5).await;
}

/// Appends for so many `seconds`, and returns how many appends failed or took over a second.
async fn load(rig: &Rig, node: &Node, seconds: u32) -> u32 {
    let late = Cell::new(0);
    let append = async |number: u32| {
        rig.host.sleep(Duration::from_secs(1) * number / APPENDS_PER_S).await;
        let record =
            Vec::from_iter((0..RECORD_BYTES / 8).flat_map(|_| rig.host.random().to_le_bytes()));
        let op = Op::Append(Append { bodies: Bodies::one(&record).unwrap(), ..Append::default() });
        let call = node.call(name(rig.host.random() as usize % STREAMS), op);
        let answer = rig.host.timeout(Duration::from_secs(1), call).await;
        late.set(late.get() + u32::from(!matches!(answer, Some(Ok(_)))));
    };
    join_all((0..seconds * APPENDS_PER_S).map(append)).await;
    late.get()
}

async fn outlasts_a_partition_that_takes(shortest: Duration, longest: Duration) {
    let (mut rig, store) = rig_of_writers();
    let nodes = rig.start(NODES).await;
    // These have no WAL that could lag, so they know the store only by their probes.
    rig.config.weight = 0;
    let _standbys = rig.start(2).await;
    warm_up(&rig, &nodes[0]).await;

    let salt = rig.host.random();
    store.limits.lock().slow_partition = Some(SlowPartition { salt, shortest, longest });
    load(&rig, &nodes[0], 60).await;
    store.limits.lock().slow_partition = None;
    load(&rig, &nodes[0], 15).await;

    assert_eq!(rig.host.count(Event::Rejoined), 0, "healthy nodes were sealed");
    assert_eq!(load(&rig, &nodes[0], 3).await, 0, "appends are still late");
}

#[tokio::test(start_paused = true)]
async fn no_node_is_sealed_while_a_sixteenth_of_the_keys_hang() {
    outlasts_a_partition_that_takes(Duration::from_secs(60), Duration::from_secs(120)).await;
}

#[tokio::test(start_paused = true)]
async fn no_node_is_sealed_while_a_sixteenth_of_the_keys_take_seconds() {
    outlasts_a_partition_that_takes(Duration::ZERO, Duration::from_secs(15)).await;
}

#[tokio::test(start_paused = true)]
async fn a_third_of_the_nodes_are_sealed_in_time_if_only_their_logs_are_stuck() {
    let (rig, _) = rig_of_writers();
    let sound = rig.start(NODES - NODES / 3).await;
    let stuck = join_all((0..NODES / 3).map(|_| rig.start_faulty())).await;
    warm_up(&rig, &sound[0]).await;

    let epochs = Vec::from_iter(stuck.iter().map(|(node, _)| node.epoch().unwrap()));
    let _holds = Vec::from_iter(stuck.iter().map(|(_, faults)| faults.hold("put log/")));
    load(&rig, &sound[0], 9).await;
    assert!(epochs.iter().all(|&it| !sound[0].map().is_live(it)));
    assert_eq!(rig.host.count(Event::SealedStalled), epochs.len() as u64);
}
