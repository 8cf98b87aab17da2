//! Finishing a sealed node: fence its log, write its last checkpoints, and give its shards away.
//!
//! Any number of nodes may do this at once. They all find the same end of the log, and only the
//! first commit counts.

use std::sync::Arc;

use freshet_core::cluster::{Command, Shard, Verdict};
use freshet_core::codec::DecodeError;
use freshet_core::{BatchNo, NodeEpoch};
use freshet_host::{Event, Lane};
use freshet_meta::{TableRow, Wanted};
use freshet_storage::checkpoint::Checkpoint;
use freshet_storage::keys::Log;
use freshet_storage::wal::{Inquest, SealedLog, Stretch};
use freshet_storage::{Lease, Mint};
use futures::future::join;

use crate::base::Base;
use crate::catalog::insist;

pub(crate) async fn recover(base: Arc<Base>, node: NodeEpoch) {
    let Some(attempt) = base.quarantine.declare_recovery(&base, node).await else { return };
    // Both are final only once the seal is committed: the trim point, and the node's shards.
    let (ledger, map) = base.trusted_ledger(&Wanted::Objects(node, Vec::new())).await;
    let (Some(row), Some(member)) =
        (ledger.epoch(node).filter(|row| row.sealed), map.members.get(&node))
    else {
        return;
    };
    let shards: Arc<[Shard]> = map.shards_of(node).cloned().collect();
    // A node without shards has no entries to lose, and needs no fences.
    let (tables, verdict) = if shards.is_empty() {
        (Vec::new(), Verdict::Unread)
    } else {
        // The last heartbeat is evidence of how far the log went, so it is waited for.
        let survey = insist(&base.host, || base.catalog.survey()).await;
        let log = Log { node, window: member.window };
        let beat = survey.get(&node);
        let sealed = SealedLog {
            log,
            trim: row.trim,
            reported: beat.map_or(row.trim, |beat| beat.report.durable),
            report_age: beat.map(|beat| beat.age).unwrap_or_default(),
        };
        let lease = Mint::on_behalf_of(node, base.host.random()).lease();
        if map.must_defer(node) {
            // This only fences. If the log is damaged, each shard's replay finds that again.
            let (_, fenced) = checkpoint_log(&base, sealed, lease, Scope::Nothing).await;
            let end = fenced.unwrap_or(sealed.reported);
            (Vec::new(), Verdict::Deferred { trim: row.trim, end })
        } else {
            let checkpoint = checkpoint_log(&base, sealed, lease, Scope::All(shards.clone()));
            let ((tables, end), ()) = join(checkpoint, base.name_heirs(node, &survey)).await;
            (tables, end.map_or_else(Verdict::Damaged, Verdict::Ends))
        }
    };

    let survey = base.catalog.survey().await.unwrap_or_default();
    let heirs = base.heirs_of(node, &survey);
    let command =
        Command::Finish { node, heirs, verdict: verdict.clone(), nonce: base.host.random() };
    match (base.catalog.finish(*row, &tables, &command).await, verdict) {
        (None, _) => base.host.note(Event::RecoveryOvertaken),
        (Some(_), Verdict::Damaged(damage)) => {
            tracing::error!(%node, damage, "stopped a sealed node's shards");
        }
        (Some(_), Verdict::Deferred { .. }) => {
            tracing::warn!(%node, "nodes died recovering this one; going on shard by shard");
        }
        (Some(_), Verdict::Unread | Verdict::Ends(_)) => {
            base.host.note(Event::RecoveryFinished);
            tracing::info!(%node, shards = shards.len(), "recovered a sealed node");
        }
    }
    attempt.forget();
    base.follower.hurry();
}

/// Which of a log's entries go into checkpoints.
#[derive(Clone)]
pub(crate) enum Scope {
    /// All of them, for these shards, which are all that the node had.
    All(Arc<[Shard]>),
    Only(Shard),
    Nothing,
}

/// Fences the log. Returns the tables that hold its entries, and its end or else what is wrong with
/// it. Never returns if this release cannot read it.
pub(crate) async fn checkpoint_log(
    base: &Arc<Base>,
    sealed: SealedLog,
    lease: Arc<Lease>,
    scope: Scope,
) -> (Vec<TableRow>, Result<BatchNo, String>) {
    match base.in_own_bucket(checkpoint_stretches(base, sealed, lease, scope)).await {
        Ok(recovered) => recovered,
        Err(error) => {
            let node = sealed.log.node;
            tracing::error!(%node, %error, "leaving a sealed node's log to a node that can read it");
            std::future::pending().await
        }
    }
}

/// Writes one checkpoint for each stretch of the log, so that memory does not grow with its length.
/// Each is ranked by where its stretch ends, and they are all committed together.
async fn checkpoint_stretches(
    base: &Arc<Base>,
    sealed: SealedLog,
    lease: Arc<Lease>,
    scope: Scope,
) -> Result<(Vec<TableRow>, Result<BatchNo, String>), DecodeError> {
    let mut inquest = Inquest::open(&base.bucket, &base.recovery_budget, sealed).await;
    let mut tables = Vec::new();
    while let Some(stretch) = inquest.next_stretch(base.config.stretch_bytes()).await? {
        let write = write_checkpoint(base.clone(), lease.clone(), scope.clone(), stretch);
        // Meanwhile more of the log is read, or in an ordinary failover, the fences go in.
        let both = join(base.host.spawn(Lane::Bulk, write), inquest.advance());
        tables.extend(base.in_own_bucket(both).await.0);
    }
    // A wrong bucket shows an empty log, so that answer needs a check that began after it was read.
    if tables.is_empty() {
        base.check_bucket().await;
    }
    Ok((tables, inquest.verdict()))
}

async fn write_checkpoint(
    base: Arc<Base>,
    lease: Arc<Lease>,
    scope: Scope,
    Stretch { mut batches, end }: Stretch,
) -> Vec<TableRow> {
    let shards = match scope {
        Scope::All(shards) => shards,
        Scope::Only(shard) => {
            for batch in &mut batches {
                batch.retain(|entry| shard.range.contains(base.hash(&entry.name)));
            }
            [shard].into()
        }
        Scope::Nothing => return Vec::new(),
    };
    let (seed, sizes) = (base.identity.seed, base.config.sizes());
    let checkpoint = Checkpoint { seed, sizes, shards: &shards, end };
    let written = base.brake.unless(checkpoint.write(&base.bucket, &lease, &batches).await).await;
    written.iter().map(|written| written.table.row(written.table.hashes.start)).collect()
}
