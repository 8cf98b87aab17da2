//! The checkpoints that are being written or committed. Under a heavy load several writes overlap,
//! so that one is compressed while another waits for the store. They are installed in order, and each
//! commit takes all that have been installed since the last.

use std::collections::VecDeque;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use freshet_host::{Task, ThreadPool};
use freshet_membership::context::NodeContext;
use freshet_membership::timing::owner::CHECKPOINT_POLL_INTERVAL;
use futures::StreamExt;
use futures::future::{OptionFuture, maybe_done};
use futures::stream::FuturesOrdered;

use super::checkpointer::{Checkpointer, InstalledCheckpoint, WrittenCheckpoint};

/// How many checkpoints may wait for a commit, as they do while the database is down, before appends
/// are held back. Each adds a run to every shard, which nothing compacts.
const MAX_UNCOMMITTED: usize = 64;

pub(super) struct CheckpointPipeline {
    context: Arc<NodeContext>,
    checkpointer: Arc<Checkpointer>,
    writes: FuturesOrdered<Task<WrittenCheckpoint>>,
    /// The checkpoints for the next commit, oldest first.
    installed: Vec<InstalledCheckpoint>,
    /// The commit in flight, which returns the number of its checkpoints.
    commit: Option<Task<usize>>,
    /// The WAL bytes of each checkpoint that has been started and not committed, oldest first.
    uncommitted_bytes: VecDeque<usize>,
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
            installed: Vec::new(),
            commit: None,
            uncommitted_bytes: VecDeque::new(),
        }
    }

    /// Whether to start a checkpoint. One joins others only if it is of the largest size: smaller
    /// ones would mean more runs, and fewer streams large enough for objects of their own.
    fn is_due(&self) -> bool {
        if self.writes.is_empty() {
            let interval = match self.is_over_limit() {
                true => Duration::MAX,
                false => self.checkpointer.hurried(self.interval),
            };
            return self.checkpointer.is_due(interval);
        }
        self.writes.len() < self.context.config.parallel_checkpoints()
            && self.checkpointer.has_largest_input()
    }

    /// Whether so much awaits a commit that the WAL must fill up. Checkpoints are still made of every
    /// large backlog, so that a recovery has little to replay, but they keep their room in the WAL.
    fn is_over_limit(&self) -> bool {
        self.uncommitted_bytes.len() >= MAX_UNCOMMITTED
            || self.uncommitted_bytes.iter().sum::<usize>()
                >= self.context.config.uncommitted_bytes()
    }

    /// Starts the checkpoints that are due.
    pub fn start_due(&mut self) {
        while self.is_due() {
            let checkpointer = self.checkpointer.clone();
            let input = checkpointer.next_input();
            let keeps_room = self.is_over_limit();
            self.uncommitted_bytes.push_back(input.bytes);
            let write = async move {
                let mut written = checkpointer.write(input, None).await;
                written.keeps_room = keeps_room;
                written
            };
            self.writes.push_back(self.context.host.spawn(ThreadPool::Compute, write));
            self.interval = self.checkpointer.random_interval();
        }
    }

    /// Waits until the oldest write or the commit ends, or `interruption` comes, and then takes the
    /// next step.
    pub async fn advance(&mut self, interruption: impl Future) {
        tokio::select! {
            biased;
            Some(count) = OptionFuture::from(self.commit.as_mut()) => {
                self.commit = None;
                self.uncommitted_bytes.drain(..count);
            }
            Some(written) = self.writes.next() => {
                self.installed.push(self.checkpointer.install(written));
            }
            _ = interruption => {}
        }
        if self.commit.is_none() && !self.installed.is_empty() {
            let checkpointer = self.checkpointer.clone();
            let checkpoints = std::mem::take(&mut self.installed);
            let commit = async move {
                let count = checkpoints.len();
                checkpointer.commit(checkpoints, None).await;
                count
            };
            self.commit = Some(self.context.host.spawn(ThreadPool::Compute, commit));
        }
    }

    /// Goes on making checkpoints until `work` has ended.
    pub async fn run_during<T>(&mut self, work: impl Future<Output = T>) -> T {
        let host = self.context.host.clone();
        let mut work = pin!(maybe_done(work));
        loop {
            self.advance(host.timeout(CHECKPOINT_POLL_INTERVAL, work.as_mut())).await;
            if let Some(output) = work.as_mut().take_output() {
                return output;
            }
            self.start_due();
        }
    }

    /// Whether every checkpoint that has been started is committed.
    pub fn is_empty(&self) -> bool {
        self.commit.is_none() && self.writes.is_empty()
    }

    /// Commits every checkpoint that has been started.
    pub async fn flush(&mut self) {
        while !self.is_empty() {
            self.advance(std::future::pending::<()>()).await;
        }
    }
}
