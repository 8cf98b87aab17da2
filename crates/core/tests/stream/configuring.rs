//! Changes of a stream's expiry and retention, and the last records that a retention spares.

use std::num::NonZeroU32;

use freshet_core::stream::*;
use freshet_core::{Seq, Timestamp, codec};

use crate::owner::{Owner, create, records};

fn ttl(seconds: u64) -> Configure {
    Configure { expiry: Some(Expiry::Idle { seconds }), ..Configure::default() }
}

/// 0 stands for no retention.
fn retention(seconds: u32) -> Configure {
    Configure { retention: Some(NonZeroU32::new(seconds)), ..Configure::default() }
}

fn keep_last(count: u32) -> Configure {
    Configure { keep_last: Some(count), ..Configure::default() }
}

fn forever() -> Configure {
    Configure { expiry: Some(Expiry::Never), ..Configure::default() }
}

fn configure(owner: &mut Owner, now_ms: u64, change: Configure) {
    owner.now_ms = now_ms;
    owner.ask(Op::Configure(Configure { stream: Some(owner.head.id), ..change })).unwrap();
}

fn append_at(owner: &mut Owner, now_ms: u64) {
    owner.now_ms = now_ms;
    owner.append(records(1)).unwrap();
}

fn first_at(owner: &mut Owner, now_ms: u64) -> u64 {
    assert!(owner.exists_at(now_ms));
    owner.head.first.0
}

#[test]
fn a_temporary_stream_can_be_kept_and_a_new_ttl_counts_from_its_change() {
    let mut owner = Owner::with_stream(Expiry::Idle { seconds: 16 });
    configure(&mut owner, 15_000, forever());
    assert!(owner.exists_at(1_000_000));
    configure(&mut owner, 1_000_000, ttl(16));
    assert!(owner.exists_at(1_016_000));
    assert!(!owner.exists_at(1_017_000));
}

#[test]
fn records_keep_their_age_when_a_retention_changes_and_count_as_new_when_it_begins() {
    let mut owner = Owner::with_stream(Expiry::Never);
    append_at(&mut owner, 0);
    configure(&mut owner, 100_000, retention(16));
    append_at(&mut owner, 110_000);
    configure(&mut owner, 112_000, retention(160));
    assert_eq!(first_at(&mut owner, 269_000), 0);
    assert_eq!(first_at(&mut owner, 270_000), 1);
    configure(&mut owner, 271_000, retention(32));
    assert_eq!(first_at(&mut owner, 271_000), 2);
}

#[test]
fn a_much_shorter_retention_is_not_late_by_the_slack_of_the_longer() {
    let mut owner = Owner::with_stream(Expiry::Never);
    configure(&mut owner, 0, retention(160_000));
    append_at(&mut owner, 0);
    configure(&mut owner, 1_000, retention(16));
    append_at(&mut owner, 10_000);
    assert_eq!(first_at(&mut owner, 16_000), 0);
    assert_eq!(first_at(&mut owner, 18_000), 1);
}

#[test]
fn removing_a_retention_keeps_every_record() {
    let mut owner = Owner::with_stream(Expiry::Never);
    configure(&mut owner, 0, Configure { keep_last: Some(1), ..retention(16) });
    (0..3).for_each(|_| append_at(&mut owner, 0));
    configure(&mut owner, 1_000, retention(0));
    assert_eq!(first_at(&mut owner, 1_000_000), 0);
    assert_eq!(owner.ask(Op::Configure(keep_last(1))), Err(Refusal::NoRetention));
}

#[test]
fn the_last_records_stay_whatever_their_age_until_newer_ones_take_their_place() {
    let mut owner = Owner::with_stream(Expiry::Never);
    configure(&mut owner, 0, Configure { keep_last: Some(2), ..retention(16) });
    (0..5).for_each(|_| append_at(&mut owner, 0));
    assert_eq!(first_at(&mut owner, 16_000), 0);
    assert_eq!(first_at(&mut owner, 1_000_000), 3);
    assert_eq!(owner.head.next_deadline(), None, "a quiet stream must not be checked for ever");
    configure(&mut owner, 1_000_000, retention(32));
    append_at(&mut owner, 1_000_000);
    assert_eq!(first_at(&mut owner, 1_000_000), 4);
    configure(&mut owner, 1_000_000, keep_last(0));
    assert_eq!(first_at(&mut owner, 1_000_000), 5);
}

#[test]
fn many_spared_records_do_not_make_the_head_grow_or_a_young_one_go_early() {
    let mut owner = Owner::with_stream(Expiry::Never);
    configure(&mut owner, 0, Configure { keep_last: Some(10_000), ..retention(16) });
    (0..2_000).for_each(|step| append_at(&mut owner, step * 2_000));
    assert!(owner.head.cohorts.starts_and_deadlines().count() <= 32);
    configure(&mut owner, 4_000_000, keep_last(0));
    assert_eq!(first_at(&mut owner, 4_000_000), 1_992);
}

#[test]
fn a_change_that_shortens_must_name_its_stream_and_reaches_no_later_one() {
    let mut owner = Owner::with_stream(Expiry::Never);
    configure(&mut owner, 0, Configure { keep_last: Some(5), ..retention(60) });
    configure(&mut owner, 0, ttl(60));
    let id = owner.head.id;
    let fixed = Configure { expiry: Some(Expiry::At(Timestamp(1 << 40))), ..Configure::default() };
    for shorter in [ttl(59), fixed, retention(59), keep_last(4)] {
        assert_eq!(owner.ask(Op::Configure(shorter)), Err(Refusal::Unpinned { id }));
    }
    for longer in [ttl(60), ttl(61), forever(), retention(61), keep_last(6), retention(0)] {
        owner.ask(Op::Configure(longer)).unwrap();
    }
    for new in [ttl(1 << 30), retention(1 << 30)] {
        assert_eq!(owner.ask(Op::Configure(new)), Err(Refusal::Unpinned { id }));
    }

    owner.ask(Op::Delete).unwrap();
    owner.ask(create(Expiry::Never)).unwrap();
    let late = Op::Configure(Configure { stream: Some(id), ..ttl(1) });
    assert_eq!(owner.ask(late), Err(Refusal::NotFound));
    owner.last_deletion = Some(Default::default());
    assert!(matches!(owner.ask(Op::Configure(ttl(1))), Err(Refusal::DeletedSince { .. })));
}

#[test]
fn a_run_with_nothing_but_a_change_of_settings_knows_when_something_is_due() {
    for change in [ttl(16), retention(16)] {
        let mut owner = Owner::with_stream(Expiry::Never);
        append_at(&mut owner, 0);
        configure(&mut owner, 5_000, change);
        let mut delta = StreamHead::default();
        delta.apply(owner.log.last().unwrap());
        assert_eq!(delta.next_deadline(), Some(Timestamp(22_000)));
    }
}

#[test]
fn a_replayed_change_of_settings_does_not_undo_the_renewal_of_a_write_before_it() {
    let mut owner = Owner::with_stream(Expiry::Never);
    configure(&mut owner, 0, retention(64));
    append_at(&mut owner, 0);
    let checkpointed = owner.log.len();
    append_at(&mut owner, 30_000);
    configure(&mut owner, 30_000, retention(48));

    let replayed = renew_replayed(owner.log.split_off(checkpointed), Timestamp(35_000));
    owner.head = StreamHead::default();
    owner.log.iter().chain(&replayed).for_each(|entry| owner.head.apply(entry));
    assert_eq!(first_at(&mut owner, 45_000 + 48_000), 1);
}

#[test]
fn a_retention_that_spares_nothing_is_encoded_as_its_seconds() {
    let plain = Retention::from_secs(300).unwrap();
    let mut bytes = Vec::new();
    codec::encode(&(plain, plain.keeping_last(7), Seq(300)), &mut bytes);
    assert_eq!(codec::decode(&bytes), Ok((300u32, plain.keeping_last(7), plain)));
}

#[test]
fn a_first_retention_that_an_earlier_release_has_lengthened_counts_from_its_change() {
    let mut owner = Owner::with_stream(Expiry::Never);
    append_at(&mut owner, 0);
    configure(&mut owner, 1_000_000, retention(3600));
    // What release 0.2.0 stores if that retention is first 64 s, and then an hour.
    let mut cohorts = Vec::new();
    codec::encode(&vec![(Seq(0), Timestamp(1_000_000 + 3_604_000))], &mut cohorts);
    let head = StreamHead { cohorts: codec::decode(&cohorts).unwrap(), ..owner.head.clone() };

    let ages = [AgeBound { end: Seq(1), time: Timestamp(1) }];
    let context = Context { now: Timestamp(1_000_000), ages: &ages, ..Context::default() };
    let shorten = Op::Configure(Configure { stream: Some(head.id), ..retention(30) });
    let Decision::Log(_, Change::Configure(change), _) = decide(&head, shorten, &context) else {
        panic!()
    };
    let (_, due) = change.cohorts.starts_and_deadlines().next().unwrap();
    assert!(due >= Timestamp(1_030_000), "bug 474");
}
