//! Writes whose answer a relay never got. None is ever stored twice, or out of order.

use std::num::NonZeroU32;
use std::time::Duration;

use freshet_admission::Tenant;
use freshet_core::cluster::Plan;
use freshet_core::stream::{
    Annotate, Answer, Append, Create, Expiry, Op, Outcome, ProducerId, Refusal, Retention,
    Settings, Stamp, Start, Terms,
};
use freshet_core::{Bodies, Seq, StreamName};
use freshet_node::Node;
use freshet_rig::short_store::{Limits, ShortStore};
use freshet_rig::wiretap::Wiretap;
use freshet_rig::{Rig, create, name, name_at, plan_shard, read_all, stamped};
use futures::future::join_all;
use tokio::io::AsyncWriteExt;

fn plain(body: &str) -> Op {
    Op::Append(Append { bodies: Bodies::one(body.as_bytes()).unwrap(), ..Append::default() })
}

fn number(outcome: Outcome) -> Seq {
    match outcome {
        Ok(Answer::Appended(ack)) if !ack.duplicate => ack.records.unwrap().start,
        other => panic!("{other:?}"),
    }
}

#[tokio::test(start_paused = true)]
async fn appends_in_flight_at_a_crash_succeed_once_and_in_order() {
    let rig = Rig::new();
    let (relay, (owner, faults)) = (rig.start(1).await.remove(0), rig.start_faulty().await);
    let name = name_at(&owner);
    create(&relay, &name).await;

    let unheard = faults.hold_answers("put log/");
    let ordered_calls = relay.ordered_calls();
    let stored = ordered_calls.call(name.clone(), plain("stored"));
    unheard.caught(1).await;
    let unsent = faults.hold("put log/");
    let lost = ordered_calls.call(name.clone(), plain("lost"));
    unsent.caught(1).await;
    drop(owner);
    let late = ordered_calls.call(name.clone(), plain("late"));

    assert_eq!([stored.await, lost.await, late.await].map(number), [0, 1, 2].map(Seq));
    assert_eq!(read_all(&relay, &name).await.unwrap(), ["stored", "lost", "late"]);
}

/// The outcome of a plain append that its owner had not stored when it died, behind one that it had stored unheard.
async fn append_in_flight_at_a_crash(retention: Option<Retention>) -> Outcome {
    let rig = Rig::new();
    let (relay, (owner, faults)) = (rig.start(1).await.remove(0), rig.start_faulty().await);
    let name = name_at(&owner);
    let settings = Settings { retention, ..Settings::default() };
    relay.call(name.clone(), Op::Create(Create { settings, ..Create::default() })).await.unwrap();
    relay.call(name.clone(), plain("old")).await.unwrap();
    rig.host.sleep(Duration::from_secs(5)).await;

    let unheard = faults.hold_answers("put log/");
    let ordered_calls = relay.ordered_calls();
    let stored = ordered_calls.call(name.clone(), plain("stored"));
    unheard.caught(1).await;
    let unsent = faults.hold("put log/");
    let lost = ordered_calls.call(name.clone(), plain("lost"));
    unsent.caught(1).await;
    drop(owner);
    assert_eq!(number(stored.await), Seq(1));
    lost.await
}

#[tokio::test(start_paused = true)]
async fn appends_in_flight_at_a_crash_succeed_though_their_stream_has_a_retention() {
    assert_eq!(number(append_in_flight_at_a_crash(None).await), Seq(2));
    let outcome = append_in_flight_at_a_crash(Some(NonZeroU32::MIN.into())).await;
    assert_eq!(number(outcome), Seq(2));
}

#[tokio::test(start_paused = true)]
async fn an_append_in_flight_at_a_crash_succeeds_though_another_client_has_just_trimmed() {
    let rig = Rig::new();
    let (relay, (owner, faults)) = (rig.start(1).await.remove(0), rig.start_faulty().await);
    let name = name_at(&owner);
    relay.call(name.clone(), create_with("old")).await.unwrap();

    let unheard = faults.hold_answers("put log/");
    let _trim = owner.call(name.clone(), Op::Trim { before: Seq(1) });
    unheard.caught(1).await;
    let unsent = faults.hold("put log/");
    let lost = relay.call(name.clone(), plain("lost"));
    unsent.caught(1).await;
    drop(owner);
    assert_eq!(number(lost.await), Seq(1));
    assert_eq!(read_all(&relay, &name).await.unwrap(), ["lost"]);
}

#[tokio::test(start_paused = true)]
async fn an_append_that_was_refused_unheard_does_not_come_in_behind_a_later_claim() {
    let not_next = Append { if_next: Some(Seq(7)), ..Append::default() };
    let not_next = Op::Append(Append { bodies: Bodies::one(b"b").unwrap(), ..not_next });
    let ops = [create_with("a"), not_next, Op::Claim { if_epoch: None }];
    let (outcomes, _) = through_a_crash(ops).await;
    assert_eq!(outcomes[1], Err(Refusal::Unavailable));
}

/// The producer's successor has appended in the old owner's last stored batch, so the new owner refuses any repeat.
#[tokio::test(start_paused = true)]
async fn a_producer_that_is_fenced_at_a_crash_learns_whether_its_appends_were_stored() {
    let append = |epoch, counter, body: &str| {
        let stamp = Some(Stamp { producer: ProducerId::new("p").unwrap(), epoch, counter });
        let bodies = Bodies::one(body.as_bytes()).unwrap();
        Op::Append(Append { bodies, stamp, ..Append::default() })
    };
    let rig = Rig::new();
    let (relay, (owner, faults)) = (rig.start(1).await.remove(0), rig.start_faulty().await);
    let name = name_at(&owner);
    create(&relay, &name).await;

    let (_unconfirmed, unheard) = (faults.hold("sql catch up"), faults.hold_answers("put log/"));
    let appends = [append(0, 0, "in time"), append(1, 0, "successor"), append(0, 1, "too late")];
    let [in_time, successor, too_late] = appends.map(|it| relay.call(name.clone(), it));
    unheard.caught(1).await;
    drop(owner);
    assert_eq!(number(in_time.await), Seq(0));
    successor.await.unwrap();
    assert_eq!(too_late.await, Err(Refusal::StaleProducer { epoch: 1 }));
    assert_eq!(read_all(&relay, &name).await.unwrap(), ["in time", "successor"]);
}

/// The new owner takes the repeat for a second close, since the stream's metadata lacks its patch by then.
#[tokio::test(start_paused = true)]
async fn a_close_that_was_stored_at_a_crash_succeeds_though_its_metadata_has_been_replaced() {
    let rig = Rig::new();
    let (relay, (owner, faults)) = (rig.start(1).await.remove(0), rig.start_faulty().await);
    let name = name_at(&owner);
    create(&relay, &name).await;
    let with_meta = |node: &Node, op, patch: &str| {
        let annotate = Annotate { meta: Some(patch.parse().unwrap()), ..Annotate::default() };
        let terms = Terms { annotate: Some(annotate.into()), ..Terms::default() };
        node.streams(Tenant::DEFAULT).call_conditional(name.clone(), op, terms)
    };

    let (_unconfirmed, unheard) = (faults.hold("sql catch up"), faults.hold_answers("put log/"));
    let close = Op::Append(Append { close: true, ..Append::default() });
    let closed = with_meta(&relay, close, r#"{"state": "done"}"#);
    let _replaced = with_meta(&relay, Op::Annotate { stream: None }, r#"{"state": "read"}"#);
    unheard.caught(1).await;
    drop(owner);
    let closed = closed.await;
    assert!(matches!(&closed, Ok(Answer::Appended(ack)) if ack.closed_at.is_some()), "{closed:?}");
}

#[tokio::test(start_paused = true)]
async fn an_append_that_is_found_in_a_dead_owners_wal_gets_an_offset_of_its_own_stream() {
    let rig = Rig::new();
    let (relay, (owner, faults)) = (rig.start(1).await.remove(0), rig.start_faulty().await);
    let name = name_at(&owner);
    create(&relay, &name).await;

    let unheard = faults.hold_answers("put log/");
    let stored = relay.call(name.clone(), plain("stored"));
    unheard.caught(1).await;
    drop(owner);
    let Ok(Answer::Appended(ack)) = stored.await else { panic!("the append has failed") };
    let read_on = || relay.call(name.clone(), Op::read(ack.offsets().unwrap().end.into()));
    read_on().await.unwrap();

    for op in [Op::Delete, Op::Create(Create::default()), plain("of a later stream")] {
        relay.call(name.clone(), op).await.unwrap();
    }
    assert_eq!(read_on().await, Err(Refusal::OtherStream));
}

#[tokio::test(start_paused = true)]
async fn an_append_that_was_refused_unheard_does_not_come_in_behind_a_later_change() {
    let rig = Rig::new();
    let (relay, (owner, faults)) = (rig.start(1).await.remove(0), rig.start_faulty().await);
    let name = name_at(&owner);

    let (_unconfirmed, stored) = (faults.hold("sql catch up"), faults.hold_answers("put log/"));
    let ordered_calls = relay.ordered_calls();
    let too_soon = ordered_calls.call(name.clone(), plain("too soon"));
    let created = ordered_calls.call(name.clone(), Op::Create(Create::default()));
    stored.caught(1).await;
    drop(owner);

    assert_eq!(too_soon.await, Err(Refusal::Unavailable));
    assert!(matches!(created.await, Ok(Answer::Created(_))));
    assert_eq!(read_all(&relay, &name).await, Ok(Vec::new()));
}

#[tokio::test(start_paused = true)]
async fn an_append_that_was_refused_unheard_does_not_undo_a_later_deletion() {
    let rig = Rig::new();
    let (relay, (owner, faults)) = (rig.start(1).await.remove(0), rig.start_faulty().await);
    let name = name_at(&owner);
    let closed = Op::Create(Create { closed: true, ..Create::default() });
    relay.call(name.clone(), closed).await.unwrap();

    let _unconfirmed = faults.hold("sql catch up");
    let Op::Append(append) = plain("too late") else { unreachable!() };
    let creating = Op::Append(Append { or_create: Some(Expiry::Never), ..append });
    let ordered_calls = relay.ordered_calls();
    let too_late = ordered_calls.call(name.clone(), creating);
    assert_eq!(ordered_calls.call(name.clone(), Op::Delete).await, Ok(Answer::Deleted));
    drop(owner);

    assert_eq!(too_late.await, Err(Refusal::Unavailable));
    assert_eq!(read_all(&relay, &name).await, Err(Refusal::NotFound));
}

#[tokio::test(start_paused = true)]
async fn an_append_that_was_refused_unheard_does_not_undo_a_deletion_that_went_unheard_too() {
    let rig = Rig::new();
    let (relay, (owner, faults)) = (rig.start(1).await.remove(0), rig.start_faulty().await);
    let name = name_at(&owner);
    let closed = Op::Create(Create { closed: true, ..Create::default() });
    relay.call(name.clone(), closed).await.unwrap();

    let (_unconfirmed, stored) = (faults.hold("sql catch up"), faults.hold_answers("put log/"));
    let Op::Append(append) = plain("too late") else { unreachable!() };
    let creating = Op::Append(Append { or_create: Some(Expiry::Never), ..append });
    let ordered_calls = relay.ordered_calls();
    let calls = [creating, Op::Delete].map(|op| ordered_calls.call(name.clone(), op));
    stored.caught(1).await;
    drop(owner);

    assert_eq!(join_all(calls).await[0], Err(Refusal::Unavailable));
    assert_eq!(read_all(&relay, &name).await, Err(Refusal::NotFound));
}

#[tokio::test(start_paused = true)]
async fn a_relay_that_has_joined_again_still_knows_its_later_changes() {
    let mut rig = Rig::new();
    let (new_owner, (owner, faults)) = (rig.start(1).await.remove(0), rig.start_faulty().await);
    rig.config.weight = 0;
    let relay = rig.try_start().await.unwrap();
    let (name, first_epoch) = (name_at(&owner), relay.epoch());
    assert_eq!(read_all(&relay, &name).await, Err(Refusal::NotFound));

    let (_unconfirmed, _unheard) = (faults.hold("sql catch up"), faults.hold_answers("put log/"));
    let ordered_calls = relay.ordered_calls();
    let too_soon = ordered_calls.call(name.clone(), plain("too soon"));
    rig.seal(first_epoch.unwrap()).await;
    rig.until("a new epoch", async || relay.epoch() > first_epoch).await;
    let stored = faults.hold_answers("put log/");
    let created = ordered_calls.call(name.clone(), Op::Create(Create::default()));
    stored.caught(2).await;
    drop(owner);

    assert_eq!(too_soon.await, Err(Refusal::Unavailable));
    assert!(matches!(created.await, Ok(Answer::Created(_))));
    assert_eq!(read_all(&new_owner, &name).await, Ok(Vec::new()));
}

#[tokio::test(start_paused = true)]
async fn a_log_that_has_been_collected_does_not_show_that_an_append_was_not_in_it() {
    let mut rig = Rig::new();
    let (new_owner, (owner, faults)) = (rig.start(1).await.remove(0), rig.start_faulty().await);
    rig.config.weight = 0;
    let (relay, relay_faults) = rig.start_faulty().await;
    let (name, dead) = (name_at(&owner), owner.epoch().unwrap());
    create(&relay, &name).await;

    let (stored, reads) = (faults.hold_answers("put log/"), relay_faults.hold("get log/"));
    let call = relay.call(name.clone(), plain("once"));
    stored.caught(1).await;
    drop(owner);
    rig.until("the recovery", async || relay.map().finished_log(dead).is_some()).await;
    rig.store.delete(&rig.keys(&format!("log/{dead}-32/")).await).await.unwrap();
    drop(reads);

    assert_eq!(call.await, Err(Refusal::Unknown));
    assert_eq!(read_all(&new_owner, &name).await.unwrap(), ["once"]);
}

#[tokio::test(start_paused = true)]
async fn an_append_is_not_sent_again_to_an_owner_that_lives_on() {
    let mut rig = Rig::new();
    let tap = Wiretap::new(&mut rig).await;
    let mut stray = tap.catch(plain("once")).await;
    stray.to_owner.write_all(&stray.bytes).await.unwrap();
    let records = async |node| read_all(node, &name(0)).await.unwrap();
    rig.until("the append", async || records(&tap.owner).await == ["once"]).await;
    tap.reconnect(async {
        assert_eq!(stray.outcome.await, Err(Refusal::Unknown));
        assert_eq!(records(&tap.relay).await, ["once"]);
    })
    .await;
}

/// The outcomes of ordered calls on a new name, whose owner stores what it takes and dies unheard.
async fn through_a_crash<const N: usize>(ops: [Op; N]) -> (Vec<Outcome>, Vec<String>) {
    let rig = Rig::new();
    let (outcomes, relay, name) = outcomes_through_a_crash(&rig, ops).await;
    (outcomes, read_all(&relay, &name).await.unwrap())
}

/// Also returns the node that is left, and the stream's name.
async fn outcomes_through_a_crash<const N: usize>(
    rig: &Rig,
    ops: [Op; N],
) -> (Vec<Outcome>, Node, StreamName) {
    let (relay, (owner, faults)) = (rig.start(1).await.remove(0), rig.start_faulty().await);
    let (name, ordered_calls) = (name_at(&owner), relay.ordered_calls());
    let (_unconfirmed, stored) = (faults.hold("sql catch up"), faults.hold_answers("put log/"));
    let calls = ops.map(|op| ordered_calls.call(name.clone(), op));
    stored.caught(1).await;
    drop(owner);
    (join_all(calls).await, relay, name)
}

fn create_with(body: &str) -> Op {
    Op::Create(Create { bodies: Bodies::one(body.as_bytes()).unwrap(), ..Create::default() })
}

#[tokio::test(start_paused = true)]
async fn a_change_that_found_no_stream_spares_the_one_that_a_later_ordered_call_created() {
    for first in [Op::Delete, Op::Trim { before: Seq(1) }, stamped(0, "too soon")] {
        let (outcomes, records) = through_a_crash([first, create_with("kept")]).await;
        assert!(matches!(outcomes[..], [Err(Refusal::Unavailable), Ok(Answer::Created(_))]));
        assert_eq!(records, ["kept"]);
    }
}

#[tokio::test(start_paused = true)]
async fn ordered_calls_that_were_all_stored_are_all_answered() {
    let ops = [create_with("a"), stamped(0, "b"), stamped(1, "c"), plain("d"), stamped(2, "e")];
    let (outcomes, records) = through_a_crash(ops).await;
    assert!(outcomes.iter().all(Result::is_ok), "{outcomes:?}");
    assert_eq!(records, ["a", "b", "c", "d", "e"]);
}

#[tokio::test(start_paused = true)]
async fn a_trim_that_may_be_in_the_log_is_neither_refused_nor_done_behind_later_ordered_calls() {
    let ops = [create_with("a"), Op::Trim { before: Seq(1) }, plain("b")];
    let (outcomes, records) = through_a_crash(ops).await;
    assert!(matches!(outcomes[..], [Ok(_), Err(Refusal::Unknown), Ok(_)]), "{outcomes:?}");
    assert_eq!(records, ["b"]);
}

#[tokio::test(start_paused = true)]
async fn a_skip_that_may_be_in_the_log_is_not_refused() {
    let ops = [create_with("a"), Op::Skip(Seq(1)..Seq(5)), plain("b")];
    let (outcomes, ..) = outcomes_through_a_crash(&Rig::new(), ops).await;
    assert!(matches!(outcomes[..], [Ok(_), Err(Refusal::Unknown), Ok(_)]), "{outcomes:?}");
}

/// The bodies that a read gave.
fn bodies(outcome: &Outcome) -> Vec<&[u8]> {
    match outcome {
        Ok(Answer::Read(chunk)) => chunk.bodies().collect(),
        other => panic!("{other:?}"),
    }
}

#[tokio::test(start_paused = true)]
async fn an_ordered_read_shows_no_later_change_that_was_stored_before_a_crash() {
    let read = || Op::read(Start::Oldest);
    for later in [plain("b"), stamped(0, "b")] {
        let (outcomes, _) = through_a_crash([create_with("a"), read(), later, read()]).await;
        assert!(matches!(outcomes[..3], [Ok(_), Err(Refusal::Unavailable), Ok(_)]), "{outcomes:?}");
        assert_eq!(bodies(&outcomes[3]), [b"a", b"b"]);
    }
}

#[tokio::test(start_paused = true)]
async fn ordered_reads_keep_their_places_among_changes_that_a_crash_has_lost() {
    let rig = Rig::new();
    let (relay, (owner, faults)) = (rig.start(1).await.remove(0), rig.start_faulty().await);
    let (name, ordered_calls) = (name_at(&owner), relay.ordered_calls());
    create(&relay, &name).await;

    let unsent = faults.hold("put log/");
    let read = || Op::read(Start::Oldest);
    let ops = [plain("a"), read(), stamped(0, "b"), read(), Op::Delete, read()];
    let calls = ops.map(|op| ordered_calls.call(name.clone(), op));
    unsent.caught(1).await;
    drop(owner);

    let outcomes = join_all(calls).await;
    assert_eq!(bodies(&outcomes[1]), [b"a"]);
    assert_eq!(bodies(&outcomes[3]), [b"a", b"b"]);
    assert_eq!(outcomes[4..], [Ok(Answer::Deleted), Err(Refusal::NotFound)]);
}

/// A read that is not ordered would be decided again, with the runs that have replaced its own.
#[tokio::test(start_paused = true)]
async fn an_ordered_read_whose_run_is_collected_is_not_repeated_behind_a_later_change() {
    let rig = Rig::new();
    let first = rig.start(1).await.remove(0);
    first.call(name(0), create_with(&"a".repeat(20_000))).await.unwrap();
    first.drain().await;
    let (node, faults) = rig.start_faulty().await;
    node.call(name(0), Op::Inspect).await.unwrap();
    let runs = rig.keys("runs/").await;
    let stalled = faults.hold(format!("get {}", runs[0]).leak());
    let ordered_calls = node.ordered_calls();
    let read = ordered_calls.call(name(0), Op::read(Start::Oldest));
    stalled.caught(1).await;

    // The checkpoint of this append changes the manifest.
    ordered_calls.call(name(0), plain("b")).await.unwrap();
    rig.until_trimmed().await;
    rig.store.delete(&runs).await.unwrap();
    drop(stalled);
    assert_eq!(read.await, Err(Refusal::Unavailable));
}

#[tokio::test(start_paused = true)]
async fn ordered_reads_keep_their_places_through_backpressure_moves_splits_and_a_crash() {
    const ROUNDS: usize = 60;
    let mut rig = Rig::new();
    let store = ShortStore::install(&mut rig);
    let mut nodes = rig.start(3).await;
    let (host, relay) = (&rig.host, nodes[0].clone());
    let write_and_read = async |stream: usize| {
        let name = name(stream);
        create(&relay, &name).await;
        let ordered_calls = relay.ordered_calls();
        let mut rounds = Vec::new();
        for round in 0..ROUNDS {
            let padding = String::from_iter((0..50).map(|_| host.random().to_string()));
            let ops = [plain(&format!("{round} {padding}")), Op::read(Start::Last(1))];
            rounds.push(join_all(ops.map(|op| ordered_calls.call(name.clone(), op))));
            host.sleep(host.part_of(Duration::from_millis(200))).await;
        }
        let outcomes = join_all(rounds).await;
        let round_of = |body: &String| body.split(' ').next().unwrap().parse::<usize>().unwrap();
        let stored = Vec::from_iter(read_all(&relay, &name).await.unwrap().iter().map(round_of));
        assert!(stored.is_sorted_by(|earlier, later| earlier < later), "{stored:?}");
        let mut reads = 0;
        for (round, outcomes) in outcomes.iter().enumerate() {
            if let Ok(Answer::Read(chunk)) = &outcomes[1] {
                let before = stored.iter().filter(|&&it| it <= round).count();
                assert_eq!(chunk.end(), Seq(before as u64), "round {round} of {stored:?}");
                reads += 1;
            }
        }
        reads
    };
    let disturb = async {
        host.sleep(Duration::from_secs(1)).await;
        *store.limits.lock() = Limits { bytes_per_s: Some(200e3), ..Limits::default() };
        for step in 0..12 {
            host.sleep(host.part_of(Duration::from_millis(800))).await;
            let target = nodes[host.random() as usize % nodes.len()].epoch().unwrap();
            let plan = if step % 3 == 0 { Plan::Split } else { Plan::Move(target) };
            plan_shard(&relay, &name(step), plan).await;
            match step {
                6 => *store.limits.lock() = Limits::default(),
                8 => drop(nodes.pop()),
                _ => {}
            }
        }
    };
    let (reads, ()) = futures::join!(join_all((0..24).map(write_and_read)), disturb);
    assert!(reads.iter().all(|&count| count > 0), "{reads:?}");
}
