//! WAL replay: reads a sealed node's WAL and writes its entries out as checkpoints.

use std::sync::Arc;

use freshet_core::BatchNo;
use freshet_core::cluster::{ClusterMap, Heartbeats, Rings, Shard, SupportedVersions, WalGap};
use freshet_core::codec::DecodeError;
use freshet_core::stream::Entry;
use freshet_host::ThreadPool;
use freshet_meta::{EpochRow, TableRow, Wanted};
use freshet_storage::ObjectIdLease;
use freshet_storage::keys::WalKeys;
use freshet_storage::lsm::LostWalEnd;
use freshet_storage::lsm::checkpoint::Checkpoint;
use freshet_storage::wal::{
    BatchRange, GapReport, KnownLog, ReadPurpose, WalBuckets, WalReader, fence_all_keys,
};
use futures::future::join;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};

use crate::context::NodeContext;

/// What the database knows of the WAL of the member with this `row`.
pub(crate) fn known_to_database(
    map: &ClusterMap,
    row: &EpochRow,
    heartbeats: &Heartbeats,
) -> KnownLog {
    let EpochRow { node, trim, .. } = *row;
    let member = &map.members[&node];
    let window = member.window;
    let rings = match map.named_rings(node) {
        Some(named) => named.clone().with_committed(trim, window, member.log_buckets.len()),
        // The releases without rings declared no versions either.
        None if member.versions == SupportedVersions::default() => Rings::default(),
        // The node has cut no slot. The keys of its first window are the same in a ring of any size.
        None => Rings::new(u32::from(window) + 1, window, false),
    };
    let known = KnownLog { log: WalKeys { node, window }, trim, stated: trim, rings };
    match heartbeats.get(&node) {
        Some(heartbeat) => known.witnessed(heartbeat.report.durable, &heartbeat.report.rings),
        None => known,
    }
}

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
    pub sealed: KnownLog,
    pub committed_trim: BatchNo,
    /// The uncommitted tables that hold the batches from there up to the trim point in `sealed`.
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

/// What a replay has made of a WAL.
pub(crate) struct ReplayedWal {
    /// The tables that hold its entries.
    pub tables: Vec<TableRow>,
    pub end: BatchNo,
    /// All that the WAL has told of its rings.
    pub rings: Rings,
}

impl WalReplay {
    /// Fences and replays the WAL. Never returns if this release cannot decode the WAL, which
    /// leaves it to a node that can.
    pub async fn checkpoint(
        &self,
        context: &Arc<NodeContext>,
        scope: ReplayScope,
    ) -> Result<ReplayedWal, WalGap> {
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
    ) -> Result<ReplayedWal, WalGap> {
        match self.read_in_right_bucket(context, &scope).await {
            Ok((replayed, None)) => Ok(replayed),
            Ok((replayed, _)) if self.known_end.is_some_and(|end| end <= replayed.end) => {
                Ok(replayed)
            }
            Ok((replayed, _)) if self.may_end_at.is_some_and(|end| end <= replayed.end) => {
                Ok(self.cut_short(context, scope, replayed).await)
            }
            Ok((_, Some(gap))) => {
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

    /// Replays the WAL, and again if its checkpoints are not in the cluster's bucket. A new gap is looked for
    /// twice, because every key is missing while the store's address leads elsewhere.
    async fn read_in_right_bucket(
        &self,
        context: &Arc<NodeContext>,
        scope: &ReplayScope,
    ) -> Result<(ReplayedWal, Option<WalGap>), DecodeError> {
        let node = self.sealed.log.node;
        let mut is_gap_known = self.had_gap;
        loop {
            // The first reads go out beside the checks that must come before any fence.
            let (budget, sealed) = (&context.recovery_budget, self.sealed.clone());
            let reader = WalReader::open(&self.buckets, budget, sealed, ReadPurpose::Seal).await;
            let replay = checkpoint_in_ranges(context, self, reader, scope.clone());
            let replayed = context.bucket_check.check_fencing(node, &self.buckets, replay).await?;
            let is_gap_new = replayed.1.is_some() && !std::mem::replace(&mut is_gap_known, true);
            if !is_gap_new && context.bucket_check.has_uploads(&self.lease).await {
                return Ok(replayed);
            }
        }
    }

    /// Ends the WAL at an accepted gap. Adds a run for each shard to the replayed `tables`, so that no
    /// lost record's number is given out again.
    async fn cut_short(
        &self,
        context: &NodeContext,
        scope: ReplayScope,
        ReplayedWal { mut tables, end: gap, rings }: ReplayedWal,
    ) -> ReplayedWal {
        let WalKeys { node, window } = self.sealed.log;
        // The recovery that has fixed an end has stopped the writer too.
        if self.known_end.is_none() {
            fence_all_keys(&self.buckets, self.sealed.log, self.committed_trim).await;
        }
        let shards = match scope {
            ReplayScope::All(shards) => shards,
            ReplayScope::Only(shard) => [shard].into(),
            // Only a replay that meets the gap adds those runs. So the end is put beyond it, by more
            // than the window that a deferred replay may miss.
            ReplayScope::Nothing => {
                return ReplayedWal { tables, end: gap + u64::from(window) + 1, rings };
            }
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
        ReplayedWal { tables, end: gap, rings }
    }
}

/// Writes one checkpoint for each range of batches, so that memory does not grow with the WAL's
/// length. The checkpoints are written in parallel, ordered by where their ranges end, and all
/// committed together.
async fn checkpoint_in_ranges(
    context: &Arc<NodeContext>,
    WalReplay { reused, lease, .. }: &WalReplay,
    mut reader: WalReader,
    scope: ReplayScope,
) -> Result<(ReplayedWal, Option<WalGap>), DecodeError> {
    let range_bytes = context.config.batch_range_bytes();
    let mut writes = FuturesUnordered::new();
    let mut held_bytes = 0;
    let mut tables = Vec::new();
    while let Some(range) = reader.next_range(range_bytes).await? {
        let bytes: usize = range.batches.iter().flatten().map(Entry::bytes).sum();
        let write = write_checkpoint(context.clone(), lease.clone(), scope.clone(), range);
        writes.push(context.host.spawn(ThreadPool::Compute, write).map(move |it| (it, bytes)));
        held_bytes += bytes;
        // Until there is memory for another range, wait for a checkpoint. Meanwhile, read on.
        while !writes.is_empty() && held_bytes + range_bytes > reader.entry_allowance() {
            let ((written, bytes), _) = join(writes.select_next_some(), reader.advance()).await;
            tables.extend(written);
            held_bytes -= bytes;
        }
    }
    tables.extend(writes.map(|(written, _)| written).concat().await);
    tables.extend_from_slice(reused);
    let replayed = ReplayedWal { tables, end: reader.next(), rings: reader.rings().clone() };
    Ok((replayed, reader.outcome().err()))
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
    let written = checkpoint.write(&context.bucket, &lease, batches).await;
    let written = context.fatal.unwrap_or_stop(written).await;
    written.iter().map(|written| written.table.row(written.table.hashes.start)).collect()
}
