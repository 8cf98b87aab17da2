//! A dozen busy writers, on a store that is slow for a sixteenth of its keys, or that some of them cannot write to.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use freshet_core::Bodies;
use freshet_core::stream::{Append, Op};
use freshet_host::Event;
use freshet_node::{Node, NodeConfig};
use freshet_rig::seeded::run_with_seed;
use freshet_rig::short_store::{ShortStore, SlowPartition};
use freshet_rig::{Rig, create, name, read_all};
use futures::future::join_all;

const NODES: usize = 12;

const STREAMS: usize = 200;

const APPENDS_PER_S: u32 = 200;

/// Large enough for a WAL to be stuck now and then. With tiny records it only slows down.
const RECORD_BYTES: usize = 8000;

const HANG: Range<Duration> = Duration::from_secs(60)..Duration::from_secs(120);

const SECONDS: Range<Duration> = Duration::ZERO..Duration::from_secs(15);

/// The acknowledged records of each stream.
type Acknowledged = RefCell<BTreeMap<usize, Vec<Vec<u8>>>>;

fn rig_of_writers() -> (Rig, Arc<ShortStore>) {
    let mut rig = Rig::new();
    rig.config = NodeConfig { writer_load: None, ..NodeConfig::default() };
    let store = ShortStore::install(&mut rig);
    (rig, store)
}

async fn warm_up(rig: &Rig, node: &Node, acknowledged: &Acknowledged) {
    join_all((0..STREAMS).map(async |stream| create(node, &name(stream)).await)).await;
    load(rig, node, 5, acknowledged).await;
}

/// Appends for so many `seconds`, and returns how many appends failed or took over a second.
async fn load(rig: &Rig, node: &Node, seconds: u32, acknowledged: &Acknowledged) -> u32 {
    let late = Cell::new(0);
    let append = async |number: u32| {
        rig.host.sleep(Duration::from_secs(1) * number / APPENDS_PER_S).await;
        let record =
            Vec::from_iter((0..RECORD_BYTES / 8).flat_map(|_| rig.host.random().to_le_bytes()));
        let op = Op::Append(Append { bodies: Bodies::one(&record).unwrap(), ..Append::default() });
        let stream = rig.host.random() as usize % STREAMS;
        let call = node.call(name(stream), op);
        match rig.host.timeout(Duration::from_secs(1), call).await {
            Some(Ok(_)) => acknowledged.borrow_mut().entry(stream).or_default().push(record),
            _ => late.set(late.get() + 1),
        }
    };
    join_all((0..seconds * APPENDS_PER_S).map(append)).await;
    late.get()
}

/// Checks that appends are prompt again after the healing, and that none is lost. Returns how many nodes were sealed.
async fn outlast_a_partition_that_takes(wait: Range<Duration>) -> u64 {
    let (shortest, longest, acknowledged) = (wait.start, wait.end, Acknowledged::default());
    let (mut rig, store) = rig_of_writers();
    let nodes = rig.start(NODES).await;
    // These have no WAL that could lag, so they know the store only by their probes.
    rig.config.weight = 0;
    let _standbys = rig.start(2).await;
    warm_up(&rig, &nodes[0], &acknowledged).await;

    let salt = rig.host.random();
    store.limits.lock().slow_partition = Some(SlowPartition { salt, shortest, longest });
    load(&rig, &nodes[0], 60, &acknowledged).await;
    store.limits.lock().slow_partition = None;
    load(&rig, &nodes[0], 15, &acknowledged).await;

    let sealed = rig.host.count(Event::Rejoined);
    assert_eq!(load(&rig, &nodes[0], 3, &acknowledged).await, 0, "appends are still late");
    for (stream, records) in acknowledged.into_inner() {
        let stored = read_all(&nodes[0], &name(stream)).await.unwrap();
        for record in records.iter().map(|it| String::from_utf8_lossy(it)) {
            assert_eq!(stored.iter().filter(|&it| *it == record).count(), 1, "in stream {stream}");
        }
    }
    sealed
}

#[tokio::test(start_paused = true)]
async fn nothing_is_lost_and_appends_recover_after_a_sixteenth_of_the_keys_hung() {
    outlast_a_partition_that_takes(HANG).await;
}

#[tokio::test(start_paused = true)]
async fn nothing_is_lost_and_appends_recover_after_a_sixteenth_of_the_keys_took_seconds() {
    outlast_a_partition_that_takes(SECONDS).await;
}

/// The `seeds` with which a node is sealed. They run side by side, since each takes ten seconds.
fn sealing_seeds(wait: &Range<Duration>, seeds: &[u64]) -> Vec<u64> {
    let if_sealing = |seed| {
        (run_with_seed(seed, outlast_a_partition_that_takes(wait.clone())) > 0).then_some(seed)
    };
    thread::scope(|scope| {
        let runs = Vec::from_iter(seeds.iter().map(|&seed| {
            let thread = thread::Builder::new().name(format!("seed {seed}"));
            thread.spawn_scoped(scope, move || if_sealing(seed)).unwrap()
        }));
        runs.into_iter().filter_map(|run| run.join().expect("a seed failed otherwise")).collect()
    })
}

/// Without the probes of a stuck WAL's keys, seven runs in eight seal a node.
#[test]
fn no_node_is_sealed_while_a_sixteenth_of_the_keys_hang() {
    let once_failing = [1799440580000679860, 1799440454000203958, 1799440644000921588];
    assert_eq!(sealing_seeds(&HANG, &Vec::from_iter((1..=8).chain(once_failing))), [0_u64; 0]);
}

#[test]
fn no_node_is_sealed_while_a_sixteenth_of_the_keys_take_seconds() {
    let once_failing = [1799440551000570327, 1799440605000774285, 1799440580000679860];
    assert_eq!(sealing_seeds(&SECONDS, &Vec::from_iter((1..=8).chain(once_failing))), [0_u64; 0]);
}

#[tokio::test(start_paused = true)]
async fn a_third_of_the_nodes_are_sealed_in_time_if_only_their_logs_are_stuck() {
    let (rig, _) = rig_of_writers();
    let sound = rig.start(NODES - NODES / 3).await;
    let stuck = join_all((0..NODES / 3).map(|_| rig.start_faulty())).await;
    warm_up(&rig, &sound[0], &Acknowledged::default()).await;

    let epochs = Vec::from_iter(stuck.iter().map(|(node, _)| node.epoch().unwrap()));
    let _holds = Vec::from_iter(stuck.iter().map(|(_, faults)| faults.hold("put log/")));
    load(&rig, &sound[0], 9, &Acknowledged::default()).await;
    assert!(epochs.iter().all(|&it| !sound[0].map().is_live(it)));
    assert_eq!(rig.host.count(Event::SealedStalled), epochs.len() as u64);
}
