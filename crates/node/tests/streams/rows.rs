//! However large one stream's state grows, a read or a listing fetches only a few rows of it.

use std::time::Duration;

use freshet_core::stream::fork::Fork;
use freshet_core::stream::{Answer, Op, Refusal, Start};
use freshet_core::{Seq, StreamName};
use freshet_node::Node;
use freshet_rig::producers::create_with_producers;
use freshet_rig::{Rig, append, create, name, read_all, stamped};
use freshet_storage::keys;
use futures::future::join_all;

/// Directory blocks are of 1 KiB, and each record has an extent of its own. Any two runs are
/// compacted, so a shard comes to rest with one, which a new owner does not read ahead.
fn with_small_blocks() -> Rig {
    let mut rig = Rig::new();
    (rig.config.tuning.compaction_fan_in, rig.config.tuning.lowest_tier_bytes) = (2, u64::MAX);
    let sizes = &mut rig.config.tuning.sizes;
    (sizes.directory_block_bytes, sizes.record_block_bytes, sizes.stream_block_bytes) =
        (1024, 1, 1);
    rig
}

/// Creates streams that sort just before and just after `name(0)`, in its shard.
async fn create_neighbours(node: &Node) -> [StreamName; 2] {
    let shard = |name: &StreamName| node.map().shard_of(node.seed().hash(name)).id();
    let neighbours = ["streams/-", "streams/0/"].map(|prefix| {
        let mut names = (0..).map(|n| StreamName::new(&format!("{prefix}{n}")).unwrap());
        names.find(|it| shard(it) == shard(&name(0))).unwrap()
    });
    for neighbour in &neighbours {
        create(node, neighbour).await;
        append(node, neighbour, 0, "small").await;
    }
    neighbours
}

/// Waits for compaction, and starts a node with nothing but indexes cached in the place of `node`.
async fn replace(rig: &Rig, node: Node) -> Node {
    rig.until("a checkpoint", async || node.gauges().uncheckpointed_bytes == 0).await;
    rig.until("compaction", async || node.gauges().compactions_due == 0).await;
    node.leave().await;
    rig.start(1).await.remove(0)
}

async fn bytes_fetched_by<T>(node: &Node, work: impl Future<Output = T>) -> (T, u64) {
    let before = node.gauges().cached_bytes;
    (work.await, node.gauges().cached_bytes - before)
}

async fn assert_neighbours_are_cheap(node: &Node, neighbours: &[StreamName; 2]) {
    for neighbour in neighbours {
        let (records, bytes) = bytes_fetched_by(node, read_all(node, neighbour)).await;
        assert_eq!(records.unwrap(), ["small"]);
        assert!(bytes < 8 << 10, "reading {neighbour} fetched {bytes} bytes");
    }
    let (page, bytes) = bytes_fetched_by(node, node.list("streams/", None, 10)).await;
    let listed = Vec::from_iter(page.unwrap().streams.into_iter().map(|stream| stream.name));
    assert_eq!(listed, [neighbours[0].clone(), name(0), neighbours[1].clone()]);
    assert!(bytes < 8 << 10, "the listing fetched {bytes} bytes");
}

#[tokio::test(start_paused = true)]
async fn many_producers_cost_neither_the_neighbours_nor_a_listing() {
    let mut rig = with_small_blocks();
    rig.config.tuning.sizes.object_bytes = 32 << 10;
    let node = rig.start(1).await.remove(0);
    let neighbours = create_neighbours(&node).await;
    create_with_producers(&rig, &node, &name(0), 3000).await;
    let node = replace(&rig, node).await;
    assert_neighbours_are_cheap(&node, &neighbours).await;
}

#[tokio::test(start_paused = true)]
async fn many_forks_cost_neither_the_neighbours_nor_a_listing_and_each_keeps_its_fork_ref() {
    let rig = with_small_blocks();
    let node = rig.start(1).await.remove(0);
    let neighbours = create_neighbours(&node).await;
    create(&node, &name(0)).await;
    append(&node, &name(0), 0, "inherited").await;
    rig.until_trimmed().await;
    let forks =
        Vec::from_iter((0..300).map(|n| StreamName::new(&format!("forks/{n:0200}")).unwrap()));
    let forked =
        join_all(forks.iter().map(|fork| node.fork(fork.clone(), Fork::of(name(0))))).await;
    assert!(forked.iter().all(Result::is_ok));
    let node = replace(&rig, node).await;
    assert_neighbours_are_cheap(&node, &neighbours).await;

    node.call(name(0), Op::Delete).await.unwrap();
    join_all(forks[1..].iter().map(|fork| node.call(fork.clone(), Op::Delete))).await;
    let node = replace(&rig, node).await;
    assert_eq!(read_all(&node, &forks[0]).await.unwrap(), ["inherited"]);
    node.call(forks[0].clone(), Op::Delete).await.unwrap();
    let is_free = async || node.call(name(0), Op::Inspect).await == Err(Refusal::NotFound);
    rig.until("the last fork reference to go", is_free).await;
}

#[tokio::test(start_paused = true)]
async fn a_read_of_a_long_stream_fetches_only_the_extents_near_its_start() {
    const RECORDS: u64 = 20_000;
    let mut rig = with_small_blocks();
    rig.config.tuning.chunk_bytes = 1;
    let node = rig.start(1).await.remove(0);
    let neighbours = create_neighbours(&node).await;
    create(&node, &name(0)).await;
    for first in (0..RECORDS).step_by(1000) {
        let appends = (first..first + 1000).map(|n| node.call(name(0), stamped(n, &n.to_string())));
        assert!(join_all(appends).await.iter().all(Result::is_ok));
        // The pause gives each thousand a timestamp of its own.
        let acknowledged = rig.host.wall();
        rig.until("the clock to tick", async || rig.host.wall() > acknowledged).await;
    }
    let node = replace(&rig, node).await;
    assert_neighbours_are_cheap(&node, &neighbours).await;

    let read = async |from| {
        let (answer, bytes) = bytes_fetched_by(&node, node.call(name(0), Op::read(from))).await;
        assert!(bytes < 64 << 10, "reading from {from:?} fetched {bytes} bytes");
        let Ok(Answer::Read(mut chunk)) = answer else { panic!("{answer:?}") };
        let first = chunk.spans.remove(0);
        assert_eq!(first.bodies.iter().next(), Some(first.first.to_string().as_bytes()));
        first
    };
    for record in [0, 7, 8, 9, 12_345, RECORDS - 1].map(Seq) {
        let span = read(Start::At(record)).await;
        assert_eq!(span.first, record);
        let first_of_its_time = read(Start::Time(span.timestamp)).await;
        assert!(first_of_its_time.first <= record && first_of_its_time.timestamp == span.timestamp);
        if let Some(before) = first_of_its_time.first.0.checked_sub(1) {
            assert!(read(Start::At(Seq(before))).await.timestamp < span.timestamp);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_stream_whose_extents_fill_many_tables_is_read_forked_trimmed_and_deleted() {
    const RECORDS: u64 = 600;
    // Its records are in stream objects, or in the tables themselves.
    for stream_object_bytes in [0, 1 << 20] {
        let mut rig = with_small_blocks();
        rig.config.tuning.sizes.object_bytes = 300;
        rig.config.stream_object_bytes = stream_object_bytes;
        rig.config.reclaim_within = Duration::from_secs(6);
        let node = rig.start(1).await.remove(0);
        let neighbours = create_neighbours(&node).await;
        create(&node, &name(0)).await;
        let records = Vec::from_iter((0..RECORDS).map(|record| record.to_string()));
        for (record, counter) in records.iter().zip(0..) {
            append(&node, &name(0), counter, record).await;
            rig.host.sleep(Duration::from_millis(50)).await;
        }
        let fork = StreamName::new("fork").unwrap();
        node.fork(fork.clone(), Fork { offset: Some(Seq(101)), ..Fork::of(name(0)) })
            .await
            .unwrap();
        let node = replace(&rig, node).await;
        assert_neighbours_are_cheap(&node, &neighbours).await;
        assert_eq!(read_all(&node, &name(0)).await.unwrap(), records);
        let first_span = async |from| match node.call(name(0), Op::read(from)).await {
            Ok(Answer::Read(mut chunk)) => chunk.spans.remove(0),
            other => panic!("{other:?}"),
        };
        for record in (0..RECORDS).map(Seq) {
            let span = first_span(Start::At(record)).await;
            assert_eq!(span.first, record);
            assert_eq!(first_span(Start::Time(span.timestamp)).await, span);
        }

        let assert_stored = async |count| {
            rig.host.sleep(Duration::from_secs(10)).await;
            let found = rig.verify().await;
            assert_eq!((found.problems, found.unreferenced), (Vec::new(), Vec::new()));
            assert_eq!(found.records, count + neighbours.len() as u64);
        };
        node.call(name(0), Op::Trim { before: Seq(403) }).await.unwrap();
        assert_stored(101 + RECORDS - 403).await;
        assert_eq!(read_all(&node, &name(0)).await.unwrap(), records[403..]);
        assert_eq!(read_all(&node, &fork).await.unwrap(), records[..101]);
        node.call(fork, Op::Delete).await.unwrap();
        assert_stored(RECORDS - 403).await;
        assert_eq!(read_all(&node, &name(0)).await.unwrap(), records[403..]);
        node.call(name(0), Op::Delete).await.unwrap();
        assert_stored(0).await;
        assert!(rig.keys(keys::STREAMS).await.len() <= neighbours.len());
    }
}
