//! Floods of requests, which must be charged for what they hold, and must leave room for other requests.

use std::num::NonZeroU64;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use freshet_admission::Tenant;
use freshet_core::StreamName;
use freshet_http::MemoryPort;
use freshet_node::Node;
use freshet_request::handler::CountedConnection;
use freshet_request::tenancy::{
    DEFAULT_SUBJECT, SettingsChange, SubjectLimits, Tenants, change_settings, keep_accounts,
};
use freshet_rig::{Rig, create, name, name_at};
use futures::FutureExt;
use futures::future::join_all;
use hyper::Request;
use hyper::client::conn::http2::{SendRequest, handshake};
use hyper_util::rt::{TokioExecutor, TokioIo};
use serde_json::json;
use tokio::io::DuplexStream;
use tokio::time::{Instant, sleep};
use tokio_util::sync::CancellationToken;

use crate::http::send_to;

const SECOND: Duration = Duration::from_secs(1);

/// What all of the node's pools for clients have been charged.
pub fn charged_bytes(node: &Node) -> usize {
    let pools = node.admission();
    let pools = [&pools.connections, &pools.uploads, &pools.requests, &pools.responses];
    pools.iter().map(|pool| pool.memory().used()).sum()
}

fn small_rig() -> Rig {
    let mut rig = Rig::new();
    rig.config.set_process_memory(256 << 20);
    rig
}

fn open_port(node: &Node) -> MemoryPort {
    MemoryPort::open(node.clone(), 1, u32::MAX)
}

async fn connect(port: &MemoryPort) -> DuplexStream {
    let (client, server) = tokio::io::duplex(1 << 20);
    drop(port.connect(server).await);
    client
}

async fn connect_http2(port: &MemoryPort) -> SendRequest<String> {
    let socket = TokioIo::new(connect(port).await);
    let (sender, driver) = handshake(TokioExecutor::new(), socket).await.unwrap();
    tokio::spawn(driver);
    sender
}

fn append(stream: &StreamName, bytes: usize) -> Request<String> {
    let request = Request::post(format!("http://node/v1/stream/{stream}"));
    request.header("content-type", "application/octet-stream").body("x".repeat(bytes)).unwrap()
}

/// Whether a node has been charged for the hosts' names of the creates that it keeps open while their bodies do not come.
/// It needs each name for the answer's `Location`.
async fn charges_for_waiting_heads(host_bytes: usize) -> bool {
    let rig = small_rig();
    let node = &rig.start(1).await[0];
    let port = open_port(node);
    let (mut sender, driver) = h2::client::handshake(connect(&port).await).await.unwrap();
    tokio::spawn(driver);
    let mut creates = Vec::<(_, h2::SendStream<Bytes>)>::new();
    for number in 0..300 {
        let url = format!("http://{}/v1/stream/{}", "h".repeat(host_bytes), name(number));
        let head = Request::put(url).header("content-length", 1).body(()).unwrap();
        sender = sender.ready().await.unwrap();
        creates.push(sender.send_request(head, false).unwrap());
    }
    sleep(SECOND).await;
    creates.retain_mut(|(response, _)| response.now_or_never().is_none());
    charged_bytes(node) >= creates.len() * host_bytes
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "bug 673")]
async fn creates_that_wait_for_their_bodies_are_charged_for_their_heads() {
    assert!(charges_for_waiting_heads(20).await);
    assert!(charges_for_waiting_heads(12_000).await, "bug 673");
}

/// How full the pool for requests is, in percent, while so many batch calls wait for room for their results.
async fn percent_held_by_waiting_batches(calls: usize) -> usize {
    let mut rig = Rig::new();
    rig.config.memory_bytes = 64 << 20;
    let node = &rig.start(1).await[0];
    let (port, pools) = (open_port(node), node.admission());
    let _replays = pools.responses.charge(Tenant::DEFAULT, pools.responses.memory().limit());
    let items = json!(vec![json!({"append": {"stream": "a", "records": [1]}}); 10_000]).to_string();
    let call = |_| {
        let request = Request::post("/v1/batch").header("content-type", "application/json");
        send_to(&port, request.body(items.clone()).unwrap())
    };
    let pool = pools.requests.memory();
    tokio::select! {
        biased;
        _ = join_all((0..calls).map(call)) => panic!("no call has waited"),
        () = sleep(2 * SECOND) => {}
    }
    100 * pool.used() / pool.limit()
}

/// A pool that is over its limit admits no tenant.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "bug 675")]
async fn one_tenants_waiting_batches_do_not_overdraw_the_pool_for_requests() {
    assert!(percent_held_by_waiting_batches(2).await < 100);
    let percent = percent_held_by_waiting_batches(20).await;
    assert!(percent < 100, "bug 675: they hold {percent}% of it");
}

/// The tails fill the pool for connections beyond the share in which requests are set aside.
#[tokio::test(start_paused = true)]
async fn patient_appends_outlast_a_short_stall_beside_thousands_of_idle_tails() {
    let rig = small_rig();
    let (node, faults) = rig.start_faulty().await;
    join_all([0, 1].map(async |stream| create(&node, &name(stream)).await)).await;
    let (port, pool) = (open_port(&node), node.admission().connections.memory());
    let mut senders = join_all((0..7).map(|_| connect_http2(&port))).await;
    let mut tails = Vec::new();
    while 100 * pool.used() < 70 * pool.limit() {
        let tail = Request::get(format!("/v1/stream/{}?offset=now&live=sse", name(1)));
        tails.push(send_to(&port, tail.body(String::new()).unwrap()).await);
        assert_eq!(tails.last().unwrap().status(), 200);
    }
    let stall = faults.hold("put log/");
    let appends = (0..2000).map(|it| senders[it % 7].send_request(append(&name(0), 16_000)));
    let end_stall = sleep(3 * SECOND).map(|()| {
        let held_bytes = node.admission().requests.memory().used();
        assert!(held_bytes < 1500 * 16_000, "too few appends wait outside the queue");
        drop(stall);
    });
    let (answers, ()) = tokio::join!(join_all(appends), end_stall);
    assert_eq!(answers.into_iter().filter(|it| it.as_ref().unwrap().status() != 204).count(), 0);
}

/// How long a healthy owner's append takes at a relay that has so many `waiting` appends for a silent owner. The database
/// hangs, so there is no failover.
async fn time_beside_a_silent_owner(waiting: usize) -> Duration {
    let mut rig = small_rig();
    let [healthy, silent] = [rig.start_faulty().await, rig.start_faulty().await];
    rig.config.weight = 0;
    let relay = rig.start_faulty().await;
    // A shard that is moving would wait for the database.
    rig.until("balance", async || [&healthy, &silent, &relay].iter().all(|it| it.0.is_balanced()))
        .await;
    sleep(10 * SECOND).await;
    let (served, stuck) = (name_at(&healthy.0), name_at(&silent.0));
    join_all([&served, &stuck].map(|stream| create(&relay.0, stream))).await;
    let port = open_port(&relay.0);
    let (mut quiet, mut busy) = (connect_http2(&port).await, connect_http2(&port).await);
    assert_eq!(quiet.send_request(append(&served, 1)).await.unwrap().status(), 204);

    let _outage = [&healthy, &silent, &relay].map(|(_, faults)| faults.hold("sql"));
    rig.split.cut_off(&silent.0.config().peer_address);
    let _flood = Vec::from_iter((0..waiting).map(|_| busy.send_request(append(&stuck, 32_000))));
    sleep(SECOND).await;
    let began = Instant::now();
    let status = quiet.send_request(append(&served, 1)).await.unwrap().status();
    if status == 204 { began.elapsed() } else { Duration::MAX }
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "bug 677")]
async fn appends_that_wait_for_a_silent_owner_hold_up_none_to_a_healthy_owner() {
    assert!(time_beside_a_silent_owner(10).await < 2 * SECOND);
    let time = time_beside_a_silent_owner(2000).await;
    assert!(time < 2 * SECOND, "bug 677: it took {time:?}");
}

/// How many requests of these `subjects` are refused, if all stay open on one connection, and a subject may have two connections.
async fn refused_on_one_connection(subjects: [&str; 6]) -> usize {
    let rig = Rig::new();
    let (node, tenants) = (rig.start(1).await.remove(0), Arc::new(Tenants::new(true)));
    let mut refused = 0;
    let serving = async {
        let limits = Some(SubjectLimits { connections: NonZeroU64::new(2), ..<_>::default() });
        let change = SettingsChange { subject: DEFAULT_SUBJECT.into(), limits, ..<_>::default() };
        change_settings(&tenants, &node, change, None).await.unwrap();
        let connection = CountedConnection::default();
        let open = subjects.map(|it| connection.count_for(&tenants.account(it).unwrap()));
        refused = open.iter().filter(|it| it.is_err()).count();
    };
    keep_accounts(tenants.clone(), node.clone(), CancellationToken::new(), serving).await;
    refused
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "bug 679")]
async fn a_connection_that_two_subjects_use_in_turns_counts_once_for_each() {
    assert_eq!(refused_on_one_connection(["a", "a", "a", "b", "b", "b"]).await, 0);
    assert_eq!(refused_on_one_connection(["a", "b", "a", "b", "a", "b"]).await, 0, "bug 679");
}
