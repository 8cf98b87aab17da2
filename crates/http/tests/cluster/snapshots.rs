//! A snapshot that is put back refuses the offsets and positions that followed it. A crash or a stop refuses none.

use freshet_core::{Offset, Seq};
use freshet_rig::restored_streams::end_of;
use freshet_rig::{Rig, append, create, name};
use serde_json::{Value, json};

use crate::http::{Lines, batch, post};

/// The offsets after the records of a page or a change, as a client makes them.
fn offsets_in(page: &Value) -> Vec<Offset> {
    let earlier = page["earlier_offsets"].as_array().into_iter().flatten();
    let known =
        earlier.chain([&page["next_offset"]]).map(|it| it.as_str().unwrap().parse().unwrap());
    let known: Vec<Offset> = known.collect();
    let first = Seq(page["first"].as_u64().unwrap());
    let numbers = (1..=page["base64"].as_array().unwrap().len() as u64).map(|count| first + count);
    numbers.map(|seq| known.iter().find(|it| seq <= it.seq).unwrap().tag.at(seq)).collect()
}

/// A later owner's salt would be refused by a snapshot, a fork or a backup from before that owner.
#[tokio::test(start_paused = true)]
async fn a_page_a_tail_and_a_feed_tell_the_offset_that_each_record_was_given() {
    let rig = Rig::new();
    create(&rig.start(1).await[0], &name(0)).await;
    let mut given = Vec::new();
    for count in [2, 1, 3] {
        let node = rig.start(1).await.remove(0);
        for _ in 0..count {
            append(&node, &name(0), given.len() as u64, "record").await;
            given.push(end_of(&node, name(0)).await);
        }
    }
    assert_ne!(given[0].tag, given[5].tag);
    let node = &rig.start(1).await[0];
    for from in 0..given.len() {
        let source = json!({"stream": name(0), "from": from});
        let results = batch(node, json!([{"read": source}])).await;
        assert_eq!(offsets_in(&results[0]["read"]), given[from..]);
        let mut tail = Lines::new(post(node, "/v1/tail", json!([source])).await);
        assert_eq!(offsets_in(&tail.next().await["read"]), given[from..]);
    }
    let request = json!({"prefix": "streams/", "records": true});
    let (mut feed, mut fed) = (Lines::new(post(node, "/v1/feed", request).await), Vec::new());
    while fed.len() < given.len() {
        let change = &feed.next().await["change"];
        if change["base64"].is_array() {
            fed.extend(offsets_in(change));
        }
    }
    assert_eq!(fed, given);
}
