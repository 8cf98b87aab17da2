//! All the jobs of a cluster map, and the changes that commands make to them.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::attempts::Attempts;
use super::job::{Job, JobEvent};
use super::status::JobStatus;
use crate::NodeEpoch;
use crate::cluster::member::{Members, is_live, is_sealed};
use crate::cluster::shard::Ownership;
use crate::cluster::shard_table::ShardTable;

/// The jobs that are running or have failed.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct JobTable(BTreeMap<Job, Attempts>);

impl JobTable {
    pub fn status<'a>(&'a self, members: &'a Members, shards: &'a ShardTable) -> JobStatus<'a> {
        JobStatus { attempts: &self.0, members, shards }
    }

    /// Applies `event` to `job`, and frees the job's shard if its adoption is no longer suspended.
    pub fn record(
        &mut self,
        event: &JobEvent,
        job: Job,
        members: &Members,
        shards: &mut ShardTable,
    ) {
        match *event {
            JobEvent::Begun(node) => self.begin(node, job, members, shards),
            JobEvent::Overdue(node, ref reason) => self.note_overdue(node, job, reason),
            JobEvent::Abandoned(node) => self.abandon(node, job),
            JobEvent::Stopped(node, ref gap) => {
                if let Job::Recovery(sealed) = job {
                    // If another node has finished the recovery, the gap may only be the garbage
                    // collector's deletion of the WAL.
                    if !is_sealed(members, sealed) {
                        return;
                    }
                    let stopped = shards.iter_mut().filter(|shard| shard.owner() == Some(sealed));
                    stopped.for_each(|shard| shard.plan = None);
                }
                self.attempts_at(job, members, shards).stop_at_gap(node, gap);
            }
            JobEvent::Completed => self.0.retain(|&other, _| !job.supersedes(other)),
            JobEvent::Retried => {
                let crashes = self.status(members, shards).crashes(job);
                self.0.entry(job).and_modify(|attempts| attempts.retry(crashes));
            }
        }
        if let Job::Adoption(hash) = job
            && shards.containing(hash).ownership == Ownership::Suspended
        {
            let state = self.status(members, shards).ownerless_state(shards.containing(hash).id());
            shards.containing_mut(hash).ownership = state;
        }
    }

    /// Accepts the loss of the job's WAL from the gap that it has reported, and retries the job.
    pub fn accept_gap(&mut self, job: Job, members: &Members, shards: &mut ShardTable) {
        if let Some(from) = self.status(members, shards).unaccepted_gap(job).map(|gap| gap.from) {
            self.attempts_at(job, members, shards).accepted_end = Some(from);
            self.record(&JobEvent::Retried, job, members, shards);
        }
    }

    pub fn forget_gap(&mut self, job: Job) {
        if let Some(attempts) = self.0.get_mut(&job) {
            attempts.gap = None;
            attempts.stops = 0;
            attempts.accepted_end = None;
        }
    }

    pub fn remove(&mut self, job: Job) {
        self.0.remove(&job);
    }

    fn attempts_at(&mut self, job: Job, members: &Members, shards: &ShardTable) -> &mut Attempts {
        let budget = self.status(members, shards).first_budget(job);
        self.0.entry(job).or_insert_with(|| Attempts { budget, ..Attempts::default() })
    }

    fn begin(&mut self, node: NodeEpoch, job: Job, members: &Members, shards: &ShardTable) {
        let is_due = match job {
            Job::Recovery(sealed) => is_sealed(members, sealed),
            Job::Adoption(shard) => {
                let shard = shards.containing(shard);
                let is_failing_over = shard.owner().is_some_and(|owner| is_sealed(members, owner));
                shard.owner() == Some(node) || is_failing_over && shard.destination() == Some(node)
            }
            Job::Compaction { shard, .. } => shards.containing(shard).owner() == Some(node),
        };
        if is_due && is_live(members, node) && self.status(members, shards).allows_attempt(job) {
            self.attempts_at(job, members, shards).nodes.insert(node, None);
        }
    }

    fn note_overdue(&mut self, node: NodeEpoch, job: Job, reason: &str) {
        if let Some(overdue) = self.0.get_mut(&job).and_then(|it| it.nodes.get_mut(&node)) {
            *overdue = Some(reason.to_owned());
        }
    }

    fn abandon(&mut self, node: NodeEpoch, job: Job) {
        let Some(attempts) = self.0.get_mut(&job) else { return };
        attempts.nodes.remove(&node);
        if attempts.nodes.is_empty() && attempts.gap.is_none() {
            self.0.remove(&job);
        }
    }
}
