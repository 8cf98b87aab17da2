//! Replaying one shard's part of a log whose recovery as a whole has crashed nodes.
//!
//! Each shard's replay is a job of its own, and is retried alone after a crash, so the data that is
//! to blame takes only its own shard into quarantine. The log is kept until every shard has been
//! replayed.

use std::time::Duration;

use freshet_core::cluster::{Command, DeferredLog, Shard};
use freshet_core::codec::Versioned;
use freshet_host::Lane;
use freshet_meta::Commit;
use freshet_storage::keys::Log;
use freshet_storage::wal::SealedLog;

use super::Owner;
use crate::watch::{Scope, checkpoint_log};

/// The age that a deferred log is taken to have. An old log is searched more patiently for objects
/// beyond a hole, and a replay must find any damage that the fencing did.
const ASSUMED_AGE: Duration = Duration::from_secs(3600);

impl Owner {
    /// Commits the shard's entries to its runs. Returns whether the shard may now be served, which
    /// it may not if the log has turned out to be damaged.
    pub(super) async fn replay_deferred(&self, shard: &Shard, log: &DeferredLog) -> bool {
        let held = self.mint.lease();
        let (base, lease) = (self.base.clone(), held.clone());
        let sealed = SealedLog {
            log: Log { node: log.node, window: log.window },
            trim: log.trim,
            reported: log.end,
            report_age: ASSUMED_AGE,
        };
        let scope = Scope::Only(Shard { epoch: log.epoch, ..shard.clone() });
        let replay = async move { checkpoint_log(&base, sealed, lease, scope).await };
        let (add, end) = self.base.host.spawn(Lane::Bulk, replay).await;
        let damage = end.err();
        let is_whole = damage.is_none();
        if let Some(damage) = &damage {
            tracing::error!(node = %log.node, damage, "stopped a sealed node's shards");
        }
        let command = Command::Replayed { node: self.epoch, shard: shard.id(), damage };
        let commit = Commit { add, command: Some(command.to_bytes()), ..Commit::default() };
        let position = self.take_turn().await.commit(commit).await;
        self.base.follower.reach(position).await;
        is_whole
    }
}
