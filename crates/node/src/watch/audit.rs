//! The steward's [audit](freshet_storage::wal::audit) of each recovered log. It follows the failover,
//! so nobody waits for its listing, and it comes before the sweep, so no evidence is collected unseen.

use std::sync::Arc;

use freshet_core::cluster::{ClusterMap, Command, FinishedLog, suspicion};
use freshet_storage::wal::audit;
use futures::future::join_all;

use super::Watch;

const PARALLEL_AUDITS: usize = 64;

impl Watch {
    pub(super) async fn keep_auditing(self: Arc<Self>) {
        let base = &self.base;
        let is_due = |map: &ClusterMap| {
            map.steward() == Some(self.owner.epoch) && map.unaudited_logs().next().is_some()
        };
        let audit_one = |log: FinishedLog| async move {
            let damage = audit(&base.bucket, log).await;
            if let Some(damage) = &damage {
                tracing::error!(node = %log.node, damage, "stopped a sealed node's shards");
            }
            (log.node, damage)
        };
        loop {
            let map = base.follower.wait_for(is_due).await;
            let audits = join_all(map.unaudited_logs().take(PARALLEL_AUDITS).map(audit_one));
            base.enact(&Command::Audited(base.in_own_bucket(audits).await)).await;
            base.host.sleep(suspicion::beat_interval(&map)).await;
        }
    }
}
