//! The reads of runs are slow for all nodes alike, as under a hot prefix.

use std::time::Duration;

use freshet_core::stream::{Op, Start};
use freshet_rig::{Rig, append, create, name, name_at, stamped};
use futures::future::{join, join_all};

const COLD_STREAMS: usize = 30;

#[tokio::test(start_paused = true)]
async fn reads_of_runs_that_are_slow_at_random_for_all_nodes_seal_nobody() {
    let rig = Rig::new();
    let first = rig.start(1).await.remove(0);
    for stream in 0..COLD_STREAMS {
        create(&first, &name(1000 + stream)).await;
        append(&first, &name(1000 + stream), 0, "cold").await;
    }
    rig.until_trimmed().await;
    first.leave().await;
    let mut nodes = Vec::new();
    for _ in 0..3 {
        nodes.push(rig.start_faulty().await);
    }
    let epochs = || Vec::from_iter(nodes.iter().map(|(node, _)| node.epoch()));
    let before = epochs();
    let warm = Vec::from_iter(nodes.iter().map(|(node, _)| (node, name_at(node))));
    for (node, stream) in &warm {
        create(node, stream).await;
    }

    for (_, faults) in &nodes {
        faults.delay_reads_unevenly("runs/", Duration::from_secs(4), &rig.host);
    }
    let cold_reads = join_all((0..COLD_STREAMS).map(async |stream| {
        rig.host.sleep(Duration::from_secs(stream as u64)).await;
        drop(nodes[0].0.call(name(1000 + stream), Op::read(Start::Oldest)).await);
    }));
    let warm_appends = join_all(warm.iter().map(async |(node, stream)| {
        for counter in 0..COLD_STREAMS as u64 {
            let append = append(node, stream, counter, "warm");
            rig.host.timeout(Duration::from_secs(2), append).await.expect("a warm append waits");
            rig.host.sleep(Duration::from_secs(1)).await;
        }
    }));
    join(cold_reads, warm_appends).await;
    assert_eq!(epochs(), before);
}

#[tokio::test(start_paused = true)]
async fn slow_reads_of_runs_do_not_delay_the_seal_of_a_writer_that_has_lost_the_store() {
    let rig = Rig::new();
    let nodes = [rig.start_faulty().await, rig.start_faulty().await, rig.start_faulty().await];
    let [(relay, _), _, (writer, faults)] = &nodes;
    let (stream, epoch) = (name_at(writer), writer.epoch().unwrap());
    create(writer, &stream).await;
    for (_, faults) in &nodes {
        faults.delay_reads_unevenly("runs/", Duration::from_secs(6), &rig.host);
    }

    let (_cut, began) = (["get", "put", "list"].map(|calls| faults.hold(calls)), rig.host.now());
    let _append = writer.call(stream, stamped(0, "x"));
    rig.until("the seal", async || !relay.map().is_live(epoch)).await;
    let took = rig.host.now() - began;
    assert!(took < Duration::from_secs(3), "bug 519: {took:?}");
}
