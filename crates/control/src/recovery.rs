//! The recovery of a sealed node: fence its WAL, commit where that ends, and give its shards to new owners, which
//! replay it. This is BookKeeper's ledger recovery. It reads only the WAL's last batches, however long that is.
//!
//! Any number of nodes may recover one node at once. Each finds all that was acknowledged, and only
//! the first commit counts. A recovery that finds a gap in the WAL commits nothing, so the node stays
//! sealed, its WAL is kept, and the recovery is tried again.

use std::sync::Arc;
use std::time::Duration;

use freshet_core::cluster::{
    ClusterMap, Command, FencedLog, Heartbeats, Job, NodeReport, RecoveryOutcome, Shard, WalGap,
};
use freshet_core::stream::ShardOutage;
use freshet_core::timing::late_after;
use freshet_core::{BatchNo, NodeEpoch, Timestamp};
use freshet_host::{Event, Instant, ThreadPool};
use freshet_membership::context::NodeContext;
use freshet_membership::known_log::known_to_database;
use freshet_membership::new_owners;
use freshet_membership::outage_log::outage_row;
use freshet_membership::quarantine::JobAttempt;
use freshet_membership::testimony::Testimony;
use freshet_membership::timing::owner::WAL_KEYS_AHEAD;
use freshet_meta::{EpochRow, MetadataSnapshot, TableRow, Wanted};
use freshet_peer::handshake::Dialer;
use freshet_storage::StorePriority;
use freshet_storage::wal::{
    KnownLog, ProgressReport, ReadPurpose, WalBuckets, WalReader, WalSurvey, fence_all_keys,
    post_seal_notice,
};
use futures::future::{OptionFuture, join, join3};

use super::peer_witnesses;

/// How many batches before a witness's durable prefix are copied too, unless the WAL itself states that they are durable:
/// the last that was acknowledged, and the one that carries it.
const WITNESSED_BATCHES_COPIED: u64 = 2;

/// Returns once the recovery of `node` has been committed, by this node or by another. The seal must have been
/// committed before the call, or the node could tell a witness of more batches after that has been asked.
pub async fn recover(dialer: Arc<Dialer>, node: NodeEpoch) {
    let context = &dialer.context;
    while let Some((attempt, sealed)) = declare_and_read(context, node).await {
        let Err(gap) = try_to_recover(&dialer, node, sealed).await else { return attempt.forget() };
        // If another node has committed the recovery meanwhile, the WAL was deleted and not lost.
        let (_, map) = context.claims.trusted_snapshot(&Wanted::Epochs).await;
        if !map.members.contains_key(&node) {
            return attempt.forget();
        }
        tracing::error!(%node, damage = gap.reason, "stopped a sealed node's shards");
        context.quarantine.report_gap(attempt, Job::Recovery(node), gap).await;
    }
}

/// What the database has of a node after its seal. Only then are the WAL's trim point and the node's shards final.
struct SealedState {
    snapshot: MetadataSnapshot,
    map: Arc<ClusterMap>,
    heartbeats: Heartbeats,
    read_at: Instant,
}

impl SealedState {
    async fn read(context: &NodeContext, node: NodeEpoch) -> Self {
        let wanted = Wanted::Objects(node, Vec::new());
        let ((snapshot, map), heartbeats) = join(
            context.claims.trusted_snapshot(&wanted),
            context.metadata.read_heartbeats_with_retries(),
        )
        .await;
        Self { snapshot, map, heartbeats, read_at: context.host.now() }
    }
}

/// The declaration need only precede the reads of the WAL, so the database is read beside it. But a recovery that has
/// crashed a node or met a gap may wait for an operator, whose decision the map must then show.
async fn declare_and_read(
    context: &NodeContext,
    node: NodeEpoch,
) -> Option<(JobAttempt, SealedState)> {
    let is_ordinary = || !context.map().jobs().is_suspect(Job::Recovery(node));
    let early = OptionFuture::from(is_ordinary().then(|| SealedState::read(context, node)));
    let (attempt, early) = join(context.quarantine.declare_recovery(node), early).await;
    match early.filter(|_| is_ordinary()) {
        Some(sealed) => Some((attempt?, sealed)),
        None => Some((attempt?, SealedState::read(context, node).await)),
    }
}

async fn try_to_recover(
    dialer: &Arc<Dialer>,
    node: NodeEpoch,
    SealedState { snapshot, map, mut heartbeats, read_at }: SealedState,
) -> Result<(), WalGap> {
    let context = &dialer.context;
    let Some(row) = snapshot.epoch(node).filter(|row| row.is_sealed()) else { return Ok(()) };
    if !map.members.contains_key(&node) {
        return Ok(());
    }
    let shards = Vec::from_iter(map.shards_of(node).cloned());
    // A node without shards has no entries to lose, so its WAL is neither fenced nor read.
    let (tables, outcome) = if shards.is_empty() {
        (Vec::new(), RecoveryOutcome::Unread)
    } else {
        post_seal_notice(&context.bucket, node);
        let buckets = context.log_stores.buckets(&map.members[&node].log_buckets);
        let recovery =
            Recovery { context, dialer, map: &map, row, heartbeats: &heartbeats, buckets };
        let (mut tables, fenced) = recovery.end_wal(&shards).await?;
        if let Some(outage) = heartbeats.get(&node).and_then(|it| outage_after(&it.report)) {
            tables.extend(shards.iter().map(|shard| outage_row(shard.range, shard.epoch, outage)));
        }
        (tables, RecoveryOutcome::Fenced(fenced))
    };

    if context.host.now() - read_at
        > late_after(map.members.len()) + context.metadata.heartbeat_allowance()
    {
        heartbeats = context.metadata.read_heartbeats_with_retries().await;
    }
    if let Some(heartbeat) = heartbeats.get(&node) {
        context.clock.record_missed_step(heartbeat.report.last_step).await;
    }
    // A node that starts in a stopped cluster needs to know how late it is at least.
    if map.live().next().is_none()
        && let Some(time) = heartbeats.values().map(|heartbeat| heartbeat.report.time).max()
    {
        context.metadata.propose_with_retries(&Command::TimeReached(time)).await;
    }
    let new_owners = new_owners::choose(context, node, &heartbeats);
    let command = Command::Finish { node, new_owners, outcome, nonce: context.host.random() };
    if context.metadata.finish(*row, &tables, &command).await.is_some() {
        context.host.note(Event::RecoveryFinished);
        tracing::info!(%node, shards = shards.len(), "recovered a sealed node");
    } else {
        context.host.note(Event::RecoveryOvertaken);
    }
    context.map_watcher.refresh_soon();
    Ok(())
}

/// The outage of the shards of a node whose last report this is. `None` if the report has no time.
fn outage_after(report: &NodeReport) -> Option<ShardOutage> {
    (report.time > Timestamp(0)).then(|| ShardOutage::since(report.time - report.out_for()))
}

/// Whether a writer that has sent no heartbeat for this `silence` may have used up the keys that the last one named,
/// while no witness was running. Only a listing is sure to find such rings.
///
/// This node has then only just started, for which it needed listings too. So no running cluster waits for one.
fn may_have_untold_rings(silence: Duration, testimonies: &[Testimony]) -> bool {
    silence > WAL_KEYS_AHEAD && testimonies.iter().all(|it| it.uptime < silence)
}

/// One attempt to end a sealed node's WAL.
struct Recovery<'a> {
    context: &'a Arc<NodeContext>,
    dialer: &'a Arc<Dialer>,
    /// An operator's acceptance of a loss must be read from this map, which is older than all reads of the WAL.
    /// Otherwise the attempt could miss objects that were restored just before the operator gave them up.
    map: &'a ClusterMap,
    row: &'a EpochRow,
    heartbeats: &'a Heartbeats,
    buckets: WalBuckets,
}

/// A WAL that is being read.
struct OpenWal {
    reader: WalReader,
    /// The batches before this one are known to have had all of their copies.
    durable: BatchNo,
}

/// A WAL that has been read and fenced as far as it can be.
struct ClosedWal {
    reader: WalReader,
    /// The batches from here on are in a copy too.
    copied: BatchNo,
}

impl Recovery<'_> {
    /// Fences the WAL. Also returns the tables of the checkpoints that its writer had made and could not commit.
    async fn end_wal(&self, shards: &[Shard]) -> Result<(Vec<TableRow>, FencedLog), WalGap> {
        let Self { context, map, row, .. } = *self;
        let (node, job) = (row.node, Job::Recovery(row.node));
        let (known, reused, mut open) = self.begin(shards).await;
        // The new owners read the WAL too, so they are not told before it has failed to crash this node.
        open.reader.advance().await;
        // On a slow database, their early reads would only queue ahead of the calls that the shards wait for.
        let is_database_quick = context.metadata.heartbeat_allowance().is_zero();
        let _announcement =
            (is_database_quick && map.jobs().unaccepted_gap(job).is_none()).then(|| {
                let (context, heartbeats) = (context.clone(), self.heartbeats.clone());
                self.context.host.spawn(ThreadPool::Recovery, async move {
                    new_owners::announce(&context, node, &heartbeats).await
                })
            });

        let mut closed = self.close(open).await;
        // A new gap is looked for twice, because every key is missing while the store's address leads elsewhere.
        // The second look reads all, so that an operator is told of the first gap.
        if closed.reader.outcome().is_err() && map.jobs().gap(job).is_none() {
            drop(closed);
            let mut open = self.open(&known, known.trim).await;
            // The first look may have found the gap by its listing.
            open.reader.insist_on_listing();
            closed = self.close(open).await;
        }
        let ClosedWal { reader, copied } = closed;
        let (end, rings, gap) = (reader.next(), reader.rings().clone(), reader.outcome().err());
        drop(reader);
        if let Some(gap) = &gap {
            if map.jobs().accepted_end(job).is_none_or(|accepted| end < accepted) {
                context.report_gap(node, gap).await;
                return Err(gap.clone());
            }
            fence_all_keys(&self.buckets, known.log, row.trim).await;
        }
        let is_cut_short = gap.is_some();
        Ok((reused, FencedLog { trim: known.trim, copied, end, rings, is_cut_short }))
    }

    /// Asks the witnesses and checks the store, with the first reads beside that. Returns what is known of the WAL,
    /// and the tables of the checkpoints that hold the batches before the trim point in there.
    async fn begin(&self, shards: &[Shard]) -> (KnownLog, Vec<TableRow>, OpenWal) {
        let Self { context, map, row, heartbeats, .. } = *self;
        let gap = map.jobs().gap(Job::Recovery(row.node));
        let mut known = known_to_database(map, row, heartbeats);
        known.stated = known.stated.max(gap.map(|gap| gap.stated_end).unwrap_or_default());
        let needs_survey = known.rings.is_earlier()
            || heartbeats.get(&row.node).is_some_and(|it| it.durable().is_none());
        // The batches that a witness knows to be durable are left to the new owners. What a gap or a survey states
        // may only have landed.
        let start = |it: &KnownLog| {
            if gap.is_some() || needs_survey { it.trim } else { it.stated.max(it.trim) }
        };

        let (of_database, mut open) = (known.clone(), self.open(&known, start(&known)).await);
        let report = ProgressReport::latest(&context.bucket, row.node);
        let testimonies = peer_witnesses::ask_all(self.dialer, map, heartbeats, row.node);
        let (mut report, testimonies, ()) = join3(report, testimonies, self.check_store()).await;
        known = known.witnessed(report.durable, &report.rings);
        for Testimony { statement, .. } in &testimonies {
            known = known.witnessed(statement.stored, &statement.rings);
        }
        if needs_survey {
            let survey = WalSurvey::of(&self.buckets, &known, StorePriority::Recovery).await;
            known = known.witnessed(survey.stated, &survey.rings);
        }
        // A shard's checkpoints build on its deferred WALs, so none is committed before those are.
        report.checkpoints.retain(|_| shards.iter().all(|shard| shard.deferred.is_empty()));
        let reused = report.reusable(&context.bucket, row.trim, shards).await;
        known.trim = reused.batches.end;
        if known != of_database {
            drop(open);
            open = self.open(&known, start(&known)).await;
        }
        if heartbeats.get(&row.node).is_some_and(|it| may_have_untold_rings(it.age, &testimonies)) {
            open.reader.insist_on_listing();
        }
        (known, reused.tables.iter().map(|table| table.row(table.hashes.start)).collect(), open)
    }

    async fn open(&self, known: &KnownLog, durable: BatchNo) -> OpenWal {
        let start = BatchNo(durable.0.saturating_sub(WITNESSED_BATCHES_COPIED)).max(known.trim);
        let budget = &self.context.recovery_budget;
        let reader =
            WalReader::open_at(&self.buckets, budget, known.clone(), ReadPurpose::Seal, start);
        OpenWal { reader: reader.await, durable }
    }

    async fn check_store(&self) {
        self.context.bucket_check.check_fencing(self.row.node, &self.buckets).await;
    }

    /// Fences the WAL. The fences count only in the cluster's bucket, and only if the writer cannot overwrite them.
    /// So the store is checked again once the first is in, and the last batches are copied meanwhile.
    async fn close(&self, OpenWal { mut reader, durable }: OpenWal) -> ClosedWal {
        let node = self.row.node;
        loop {
            let copy = reader.skip_to_fences().await;
            // Backups and rebuilds take the batches before this one for durable.
            let copied = durable.clamp(copy.batches.start, copy.batches.end);
            let save = copy.save(&self.context.bucket, node, copied, self.context.map().version());
            if let (Err(error), ..) = join3(reader.skip_to_end(), save, self.check_store()).await {
                tracing::error!(%node, %error, "leaving a sealed node's log to a node that can read it");
                std::future::pending().await
            }
            if reader.next() == copy.batches.end {
                if !reader.has_only_replaced() {
                    self.check_store().await;
                }
                return ClosedWal { reader, copied };
            }
        }
    }
}
