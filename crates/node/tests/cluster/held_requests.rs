//! A node that wakes from a long pause does not carry out the changes that lay in its sockets.

use std::time::Duration;

use hyper::Request;
use serde_json::json;

use crate::http::{get, post, send};
use crate::rig::{Rig, create, name};

#[tokio::test(start_paused = true)]
async fn a_change_that_may_have_waited_out_a_long_pause_is_refused() {
    deletions_are_refused_after_a_pause(20).await;
}

/// Many HTTP libraries give a request up after 5 s or less.
#[tokio::test(start_paused = true)]
async fn a_deletion_that_may_have_waited_out_a_short_pause_is_refused() {
    deletions_are_refused_after_a_pause(3).await;
}

async fn deletions_are_refused_after_a_pause(seconds: u64) {
    let rig = Rig::new();
    let node = &rig.start(1).await[0];
    create(node, &name(0)).await;
    let stream = format!("/v1/stream/{}", name(0));
    let status = async |method, target: &str| {
        let request = Request::builder().method(method).uri(target).body(String::new());
        send(node, request.unwrap()).await.status()
    };

    tokio::time::advance(Duration::from_secs(seconds)).await;
    assert_eq!(status("DELETE", &stream).await, 503);
    rig.host.sleep(Duration::from_secs(1)).await;
    assert_eq!(status("POST", &format!("/v1/erase?stream={}", name(0))).await, 503);
    assert_eq!(get(node, &stream).await.status(), 200);
    rig.host.sleep(Duration::from_secs(2)).await;
    assert_eq!(status("DELETE", &stream).await, 204);
}

/// The append was sent before the erasure, and has lain in the node's socket since.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "bug 515")]
async fn an_append_that_may_have_waited_out_a_short_pause_brings_no_erased_stream_back() {
    let rig = Rig::new();
    let node = &rig.start(1).await[0];
    create(node, &name(0)).await;
    let erase = Request::post("/v1/erase?stream=streams/0").body(String::new()).unwrap();
    assert_eq!(send(node, erase).await.status(), 200);
    tokio::time::advance(Duration::from_secs(3)).await;
    let items = json!([{"append": {"stream": "streams/0", "create": true, "records": [1]}}]);
    post(node, "/v1/batch", items).await;
    assert_eq!(get(node, "/v1/stream/streams/0").await.status(), 404, "bug 515");
}
