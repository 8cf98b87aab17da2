//! What the purger and the reference repairer share: a walk through a shard's heads, with some work on fork
//! references for each finding.

use std::sync::Arc;

use freshet_core::stream::fork::{AncestorNames, ForkRefCheck, Lineage};
use freshet_core::stream::{Refusal, StreamHead};
use freshet_core::{StreamId, StreamName};
use freshet_membership::context::NodeContext;
use freshet_membership::timing::owner::PURGE_POLL_INTERVAL;
use freshet_storage::ReadError;
use freshet_storage::lsm::HeadPage;
use futures::future::BoxFuture;
use futures::{StreamExt, TryStreamExt, stream};

use crate::shards::{OwnedShard, OwnedShards};
use crate::wal::WalBuffer;

/// The number of fork references that are worked on at once.
const PARALLEL_TASKS: usize = 256;

/// Work on one fork reference, or on what else keeps deleted records.
pub enum ForkRefTask {
    /// Drops the reference, or narrows it to what streams that clients can read inherit through it.
    Settle(ForkRefCheck),
    /// Makes the ancestors of the fork with this ID keep the records of the lineage's reference again.
    Restore(StreamId, Lineage),
    /// Makes the stand-ins for these names refer to the stream with this name and ID again.
    Link(StreamName, StreamId, AncestorNames),
    /// Makes the stream with this name and ID name the ancestor whose stand-in refers to it.
    NameAncestor(StreamName, StreamId, StreamName),
    /// Releases the kept streams of this name that a purge covers.
    ReleaseKept(StreamName),
}

/// Carries out a task. That is the relay's work, since it takes other owners.
pub(crate) type RunForkRefTask =
    Box<dyn Fn(ForkRefTask) -> BoxFuture<'static, Result<(), Refusal>> + Send + Sync>;

pub(crate) struct ForkRefWalker {
    pub context: Arc<NodeContext>,
    pub wal: Arc<WalBuffer>,
    pub shards: Arc<OwnedShards>,
    pub run_task: RunForkRefTask,
}

impl ForkRefTask {
    /// About the memory that the task takes.
    fn bytes(&self) -> usize {
        match self {
            Self::Settle(check) => size_of::<Self>() + check.fork.as_str().len(),
            Self::ReleaseKept(name) => size_of::<Self>() + name.as_str().len(),
            Self::Restore(_, lineage) => {
                size_of::<Self>() + lineage.fork_ref.bytes() + lineage.distant_bytes()
            }
            Self::Link(name, _, ancestors) => {
                size_of::<Self>() + name.as_str().len() + ancestors.bytes()
            }
            Self::NameAncestor(name, _, ancestor) => {
                size_of::<Self>() + name.as_str().len() + ancestor.as_str().len()
            }
        }
    }
}

impl ForkRefWalker {
    /// Waits until all that the WAL has accepted so far is in committed runs.
    pub async fn await_checkpoint(&self) {
        let end = self.wal.flush().await;
        self.shards.until_replays_are_committed().await;
        while self.shards.current().trim_point < end {
            self.context.host.sleep(PURGE_POLL_INTERVAL).await;
        }
    }

    /// Carries out the tasks that `find` gives for each head in the shard's committed runs. Gives `None` if
    /// the shard has moved, or a scan or a task has failed.
    pub async fn walk(
        &self,
        shard: &OwnedShard,
        find: impl Fn(&StreamName, &StreamHead) -> Vec<ForkRefTask> + Sync,
    ) -> Option<()> {
        let NodeContext { run_reader, identity, .. } = &*self.context;
        let mut after = None;
        loop {
            let shard = self.shards.current().committed().find_same(shard)?.clone();
            let page = HeadPage::scan(
                run_reader,
                identity.seed,
                &shard.manifest,
                after,
                &find,
                ForkRefTask::bytes,
            );
            let HeadPage { found, next_after } = match page.await {
                Ok(page) => page,
                Err(error) => {
                    self.diagnose(&shard, error).await;
                    return None;
                }
            };
            let tasks = stream::iter(found).map(Ok);
            tasks.try_for_each_concurrent(PARALLEL_TASKS, |it| (self.run_task)(it)).await.ok()?;
            if next_after.is_none() {
                return Some(());
            }
            after = next_after;
        }
    }

    /// Reports the damage that a scan has met, unless that is known. The repeats of a walk would otherwise
    /// keep putting off the compaction that may get rid of it.
    async fn diagnose(&self, shard: &OwnedShard, error: ReadError) {
        if self.context.map_watcher.peek(|map| map.shard_of(shard.id()).damage.is_none()) {
            self.shards.diagnose_read_error(shard, shard.id(), error).await;
        }
    }
}
