//! The change feed as docs/feed.md shows it, and the Rust client's workers through the loss of a node.

use std::collections::HashMap;
use std::time::Duration;

use anyhow::Result;
use freshet_client::{
    Client, CommitRequest, ContentType, Expiry, FeedEvent, ProducerConfig, StreamName,
};
use reqwest::StatusCode;
use serde_json::{Value, json};
use tokio::sync::mpsc;
use tokio::time::timeout;

use crate::balanced_cluster;

#[tokio::test]
async fn a_feed_in_json_resumes_at_another_node_from_its_position() -> Result<()> {
    let cluster = balanced_cluster(2).await?;
    let http = reqwest::Client::builder().no_proxy().build()?;
    let urls = cluster.state().urls();
    let post = |node: usize, path, body: Value| {
        http.post(format!("{}/v1/{path}", urls[node])).json(&body).send()
    };
    let catch_up = async |node, from: &Value| {
        let request = json!({"prefix": "orders/", "from": from, "records": true, "live": false});
        let text = post(node, "feed", request).await?.error_for_status()?.text().await?;
        let lines: Vec<Value> = text.lines().map(serde_json::from_str).collect::<Result<_, _>>()?;
        assert!(lines[0]["position"].is_string() && lines[lines.len() - 1]["up_to_date"] == true);
        let changes = lines.iter().filter_map(|line| line.get("change").cloned());
        let by_stream =
            changes.map(|change| (change["stream"].as_str().unwrap().to_owned(), change));
        anyhow::Ok((Value::from_iter(by_stream), lines[lines.len() - 1]["position"].clone()))
    };
    let creates = json!([
        {"create": {"stream": "orders/1", "records": [{"paid": false}]}},
        {"create": {"stream": "orders/2", "base64": ["aGk="]}},
        {"create": {"stream": "others/1", "records": [1]}},
    ]);
    post(0, "batch", creates).await?.error_for_status()?;
    let (changes, position) = catch_up(0, &json!("start")).await?;
    assert_eq!(changes["orders/1"]["records"], json!([{"paid": false}]));
    assert_eq!(changes["orders/2"]["base64"], json!(["aGk="]));
    assert_eq!(changes.as_object().unwrap().len(), 2);

    let append = json!({"stream": "orders/1", "records": [{"paid": true}], "close": true});
    post(0, "batch", json!([{"append": append}, {"delete": {"stream": "orders/2"}}])).await?;
    let (changes, _) = catch_up(1, &position).await?;
    let fields =
        ["first", "next", "records", "closed", "deleted"].map(|it| changes["orders/1"][it].clone());
    assert_eq!(json!(fields), json!([1, 2, [{"paid": true}], true, false]));
    assert_eq!(changes["orders/2"]["deleted"], true);

    for bad in
        [json!({"prefix": "others/", "from": position}), json!({"from": "x"}), json!({"prefx": ""})]
    {
        assert_eq!(post(0, "feed", bad).await?.status(), StatusCode::BAD_REQUEST);
    }
    let join = |group| json!({"group": group, "prefix": "orders/", "worker": "w"});
    assert_eq!(post(0, "feed/commit", join("others/1")).await?.status(), StatusCode::CONFLICT);
    let assignment: Value = post(0, "feed/commit", join("groups/1")).await?.json().await?;
    assert_eq!(catch_up(1, &assignment["position"]).await?.0["orders/1"]["next"], 2);
    cluster.stop().await
}

#[tokio::test]
async fn workers_get_every_record_in_order_though_a_node_and_one_of_them_die() -> Result<()> {
    const STREAMS: u64 = 50;
    const ROUNDS: u64 = 40;
    let mut cluster = balanced_cluster(3).await?;
    let client = Client::connect(cluster.state().urls()).await?;
    let (sender, mut changes) = mpsc::channel(64);
    let start_worker = |name: &str| {
        let join = CommitRequest::join(
            StreamName::new("groups/1").unwrap(),
            "orders/".into(),
            name.into(),
        );
        let mut worker = client.feed_worker(CommitRequest { lease: Some(2), ..join }, true);
        let sender = sender.clone();
        tokio::spawn(async move {
            loop {
                if let FeedEvent::Change(change) = worker.commit_and_receive().await.unwrap() {
                    sender.send(change).await.unwrap();
                }
            }
        })
    };
    let workers = ["a", "b", "c"].map(start_worker);
    let producer = client.producer(ProducerConfig::of(ContentType::JSON).or_create(Expiry::Never));
    let mut reached = HashMap::<StreamName, u64>::new();
    for round in 0..ROUNDS {
        for stream in 0..STREAMS {
            producer
                .append(&StreamName::new(&format!("orders/{stream}"))?, round.to_string())
                .await?;
        }
        if round == ROUNDS / 2 {
            workers[0].abort();
            cluster.kill(0).await?;
        }
        while reached.values().sum::<u64>() < (round + 1) * STREAMS {
            let change = timeout(Duration::from_secs(60), changes.recv()).await?.unwrap();
            let reached = reached.entry(change.name.clone()).or_default();
            assert!(change.first().0 <= *reached, "{change:?} follows {reached}");
            assert!(
                change
                    .bodies()
                    .zip(change.first().0..)
                    .all(|(it, at)| it == at.to_string().as_bytes())
            );
            *reached = change.next.0.max(*reached);
        }
    }
    workers.iter().for_each(|worker| worker.abort());
    cluster.stop().await
}
