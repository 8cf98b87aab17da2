//! Producers that only wait, on a node that has been short of CPU for a long time.

use std::cell::Cell;
use std::time::Duration;

use freshet_http::MemoryPort;
use freshet_node::{Node, NodeConfig};
use freshet_rig::seeded::run_with_seed;
use freshet_rig::{Rig, create, name};
use futures::future::join_all;
use hyper::Request;
use tokio::sync::Semaphore;

use crate::http::send_to;

const STREAMS: u32 = 10;

/// About three quarters of what the node can store. Large records keep that number, and so the test, small.
const APPENDS_PER_S: u32 = 70;

const RECORD_BYTES: usize = 60_000;

const PERIOD_S: u32 = 15;

/// Sends the append again until it is stored.
async fn produce(node: &Node, port: &MemoryPort, stream: u32, counter: u32) {
    loop {
        let request = Request::post(format!("/v1/stream/{}", name(stream as usize)))
            .header("content-type", "application/octet-stream")
            .header("producer-id", "p")
            .header("producer-epoch", "0")
            .header("producer-seq", counter);
        if send_to(port, request.body("x".repeat(RECORD_BYTES)).unwrap())
            .await
            .status()
            .is_success()
        {
            return;
        }
        node.host().sleep(Duration::from_millis(100)).await;
    }
}

/// The node has a third of its CPU for 45 s. Returns whether it stores most of the load 45 s later, if each
/// producer may have `window` appends in flight.
async fn recovers(window: usize) -> bool {
    let mut rig = Rig::new();
    rig.config = NodeConfig { memory_bytes: 256 << 20, ..NodeConfig::default() };
    let node = &rig.start(1).await[0];
    join_all((0..STREAMS).map(async |stream| create(node, &name(stream as usize)).await)).await;
    // A turn begins one append.
    let port = MemoryPort::open(node.clone(), 1, 1);
    let (windows, stored) =
        (Vec::from_iter((0..STREAMS).map(|_| Semaphore::new(window))), Cell::new(0));
    let append = async |number: u32| {
        rig.host.sleep(Duration::from_secs(1) * number / APPENDS_PER_S).await;
        let _in_flight = windows[(number % STREAMS) as usize].acquire().await;
        produce(node, &port, number % STREAMS, number / STREAMS).await;
        stored.update(|it| it + 1);
    };
    // How long each of the door's turns takes, period by period.
    let rounds_ms = [30, 30, 30, 10, 10, 10, 10];
    let run = async {
        for round_ms in rounds_ms {
            stored.set(0);
            for _ in 0..PERIOD_S * 1000 / round_ms {
                tokio::time::advance(Duration::from_millis(round_ms.into())).await;
            }
        }
    };
    tokio::select! {
        biased;
        () = run => {}
        _ = join_all((0..rounds_ms.len() as u32 * PERIOD_S * APPENDS_PER_S).map(append)) => {}
    }
    stored.get() > PERIOD_S * APPENDS_PER_S * 3 / 5
}

#[test]
fn an_overload_of_producers_with_many_appends_in_flight_ends_once_its_cause_has() {
    assert!(run_with_seed(0, recovers(5)), "the node lacks the capacity");
    assert!((0..8).all(|seed| run_with_seed(seed, recovers(512))), "bug 260");
}
