//! Replays one shard's part of a WAL whose recovery as a whole has crashed nodes.
//!
//! Each shard's replay is a job of its own, and is retried alone after a crash, so the data that is
//! to blame takes only its own shard into quarantine. The WAL is kept until every shard has been
//! replayed.

use std::sync::Arc;

use freshet_core::BatchNo;
use freshet_core::cluster::{Command, DeferredLog, Job, Shard};
use freshet_core::codec::Versioned;
use freshet_host::ThreadPool;
use freshet_meta::Commit;
use freshet_storage::keys::WalKeys;
use freshet_storage::wal::KnownLog;

use crate::context::NodeContext;
use crate::owner::shards::Committer;
use crate::wal_replay::{ReplayScope, WalReplay};

/// Commits the shard's entries to its runs. Returns `false` if the WAL has turned out to have a
/// gap, in which case the shard is stopped and no longer this owner's.
pub(super) async fn replay_deferred(
    context: &Arc<NodeContext>,
    committer: &Committer,
    shard: &Shard,
    wal: &DeferredLog,
) -> bool {
    let map = context.map();
    let job = Job::Adoption(shard.id());
    // The lease is held until the commit, so that the new objects are not swept before then.
    let lease = committer.object_ids.lease();
    // In three buckets, the last window before the end may have batches that only one of them took.
    // Those were never acknowledged or shown, so a replay that misses them has lost nothing.
    let unacknowledged = if wal.log_buckets.len() > 1 { wal.window.into() } else { 0 };
    let buckets = context.log_stores.buckets(&wal.log_buckets);
    let replay = WalReplay {
        sealed: KnownLog {
            log: WalKeys { node: wal.node, window: wal.window },
            trim: wal.trim,
            stated: BatchNo(wal.end.0.saturating_sub(unacknowledged)),
            rings: map.rings(wal.node).with_committed(wal.trim, wal.window, wal.log_buckets.len()),
        },
        committed_trim: wal.trim,
        reused: Vec::new(),
        buckets,
        lease: lease.clone(),
        may_end_at: map.jobs().accepted_end(job),
        known_end: Some(wal.end),
        had_gap: map.jobs().unaccepted_gap(job).is_some(),
    };
    let scope = ReplayScope::Only(Shard { epoch: wal.epoch, ..shard.clone() });
    let task_context = context.clone();
    let replay = async move { replay.checkpoint(&task_context, scope).await };
    let (add, gap) = match context.host.spawn(ThreadPool::Compute, replay).await {
        Ok(replayed) => (replayed.tables, None),
        Err(gap) => {
            tracing::error!(node = %wal.node, damage = gap.reason, "stopped a sealed node's shards");
            (Vec::new(), Some(gap))
        }
    };
    let is_whole = gap.is_none();
    let command = Command::Replayed { node: committer.epoch, shard: shard.id(), gap };
    let commit = Commit { add, command: Some(command.to_bytes()), ..Commit::default() };
    let position = committer.lock().await.commit(commit).await;
    context.map_watcher.reach(position).await;
    is_whole
}
