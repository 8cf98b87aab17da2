//! The checkpoints that are being written. Under a heavy load several overlap, so that one is
//! compressed while another waits for the store. They are committed one at a time, in order.

use std::sync::Arc;
use std::time::Duration;

use freshet_host::{Task, ThreadPool};
use futures::StreamExt;
use futures::stream::FuturesOrdered;

use super::checkpointer::{Checkpointer, WrittenCheckpoint};
use crate::context::NodeContext;

pub(super) struct CheckpointPipeline {
    context: Arc<NodeContext>,
    checkpointer: Arc<Checkpointer>,
    writes: FuturesOrdered<Task<WrittenCheckpoint>>,
    /// How long a durable batch waits for the next checkpoint, unless many bytes do.
    interval: Duration,
}

impl CheckpointPipeline {
    pub fn new(context: &Arc<NodeContext>, checkpointer: Arc<Checkpointer>) -> Self {
        Self {
            context: context.clone(),
            interval: checkpointer.random_interval(),
            checkpointer,
            writes: FuturesOrdered::new(),
        }
    }

    /// Whether to start a checkpoint. One joins others only if it is of the largest size: smaller
    /// ones would mean more runs, and fewer streams large enough for objects of their own.
    fn is_due(&self) -> bool {
        if self.writes.is_empty() {
            return self.checkpointer.is_due(self.interval);
        }
        self.writes.len() < self.context.config.parallel_checkpoints()
            && self.checkpointer.has_largest_input()
    }

    /// Starts the checkpoints that are due.
    pub fn start_due(&mut self) {
        while self.is_due() {
            let checkpointer = self.checkpointer.clone();
            let input = checkpointer.next_input();
            let write = async move { checkpointer.write(input).await };
            self.writes.push_back(self.context.host.spawn(ThreadPool::Compute, write));
            self.interval = self.checkpointer.random_interval();
        }
    }

    /// Waits until the oldest checkpoint is written, and commits it. Returns without doing so if
    /// `interruption` comes before it is written.
    pub async fn commit_next(&mut self, interruption: impl Future) {
        let written = tokio::select! {
            biased;
            Some(written) = self.writes.next() => written,
            _ = interruption => return,
        };
        self.checkpointer.commit(written, None).await;
    }

    /// Commits every checkpoint that has been started.
    pub async fn flush(&mut self) {
        while let Some(written) = self.writes.next().await {
            self.checkpointer.commit(written, None).await;
        }
    }
}
