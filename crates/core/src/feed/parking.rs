//! The changes that a group's workers have set aside, and how the workers get them again.
//!
//! A worker *parks* a change that it cannot deal with, and goes on. The group notes where the change's records are, and
//! copies none. Once a person has asked for a retry, the worker with the change's stream gets a *round*: a generation whose
//! position is a [`RetryPosition`]. A feed from that position gives the parked changes and nothing else, and the worker's next
//! generation goes on with its share. So a worker needs no code for retries. A worker may commit only once it has more changes. If it
//! keeps its round for long, that feed can therefore end with the position of its share, and any commit from there ends the round. The cluster must have version 3.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::codec::Versioned;
use crate::{HashRange, NameHash, Seq, StreamName, Timestamp};

/// The most changes in one round, during which the rest of the worker's share waits.
const CHANGES_PER_ROUND: usize = 64;

/// A change without its records, and why a worker could not deal with it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
pub struct FailedChange {
    pub stream: StreamName,
    pub id: String,
    /// The number of the change's first record, or `next` if it has none.
    pub first: Seq,
    pub next: Seq,
    #[serde(default)]
    pub closed: bool,
    #[serde(default)]
    pub deleted: bool,
    /// For a person to read. The group keeps its first 256 bytes.
    #[serde(default)]
    pub reason: String,
}

impl FailedChange {
    pub const MAX_REASON_BYTES: usize = 256;

    /// Whether both are of one stream, and no record lies between them. A deletion stays apart from the records.
    fn touches(&self, other: &Self) -> bool {
        (&self.stream, &self.id, self.deleted) == (&other.stream, &other.id, other.deleted)
            && self.first <= other.next
            && other.first <= self.next
    }

    /// Whether this change, which touches the `earlier` one, only goes on from there.
    fn extends(&self, earlier: &Self) -> bool {
        self.first == earlier.next && (self.first < self.next || self.closed && !earlier.closed)
    }

    fn bytes(&self) -> usize {
        self.stream.as_str().len() + self.id.len() + self.reason.len()
    }
}

/// The body of `POST /v1/feed/parked`. With none of `park`, `retry` and `drop`, it only asks for the list.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
pub struct ParkingRequest {
    /// The stream that holds the group's state.
    pub group: StreamName,
    /// The prefix that the group's workers follow.
    #[serde(default)]
    pub prefix: String,
    /// A change to set aside. The answer then lists only the parked change that includes it.
    #[serde(default)]
    pub park: Option<FailedChange>,
    /// The numbers of parked changes that the workers are to get again.
    #[serde(default)]
    pub retry: Vec<u64>,
    /// The numbers of parked changes to forget.
    #[serde(default)]
    pub drop: Vec<u64>,
}

impl ParkingRequest {
    pub fn is_change(&self) -> bool {
        self.park.is_some() || !self.retry.is_empty() || !self.drop.is_empty()
    }
}

/// An item of the answer to a [`ParkingRequest`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
pub struct ParkedChange {
    /// A change that is parked again gets a new number, so a late request to retry or drop it does nothing. It keeps its
    /// number when its stream's next changes join it.
    pub number: u64,
    pub change: FailedChange,
    pub parked_ms: Timestamp,
    /// Whether a retry has been asked for, and no worker has finished it.
    pub retrying: bool,
}

/// A record of a group's stream that changes its [`Parking`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ParkingEvent {
    /// With the hash of the change's stream.
    Park(FailedChange, NameHash),
    Retry(Vec<u64>),
    Drop(Vec<u64>),
    /// The worker with this generation has committed all of its round.
    RoundDone(u64),
    /// Like [`Self::Park`], which ends the retry of every change that it touches. This ends only a retry that has failed.
    /// Only a cluster of version 4 has it.
    ParkBesideRetries(FailedChange, NameHash),
}

/// The parked changes that a worker has yet to be given in its round.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RetryPosition(pub Vec<FailedChange>);

impl Versioned for RetryPosition {
    const VERSION: u8 = 1;
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct ParkingEntry {
    parked: ParkedChange,
    hash: NameHash,
    /// The generation of the last round that had the change.
    round: Option<u64>,
}

/// The part of a group's state that has its parked changes.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Parking {
    /// Oldest first. No two touch.
    entries: Vec<ParkingEntry>,
    /// The workers' present generations that are rounds, and whether each is done.
    rounds: BTreeMap<u64, bool>,
}

impl Parking {
    pub const MAX_CHANGES: usize = 1000;
    /// The most that the changes' names and reasons may add up to, since every commit reads them.
    pub const MAX_BYTES: usize = 256 << 10;

    pub fn changes(&self) -> impl Iterator<Item = &ParkedChange> + Clone {
        self.entries.iter().map(|entry| &entry.parked)
    }

    /// The parked change that includes all of this one, unless the end of a round would take it off the list.
    pub fn including(&self, change: &FailedChange) -> Option<&ParkedChange> {
        let staying = self.entries.iter().filter(|entry| entry.round.is_none());
        staying.map(|entry| &entry.parked).find(|ParkedChange { change: own, .. }| {
            own.touches(change)
                && own.first <= change.first
                && change.next <= own.next
                && own.closed >= change.closed
        })
    }

    pub fn has_room_for(&self, change: &FailedChange) -> bool {
        let others = self.changes().map(|it| &it.change).filter(|it| !it.touches(change));
        others.clone().count() < Self::MAX_CHANGES
            && others.map(FailedChange::bytes).sum::<usize>() + change.bytes() <= Self::MAX_BYTES
    }

    pub(super) fn is_valid(&self) -> bool {
        self.entries.len() <= Self::MAX_CHANGES
    }

    /// Applies the event in the group's record with this `number`, which has the timestamp `now`.
    pub fn apply(&mut self, event: ParkingEvent, number: Seq, now: Timestamp) {
        match event {
            ParkingEvent::Park(failed, hash) => self.park(failed, hash, number, now, |_, _| false),
            ParkingEvent::ParkBesideRetries(failed, hash) => {
                self.park(failed, hash, number, now, ParkingEntry::outlasts);
            }
            ParkingEvent::Retry(numbers) => {
                for ParkingEntry { parked, .. } in &mut self.entries {
                    parked.retrying |= numbers.contains(&parked.number);
                }
            }
            ParkingEvent::Drop(numbers) => {
                self.entries.retain(|entry| !numbers.contains(&entry.parked.number));
            }
            ParkingEvent::RoundDone(generation) => {
                if let Some(is_done) = self.rounds.get_mut(&generation) {
                    *is_done = true;
                    self.entries.retain(|entry| entry.round != Some(generation));
                }
            }
        }
    }

    /// Joins the change with those that it touches. The whole has the number and the retry of the first that `outlasts` that.
    fn park(
        &mut self,
        failed: FailedChange,
        hash: NameHash,
        number: Seq,
        now: Timestamp,
        outlasts: impl Fn(&ParkingEntry, &FailedChange) -> bool,
    ) {
        if !self.has_room_for(&failed) {
            return;
        }
        let change = failed.clone();
        let mut whole = ParkedChange { number: number.0, change, parked_ms: now, retrying: false };
        for joined in self.entries.extract_if(.., |it| it.parked.change.touches(&failed)) {
            let FailedChange { first, next, closed, .. } = joined.parked.change;
            let change = &mut whole.change;
            (change.first, change.next) = (change.first.min(first), change.next.max(next));
            change.closed |= closed;
            if outlasts(&joined, &failed) {
                whole.number = whole.number.min(joined.parked.number);
                whole.retrying |= joined.parked.retrying;
            }
        }
        self.entries.push(ParkingEntry { parked: whole, hash, round: None });
    }

    /// Whether a worker with this generation and share must get another generation, to begin a round or to end one.
    pub(super) fn needs_new_generation(&self, generation: u64, share: Option<HashRange>) -> bool {
        let has_retries = || self.entries.iter().any(|entry| entry.is_due_in(share));
        self.rounds.get(&generation).copied().unwrap_or_else(has_retries)
    }

    /// Makes a new generation a round, if any retries are due in its share.
    pub(super) fn begin_generation(&mut self, generation: u64, share: Option<HashRange>) {
        let due = self.entries.iter_mut().filter(|entry| entry.is_due_in(share));
        for entry in due.take(CHANGES_PER_ROUND) {
            entry.round = Some(generation);
            self.rounds.insert(generation, false);
        }
    }

    /// Forgets the rounds whose generations have ended. Their unfinished retries are still due.
    pub(super) fn keep_rounds(&mut self, is_present: impl Fn(u64) -> bool) {
        self.rounds.retain(|&generation, _| is_present(generation));
    }

    /// Whether this generation is a round that is not done.
    pub fn is_in_round(&self, generation: u64) -> bool {
        self.rounds.get(&generation) == Some(&false)
    }

    /// The position at which this generation begins, if it is a round.
    pub fn round(&self, generation: u64) -> Option<RetryPosition> {
        self.rounds.get(&generation)?;
        let own = self.entries.iter().filter(|entry| entry.round == Some(generation));
        let mut changes = Vec::from_iter(own.map(|entry| entry.parked.change.clone()));
        // A client would take a stream's earlier records for a repeat if they came after later ones.
        changes.sort_by_key(|change| (change.deleted, change.first));
        changes.iter_mut().for_each(|change| change.reason.clear());
        Some(RetryPosition(changes))
    }
}

impl ParkingEntry {
    /// Whether the `failed` change, which touches this one, cannot be the failure of its retry.
    fn outlasts(&self, failed: &FailedChange) -> bool {
        let awaits_round = self.parked.retrying && self.round.is_none();
        awaits_round || failed.extends(&self.parked.change)
    }

    fn is_due_in(&self, share: Option<HashRange>) -> bool {
        self.parked.retrying && share.is_some_and(|share| share.contains(self.hash))
    }
}
