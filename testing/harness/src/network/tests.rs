//! Cuts, tried on stand-in nodes whose sockets the test holds at both ends.

use std::time::Duration;

use axum::{Json, Router, routing};
use serde_json::json;
use tokio::io::AsyncWriteExt;
use tokio::net::TcpListener;
use tokio::time::timeout;

use super::*;

struct StandIn {
    epoch: u64,
    proxies: Proxies,
    advertised: Proxy,
    peers: TcpListener,
    sql: TcpListener,
    store: TcpListener,
}

/// Both ends of one connection.
type Pair = (TcpStream, TcpStream);

async fn stand_ins<const N: usize>() -> (Network, [StandIn; N]) {
    let network = Network::new(Admin::new().unwrap());
    let listen = || freshet_fake_s3::listen(([127, 0, 0, 1], 0).into()).unwrap();
    let at = |listener: &TcpListener| listener.local_addr().unwrap();
    let nodes = std::array::from_fn(|number| {
        let (epoch, [admin, peers, sql, store]) = (70 - number as u64, [(); 4].map(|()| listen()));
        let url = format!("http://{}", at(&admin));
        let view = json!({
            "position": 1, "node_epoch": epoch, "balanced": true, "nodes": [], "shards": [],
        });
        let app = Router::new().route("/cluster", routing::get(async || Json(view)));
        tokio::spawn(axum::serve(admin, app).into_future());
        let proxies = network.attach(url, at(&peers), at(&sql), at(&store)).unwrap();
        StandIn { epoch, advertised: proxies.open_to_peers().unwrap(), proxies, peers, sql, store }
    });
    (network, nodes)
}

async fn dial(caller: &StandIn, callee: &StandIn) -> Pair {
    let opening = [*b"anymagic", caller.epoch.to_be_bytes(), callee.epoch.to_be_bytes()].concat();
    let mut near = connect(callee.advertised.address()).await.unwrap();
    near.write_all(&opening).await.unwrap();
    let (mut far, _) = callee.peers.accept().await.unwrap();
    let mut received = [0; 24];
    far.read_exact(&mut received).await.unwrap();
    assert_eq!(received[..], opening);
    (near, far)
}

async fn open(proxy: SocketAddr, server: &TcpListener) -> Pair {
    (connect(proxy).await.unwrap(), server.accept().await.unwrap().0)
}

async fn passes(from: &mut TcpStream, to: &mut TcpStream) {
    from.write_u8(1).await.unwrap();
    assert_eq!(to.read_u8().await.unwrap(), 1);
}

async fn stays_silent(socket: &mut TcpStream) {
    timeout(Duration::from_millis(100), socket.read_u8()).await.expect_err("no byte and no reset");
}

async fn is_held(from: &mut TcpStream, to: &mut TcpStream) {
    from.write_u8(2).await.unwrap();
    stays_silent(to).await;
}

#[tokio::test]
async fn a_cut_from_peers_holds_calls_made_and_calls_taken_and_nothing_else() {
    let (network, [a, b, c]) = stand_ins().await;
    let (made, taken, mut others) = (dial(&a, &b).await, dial(&b, &a).await, dial(&c, &b).await);
    let mut sql = open(a.proxies.sql(), &a.sql).await;

    network.cut(0, Link::Peers, Direction::Both);
    let mut held = [made, taken];
    for (near, far) in &mut held {
        is_held(near, far).await;
        is_held(far, near).await;
    }
    passes(&mut others.0, &mut others.1).await;
    passes(&mut sql.0, &mut sql.1).await;

    network.heal(0);
    for (near, far) in &mut held {
        assert_eq!((near.read_u8().await.unwrap(), far.read_u8().await.unwrap()), (2, 2));
    }
}

#[tokio::test]
async fn a_one_way_cut_follows_the_bytes_whoever_dialled() {
    let (network, [a, b]) = stand_ins().await;
    let ((a1, b1), (b2, a2)) = (dial(&a, &b).await, dial(&b, &a).await);
    network.cut(0, Link::Peers, Direction::Outbound);
    for (mut at_a, mut at_b) in [(a1, b1), (a2, b2)] {
        is_held(&mut at_a, &mut at_b).await;
        passes(&mut at_b, &mut at_a).await;
    }
}

#[tokio::test]
async fn an_inbound_cut_from_the_store_delivers_requests_and_holds_replies_and_hang_ups() {
    let (network, [a]) = stand_ins().await;
    network.cut(0, Link::Store, Direction::Inbound);
    let (mut node, mut store) = open(a.proxies.store(), &a.store).await;
    passes(&mut node, &mut store).await;
    is_held(&mut store, &mut node).await;
    drop(store);
    stays_silent(&mut node).await;

    let (mut node, mut sql) = open(a.proxies.sql(), &a.sql).await;
    passes(&mut sql, &mut node).await;
}

#[tokio::test]
async fn a_dead_node_drops_its_calls_and_refuses_new_ones() {
    let (_network, [a, b]) = stand_ins().await;
    let (mut near, far) = dial(&a, &b).await;
    let address = b.advertised.address();
    drop(far);
    b.advertised.close().await;
    assert!(near.read_u8().await.is_err());
    assert_eq!(connect(address).await.unwrap_err().kind(), io::ErrorKind::ConnectionRefused);
}

#[tokio::test]
async fn a_caller_that_shows_no_epoch_gets_through_however_slow_the_search_for_it() {
    let (network, [mut a, b]) = stand_ins().await;
    let silent = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = silent.local_addr().unwrap();
    let _slow = network.attach(format!("http://{address}"), address, address, address).unwrap();
    a.epoch = 1;
    timeout(Duration::from_secs(20), dial(&a, &b)).await.expect("the caller is still held");
}
