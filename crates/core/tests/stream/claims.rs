//! Claims, and the other ways to write safely: a look-up of a free name, and an append that trims.

use freshet_core::stream::*;
use freshet_core::{BatchNo, LogicalTime, Seq, StreamId};

use crate::owner::{Owner, create, records, stamped};

pub fn held((stream, epoch): (StreamId, u64), counter: u64) -> Append {
    let producer = ProducerId::of_claims(stream);
    Append { stamp: Some(Stamp { producer, epoch, counter }), ..records(1) }
}

fn claim(owner: &mut Owner, if_epoch: Option<u64>) -> Result<(StreamId, u64), Refusal> {
    match owner.ask(Op::Claim { if_epoch })? {
        Answer::Claimed { epoch, info } => Ok((info.id, epoch)),
        other => panic!("a claim was answered with {other:?}"),
    }
}

fn look_up_name(owner: &mut Owner) -> LogicalTime {
    match owner.ask(Op::LookUpName) {
        Ok(Answer::LookedUp { last_deletion }) => last_deletion,
        other => panic!("a look-up was answered with {other:?}"),
    }
}

#[test]
fn a_claim_fences_every_earlier_holder_though_the_clock_stands_or_goes_back() {
    let mut owner = Owner::with_stream(Expiry::Never);
    let mut holders = Vec::new();
    for now_ms in [500, 500, 20, 0] {
        owner.now_ms = now_ms;
        let holder = claim(&mut owner, None).unwrap();
        for &earlier in &holders {
            for counter in 0..3 {
                let refusal = Refusal::StaleProducer { epoch: holder.1 };
                assert_eq!(owner.append(held(earlier, counter)), Err(refusal));
            }
        }
        assert!(matches!(owner.append(held(holder, 1)), Err(Refusal::ProducerGap { .. })));
        assert!(!owner.append(held(holder, 0)).unwrap().duplicate);
        assert!(owner.append(held(holder, 0)).unwrap().duplicate);
        assert!(!owner.append(held(holder, 1)).unwrap().duplicate);
        holders.push(holder);
    }
    assert_eq!(owner.head.next, Seq(8));
}

#[test]
fn nobody_writes_under_an_epoch_that_no_claim_has_given_out() {
    let mut owner = Owner::with_stream(Expiry::Never);
    assert_eq!(owner.append(held((owner.head.id, 0), 0)), Err(Refusal::NotFound));
    let (stream, epoch) = claim(&mut owner, None).unwrap();
    assert_eq!(owner.append(held((stream, epoch + 1), 0)), Err(Refusal::StaleProducer { epoch }));
}

#[test]
fn a_holder_writes_to_no_later_stream_of_the_name_though_that_has_the_same_epoch() {
    let mut owner = Owner::with_stream(Expiry::Never);
    let earlier = claim(&mut owner, None).unwrap();
    owner.ask(Op::Delete).unwrap();
    let creating = Append { or_create: Some(Expiry::Never), ..held(earlier, 0) };
    assert_eq!(owner.append(creating), Err(Refusal::NotFound));
    owner.ask(create(Expiry::Never)).unwrap();
    assert_eq!(claim(&mut owner, None).unwrap().1, earlier.1);
    assert_eq!(owner.append(held(earlier, 0)), Err(Refusal::NotFound));
}

#[test]
fn a_late_copy_of_a_conditional_claim_fences_nobody() {
    let mut owner = Owner::with_stream(Expiry::Never);
    let (_, first) = claim(&mut owner, Some(0)).unwrap();
    let holder = claim(&mut owner, Some(first)).unwrap();
    for late in [0, first] {
        assert_eq!(claim(&mut owner, Some(late)), Err(Refusal::StaleProducer { epoch: holder.1 }));
    }
    owner.append(held(holder, 0)).unwrap();
}

#[test]
fn a_claim_is_kept_in_the_head_however_many_producers_there_are() {
    let mut owner = Owner::with_stream(Expiry::Never);
    (0..5).for_each(|producer| assert!(owner.append(stamped(producer, 0, 0, 1)).is_ok()));
    let holder = claim(&mut owner, None).unwrap();
    owner.append(held(holder, 0)).unwrap();
    assert!(!owner.head.may_have_row_for(&ProducerId::of_claims(holder.0)));
}

#[test]
fn a_first_record_that_is_retried_after_a_look_up_is_stored_once_and_undoes_no_deletion() {
    let mut owner = Owner::with_stream(Expiry::Never);
    owner.ask(Op::Delete).unwrap();
    owner.last_deletion = Some(look_up_name(&mut owner));
    let first = Append { or_create: Some(Expiry::Never), ..stamped(1, 0, 0, 1) };
    assert!(!owner.append(first.clone()).unwrap().duplicate);
    assert!(owner.append(first.clone()).unwrap().duplicate);
    owner.ask(Op::Delete).unwrap();
    assert!(matches!(owner.append(first.clone()), Err(Refusal::DeletedSince { .. })));

    // Nor once compaction has dropped the tombstone.
    owner.forgotten = std::mem::take(&mut owner.head).cleared().unwrap();
    assert!(matches!(owner.append(first), Err(Refusal::DeletedSince { .. })));
}

#[test]
fn a_look_up_of_a_free_name_outlasts_the_dropping_of_older_tombstones() {
    let mut owner = Owner::with_stream(Expiry::Never);
    (0..3).for_each(|_| drop(owner.append(records(1))));
    owner.head = StreamHead::default();
    owner.last_deletion = Some(look_up_name(&mut owner));
    owner.forgotten = LogicalTime { batch: BatchNo(3), ..LogicalTime::default() };
    owner.append(Append { or_create: Some(Expiry::Never), ..records(1) }).unwrap();
}

#[test]
fn an_append_trims_before_itself_only_if_it_is_stored_now() {
    let mut owner = Owner::with_stream(Expiry::Never);
    owner.append(records(3)).unwrap();
    let snapshot = |next| Append { if_next: Some(Seq(next)), trim: true, ..stamped(1, 0, 0, 2) };
    assert_eq!(owner.append(snapshot(2)), Err(Refusal::NotNext { next: Seq(3) }));
    assert_eq!(owner.head.first, Seq(0));
    owner.append(snapshot(3)).unwrap();
    assert_eq!(owner.head.first..owner.head.next, Seq(3)..Seq(5));

    owner.append(records(1)).unwrap();
    assert_eq!(owner.append(snapshot(3)).unwrap().records, Some(Seq(3)..Seq(5)));
    assert_eq!(owner.head.first, Seq(3));
}
