//! A node that wakes from a long pause does not carry out the changes that lay in its sockets.

use std::time::Duration;

use freshet_rig::{Rig, create, name};
use hyper::Request;
use serde_json::json;

use crate::http::{get, post, send};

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
async fn an_append_that_may_have_waited_out_a_short_pause_brings_no_erased_stream_back() {
    let rig = Rig::new();
    let node = &rig.start(1).await[0];
    create(node, &name(0)).await;
    let erase = Request::post("/v1/erase?stream=streams/0").body(String::new()).unwrap();
    assert_eq!(send(node, erase).await.status(), 200);
    tokio::time::advance(Duration::from_secs(3)).await;
    let items = json!([{"append": {"stream": "streams/0", "create": true, "records": [1]}}]);
    post(node, "/v1/batch", items).await;
    assert_eq!(get(node, "/v1/stream/streams/0").await.status(), 404);
}

#[tokio::test(start_paused = true)]
async fn after_a_short_pause_only_what_may_create_or_delete_without_a_last_deletion_is_refused() {
    let rig = Rig::new();
    let node = &rig.start(1).await[0];
    let status = async |method: &str, path: &str, headers: &[(&str, &str)], body: &str| {
        let mut request = Request::builder().method(method).uri(path);
        for (name, value) in [("content-type", "application/json")].iter().chain(headers) {
            request = request.header(*name, *value);
        }
        send(node, request.body(body.to_owned()).unwrap()).await.status().as_u16()
    };
    assert_eq!(status("PUT", "/v1/stream/kept", &[], "").await, 201);
    let (creates, fork) = (("freshet-create", "true"), ("stream-forked-from", "/v1/stream/kept"));
    let subscription = r#"{"type": "pull-wake", "wake_stream": "kept", "pattern": "a/*"}"#;
    let unsafe_when_late = [
        ("PUT", "/v1/stream/a", &[][..], ""),
        ("PUT", "/v1/stream/b", &[fork], ""),
        ("POST", "/v1/stream/c", &[creates], "1"),
        ("POST", "/v1/batch", &[], r#"[{"create": {"stream": "d"}}]"#),
        (
            "POST",
            "/v1/batch",
            &[],
            r#"[{"append": {"stream": "e", "create": true, "records": [1]}}]"#,
        ),
        ("POST", "/v1/batch", &[], r#"[{"delete": {"stream": "d"}}]"#),
        ("PUT", "/v1/stream/__ds/subscriptions/f", &[], subscription),
    ];

    tokio::time::advance(Duration::from_secs(3)).await;
    for (method, path, headers, body) in unsafe_when_late {
        assert_eq!(status(method, path, headers, body).await, 503, "{method} {path} {body}");
    }
    assert_eq!(status("POST", "/v1/stream/kept", &[], "1").await, 204);
    let plain = r#"[{"append": {"stream": "kept", "records": [2]}}]"#;
    assert_eq!(status("POST", "/v1/batch", &[], plain).await, 200);
    assert_eq!(status("PUT", "/v1/stream/a", &[], "").await, 503, "the pause has been forgotten");

    rig.host.sleep(Duration::from_secs(3)).await;
    for (method, path, headers, body) in unsafe_when_late {
        assert!(status(method, path, headers, body).await < 300, "{method} {path} {body}");
    }
}
