//! A live response lasts for as long as its connection and its token, whatever its stream's settings, and whether
//! or not its client reads. Each test tries every kind of live response over both versions of HTTP.

use std::time::Duration;

use freshet_core::Bodies;
use freshet_core::StreamName;
use freshet_core::stream::{Append, ContentType, Op};
use freshet_host::{Duplex, Task, ThreadPool};
use freshet_node::Node;
use freshet_rig::ttl::exists;
use freshet_rig::{Rig, TTL_LAG, name, name_at};
use futures::future::join_all;
use http_body_util::BodyExt;
use hyper::body::Incoming;
use hyper::client::conn::http2;
use hyper::{Request, Response};
use hyper_util::rt::{TokioExecutor, TokioIo};
use serde_json::json;
use tokio::net::TcpSocket;

use crate::http::{batch, send_over};
use crate::revocation::{ask, keyring_and_issuer, serve_both_ports};

const TTL: Duration = Duration::from_secs(4);

/// Longer than a connection may be idle.
const STALL: Duration = Duration::from_secs(200);

const RECORD_BYTES: usize = 64 << 10;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Kind {
    Events,
    LongPoll,
    BatchTail,
    Feed,
}

#[derive(Clone, Copy, Debug)]
struct Reader {
    kind: Kind,
    is_http2: bool,
    /// Whether more is appended than its connection holds.
    is_socket_full: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum TtlComes {
    First,
    Later,
    BeforeHandoff,
    AfterHandoff,
}

impl Reader {
    fn each(kinds: &[Kind]) -> Vec<Self> {
        let ways = [(false, false), (false, true), (true, false), (true, true)];
        let readers = kinds.iter().flat_map(|&kind| {
            ways.map(|(is_http2, is_socket_full)| Self { kind, is_http2, is_socket_full })
        });
        readers.collect()
    }

    /// Asks over `socket`, and returns the response with none of its body read.
    async fn ask(
        self,
        node: &Node,
        socket: impl Duplex + 'static,
        name: &StreamName,
        token: Option<&str>,
    ) -> (Response<Incoming>, Option<Task<()>>) {
        let (path, body) = match self.kind {
            Kind::Events => (format!("stream/{name}?offset=-1&live=sse"), None),
            Kind::LongPoll => (format!("stream/{name}?offset=now&live=long-poll"), None),
            Kind::BatchTail => ("tail".into(), Some(json!([{ "stream": name, "from": 0 }]))),
            Kind::Feed => ("feed".into(), Some(json!({ "prefix": name, "records": true }))),
        };
        let uri = format!("{}/v1/{path}", if self.is_http2 { "http://localhost" } else { "" });
        let mut request = match body {
            Some(_) => Request::post(uri).header("content-type", "application/json"),
            None => Request::get(uri),
        };
        if let Some(token) = token {
            request = request.header("authorization", format!("Bearer {token}"));
        }
        let request = request.body(body.map_or(String::new(), |it| it.to_string())).unwrap();
        if !self.is_http2 {
            return (send_over(socket, request).await, None);
        }
        let mut builder = http2::Builder::new(TokioExecutor::new());
        let handshake =
            builder.initial_stream_window_size(16 << 10).handshake(TokioIo::new(socket));
        let (mut sender, connection) = handshake.await.unwrap();
        let response = sender.send_request(request);
        // The sender is kept, so that only the node can end the connection.
        let drive = async move { drop((connection.await, sender)) };
        let connection = node.host().spawn(ThreadPool::Requests, drive);
        (response.await.unwrap(), Some(connection))
    }

    /// Appends `count` large records if the socket is to be full.
    async fn fill(self, node: &Node, name: &StreamName, count: usize) {
        if self.is_socket_full {
            join_all((0..count).map(|_| append(node, name, "x".repeat(RECORD_BYTES)))).await;
        }
    }
}

fn connect(node: &Node) -> impl Duplex + 'static {
    let (client, server) = tokio::io::duplex(4096);
    tokio::spawn(freshet_http::serve_one(server, node.clone()));
    client
}

/// It names the last deletion, or a node that a busy machine has held up would refuse it.
async fn create(node: &Node, name: &StreamName) {
    let create = json!({ "stream": name, "content_type": "text/plain", "last_deletion": "0.0" });
    assert!(batch(node, json!([{ "create": create }])).await[0].get("error").is_none());
}

async fn append(node: &Node, name: &StreamName, text: String) {
    let bodies = Bodies::one(text.as_bytes()).unwrap();
    let append = Append { bodies, content_type: ContentType::TEXT, ..Append::default() };
    node.call(name.clone(), Op::Append(append)).await.unwrap();
}

async fn give_ttl(node: &Node, name: &StreamName) {
    let change = json!({ "stream": name, "ttl": TTL.as_secs(), "last_deletion": "0.0" });
    let results = batch(node, json!([{ "configure": change }])).await;
    assert!(results[0].get("error").is_none(), "{results}");
}

/// Reads until the body has one of the texts, and returns false if it ends or breaks first.
async fn reads_any(response: &mut Response<Incoming>, texts: &[&str]) -> bool {
    let mut last = String::new();
    while let Some(Ok(frame)) = response.frame().await {
        last.drain(..last.len().saturating_sub(100));
        last += str::from_utf8(frame.data_ref().unwrap()).unwrap();
        if texts.iter().any(|text| last.contains(text)) {
            return true;
        }
    }
    false
}

#[tokio::test(start_paused = true)]
async fn a_stalled_reader_keeps_its_response_and_its_stream_whenever_that_gets_a_ttl() {
    use TtlComes::*;
    for when in [First, Later, BeforeHandoff, AfterHandoff] {
        for reader in Reader::each(&[Kind::Events, Kind::BatchTail]) {
            let rig = Rig::new();
            let nodes = rig.start(2).await;
            let (owner, relay, name) = (&nodes[0], &nodes[1], &name_at(&nodes[0]));
            let give_ttl_if = async |now| {
                if when == now {
                    give_ttl(relay, name).await;
                }
            };
            create(relay, name).await;
            give_ttl_if(First).await;
            let (mut response, connection) = reader.ask(relay, connect(relay), name, None).await;
            reader.fill(relay, name, 20).await;
            rig.host.sleep(Duration::from_secs(100)).await;
            give_ttl_if(Later).await;
            give_ttl_if(BeforeHandoff).await;
            if matches!(when, BeforeHandoff | AfterHandoff) {
                owner.drain().await;
                rig.host.sleep(Duration::from_secs(20)).await;
            }
            give_ttl_if(AfterHandoff).await;
            rig.host.sleep(STALL).await;
            assert!(exists(relay, name).await, "{reader:?} {when:?}");

            append(relay, name, "the end".into()).await;
            let texts = ["the end", "dGhlIGVuZA"];
            assert!(reads_any(&mut response, &texts).await, "{reader:?} {when:?}");
            drop((response, connection));
            rig.host.sleep(TTL + Duration::from_secs(1) + TTL_LAG.end).await;
            assert!(!exists(relay, name).await, "{reader:?} {when:?}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_stalled_reader_of_a_feed_keeps_its_response() {
    for reader in Reader::each(&[Kind::Feed]) {
        let rig = Rig::new();
        let node = &rig.start(1).await[0];
        create(node, &name(0)).await;
        let (mut response, _connection) = reader.ask(node, connect(node), &name(0), None).await;
        reader.fill(node, &name(0), 20).await;
        rig.host.sleep(STALL).await;
        // The feed's prefix is the first stream's name, with which this one begins.
        let later = StreamName::new(&format!("{}/later", name(0))).unwrap();
        create(node, &later).await;
        assert!(reads_any(&mut response, &[later.as_str()]).await, "{reader:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_long_poll_keeps_a_stream_that_gets_a_ttl_until_it_is_answered() {
    for reader in Reader::each(&[Kind::LongPoll]).into_iter().filter(|it| !it.is_socket_full) {
        let rig = Rig::new();
        let (node, name) = (&rig.start(1).await[0], &name(0));
        create(node, name).await;
        let later = async {
            rig.host.sleep(Duration::from_secs(1)).await;
            give_ttl(node, name).await;
        };
        let ((response, _connection), ()) =
            futures::join!(reader.ask(node, connect(node), name, None), later);
        assert_eq!(response.status(), 204, "{reader:?}");
        assert!(exists(node, name).await, "{reader:?}");
        rig.host.sleep(TTL + Duration::from_secs(1)).await;
        assert!(!exists(node, name).await, "{reader:?}");
    }
}

/// Only a real port checks tokens, so the clock is not paused.
#[tokio::test]
async fn a_live_response_ends_with_its_token_and_then_keeps_no_stream() {
    let rig = Rig::new();
    let node = &rig.start(1).await[0];
    let (keyring, issue) = keyring_and_issuer();
    let ([address, _], _servers) = serve_both_ports(node, &keyring).await;
    let sleep_until = |unix_s: u64| {
        rig.host.sleep(Duration::from_millis((unix_s * 1000).saturating_sub(node.host().wall().0)))
    };
    let mut readers = Reader::each(&[Kind::Events, Kind::BatchTail, Kind::Feed, Kind::LongPoll]);
    // A record would answer the long-poll.
    readers.retain(|it| it.kind != Kind::LongPoll || !it.is_socket_full);
    let check = async |(number, reader): (usize, Reader)| {
        let name = &StreamName::new(&format!("{}/s", name(number))).unwrap();
        create(node, name).await;
        give_ttl(node, name).await;
        // A long-poll's token must end before its wait does.
        let lasts_s = if reader.kind == Kind::LongPoll { 4 } else { 12 };
        let ends = node.host().wall().0 / 1000 + lasts_s;
        let token = &issue(0, ends);
        let socket = TcpSocket::new_v4().unwrap();
        socket.set_recv_buffer_size(4096).unwrap();
        let socket = socket.connect(address).await.unwrap();
        let (mut response, _connection) = reader.ask(node, socket, name, Some(token)).await;
        assert_eq!(response.status(), if reader.kind == Kind::LongPoll { 401 } else { 200 });
        if reader.kind == Kind::Feed {
            reader.fill(node, name, 100).await;
        } else if reader.kind != Kind::LongPoll {
            reader.fill(node, name, 100).await;
            sleep_until(ends).await;
            assert!(exists(node, name).await, "{reader:?}");
        }
        sleep_until(ends + 2 + TTL.as_secs() + 4).await;
        assert!(!exists(node, name).await, "{reader:?} has kept its stream");
        // A client that has taken everything gets a proper end. One that has not is cut off.
        let rest = rig.host.timeout(Duration::from_secs(20), response.body_mut().collect()).await;
        let rest = rest.expect("the response ends");
        assert!(rest.is_ok() || reader.is_socket_full, "{reader:?}");
    };
    join_all(readers.into_iter().enumerate().map(check)).await;
}

#[tokio::test]
async fn a_revocation_ends_no_response_cleanly_within_a_message() {
    let rig = Rig::new();
    let node = &rig.start(1).await[0];
    let (keyring, issue) = keyring_and_issuer();
    let ([address, _], _servers) = serve_both_ports(node, &keyring).await;
    let (token, name) = (&issue(0, u32::MAX), &name(0));
    create(node, name).await;
    let mut responses = Vec::new();
    let readers = Reader::each(&[Kind::Events, Kind::BatchTail]);
    for reader in readers.into_iter().filter(|it| it.is_socket_full) {
        let socket = TcpSocket::new_v4().unwrap();
        socket.set_recv_buffer_size(64 << 10).unwrap();
        let socket = socket.connect(address).await.unwrap();
        responses.push((reader, reader.ask(node, socket, name, Some(token)).await));
    }
    append(node, name, "x\n".repeat(3 << 20)).await;
    for (reader, (response, _)) in &mut responses {
        assert!(reads_any(response, &["data:x", r"x\nx", "eAp4"]).await, "{reader:?}");
    }

    let records = json!([{ "subject": "", "suspended": true }]);
    let suspension = json!({ "stream": StreamName::TENANTS, "create": true, "records": records, "last_deletion": "0.0" });
    batch(node, json!([{ "append": suspension }])).await;
    let is_refused = async || ask(address, token, "GET", "/v1/map").await.status() == 401;
    rig.until("the suspension", is_refused).await;
    let check = async |(reader, (response, _connection)): (Reader, (Response<Incoming>, _))| {
        // A client that is too slow for the rest is cut off, which it can tell from an end.
        let Ok(rest) = response.collect().await else { return };
        let end: &[u8] = if reader.kind == Kind::Events { b"}\n\n" } else { b"\n" };
        assert!(rest.to_bytes().ends_with(end), "{reader:?}");
    };
    join_all(responses.into_iter().map(check)).await;
}
