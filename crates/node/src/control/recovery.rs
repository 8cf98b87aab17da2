//! Finishing a sealed node: fence its log, write its last checkpoints, and give its shards away.
//!
//! Any number of nodes may do this at once. They all find the same end of the log, and only the
//! first commit counts. One that finds a gap commits nothing, so the node stays sealed, its log is
//! kept, and the recovery is tried again.

use std::sync::Arc;

use freshet_core::NodeEpoch;
use freshet_core::cluster::{Command, Job, RecoveryOutcome, Shard, WalGap};
use freshet_host::Event;
use freshet_meta::Wanted;
use freshet_storage::ObjectIdAllocator;
use freshet_storage::keys::WalKeys;
use freshet_storage::wal::SealedLog;
use futures::future::join;

use crate::context::NodeContext;
use crate::metadata::retry_until_answered;
use crate::new_owners;
use crate::wal_replay::{Scope, WalReplay};

/// Returns once the node is finished, by this node or by another.
pub(crate) async fn recover(context: Arc<NodeContext>, node: NodeEpoch) {
    while let Some(attempt) = context.quarantine.declare_recovery(node).await {
        let Err(gap) = try_to_finish(&context, node).await else { return attempt.forget() };
        tracing::error!(%node, damage = gap.reason, "stopped a sealed node's shards");
        context.quarantine.report_gap(attempt, Job::Recovery(node), gap).await;
    }
}

async fn try_to_finish(context: &Arc<NodeContext>, node: NodeEpoch) -> Result<(), WalGap> {
    // Both are final only once the seal is committed: the trim point, and the node's shards.
    let (ledger, map) = context.claims.trusted_snapshot(&Wanted::Objects(node, Vec::new())).await;
    let (Some(row), Some(member)) =
        (ledger.epoch(node).filter(|row| row.sealed), map.members.get(&node))
    else {
        return Ok(());
    };
    let shards: Arc<[Shard]> = map.shards_of(node).cloned().collect();
    // A node without shards has no entries to lose, and needs no fences.
    let (tables, verdict) = if shards.is_empty() {
        (Vec::new(), RecoveryOutcome::Unread)
    } else {
        // The last heartbeat is evidence of how far the log went, so it is waited for.
        let survey =
            retry_until_answered(&context.host, || context.metadata.read_heartbeats()).await;
        let job = Job::Recovery(node);
        let beat = survey.get(&node);
        let reported = beat.map_or(row.trim, |beat| beat.report.durable);
        let sealed = SealedLog {
            log: WalKeys { node, window: member.window },
            trim: row.trim,
            reported: map.jobs().gap(job).map_or(reported, |gap| gap.stated_end.max(reported)),
            report_age: beat.map(|beat| beat.age).unwrap_or_default(),
        };
        let replay = WalReplay {
            sealed,
            lease: ObjectIdAllocator::on_behalf_of(node, context.host.random()).lease(),
            may_end_at: map.jobs().accepted_end(job),
            had_gap: map.jobs().unaccepted_gap(job).is_some(),
        };
        if map.jobs().must_defer(node) {
            let (_, end) = replay.checkpoint(context, Scope::Nothing).await?;
            (Vec::new(), RecoveryOutcome::Deferred { trim: row.trim, end })
        } else {
            let name_heirs = async {
                if !replay.had_gap {
                    new_owners::announce(context, node, &survey).await;
                }
            };
            let checkpoint = replay.checkpoint(context, Scope::All(shards.clone()));
            let (tables, end) = join(checkpoint, name_heirs).await.0?;
            (tables, RecoveryOutcome::Ends(end))
        }
    };

    let survey = context.metadata.read_heartbeats().await.unwrap_or_default();
    let heirs = new_owners::choose(&context.map(), node, &survey);
    let command = Command::Finish {
        node,
        new_owners: heirs,
        outcome: verdict.clone(),
        nonce: context.host.random(),
    };
    match (context.metadata.finish(*row, &tables, &command).await, verdict) {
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
