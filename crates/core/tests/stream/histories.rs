//! A model of offsets in a cluster that crashes, is put back to snapshots, is copied, and forks and restores its streams.
//!
//! The model knows every record of every stream, and what the holder of each offset has had. The rules know only heads.

use freshet_core::stream::fork::{ForkReply, ForkStep, Lineage};
use freshet_core::stream::*;
use freshet_core::{
    BatchNo, Era, LogicalTime, NodeEpoch, Offset, Salt, Salts, Seq, StreamEpoch, StreamId,
    StreamName, StreamTag, codec,
};
use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::Index;
use proptest::test_runner::{Config, TestRunner};

use crate::owner::{records, stamped};

#[derive(Clone, Debug)]
enum Event {
    Append(Index, usize),
    /// A crash, a full stop or a handoff. With `false`, the next owner's WAL is of version 2.
    Restart(bool),
    Snapshot,
    /// Every process starts anew on an earlier snapshot.
    PutBack(Index),
    /// Like `PutBack`, but the cluster knows that it is a copy. All copies of one snapshot draw the same era.
    Copy(Index),
    Fork(Index, Index),
    Restore(Index),
    Trim(Index, Index),
}

#[derive(Clone, Copy, PartialEq)]
enum Mutation {
    None,
    /// An owner takes its salt from its epoch, which both histories give out.
    SaltOfEpoch,
    /// A fork or a restored stream gets none of its source's salts.
    InheritsNoSalts,
}

#[derive(Clone, Default)]
struct Stream {
    head: StreamHead,
    /// The same entries, as the deltas of one run for each owner.
    deltas: Vec<(u64, StreamHead)>,
    /// No two records, in any history, are equal.
    records: Vec<u64>,
    /// The offsets that the stream must accept: those that it has given out, and its sources' as far as it shares them.
    good: Vec<Offset>,
}

/// All that is stored.
#[derive(Clone, Default)]
struct Stored {
    streams: Vec<Stream>,
    era: Era,
    epoch: u64,
    calls: u64,
}

struct World {
    stored: Stored,
    snapshots: Vec<Stored>,
    salt: Option<Salt>,
    draws: u64,
    /// Every offset with a salt that any history has given out, and the records before it.
    given: Vec<(Offset, Vec<u64>)>,
    mutation: Mutation,
}

impl World {
    fn new(mutation: Mutation) -> Self {
        let (stored, snapshots, given) = Default::default();
        let mut world = Self { stored, snapshots, salt: None, draws: 0, given, mutation };
        world.restart(true);
        world.snapshots.push(world.stored.clone());
        world
    }

    fn draw(&mut self) -> u64 {
        self.draws += 1;
        self.draws
    }

    fn restart(&mut self, has_salt: bool) {
        self.stored.epoch += 1;
        let is_random = self.mutation != Mutation::SaltOfEpoch;
        let random = if is_random { self.draw() } else { self.stored.epoch };
        self.salt = has_salt.then(|| Salt::new(random));
    }

    fn context(&mut self) -> Context<'static> {
        self.stored.calls += 1;
        let Stored { era, epoch, calls, .. } = self.stored;
        // Each node epoch's serials begin far from the others', as a node's do. Both histories still give out the same IDs.
        let serial = (epoch << 20) + calls;
        let epoch = era.start().0 + epoch;
        Context {
            after: LogicalTime { epoch: StreamEpoch(epoch), batch: BatchNo(calls) },
            call: StreamId { node: NodeEpoch(epoch), serial },
            salt: self.salt,
            inline_producers: 1,
            ..Context::default()
        }
    }

    /// Does what an owner does with a decision. The entry goes through its encoding.
    fn carry_out(&mut self, index: usize, decision: Decision) -> Answer {
        let Decision::Log(id, change, answer) = decision else { panic!("{decision:?}") };
        let Stream { head, deltas, .. } = &mut self.stored.streams[index];
        let salt = head.salt_for(&change, self.salt);
        let mut bytes = Vec::new();
        codec::encode(&Entry { salt, ..Entry::new(name(), id, change) }, &mut bytes);
        let entry = codec::decode(&bytes).unwrap();
        head.apply(&entry);
        if deltas.last().is_none_or(|(epoch, _)| *epoch != self.stored.epoch) {
            deltas.push((self.stored.epoch, StreamHead::default()));
        }
        deltas.last_mut().unwrap().1.apply(&entry);
        let mut outcome = Ok(answer);
        add_salts(&mut outcome, StreamTag::in_era(id, self.stored.era), &head.salts);
        outcome.unwrap()
    }

    fn ask(&mut self, index: usize, op: Op, offsets: Option<&OffsetTerm>) -> Answer {
        let context = Context { offsets, ..self.context() };
        self.carry_out(index, decide(&self.stored.streams[index].head, op, &context))
    }

    /// Gives out the offset of each record, and those that clients make of a page's last offset.
    fn read(&mut self, index: usize) {
        let epoch = self.context().after.epoch;
        let stream = &mut self.stored.streams[index];
        let info = stream.head.info(epoch).unwrap();
        for seq in (info.first.0..=info.next.0).map(Seq) {
            for offset in [info.offset(seq), info.offset(info.next).at_most(seq)] {
                if !stream.good.contains(&offset) {
                    stream.good.push(offset);
                    if offset.tag != info.tag() {
                        self.given.push((offset, stream.records[..seq.0 as usize].to_vec()));
                    }
                }
            }
        }
    }

    /// Adds a stream that is about to begin with the first `count` records of `source`.
    fn derive(&mut self, source: usize, count: Seq) -> usize {
        let Stream { records, good, .. } = &self.stored.streams[source];
        let records = records[..count.0 as usize].to_vec();
        let good = good.iter().copied().filter(|it| it.seq <= count).collect();
        self.stored.streams.push(Stream { records, good, ..Stream::default() });
        self.stored.streams.len() - 1
    }

    fn inherited(&self, mut originals: Vec<Offset>) -> Vec<Offset> {
        originals
            .retain(|it| self.mutation != Mutation::InheritsNoSalts || it.tag.names_a_stream());
        originals
    }

    fn append(&mut self, index: usize, count: usize) {
        if index == self.stored.streams.len() {
            self.stored.streams.push(Stream::default());
        }
        let append = Append { or_create: Some(Expiry::Never), ..records(count) };
        let Answer::Appended(ack) = self.ask(index, Op::Append(append), None) else { panic!() };
        let added = Vec::from_iter((0..count).map(|_| self.draw()));
        self.stored.streams[index].records.extend(added);
        self.read(index);
        // The same position has the same text, whichever answer gives it.
        let info = self.stored.streams[index].head.info(ack.epoch).unwrap();
        let Some(offsets) = ack.offsets() else { panic!() };
        assert_eq!(offsets, info.offset(offsets.start.seq)..info.offset(info.next));
    }

    fn fork(&mut self, source: usize, point: Seq) {
        let (context, head) = (self.context(), &self.stored.streams[source].head);
        let (id, since, source_id) = (context.call, context.after, head.id);
        let step =
            ForkStep::AddRef { source: source_id, id, fork: name(), since, point: Some(point) };
        let Answer::Fork(reply) = self.carry_out(source, decide_fork_step(head, step, &context))
        else {
            panic!()
        };
        let ForkReply::RefAdded { fork_ref, depth, distant, originals, at, .. } = *reply else {
            panic!()
        };
        let lineage = Lineage {
            source: name(),
            stream: source_id,
            fork_ref,
            depth,
            offset: point,
            sub_offset: 0,
            distant,
        };
        let (originals, create, seen) =
            (self.inherited(originals), Create::default(), <_>::default());
        let step = ForkStep::Create { id, lineage, originals, create, at, seen };
        let index = self.derive(source, point);
        self.carry_out(index, decide_fork_step(&StreamHead::default(), step, &context));
        self.read(index);
    }

    fn restore(&mut self, source: usize) {
        let head = &self.stored.streams[source].head;
        let (first, next) = (head.first, head.next);
        let originals = OffsetTerm::CopyOf(self.inherited(head.originals_of_copy(self.stored.era)));
        let all = stamped(0, 0, 0, (next - first) as usize);
        let import = Append { if_next: Some(first), or_create: Some(Expiry::Never), ..all };
        let index = self.derive(source, next);
        self.ask(index, Op::Import(import), Some(&originals));
        self.read(index);
    }

    fn end_era(&mut self) {
        for Stream { head, deltas, .. } in &mut self.stored.streams {
            let delta = head.at_end_of(self.stored.era);
            deltas.push((0, delta.clone()));
            head.absorb(delta);
        }
        self.stored.era.0 += 1;
    }

    fn undergo(&mut self, event: &Event) {
        let count = self.stored.streams.len();
        let among_records = |world: &Self, index: usize, place: &Index| {
            let StreamHead { first, next, .. } = world.stored.streams[index].head;
            first + place.index((next - first) as usize + 1) as u64
        };
        match event {
            Event::Append(stream, records) => {
                self.append(stream.index(count.max(2)).min(count), *records)
            }
            &Event::Restart(has_salt) => self.restart(has_salt),
            Event::Snapshot => self.snapshots.push(self.stored.clone()),
            Event::PutBack(snapshot) | Event::Copy(snapshot) => {
                self.stored = snapshot.get(&self.snapshots).clone();
                if matches!(event, Event::Copy(_)) {
                    self.end_era();
                }
                self.restart(true);
            }
            _ if count == 0 => {}
            Event::Fork(source, point) => {
                let source = source.index(count);
                self.fork(source, among_records(self, source, point));
            }
            Event::Restore(source) => self.restore(source.index(count)),
            Event::Trim(stream, before) => {
                let index = stream.index(count);
                let before = among_records(self, index, before);
                if before > self.stored.streams[index].head.first {
                    self.ask(index, Op::Trim { before }, None);
                }
            }
        }
    }

    fn check_good_offsets(&self) -> Result<(), TestCaseError> {
        for Stream { head, deltas, good, .. } in &self.stored.streams {
            for &offset in good {
                prop_assert!(head.accepts(offset, self.stored.era), "a good offset is refused");
            }
            let mut sum = StreamHead::default();
            deltas.iter().for_each(|(_, delta)| sum.absorb(delta.clone()));
            prop_assert_eq!(&sum.salts, &head.salts);
        }
        Ok(())
    }

    /// An offset before a stream's first record is refused as trimmed, whatever its tag.
    fn check_other_offsets(&self) -> Result<(), TestCaseError> {
        for Stream { head, records, .. } in &self.stored.streams {
            for (offset, had) in self.given.iter().filter(|(it, _)| it.seq >= head.first) {
                let is_safe = records.starts_with(had) || !head.accepts(*offset, self.stored.era);
                prop_assert!(is_safe, "an offset of other records is accepted");
            }
        }
        Ok(())
    }
}

fn name() -> StreamName {
    StreamName::new("s").unwrap()
}

fn events(has_salt: impl Strategy<Value = bool> + 'static) -> impl Strategy<Value = Vec<Event>> {
    let index = any::<Index>;
    let event = prop_oneof![
        8 => (index(), 0usize..3).prop_map(|(stream, count)| Event::Append(stream, count)),
        4 => has_salt.prop_map(Event::Restart),
        2 => Just(Event::Snapshot),
        2 => index().prop_map(Event::PutBack),
        1 => index().prop_map(Event::Copy),
        2 => (index(), index()).prop_map(|(source, point)| Event::Fork(source, point)),
        1 => index().prop_map(Event::Restore),
        1 => (index(), index()).prop_map(|(stream, before)| Event::Trim(stream, before)),
    ];
    vec(event, 0..60)
}

/// Says how the model has failed, if it has.
fn run_model(mutation: Mutation) -> Result<(), String> {
    let config = Config { failure_persistence: None, ..Config::default() };
    let history = |events: Vec<Event>| {
        let mut world = World::new(mutation);
        events.iter().try_for_each(|event| {
            world.undergo(event);
            world.check_good_offsets().and_then(|()| world.check_other_offsets())
        })
    };
    TestRunner::new(config).run(&events(Just(true)), history).map_err(|error| error.to_string())
}

#[test]
fn a_stream_accepts_every_offset_of_its_own_history_and_none_of_other_records() {
    assert_eq!(run_model(Mutation::None), Ok(()));
}

#[test]
fn the_model_fails_if_salts_are_not_random_or_are_not_inherited() {
    assert!(run_model(Mutation::SaltOfEpoch).unwrap_err().contains("other records is accepted"));
    assert!(run_model(Mutation::InheritsNoSalts).unwrap_err().contains("good offset is refused"));
}

proptest! {
    #[test]
    fn no_good_offset_is_refused_while_only_some_owners_have_salts(events in events(any::<bool>())) {
        let mut world = World::new(Mutation::None);
        for event in &events {
            world.undergo(event);
            world.check_good_offsets()?;
        }
    }
}

#[test]
fn a_thousand_restarts_leave_the_head_bounded_and_every_offset_valid() {
    let mut world = World::new(Mutation::None);
    let mut saved = Vec::new();
    world.stored.streams.push(Stream::default());
    for _ in 0..1000 {
        let append = Append { or_create: Some(Expiry::Never), ..records(1) };
        let Answer::Appended(ack) = world.ask(0, Op::Append(append), None) else { panic!() };
        saved.push(ack.offsets().unwrap().end);
        world.restart(true);
    }
    (world.stored.streams[0].good, world.stored.streams[0].records) = (saved, vec![0; 1000]);
    world.fork(0, Seq(990));
    world.restore(1);
    world.check_good_offsets().unwrap();
    for Stream { head, .. } in &world.stored.streams {
        assert!(head.salts.ranges().count() <= Salts::MAX_RANGES);
        assert!(head.ancestry().map_or(0, |it| it.originals.len()) <= Salts::MAX_RANGES + 3);
    }
    let head = &world.stored.streams[0].head;
    let foreign = |seq| StreamTag::of(head.id).salted(Some(Salt::new(5000))).at(Seq(seq));
    assert!(!head.accepts(foreign(1001 - Salts::MAX_RANGES as u64), Era(0)));
}

#[test]
fn an_offset_of_lost_records_is_still_the_streams_own() {
    let mut world = World::new(Mutation::None);
    world.append(0, 2);
    let mut head = world.stored.streams[0].head.clone();
    world.restart(true);
    world.append(0, 2);
    head.absorb(head.after_lost_changes(Default::default()));
    world.stored.streams[0] =
        Stream { head, deltas: Vec::new(), ..world.stored.streams[0].clone() };
    for _ in 0..2 {
        let Stream { head, good, .. } = &world.stored.streams[0];
        assert!(good.iter().all(|&offset| head.accepts(offset, Era(0))));
        world.restart(true);
        world.ask(0, Op::Append(records(1)), None);
    }
}

#[test]
fn an_owner_without_a_salt_writes_nothing_that_release_0_3_0_does_not_know() {
    let mut world = World::new(Mutation::None);
    world.restart(false);
    world.append(0, 2);
    world.fork(0, Seq(1));
    world.restore(1);
    for Stream { head, .. } in &world.stored.streams {
        let mut originals = head.ancestry().into_iter().flat_map(|it| &it.originals);
        assert!(head.salts.is_empty() && originals.all(|it| it.tag.names_a_stream()));
    }
}
