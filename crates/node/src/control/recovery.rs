//! Finishing a sealed node: fence its log, write its last checkpoints, and give its shards away.
//!
//! Any number of nodes may do this at once. They all find the same end of the log, and only the
//! first commit counts. One that finds a gap commits nothing, so the node stays sealed, its log is
//! kept, and the recovery is tried again.

use std::sync::Arc;

use freshet_core::cluster::{Command, Job, RecoveryOutcome, Shard, WalGap};
use freshet_core::codec::DecodeError;
use freshet_core::{BatchNo, NodeEpoch};
use freshet_host::{Event, ThreadPool};
use freshet_meta::{TableRow, Wanted};
use freshet_storage::keys::WalKeys;
use freshet_storage::lsm::checkpoint::Checkpoint;
use freshet_storage::wal::{BatchRange, SealedLog, WalRecovery};
use freshet_storage::{ObjectIdAllocator, ObjectIdLease};
use futures::future::join;

use crate::context::NodeContext;
use crate::metadata::insist;

/// Returns once the node is finished, by this node or by another.
pub(crate) async fn recover(context: Arc<NodeContext>, node: NodeEpoch) {
    while let Some(attempt) = context.quarantine.declare_recovery(&context, node).await {
        let Err(gap) = try_to_finish(&context, node).await else { return attempt.forget() };
        tracing::error!(%node, damage = gap.reason, "stopped a sealed node's shards");
        attempt.stop(&context, Job::Recovery(node), gap).await;
    }
}

async fn try_to_finish(context: &Arc<NodeContext>, node: NodeEpoch) -> Result<(), WalGap> {
    // Both are final only once the seal is committed: the trim point, and the node's shards.
    let (ledger, map) = context.trusted_ledger(&Wanted::Objects(node, Vec::new())).await;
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
        let survey = insist(&context.host, || context.metadata.survey()).await;
        let job = Job::Recovery(node);
        let beat = survey.get(&node);
        let reported = beat.map_or(row.trim, |beat| beat.report.durable);
        let sealed = SealedLog {
            log: WalKeys { node, window: member.window },
            trim: row.trim,
            reported: map.gap(job).map_or(reported, |gap| gap.stated_end.max(reported)),
            report_age: beat.map(|beat| beat.age).unwrap_or_default(),
        };
        let replay = WalReplay {
            sealed,
            lease: ObjectIdAllocator::on_behalf_of(node, context.host.random()).lease(),
            may_end_at: map.accepted_end(job),
            had_gap: map.unaccepted_gap(job).is_some(),
        };
        if map.must_defer(node) {
            let (_, end) = replay.checkpoint(context, Scope::Nothing).await?;
            (Vec::new(), RecoveryOutcome::Deferred { trim: row.trim, end })
        } else {
            let name_heirs = async {
                if !replay.had_gap {
                    context.name_heirs(node, &survey).await;
                }
            };
            let checkpoint = replay.checkpoint(context, Scope::All(shards.clone()));
            let (tables, end) = join(checkpoint, name_heirs).await.0?;
            (tables, RecoveryOutcome::Ends(end))
        }
    };

    let survey = context.metadata.survey().await.unwrap_or_default();
    let heirs = context.heirs_of(node, &survey);
    let command =
        Command::Finish { node, heirs, verdict: verdict.clone(), nonce: context.host.random() };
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
    context.map_watcher.hurry();
    Ok(())
}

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
        match context.in_own_bucket(stretches).await {
            Ok((tables, Ok(end))) => Ok((tables, end)),
            Ok((tables, Err(gap))) if self.may_end_at.is_some_and(|end| end <= gap.from) => {
                Ok((tables, gap.from))
            }
            Ok((_, Err(gap))) => {
                context.check_not_deposed().await;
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
    while let Some(stretch) = recovery.next_range(context.config.stretch_bytes()).await? {
        let write = write_checkpoint(context.clone(), lease.clone(), scope.clone(), stretch);
        // Meanwhile more of the log is read, or in an ordinary failover, the fences go in.
        let both = join(context.host.spawn(ThreadPool::Compute, write), recovery.advance());
        tables.extend(context.in_own_bucket(both).await.0);
    }
    // A wrong bucket shows an empty log, so that answer needs a check that began after it was read.
    if tables.is_empty() {
        context.check_bucket().await;
    }
    Ok((tables, recovery.verdict()))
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
    let written =
        context.fatal.unless(checkpoint.write(&context.bucket, &lease, &batches).await).await;
    written.iter().map(|written| written.table.row(written.table.hashes.start)).collect()
}
