//! TLS on all three ports.

use futures::future::join_all;
use reqwest::Version;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::timeout;

use crate::expect::Expect;
use crate::node::{ADMIN, AUTH, CLIENTS, Node, PATIENCE, PEERS, TLS, eventually};
use crate::vault::ALL_RIGHTS;

#[tokio::test]
async fn a_client_chooses_its_http_in_the_handshake_and_cannot_do_without_one() {
    let node = Node::start(TLS).await;
    for (port, path) in [(CLIENTS, "/v1/map"), (ADMIN, "/stats")] {
        let url = node.url(port, path);
        assert_eq!(node.client.get(&url).expect(200).await.version(), Version::HTTP_2);
        let old = node.new_client().http1_only().build().unwrap();
        assert_eq!(old.get(&url).expect(200).await.version(), Version::HTTP_11);
        assert!(node.client.get(url.replace("https", "http")).send().await.is_err());
    }
}

#[tokio::test]
async fn a_new_streams_location_does_not_lead_out_of_tls() {
    let node = Node::start(TLS).await;
    let (url, old) = (node.url(CLIENTS, "/v1/stream/s"), node.new_client().http1_only());
    let created = old.build().unwrap().put(&url).expect(201).await;
    assert_eq!(created.headers()["location"], url);
}

#[tokio::test]
async fn a_handshake_that_stalls_is_dropped_and_holds_up_nobody() {
    let node = Node::start(TLS).await;
    let stalled = join_all([CLIENTS, ADMIN, PEERS].map(async |port| {
        let mut socket = TcpStream::connect(node.address(port)).await.unwrap();
        socket.write_all(&[0x16, 3, 1, 2, 0]).await.unwrap();
        socket
    }));
    let stalled = stalled.await;
    node.new_client().build().unwrap().get(node.url(CLIENTS, "/v1/map")).expect(200).await;
    for mut socket in stalled {
        timeout(PATIENCE, socket.read_to_end(&mut Vec::new())).await.unwrap().unwrap();
    }
}

#[tokio::test]
async fn a_new_certificate_is_shown_without_a_restart() {
    let node = Node::start(TLS).await;
    node.vault.certify(node.host);
    let client = node.new_client().build().unwrap();
    eventually(async || client.get(node.url(CLIENTS, "/v1/map")).send().await.is_ok()).await;
}

#[tokio::test]
async fn a_node_whose_peers_would_refuse_its_certificate_does_not_join() {
    let mut node = Node::spawn(&TLS.replace("localhost", "elsewhere"), "info");
    assert_eq!(node.exit().await.code(), Some(1));
    assert!(
        node.vault.read("log").contains(
            "other nodes would refuse this one, since its certificate is for another name"
        )
    );
}

#[tokio::test]
async fn the_command_line_says_when_a_port_does_not_speak_tls() {
    let node = Node::start("").await;
    for (line, port) in [("ls --server", CLIENTS), ("cluster status --admin", ADMIN)] {
        let line = format!("{line} https://{} --ca ca.pem", node.address(port));
        let said = String::from_utf8(node.vault.command(&line).output().unwrap().stderr).unwrap();
        assert!(said.contains("it does not speak TLS"), "{said}");
    }
}

#[tokio::test]
async fn the_command_line_gets_in_with_a_token_and_the_authority() {
    let node = Node::start(&format!("{AUTH} {TLS}")).await;
    let token = node.vault.token(ALL_RIGHTS);
    let to = |port| format!("https://{}", node.address(port));
    for command in ["create s", "ls", "cluster status"] {
        let run = |flags: &str| {
            let mut command = node.vault.command(&format!("{command} {flags}"));
            command.env("FRESHET_SERVER", to(CLIENTS)).env("FRESHET_ADMIN", to(ADMIN));
            command.output().unwrap()
        };
        assert!(!run("--ca ca.pem").status.success());
        assert!(!run(&format!("--token {token}")).status.success());
        let output = run(&format!("--ca ca.pem --token {token}"));
        assert!(output.status.success(), "{output:?}");
    }
}
