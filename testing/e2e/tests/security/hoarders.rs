//! Clients that ask for many records and take none. The node stays within `--memory`.

use std::iter::once;

use bytes::Bytes;
use futures::future::try_join_all;
use h2::client::{ResponseFuture, SendRequest};
use serde_json::{Value, json};

use crate::expect::Expect;
use crate::hostile::{assert_unharmed, get, http2, small_node};
use crate::node::{Node, eventually, status_of};

const RECORDS: u64 = 20_000;

/// Its stream `long` is larger than its caches.
async fn stocked_node() -> Node {
    let node = small_node().await;
    let records = Value::from_iter(vec!["x".repeat(1000); 500]);
    let append = format!("POST /v1/stream/long {records}");
    node.ask("PUT /v1/stream/long []").expect(201).await;
    for _ in 0..RECORDS / 500 {
        eventually(async || status_of(node.ask(&append)).await == 204).await;
    }
    node
}

fn readings() -> impl Iterator<Item = Value> {
    (0..64).map(|part| json!({ "stream": "long", "from": part * 300 }))
}

/// Lets earlier reads be done, so that the next ones are not just turned away.
async fn pace(node: &Node) {
    status_of(node.ask("GET /v1/stream/long")).await;
}

pub async fn post(sender: &SendRequest<Bytes>, path: &str, json: Value) -> ResponseFuture {
    let request = http::Request::post(format!("http://localhost{path}"));
    let request = request.header("content-type", "application/json").body(()).unwrap();
    let mut sender = sender.clone().ready().await.unwrap();
    let (response, mut body) = sender.send_request(request, false).unwrap();
    body.send_data(json.to_string().into(), true).unwrap();
    response
}

#[tokio::test]
async fn reads_do_not_pile_up() {
    let node = stocked_node().await;
    let (sender, mut responses) = (http2(&node, 0).await, Vec::new());
    for part in 0..1000 {
        let live = ["", "&live=long-poll", "&live=sse"][part % 3];
        let request = get(&format!("/v1/stream/long?last={}{live}", 1000 + part * 19));
        let sent = sender.clone().ready().await.unwrap().send_request(request, true);
        responses.push(sent.unwrap().0.await.unwrap());
    }
    drop((responses, sender));
    assert_unharmed(&node).await;
}

#[tokio::test]
async fn the_reads_of_batches_do_not_pile_up_behind_an_item_that_waits() {
    let node = stocked_node().await;
    let (sender, mut responses) = (http2(&node, 0).await, Vec::new());
    // The owner holds this back, in case its predecessor should come.
    let producer = json!({ "id": "p", "epoch": 0, "seq": 1 });
    let early = json!({ "append": { "stream": "s", "records": [2], "producer": producer } });
    for call in 0..400 {
        let reads = readings().skip(call % 8 * 8).take(8).map(|reading| json!({ "read": reading }));
        responses
            .push(post(&sender, "/v1/batch", once(early.clone()).chain(reads).collect()).await);
        pace(&node).await;
    }
    drop((try_join_all(responses).await.unwrap(), sender));
    assert_unharmed(&node).await;
}

#[tokio::test]
async fn the_reads_of_batch_tails_do_not_pile_up_and_one_that_had_to_wait_misses_nothing() {
    let node = stocked_node().await;
    let (sender, mut tails) = (http2(&node, 0).await, Vec::new());
    for _ in 0..40 {
        tails.push(post(&sender, "/v1/tail", readings().collect()).await.await.unwrap());
        pace(&node).await;
    }
    let patient = node.ask(r#"POST /v1/tail [{"stream":"long"}]"#).expect(200).await;
    node.ask("POST /v1/stream/long").header("stream-closed", "true").expect(204).await;
    drop((tails, sender));

    let mut next = 0;
    for line in patient.text().await.unwrap().lines().filter(|line| !line.is_empty()) {
        let read = &serde_json::from_str::<Value>(line).unwrap()["read"];
        assert_eq!(read["first"], next);
        next = read["next"].as_u64().unwrap();
    }
    assert_eq!(next, RECORDS);
    assert_unharmed(&node).await;
}

/// Its stream `text` is closed, and has one record of 8 MiB that is this byte over and over.
async fn node_with_text_of(byte: u8) -> Node {
    let node = small_node().await;
    let create = node.ask("PUT /v1/stream/text").header("stream-closed", "true");
    create.header("content-type", "text/plain").body(vec![byte; 8 << 20]).expect(201).await;
    node
}

#[tokio::test]
async fn records_that_grow_sixfold_when_they_are_encoded_are_never_held_at_that_size() {
    for (byte, query) in
        [(b'\n', "live=sse"), (1, "live=sse&format=records"), (1, "format=records")]
    {
        let node = node_with_text_of(byte).await;
        let (sender, mut responses) = (http2(&node, 0).await, Vec::new());
        for _ in 0..8 {
            let request = get(&format!("/v1/stream/text?offset=-1&{query}"));
            let sent = sender.clone().ready().await.unwrap().send_request(request, true);
            responses.push(sent.unwrap().0.await.unwrap());
        }
        assert_eq!(responses[0].status(), 200);
        drop((responses, sender));
        assert_unharmed(&node).await;
    }
}

#[tokio::test]
async fn an_event_of_many_frames_arrives_whole() {
    let node = node_with_text_of(b'\n').await;
    let events = node.ask("GET /v1/stream/text?offset=-1&live=sse").expect(200).await;
    let events = events.text().await.unwrap();
    let (_id, rest) = events.split_once("\nevent: data\n").unwrap();
    let control = rest.strip_prefix(&"data:\n".repeat((8 << 20) + 1)).unwrap();
    assert!(control.starts_with("\nevent: control\n") && control.ends_with("}\n\n"), "{control}");
    assert_unharmed(&node).await;
}

#[tokio::test]
async fn a_batch_tail_gets_the_smallest_records_in_bounded_parts_and_misses_none() {
    let node = Node::start("").await;
    node.ask("PUT /v1/stream/s []").expect(201).await;
    for is_last in [false, false, true] {
        let append = node.ask(&format!("POST /v1/stream/s {}", json!(vec![0; 70_000])));
        append.header("stream-closed", is_last.to_string()).expect(204).await;
    }
    let tail = node.ask(r#"POST /v1/tail [{"stream":"s"}]"#).expect(200).await;
    let lines = tail.text().await.unwrap();
    let parts = lines.lines().filter(|line| !line.is_empty()).map(|line| {
        let read = &serde_json::from_str::<Value>(line).unwrap()["read"];
        json!([read["first"], read["next"]])
    });
    assert_eq!(
        Value::from_iter(parts),
        json!([[0, 65_536], [65_536, 131_072], [131_072, 196_608], [196_608, 210_000]])
    );
}
