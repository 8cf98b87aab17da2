//! A stress test on real threads, for the races that the single-threaded simulation cannot have.

#![allow(clippy::disallowed_methods, reason = "a client that panics must fail the test")]

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use freshet_core::cluster::{Command, Plan};
use freshet_core::stream::{Answer, Append, NotKept, Op, Outcome, Refusal, Start};
use freshet_core::{Seq, StreamName};
use freshet_host::{Event, Host};
use freshet_node::Node;
use freshet_rig::{Rig, name, read_all, stamped};
use freshet_storage::{ListedObject, Put, Store, StoreError, Tag, Tagged};
use futures::future::{join_all, try_join_all};

const STREAMS: usize = 48;

/// Appends that are submitted together, and so must keep their order.
const BURST: u64 = 4;

const MOST_SHARDS: usize = 64;

/// The test goes on until each of these has happened so often.
const ENOUGH: [(Event, u64); 8] = [
    (Event::ShardReleased, 300),
    (Event::ShardSplit, 10),
    (Event::Compacted, 200),
    (Event::CompactionAbandoned, 5),
    (Event::StreamObjectsJoined, 10),
    (Event::StreamEvicted, 50),
    (Event::StreamLoaded, 200),
    (Event::RecoveryFinished, 1),
];

/// A store that takes a moment, so that there is time for things to overlap.
struct Unhurried(Arc<dyn Store>, Host);

impl Unhurried {
    async fn after_a_moment(&self) -> &dyn Store {
        self.1.sleep(Duration::from_millis(self.1.random() % 8)).await;
        &*self.0
    }
}

#[async_trait]
impl Store for Unhurried {
    async fn put(&self, key: &str, body: Vec<Bytes>, mode: Put) -> Result<Tag, StoreError> {
        self.after_a_moment().await.put(key, body, mode).await
    }

    async fn get_tagged(&self, key: &str, range: Option<Range<u64>>) -> Result<Tagged, StoreError> {
        self.after_a_moment().await.get_tagged(key, range).await
    }

    async fn list(&self, folder: &str, keys: Range<&str>) -> Result<Vec<ListedObject>, StoreError> {
        self.after_a_moment().await.list(folder, keys).await
    }

    async fn delete(&self, keys: &[String]) -> Result<(), StoreError> {
        self.after_a_moment().await.delete(keys).await
    }
}

fn body(name: &StreamName, number: u64) -> String {
    format!("{name} {number:>100}")
}

fn is_passing(refusal: &Refusal) -> bool {
    matches!(refusal, Refusal::Unavailable | Refusal::Overloaded(_) | Refusal::Unknown)
}

async fn insist(node: &Node, name: &StreamName, op: Op) -> Outcome {
    loop {
        match node.call(name.clone(), op.clone()).await {
            Err(refusal) if is_passing(&refusal) => {}
            outcome => return outcome,
        }
    }
}

/// Writes in bursts, reads each back through another node, and returns the number of records.
async fn write(nodes: &[Node], name: &StreamName, done: &AtomicBool) -> u64 {
    let host = nodes[0].host();
    let any = || &nodes[host.random() as usize % nodes.len()];
    let mut next = 0;
    while next < 10 * BURST || !done.load(Relaxed) {
        let (node, burst) = (any(), next..next + BURST);
        let op = |counter| stamped(counter, &body(name, counter));
        let calls = burst.clone().map(|counter| node.call(name.clone(), op(counter)));
        for (counter, outcome) in burst.zip(join_all(calls).await) {
            let outcome = match outcome {
                Err(refusal) if is_passing(&refusal) => insist(node, name, op(counter)).await,
                Err(Refusal::ProducerGap { .. }) => insist(node, name, op(counter)).await,
                outcome => outcome,
            };
            let Ok(Answer::Appended(ack)) = outcome else { panic!("{name}: {outcome:?}") };
            assert_eq!(ack.records, Some(Seq(counter)..Seq(counter + 1)));
        }
        next += BURST;

        let from = host.random() % next;
        let outcome = insist(any(), name, Op::read(Start::At(Seq(from)))).await;
        let Ok(Answer::Read(chunk)) = outcome else { panic!("{name}: {outcome:?}") };
        assert_eq!((chunk.start, chunk.info.next), (Seq(from), Seq(next)));
        assert!(chunk.bodies().zip(from..).all(|(found, at)| found == body(name, at).as_bytes()));
        if host.random().is_multiple_of(16) {
            host.sleep(Duration::from_millis(400)).await;
        }
    }
    let close = Append { close: true, ..Default::default() };
    insist(any(), name, Op::Append(close)).await.unwrap();
    next
}

/// Tails the stream to its end, now and then starting afresh, and returns the number of records.
async fn follow(node: &Node, name: &StreamName) -> u64 {
    let (host, mut next) = (node.host(), 0);
    let mut tail = node.tail(name.clone(), Start::Oldest);
    loop {
        let chunk = match host.timeout(Duration::from_millis(5), tail.next()).await {
            Some(Ok(chunk)) => chunk,
            Some(Err(refusal)) if !is_passing(&refusal) => panic!("{name}: {refusal:?}"),
            Some(Err(_)) | None => continue,
        };
        for found in chunk.bodies() {
            assert_eq!(found, body(name, next).as_bytes());
            next += 1;
        }
        if chunk.is_final() {
            return next;
        }
        if host.random().is_multiple_of(8) {
            tail = node.tail(name.clone(), Start::At(Seq(next)));
        }
    }
}

/// Creates, trims and deletes one name over and over. No stream may show its predecessor's records.
async fn churn(nodes: &[Node], name: &StreamName, done: &AtomicBool) {
    let host = nodes[0].host();
    let call = async |op| insist(&nodes[host.random() as usize % nodes.len()], name, op).await;
    for life in (0..).take_while(|_| !done.load(Relaxed)) {
        call(Op::Create(Default::default())).await.unwrap();
        for counter in 0..8 {
            call(stamped(counter, &body(name, life * 8 + counter))).await.unwrap();
        }
        call(Op::Trim { before: Seq(7) }).await.unwrap();
        host.sleep_about(Duration::from_millis(100)).await;
        let outcome = call(Op::read(Start::Oldest)).await;
        let Ok(Answer::Read(chunk)) = outcome else { panic!("{name}: {outcome:?}") };
        assert!(chunk.bodies().eq([body(name, life * 8 + 7).as_bytes()]));
        let deleted = call(Op::Delete).await;
        assert!(matches!(
            deleted,
            Ok(Answer::Deleted | Answer::DeletedForGood(NotKept::Oldest)) | Err(Refusal::NotFound)
        ));
        assert_eq!(call(Op::Inspect).await, Err(Refusal::NotFound));
    }
}

async fn shuffle_shards(node: &Node) {
    let (host, map) = (node.host(), node.map());
    let live: Vec<_> = map.live().map(|(node, _)| node).collect();
    let changes = (0..3).filter_map(|_| {
        let shard = &map.shards()[host.random() as usize % map.shards().len()];
        let plan = match host.random() % 4 {
            0 if map.shards().len() < MOST_SHARDS => Plan::Split,
            _ => Plan::Move(*live.get(host.random() as usize % live.len().max(1))?),
        };
        Some(shard.plan_change(Some(plan)))
    });
    node.propose(Command::ChangePlans(changes.collect())).await.unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 6)]
async fn every_record_is_seen_once_and_in_order_while_all_else_happens_on_many_threads() {
    let mut rig = Rig::new();
    rig.store = Arc::new(Unhurried(rig.store, rig.host.clone()));
    let config = &mut rig.config;
    (config.log_puts_per_s, config.checkpoint_every) = (500, Duration::from_millis(10));
    (config.idle_after, config.sweep_every) = (Duration::ZERO, Duration::from_millis(400));
    (config.stream_object_bytes, config.reclaim_within) = (1000, Duration::from_secs(3));
    (config.tuning.compaction_fan_in, config.tuning.chunk_bytes) = (2, 2000);
    (config.tuning.lowest_tier_bytes, config.tuning.snapshot_every) = (4000, 20);
    let mut nodes = rig.start(4).await;
    let mut doomed = nodes.pop();
    let (nodes, done) = (Arc::<[Node]>::from(nodes), Arc::new(AtomicBool::new(false)));

    let clients = (0..STREAMS).map(|number| {
        let (nodes, done) = (nodes.clone(), done.clone());
        tokio::spawn(async move {
            let name = name(number);
            if number % 6 == 0 {
                return churn(&nodes, &name, &done).await;
            }
            insist(&nodes[0], &name, Op::Create(Default::default())).await.unwrap();
            // A stream that is tailed is never evicted, so only some streams get a tail.
            let tails = nodes.iter().take(number % 3).map(|node| {
                let (node, name) = (node.clone(), name.clone());
                tokio::spawn(async move { follow(&node, &name).await })
            });
            let (written, seen) = futures::join!(write(&nodes, &name, &done), try_join_all(tails));
            assert!(seen.unwrap().iter().all(|&seen| seen == written));
            let expected: Vec<_> = (0..written).map(|number| body(&name, number)).collect();
            assert_eq!(read_all(&nodes[0], &name).await.unwrap(), expected);
        })
    });
    let clients = async { try_join_all(clients).await.unwrap() };
    let upheaval = async {
        while ENOUGH.iter().any(|&(event, enough)| rig.host.count(event) < enough) {
            shuffle_shards(&nodes[0]).await;
            doomed.take_if(|_| rig.host.count(Event::ShardReleased) > 50);
            rig.host.sleep(Duration::from_millis(30)).await;
        }
        done.store(true, Relaxed);
    };
    let all = futures::future::join(clients, upheaval);
    let finished = rig.host.timeout(Duration::from_secs(120), all).await;
    assert!(finished.is_some(), "stuck at {:?}", ENOUGH.map(|(e, _)| (e, rig.host.count(e))));
    assert_eq!(rig.verify().await.problems, [""; 0]);
}
