//! Failovers that the database or the store is too slow for. Each takes a bounded number of round trips, and ends
//! in the promised time once its cause has.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use freshet_core::StreamName;
use freshet_core::cluster::Command;
use freshet_host::Event;
use freshet_node::{Node, NodeConfig};
use freshet_rig::faults::Faults;
use freshet_rig::short_store::{Limits, ShortStore, SlowPartition};
use freshet_rig::{Rig, create, name, owns, read_all};
use futures::future::join_all;

use crate::late_failovers::{random_append, time_until_served};

/// Three writers with the default settings. The last is the one to die.
struct Cluster {
    rig: Rig,
    store: Arc<ShortStore>,
    nodes: Vec<Node>,
    faults: Vec<Arc<Faults>>,
    /// Streams of the last writer, each with one acknowledged record.
    streams: Vec<StreamName>,
}

impl Cluster {
    async fn start() -> Self {
        let mut rig = Rig::new();
        rig.config = NodeConfig::default();
        let store = ShortStore::install(&mut rig);
        let started =
            [rig.start_faulty().await, rig.start_faulty().await, rig.start_faulty().await];
        let (nodes, faults): (Vec<_>, Vec<_>) = started.into_iter().unzip();
        let streams = Vec::from_iter((0..100).map(name).filter(|it| owns(&nodes[2], it)));
        join_all(streams.iter().map(|stream| create(&nodes[0], stream))).await;
        time_until_served(&nodes[0], &streams, 0).await;
        Self { rig, store, nodes, faults, streams }
    }

    fn delay_database(&self, round_trip: Duration) {
        for faults in &self.faults {
            faults.share_connections();
            faults.delay_database(round_trip);
        }
    }

    /// Has a patient client for each of these streams append records of so many `bytes`, one after the other.
    async fn write(&self, streams: Range<usize>, bytes: usize, seconds: u64) {
        let client = async |stream| -> () {
            loop {
                _ = self.nodes[0].call(name(stream), random_append(&self.rig, bytes)).await;
                self.rig.host.sleep(Duration::from_millis(10)).await;
            }
        };
        self.rig.host.timeout(Duration::from_secs(seconds), join_all(streams.map(client))).await;
    }

    async fn create(&self, streams: Range<usize>) {
        join_all(streams.map(async |stream| create(&self.nodes[0], &name(stream)).await)).await;
    }

    /// Also checks that no record is lost.
    async fn time_until_served(&self) -> Duration {
        let took = time_until_served(&self.nodes[0], &self.streams, 1).await;
        println!("served after {took:?}");
        for records in join_all(self.streams.iter().map(|it| read_all(&self.nodes[0], it))).await {
            assert_eq!(records.unwrap(), ["x", "x"]);
        }
        took
    }
}

#[tokio::test(start_paused = true)]
async fn calls_that_queue_for_a_slow_database_do_not_time_out() {
    let cluster = Cluster::start().await;
    cluster.rig.host.sleep(Duration::from_secs(20)).await;
    cluster.delay_database(Duration::from_millis(700));
    cluster.rig.host.sleep(Duration::from_secs(3)).await;
    let calls = [(); 4].map(|()| cluster.nodes[1].propose(Command::ChangePlans(Vec::new())));
    assert!(join_all(calls).await.iter().all(Result::is_ok));
}

#[tokio::test(start_paused = true)]
async fn a_failover_takes_a_bounded_number_of_round_trips_to_a_slow_store() {
    let round_trip = Duration::from_millis(1500);
    let mut cluster = Cluster::start().await;
    cluster.create(100..110).await;
    cluster.store.limits.lock().extra_latency = round_trip - Duration::from_millis(150);
    cluster.write(100..110, 8, 8).await;
    cluster.nodes.pop();
    assert!(cluster.time_until_served().await < round_trip * 16);
}

#[tokio::test(start_paused = true)]
async fn a_failover_ends_soon_after_the_database_is_quick_again() {
    let mut cluster = Cluster::start().await;
    cluster.delay_database(Duration::from_secs(2));
    cluster.nodes.pop();
    cluster.rig.host.sleep_about(Duration::from_secs(20)).await;
    cluster.delay_database(Duration::ZERO);
    assert!(cluster.time_until_served().await < Duration::from_secs(10));
}

#[tokio::test(start_paused = true)]
async fn a_failover_ends_soon_after_a_slow_partition_of_the_store_has_healed() {
    let mut cluster = Cluster::start().await;
    cluster.create(100..110).await;
    cluster.write(100..110, 8, 3).await;
    let (salt, hang) = (cluster.rig.host.random(), Duration::from_secs(1000));
    cluster.store.limits.lock().slow_partition =
        Some(SlowPartition { salt, shortest: hang, longest: hang * 2 });
    cluster.nodes.pop();
    cluster.rig.host.sleep_about(Duration::from_secs(20)).await;
    *cluster.store.limits.lock() = Limits::default();
    assert!(cluster.time_until_served().await < Duration::from_secs(10));
}

async fn time_failover_with_database_that_takes(round_trip: Duration) -> Duration {
    let mut cluster = Cluster::start().await;
    cluster.create(100..110).await;
    cluster.delay_database(round_trip);
    cluster.write(100..110, 8, 8).await;
    cluster.nodes.pop();
    let took = tokio::select! {
        biased;
        took = cluster.time_until_served() => took,
        () = cluster.write(100..110, 8, 100) => panic!("the failover has not ended"),
    };
    assert_eq!(cluster.rig.host.count(Event::Rejoined), 0);
    took
}

#[tokio::test(start_paused = true)]
async fn a_failover_is_in_time_while_each_call_to_the_database_takes_half_a_second() {
    let took = time_failover_with_database_that_takes(Duration::from_millis(500)).await;
    assert!(took < Duration::from_secs(10), "bug 129: {took:?}");
}

/// Reads that timed out in their queue broke this bound in only a few seeds of a hundred.
#[test]
fn a_failover_takes_a_bounded_number_of_round_trips_to_a_slow_database() {
    let round_trip = Duration::from_millis(900);
    for seed in (1_799_500_000_000_000_000..).take(600) {
        let took = freshet_rig::seeded::run_with_seed(
            seed,
            time_failover_with_database_that_takes(round_trip),
        );
        assert!(took < round_trip * 36, "bug 129: {took:?}");
    }
}
