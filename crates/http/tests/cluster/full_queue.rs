//! Stock producers, which drop their records at a 429, with more appends in flight than the queue has memory for.

use std::time::Duration;

use freshet_admission::Tenant;
use freshet_core::stream::Op;
use freshet_http::MemoryPort;
use freshet_node::NodeConfig;
use freshet_rig::{Rig, create, name, read_all};
use futures::future::{join, join_all};
use hyper::client::conn::http2::handshake;
use hyper::{Request, StatusCode};
use hyper_util::rt::{TokioExecutor, TokioIo};
use serde_json::json;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::http::{ask, post, send_to};

const IN_FLIGHT: usize = 5;

/// The appends of each producer have consecutive numbers, and all go to one of ten streams.
fn append(number: usize, bytes: usize) -> Request<String> {
    let producer = number / IN_FLIGHT;
    let request = Request::post(format!("http://node/v1/stream/{}", name(producer % 10)))
        .header("content-type", "application/octet-stream")
        .header("producer-id", producer)
        .header("producer-epoch", "0")
        .header("producer-seq", number % IN_FLIGHT);
    request.body("x".repeat(bytes)).unwrap()
}

/// Has `send` give a small and slow node so many appends at once.
async fn assert_all_stored(count: usize, send: impl AsyncFnOnce(&MemoryPort) -> Vec<StatusCode>) {
    let mut rig = Rig::new();
    rig.config = NodeConfig { memory_bytes: 256 << 20, ..NodeConfig::default() };
    let node = &rig.start(1).await[0];
    join_all((0..10).map(async |stream| create(node, &name(stream)).await)).await;
    let (port, pool) = (MemoryPort::open(node.clone(), 2, 500), node.admission().requests.memory());
    let mut most_bytes = 0;
    let run_slowly = async {
        loop {
            most_bytes = most_bytes.max(pool.used());
            tokio::time::advance(Duration::from_millis(5)).await;
        }
    };
    let statuses = tokio::select! {
        biased;
        statuses = send(&port) => statuses,
        () = run_slowly => unreachable!(),
    };
    assert_eq!(statuses.iter().filter(|&&status| status != 200).count(), 0);
    assert!((pool.limit() * 3 / 4..pool.limit()).contains(&most_bytes), "it held {most_bytes}");
    assert_eq!(read_all(node, &name(0)).await.unwrap().len(), count / 10);
}

#[tokio::test(start_paused = true)]
async fn appends_beyond_the_queues_memory_wait_on_a_pool_of_http2_connections() {
    const COUNT: usize = 16_000;
    assert_all_stored(COUNT, async |port| {
        let mut senders = Vec::new();
        for _ in 0..7 {
            let (client, server) = tokio::io::duplex(1 << 20);
            drop(port.connect(server).await);
            let (sender, driver) =
                handshake(TokioExecutor::new(), TokioIo::new(client)).await.unwrap();
            tokio::spawn(driver);
            senders.push(sender);
        }
        let sent = (0..COUNT).map(|it| senders[it % 7].send_request(append(it, 2500)));
        join_all(sent).await.into_iter().map(|it| it.unwrap().status()).collect()
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn appends_beyond_the_queues_memory_wait_on_http1_connections() {
    const COUNT: usize = 1000;
    assert_all_stored(COUNT, async |port| {
        join_all((0..COUNT).map(async |it| send_to(port, append(it, 40_000)).await.status())).await
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn after_a_long_wait_only_what_could_create_or_delete_a_stream_is_refused() {
    for (wait_s, expected) in [(7, [200, 200, 204]), (9, [200, 503, 503])] {
        let rig = Rig::new();
        let node = &rig.start(1).await[0];
        join_all((0..3).map(async |stream| create(node, &name(stream)).await)).await;
        let (port, pool) =
            (MemoryPort::open(node.clone(), 1, u32::MAX), &node.admission().requests);
        let hoard = pool.charge(Tenant::DEFAULT, pool.memory().limit());
        let (client, server) = tokio::io::duplex(1 << 20);
        drop(port.connect(server).await);
        let (mut sender, driver) =
            handshake(TokioExecutor::new(), TokioIo::new(client)).await.unwrap();
        tokio::spawn(driver);
        let mut creating = append(IN_FLIGHT, 1);
        creating.headers_mut().insert("freshet-create", "true".parse().unwrap());
        let deletion = Request::delete(format!("http://node/v1/stream/{}", name(2)));
        let requests = [append(0, 1), creating, deletion.body(String::new()).unwrap()];
        let release = async {
            rig.host.sleep(Duration::from_secs(wait_s)).await;
            drop(hoard);
        };
        let (responses, ()) =
            join(join_all(requests.map(|it| sender.send_request(it))), release).await;
        assert_eq!(Vec::from_iter(responses.into_iter().map(|it| it.unwrap().status())), expected);
    }
}

/// Where a change waits.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Wait {
    InBacklog,
    InUnreadSocket,
    ToBeAccepted,
}

/// The changes are sent to a node that relays them, and their streams are replaced at the owner while they wait.
#[tokio::test(start_paused = true)]
async fn a_change_that_has_waited_reaches_its_own_stream_and_no_later_one() {
    for wait in [Wait::InBacklog, Wait::InUnreadSocket, Wait::ToBeAccepted] {
        let rig = Rig::new();
        let nodes = rig.start(2).await;
        let (front, other, admission) = (&nodes[0], &nodes[1], nodes[0].admission());
        let replace = async |stream| {
            other.call(name(stream), Op::Delete).await.unwrap();
            create(other, &name(stream)).await
        };
        join_all((0..10).map(async |stream| create(front, &name(stream)).await)).await;
        // A deletion before a change's arrival must not count against it.
        join_all((5..10).map(replace)).await;
        rig.host.sleep(Duration::from_secs(2)).await;

        let port = MemoryPort::open(front.clone(), 1, u32::MAX);
        let (requests, connections) = (&admission.requests, &admission.connections);
        let eighths = match wait {
            Wait::InBacklog => 0,
            Wait::InUnreadSocket => 6,
            Wait::ToBeAccepted => 8,
        };
        let hoards = [
            requests.charge(Tenant::DEFAULT, requests.memory().limit()),
            connections.charge(Tenant::DEFAULT, connections.memory().limit() / 8 * eighths),
        ];
        let (client, server) = tokio::io::duplex(1 << 20);
        let (sender, driver) = handshake(TokioExecutor::new(), TokioIo::new(client)).await.unwrap();
        tokio::spawn(driver);
        // The first begins the backlog. The even ones are producers' first appends, and the odd ones are plain.
        let send = async |stream: usize| {
            let mut request = append(stream * IN_FLIGHT, 1);
            for field in ["producer-id", "producer-epoch", "producer-seq"] {
                (stream % 2 == 1).then(|| request.headers_mut().remove(field));
            }
            rig.host.sleep(Duration::from_millis(50 * stream as u64)).await;
            sender.clone().send_request(request).await.unwrap().status().as_u16()
        };
        let meanwhile = async {
            rig.host.sleep(Duration::from_secs(2)).await;
            join_all((0..5).map(replace)).await;
            rig.host.sleep(Duration::from_secs(2)).await;
            drop(hoards);
        };
        let (statuses, ..) =
            tokio::join!(join_all((0..10).map(send)), port.connect(server), meanwhile);
        assert_eq!(statuses, [503, 503, 503, 503, 503, 204, 200, 204, 200, 204], "{wait:?}");
        for stream in 0..10 {
            let stored = read_all(other, &name(stream)).await.unwrap().len();
            assert_eq!(stored, usize::from(stream >= 5), "{wait:?}");
        }
    }
}

/// A request that is read just after a pause may have been sent at any time since its beginning.
#[tokio::test(start_paused = true)]
async fn an_append_that_may_have_waited_out_a_short_pause_reaches_no_later_stream() {
    let rig = Rig::new();
    let node = &rig.start(1).await[0];
    join_all((0..2).map(async |stream| create(node, &name(stream)).await)).await;
    let port = MemoryPort::open(node.clone(), 1, u32::MAX);
    rig.host.sleep(Duration::from_secs(1)).await;
    tokio::time::advance(Duration::from_secs(3)).await;
    node.call(name(0), Op::Delete).await.unwrap();
    create(node, &name(0)).await;
    let status = async |producer| send_to(&port, append(producer * IN_FLIGHT, 1)).await.status();
    let items = json!([0, 1].map(|it| json!({"append": {"stream": name(it), "base64": ["eA=="]}})));
    let (statuses, _) = join(join_all([0, 1].map(status)), post(node, "/v1/batch", items)).await;
    assert_eq!(statuses, [503, 200]);
    let others = [
        ("PATCH", ("freshet-meta", r#"{"a": 1}"#), [503, 204]),
        ("POST", ("freshet-claim", "true"), [503, 200]),
        ("PATCH", ("freshet-retention", "60"), [503, 503]),
    ];
    for (method, field, expected) in others {
        let status = async |it| ask(node, method, name(it).as_str(), &[field], "").await.status();
        assert_eq!(join_all([0, 1].map(status)).await, expected, "{field:?}");
    }
    for (stream, stored) in [(0, 0), (1, 2)] {
        assert_eq!(read_all(node, &name(stream)).await.unwrap().len(), stored);
    }
    rig.host.sleep(Duration::from_secs(3)).await;
    assert_eq!(status(0).await, 200);
}

#[tokio::test(start_paused = true)]
async fn a_slow_upload_is_not_refused_for_a_deletion_just_before_it() {
    let rig = Rig::new();
    let node = &rig.start(1).await[0];
    let port = MemoryPort::open(node.clone(), 1, u32::MAX);
    create(node, &name(0)).await;
    // The deletions fall at all distances from the node's notes of its progress.
    for _ in 0..10 {
        node.call(name(0), Op::Delete).await.unwrap();
        create(node, &name(0)).await;
        let (mut client, server) = tokio::io::duplex(4096);
        drop(port.connect(server).await);
        let fields = "host: node\r\ncontent-type: application/octet-stream\r\ncontent-length: 1";
        let head = format!("POST /v1/stream/{} HTTP/1.1\r\n{fields}\r\n\r\n", name(0));
        client.write_all(head.as_bytes()).await.unwrap();
        rig.host.sleep(Duration::from_secs(2)).await;
        client.write_all(b"x").await.unwrap();
        let mut status = [0; 12];
        client.read_exact(&mut status).await.unwrap();
        assert_eq!(str::from_utf8(&status), Ok("HTTP/1.1 204"));
    }
}
