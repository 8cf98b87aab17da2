//! Subscriptions on nodes that ask for tokens: rights, leases, and the death of the node that delivers.

use std::collections::BTreeSet;

use axum::Json;
use axum::routing::post;
use freshet_harness::{Cluster, ClusterOptions};
use reqwest::{Client, Method, RequestBuilder, StatusCode};
use serde_json::{Value, json};
use tokio::net::TcpListener;
use tokio::sync::{mpsc, oneshot};
use tokio::time::timeout;

use crate::expect::Expect;
use crate::node::{ADMIN, Node, PATIENCE, eventually};
use crate::vault::Vault;

const SUBSCRIPTION: &str = "stream/__ds/subscriptions/a%2Fbilling";
const TENANT_RIGHTS: &str = "--read a/ --write a/ \
    --read _freshet/subscriptions/a/ --write _freshet/subscriptions/a/";

struct Api {
    http: Client,
    urls: Vec<String>,
}

impl Api {
    async fn start(vault: &Vault, nodes: usize) -> (Cluster, Self) {
        let keys = format!("--auth-keys={}", vault.path("auth-keys.json"));
        let node_flags = vec![keys, "--threads=2".into(), "--allow-loopback-webhooks".into()];
        let options = ClusterOptions { nodes, node_flags, ..ClusterOptions::default() };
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
