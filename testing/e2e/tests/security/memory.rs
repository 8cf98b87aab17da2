//! `--memory` bounds the whole process, even when every pool is attacked at once.

use std::time::Duration;

use futures::future::join_all;
use h2::RecvStream;
use http::Response;
use serde_json::{Value, json};
use tokio::io::AsyncWriteExt;
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::time::{Instant, timeout_at};

use crate::expect::Expect;
use crate::hoarders::post;
use crate::hostile::{assert_unharmed, get, http2, small_node};
use crate::node::{CLIENTS, Node, eventually, status_of};

const MEMORY_MIB: usize = 256;

/// Sends `bytes` on a connection that is never read. The node may hang up at any point.
async fn send_and_stall(node: &Node, bytes: &[u8]) -> TcpStream {
    let socket = TcpSocket::new_v4().unwrap();
    socket.set_recv_buffer_size(4 << 10).unwrap();
    let mut socket = socket.connect(node.address(CLIENTS)).await.unwrap();
    let _ = socket.write_all(bytes).await;
    socket
}

/// Asks for answers of some megabytes each, and lets none of their bodies be sent.
async fn leave_batches_unread(node: &Node, count: usize) -> Vec<Response<RecvStream>> {
    let wordy = format!("text/{}", "x".repeat(240));
    let create = || node.ask("PUT /v1/stream/w").header("content-type", &wordy);
    eventually(async || status_of(create()).await < 300).await;
    let inspects = Value::from_iter(vec![json!({ "inspect": { "stream": "w" } }); 10_000]);
    let (sender, mut responses) = (http2(node, 0).await, Vec::new());
    for _ in 0..count {
        responses.push(post(&sender, "/v1/batch", inspects.clone()).await.await.unwrap());
    }
    responses
}

#[tokio::test]
async fn the_answers_to_batches_do_not_pile_up() {
    let node = small_node().await;
    drop(leave_batches_unread(&node, 100).await);
    assert_unharmed(&node).await;
}

/// Fills the log, the heads and the caches, and keeps checkpoints and compactions running.
async fn write_and_read_back(node: &Node, rounds: std::ops::Range<usize>) {
    for round in rounds {
        let noise = || Vec::from_iter((0..64).map(|_| rand::random::<u64>()));
        let records = Value::from_iter((0..700).map(|_| noise()));
        let create = |number| json!({ "create": { "stream": format!("{round}/{number:0>200}") } });
        let creates = Value::from_iter((0..1000).map(create));
        let lines = [
            format!("POST /v1/stream/long {records}"),
            format!("POST /v1/batch {creates}"),
            format!("GET /v1/stream/long?last={}", round * 400 + 1),
            "GET /v1/streams".to_owned(),
        ];
        // Any of these may be refused, and its connection too.
        join_all(lines.map(|line| node.ask(&line).send())).await;
    }
}

/// Gives a stream a full page of forks with long names.
async fn fork_a_page(node: &Node) {
    node.ask("PUT /v1/stream/source []").expect(201).await;
    for first in (0..1000).step_by(50) {
        let fork = |number| {
            let request = node.ask(&format!("PUT /v1/stream/{number:0>500}"));
            request.header("stream-forked-from", "/v1/stream/source").expect(201)
        };
        join_all((first..first + 50).map(fork)).await;
    }
}

/// Asks for thousands of those pages at once, and lets none of their bodies be sent.
async fn list_forks(node: &Node) {
    let sender = http2(node, 0).await;
    let list = async |_| {
        sender.clone().ready().await?.send_request(get("/v1/forks?stream=source"), true)?.0.await
    };
    join_all((0..3000).map(list)).await;
}

/// Subscribes to the streams that are yet to be created, with a receiver that never answers and workers
/// that never come.
async fn subscribe_and_stall(node: &Node) -> TcpListener {
    let receiver = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}/", receiver.local_addr().unwrap());
    node.ask("PUT /v1/stream/wakes []").expect(201).await;
    for id in 0..40 {
        let mut config = match id % 2 {
            0 => json!({ "type": "webhook", "webhook": { "url": url } }),
            _ => json!({ "type": "pull-wake", "wake_stream": "wakes" }),
        };
        config["pattern"] = json!(format!("{}/*", 60 + id));
        config["lease_ttl_ms"] = json!(600_000);
        let put = format!("PUT /v1/stream/__ds/subscriptions/{id} {config}");
        eventually(async || status_of(node.ask(&put)).await < 300).await;
    }
    receiver
}

#[tokio::test]
async fn a_node_stays_within_its_memory_when_every_pool_is_attacked_at_once() {
    let node = Node::start(&format!("--memory {MEMORY_MIB}MiB --allow-loopback-webhooks")).await;
    node.ask("PUT /v1/stream/long []").expect(201).await;
    fork_a_page(&node).await;
    write_and_read_back(&node, 0..60).await;
    let _receiver = subscribe_and_stall(&node).await;

    let tails = async {
        let (sender, mut tails) = (http2(&node, 0).await, Vec::new());
        // Tails beyond the connection's limit of streams wait in the client, and the node ends none for being idle.
        let deadline = Instant::now() + Duration::from_secs(135);
        for _ in 0..20 {
            let tail = async |_| {
                let request = get("/v1/stream/long?offset=now&live=sse");
                let ask =
                    async { sender.clone().ready().await?.send_request(request, true)?.0.await };
                timeout_at(deadline, ask).await
            };
            tails.extend(join_all((0..1000).map(tail)).await);
        }
        (sender, tails)
    };
    let crowd = async |count: usize, bytes: Vec<u8>| {
        let mut sockets = Vec::new();
        for _ in 0..count {
            sockets.push(send_and_stall(&node, &bytes).await);
        }
        sockets
    };
    let upload = format!(
        "POST /v1/stream/long HTTP/1.1\r\nhost: localhost\r\ncontent-length: 8000000\r\n\r\n{}",
        " ".repeat(4 << 20)
    );
    let read = "GET /v1/stream/long HTTP/1.1\r\nhost: localhost\r\n\r\n";
    let post_json = |path: &str, body: Value| {
        format!(
            "POST {path} HTTP/1.1\r\nhost: localhost\r\ncontent-type: application/json\r\n\
             content-length: {}\r\n\r\n{body}",
            body.to_string().len()
        )
    };
    let feed = post_json("/v1/feed", json!({ "prefix": "long", "records": true }));
    let commit = post_json("/v1/feed/commit", json!({ "group": "group", "worker": "w" }));
    let header = format!("GET / HTTP/1.1\r\nx: {}", "x".repeat(60_000));
    // The pools of bodies first, since they are reached only through connections.
    let bodies = tokio::join!(
        leave_batches_unread(&node, 60),
        crowd(20, upload.into()),
        crowd(60, read.into()),
        crowd(30, feed.into()),
        crowd(30, commit.into()),
        list_forks(&node),
        write_and_read_back(&node, 60..80),
    );
    let connections =
        tokio::join!(tails, crowd(700, header.into()), write_and_read_back(&node, 80..100));
    write_and_read_back(&node, 100..120).await;
    drop((bodies, connections));

    eventually(async || node.ask("HEAD /v1/stream/long").send().await.is_ok()).await;
    let peak_mib = node.peak_memory_mib();
    println!("the node took {peak_mib} MiB");
    assert!(peak_mib <= MEMORY_MIB, "the node took {peak_mib} MiB");
}
