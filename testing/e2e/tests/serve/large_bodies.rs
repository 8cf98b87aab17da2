//! A body may be 8 MiB whatever its type, and `--max-record-size` decides how many records it is.

use reqwest::Method;
use serde_json::{Value, json};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::expect::Expect;
use crate::solo::Solo;
use crate::stream::{VERSIONS, Version, numbers};

const LARGEST: usize = 8 << 20;

#[tokio::test]
async fn a_node_with_little_memory_takes_and_serves_the_largest_body_of_any_type() {
    let node = Solo::start_with(&["--memory", "160MiB"]).await;
    let body = format!("\"{}\"", "x".repeat(LARGEST - 2));
    for (content_type, read_bytes) in
        [("text/plain", LARGEST), ("image/png", LARGEST), ("application/json", LARGEST + 2)]
    {
        let stream = node.stream(content_type, Version::Http1);
        let send = |method| stream.request(method, "").header("content-type", content_type);
        send(Method::PUT).expect(201).await;
        let live = stream.get("?offset=-1&live=sse").expect(200).await;
        let append = send(Method::POST).header("stream-closed", "true").body(body.clone());
        assert_eq!(numbers(&append.expect(204).await), Some((0, 1)));

        let events = live.text().await.unwrap();
        assert!(events.len() > LARGEST && events.contains("streamClosed"), "{content_type}");
        assert_eq!(stream.get("").expect(200).await.bytes().await.unwrap().len(), read_bytes);
    }
}

#[tokio::test]
async fn text_beyond_the_largest_record_becomes_several_under_one_producer_counter() {
    let node = Solo::start_with(&["--max-record-size", "1KiB"]).await;
    let stream = node.stream("s", Version::Http1);
    let send = |method| stream.request(method, "").header("content-type", "text/plain");
    send(Method::PUT).expect(201).await;
    for status in [200, 204] {
        let append = send(Method::POST).header("producer-id", "p").header("producer-epoch", 0);
        let append = append.header("producer-seq", 0).body("€".repeat(700));
        assert_eq!(numbers(&append.expect(status).await), Some((0, 3)));
    }
    let records = stream.read("?format=records").await;
    let texts = records.as_array().unwrap().iter().map(|record| record["text"].clone());
    assert_eq!(Value::from_iter(texts), json!([341, 341, 18].map(|count| "€".repeat(count))));

    let batch = json!([{"create": {"stream": "t", "records": ["x".repeat(1024)]}}]);
    let url = format!("http://{}/v1/batch", node.address());
    let client = reqwest::Client::builder().no_proxy().build().unwrap();
    client.post(url).json(&batch).expect(413).await;
}

#[tokio::test]
async fn large_records_arrive_whole_over_either_version_and_when_pipelined() {
    let node = Solo::start().await;
    let sizes = [10, 20_000, 100, 100, 300_000].repeat(4);
    let records = sizes.into_iter().zip('a'..).map(|(size, it)| it.to_string().repeat(size));
    let body = Value::from_iter(records).to_string();
    node.stream("s", Version::Http1).put(&body).expect(201).await;
    for version in VERSIONS {
        let response = node.stream("s", version).get("").expect(200).await;
        assert!(response.text().await.unwrap() == body, "{version:?}");
    }

    let request = format!("GET /v1/stream/s HTTP/1.1\r\nhost: {}\r\n", node.address());
    let requests = format!("{request}\r\n").repeat(7) + &request + "connection: close\r\n\r\n";
    let mut socket = TcpStream::connect(node.address()).await.unwrap();
    socket.write_all(requests.as_bytes()).await.unwrap();
    let mut responses = String::new();
    socket.read_to_string(&mut responses).await.unwrap();
    assert_eq!(responses.matches(&body).count(), 8);
}
