//! Quarantine: a crash budget for each job that works through stored data.
//!
//! Data that crashes the node that handles it would crash each node that takes over in turn. An
//! abort or an out-of-memory kill leaves no last words, so a node declares such a job in the command
//! log beforehand, and reports back afterwards. An attempt whose node has been sealed, and has never
//! reported back, counts as a crash. A job that has spent its budget of crashes is *suspended*.
//!
//! Nodes also die of other things, so a suspended job is soon retried, one attempt at a time. If
//! those attempts die too, it is *quarantined*: clients and operators are told, and retries are rare.

use std::collections::BTreeSet;
use std::fmt;

use serde::{Deserialize, Serialize};

use super::{ClusterMap, Shard, Tenure};
use crate::{BatchNo, Moment, NameHash, NodeEpoch, StreamEpoch};

/// After this many crashes a log is only fenced, and each shard's new owner replays its own part.
const CRASHES_BEFORE_DEFERRAL: usize = 2;
/// A job that is suspended again after this many retries is quarantined.
pub const RETRIES_BEFORE_QUARANTINE: u32 = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Job {
    /// Of this sealed node's log.
    Recovery(NodeEpoch),
    /// Of this shard, with the replay of its part of a deferred log.
    Adoption(NameHash),
    /// Of this shard's runs, beginning with the run of this rank.
    Compaction { shard: NameHash, from: Moment },
}

/// What a node or an operator says of some jobs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum JobEvent {
    /// This node is about to attempt them.
    Begun(NodeEpoch),
    /// This node has stopped without crashing. It may say so after it has been sealed.
    Abandoned(NodeEpoch),
    /// They ran to their end, so their crashes are forgotten.
    Completed,
    /// Those that are suspended get one more attempt.
    Retried,
}

/// The attempts at one job that have not reported back.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Attempts {
    nodes: BTreeSet<NodeEpoch>,
    /// The job is suspended at this many crashes.
    budget: usize,
    retries: u32,
}

/// A fenced log whose entries for a shard are not in the shard's runs yet.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DeferredLog {
    pub node: NodeEpoch,
    pub window: u16,
    /// The first batch to replay.
    pub trim: BatchNo,
    /// The log does not end before this batch.
    pub end: BatchNo,
    /// The shard's epoch while the log was written, which ranks the runs that are made of it.
    pub epoch: StreamEpoch,
}

impl fmt::Display for Job {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Recovery(node) => write!(f, "the recovery of node {node}"),
            Self::Adoption(shard) => write!(f, "the adoption of shard {shard}"),
            Self::Compaction { shard, .. } => write!(f, "a compaction of shard {shard}"),
        }
    }
}

impl ClusterMap {
    /// How many nodes have died during the job since it last ran to its end.
    pub fn crashes(&self, job: Job) -> usize {
        self.attempters(job).filter(|&node| !self.is_live(node)).count()
    }

    /// Whether `node` has declared the job, and has not reported back.
    pub fn is_attempting(&self, node: NodeEpoch, job: Job) -> bool {
        self.attempters(job).any(|other| other == node)
    }

    /// How many live nodes are attempting the job.
    pub fn live_attempts(&self, job: Job) -> usize {
        self.attempters(job).filter(|&node| self.is_live(node)).count()
    }

    /// Whether one more node would be granted the job. Several nodes may recover one log at once,
    /// but its last attempt is only one node's.
    pub fn allows_attempt(&self, job: Job) -> bool {
        let is_taken =
            matches!(job, Job::Recovery(_)) && self.is_suspect(job) && self.live_attempts(job) > 0;
        !is_taken && !self.is_suspended(job)
    }

    pub fn is_suspended(&self, job: Job) -> bool {
        self.crashes_left(job) == 0
    }

    pub fn is_quarantined(&self, job: Job) -> bool {
        self.retries(job) >= RETRIES_BEFORE_QUARANTINE && self.is_suspended(job)
    }

    pub fn quarantined(&self) -> impl Iterator<Item = Job> {
        self.suspended().filter(|&job| self.is_quarantined(job))
    }

    pub fn suspended(&self) -> impl Iterator<Item = Job> {
        self.attempts.keys().copied().filter(|&job| self.is_suspended(job))
    }

    pub fn has_suspended_compaction(&self, id: NameHash) -> bool {
        self.suspended().any(|job| matches!(job, Job::Compaction { shard, .. } if shard == id))
    }

    /// How often the job has been retried since it last ran to its end.
    pub fn retries(&self, job: Job) -> u32 {
        self.attempts.get(&job).map_or(0, |attempts| attempts.retries)
    }

    /// Whether the job must run apart from other suspects, so that a crash points at one of them.
    pub fn is_suspect(&self, job: Job) -> bool {
        self.crashes_left(job) <= 1
    }

    /// Whether the log of this sealed node should be fenced and left to the shards' new owners.
    pub fn must_defer(&self, node: NodeEpoch) -> bool {
        self.crashes(Job::Recovery(node)) >= CRASHES_BEFORE_DEFERRAL
    }

    /// Why the shard will not be served soon, if it will not: a message for its clients.
    pub fn outage(&self, shard: &Shard) -> Option<String> {
        let job = match &shard.tenure {
            Tenure::Stopped { reason, .. } => return Some(reason.clone()),
            Tenure::Suspended => Job::Adoption(shard.id()),
            Tenure::Owned(node) => Job::Recovery(*node),
            Tenure::Free => return None,
        };
        self.is_quarantined(job).then(|| self.explain_quarantine(job))
    }

    pub fn explain_quarantine(&self, job: Job) -> String {
        format!(
            "{job} is quarantined, since {} nodes died during it; nothing is lost, and \
             `freshet cluster retry` tries again",
            self.crashes(job)
        )
    }

    fn attempters(&self, job: Job) -> impl Iterator<Item = NodeEpoch> {
        self.attempts.get(&job).into_iter().flat_map(|attempts| &attempts.nodes).copied()
    }

    fn crashes_left(&self, job: Job) -> usize {
        let budget = self.attempts.get(&job).map_or_else(|| self.first_budget(job), |it| it.budget);
        budget.saturating_sub(self.crashes(job))
    }

    /// Each budget leaves room for the steps that narrow the blame down: a log is deferred, and
    /// shards that were adopted or compacted side by side are tried apart.
    fn first_budget(&self, job: Job) -> usize {
        match job {
            Job::Recovery(_) => CRASHES_BEFORE_DEFERRAL + 2,
            Job::Adoption(shard) if self.shard_of(shard).deferred.is_some() => 1,
            Job::Adoption(_) => 3,
            Job::Compaction { .. } => 2,
        }
    }

    pub(super) fn record(&mut self, event: JobEvent, jobs: &[Job]) {
        for &job in jobs {
            match event {
                JobEvent::Begun(node) => self.begin(node, job),
                JobEvent::Abandoned(node) => self.abandon(node, job),
                JobEvent::Completed => self.attempts.retain(|&other, _| !job.clears(other)),
                JobEvent::Retried => self.retry(job),
            }
            if let Job::Adoption(shard) = job {
                let at = self.index_of(shard);
                if self.shards[at].tenure == Tenure::Suspended {
                    self.shards[at].tenure = self.vacancy(self.shards[at].id());
                }
            }
        }
    }

    /// The tenure of a shard that has no owner.
    pub(super) fn vacancy(&self, shard: NameHash) -> Tenure {
        if self.is_suspended(Job::Adoption(shard)) { Tenure::Suspended } else { Tenure::Free }
    }

    fn begin(&mut self, node: NodeEpoch, job: Job) {
        let is_due = match job {
            Job::Recovery(sealed) => self.members.get(&sealed).is_some_and(|it| it.sealed),
            Job::Adoption(shard) | Job::Compaction { shard, .. } => {
                self.shard_of(shard).owner() == Some(node)
            }
        };
        if is_due && self.is_live(node) && self.allows_attempt(job) {
            let first =
                Attempts { nodes: BTreeSet::new(), budget: self.first_budget(job), retries: 0 };
            self.attempts.entry(job).or_insert(first).nodes.insert(node);
        }
    }

    fn abandon(&mut self, node: NodeEpoch, job: Job) {
        let Some(attempts) = self.attempts.get_mut(&job) else { return };
        attempts.nodes.remove(&node);
        if attempts.nodes.is_empty() {
            self.attempts.remove(&job);
        }
    }

    fn retry(&mut self, job: Job) {
        let crashes = self.crashes(job);
        if let Some(attempts) = self.attempts.get_mut(&job).filter(|it| it.budget <= crashes) {
            attempts.budget = crashes + 1;
            attempts.retries = attempts.retries.saturating_add(1);
        }
    }
}

impl Job {
    /// Whether the completion of this job is the end of `other` too. A compaction takes in the runs
    /// that follow its first, so compactions that began with those will not come again.
    fn clears(self, other: Self) -> bool {
        match (self, other) {
            (Self::Compaction { shard, from }, Self::Compaction { shard: same, from: later }) => {
                shard == same && from <= later
            }
            _ => self == other,
        }
    }
}
