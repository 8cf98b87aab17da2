//! A feed gives a record the same key after any restores, and gives that key to no other record.

use std::collections::BTreeMap;
use std::time::Duration;

use freshet_core::stream::Op;
use freshet_core::stream::fork::Fork;
use freshet_node::{Node, StreamSelection};
use freshet_rig::backups::Vault;
use freshet_rig::restored_streams::{restore, restore_until, select};
use freshet_rig::snapshots::snapshot;
use freshet_rig::{Rig, create, name, stamped};
use serde_json::json;

use crate::http::{Lines, batch, post};
use crate::lives::{bring_back, next_change};

/// Each key that a feed has given, with its stream and its record. No two records here have the same body.
#[derive(Default)]
struct SeenKeys(BTreeMap<String, String>);

impl SeenKeys {
    /// Reads the feed from its start, and returns how many records it has, and how many of those are new.
    async fn catch_up(&mut self, node: &Node) -> (usize, usize) {
        let request = json!({"prefix": "streams/", "records": true, "live": false});
        let mut lines = Lines::new(post(node, "/v1/feed?keys=true", request).await);
        let (mut given, before) = (BTreeMap::new(), self.0.len());
        loop {
            let line = lines.next().await;
            assert!(line["error"].is_null(), "{line}");
            if line["up_to_date"] == true {
                return (given.len(), self.0.len() - before);
            }
            let change = &line["change"];
            for (index, body) in change["base64"].as_array().into_iter().flatten().enumerate() {
                let key = change["keys"][index].as_str().unwrap().to_owned();
                let record = format!("{} {:.20}", change["stream"], body.as_str().unwrap());
                assert_eq!(*self.0.entry(key.clone()).or_insert(record.clone()), record);
                given.insert(key, record);
            }
        }
    }
}

async fn add(node: &Node, stream: usize, body: &str) {
    let Op::Append(mut append) = stamped(0, body) else { unreachable!() };
    append.stamp = None;
    node.call(name(stream), Op::Append(append)).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn keys_outlast_every_sequence_of_three_restores_and_tell_reused_numbers_apart() {
    for kinds in 0..8 {
        let mut rig = Rig::new();
        let mut node = rig.start(1).await.remove(0);
        let mut seen = SeenKeys::default();
        create(&node, &name(0)).await;
        for round in 0..3 {
            add(&node, 0, &format!("saved {round}")).await;
            let vault = Vault::of(&rig);
            let backup = vault.take().await;
            // The next round's record gets this one's number.
            add(&node, 0, &format!("lost {round}")).await;
            assert_eq!(seen.catch_up(&node).await, (round + 2, 2));
            if kinds >> round & 1 == 0 {
                let selection = StreamSelection { restore_id: Some(1), ..select("streams/", true) };
                restore(&node, (&vault, &backup), selection).await;
            } else {
                (rig, node) = vault.restore(&backup).await;
            }
            assert_eq!(seen.catch_up(&node).await, (round + 1, 0), "kinds {kinds:b}");
        }
        node.call(name(0), Op::Delete).await.unwrap();
        create(&node, &name(0)).await;
        add(&node, 0, "of a later stream").await;
        assert_eq!(seen.catch_up(&node).await, (1, 1));
    }
}

#[tokio::test(start_paused = true)]
async fn an_unfinished_copy_and_a_restored_fork_keep_their_own_records_keys() {
    let rig = Rig::new();
    let node = &rig.start(1).await[0];
    let mut seen = SeenKeys::default();
    create(node, &name(0)).await;
    node.fork(name(1), Fork::of(name(0))).await.unwrap();
    for number in 0..3 {
        add(node, 1, &number.to_string().repeat(600_000)).await;
    }
    assert_eq!(seen.catch_up(node).await, (3, 3));
    let vault = Vault::of(&rig);
    let backup = vault.take().await;
    node.call(name(1), Op::Delete).await.unwrap();
    let mut calls = 1;
    while restore_until(node, (&vault, &backup), select("streams/", false), calls).await.is_err() {
        calls += 1;
        assert_eq!(seen.catch_up(node).await.1, 0);
    }
    assert_eq!(seen.catch_up(node).await, (3, 0));
}

#[tokio::test(start_paused = true)]
async fn a_record_that_follows_a_snapshot_does_not_get_a_discarded_ones_key() {
    let rig = Rig::new();
    let node = rig.start(1).await.remove(0);
    let mut seen = SeenKeys::default();
    create(&node, &name(0)).await;
    add(&node, 0, "saved").await;
    let put_back = snapshot(&rig).await;
    add(&node, 0, "discarded").await;
    assert_eq!(seen.catch_up(&node).await, (2, 2));
    drop(node);

    let node = &put_back.start(1).await[0];
    add(node, 0, "in its place").await;
    assert_eq!(seen.catch_up(node).await, (2, 1));
}

#[tokio::test(start_paused = true)]
async fn a_restored_streams_records_have_the_same_keys_in_its_next_life() {
    let rig = Rig::new();
    let node = &rig.start(1).await[0];
    create(node, &name(0)).await;
    add(node, 0, "restored").await;
    let vault = Vault::of(&rig);
    let backup = vault.take().await;
    let selection = StreamSelection { restore_id: Some(1), ..select("streams/", true) };
    restore(node, (&vault, &backup), selection).await;
    let follow = async |from: &str| {
        let request = json!({"prefix": "streams/", "records": true, "from": from});
        Lines::new(post(node, "/v1/feed?keys=true", request).await)
    };
    rig.host.sleep(Duration::from_secs(20)).await;
    let key = next_change(&mut follow("start").await).await["keys"][0].clone();

    // The feed first meets the stream when it is already deleted.
    let mut lines = follow("now").await;
    while lines.next().await["up_to_date"] != true {}
    let last = json!({"append": {"stream": name(0), "base64": ["bGFzdA=="]}});
    batch(node, json!([last, {"delete": {"stream": name(0)}}])).await;
    assert!(next_change(&mut lines).await["keys"].is_array());
    assert_eq!(next_change(&mut lines).await["deleted"], true);
    bring_back(node, &name(0)).await;
    assert_eq!(next_change(&mut lines).await["keys"][0], key);
}
