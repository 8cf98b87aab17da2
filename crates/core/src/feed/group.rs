//! A group of workers that share a feed, like a Kafka consumer group with cooperative rebalancing.
//!
//! The group's state is a replicated state machine, whose log is an ordinary stream. Each commit appends
//! a record, and then applies the records so far. So workers never conflict, and no node is in charge.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::FeedPosition;
use crate::codec::Versioned;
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
    const VERSION: u8 = 129;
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
        if commit.is_leaving && commit.generation.is_some() && !is_current {
            // It may be a late copy, and the member a worker that has taken the name since.
            return self.workers.extend(old.map(|old| (commit.worker.clone(), old)));
        }
        if commit.is_leaving || self.workers.len() >= Self::MAX_WORKERS {
            return;
        }
        let share =
            if commit.is_busy { old_share } else { self.next_share(&commit.worker, old_share) };
        let generation = match old {
            Some(old) if share == old_share && commit.generation.is_some() => old.generation,
            _ => {
                self.last_generation += 1;
                self.last_generation
            }
        };
        let lease_ends = now + Duration::from_secs(commit.lease_s.into());
        self.workers.insert(commit.worker.clone(), GroupMember { generation, share, lease_ends });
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
        let worker = worker.to_string();
        let (generation, position) = group.assignment(&worker).unzip();
        let position = position.flatten();
        let commit =
            WorkerCommit { worker, generation, position, lease_s: 10, is_busy: false, is_leaving };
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
