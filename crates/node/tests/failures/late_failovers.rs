//! Handoffs under faults that can take them past the promised 10 s.

use std::time::Duration;

use freshet_core::cluster::Plan;
use freshet_core::stream::{Append, Op};
use freshet_core::{Bodies, StreamName};
use freshet_node::{Node, NodeConfig};
use freshet_rig::short_store::{Limits, ShortStore};
use freshet_rig::{Rig, create, name, name_at, owns, plan_shard, soon, stamped};
use futures::future::join_all;

const PROMISED: Duration = Duration::from_secs(10);

const SLOW_LISTING: Option<Duration> = Some(Duration::from_secs(15));

/// How long it takes until each of the `streams` has accepted an append.
pub async fn time_until_served(relay: &Node, streams: &[StreamName], counter: u64) -> Duration {
    let began = relay.host().now();
    let append = async |stream: &StreamName| {
        while relay.call(stream.clone(), stamped(counter, "x")).await.is_err() {
            relay.host().sleep(Duration::from_millis(100)).await;
        }
    };
    soon(join_all(streams.iter().map(append))).await;
    relay.host().now() - began
}

/// An append of random bytes, which do not compress.
pub fn random_append(rig: &Rig, bytes: usize) -> Op {
    let record = Vec::from_iter((0..bytes / 8).flat_map(|_| rig.host.random().to_le_bytes()));
    Op::Append(Append { bodies: Bodies::one(&record).unwrap(), ..Append::default() })
}

/// Kills one of so many writers, whose WAL has so many `records` of 100 kB, and times the failover under `limits`.
async fn time_failover(
    writers: usize,
    memory_bytes: usize,
    records: usize,
    limits: Limits,
) -> Duration {
    let mut rig = Rig::new();
    let checkpoint_every = Duration::from_secs(3600);
    rig.config =
        NodeConfig { checkpoint_every, memory_bytes, writer_load: None, ..NodeConfig::default() };
    let store = ShortStore::install(&mut rig);
    let mut nodes = rig.start(writers).await;
    let doomed = nodes.pop().unwrap();
    let streams = Vec::from_iter((0..300).map(name).filter(|it| owns(&doomed, it)));
    join_all(streams.iter().map(|stream| create(&doomed, stream))).await;
    store.limits.lock().listings_take = limits.listings_take;
    for stream in streams.iter().cycle().take(records) {
        doomed.call(stream.clone(), random_append(&rig, 100_000)).await.unwrap();
    }
    *store.limits.lock() = limits;
    drop(doomed);
    rig.host
        .timeout(PROMISED, time_until_served(&nodes[0], &streams, 0))
        .await
        .unwrap_or(Duration::MAX)
}

#[tokio::test(start_paused = true)]
async fn six_new_owners_serve_a_wal_in_time_that_the_store_delivers_in_three_seconds() {
    let narrow = Limits { bytes_per_s: Some(10e6), ..Limits::default() };
    let time = |writers| time_failover(writers, NodeConfig::default().memory_bytes, 150, narrow);
    assert!(time(2).await < PROMISED);
    assert!(time(7).await < PROMISED, "bug 189");
}

#[tokio::test(start_paused = true)]
async fn a_wal_that_its_new_owner_cannot_hold_in_memory_is_served_in_time_while_listings_are_slow()
{
    let time = |records| {
        time_failover(
            2,
            128 << 20,
            records,
            Limits { listings_take: SLOW_LISTING, ..Limits::default() },
        )
    };
    assert!(time(1).await < PROMISED);
    assert!(time(80).await < PROMISED, "bug 341");
}

/// Times the failover of a node of 256 MiB that has taken 2 MB a second for 23 s, while `listings_take` so long.
async fn time_failover_under_load(listings_take: Option<Duration>) -> Duration {
    let mut rig = Rig::new();
    rig.config = NodeConfig::default();
    rig.config.set_process_memory(256 << 20);
    let store = ShortStore::install(&mut rig);
    let mut nodes = rig.start(2).await;
    let doomed = nodes.pop().unwrap();
    let streams = Vec::from_iter((0..300).map(name).filter(|it| owns(&doomed, it)));
    join_all(streams.iter().map(|stream| create(&doomed, stream))).await;
    store.limits.lock().listings_take = listings_take;
    let mut calls = Vec::new();
    for stream in streams.iter().cycle().take(460) {
        calls.push(doomed.call(stream.clone(), random_append(&rig, 100_000)));
        rig.host.sleep(Duration::from_millis(50)).await;
    }
    drop((calls, doomed));
    time_until_served(&nodes[0], &streams, 0).await
}

#[tokio::test(start_paused = true)]
async fn a_node_that_has_been_busy_throughout_slow_listings_fails_over_in_time() {
    assert!(time_failover_under_load(None).await < PROMISED);
    let time = time_failover_under_load(Some(Duration::from_secs(8))).await;
    assert!(time < PROMISED, "bug 341: it took {time:?}");
}

/// Whether each of a thousand appends of 20 kB is stored in time, though its first writer's PUTs of more than `bytes` hang.
/// Together they exceed that writer's WAL.
async fn appends_go_on_though_puts_hang_beyond(bytes: usize) -> bool {
    let mut rig = Rig::new();
    rig.config.set_process_memory(256 << 20);
    rig.config.tuning = NodeConfig::default().tuning;
    rig.config.checkpoint_every = NodeConfig::default().checkpoint_every;
    let sound = rig.start(2).await;
    let store = ShortStore::install(&mut rig);
    let impaired = rig.start(1).await.remove(0);
    let stream = name_at(&impaired);
    create(&sound[0], &stream).await;
    store.limits.lock().puts_stuck_beyond = Some(bytes);
    for _ in 0..1000 {
        let append = async {
            while sound[0].call(stream.clone(), random_append(&rig, 20_000)).await.is_err() {
                rig.host.sleep(Duration::from_millis(100)).await;
            }
        };
        if rig.host.timeout(PROMISED, append).await.is_none() {
            return false;
        }
    }
    true
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "bug 833")]
async fn a_writer_whose_checkpoints_alone_cannot_be_uploaded_is_replaced() {
    assert!(appends_go_on_though_puts_hang_beyond(1400).await);
    assert!(appends_go_on_though_puts_hang_beyond(100_000).await, "bug 833");
}

#[tokio::test(start_paused = true)]
async fn a_shards_third_failover_is_in_time_while_listings_are_slow() {
    let mut rig = Rig::new();
    let store = ShortStore::install(&mut rig);
    let mut nodes = rig.start(4).await;
    let streams = Vec::from_iter((0..300).map(name));
    join_all(streams.iter().map(|stream| create(&nodes[0], stream))).await;
    store.limits.lock().listings_take = SLOW_LISTING;
    let mut times = Vec::new();
    for death in 0..3 {
        time_until_served(&nodes[0], &streams, 2 * death).await;
        nodes.retain(|node| !owns(node, &streams[0]));
        times.push(time_until_served(&nodes[0], &streams, 2 * death + 1).await);
        rig.host.sleep(Duration::from_secs(3)).await;
    }
    assert!(nodes.len() == 1 && times[0].max(times[1]) < PROMISED, "{times:?}");
    assert!(times[2] < PROMISED, "bug 342: {times:?}");
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "bug 339")]
async fn a_moving_shard_takes_appends_while_the_database_is_down() {
    let rig = Rig::new();
    let nodes = [rig.start_faulty().await, rig.start_faulty().await];
    let [(old, faults), (new, _)] = &nodes;
    let (moving, staying) = (name_at(old), name_at(new));
    join_all([create(old, &moving), create(old, &staying)]).await;
    let release = faults.hold("sql commit command");
    plan_shard(old, &moving, Plan::Move(new.epoch().unwrap())).await;
    release.caught(1).await;

    let _outage = nodes.each_ref().map(|(_, faults)| faults.hold("sql"));
    let is_served = async |stream| {
        rig.host.timeout(PROMISED, time_until_served(old, &[stream], 0)).await.is_some()
    };
    assert!(is_served(staying).await);
    assert!(is_served(moving).await, "bug 339");
}

#[tokio::test(start_paused = true)]
async fn a_failover_is_in_time_though_one_survivor_cannot_read_runs() {
    let rig = Rig::new();
    let (mut nodes, (_survivor, faults)) = (rig.start(2).await, rig.start_faulty().await);
    let doomed = nodes.pop().unwrap();
    let streams = Vec::from_iter((0..300).map(name).filter(|it| owns(&doomed, it)));
    join_all(streams.iter().map(|stream| create(&doomed, stream))).await;
    rig.until_trimmed().await;
    let _runs = faults.hold("get runs/");
    drop(doomed);
    let served = rig.host.timeout(PROMISED, time_until_served(&nodes[0], &streams, 0)).await;
    assert!(served.is_some(), "bug 426");
}
