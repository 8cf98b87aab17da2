//! Finishing a sealed node: fence its log, write its last checkpoint, and give its shards away.
//!
//! Any number of nodes may do this at once. They all find the same end of the log, and only the
//! first commit counts.

use std::sync::Arc;

use freshet_core::cluster::{Command, Shard, Verdict};
use freshet_core::{BatchNo, NodeEpoch};
use freshet_host::{Event, Lane};
use freshet_meta::{TableRow, Wanted};
use freshet_storage::Mint;
use freshet_storage::checkpoint::Checkpoint;
use freshet_storage::keys::Log;
use freshet_storage::wal::Inquest;
use futures::future::join;

use crate::base::Base;

pub(crate) async fn recover(base: Arc<Base>, node: NodeEpoch) {
    // Both are final only once the seal is committed: the trim point, and the node's shards.
    let ledger = base.catalog.ledger(&Wanted::Objects(node, Vec::new())).await;
    let map = base.map_of(&ledger).await;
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
        let survey = base.catalog.survey().await.unwrap_or_default();
        let log = Log { node, window: member.window };
        let durable = survey.get(&node).map_or(row.trim, |beat| beat.report.durable);
        let checkpoint = last_checkpoint(&base, log, row.trim, durable, &shards);
        join(checkpoint, base.name_heirs(node, &survey)).await.0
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
        (Some(_), Verdict::Unread | Verdict::Ends(_)) => {
            base.host.note(Event::RecoveryFinished);
            tracing::info!(%node, shards = shards.len(), "recovered a sealed node");
        }
    }
    base.follower.hurry();
}

async fn last_checkpoint(
    base: &Arc<Base>,
    log: Log,
    trim: BatchNo,
    durable: BatchNo,
    shards: &Arc<[Shard]>,
) -> (Vec<TableRow>, Verdict) {
    let inquest = Inquest::open_near(&base.bucket, log, trim, durable);
    let (mut inquest, ()) = join(inquest, base.check_marks()).await;
    // The fences seldom turn up anything new, so the checkpoint is written while they go in.
    let write = |inquest| {
        base.host.spawn(Lane::Bulk, write(base.clone(), log.node, inquest, shards.clone()))
    };
    let mut checkpoint = write(inquest.clone());
    if inquest.fence(&base.bucket).await {
        checkpoint = write(inquest);
    }
    checkpoint.await
}

async fn write(
    base: Arc<Base>,
    node: NodeEpoch,
    inquest: Inquest,
    shards: Arc<[Shard]>,
) -> (Vec<TableRow>, Verdict) {
    if let Err(error) = inquest.check_format() {
        tracing::error!(%node, %error, "leaving a sealed node's log to a node that can read it");
        return std::future::pending().await;
    }
    let (batches, damage) = inquest.verdict();
    let (seed, sizes, end) = (base.identity.seed, base.config.sizes(), inquest.end());
    let lease = Mint::on_behalf_of(node, base.host.random()).lease();
    let checkpoint = Checkpoint { seed, sizes, shards: &shards, end };
    let written = base.brake.unless(checkpoint.write(&base.bucket, &lease, &batches).await).await;
    let rows = written.iter().map(|written| written.table.row(written.table.hashes.start));
    (rows.collect(), damage.map_or(Verdict::Ends(end), Verdict::Damaged))
}
