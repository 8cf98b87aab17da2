//! WAL replay: reads a sealed node's WAL and writes its entries out as checkpoints.

use std::sync::Arc;

use freshet_core::BatchNo;
use freshet_core::cluster::{Shard, WalGap};
use freshet_core::codec::DecodeError;
use freshet_host::ThreadPool;
use freshet_meta::TableRow;
use freshet_storage::ObjectIdLease;
use freshet_storage::lsm::checkpoint::Checkpoint;
use freshet_storage::wal::{BatchRange, SealedLog, WalRecovery};
use futures::future::join;

use crate::context::NodeContext;

/// Which of a log's entries go into checkpoints.
#[derive(Clone)]
pub(crate) enum Scope {
    /// All of them, for these shards, which are all that the node had.
    All(Arc<[Shard]>),
    Only(Shard),
    Nothing,
}

/// One attempt to turn a sealed log into checkpoints.
pub(crate) struct WalReplay {
    pub sealed: SealedLog,
    pub lease: Arc<ObjectIdLease>,
    /// A gap from this batch on counts as the end of the log. It must be known before the log is read,
    /// or objects that were restored just before an operator gave them up would be missed.
    pub may_end_at: Option<BatchNo>,
    /// Whether an earlier attempt was stopped, so that this one probably will be.
    pub had_gap: bool,
}

impl WalReplay {
    /// Fences the log. Returns the tables that hold its entries, and its end. Never returns if this
    /// release cannot read it.
    pub async fn checkpoint(
        &self,
        context: &Arc<NodeContext>,
        scope: Scope,
    ) -> Result<(Vec<TableRow>, BatchNo), WalGap> {
        // Otherwise each retry would leave checkpoints in the bucket that nothing will commit.
        if self.had_gap && !matches!(scope, Scope::Nothing) {
            self.read_through(context, Scope::Nothing).await?;
        }
        self.read_through(context, scope).await
    }

    async fn read_through(
        &self,
        context: &Arc<NodeContext>,
        scope: Scope,
    ) -> Result<(Vec<TableRow>, BatchNo), WalGap> {
        let stretches = checkpoint_stretches(context, self.sealed, self.lease.clone(), scope);
        match context.bucket_check.check_during(stretches).await {
            Ok((tables, Ok(end))) => Ok((tables, end)),
            Ok((tables, Err(gap))) if self.may_end_at.is_some_and(|end| end <= gap.from) => {
                Ok((tables, gap.from))
            }
            Ok((_, Err(gap))) => {
                context.claims.check_not_deposed().await;
                Err(gap)
            }
            Err(error) => {
                let node = self.sealed.log.node;
                tracing::error!(%node, %error, "leaving a sealed node's log to a node that can read it");
                std::future::pending().await
            }
        }
    }
}

/// Writes one checkpoint for each stretch of the log, so that memory does not grow with its length.
/// Each is ranked by where its stretch ends, and they are all committed together.
async fn checkpoint_stretches(
    context: &Arc<NodeContext>,
    sealed: SealedLog,
    lease: Arc<ObjectIdLease>,
    scope: Scope,
) -> Result<(Vec<TableRow>, Result<BatchNo, WalGap>), DecodeError> {
    let mut recovery = WalRecovery::open(&context.bucket, &context.recovery_budget, sealed).await;
    let mut tables = Vec::new();
    while let Some(stretch) = recovery.next_range(context.config.batch_range_bytes()).await? {
        let write = write_checkpoint(context.clone(), lease.clone(), scope.clone(), stretch);
        // Meanwhile more of the log is read, or in an ordinary failover, the fences go in.
        let both = join(context.host.spawn(ThreadPool::Compute, write), recovery.advance());
        tables.extend(context.bucket_check.check_during(both).await.0);
    }
    // A wrong bucket shows an empty log, so that answer needs a check that began after it was read.
    if tables.is_empty() {
        context.bucket_check.check().await;
    }
    Ok((tables, recovery.outcome()))
}

async fn write_checkpoint(
    context: Arc<NodeContext>,
    lease: Arc<ObjectIdLease>,
    scope: Scope,
    BatchRange { mut batches, end }: BatchRange,
) -> Vec<TableRow> {
    let shards = match scope {
        Scope::All(shards) => shards,
        Scope::Only(shard) => {
            for batch in &mut batches {
                batch.retain(|entry| shard.range.contains(context.hash(&entry.name)));
            }
            [shard].into()
        }
        Scope::Nothing => return Vec::new(),
    };
    let (seed, sizes) = (context.identity.seed, context.config.sizes());
    let checkpoint = Checkpoint { seed, sizes, shards: &shards, end };
    let written = context
        .fatal
        .unwrap_or_stop(checkpoint.write(&context.bucket, &lease, &batches).await)
        .await;
    written.iter().map(|written| written.table.row(written.table.hashes.start)).collect()
}
