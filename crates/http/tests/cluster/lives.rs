//! A stream whose deletion is undone has several lives under one ID. Feeds, inspections and subscriptions tell them apart.

use std::ops::Range;
use std::time::Duration;

use freshet_core::feed::{FeedStart, StreamChange};
use freshet_core::{Offset, Seq, StreamName};
use freshet_node::Node;
use freshet_rig::feed::open;
use freshet_rig::undo::{list_deleted, undelete};
use freshet_rig::{Rig, append, create, name, soon};
use serde_json::{Value, json};

use crate::http::{Lines, ask, batch, json_of, post};
use crate::subscriptions::{PATH, acknowledge_all, config, dispatch, subscribe_with, wake_stream};

pub async fn delete(node: &Node, name: &StreamName) {
    assert_eq!(ask(node, "DELETE", name.as_str(), &[], "").await.status(), 204);
}

/// Undoes the latest deletion of the name, and returns the time of that deletion.
pub async fn bring_back(node: &Node, name: &StreamName) -> u64 {
    let kept = list_deleted(node).await.into_iter().filter(|it| it.name == *name);
    let latest = kept.max_by_key(|it| it.deleted_ms).unwrap();
    assert_eq!(undelete(node, &latest).await.undeleted, 1);
    latest.deleted_ms.0
}

pub async fn next_change(lines: &mut Lines) -> Value {
    loop {
        if let Some(change) = soon(lines.next()).await.get("change") {
            return change.clone();
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_deletion_has_one_time_in_the_wal_and_in_the_runs_and_an_inspection_names_the_life() {
    let rig = Rig::new();
    let nodes = rig.start(2).await;
    for (number, node) in nodes.iter().enumerate() {
        let stream = &name(0);
        let follow = async |from: &Value| {
            Lines::new(post(node, "/v1/feed", json!({"prefix": "streams/", "from": from})).await)
        };
        let life = async || {
            batch(node, json!([{"inspect": {"stream": stream}}])).await[0]["found"]["undeleted_ms"]
                .clone()
        };
        if number == 0 {
            create(node, stream).await;
            assert_eq!(life().await, Value::Null);
        }
        rig.host.sleep(Duration::from_secs(20)).await;
        let mut live = follow(&"now".into()).await;
        let position = live.next().await["position"].clone();
        delete(node, stream).await;
        let from_wal = next_change(&mut live).await["deleted_ms"].clone();
        rig.host.sleep(Duration::from_secs(20)).await;
        assert_eq!(next_change(&mut follow(&position).await).await["deleted_ms"], from_wal);

        let mut live = follow(&"now".into()).await;
        assert_eq!(from_wal, bring_back(node, stream).await);
        let began = next_change(&mut live).await["undeleted_ms"].clone();
        assert!(began.as_u64() > from_wal.as_u64());
        assert_eq!(life().await, began);
    }
}

#[tokio::test(start_paused = true)]
async fn a_feed_in_the_middle_of_a_stream_gives_its_next_life_once_and_from_its_beginning() {
    let mut rig = Rig::new();
    rig.config.tuning.chunk_bytes = 16 << 10;
    let node = &rig.start(1).await[0];
    create(node, &name(0)).await;
    for number in 0..40 {
        append(node, &name(0), number, &"x".repeat(4000)).await;
    }
    rig.host.sleep(Duration::from_secs(20)).await;
    let mut feed = open(node, FeedStart::Start).await;
    while soon(feed.next()).await.unwrap().changes.is_empty() {}
    let position = feed.position();
    drop(feed);
    delete(node, &name(0)).await;
    bring_back(node, &name(0)).await;
    rig.host.sleep(Duration::from_secs(20)).await;

    let changes = freshet_rig::feed::catch_up(node, position).await.changes;
    assert_eq!((changes[0].first(), changes[0].undeleted.is_some()), (Seq(0), true));
    assert_eq!(changes.iter().flat_map(StreamChange::records).count(), 40);
}

/// A subscription to the first stream by a pattern, and one that names it.
fn both_kinds() -> [Value; 2] {
    [config(), json!({"type": "pull-wake", "streams": [name(0)], "wake_stream": wake_stream()})]
}

/// Lets the node dispatch for a while, and claims the wake if there is one.
async fn claim(node: &Node) -> Value {
    node.host().timeout(Duration::from_secs(20), dispatch(node)).await;
    json_of(post(node, &format!("{PATH}/claim"), json!({"worker": "w"})).await).await
}

/// The numbers of the records that a wake tells of.
fn pending(wake: &Value) -> Vec<Range<u64>> {
    let seq = |offset: &Value| offset.as_str().unwrap().parse::<Offset>().unwrap().seq.0;
    let links = wake["streams"].as_array().into_iter().flatten();
    let ranges = links.map(|it| seq(&it["acked_offset"])..seq(&it["tail_offset"]));
    ranges.filter(|it| !it.is_empty()).collect()
}

#[tokio::test(start_paused = true)]
async fn records_that_a_deletion_has_hidden_from_their_wake_are_in_another_once_it_is_undone() {
    for (config, is_back_in_time) in
        both_kinds().into_iter().flat_map(|it| [(it.clone(), true), (it, false)])
    {
        let rig = Rig::new();
        let node = &rig.start(1).await[0];
        subscribe_with(node, config).await;
        append(node, &name(0), 0, "unread").await;
        let wake = claim(node).await;
        assert_eq!(pending(&wake).pop(), Some(0..1));
        delete(node, &name(0)).await;
        if is_back_in_time {
            bring_back(node, &name(0)).await;
        }
        acknowledge_all(node, &wake).await;
        if !is_back_in_time {
            bring_back(node, &name(0)).await;
        }
        assert_eq!(pending(&claim(node).await).pop(), Some(0..1));
    }
}

#[tokio::test(start_paused = true)]
async fn an_undo_wakes_for_no_record_that_is_older_than_the_subscription() {
    for config in both_kinds() {
        let rig = Rig::new();
        let node = &rig.start(1).await[0];
        create(node, &name(0)).await;
        append(node, &name(0), 0, "old").await;
        delete(node, &name(0)).await;
        rig.host.sleep(Duration::from_secs(60)).await;
        subscribe_with(node, config).await;
        delete(node, &name(0)).await;
        let oldest = list_deleted(node).await.into_iter().min_by_key(|it| it.deleted_ms).unwrap();
        assert_eq!(undelete(node, &oldest).await.undeleted, 1);
        append(node, &name(0), 1, "new").await;
        assert_eq!(pending(&claim(node).await).pop(), Some(1..2));
    }
}

#[tokio::test(start_paused = true)]
async fn an_undo_wakes_for_no_record_that_was_acknowledged_well_before_the_deletion() {
    for config in both_kinds() {
        let rig = Rig::new();
        let node = &rig.start(1).await[0];
        subscribe_with(node, config).await;
        append(node, &name(0), 0, "billed").await;
        let pause = || rig.host.sleep(Duration::from_secs(15));
        let work = async {
            pause().await;
            let claim = async || {
                json_of(post(node, &format!("{PATH}/claim"), json!({"worker": "w"})).await).await
            };
            acknowledge_all(node, &claim().await).await;
            pause().await;
            delete(node, &name(0)).await;
            pause().await;
            bring_back(node, &name(0)).await;
            append(node, &name(0), 1, "new").await;
            pause().await;
            claim().await
        };
        tokio::select! {
            biased;
            wake = work => assert_eq!(pending(&wake).pop(), Some(1..2)),
            () = dispatch(node) => unreachable!(),
        }
    }
}
