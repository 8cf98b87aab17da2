//! A stream with a TTL lives while it is tailed, and for its TTL after that.

use std::pin::pin;
use std::time::Duration;

use freshet_core::cluster::{Command, Plan};
use freshet_core::stream::{Answer, Configure, Create, Expiry, Op, Refusal, Settings, Start};
use freshet_core::{Seq, StreamName};
use freshet_host::Event;
use freshet_node::{Node, Tail};
use freshet_rig::ttl::{
    LONG, TTL, assert_stream_outlives_a_cut, carry_all_but, create_and_tail, exists,
    outlives_a_cut, tail,
};
use freshet_rig::wiretap::Wiretap;
use freshet_rig::{Rig, TTL_LAG, append, name, name_at, owns, plan_shard, soon, stamped};
use futures::FutureExt;
use futures::future::{self, LocalBoxFuture};

/// The time that readers who were cut off have to reconnect.
const GRACE: Duration = Duration::from_secs(10);

async fn assert_delivers(tail: &mut Tail, node: &Node, name: &StreamName) {
    append(node, name, 0, "still here").await;
    assert!(soon(tail.next()).await.unwrap().bodies().eq([b"still here"]));
}

/// An owner, another node, and a stream that has been tailed through that one for a long time.
async fn long_tailed(rig: &Rig) -> (Node, Node, StreamName, Tail) {
    let mut nodes = rig.start(2).await;
    let (owner, other) = (nodes.remove(0), nodes.remove(0));
    let name = name_at(&owner);
    let tail = create_and_tail(&other, &name).await;
    rig.host.sleep(LONG).await;
    (owner, other, name, tail)
}

#[tokio::test(start_paused = true)]
async fn the_ttl_starts_when_the_last_reader_leaves() {
    let mut rig = Rig::new();
    rig.config.idle_after = Duration::from_millis(100);
    let (owner, _other, name, tail) = long_tailed(&rig).await;
    drop(tail);
    rig.host.sleep(TTL - Duration::from_millis(100) + TTL_LAG.start).await;
    assert!(exists(&owner, &name).await);
    rig.host.sleep(TTL / 8 + (TTL_LAG.end - TTL_LAG.start)).await;
    assert!(!exists(&owner, &name).await);
}

#[tokio::test(start_paused = true)]
async fn a_reader_whose_response_was_ended_can_come_back_even_to_a_new_owner() {
    let rig = Rig::new();
    let (_owner, other, name, first) = long_tailed(&rig).await;
    drop(first);
    plan_shard(&other, &name, Plan::Move(other.epoch().unwrap())).await;
    rig.until("the move", async || owns(&other, &name)).await;
    assert_delivers(&mut tail(&other, &name).await, &other, &name).await;
}

#[tokio::test(start_paused = true)]
async fn a_handoff_does_not_expire_a_stream_under_a_reader_that_has_stalled() {
    let rig = Rig::new();
    let (owner, other, name, mut tail) = long_tailed(&rig).await;
    owner.drain().await;
    assert!(exists(&other, &name).await);
    rig.host.sleep(LONG).await;
    assert!(exists(&other, &name).await);
    assert_delivers(&mut tail, &other, &name).await;
}

#[tokio::test(start_paused = true)]
async fn a_failover_that_takes_longer_than_the_ttl_does_not_expire_a_tailed_stream() {
    let rig = Rig::new();
    let (owner, (new_owner, faults)) = (rig.start(1).await.remove(0), rig.start_faulty().await);
    let name = name_at(&owner);
    let mut tail = create_and_tail(&new_owner, &name).await;
    let fences = faults.hold("put log/");
    drop(owner);
    rig.host.sleep(LONG).await;
    drop(fences);
    rig.until("the failover", async || owns(&new_owner, &name)).await;
    rig.until_replayed(&new_owner).await;
    assert_eq!(new_owner.list("", None, 10).await.unwrap().streams.len(), 1);
    assert_delivers(&mut tail, &new_owner, &name).await;
}

#[tokio::test(start_paused = true)]
async fn a_broken_link_does_not_expire_a_tailed_stream() {
    let mut rig = Rig::new();
    let (tap, name) = (Wiretap::new(&mut rig).await, name(0));
    let mut tail = None;
    tap.reconnect(async {
        tail = Some(create_and_tail(&tap.relay, &name).await);
        rig.host.sleep(LONG).await;
    })
    .await;
    rig.host.sleep(Duration::from_millis(100)).await;
    assert!(exists(&tap.owner, &name).await);
    tap.reconnect(assert_delivers(&mut tail.unwrap(), &tap.relay, &name)).await;
}

#[tokio::test(start_paused = true)]
async fn a_stream_expires_if_its_readers_die_with_their_relay_or_with_the_owner() {
    for dies_with_owner in [false, true] {
        let rig = Rig::new();
        let (owner, other, name, tail) = long_tailed(&rig).await;
        let (dead, survivor) = if dies_with_owner { (owner, other) } else { (other, owner) };
        drop(dead);
        drop(tail);
        rig.host.sleep(LONG / 2).await;
        assert!(!exists(&survivor, &name).await);
    }
}

pub async fn move_to(rig: &Rig, node: &Node, name: &StreamName) {
    plan_shard(node, name, Plan::Move(node.epoch().unwrap())).await;
    rig.until("the move", async || owns(node, name)).await;
}

/// Nothing asks for the stream meanwhile, so no owner ever has it in memory.
#[tokio::test(start_paused = true)]
async fn moves_and_failovers_do_not_renew_the_grace_of_a_reader_that_is_gone() {
    for (by_failover, every) in [(false, 300), (false, 5000), (true, 3000)] {
        let rig = Rig::new();
        let (owner, other, name, tail) = long_tailed(&rig).await;
        drop(owner);
        drop(tail);
        let (mut nodes, left) = (vec![other], rig.host.now());
        nodes.extend(rig.start(1).await);
        while rig.host.now() - left < LONG {
            rig.host.sleep(Duration::from_millis(every)).await;
            nodes.sort_by_key(|node| owns(node, &name));
            if by_failover {
                nodes[1] = rig.try_start().await.unwrap();
                let is_owned = async || nodes.iter().any(|node| owns(node, &name));
                rig.until("the failover", is_owned).await;
            } else {
                move_to(&rig, &nodes[0], &name).await;
            }
        }
        assert!(!exists(&nodes[0], &name).await, "failovers: {by_failover}, every {every} ms");
    }
}

#[tokio::test(start_paused = true)]
async fn a_move_just_after_the_last_reader_has_left_does_not_prolong_the_ttl() {
    let rig = Rig::new();
    let (_owner, other, name, tail) = long_tailed(&rig).await;
    drop(tail);
    let expired = rig.host.sleep(TTL + TTL / 8 + TTL_LAG.end);
    move_to(&rig, &other, &name).await;
    expired.await;
    assert!(!exists(&other, &name).await);
}

/// The reader comes back after the first move, and leaves 3 s before the second.
#[tokio::test(start_paused = true)]
async fn a_grace_is_neither_cut_short_by_one_readers_return_nor_renewed_by_a_second_move() {
    let rig = Rig::new();
    let (owner, other, name, mut tail) = long_tailed(&rig).await;
    move_to(&rig, &other, &name).await;
    let nearly_expired = rig.host.sleep(GRACE + TTL - TTL / 8 + TTL_LAG.start);
    assert_delivers(&mut tail, &other, &name).await;
    drop(tail);
    rig.host.sleep(Duration::from_secs(3)).await;
    move_to(&rig, &owner, &name).await;
    nearly_expired.await;
    assert!(exists(&owner, &name).await);
    rig.host.sleep(TTL / 4 + (TTL_LAG.end - TTL_LAG.start)).await;
    assert!(!exists(&owner, &name).await);
}

#[tokio::test(start_paused = true)]
async fn a_compaction_keeps_the_grace_as_it_is() {
    let mut rig = Rig::new();
    rig.config.reclaim_within = Duration::from_secs(3);
    let (owner, other, name, tail) = long_tailed(&rig).await;
    drop(owner);
    drop(tail);
    rig.until("the failover", async || owns(&other, &name)).await;
    rig.until_replayed(&other).await;
    let nearly_expired = rig.host.sleep(GRACE + TTL - TTL / 8 + TTL_LAG.start);
    let compactions = rig.host.count(Event::Compacted);
    rig.until("a compaction", async || rig.host.count(Event::Compacted) > compactions).await;
    let third = rig.start(1).await.remove(0);
    move_to(&rig, &third, &name).await;
    nearly_expired.await;
    assert!(exists(&other, &name).await);
    rig.host.sleep(TTL / 4 + (TTL_LAG.end - TTL_LAG.start)).await;
    assert!(!exists(&other, &name).await);
}

#[tokio::test(start_paused = true)]
async fn compaction_expires_a_stream_only_once_its_readers_have_left() {
    let mut rig = Rig::new();
    rig.config.reclaim_within = Duration::from_secs(2);
    let (owner, _other, name, tail) = long_tailed(&rig).await;
    owner.drain().await;
    rig.host.sleep(LONG).await;
    assert_eq!(rig.host.count(Event::StreamExpired), 0, "{name} was being tailed");
    drop(tail);
    rig.until("the expiry", async || rig.host.count(Event::StreamExpired) == 1).await;
}

#[tokio::test(start_paused = true)]
async fn a_stream_that_stays_tailed_costs_no_log_entries() {
    let rig = Rig::new();
    let (node, faults) = rig.start_faulty().await;
    let _tail = create_and_tail(&node, &name(0)).await;
    rig.until_trimmed().await;
    // By then the idle batch has followed the creation.
    rig.host.sleep(Duration::from_millis(300)).await;
    let before = faults.calls("put log/").len();
    rig.host.sleep(LONG).await;
    assert_eq!(faults.calls("put log/").len(), before);
}

#[tokio::test(start_paused = true)]
async fn a_tail_ends_when_its_streams_fixed_time_has_come() {
    let rig = Rig::new();
    let node = &rig.start(1).await[0];
    let settings = Settings { expiry: Expiry::At(rig.host.wall() + TTL), ..Settings::default() };
    node.call(name(0), Op::Create(Create { settings, ..Create::default() })).await.unwrap();
    let mut tail = tail(node, &name(0)).await;
    let ended = rig.host.timeout(TTL + TTL / 4, tail.next()).await;
    assert_eq!(ended, Some(Err(Refusal::NotFound)));
}

/// What else happens while a relay cannot reach an owner.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Meanwhile {
    Nothing,
    ShardMovesToThatOwner,
    DatabaseIsDown,
    RelayIsSealed,
}

#[tokio::test(start_paused = true)]
async fn a_tailed_stream_does_not_expire_however_long_its_relay_cannot_reach_the_owner() {
    use Meanwhile::*;
    for meanwhile in [Nothing, ShardMovesToThatOwner, DatabaseIsDown, RelayIsSealed] {
        let mut rig = Rig::new();
        let (far, far_faults) = rig.start_faulty().await;
        let middle = rig.intercept(&far, "hidden");
        let carrying = async |cut, work: LocalBoxFuture<'_, ()>| {
            future::select(pin!(carry_all_but(&middle, cut)), work).await;
        };
        let mut others = Vec::new();
        let start = async {
            for weight in [rig.config.weight, rig.config.weight, 0] {
                rig.config.weight = weight;
                others.push(rig.start_faulty().await);
            }
        };
        carrying(None, start.boxed_local()).await;
        let [(near, near_faults), (_, other_faults), (relay, relay_faults)] = &others[..] else {
            unreachable!()
        };
        let name = name_at(if meanwhile == ShardMovesToThatOwner { near } else { &far });
        let mut tail = None;
        let subscribe = async { tail = Some(create_and_tail(relay, &name).await) };
        carrying(None, subscribe.boxed_local()).await;

        let outage = async {
            let _silence = match meanwhile {
                DatabaseIsDown => [&far_faults, near_faults, other_faults, relay_faults]
                    .map(|faults| faults.hold("sql"))
                    .into(),
                RelayIsSealed => vec![relay_faults.hold("sql")],
                Nothing | ShardMovesToThatOwner => {
                    let shard = far.seed().hash(&name);
                    near.propose(Command::Pin { shard, node: far.epoch() }).await.unwrap();
                    Vec::new()
                }
            };
            if meanwhile == RelayIsSealed {
                // An owner may not hear of a sealed node's readers, so they are sent elsewhere in time.
                let ended = rig.host.timeout(GRACE + TTL, tail.as_mut().unwrap().next()).await;
                assert_eq!(ended, Some(Err(Refusal::Unavailable)));
                tail = Some(self::tail(near, &name).await);
            }
            rig.host.sleep(LONG).await;
            assert!(owns(&far, &name));
            assert!(exists(&far, &name).await, "{meanwhile:?}");
        };
        carrying(relay.epoch(), outage.boxed_local()).await;
        let repaired = async {
            assert_delivers(&mut tail.unwrap(), &far, &name).await;
            rig.host.sleep(LONG / 2).await;
            assert!(!exists(&far, &name).await);
        };
        carrying(None, repaired.boxed_local()).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_stalled_reader_keeps_its_stream_at_a_node_that_is_cut_from_the_owner_and_the_database() {
    assert_stream_outlives_a_cut(async |relay| create_and_tail(relay, &name(0)).await).await;
}

#[tokio::test(start_paused = true)]
async fn a_stalled_reader_at_a_node_that_is_cut_off_keeps_a_stream_whose_ttl_it_does_not_know_of() {
    let stall = async |relay: &Node| {
        let created = relay.call(name(0), Op::Create(Create::default())).await;
        let Ok(Answer::Created(info)) = created else { panic!("{created:?}") };
        let tail = tail(relay, &name(0)).await;
        let expiry = Some(Expiry::Idle { seconds: TTL.as_secs() });
        let change = Configure { stream: Some(info.id), expiry, ..Configure::default() };
        relay.call(name(0), Op::Configure(change)).await.unwrap();
        tail
    };
    assert!(outlives_a_cut(stall).await);
}

#[tokio::test(start_paused = true)]
async fn a_ttl_outlasts_a_time_in_which_its_clients_relay_cannot_reach_the_owner() {
    let mut rig = Rig::new();
    let owner = rig.start(1).await.remove(0);
    let middle = rig.intercept(&owner, "hidden");
    rig.config.weight = 0;
    let relays = tokio::select! {
        biased;
        () = carry_all_but(&middle, None) => unreachable!(),
        started = rig.start(3) => started,
    };
    drop(create_and_tail(&owner, &name(0)).await);
    let keep_trying = async {
        loop {
            relays[0].call(name(0), stamped(0, "in vain")).await.unwrap_err();
            rig.host.sleep(TTL / 4).await;
        }
    };
    rig.host
        .timeout(LONG, future::join(keep_trying, carry_all_but(&middle, relays[0].epoch())))
        .await;
    assert!(exists(&owner, &name(0)).await);
    rig.host.timeout(GRACE + TTL, carry_all_but(&middle, None)).await;
    assert!(!exists(&owner, &name(0)).await);
}

/// The owner decides the tail's read again, since the object that it was reading has been deleted.
#[tokio::test(start_paused = true)]
async fn a_stream_expires_though_its_reader_left_during_a_read_that_was_retried() {
    let mut rig = Rig::new();
    (rig.config.stream_object_bytes, rig.config.reclaim_within) = (0, Duration::from_secs(6));
    let node = rig.start(1).await.remove(0);
    let expiry = Expiry::Idle { seconds: LONG.as_secs() };
    let settings = Settings { expiry, ..Settings::default() };
    node.call(name(0), Op::Create(Create { settings, ..Create::default() })).await.unwrap();
    append(&node, &name(0), 0, "trimmed").await;
    drop(node);
    let (node, faults) = rig.start_faulty().await;
    rig.until_spilled().await;
    rig.host.sleep(Duration::from_secs(1)).await;

    let read = faults.hold("get streams/");
    let mut tail = node.tail(name(0), Start::Oldest);
    assert!(tail.next().now_or_never().is_none());
    read.caught(1).await;
    drop(tail);
    node.call(name(0), Op::Trim { before: Seq(1) }).await.unwrap();
    rig.until("no stream object", async || rig.keys("streams/").await.is_empty()).await;
    assert!(exists(&node, &name(0)).await);
    drop(read);
    rig.host.sleep(LONG + GRACE).await;
    assert!(!exists(&node, &name(0)).await);
}

#[tokio::test(start_paused = true)]
async fn a_ttl_counts_from_the_late_acknowledgement_of_a_creation_an_append_or_a_repeat() {
    let expiry = Expiry::Idle { seconds: TTL.as_secs() };
    let settings = Settings { expiry, ..Settings::default() };
    let create = Op::Create(Create { settings, ..Create::default() });
    let ops = [create.clone(), create, stamped(0, "once"), stamped(0, "once")];
    for late in 0..ops.len() {
        let rig = Rig::new();
        let (node, faults) = rig.start_faulty().await;
        for op in &ops[..late] {
            node.call(name(0), op.clone()).await.unwrap();
        }
        rig.host.sleep(TTL / 4).await;
        let outage = faults.hold("put log/");
        let mend = rig.host.sleep(TTL * 3 / 2).map(|()| drop(outage));
        tokio::join!(node.call(name(0), ops[late].clone()), mend).0.unwrap();
        rig.host.sleep(TTL).await;
        assert!(exists(&node, &name(0)).await, "it expired early after call {late}");
        rig.host.sleep(TTL / 8).await;
        assert!(!exists(&node, &name(0)).await, "it expired late after call {late}");
    }
}
