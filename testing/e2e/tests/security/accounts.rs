//! A subject's revocations, limits and usage hold over a whole cluster, and through the loss of a node.

use std::time::{Duration, Instant};

use freshet_client::{Client, Config, ContentType, Item, Op, ProducerConfig, Start, StreamName};
use freshet_harness::{Cluster, ClusterOptions, EVERY_NODE_A_WRITER};
use futures::future::join_all;
use futures::{StreamExt, TryStreamExt};
use http::{Method, StatusCode, Uri};
use reqwest::RequestBuilder;
use serde_json::{Value, json};
use tokio::net::TcpListener;
use tokio::sync::mpsc;
use tokio::time::timeout;

use crate::expect::{Expect, header};
use crate::node::{ADMIN, AUTH, CLIENTS, Node, PATIENCE, eventually, status_of};
use crate::vault::{ALL_RIGHTS, Vault};

/// Three nodes with `--tenants`, and a stream `s`.
struct Landlord {
    cluster: Cluster,
    vault: Vault,
    operator: String,
    http: reqwest::Client,
}

impl Landlord {
    async fn start() -> Self {
        let vault = Vault::new();
        let keys = format!("--auth-keys={}", vault.path("auth-keys.json"));
        let node_flags = vec![keys, "--tenants".into(), EVERY_NODE_A_WRITER.into()];
        let cluster = Cluster::start(ClusterOptions { node_flags, ..Default::default() }).await;
        let operator = vault.token(ALL_RIGHTS);
        let http = vault.client().timeout(PATIENCE).build().unwrap();
        let this = Self { cluster: cluster.unwrap(), vault, operator, http };
        eventually(async || this.admin(0, "/cluster").await["balanced"] == true).await;
        this.http.put(this.url(0)).bearer_auth(&this.operator).expect(201).await;
        this
    }

    fn url(&self, node: usize) -> String {
        format!("{}/v1/stream/s", self.cluster.state().nodes[node].url)
    }

    fn token(&self, subject: &str) -> String {
        self.vault.token(&format!("--read s --append s --subject {subject}"))
    }

    fn inspect(&self, node: usize, token: &str) -> RequestBuilder {
        self.http.head(self.url(node)).bearer_auth(token)
    }

    async fn admin(&self, node: usize, path: &str) -> Value {
        let request = self.http.get(self.cluster.state().nodes[node].admin_url.clone() + path);
        request.bearer_auth(&self.operator).expect(200).await.json().await.unwrap()
    }

    /// Runs `freshet tenant` through one node.
    fn tenant(&self, node: usize, line: &str) -> String {
        let admin = &self.cluster.state().nodes[node].admin_url;
        self.vault.freshet(&format!("tenant {line} --admin {admin} --token {}", self.operator))
    }

    async fn owner_of(&self, stream: &str) -> usize {
        let owner = self.admin(0, &format!("/owner/{stream}")).await;
        self.cluster.state().urls().iter().position(|url| owner["url"] == **url).unwrap()
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_revocation_ends_one_subjects_tokens_and_tails_on_every_node_for_good() {
    let mut landlord = Landlord::start().await;
    let [alice, bob, carol] = ["alice", "bob", "carol"].map(|it| landlord.token(it));
    let tail = landlord.http.get(landlord.url(2) + "?offset=now&live=sse").bearer_auth(&alice);
    let tail = tail.expect(200).await;
    landlord.tenant(0, "revoke alice");
    let renewed = landlord.token("alice");
    tail.text().await.unwrap();
    landlord.tenant(1, "suspend carol");
    // So many changes get the log compacted.
    let limits = format!("{}/tenants/bob/limits", landlord.cluster.state().nodes[1].admin_url);
    let limit = async |connections: u64| {
        let request = landlord.http.put(&limits).json(&json!({"connections": connections}));
        request.bearer_auth(&landlord.operator).expect(204).await
    };
    for first in [100, 200, 300] {
        join_all((first..first + 40).map(limit)).await;
    }
    limit(50).await;
    let log = landlord.url(1).replace("/stream/s", "/stream/_freshet/tenants");
    let log = landlord.http.get(log).bearer_auth(&landlord.operator).expect(200).await;
    assert!(log.json::<Vec<Value>>().await.unwrap().len() < 100);

    let owner = landlord.owner_of("_freshet/tenants").await;
    landlord.cluster.kill(owner).await.unwrap();
    landlord.cluster.restart(owner).await.unwrap();
    for node in 0..3 {
        for (token, status) in [(&alice, 401), (&renewed, 200), (&bob, 200), (&carol, 401)] {
            landlord.inspect(node, token).expect(status).await;
        }
    }
    landlord.inspect(owner, &landlord.token("carol")).expect(401).await;
    assert!(landlord.tenant(owner, "ls").contains("bob  50 connections"));
    landlord.tenant(owner, "resume carol");
    for node in 0..3 {
        eventually(async || status_of(landlord.inspect(node, &carol)).await == 200).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn limits_hold_for_all_nodes_together_and_through_the_loss_of_one() {
    const LIMIT: usize = 20;
    const WINDOW: Duration = Duration::from_secs(3);
    let mut landlord = Landlord::start().await;
    landlord.tenant(0, &format!("limit alice --operations-per-s {LIMIT}"));
    landlord.tenant(1, "limit bob --connections 1");
    let [alice, bob] = ["alice", "bob"].map(|it| landlord.token(it));
    let owner = landlord.owner_of("_freshet/limits").await;
    let survivors = [(owner + 1) % 3, (owner + 2) % 3];
    landlord.cluster.kill(owner).await.unwrap();
    let is_served = async || status_of(landlord.inspect(survivors[0], &landlord.operator)).await;
    eventually(async || is_served().await == 200).await;

    // No request is refused. Nodes that each allowed the whole limit would serve twice as many.
    let requests_in_window = async |node| {
        let began = Instant::now();
        let mut requests = 0;
        while began.elapsed() < WINDOW {
            landlord.inspect(node, &alice).expect(200).await;
            requests += 1;
        }
        requests
    };
    let allowed = LIMIT * WINDOW.as_secs() as usize;
    eventually(async || {
        let served: Vec<usize> = join_all(survivors.map(requests_in_window)).await;
        served.iter().all(|it| (allowed / 3..allowed * 2 / 3).contains(it))
    })
    .await;

    let on_new_connection = async |node| {
        let http = landlord.vault.client().build().unwrap();
        let url = landlord.url(node) + "?offset=now&live=sse";
        http.get(url).bearer_auth(&bob).send().await.unwrap()
    };
    let tail = on_new_connection(survivors[0]).await;
    assert_eq!(tail.status(), 200);
    assert_eq!(on_new_connection(survivors[0]).await.status(), 429);
    eventually(async || on_new_connection(survivors[1]).await.status() == 429).await;
    drop(tail);
    eventually(async || on_new_connection(survivors[1]).await.status() == 200).await;
}

#[tokio::test]
async fn a_client_waits_for_each_limit_unless_it_says_that_it_gives_up() {
    let node = Node::start(&format!("{AUTH} --tenants")).await;
    let operator = node.vault.token(ALL_RIGHTS);
    for (subject, limits) in [
        ("*", r#"{"operations_per_s": 100}"#),
        ("sender", r#"{"bytes_in_per_s": 100000}"#),
        ("receiver", r#"{"bytes_out_per_s": 4000000}"#),
    ] {
        let line = format!("PUT /tenants/{subject}/limits {limits}");
        node.admin(&line).bearer_auth(&operator).expect(204).await;
    }
    let token = |subject| node.vault.token(&format!("--read * --append * --subject {subject}"));
    let connect = async |subject| {
        let config = Config { token: Some(token(subject).parse().unwrap()), ..Config::default() };
        Client::connect_with([format!("http://{}", node.address(CLIENTS))], config).await.unwrap()
    };
    let name = StreamName::new("s").unwrap();
    let fill = async |subject, records, bytes| {
        let client = connect(subject).await;
        client.stream("s").unwrap().create(ContentType::BINARY).await.unwrap();
        let producer = client.producer(ProducerConfig::of(ContentType::BINARY));
        for _ in 0..records {
            producer.append(&name, vec![0; bytes]).await.unwrap().await.unwrap();
        }
    };
    fill("anybody", 4, 4 << 20).await;

    // Each part uses four seconds' worth. One is the burst, and the last is a debt.
    let least = Duration::from_secs(2);
    let began = Instant::now();
    let send = async {
        fill("sender", 4, 100_000).await;
        assert!(began.elapsed() > least);
    };
    let receive = async {
        let tail = connect("receiver").await.stream("s").unwrap().tail(Start::Oldest);
        let mut chunks = tail.map_ok(|chunk| chunk.end().0);
        while timeout(PATIENCE, chunks.next()).await.unwrap().unwrap().unwrap() < 4 {}
        assert!(began.elapsed() > least);
    };
    let operate = async {
        let client = connect("batcher").await;
        for _ in 0..4 {
            let items = vec![Item { name: name.clone(), op: Op::Inspect }; 100];
            assert!(client.batch(items).await.iter().all(Result::is_ok));
        }
        assert!(began.elapsed() > least);
    };
    tokio::join!(send, receive, operate);

    let hasty = token("hasty");
    let items = json!(vec![json!({"inspect": {"stream": "s"}}); 10_000]);
    node.ask(&format!("POST /v1/batch {items}")).bearer_auth(&hasty).expect(200).await;
    let request = node.ask("HEAD /v1/stream/s").bearer_auth(&hasty).header("prefer", "wait=1");
    assert_eq!(header(&request.expect(429).await, "freshet-refusal-reason"), Some("limit"));
    node.ask("HEAD /v1/stream/s").bearer_auth(token("neighbour")).expect(200).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn usage_is_counted_once_on_every_node_when_its_streams_owner_is_killed() {
    let mut landlord = Landlord::start().await;
    let alice = landlord.token("alice");
    let owner = landlord.owner_of("_freshet/usage").await;
    let [leaving, staying] = [(owner + 1) % 3, (owner + 2) % 3];
    for node in [leaving, staying] {
        let append = landlord.http.post(landlord.url(node)).bearer_auth(&alice).body(vec![0; 1000]);
        append.header("content-type", "application/octet-stream").expect(204).await;
    }
    landlord.http.get(landlord.url(staying)).bearer_auth(&alice).expect(200).await;
    landlord.http.delete(landlord.url(staying)).bearer_auth(&alice).expect(403).await;
    landlord.cluster.terminate(leaving).await.unwrap();
    landlord.cluster.restart(leaving).await.unwrap();
    landlord.cluster.kill(owner).await.unwrap();

    let server = landlord.cluster.state().nodes[staying].url.clone();
    let accountant = landlord.vault.token("--read _freshet/usage");
    let usage = |flags: &str| {
        let line = format!("usage alice --json --server {server} --token {accountant} {flags}");
        landlord.vault.freshet(&line)
    };
    let expected =
        json!({"subject": "alice", "operations": 3, "bytes_in": 2000, "bytes_out": 2000});
    eventually(async || usage("").parse::<Value>().unwrap() == expected).await;
    assert_eq!(usage("--until 1h"), "");

    // The last node to stop has nobody to hand its shards to.
    landlord.cluster.terminate(leaving).await.unwrap();
    landlord.inspect(staying, &alice).expect(200).await;
    landlord.cluster.terminate(staying).await.unwrap();
    landlord.cluster.restart(staying).await.unwrap();
    assert_eq!(usage("").parse::<Value>().unwrap()["operations"], 4);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_command_that_a_frozen_node_carries_out_late_undoes_no_later_one() {
    let node = Node::start(&format!("{AUTH} --tenants")).await;
    let operator = node.vault.token(ALL_RIGHTS);
    // It stands for a node that keeps each request, and does not answer.
    let (keep, mut kept) = mpsc::unbounded_channel();
    let frozen = axum::Router::new().fallback(async move |method: Method, uri: Uri| {
        keep.send(format!("{method} {uri}")).unwrap();
        StatusCode::SERVICE_UNAVAILABLE
    });
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let admins =
        format!("http://{},http://{}", listener.local_addr().unwrap(), node.address(ADMIN));
    tokio::spawn(axum::serve(listener, frozen).into_future());
    let run =
        |line| node.vault.freshet(&format!("tenant {line} --admin {admins} --token {operator}"));

    run("resume mallory");
    let late = Vec::from_iter(std::iter::from_fn(|| kept.try_recv().ok()));
    run("suspend mallory");
    for request in late {
        node.admin(&request).bearer_auth(&operator).send().await.unwrap();
    }
    let mallory = node.vault.token("--write s --subject mallory");
    node.ask("PUT /v1/stream/s").bearer_auth(mallory).expect(401).await;
}

#[tokio::test]
async fn a_node_that_cannot_read_the_revocations_takes_only_the_commands_that_repair_them() {
    let vault = Vault::new();
    let [keys, store, sql] = ["auth-keys.json", "store", "meta.db"].map(|it| vault.path(it));
    let flags =
        format!("--tenants --auth-keys {keys} --store file://{store} --sql sqlite:{sql} --create");
    std::fs::create_dir(&store).unwrap();
    let [operator, mallory] =
        ["operator", "mallory"].map(|it| vault.token(&format!("--admin --subject {it}")));
    let mut node = Node::start(&flags).await;
    node.admin("POST /tenants/mallory/suspend").bearer_auth(&operator).expect(204).await;
    node.terminate().await;
    let mut places = vec![std::path::Path::new(&store).join("runs")];
    while let Some(place) = places.pop() {
        match place.read_dir() {
            Ok(entries) => places.extend(entries.map(|entry| entry.unwrap().path())),
            Err(_) => std::fs::remove_file(place).unwrap(),
        }
    }

    let node = Node::spawn(&flags, "info");
    let owner = || node.admin("GET /owner/_freshet/tenants").bearer_auth(&operator);
    eventually(async || owner().send().await.is_ok_and(|it| it.status() == 200)).await;
    for line in ["POST /purge", "GET /stats", "POST /unpin/0000000000000000"] {
        node.admin(line).bearer_auth(&mallory).expect(503).await;
    }
    let admin = node.address(ADMIN);
    vault.freshet(&format!(
        "cluster accept-loss _freshet/tenants --admin http://{admin} --token {operator}"
    ));
    node.ready().await;
}

#[tokio::test]
async fn every_subject_that_a_node_accepts_can_be_suspended_and_revoked() {
    let node = Node::start(&format!("{AUTH} --tenants")).await;
    let operator = node.vault.token("--admin --subject operator");
    let run = |line: &str, subject: &str| {
        let output = node.vault.command(line).arg(subject).output().unwrap();
        assert!(output.status.success(), "{line} {subject:?}: {output:?}");
        String::from_utf8(output.stdout).unwrap().trim().to_owned()
    };
    let token_of = |subject| run("token --read s --subject", subject);
    let inspect = |token: &str| node.ask("HEAD /v1/stream/s").bearer_auth(token);
    let admin = node.address(ADMIN);
    let bystander = token_of("ab");
    let longest = "é".repeat(1_300);
    for subject in ["a\tb", "a\nb", ".", "..", "", "a+b c&d=%41/?#", &longest] {
        let token = token_of(subject);
        for (order, status) in [("suspend", 401), ("resume", 404), ("revoke", 401), ("forget", 404)]
        {
            run(&format!("tenant {order} --admin http://{admin} --token {operator}"), subject);
            inspect(&token).expect(status).await;
            inspect(&bystander).expect(404).await;
        }
    }
    inspect(&token_of("*")).expect(401).await;
}

#[tokio::test]
async fn a_node_without_accounts_refuses_a_suspended_subject_and_takes_revocations() {
    let node = Node::start(&format!("{AUTH} --tenants")).await;
    let operator = node.vault.token(ALL_RIGHTS);
    let [alice, mallory] =
        ["alice", "mallory"].map(|it| node.vault.token(&format!("--read s --subject {it}")));
    node.ask("PUT /v1/stream/s").bearer_auth(&operator).expect(201).await;
    node.admin("POST /tenants/mallory/suspend").bearer_auth(&operator).expect(204).await;

    let node = node.restart(AUTH).await;
    node.ask("GET /v1/stream/s").bearer_auth(mallory).expect(401).await;
    let tail = node.ask("GET /v1/stream/s?offset=now&live=sse").bearer_auth(&alice);
    let tail = tail.expect(200).await;
    node.admin("POST /tenants/alice/revoke").bearer_auth(&operator).expect(204).await;
    tail.text().await.unwrap();
    node.ask("GET /v1/stream/s").bearer_auth(alice).expect(401).await;
    node.admin("PUT /tenants/alice/limits {}").bearer_auth(&operator).expect(409).await;
}
