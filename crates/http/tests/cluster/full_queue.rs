//! Stock producers, which drop their records at a 429, with more appends in flight than the queue has memory for.

use std::time::Duration;

use freshet_http::MemoryPort;
use freshet_node::NodeConfig;
use freshet_rig::{Rig, create, name, read_all};
use futures::future::join_all;
use hyper::client::conn::http2::handshake;
use hyper::{Request, StatusCode};
use hyper_util::rt::{TokioExecutor, TokioIo};

use crate::http::send_to;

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
