//! Skips the numbers that the lost batches of a WAL may have given out, once an operator has accepted their loss.
//!
//! An owner skips before it opens the shards, while no head is in memory and no entry in its WAL. If only the audit
//! has found the loss, it first hands the shards to itself.
//!
//! To a copy of a cluster, all that its original did later is lost. Its owners end the original's era in the same way.

use std::slice;
use std::sync::Arc;

use freshet_core::cluster::{Command, Shard};
use freshet_core::codec::Versioned;
use freshet_core::{BatchNo, Era, NameHash, StreamEpoch};
use freshet_host::ThreadPool;
use freshet_membership::context::NodeContext;
use freshet_meta::{Commit, TableRow, Wanted};
use freshet_storage::lsm::{LostEndRuns, LostWalEnd, Manifest, write_bridges};
use freshet_storage::{ObjectIdLease, ReadError, StorePriority};

use super::upload_proof::upload_and_prove;
use crate::shards::{Committer, OwnedShards};

/// Commits a run in which every open stream of the shard skips numbers. The shard must not be open.
pub(super) async fn skip_numbers(
    context: &Arc<NodeContext>,
    committer: &Committer,
    owned: &Arc<OwnedShards>,
    shard: &Shard,
) {
    let command = |_| Command::NumbersSkipped(vec![shard.range]);
    commit_lost_end(context, committer, owned, slice::from_ref(shard), None, command).await;
}

/// Commits runs that say how far each stream of the shards had got in `era`. The shards must not be open.
/// Returns those that damage keeps in that era.
pub(super) async fn end_era(
    context: &Arc<NodeContext>,
    committer: &Committer,
    owned: &Arc<OwnedShards>,
    shards: &[Shard],
    era: Era,
) -> Vec<(NameHash, ReadError)> {
    commit_lost_end(context, committer, owned, shards, Some(era), Command::EraEnded).await
}

/// Writes the runs that [join](write_bridges) a shard's later WALs to what is left of its first. They must be committed
/// together with the `replayed` runs of those WALs, while the `lease` is held.
pub(super) async fn bridge_gaps(
    context: &Arc<NodeContext>,
    committer: &Committer,
    owned: &Arc<OwnedShards>,
    shard: &Shard,
    replayed: &[TableRow],
    lease: &Arc<ObjectIdLease>,
) -> Vec<TableRow> {
    let [cut_short, _, ..] = &shard.deferred[..] else { return Vec::new() };
    let wanted = Wanted::Shards(committer.epoch, vec![shard.id()]);
    let mut tables = committer.checked_snapshot(wanted).await.tables;
    tables.extend_from_slice(replayed);
    let manifest = context.fatal.unwrap_or_stop(Manifest::from_rows(shard.range, &tables)).await;
    let write = {
        let (context, lease, owned) = (context.clone(), lease.clone(), owned.clone());
        let lost_in = cut_short.epoch;
        async move {
            let lost = lost_end(&context, &lease, None);
            let write = || write_bridges(&lost, &manifest, lost_in);
            upload_and_prove(&context, &owned, &lease, StorePriority::Recovery, write).await
        }
    };
    context.host.spawn(ThreadPool::Compute, write).await
}

fn lost_end<'a>(
    context: &'a NodeContext,
    lease: &'a Arc<ObjectIdLease>,
    ended_era: Option<Era>,
) -> LostWalEnd<'a> {
    LostWalEnd {
        run_reader: &context.run_reader,
        lease,
        seed: context.identity.seed,
        sizes: context.table_sizes(),
        from: BatchNo(0),
        ended_era,
        accepts_loss: false,
        backed_up: None,
    }
}

/// The `command` is made of the shards that have got their runs. The others are returned.
async fn commit_lost_end(
    context: &Arc<NodeContext>,
    committer: &Committer,
    owned: &Arc<OwnedShards>,
    shards: &[Shard],
    ended_era: Option<Era>,
    command: impl FnOnce(Vec<NameHash>) -> Command,
) -> Vec<(NameHash, ReadError)> {
    let mut ids = Vec::from_iter(shards.iter().map(Shard::id));
    let wanted = Wanted::Shards(committer.epoch, ids.clone());
    let tables = committer.checked_snapshot(wanted).await.tables;
    // The lease is held until the commit, so that the new objects are not swept before then.
    let lease = committer.object_ids.lease();
    // The lost batches are older than all else, so the run is ranked just after the shard's last.
    let shards =
        Vec::from_iter(shards.iter().map(|it| Shard { epoch: StreamEpoch(0), ..it.clone() }));
    let write = {
        let context = context.clone();
        let (lease, owned) = (lease.clone(), owned.clone());
        async move {
            let lost = lost_end(&context, &lease, ended_era);
            let runs = upload_and_prove(&context, &owned, &lease, StorePriority::Recovery, || {
                lost.write_runs(&shards, &tables)
            })
            .await;
            context.fatal.unwrap_or_stop(runs).await
        }
    };
    let LostEndRuns { rows: add, damaged } = context.host.spawn(ThreadPool::Compute, write).await;
    ids.retain(|id| damaged.iter().all(|(shard, _)| shard != id));
    if !ids.is_empty() {
        let commit = Commit { add, command: Some(command(ids).to_bytes()), ..Commit::default() };
        let position = committer.lock().await.commit(commit).await;
        context.map_watcher.reach(position).await;
    }
    damaged
}
