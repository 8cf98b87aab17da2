//! The recovery of a sealed node: fence its WAL, write its last checkpoints, and give its shards to
//! new owners. This is BookKeeper's ledger recovery, with a checkpoint at the end.
//!
//! Any number of nodes may recover one node at once. Each finds all that was acknowledged, and only
//! the first commit counts. A recovery that finds a gap in the WAL commits nothing, so the node stays
//! sealed, its WAL is kept, and the recovery is tried again.

use std::sync::Arc;
use std::time::Duration;

use freshet_core::cluster::{
    ClusterMap, Command, Heartbeat, Heartbeats, Job, RecoveryOutcome, Shard, WalGap,
};
use freshet_core::{BatchNo, NodeEpoch};
use freshet_host::Event;
use freshet_meta::{EpochRow, TableRow, Wanted};
use freshet_storage::ObjectIdAllocator;
use freshet_storage::keys::WalKeys;
use freshet_storage::wal::{ProgressReport, SealedLog, post_seal_notice};
use futures::future::join;

use crate::context::NodeContext;
use crate::metadata::retry_until_answered;
use crate::new_owners;
use crate::wal_replay::{ReplayScope, WalReplay};

/// Returns once the recovery of `node` has been committed, by this node or by another.
pub(crate) async fn recover(context: Arc<NodeContext>, node: NodeEpoch) {
    while let Some(attempt) = context.quarantine.declare_recovery(node).await {
        let Err(gap) = try_to_recover(&context, node).await else { return attempt.forget() };
        // If another node has committed the recovery meanwhile, the WAL was deleted and not lost.
        let (_, map) = context.claims.trusted_snapshot(&Wanted::Epochs).await;
        if !map.members.contains_key(&node) {
            return attempt.forget();
        }
        tracing::error!(%node, damage = gap.reason, "stopped a sealed node's shards");
        context.quarantine.report_gap(attempt, Job::Recovery(node), gap).await;
    }
}

async fn try_to_recover(context: &Arc<NodeContext>, node: NodeEpoch) -> Result<(), WalGap> {
    // The WAL's trim point and the node's set of shards are final only once the seal is committed.
    let (snapshot, map) = context.claims.trusted_snapshot(&Wanted::Objects(node, Vec::new())).await;
    let Some(row) = snapshot.epoch(node).filter(|row| row.is_sealed()) else { return Ok(()) };
    let Some(member) = map.members.get(&node) else { return Ok(()) };
    let shards: Arc<[Shard]> = map.shards_of(node).cloned().collect();
    // A node without shards has no entries to lose, so its WAL is neither fenced nor read.
    let (tables, outcome, heartbeats) = if shards.is_empty() {
        let heartbeats = context.metadata.read_heartbeats().await.unwrap_or_default();
        (Vec::new(), RecoveryOutcome::Unread, heartbeats)
    } else {
        post_seal_notice(&context.bucket, node);
        let wal = WalKeys { node, window: member.window };
        replay_witnessed_wal(context, &map, row, wal, shards.clone()).await?
    };

    if let Some(heartbeat) = heartbeats.get(&node) {
        context.clock.record_missed_step(heartbeat.report.last_step).await;
    }
    // A node that starts in a stopped cluster needs to know how late it is at least.
    if map.live().next().is_none()
        && let Some(time) = heartbeats.values().map(|heartbeat| heartbeat.report.time).max()
    {
        context.metadata.propose_with_retries(&Command::TimeReached(time)).await;
    }
    let command = Command::Finish {
        node,
        new_owners: new_owners::choose(context, node, &heartbeats),
        outcome: outcome.clone(),
        nonce: context.host.random(),
    };
    match (context.metadata.finish(*row, &tables, &command).await, outcome) {
        (None, _) => context.host.note(Event::RecoveryOvertaken),
        (Some(_), RecoveryOutcome::Deferred { .. }) => {
            tracing::warn!(%node, "nodes died recovering this one; going on shard by shard");
        }
        (Some(_), RecoveryOutcome::Unread | RecoveryOutcome::Ends(_)) => {
            context.host.note(Event::RecoveryFinished);
            tracing::info!(%node, shards = shards.len(), "recovered a sealed node");
        }
    }
    context.map_watcher.refresh_soon();
    Ok(())
}

/// What a sealed node has told of its WAL, outside that WAL.
struct Witnesses {
    /// Those of all nodes.
    heartbeats: Heartbeats,
    report: ProgressReport,
    /// Whether the node may have stated more than is known: a report may be lost, or its heartbeat unreadable.
    may_lack_reports: bool,
    /// The highest durable prefix that the node has stated. Its WAL cannot end before that.
    durable: BatchNo,
}

impl Witnesses {
    async fn read(context: &NodeContext, row: &EpochRow) -> Self {
        let heartbeats = retry_until_answered(&context.host, || context.metadata.read_heartbeats());
        let report = ProgressReport::latest(&context.bucket, row.node);
        let (heartbeats, (report, may_lack_reports)) = join(heartbeats, report).await;
        let last_heartbeat = heartbeats.get(&row.node);
        let stated = last_heartbeat.map_or(Some(row.trim), Heartbeat::durable);
        let may_lack_reports = may_lack_reports || stated.is_none();
        let durable = stated.unwrap_or(row.trim).max(report.durable);
        Self { durable, heartbeats, report, may_lack_reports }
    }
}

/// Replays the WAL, and again if its writer has meanwhile told of batches beyond the end that was found.
/// The writer may run until it is fenced, and fences that fit into a gap do not stop it.
async fn replay_witnessed_wal(
    context: &Arc<NodeContext>,
    map: &ClusterMap,
    row: &EpochRow,
    wal: WalKeys,
    shards: Arc<[Shard]>,
) -> Result<(Vec<TableRow>, RecoveryOutcome, Heartbeats), WalGap> {
    let mut witnesses = Witnesses::read(context, row).await;
    loop {
        let known = witnesses.durable;
        let (tables, outcome) = replay_wal(context, map, row, wal, &shards, witnesses).await?;
        witnesses = Witnesses::read(context, row).await;
        match outcome {
            RecoveryOutcome::Ends(end) | RecoveryOutcome::Deferred { end, .. }
                if witnesses.durable > end.max(known) => {}
            _ => return Ok((tables, outcome, witnesses.heartbeats)),
        }
    }
}

/// Fences and reads the WAL. Returns the tables to commit, and where the WAL ends.
async fn replay_wal(
    context: &Arc<NodeContext>,
    map: &ClusterMap,
    row: &EpochRow,
    wal: WalKeys,
    shards: &Arc<[Shard]>,
    Witnesses { heartbeats, report, may_lack_reports, durable }: Witnesses,
) -> Result<(Vec<TableRow>, RecoveryOutcome), WalGap> {
    let node = wal.node;
    let job = Job::Recovery(node);
    let is_reported = report.serial > 0 && report.durable == durable;
    let last_heartbeat = heartbeats.get(&node).filter(|_| !is_reported);
    let age = last_heartbeat.map(|heartbeat| heartbeat.age).unwrap_or_default();
    let mut replay = WalReplay {
        sealed: SealedLog {
            log: wal,
            trim: row.trim,
            reported: map.jobs().gap(job).map_or(durable, |gap| gap.stated_end.max(durable)),
            report_age: if may_lack_reports { Duration::MAX } else { age },
        },
        reused: Vec::new(),
        buckets: context.log_stores.buckets(&map.members[&node].log_buckets),
        lease: ObjectIdAllocator::on_behalf_of(node, context.host.random()).lease(),
        may_end_at: map.jobs().accepted_end(job),
        known_end: None,
        had_gap: map.jobs().unaccepted_gap(job).is_some(),
    };
    // Earlier attempts have crashed or hung, so each new owner will replay its own shard instead.
    if map.jobs().must_defer(node) {
        let (_, end) = replay.checkpoint(context, ReplayScope::Nothing).await?;
        return Ok((Vec::new(), RecoveryOutcome::Deferred { trim: row.trim, end }));
    }
    let reused = report.reusable(&context.bucket, row.trim, shards).await;
    replay.sealed.trim = reused.batches.end;
    replay.reused = reused.tables.iter().map(|table| table.row(table.hashes.start)).collect();
    let announce_new_owners = async {
        if !replay.had_gap {
            new_owners::announce(context, node, &heartbeats).await;
        }
    };
    let checkpoint = replay.checkpoint(context, ReplayScope::All(shards.clone()));
    let (tables, end) = join(checkpoint, announce_new_owners).await.0?;
    Ok((tables, RecoveryOutcome::Ends(end)))
}
