//! Replaying one shard's part of a log whose recovery as a whole has crashed nodes.
//!
//! Each shard's replay is a job of its own, and is retried alone after a crash, so the data that is
//! to blame takes only its own shard into quarantine. The log is kept until every shard has been
//! replayed.

use std::time::Duration;

use freshet_core::cluster::{Command, DeferredLog, Job, Shard};
use freshet_core::codec::Versioned;
use freshet_host::ThreadPool;
use freshet_meta::Commit;
use freshet_storage::keys::WalKeys;
use freshet_storage::wal::SealedLog;

use crate::owner::Owner;
use crate::wal_replay::{Scope, WalReplay};

impl Owner {
    /// Commits the shard's entries to its runs. Returns `false` if the log has turned out to have a
    /// gap, in which case the shard is stopped and no longer this owner's.
    pub(crate) async fn replay_deferred(&self, shard: &Shard, log: &DeferredLog) -> bool {
        let (context, map, job) =
            (self.context.clone(), self.context.map(), Job::Adoption(shard.id()));
        let held = self.object_ids.lease();
        let replay = WalReplay {
            sealed: SealedLog {
                log: WalKeys { node: log.node, window: log.window },
                trim: log.trim,
                reported: log.end,
                // The end is known, so no listing need be waited for.
                report_age: Duration::ZERO,
            },
            lease: held.clone(),
            may_end_at: map.jobs().accepted_end(job).or(Some(log.end)),
            had_gap: map.jobs().unaccepted_gap(job).is_some(),
        };
        let scope = Scope::Only(Shard { epoch: log.epoch, ..shard.clone() });
        let replay = async move { replay.checkpoint(&context, scope).await };
        let (add, gap) = match self.context.host.spawn(ThreadPool::Compute, replay).await {
            Ok((tables, _)) => (tables, None),
            Err(gap) => {
                tracing::error!(node = %log.node, damage = gap.reason, "stopped a sealed node's shards");
                (Vec::new(), Some(gap))
            }
        };
        let is_whole = gap.is_none();
        let command = Command::Replayed { node: self.epoch, shard: shard.id(), gap };
        let commit = Commit { add, command: Some(command.to_bytes()), ..Commit::default() };
        let position = self.take_turn().await.commit(commit).await;
        self.context.map_watcher.reach(position).await;
        is_whole
    }
}
