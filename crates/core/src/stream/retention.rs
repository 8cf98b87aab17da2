//! Retention by age. The head records when each group of records is due to be trimmed, so trimming
//! reads no records.

use std::collections::BTreeSet;
use std::num::NonZeroU32;
use std::ops::Range;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::skips::skips_before;
use crate::timing::CALL_ENDS_WITHIN;
use crate::{Seq, Timestamp};

/// The number of cohorts beyond which those that are overdue are merged.
const MANY_COHORTS: usize = 32;
/// The number of parts into which a shortened retention is divided, to tell its records' ages.
const AGE_STEPS: u32 = 32;
/// The most cohorts into which records are divided by their ages, however often a retention is shortened a little.
const MAX_AGED_COHORTS: usize = 128;

/// How long a stream keeps its records, in seconds. A record may stay readable for up to a
/// sixteenth longer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "u64", into = "u64")]
pub struct Retention {
    seconds: NonZeroU32,
    keep_last: u32,
}

impl From<NonZeroU32> for Retention {
    fn from(seconds: NonZeroU32) -> Self {
        Self { seconds, keep_last: 0 }
    }
}

/// The encoded form has `keep_last` in its upper half, so that a plain retention is just its seconds.
impl From<Retention> for u64 {
    fn from(retention: Retention) -> Self {
        Self::from(retention.keep_last) << 32 | retention.as_secs()
    }
}

impl TryFrom<u64> for Retention {
    type Error = BadRetention;

    fn try_from(encoded: u64) -> Result<Self, BadRetention> {
        Ok(Self::from_secs(encoded & u64::from(u32::MAX))?.keeping_last((encoded >> 32) as u32))
    }
}

/// The error for a retention that is out of range.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("give a retention of 1 to {} seconds", u32::MAX)]
pub struct BadRetention;

impl Retention {
    pub fn from_secs(seconds: u64) -> Result<Self, BadRetention> {
        seconds.try_into().ok().and_then(NonZeroU32::new).map(Self::from).ok_or(BadRetention)
    }

    /// The same retention, but one that spares the stream's last `keep_last` records, whatever their age.
    pub fn keeping_last(self, keep_last: u32) -> Self {
        Self { keep_last, ..self }
    }

    pub fn keep_last(self) -> u32 {
        self.keep_last
    }

    pub fn seconds(self) -> NonZeroU32 {
        self.seconds
    }

    pub fn as_secs(self) -> u64 {
        self.seconds.get().into()
    }

    /// The times whose [`AgeBound`]s tell which records leave when, if this retention is set `now`. Oldest first.
    pub fn age_steps(self, now: Timestamp) -> impl Iterator<Item = Timestamp> {
        let step = self.duration() / AGE_STEPS;
        (0..=AGE_STEPS).rev().map(move |steps| now - CALL_ENDS_WITHIN - step * steps)
    }

    pub(super) fn duration(self) -> Duration {
        Duration::from_secs(self.as_secs())
    }

    /// The time from a cohort's beginning until it is due.
    fn cohort_life(self) -> Duration {
        Duration::from_millis(self.as_secs() * 17_000 / 16)
    }
}

/// Says that all of a stream's records before `end` have timestamps before `time`.
#[derive(Clone, Copy, Debug)]
pub struct AgeBound {
    pub end: Seq,
    pub time: Timestamp,
}

/// How the records of a write enter their stream's [`Cohorts`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum CohortChoice {
    /// The stream has no retention, or the write no records.
    #[default]
    None,
    Begin(Retention),
    /// They join the latest. A recovery needs the retention to renew it without the stream's head.
    Join(Retention),
}

impl CohortChoice {
    pub fn retention(self) -> Option<Retention> {
        match self {
            Self::None => None,
            Self::Begin(retention) | Self::Join(retention) => Some(retention),
        }
    }
}

/// A stream's records in *cohorts*: groups that are trimmed together, like Kafka's log segments.
/// Each spans a sixteenth of the retention, so there are about 17 at most, however many records
/// there are.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cohorts(Vec<Cohort>);

/// The records from `first` up to the next cohort's, which are trimmed at `due`.
///
/// A record's age counts from its timestamp or from its cohort's [beginning](Self::began), whichever is later, or
/// from up to [`CALL_ENDS_WITHIN`] after that. The beginning is the later one after a stream's first retention is
/// set, after a slow write or a replay, and for what a fork inherits.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Cohort {
    first: Seq,
    due: Timestamp,
}

impl Cohort {
    fn began(&self, retention: Retention) -> Timestamp {
        self.due - retention.cohort_life()
    }

    /// The latest time from which the age of a record with this `timestamp` can count.
    fn latest_birth(&self, timestamp: Timestamp, retention: Retention) -> Timestamp {
        self.began(retention).max(timestamp) + CALL_ENDS_WITHIN
    }

    /// When records of this cohort are due under the `new` retention, if no age counts from later than `birth`.
    /// The cohort's beginning never moves back.
    fn due_under(&self, birth: Timestamp, old: Retention, new: Retention) -> Timestamp {
        let birth = birth.min(self.due - old.duration());
        (birth + new.duration()).max(self.began(old) + new.cohort_life())
    }
}

impl Cohorts {
    /// Whether the record `seq` of this time can join the latest cohort, and still be kept long enough. The first record
    /// after a skip begins a cohort, so that the head shows where the skip ends.
    pub(super) fn admits(&self, seq: Seq, time: Timestamp, retention: Retention) -> bool {
        self.0.last().is_some_and(|latest| {
            time + retention.duration() <= latest.due
                && skips_before(latest.first) == skips_before(seq)
        })
    }

    /// Whether the age of the record `seq`, which has this `timestamp`, may count from `time`. It must then be kept
    /// long enough under this retention, and under any shorter one that is set later.
    pub(super) fn keeps(
        &self,
        seq: Seq,
        timestamp: Timestamp,
        time: Timestamp,
        retention: Retention,
    ) -> bool {
        self.holding(seq).is_none_or(|cohort| {
            time + retention.duration() <= cohort.due
                && time <= cohort.latest_birth(timestamp, retention)
        })
    }

    fn holding(&self, seq: Seq) -> Option<&Cohort> {
        self.0.iter().rfind(|cohort| cohort.first <= seq).or(self.0.first())
    }

    /// One cohort, which begins with the record `first` at `time`.
    pub(super) fn one(first: Seq, time: Timestamp, retention: Retention) -> Self {
        Self(vec![Cohort { first, due: time + retention.cohort_life() }])
    }

    /// The cohorts of these `records`, once the retention has changed from `old` to `new` at this time.
    ///
    /// A cohort of a longer retention spans too much time for a shorter one. So it is divided, and each record is due
    /// as soon as the `ages`, oldest first, allow.
    pub(super) fn rescheduled(
        &self,
        records: Range<Seq>,
        ages: &[AgeBound],
        old: Retention,
        new: Retention,
        at: Timestamp,
    ) -> Self {
        let firsts = self.0.iter().map(|cohort| cohort.first).chain(ages.iter().map(|it| it.end));
        let firsts = firsts.chain([records.start]).filter(|first| records.contains(first));
        let cohort_at = |first| {
            let cohort = self.holding(first)?;
            let bound = ages.iter().find(|bound| first < bound.end);
            let birth = cohort.latest_birth(bound.map_or(at, |it| it.time), old);
            Some(Cohort { first, due: cohort.due_under(birth.min(at), old, new) })
        };
        let mut aged =
            Vec::from_iter(BTreeSet::from_iter(firsts).into_iter().filter_map(cohort_at));
        aged.dedup_by_key(|cohort| (cohort.due, skips_before(cohort.first)));
        if ages.is_empty() || aged.len() > MAX_AGED_COHORTS {
            let whole = |cohort: &Cohort| Cohort { due: cohort.due_under(at, old, new), ..*cohort };
            aged = self.0.iter().map(whole).collect();
        }
        Self(aged)
    }

    /// The first record of the oldest cohort that may hold a record from after this time.
    pub(super) fn first_after(&self, time: Timestamp, retention: Retention) -> Option<Seq> {
        self.kept_at(time + retention.duration())
    }

    /// The first record of the oldest cohort that begins after this time.
    pub(super) fn first_ahead_of(&self, time: Timestamp, retention: Retention) -> Option<Seq> {
        self.kept_at(time + retention.cohort_life())
    }

    /// Merges the oldest cohorts while there are many, and they were due by `now`. The last records that
    /// a retention spares could otherwise each keep a cohort in the head.
    pub(super) fn merge_overdue(&mut self, now: Timestamp) {
        while self.0.len() > MANY_COHORTS && self.0[1].due <= now {
            let second = self.0.remove(1);
            self.0[0].due = self.0[0].due.max(second.due);
        }
    }

    /// Adds the cohorts of a later delta, each in place of any that began among its records.
    ///
    /// The oldest cohort of a `whole` head also holds the records before its first, which a fork has
    /// inherited. It keeps those.
    pub(super) fn absorb(&mut self, newer: Self, whole: bool) {
        for cohort in newer.0 {
            if let Some(oldest) = self.0.first_mut().filter(|it| whole && it.first >= cohort.first)
            {
                oldest.first = Seq(0);
            }
            self.0.truncate(self.0.partition_point(|earlier| earlier.first < cohort.first));
            self.0.push(cohort);
        }
    }

    /// Begins a cohort at `first`, in place of any that a lost delta began. `later` are the cohorts
    /// of a delta that follows the lost one, and `time` is that delta's last write.
    pub(super) fn replace_lost(
        &mut self,
        first: Seq,
        later: &Self,
        time: Timestamp,
        retention: Retention,
    ) {
        match later.due() {
            Some(due) => self.0.push(Cohort { first, due }),
            None => self.absorb(Self::one(first, time, retention), true),
        }
    }

    /// Drops the cohorts that end at or before `first`. The latest has no end yet, and so stays.
    pub(super) fn trim(&mut self, first: Seq) {
        let begun = self.0.iter().take_while(|cohort| cohort.first <= first).count();
        self.0.drain(..begun.saturating_sub(1));
    }

    /// The first record of each cohort, and when the cohort is due to be trimmed.
    pub fn starts_and_deadlines(&self) -> impl DoubleEndedIterator<Item = (Seq, Timestamp)> {
        self.0.iter().map(|cohort| (cohort.first, cohort.due))
    }

    /// When the oldest cohort is due to be trimmed.
    pub(super) fn due(&self) -> Option<Timestamp> {
        self.0.first().map(|oldest| oldest.due)
    }

    /// The first record that is not yet due to be trimmed, if there is one.
    pub(super) fn kept_at(&self, now: Timestamp) -> Option<Seq> {
        self.0.iter().find(|cohort| now < cohort.due).map(|cohort| cohort.first)
    }
}
