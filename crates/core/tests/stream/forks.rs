//! A fork reference is dropped only when its fork cannot exist, whatever arrives late.

use freshet_core::listing::NameRange;
use freshet_core::stream::fork::{Ancestor, Fork, ForkRef, ForkReply, ForkStep, Lineage, copy_id};
use freshet_core::stream::{
    AbortedForks, Annotations, Answer, Context, Create, Decision, Expiry, Op, Origin, Refusal,
    StreamHead,
};
use freshet_core::{
    BatchNo, HashSeed, LogPosition, LogicalTime, NodeEpoch, Seq, StreamEpoch, StreamId, StreamName,
    StreamTag, Timestamp, codec, stand_in,
};

use crate::owner::{Owner, create, records};

const ID: StreamId = StreamId { node: NodeEpoch(9), serial: 9 };
const SEEN: LogPosition = LogPosition(0);

fn reply(owner: &mut Owner, step: ForkStep) -> ForkReply {
    match owner.take(step) {
        Ok(Answer::Fork(reply)) => *reply,
        other => panic!("{other:?}"),
    }
}

/// Probes the name, and returns the `Create` that would follow and the `Resolve` that may overtake
/// it.
fn probe(owner: &mut Owner) -> (ForkStep, ForkStep) {
    let ForkReply::Vacant(since) = reply(owner, ForkStep::Probe) else {
        panic!("the name is taken")
    };
    let name = StreamName::new("s").unwrap();
    let fork_ref = ForkRef::new(name.clone(), Seq(1)..Seq(4), since);
    let (stream, offset) = (StreamId::default(), Seq(4));
    let lineage = Lineage {
        source: name,
        stream,
        fork_ref,
        depth: 1,
        offset,
        sub_offset: 0,
        distant: Vec::new(),
    };
    let creation = ForkStep::Create {
        originals: Vec::new(),
        id: ID,
        lineage,
        create: Create::default(),
        at: Timestamp(0),
        seen: SEEN,
    };
    (creation, ForkStep::Resolve { id: ID, since, seen: SEEN })
}

pub fn fork_ref(source: StreamId, serial: u64) -> ForkStep {
    let (id, fork) = (StreamId { serial, ..ID }, StreamName::new("f").unwrap());
    ForkStep::AddRef { source, id, fork, since: LogicalTime::default(), point: None }
}

pub fn drop_ref(serial: u64) -> ForkStep {
    ForkStep::DropRef { id: StreamId { serial, ..ID }, seen: SEEN }
}

#[test]
fn a_fork_that_was_aborted_is_never_created() {
    let mut owner = Owner::default();
    let (creation, resolve) = probe(&mut owner);
    assert_eq!(reply(&mut owner, resolve), ForkReply::Aborted);
    assert_eq!(owner.take(creation.clone()), Err(Refusal::Unavailable));

    // Not even once a compaction has dropped the tombstone.
    owner.forgotten = std::mem::take(&mut owner.head).cleared().unwrap();
    assert_eq!(owner.take(creation), Err(Refusal::Unavailable));
    let (afresh, _) = probe(&mut owner);
    assert!(matches!(owner.take(afresh), Ok(Answer::Created(_))));
}

#[test]
fn a_fork_whose_name_was_taken_is_not_created_once_the_name_is_free_again() {
    let mut owner = Owner::default();
    let (creation, resolve) = probe(&mut owner);
    owner.ask(create(Expiry::Never)).unwrap();
    assert_eq!(reply(&mut owner, resolve), ForkReply::Aborted);
    assert_eq!(owner.take(creation.clone()), Err(Refusal::Exists));
    owner.ask(Op::Delete).unwrap();
    assert_eq!(owner.take(creation), Err(Refusal::Unavailable));
}

#[test]
fn a_fork_is_alive_until_it_and_its_own_forks_are_deleted() {
    let mut owner = Owner::default();
    let (creation, resolve) = probe(&mut owner);
    owner.take(creation.clone()).unwrap();
    owner.take(fork_ref(ID, 0)).unwrap();
    owner.ask(Op::Delete).unwrap();
    assert_eq!(reply(&mut owner, resolve.clone()), ForkReply::Alive);
    owner.take(drop_ref(0)).unwrap();
    assert_eq!(reply(&mut owner, resolve), ForkReply::Aborted);
    assert_eq!(owner.take(creation), Err(Refusal::Unavailable));
}

#[test]
fn a_source_that_expires_keeps_its_name_until_its_last_fork_ref_goes() {
    let mut owner = Owner::with_stream(Expiry::At(Timestamp(10)));
    let source = owner.head.id;
    (0..2).for_each(|serial| drop(owner.take(fork_ref(source, serial))));
    owner.now_ms = 10;
    assert_eq!(owner.ask(Op::Inspect), Err(Refusal::Gone));
    assert_eq!(owner.take(fork_ref(source, 2)), Err(Refusal::Gone));
    owner.take(drop_ref(0)).unwrap();
    assert_eq!(owner.ask(create(Expiry::Never)), Err(Refusal::Gone));
    owner.take(drop_ref(1)).unwrap();
    assert_eq!(owner.ask(Op::Inspect), Err(Refusal::NotFound));
}

#[test]
fn a_trim_spares_the_records_that_forks_refer_to_and_no_others() {
    let mut owner = Owner::with_stream(Expiry::Never);
    owner.append(records(2)).unwrap();
    owner.take(fork_ref(owner.head.id, 0)).unwrap();
    owner.append(records(3)).unwrap();
    owner.ask(Op::Trim { before: Seq(4) }).unwrap();
    let kept = Vec::from_iter(owner.head.kept().within(&(Seq(0)..Seq(5))));
    assert_eq!(kept, [Seq(0)..Seq(2), Seq(4)..Seq(5)]);
}

#[test]
fn a_narrowed_fork_ref_never_widens_again_and_stays_dropped() {
    let narrow = |start, end| ForkStep::NarrowRef {
        id: StreamId { serial: 0, ..ID },
        records: Vec::from([Seq(start)..Seq(end)]),
        seen: SEEN,
    };
    let mut owner = Owner::with_stream(Expiry::Never);
    owner.append(records(5)).unwrap();
    owner.take(fork_ref(owner.head.id, 0)).unwrap();
    let (mut head, logged) = (owner.head.clone(), owner.log.len());
    owner.take(narrow(1, 3)).unwrap();
    owner.take(narrow(0, 4)).unwrap();
    assert_eq!(owner.head.fork_refs().next().unwrap().1.records, Seq(1)..Seq(3));

    owner.take(drop_ref(0)).unwrap();
    owner.take(narrow(1, 2)).unwrap();
    let mut delta = freshet_core::stream::StreamHead::default();
    owner.log[logged..].iter().for_each(|entry| delta.apply(entry));
    head.absorb(delta);
    assert_eq!(head.fork_refs().count(), 0);
}

#[test]
fn a_source_takes_only_so_many_fork_refs_at_a_time() {
    let mut owner = Owner::with_stream(Expiry::Never);
    let (source, most) = (owner.head.id, Fork::MAX_PER_SOURCE as u64);
    (0..most).for_each(|serial| drop(owner.take(fork_ref(source, serial)).unwrap()));
    assert_eq!(owner.take(fork_ref(source, most)), Err(Refusal::TooManyForks));
    owner.take(fork_ref(source, 0)).expect("one that is sent again is no new one");
    owner.take(drop_ref(0)).unwrap();
    owner.take(fork_ref(source, most)).unwrap();
}

#[test]
fn links_that_earlier_releases_stored_are_read_as_are_those_with_later_fields() {
    let name = StreamName::new("s").unwrap();
    let (records, since) = (Seq(1)..Seq(9), LogicalTime::default());
    let mut earlier = Vec::new();
    codec::encode(&("s", ID, ("s", &records, since), 1_u8, Seq(9), 0_u64), &mut earlier);
    let mut lineage: Lineage = codec::decode(&earlier).unwrap();
    assert_eq!(lineage.fork_ref, ForkRef::new(name.clone(), records, since));
    assert_eq!((lineage.stream, lineage.offset, lineage.distant.len()), (ID, Seq(9), 0));

    let wanted = [Seq(5)..Seq(20), Seq(0)..Seq(2), Seq(2)..Seq(3)];
    lineage.fork_ref = lineage.fork_ref.narrowed_to(wanted.into_iter());
    assert_eq!(Vec::from_iter(lineage.fork_ref.ranges()), [Seq(1)..Seq(3), Seq(5)..Seq(9)]);
    lineage.distant.push(Ancestor { name, id: ID, fork_point: Seq(2) });
    let mut later = Vec::new();
    codec::encode(&lineage, &mut later);
    assert_eq!(codec::decode(&later), Ok(lineage));
}

#[test]
fn every_name_has_a_stand_in_that_an_erasure_of_its_prefix_finds() {
    let seed = HashSeed::default();
    for name in ["a/b", &"a/".repeat(256)[..511], &format!("a/{}", "\u{20ac}".repeat(170))] {
        let name = StreamName::new(name).unwrap();
        let stored = stand_in::name_for(&name, seed);
        let shown = stand_in::source_of(&stored).unwrap();
        assert_eq!(stand_in::name_for(&shown, seed), stored);
        let names = NameRange { prefix: "a/".to_owned(), after: None };
        assert!(names.contains(shown.as_str()));
        assert!(stand_in::range_for(&names).contains(stored.as_str()));
        let after = stand_in::range_for(&NameRange { after: Some(name), ..names }).after;
        assert!(after <= Some(stored));
    }
}

#[test]
fn a_resent_step_gets_no_annotations_that_are_newer_than_its_fork_refs_records() {
    let mut owner = Owner::with_stream(Expiry::Never);
    owner.append(records(2)).unwrap();
    let own = Annotations { meta: None, snapshot: Some(Seq(1)) };
    owner.head.annotations = Some(Box::new(own.clone()));
    let step = fork_ref(owner.head.id, 0);
    for _ in 0..2 {
        assert_eq!(owner.take(step.clone()).unwrap().annotations(), Some(&own));
    }
    owner.append(records(1)).unwrap();
    assert_eq!(owner.take(step), Err(Refusal::Unknown));
}

/// What an owner that has these `aborts` decides about a free name, at the logical time `after`.
fn decide_at(aborts: &mut AbortedForks, step: &ForkStep, after: (u64, u64)) -> Decision {
    let owner = Owner::default();
    let after = LogicalTime { epoch: StreamEpoch(after.0), batch: BatchNo(after.1) };
    let context = Context { after, ..owner.context(None) };
    aborts.decide(&owner.head, step.clone(), true, &context)
}

#[test]
fn a_fork_that_was_aborted_without_a_tombstone_is_created_by_no_owner() {
    let (creation, resolve) = probe(&mut Owner::default());
    let aborted = Decision::Answer(Ok(ForkReply::Aborted.into()));
    let refused = Decision::Answer(Err(Refusal::Unavailable));
    let mut aborts = AbortedForks::default();
    assert!(matches!(decide_at(&mut aborts, &creation, (0, 1)), Decision::Log(..)));
    assert_eq!(decide_at(&mut aborts, &resolve, (0, 1)), aborted);
    assert_eq!(decide_at(&mut aborts, &creation, (0, 1)), refused);
    assert_eq!(decide_at(&mut AbortedForks::default(), &creation, (1, 1)), refused);

    // Nor once later aborts have taken its place.
    let since = LogicalTime { batch: BatchNo(5), ..LogicalTime::default() };
    let later = |serial| ForkStep::Resolve { id: StreamId { serial, ..ID }, since, seen: SEEN };
    for serial in 0..AbortedForks::MAX_RECENT as u64 {
        assert_eq!(decide_at(&mut aborts, &later(100 + serial), (0, 6)), aborted);
    }
    assert_eq!(decide_at(&mut aborts, &creation, (0, 6)), refused);
    // An owner that can forget none of them logs a tombstone, which ends the open batch.
    assert!(matches!(decide_at(&mut aborts, &later(0), (0, 6)), Decision::Log(..)));
    assert_eq!(decide_at(&mut aborts, &later(1), (0, 7)), aborted);
}

/// Whether the abort of the fork with this `id` logs a tombstone.
fn is_aborted_by_a_tombstone(id: StreamId, is_finalised: bool) -> bool {
    let owner = Owner::default();
    let resolve = ForkStep::Resolve { id, since: owner.moment(), seen: SEEN };
    let decision =
        AbortedForks::default().decide(&owner.head, resolve, is_finalised, &owner.context(None));
    matches!(decision, Decision::Log(..))
}

#[test]
fn a_tombstone_aborts_a_fork_only_until_the_upgrade_is_finalised() {
    assert!(is_aborted_by_a_tombstone(ID, false));
    assert!(!is_aborted_by_a_tombstone(ID, true));
}

/// Feeds pass over the made-up ID, and one that lags may see only the name's last tombstone.
#[test]
fn the_abort_of_a_forks_restore_hides_no_deletion() {
    let id = copy_id(StreamTag(1), &StreamName::new("f").unwrap(), None);
    let mut owner = Owner::default();
    let deleted = Origin::Deleted { cleared: LogicalTime::default() };
    for (head, expected) in [
        (StreamHead::default(), id),
        (StreamHead { id: ID, origin: deleted, ..<_>::default() }, ID),
    ] {
        owner.head = head;
        let resolve = ForkStep::Resolve { id, since: owner.moment(), seen: SEEN };
        let decision =
            AbortedForks::default().decide(&owner.head, resolve, true, &owner.context(None));
        assert!(matches!(decision, Decision::Log(named, ..) if named == expected));
    }
}
