//! One node's attempt at risky jobs, and the reports of how attempts ended.

use std::sync::Arc;

use freshet_core::NodeEpoch;
use freshet_core::cluster::{Command, Job, JobEvent};
use freshet_host::Task;
use parking_lot::Mutex;
use tokio::sync::{Notify, OwnedSemaphorePermit};

use crate::metadata::MetadataClient;

/// A declared attempt at some jobs. Dropping it reports that the node has survived them.
#[must_use]
pub struct JobAttempt {
    pub(super) node: NodeEpoch,
    pub(super) jobs: Vec<Job>,
    pub(super) outcome: JobEvent,
    pub(super) reports: Arc<AttemptReports>,
    pub(super) _isolation: Option<OwnedSemaphorePermit>,
    pub(super) _overdue_reporter: Option<Task<()>>,
}

impl JobAttempt {
    /// Reports that the jobs have succeeded.
    pub fn complete(mut self) {
        self.outcome = JobEvent::Completed;
    }

    /// Ends the attempt without a report, for jobs whose end the command log shows anyway.
    pub fn forget(mut self) {
        self.jobs.clear();
    }
}

impl Drop for JobAttempt {
    fn drop(&mut self) {
        if !self.jobs.is_empty() {
            self.reports.add(self.outcome.clone(), std::mem::take(&mut self.jobs));
        }
    }
}

/// The reports on attempts that are not in the command log yet, oldest first.
#[derive(Default)]
pub(super) struct AttemptReports {
    queue: Mutex<Vec<Command>>,
    added: Notify,
    /// Held while reports are being sent, so that no declaration overtakes one.
    sending: tokio::sync::Mutex<()>,
}

impl AttemptReports {
    pub fn add(&self, event: JobEvent, jobs: Vec<Job>) {
        self.queue.lock().push(Command::Jobs(event, jobs));
        self.added.notify_one();
    }

    /// Returns once every queued report is in the command log.
    pub async fn flush(&self, metadata: &MetadataClient) {
        let _sending = self.sending.lock().await;
        // A report stays queued until it is in the log, since the caller may be cancelled.
        while let Some(report) = { self.queue.lock().first().cloned() } {
            metadata.propose_with_retries(&report).await;
            self.queue.lock().remove(0);
        }
    }

    pub async fn flush_forever(&self, metadata: &MetadataClient) -> ! {
        loop {
            self.added.notified().await;
            self.flush(metadata).await;
        }
    }
}
