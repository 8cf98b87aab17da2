//! A group of workers that share a feed, like a Kafka consumer group with cooperative rebalancing.
//!
//! The group's state is a replicated state machine, whose log is an ordinary stream. Each commit appends
//! a record, and then applies the records so far. So workers never conflict, and no node is in charge.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{FeedPosition, GroupStatus, Parking, ParkingEvent, WorkerStatus};
use crate::cluster::{ClusterVersion, SupportedVersions};
use crate::codec::{self, DecodeError, Versioned};
use crate::{HashRange, Seq, Timestamp};

/// A record in a group's stream.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum GroupRecord {
    Commit(WorkerCommit),
    /// The state after the records before `end`, which can then be trimmed.
    Snapshot {
        end: Seq,
        group: Group,
    },
    /// Only a cluster of version 3 has this and the next.
    Parking(ParkingEvent),
    /// A [`Self::Snapshot`], and the group's [parking](Group::parking), which its own bytes leave out.
    SnapshotWithParking {
        end: Seq,
        group: Group,
        parking: Parking,
    },
}

impl GroupRecord {
    pub fn snapshot(end: Seq, mut group: Group) -> Self {
        match std::mem::take(&mut group.parking) {
            parking if parking == Parking::default() => Self::Snapshot { end, group },
            parking => Self::SnapshotWithParking { end, group, parking },
        }
    }

    /// The record with a snapshot's parking back in its group.
    pub fn unpacked(self) -> Self {
        match self {
            Self::SnapshotWithParking { end, group, parking } => {
                Self::Snapshot { end, group: Group { parking, ..group } }
            }
            record => record,
        }
    }

    /// Whether a node could have written this. A signature does not show that, since a client that may
    /// see the cluster map can make one.
    pub fn is_valid(&self) -> bool {
        match self {
            Self::Commit(commit) => commit.position.as_ref().is_none_or(FeedPosition::is_valid),
            Self::Parking(ParkingEvent::Retry(numbers) | ParkingEvent::Drop(numbers)) => {
                numbers.len() <= Parking::MAX_CHANGES
            }
            Self::Parking(
                ParkingEvent::Park(..)
                | ParkingEvent::ParkBesideRetries(..)
                | ParkingEvent::RoundDone(_),
            ) => true,
            Self::SnapshotWithParking { parking, .. } if !parking.is_valid() => false,
            Self::Snapshot { group, .. } | Self::SnapshotWithParking { group, .. } => {
                group.position.is_valid()
                    && group.position.hashes() == HashRange::ALL
                    && group.workers() <= Group::MAX_WORKERS
            }
        }
    }
}

impl Versioned for GroupRecord {
    /// The versions of a position count from 1, so that neither is taken for the other.
    const VERSION: u8 = 133;

    fn cluster_version(&self) -> ClusterVersion {
        match self {
            Self::Parking(ParkingEvent::ParkBesideRetries(..)) => ClusterVersion::V4,
            _ => SupportedVersions::THIS_RELEASE.oldest,
        }
    }

    /// The last version has only added a variant.
    fn to_bytes_in(&self, cluster: ClusterVersion) -> Bytes {
        codec::with_version(Self::VERSION - u8::from(cluster < ClusterVersion::V4), self, cluster)
    }

    fn from_earlier_version(version: u8, bytes: &[u8]) -> Result<Self, DecodeError> {
        match version {
            129 => codec::decode(bytes).map(EarlierGroupRecord::upgrade),
            131 | 132 => codec::decode(bytes),
            _ => Err(DecodeError::Version(version)),
        }
    }
}

/// A [`GroupRecord`] of version 129, which has no counters.
#[derive(Deserialize)]
enum EarlierGroupRecord {
    Commit(String, Option<u64>, Option<FeedPosition>, u32, bool, bool),
    Snapshot {
        end: Seq,
        position: FeedPosition,
        workers: BTreeMap<String, (u64, Option<HashRange>, Timestamp)>,
        last_generation: u64,
    },
}

impl EarlierGroupRecord {
    fn upgrade(self) -> GroupRecord {
        let upgrade_member = |(generation, share, lease_ends)| GroupMember {
            joined_generation: 0,
            generation,
            counter: None,
            share,
            lease_ends,
        };
        match self {
            Self::Commit(worker, generation, position, lease_s, is_busy, is_leaving) => {
                let counter = None;
                let commit = WorkerCommit {
                    worker,
                    generation,
                    position,
                    lease_s,
                    is_busy,
                    is_leaving,
                    counter,
                };
                GroupRecord::Commit(commit)
            }
            Self::Snapshot { end, position, workers, last_generation } => {
                let workers = workers.into_iter().map(|(name, it)| (name, upgrade_member(it)));
                let group =
                    Group { workers: workers.collect(), ..Group::new(position, last_generation) };
                GroupRecord::Snapshot { end, group }
            }
        }
    }
}

/// A [`CommitRequest`](super::CommitRequest) that has been checked.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WorkerCommit {
    pub worker: String,
    pub generation: Option<u64>,
    pub position: Option<FeedPosition>,
    pub lease_s: u32,
    pub is_busy: bool,
    pub is_leaving: bool,
    pub counter: Option<u64>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Group {
    position: FeedPosition,
    workers: BTreeMap<String, GroupMember>,
    last_generation: u64,
    /// The latest workers that have left and not come back, oldest first.
    departures: Vec<Departure>,
    #[serde(skip)]
    pub parking: Parking,
}

/// The commit with which a worker left. It is a tombstone, so that no earlier commit makes it a member again.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Departure {
    worker: String,
    generation: u64,
    counter: u64,
}

impl Departure {
    fn of(leave: &WorkerCommit) -> Option<Self> {
        let worker = leave.worker.clone();
        Some(Self { worker, generation: leave.generation?, counter: leave.counter? })
    }

    /// Whether the worker sent `commit` before it left.
    fn supersedes(&self, commit: &WorkerCommit) -> bool {
        self.worker == commit.worker
            && commit.generation.is_some_and(|generation| generation <= self.generation)
            && commit.counter.is_some_and(|counter| counter <= self.counter)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct GroupMember {
    /// The earliest generation that the worker may still name. Earlier ones are those of late copies.
    joined_generation: u64,
    generation: u64,
    /// The highest counter of a commit with that generation.
    counter: Option<u64>,
    /// No two workers' shares overlap.
    share: Option<HashRange>,
    lease_ends: Timestamp,
}

impl GroupMember {
    /// Whether the commit may be a copy that has arrived after its worker has gone on. Only one process
    /// is ever told a generation, and it counts its commits. One without a counter is believed.
    fn may_have_outrun(&self, commit: &WorkerCommit) -> bool {
        commit.counter.is_some()
            && (commit.generation != Some(self.generation) || commit.counter <= self.counter)
    }
}

impl Group {
    pub const MAX_WORKERS: usize = 256;
    pub const MAX_NAME_BYTES: usize = 128;
    const MAX_DEPARTURES: usize = 32;

    /// A group without workers. `position` must be of all hashes. Generations count from `first_generation`,
    /// which should differ from those of any deleted group of the same name.
    pub fn new(position: FeedPosition, first_generation: u64) -> Self {
        Self {
            position,
            workers: BTreeMap::new(),
            last_generation: first_generation,
            departures: Vec::new(),
            parking: Parking::default(),
        }
    }

    pub fn workers(&self) -> usize {
        self.workers.len()
    }

    /// The worker's generation and the saved position of its share, if it is a member.
    pub fn assignment(&self, worker: &str) -> Option<(u64, Option<FeedPosition>)> {
        let member = self.workers.get(worker)?;
        let position = member.share.map(|share| self.position.part(share).shortened());
        Some((member.generation, position))
    }

    /// The time before which the group has committed every change, or at which its first pass began.
    pub fn reached(&self) -> Option<Timestamp> {
        self.position.reached()
    }

    /// The group's lag at the time `now`. `sign` writes its position.
    pub fn status(&self, now: Timestamp, sign: impl Fn(&FeedPosition) -> String) -> GroupStatus {
        let lag_ms = |it: &FeedPosition| now.since(it.reached().unwrap_or(now)).as_millis() as u64;
        let describe = |(name, member): (&String, &GroupMember)| WorkerStatus {
            name: name.clone(),
            share: member.share.map_or(0.0, |it| it.count() as f64 / HashRange::ALL.count() as f64),
            lag_ms: member.share.map(|share| lag_ms(&self.position.part(share))),
        };
        let live = self.workers.iter().filter(|(_, member)| now < member.lease_ends);
        GroupStatus {
            lag_ms: lag_ms(&self.position),
            first_pass: self.position.is_in_first_pass(),
            position: sign(&self.position.clone().shortened()),
            workers: live.map(describe).collect(),
            parked: self.parking.changes().count(),
        }
    }

    /// Whether the worker's generation would change at a commit that is not busy.
    pub fn is_rebalance_due(&self, worker: &str) -> bool {
        let member = self.workers.get(worker);
        let held = member.and_then(|member| member.share);
        self.next_share(worker, held) != held
            || member.is_some_and(|it| self.parking.needs_new_generation(it.generation, held))
    }

    /// Applies a commit whose record has the timestamp `now`. Time decides only who works on a stream.
    /// No change is missed whatever it is, since every position that is saved is a true claim.
    pub fn apply(&mut self, commit: &WorkerCommit, now: Timestamp) {
        if self.departures.iter().any(|departure| departure.supersedes(commit)) {
            return;
        }
        self.departures.retain(|departure| departure.worker != commit.worker);
        let old = self.workers.remove(&commit.worker);
        self.workers.retain(|_, other| now < other.lease_ends);
        let old_share = old.as_ref().and_then(|old| old.share);
        let is_current = old.as_ref().is_some_and(|old| Some(old.generation) == commit.generation);
        let outrun = old.clone().filter(|old| old.may_have_outrun(commit));
        if let Some(position) = &commit.position
            && is_current
            && outrun.is_none()
            && Some(position.hashes()) == old_share
        {
            self.position.update(position);
        }
        if commit.is_leaving
            && let Some((member, generation)) = old.as_ref().zip(commit.generation)
            && !(member.joined_generation..=member.generation).contains(&generation)
        {
            // The commit is a late copy, and the member is a worker that has taken the name since.
            self.workers.insert(commit.worker.clone(), member.clone());
            return;
        }
        if commit.is_leaving {
            self.departures.extend(Departure::of(commit));
            self.departures.drain(..self.departures.len().saturating_sub(Self::MAX_DEPARTURES));
            return;
        }
        if self.workers.len() >= Self::MAX_WORKERS {
            return;
        }
        // A late copy does not show that its worker is between two changes.
        let may_be_busy = commit.is_busy || outrun.is_some();
        let share =
            if may_be_busy { old_share } else { self.next_share(&commit.worker, old_share) };
        // A commit without a generation begins a new membership.
        let continued = old.filter(|_| commit.generation.is_some());
        let goes_on = |old: &GroupMember| {
            share == old_share
                && (may_be_busy || !self.parking.needs_new_generation(old.generation, share))
        };
        let generation = match &continued {
            Some(old) if goes_on(old) => old.generation,
            _ => {
                self.last_generation += 1;
                self.parking.begin_generation(self.last_generation, share);
                self.last_generation
            }
        };
        let lease_ends = now + Duration::from_secs(commit.lease_s.into());
        let lease_ends = outrun.map_or(lease_ends, |old| old.lease_ends.max(lease_ends));
        let counter = continued.as_ref().filter(|old| old.generation == generation);
        let counter =
            counter.and_then(|old| old.counter.max(commit.counter.filter(|_| is_current)));
        // A worker that comes back after its lease may leave before it hears of its new generation.
        let held = commit.generation.filter(|&held| held < generation);
        let joined_generation =
            continued.map(|old| old.joined_generation).max(held).unwrap_or(generation);
        let member = GroupMember { joined_generation, generation, counter, share, lease_ends };
        self.workers.insert(commit.worker.clone(), member);
        self.parking.keep_rounds(|round| self.workers.values().any(|it| it.generation == round));
    }

    /// The equal part of all hashes that is due to `worker`, once no other holds any of it. Until then,
    /// what the worker holds of that part already. So two commits by each worker settle the shares.
    fn next_share(&self, worker: &str, held: Option<HashRange>) -> Option<HashRange> {
        let others = self.workers.iter().filter(|(name, _)| *name != worker);
        let index = others.clone().filter(|(name, _)| name.as_str() < worker).count();
        let due = HashRange::nth_of(index, others.clone().count() + 1);
        let mut others = others.filter_map(|(_, other)| other.share);
        if others.all(|other| other.overlap(due).is_none()) {
            Some(due)
        } else {
            held?.overlap(due)
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    fn commit(group: &mut Group, worker: u8, is_leaving: bool, now: Timestamp) {
        let commit = WorkerCommit { is_leaving, ..next_commit(group, &worker.to_string()) };
        group.apply(&commit, now);
    }

    fn shares(group: &Group) -> Vec<HashRange> {
        let mut shares = Vec::from_iter(group.workers.values().filter_map(|it| it.share));
        shares.sort_by_key(|share| share.start);
        shares
    }

    #[test]
    fn a_late_leave_evicts_no_worker_that_has_taken_the_name_since() {
        let mut group = Group::new(FeedPosition::start(), 0);
        commit(&mut group, 1, false, Timestamp(0));
        let (generation, position) = group.assignment("1").unwrap();
        let leave = WorkerCommit {
            worker: "1".to_owned(),
            generation: Some(generation),
            position,
            lease_s: 10,
            is_busy: false,
            is_leaving: true,
            counter: Some(1),
        };
        group.apply(&leave, Timestamp(0));
        assert_eq!(group.workers(), 0);
        commit(&mut group, 1, false, Timestamp(0));
        let joined = group.clone();
        group.apply(&leave, Timestamp(0));
        assert_eq!(group, joined);
    }

    /// The commit that `worker` would send now, between two changes.
    fn next_commit(group: &Group, worker: &str) -> WorkerCommit {
        let (generation, position) = group.assignment(worker).unzip();
        let position = position.flatten();
        let last_counter = group.workers.get(worker).and_then(|member| member.counter);
        let worker = worker.to_owned();
        WorkerCommit {
            worker,
            generation,
            position,
            lease_s: 10,
            is_busy: false,
            is_leaving: false,
            counter: Some(last_counter.unwrap_or(0) + 1),
        }
    }

    #[test]
    fn a_worker_leaves_though_it_has_not_heard_of_its_latest_generation() {
        let mut group = Group::new(FeedPosition::start(), 0);
        commit(&mut group, 1, false, Timestamp(0));
        commit(&mut group, 2, false, Timestamp(0));
        let unanswered = next_commit(&group, "1");
        group.apply(&unanswered, Timestamp(0));
        assert_ne!(next_commit(&group, "1").generation, unanswered.generation);
        group.apply(&WorkerCommit { is_leaving: true, ..unanswered }, Timestamp(0));
        assert_eq!(group.assignment("1"), None);
    }

    #[test]
    fn a_late_commit_brings_back_no_worker_that_has_left() {
        for is_busy in [true, false] {
            let mut group = Group::new(FeedPosition::start(), 0);
            commit(&mut group, 1, false, Timestamp(0));
            let late = WorkerCommit { is_busy, ..next_commit(&group, "1") };
            let leave = WorkerCommit { is_leaving: true, counter: Some(2), ..late.clone() };
            group.apply(&leave, Timestamp(0));
            group.apply(&late, Timestamp(0));
            commit(&mut group, 2, false, Timestamp(0));
            assert_eq!((group.workers(), shares(&group)), (1, vec![HashRange::ALL]));
            commit(&mut group, 1, false, Timestamp(0));
            assert_eq!(group.workers(), 2, "it may join again");
        }
    }

    #[test]
    fn a_worker_leaves_though_it_has_once_outlasted_its_lease() {
        let mut group = Group::new(FeedPosition::start(), 0);
        commit(&mut group, 1, false, Timestamp(0));
        let stale = next_commit(&group, "1");
        let later = Timestamp(60_000);
        commit(&mut group, 2, false, later);
        group.apply(&WorkerCommit { is_busy: true, ..stale.clone() }, later);
        group.apply(&WorkerCommit { is_leaving: true, ..stale }, later);
        assert_eq!(group.assignment("1"), None);
    }

    #[test]
    fn a_late_leave_evicts_no_worker_that_has_restarted_within_its_lease() {
        let mut group = Group::new(FeedPosition::start(), 0);
        let join = next_commit(&group, "1");
        group.apply(&join, Timestamp(0));
        let leave = WorkerCommit { is_leaving: true, ..next_commit(&group, "1") };
        group.apply(&join, Timestamp(0));
        group.apply(&leave, Timestamp(0));
        assert_eq!(group.workers(), 1);
    }

    #[test]
    fn records_of_version_129_are_read() {
        let mut group = Group::new(FeedPosition::start(), 6);
        commit(&mut group, 1, false, Timestamp(0));
        let snapshot =
            |group: &Group| Ok(GroupRecord::Snapshot { end: Seq(3), group: group.clone() });
        let mut bytes = vec![129, 1];
        let workers = [("1", 7u64, Some(HashRange::ALL), Timestamp(10_000))];
        codec::encode(&(Seq(3), FeedPosition::start(), &workers[..], 7u64), &mut bytes);
        group.workers.get_mut("1").unwrap().joined_generation = 0;
        assert_eq!(GroupRecord::from_bytes(&bytes), snapshot(&group));

        let commit = WorkerCommit { counter: None, ..next_commit(&group, "1") };
        let mut bytes = vec![129, 0];
        codec::encode(&("1", Some(7u64), &commit.position, 10u32, false, false), &mut bytes);
        assert_eq!(GroupRecord::from_bytes(&bytes), Ok(GroupRecord::Commit(commit)));
    }

    #[test]
    fn a_leave_from_a_deleted_group_evicts_nobody() {
        for first_generation in [0, 200] {
            let mut deleted = Group::new(FeedPosition::start(), first_generation);
            commit(&mut deleted, 1, false, Timestamp(0));
            let mut group = Group::new(FeedPosition::start(), 100);
            commit(&mut group, 1, false, Timestamp(0));
            let leave = WorkerCommit { is_leaving: true, ..next_commit(&deleted, "1") };
            group.apply(&leave, Timestamp(0));
            assert_eq!(group.workers(), 1);
        }
    }

    #[test]
    fn a_late_commit_takes_no_stream_from_a_busy_worker() {
        let mut group = Group::new(FeedPosition::start(), 0);
        commit(&mut group, 1, false, Timestamp(0));
        let late = next_commit(&group, "1");
        group.apply(&late, Timestamp(0));
        commit(&mut group, 2, false, Timestamp(0));
        group.apply(&WorkerCommit { is_busy: true, ..late.clone() }, Timestamp(0));
        assert_eq!(shares(&group), [HashRange::ALL]);
        group.apply(&late, Timestamp(0));
        commit(&mut group, 2, false, Timestamp(0));
        assert_eq!(shares(&group), [HashRange::ALL], "bug 114");
    }

    proptest! {
        /// The copies include joins, and commits from before a restart or a change of the share.
        #[test]
        fn no_late_copy_changes_a_share_or_keeps_the_group_from_settling(
            steps in vec((0u8..3, 0u8..4, any::<prop::sample::Index>()), 0..60),
        ) {
            let mut group = Group::new(FeedPosition::start(), 0);
            let mut sent = Vec::<WorkerCommit>::new();
            for (worker, kind, copy) in steps {
                let next = next_commit(&group, &worker.to_string());
                sent.push(match kind {
                    0 => WorkerCommit { generation: None, position: None, counter: Some(0), ..next },
                    _ => WorkerCommit { is_busy: kind == 1, ..next },
                });
                group.apply(sent.last().unwrap(), Timestamp(0));
                let before = shares(&group);
                group.apply(copy.get(&sent), Timestamp(0));
                prop_assert_eq!(shares(&group), before);
            }
            for worker in (0..3).cycle().take(9) {
                commit(&mut group, worker, false, Timestamp(0));
            }
            prop_assert_eq!(shares(&group).len(), 3);
        }

        #[test]
        fn shares_never_overlap_and_two_rounds_of_commits_give_out_every_hash(
            steps in vec((0u8..6, any::<bool>(), 0u64..4000), 0..60),
        ) {
            let mut group = Group::new(FeedPosition::start(), 0);
            let mut now = Timestamp(0);
            for (worker, is_leaving, pause_ms) in steps {
                now = Timestamp(now.0 + pause_ms);
                commit(&mut group, worker, is_leaving, now);
                prop_assert!(shares(&group).is_sorted_by(|a, b| a.last < b.start));
                prop_assert!(group.position.is_valid());
                prop_assert_eq!(group.position.hashes(), HashRange::ALL);
            }
            let joining = 0..6;
            for worker in joining.chain(0..6).chain(0..6) {
                commit(&mut group, worker, false, now);
            }
            let expected = Vec::from_iter((0..6).map(|index| HashRange::nth_of(index, 6)));
            prop_assert_eq!(shares(&group), expected);
            prop_assert!(!group.is_rebalance_due("0"));
            commit(&mut group, 5, true, now);
            prop_assert!(group.is_rebalance_due("4"));
        }
    }
}
