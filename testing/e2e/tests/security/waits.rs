//! A request that waits gains nothing by it: it neither outlives its token nor keeps others out.

use serde_json::{Value, json};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::timeout;

use crate::expect::Expect;
use crate::node::{AUTH, CLIENTS, Node, PATIENCE};
use crate::vault::ALL_RIGHTS;

/// A node on which `mallory` may make 100 operations a second, with the operator's token and hers.
async fn node_with_a_limit(flags: &str) -> (Node, String, String) {
    let node = Node::start(&format!("{AUTH} --tenants {flags}")).await;
    let operator = node.vault.token(ALL_RIGHTS);
    let limit = node.admin(r#"PUT /tenants/mallory/limits {"operations_per_s": 100}"#);
    limit.bearer_auth(&operator).expect(204).await;
    node.ask("PUT /v1/stream/s 1").bearer_auth(&operator).expect(201).await;
    let mallory = node.vault.token("--read * --write * --subject mallory");
    (node, operator, mallory)
}

/// A batch call that has been let in, and whose body the node is waiting for.
struct AdmittedBatch {
    socket: TcpStream,
    body: String,
}

impl AdmittedBatch {
    async fn of(node: &Node, token: &str, items: Value) -> Self {
        let body = items.to_string();
        let mut socket = TcpStream::connect(node.address(CLIENTS)).await.unwrap();
        let head = format!(
            "POST /v1/batch HTTP/1.1\r\nhost: localhost\r\nauthorization: Bearer {token}\r\n\
             content-type: application/json\r\ntransfer-encoding: chunked\r\n\
             expect: 100-continue\r\n\r\n"
        );
        socket.write_all(head.as_bytes()).await.unwrap();
        socket.read_exact(&mut [0; b"HTTP/1.1 100 Continue\r\n\r\n".len()]).await.unwrap();
        Self { socket, body }
    }

    /// The node may refuse the call meanwhile, and hang up.
    async fn send_body(&mut self) {
        let chunked = format!("{:x}\r\n{}\r\n0\r\n\r\n", self.body.len(), self.body);
        let _ = self.socket.write_all(chunked.as_bytes()).await;
    }

    async fn status(mut self) -> String {
        let mut line = [0; b"HTTP/1.1 200".len()];
        timeout(PATIENCE, self.socket.read_exact(&mut line)).await.unwrap().unwrap();
        String::from_utf8_lossy(&line[b"HTTP/1.1 ".len()..]).into_owned()
    }
}

/// Uses so many of the subject's operations at once, so that its next ones wait.
async fn run_into_debt(node: &Node, token: &str, operations: usize) {
    let items = json!(vec![json!({"inspect": {"stream": "s"}}); operations]);
    node.ask(&format!("POST /v1/batch {items}")).bearer_auth(token).expect(200).await;
}

#[tokio::test]
async fn a_batch_that_waits_for_its_limit_ends_with_its_token_and_does_nothing() {
    let (node, operator, mallory) = node_with_a_limit("").await;
    let items = json!([{"read": {"stream": "s"}}, {"delete": {"stream": "s"}}]);
    let mut batch = AdmittedBatch::of(&node, &mallory, items).await;
    run_into_debt(&node, &mallory, 2000).await;
    batch.send_body().await;
    node.ask("POST /v1/stream/s 2").bearer_auth(&operator).expect(204).await;
    node.admin("POST /tenants/mallory/revoke").bearer_auth(&operator).expect(204).await;
    assert_eq!(batch.status().await, "401");
    node.ask("HEAD /v1/stream/s").bearer_auth(&operator).expect(200).await;
}

#[tokio::test]
async fn batches_that_wait_for_their_limit_keep_no_other_tenant_from_appending() {
    let (node, operator, mallory) = node_with_a_limit("--memory 1GiB").await;
    let mut batches = Vec::new();
    for bytes in [1500, 1500, 1500, 1100, 1500] {
        let append = json!({"append": {"stream": "m", "records": ["x".repeat(bytes)]}});
        batches.push(AdmittedBatch::of(&node, &mallory, json!(vec![append; 10_000])).await);
    }
    run_into_debt(&node, &mallory, 10_000).await;
    let append = format!("POST /v1/stream/s {}", json!("x".repeat(2000)));
    for batch in &mut batches {
        batch.send_body().await;
        for _ in 0..20 {
            node.ask(&append).bearer_auth(&operator).expect(204).await;
        }
    }
}
