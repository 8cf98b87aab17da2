//! The memory of a waiting SSE reader, with a token and a stream of its own.

use reqwest::Client;
use serde_json::{Value, json};

use crate::expect::Expect;
use crate::hostile::use_all_allowed_files;
use crate::node::{AUTH, CLIENTS, Node, TLS};
use crate::vault::ALL_RIGHTS;

const READERS: usize = 3000;
/// The first readers also bring the node's threads their first pages, and are not counted.
const UNCOUNTED_READERS: usize = 1000;

async fn bytes_per_reader(node: &Node, client: Client) -> usize {
    use_all_allowed_files();
    let token = node.vault.token(ALL_RIGHTS);
    let create = |number| json!({ "create": { "stream": format!("s{number}") } });
    let creates = Value::from_iter((0..READERS).map(create));
    node.ask(&format!("POST /v1/batch {creates}")).bearer_auth(&token).expect(200).await;
    let mut readers = Vec::new();
    let mut before_kib = 0;
    for number in 0..READERS {
        if number == UNCOUNTED_READERS {
            before_kib = node.resident_kib();
        }
        let url = node.url(CLIENTS, &format!("/v1/stream/s{number}?offset=now&live=sse"));
        readers.push(client.get(url).bearer_auth(&token).expect(200).await);
    }
    let bytes = (node.resident_kib() - before_kib) * 1024 / (READERS - UNCOUNTED_READERS);
    println!("a reader took {bytes} bytes");
    bytes
}

#[tokio::test]
async fn a_reader_with_an_http1_connection_takes_under_8_kb() {
    let node = Node::start(AUTH).await;
    let client = node.new_client().http1_only().build().unwrap();
    assert!(bytes_per_reader(&node, client).await < 8_000);
}

#[tokio::test]
async fn a_reader_with_an_encrypted_http1_connection_takes_no_more_than_it_is_charged() {
    let node = Node::start(&format!("{AUTH} {TLS}")).await;
    let client = node.new_client().http1_only().build().unwrap();
    assert!(bytes_per_reader(&node, client).await <= 16 << 10);
}

#[tokio::test]
async fn a_reader_on_a_shared_http2_connection_takes_under_5_kb() {
    let node = Node::start(AUTH).await;
    let client = node.new_client().http2_prior_knowledge().build().unwrap();
    assert!(bytes_per_reader(&node, client).await < 5_000);
}
