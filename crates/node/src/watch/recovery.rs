//! Finishing a sealed node: fence its log, write its last checkpoints, and give its shards away.
//!
//! Any number of nodes may do this at once. They all find the same end of the log, and only the
//! first commit counts. One that finds a gap commits nothing, so the node stays sealed, its log is
//! kept, and the recovery is tried again.

use std::sync::Arc;

use freshet_core::cluster::{Command, Gap, Job, Shard, Verdict};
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

/// Returns once the node is finished, by this node or by another.
pub(crate) async fn recover(base: Arc<Base>, node: NodeEpoch) {
    while let Some(attempt) = base.quarantine.declare_recovery(&base, node).await {
        let Err(gap) = try_to_finish(&base, node).await else { return attempt.forget() };
        tracing::error!(%node, damage = gap.reason, "stopped a sealed node's shards");
        attempt.stop(&base, Job::Recovery(node), gap).await;
    }
}

async fn try_to_finish(base: &Arc<Base>, node: NodeEpoch) -> Result<(), Gap> {
    // Both are final only once the seal is committed: the trim point, and the node's shards.
    let (ledger, map) = base.trusted_ledger(&Wanted::Objects(node, Vec::new())).await;
    let (Some(row), Some(member)) =
        (ledger.epoch(node).filter(|row| row.sealed), map.members.get(&node))
    else {
        return Ok(());
    };
    let shards: Arc<[Shard]> = map.shards_of(node).cloned().collect();
    // A node without shards has no entries to lose, and needs no fences.
    let (tables, verdict) = if shards.is_empty() {
        (Vec::new(), Verdict::Unread)
    } else {
        // The last heartbeat is evidence of how far the log went, so it is waited for.
        let survey = insist(&base.host, || base.catalog.survey()).await;
        let job = Job::Recovery(node);
        let beat = survey.get(&node);
        let reported = beat.map_or(row.trim, |beat| beat.report.durable);
        let sealed = SealedLog {
            log: Log { node, window: member.window },
            trim: row.trim,
            reported: map.gap(job).map_or(reported, |gap| gap.stated_end.max(reported)),
            report_age: beat.map(|beat| beat.age).unwrap_or_default(),
        };
        let replay = Replay {
            sealed,
            lease: Mint::on_behalf_of(node, base.host.random()).lease(),
            may_end_at: map.accepted_end(job),
            had_gap: map.unaccepted_gap(job).is_some(),
        };
        if map.must_defer(node) {
            let (_, end) = replay.checkpoint(base, Scope::Nothing).await?;
            (Vec::new(), Verdict::Deferred { trim: row.trim, end })
        } else {
            let name_heirs = async {
                if !replay.had_gap {
                    base.name_heirs(node, &survey).await;
                }
            };
            let checkpoint = replay.checkpoint(base, Scope::All(shards.clone()));
            let (tables, end) = join(checkpoint, name_heirs).await.0?;
            (tables, Verdict::Ends(end))
        }
    };

    let survey = base.catalog.survey().await.unwrap_or_default();
    let heirs = base.heirs_of(node, &survey);
    let command =
        Command::Finish { node, heirs, verdict: verdict.clone(), nonce: base.host.random() };
    match (base.catalog.finish(*row, &tables, &command).await, verdict) {
        (None, _) => base.host.note(Event::RecoveryOvertaken),
        (Some(_), Verdict::Deferred { .. }) => {
            tracing::warn!(%node, "nodes died recovering this one; going on shard by shard");
        }
        (Some(_), Verdict::Unread | Verdict::Ends(_)) => {
            base.host.note(Event::RecoveryFinished);
            tracing::info!(%node, shards = shards.len(), "recovered a sealed node");
        }
    }
    base.follower.hurry();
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
pub(crate) struct Replay {
    pub sealed: SealedLog,
    pub lease: Arc<Lease>,
    /// A gap from this batch on counts as the end of the log. It must be known before the log is read,
    /// or objects that were restored just before an operator gave them up would be missed.
    pub may_end_at: Option<BatchNo>,
    /// Whether an earlier attempt was stopped, so that this one probably will be.
    pub had_gap: bool,
}

impl Replay {
    /// Fences the log. Returns the tables that hold its entries, and its end. Never returns if this
    /// release cannot read it.
    pub async fn checkpoint(
        &self,
        base: &Arc<Base>,
        scope: Scope,
    ) -> Result<(Vec<TableRow>, BatchNo), Gap> {
        // Otherwise each retry would leave checkpoints in the bucket that nothing will commit.
        if self.had_gap && !matches!(scope, Scope::Nothing) {
            self.read_through(base, Scope::Nothing).await?;
        }
        self.read_through(base, scope).await
    }

    async fn read_through(
        &self,
        base: &Arc<Base>,
        scope: Scope,
    ) -> Result<(Vec<TableRow>, BatchNo), Gap> {
        let stretches = checkpoint_stretches(base, self.sealed, self.lease.clone(), scope);
        match base.in_own_bucket(stretches).await {
            Ok((tables, Ok(end))) => Ok((tables, end)),
            Ok((tables, Err(gap))) if self.may_end_at.is_some_and(|end| end <= gap.from) => {
                Ok((tables, gap.from))
            }
            Ok((_, Err(gap))) => {
                base.check_not_deposed().await;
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
    base: &Arc<Base>,
    sealed: SealedLog,
    lease: Arc<Lease>,
    scope: Scope,
) -> Result<(Vec<TableRow>, Result<BatchNo, Gap>), DecodeError> {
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
