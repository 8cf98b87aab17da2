//! A node's part in the [quarantine](freshet_core::cluster::Job) of poison jobs, which would
//! otherwise crash one node after another.
//!
//! A node declares a risky job in the command log before starting it, and reports when the job ends
//! or is overdue. The coordinator retries suspended jobs with exponential backoff.

mod attempt;
mod isolation;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use freshet_core::NodeEpoch;
use freshet_core::cluster::{
    ClusterMap, Command, Job, JobEvent, RETRIES_BEFORE_QUARANTINE, WalGap,
};
use freshet_host::{Host, Instant, Task, ThreadPool};
use freshet_storage::keys;
use freshet_storage::wal::LogStores;
use futures::future::join;
use parking_lot::Mutex;
use tokio::sync::OwnedSemaphorePermit;

use self::attempt::AttemptReports;
pub use self::attempt::JobAttempt;
use self::isolation::Isolation;
use crate::metadata::{MapWatcher, MetadataClient};
use crate::timing::control::{
    CRASHED_JOB_RETRY_WAITS, JOB_OVERDUE_AFTER, JOB_POLL_INTERVAL, QUARANTINED_JOB_RETRY_WAIT,
    STOPPED_JOB_RETRY_WAIT, SUSPECT_RECOVERY_OVERDUE_AFTER,
};

/// The risky jobs of one process. It outlives node epochs, so that a node that was sealed by mistake
/// can still report that its jobs did not crash it.
pub struct Quarantine {
    host: Host,
    stores: Arc<LogStores>,
    metadata: Arc<MetadataClient>,
    map_watcher: Arc<MapWatcher>,
    /// The node's current epoch.
    epoch: Mutex<NodeEpoch>,
    reports: Arc<AttemptReports>,
    isolation: Isolation,
}

impl Quarantine {
    pub fn new(
        host: Host,
        stores: Arc<LogStores>,
        metadata: Arc<MetadataClient>,
        map_watcher: Arc<MapWatcher>,
    ) -> Self {
        Self {
            host,
            stores,
            metadata,
            map_watcher,
            epoch: Mutex::default(),
            reports: Arc::default(),
            isolation: Isolation::default(),
        }
    }

    pub fn set_epoch(&self, epoch: NodeEpoch) {
        *self.epoch.lock() = epoch;
    }

    fn map(&self) -> Arc<ClusterMap> {
        self.map_watcher.map()
    }

    /// Declares an attempt at any number of ordinary jobs, or at one that is suspected of a crash.
    ///
    /// Ordinary jobs cost one write to the database, and go ahead even if that fails. A suspect waits
    /// for its [`Isolation`], and until the map grants the attempt. `None` means that the suspect is
    /// suspended, or that another node is making its last allowed attempt.
    pub async fn declare(&self, jobs: Vec<Job>) -> Option<JobAttempt> {
        let suspect = jobs.iter().copied().find(|&job| self.map().jobs().is_suspect(job));
        let mut isolation = None;
        if let Some(job) = suspect {
            if self.map().jobs().is_suspended(job) {
                return None;
            }
            let retries = self.map().jobs().retries(job);
            isolation = Some(self.isolation.admit(job, retries).await);
            self.reports.flush(&self.metadata).await;
        }
        let node = *self.epoch.lock();
        let begun = Command::Jobs(JobEvent::Begun(node), jobs.clone());
        let attempt = JobAttempt {
            _overdue_reporter: self.spawn_overdue_reporter(node, &jobs, &mut isolation),
            _isolation: isolation,
            node,
            jobs,
            outcome: JobEvent::Abandoned(node),
            reports: self.reports.clone(),
        };
        if let Some(job) = suspect {
            let map = self.record(&begun).await;
            return map.jobs().is_attempting(node, job).then_some(attempt);
        }
        if !attempt.jobs.is_empty() {
            let _ = self.metadata.propose(&begun).await;
        }
        Some(attempt)
    }

    /// Declares the recovery of a sealed node, waiting for as long as that is suspended or left to
    /// another node. `None` means that another node has finished the recovery.
    pub async fn declare_recovery(&self, sealed: NodeEpoch) -> Option<JobAttempt> {
        let job = Job::Recovery(sealed);
        // Two recoveries cannot start a crash loop, and are not declared: that of the process's own
        // epoch, which it tries only once, and that of a node without shards, which reads no WAL.
        let is_own = sealed == *self.epoch.lock() && self.map().jobs().gap(job).is_none();
        if is_own || self.map().shards_of(sealed).next().is_none() {
            return self.declare(Vec::new()).await;
        }
        while self.map().members.contains_key(&sealed) {
            if self.map().jobs().allows_attempt(job)
                && let Some(attempt) = self.declare(vec![job]).await
            {
                return Some(attempt);
            }
            self.host.sleep(JOB_POLL_INTERVAL).await;
        }
        None
    }

    /// Ends an attempt that has found a gap in a WAL, and waits for a map in which `job` is stopped.
    pub async fn report_gap(&self, mut attempt: JobAttempt, job: Job, gap: WalGap) {
        attempt.jobs.clear();
        self.record(&Command::Jobs(JobEvent::Stopped(attempt.node, gap), vec![job])).await;
    }

    /// Appends a command, however long that takes, and returns a map that reflects it.
    async fn record(&self, command: &Command) -> Arc<ClusterMap> {
        self.map_watcher.reach(self.metadata.propose_with_retries(command).await).await
    }

    /// Starts a task that, once the attempt is overdue, releases its `isolation` and reports which
    /// request it waits for. The attempt goes on, since it may only be slow, or the store may be down
    /// for every node.
    fn spawn_overdue_reporter(
        &self,
        node: NodeEpoch,
        jobs: &[Job],
        isolation: &mut Option<OwnedSemaphorePermit>,
    ) -> Option<Task<()>> {
        let wal_prefix = match *jobs.first()? {
            Job::Recovery(sealed) => Some(keys::log_prefix(sealed)),
            Job::Adoption(shard) => self
                .map()
                .shard_of(shard)
                .deferred
                .first()
                .map(|log| keys::log_prefix(log.wal.node)),
            // A compaction may rightly take an hour, and no client waits for it.
            Job::Compaction { .. } => return None,
        };
        let host = self.host.clone();
        let stores = self.stores.clone();
        let reports = self.reports.clone();
        let jobs = jobs.to_vec();
        let isolation = isolation.take();
        let is_suspect_recovery = isolation.is_some() && matches!(jobs[0], Job::Recovery(_));
        let report = async move {
            let mut wait = if is_suspect_recovery {
                SUSPECT_RECOVERY_OVERDUE_AFTER
            } else {
                JOB_OVERDUE_AFTER
            };
            host.sleep(wait).await;
            drop(isolation);
            loop {
                let failing = wal_prefix.as_ref().and_then(|prefix| stores.longest_failing(prefix));
                let reason = failing.or_else(|| stores.longest_failing(""));
                let reason = reason.unwrap_or_else(|| "no request to the store is failing".into());
                tracing::warn!(reason, "{} is overdue", jobs[0]);
                reports.add(JobEvent::Overdue(node, reason), jobs.clone());
                host.sleep(wait).await;
                wait = wait.saturating_mul(2);
            }
        };
        Some(self.host.spawn(ThreadPool::Requests, report))
    }

    /// Sends reports and retries suspended jobs.
    pub async fn run_forever(&self) -> ! {
        join(self.reports.flush_forever(&self.metadata), self.retry_suspended_forever()).await.0
    }

    /// Every node times the retries, so that any can take over, but only the coordinator orders them.
    async fn retry_suspended_forever(&self) -> ! {
        // The key includes the job's numbers of failures, so that a failed retry starts a new wait.
        let mut retry_at = BTreeMap::<_, Instant>::new();
        loop {
            let has_work =
                |map: &ClusterMap| !retry_at.is_empty() || map.jobs().suspended().next().is_some();
            let map = self.map_watcher.wait_for(has_work).await;
            let now = self.host.now();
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
                self.metadata.propose_and_wait(&Command::Jobs(JobEvent::Retried, due)).await;
            }
            self.host.sleep(JOB_POLL_INTERVAL).await;
        }
    }
}

fn retry_after(map: &ClusterMap, job: Job) -> Duration {
    let retries = map.jobs().retries(job);
    match (map.jobs().gap_stops(job), retries.checked_sub(RETRIES_BEFORE_QUARANTINE)) {
        (Some(stops), _) => STOPPED_JOB_RETRY_WAIT.doubled(stops.saturating_sub(1)),
        (None, Some(times)) => QUARANTINED_JOB_RETRY_WAIT.doubled(times),
        (None, None) => CRASHED_JOB_RETRY_WAITS[retries as usize],
    }
}
