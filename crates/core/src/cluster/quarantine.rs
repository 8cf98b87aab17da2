//! Quarantine: the record of each job that works through stored data, and of how it has failed.
//!
//! Data that crashes the node that handles it would crash each node that takes over in turn. An
//! abort or an out-of-memory kill leaves no last words, so a node declares such a job in the command
//! log beforehand, and reports back afterwards. An attempt whose node has been sealed, and has never
//! reported back, counts as a crash. A job that has spent its budget of crashes is *suspended*, and so
//! is one that has found a [gap](Gap) in its log.
//!
//! Nodes also die of other things, and objects get restored, so a suspended job is soon retried, one
//! attempt at a time. If those attempts die too, it is *quarantined*: clients and operators are told,
//! and retries grow rare. An attempt that is *overdue* says what it waits for, and no longer keeps
//! others from trying.

use std::collections::BTreeMap;
use std::fmt;

use serde::{Deserialize, Serialize};

use super::{ClusterMap, Ownership, Shard, WalGap};
use crate::{BatchNo, LogicalTime, NameHash, NodeEpoch, StreamEpoch};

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
    Compaction { shard: NameHash, from: LogicalTime },
}

/// What a node or an operator says of some jobs.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum JobEvent {
    /// This node is about to attempt them.
    Begun(NodeEpoch),
    /// This node's attempt has passed its deadline for this reason, and goes on.
    Overdue(NodeEpoch, String),
    /// This node has given up without crashing. It may say so after it has been sealed.
    Abandoned(NodeEpoch),
    /// This node has given up at a gap in the log.
    Stopped(NodeEpoch, WalGap),
    /// They ran to their end, so their failures are forgotten.
    Completed,
    /// Those that are suspended get one more attempt.
    Retried,
}

/// The attempts at one job since it last ran to its end.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Attempts {
    /// Those that have not reported back, each with its reason if it is overdue.
    nodes: BTreeMap<NodeEpoch, Option<String>>,
    /// The job is suspended at this many crashes.
    budget: usize,
    /// How often the budget has been raised.
    retries: u32,
    /// What the latest attempt that was stopped has found.
    gap: Option<WalGap>,
    /// How many attempts have been stopped.
    stops: u32,
    /// Whether an attempt has been stopped since the last retry.
    is_stopped: bool,
    /// An operator has accepted the loss of the log from this batch on.
    accepted_end: Option<BatchNo>,
}

impl Attempts {
    fn is_accepted(&self, gap: &WalGap) -> bool {
        self.accepted_end.is_some_and(|end| end <= gap.from)
    }
}

/// A fenced log whose entries for a shard are not in the shard's runs yet.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DeferredLog {
    pub node: NodeEpoch,
    pub window: u16,
    /// The first batch to replay.
    pub trim: BatchNo,
    /// The first batch that need not be replayed.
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
    /// but a suspect one is left to one node for as long as its attempt is on time.
    pub fn allows_attempt(&self, job: Job) -> bool {
        let mut attempts = self.attempts.get(&job).into_iter().flat_map(|it| &it.nodes);
        let is_taken = matches!(job, Job::Recovery(_))
            && self.is_suspect(job)
            && attempts.any(|(&node, overdue)| self.is_live(node) && overdue.is_none());
        !is_taken && !self.is_suspended(job)
    }

    pub fn is_suspended(&self, job: Job) -> bool {
        self.crashes_left(job) == 0 || self.attempts.get(&job).is_some_and(|it| it.is_stopped)
    }

    pub fn is_quarantined(&self, job: Job) -> bool {
        self.retries(job) >= RETRIES_BEFORE_QUARANTINE && self.crashes_left(job) == 0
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

    /// How often the job has been retried after crashes, since it last ran to its end.
    pub fn retries(&self, job: Job) -> u32 {
        self.attempts.get(&job).map_or(0, |attempts| attempts.retries)
    }

    /// How often the job has been stopped by a gap, if that is what it is suspended for.
    pub fn gap_stops(&self, job: Job) -> Option<u32> {
        let attempts = self.attempts.get(&job)?;
        (attempts.is_stopped && self.crashes_left(job) > 0).then_some(attempts.stops)
    }

    /// The gap that the job has found in its log.
    pub fn gap(&self, job: Job) -> Option<&WalGap> {
        self.attempts.get(&job)?.gap.as_ref()
    }

    /// The same, unless an operator has accepted it.
    pub fn unaccepted_gap(&self, job: Job) -> Option<&WalGap> {
        self.gap(job).filter(|gap| !self.attempts[&job].is_accepted(gap))
    }

    /// The batch from which an operator has given up the job's log.
    pub fn accepted_end(&self, job: Job) -> Option<BatchNo> {
        self.attempts.get(&job)?.accepted_end
    }

    /// The jobs that an operator may want retried: those whose failures clients or operators are told.
    pub fn failed(&self) -> impl Iterator<Item = Job> {
        let has_failed =
            |&job: &Job| self.is_quarantined(job) || self.unaccepted_gap(job).is_some();
        self.attempts.keys().copied().filter(has_failed)
    }

    /// The running attempts that have passed their deadlines, each with its node and its reason.
    pub fn overdue(&self) -> impl Iterator<Item = (Job, NodeEpoch, &str)> {
        self.attempts.iter().flat_map(move |(&job, attempts)| {
            let running = attempts.nodes.iter().filter(move |&(&node, _)| self.is_live(node));
            running.filter_map(move |(&node, reason)| Some((job, node, reason.as_deref()?)))
        })
    }

    /// Whether the job must run apart from other suspects, so that a crash points at one of them.
    pub fn is_suspect(&self, job: Job) -> bool {
        self.crashes_left(job) <= 1 || self.gap(job).is_some()
    }

    /// Whether the log of this sealed node should be fenced and left to the shards' new owners.
    pub fn must_defer(&self, node: NodeEpoch) -> bool {
        self.crashes(Job::Recovery(node)) >= CRASHES_BEFORE_DEFERRAL
    }

    /// Why the shard will not be served soon, if it will not: a message for its clients.
    pub fn outage(&self, shard: &Shard) -> Option<String> {
        if let Some(stop) = self.stop_reason(shard) {
            return Some(stop.reason.to_owned());
        }
        let job = match &shard.ownership {
            Ownership::Suspended => Job::Adoption(shard.id()),
            Ownership::Owned(node) => Job::Recovery(*node),
            Ownership::Free => return None,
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
        self.attempts.get(&job).into_iter().flat_map(|attempts| attempts.nodes.keys()).copied()
    }

    fn is_unfinished(&self, sealed: NodeEpoch) -> bool {
        self.members.get(&sealed).is_some_and(|member| member.sealed)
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

    pub(super) fn record(&mut self, event: &JobEvent, jobs: &[Job]) {
        for &job in jobs {
            match *event {
                JobEvent::Begun(node) => self.begin(node, job),
                JobEvent::Overdue(node, ref reason) => self.note_overdue(node, job, reason),
                JobEvent::Abandoned(node) => self.abandon(node, job),
                JobEvent::Stopped(node, ref gap) => self.stop_at_gap(node, job, gap),
                JobEvent::Completed => self.attempts.retain(|&other, _| !job.clears(other)),
                JobEvent::Retried => self.retry(job),
            }
            if let Job::Adoption(shard) = job {
                let at = self.index_of(shard);
                if self.shards[at].ownership == Ownership::Suspended {
                    self.shards[at].ownership = self.vacancy(self.shards[at].id());
                }
            }
        }
    }

    /// The tenure of a shard that has no owner.
    pub(super) fn vacancy(&self, shard: NameHash) -> Ownership {
        if self.is_suspended(Job::Adoption(shard)) { Ownership::Suspended } else { Ownership::Free }
    }

    fn attempts_at(&mut self, job: Job) -> &mut Attempts {
        let budget = self.first_budget(job);
        self.attempts.entry(job).or_insert_with(|| Attempts { budget, ..Attempts::default() })
    }

    fn begin(&mut self, node: NodeEpoch, job: Job) {
        let is_due = match job {
            Job::Recovery(sealed) => self.is_unfinished(sealed),
            Job::Adoption(shard) | Job::Compaction { shard, .. } => {
                self.shard_of(shard).owner() == Some(node)
            }
        };
        if is_due && self.is_live(node) && self.allows_attempt(job) {
            self.attempts_at(job).nodes.insert(node, None);
        }
    }

    fn note_overdue(&mut self, node: NodeEpoch, job: Job, reason: &str) {
        if let Some(overdue) = self.attempts.get_mut(&job).and_then(|it| it.nodes.get_mut(&node)) {
            *overdue = Some(reason.to_owned());
        }
    }

    fn abandon(&mut self, node: NodeEpoch, job: Job) {
        let Some(attempts) = self.attempts.get_mut(&job) else { return };
        attempts.nodes.remove(&node);
        if attempts.nodes.is_empty() && attempts.gap.is_none() {
            self.attempts.remove(&job);
        }
    }

    fn stop_at_gap(&mut self, node: NodeEpoch, job: Job, gap: &WalGap) {
        if let Job::Recovery(sealed) = job {
            // A recovery that was overtaken may have taken the log's collection for damage.
            if !self.is_unfinished(sealed) {
                return;
            }
            let shards = self.shards.iter_mut().filter(|shard| shard.owner() == Some(sealed));
            shards.for_each(|shard| shard.plan = None);
        }
        let attempts = self.attempts_at(job);
        attempts.nodes.remove(&node);
        if !attempts.is_accepted(gap) {
            let stated_before = attempts.gap.as_ref().map(|earlier| earlier.stated_end);
            let stated_end = gap.stated_end.max(stated_before.unwrap_or_default());
            attempts.gap = Some(WalGap { stated_end, ..gap.clone() });
            attempts.stops = attempts.stops.saturating_add(1);
            attempts.is_stopped = true;
        }
    }

    pub(super) fn accept_gap(&mut self, job: Job) {
        if let Some(from) = self.unaccepted_gap(job).map(|gap| gap.from) {
            self.attempts_at(job).accepted_end = Some(from);
            self.record(&JobEvent::Retried, &[job]);
        }
    }

    pub(super) fn forget_gap(&mut self, job: Job) {
        if let Some(attempts) = self.attempts.get_mut(&job) {
            (attempts.gap, attempts.stops, attempts.accepted_end) = (None, 0, None);
        }
    }

    fn retry(&mut self, job: Job) {
        let crashes = self.crashes(job);
        let Some(attempts) = self.attempts.get_mut(&job) else { return };
        attempts.is_stopped = false;
        if attempts.budget <= crashes {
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
