//! A stream with a TTL lives while it is tailed, and for its TTL after that.

use std::time::Duration;

use freshet_core::stream::{Answer, Configure, Create, Expiry, Op};
use freshet_host::ThreadPool;
use freshet_node::Node;
use freshet_rig::ttl::{
    LONG, TTL, assert_stream_outlives_a_cut, create_and_tail, exists, outlives_a_cut,
};
use freshet_rig::{Rig, name, stamped};
use serde_json::json;
use tokio::io::{AsyncReadExt, AsyncWriteExt, DuplexStream};

use crate::http::{Lines, get, post};

/// The node has written the tail's end into the connection, where it lies unread.
#[tokio::test(start_paused = true)]
async fn a_stalled_http_client_keeps_its_stream_at_a_node_that_is_cut_from_owner_and_database() {
    assert_stream_outlives_a_cut(async |relay| {
        drop(create_and_tail(relay, &name(0)).await);
        let follows = json!([{"stream": name(0).as_str(), "from": 0}]);
        let mut lines = Lines::new(post(relay, "/v1/tail", follows).await);
        lines.next().await;
        lines
    })
    .await;
}

/// A connection that has asked for the events of stream 0, and has read none.
async fn ask_for_events(relay: &Node) -> DuplexStream {
    let _tail = create_and_tail(relay, &name(0)).await;
    let (mut client, server) = tokio::io::duplex(4096);
    tokio::spawn(freshet_http::serve_one(server, relay.clone()));
    let target = format!("/v1/stream/{}?offset=-1&live=sse", name(0));
    client.write_all(format!("GET {target} HTTP/1.1\r\nhost: a\r\n\r\n").as_bytes()).await.unwrap();
    relay.host().sleep(Duration::from_millis(100)).await;
    client
}

#[tokio::test(start_paused = true)]
async fn a_stalled_reader_of_events_keeps_its_stream_at_a_node_that_is_cut_off() {
    assert_stream_outlives_a_cut(ask_for_events).await;
}

#[tokio::test(start_paused = true)]
async fn a_stream_expires_once_its_reader_at_a_node_that_is_cut_off_has_read_the_end() {
    let read_to_end = async |relay: &Node| {
        let mut client = ask_for_events(relay).await;
        let read = async move { client.read_to_end(&mut Vec::new()).await.unwrap() };
        Some(relay.host().spawn(ThreadPool::Requests, read))
    };
    assert!(!outlives_a_cut(read_to_end).await);
}

#[tokio::test(start_paused = true)]
async fn a_stalled_client_behind_a_proxy_keeps_its_stream_until_it_leaves() {
    let rig = Rig::new();
    let node = rig.start(1).await.remove(0);
    let mut upstream = ask_for_events(&node).await;
    let read_ahead = async move { upstream.read_to_end(&mut Vec::new()).await.unwrap() };
    let proxy = rig.host.spawn(ThreadPool::Requests, read_ahead);
    rig.host.sleep(Duration::from_secs(70) + LONG).await;
    assert!(exists(&node, &name(0)).await);
    drop(proxy);
    rig.host.sleep(TTL + Duration::from_secs(1)).await;
    assert!(!exists(&node, &name(0)).await);
}

#[tokio::test(start_paused = true)]
async fn a_reader_whose_socket_is_full_keeps_its_stream_for_as_long_as_it_is_connected() {
    for is_batch in [false, true] {
        let rig = Rig::new();
        let node = rig.start(1).await.remove(0);
        let mut readers = (Some(ask_for_events(&node).await), None);
        if is_batch {
            let follows = json!([{"stream": name(0).as_str(), "from": 0}]);
            readers = (None, Some(post(&node, "/v1/tail", follows).await));
        }
        for counter in 0..20 {
            node.call(name(0), stamped(counter, &"x".repeat(64 << 10))).await.unwrap();
        }
        rig.host.sleep(Duration::from_secs(300)).await;
        assert!(exists(&node, &name(0)).await, "{is_batch}");
        drop(readers);
        rig.host.sleep(TTL + Duration::from_secs(1)).await;
        assert!(!exists(&node, &name(0)).await, "{is_batch}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_reader_of_events_that_stalls_keeps_its_stream_for_as_long_as_it_is_connected() {
    let rig = Rig::new();
    let node = rig.start(1).await.remove(0);
    let client = ask_for_events(&node).await;
    rig.host.sleep(Duration::from_secs(900)).await;
    assert!(exists(&node, &name(0)).await);
    drop(client);
    rig.host.sleep(TTL + Duration::from_secs(1)).await;
    assert!(!exists(&node, &name(0)).await);
}

/// In the first history the client reads the end and leaves. In the second it has stalled. The proxy does the same.
#[tokio::test(start_paused = true)]
async fn a_stalled_client_behind_a_proxy_that_has_taken_its_tails_end_looks_like_one_that_has_left()
{
    for is_stalled in [false, true] {
        let behind_a_proxy = async |relay: &Node| {
            let mut upstream = ask_for_events(relay).await;
            let (mut client, mut downstream) = tokio::io::duplex(4096);
            let proxy_and_client = async move {
                tokio::io::copy(&mut upstream, &mut downstream).await.unwrap();
                drop((upstream, downstream));
                if is_stalled {
                    std::future::pending::<()>().await;
                }
                client.read_to_end(&mut Vec::new()).await.unwrap()
            };
            Some(relay.host().spawn(ThreadPool::Requests, proxy_and_client))
        };
        assert!(!outlives_a_cut(behind_a_proxy).await, "{is_stalled}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_stalled_reader_of_events_keeps_a_stream_that_has_got_its_ttl_meanwhile() {
    let rig = Rig::new();
    let node = rig.start(1).await.remove(0);
    let created = node.call(name(0), Op::Create(Create::default())).await;
    let Ok(Answer::Created(info)) = created else { panic!("{created:?}") };
    let _events = get(&node, "/v1/stream/streams/0?offset=-1&live=sse").await;
    let expiry = Some(Expiry::Idle { seconds: TTL.as_secs() });
    let change = Configure { stream: Some(info.id), expiry, ..Configure::default() };
    node.call(name(0), Op::Configure(change)).await.unwrap();
    rig.host.sleep(Duration::from_secs(70) + LONG).await;
    assert!(exists(&node, &name(0)).await);
}
