//! The tokens of a real OpenID Connect provider: the `oidc-provider` package from npm.

use std::process::Stdio;

use freshet_client::{Client, Config, ContentType};
use freshet_harness::Port;
use serde_json::Value;
use tokio::process::{Child, Command};

use crate::expect::Expect;
use crate::node::{AUTH, CLIENTS, Node, eventually, status_of};

const AUDIENCE: &str = "https://streams.example.com";

struct Provider {
    process: Child,
    issuer: String,
}

impl Provider {
    /// It has new keys each time.
    async fn start(port: &Port, algorithm: &str) -> Self {
        let process = Command::new("node")
            .args(["provider.js", &port.number().to_string(), algorithm])
            .current_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/../oidc"))
            .stdout(Stdio::null())
            .kill_on_drop(true)
            .spawn();
        let mut provider = Self { process: process.unwrap(), issuer: port.url() };
        eventually(async || {
            assert_eq!(provider.process.try_wait().unwrap(), None, "run scripts/install");
            tokio::net::TcpStream::connect(port.address()).await.is_ok()
        })
        .await;
        provider
    }

    async fn token(&self, client: &str, audience: &str, scope: &str) -> String {
        let http = reqwest::Client::builder().no_proxy().build().unwrap();
        let request = (http.post(format!("{}/token", self.issuer)))
            .basic_auth(client, Some("secret"))
            .header("content-type", "application/x-www-form-urlencoded")
            .body(format!("grant_type=client_credentials&resource={audience}&scope={scope}"));
        let answer: Value = request.expect(200).await.json().await.unwrap();
        answer["access_token"].as_str().unwrap().to_owned()
    }
}

async fn node_of(issuer: &str, flags: &str) -> Node {
    let rules = "read=users/{sub}/; append=users/{sub}/ if scope=streams:write; \
                 read,write=teams/{groups}/; admin if groups=operators";
    let flags = format!("--oidc-issuer {issuer} --oidc-audience {AUDIENCE} {flags}");
    Node::spawn_with(&flags, "info", &[("FRESHET_OIDC_GRANT", rules)]).ready().await
}

#[tokio::test]
async fn rights_are_made_from_the_claims_of_tokens_for_this_audience() {
    let port = Port::claim().unwrap();
    let provider = Provider::start(&port, "RS256").await;
    let node = node_of(&provider.issuer, "--tenants").await;
    let writer = provider.token("alice", AUDIENCE, "streams:write").await;
    let config = Config { token: Some(writer.parse().unwrap()), ..Config::default() };
    let url = format!("http://{}", node.address(CLIENTS));
    let stream =
        Client::connect_with([url], config).await.unwrap().stream("users/alice/s").unwrap();
    stream.create(ContentType::JSON).await.unwrap();
    stream.append(ContentType::JSON, &["1"]).await.unwrap();

    let reader = provider.token("alice", AUDIENCE, "").await;
    let operator = provider.token("olga", AUDIENCE, "").await;
    let misdirected = provider.token("alice", "https://mail.example.com", "streams:write").await;
    for (token, line, status) in [
        (&reader, "GET /v1/stream/users/alice/s", 200),
        (&reader, "POST /v1/stream/users/alice/s 2", 403),
        (&writer, "DELETE /v1/stream/users/alice/s", 403),
        (&reader, "PUT /v1/stream/teams/blue/s", 201),
        (&reader, "PUT /v1/stream/teams/green/s", 403),
        (&operator, "GET /v1/stream/users/alice/s", 403),
        (&misdirected, "GET /v1/stream/users/alice/s", 401),
    ] {
        node.ask(line).bearer_auth(token).expect(status).await;
    }
    // Every token of this provider has a `freshet` claim that says `admin`, which must not count.
    node.admin("POST /tenants/olga/revoke").bearer_auth(&writer).expect(403).await;
    node.admin("POST /tenants/alice/revoke").bearer_auth(&operator).expect(204).await;
    node.ask("GET /v1/stream/users/alice/s").bearer_auth(&reader).expect(401).await;
    let renewed = provider.token("alice", AUDIENCE, "").await;
    node.ask("GET /v1/stream/users/alice/s").bearer_auth(&renewed).expect(200).await;

    let keys = format!("--oidc-jwks {}/jwks", provider.issuer);
    let of_another_issuer = node_of("https://login.example.com", &keys).await;
    eventually(async || {
        let refusal = of_another_issuer.ask("GET /v1/stream/s").bearer_auth(&renewed).expect(401);
        refusal.await.text().await.unwrap().contains("`iss`")
    })
    .await;
}

#[tokio::test]
async fn a_node_starts_without_its_provider_outlives_it_and_follows_its_keys() {
    let port = Port::claim().unwrap();
    let node = node_of(&port.url(), AUTH).await;
    let own = node.vault.token("--write *");
    node.ask("PUT /v1/stream/users/alice/s").bearer_auth(own).expect(201).await;
    let read = |token: &str| node.ask("GET /v1/stream/users/alice/s").bearer_auth(token);

    let mut provider = Provider::start(&port, "RS256").await;
    let first = provider.token("alice", AUDIENCE, "").await;
    let unseen = provider.token("alice", AUDIENCE, "").await;
    eventually(async || status_of(read(&first)).await == 200).await;
    provider.process.kill().await.unwrap();
    read(&unseen).expect(200).await;

    let provider = Provider::start(&port, "ES256").await;
    let second = provider.token("alice", AUDIENCE, "").await;
    eventually(async || status_of(read(&second)).await == 200).await;
    eventually(async || status_of(read(&first)).await == 401).await;
}
