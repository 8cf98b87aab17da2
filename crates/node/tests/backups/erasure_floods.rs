//! One tenant's many erasures take neither a node's memory nor the database from the others.

use std::future::poll_fn;

use freshet_admission::Tenant;
use freshet_core::erasure::{ErasureRoot, ErasureScope, PlannedErasure, RestoredFork};
use freshet_core::stream::Refusal;
use freshet_core::stream::fork::Fork;
use freshet_core::{Seq, StreamId};
use freshet_node::Node;
use freshet_rig::{Rig, create, name};
use futures::FutureExt;
use futures::future::{join, join_all, select_ok, try_join_all};

const PAGE: usize = 1000;

async fn small_node() -> (Rig, Node) {
    let mut rig = Rig::new();
    rig.config.memory_bytes = 128 << 20;
    let node = rig.start(1).await.remove(0);
    (rig, node)
}

/// Makes a hundred such requests at once, and watches the node's memory for requests until one has succeeded.
async fn assert_flood_fits(node: &Node, request: impl AsyncFn() -> Result<(), Refusal>) {
    let memory = node.admission().requests.memory();
    let mut first = select_ok((0..100).map(|_| Box::pin(request())));
    let watched = poll_fn(|context| {
        let progress = first.poll_unpin(context);
        assert!(memory.used() <= memory.limit(), "{} of {} bytes", memory.used(), memory.limit());
        progress
    });
    assert_eq!(watched.await.map(drop), Ok(()));
}

#[tokio::test(start_paused = true)]
async fn erasures_by_id_wait_for_memory() {
    let (_rig, node) = small_node().await;
    let root = |number| ErasureRoot { name: name(number), id: StreamId::default() };
    let (roots, streams) = (Vec::from_iter((0..PAGE).map(root)), node.streams(Tenant::DEFAULT));
    let erase = async || streams.erase_roots(roots.clone(), None, &|_| true).await.map(drop);
    assert_flood_fits(&node, erase).await;
}

#[tokio::test(start_paused = true)]
async fn links_of_restored_forks_wait_for_memory() {
    let (_rig, node) = small_node().await;
    let fork = |it| RestoredFork { name: name(it), id: <_>::default(), ancestor: name(PAGE + it) };
    let (forks, streams) = (Vec::from_iter((0..PAGE).map(fork)), node.streams(Tenant::DEFAULT));
    assert_flood_fits(&node, async || streams.link_restored_forks(forks.clone()).await).await;
}

#[tokio::test(start_paused = true)]
async fn erasures_of_a_stream_with_many_forks_take_few_at_a_time_while_memory_is_short() {
    let (_rig, node) = small_node().await;
    create(&node, &name(0)).await;
    try_join_all((1..PAGE).map(|number| node.fork(name(number), Fork::of(name(0))))).await.unwrap();
    let streams = node.streams(Tenant::DEFAULT);
    assert_flood_fits(&node, async || streams.erase(name(0), &|_| false).await.map(drop)).await;
}

#[tokio::test(start_paused = true)]
async fn fences_share_their_commands_and_another_tenants_does_not_wait_behind_them() {
    let (rig, node) = small_node().await;
    let fence = async |tenant, number| {
        let scope = ErasureScope::Prefix(format!("{tenant}/{number}/"));
        let planned = PlannedErasure { scope, log_end: Seq(1 << 20) };
        let streams = node.streams(Tenant::from_hash(tenant));
        streams.erase_roots(Vec::new(), Some(&planned), &|_| true).await.unwrap();
        (rig.host.now(), node.map().position)
    };
    let before = node.map().position;
    let (flood, other) = join(join_all((0..PAGE).map(|it| fence(1, it))), fence(2, 0)).await;
    let commands = node.map().position - before;
    assert!(commands < 50, "{commands} commands");
    assert!(flood.iter().filter(|&&ended| ended < other).count() < PAGE / 4);
}
