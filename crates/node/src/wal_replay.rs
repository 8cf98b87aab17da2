//! WAL replay: reads a sealed node's WAL and writes its entries out as checkpoints.

use std::sync::Arc;

use freshet_core::BatchNo;
use freshet_core::cluster::{Shard, WalGap};
use freshet_core::codec::DecodeError;
use freshet_core::stream::Entry;
use freshet_host::ThreadPool;
use freshet_meta::{TableRow, Wanted};
use freshet_storage::ObjectIdLease;
use freshet_storage::keys::WalKeys;
use freshet_storage::lsm::LostWalEnd;
use freshet_storage::lsm::checkpoint::Checkpoint;
use freshet_storage::wal::{
    BatchRange, GapReport, SealedLog, WalBuckets, WalRecovery, confirm_end,
};
use futures::future::{OptionFuture, join};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};

use crate::context::NodeContext;

/// Which of a WAL's entries go into checkpoints.
#[derive(Clone)]
pub(crate) enum ReplayScope {
    /// Every entry. These must be all the shards that the sealed node had.
    All(Arc<[Shard]>),
    /// The entries of one shard, for a new owner that replays a deferred WAL.
    Only(Shard),
    /// No entry. The WAL is only fenced, and searched for its end and for gaps.
    Nothing,
}

/// One attempt to turn a sealed node's WAL into checkpoints.
pub(crate) struct WalReplay {
    pub sealed: SealedLog,
    /// The uncommitted tables that hold the batches before the trim point in `sealed`.
    pub reused: Vec<TableRow>,
    pub buckets: WalBuckets,
    pub lease: Arc<ObjectIdLease>,
    /// The batch from which an operator has accepted the loss of the WAL. A gap from there on counts
    /// as the WAL's end. This must be read from the map before the WAL is read, or the replay could
    /// miss objects that were restored just before the operator gave them up.
    pub may_end_at: Option<BatchNo>,
    /// The end that an earlier recovery has fixed. A gap from there on has lost nothing.
    pub known_end: Option<BatchNo>,
    /// Whether an earlier attempt found a gap, so that this one probably will too.
    pub had_gap: bool,
}

impl WalReplay {
    /// Fences and replays the WAL. Returns the tables that hold its entries, and its end. Never
    /// returns if this release cannot decode the WAL, which leaves it to a node that can.
    pub async fn checkpoint(
        &self,
        context: &Arc<NodeContext>,
        scope: ReplayScope,
    ) -> Result<(Vec<TableRow>, BatchNo), WalGap> {
        // Look for the gap first, or each retry would upload checkpoints that nothing will commit.
        if self.had_gap && !matches!(scope, ReplayScope::Nothing) {
            self.read_through(context, ReplayScope::Nothing).await?;
        }
        self.read_through(context, scope).await
    }

    async fn read_through(
        &self,
        context: &Arc<NodeContext>,
        scope: ReplayScope,
    ) -> Result<(Vec<TableRow>, BatchNo), WalGap> {
        match self.read_in_right_bucket(context, &scope).await {
            Ok((tables, Ok(end))) => Ok((tables, end)),
            Ok((tables, Err(gap))) if self.known_end.is_some_and(|end| end <= gap.from) => {
                Ok((tables, gap.from))
            }
            Ok((tables, Err(gap))) if self.may_end_at.is_some_and(|end| end <= gap.from) => {
                Ok(self.cut_short(context, scope, tables, gap.from).await)
            }
            Ok((_, Err(gap))) => {
                context.claims.check_not_deposed().await;
                let reason = gap.reason.clone();
                let report = GapReport { stated_end: gap.stated_end, gone_on: Vec::new(), reason };
                report.save(&context.bucket, self.sealed.log.node).await;
                Err(gap)
            }
            Err(error) => {
                let node = self.sealed.log.node;
                tracing::error!(%node, %error, "leaving a sealed node's log to a node that can read it");
                std::future::pending().await
            }
        }
    }

    /// Replays the WAL, and again if its end or its checkpoints are not in the cluster's bucket.
    async fn read_in_right_bucket(
        &self,
        context: &Arc<NodeContext>,
        scope: &ReplayScope,
    ) -> Result<(Vec<TableRow>, Result<BatchNo, WalGap>), DecodeError> {
        let node = self.sealed.log.node;
        loop {
            let replay = checkpoint_in_ranges(context, self, scope.clone());
            let (tables, end) =
                context.bucket_check.check_fencing(node, &self.buckets, replay).await?;
            let confirm = end.as_ref().ok().map(|&end| confirm_end(&self.buckets, node, end));
            let read_back = context.bucket_check.has_uploads(&self.lease);
            if let (Some(true) | None, true) = join(OptionFuture::from(confirm), read_back).await {
                return Ok((tables, end));
            }
        }
    }

    /// Ends the WAL at an accepted gap. Adds a run for each shard to the replayed `tables`, so that no
    /// lost record's number is given out again.
    async fn cut_short(
        &self,
        context: &NodeContext,
        scope: ReplayScope,
        mut tables: Vec<TableRow>,
        gap: BatchNo,
    ) -> (Vec<TableRow>, BatchNo) {
        let WalKeys { node, window } = self.sealed.log;
        let shards = match scope {
            ReplayScope::All(shards) => shards,
            ReplayScope::Only(shard) => [shard].into(),
            // Only a replay that meets the gap adds those runs. So the end is put beyond it, by more
            // than the window that a deferred replay may miss.
            ReplayScope::Nothing => return (tables, gap + u64::from(window) + 1),
        };
        let wanted = Wanted::Shards(node, shards.iter().map(Shard::id).collect());
        let mut all_tables = context.metadata.snapshot(&wanted).await.tables;
        // Another node's recovery may have been committed meanwhile. This one then counts for nothing.
        all_tables.extend(tables.iter().cloned());
        let lost = LostWalEnd {
            run_reader: &context.run_reader,
            lease: &self.lease,
            seed: context.identity.seed,
            sizes: context.config.sizes(),
            from: gap,
        };
        let runs = context
            .bucket_check
            .check_uploading(&self.lease, || lost.write_runs(&shards, &all_tables))
            .await;
        tables.extend(context.fatal.unwrap_or_stop(runs).await);
        (tables, gap)
    }
}

/// Writes one checkpoint for each range of batches, so that memory does not grow with the WAL's
/// length. The checkpoints are written in parallel, ordered by where their ranges end, and all
/// committed together.
async fn checkpoint_in_ranges(
    context: &Arc<NodeContext>,
    WalReplay { sealed, reused, buckets, lease, .. }: &WalReplay,
    scope: ReplayScope,
) -> Result<(Vec<TableRow>, Result<BatchNo, WalGap>), DecodeError> {
    let mut recovery = WalRecovery::open(buckets, &context.recovery_budget, *sealed).await;
    let range_bytes = context.config.batch_range_bytes();
    let mut writes = FuturesUnordered::new();
    let mut held_bytes = 0;
    let mut tables = Vec::new();
    while let Some(range) = recovery.next_range(range_bytes).await? {
        let bytes: usize = range.batches.iter().flatten().map(Entry::bytes).sum();
        let write = write_checkpoint(context.clone(), lease.clone(), scope.clone(), range);
        writes.push(context.host.spawn(ThreadPool::Compute, write).map(move |it| (it, bytes)));
        held_bytes += bytes;
        // Until there is memory for another range, wait for a checkpoint. Meanwhile, read on.
        while !writes.is_empty() && held_bytes + range_bytes > recovery.entry_allowance() {
            let ((written, bytes), _) = join(writes.select_next_some(), recovery.advance()).await;
            tables.extend(written);
            held_bytes -= bytes;
        }
    }
    tables.extend(writes.map(|(written, _)| written).concat().await);
    tables.extend_from_slice(reused);
    Ok((tables, recovery.outcome()))
}

async fn write_checkpoint(
    context: Arc<NodeContext>,
    lease: Arc<ObjectIdLease>,
    scope: ReplayScope,
    BatchRange { mut batches, end }: BatchRange,
) -> Vec<TableRow> {
    let shards = match scope {
        ReplayScope::All(shards) => shards,
        ReplayScope::Only(shard) => {
            for batch in &mut batches {
                batch.retain(|entry| shard.range.contains(context.hash(&entry.name)));
            }
            [shard].into()
        }
        ReplayScope::Nothing => return Vec::new(),
    };
    let checkpoint = Checkpoint {
        seed: context.identity.seed,
        sizes: context.config.sizes(),
        stream_object_bytes: context.config.stream_object_bytes,
        shards: &shards,
        end,
    };
    let written = checkpoint.write(&context.bucket, &lease, &batches).await;
    let written = context.fatal.unwrap_or_stop(written).await;
    written.iter().map(|written| written.table.row(written.table.hashes.start)).collect()
}
