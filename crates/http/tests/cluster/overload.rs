//! A node that is short of CPU.

use std::time::Duration;

use freshet_core::cluster::relief::CLIENT_GROUPS;
use freshet_http::MemoryPort;
use freshet_node::Node;
use freshet_rig::{Rig, create, name, read_all, soon};
use futures::future::{join, join_all};
use http_body_util::BodyExt;
use hyper::{Request, StatusCode};
use serde_json::json;

use crate::http::{get, post, put, send_to};

/// Runs `work` while each of a door's turns takes 10 ms.
async fn on_slow_cpu<T>(work: impl Future<Output = T>) -> T {
    let run_slowly = async {
        loop {
            tokio::time::advance(Duration::from_millis(10)).await;
        }
    };
    tokio::select! {
        biased;
        done = work => done,
        () = run_slowly => unreachable!(),
    }
}

/// A node with two streams, and a port that begins one request in a turn.
async fn slow_port(rig: &Rig) -> (Node, MemoryPort) {
    let node = rig.start(1).await.remove(0);
    join(create(&node, &name(0)), create(&node, &name(1))).await;
    (node.clone(), MemoryPort::open(node, 1, 1))
}

async fn produce(port: &MemoryPort, stream: usize, producer: usize, counter: u64) -> StatusCode {
    let request = Request::post(format!("/v1/stream/{}", name(stream)))
        .header("content-type", "application/octet-stream")
        .header("producer-id", producer)
        .header("producer-epoch", "0")
        .header("producer-seq", counter);
    send_to(port, request.body(counter.to_string()).unwrap()).await.status()
}

/// Fills the queue with 15 s of other producers' appends, and waits for those.
async fn flood(rig: &Rig, port: &MemoryPort, number: usize) {
    let began = rig.host.now();
    let statuses = join_all((0..1500).map(|it| produce(port, 1, 1500 * number + it, 0))).await;
    assert!(statuses.iter().all(|&status| status == 200));
    assert!(rig.host.now() - began > Duration::from_secs(10), "the queue was too short");
}

/// A flood begins after a second. The producer's first append is sent after `first_s`, and its second after `second_s`.
async fn assert_both_are_stored(first_s: u64, second_s: u64) {
    let rig = Rig::new();
    let (node, port) = slow_port(&rig).await;
    let send = async |delay_s, counter| {
        rig.host.sleep(Duration::from_secs(delay_s)).await;
        produce(&port, 0, 0, counter).await
    };
    let flooding = async {
        rig.host.sleep(Duration::from_secs(1)).await;
        flood(&rig, &port, 0).await;
    };
    let ((), (first, second)) =
        on_slow_cpu(join(flooding, join(send(first_s, 0), send(second_s, 1)))).await;
    assert_eq!([first, second], [200, 200]);
    assert_eq!(read_all(&node, &name(0)).await.unwrap(), ["0", "1"]);
}

#[tokio::test(start_paused = true)]
async fn an_append_that_passes_its_predecessor_in_the_nodes_own_queue_is_not_refused_for_the_gap() {
    assert_both_are_stored(12, 3).await;
}

#[tokio::test(start_paused = true)]
async fn an_append_waits_for_its_predecessors_retry_at_the_end_of_a_long_queue() {
    assert_both_are_stored(2, 0).await;
}

#[tokio::test(start_paused = true)]
async fn an_append_whose_predecessor_never_comes_is_refused_although_the_queue_never_ends() {
    let rig = Rig::new();
    let (_node, port) = slow_port(&rig).await;
    let floods = join_all((0..4).map(async |turn| {
        rig.host.sleep(Duration::from_secs(14 * turn)).await;
        flood(&rig, &port, turn as usize).await;
    }));
    let second = async {
        rig.host.sleep(Duration::from_secs(1)).await;
        produce(&port, 0, 0, 1).await
    };
    tokio::select! {
        biased;
        status = second => assert_eq!(status, 409),
        _ = on_slow_cpu(floods) => panic!("it waited for as long as the queue lasted"),
    }
}

#[tokio::test(start_paused = true)]
async fn live_reads_go_on_when_a_busy_node_dismisses_their_connections() {
    let rig = Rig::new();
    let node = &rig.start(1).await[0];
    for (number, kind) in ["batch", "sse", "long-poll"].into_iter().enumerate() {
        let path = format!("/v1/stream/{}", name(number));
        assert_eq!(put(node, &path, json!([])).await.status(), 201);
        let read = async {
            let mut response = match kind {
                "batch" => post(node, "/v1/tail", json!([{"stream": name(number).as_str()}])).await,
                _ => get(node, &format!("{path}?offset=-1&live={kind}")).await,
            };
            let mut text = String::new();
            while !text.contains("later") {
                let frame = response.frame().await.unwrap_or_else(|| panic!("{kind} has ended"));
                text += &String::from_utf8_lossy(frame.unwrap().data_ref().unwrap());
            }
        };
        let dismiss_and_append = async {
            for _ in 0..CLIENT_GROUPS {
                rig.host.sleep(Duration::from_millis(100)).await;
                node.admission().dismissals.notify_one();
            }
            rig.host.sleep(Duration::from_secs(1)).await;
            assert_eq!(post(node, &path, json!("later")).await.status(), 204);
        };
        soon(join(read, dismiss_and_append)).await;
    }
}

/// A node that is cut off ends the tail, and with a stream that has a TTL also the connection.
#[tokio::test(start_paused = true)]
async fn a_batch_tail_over_http1_announces_that_its_connection_is_not_to_be_used_again() {
    let rig = Rig::new();
    let node = &rig.start(1).await[0];
    create(node, &name(0)).await;
    let response = post(node, "/v1/tail", json!([{"stream": name(0).as_str()}])).await;
    assert_eq!(response.status(), 200);
    assert_eq!(response.headers()["connection"], "close");
}
