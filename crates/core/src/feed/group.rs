//! A group of workers that share a feed, like a Kafka consumer group with cooperative rebalancing.
//!
//! The group's state is a replicated state machine, whose log is an ordinary stream. Each commit appends
//! a record, and then applies the records so far. So workers never conflict, and no node is in charge.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::FeedPosition;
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
}

impl GroupRecord {
    /// Whether a node could have written this. A signature does not show that, since a client that may
    /// see the cluster map can make one.
    pub fn is_valid(&self) -> bool {
        match self {
            Self::Commit(commit) => commit.position.as_ref().is_none_or(FeedPosition::is_valid),
            Self::Snapshot { group, .. } => {
                group.position.is_valid()
                    && group.position.hashes() == HashRange::ALL
                    && group.workers() <= Group::MAX_WORKERS
            }
        }
    }
}

impl Versioned for GroupRecord {
    /// The versions of a position count from 1, so that neither is taken for the other.
    const VERSION: u8 = 130;

    fn from_earlier_version(version: u8, bytes: &[u8]) -> Result<Self, DecodeError> {
        let 129 = version else { return Err(DecodeError::Version(version)) };
        Ok(match codec::decode(bytes)? {
            GroupRecordV129::Commit(commit) => Self::Commit(commit),
            GroupRecordV129::Snapshot { end, position, workers, last_generation } => {
                let workers = workers.into_iter().map(|(name, (generation, share, lease_ends))| {
                    (name, GroupMember { joined_generation: 0, generation, share, lease_ends })
                });
                let group = Group { position, workers: workers.collect(), last_generation };
                Self::Snapshot { end, group }
            }
        })
    }
}

/// A [`GroupRecord`] of version 129, whose members lack the generation at which they joined.
#[derive(Deserialize)]
enum GroupRecordV129 {
    Commit(WorkerCommit),
    Snapshot {
        end: Seq,
        position: FeedPosition,
        workers: BTreeMap<String, (u64, Option<HashRange>, Timestamp)>,
        last_generation: u64,
    },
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
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Group {
    position: FeedPosition,
    workers: BTreeMap<String, GroupMember>,
    last_generation: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct GroupMember {
    /// The first generation that the worker was given. Earlier ones were another's of the same name.
    joined_generation: u64,
    generation: u64,
    /// No two workers' shares overlap.
    share: Option<HashRange>,
    lease_ends: Timestamp,
}

impl Group {
    pub const MAX_WORKERS: usize = 256;
    pub const MAX_NAME_BYTES: usize = 128;

    /// A group without workers. `position` must be of all hashes. Generations count from `first_generation`,
    /// which should differ from those of any deleted group of the same name.
    pub fn new(position: FeedPosition, first_generation: u64) -> Self {
        Self { position, workers: BTreeMap::new(), last_generation: first_generation }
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

    /// Whether the worker's share would change at a commit that is not busy.
    pub fn is_rebalance_due(&self, worker: &str) -> bool {
        let held = self.workers.get(worker).and_then(|member| member.share);
        self.next_share(worker, held) != held
    }

    /// Applies a commit whose record has the timestamp `now`. Time decides only who works on a stream.
    /// No change is missed whatever it is, since every position that is saved is a true claim.
    pub fn apply(&mut self, commit: &WorkerCommit, now: Timestamp) {
        let old = self.workers.remove(&commit.worker);
        self.workers.retain(|_, other| now < other.lease_ends);
        let old_share = old.as_ref().and_then(|old| old.share);
        let is_current = old.as_ref().is_some_and(|old| Some(old.generation) == commit.generation);
        if let Some(position) = &commit.position
            && is_current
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
        if commit.is_leaving || self.workers.len() >= Self::MAX_WORKERS {
            return;
        }
        let share =
            if commit.is_busy { old_share } else { self.next_share(&commit.worker, old_share) };
        // A commit without a generation begins a new membership.
        let continued = old.filter(|_| commit.generation.is_some());
        let generation = match &continued {
            Some(old) if share == old_share => old.generation,
            _ => {
                self.last_generation += 1;
                self.last_generation
            }
        };
        let lease_ends = now + Duration::from_secs(commit.lease_s.into());
        let joined_generation = continued.map_or(generation, |old| old.joined_generation);
        let member = GroupMember { joined_generation, generation, share, lease_ends };
        self.workers.insert(commit.worker.clone(), member);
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
        let worker = worker.to_owned();
        WorkerCommit {
            worker,
            generation,
            position,
            lease_s: 10,
            is_busy: false,
            is_leaving: false,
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
        let mut bytes = vec![129, 1];
        let workers = [("1", 7u64, Some(HashRange::ALL), Timestamp(10_000))];
        codec::encode(&(Seq(3), FeedPosition::start(), &workers[..], 7u64), &mut bytes);
        group.workers.get_mut("1").unwrap().joined_generation = 0;
        let commit = next_commit(&group, "1");
        assert_eq!(
            GroupRecord::from_bytes(&bytes),
            Ok(GroupRecord::Snapshot { end: Seq(3), group })
        );

        let mut bytes = vec![129, 0];
        codec::encode(&commit, &mut bytes);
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
    #[should_panic(expected = "bug 114")]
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
