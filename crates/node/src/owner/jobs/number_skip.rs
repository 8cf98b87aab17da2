//! Skips the numbers of a loss that only the audit of a WAL has found.
//!
//! The recovery was committed by then, so it could not skip them itself. The owner hands the shards to
//! itself, and skips before it opens them again, while no head is in memory and no entry in its WAL.

use std::sync::Arc;

use freshet_core::cluster::{Command, Shard};
use freshet_core::codec::Versioned;
use freshet_core::{BatchNo, StreamEpoch};
use freshet_host::ThreadPool;
use freshet_meta::{Commit, Wanted};
use freshet_storage::lsm::LostWalEnd;

use crate::context::NodeContext;
use crate::owner::shards::Committer;

/// Commits a run in which every open stream of the shard skips numbers. The shard must not be open.
pub(super) async fn skip_numbers(context: &Arc<NodeContext>, committer: &Committer, shard: &Shard) {
    let wanted = Wanted::Shards(committer.epoch, vec![shard.id()]);
    let tables = committer.checked_snapshot(wanted).await.tables;
    // The lease is held until the commit, so that the new objects are not swept before then.
    let lease = committer.object_ids.lease();
    // The lost batches are older than all else, so the run is ranked just after the shard's last.
    let shards = [Shard { epoch: StreamEpoch(0), ..shard.clone() }];
    let write = {
        let context = context.clone();
        let lease = lease.clone();
        async move {
            let lost = LostWalEnd {
                run_reader: &context.run_reader,
                lease: &lease,
                seed: context.identity.seed,
                sizes: context.config.sizes(),
                from: BatchNo(0),
            };
            let runs = context
                .bucket_check
                .check_uploading(&lease, || lost.write_runs(&shards, &tables))
                .await;
            context.fatal.unwrap_or_stop(runs).await
        }
    };
    let add = context.host.spawn(ThreadPool::Compute, write).await;
    let command = Some(Command::NumbersSkipped(vec![shard.range]).to_bytes());
    let position =
        committer.lock().await.commit(Commit { add, command, ..Commit::default() }).await;
    context.map_watcher.reach(position).await;
}
