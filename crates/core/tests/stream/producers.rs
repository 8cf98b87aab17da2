//! Which appends are stored, and what their retries are told.

use freshet_core::Seq;
use freshet_core::stream::{Append, ContentType, Expiry, Op, Refusal};
use proptest::collection::vec;
use proptest::prelude::*;

use crate::owner::{Owner, records, stamped};

proptest! {
    #[test]
    fn a_retry_stores_nothing_and_gets_its_own_numbers_among_the_latest_32_or_none(
        bursts in vec((0usize..3, 1usize..4, prop_oneof![1usize..3, 1usize..40]), 1..30),
    ) {
        let mut owner = Owner::with_stream(Expiry::Never);
        let mut acked = [vec![], vec![], vec![]];
        for (producer, size, appends) in bursts {
            let acked = &mut acked[producer];
            for _ in 0..appends {
                let tail = owner.head.next;
                let ack = owner.append(stamped(producer, 0, acked.len() as u64, size))?;
                prop_assert_eq!(&ack.records, &Some(tail..tail + size as u64));
                prop_assert!(!ack.duplicate);
                acked.push(ack.records);
            }
            let logged = owner.log.len();
            for (counter, original) in acked.iter().enumerate() {
                let ack = owner.append(stamped(producer, 0, counter as u64, 7))?;
                prop_assert!(ack.duplicate);
                prop_assert_eq!(ack.highest_counter, Some(acked.len() as u64 - 1));
                prop_assert_eq!(ack.records, original.clone().filter(|_| acked.len() - counter <= 32));
            }
            prop_assert_eq!(owner.log.len(), logged);
        }
    }
}

#[test]
fn a_producer_may_not_skip_a_counter() {
    let mut owner = Owner::with_stream(Expiry::Never);
    let gap = |expected, received| Err(Refusal::ProducerGap { expected, received });
    assert_eq!(owner.append(stamped(0, 5, 1, 1)), gap(0, 1));
    owner.append(stamped(0, 5, 0, 1)).unwrap();
    assert_eq!(owner.append(stamped(0, 5, 2, 1)), gap(1, 2));
    assert_eq!(owner.append(stamped(0, 5, u64::MAX, 1)), gap(1, u64::MAX));
    assert_eq!(owner.head.next, Seq(1));
}

#[test]
fn a_new_epoch_starts_at_zero_and_fences_only_its_own_producer() {
    let mut owner = Owner::with_stream(Expiry::Never);
    owner.append(stamped(0, 0, 0, 1)).unwrap();
    assert_eq!(owner.append(stamped(0, 1, 1, 1)), Err(Refusal::EpochStartsLate));
    assert!(!owner.append(stamped(0, 1, 0, 1)).unwrap().duplicate);
    for counter in [0, 1] {
        assert_eq!(
            owner.append(stamped(0, 0, counter, 1)),
            Err(Refusal::StaleProducer { epoch: 1 })
        );
    }
    assert_eq!(owner.append(stamped(0, 1, 0, 1)).unwrap().records, Some(Seq(1)..Seq(2)));
    assert!(!owner.append(stamped(1, 0, 0, 1)).unwrap().duplicate);
}

#[test]
fn a_refused_append_uses_up_no_counter_and_a_stored_one_is_never_refused() {
    let mut owner = Owner::with_stream(Expiry::Never);
    let guarded = |counter, writer_seq: &'static str, if_next| Append {
        writer_seq: Some(writer_seq.into()),
        if_next: Some(Seq(if_next)),
        ..stamped(0, 0, counter, 1)
    };
    owner.append(guarded(0, "2", 0)).unwrap();
    assert_eq!(owner.append(guarded(1, "2", 1)), Err(Refusal::WriterSeqRegressed));
    assert_eq!(owner.append(guarded(1, "10", 1)), Err(Refusal::WriterSeqRegressed));
    assert_eq!(owner.append(guarded(1, "3", 0)), Err(Refusal::NotNext { next: Seq(1) }));
    assert_eq!(
        owner.append(Append { content_type: ContentType::JSON, ..guarded(1, "3", 1) }),
        Err(Refusal::WrongContentType { expected: ContentType::BINARY })
    );
    assert!(!owner.append(guarded(1, "3", 1)).unwrap().duplicate);

    owner.append(Append { close: true, ..records(0) }).unwrap();
    owner.ask(Op::Trim { before: Seq(2) }).unwrap();
    let retry = owner.append(guarded(0, "2", 0)).unwrap();
    assert_eq!((retry.records, retry.closed_at), (Some(Seq(0)..Seq(1)), Some(Seq(2))));
}

#[test]
fn a_closed_stream_takes_no_records_and_may_be_closed_again() {
    let mut owner = Owner::with_stream(Expiry::Never);
    let last = Append { close: true, ..stamped(0, 0, 0, 2) };
    assert_eq!(owner.append(last.clone()).unwrap().closed_at, Some(Seq(2)));
    for refused in [records(1), stamped(0, 0, 1, 1), stamped(0, 1, 0, 1), stamped(1, 0, 3, 1)] {
        assert_eq!(owner.append(refused), Err(Refusal::Closed { next: Seq(2) }));
    }
    for repeated in [last, Append { close: true, ..records(0) }] {
        let ack = owner.append(repeated).unwrap();
        assert_eq!((ack.duplicate, ack.closed_at), (true, Some(Seq(2))));
    }
    assert_eq!(owner.log.len(), 2);
}

#[test]
fn a_close_with_a_condition_succeeds_only_where_the_closed_stream_ends() {
    let mut owner = Owner::with_stream(Expiry::Never);
    owner.append(Append { close: true, ..records(2) }).unwrap();
    let close_at = |next| Append { close: true, if_next: Some(Seq(next)), ..records(0) };
    for next in [1, 3] {
        assert_eq!(owner.append(close_at(next)), Err(Refusal::NotNext { next: Seq(2) }));
    }
    assert!(owner.append(close_at(2)).unwrap().duplicate);
}
