//! Once a revocation has succeeded, no node takes the token, whatever is cut, paused or down. Other tokens go on working.
//!
//! The ports are real sockets, so the clock is not paused. Each node has a thread of its own, which a pause blocks.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use aws_lc_rs::signature::Ed25519KeyPair;
use freshet_core::StreamName;
use freshet_host::{Host, RealMachine};
use freshet_http::{Keyring, Tenants};
use freshet_node::Node;
use freshet_rig::faults::{Faults, Hold};
use freshet_rig::{Rig, name_at, owns, soon};
use futures::future::{join, join_all};
use http_body_util::BodyExt;
use hyper::StatusCode;
use hyper::body::Incoming;
use jsonwebtoken::jwk::Jwk;
use jsonwebtoken::{Algorithm, EncodingKey, Header};
use serde_json::json;
use tokio::runtime::{Builder, Handle};
use tokio::sync::oneshot;

use crate::http::{json_of, post};
use crate::revocation::{ask, serve_both_ports};

const ROUNDS: usize = 6;

const SECRET: &str = "after the revocation";

struct ServingNode {
    node: Node,
    faults: Arc<Faults>,
    clients: SocketAddr,
    admin: SocketAddr,
    runtime: Handle,
    _stop: oneshot::Sender<()>,
}

impl ServingNode {
    async fn start(rig: &Rig, public_key: &Jwk) -> Self {
        let faults = Faults::new(rig.store.clone(), rig.database.clone());
        let keyring = Arc::new(Keyring::new(None, None, Tenants::new(false)));
        keyring.trust(json!({ "keys": [public_key] }).to_string().as_bytes()).unwrap();
        let mut rig = rig.empty_beside();
        let ((started, serving), (_stop, stopped)) = (oneshot::channel(), oneshot::channel());
        let run = async move {
            rig.host = Host::new(RealMachine::on_current_runtime());
            let node = rig.try_start_with(faults.clone(), faults.clone()).await.unwrap();
            let ([clients, admin], _servers) = serve_both_ports(&node, &keyring).await;
            let runtime = Handle::current();
            drop(started.send(Self { node, faults, clients, admin, runtime, _stop }));
            drop(stopped.await);
        };
        let runtime = Builder::new_current_thread().enable_all().build().unwrap();
        std::thread::spawn(move || runtime.block_on(run));
        serving.await.unwrap()
    }

    fn address(&self) -> &str {
        &self.node.config().peer_address
    }

    async fn pause(&self, duration: Duration) {
        let (begun, has_begun) = oneshot::channel();
        self.runtime.spawn(async move {
            begun.send(()).unwrap();
            std::thread::sleep(duration);
        });
        has_begun.await.unwrap();
    }

    /// The map needs no owner, so nothing but the check of the token can refuse it.
    async fn takes(&self, token: &str) -> bool {
        ask(self.clients, token, "GET", "/v1/map").await.status().is_success()
    }
}

/// Three writers, and last a node that only relays.
struct TokenCluster {
    rig: Rig,
    key: EncodingKey,
    nodes: Vec<ServingNode>,
}

impl TokenCluster {
    async fn start() -> Self {
        let mut rig = Rig::new();
        let pair = Ed25519KeyPair::generate().unwrap().to_pkcs8v1().unwrap();
        let key = EncodingKey::from_ed_der(pair.as_ref());
        let mut public_key = Jwk::from_encoding_key(&key, Algorithm::EdDSA).unwrap();
        public_key.common.key_id = Some("key".to_owned());
        let mut nodes = Vec::new();
        for weight in [1, 1, 1, 0] {
            rig.config.weight = weight;
            nodes.push(ServingNode::start(&rig, &public_key).await);
        }
        let cluster = Self { rig, key, nodes };
        let is_balanced = async || cluster.nodes.iter().all(|it| it.node.is_balanced());
        cluster.rig.until("balance", is_balanced).await;
        cluster.until_all_take(&cluster.token("operator")).await;
        cluster
    }

    fn token(&self, subject: &str) -> String {
        let header = Header { kid: Some("key".to_owned()), ..Header::new(Algorithm::EdDSA) };
        let grant = json!({ "admin": true, "read": ["*"], "write": ["*"] });
        let claims = json!({ "sub": subject, "exp": u32::MAX, "freshet": grant });
        jsonwebtoken::encode(&header, &claims, &self.key).unwrap()
    }

    async fn until_all_take(&self, token: &str) {
        for it in &self.nodes {
            let serves = async || it.node.is_ready() && it.takes(token).await;
            self.rig.until("a node that takes the token", serves).await;
        }
    }

    /// The owner of the settings, and another writer.
    fn keeper_and_other(&self) -> (&ServingNode, &ServingNode) {
        let settings = settings_stream();
        let find = |keeps| self.nodes.iter().find(|it| owns(&it.node, &settings) == keeps).unwrap();
        (find(true), find(false))
    }

    fn database_outage(&self) -> Vec<Hold> {
        self.nodes.iter().map(|it| it.faults.hold("sql")).collect()
    }

    async fn order(&self, at: &ServingNode, subject: &str, action: &str) -> StatusCode {
        let path = format!("/tenants/{subject}/{action}");
        ask(at.admin, &self.token("operator"), "POST", &path).await.status()
    }

    fn roll(&self, sides: usize) -> usize {
        self.rig.host.random() as usize % sides
    }

    /// Cuts some node from the owner of the settings, so that it does not hear of the next change by itself.
    async fn cut_from_settings(&self) {
        let keeper = || self.nodes.iter().position(|it| owns(&it.node, &settings_stream()));
        self.rig.until("an owner of the settings", async || keeper().is_some()).await;
        let keeper = keeper().unwrap_or_default();
        let victim = self.nodes[(keeper + 1 + self.roll(3)) % self.nodes.len()].address();
        match self.roll(2) {
            0 => self.rig.split.cut_link([victim, self.nodes[keeper].address()]),
            _ => self.rig.split.cut_off(victim),
        }
    }

    /// Begins a fault, which lasts until the network is healed and the holds are dropped.
    async fn break_something(&self) -> Vec<Hold> {
        let index = self.roll(self.nodes.len());
        let victim = &self.nodes[index];
        let other = &self.nodes[(index + 1 + self.roll(3)) % self.nodes.len()];
        match self.roll(6) {
            0 => self.rig.split.cut_link([victim.address(), other.address()]),
            1 => self.rig.split.cut_off(victim.address()),
            2 => victim.pause(Duration::from_millis(500 + self.roll(5000) as u64)).await,
            3 => return self.database_outage(),
            4 => return vec![victim.faults.hold("sql")],
            _ => {
                self.rig.split.cut_off(victim.address());
                return ["sql", "get", "put"].map(|calls| victim.faults.hold(calls)).into();
            }
        }
        Vec::new()
    }

    /// The requests with this token that the node does not refuse.
    async fn taken_by(&self, at: &ServingNode, token: &str, stream: &str) -> Vec<String> {
        let stream = format!("/v1/stream/{stream}");
        let requests = [
            (at.clients, "GET", "/v1/map"),
            (at.clients, "GET", &stream),
            (at.clients, "PUT", "/v1/stream/intruder"),
            (at.admin, "GET", "/tenants"),
        ];
        let taken = requests.map(async |(port, method, path)| {
            let status = ask(port, token, method, path).await.status();
            let is_refused = matches!(status.as_u16(), 401 | 503);
            (!is_refused).then(|| format!("{method} {path} at {}: {status}", at.address()))
        });
        join_all(taken).await.into_iter().flatten().collect()
    }
}

fn settings_stream() -> StreamName {
    StreamName::new(StreamName::TENANTS).unwrap()
}

async fn follow(at: &ServingNode, token: &str, stream: &str) -> Incoming {
    let path = format!("/v1/stream/{stream}?offset=-1&live=sse");
    let response = ask(at.clients, token, "GET", &path).await;
    assert_eq!(response.status(), 200);
    response.into_body()
}

/// Whether the events have the secret, before they end or are reset.
async fn tells_secret(mut events: Incoming) -> bool {
    let mut text = String::new();
    while !text.contains(SECRET)
        && let Some(Ok(frame)) = soon(events.frame()).await
    {
        text += &String::from_utf8_lossy(&frame.into_data().unwrap_or_default());
    }
    text.contains(SECRET)
}

async fn append_to(at: &ServingNode, stream: &str, record: &str) -> bool {
    let append = json!({ "stream": stream, "create": true, "records": [record] });
    let answer = post(&at.node, "/v1/batch", json!([{ "append": append }])).await;
    // A node that is cut off may refuse the whole call, in plain text.
    answer.status() != 503 && !json_of(answer).await.to_string().contains("error")
}

#[tokio::test]
async fn a_node_that_is_cut_from_the_settings_takes_no_revoked_token_and_ends_its_reads() {
    let cluster = TokenCluster::start().await;
    let ((keeper, other), relay) = (cluster.keeper_and_other(), &cluster.nodes[3]);
    let (token, stream) = (cluster.token("mallory"), name_at(&other.node));
    assert!(append_to(other, stream.as_str(), "before").await);
    let events = follow(relay, &token, stream.as_str()).await;

    cluster.rig.split.cut_link([keeper.address(), relay.address()]);
    assert_eq!(cluster.order(keeper, "mallory", "revoke").await, 204);
    assert!(append_to(other, stream.as_str(), SECRET).await);
    let (taken, is_told) =
        join(cluster.taken_by(relay, &token, stream.as_str()), tells_secret(events)).await;
    assert_eq!((taken, is_told), (Vec::new(), false));
    assert_eq!(ask(relay.admin, &token, "GET", "/cluster").await.status(), 503);
    let refusal = ask(relay.clients, &cluster.token("alice"), "PUT", "/v1/stream/new").await;
    assert_eq!(refusal.headers()["freshet-outcome"], "refused");
    assert!(refusal.headers().contains_key("retry-after"));
}

#[tokio::test]
async fn a_live_read_gets_no_record_after_a_revocation_during_its_nodes_pause() {
    let cluster = TokenCluster::start().await;
    let ((keeper, other), relay) = (cluster.keeper_and_other(), &cluster.nodes[3]);
    let stream = name_at(&other.node);
    assert!(append_to(other, stream.as_str(), "before").await);
    let events = follow(relay, &cluster.token("mallory"), stream.as_str()).await;

    // The record reaches the woken node, and the settings do not.
    relay.pause(Duration::from_secs(3)).await;
    cluster.rig.split.cut_link([keeper.address(), relay.address()]);
    assert_eq!(cluster.order(keeper, "mallory", "suspend").await, 204);
    assert!(append_to(other, stream.as_str(), SECRET).await);
    assert!(!tells_secret(events).await);
}

#[tokio::test]
async fn an_idle_node_does_not_keep_a_request_waiting_for_the_settings_owner() {
    let cluster = TokenCluster::start().await;
    let ((keeper, _), relay) = (cluster.keeper_and_other(), &cluster.nodes[3]);
    let (host, token) = (&cluster.rig.host, cluster.token("alice"));
    // Without the database, that owner keeps its shards however long it is silent.
    let _outage = cluster.database_outage();
    cluster.rig.split.cut_off(keeper.address());
    let mut shortest_wait = Duration::MAX;
    for _ in 0..3 {
        host.sleep(Duration::from_secs(3)).await;
        let began = host.now();
        assert!(relay.takes(&token).await);
        shortest_wait = shortest_wait.min(host.now() - began);
    }
    assert!(shortest_wait < Duration::from_millis(250), "{shortest_wait:?}");
}

#[tokio::test]
async fn tokens_work_and_are_revoked_without_the_database_and_work_without_the_settings_too() {
    let cluster = TokenCluster::start().await;
    let (keeper, other) = cluster.keeper_and_other();
    let _outage = cluster.database_outage();
    assert_eq!(cluster.order(other, "mallory", "revoke").await, 204);

    cluster.rig.split.cut_off(keeper.address());
    let (valid, revoked) = (cluster.token("alice"), cluster.token("mallory"));
    for _ in 0..20 {
        cluster.rig.host.sleep(Duration::from_millis(250)).await;
        for it in cluster.nodes.iter().filter(|it| it.address() != keeper.address()) {
            assert_eq!((it.takes(&valid).await, it.takes(&revoked).await), (true, false));
        }
    }
}

#[tokio::test]
async fn a_revocation_that_some_node_could_miss_does_not_succeed() {
    let cluster = TokenCluster::start().await;
    let (keeper, _) = cluster.keeper_and_other();
    assert_eq!(cluster.order(keeper, "eve", "revoke").await, 204);
    let beacons = keeper.node.list("_freshet/revocations/", None, 100).await.unwrap().streams;
    let has_beacon = |it: &ServingNode| beacons.iter().any(|beacon| owns(&it.node, &beacon.name));
    let mut others = cluster.nodes.iter().filter(|it| it.address() != keeper.address());
    let cut = others.find(|it| has_beacon(it)).unwrap();

    // Without the database that writer keeps its shards, and its beacon goes on renewing leases.
    let _outage = cluster.database_outage();
    cluster.rig.split.cut_link([keeper.address(), cut.address()]);
    assert_eq!(cluster.order(keeper, "mallory", "revoke").await, 409);
}

#[tokio::test]
async fn no_node_takes_a_token_once_its_revocation_has_succeeded_under_any_faults() {
    let cluster = TokenCluster::start().await;
    let TokenCluster { rig, nodes, .. } = &cluster;
    let mut checked_rounds = 0;
    for round in 0.. {
        let (subject, stream) = (format!("subject-{round}"), format!("stream-{round}"));
        let token = cluster.token(&subject);
        cluster.until_all_take(&token).await;
        rig.until("an append", async || append_to(&nodes[0], &stream, "before").await).await;
        let readers = join_all(nodes.iter().map(|it| follow(it, &token, &stream))).await;

        // Faults that are drawn evenly seldom hide a change from any node, so every other round aims one.
        let mut holds = Vec::new();
        match checked_rounds % 2 {
            0 => cluster.cut_from_settings().await,
            _ => holds = cluster.break_something().await,
        }
        if cluster.roll(2) == 0 {
            holds.extend(cluster.break_something().await);
        }
        let action = ["revoke", "suspend"][cluster.roll(2)];
        let revoke = async {
            loop {
                let at = &nodes[cluster.roll(nodes.len())];
                let order = cluster.order(at, &subject, action);
                if rig.host.timeout(Duration::from_secs(4), order).await.is_some_and(|it| it == 204)
                {
                    return at;
                }
            }
        };
        let revoked_at = rig.host.timeout(Duration::from_secs(10), revoke).await;
        // Requests that wait at a cut node go on when the faults end, and must be refused then too.
        let mend = async {
            rig.host.sleep(Duration::from_millis(cluster.roll(2000) as u64)).await;
            rig.split.heal();
            drop(holds);
        };
        let Some(revoked_at) = revoked_at else {
            mend.await;
            assert!(round < 3 * ROUNDS, "too few revocations have succeeded");
            continue;
        };
        let requests = join_all(nodes.iter().map(|it| cluster.taken_by(it, &token, &stream)));
        let append = rig.until("an append", async || append_to(revoked_at, &stream, SECRET).await);
        let readers = join_all(readers.into_iter().map(tells_secret));
        let (taken, told, (), ()) = tokio::join!(requests, readers, append, mend);
        assert_eq!((taken.concat(), told), (Vec::new(), vec![false; nodes.len()]), "{round}");
        checked_rounds += 1;
        if checked_rounds == ROUNDS {
            break;
        }
    }
    cluster.until_all_take(&cluster.token("operator")).await;
}
