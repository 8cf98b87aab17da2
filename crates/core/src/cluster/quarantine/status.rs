//! What a cluster map says about its jobs.

use std::collections::BTreeMap;

use super::attempts::Attempts;
use super::job::{Job, WalGap};
use crate::cluster::member::{Members, is_live};
use crate::cluster::shard::Ownership;
use crate::cluster::shard_table::ShardTable;
use crate::{BatchNo, NameHash, NodeEpoch};

/// A job that is suspended again after this many retries is quarantined.
pub const RETRIES_BEFORE_QUARANTINE: u32 = 3;

/// A view of the jobs in a cluster map: which are running, suspended or quarantined.
#[derive(Clone, Copy)]
pub struct JobStatus<'a> {
    pub(super) attempts: &'a BTreeMap<Job, Attempts>,
    pub(super) members: &'a Members,
    pub(super) shards: &'a ShardTable,
}

impl<'a> JobStatus<'a> {
    /// How many nodes have died during the job since it last succeeded.
    pub fn crashes(self, job: Job) -> usize {
        self.declarers(job).filter(|&node| !is_live(self.members, node)).count()
    }

    /// Whether `node` has declared the job, and has not reported back.
    pub fn is_attempting(self, node: NodeEpoch, job: Job) -> bool {
        self.declarers(job).any(|other| other == node)
    }

    /// How many live nodes are attempting the job.
    pub fn live_attempts(self, job: Job) -> usize {
        self.declarers(job).filter(|&node| is_live(self.members, node)).count()
    }

    /// Whether one more node would be granted the job. Several nodes may recover one WAL at once,
    /// but a [suspect](Self::is_suspect) recovery is left to one node until that node is overdue.
    pub fn allows_attempt(self, job: Job) -> bool {
        let mut attempts = self.attempts.get(&job).into_iter().flat_map(|it| &it.nodes);
        let is_taken = matches!(job, Job::Recovery(_))
            && self.is_suspect(job)
            && attempts.any(|(&node, overdue)| is_live(self.members, node) && overdue.is_none());
        !is_taken && !self.is_suspended(job)
    }

    /// Whether the job is one crash from suspension, or has found a gap. A node runs such jobs one
    /// at a time, so that a crash is blamed on the right one.
    pub fn is_suspect(self, job: Job) -> bool {
        self.is_near_suspension(job) || self.gap(job).is_some()
    }

    pub fn is_near_suspension(self, job: Job) -> bool {
        self.crashes_left(job) <= 1
    }

    pub fn is_suspended(self, job: Job) -> bool {
        self.crashes_left(job) == 0 || self.attempts.get(&job).is_some_and(|it| it.is_stopped)
    }

    pub fn is_quarantined(self, job: Job) -> bool {
        self.retries(job) >= RETRIES_BEFORE_QUARANTINE && self.crashes_left(job) == 0
    }

    pub fn suspended(self) -> impl Iterator<Item = Job> {
        self.attempts.keys().copied().filter(move |&job| self.is_suspended(job))
    }

    pub fn quarantined(self) -> impl Iterator<Item = Job> {
        self.suspended().filter(move |&job| self.is_quarantined(job))
    }

    /// The jobs that an operator may want retried: those that are quarantined or have found a gap.
    pub fn failed(self) -> impl Iterator<Item = Job> {
        let has_failed =
            move |&job: &Job| self.is_quarantined(job) || self.unaccepted_gap(job).is_some();
        self.attempts.keys().copied().filter(has_failed)
    }

    /// The running attempts that have passed their deadlines, each with its node and its reason.
    pub fn overdue(self) -> impl Iterator<Item = (Job, NodeEpoch, &'a str)> {
        self.attempts.iter().flat_map(move |(&job, attempts)| {
            let running =
                attempts.nodes.iter().filter(move |&(&node, _)| is_live(self.members, node));
            running.filter_map(move |(&node, reason)| Some((job, node, reason.as_deref()?)))
        })
    }

    pub fn has_suspended_compaction(self, id: NameHash) -> bool {
        self.suspended().any(|job| matches!(job, Job::Compaction { shard, .. } if shard == id))
    }

    /// How many times the job has been retried after crashes since it last succeeded.
    pub fn retries(self, job: Job) -> u32 {
        self.attempts.get(&job).map_or(0, |attempts| attempts.retries)
    }

    /// How many times the job has stopped at a gap, if a gap is the reason for its suspension.
    pub fn gap_stops(self, job: Job) -> Option<u32> {
        let attempts = self.attempts.get(&job)?;
        (attempts.is_stopped && self.crashes_left(job) > 0).then_some(attempts.stops)
    }

    /// The gap that the job has found in its WAL.
    pub fn gap(self, job: Job) -> Option<&'a WalGap> {
        self.attempts.get(&job)?.gap.as_ref()
    }

    /// The job's [`gap`](Self::gap), unless an operator has accepted the loss.
    pub fn unaccepted_gap(self, job: Job) -> Option<&'a WalGap> {
        self.gap(job).filter(|gap| !self.attempts[&job].is_accepted(gap))
    }

    /// The batch from which an operator has accepted the loss of the job's WAL.
    pub fn accepted_end(self, job: Job) -> Option<BatchNo> {
        self.attempts.get(&job)?.accepted_end
    }

    /// The message that tells clients and operators about a quarantined job.
    pub fn explain_quarantine(self, job: Job) -> String {
        format!(
            "{job} is quarantined, since {} nodes died during it; nothing is lost, and \
             `freshet cluster retry` tries again",
            self.crashes(job)
        )
    }

    /// The state that a shard takes when it has no owner.
    pub(in crate::cluster) fn ownerless_state(self, shard: NameHash) -> Ownership {
        if self.is_suspended(Job::Adoption(shard)) { Ownership::Suspended } else { Ownership::Free }
    }

    /// The number of crashes at which a job is first suspended. Each budget leaves room for the step that
    /// narrows down the cause: shards that were adopted or compacted side by side are tried one at a time.
    pub(super) fn first_budget(self, job: Job) -> usize {
        let has_crashed_nodes =
            |shard| self.shards.containing(shard).deferred.iter().any(|log| log.has_crashed_nodes);
        match job {
            Job::Recovery(_) => 4,
            Job::Adoption(shard) if has_crashed_nodes(shard) => 1,
            Job::Adoption(_) => 3,
            Job::Compaction { .. } => 2,
        }
    }

    fn crashes_left(self, job: Job) -> usize {
        let budget = self.attempts.get(&job).map_or_else(|| self.first_budget(job), |it| it.budget);
        budget.saturating_sub(self.crashes(job))
    }

    /// The nodes, live or not, that have declared the job and not reported back.
    fn declarers(self, job: Job) -> impl Iterator<Item = NodeEpoch> {
        self.attempts.get(&job).into_iter().flat_map(|attempts| attempts.nodes.keys()).copied()
    }
}
