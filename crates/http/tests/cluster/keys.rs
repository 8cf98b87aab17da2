//! Appends with a key, which any process may repeat.

use std::time::Duration;

use freshet_core::cluster::Plan;
use freshet_node::Node;
use freshet_rig::backups::Vault;
use freshet_rig::erasure::purge;
use freshet_rig::rebuild::lose_and_rebuild;
use freshet_rig::restored_streams::{restore, select};
use freshet_rig::{Rig, name, owns, plan_shard};
use futures::future::join_all;
use serde_json::{Value, json};

use crate::http::{ask, batch, get, json_of, post};

const HOUR: Duration = Duration::from_secs(3600);
const STREAM: &str = "streams/0";

/// The status of an append with a key, and the number of its first record.
async fn append(
    node: &Node,
    key: &str,
    headers: &[(&str, &str)],
    body: &str,
) -> (u16, Option<u64>) {
    let headers = [&[("idempotency-key", key)], headers].concat();
    let response = ask(node, "POST", STREAM, &headers, body).await;
    assert!(!response.headers().contains_key("producer-epoch"));
    let first = response.headers().get("freshet-first-seq");
    (response.status().into(), first.map(|it| it.to_str().unwrap().parse().unwrap()))
}

async fn records(node: &Node, stream: &str) -> Value {
    json_of(get(node, &format!("/v1/stream/{stream}")).await).await
}

#[tokio::test(start_paused = true)]
async fn a_repeat_gets_the_first_numbers_whatever_its_condition_and_any_other_append_gets_422() {
    let rig = Rig::new();
    let nodes = rig.start(2).await;
    let created = ask(&nodes[0], "PUT", STREAM, &[], "0").await;
    let end = [("freshet-if-next", created.headers()["stream-next-offset"].to_str().unwrap())];
    assert_eq!(append(&nodes[0], "pay", &end, "[1, 2]").await, (200, Some(1)));
    assert_eq!(append(&nodes[1], "ship", &end, "3").await, (412, None));
    // A refusal uses up no key.
    assert_eq!(append(&nodes[1], "ship", &[("stream-closed", "true")], "3").await, (200, Some(3)));

    assert_eq!(append(&nodes[1], "pay", &end, "[1, 2]").await, (204, Some(1)));
    assert_eq!(append(&nodes[1], "\"pay\"", &[], "[1,2]").await, (204, Some(1)));
    for other in
        [("stream-closed", "true"), ("freshet-trim", "true"), ("freshet-meta", r#"{"a":1}"#)]
    {
        assert_eq!(append(&nodes[0], "pay", &[other], "[1, 2]").await, (422, None), "{other:?}");
    }
    assert_eq!(append(&nodes[0], "pay", &[], "[1, 9]").await, (422, None));
    let item = |records| json!({"append": {"stream": STREAM, "records": records, "key": "pay"}});
    let results = batch(&nodes[0], json!([item(json!([1, 2])), item(json!([12]))])).await;
    assert_eq!(
        (&results[0]["appended"]["first"], &results[0]["appended"]["duplicate"]),
        (&json!(1), &json!(true))
    );
    assert_eq!(results[1]["error"]["code"], "key_reused");
    assert_eq!(records(&nodes[0], STREAM).await, json!([0, 1, 2, 3]));

    let producer = json!({"id": "p", "epoch": 0, "seq": 0});
    let both =
        json!([{"append": {"stream": STREAM, "records": [4], "key": "k", "producer": producer}}]);
    assert_eq!(post(&nodes[0], "/v1/batch", both).await.status(), 400);
    assert_eq!(append(&nodes[0], &"k".repeat(257), &[], "4").await, (400, None));
}

#[tokio::test(start_paused = true)]
async fn keys_outlast_a_crash_in_flight_a_split_a_rebuild_and_both_kinds_of_restore() {
    const KEYS: usize = 1200;
    let rig = Rig::new();
    let mut nodes = rig.start(3).await;
    ask(&nodes[0], "PUT", STREAM, &[], "[]").await;
    let item = |stream, key| json!({"append": {"stream": stream, "records": [key], "key": format!("k{key}")}});
    let send = async |node: &Node, stream| {
        let results = batch(node, (0..KEYS).map(|key| item(stream, key)).collect()).await;
        let first = |it: &Value| it["appended"]["first"].as_u64().unwrap_or_else(|| panic!("{it}"));
        Vec::from_iter(results.as_array().unwrap().iter().map(first))
    };
    let owner = nodes.remove(nodes.iter().position(|node| owns(node, &name(0))).unwrap());
    let crash = async {
        rig.until("the appends", async || owner.gauges().uncheckpointed_bytes > 10_000).await;
        drop(owner);
    };
    let (rivals, ()) = tokio::join!(join_all(nodes.iter().map(|node| send(node, STREAM))), crash);
    let numbers = &rivals[0];
    assert_eq!(&rivals[1], numbers);
    let assert_repeats = async |node: &Node, stream| {
        assert_eq!(&send(node, stream).await, numbers);
        let stored = records(node, stream).await;
        assert_eq!(stored.as_array().unwrap().len(), KEYS);
        assert!(numbers.iter().enumerate().all(|(key, &number)| stored[number as usize] == key));
    };
    plan_shard(&nodes[0], &name(0), Plan::Split).await;
    rig.until_trimmed().await;
    assert_repeats(&nodes[0], STREAM).await;

    let vault = Vault::of(&rig);
    let backup = vault.take().await;
    restore(&nodes[0], (&vault, &backup), select("copies/", false)).await;
    assert_repeats(&nodes[0], "copies/0").await;
    assert_repeats(&vault.restore(&backup).await.1, STREAM).await;
    drop(nodes);
    lose_and_rebuild(&rig).await;
    let node = &rig.start(1).await[0];
    assert_repeats(node, STREAM).await;
    assert_repeats(node, "copies/0").await;
}

#[tokio::test(start_paused = true)]
async fn a_key_is_kept_for_a_day_and_then_leaves_the_runs_while_a_producer_stays() {
    let rig = Rig::new();
    let mut node = rig.start(1).await.remove(0);
    ask(&node, "PUT", STREAM, &[], "[]").await;
    assert_eq!(append(&node, "k", &[], "0").await, (200, Some(0)));
    // This one has a row too, since it follows a key.
    let producer = [("producer-id", "k"), ("producer-epoch", "0"), ("producer-seq", "0")];
    assert_eq!(ask(&node, "POST", STREAM, &producer, "1").await.status(), 200);
    for (pause, trim, repeat) in [(24 * HOUR, 1, (204, Some(0))), (2 * HOUR, 2, (200, Some(2)))] {
        node.leave().await;
        rig.host.sleep(pause).await;
        node = rig.start(1).await.remove(0);
        // The purge rewrites all runs of a shard that has had a trim.
        batch(&node, json!([{"trim": {"stream": STREAM, "before": trim}}])).await;
        purge(&rig, &node).await;
        assert_eq!(append(&node, "k", &[], "0").await, repeat);
        assert_eq!(ask(&node, "POST", STREAM, &producer, "1").await.status(), 204);
    }
}

/// The relay repeats the appends that were in flight. One has been stored, and one has not.
#[tokio::test(start_paused = true)]
async fn the_only_append_with_a_key_is_no_repeat_though_its_owner_dies() {
    let mut rig = Rig::new();
    let (owner, faults) = rig.start_faulty().await;
    rig.config.weight = 0;
    let relay = rig.start(1).await.remove(0);
    assert_eq!(ask(&relay, "PUT", STREAM, &[], "").await.status(), 201);
    let spawn = |key| {
        let relay = relay.clone();
        tokio::spawn(async move { append(&relay, key, &[], "1").await })
    };

    let unheard = faults.hold_answers("put log/");
    let stored = spawn("stored");
    unheard.caught(1).await;
    let unsent = faults.hold("put log/");
    let lost = spawn("lost");
    unsent.caught(1).await;
    drop(owner);
    rig.config.weight = 1;
    let _new_owner = rig.start(1).await;
    assert_eq!([stored.await.unwrap(), lost.await.unwrap()], [(200, Some(0)), (200, Some(1))]);
    assert_eq!(append(&relay, "stored", &[], "1").await, (204, Some(0)));
}

#[tokio::test(start_paused = true)]
async fn a_key_on_every_post_is_refused_only_where_a_repeat_would_be_stored() {
    let rig = Rig::new();
    let node = &rig.start(1).await[0];
    ask(node, "PUT", STREAM, &[], "0").await;
    let status = async |path: &str, body: Value| {
        let request = hyper::Request::post(path).header("idempotency-key", "\"a browser's\"");
        let request = request.header("content-type", "application/json").body(body.to_string());
        crate::http::send(node, request.unwrap()).await.status()
    };
    let producer = json!({"id": "p", "epoch": 0, "seq": 0});
    let stamped = json!({"append": {"stream": STREAM, "records": [1], "producer": producer}});
    assert_eq!(status("/v1/batch", json!([stamped, {"read": {"stream": STREAM}}])).await, 200);
    assert_eq!(status("/v1/tail", json!([{"stream": STREAM}])).await, 200);
    let plain = json!([{"append": {"stream": STREAM, "records": [9]}}]);
    assert_eq!(status("/v1/batch", plain).await, 400);

    for (key, expected) in [("first", 200), ("second", 204)] {
        let producer = [("producer-id", "q"), ("producer-epoch", "0"), ("producer-seq", "0")];
        let headers = [&[("idempotency-key", key)], &producer[..]].concat();
        assert_eq!(ask(node, "POST", STREAM, &headers, "2").await.status(), expected);
    }
    assert_eq!(records(node, STREAM).await, json!([0, 1, 2]));
}
