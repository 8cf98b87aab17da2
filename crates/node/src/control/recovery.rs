//! The recovery of a sealed node: fence its WAL, write its last checkpoints, and give its shards to
//! new owners. This is BookKeeper's ledger recovery, with a checkpoint at the end.
//!
//! Any number of nodes may recover one node at once. Each finds all that was acknowledged, and only
//! the first commit counts. A recovery that finds a gap in the WAL commits nothing, so the node stays
//! sealed, its WAL is kept, and the recovery is tried again.

use std::sync::Arc;

use freshet_core::NodeEpoch;
use freshet_core::cluster::{ClusterMap, Command, Heartbeats, Job, RecoveryOutcome, Shard, WalGap};
use freshet_host::Event;
use freshet_meta::{EpochRow, TableRow, Wanted};
use freshet_storage::wal::{ProgressReport, WalSurvey, post_seal_notice};
use freshet_storage::{ObjectIdAllocator, StorePriority};
use futures::future::join;

use crate::context::NodeContext;
use crate::metadata::retry_until_answered;
use crate::new_owners;
use crate::wal_replay::{ReplayScope, ReplayedWal, WalReplay, known_to_database};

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
    if !map.members.contains_key(&node) {
        return Ok(());
    }
    let shards: Arc<[Shard]> = map.shards_of(node).cloned().collect();
    // A node without shards has no entries to lose, so its WAL is neither fenced nor read.
    let (tables, outcome) = if shards.is_empty() {
        (Vec::new(), RecoveryOutcome::Unread)
    } else {
        post_seal_notice(&context.bucket, node);
        replay_wal(context, &map, row, &shards).await?
    };

    let heartbeats = read_heartbeats(context).await;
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

async fn read_heartbeats(context: &NodeContext) -> Heartbeats {
    retry_until_answered(&context.host, || context.metadata.read_heartbeats()).await
}

/// Fences and reads the WAL. Returns the tables to commit, and where the WAL ends.
async fn replay_wal(
    context: &Arc<NodeContext>,
    map: &ClusterMap,
    row: &EpochRow,
    shards: &Arc<[Shard]>,
) -> Result<(Vec<TableRow>, RecoveryOutcome), WalGap> {
    let node = row.node;
    let job = Job::Recovery(node);
    let buckets = context.log_stores.buckets(&map.members[&node].log_buckets);
    let (heartbeats, report) =
        join(read_heartbeats(context), ProgressReport::latest(&context.bucket, node)).await;
    let mut sealed =
        known_to_database(map, row, &heartbeats).witnessed(report.durable, &report.rings);
    if let Some(gap) = map.jobs().gap(job) {
        sealed.stated = sealed.stated.max(gap.stated_end);
    }
    if sealed.rings.is_earlier() || heartbeats.get(&node).is_some_and(|it| it.durable().is_none()) {
        let survey = WalSurvey::of(&buckets, &sealed, StorePriority::Recovery).await;
        sealed = sealed.witnessed(survey.stated, &survey.rings);
    }
    let mut replay = WalReplay {
        sealed,
        committed_trim: row.trim,
        reused: Vec::new(),
        buckets,
        lease: ObjectIdAllocator::on_behalf_of(node, context.host.random()).lease(),
        may_end_at: map.jobs().accepted_end(job),
        known_end: None,
        had_gap: map.jobs().unaccepted_gap(job).is_some(),
    };
    // Earlier attempts have crashed or hung, so each new owner will replay its own shard instead.
    let is_deferred = map.jobs().must_defer(node);
    let ReplayedWal { tables, end, rings } = if is_deferred {
        replay.checkpoint(context, ReplayScope::Nothing).await?
    } else {
        let reused = report.reusable(&context.bucket, row.trim, shards).await;
        replay.sealed.trim = reused.batches.end;
        replay.reused = reused.tables.iter().map(|table| table.row(table.hashes.start)).collect();
        let announce_new_owners = async {
            if !replay.had_gap {
                new_owners::announce(context, node, &heartbeats).await;
            }
        };
        let checkpoint = replay.checkpoint(context, ReplayScope::All(shards.clone()));
        join(checkpoint, announce_new_owners).await.0?
    };
    // Those who read the WAL once it is finished have only the map to find its keys by.
    if !rings.firsts().is_subset(map.rings(node).firsts()) {
        context.metadata.propose_with_retries(&Command::NameRings { node, rings }).await;
    }
    let outcome = match is_deferred {
        true => RecoveryOutcome::Deferred { trim: row.trim, end },
        false => RecoveryOutcome::Ends(end),
    };
    Ok((tables, outcome))
}
