//! Writes this epoch's [progress reports](ProgressReport). An owner whose heartbeats and commits are
//! answered in time writes none.

use std::sync::Arc;

use freshet_membership::context::NodeContext;
use freshet_membership::timing::owner::PROGRESS_REPORT_INTERVAL;
use freshet_storage::wal::{ProgressReport, REPORT_KEYS};

use super::checkpointer::Checkpointer;
use crate::wal::WalBuffer;

pub(crate) struct ProgressReporter {
    context: Arc<NodeContext>,
    wal: Arc<WalBuffer>,
    checkpointer: Arc<Checkpointer>,
    last: ProgressReport,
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
            clean_at: 0,
        }
    }

    pub async fn run(mut self) {
        loop {
            self.context.host.sleep(PROGRESS_REPORT_INTERVAL).await;
            if self.is_database_silent() {
                self.wal.witnesses.note_late_database();
            }
            if self.is_due() {
                self.report().await;
            }
        }
    }

    fn is_database_silent(&self) -> bool {
        self.context.metadata.write_silence() >= PROGRESS_REPORT_INTERVAL
    }

    fn is_due(&self) -> bool {
        if !self.is_database_silent() {
            // A table names a stream, and that name must not outlive the stream.
            return self.last.serial < self.clean_at;
        }
        let reported_end = self.last.checkpoints.last().map(|it| it.batches.end);
        self.wal.rings.lacks_witness()
            || self.wal.stored() > self.last.durable
            || self.checkpointer.uncommitted_end() > reported_end
    }

    async fn report(&mut self) {
        let checkpoints =
            if self.is_database_silent() { self.checkpointer.uncommitted() } else { Vec::new() };
        let serial = self.last.serial + 1;
        if !checkpoints.is_empty() {
            self.clean_at = serial + REPORT_KEYS;
        }
        let (durable, tells_of_first_keys) = (self.wal.stored(), self.wal.rings.lacks_witness());
        self.last =
            ProgressReport { serial, durable, checkpoints, rings: self.wal.rings.current() };
        self.last.save(&self.context.bucket, self.wal.keys.node).await;
        if tells_of_first_keys {
            self.wal.rings.note_witnessed();
        }
    }
}
