//! A snapshot that is put back refuses the offsets and positions that followed it. A crash or a stop refuses none.

use freshet_admission::Tenant;
use freshet_core::feed::{CommitRequest, FeedError};
use freshet_core::stream::{Op, Refusal};
use freshet_core::{Offset, StreamName};
use freshet_node::Node;
use freshet_rig::feed::{last_position, refuses_position};
use freshet_rig::restored_streams::end_of;
use freshet_rig::snapshots::snapshot;
use freshet_rig::{Rig, append, create, name};
use futures::future::join_all;

const STREAMS: usize = 8;

/// What readers have saved after one append to every stream.
struct Saved {
    offsets: Vec<Offset>,
    position: String,
}

impl Saved {
    async fn after_append(node: &Node, counter: u64) -> Self {
        let offsets = join_all((0..STREAMS).map(async |stream| {
            append(node, &name(stream), counter, "record").await;
            end_of(node, name(stream)).await
        }));
        Self { offsets: offsets.await, position: last_position(node).await }
    }

    async fn assert_judged(&self, node: &Node, is_refused: bool) {
        assert_eq!(refuses_position(node, &self.position).await, is_refused);
        for (stream, &offset) in self.offsets.iter().enumerate() {
            let refusal = node.call(name(stream), Op::read(offset.into())).await.err();
            assert_eq!(refusal, is_refused.then_some(Refusal::OtherStream));
        }
    }
}

async fn begin(count: usize) -> (Rig, Vec<Node>, Saved) {
    let rig = Rig::new();
    let nodes = rig.start(count).await;
    join_all((0..STREAMS).map(async |stream| create(&nodes[0], &name(stream)).await)).await;
    let saved = Saved::after_append(&nodes[0], 0).await;
    (rig, nodes, saved)
}

/// Starts on the snapshot, and judges both before and after the streams have reached the same numbers again.
async fn assert_told_apart(put_back: &Rig, count: usize, shared: &Saved, later: &Saved) {
    let nodes = put_back.start(count).await;
    later.assert_judged(&nodes[0], true).await;
    let own = Saved::after_append(&nodes[0], 1).await;
    for node in &nodes {
        shared.assert_judged(node, false).await;
        own.assert_judged(node, false).await;
        later.assert_judged(node, true).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_snapshot_of_running_nodes_refuses_what_those_nodes_gave_out_later() {
    for count in [1, 3] {
        let (rig, nodes, shared) = begin(count).await;
        let put_back = snapshot(&rig).await;
        let later = Saved::after_append(&nodes[0], 1).await;
        drop(nodes);
        assert_told_apart(&put_back, count, &shared, &later).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_snapshot_of_a_stopped_cluster_refuses_what_its_next_nodes_gave_out() {
    for is_drained in [false, true] {
        let (rig, nodes, shared) = begin(1).await;
        if is_drained {
            nodes[0].drain().await;
        }
        drop(nodes);
        let put_back = snapshot(&rig).await;
        let later = Saved::after_append(&rig.start(1).await[0], 1).await;
        assert_told_apart(&put_back, 1, &shared, &later).await;
    }
}

/// The snapshot's command log ends long before the position's.
#[tokio::test(start_paused = true)]
async fn a_group_takes_no_commit_of_a_position_that_a_snapshot_has_discarded() {
    let (rig, mut nodes, shared) = begin(1).await;
    let put_back = snapshot(&rig).await;
    for _ in 0..5 {
        drop(nodes);
        nodes = rig.start(1).await;
    }
    let later = Saved::after_append(&nodes[0], 1).await;
    drop(nodes);

    let node = put_back.start(1).await.remove(0);
    let streams = node.streams(Tenant::DEFAULT);
    let group = StreamName::new("groups/1").unwrap();
    let join = CommitRequest::join(group, "streams/".to_owned(), "worker".to_owned());
    let generation = Some(streams.commit_feed(&join).await.unwrap().generation);
    let commit_of =
        |it: Saved| CommitRequest { generation, position: Some(it.position), ..join.clone() };
    assert!(matches!(streams.commit_feed(&commit_of(later)).await, Err(FeedError::BadPosition)));
    streams.commit_feed(&commit_of(shared)).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn crashes_and_full_stops_change_no_offset_and_refuse_no_position() {
    let (rig, mut nodes, first) = begin(1).await;
    let mut saved = vec![first];
    for round in 1..=6 {
        if round % 3 == 0 {
            nodes[0].drain().await;
        }
        drop(nodes);
        nodes = rig.start(1 + round as usize % 2).await;
        for earlier in &saved {
            earlier.assert_judged(&nodes[0], false).await;
        }
        assert_eq!(end_of(&nodes[0], name(0)).await, saved[saved.len() - 1].offsets[0]);
        saved.push(Saved::after_append(&nodes[0], round).await);
    }
}

#[tokio::test(start_paused = true)]
async fn a_snapshot_of_a_cluster_that_has_never_run_refuses_what_its_first_node_gave_out() {
    let rig = Rig::new();
    let (store, database, bucket) =
        (rig.store.clone(), rig.database.clone(), rig.config.bucket_name.clone());
    freshet_recovery::init(rig.host.clone(), store, rig.log_stores.opener(), database, bucket)
        .await
        .unwrap();
    let put_back = snapshot(&rig).await;
    let first_run = async |rig: &Rig| {
        let node = rig.start(1).await.remove(0);
        join_all((0..STREAMS).map(async |stream| create(&node, &name(stream)).await)).await;
        (Saved::after_append(&node, 0).await, node)
    };
    let (later, _) = first_run(&rig).await;
    let (own, node) = first_run(&put_back).await;
    own.assert_judged(&node, false).await;
    later.assert_judged(&node, true).await;
}
