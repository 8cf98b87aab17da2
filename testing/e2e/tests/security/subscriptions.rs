//! Subscriptions on nodes that ask for tokens: rights, leases, and the death of the node that delivers.

use std::collections::BTreeSet;
use std::time::Duration;

use axum::Json;
use axum::routing::post;
use freshet_harness::{Cluster, ClusterOptions, Direction, Link};
use reqwest::{Client, Method, RequestBuilder, StatusCode};
use serde_json::{Value, json};
use tokio::net::TcpListener;
use tokio::sync::{mpsc, oneshot};
use tokio::time::timeout;

use crate::expect::Expect;
use crate::node::{ADMIN, AUTH, Node, PATIENCE, eventually, status_of};
use crate::vault::{ALL_RIGHTS, Vault};

const SUBSCRIPTION: &str = "stream/__ds/subscriptions/a%2Fbilling";
const TENANT_RIGHTS: &str = "--read a/ --write a/ \
    --read _freshet/subscriptions/a/ --write _freshet/subscriptions/a/";

struct Api {
    http: Client,
    urls: Vec<String>,
}

impl Api {
    async fn start(vault: &Vault, nodes: usize) -> (Cluster, Self) {
        let node_flags = vec![format!("--auth-keys={}", vault.path("auth-keys.json"))];
        Self::start_with(ClusterOptions { nodes, node_flags, ..ClusterOptions::default() }).await
    }

    async fn start_with(mut options: ClusterOptions) -> (Cluster, Self) {
        options.node_flags.extend(["--threads=2".into(), "--allow-loopback-webhooks".into()]);
        let cluster = Cluster::start(options).await.unwrap();
        let urls = cluster.state().urls();
        (cluster, Self { http: Client::builder().no_proxy().build().unwrap(), urls })
    }

    fn send(&self, node: usize, method: Method, path: &str, token: &str) -> RequestBuilder {
        self.http.request(method, format!("{}/v1/{path}", self.urls[node])).bearer_auth(token)
    }

    fn act(&self, node: usize, action: &str, token: &str, body: &Value) -> RequestBuilder {
        self.send(node, Method::POST, &format!("{SUBSCRIPTION}/{action}"), token).json(body)
    }
}

/// A webhook's body, and the way to answer it.
type ReceivedWebhook = (Value, oneshot::Sender<(StatusCode, Json<Value>)>);

async fn receive_webhooks() -> (String, mpsc::UnboundedReceiver<ReceivedWebhook>) {
    let (sender, webhooks) = mpsc::unbounded_channel();
    let handler = move |Json(body): Json<Value>| async move {
        let (answer, answered) = oneshot::channel();
        let _ = sender.send((body, answer));
        answered.await.unwrap_or((StatusCode::GONE, Json(Value::Null)))
    };
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}/", listener.local_addr().unwrap());
    tokio::spawn(
        axum::serve(listener, axum::Router::new().route("/", post(handler))).into_future(),
    );
    (url, webhooks)
}

#[tokio::test(flavor = "multi_thread")]
async fn webhooks_miss_no_stream_though_the_receiver_fails_and_the_sending_node_is_killed() {
    /// Several times as many as a subscription keeps links for.
    const STREAMS: usize = 700;
    let vault = Vault::new();
    let (mut cluster, api) = Api::start(&vault, 3).await;
    let token = vault.token(TENANT_RIGHTS);
    let (url, mut webhooks) = receive_webhooks().await;
    let mut next_webhook = async || timeout(PATIENCE, webhooks.recv()).await.unwrap().unwrap();
    let create = |name: String| json!({"create": {"stream": name, "records": [1]}});
    let old = json!([create("a/old".into())]);
    api.send(1, Method::POST, "batch", &token).json(&old).expect(200).await;
    // The node that creates a subscription sends its webhooks.
    let config = json!({"type": "webhook", "pattern": "a/*", "webhook": {"url": url}});
    let created = api.send(0, Method::PUT, SUBSCRIPTION, &token).json(&config).expect(201).await;
    let link = &created.json::<Value>().await.unwrap()["streams"][0];
    assert_eq!((&link["path"], &link["has_pending"]), (&json!("a/old"), &json!(false)));
    let names = (0..STREAMS).map(|number| format!("a/{number}"));
    let creates = Value::from_iter(names.clone().map(create));
    api.send(1, Method::POST, "batch", &token).json(&creates).expect(200).await;

    let (failed, answer) = next_webhook().await;
    answer.send((StatusCode::INTERNAL_SERVER_ERROR, Json(json!({"done": true})))).unwrap();
    let (retried, _unanswered) = next_webhook().await;
    assert!(retried["generation"].as_u64() > failed["generation"].as_u64());
    let stale_token = failed["callback_token"].as_str().unwrap();
    api.act(2, "callback", stale_token, &retried).expect(409).await;
    cluster.kill(0).await.unwrap();

    let mut missing = BTreeSet::from_iter(names);
    while !missing.is_empty() {
        let (wake, answer) = next_webhook().await;
        let streams = wake["streams"].as_array().unwrap();
        assert!(streams.len() <= 256);
        for stream in streams.iter().filter(|it| it["has_pending"] == true) {
            missing.remove(stream["path"].as_str().unwrap());
        }
        let _ = answer.send((StatusCode::OK, Json(json!({"done": true}))));
    }
}

/// Deletes `count` streams before a worker has read them, so that it ends each wake with no ack. Then waits
/// for a wake for another stream.
async fn wake_after_unread_streams_are_deleted(count: usize) {
    let vault = Vault::new();
    let (_cluster, api) = Api::start(&vault, 1).await;
    let token = vault.token(TENANT_RIGHTS);
    let (url, mut webhooks) = receive_webhooks().await;
    let config = json!({"type": "webhook", "pattern": "a/*", "webhook": {"url": url}});
    api.send(0, Method::PUT, SUBSCRIPTION, &token).json(&config).expect(201).await;
    let mut end_next_wake = async || {
        let (wake, answer) = webhooks.recv().await.unwrap();
        let done =
            json!({"wake_id": wake["wake_id"], "generation": wake["generation"], "done": true});
        api.act(0, "callback", wake["callback_token"].as_str().unwrap(), &done).expect(200).await;
        let _ = answer.send((StatusCode::OK, Json(json!({}))));
        wake["streams"].as_array().unwrap().clone()
    };
    let for_all = async |item: fn(String) -> Value| {
        let items = Value::from_iter((0..count).map(|number| item(format!("a/{number}"))));
        api.send(0, Method::POST, "batch", &token).json(&items).expect(200).await;
    };
    let woken = timeout(PATIENCE, async {
        for_all(|name| json!({"create": {"stream": name, "records": [1]}})).await;
        while end_next_wake().await.len() < count.min(256) {}
        for_all(|name| json!({"delete": {"stream": name}})).await;
        api.send(0, Method::PUT, "stream/a/new", &token).json(&json!([1])).expect(201).await;
        while end_next_wake().await.iter().all(|link| link["path"] != "a/new") {}
    });
    assert!(woken.await.is_ok(), "a record was in no wake");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_record_is_in_a_wake_though_the_wakes_for_another_stream_follow_each_other() {
    wake_after_unread_streams_are_deleted(1).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_record_is_in_a_wake_though_every_link_is_pending_for_a_deleted_stream() {
    wake_after_unread_streams_are_deleted(600).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_record_is_in_a_wake_though_the_saves_that_told_of_it_are_lost() {
    const STATE: &str = "stream/_freshet/subscriptions/a/billing";
    let vault = Vault::new();
    let (_cluster, api) = Api::start(&vault, 1).await;
    let token = vault.token(ALL_RIGHTS);
    let (url, mut webhooks) = receive_webhooks().await;
    let mut next_webhook = async || timeout(PATIENCE, webhooks.recv()).await.unwrap().unwrap();
    let config = json!({"type": "webhook", "pattern": "a/*", "webhook": {"url": url}});
    api.send(0, Method::PUT, SUBSCRIPTION, &token).json(&config).expect(201).await;
    let earlier = api.send(0, Method::GET, &format!("{STATE}?last=1"), &token).expect(200).await;
    let content_type = earlier.headers()["content-type"].clone();
    let earlier = earlier.bytes().await.unwrap();
    api.send(0, Method::PUT, "stream/a/1", &token).json(&json!([1])).expect(201).await;
    let (_, answer) = next_webhook().await;

    // After an accepted loss, the last state that can be read is an earlier one.
    let rollback = api.send(0, Method::POST, STATE, &token).header("content-type", content_type);
    rollback.body(earlier).expect(204).await;
    let _ = answer.send((StatusCode::INTERNAL_SERVER_ERROR, Json(Value::Null)));
    let (wake, _) = next_webhook().await;
    let link = &wake["streams"][0];
    assert_eq!((&link["path"], &link["has_pending"]), (&json!("a/1"), &json!(true)));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_claim_needs_rights_and_its_token_is_fenced_once_its_lease_has_run_out() {
    let vault = Vault::new();
    let (_cluster, api) = Api::start(&vault, 2).await;
    let token = vault.token(TENANT_RIGHTS);
    let put = |path, token, body: &Value| api.send(0, Method::PUT, path, token).json(body);
    let config = json!({
        "type": "pull-wake", "streams": ["a/jobs"], "wake_stream": "a/wakes", "lease_ttl_ms": 3000,
    });
    let only_streams = vault.token("--read a/ --write a/");
    put(SUBSCRIPTION, "", &config).expect(401).await;
    put(SUBSCRIPTION, &only_streams, &config).expect(403).await;
    for (field, foreign) in
        [("streams", json!(["b/x"])), ("pattern", json!("*/x")), ("wake_stream", json!("b/x"))]
    {
        let mut config = config.clone();
        config[field] = foreign;
        put(SUBSCRIPTION, &token, &config).expect(403).await;
    }
    put("stream/a/wakes", &token, &json!([])).expect(201).await;
    put(SUBSCRIPTION, &token, &config).expect(201).await;
    api.act(1, "streams", &token, &json!({"streams": ["b/x"]})).expect(403).await;
    put("stream/_freshet/subscriptions/a/forged", &token, &json!([])).expect(403).await;
    api.send(1, Method::GET, "stream/__ds/jwks.json", "").expect(200).await;

    let wait_for_wake = async |generation: u64| {
        eventually(async || {
            let wakes = api.send(1, Method::GET, "stream/a/wakes", &token).expect(200).await;
            wakes
                .json::<Vec<Value>>()
                .await
                .unwrap()
                .iter()
                .any(|it| it["generation"] == generation)
        })
        .await;
    };
    let worker = json!({"worker": "w"});
    let claim = async || -> Value {
        api.act(1, "claim", &token, &worker).expect(200).await.json().await.unwrap()
    };
    let ack = |claim: &Value, token: &str| {
        let acks = json!([{"stream": "a/jobs", "offset": claim["streams"][0]["tail_offset"]}]);
        let body = json!({
            "wake_id": claim["wake_id"], "generation": claim["generation"], "acks": acks, "done": true,
        });
        api.act(0, "ack", token, &body)
    };
    put("stream/a/jobs", &token, &json!([1])).expect(201).await;
    wait_for_wake(1).await;
    api.act(1, "claim", &only_streams, &worker).expect(403).await;
    let abandoned = claim().await;
    let abandoned_token = abandoned["token"].as_str().unwrap();
    ack(&abandoned, &token).expect(401).await;
    ack(&abandoned, &abandoned_token.replacen("_1.", "_2.", 1)).expect(401).await;

    wait_for_wake(2).await;
    ack(&abandoned, abandoned_token).expect(409).await;
    let current = claim().await;
    ack(&current, current["token"].as_str().unwrap()).expect(200).await;
    api.act(1, "claim", &token, &worker).expect(409).await;

    // A new subscription with the same ID reaches the same generation, and takes no old token.
    api.send(1, Method::DELETE, SUBSCRIPTION, &token).expect(204).await;
    put(SUBSCRIPTION, &token, &config).expect(201).await;
    api.send(1, Method::POST, "stream/a/jobs", &token).json(&2).expect(204).await;
    let renewed = claim().await;
    assert_eq!(renewed["generation"], abandoned["generation"]);
    ack(&renewed, abandoned_token).expect(409).await;
}

#[tokio::test]
async fn a_node_that_listens_only_on_loopback_sends_no_webhook_there_unless_it_is_told_to() {
    let node = Node::start("").await;
    let url = format!("http://localhost:{ADMIN}/purge");
    let config = json!({"type": "webhook", "pattern": "a/*", "webhook": {"url": url}});
    node.ask(&format!("PUT /v1/{SUBSCRIPTION} {config}")).expect(400).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_receiver_that_has_overrun_its_lease_moves_no_cursor_by_its_answer() {
    let vault = Vault::new();
    let (_cluster, api) = Api::start(&vault, 1).await;
    let token = vault.token(TENANT_RIGHTS);
    let (url, mut webhooks) = receive_webhooks().await;
    let mut next_webhook = async || timeout(PATIENCE, webhooks.recv()).await.unwrap().unwrap();
    let config =
        json!({"type": "webhook", "pattern": "a/*", "webhook": {"url": url}, "lease_ttl_ms": 1000});
    api.send(0, Method::PUT, SUBSCRIPTION, &token).json(&config).expect(201).await;
    api.send(0, Method::PUT, "stream/a/s", &token).json(&1).expect(201).await;
    let (first, answer) = next_webhook().await;
    let heartbeat = json!({"wake_id": first["wake_id"], "generation": first["generation"]});
    let callback_token = first["callback_token"].as_str().unwrap();
    // Each callback renews the lease, so they come ever further apart until one is too late.
    let mut pause = Duration::from_secs(3);
    while api.act(0, "callback", callback_token, &heartbeat).send().await.unwrap().status() != 409 {
        tokio::time::sleep(pause).await;
        pause *= 2;
    }
    _ = answer.send((StatusCode::OK, Json(json!({"done": true}))));
    assert_eq!(next_webhook().await.0["streams"], first["streams"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_repeated_put_starts_no_second_worker_and_a_deletion_hangs_up_on_the_first() {
    let vault = Vault::new();
    let (_cluster, api) = Api::start(&vault, 2).await;
    let token = vault.token(TENANT_RIGHTS);
    let (url, mut webhooks) = receive_webhooks().await;
    let mut next_webhook = async || timeout(PATIENCE, webhooks.recv()).await.unwrap().unwrap();
    let config = json!({
        "type": "webhook", "pattern": "a/*", "webhook": {"url": url}, "lease_ttl_ms": 600_000,
    });
    api.send(0, Method::PUT, SUBSCRIPTION, &token).json(&config).expect(201).await;
    api.send(0, Method::PUT, "stream/a/s", &token).json(&1).expect(201).await;
    let (first, answer) = next_webhook().await;
    let heartbeat = json!({"wake_id": first["wake_id"], "generation": first["generation"]});
    for node in [0, 1, 0, 1] {
        api.send(node, Method::PUT, SUBSCRIPTION, &token).json(&config).expect(200).await;
        api.send(node, Method::POST, "stream/a/s", &token).json(&2).expect(204).await;
    }
    api.act(1, "callback", first["callback_token"].as_str().unwrap(), &heartbeat).expect(200).await;
    answer.send((StatusCode::OK, Json(json!({"done": true})))).unwrap();

    let (second, mut answer) = next_webhook().await;
    assert!(second["generation"].as_u64() > first["generation"].as_u64());
    api.send(1, Method::DELETE, SUBSCRIPTION, &token).expect(204).await;
    timeout(PATIENCE, answer.closed()).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_standby_that_is_cut_off_loses_its_subscriptions_and_its_last_worker_is_fenced() {
    let options = ClusterOptions { nodes: 4, cuttable: true, ..ClusterOptions::default() };
    let (cluster, api) = Api::start_with(options).await;
    let mut standby = None;
    eventually(async || {
        let status = api.http.get(cluster.state().nodes[0].admin_url.clone() + "/cluster");
        let status: Value = status.expect(200).await.json().await.unwrap();
        let idle = status["nodes"].as_array().unwrap().iter().find(|it| it["shards"] == 0);
        standby = idle.and_then(|idle| api.urls.iter().position(|url| idle["url"] == **url));
        status["balanced"] == true && standby.is_some()
    })
    .await;
    let standby = standby.unwrap();
    let writer = (standby + 1) % 4;
    let (url, mut webhooks) = receive_webhooks().await;
    let mut next_webhook = async || timeout(PATIENCE, webhooks.recv()).await.unwrap().unwrap();
    let config = json!({
        "type": "webhook", "pattern": "a/*", "webhook": {"url": url}, "lease_ttl_ms": 600_000,
    });
    api.send(standby, Method::PUT, SUBSCRIPTION, "").json(&config).expect(201).await;
    api.send(writer, Method::PUT, "stream/a/s", "").json(&1).expect(201).await;
    let (first, _unanswered) = next_webhook().await;

    cluster.cut(standby, Link::Peers, Direction::Both).unwrap();
    let (second, _unanswered) = next_webhook().await;
    for (wake, status) in [(first, 409), (second, 200)] {
        let token = wake["callback_token"].as_str().unwrap();
        api.act(writer, "callback", token, &wake).expect(status).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_revocation_pauses_its_subjects_subscription_until_a_valid_token_confirms_it() {
    let node = Node::start(&format!("{AUTH} --tenants --allow-loopback-webhooks")).await;
    let operator = node.vault.token(ALL_RIGHTS);
    let mallory = || node.vault.token(&format!("{TENANT_RIGHTS} --subject mallory"));
    let (url, mut webhooks) = receive_webhooks().await;
    let config = json!({"type": "webhook", "pattern": "a/*", "webhook": {"url": url}});
    let put = format!("PUT /v1/{SUBSCRIPTION} {config}");
    node.ask(&put).bearer_auth(mallory()).expect(201).await;
    node.ask("PUT /v1/stream/a/old 1").bearer_auth(&operator).expect(201).await;
    let (wake, answer) = timeout(PATIENCE, webhooks.recv()).await.unwrap().unwrap();

    node.admin("POST /tenants/mallory/revoke").bearer_auth(&operator).expect(204).await;
    let callback = node.ask(&format!("POST /v1/{SUBSCRIPTION}/callback {wake}"));
    callback.bearer_auth(wake["callback_token"].as_str().unwrap()).expect(401).await;
    answer.send((StatusCode::OK, Json(json!({"done": true})))).unwrap();
    // A subscription of somebody else shows when a wake would have been sent.
    let (url, mut others) = receive_webhooks().await;
    let other = json!({"type": "webhook", "pattern": "a/*", "webhook": {"url": url}});
    node.ask(&format!("PUT /v1/{SUBSCRIPTION}2 {other}")).bearer_auth(&operator).expect(201).await;
    node.ask("PUT /v1/stream/a/new 1").bearer_auth(&operator).expect(201).await;
    timeout(PATIENCE, others.recv()).await.unwrap();
    let shown = node.ask(&format!("GET /v1/{SUBSCRIPTION}")).bearer_auth(&operator).expect(200);
    assert_eq!(shown.await.json::<Value>().await.unwrap()["status"], "failed");
    assert!(webhooks.is_empty());

    node.ask(&put).bearer_auth(mallory()).expect(200).await;
    let (wake, _) = timeout(PATIENCE, webhooks.recv()).await.unwrap().unwrap();
    assert_eq!(wake["streams"][0]["path"], "a/new");
}

#[tokio::test]
async fn a_token_that_is_refused_a_subscription_cannot_read_its_stream_in_any_way() {
    let node = Node::start(AUTH).await;
    let operator = node.vault.token(ALL_RIGHTS);
    let config = json!({"type": "pull-wake", "pattern": "a/*", "wake_stream": "wakes"});
    node.ask(&format!("PUT /v1/{SUBSCRIPTION} {config}")).bearer_auth(&operator).expect(201).await;
    let state = "_freshet/subscriptions/a/billing";
    let intern = node.vault.token("--read _freshet/ --write own/");
    for (token, statuses) in [(&intern, 403..404), (&operator, 200..300)] {
        for request in [
            node.ask(&format!("GET /v1/{SUBSCRIPTION}")),
            node.ask(&format!("GET /v1/stream/{state}")),
            node.ask(&format!("POST /v1/batch {}", json!([{"read": {"stream": state}}]))),
            node.ask(&format!("POST /v1/tail {}", json!([{"stream": state}]))),
            node.ask(r#"POST /v1/feed {"prefix": "_freshet/", "records": true}"#),
            node.ask("PUT /v1/stream/own/f")
                .header("stream-forked-from", format!("/v1/stream/{state}")),
        ] {
            let answer = request.bearer_auth(token).send().await.unwrap();
            assert!(statuses.contains(&answer.status().as_u16()), "{answer:?}");
        }
    }
    node.ask("GET /v1/streams?prefix=_freshet/").bearer_auth(&intern).expect(200).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_retired_key_pauses_its_subscriptions_unless_their_creator_has_moved_them() {
    let node = Node::start(&format!("{AUTH} --allow-loopback-webhooks")).await;
    let old = node.vault.token(ALL_RIGHTS);
    let subscribe = async |number| {
        let (url, webhooks) = receive_webhooks().await;
        let config = json!({"type": "webhook", "pattern": "a/*", "webhook": {"url": url}});
        let put = format!("PUT /v1/{SUBSCRIPTION}{number} {config}");
        node.ask(&put).bearer_auth(&old).expect(201).await;
        (put, webhooks)
    };
    let ((put_left, mut left), (put_moved, mut moved)) = (subscribe(1).await, subscribe(2).await);
    node.vault.freshet("key new --signing-key next.pem");
    let new = node.vault.token(&format!("{ALL_RIGHTS} --signing-key next.pem"));
    eventually(async || status_of(node.ask(&put_moved).bearer_auth(&new)).await == 200).await;
    node.vault.freshet(&format!("key retire {}", node.vault.key_id));
    let show = |token| node.ask(&format!("GET /v1/{SUBSCRIPTION}1")).bearer_auth(token);
    eventually(async || status_of(show(&old)).await == 401).await;

    node.ask("PUT /v1/stream/a/new 1").bearer_auth(&new).expect(201).await;
    timeout(PATIENCE, moved.recv()).await.unwrap();
    let shown = show(&new).expect(200).await.json::<Value>().await.unwrap();
    assert!(shown["paused"].to_string().contains("retired"), "{shown}");
    assert!(left.is_empty());

    node.ask(&put_left).bearer_auth(&new).expect(200).await;
    let (wake, _) = timeout(PATIENCE, left.recv()).await.unwrap().unwrap();
    assert_eq!(wake["streams"][0]["path"], "a/new");
}

#[tokio::test(flavor = "multi_thread")]
async fn an_operators_put_ties_a_subscription_without_a_key_to_the_operators_key() {
    let node = Node::start(&format!("{AUTH} --allow-loopback-webhooks")).await;
    let [tenant, operator] =
        ["acme", "operator"].map(|it| node.vault.token(&format!("{ALL_RIGHTS} --subject {it}")));
    let (url, _webhooks) = receive_webhooks().await;
    let config = json!({"type": "webhook", "pattern": "a/*", "webhook": {"url": url}});
    let put = format!("PUT /v1/{SUBSCRIPTION} {config}");
    node.ask(&put).bearer_auth(&tenant).expect(201).await;
    let stream = "/v1/stream/_freshet/subscriptions/a/billing";
    let stored = async || {
        let read = node.ask(&format!("GET {stream}?last=1")).bearer_auth(&operator);
        read.expect(200).await.json::<Value>().await.unwrap()
    };

    // As 0.1.0 has stored it.
    let mut state = stored().await;
    let creator = state["creator"].clone();
    assert!(state["creator"].as_object_mut().unwrap().remove("own_key").unwrap().is_string());
    let head = node.ask(&format!("HEAD {stream}")).bearer_auth(&operator).expect(200).await;
    let replace =
        node.ask(&format!("POST {stream}")).bearer_auth(&operator).body(state.to_string());
    replace.header("content-type", &head.headers()["content-type"]).expect(204).await;

    let is_paused = async || {
        let shown = node.ask(&format!("GET /v1/{SUBSCRIPTION}")).bearer_auth(&operator);
        shown.expect(200).await.json::<Value>().await.unwrap()["paused"].is_string()
    };
    assert!(is_paused().await, "its key may have been retired");
    node.ask(&put).bearer_auth(&operator).expect(200).await;
    assert_eq!(stored().await["creator"], creator);
    assert!(!is_paused().await);
}
