//! Writes this epoch's [progress reports](ProgressReport). An owner whose heartbeats and commits are
//! answered in time writes only a few, in case the database loses its last heartbeats.

use std::sync::Arc;

use freshet_core::BatchNo;
use freshet_storage::wal::{ProgressReport, REPORT_KEYS};
use futures::future::join;

use super::checkpointer::Checkpointer;
use crate::context::NodeContext;
use crate::owner::wal::WalBuffer;
use crate::timing::owner::PROGRESS_REPORT_INTERVAL;

pub(crate) struct ProgressReporter {
    context: Arc<NodeContext>,
    wal: Arc<WalBuffer>,
    checkpointer: Arc<Checkpointer>,
    last: ProgressReport,
    /// The durable prefix in the report before the last.
    reported_twice: BatchNo,
    /// The serial of the first report after which no key holds a checkpoint.
    clean_at: u64,
}

impl ProgressReporter {
    pub fn new(
        context: &Arc<NodeContext>,
        wal: &Arc<WalBuffer>,
        checkpointer: &Arc<Checkpointer>,
    ) -> Self {
        Self {
            context: context.clone(),
            wal: wal.clone(),
            checkpointer: checkpointer.clone(),
            last: ProgressReport::default(),
            reported_twice: BatchNo(0),
            clean_at: 0,
        }
    }

    pub async fn run(self) {
        let bucket = self.context.bucket.clone();
        join(ProgressReport::fill_keys(&bucket, self.wal.keys.node), self.report_forever()).await;
    }

    async fn report_forever(mut self) -> ! {
        loop {
            let wanted = self.wal.until_short_of_witness();
            let is_wanted = self.context.host.timeout(PROGRESS_REPORT_INTERVAL, wanted).await;
            if is_wanted.is_some() || self.is_due() {
                self.report().await;
            }
        }
    }

    fn is_database_silent(&self) -> bool {
        self.context.metadata.write_silence() >= PROGRESS_REPORT_INTERVAL
    }

    fn is_due(&self) -> bool {
        if !self.is_database_silent() {
            let is_far_ahead = self.wal.durable() >= self.last.durable + self.wal.keys.reach() / 2;
            // A table names a stream, and that name must not outlive the stream.
            return is_far_ahead || self.last.serial < self.clean_at;
        }
        let reported_end = self.last.checkpoints.last().map(|it| it.batches.end);
        self.wal.durable() > self.reported_twice
            || self.checkpointer.uncommitted_end() > reported_end
    }

    async fn report(&mut self) {
        let checkpoints =
            if self.is_database_silent() { self.checkpointer.uncommitted() } else { Vec::new() };
        let serial = self.last.serial + 1;
        if !checkpoints.is_empty() {
            self.clean_at = serial + REPORT_KEYS;
        }
        let report = ProgressReport { serial, durable: self.wal.durable(), checkpoints };
        report.save(&self.context.bucket, self.wal.keys.node).await;
        self.reported_twice = std::mem::replace(&mut self.last, report).durable;
        self.wal.note_witnessed(self.reported_twice);
    }
}
