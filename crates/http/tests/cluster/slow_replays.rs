//! Readers that replay a stream slowly, and so keep the memory for responses as full as they may.

use std::time::Duration;

use freshet_node::Node;
use freshet_rig::{Rig, append, create, name};
use futures::future::join_all;
use http_body_util::BodyExt;
use serde_json::json;

use crate::http::{Lines, get, post};

/// Well above the pace at which a transfer counts as stalled.
const BYTES_PER_S: u32 = 250_000;

const PROMISED_DELAY: Duration = Duration::from_secs(2);

async fn replay_for_ever(node: &Node) {
    loop {
        let path = format!("/v1/stream/{}?offset=-1&live=sse", name(0));
        let mut body = get(node, &path).await.into_body();
        while let Some(Ok(frame)) = body.frame().await {
            let bytes = frame.into_data().unwrap().len() as u32;
            node.host().sleep(Duration::from_secs(1) * bytes / BYTES_PER_S).await;
        }
    }
}

/// Whether `work` ends within the `limit` beside such replays. Stream 1 is empty, and is there for it.
async fn ends_beside_replays(limit: Duration, work: impl AsyncFnOnce(&Node)) -> bool {
    let mut rig = Rig::new();
    rig.config.memory_bytes = 1 << 30;
    let node = &rig.start(1).await[0];
    create(node, &name(0)).await;
    create(node, &name(1)).await;
    for counter in 0..40 {
        append(node, &name(0), counter, &"x".repeat(500_000)).await;
    }
    let timed = async {
        rig.host.sleep(Duration::from_secs(2)).await;
        let memory = node.admission().responses.memory();
        assert!(memory.used() > memory.limit() / 3 * 2, "the replays hold {}", memory.used());
        rig.host.timeout(limit, work(node)).await.is_some()
    };
    tokio::select! {
        biased;
        has_ended = timed => has_ended,
        _ = join_all((0..80).map(|_| replay_for_ever(node))) => unreachable!(),
    }
}

/// Opens a batch tail that is one record of this size behind, and reads that record.
async fn catch_up(node: &Node, bytes: usize) {
    append(node, &name(1), 0, &"y".repeat(bytes)).await;
    let follows = json!([{ "stream": name(1).as_str(), "from": 0 }]);
    let mut lines = Lines::new(post(node, "/v1/tail", follows).await);
    while lines.next().await["read"]["base64"][0].is_null() {}
}

#[tokio::test(start_paused = true)]
async fn slow_replays_do_not_delay_a_batch_tail_that_is_one_record_behind() {
    assert!(ends_beside_replays(PROMISED_DELAY, async |node| catch_up(node, 5000).await).await);
}

#[tokio::test(start_paused = true)]
async fn slow_replays_do_not_stop_a_feed() {
    let follow = async |node: &Node| {
        let query = json!({ "prefix": name(1).as_str(), "from": "now", "records": true });
        let mut lines = Lines::new(post(node, "/v1/feed", query).await);
        while lines.next().await["position"].is_null() {}
        append(node, &name(1), 0, "y").await;
        while lines.next().await["change"].is_null() {}
    };
    assert!(ends_beside_replays(2 * PROMISED_DELAY, follow).await);
}
