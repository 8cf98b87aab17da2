//! How a stream begins, shrinks and ends, and what a change that is sent again may do.

use freshet_core::stream::{
    Answer, Append, Create, Expiry, Op, Read, Refusal, Start, StreamHead, TailState,
};
use freshet_core::{Seq, Timestamp};
use proptest::collection::vec;
use proptest::prelude::*;

use crate::owner::{Owner, create, records, stamped};

#[test]
fn creating_again_succeeds_only_with_the_same_settings() {
    let mut owner = Owner::with_stream(Expiry::Never);
    assert!(matches!(owner.ask(create(Expiry::Never)), Ok(Answer::Found(_))));
    assert_eq!(owner.ask(create(Expiry::Idle { seconds: 1 })), Err(Refusal::Exists));
    let closed = Op::Create(Create { closed: true, ..Create::default() });
    assert_eq!(owner.ask(closed), Err(Refusal::Exists));
    assert_eq!(owner.log.len(), 1);
}

#[test]
fn an_append_creates_a_stream_only_if_it_asks_to_and_is_stored() {
    let mut owner = Owner::default();
    let creating = |counter| Append { or_create: Some(Expiry::Never), ..stamped(0, 0, counter, 1) };
    assert_eq!(owner.append(records(1)), Err(Refusal::NotFound));
    assert!(owner.append(creating(1)).is_err());
    assert!(!owner.exists_at(0));
    assert!(!owner.append(creating(0)).unwrap().duplicate);
    assert!(owner.append(creating(0)).unwrap().duplicate);
}

#[test]
fn a_name_that_is_used_again_inherits_nothing() {
    let mut owner = Owner::with_stream(Expiry::Never);
    let append = Append { writer_seq: Some("z".into()), close: true, ..stamped(0, 3, 0, 2) };
    owner.append(append).unwrap();
    let old = Op::Read(Read { from: Start::Oldest, stream: Some(owner.head.id), paging: None });
    assert_eq!(owner.ask(Op::Delete), Ok(Answer::Deleted));
    assert_eq!(owner.ask(Op::Delete), Err(Refusal::NotFound));

    owner.ask(create(Expiry::Never)).unwrap();
    assert_eq!(owner.ask(old), Err(Refusal::NotFound));
    let ack = owner.append(Append { writer_seq: Some("a".into()), ..stamped(0, 0, 0, 1) });
    assert_eq!(ack.unwrap().records, Some(Seq(0)..Seq(1)));
}

#[test]
fn trimming_goes_neither_back_nor_past_the_tail() {
    let mut owner = Owner::with_stream(Expiry::Never);
    owner.append(records(5)).unwrap();
    assert_eq!(owner.ask(Op::Trim { before: Seq(6) }), Err(Refusal::BeyondTail { next: Seq(5) }));
    for (before, first) in [(3, 3), (1, 3), (5, 5)] {
        let answer = owner.ask(Op::Trim { before: Seq(before) });
        assert_eq!(answer, owner.ask(Op::Inspect));
        assert_eq!((owner.head.first, owner.head.next), (Seq(first), Seq(5)));
    }
}

#[test]
fn a_deadline_holds_whatever_is_done_and_no_clock_brings_the_stream_back() {
    let mut owner = Owner::with_stream(Expiry::At(Timestamp(1000)));
    (owner.now_ms, owner.tailed) = (999, TailState::Now);
    owner.append(records(1)).unwrap();
    assert!(!owner.exists_at(1000));
    assert!(!owner.exists_at(0));
}

#[test]
fn a_waiting_reader_keeps_an_idle_stream_alive_and_inspecting_does_not() {
    let mut owner = Owner::with_stream(Expiry::Idle { seconds: 16 });
    owner.tailed = TailState::Now;
    assert!(owner.exists_at(100_000));
    owner.tailed = TailState::Until(Timestamp(100_000));
    assert!(owner.exists_at(115_999));
    assert!(!owner.exists_at(117_000));
}

#[test]
fn the_longest_idle_time_does_not_wrap_around() {
    assert!(Owner::with_stream(Expiry::Idle { seconds: u64::MAX }).exists_at(u64::MAX - 1));
}

proptest! {
    #[test]
    fn an_idle_stream_outlives_its_last_use_by_its_time_and_at_most_a_sixteenth_more(
        uses in vec((prop_oneof![0u64..500, 0u64..16_000], any::<bool>()), 0..40),
    ) {
        let mut owner = Owner::with_stream(Expiry::Idle { seconds: 16 });
        for (pause_ms, reads) in uses {
            owner.now_ms += pause_ms;
            owner.ask(if reads { Op::read(Start::Oldest) } else { Op::Append(records(1)) })?;
        }
        let last_use = owner.now_ms;
        prop_assert!(owner.exists_at(last_use + 15_999));
        prop_assert!(!owner.exists_at(last_use + 17_000));
    }
}

#[test]
fn many_reads_of_an_idle_stream_log_little() {
    let mut owner = Owner::with_stream(Expiry::Idle { seconds: 16 });
    for now_ms in 0..10_000 {
        owner.now_ms = now_ms;
        owner.ask(Op::read(Start::Oldest)).unwrap();
    }
    assert_eq!(owner.log.len(), 10);
}

#[test]
fn a_change_sent_again_to_the_same_stream_is_decided_as_usual() {
    let mut owner = Owner::with_stream(Expiry::Never);
    owner.ask(Op::Delete).unwrap();
    let sent = Some(owner.moment());
    let append = Op::Append(Append { or_create: Some(Expiry::Never), ..stamped(0, 0, 0, 1) });
    for again in [false, true] {
        let answer = owner.resend(append.clone(), sent);
        assert!(matches!(answer, Ok(Answer::Appended(ack)) if ack.duplicate == again));
    }
}

#[test]
fn a_change_sent_again_never_reaches_a_later_stream_even_if_the_tombstone_is_gone() {
    let append = Op::Append(Append { or_create: Some(Expiry::Never), ..stamped(0, 0, 0, 1) });
    let changes = [append, create(Expiry::Never), Op::Trim { before: Seq(0) }, Op::Delete];
    for (forgets, recreates) in [(false, false), (false, true), (true, false), (true, true)] {
        let mut owner = Owner::with_stream(Expiry::Never);
        let sent = Some(owner.moment());
        owner.ask(Op::Delete).unwrap();
        if forgets {
            (owner.head, owner.forgotten) = (StreamHead::default(), owner.moment());
        }
        if recreates {
            owner.ask(create(Expiry::Never)).unwrap();
        }
        for change in changes.clone() {
            assert_eq!(owner.resend(change, sent), Err(Refusal::Unknown));
        }
        assert_eq!(owner.resend(Op::Inspect, sent).is_ok(), recreates);
    }
}
