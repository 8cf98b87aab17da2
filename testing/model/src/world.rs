//! The whole state, and every step that can be taken from it.

use std::collections::BTreeSet;
use std::sync::Arc;

use freshet_core::BatchNo;
use freshet_core::cluster::Rings;
use freshet_storage::wal::{ReadPurpose, Sealer, WalEnding};
use stateright::{Model, Property};

use crate::reader::Reader;
use crate::store::{Held, Place, Store};
use crate::writer::Writer;
use crate::{Carry, Design, Fault, Flaw, Witness, promises};

/// A step shares with the state before it whatever it does not change.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct World {
    pub(crate) store: Store,
    pub(crate) writer: Arc<Writer>,
    pub(crate) database: Arc<Database>,
    pub(crate) witness: Witnessing,
    /// Those that have begun. `None` for one that has concluded.
    pub(crate) readers: Vec<Option<Arc<Reader>>>,
    pub(crate) verdicts: BTreeSet<Verdict>,
    pub(crate) faults: u8,
}

/// What the database says of the epoch. A marker in the store says the same of the trim point and the rings.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Database {
    /// Every batch before this one is in a checkpoint that the writer has committed.
    trim: BatchNo,
    rings: Rings,
    is_sealed: bool,
    /// The end that a sealer has committed.
    pub end: Option<BatchNo>,
}

/// Three prefixes of the WAL.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct Witnessing {
    /// What the witness would tell a sealer.
    stated: BatchNo,
    /// What it has taken before the seal, and the writer has therefore acknowledged.
    pub vouched: BatchNo,
    /// What the writer has acknowledged after waiting in vain.
    given_up: BatchNo,
}

/// A reader's conclusion on which somebody acts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct Verdict {
    pub ending: WalEnding,
    pub owed: BatchNo,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    Cut { carries: bool },
    MakeLateKeys,
    Put { slot: usize, bucket: usize, fault: Option<Fault> },
    Hear { slot: usize },
    TellWitness,
    GiveUpOnWitness,
    ForgetStatement,
    Trim,
    BeginReader,
    Answer { reader: usize, request: (BatchNo, usize) },
    Conclude { reader: usize, ending: WalEnding },
    Sweep,
    RepeatBlanks,
    Lose(Place),
    Forget(Place),
    EmptyBucket,
}

impl World {
    pub(crate) fn acknowledged(&self, design: &Design) -> BatchNo {
        match design.witness {
            Witness::Silent => self.writer.protocol.durable(),
            Witness::Answering | Witness::Fitful => self.witness.vouched.max(self.witness.given_up),
        }
    }

    fn witness_steps(&self, design: &Design, steps: &mut Vec<Step>) {
        steps.extend((design.witness != Witness::Silent).then_some(Step::TellWitness));
        steps.extend((design.witness == Witness::Fitful).then_some(Step::GiveUpOnWitness));
        let may_forget = self.may_suffer(design, Fault::ForgottenStatement);
        steps.extend(may_forget.then_some(Step::ForgetStatement));
    }

    fn tell_witness(&mut self, design: &Design) {
        let protocol = &self.writer.protocol;
        self.witness.stated = match design.flaw {
            Some(Flaw::StatesCutBatches) => protocol.next_slot(),
            Some(Flaw::StatesFirstCopies) => protocol.landed(),
            _ => protocol.durable(),
        };
        if !self.database.is_sealed || design.has(Flaw::WitnessIgnoresSeal) {
            self.witness.vouched = protocol.durable();
        }
    }

    fn may_suffer(&self, design: &Design, fault: Fault) -> bool {
        self.faults < design.most_faults && design.faults.contains(&fault)
    }

    fn writer_steps(&self, design: &Design, steps: &mut Vec<Step>) {
        let Writer { protocol, puts } = &*self.writer;
        if puts.len() < design.batches && protocol.may_cut() {
            steps.extend((design.carry != Carry::Never).then_some(Step::Cut { carries: true }));
            steps.extend((design.carry != Carry::Always).then_some(Step::Cut { carries: false }));
        }
        steps.extend(design.has_late_bucket.then_some(Step::MakeLateKeys));
        let may_trim = !self.database.is_sealed && protocol.durable() > self.database.trim;
        steps.extend((design.trims && may_trim).then_some(Step::Trim));
        for (slot, cut) in puts.iter().map(|puts| &puts.cut).enumerate() {
            steps.extend(self.writer.may_hear(design, slot).then_some(Step::Hear { slot }));
            for bucket in 0..design.shape.buckets {
                let is_open = self.store.is_open((bucket, cut.key), cut.slot);
                steps.extend(is_open.then_some(Step::Put { slot, bucket, fault: None }));
                let fault = if is_open { Fault::TornUpload } else { Fault::IgnoredCondition };
                if self.may_suffer(design, fault) {
                    steps.push(Step::Put { slot, bucket, fault: Some(fault) });
                }
            }
        }
    }

    fn reader_steps(&self, design: &Design, steps: &mut Vec<Step>) {
        let may_begin = self.readers.len() < design.readers.len() && self.database.end.is_none();
        steps.extend(may_begin.then_some(Step::BeginReader));
        for (reader, state) in self.readers.iter().enumerate() {
            let Some(state) = state else { continue };
            steps.extend(state.asked.keys().map(|&request| Step::Answer { reader, request }));
            steps.extend(state.conclusion(design).map(|ending| Step::Conclude { reader, ending }));
        }
    }

    fn store_steps(&self, design: &Design, steps: &mut Vec<Step>) {
        steps.extend(self.database.end.map(|_| Step::Sweep));
        steps.extend(design.repeats_blanks.then_some(Step::RepeatBlanks));
        steps.extend(self.may_suffer(design, Fault::EmptiedBucket).then_some(Step::EmptyBucket));
        for (&place, &held) in &self.store.keys {
            steps.extend(self.may_suffer(design, Fault::LostKey).then_some(Step::Lose(place)));
            if held != Held::Blank && self.may_suffer(design, Fault::ForgottenWrite) {
                steps.push(Step::Forget(place));
            }
        }
    }

    fn take(&mut self, design: &Design, step: Step) {
        let Self { store, writer, .. } = self;
        match step {
            Step::Cut { carries } => Arc::make_mut(writer).cut(design, store, carries),
            Step::MakeLateKeys => Arc::make_mut(writer).make_keys(store, design.shape.buckets - 1),
            Step::Put { slot, bucket, fault: Some(Fault::TornUpload) } => {
                store.keys.insert((bucket, writer.puts[slot].cut.key), Held::Torn);
            }
            Step::Put { slot, bucket, .. } => {
                let cut = &writer.puts[slot].cut;
                store.keys.insert((bucket, cut.key), Held::Object(cut.slot));
                Arc::make_mut(writer).note_taken(slot, bucket);
            }
            Step::Hear { slot } => Arc::make_mut(writer).hear(slot),
            Step::TellWitness => self.tell_witness(design),
            Step::GiveUpOnWitness => self.witness.given_up = writer.protocol.durable(),
            Step::ForgetStatement => self.witness.stated = BatchNo(0),
            Step::Trim => self.trim(design),
            Step::BeginReader => self.begin_reader(design),
            Step::Answer { reader, request } => {
                let reader = self.readers[reader].as_mut().expect("it has made the request");
                Arc::make_mut(reader).answer(design, store, writer, request);
            }
            Step::Conclude { reader, ending } => self.conclude(design, reader, ending),
            Step::Sweep => {
                store.keys.retain(|_, held| *held == Held::Fence && !design.has(Flaw::SweepsFences))
            }
            Step::RepeatBlanks => {
                let rings = writer.protocol.rings();
                for key in (0..rings.chosen.0).filter_map(|slot| rings.key(BatchNo(slot))) {
                    (0..design.shape.buckets).for_each(|bucket| store.put_blank((bucket, key)));
                }
            }
            Step::Lose(place) => _ = store.keys.remove(&place),
            Step::Forget(place) => _ = store.keys.insert(place, Held::Blank),
            Step::EmptyBucket => store.empty(design.shape.buckets - 1),
        }
        self.faults += u8::from(matches!(
            step,
            Step::Put { fault: Some(_), .. }
                | Step::Lose(_)
                | Step::Forget(_)
                | Step::EmptyBucket
                | Step::ForgetStatement
        ));
    }

    /// Commits and marks a checkpoint of all that is durable, and deletes the rings that are then spent.
    fn trim(&mut self, design: &Design) {
        let protocol = &mut Arc::make_mut(&mut self.writer).protocol;
        if !design.has(Flaw::ReusesKeysBeforeCommit) {
            let database = Arc::make_mut(&mut self.database);
            database.trim = protocol.durable();
            if !database.rings.firsts().contains(&protocol.newest_ring()) {
                database.rings.merge(protocol.rings());
            }
        }
        protocol.note_trimmed(protocol.durable());
        let (first_needed, spent) = protocol.spent_rings();
        self.store.keys.retain(|(_, key), _| !spent.contains(key));
        protocol.note_deleted(first_needed);
    }

    fn begin_reader(&mut self, design: &Design) {
        let purpose = design.readers[self.readers.len()];
        let (shape, database) = (design.shape, Arc::make_mut(&mut self.database));
        let is_sealer = purpose == ReadPurpose::Seal;
        database.is_sealed |= is_sealer && !design.has(Flaw::ReadsTrimBeforeSeal);
        let mut rings =
            database.rings.clone().with_committed(database.trim, shape.window, shape.buckets);
        // A statement names at least the rings that its last batch's object does.
        let stated = self.witness.stated;
        if let Some(last) = self.writer.puts[..stated.0 as usize].last() {
            rings.merge(&last.cut.rings);
        }
        let window = shape.window - u16::from(design.has(Flaw::FencesOneSlotTooFew));
        let sealer = Sealer::new(purpose, window, shape.buckets, rings, database.trim, stated, 0);
        let owed = if is_sealer { BatchNo(0) } else { self.acknowledged(design) };
        self.readers.push(Some(Reader::new(sealer, owed).into()));
    }

    /// Only a sealer's first commit counts. A backup begins again if what it lacks may have been collected.
    fn conclude(&mut self, design: &Design, reader: usize, ending: WalEnding) {
        let owed = self.readers[reader].take().expect("it has concluded").owed;
        let (WalEnding::Ends(reached) | WalEnding::Gap(reached)) = ending;
        let is_sealer = design.readers[reader] == ReadPurpose::Seal;
        if self.database.end.is_some() || !is_sealer && self.database.trim > reached {
            return;
        }
        self.verdicts.insert(Verdict { ending, owed });
        if is_sealer && ending == WalEnding::Ends(reached) {
            Arc::make_mut(&mut self.database).end = Some(reached);
        }
    }
}

impl Model for Design {
    type State = World;
    type Action = Step;

    fn init_states(&self) -> Vec<World> {
        let mut store = Store::default();
        let writer = Arc::new(Writer::new(self, &mut store));
        let rings = writer.protocol.rings().clone();
        let database = Database { trim: BatchNo(0), rings, is_sealed: false, end: None }.into();
        vec![World {
            store,
            writer,
            database,
            witness: Witnessing::default(),
            readers: Vec::new(),
            verdicts: BTreeSet::new(),
            faults: 0,
        }]
    }

    fn actions(&self, world: &World, steps: &mut Vec<Step>) {
        world.writer_steps(self, steps);
        world.witness_steps(self, steps);
        world.reader_steps(self, steps);
        world.store_steps(self, steps);
    }

    fn next_state(&self, before: &World, step: Step) -> Option<World> {
        let mut world = before.clone();
        world.take(self, step);
        Some(world)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        promises::all()
    }
}
