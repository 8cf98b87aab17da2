//! Clients that attack. After each, the node still serves and has stayed within `--memory`.

use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use h2::Reason;
use h2::client::SendRequest;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::timeout;

use crate::expect::Expect;
use crate::node::{ADMIN, AUTH, CLIENTS, Node, PATIENCE, PEERS, TLS, eventually};

const MEMORY_MIB: usize = 160;
/// More connections than that memory allows.
const CONNECTIONS: usize = MEMORY_MIB * 4;
const TAIL: &str = "/v1/stream/s?offset=now&live=sse";

pub async fn small_node() -> Node {
    let node = Node::start(&format!("--memory {MEMORY_MIB}MiB")).await;
    node.ask("PUT /v1/stream/s 1").expect(201).await;
    node
}

pub async fn assert_unharmed(node: &Node) {
    let client = node.new_client().build().unwrap();
    let read = async || client.get(node.url(CLIENTS, "/v1/stream/s")).send().await?.text().await;
    eventually(async || read().await.is_ok_and(|records| records == "[1]")).await;
    let peak_mib = node.peak_memory_mib();
    println!("the node took {peak_mib} MiB");
    assert!(peak_mib <= MEMORY_MIB, "the node took {peak_mib} MiB");
}

/// Whether the node hung up before it had taken `piece` over and over, to a gibibyte.
async fn cuts_off(node: &Node, port: u16, start: &str, piece: &str) -> bool {
    let mut socket = TcpStream::connect(node.address(port)).await.unwrap();
    let sending = async {
        socket.write_all(start.as_bytes()).await?;
        for _ in 0..(1 << 30) / piece.len() {
            socket.write_all(piece.as_bytes()).await?;
        }
        std::io::Result::Ok(())
    };
    timeout(PATIENCE, sending).await.unwrap().is_err()
}

pub async fn http2(node: &Node, stream_window: u32) -> SendRequest<Bytes> {
    let socket = TcpStream::connect(node.address(CLIENTS)).await.unwrap();
    let mut client = h2::client::Builder::new();
    // Or else the client itself hangs up, over so many small frames that nobody reads.
    client.initial_connection_window_size(1 << 30).initial_window_size(stream_window);
    let (sender, connection) = client.handshake(socket).await.unwrap();
    tokio::spawn(connection);
    sender
}

pub fn get(path: &str) -> http::Request<()> {
    http::Request::get(format!("http://localhost{path}")).body(()).unwrap()
}

/// Waits until the node has closed so many of the connections.
async fn closings(crowd: &mut [TcpStream], count: usize) {
    let reads = FuturesUnordered::from_iter(crowd.iter_mut().map(|socket| socket.read_u8()));
    let closed = reads.take(count).all(async |read| read.is_err());
    assert!(timeout(PATIENCE, closed).await.unwrap());
}

pub fn use_all_allowed_files() {
    let files = rustix::process::getrlimit(rustix::process::Resource::Nofile);
    let files = rustix::process::Rlimit { current: files.maximum, ..files };
    rustix::process::setrlimit(rustix::process::Resource::Nofile, files).unwrap();
}

/// That they are dropped in the end is tested beside the transport, on a clock that can be hurried.
#[tokio::test]
async fn slow_headers_get_only_so_many_connections_and_keep_neither_operators_nor_old_clients_out()
{
    use_all_allowed_files();
    let node = small_node().await;
    let unfinished = format!("GET / HTTP/1.1\r\nx: {}", "x".repeat(60_000));
    let mut crowd = Vec::new();
    for _ in 0..4 * CONNECTIONS {
        let mut socket = TcpStream::connect(node.address(CLIENTS)).await.unwrap();
        // Those beyond the bound may have been closed already.
        let _ = socket.write_all(unfinished.as_bytes()).await;
        crowd.push(socket);
    }
    closings(&mut crowd, 3 * CONNECTIONS).await;
    node.ask("GET /v1/stream/s").expect(200).await;
    node.new_client().build().unwrap().get(node.url(ADMIN, "/ready")).expect(200).await;
    drop(crowd);
    assert_unharmed(&node).await;
}

#[tokio::test]
async fn a_crowd_without_tokens_makes_way_for_a_newcomer_and_for_a_connection_opened_ahead_of_use()
{
    use_all_allowed_files();
    let node = Node::start(&format!("{AUTH} --memory {MEMORY_MIB}MiB")).await;
    let token = node.vault.token("--read * --write * --subject ann");
    node.ask("PUT /v1/stream/s 1").bearer_auth(&token).expect(201).await;
    let mut crowd = Vec::new();
    let mut pooled = TcpStream::connect(node.address(CLIENTS)).await.unwrap();
    for _ in 0..3 * CONNECTIONS {
        let mut socket = TcpStream::connect(node.address(CLIENTS)).await.unwrap();
        let _ = socket.write_all(b"GET /").await;
        crowd.push(socket);
    }
    let newcomer = node.new_client().build().unwrap();
    newcomer.get(node.url(CLIENTS, "/v1/stream/s")).bearer_auth(&token).expect(200).await;
    closings(&mut crowd, CONNECTIONS).await;
    let request = format!("HEAD /v1/stream/s HTTP/1.1\r\nauthorization: Bearer {token}\r\n\r\n");
    pooled.write_all(request.as_bytes()).await.unwrap();
    let mut start = [0; 12];
    pooled.read_exact(&mut start).await.unwrap();
    assert_eq!(&start, b"HTTP/1.1 200");
}

#[tokio::test]
async fn answers_to_a_flood_without_tokens_that_nobody_reads_lose_their_bodies() {
    let node = Node::start(&format!("{AUTH} --memory {MEMORY_MIB}MiB")).await;
    let deaf = http2(&node, 0).await;
    let mut unread = Vec::new();
    for _ in 0..1000 {
        let mut sender = deaf.clone().ready().await.unwrap();
        unread.push(sender.send_request(get("/v1/stream/s"), true).unwrap().0.await.unwrap());
    }
    assert!(unread.iter().all(|response| response.status() == 401));
    assert_eq!([0, 999].map(|at| unread[at].body().is_end_stream()), [false, true]);
}

#[tokio::test]
async fn tenants_that_fill_the_node_with_tails_keep_no_other_from_connecting_or_tailing() {
    let node = Node::start(&format!("{AUTH} --memory {MEMORY_MIB}MiB")).await;
    let token =
        |subject: &str| node.vault.token(&format!("--read * --write * --subject {subject}"));
    let victim = token("victim");
    node.ask("PUT /v1/stream/s 1").bearer_auth(&victim).expect(201).await;
    let mut tails = Vec::new();
    for attacker in ["a", "b", "c", "d", "e"].map(token) {
        for streams in [10_000, 4_000, 2_000, 1_000, 500, 250, 120, 60, 30, 15, 8, 4, 2, 1] {
            let follows = vec![r#"{"stream":"s","last":0}"#; streams].join(",");
            let tail = node.ask(&format!("POST /v1/tail [{follows}]")).bearer_auth(&attacker);
            tails.push(tail.send().await);
        }
    }
    for _ in 0..20 {
        let newcomer = node.new_client().build().unwrap();
        let tail = newcomer.get(node.url(CLIENTS, TAIL)).bearer_auth(&victim);
        tails.push(Ok(tail.expect(200).await));
    }
}

#[tokio::test]
async fn more_uploads_than_a_small_node_has_memory_for_all_wait_their_turn() {
    use_all_allowed_files();
    let node = small_node().await;
    // Each has a stream of its own, since a full WAL refuses an append that a later one to its stream has overtaken.
    let append = |stream| format!("POST /v1/stream/t{stream} \"{}\"", "x".repeat(64 << 10));
    let creates = Vec::from_iter((0..400).map(|it| format!("PUT /v1/stream/t{it} []")));
    for some in creates.chunks(20) {
        join_all(some.iter().map(|create| node.ask(create).expect(201))).await;
    }
    let appends = Vec::from_iter((0..400).map(append));
    join_all(appends.iter().map(|append| node.ask(append).expect(204))).await;
    assert_unharmed(&node).await;
}

#[tokio::test]
async fn as_many_uploads_to_one_stream_are_stored_unless_the_full_wal_has_let_a_later_one_pass() {
    use_all_allowed_files();
    let node = small_node().await;
    let append = format!("POST /v1/stream/t \"{}\"", "x".repeat(64 << 10));
    node.ask("PUT /v1/stream/t []").expect(201).await;
    let mut stored = 0;
    for response in join_all((0..400).map(|_| node.ask(&append).send())).await {
        let response = response.unwrap();
        let (status, text) = (response.status(), response.text().await.unwrap());
        stored += usize::from(status == 204);
        assert!(
            status == 204 || status == 429 && text.contains("write-ahead log"),
            "{status}: {text}"
        );
    }
    let head = node.ask("HEAD /v1/stream/t").expect(200).await;
    assert_eq!(
        head.headers()["stream-next-offset"].as_bytes()[..16],
        *format!("{stored:016}").as_bytes()
    );
    assert_unharmed(&node).await;
}

#[tokio::test]
async fn endless_headers_and_endless_bodies_are_cut_off() {
    let node = small_node().await;
    let filler = "1".repeat(0x10000);
    let chunk = format!("10000\r\n{filler}\r\n");
    let targets = [(CLIENTS, "/v1/stream/s"), (CLIENTS, "/v1/batch"), (ADMIN, "/resume/7")];
    let attack = async |(port, path): (u16, &str)| {
        let head = format!("POST {path} HTTP/1.1\r\ncontent-type: application/json\r\n");
        assert!(cuts_off(&node, port, &format!("{head}x: "), &filler).await);
        let head = format!("{head}transfer-encoding: chunked\r\n\r\n");
        assert!(cuts_off(&node, port, &head, &chunk).await);
    };
    join_all(targets.repeat(8).into_iter().map(attack)).await;
    assert_unharmed(&node).await;
}

#[tokio::test]
async fn a_compressed_body_is_neither_inflated_nor_stored() {
    let node = small_node().await;
    // A zstd frame whose blocks each repeat one byte 128 Ki times: 16 GiB in half a mebibyte.
    let blocks = [0x02, 0x00, 0x10, b' '].repeat(1 << 17);
    let bomb = [&[0x28, 0xb5, 0x2f, 0xfd, 0x00, 0x38], &blocks[..], &[0x01, 0, 0]].concat();
    for line in ["POST /v1/stream/s 0", "PUT /v1/stream/t 0", "POST /v1/batch 0", "POST /v1/tail 0"]
    {
        for coding in ["zstd", "gzip", "identity, zstd"] {
            node.ask(line).header("content-encoding", coding).body(bomb.clone()).expect(415).await;
        }
    }
    assert_unharmed(&node).await;
}

#[tokio::test]
async fn a_flood_of_resets_is_cut_off_and_leaves_nothing_behind() {
    let node = small_node().await;
    let frame = |kind: u8, flags: u8, stream: u32, payload: &[u8]| {
        let length = (payload.len() as u32).to_be_bytes();
        [&length[1..], &[kind, flags], &stream.to_be_bytes(), payload].concat()
    };
    // In HPACK: GET, http, and the path as a literal.
    let fields = [&[0x82, 0x86, 0x04, TAIL.len() as u8], TAIL.as_bytes()].concat();
    let mut flood = [b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n", &frame(4, 0, 0, &[])[..]].concat();
    for stream in (1..400_000).step_by(2) {
        flood.extend(frame(1, 0x05, stream, &fields));
        flood.extend(frame(3, 0, stream, &u32::from(Reason::CANCEL).to_be_bytes()));
    }
    let attack = async |_| {
        let mut socket = TcpStream::connect(node.address(CLIENTS)).await.unwrap();
        let (mut from, mut to) = socket.split();
        let mut sink = tokio::io::sink();
        let send = async { to.write_all(&flood).await.and(to.shutdown().await) };
        let (sent, _) = tokio::join!(send, tokio::io::copy(&mut from, &mut sink));
        assert!(sent.is_err(), "the node took every reset");
    };
    timeout(PATIENCE, join_all((0..8).map(attack))).await.unwrap();
    assert_unharmed(&node).await;
}

#[tokio::test]
async fn open_requests_are_bounded_however_few_connections_bring_them() {
    open_far_too_many_tails(65_535).await;
}

#[tokio::test]
async fn open_requests_are_bounded_when_none_of_their_events_can_be_sent() {
    open_far_too_many_tails(0).await;
}

async fn open_far_too_many_tails(stream_window: u32) {
    let node = small_node().await;
    let (mut senders, mut tails, mut refused) = (Vec::new(), Vec::new(), 0);
    for _ in 0..4 {
        let mut sender = http2(&node, stream_window).await.ready().await.unwrap();
        // One whose tails were all refused would be idle, and may be evicted after a second.
        tails.push(sender.send_request(get(TAIL), true).unwrap().0.await.unwrap());
        senders.push(sender);
    }
    for sender in senders.iter().cycle().take(100) {
        let ask = async |_| sender.clone().ready().await?.send_request(get(TAIL), true)?.0.await;
        for answer in join_all((0..1000).map(ask)).await {
            match answer.unwrap() {
                tail if tail.status() == 200 => tails.push(tail),
                refusal if refusal.status() == 429 => refused += 1,
                other => panic!("{other:?}"),
            }
        }
    }
    assert!(
        refused > 0 && tails.len() > CONNECTIONS + senders.len(),
        "{refused} refused, {} open",
        tails.len()
    );
    println!("{} open", tails.len());
    drop((tails, senders));
    assert_unharmed(&node).await;
}

#[tokio::test]
async fn no_spelling_of_a_name_leads_out_of_its_scope() {
    let node = Node::start(AUTH).await;
    let (owner, token) = (node.vault.token("--write *"), node.vault.token("--read u/1"));
    for name in ["u/1", "u/2", "u/12"] {
        node.ask(&format!("PUT /v1/stream/{name} 1")).bearer_auth(&owner).expect(201).await;
    }
    // By hand, since a client library would tidy these up.
    let status = async |port: u16, path: &str| {
        let mut socket = TcpStream::connect(node.address(port)).await.unwrap();
        let head = format!("GET {path} HTTP/1.1\r\nauthorization: Bearer {token}\r\n\r\n");
        socket.write_all(head.as_bytes()).await.unwrap();
        let mut start = [0; 12];
        socket.read_exact(&mut start).await.unwrap();
        str::from_utf8(&start[9..]).unwrap().parse::<u16>().unwrap()
    };
    for (name, expected) in [
        ("u/1", 200),
        ("u%2f%31", 200),
        ("u/12", 403),
        ("u/1%32", 403),
        ("U/1", 403),
        ("u/1;/2", 403),
        ("u/2?/u/1", 403),
        ("u/1%5c..%5c2", 403),
        ("u/1/../2", 400),
        ("u/1/%2e%2e/2", 400),
        ("u/1%2f..%2f2", 400),
        ("u/1/./", 400),
        ("u/1//2", 400),
        ("u/1%00/../2", 400),
        ("u/1/%c0%ae%c0%ae/2", 400),
        ("u/1/%252e%252e/2", 404),
    ] {
        assert_eq!(status(CLIENTS, &format!("/v1/stream/{name}")).await, expected, "{name}");
    }
    for path in ["/health/../stats", "/ready/%2e%2e/stats", "//health", "/stats?/health"] {
        assert_eq!(status(ADMIN, path).await, 403, "{path}");
    }
    let batch = r#"POST /v1/batch [{"read":{"stream":"u/1/../2"}}]"#;
    node.ask(batch).bearer_auth(&token).expect(400).await;
}

/// Connections that send `start`, and then nothing.
async fn crowd(node: &Node, port: u16, count: usize, start: &[u8]) -> Vec<TcpStream> {
    use_all_allowed_files();
    let mut crowd = Vec::new();
    for _ in 0..count {
        let mut socket = TcpStream::connect(node.address(port)).await.unwrap();
        let _ = socket.write_all(start).await;
        crowd.push(socket);
    }
    crowd
}

#[tokio::test]
async fn a_crowd_without_tokens_on_the_admin_port_fails_no_probe() {
    /// That of the liveness probe in `deploy/helm`.
    const PROBE_TIMEOUT: Duration = Duration::from_secs(5);
    let node = Node::start(AUTH).await;
    for start in ["", "GET /"] {
        let _crowd = crowd(&node, ADMIN, 3000, start.as_bytes()).await;
        let probe = node.new_client().timeout(PROBE_TIMEOUT).build().unwrap();
        probe.get(node.url(ADMIN, "/health")).expect(200).await;
    }
}

#[tokio::test]
async fn a_silent_crowd_on_the_peer_port_keeps_no_newcomer_waiting() {
    /// A handshake's timeout, for which each of the crowd could otherwise keep its place.
    const LONGEST_WAIT: Duration = Duration::from_secs(2);
    let node = Node::start(&format!("{AUTH} {TLS}")).await;
    let _crowd = crowd(&node, PEERS, 6000, b"").await;
    let mut newcomer = crowd(&node, PEERS, 1, b"this is not TLS").await.remove(0);
    assert!(timeout(LONGEST_WAIT, newcomer.read_u8()).await.is_ok());
}
