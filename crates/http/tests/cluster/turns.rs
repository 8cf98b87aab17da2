//! What follows from working on requests in turns.

use std::time::Duration;

use freshet_http::MemoryPort;
use freshet_rig::{Rig, name, soon};
use futures::future::{join, join_all};
use http_body_util::BodyExt;
use hyper::Request;
use serde_json::json;

use crate::http::{get, json_of, post, put, send, send_to};

#[tokio::test(start_paused = true)]
async fn a_proxy_can_ask_live_reads_for_a_shorter_silence() {
    let rig = Rig::new();
    let node = &rig.start(1).await[0];
    assert_eq!(put(node, "/v1/stream/quiet", json!([])).await.status(), 201);
    let read = |mode, silence| {
        let request = Request::get(format!("/v1/stream/quiet?offset=now&live={mode}"));
        send(node, request.header("x-max-silence", silence).body(String::new()).unwrap())
    };
    for (mode, asked_s, silent_s) in
        [("long-poll", 3, 3), ("long-poll", 99, 12), ("sse", 3, 3), ("sse", 99, 25)]
    {
        let began = rig.host.now();
        let mut response = read(mode, asked_s).await;
        while let Some(frame) = response.frame().await
            && frame.unwrap().into_data().unwrap() != ":\n\n"
        {}
        assert_eq!((rig.host.now() - began).as_secs(), silent_s, "{mode}");
    }
    assert_eq!(read("sse", 0).await.status(), 400);
}

/// The polls come at all distances from the end of the last one's subscription, which lingers.
#[tokio::test(start_paused = true)]
async fn a_reader_that_polls_through_another_node_gets_each_record_at_once() {
    let rig = Rig::new();
    let nodes = rig.start(2).await;
    for node in &nodes {
        let path = format!("/v1/stream/{}", name(0));
        put(node, &path, json!([])).await;
        for pause_ms in (0..800).step_by(50) {
            rig.host.sleep(Duration::from_millis(pause_ms)).await;
            let append = async {
                rig.host.sleep(Duration::from_millis(600)).await;
                post(&nodes[0], &path, json!(pause_ms)).await;
            };
            let (response, ()) =
                soon(join(get(node, &format!("{path}?offset=now&live=long-poll")), append)).await;
            assert_eq!(response.headers()["stream-up-to-date"], "true");
            assert_eq!(json_of(response).await, json!([pause_ms]));
        }
    }
}

#[tokio::test(start_paused = true)]
async fn requests_at_several_doors_share_the_queue_and_each_gets_its_own_answer() {
    let rig = Rig::new();
    let node = &rig.start(1).await[0];
    assert_eq!(put(node, "/v1/stream/shared", json!([])).await.status(), 201);
    let port = MemoryPort::open(node.clone(), 3, 1);
    let append = async |counter: u32| {
        let request = Request::post("/v1/stream/shared")
            .header("content-type", "application/json")
            .header("producer-id", "p")
            .header("producer-epoch", "0")
            .header("producer-seq", counter);
        let response = send_to(&port, request.body(counter.to_string()).unwrap()).await;
        assert_eq!(response.status(), 200);
        assert_eq!(response.headers()["freshet-first-seq"], counter.to_string());
    };
    soon(join_all((0..100).rev().map(append))).await;
    assert_eq!(json_of(get(node, "/v1/stream/shared").await).await, json!(Vec::from_iter(0..100)));
}
