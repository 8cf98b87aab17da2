//! A read that its owner decides again, since its run has been collected while it waited for the store.

use std::time::Duration;

use freshet_node::Node;
use freshet_rig::Rig;
use futures::future::join;
use serde_json::json;

use crate::http::{ask, batch, get, json_of};

/// Runs `read` on a stream whose only record, a snapshot, is in a run. The next snapshot overtakes it, and trims.
async fn overtaken<T>(read: impl AsyncFnOnce(&Node) -> T) -> T {
    let rig = Rig::new();
    let first = rig.start(1).await.remove(0);
    let creates = [("freshet-create", "true"), ("freshet-snapshot", "true")];
    let large = json!("a".repeat(20_000)).to_string();
    assert!(ask(&first, "POST", "s", &creates, &large).await.status().is_success());
    first.drain().await;
    let (node, faults) = rig.start_faulty().await;
    assert_eq!(ask(&node, "HEAD", "s", &[], "").await.status(), 200);
    let runs = rig.keys("runs/").await;
    let stalled = faults.hold(format!("get {}", runs[0]).leak());
    let overtake = async {
        stalled.caught(1).await;
        rig.host.sleep(Duration::from_millis(100)).await;
        let replaces = [("freshet-snapshot", "true"), ("freshet-trim", "true")];
        assert_eq!(ask(&node, "POST", "s", &replaces, "2").await.status(), 204);
        rig.until_trimmed().await;
        rig.store.delete(&runs).await.unwrap();
        drop(stalled);
    };
    join(read(&node), overtake).await.0
}

#[tokio::test(start_paused = true)]
async fn a_batchs_read_shows_no_later_state_than_the_inspection_behind_it() {
    let items = json!([{"read": {"stream": "s"}}, {"inspect": {"stream": "s"}}]);
    let results = overtaken(async |node| batch(node, items).await).await;
    assert_eq!(results[1]["found"]["next"], 1);
    assert_eq!(results[0]["error"]["code"], "unavailable", "{results}");
}

#[tokio::test(start_paused = true)]
async fn a_read_of_a_snapshot_that_is_replaced_meanwhile_gives_the_new_one() {
    let read = async |node: &Node| {
        let response = get(node, "/v1/stream/s?offset=snapshot").await;
        assert_eq!(response.status(), 200);
        json_of(response).await
    };
    assert_eq!(overtaken(read).await, json!([2]));
}
