//! A node that is short of CPU.

use std::time::Duration;

use freshet_admission::{Backlog, Patience, Tenant};
use futures::future::{join, join_all};
use hyper::Request;

use crate::http::send;
use crate::rig::{Rig, append, create, name, read_all};

/// Runs `work` while each of the scheduler's rounds takes 10 ms.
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

#[tokio::test(start_paused = true)]
async fn an_append_that_passes_its_predecessor_in_the_nodes_own_queue_is_not_refused_for_the_gap() {
    let rig = Rig::new();
    let node = &rig.start(1).await[0];
    create(node, &name(0)).await;
    let began = rig.host.now();
    let scheduler = &node.admission().scheduler;
    let backlog = Backlog { since: began, requests: 1000 };
    let turn = || scheduler.acquire_cpu_for(Tenant::DEFAULT, Patience::Waits, backlog, 1000);
    let first = async {
        join_all((0..1500).map(|_| turn())).await;
        assert!(rig.host.now() - began > Duration::from_secs(10), "the queue was too short");
        append(node, &name(0), 0, "first").await;
    };
    let second = async {
        rig.host.sleep(Duration::from_secs(1)).await;
        let request = Request::post(format!("/v1/stream/{}", name(0)))
            .header("content-type", "application/octet-stream")
            .header("producer-id", "p")
            .header("producer-epoch", "0")
            .header("producer-seq", "1");
        send(node, request.body("second".into()).unwrap()).await.status()
    };
    let ((), status) = on_slow_cpu(join(first, second)).await;
    assert_eq!(status, 200);
    assert_eq!(read_all(node, &name(0)).await.unwrap(), ["first", "second"]);
}
