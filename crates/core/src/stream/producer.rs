//! Idempotent producers, as in Kafka: what a stream remembers of each, so that a retried append is
//! never stored twice.
//!
//! A stream's first few producers are *inline*: they live in its head. All later ones *overflow*
//! into rows of their own in the runs. A producer never moves between the two, so there is one
//! place to look for it, and each WAL entry says which.

use std::collections::BTreeMap;
use std::ops::Range;

use serde::{Deserialize, Deserializer, Serialize, Serializer};
use smallvec::SmallVec;

use super::key::{KeyUse, is_key_epoch};
use crate::producer_id::ProducerId;
use crate::{Seq, Span, Timestamp};

/// For how many of a producer's latest appends a retry is told the original's sequence numbers.
const REMEMBERED_APPENDS: u32 = 32;

/// The identity of one append: its producer's ID, epoch and counter. The counter starts at 0 in
/// each epoch, and a higher epoch fences the producer's older instances.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Stamp {
    pub producer: ProducerId,
    pub epoch: u64,
    pub counter: u64,
}

impl Stamp {
    /// Whether this stands for a [key](super::Append::with_key).
    pub fn is_key(&self) -> bool {
        is_key_epoch(self.epoch)
    }
}

/// The result of comparing a stamp with its producer's earlier appends.
#[derive(Debug, PartialEq, Eq)]
pub(super) enum StampCheck {
    Next,
    Duplicate { records: Option<Range<Seq>>, highest: u64 },
    OutOfOrder { expected: u64 },
    OutOfOrderInNewEpoch,
    Stale { epoch: u64 },
    KeyReused,
}

impl StampCheck {
    /// `known` is the state of the stamp's producer, unless it has never written to the stream.
    pub(super) fn of(stamp: &Stamp, known: Option<&ProducerState>) -> Self {
        match known {
            Some(known) if stamp.is_key() => match known.key_use() {
                Some(used) if known.epoch == stamp.epoch => {
                    Self::Duplicate { records: Some(used.numbers()), highest: 0 }
                }
                _ => Self::KeyReused,
            },
            Some(known) if stamp.epoch < known.epoch => Self::Stale { epoch: known.epoch },
            Some(known) if stamp.epoch == known.epoch && known.latest.is_empty() => {
                if stamp.counter == 0 { Self::Next } else { Self::OutOfOrder { expected: 0 } }
            }
            Some(known) if stamp.epoch == known.epoch => {
                match stamp.counter.checked_sub(known.counter) {
                    None | Some(0) => Self::Duplicate {
                        records: known.records_of(stamp.counter),
                        highest: known.counter,
                    },
                    Some(1) => Self::Next,
                    Some(_) => Self::OutOfOrder { expected: known.counter + 1 },
                }
            }
            _ if stamp.counter == 0 => Self::Next,
            Some(_) => Self::OutOfOrderInNewEpoch,
            None => Self::OutOfOrder { expected: 0 },
        }
    }
}

/// A run-length encoding of a producer's history: `appends` consecutive appends of `records`
/// records each, from `first` on, with no other writer's records between them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct AppendStreak {
    first: Seq,
    records: u32,
    appends: u32,
}

impl AppendStreak {
    fn start_of(self, append: u32) -> Seq {
        self.first + u64::from(append) * u64::from(self.records)
    }
}

/// One producer's state in one stream, or a delta to it. Like a stream head's, its deltas are
/// combined with [`absorb`](Self::absorb).
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProducerState {
    epoch: u64,
    /// For a key, which appends only once, this is the time of that append.
    counter: u64,
    /// The latest appends, oldest first, ending with `counter`. A lone writer needs one streak. There are
    /// none between a claim or a restore and the next append.
    latest: SmallVec<[AppendStreak; 1]>,
}

impl ProducerState {
    /// The state that a single append leaves.
    pub(super) fn after(stamp: &Stamp, span: &Span) -> Self {
        let records = (span.end() - span.first) as u32;
        if stamp.is_key() {
            let used = KeyUse { first: span.first, records, at: span.timestamp };
            return Self::of_key(stamp.epoch, used);
        }
        let latest = [AppendStreak { first: span.first, records, appends: 1 }].into();
        Self { epoch: stamp.epoch, counter: stamp.counter, latest }
    }

    pub(super) fn of_key(epoch: u64, KeyUse { first, records, at }: KeyUse) -> Self {
        Self { epoch, counter: at.0, latest: [AppendStreak { first, records, appends: 1 }].into() }
    }

    /// The append that has used the key, if this is the state of one.
    pub fn key_use(&self) -> Option<KeyUse> {
        let &AppendStreak { first, records, .. } =
            self.latest.first().filter(|_| is_key_epoch(self.epoch))?;
        Some(KeyUse { first, records, at: Timestamp(self.counter) })
    }

    /// The state that a claim leaves, or a restore's fence. It refuses all earlier epochs.
    pub(super) fn claimed(epoch: u64) -> Self {
        Self { epoch, counter: 0, latest: SmallVec::new() }
    }

    pub(super) fn epoch(&self) -> u64 {
        self.epoch
    }

    /// Whether the producer has appended in its latest epoch.
    pub(super) fn has_appended(&self) -> bool {
        !self.latest.is_empty()
    }

    pub(super) fn first_unused_epoch(&self) -> u64 {
        self.epoch.saturating_add(self.has_appended().into())
    }

    fn records_of(&self, counter: u64) -> Option<Range<Seq>> {
        let mut back = u32::try_from(self.counter - counter).ok()?;
        for streak in self.latest.iter().rev() {
            if back < streak.appends {
                let append = streak.appends - 1 - back;
                return Some(streak.start_of(append)..streak.start_of(append + 1));
            }
            back -= streak.appends;
        }
        None
    }

    /// The number after the latest append.
    fn end(&self) -> Option<Seq> {
        self.records_of(self.counter).map(|records| records.end)
    }

    fn remembered(&self) -> u32 {
        self.latest.iter().fold(0, |sum, streak| sum.saturating_add(streak.appends))
    }

    /// Combines this delta with the one that follows it.
    pub fn absorb(&mut self, newer: Self) {
        let follows = newer.counter.checked_sub(newer.remembered().into()) == Some(self.counter);
        if newer.epoch != self.epoch || !follows {
            *self = newer;
            return;
        }
        self.counter = newer.counter;
        for streak in newer.latest {
            match self.latest.last_mut() {
                Some(last)
                    if last.records == streak.records
                        && last.start_of(last.appends) == streak.first =>
                {
                    last.appends = last.appends.saturating_add(streak.appends);
                }
                _ => self.latest.push(streak),
            }
        }
        while let excess @ 1.. = self.remembered().saturating_sub(REMEMBERED_APPENDS) {
            let oldest = &mut self.latest[0];
            if excess >= oldest.appends {
                self.latest.remove(0);
            } else {
                (oldest.first, oldest.appends) = (oldest.start_of(excess), oldest.appends - excess);
            }
        }
    }
}

/// The producers that are inline in a head.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Producers {
    /// The first producer is kept outside the map, because most streams have only one and a
    /// `BTreeMap`'s first node is ten times its size.
    first: Option<(ProducerId, ProducerState)>,
    others: OtherProducers,
}

/// A map that takes one word while it is empty, since an owner has millions of heads in memory.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
#[expect(clippy::box_collection, reason = "the map itself takes three words")]
struct OtherProducers(Option<Box<BTreeMap<ProducerId, ProducerState>>>);

impl OtherProducers {
    fn of(map: BTreeMap<ProducerId, ProducerState>) -> Self {
        Self((!map.is_empty()).then(|| Box::new(map)))
    }

    fn map(&self) -> &BTreeMap<ProducerId, ProducerState> {
        static NONE: BTreeMap<ProducerId, ProducerState> = BTreeMap::new();
        self.0.as_deref().unwrap_or(&NONE)
    }
}

impl Serialize for OtherProducers {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.map().serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for OtherProducers {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        BTreeMap::deserialize(deserializer).map(Self::of)
    }
}

impl Producers {
    /// The first producer and the others, which a table stores apart.
    pub fn parts(
        &self,
    ) -> (Option<&(ProducerId, ProducerState)>, &BTreeMap<ProducerId, ProducerState>) {
        (self.first.as_ref(), self.others.map())
    }

    pub fn from_parts(
        first: Option<(ProducerId, ProducerState)>,
        others: BTreeMap<ProducerId, ProducerState>,
    ) -> Self {
        Self { first, others: OtherProducers::of(others) }
    }

    pub fn count(&self) -> usize {
        usize::from(self.first.is_some()) + self.others.map().len()
    }

    pub fn iter(&self) -> impl Iterator<Item = (&ProducerId, &ProducerState)> {
        self.first.iter().map(|(id, producer)| (id, producer)).chain(self.others.map())
    }

    pub fn get(&self, id: &ProducerId) -> Option<&ProducerState> {
        match &self.first {
            Some((first, producer)) if first == id => Some(producer),
            _ => self.others.map().get(id),
        }
    }

    /// The number after the first producer's latest append.
    pub(super) fn end_of_first(&self) -> Option<Seq> {
        self.first.as_ref()?.1.end()
    }

    /// Whether a producer other than `own` has appended the record `from`, or a later one.
    pub(super) fn has_other_from(&self, own: Option<&ProducerId>, from: Seq) -> bool {
        self.iter()
            .filter(|&(id, _)| Some(id) != own)
            .any(|(_, producer)| producer.end() > Some(from))
    }

    pub(super) fn absorb(&mut self, newer: Self) {
        let others = newer.others.0.into_iter().flat_map(|map| *map);
        for (id, producer) in newer.first.into_iter().chain(others) {
            self.update(&id, producer);
        }
    }

    pub(super) fn update(&mut self, id: &ProducerId, newer: ProducerState) {
        match &mut self.first {
            None => self.first = Some((id.clone(), newer)),
            Some((first, known)) if first == id => known.absorb(newer),
            Some(_) => {
                let others = self.others.0.get_or_insert_default();
                match others.get_mut(id) {
                    Some(known) => known.absorb(newer),
                    None => drop(others.insert(id.clone(), newer)),
                }
            }
        }
    }
}
