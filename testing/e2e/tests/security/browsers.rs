//! What a web page from elsewhere can make a browser do.

use crate::expect::{Expect, header};
use crate::node::{ADMIN, CLIENTS, Node};

const ALLOWED: &str = "access-control-allow-origin";
const APP: &str = "https://app.example";
const EVIL: &str = "https://evil.example";

#[tokio::test]
async fn only_the_listed_origins_may_call_the_api() {
    let node = Node::start(&format!("--allow-origins {APP},http://localhost:3000")).await;
    node.ask("PUT /v1/stream/s 1").expect(201).await;
    for (line, status) in
        [("OPTIONS /v1/stream/s", 204), ("POST /v1/stream/s 2", 204), ("GET /v1/stream/s", 200)]
    {
        let answer = node.ask(line).header("origin", APP).expect(status).await;
        assert_eq!(header(&answer, ALLOWED), Some(APP));
        assert!(answer.headers().get_all("vary").iter().any(|vary| vary == "origin"));
        let refusal = node.ask(line).header("origin", EVIL).expect(403).await;
        assert_eq!(header(&refusal, ALLOWED), None);
    }
    let read = node.ask("GET /v1/stream/s").expect(200).await;
    assert_eq!(header(&read, "cross-origin-resource-policy"), Some("same-origin"));
    assert_eq!(read.text().await.unwrap(), "[1,2]");
    node.ask("POST /v1/stream/s 3").header("origin", node.url(CLIENTS, "")).expect(204).await;
}

#[tokio::test]
async fn no_other_site_changes_anything_on_the_admin_port_even_without_tokens() {
    let node = Node::start("").await;
    let change = |origin: &str| node.admin("POST /resume/7").header("origin", origin);
    change(&node.url(ADMIN, "")).expect(404).await;
    for origin in [EVIL, "null", &node.url(CLIENTS, "")] {
        change(origin).expect(403).await;
    }
    // A site that has pointed its own name at the node.
    change("http://evil.example:4438").header("host", "evil.example:4438").expect(403).await;
    let read = node.admin("GET /cluster").header("origin", EVIL).expect(200).await;
    assert_eq!(header(&read, ALLOWED), None);
}

#[tokio::test]
async fn without_tokens_other_origins_and_host_names_must_be_allowed_outright() {
    for (flags, status) in [("", 403), ("--allow-origins * --allow-hosts evil.example", 200)] {
        let node = Node::start(flags).await;
        node.ask("GET /v1/streams").header("origin", "http://localhost:3000").expect(200).await;
        node.ask("GET /v1/streams").header("origin", EVIL).expect(status).await;
        node.ask("GET /v1/streams").header("host", "evil.example").expect(status).await;
        node.admin("GET /cluster").header("host", "evil.example").expect(status).await;
        node.admin("GET /ready").header("host", "evil.example").expect(200).await;
    }
}
