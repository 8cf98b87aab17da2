//! A node's part in the [quarantine](freshet_core::cluster::Job): it declares a risky job before
//! it starts, reports back when it ends or is overdue, and retries suspended jobs with exponential backoff.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use freshet_core::cluster::{
    ClusterMap, Command, Job, JobEvent, RETRIES_BEFORE_QUARANTINE, WalGap,
};
use freshet_core::{LogPosition, NodeEpoch};
use freshet_host::{Backoff, Instant, Task, ThreadPool};
use freshet_storage::keys;
use futures::future::join;
use parking_lot::Mutex;
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore};

use crate::context::NodeContext;

/// The waits before a job that has crashed nodes is retried. They are short, since deaths prove no guilt.
const RETRY_AFTER: [Duration; RETRIES_BEFORE_QUARANTINE as usize] =
    [Duration::from_secs(1), Duration::from_secs(4), Duration::from_secs(6)];
/// The first and the longest wait for a quarantined job. Each process counts it for itself, so
/// only a steward that has stayed alive for that long orders a retry. It doubles,
/// since retrying a guilty job costs a node, and so is about as long as the trouble has lasted.
const QUARANTINED_RETRY_AFTER: (Duration, Duration) =
    (Duration::from_secs(30), Duration::from_secs(24 * 3600));
/// The same for a job that a gap has stopped, whose retry costs only a reading of the log.
const STOPPED_RETRY_AFTER: (Duration, Duration) = (Duration::from_secs(1), Duration::from_secs(60));
/// A recovery or an adoption that takes longer is overdue.
const ATTEMPT_DEADLINE: Duration = Duration::from_secs(15);
/// How often waiting declarations and retries look at the map again.
const POLL_INTERVAL: Duration = Duration::from_millis(250);
/// How many suspect shards are adopted at once, before any is retried alone. A crash makes that many
/// go one by one, so about the square root of a node's shards keeps both queues short.
const SUSPECTS_PER_GROUP: usize = 6;

/// The jobs of one process. It outlives node epochs, so that a node that was sealed by mistake can
/// still take back what looks like its crash.
#[derive(Default)]
pub(crate) struct Quarantine {
    /// The node's current epoch.
    epoch: Mutex<NodeEpoch>,
    reports: Arc<Reports>,
    isolation: Isolation,
}

/// Limits on the suspects that run at once, so that a crash points at few of them.
struct Isolation {
    /// Adoptions that have not been retried. Most are innocent, and clients are waiting for them.
    group: Arc<Semaphore>,
    /// Recoveries and retried adoptions, one at a time.
    failover: Arc<Semaphore>,
    /// Compactions, one at a time. They can take minutes, and a failover must not wait for that.
    compaction: Arc<Semaphore>,
}

impl Default for Isolation {
    fn default() -> Self {
        let [group, failover, compaction] =
            [SUSPECTS_PER_GROUP, 1, 1].map(|permits| Arc::new(Semaphore::new(permits)));
        Self { group, failover, compaction }
    }
}

impl Isolation {
    async fn admit(&self, suspect: Job, retries: u32) -> OwnedSemaphorePermit {
        let limit = match suspect {
            Job::Adoption(_) if retries == 0 => &self.group,
            Job::Adoption(_) | Job::Recovery(_) => &self.failover,
            Job::Compaction { .. } => &self.compaction,
        };
        limit.clone().acquire_owned().await.expect("it is never closed")
    }
}

/// The reports on attempts that the command log has yet to hear of, oldest first.
#[derive(Default)]
struct Reports {
    queue: Mutex<Vec<Command>>,
    added: Notify,
    /// Held while reports are being sent, so that no declaration overtakes one.
    sending: tokio::sync::Mutex<()>,
}

/// A declared attempt at some jobs. Dropping it reports that the node has survived them.
#[must_use]
pub(crate) struct Attempt {
    node: NodeEpoch,
    jobs: Vec<Job>,
    outcome: JobEvent,
    reports: Arc<Reports>,
    _isolation: Option<OwnedSemaphorePermit>,
    _deadline: Option<Task<()>>,
}

impl Attempt {
    pub fn complete(mut self) {
        self.outcome = JobEvent::Completed;
    }

    /// Reports that the log has a gap, and waits for a map that shows it.
    pub async fn stop(mut self, context: &NodeContext, job: Job, gap: WalGap) {
        self.jobs.clear();
        let stopped = JobEvent::Stopped(self.node, gap);
        context.map_watcher.reach(propose(context, &Command::Jobs(stopped, vec![job])).await).await;
    }

    /// For jobs whose end the command log shows by itself.
    pub fn forget(mut self) {
        self.jobs.clear();
    }
}

impl Drop for Attempt {
    fn drop(&mut self) {
        if !self.jobs.is_empty() {
            self.reports.add(self.outcome.clone(), std::mem::take(&mut self.jobs));
        }
    }
}

impl Quarantine {
    pub fn set_epoch(&self, epoch: NodeEpoch) {
        *self.epoch.lock() = epoch;
    }

    /// Declares jobs that are not [suspect](ClusterMap::is_suspect), or one that is.
    ///
    /// The former cost one write to the database, and go ahead even if that fails. A suspect waits
    /// for its [`Isolation`], and until the map grants it the attempt. `None` means that it is
    /// suspended, or that another node has its last attempt.
    pub async fn declare(&self, context: &NodeContext, jobs: Vec<Job>) -> Option<Attempt> {
        let suspect = jobs.iter().copied().find(|&job| context.map().jobs().is_suspect(job));
        let mut isolation = match suspect {
            Some(job) if context.map().jobs().is_suspended(job) => return None,
            Some(job) => {
                let retries = context.map().jobs().retries(job);
                Some(self.isolation.admit(job, retries).await)
            }
            None => None,
        };
        if suspect.is_some() {
            self.reports.send(context).await;
        }
        let node = *self.epoch.lock();
        let begun = Command::Jobs(JobEvent::Begun(node), jobs.clone());
        let attempt = Attempt {
            _deadline: self.watch_deadline(context, node, &jobs, &mut isolation),
            _isolation: isolation,
            node,
            jobs,
            outcome: JobEvent::Abandoned(node),
            reports: self.reports.clone(),
        };
        if let Some(job) = suspect {
            let map = context.map_watcher.reach(propose(context, &begun).await).await;
            return map.jobs().is_attempting(node, job).then_some(attempt);
        }
        if !attempt.jobs.is_empty() {
            let _ = context.metadata.propose(&begun).await;
        }
        Some(attempt)
    }

    /// Once the deadline has passed, lets other suspects run and reports what the attempt waits for.
    /// The attempt goes on, since it may only be slow, or the store may be down for everybody.
    fn watch_deadline(
        &self,
        context: &NodeContext,
        node: NodeEpoch,
        jobs: &[Job],
        isolation: &mut Option<OwnedSemaphorePermit>,
    ) -> Option<Task<()>> {
        let own_objects = match *jobs.first()? {
            Job::Recovery(sealed) => Some(keys::log_prefix(sealed)),
            Job::Adoption(shard) => context
                .map()
                .shard_of(shard)
                .deferred
                .as_ref()
                .map(|log| keys::log_prefix(log.node)),
            // It may rightly take an hour, and no client waits for it.
            Job::Compaction { .. } => return None,
        };
        let (bucket, reports) = (context.bucket.clone(), self.reports.clone());
        let (jobs, isolation) = (jobs.to_vec(), isolation.take());
        let watch = async move {
            let mut wait = ATTEMPT_DEADLINE;
            bucket.host().sleep(wait).await;
            drop(isolation);
            loop {
                let failing = own_objects.as_ref().and_then(|own| bucket.longest_failing(own));
                let reason = failing.or_else(|| bucket.longest_failing(""));
                let reason = reason.unwrap_or_else(|| "no request to the store is failing".into());
                tracing::warn!(reason, "{} is overdue", jobs[0]);
                reports.add(JobEvent::Overdue(node, reason), jobs.clone());
                bucket.host().sleep(wait).await;
                wait = wait.saturating_mul(2);
            }
        };
        Some(context.host.spawn(ThreadPool::Requests, watch))
    }

    /// Declares the recovery of a sealed node, waiting for as long as that is suspended or left to
    /// another node. `None` means that it has been finished.
    pub async fn declare_recovery(
        &self,
        context: &NodeContext,
        sealed: NodeEpoch,
    ) -> Option<Attempt> {
        let job = Job::Recovery(sealed);
        // A process recovers its own epoch only once, and there is no risk without shards.
        let is_own = sealed == *self.epoch.lock() && context.map().jobs().gap(job).is_none();
        if is_own || context.map().shards_of(sealed).next().is_none() {
            return self.declare(context, Vec::new()).await;
        }
        while context.map().members.contains_key(&sealed) {
            if context.map().jobs().allows_attempt(job)
                && let Some(attempt) = self.declare(context, vec![job]).await
            {
                return Some(attempt);
            }
            context.host.sleep(POLL_INTERVAL).await;
        }
        None
    }

    /// Sends reports and retries suspended jobs, for as long as the process lives.
    pub async fn run(&self, context: &NodeContext) {
        let report = async {
            loop {
                self.reports.added.notified().await;
                self.reports.send(context).await;
            }
        };
        join(report, self.retry_with_backoff(context)).await;
    }

    async fn retry_with_backoff(&self, context: &NodeContext) {
        // By job and numbers of failures, so that a retry that has failed starts a new wait.
        let mut retry_at = BTreeMap::<_, Instant>::new();
        loop {
            let is_needed =
                |map: &ClusterMap| !retry_at.is_empty() || map.jobs().suspended().next().is_some();
            let map = context.map_watcher.wait_for(is_needed).await;
            let now = context.host.now();
            let failures = |job| (map.jobs().crashes(job), map.jobs().gap_stops(job));
            retry_at
                .retain(|&(job, then), _| map.jobs().is_suspended(job) && failures(job) == then);
            for job in map.jobs().suspended() {
                retry_at.entry((job, failures(job))).or_insert_with(|| {
                    let retry_after = retry_after(&map, job);
                    if map.jobs().is_quarantined(job) {
                        tracing::error!(?retry_after, "{}", map.jobs().explain_quarantine(job));
                    } else if map.jobs().gap_stops(job).is_none() {
                        tracing::warn!(?retry_after, "nodes have died during {job}");
                    }
                    now + retry_after
                });
            }
            let due = retry_at.iter().filter(|&(_, &at)| at <= now).map(|(&(job, _), _)| job);
            let due = Vec::from_iter(due);
            if !due.is_empty() && map.coordinator() == Some(*self.epoch.lock()) {
                context.enact(&Command::Jobs(JobEvent::Retried, due)).await;
            }
            context.host.sleep(POLL_INTERVAL).await;
        }
    }
}

impl Reports {
    fn add(&self, event: JobEvent, jobs: Vec<Job>) {
        self.queue.lock().push(Command::Jobs(event, jobs));
        self.added.notify_one();
    }

    async fn send(&self, context: &NodeContext) {
        let _sending = self.sending.lock().await;
        // Each stays queued until it is in the log, since the caller may be cancelled.
        while let Some(report) = { self.queue.lock().first().cloned() } {
            propose(context, &report).await;
            self.queue.lock().remove(0);
        }
    }
}

fn retry_after(map: &ClusterMap, job: Job) -> Duration {
    let doubled = |(first, longest): (Duration, Duration), times| {
        first.saturating_mul(2u32.saturating_pow(times)).min(longest)
    };
    let retries = map.jobs().retries(job);
    match (map.jobs().gap_stops(job), retries.checked_sub(RETRIES_BEFORE_QUARANTINE)) {
        (Some(stops), _) => doubled(STOPPED_RETRY_AFTER, stops.saturating_sub(1)),
        (None, Some(times)) => doubled(QUARANTINED_RETRY_AFTER, times),
        (None, None) => RETRY_AFTER[retries as usize],
    }
}

/// Appends a command that may be appended twice, however long that takes.
async fn propose(context: &NodeContext, command: &Command) -> LogPosition {
    let mut backoff = Backoff::new(&context.host, "a call to the database");
    loop {
        match context.metadata.propose(command).await {
            Ok(position) => return position,
            Err(error) => backoff.wait(error).await,
        }
    }
}
