//! How long a request that cannot be served is kept waiting.

use std::time::Duration;

use freshet_admission::Tenant;
use freshet_core::LogPosition;
use freshet_core::cluster::{Command, Member, Plan};
use freshet_core::codec::Versioned;
use freshet_core::stream::fork::Fork;
use freshet_core::stream::{Op, Refusal, Shortage, Start};
use freshet_meta::Database;
use freshet_node::Requester;
use freshet_rig::{Rig, create, impatient, name, owns, plan_shard, stamped};
use futures::FutureExt;
use futures::future::join_all;

const PROMISED: Duration = Duration::from_secs(10);

const AT_ONCE: Duration = Duration::from_millis(600);

#[tokio::test(start_paused = true)]
async fn time_spent_queueing_counts_against_every_kind_of_request() {
    let rig = Rig::new();
    let (node, faults) = rig.start_faulty().await;
    create(&node, &name(0)).await;
    let arrived = rig.host.now();
    rig.host.sleep(Duration::from_secs(8)).await;

    let _outages = (faults.hold("sql"), faults.hold("put log/"));
    let streams = node.streams(Requester { arrived: Some(arrived), ..Requester::default() });
    let mut tail = streams.tail(name(0), Start::Oldest);
    let requests = [
        ("append", streams.call(name(0), stamped(0, "a")).map(|it| it.is_err()).boxed_local()),
        ("read", streams.call(name(0), Op::Inspect).map(|it| it.is_err()).boxed_local()),
        ("fork", streams.fork(name(1), Fork::of(name(0))).map(|it| it.is_err()).boxed_local()),
        ("listing", streams.list("", None, 10).map(|it| it.is_err()).boxed_local()),
        ("tail", tail.next().map(|it| it.is_err()).boxed_local()),
    ];
    let late = join_all(requests.map(async |(kind, is_refused)| {
        assert!(is_refused.await, "the {kind} was served");
        (rig.host.now() - arrived >= PROMISED).then_some(kind)
    }));
    assert_eq!(Vec::from_iter(late.await.into_iter().flatten()), [""; 0]);
}

#[tokio::test(start_paused = true)]
async fn a_fork_whose_client_gives_up_is_refused_at_once_by_a_full_wal() {
    let rig = Rig::new();
    let (node, faults) = rig.start_faulty().await;
    create(&node, &name(0)).await;
    create(&node, &name(1)).await;
    let _outage = faults.hold("put log/");
    let mut appends = Vec::new();
    for counter in 0..20 {
        appends.push(node.call(name(1), stamped(counter, &"x".repeat(64 << 10))));
        rig.host.sleep(Duration::from_millis(100)).await;
    }

    let fork = node.streams(impatient(Tenant::DEFAULT)).fork(name(2), Fork::of(name(0)));
    assert_eq!(
        rig.host.timeout(AT_ONCE, fork).await,
        Some(Err(Refusal::Overloaded(Shortage::Log)))
    );
}

#[tokio::test(start_paused = true)]
async fn a_listing_whose_client_gives_up_is_refused_at_once_when_memory_is_short() {
    let rig = Rig::new();
    let (node, faults) = rig.start_faulty().await;
    let _outages = (faults.hold("sql"), faults.hold("put log/"));
    let mut crowd = join_all((0..1000).map(|_| node.list("", None, 10)));
    assert!(rig.host.timeout(Duration::from_secs(1), &mut crowd).await.is_none());

    let listing = node.streams(impatient(Tenant::DEFAULT)).list("", None, 10);
    let refusal = rig.host.timeout(AT_ONCE, listing).await.map(Result::err);
    assert_eq!(refusal, Some(Some(Refusal::Overloaded(Shortage::Memory))));
}

/// The relay's loop runs a little more often than its scans are due when it holds calls in a cluster
/// of this size, so it could miss a scan by a whole round.
#[tokio::test(start_paused = true)]
async fn a_held_call_is_refused_with_time_to_spare_in_a_cluster_of_1200_nodes() {
    let rig = Rig::new();
    let node = rig.start(1).await.remove(0);
    let member = Member::clone(&node.map().members[&node.epoch().unwrap()]);
    let _black_hole = rig.intercept(&node, "node");
    for _ in 1..1200 {
        let join = Command::Join(member.clone()).to_bytes();
        rig.database.propose(LogPosition(0), join).await.unwrap();
    }
    rig.until("the joins", async || node.map().members.len() == 1200).await;
    let unreachable = *node.map().members.keys().next_back().unwrap();
    plan_shard(&node, &name(0), Plan::Move(unreachable)).await;
    rig.until("the move", async || !owns(&node, &name(0))).await;

    let waits = (0..50).map(async |number| {
        rig.host.sleep(Duration::from_millis(10) * number).await;
        let sent = rig.host.now();
        assert_eq!(node.call(name(0), Op::Inspect).await, Err(Refusal::Unavailable));
        rig.host.now() - sent
    });
    let waits = join_all(waits).await;
    let expected = Duration::from_millis(9500)..Duration::from_millis(9800);
    assert!(waits.iter().all(|wait| expected.contains(wait)), "{waits:?}");
}
