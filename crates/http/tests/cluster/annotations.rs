//! Metadata, snapshots and views, as clients see them.

use std::collections::BTreeSet;
use std::io::Read;
use std::time::Duration;

use freshet_node::Node;
use freshet_rig::Rig;
use freshet_rig::backups::Vault;
use freshet_rig::erasure::purge;
use freshet_rig::rebuild::lose_and_rebuild;
use freshet_rig::restored_streams::{restore, select};
use futures::future::join_all;
use serde_json::{Value, json};

use crate::http::{Lines, ask, batch, get, json_of, post};

async fn change(node: &Node, method: &str, stream: &str, patch: Value, body: &str) -> u16 {
    ask(node, method, stream, &[("freshet-meta", &patch.to_string())], body).await.status().into()
}

async fn meta_of(node: &Node, stream: &str) -> Value {
    let head = ask(node, "HEAD", stream, &[], "").await;
    assert_eq!(head.status(), 200);
    let meta = head.headers().get("freshet-meta");
    meta.map_or(json!({}), |it| serde_json::from_str(it.to_str().unwrap()).unwrap())
}

async fn records_from(node: &Node, stream: &str, offset: &str) -> Value {
    json_of(get(node, &format!("/v1/stream/{stream}?offset={offset}")).await).await
}

async fn append_snapshot(node: &Node, stream: &str, body: &str) {
    assert_eq!(
        ask(node, "POST", stream, &[("freshet-snapshot", "true")], body).await.status(),
        204
    );
}

async fn view(node: &Node, query: &str) -> Vec<Value> {
    let page = json_of(get(node, &format!("/v1/streams?{query}")).await).await;
    page["streams"].as_array().unwrap().clone()
}

/// Whether any object has the text, plain or compressed.
async fn is_stored(rig: &Rig, text: &str) -> bool {
    let has_text = |bytes: &[u8]| memchr::memmem::find(bytes, text.as_bytes()).is_some();
    for key in rig.keys("").await {
        let object = rig.store.get(&key, None).await.unwrap_or_default();
        let magic = zstd::zstd_safe::MAGICNUMBER.to_le_bytes();
        let mut frames = memchr::memmem::find_iter(&object, &magic).map(|start| {
            let mut plain = Vec::new();
            _ = zstd::Decoder::new(&object[start..])
                .unwrap()
                .single_frame()
                .read_to_end(&mut plain);
            plain
        });
        if has_text(&object) || frames.any(|plain| has_text(&plain)) {
            return true;
        }
    }
    false
}

fn names(streams: &[Value]) -> Vec<&str> {
    streams.iter().map(|it| it["name"].as_str().unwrap()).collect()
}

#[tokio::test(start_paused = true)]
async fn a_create_an_append_and_a_patch_each_merge_into_the_metadata() {
    let rig = Rig::new();
    let nodes = rig.start(2).await;
    assert_eq!(
        change(&nodes[0], "PUT", "c", json!({"title": "Grüße 🌊", "read": 0}), "").await,
        201
    );
    assert_eq!(change(&nodes[1], "POST", "c", json!({"unread": true}), "1").await, 204);
    assert_eq!(change(&nodes[0], "PATCH", "c", json!({"read": null}), "").await, 204);
    // A create that finds its stream may be a late retry.
    assert_eq!(change(&nodes[0], "PUT", "c", json!({"title": "old"}), "").await, 200);
    for node in &nodes {
        assert_eq!(meta_of(node, "c").await, json!({"title": "Grüße 🌊", "unread": true}));
    }

    assert_eq!(ask(&nodes[0], "DELETE", "c", &[], "").await.status(), 204);
    assert_eq!(change(&nodes[0], "PATCH", "c", json!({"a": 1}), "").await, 404);
    assert_eq!(change(&nodes[0], "PUT", "c", json!({"b": 1}), "").await, 201);
    assert_eq!(meta_of(&nodes[1], "c").await, json!({"b": 1}));
}

#[tokio::test(start_paused = true)]
async fn a_retry_applies_its_metadata_once_and_a_refused_append_never() {
    let rig = Rig::new();
    let node = &rig.start(1).await[0];
    let append = |seq: u64, more: Value| {
        let mut item =
            json!({"stream": "c", "create": true, "records": [seq], "meta": {"last": seq}});
        item["producer"] = json!({"id": "p", "epoch": 0, "seq": seq});
        item.as_object_mut().unwrap().extend(more.as_object().unwrap().clone());
        json!({ "append": item })
    };
    let items = [
        append(0, json!({})),
        append(1, json!({})),
        append(0, json!({})),
        append(2, json!({"if_next": 7})),
        json!({"inspect": {"stream": "c"}}),
    ];
    let results = batch(node, json!(items)).await;
    assert_eq!(results[2]["appended"]["duplicate"], true);
    assert_eq!(results[3]["error"]["code"], "not_next");
    assert_eq!(results[4]["found"]["meta"], json!({"last": 1}));
}

#[tokio::test(start_paused = true)]
async fn an_inspection_shows_the_durable_metadata_at_once_and_agrees_with_a_listing() {
    let mut rig = Rig::new();
    rig.config.checkpoint_every = Duration::from_millis(700);
    let (node, faults) = rig.start_faulty().await;
    assert_eq!(change(&node, "PUT", "u/c", json!({"step": 0}), "").await, 201);
    faults.delay_writes(Duration::from_millis(200));
    let step = async |step: u64| {
        rig.host.sleep(Duration::from_millis(step * 70)).await;
        match (step * step + step / 5) % 3 {
            0 => change(&node, "PATCH", "u/c", json!({"step": step}), "").await,
            1 => change(&node, "POST", "u/c", json!({"step": step}), "1").await,
            _ => ask(&node, "POST", "u/c", &[], "1").await.status().into(),
        }
    };
    let state = |it: &Value| json!([it["next"], it["bytes"], it["changed_ms"], it["meta"]]);
    let listed = async || state(&view(&node, "prefix=u/&include=meta").await[0]);
    let look = async {
        let mut compared = BTreeSet::new();
        for _ in 0..400 {
            let (before, began) = (listed().await, rig.host.now());
            let found =
                state(&batch(&node, json!([{"inspect": {"stream": "u/c"}}])).await[0]["found"]);
            assert!(
                rig.host.now() - began < Duration::from_millis(100),
                "it has waited for the WAL"
            );
            if listed().await == before {
                assert_eq!(found, before);
                compared.insert(found.to_string());
            }
        }
        assert!(compared.len() > 20, "{compared:?}");
    };
    let (statuses, ()) = tokio::join!(join_all((1..60).map(step)), look);
    assert!(statuses.iter().all(|status| matches!(status, 200 | 204)), "{statuses:?}");
}

#[tokio::test(start_paused = true)]
async fn a_second_close_is_refused_if_its_metadata_would_be_dropped() {
    let rig = Rig::new();
    let node = &rig.start(1).await[0];
    assert_eq!(change(node, "PUT", "c", json!({}), "[]").await, 201);
    for (state, status) in [("done", 204), ("done", 204), ("failed", 409)] {
        let patch = json!({ "state": state }).to_string();
        let headers = [("stream-closed", "true"), ("freshet-meta", &patch)];
        assert_eq!(ask(node, "POST", "c", &headers, "").await.status(), status);
        assert_eq!(meta_of(node, "c").await, json!({"state": "done"}));
    }
}

#[tokio::test(start_paused = true)]
async fn metadata_in_latin_1_is_refused_for_its_encoding() {
    let rig = Rig::new();
    let node = &rig.start(1).await[0];
    let request =
        hyper::Request::put("/v1/stream/c").header("freshet-meta", &b"{\"a\":\"Caf\xe9\"}"[..]);
    let response = crate::http::send(node, request.body(String::new()).unwrap()).await;
    assert_eq!(response.status(), 400);
    let advice = http_body_util::BodyExt::collect(response).await.unwrap().to_bytes();
    assert!(advice.starts_with(b"send Freshet-Meta as UTF-8"), "{advice:?}");
}

#[tokio::test(start_paused = true)]
async fn metadata_that_is_malformed_or_too_large_stores_nothing() {
    let rig = Rig::new();
    let node = &rig.start(1).await[0];
    let half = "x".repeat(600);
    assert_eq!(change(node, "PUT", "c", json!({"a": half}), "").await, 201);
    for patch in [json!({"b": half}), json!({"b": half.repeat(2)}), json!([1]), json!(null)] {
        assert_eq!(change(node, "POST", "c", patch.clone(), "1").await, 400, "{patch}");
        assert_eq!(change(node, "PATCH", "c", patch.clone(), "").await, 400, "{patch}");
        let fork = [("stream-forked-from", "/v1/stream/c"), ("freshet-meta", &patch.to_string())];
        assert_eq!(ask(node, "PUT", "f", &fork, "").await.status(), 400, "{patch}");
    }
    assert_eq!(records_from(node, "c", "-1").await, json!([]));
    assert_eq!(meta_of(node, "c").await, json!({"a": half}));
    assert_eq!(names(&view(node, "prefix=").await), ["c"]);
}

#[tokio::test(start_paused = true)]
async fn annotations_outlast_a_failover_compactions_a_rebuild_and_a_restore() {
    let rig = Rig::new();
    let mut nodes = rig.start(2).await;
    let streams = Vec::from_iter((0..8).map(|number| format!("streams/{number}")));
    for stream in &streams {
        change(&nodes[0], "PUT", stream, json!({"name": stream}), "0").await;
        append_snapshot(&nodes[0], stream, "[1, 2]").await;
    }
    for round in 0..20 {
        rig.host.sleep(Duration::from_millis(250)).await;
        for stream in &streams {
            assert_eq!(change(&nodes[0], "PATCH", stream, json!({"round": round}), "").await, 204);
        }
    }
    let check = async |node: &Node, prefix: &str| {
        for stream in &streams {
            let copy = stream.replace("streams/", prefix);
            assert_eq!(meta_of(node, &copy).await, json!({"name": stream, "round": 19}));
            assert_eq!(records_from(node, &copy, "snapshot").await, json!([1, 2]));
        }
    };
    drop(nodes.remove(0));
    check(&nodes[0], "streams/").await;

    rig.until_trimmed().await;
    let vault = Vault::of(&rig);
    let backup = vault.take().await;
    restore(&nodes[0], (&vault, &backup), select("copies/", false)).await;
    check(&nodes[0], "copies/").await;
    drop(nodes);
    lose_and_rebuild(&rig).await;
    check(&rig.start(1).await[0], "streams/").await;
    assert_eq!(rig.verify().await.problems, [""; 0]);
}

#[tokio::test(start_paused = true)]
async fn a_purge_removes_replaced_metadata_and_that_of_a_stream_which_is_kept_for_its_fork() {
    let rig = Rig::new();
    let node = &rig.start(1).await[0];
    let (replaced, deleted) = ("the replaced secret", "the deleted secret");
    change(node, "PUT", "kept", json!({"secret": replaced}), "0").await;
    change(node, "PUT", "source", json!({"secret": deleted}), "0").await;
    let fork =
        [("stream-forked-from", "/v1/stream/source"), ("freshet-meta", r#"{"secret":null}"#)];
    assert_eq!(ask(node, "PUT", "fork", &fork, "").await.status(), 201);
    rig.until_trimmed().await;
    assert!(is_stored(&rig, replaced).await && is_stored(&rig, deleted).await);

    change(node, "PATCH", "kept", json!({"secret": null}), "").await;
    ask(node, "DELETE", "source", &[], "").await;
    purge(&rig, node).await;
    assert!(!is_stored(&rig, replaced).await && !is_stored(&rig, deleted).await);
    assert_eq!(records_from(node, "fork", "-1").await, json!([0]));
}

#[tokio::test(start_paused = true)]
async fn a_read_begins_at_the_latest_snapshot_and_the_history_stays() {
    let rig = Rig::new();
    let node = &rig.start(1).await[0];
    ask(node, "PUT", "s", &[], "[0, 1]").await;
    let trim = |before: u64| batch(node, json!([{"trim": {"stream": "s", "before": before}}]));
    trim(1).await;
    assert_eq!(records_from(node, "s", "snapshot").await, json!([1]));
    append_snapshot(node, "s", "[2]").await;
    append_snapshot(node, "s", "[3, 4]").await;
    ask(node, "POST", "s", &[], "5").await;
    assert_eq!(records_from(node, "s", "snapshot").await, json!([3, 4, 5]));
    assert_eq!(records_from(node, "s", "snapshot&live=long-poll").await, json!([3, 4, 5]));
    assert_eq!(records_from(node, "s", "-1").await, json!([1, 2, 3, 4, 5]));

    let mut tail =
        Lines::new(post(node, "/v1/tail", json!([{"stream": "s", "from": "snapshot"}])).await);
    assert_eq!(tail.next().await["read"]["records"], json!([3, 4, 5]));
    append_snapshot(node, "s", "6").await;
    ask(node, "POST", "s", &[], "7").await;
    assert_eq!(tail.next().await["read"]["records"][0], 6);

    trim(7).await;
    assert_eq!(get(node, "/v1/stream/s?offset=snapshot").await.status(), 410);
    let closing = [("freshet-snapshot", "true"), ("stream-closed", "true")];
    assert_eq!(ask(node, "POST", "s", &closing, "").await.status(), 400);
}

#[tokio::test(start_paused = true)]
async fn a_fork_takes_over_the_metadata_and_any_snapshot_that_it_inherits() {
    let rig = Rig::new();
    let node = &rig.start(2).await[0];
    change(node, "PUT", "s", json!({"title": "a", "model": "m"}), "0").await;
    let before = ask(node, "POST", "s", &[], "1").await.headers()["stream-next-offset"].clone();
    append_snapshot(node, "s", "[2, 3]").await;
    let source = ("stream-forked-from", "/v1/stream/s");
    ask(node, "PUT", "late", &[source, ("freshet-meta", r#"{"title":"b"}"#)], "4").await;
    ask(node, "PUT", "early", &[source, ("stream-fork-offset", before.to_str().unwrap())], "9")
        .await;
    change(node, "PATCH", "s", json!({"model": "n"}), "").await;

    assert_eq!(meta_of(node, "late").await, json!({"title": "b", "model": "m"}));
    assert_eq!(records_from(node, "late", "snapshot").await, json!([2, 3, 4]));
    assert_eq!(records_from(node, "early", "snapshot").await, json!([0, 1, 9]));
}

#[tokio::test(start_paused = true)]
async fn a_view_gives_the_latest_streams_with_their_metadata_and_last_records() {
    let rig = Rig::new();
    let mut nodes = rig.start(3).await;
    let create =
        |name: String| json!({"create": {"stream": name, "records": [0], "meta": {"t": name}}});
    let names_to_create =
        (0..2000).map(|it| format!("u/{it}")).chain(["u/7/tools".into(), "v".into()]);
    batch(&nodes[0], names_to_create.map(create).collect()).await;
    rig.until_trimmed().await;
    for stream in ["u/1999", "u/7", "u/7/tools", "u/300", "u/12", "v"] {
        rig.host.sleep(Duration::from_millis(20)).await;
        change(&nodes[1], "POST", stream, json!({"n": 1}), &json!(stream).to_string()).await;
    }
    ask(&nodes[1], "DELETE", "u/300", &[], "").await;
    let since =
        ask(&nodes[1], "HEAD", "u/7", &[], "").await.headers()["freshet-changed-at"].clone();

    for _ in 0..2 {
        let latest =
            view(&nodes[0], "prefix=u/&order=changed&depth=1&include=meta,last&limit=4").await;
        assert_eq!(names(&latest[..3]), ["u/12", "u/7", "u/1999"]);
        assert_eq!((latest.len(), &latest[1]["meta"]), (4, &json!({"t": "u/7", "n": 1})));
        assert_eq!(latest[1]["last"]["records"], json!(["u/7"]));
        let since = format!("prefix=u/&order=changed&since={}", since.to_str().unwrap());
        assert_eq!(names(&view(&nodes[0], &since).await), ["u/12", "u/7/tools", "u/7"]);
        drop(nodes.pop());
    }
    let by_name = view(&nodes[0], "prefix=u/7&include=meta&limit=2").await;
    assert_eq!(names(&by_name), ["u/7", "u/7/tools"]);
    assert_eq!((&by_name[1]["meta"]["n"], by_name[1].get("last")), (&json!(1), None));
}

#[tokio::test(start_paused = true)]
async fn streams_that_have_expired_take_no_place_in_an_ordered_view() {
    let rig = Rig::new();
    let node = &rig.start(1).await[0];
    ask(node, "PUT", "u/old", &[], "").await;
    for stream in ["u/a", "u/b"] {
        rig.host.sleep(Duration::from_millis(20)).await;
        ask(node, "PUT", stream, &[("stream-ttl", "5")], "0").await;
    }
    for _ in 0..10 {
        // A view is no use of its streams.
        view(node, "prefix=u/&include=last").await;
        rig.host.sleep(Duration::from_secs(2)).await;
    }
    ask(node, "PUT", "u/c", &[("stream-ttl", "1")], "0").await;
    rig.host.sleep(Duration::from_secs(10)).await;
    assert_eq!(names(&view(node, "prefix=u/&order=changed&limit=1").await), ["u/old"]);
}

#[tokio::test(start_paused = true)]
async fn as_many_streams_as_the_limit_can_be_ordered_and_no_more() {
    let rig = Rig::new();
    let node = &rig.start(2).await[0];
    for half in 0..2 {
        let create = |number| json!({"create": {"stream": format!("u/{half}-{number}")}});
        batch(node, (0..10_000).map(create).collect()).await;
    }
    assert_eq!(view(node, "prefix=u/&order=changed").await.len(), 1000);
    ask(node, "PUT", "u/one-more", &[], "").await;
    assert_eq!(get(node, "/v1/streams?prefix=u/&order=changed").await.status(), 400);
}
