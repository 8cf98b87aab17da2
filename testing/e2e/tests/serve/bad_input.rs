//! Bad input is told what to change, and changes nothing.

use std::io;

use reqwest::{Body, Method};
use serde_json::json;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::expect::{Expect, header};
use crate::solo::Solo;
use crate::stream::{VERSIONS, Version, offset};

const MIB: usize = 1 << 20;

#[tokio::test]
async fn a_bad_request_is_told_what_to_change_and_changes_nothing() {
    let node = Solo::start_with(&["--max-record-size", "1MiB"]).await;
    for version in VERSIONS {
        let stream = node.stream(&format!("{version:?}"), version);
        stream.put("1").expect(201).await;
        let named = |name: &str| node.stream(name, version).put("");
        let post = |name: &str, value: &str| stream.post("2").header(name, value);
        let delete = |query: &str| stream.request(Method::DELETE, query);
        let cases = [
            (named(&"n".repeat(513)), 400, "512"),
            (named("a//b"), 400, "segments"),
            (named("a%00"), 400, "control"),
            (named("a%ff"), 400, "UTF-8"),
            (stream.post("[2, oops]"), 400, "JSON"),
            (stream.post("[]").header("stream-closed", "true"), 400, "at least one"),
            (stream.post(&format!("[2, \"{}\"]", "x".repeat(MIB))), 413, "split the record"),
            (stream.post(&" ".repeat(10 * MIB)), 413, "at most"),
            (post("content-type", "text/plain"), 400, "only once"),
            (post("producer-id", "p"), 400, "together"),
            (stream.produce(1 << 53, "2"), 400, "Producer-Seq"),
            (post("stream-seq", &"9".repeat(257)), 400, "Stream-Seq"),
            (post("freshet-if-next", "1"), 400, "Freshet-If-Next"),
            (post("freshet-create", "yes"), 400, "Freshet-Create"),
            (stream.put("").header("stream-forked-from", "x"), 400, "the source's path"),
            (stream.request(Method::TRACE, ""), 405, "POST"),
            (stream.request(Method::PATCH, ""), 400, "at least one setting"),
            (stream.get("?offset=1"), 400, "offset"),
            (stream.get(&format!("?offset={}", offset(2))), 400, "ends at 1"),
            (stream.get("?offset=-1&last=1"), 400, "one of"),
            (stream.get("?since=yesterday"), 400, "RFC 3339"),
            (stream.get("?offset=-1&live=websocket"), 400, "long-poll"),
            (delete("?"), 400, "before"),
            (delete("?before"), 400, "before"),
            (delete("?before="), 400, "before"),
            (delete("?before=now"), 400, "before"),
            (delete(&format!("?befor={}", offset(1))), 400, "before"),
            (delete(&format!("?before={}", offset(2))), 400, "ends at 1"),
        ];
        for (request, status, advice) in cases {
            let said = request.expect(status).await.text().await.unwrap();
            assert!(said.contains(advice), "{said:?} does not mention {advice:?}");
        }
        let read = stream.get("").expect(200).await;
        assert_eq!(header(&read, "stream-closed"), None);
        assert_eq!(read.text().await.unwrap(), "[1]");
    }
}

#[tokio::test]
async fn no_part_of_a_request_is_dropped_in_silence() {
    let node = Solo::start().await;
    for version in VERSIONS {
        let stream = node.stream(&format!("{version:?}"), version);
        stream.put("1").expect(201).await;
        let post = |name: &str, value: &str| stream.post("2").header(name, value);
        let delete = || stream.request(Method::DELETE, "");
        let trim = r#"{"before": 0}"#;
        let unannounced = Body::wrap_stream(futures::stream::iter([io::Result::Ok(trim)]));
        let cases = [
            (post("if-match", "\"stale\""), 400, "Freshet-If-Next"),
            (post("idempotency-key", ""), 400, "key of 1 to 256 bytes"),
            (post("x-http-method-override", "GET"), 400, "method"),
            (post("stream-ttl", "60"), 400, "Freshet-Create"),
            (post("freshet-retention", "60"), 400, "Freshet-Create"),
            (post("stream-if-next", &offset(0)), 400, "stream-if-next"),
            (stream.post("2").header("freshet-ifnext", offset(0)), 400, "freshet-ifnext"),
            (stream.request(Method::POST, "?if_next=0").json(&2), 400, "if_next"),
            (stream.put("").header("if-none-match", "*"), 400, "201"),
            (stream.put("").header("stream-seq", "1"), 400, "stream-seq"),
            (stream.put("").header("freshet-create", "false"), 400, "Freshet-Create"),
            (stream.request(Method::PUT, "?ttl=60"), 400, "ttl"),
            (delete().header("if-match", "\"stale\""), 400, "if-match"),
            (delete().header("freshet-if-next", offset(0)), 400, "freshet-if-next"),
            (delete().body(trim), 400, "no body"),
            (delete().body(unannounced), 413, "at most 0"),
            (stream.get("?from=1"), 400, "only offset"),
            (stream.get("?ofset=now"), 400, "only offset"),
            (stream.get("?Offset=now"), 400, "only offset"),
            (stream.get("?end=2020-01-01T00:00:00Z"), 400, "`end`"),
            (stream.get("?offset=-1&live=sse&until=2020-01-01T00:00:00Z"), 400, "until"),
            (stream.get("?limit=0"), 400, "at least 1"),
            (stream.get("?offset=-1&live=sse&limit=1"), 400, "none with live=sse"),
            (stream.get("").header("last-event-id", offset(1)), 400, "live=sse"),
        ];
        for (request, status, advice) in cases {
            let said = request.expect(status).await.text().await.unwrap();
            assert!(said.contains(advice), "{said:?} does not mention {advice:?}");
        }
        for buster in ["?_=1799059200000", "?t=1&v=2&cb=x&nonce=n&timestamp=3", "?0.5", "?"] {
            assert_eq!(stream.read(buster).await, json!([1]));
        }
    }
}

#[tokio::test]
async fn the_other_routes_refuse_what_they_would_not_do() {
    let node = Solo::start().await;
    let http = reqwest::Client::builder().no_proxy().build().unwrap();
    let url = |path: &str| format!("http://{}/v1/{path}", node.address());
    let subscribe = |more: &str, value| {
        let config =
            json!({"type": "pull-wake", "wake_stream": "w", "pattern": "s/*", more: value});
        http.put(url("stream/__ds/subscriptions/s")).json(&config)
    };
    let batch = |query: &str| http.post(url(&format!("batch{query}"))).json(&json!([]));
    let cases = [
        (http.get(url("streams?prefx=a")), "only prefix"),
        (http.get(url("streams?prefix=a&prefix=b")), "only once"),
        (http.get(url("streams?order=desc")), "order"),
        (batch("?dry_run=true"), "dry_run"),
        (batch("").header("producer-id", "p"), "producer-id"),
        (http.post(url("feed?from=now")).json(&json!({"live": false})), "from"),
        (http.post(url("erase?prefix=a/")).json(&json!([{"name": "a/1"}])), "no body"),
        (subscribe("lease_ms", json!(1000)), "lease_ms"),
        (subscribe("webhook", json!({"url": "https://example.com"})), "webhook"),
        (http.post(format!("{}/purge?prefix=a/", node.admin_url())), "no query"),
    ];
    for (request, advice) in cases {
        let said = request.expect(400).await.text().await.unwrap();
        assert!(said.contains(advice), "{said:?} does not mention {advice:?}");
    }
    http.get(url("streams?prefix=a&_=1")).expect(200).await;
}

#[tokio::test]
async fn a_body_may_be_eight_mebibytes_even_if_its_length_is_not_announced() {
    let node = Solo::start().await;
    for version in VERSIONS {
        let stream = node.stream(&format!("{version:?}"), version);
        let put = |bytes: usize| {
            let pieces = [1000, bytes - 1000].map(|bytes| io::Result::Ok(vec![7u8; bytes]));
            stream.request(Method::PUT, "").body(Body::wrap_stream(futures::stream::iter(pieces)))
        };
        put(8 * MIB + 1).expect(413).await;
        put(10 * MIB).expect(413).await;
        put(8 * MIB).expect(201).await;
        assert!(stream.get("").expect(200).await.bytes().await.unwrap() == vec![7; 8 * MIB]);
    }
}

#[tokio::test]
async fn a_body_that_breaks_off_is_not_stored() {
    let node = Solo::start().await;
    let stream = node.stream("s", Version::Http1);
    stream.put("").expect(201).await;
    for rest in ["content-length: 4\r\n\r\n12", "transfer-encoding: chunked\r\n\r\n2\r\n12\r\n"] {
        let request =
            format!("POST /v1/stream/s HTTP/1.1\r\ncontent-type: application/json\r\n{rest}");
        let mut socket = TcpStream::connect(node.address()).await.unwrap();
        socket.write_all(request.as_bytes()).await.unwrap();
        socket.shutdown().await.unwrap();
        socket.read_to_end(&mut Vec::new()).await.unwrap();
    }
    stream.post("3").expect(204).await;
    assert_eq!(stream.read("").await, json!([3]));
}
