//! Revocations through the admin port. That is a real socket, so the clock is not paused.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use aws_lc_rs::signature::Ed25519KeyPair;
use freshet_core::StreamName;
use freshet_host::{Task, ThreadPool};
use freshet_http::{
    AdminServer, AllowedHosts, AllowedOrigins, IdentityProvider, Keyring, Port, Tenants,
    WebhookTargets,
};
use freshet_node::Node;
use freshet_request::error::ApiError;
use freshet_request::tenancy::{SettingsChange, change_settings};
use freshet_rig::clocked_store::ClockedStore;
use freshet_rig::clocks::{Skewed, rig_with_database_clock};
use freshet_rig::ttl::exists;
use freshet_rig::{Rig, name, owns};
use futures::FutureExt;
use hyper::body::Incoming;
use hyper::{Request, Response, StatusCode};
use jsonwebtoken::jwk::Jwk;
use jsonwebtoken::{Algorithm, EncodingKey, Header};
use serde_json::{Value, json};
use tokio::net::{TcpListener, TcpStream};
use tokio_util::sync::CancellationToken;

use crate::http::{batch, json_of, send_over};

/// A keyring, and a function that makes an admin's token from its `nbf` and `exp`.
pub fn keyring_and_issuer<T: Into<Value>>() -> (Arc<Keyring>, impl Fn(T, T) -> String) {
    keyring_for(Tenants::new(false))
}

fn keyring_for<T: Into<Value>>(tenants: Tenants) -> (Arc<Keyring>, impl Fn(T, T) -> String) {
    let pair = Ed25519KeyPair::generate().unwrap().to_pkcs8v1().unwrap();
    let key = EncodingKey::from_ed_der(pair.as_ref());
    let mut public = Jwk::from_encoding_key(&key, Algorithm::EdDSA).unwrap();
    public.common.key_id = Some("key".to_owned());
    let keyring = Keyring::new(None, None, tenants);
    keyring.trust(json!({ "keys": [public] }).to_string().as_bytes()).unwrap();
    let header = Header { kid: public.common.key_id, ..Header::new(Algorithm::EdDSA) };
    (Arc::new(keyring), move |begins: T, expires: T| {
        let (begins, expires) = (begins.into(), expires.into());
        let claims =
            json!({ "nbf": begins, "exp": expires, "freshet": { "admin": true, "read": ["*"] } });
        jsonwebtoken::encode(&header, &claims, &key).unwrap()
    })
}

/// A keyring with an identity provider, and a token of that for all streams and subscriptions.
pub fn provider_and_token() -> (Arc<Keyring>, String) {
    let pair = Ed25519KeyPair::generate().unwrap().to_pkcs8v1().unwrap();
    let key = EncodingKey::from_ed_der(pair.as_ref());
    let mut public = Jwk::from_encoding_key(&key, Algorithm::EdDSA).unwrap();
    public.common.key_id = Some("key".to_owned());
    let scopes = ["*", "_freshet/subscriptions/"].map(|it| format!("read,write={it}"));
    let rules = scopes.iter().map(|it| it.parse().unwrap()).collect();
    let provider = IdentityProvider::new("issuer", "freshet", "sub", rules);
    provider.trust(json!({ "keys": [public] }).to_string().as_bytes()).unwrap();
    let header = Header { kid: public.common.key_id, ..Header::new(Algorithm::EdDSA) };
    let claims = json!({
        "iss": "issuer", "aud": "freshet", "sub": "operator", "iat": 1, "exp": 4_000_000_000u64,
    });
    let keyring = Keyring::new(Some(provider.into()), None, Tenants::new(false));
    (keyring.into(), jsonwebtoken::encode(&header, &claims, &key).unwrap())
}

async fn open_port(keyring: &Arc<Keyring>) -> Port {
    Port {
        listener: TcpListener::bind("127.0.0.1:0").await.unwrap(),
        tls: None,
        keyring: Some(keyring.clone()),
        origins: AllowedOrigins::Any,
        hosts: AllowedHosts::Any,
    }
}

/// Returns the addresses of the clients' port and the admin port, and the tasks that serve them.
pub async fn serve_both_ports(
    node: &Node,
    keyring: &Arc<Keyring>,
) -> ([SocketAddr; 2], [Task<()>; 2]) {
    let (port, admin_port) = (open_port(keyring).await, open_port(keyring).await);
    let addresses = [&port, &admin_port].map(|it| it.listener.local_addr().unwrap());
    let closing = CancellationToken::new();
    let clients = freshet_http::serve(port, node.clone(), WebhookTargets::Public, closing);
    let admin = AdminServer::default();
    admin.joined(node.clone());
    let servers = [clients.boxed(), admin.serve(admin_port).boxed()];
    (addresses, servers.map(|it| node.host().spawn(ThreadPool::Requests, it)))
}

pub async fn ask(address: SocketAddr, token: &str, method: &str, path: &str) -> Response<Incoming> {
    let request = Request::builder().method(method).uri(path);
    let request = request.header("authorization", format!("Bearer {token}"));
    send_over(TcpStream::connect(address).await.unwrap(), request.body(String::new()).unwrap())
        .await
}

#[tokio::test]
async fn a_revocation_at_a_node_whose_time_is_behind_ends_the_tokens_of_this_second() {
    let hour_behind = -3_600_000;
    let (mut rig, database_clock) = rig_with_database_clock();
    ClockedStore::install(&mut rig);
    database_clock.set(hour_behind);
    let node = Skewed::by(hour_behind, &rig).start(&mut rig).await;
    assert!(rig.host.machine_wall().since(node.host().wall()).as_secs() > 3000);

    let (keyring, issue) = keyring_and_issuer();
    let token = issue(0, u32::MAX);
    let clients_port = open_port(&keyring).await;
    let closing = CancellationToken::new();
    let clients = freshet_http::serve(clients_port, node.clone(), WebhookTargets::Public, closing);
    let _clients = rig.host.spawn(ThreadPool::Requests, clients);
    let admin_port = open_port(&keyring).await;
    let address = admin_port.listener.local_addr().unwrap();
    let admin = AdminServer::default();
    admin.joined(node);
    let _admin = rig.host.spawn(ThreadPool::Requests, admin.serve(admin_port));
    let list = async || ask(address, &token, "GET", "/tenants").await;
    rig.until("the settings", async || list().await.status() == StatusCode::OK).await;

    let issued_at = rig.host.machine_wall().0 / 1000;
    let revoked = ask(address, &token, "POST", "/tenants/alice/revoke").await;
    assert_eq!(revoked.status(), StatusCode::NO_CONTENT);
    let answered_at = rig.host.machine_wall().0 / 1000;
    let revoked_before = json_of(list().await).await["alice"]["revoked_before"].as_u64().unwrap();
    assert!(
        (issued_at + 1..=answered_at).contains(&revoked_before),
        "{issued_at} {revoked_before}"
    );
}

#[tokio::test]
async fn a_machine_whose_clock_is_slow_judges_tokens_by_the_clusters_time() {
    let hour_ahead = 3_600_000;
    let (mut rig, database_clock) = rig_with_database_clock();
    database_clock.set(hour_ahead);
    let node = Skewed::by(hour_ahead, &rig).start(&mut rig).await;
    assert!(node.host().wall().since(rig.host.machine_wall()).as_secs() > 3000);
    let now = node.host().wall().0 / 1000;

    let (keyring, issue) = keyring_and_issuer();
    let port = open_port(&keyring).await;
    let address = port.listener.local_addr().unwrap();
    let serving = freshet_http::serve(port, node, WebhookTargets::Public, CancellationToken::new());
    let _serving = rig.host.spawn(ThreadPool::Requests, serving);
    for (begins, expires, status) in
        [(0, now - 1, 401), (now, now + 900, 200), (now + 600, now + 900, 401)]
    {
        let answer = ask(address, &issue(begins, expires), "GET", "/v1/map").await;
        assert_eq!(answer.status(), status, "from {begins} to {expires}, at {now}");
    }
}

#[tokio::test]
async fn a_tokens_expiry_may_have_a_fraction() {
    let rig = Rig::new();
    let node = rig.start(1).await.remove(0);
    let (keyring, issue) = keyring_and_issuer();
    let port = open_port(&keyring).await;
    let address = port.listener.local_addr().unwrap();
    let serving = freshet_http::serve(port, node, WebhookTargets::Public, CancellationToken::new());
    let _serving = rig.host.spawn(ThreadPool::Requests, serving);
    for (expires, status) in [(1e10 + 0.5, 200), (1e9 + 0.5, 401)] {
        assert_eq!(ask(address, &issue(0.5, expires), "GET", "/v1/map").await.status(), status);
    }
}

#[tokio::test]
async fn a_node_that_wakes_takes_no_token_until_it_knows_the_revocations_of_its_pause() {
    let rig = Rig::new();
    let (paused, faults) = rig.start_faulty().await;
    let (keyring, issue) = keyring_and_issuer();
    let token = issue(0, u32::MAX);
    let ([address, admin_address], _servers) = serve_both_ports(&paused, &keyring).await;
    let status = async |address, path| ask(address, &token, "GET", path).await.status().as_u16();
    assert_eq!(status(address, "/v1/map").await, 200);

    // The node hears nothing while another takes its shards and suspends the subject. Then its clock jumps.
    let deafness = ["sql", "get", "put"].map(|calls| faults.hold(calls));
    rig.seal(paused.epoch().unwrap()).await;
    let other = rig.start(1).await.remove(0);
    let records = json!([{"subject": "", "suspended": true}]);
    batch(&other, json!([{"append": {"stream": "_freshet/tenants", "records": records}}])).await;
    tokio::time::pause();
    tokio::time::advance(Duration::from_secs(3)).await;
    tokio::time::resume();

    let hear = rig.host.sleep(Duration::from_millis(200)).map(|()| drop(deafness));
    let statuses =
        tokio::join!(status(address, "/v1/map"), status(admin_address, "/cluster"), hear);
    assert_eq!(statuses, (401, 401, ()));
}

/// The statuses of `/ready` and of a request with a token, if that is answered soon, at a node that has woken from a
/// pause while the database is down and the owner of the tenants' settings is dead.
async fn statuses_after_a_pause_without_settings(
    writers: usize,
) -> (StatusCode, Option<StatusCode>) {
    let mut rig = Rig::new();
    let mut writers = rig.start(writers).await;
    rig.config.weight = 0;
    let (node, faults) = rig.start_faulty().await;
    let (keyring, issue) = keyring_and_issuer();
    let token = issue(0, u32::MAX);
    let ([address, admin_address], _servers) = serve_both_ports(&node, &keyring).await;
    let status = async |address, path| ask(address, &token, "GET", path).await.status();
    assert_eq!(status(address, "/v1/map").await, 200);

    let _silence = faults.hold("sql");
    writers.retain(|it| !owns(it, &StreamName::new(StreamName::TENANTS).unwrap()));
    tokio::time::pause();
    tokio::time::advance(Duration::from_secs(3)).await;
    rig.until("the end of the pause", async || node.is_ready()).await;
    tokio::time::resume();
    let request = rig.host.timeout(Duration::from_secs(1), status(address, "/v1/map"));
    tokio::join!(status(admin_address, "/ready"), request)
}

#[tokio::test]
async fn a_node_that_has_woken_is_not_ready_while_it_can_take_no_token() {
    assert_eq!(statuses_after_a_pause_without_settings(1).await.0, 503);
}

#[tokio::test]
async fn a_node_that_has_woken_takes_tokens_while_the_tenants_shard_is_away() {
    assert_eq!(
        statuses_after_a_pause_without_settings(2).await,
        (StatusCode::OK, Some(StatusCode::OK))
    );
}

#[tokio::test]
async fn a_read_that_a_tenants_limit_refuses_renews_the_ttl() {
    assert!(is_renewed_by_refused("GET", "/v1/stream/streams/0", "").await, "bug 311");
}

#[tokio::test]
async fn a_batch_call_that_a_tenants_limit_refuses_renews_the_ttl() {
    assert!(
        is_renewed_by_refused("POST", "/v1/batch", r#"[{"read": {"stream": "streams/0"}}]"#).await
    );
    assert!(
        is_renewed_by_refused("POST", "/v1/tail", r#"[{"stream": "streams/0", "from": 0}]"#).await
    );
}

#[tokio::test]
async fn a_refused_request_renews_no_ttl_that_it_would_not_have_renewed_otherwise() {
    assert!(!is_renewed_by_refused("HEAD", "/v1/stream/streams/0", "").await);
    let forbidden = r#"[{"append": {"stream": "streams/0", "records": [1]}}]"#;
    assert!(!is_renewed_by_refused("POST", "/v1/batch", forbidden).await);
}

/// Whether a stream with a TTL of 2 s is still there after 7 s of tokens whose key the node has not fetched.
async fn outlasts_tokens_of_an_unknown_key(provider_answers: bool) -> bool {
    let rig = Rig::new();
    let node = rig.start(1).await.remove(0);
    let pair = Ed25519KeyPair::generate().unwrap().to_pkcs8v1().unwrap();
    let key = EncodingKey::from_ed_der(pair.as_ref());
    let mut public = Jwk::from_encoding_key(&key, Algorithm::EdDSA).unwrap();
    public.common.key_id = Some("published".to_owned());
    let published = json!({ "keys": [public] }).to_string();
    let provider = Arc::new(IdentityProvider::new("issuer", "freshet", "sub", Vec::new()));
    provider.trust(published.as_bytes()).unwrap();
    let keyring = Arc::new(Keyring::new(Some(provider.clone()), None, Tenants::new(false)));
    let _fetcher = rig.host.spawn(ThreadPool::Requests, async move {
        loop {
            provider.keys_due().await;
            if provider_answers {
                provider.trust(published.as_bytes()).unwrap();
            }
        }
    });
    let ([address, _], _servers) = serve_both_ports(&node, &keyring).await;
    let header = Header { kid: Some("unknown".to_owned()), ..Header::new(Algorithm::EdDSA) };
    let token = jsonwebtoken::encode(&header, &json!({ "iss": "issuer" }), &key).unwrap();

    for round in 0..5 {
        // By then the keys are no longer fresh, so the node fetches them before it judges the token.
        rig.host.sleep(Duration::from_millis(2300)).await;
        assert_eq!(ask(address, &token, "GET", "/v1/stream/streams/0").await.status(), 503);
        if round == 1 {
            batch(&node, json!([{"create": {"stream": "streams/0", "ttl": 2}}])).await;
        }
    }
    exists(&node, &name(0)).await
}

#[tokio::test]
async fn a_token_that_anybody_could_have_made_delays_no_ttl() {
    assert!(!outlasts_tokens_of_an_unknown_key(true).await);
}

#[tokio::test]
async fn no_ttl_ends_while_tokens_cannot_be_checked_for_want_of_their_provider() {
    assert!(outlasts_tokens_of_an_unknown_key(false).await);
}

async fn is_renewed_by_refused(method: &str, path: &str, body: &str) -> bool {
    let rig = Rig::new();
    let node = rig.start(1).await.remove(0);
    let records = json!([{"subject": "", "limits": {"connections": 1}}]);
    let limit =
        json!({"append": {"stream": "_freshet/tenants", "create": true, "records": records}});
    batch(&node, json!([limit, {"create": {"stream": "streams/0", "ttl": 60}}])).await;
    tokio::time::pause();
    rig.host.sleep(Duration::from_secs(40)).await;
    tokio::time::resume();

    let (keyring, issue) = keyring_for(Tenants::new(true));
    let token = issue(0, u32::MAX);
    let ([address, _], _servers) = serve_both_ports(&node, &keyring).await;
    let only_connection =
        ask(address, &token, "GET", "/v1/stream/_freshet/tenants?offset=-1&live=sse").await;
    assert_eq!(only_connection.status(), 200);
    let mut request = Request::builder().method(method).uri(path);
    if !body.is_empty() {
        request = request.header("content-type", "application/json");
    }
    let request = request.header("authorization", format!("Bearer {token}")).body(body.to_owned());
    let refused = send_over(TcpStream::connect(address).await.unwrap(), request.unwrap()).await;
    assert_eq!(refused.status(), 429);
    tokio::time::pause();
    rig.host.sleep(Duration::from_secs(40)).await;
    tokio::time::resume();
    exists(&node, &name(0)).await
}

/// After a 503 the command line says that nothing has changed.
#[tokio::test(start_paused = true)]
async fn a_change_of_settings_that_is_or_may_be_stored_is_not_called_unavailable() {
    let rig = Rig::new();
    let (node, faults) = rig.start_faulty().await;
    // Nothing follows the log, so no change comes into force.
    let tenants = Tenants::new(true);
    for is_store_silent in [false, true] {
        let _silence = is_store_silent.then(|| faults.hold("put log/"));
        let change = SettingsChange { subject: "ann".into(), ..<_>::default() };
        let error = change_settings(&tenants, &node, change, None).await.unwrap_err();
        assert!(matches!(error, ApiError::Status(status, _) if status == 504), "{error:?}");
    }
}
