//! What a late change may do, beyond the cases of [the model](crate::late_model).

use std::time::Duration;

use freshet_admission::Tenant;
use freshet_core::Timestamp;
use freshet_core::cluster::Plan;
use freshet_core::erasure_log::{self, ErasureMark, LoggedMarks};
use freshet_core::stream::{Answer, Op, Start};
use freshet_host::Network;
use freshet_http::MemoryPort;
use freshet_node::Node;
use freshet_rig::pauses::Pausable;
use freshet_rig::ttl_in_outages::join_as_earlier_release;
use freshet_rig::{Rig, create, name, name_at, owns, plan_shard, read_all};
use futures::future::{join, join_all};
use hyper::Request;
use hyper::client::conn::http2::handshake;
use hyper_util::rt::{TokioExecutor, TokioIo};
use serde_json::json;
use tokio::io::{AsyncReadExt, AsyncWriteExt, DuplexStream};

use crate::http::{ask, batch, get, json_of, post, send};

const SECOND: Duration = Duration::from_secs(1);

/// An owner, and a node that only relays.
async fn owner_and_relay() -> (Rig, Node, Node, Pausable) {
    let mut rig = Rig::new();
    let owner = rig.start(1).await.remove(0);
    rig.config.weight = 0;
    let (relay, machine) = Pausable::start(&mut rig).await;
    (rig, owner, relay, machine)
}

async fn connect(port: &MemoryPort) -> DuplexStream {
    let (client, server) = tokio::io::duplex(4096);
    drop(port.connect(server).await);
    client
}

async fn status(client: &mut DuplexStream) -> String {
    let mut line = [0; 12];
    client.read_exact(&mut line).await.unwrap();
    String::from_utf8_lossy(&line[9..]).into()
}

#[tokio::test(start_paused = true)]
async fn what_a_late_call_or_connection_has_done_itself_does_not_count_against_it() {
    let (rig, owner, relay, machine) = owner_and_relay().await;
    join_all((0..2).map(async |stream| create(&owner, &name(stream)).await)).await;
    let port = MemoryPort::open(relay.clone(), 1, u32::MAX);
    let (mut sender, driver) =
        handshake(TokioExecutor::new(), TokioIo::new(connect(&port).await)).await.unwrap();
    tokio::spawn(driver);
    rig.host.sleep(SECOND).await;

    let paused = machine.pause();
    let items = ["delete", "create", "close"].map(|kind| json!({kind: {"stream": name(0)}}));
    let call = Request::post("http://node/v1/batch").header("content-type", "application/json");
    let single = |method, header: (&str, &str)| {
        let uri = format!("http://node/v1/stream/{}", name(2));
        Request::builder().method(method).uri(uri).header(header.0, header.1).body(String::new())
    };
    let requests = [
        call.body(json!(items).to_string()),
        single("PUT", ("content-type", "text/plain")),
        single("POST", ("stream-closed", "true")),
    ];
    let sent = join_all(requests.map(|it| sender.send_request(it.unwrap())));
    let (responses, ()) = join(sent, async {
        rig.host.sleep(SECOND).await;
        drop(paused);
    })
    .await;
    let statuses = Vec::from_iter(responses.into_iter().map(|it| it.unwrap().status()));
    assert_eq!(statuses, [200, 201, 204]);
    for stream in [0, 2] {
        let found = owner.call(name(stream), Op::Inspect).await.unwrap();
        assert!(matches!(found, Answer::Found(info) if info.closed), "{stream}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_later_request_of_its_connection_counts_against_a_late_change() {
    let (rig, owner, relay, _) = owner_and_relay().await;
    create(&owner, &name(0)).await;
    let port = MemoryPort::open(relay.clone(), 1, u32::MAX);
    let (mut sender, driver) = h2::client::handshake(connect(&port).await).await.unwrap();
    tokio::spawn(driver);
    let request = |method| {
        let request =
            Request::builder().method(method).uri(format!("http://node/v1/stream/{}", name(0)));
        request.header("content-type", "application/octet-stream").body(()).unwrap()
    };
    let (append, mut body) = sender.send_request(request("POST"), false).unwrap();
    rig.host.sleep(SECOND).await;
    for method in ["DELETE", "PUT"] {
        let (response, _) = sender.send_request(request(method), true).unwrap();
        assert!(response.await.unwrap().status().is_success());
    }
    body.send_data("old".into(), true).unwrap();
    assert_eq!(append.await.unwrap().status(), 503);
    assert_eq!(read_all(&owner, &name(0)).await.unwrap(), [""; 0]);
}

/// The relay has not heard of the creation when the deletion arrives.
#[tokio::test(start_paused = true)]
async fn a_fresh_change_may_follow_a_creation_through_another_node_at_once() {
    let (rig, owner, relay, machine) = owner_and_relay().await;
    for stream in 0..20 {
        // Nor does a pause that is over count against it.
        let paused = machine.pause();
        rig.host.sleep(SECOND).await;
        drop(paused);
        rig.host.sleep(Duration::from_millis(1 + 37 * stream as u64)).await;
        create(&owner, &name(stream)).await;
        assert_eq!(ask(&relay, "DELETE", name(stream).as_str(), &[], "").await.status(), 204);
    }
}

/// Carries each connection to `owner`, with a delay in both directions that is longer than a commit.
async fn carry_with_delay(rig: &Rig, middle: impl Network) {
    loop {
        let (near, far) = (middle.accept().await.unwrap(), middle.connect("owner").await.unwrap());
        let ((from_relay, to_relay), (from_owner, to_owner)) =
            (tokio::io::split(near), tokio::io::split(far));
        for (mut from, mut to) in [(from_relay, to_owner), (from_owner, to_relay)] {
            let host = rig.host.clone();
            rig.host.detach(async move {
                let mut bytes = vec![0; 1 << 16];
                while let Ok(count @ 1..) = from.read(&mut bytes).await {
                    host.sleep(Duration::from_millis(40)).await;
                    let Ok(()) = to.write_all(&bytes[..count]).await else { return };
                }
            });
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_fresh_change_may_follow_a_creation_at_once_over_a_link_that_is_slower_than_a_commit() {
    let mut rig = Rig::new();
    let owner = rig.start(1).await.remove(0);
    let middle = rig.intercept(&owner, "owner");
    rig.config.weight = 0;
    let client = async {
        let relay = rig.try_start().await.unwrap();
        create(&relay, &name(0)).await;
        for stream in (1..20).map(name) {
            assert_eq!(ask(&owner, "PUT", stream.as_str(), &[], "").await.status(), 201);
            assert_eq!(ask(&relay, "DELETE", stream.as_str(), &[], "").await.status(), 204);
            rig.host.sleep(SECOND / 3).await;
        }
    };
    tokio::select! {
        biased;
        () = client => {}
        () = carry_with_delay(&rig, middle) => unreachable!(),
    }
}

/// The deletions fall at all distances from the relay's notes of the owner's progress.
#[tokio::test(start_paused = true)]
async fn a_slow_upload_is_not_refused_for_its_age_or_for_a_deletion_just_before_it() {
    let (rig, owner, relay, _) = owner_and_relay().await;
    create(&relay, &name(0)).await;
    for (node, seconds) in [(&owner, 10), (&relay, 1)] {
        let port = MemoryPort::open(node.clone(), 1, u32::MAX);
        for _ in 0..10 {
            owner.call(name(0), Op::Delete).await.unwrap();
            // A remote owner's clock is known only to within a tenth of the wait.
            rig.host.sleep(Duration::from_millis(if seconds == 1 { 120 } else { 1 })).await;
            let mut client = connect(&port).await;
            let fields = "host: node\r\ncontent-type: text/plain\r\ncontent-length: 1";
            let head = format!("PUT /v1/stream/{} HTTP/1.1\r\n{fields}\r\n\r\n", name(0));
            client.write_all(head.as_bytes()).await.unwrap();
            rig.host.sleep(SECOND * seconds).await;
            client.write_all(b"x").await.unwrap();
            assert_eq!(status(&mut client).await, "201");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_slow_append_is_not_refused_for_a_deletion_just_before_it() {
    let rig = Rig::new();
    let node = &rig.start(1).await[0];
    let port = MemoryPort::open(node.clone(), 1, u32::MAX);
    for _ in 0..10 {
        ask(node, "DELETE", "chat", &[], "").await;
        assert_eq!(ask(node, "PUT", "chat", &[], "").await.status(), 201);
        let append = begin(&port, "POST /v1/stream/chat", "", "1").await;
        rig.host.sleep(2 * SECOND).await;
        assert_eq!(append.await, "204");
    }
}

/// Its arrival is no condition of its client's, which a change needs to shorten the life of records.
#[tokio::test(start_paused = true)]
async fn a_late_change_of_a_retention_shortens_nothing_without_a_condition() {
    let (rig, owner, relay, machine) = owner_and_relay().await;
    join_all((0..2).map(async |stream| create(&owner, &name(stream)).await)).await;
    let port = MemoryPort::open(relay.clone(), 1, u32::MAX);
    let mut clients = join_all((0..2).map(|_| connect(&port))).await;
    rig.host.sleep(SECOND).await;

    let paused = machine.pause();
    for (stream, client) in clients.iter_mut().enumerate() {
        let fields = "host: node\r\nfreshet-retention: 60";
        let request = format!("PATCH /v1/stream/{} HTTP/1.1\r\n{fields}\r\n\r\n", name(stream));
        client.write_all(request.as_bytes()).await.unwrap();
    }
    rig.host.sleep(SECOND).await;
    owner.call(name(0), Op::Delete).await.unwrap();
    create(&owner, &name(0)).await;
    drop(paused);
    assert_eq!(join_all(clients.iter_mut().map(status)).await, ["503", "428"]);
}

/// The owner finds out only now that the stream has expired.
#[tokio::test(start_paused = true)]
async fn an_expiry_before_its_arrival_does_not_count_against_a_late_change() {
    let mut rig = Rig::new();
    rig.config.checkpoint_every = 3600 * SECOND;
    let node = &rig.start(1).await[0];
    assert_eq!(ask(node, "PUT", "brief", &[("stream-ttl", "1")], "").await.status(), 201);
    rig.host.sleep(3 * SECOND).await;
    let port = MemoryPort::open(node.clone(), 1, u32::MAX);
    let mut client = connect(&port).await;
    let fields = "host: node\r\ncontent-type: text/plain\r\ncontent-length: 1";
    client
        .write_all(format!("PUT /v1/stream/brief HTTP/1.1\r\n{fields}\r\n\r\n").as_bytes())
        .await
        .unwrap();
    rig.host.sleep(SECOND).await;
    client.write_all(b"x").await.unwrap();
    assert_eq!(status(&mut client).await, "201");
}

#[tokio::test(start_paused = true)]
async fn a_batch_that_waits_after_it_has_been_decoded_deletes_no_later_stream() {
    let (rig, owner, relay, _) = owner_and_relay().await;
    join_all((0..2).map(async |stream| create(&owner, &name(stream)).await)).await;
    rig.host.sleep(SECOND).await;
    let responses = &relay.admission().responses;
    let hoard = responses.charge(Tenant::DEFAULT, responses.memory().limit());
    let meanwhile = async {
        rig.host.sleep(SECOND).await;
        owner.call(name(0), Op::Delete).await.unwrap();
        create(&owner, &name(0)).await;
        drop(hoard);
    };
    let items = json!([0, 1].map(|it| json!({"delete": {"stream": name(it)}})));
    let (results, ()) = join(batch(&relay, items), meanwhile).await;
    assert_eq!(results[0]["error"]["code"], "unavailable");
    assert!(results[1].get("deleted").is_some(), "{results}");
    assert!(read_all(&owner, &name(0)).await.is_ok());
}

/// The first append overtakes its predecessors, and waits for them at the owner. They come from the next stream's producer.
#[tokio::test(start_paused = true)]
async fn an_append_that_waits_for_its_predecessor_reaches_no_later_stream() {
    let rig = Rig::new();
    let node = &rig.start(1).await[0];
    let append = async |counter, body| {
        let producer = [("producer-id", "p"), ("producer-epoch", "0"), ("producer-seq", counter)];
        let headers = [&producer[..], &[("freshet-create", "true")]].concat();
        ask(node, "POST", "chat", &headers, body).await.status()
    };
    assert_eq!(append("0", "0").await, 200);
    let next_stream = async {
        rig.host.sleep(SECOND).await;
        assert_eq!(ask(node, "DELETE", "chat", &[], "").await.status(), 204);
        [append("0", "10").await, append("1", "11").await, append("2", "12").await]
    };
    let (late, statuses) = join(append("2", "2"), next_stream).await;
    assert_eq!((late.as_u16(), statuses.map(|it| it.as_u16())), (503, [200; 3]));
    assert_eq!(json_of(get(node, "/v1/stream/chat").await).await, json!([10, 11, 12]));
}

/// Sends a request's head now, and its body when the result is awaited. That gives the status.
async fn begin(
    port: &MemoryPort,
    line: &str,
    fields: &str,
    body: &str,
) -> impl Future<Output = String> + use<> {
    let (mut client, body) = (connect(port).await, body.to_owned());
    let usual =
        format!("host: node\r\ncontent-type: application/json\r\ncontent-length: {}", body.len());
    client
        .write_all(format!("{line} HTTP/1.1\r\n{usual}\r\n{fields}\r\n").as_bytes())
        .await
        .unwrap();
    async move {
        client.write_all(body.as_bytes()).await.unwrap();
        status(&mut client).await
    }
}

const PRODUCER: &str = "producer-id: p\r\nproducer-epoch: 0\r\nproducer-seq:";

#[tokio::test(start_paused = true)]
async fn a_producers_late_trim_does_not_follow_its_first_append_into_a_later_stream() {
    let rig = Rig::new();
    let node = &rig.start(1).await[0];
    let port = MemoryPort::open(node.clone(), 1, u32::MAX);
    let line = "POST /v1/stream/chat";
    let first = begin(&port, line, &format!("{PRODUCER} 0\r\n"), "8").await;
    let trim = begin(&port, line, &format!("{PRODUCER} 1\r\nfreshet-trim: true\r\n"), "9").await;
    rig.host.sleep(SECOND).await;
    assert_eq!(ask(node, "PUT", "chat", &[], "[1, 2]").await.status(), 201);
    assert_eq!([first.await, trim.await], ["200", "503"]);
    assert_eq!(json_of(get(node, "/v1/stream/chat").await).await, json!([1, 2, 8]));
}

#[tokio::test(start_paused = true)]
async fn a_request_whose_head_comes_in_pieces_arrives_with_the_first() {
    let rig = Rig::new();
    let node = &rig.start(1).await[0];
    let port = MemoryPort::open(node.clone(), 1, u32::MAX);
    let literal = |name: &str, value: &str| {
        [&[0, name.len() as u8], name.as_bytes(), &[value.len() as u8], value.as_bytes()].concat()
    };
    let fields = [(":method", "DELETE"), (":scheme", "http"), (":path", "/v1/stream/chat")];
    let block = fields.map(|(name, value)| literal(name, value)).concat();
    let headers_frame = |id| [&[0, 0, block.len() as u8, 1, 5, 0, 0, 0, id], &block[..]].concat();
    let preface = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\0\0\0\x04\0\0\0\0\0";
    let text = b"DELETE /v1/stream/chat HTTP/1.1\r\nhost: node\r\n\r\n".to_vec();
    let protocols =
        [(&[][..], text.clone(), text), (&preface[..], headers_frame(1), headers_frame(3))];
    for (opening, broken, whole) in protocols {
        assert_eq!(ask(node, "PUT", "chat", &[], "").await.status(), 201);
        let mut client = connect(&port).await;
        client.write_all(opening).await.unwrap();
        rig.host.sleep(SECOND).await;
        client.write_all(&broken[..12]).await.unwrap();
        rig.host.sleep(SECOND).await;
        assert_eq!(ask(node, "DELETE", "chat", &[], "").await.status(), 204);
        assert_eq!(ask(node, "PUT", "chat", &[], "[1, 2]").await.status(), 201);
        // The pieces between the first and the last do not date it either.
        for piece in [&broken[12..20], &broken[20..]] {
            rig.host.sleep(SECOND).await;
            client.write_all(piece).await.unwrap();
        }
        rig.host.sleep(SECOND).await;
        assert_eq!(ask(node, "GET", "chat", &[], "").await.status(), 200);

        // The connection's next request has a date of its own.
        client.write_all(&whole).await.unwrap();
        rig.host.sleep(SECOND).await;
        assert_eq!(ask(node, "GET", "chat", &[], "").await.status(), 404);
    }
}

#[tokio::test(start_paused = true)]
async fn a_pipelined_change_arrives_when_it_is_sent_and_not_when_its_turn_comes() {
    let rig = Rig::new();
    let node = &rig.start(1).await[0];
    let port = MemoryPort::open(node.clone(), 1, u32::MAX);
    for stream in ["quiet", "chat", "other"] {
        assert_eq!(ask(node, "PUT", stream, &[], "").await.status(), 201);
    }
    rig.host.sleep(SECOND).await;
    let mut client = connect(&port).await;
    let requests = [
        "GET /v1/stream/quiet?offset=now&live=long-poll HTTP/1.1\r\nhost: node\r\n\r\n",
        "DELETE /v1/stream/other HTTP/1.1\r\nhost: node\r\n\r\n",
        "DELETE /v1/stream/chat HTTP/1.1\r\nhost: node\r\n\r\n",
    ];
    client.write_all(requests.concat().as_bytes()).await.unwrap();
    rig.host.sleep(SECOND).await;
    assert_eq!(ask(node, "DELETE", "chat", &[], "").await.status(), 204);
    assert_eq!(ask(node, "PUT", "chat", &[], "[1, 2]").await.status(), 201);
    // The time at which the connection last received anything does not date them either.
    let last = "HEAD /v1/stream/chat HTTP/1.1\r\nhost: node\r\nconnection: close\r\n\r\n";
    client.write_all(last.as_bytes()).await.unwrap();
    assert_eq!(ask(node, "POST", "quiet", &[], "1").await.status(), 204);
    let mut responses = String::new();
    client.read_to_string(&mut responses).await.unwrap();
    let statuses = responses.split("HTTP/1.1 ").skip(1).map(|it| &it[..3]);
    assert_eq!(Vec::from_iter(statuses), ["200", "204", "503", "200"]);
    assert_eq!(json_of(get(node, "/v1/stream/chat").await).await, json!([1, 2]));
}

/// Among several nodes a stream outlives its TTL by some seconds.
#[tokio::test(start_paused = true)]
async fn an_append_that_arrives_in_a_streams_last_seconds_stays_out_of_the_next() {
    let (rig, owner, _relay, _) = owner_and_relay().await;
    let port = MemoryPort::open(owner.clone(), 1, u32::MAX);
    assert_eq!(ask(&owner, "PUT", "brief", &[("stream-ttl", "1")], "").await.status(), 201);
    rig.host.sleep(2 * SECOND).await;
    let append = begin(&port, "POST /v1/stream/brief", "", "9").await;
    rig.host.sleep(SECOND / 10).await;
    let status = async || ask(&owner, "HEAD", "brief", &[], "").await.status();
    assert_eq!(status().await, 200);
    rig.until("the expiry", async || status().await == 404).await;
    assert_eq!(ask(&owner, "PUT", "brief", &[], "[1]").await.status(), 201);
    assert_eq!(append.await, "503");
}

#[tokio::test(start_paused = true)]
async fn an_append_that_arrives_in_a_streams_last_moment_stays_out_of_the_next() {
    let (rig, owner, _relay, _) = owner_and_relay().await;
    let port = MemoryPort::open(owner.clone(), 1, u32::MAX);
    assert_eq!(ask(&owner, "PUT", "brief", &[("stream-ttl", "1")], "").await.status(), 201);
    let mut last_in_time = None;
    for _ in 0..200 {
        let append = begin(&port, "POST /v1/stream/brief", "", "9").await;
        rig.host.sleep(SECOND / 25).await;
        if ask(&owner, "HEAD", "brief", &[], "").await.status() == 404 {
            break;
        }
        last_in_time = Some(append);
    }
    assert_eq!(ask(&owner, "PUT", "brief", &[], "[1]").await.status(), 201);
    assert_eq!(last_in_time.unwrap().await, "503");
}

/// The move would take a few milliseconds, and the new owner has not seen what has happened to the name.
#[tokio::test(start_paused = true)]
async fn a_quick_move_hides_no_later_stream_from_a_fresh_change() {
    let rig = Rig::new();
    let nodes = rig.start(2).await;
    let stream = name_at(&nodes[0]);
    let port = MemoryPort::open(nodes[1].clone(), 1, u32::MAX);
    assert_eq!(ask(&nodes[0], "PUT", stream.as_str(), &[], "").await.status(), 201);
    rig.host.sleep(SECOND).await;
    // The stream is replaced at each distance from the moment at which its shard closes.
    for (round, lead_ms) in (0..250).step_by(10).enumerate() {
        let (from, to) = (&nodes[round % 2], &nodes[1 - round % 2]);
        let moving = async {
            plan_shard(from, &stream, Plan::Move(to.epoch().unwrap())).await;
            while !owns(to, &stream) {
                rig.host.sleep(SECOND / 200).await;
            }
        };
        let replacing = async {
            rig.host.sleep(Duration::from_millis(lead_ms)).await;
            let append = begin(&port, &format!("POST /v1/stream/{stream}"), "", "1").await;
            rig.host.sleep(SECOND / 100).await;
            for method in ["DELETE", "PUT"] {
                assert!(ask(from, method, stream.as_str(), &[], "").await.status().is_success());
            }
            (append,)
        };
        let ((), (append,)) = join(moving, replacing).await;
        assert_eq!(append.await, "503", "{lead_ms}");
        rig.host.sleep(2 * SECOND).await;
    }
}

/// Whether a later stream outlives a deletion that has lain in a paused node for so long, and whose client has given up.
async fn outlives_a_deletion_held_for(pause: Duration) -> bool {
    let (rig, owner, relay, machine) = owner_and_relay().await;
    create(&relay, &name(0)).await;
    let port = MemoryPort::open(relay.clone(), 1, u32::MAX);
    let mut client = connect(&port).await;
    rig.host.sleep(SECOND).await;

    let paused = machine.pause();
    let request = format!("DELETE /v1/stream/{} HTTP/1.1\r\nhost: node\r\n\r\n", name(0));
    client.write_all(request.as_bytes()).await.unwrap();
    rig.host.sleep(pause).await;
    owner.call(name(0), Op::Delete).await.unwrap();
    create(&owner, &name(0)).await;
    drop(paused);
    status(&mut client).await;
    read_all(&owner, &name(0)).await.is_ok()
}

#[tokio::test(start_paused = true)]
async fn a_deletion_that_is_held_for_a_moment_spares_a_later_stream() {
    assert!(outlives_a_deletion_held_for(SECOND).await);
    assert!(outlives_a_deletion_held_for(SECOND / 20).await, "the later stream is gone");
}

/// The body comes so soon that the change is decided within a quarter of a second.
#[tokio::test(start_paused = true)]
async fn no_kind_of_change_is_too_fresh_to_be_checked() {
    let (rig, owner, relay, _) = owner_and_relay().await;
    create(&relay, &name(0)).await;
    let port = MemoryPort::open(relay.clone(), 1, u32::MAX);
    let (erase, delete, create) =
        ("POST /v1/erase?prefix=chat", "DELETE /v1/stream/chat", "PUT /v1/stream/chat");
    let cases: [(&[&str], &str, &[&str]); 5] = [
        (&[create], "", &[delete, create]),
        (&[], "freshet-trim: true\r\n", &[create]),
        (&[create], "freshet-create: true\r\n", &[delete]),
        (&[], "freshet-create: true\r\n", &["POST /v1/erase?stream=chat"]),
        (&[], "freshet-create: true\r\n", &[erase]),
    ];
    let run = async |lines: &[&str]| {
        for (method, target) in lines.iter().filter_map(|line| line.split_once(' ')) {
            let request = Request::builder().method(method).uri(target);
            let request = request.header("content-type", "application/json");
            let response = send(&owner, request.body(String::new()).unwrap()).await;
            assert!(response.status().is_success(), "{method} {target}");
        }
    };
    for (before, fields, meanwhile) in cases {
        ask(&owner, "DELETE", "chat", &[], "").await;
        run(before).await;
        rig.host.sleep(SECOND).await;
        let (sent, append) =
            (rig.host.now(), begin(&port, "POST /v1/stream/chat", fields, "1").await);
        rig.host.sleep(SECOND / 100).await;
        run(meanwhile).await;
        assert!(rig.host.now() - sent < SECOND / 5, "{meanwhile:?} has taken too long");
        assert_eq!(append.await, "503", "{fields} {meanwhile:?}");
    }
}

/// The first creates the stream only after the second has arrived.
#[tokio::test(start_paused = true)]
async fn a_fresh_change_is_not_refused_for_a_request_that_arrived_before_it() {
    let (rig, owner, relay, _) = owner_and_relay().await;
    create(&relay, &name(0)).await;
    let ports = [&owner, &relay].map(|node| MemoryPort::open(node.clone(), 1, u32::MAX));
    let fields = "freshet-create: true\r\nfreshet-trim: true\r\n";
    let first = begin(&ports[0], "POST /v1/stream/chat", fields, "1").await;
    rig.host.sleep(SECOND / 100).await;
    let second = begin(&ports[1], "POST /v1/stream/chat", fields, "2").await;
    rig.host.sleep(SECOND / 100).await;
    for status in [first.await, second.await] {
        assert!(status.starts_with('2'), "{status}");
    }
}

/// The stream is replaced before the append is submitted, and the append turns late only at the owner.
#[tokio::test(start_paused = true)]
async fn what_happens_just_after_its_arrival_counts_against_a_change_that_turns_late() {
    let rig = Rig::new();
    let node = &rig.start(1).await[0];
    let port = MemoryPort::open(node.clone(), 1, u32::MAX);
    assert_eq!(ask(node, "PUT", "chat", &[], "").await.status(), 201);
    rig.host.sleep(SECOND).await;
    let late = begin(&port, "POST /v1/stream/chat", &format!("{PRODUCER} 1\r\n"), "9").await;
    rig.host.sleep(SECOND / 50).await;
    for method in ["DELETE", "PUT"] {
        assert!(ask(node, method, "chat", &[], "").await.status().is_success());
    }
    let predecessor = async {
        rig.host.sleep(SECOND).await;
        begin(&port, "POST /v1/stream/chat", &format!("{PRODUCER} 0\r\n"), "1").await.await
    };
    assert_eq!(<[_; 2]>::from(join(late, predecessor).await), ["503", "200"]);
}

#[tokio::test(start_paused = true)]
async fn a_late_request_brings_no_deleted_subscription_back() {
    let rig = Rig::new();
    let node = &rig.start(1).await[0];
    assert_eq!(ask(node, "PUT", "wakes", &[], "").await.status(), 201);
    let port = MemoryPort::open(node.clone(), 1, u32::MAX);
    let path = "__ds/subscriptions/s";
    let body = r#"{"type": "pull-wake", "wake_stream": "wakes", "pattern": "a/*"}"#;
    let late = begin(&port, &format!("PUT /v1/stream/{path}"), "", body).await;
    rig.host.sleep(SECOND).await;
    assert_eq!(ask(node, "PUT", path, &[], body).await.status(), 201);
    assert_eq!(ask(node, "DELETE", path, &[], "").await.status(), 204);
    assert_eq!(late.await, "503");
    assert_eq!(ask(node, "GET", path, &[], "").await.status(), 404);
}

/// That step deletes nothing, but restores would take the stream for erased.
#[tokio::test(start_paused = true)]
async fn the_late_first_step_of_a_planned_erasure_logs_no_scope_with_a_later_stream() {
    let rig = Rig::new();
    let node = &rig.start(1).await[0];
    let port = MemoryPort::open(node.clone(), 1, u32::MAX);
    let mut steps = Vec::new();
    for scope in ["prefix=streams/", "stream=streams/0", "prefix=unused/"] {
        let plan = json_of(get(node, &format!("/v1/erase?{scope}")).await).await;
        let planned = plan["planned"].as_str().unwrap().bytes().map(|it| format!("%{it:02x}"));
        let line = format!("POST /v1/erase?planned={}", String::from_iter(planned));
        steps.push(begin(&port, &line, "", "[]").await);
    }
    rig.host.sleep(SECOND).await;
    create(node, &name(0)).await;
    assert_eq!(join_all(steps).await, ["503", "503", "200"]);
}

/// The owner stores the creation and dies, so the new owner has not seen whose it was.
#[tokio::test(start_paused = true)]
async fn a_batch_closes_the_stream_that_it_has_created_through_a_failover() {
    let mut rig = Rig::new();
    let (owner, faults) = rig.start_faulty().await;
    rig.config.weight = 0;
    let relay = rig.start(1).await.remove(0);
    create(&relay, &name(1)).await;
    let unheard = faults.hold_answers("put log/");
    let items = json!(["create", "close"].map(|kind| json!({kind: {"stream": name(0)}})));
    let failover = async {
        unheard.caught(1).await;
        drop(owner);
        rig.host.sleep(SECOND).await;
        rig.config.weight = 1;
        rig.start(1).await
    };
    let (results, _new_owner) = join(batch(&relay, items), failover).await;
    assert!(results.as_array().unwrap().iter().all(|it| it.get("error").is_none()), "{results}");
}

/// The owner freezes before an idle link has told the relay of the creation. Its heartbeat has.
#[tokio::test(start_paused = true)]
async fn a_creation_just_before_its_owner_froze_does_not_count_against_a_later_change() {
    let mut rig = Rig::new();
    let (owner, machine) = Pausable::start(&mut rig).await;
    rig.config.weight = 0;
    let relay = rig.start(1).await.remove(0);
    create(&relay, &name(1)).await;
    rig.host.sleep(SECOND + SECOND / 20).await;
    create(&owner, &name(0)).await;
    let _paused = machine.pause();
    rig.host.sleep(SECOND * 3 / 4).await;
    rig.config.weight = 1;
    let close = ask(&relay, "POST", "streams/0", &[("stream-closed", "true")], "");
    let (response, _new_owner) = join(close, rig.start(1)).await;
    assert_eq!(response.status(), 204);
}

/// The erasure is on time when it begins, and then waits for the database.
#[tokio::test(start_paused = true)]
async fn an_erasure_that_turns_late_spares_a_later_stream_and_reports_no_success() {
    let mut rig = Rig::new();
    let owner = rig.start(1).await.remove(0);
    rig.config.weight = 0;
    let (relay, faults) = rig.start_faulty().await;
    create(&relay, &name(0)).await;
    faults.delay_database(SECOND * 3 / 2);
    let meanwhile = async {
        rig.host.sleep(SECOND).await;
        create(&owner, &name(1)).await;
    };
    let erasure = Request::post("/v1/erase?prefix=streams/").body(String::new()).unwrap();
    let (response, ()) = join(send(&relay, erasure), meanwhile).await;
    assert_eq!(response.status(), 503);
    assert_eq!(response.headers()["freshet-outcome"], "unknown");
    assert!(read_all(&owner, &name(1)).await.is_ok());
}

/// Whether a stream outlives an erasure of its prefix that arrived 0.3 s before it, and waits for the database.
async fn outlives_an_erasure_delayed_by(delay: Duration) -> bool {
    let mut rig = Rig::new();
    let owner = rig.start(1).await.remove(0);
    rig.config.weight = 0;
    let (relay, faults) = rig.start_faulty().await;
    create(&relay, &name(0)).await;
    faults.delay_database(delay);
    let meanwhile = async {
        rig.host.sleep(SECOND * 3 / 10).await;
        create(&owner, &name(1)).await;
    };
    let erasure = Request::post("/v1/erase?prefix=streams/").body(String::new()).unwrap();
    join(send(&relay, erasure), meanwhile).await;
    read_all(&owner, &name(1)).await.is_ok()
}

#[tokio::test(start_paused = true)]
async fn an_erasure_of_a_prefix_that_is_held_for_a_second_spares_a_later_stream() {
    assert!(outlives_an_erasure_delayed_by(SECOND * 3 / 2).await);
    assert!(outlives_an_erasure_delayed_by(SECOND / 2).await, "the later stream is gone");
}

#[tokio::test(start_paused = true)]
async fn an_erasure_of_a_prefix_succeeds_while_streams_keep_being_created_and_covers_none_of_those()
{
    let mut rig = Rig::new();
    let owner = rig.start(1).await.remove(0);
    rig.config.weight = 0;
    let (relay, faults) = rig.start_faulty().await;
    create(&relay, &name(0)).await;
    faults.delay_writes(SECOND / 10);
    faults.delay_database(SECOND / 10);
    let create_later = async |stream| {
        rig.host.sleep(SECOND / 200 * stream as u32).await;
        assert_eq!(ask(&owner, "PUT", name(stream).as_str(), &[], "").await.status(), 201);
    };
    let erasure = Request::post("/v1/erase?prefix=streams/").body(String::new()).unwrap();
    let (response, _) = join(send(&relay, erasure), join_all((1..200).map(create_later))).await;
    assert_eq!(json_of(response).await["deleted"], 1);

    let log = owner.call(erasure_log::name(), Op::read(Start::Oldest)).await.unwrap();
    let mut marks = LoggedMarks::default();
    for span in &log.chunk().unwrap().spans {
        for record in span.bodies.iter() {
            marks.add(&Vec::from_iter(ErasureMark::in_record(record)), span.timestamp);
        }
    }
    let is_covered = |stream, id, changed| marks.cover(owner.seed(), &name(stream), id, changed);
    assert!(is_covered(0, <_>::default(), Timestamp(0)));
    for stream in 1..200 {
        let found = owner.call(name(stream), Op::Inspect).await;
        let Ok(Answer::Found(info)) = found else { panic!("{stream}: {found:?}") };
        let created = info.activity.as_ref().unwrap().changed;
        assert!(!is_covered(stream, info.id, created), "a restore would leave out {stream}");
    }
}

#[tokio::test(start_paused = true)]
async fn an_erasure_of_a_prefix_does_not_pass_over_a_creation_that_lay_in_a_paused_node_before_it()
{
    let mut rig = Rig::new();
    let (owner, faults) = rig.start_faulty().await;
    rig.config.weight = 0;
    let (relay, machine) = Pausable::start(&mut rig).await;
    create(&relay, &name(1)).await;
    let port = MemoryPort::open(relay.clone(), 1, u32::MAX);
    let mut client = connect(&port).await;
    rig.host.sleep(SECOND).await;
    faults.delay_database(SECOND / 10);

    let paused = machine.pause();
    let request = format!("PUT /v1/stream/{} HTTP/1.1\r\nhost: node\r\n\r\n", name(0));
    client.write_all(request.as_bytes()).await.unwrap();
    rig.host.sleep(SECOND / 2).await;
    let meanwhile = async {
        rig.host.sleep(SECOND / 50).await;
        drop(paused);
        status(&mut client).await
    };
    let erasure = Request::post("/v1/erase?prefix=streams/").body(String::new()).unwrap();
    let (response, created) = join(send(&owner, erasure), meanwhile).await;
    assert_eq!((response.status().as_u16(), &*created), (503, "201"));
}

/// That creation may have been sent before the erasure, so the erasure must not succeed without it.
#[tokio::test(start_paused = true)]
async fn an_erasure_of_a_prefix_neither_takes_nor_passes_over_a_later_stream_with_a_condition() {
    let mut rig = Rig::new();
    let owner = rig.start(1).await.remove(0);
    rig.config.weight = 0;
    let (relay, faults) = rig.start_faulty().await;
    let looked_up = batch(&owner, json!([{"look_up": {"stream": name(0), "create": true}}])).await;
    let known = looked_up[0]["looked_up"]["last_deletion"].as_str().unwrap();
    faults.delay_database(SECOND / 5);
    let meanwhile = async {
        rig.host.sleep(SECOND / 20).await;
        let condition = [("freshet-last-deletion", known)];
        ask(&owner, "PUT", name(0).as_str(), &condition, "").await.status().as_u16()
    };
    let erasure = Request::post("/v1/erase?prefix=streams/").body(String::new()).unwrap();
    let (response, created) = join(send(&relay, erasure), meanwhile).await;
    assert_eq!((response.status().as_u16(), created), (503, 201));
    assert!(read_all(&owner, &name(0)).await.is_ok());
}

/// The owner stores the deletion and dies. The create is too far behind in the batch to have been sent by then.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "bug 784")]
async fn a_batch_creates_the_stream_that_it_has_deleted_through_a_failover() {
    let mut rig = Rig::new();
    let (owner, faults) = rig.start_faulty().await;
    rig.config.weight = 0;
    let relay = rig.start(1).await.remove(0);
    join_all((0..2).map(async |stream| create(&relay, &name(stream)).await)).await;
    rig.host.sleep(SECOND).await;
    let unheard = faults.hold_answers("put log/");
    let mut items = vec![json!({"delete": {"stream": name(0)}})];
    items.resize(5000, json!({"inspect": {"stream": name(1)}}));
    items.push(json!({"create": {"stream": name(0)}}));
    let failover = async {
        unheard.caught(1).await;
        drop(owner);
        rig.host.sleep(SECOND).await;
        rig.config.weight = 1;
        rig.start(1).await
    };
    let (results, _new_owner) = join(batch(&relay, json!(items)), failover).await;
    let code = &results[5000]["error"]["code"];
    assert_ne!(code, "unavailable", "bug 784: the create is refused");
    assert!(code.is_null() && read_all(&relay, &name(0)).await.is_ok(), "{code}");
}

/// Such a cluster does not store when a stream began, so it refuses the deletion for its age.
#[tokio::test(start_paused = true)]
async fn a_late_change_reaches_no_later_stream_before_an_upgrade_is_finalised() {
    let mut rig = Rig::new();
    rig.seal(join_as_earlier_release(&rig).await).await;
    let owner = rig.start(1).await.remove(0);
    rig.config.weight = 0;
    let (relay, machine) = Pausable::start(&mut rig).await;
    join_all((0..2).map(async |stream| create(&owner, &name(stream)).await)).await;
    let port = MemoryPort::open(relay.clone(), 1, u32::MAX);
    let mut clients = join_all((0..3).map(|_| connect(&port))).await;
    rig.host.sleep(SECOND).await;

    let paused = machine.pause();
    let append = "content-type: application/octet-stream\r\ncontent-length: 1\r\n\r\nx";
    let requests = [("POST", append), ("POST", append), ("DELETE", "\r\n")];
    for (stream, (client, (method, rest))) in clients.iter_mut().zip(requests).enumerate() {
        let request =
            format!("{method} /v1/stream/{} HTTP/1.1\r\nhost: node\r\n{rest}", name(stream));
        client.write_all(request.as_bytes()).await.unwrap();
    }
    rig.host.sleep(SECOND).await;
    owner.call(name(1), Op::Delete).await.unwrap();
    join_all((1..3).map(async |stream| create(&owner, &name(stream)).await)).await;
    rig.host.sleep(SECOND).await;
    drop(paused);
    assert_eq!(join_all(clients.iter_mut().map(status)).await, ["204", "503", "503"]);
    for stream in 1..3 {
        assert_eq!(read_all(&owner, &name(stream)).await.unwrap(), [""; 0]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_deletion_and_a_trim_take_the_last_deletion() {
    let rig = Rig::new();
    let node = &rig.start(1).await[0];
    assert_eq!(ask(node, "PUT", "chat", &[], "[1, 2]").await.status(), 201);
    let looked_up = batch(node, json!([{"look_up": {"stream": "chat"}}])).await;
    let known =
        [("freshet-last-deletion", looked_up[0]["looked_up"]["last_deletion"].as_str().unwrap())];
    for expected in [204, 412] {
        for target in ["chat?before=0000000000000001_0000000000000000", "chat"] {
            assert_eq!(
                ask(node, "DELETE", target, &known, "").await.status(),
                expected,
                "{target}"
            );
        }
        post(
            node,
            "/v1/batch",
            json!([{"append": {"stream": "chat", "create": true, "records": [3, 4]}}]),
        )
        .await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_change_that_would_ignore_its_key_is_refused() {
    let rig = Rig::new();
    let node = &rig.start(1).await[0];
    create(node, &name(0)).await;
    let key = ("idempotency-key", "once");
    for (method, headers) in
        [("PUT", &[key][..]), ("DELETE", &[key]), ("PATCH", &[key, ("freshet-meta", "{}")])]
    {
        assert_eq!(
            ask(node, method, name(0).as_str(), headers, "").await.status(),
            400,
            "{method}"
        );
    }
}
