//! A token's life: where it may be shown, who may make it, and how it ends.

use freshet_client::{Client, Config, Error, Start, Token};
use futures::TryStreamExt;
use futures::future::join_all;
use jsonwebtoken::{Algorithm, EncodingKey, Header};
use serde_json::{Value, json};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::expect::Expect;
use crate::hostile::{get, http2};
use crate::node::{AUTH, CLIENTS, Node, TLS, eventually, status_of};
use crate::vault::{ALL_RIGHTS, Vault};

async fn node_with_a_stream() -> Node {
    let node = Node::start(AUTH).await;
    node.ask("PUT /v1/stream/s 1").bearer_auth(node.vault.token("--write s")).expect(201).await;
    node
}

#[tokio::test]
async fn only_a_token_that_only_reads_may_be_in_a_url() {
    let node = node_with_a_stream().await;
    let ask = |method: &str, flags: &str| {
        let token = node.vault.token(flags);
        node.ask(&format!("{method} /v1/stream/s?offset=-1&live=sse&access_token={token}"))
    };
    ask("GET", "--read s").expect(200).await;
    ask("GET", "--read t").expect(403).await;
    ask("GET", "--read s --write t").expect(401).await;
    ask("GET", "--read s --admin").expect(401).await;
    ask("POST", "--write s").expect(401).await;
}

#[tokio::test]
async fn every_kind_of_tail_ends_when_its_token_expires() {
    let node = node_with_a_stream().await;
    let token = node.vault.token("--read s --expires-in 5s");
    let tails = [
        ("GET /v1/stream/s?offset=now&live=sse", 200),
        ("GET /v1/stream/s?offset=now&live=long-poll", 401),
        (r#"POST /v1/tail [{"stream":"s"}]"#, 200),
    ];
    // Left alone, the poll would get a 204, and the others would outlast the client's patience.
    join_all(tails.map(async |(line, status)| {
        node.ask(line).bearer_auth(&token).expect(status).await.text().await.unwrap();
        node.ask("GET /v1/stream/s").bearer_auth(&token).expect(401).await;
    }))
    .await;
}

#[tokio::test]
async fn a_request_whose_body_arrives_after_its_token_has_expired_does_nothing() {
    let node = node_with_a_stream().await;
    let token = node.vault.token("--read * --write * --expires-in 5s");
    let requests = [
        ("POST /v1/batch", r#"[{"append": {"stream": "s", "records": [2]}}]"#),
        ("POST /v1/tail", r#"[{"stream": "s"}]"#),
        ("POST /v1/stream/s", "2"),
        ("PUT /v1/stream/t", "2"),
    ];
    join_all(requests.map(async |(line, body)| {
        let head = format!(
            "{line} HTTP/1.1\r\nauthorization: Bearer {token}\r\nexpect: 100-continue\r\n\
             content-type: application/json\r\ncontent-length: {}\r\n\r\n",
            body.len()
        );
        let mut socket = TcpStream::connect(node.address(CLIENTS)).await.unwrap();
        let mut answer = *b"HTTP/1.1 100 Continue\r\n\r\n";
        socket.write_all(head.as_bytes()).await.unwrap();
        socket.read_exact(&mut answer).await.unwrap();
        assert!(answer.starts_with(b"HTTP/1.1 100"), "{line} came too late to show anything");

        let inspect = || node.ask("HEAD /v1/stream/s").bearer_auth(&token);
        eventually(async || status_of(inspect()).await == 401).await;
        socket.write_all(body.as_bytes()).await.unwrap();
        socket.read_exact(&mut answer).await.unwrap();
        assert!(answer.starts_with(b"HTTP/1.1 401"), "{line}: {}", answer.escape_ascii());
    }))
    .await;
    let read = node.ask("GET /v1/stream/s").bearer_auth(node.vault.token("--read s"));
    assert_eq!(read.expect(200).await.text().await.unwrap(), "[1]");
}

#[tokio::test]
async fn the_rust_clients_tail_outlives_its_token_only_if_that_is_renewed() {
    let node = node_with_a_stream().await;
    let brief = node.vault.token("--read s --expires-in 5s");
    let open = async |token: Token| {
        let config = Config { token: Some(token), ..Config::default() };
        let client = Client::connect_with([format!("http://{}", node.address(CLIENTS))], config);
        let mut tail = client.await.unwrap().stream("s").unwrap().tail(Start::Oldest);
        tail.try_next().await.unwrap();
        tail
    };
    let token: Token = brief.parse().unwrap();
    let (mut lapsing, mut renewed) =
        (open(brief.parse().unwrap()).await, open(token.clone()).await);
    token.renew(&node.vault.token("--read s")).unwrap();

    assert!(matches!(lapsing.try_next().await, Err(Error::Rejected { status: 401, .. })));
    node.ask("POST /v1/stream/s 2").bearer_auth(node.vault.token("--write s")).expect(204).await;
    assert!(renewed.try_next().await.unwrap().unwrap().bodies().eq([b"2"]));
}

#[tokio::test]
async fn keys_rotate_without_a_restart_and_a_retired_key_ends_its_tails() {
    let node = node_with_a_stream().await;
    let status =
        async |token: &str| status_of(node.ask("GET /v1/stream/s").bearer_auth(token)).await;
    let old = node.vault.token("--read s");
    let tail = node.ask("GET /v1/stream/s?offset=now&live=sse").bearer_auth(&old).expect(200).await;

    node.vault.freshet("key new --signing-key next.pem");
    let new = node.vault.token("--read s --signing-key next.pem");
    eventually(async || status(&new).await == 200).await;
    assert_eq!(status(&old).await, 200);

    node.vault.freshet(&format!("key retire {}", node.vault.key_id));
    eventually(async || status(&old).await == 401).await;
    tail.text().await.unwrap();
    assert_eq!(status(&new).await, 200);
}

#[tokio::test]
async fn a_broken_key_file_changes_nothing() {
    let node = node_with_a_stream().await;
    node.vault.write("auth-keys.json", "{");
    eventually(async || node.vault.read("log").contains("a change is ignored")).await;
    node.ask("GET /v1/stream/s").bearer_auth(node.vault.token("--read s")).expect(200).await;
    node.ask("GET /v1/stream/s").expect(401).await;
}

#[tokio::test]
async fn any_library_can_mint_a_token_but_only_with_the_private_key_and_the_right_claims() {
    let node = node_with_a_stream().await;
    let status = async |algorithm, key: &EncodingKey, claims: &Value| {
        let header = Header { kid: Some(node.vault.key_id.clone()), ..Header::new(algorithm) };
        let token = jsonwebtoken::encode(&header, claims, key).unwrap();
        status_of(node.ask("GET /v1/stream/s").bearer_auth(token)).await
    };
    let private = pem::parse(node.vault.read("signing-key.pem")).unwrap();
    let private = EncodingKey::from_ed_der(private.contents());
    let (later, grant) = (jsonwebtoken::get_current_timestamp() + 3600, json!({"read": ["s"]}));
    let good = json!({"exp": later, "freshet": grant});
    for (claims, expected) in [
        (good.clone(), 200),
        (json!({"exp": later, "freshet": grant, "aud": "freshet", "sub": "ann"}), 200),
        (json!({"exp": later, "freshet": grant, "aud": "billing"}), 401),
        (json!({"exp": later, "freshet": grant, "nbf": later}), 401),
        (json!({"exp": later, "freshet": {"read": [""]}}), 401),
        (json!({"exp": later, "read": ["s"], "admin": true}), 401),
        (json!({"freshet": grant}), 401),
    ] {
        assert_eq!(status(Algorithm::EdDSA, &private, &claims).await, expected, "{claims}");
    }

    // The two classic forgeries: the public key as a shared secret, and `{"alg":"none"}`.
    let public = serde_json::from_str(&node.vault.read("auth-keys.json"));
    let public: jsonwebtoken::jwk::JwkSet = public.unwrap();
    let public = jsonwebtoken::DecodingKey::from_jwk(&public.keys[0]).unwrap();
    let secret = EncodingKey::from_secret(public.try_get_as_bytes().unwrap()).unwrap();
    assert_eq!(status(Algorithm::HS256, &secret, &good).await, 401);
    let token = node.vault.token(ALL_RIGHTS);
    let unsigned = format!("eyJhbGciOiJub25lIn0.{}.", token.split('.').nth(1).unwrap());
    node.ask("GET /v1/stream/s").bearer_auth(unsigned).expect(401).await;
}

#[tokio::test]
async fn a_node_listens_beyond_loopback_only_with_keys_or_when_told_outright() {
    // An address that no machine has: a node that gets as far as binding it was not refused.
    for flag in ["--listen", "--admin-listen"] {
        for (more, said) in [
            ("", "--allow-anonymous"),
            (AUTH, "--allow-plaintext"),
            (&format!("{AUTH} --allow-anonymous"), "--allow-plaintext"),
            (&format!("{AUTH} {TLS} --tls-ports peers"), "--allow-plaintext"),
            (&format!("{AUTH} {TLS}"), "cannot listen"),
            (&format!("{AUTH} --allow-plaintext"), "cannot listen"),
            ("--allow-anonymous", "cannot listen"),
        ] {
            let mut node = Node::spawn(&format!("{flag} 192.0.2.1:1 {more}"), "info");
            assert_eq!(node.exit().await.code(), Some(1));
            assert!(node.vault.read("log").contains(said), "{flag} {more}");
        }
    }
}

#[tokio::test]
async fn peers_go_beyond_loopback_only_with_tls_or_when_told_outright() {
    // A node that gets as far as asking for its address was not refused.
    for (more, said) in [
        ("--allow-anonymous", "--allow-plaintext"),
        (&format!("{TLS} --tls-ports clients,admin"), "--allow-plaintext"),
        (TLS, "give --advertise"),
        ("--allow-plaintext", "give --advertise"),
    ] {
        let mut node = Node::spawn(&format!("--peer-listen 0.0.0.0:0 {more}"), "info");
        assert_eq!(node.exit().await.code(), Some(1));
        assert!(node.vault.read("log").contains(said), "{more}");
    }
}

#[tokio::test]
async fn files_of_keys_are_read_with_a_byte_order_mark_too() {
    let node = node_with_a_stream().await;
    for name in ["auth-keys.json", "signing-key.pem", "cert.pem", "key.pem"] {
        let marked = format!("\u{feff}{}", node.vault.read(name));
        let wide = Vec::from_iter(marked.encode_utf16().flat_map(u16::to_le_bytes));
        std::fs::write(node.vault.path(name), wide).unwrap();
    }
    let node = node.restart(&format!("{AUTH} {TLS}")).await;
    node.ask("GET /v1/stream/s").bearer_auth(node.vault.token("--read s")).expect(200).await;
}

#[tokio::test]
async fn a_node_with_many_clients_checks_each_ones_signature_once() {
    const TOKENS: usize = 30_000;
    let node = Node::start(&format!("{AUTH} --memory 1GiB")).await;
    let private = pem::parse(node.vault.read("signing-key.pem")).unwrap();
    let private = EncodingKey::from_ed_der(private.contents());
    let header = Header { kid: Some(node.vault.key_id.clone()), ..Header::new(Algorithm::EdDSA) };
    let mint = |client| {
        let (subject, scopes) = (format!("{client:036}"), [format!("users/{client:036}/")]);
        let grant = json!({"read": scopes, "write": scopes});
        let claims = json!({"exp": u32::MAX, "sub": subject, "freshet": grant});
        jsonwebtoken::encode(&header, &claims, &private).unwrap()
    };
    let tokens = Vec::from_iter((0..TOKENS).map(mint));
    let gateway = http2(&node, 1 << 16).await;
    let send = async |token: &String| {
        let mut request = get("/v1/stream/s");
        request.headers_mut().insert("authorization", format!("Bearer {token}").parse().unwrap());
        let sent = gateway.clone().ready().await.unwrap().send_request(request, true);
        assert_eq!(sent.unwrap().0.await.unwrap().status(), 403);
    };
    for some in [tokens.chunks(100), tokens.chunks(100)].into_iter().flatten() {
        join_all(some.iter().map(send)).await;
    }
    let scrape = node.admin("GET /metrics").bearer_auth(node.vault.token("--metrics"));
    let metrics = scrape.expect(200).await.text().await.unwrap();
    let misses =
        metrics.lines().find_map(|it| it.strip_prefix("freshet_token_cache_misses_total "));
    assert_eq!(misses.unwrap().parse(), Ok(TOKENS));
}

#[test]
fn commands_that_change_the_keys_at_once_undo_none_of_each_others_changes() {
    let vault = Vault::new();
    let lines = (0..16).map(|number| format!("key new --signing-key {number}.pem"));
    let lines = lines.chain([format!("key retire {}", vault.key_id)]);
    let vault = &vault;
    std::thread::scope(|scope| {
        lines.for_each(|line| drop(scope.spawn(move || vault.freshet(&line))))
    });
    let keys = vault.read("auth-keys.json");
    assert_eq!((keys.matches("\"kid\"").count(), keys.contains(&vault.key_id)), (16, false));
}

#[test]
fn a_key_is_retired_in_the_file_that_a_link_leads_to_whose_permissions_stay() {
    use std::os::unix::fs::{PermissionsExt, symlink};
    let vault = Vault::new();
    let file = vault.path("auth-keys.json");
    std::fs::set_permissions(&file, std::fs::Permissions::from_mode(0o606)).unwrap();
    symlink(&file, vault.path("link.json")).unwrap();
    vault.freshet(&format!("key retire --auth-keys link.json {}", vault.key_id));
    assert!(!vault.read("auth-keys.json").contains(&vault.key_id));
    assert_eq!(std::fs::metadata(&file).unwrap().permissions().mode() & 0o777, 0o606);
}

#[test]
fn a_switch_whose_variable_is_false_conflicts_with_nothing_and_requires_nothing() {
    let vault = Vault::new();
    for (variable, flags) in [
        ("FRESHET_MUST_EXIST", "--create"),
        ("FRESHET_CREATE", "--must-exist"),
        ("FRESHET_TENANTS", ""),
    ] {
        // A node whose flags have passed the parser stops at the missing --store, with 1 and not with 2.
        for (value, code) in [("false", 1), ("true", 2)] {
            for command in ["", "serve"] {
                let mut node = vault.command(&format!("{command} --sql sqlite:meta.db {flags}"));
                let status = node.env(variable, value).output().unwrap().status;
                assert_eq!(status.code(), Some(code), "{variable}={value} {command} {flags}");
            }
        }
    }
}
