//! When an owner may answer: once the writes that the answer reflects are durable, and the read
//! barrier has shown that the node is still the owner.

use std::time::Duration;

use freshet_core::Seq;
use freshet_core::stream::{Answer, Create, Op, Refusal, Start};
use freshet_rig::{Rig, append, create, name, read_all, soon, stamped};
use futures::FutureExt;
use futures::future::join_all;

#[tokio::test(start_paused = true)]
async fn nothing_is_acknowledged_shown_or_checkpointed_before_it_is_durable() {
    let rig = Rig::new();
    let (node, faults) = rig.start_faulty().await;
    join_all([0, 1].map(async |stream| create(&node, &name(stream)).await)).await;
    let mut tail = node.tail(name(0), Start::Oldest);
    tail.next().await.unwrap();
    rig.until_trimmed().await;
    let checkpoints = faults.calls("put runs/");

    let log = faults.hold("put log/");
    let mut calls = [
        ("an acknowledgement", 0, stamped(0, "a")),
        ("a duplicate's answer", 0, stamped(0, "a")),
        ("a deletion", 1, Op::Delete),
        ("not found", 1, Op::read(Start::Oldest)),
        ("a creation", 2, Op::Create(Create::default())),
        ("a conflict", 2, Op::Create(Create { closed: true, ..Create::default() })),
        ("a new stream", 2, Op::read(Start::Oldest)),
        ("a new stream's tail position", 2, Op::Inspect),
    ]
    .map(|(what, stream, op)| (what, node.call(name(stream), op)));
    assert_eq!(read_all(&node, &name(0)).await, Ok(Vec::new()));
    let position = node.call(name(0), Op::Inspect).await;
    assert!(matches!(position, Ok(Answer::Found(info)) if info.next == Seq(0)), "a tail position");
    log.caught(10).await;
    for (what, call) in &mut calls {
        assert_eq!(call.now_or_never(), None, "{what}");
    }
    assert_eq!(tail.next().now_or_never(), None);
    assert_eq!(faults.calls("put runs/"), checkpoints);

    drop(log);
    let refusals = join_all(calls.map(|(_, call)| call)).await.into_iter().filter_map(Result::err);
    assert_eq!(refusals.collect::<Vec<_>>(), [Refusal::NotFound, Refusal::Exists]);
    assert_eq!(tail.next().await.unwrap().bodies().collect::<Vec<_>>(), [b"a"]);
    let position = node.call(name(0), Op::Inspect).await;
    assert!(matches!(position, Ok(Answer::Found(info)) if info.next == Seq(1)));
}

#[tokio::test(start_paused = true)]
async fn an_owner_that_has_been_replaced_unawares_answers_nothing() {
    let ops = [
        (0, Op::read(Start::Oldest)),
        (0, Op::Inspect),
        (0, Op::Create(Create::default())),
        (0, stamped(0, "stale")),
        (1, Op::Inspect),
    ];
    for (stream, op) in ops {
        let rig = Rig::new();
        let (old, faults) = rig.start_faulty().await;
        create(&old, &name(0)).await;
        let _cut = ["sql", "get seals/"].map(|calls| faults.hold(calls));
        let new_owner = &rig.start(1).await[0];
        append(new_owner, &name(0), 0, "fresh").await;
        create(new_owner, &name(1)).await;

        // A new key's blank is no write past a fence.
        let keys = rig.keys("log/").await;
        let writes =
            || keys.iter().map(|key| faults.calls(&format!("put {key}")).len()).sum::<usize>();
        let slots = writes();
        let outcome = old.call(name(stream), op.clone()).await;
        assert!(matches!(outcome, Err(Refusal::Unavailable | Refusal::Unknown)), "{outcome:?}");
        assert_eq!(old.epoch(), None, "{op:?}");
        // The batch and its second object are sent together.
        assert_eq!(writes(), slots + 2, "it wrote on past a fence");
    }
}

#[tokio::test(start_paused = true)]
async fn no_check_from_before_a_request_counts_however_recent() {
    let rig = Rig::new();
    let (node, faults) = rig.start_faulty().await;
    create(&node, &name(0)).await;
    let tenure = node.map().shard_of(node.seed().hash(&name(0))).epoch;

    let check = faults.hold_answers("sql catch up");
    check.caught(1).await;
    rig.seal(node.epoch().unwrap()).await;
    let call = node.call(name(0), Op::Inspect);
    rig.host.sleep(Duration::from_millis(1)).await;
    drop(check);
    let Ok(Answer::Found(info)) = call.await else { panic!("the stream is lost") };
    assert!(info.epoch > tenure, "the sealed epoch answered");
}

#[tokio::test(start_paused = true)]
async fn a_release_waits_for_the_last_entry_and_nothing_is_answered_once_it_is_sent() {
    let rig = Rig::new();
    let (node, faults) = rig.start_faulty().await;
    create(&node, &name(0)).await;
    rig.until_trimmed().await;

    let (_map, log) = (faults.hold("sql catch up"), faults.hold("put log/"));
    let release = faults.hold_answers("sql commit command");
    let earlier_commands = faults.calls("sql commit command");
    let last = node.call(name(0), stamped(0, "last"));
    let checks = async {
        log.caught(10).await;
        assert_eq!(faults.calls("sql commit command"), earlier_commands);
        drop(log);
        last.await.unwrap();
        release.caught(1).await;
        assert_eq!(read_all(&node, &name(0)).await, Err(Refusal::Unavailable));
    };
    soon(async { futures::join!(node.drain(), checks) }).await;
    drop(node);
    assert_eq!(read_all(&rig.start(1).await[0], &name(0)).await.unwrap(), ["last"]);
}

#[tokio::test(start_paused = true)]
async fn a_batch_from_before_a_request_confirms_nothing_however_late_it_is_heard_to_land() {
    let rig = Rig::new();
    let (old, faults) = rig.start_faulty().await;
    create(&old, &name(0)).await;
    let _cut = ["sql", "get seals/"].map(|calls| faults.hold(calls));
    let landing = faults.hold_answers("put log/");
    let deletion = old.call(name(0), Op::Delete);
    landing.caught(2).await;

    let new_owner = &rig.start(1).await[0];
    create(new_owner, &name(0)).await;

    let inspection = old.call(name(0), Op::Inspect);
    drop(landing);
    assert_eq!(deletion.await, Ok(Answer::Deleted));
    assert_eq!(inspection.await, Err(Refusal::Unavailable));
}

#[tokio::test(start_paused = true)]
async fn large_answers_hurry_the_ownership_check_and_small_ones_share_it() {
    let rig = Rig::new();
    let node = rig.start(1).await.remove(0);
    let time_twenty_reads = async |stream, record_bytes| {
        create(&node, &name(stream)).await;
        append(&node, &name(stream), 0, &"x".repeat(record_bytes)).await;
        let began = rig.host.now();
        for _ in 0..20 {
            read_all(&node, &name(stream)).await.unwrap();
        }
        rig.host.now() - began
    };
    assert!(time_twenty_reads(0, 1 << 20).await < Duration::from_millis(40));
    assert!(time_twenty_reads(1, 100).await > Duration::from_millis(60));
}
