//! The changes that a group's workers park, and their retries.

use std::time::Duration;

use freshet_node::Node;
use freshet_rig::Rig;
use freshet_rig::undo::{list_deleted, undelete};
use serde_json::{Value, json};

use crate::http::{Lines, ask, batch, json_of, post};

/// A worker that follows the steps in `docs/feed.md`, and knows nothing of retries.
struct Worker {
    node: Node,
    name: &'static str,
    share: Value,
}

impl Worker {
    async fn join(node: &Node, name: &'static str) -> Self {
        let mut worker = Self { node: node.clone(), name, share: json!({}) };
        worker.commit().await;
        worker
    }

    async fn commit(&mut self) {
        let (generation, position) = (&self.share["generation"], &self.share["position"]);
        let commit = json!({"group": "g", "prefix": "o/", "worker": self.name, "generation": generation, "position": position});
        self.share = json_of(post(&self.node, "/v1/feed/commit", commit).await).await;
    }

    /// Takes the changes up to now, and does not commit them yet.
    async fn take(&mut self) -> Vec<Value> {
        let feed = json!({"prefix": "o/", "from": self.share["position"], "records": true});
        let (mut lines, mut changes) =
            (Lines::new(post(&self.node, "/v1/feed?keys=true", feed).await), Vec::new());
        loop {
            let line = lines.next().await;
            changes.extend(line.get("change").cloned());
            if line["up_to_date"] == true {
                self.share["position"] = line["position"].clone();
                return changes;
            }
        }
    }

    /// Takes and commits until nothing is left, through any changes of its generation.
    async fn work(&mut self) -> Vec<Value> {
        let mut changes = Vec::new();
        for _ in 0..6 {
            self.commit().await;
            changes.extend(self.take().await);
        }
        self.commit().await;
        assert_eq!(self.share["rebalance"], false);
        changes
    }
}

async fn parking(node: &Node, mut request: Value) -> Result<Vec<Value>, u16> {
    (request["group"], request["prefix"]) = ("g".into(), "o/".into());
    let response = post(node, "/v1/feed/parked", request).await;
    if response.status() != 200 {
        return Err(response.status().into());
    }
    Ok(json_of(response).await.as_array().unwrap().clone())
}

async fn park(node: &Node, change: &Value) -> Result<Vec<Value>, u16> {
    let first = change.get("first").unwrap_or(&change["next"]);
    let failed = json!({"stream": change["stream"], "id": change["id"], "first": first, "next": change["next"],
        "closed": change["closed"], "deleted": change["deleted"], "reason": "it has failed"});
    parking(node, json!({"park": failed})).await
}

async fn numbers(node: &Node) -> Vec<Value> {
    parking(node, json!({})).await.unwrap().iter().map(|it| it["number"].clone()).collect()
}

fn by_name(mut changes: Vec<Value>) -> Vec<Value> {
    changes.sort_by_key(|it| it["stream"].to_string());
    changes
}

#[tokio::test(start_paused = true)]
async fn retried_changes_come_again_as_they_were_to_their_streams_workers_and_then_the_feed_goes_on()
 {
    let rig = Rig::new();
    let nodes = rig.start(2).await;
    let append = |value| move |it| json!({"append": {"stream": format!("o/{it}"), "records": [value, it], "create": true}});
    let mut workers = [Worker::join(&nodes[0], "a").await, Worker::join(&nodes[1], "b").await];
    for turn in [0, 1] {
        workers[turn].commit().await;
    }
    batch(&nodes[0], (0..200).map(append("poison")).collect()).await;
    // That takes more records than lie between two snapshots, and more changes than one round has.
    let mut parked = Vec::new();
    for worker in &mut workers {
        let changes = worker.take().await;
        assert!(changes.len() > 64);
        for change in &changes {
            worker.commit().await;
            assert_eq!(park(&nodes[0], change).await.unwrap().len(), 1);
        }
        parked.push(by_name(changes));
    }
    batch(&nodes[0], (0..200).map(append("healthy")).collect()).await;
    for (worker, parked) in workers.iter_mut().zip(&parked) {
        let healthy = worker.work().await;
        assert_eq!(healthy.iter().filter(|it| it["records"][0] == "healthy").count(), parked.len());
    }

    let all = numbers(&nodes[1]).await;
    assert_eq!(all.len(), 200);
    parking(&nodes[1], json!({"retry": all})).await.unwrap();
    for (worker, parked) in workers.iter_mut().zip(&parked) {
        let mut again = worker.work().await;
        again.retain(|it| it["records"][0] == "poison");
        assert_eq!(&by_name(again), parked);
    }
    assert_eq!(numbers(&nodes[0]).await, [0; 0]);
    ask(&nodes[0], "POST", "o/0", &[], "7").await;
    let later = [workers[0].work().await, workers[1].work().await].concat();
    assert_eq!(later.last().unwrap()["records"], json!([7]));
}

#[tokio::test(start_paused = true)]
async fn a_change_stays_parked_until_its_retry_is_committed_without_being_parked_again() {
    let rig = Rig::new();
    let node = &rig.start(1).await[0];
    for stream in ["o/fails", "o/works", "o/deleted"] {
        ask(node, "PUT", stream, &[("stream-closed", "true")], "[1, 2]").await;
    }
    let mut worker = Worker::join(node, "a").await;
    let changes = by_name(worker.take().await);
    for change in &changes {
        park(node, change).await.unwrap();
    }
    worker.commit().await;
    ask(node, "DELETE", "o/deleted", &[], "").await;
    let first_numbers = numbers(node).await;
    parking(node, json!({"retry": first_numbers})).await.unwrap();
    worker.commit().await;
    assert_eq!(worker.take().await, changes[1..]);

    // The worker has died before its commit.
    let mut successor = Worker::join(node, "a").await;
    assert_eq!(
        (successor.take().await, numbers(node).await),
        (changes[1..].to_vec(), first_numbers.clone())
    );
    park(node, &changes[1]).await.unwrap();
    let rest = successor.work().await;
    assert!(
        rest.iter().all(|it| it["stream"] == "o/deleted")
            && rest.last().unwrap()["deleted"] == true
    );
    // A late copy of a request reaches no change that has been parked since.
    let left = parking(node, json!({"drop": first_numbers, "retry": first_numbers})).await.unwrap();
    assert_eq!(
        Vec::from_iter(left.iter().map(|it| (&it["change"]["stream"], &it["retrying"]))),
        [(&json!("o/fails"), &json!(false))]
    );
    assert_eq!(parking(node, json!({"drop": numbers(node).await})).await, Ok(Vec::new()));
}

#[tokio::test(start_paused = true)]
async fn retries_are_in_the_order_of_their_records_and_leave_out_a_deletion_that_is_undone() {
    let rig = Rig::new();
    let node = &rig.start(1).await[0];
    ask(node, "PUT", "o/1", &[], "[]").await;
    let mut worker = Worker::join(node, "a").await;
    let mut changes = Vec::new();
    for (method, body) in [("POST", "[0, 1]"), ("POST", "2"), ("POST", "3"), ("DELETE", "")] {
        ask(node, method, "o/1", &[], body).await;
        changes.extend(worker.work().await.pop());
    }
    let record = |first: u64| json!({"stream": "o/1", "id": changes[2]["id"], "first": first, "next": first + 1, "closed": false, "deleted": false});
    assert_eq!(changes[3]["deleted"], true);
    for change in [&changes[3], &record(3), &record(1)] {
        park(node, change).await.unwrap();
    }
    undelete(node, &list_deleted(node).await[0]).await;
    assert!(worker.work().await.iter().any(|it| it["undeleted_ms"].is_u64()));

    parking(node, json!({"retry": numbers(node).await})).await.unwrap();
    worker.commit().await;
    let retried = worker.take().await;
    assert_eq!(Value::from_iter(retried.iter().map(|it| it["records"].clone())), json!([[1], [3]]));
}

#[tokio::test(start_paused = true)]
async fn the_retry_of_an_undo_says_so_and_has_the_whole_stream() {
    let rig = Rig::new();
    let node = &rig.start(1).await[0];
    ask(node, "PUT", "o/1", &[], "[0, 1]").await;
    let mut worker = Worker::join(node, "a").await;
    ask(node, "DELETE", "o/1", &[], "").await;
    worker.work().await;
    undelete(node, &list_deleted(node).await[0]).await;
    let undo = worker.work().await.pop().unwrap();
    park(node, &undo).await.unwrap();
    ask(node, "POST", "o/1", &[], "2").await;
    worker.work().await;

    parking(node, json!({"retry": numbers(node).await})).await.unwrap();
    worker.commit().await;
    let [retried] = &worker.take().await[..] else { panic!() };
    assert!(undo["undeleted_ms"].is_u64() && retried["undeleted_ms"] == undo["undeleted_ms"]);
    assert_eq!(retried["records"], json!([0, 1, 2]));
}

#[tokio::test(start_paused = true)]
async fn a_retry_leaves_out_the_deletion_of_a_stream_whose_name_has_a_later_one() {
    let rig = Rig::new();
    let node = &rig.start(1).await[0];
    let mut worker = Worker::join(node, "a").await;
    for stream in ["o/gone", "o/reused"] {
        ask(node, "PUT", stream, &[], "[1]").await;
        worker.work().await;
        ask(node, "DELETE", stream, &[], "").await;
        park(node, &worker.work().await.pop().unwrap()).await.unwrap();
    }
    ask(node, "PUT", "o/reused", &[], "[2]").await;
    worker.work().await;

    parking(node, json!({"retry": numbers(node).await})).await.unwrap();
    worker.commit().await;
    let retried = worker.take().await;
    assert_eq!(Vec::from_iter(retried.iter().map(|it| &it["stream"])), ["o/gone"]);
}

#[tokio::test(start_paused = true)]
async fn a_worker_that_commits_only_once_it_has_more_gets_more_after_its_round() {
    let rig = Rig::new();
    let node = &rig.start(1).await[0];
    ask(node, "PUT", "o/bad", &[], "[1]").await;
    let mut worker = Worker::join(node, "a").await;
    park(node, &worker.work().await[0]).await.unwrap();
    parking(node, json!({"retry": numbers(node).await})).await.unwrap();
    worker.commit().await;
    ask(node, "PUT", "o/later", &[], "[2]").await;

    let feed = json!({"prefix": "o/", "from": worker.share["position"], "records": true});
    let leaves_round = async |path| {
        let mut lines = Lines::new(post(node, path, feed.clone()).await);
        assert_eq!(lines.next().await["change"]["stream"], "o/bad");
        loop {
            let position = lines.next().await["position"].clone();
            if !position.as_str().unwrap().starts_with("retry.") {
                return position;
            }
        }
    };
    // A client that has not asked would take the share's earlier records for repeats of the round's.
    assert_eq!(rig.host.timeout(Duration::from_secs(10), leaves_round("/v1/feed")).await, None);
    let asking = leaves_round("/v1/feed?leave_round=true");
    let position = rig.host.timeout(Duration::from_secs(10), asking).await;
    worker.share["position"] = position.expect("the round holds the share up");
    assert_eq!(worker.take().await.last().unwrap()["stream"], "o/later");
    assert_eq!(numbers(node).await.len(), 1);
    worker.commit().await;
    assert_eq!(numbers(node).await, [0; 0]);
    assert!(worker.work().await.iter().all(|it| it["stream"] != "o/bad"));
}

#[tokio::test(start_paused = true)]
async fn a_retry_outlasts_the_parking_of_its_streams_next_changes() {
    let rig = Rig::new();
    let node = &rig.start(1).await[0];
    let mut worker = Worker::join(node, "a").await;
    let mut changes = Vec::new();
    for (method, body) in [("PUT", "[0]"), ("POST", "1"), ("POST", "2")] {
        ask(node, method, "o/1", &[], body).await;
        changes.extend(worker.work().await.pop());
    }
    park(node, &changes[0]).await.unwrap();
    let listed = numbers(node).await;
    // One comes between the listing and the request, and one after that. The worker then repeats itself.
    park(node, &changes[1]).await.unwrap();
    parking(node, json!({"retry": listed})).await.unwrap();
    for _ in 0..2 {
        park(node, &changes[2]).await.unwrap();
    }
    worker.commit().await;
    let retried = worker.take().await;
    assert_eq!(
        Value::from_iter(retried.iter().map(|it| it["records"].clone())),
        json!([[0, 1, 2]])
    );
}

#[tokio::test(start_paused = true)]
async fn a_change_is_refused_if_it_is_of_another_prefix_or_the_group_has_no_room() {
    let rig = Rig::new();
    let node = &rig.start(1).await[0];
    let change = |stream: String| json!({"stream": stream, "id": "1.1", "next": 0, "closed": false, "deleted": false});
    assert_eq!(park(node, &change("o/1".into())).await, Err(404));
    Worker::join(node, "a").await;
    assert_eq!(park(node, &change("other".into())).await, Err(400));
    let long = |number: usize| change(format!("o/{number:0>490}"));
    let mut parked = 0;
    while park(node, &long(parked)).await.is_ok() {
        parked += 1;
    }
    assert_eq!((park(node, &long(parked)).await, numbers(node).await.len()), (Err(409), 516));
    assert!(park(node, &long(0)).await.is_ok());
}
