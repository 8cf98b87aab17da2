//! How a node starts and ends, and what it leaves on its disk.

use std::fs;
use std::path::PathBuf;

use freshet_harness::{Cluster, ClusterOptions};
use futures::future::join_all;
use serde_json::{Value, json};
use tokio::time::timeout;

use crate::expect::{Expect, header};
use crate::solo::{PATIENCE, Solo};
use crate::stream::{Stream, VERSIONS, Version, numbers, seq_of};

#[tokio::test]
async fn a_node_with_no_set_up_keeps_records_and_producers_through_kill_9() {
    let mut node = Solo::start().await;
    node.stream("s", Version::Http1).put("").expect(201).await;
    for counter in 0..2 {
        let produce = |node: &Solo| node.stream("s", Version::Http1).produce(counter, "7");
        produce(&node).expect(200).await;
        node.crash_and_restart().await;
        assert_eq!(numbers(&produce(&node).expect(204).await), Some((counter, 1)));
    }
    assert_eq!(node.stream("s", Version::Http1).read("").await, json!([7, 7]));
    assert!(node.dir.path().join("freshet-data/meta.db").is_file());
}

#[tokio::test]
async fn the_status_names_a_lost_log_object_and_its_stream_is_whole_once_it_is_back() {
    let mut node = Solo::start_with(&["--checkpoint-every=1h"]).await;
    let stream = node.stream("s", Version::Http1);
    stream.put("").expect(201).await;
    stream.produce(0, "7").expect(200).await;
    node.crash().await;
    let log = node.dir.path().join("freshet-data/bucket/log/1-32");
    let away = node.dir.path().join("away");
    let mut lost = Vec::from_iter(fs::read_dir(&log).unwrap().map(|slot| slot.unwrap().path()));
    // The smallest files are blanks. Of the others the last stays, which does not carry the first batch.
    let size = |slot: &PathBuf| slot.metadata().unwrap().len();
    let blank = lost.iter().map(size).min().unwrap();
    lost.retain(|slot| size(slot) > blank);
    lost.sort();
    lost.pop();
    fs::create_dir(&away).unwrap();
    let hidden = |slot: &PathBuf| away.join(slot.file_name().unwrap());
    lost.iter().for_each(|slot| fs::rename(slot, hidden(slot)).unwrap());

    node.restart().await;
    let stream = node.stream("s", Version::Http1);
    stream.get("").expect(500).await;
    let status = node.order("status").await;
    assert!(status.contains("node 1 are stopped: log/1-32/r000000000000-00000"), "{status}");
    assert!(node.order("retry").await.contains("the recovery of node 1"));

    lost.iter().for_each(|slot| fs::rename(hidden(slot), slot).unwrap());
    let served = async { while node.order("status").await.contains("stopped") {} };
    timeout(PATIENCE, served).await.unwrap();
    assert_eq!(stream.read("").await, json!([7]));
}

#[tokio::test]
async fn a_database_without_a_bucket_is_refused() {
    let mut node = Solo::spawn(&["serve", "--sql", "sqlite:meta.db"]);
    assert_eq!(node.exit().await.code(), Some(1));
    assert_eq!(fs::read_dir(&node.dir).unwrap().count(), 0);
}

#[tokio::test]
async fn a_node_that_waits_for_its_database_is_healthy_but_not_ready() {
    let mut node = Solo::spawn(&["--sql", "postgres://nobody@127.0.0.1:1/none", "--store", "."]);
    node.wait_for("/health").await;
    assert_eq!(node.admin("/ready").await.unwrap().status(), 503);
    assert!(node.terminate().await.success());
}

#[tokio::test]
async fn a_lone_node_leaves_on_sigterm_and_counts_its_events_until_then() {
    let mut node = Solo::start().await;
    node.stream("s", Version::Http1).put("1").expect(201).await;
    let stats: Value = node.admin("/stats").await.unwrap().json().await.unwrap();
    assert!(stats["warm_streams"].is_u64() && stats["events"]["shard_adopted"].is_u64());
    assert!(node.terminate().await.success());
}

#[tokio::test]
async fn sigterm_ends_live_reads_without_an_error() {
    let mut cluster = Cluster::start(ClusterOptions::default()).await.unwrap();
    cluster.wait_balanced().await.unwrap();
    let nodes = cluster.state().nodes;
    let streams = VERSIONS.map(|version| Stream::new(&nodes[0].url, "s", version));
    streams[0].put("1").expect(201).await;
    let mut reads = Vec::new();
    for stream in &streams {
        let poll = tokio::spawn(stream.get("?offset=now&live=long-poll").expect(204));
        reads.push((poll, stream.get("?offset=-1&live=sse").expect(200).await));
    }

    cluster.terminate(0).await.unwrap();
    for (poll, events) in reads {
        assert_eq!(header(&poll.await.unwrap(), "stream-next-offset").map(seq_of), Some(1));
        assert!(events.text().await.unwrap().ends_with("\"upToDate\":true}\n\n"));
    }
    assert_eq!(Stream::new(&nodes[1].url, "s", Version::Http1).read("").await, json!([1]));
    cluster.stop().await.unwrap();
}

#[tokio::test]
async fn the_nodes_of_a_cluster_write_nothing_to_their_directories() {
    let mut cluster = Cluster::start(ClusterOptions::default()).await.unwrap();
    cluster.wait_balanced().await.unwrap();
    let nodes = cluster.state().nodes;
    let exercise = async |number: usize| {
        let via = |hop: usize| {
            Stream::new(&nodes[(number + hop) % 3].url, &format!("s{number}"), Version::Http1)
        };
        via(0).put("1").expect(201).await;
        via(1).post("2").expect(204).await;
        assert_eq!(via(2).read("").await, json!([1, 2]));
    };
    join_all((0..30).map(exercise)).await;
    // A handover makes one node write a checkpoint, and the others load it.
    let directory = |pid| fs::read_dir(format!("/proc/{pid}/cwd")).unwrap();
    cluster.terminate(0).await.unwrap();
    for (node, number) in nodes[1..].iter().cycle().zip(0..30) {
        let stream = Stream::new(&node.url, &format!("s{number}"), Version::Http1);
        assert_eq!(stream.read("").await, json!([1, 2]));
        assert_eq!(directory(node.pid).count(), 0);
    }
    cluster.stop().await.unwrap();
}
