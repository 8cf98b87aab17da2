//! The steward's [audit](freshet_storage::wal::audit) of each recovered log. It follows the failover,
//! so nobody waits for its listing, and it comes before the sweep, so no evidence is collected unseen.

use std::sync::Arc;

use freshet_core::cluster::{ClusterMap, Command, FinishedLog, failure_detector};
use freshet_storage::wal::audit;
use futures::future::join_all;

use super::Controller;

const PARALLEL_AUDITS: usize = 64;

impl Controller {
    pub(super) async fn keep_auditing(self: Arc<Self>) {
        let context = &self.context;
        let is_due = |map: &ClusterMap| {
            map.coordinator() == Some(self.owner.epoch) && map.unaudited_logs().next().is_some()
        };
        let audit_one = |log: FinishedLog| async move {
            let damage = audit(&context.bucket, log).await;
            if let Some(damage) = &damage {
                tracing::error!(node = %log.node, damage, "stopped a sealed node's shards");
            }
            (log.node, damage)
        };
        loop {
            let map = context.map_watcher.wait_for(is_due).await;
            let audits = join_all(map.unaudited_logs().take(PARALLEL_AUDITS).map(audit_one));
            context
                .metadata
                .propose_and_wait(&Command::Audited(
                    context.bucket_check.check_during(audits).await,
                ))
                .await;
            context.host.sleep(failure_detector::heartbeat_interval(&map)).await;
        }
    }
}
