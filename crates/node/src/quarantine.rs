//! A node's part in the [quarantine](freshet_core::cluster::Job): it declares a risky job before
//! it starts, reports back afterwards, and retries suspended jobs with exponential backoff.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use freshet_core::cluster::{ClusterMap, Command, Job, JobEvent, RETRIES_BEFORE_QUARANTINE};
use freshet_core::{LogPosition, NodeEpoch};
use freshet_host::{Backoff, Instant};
use futures::future::join;
use parking_lot::Mutex;
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore};

use crate::base::Base;

/// The wait before a suspended job is first retried. It is short, since deaths prove no guilt.
const FIRST_RETRY_AFTER: Duration = Duration::from_secs(1);
/// The wait before a quarantined job is first retried without an operator.
const QUARANTINE_RETRY_AFTER: Duration = Duration::from_secs(15 * 60);
/// Each further wait is this many times the last, since retrying a guilty job costs a node.
const RETRY_BACKOFF: u32 = 4;
const LONGEST_RETRY_AFTER: Duration = Duration::from_secs(24 * 3600);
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

/// The ends of attempts that the command log has yet to hear of, oldest first.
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
    jobs: Vec<Job>,
    outcome: JobEvent,
    reports: Arc<Reports>,
    _isolation: Option<OwnedSemaphorePermit>,
}

impl Attempt {
    pub fn complete(mut self) {
        self.outcome = JobEvent::Completed;
    }

    /// For jobs whose end the command log shows by itself.
    pub fn forget(mut self) {
        self.jobs.clear();
    }
}

impl Drop for Attempt {
    fn drop(&mut self) {
        if !self.jobs.is_empty() {
            let jobs = std::mem::take(&mut self.jobs);
            self.reports.queue.lock().push(Command::Jobs(self.outcome, jobs));
            self.reports.added.notify_one();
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
    pub async fn declare(&self, base: &Base, jobs: Vec<Job>) -> Option<Attempt> {
        let suspect = jobs.iter().copied().find(|&job| base.map().is_suspect(job));
        let isolation = match suspect {
            Some(job) if base.map().is_suspended(job) => return None,
            Some(job) => {
                let retries = base.map().retries(job);
                Some(self.isolation.admit(job, retries).await)
            }
            None => None,
        };
        if suspect.is_some() {
            self.reports.send(base).await;
        }
        let node = *self.epoch.lock();
        let begun = Command::Jobs(JobEvent::Begun(node), jobs.clone());
        let attempt = Attempt {
            jobs,
            outcome: JobEvent::Abandoned(node),
            reports: self.reports.clone(),
            _isolation: isolation,
        };
        if let Some(job) = suspect {
            let map = base.follower.reach(propose(base, &begun).await).await;
            return map.is_attempting(node, job).then_some(attempt);
        }
        if !attempt.jobs.is_empty() {
            let _ = base.catalog.propose(&begun).await;
        }
        Some(attempt)
    }

    /// Declares the recovery of a sealed node, waiting for as long as that is suspended. `None`
    /// means that another node has finished it.
    pub async fn declare_recovery(&self, base: &Base, sealed: NodeEpoch) -> Option<Attempt> {
        let job = Job::Recovery(sealed);
        // A process recovers its own epoch only once, and there is no risk without shards.
        if sealed == *self.epoch.lock() || base.map().shards_of(sealed).next().is_none() {
            return self.declare(base, Vec::new()).await;
        }
        while base.map().members.contains_key(&sealed) {
            if let Some(attempt) = self.declare(base, vec![job]).await {
                return Some(attempt);
            }
            base.host.sleep(POLL_INTERVAL).await;
        }
        None
    }

    /// Sends reports and retries suspended jobs, for as long as the process lives.
    pub async fn run(&self, base: &Base) {
        let report = async {
            loop {
                self.reports.added.notified().await;
                self.reports.send(base).await;
            }
        };
        join(report, self.retry_with_backoff(base)).await;
    }

    async fn retry_with_backoff(&self, base: &Base) {
        // By job and number of crashes, so that a retry that has failed starts a new wait.
        let mut retry_at = BTreeMap::<(Job, usize), Instant>::new();
        loop {
            let is_needed =
                |map: &ClusterMap| !retry_at.is_empty() || map.suspended().next().is_some();
            let map = base.follower.wait_for(is_needed).await;
            let now = base.host.now();
            retry_at
                .retain(|&(job, crashes), _| map.is_suspended(job) && map.crashes(job) == crashes);
            for job in map.suspended() {
                retry_at.entry((job, map.crashes(job))).or_insert_with(|| {
                    let retry_after = retry_after(map.retries(job));
                    if map.is_quarantined(job) {
                        tracing::error!(?retry_after, "{}", map.explain_quarantine(job));
                    } else {
                        tracing::warn!(?retry_after, "nodes have died during {job}");
                    }
                    now + retry_after
                });
            }
            let due = retry_at.iter().filter(|&(_, &at)| at <= now).map(|(&(job, _), _)| job);
            let due = Vec::from_iter(due);
            if !due.is_empty() && map.steward() == Some(*self.epoch.lock()) {
                base.enact(&Command::Jobs(JobEvent::Retried, due)).await;
            }
            base.host.sleep(POLL_INTERVAL).await;
        }
    }
}

impl Reports {
    async fn send(&self, base: &Base) {
        let _sending = self.sending.lock().await;
        // Each stays queued until it is in the log, since the caller may be cancelled.
        while let Some(report) = { self.queue.lock().first().cloned() } {
            propose(base, &report).await;
            self.queue.lock().remove(0);
        }
    }
}

fn retry_after(retries: u32) -> Duration {
    let (first, steps) = match retries.checked_sub(RETRIES_BEFORE_QUARANTINE) {
        Some(steps) => (QUARANTINE_RETRY_AFTER, steps),
        None => (FIRST_RETRY_AFTER, retries),
    };
    first.saturating_mul(RETRY_BACKOFF.saturating_pow(steps)).min(LONGEST_RETRY_AFTER)
}

/// Appends a command that may be appended twice, however long that takes.
async fn propose(base: &Base, command: &Command) -> LogPosition {
    let mut backoff = Backoff::new(&base.host, "a call to the database");
    loop {
        match base.catalog.propose(command).await {
            Ok(position) => return position,
            Err(error) => backoff.wait(error).await,
        }
    }
}
