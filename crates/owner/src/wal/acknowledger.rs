//! The task that acknowledges stored batches once a witness knows of them, so that the writer can go on cutting meanwhile.

use std::cmp::Reverse;
use std::sync::Arc;

use freshet_host::map_in_parallel;
use freshet_membership::context::NodeContext;
use tokio::sync::mpsc::{self, UnboundedReceiver, UnboundedSender};

use super::answers::HeldAnswers;
use super::batch::{WalBatch, WalPart};
use super::buffer::WalBuffer;
use super::seal_watch::SealWatch;

/// The entries and answers for whose acknowledgement it is worth waking another thread.
const ACKNOWLEDGED_PER_THREAD: usize = 512;

/// Where the writer puts its stored batches, in order. The WAL's limits count them, and so bound the queue.
pub(crate) struct StoredQueue(UnboundedSender<WalBatch>);

impl StoredQueue {
    pub(super) fn push(&self, batch: WalBatch) {
        // The acknowledger ends only with the epoch.
        drop(self.0.send(batch));
    }
}

pub(crate) struct Acknowledger {
    context: Arc<NodeContext>,
    wal: Arc<WalBuffer>,
    batches: UnboundedReceiver<WalBatch>,
}

impl Acknowledger {
    pub fn new(context: &Arc<NodeContext>, wal: &Arc<WalBuffer>) -> (Self, StoredQueue) {
        let (queue, batches) = mpsc::unbounded_channel();
        (Self { context: context.clone(), wal: wal.clone(), batches }, StoredQueue(queue))
    }

    /// Sends the answers of each batch and passes it on to the checkpoints. It returns once the writer has
    /// ended, and all that it has stored is acknowledged, or once the epoch turns out to be sealed.
    ///
    /// `on_durable` is called for each part of a batch, just before the part's answers are sent. Batches have
    /// their turns in order, and the parts of one batch at once, on several threads.
    pub async fn run(
        mut self,
        seal_watch: Arc<SealWatch>,
        on_durable: impl Fn(&WalPart) + Clone + Send + Sync + 'static,
    ) {
        let NodeContext { host, config, .. } = &*self.context;
        while let Some(mut batch) = self.batches.recv().await {
            if batch.entries.count() > 0 && !self.wal.witnesses.allow(batch.number).await
                || !batch.is_empty() && !seal_watch.allows(batch.number).await
            {
                return;
            }
            self.wal.set_durable(batch.number + 1);
            let answers = std::mem::take(&mut batch.answers);
            let work =
                batch.entries.count() + answers.iter().map(HeldAnswers::count).sum::<usize>();
            let threads = config.threads.min(work / ACKNOWLEDGED_PER_THREAD);
            let mut parts = Vec::from_iter(batch.entries.0.iter().cloned().zip(answers));
            // The part with a busy stream begins first, so that the threads end together.
            parts.sort_by_key(|(part, _)| Reverse(part.entries.len()));
            let (on_durable, now) = (on_durable.clone(), host.now());
            map_in_parallel(host, threads, parts, move |(part, answers)| {
                on_durable(&part);
                answers.send(now);
            });
            self.wal.push_to_backlog(batch);
        }
    }
}
