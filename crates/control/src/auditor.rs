//! The coordinator's [audit] of each recovered WAL.
//!
//! An audit looks into every key of the WAL, for objects beyond the end that the recovery found. It runs
//! after the failover, so that no client waits for it, and before the sweep, which would delete them.

use std::collections::BTreeMap;
use std::sync::Arc;

use freshet_core::NodeEpoch;
use freshet_core::cluster::failure_detector::heartbeat_interval;
use freshet_core::cluster::{ClusterMap, Command, FailedAudit, FinishedLog};
use freshet_host::ThreadPool;
use freshet_membership::context::NodeContext;
use freshet_membership::timing::control::GAP_REPORT_CHECK_INTERVAL;
use freshet_storage::wal::{GapReport, audit};
use futures::FutureExt;
use futures::future::join;

const PARALLEL_AUDITS: usize = 64;

pub(super) struct WalAuditor {
    pub context: Arc<NodeContext>,
    pub own: NodeEpoch,
}

impl WalAuditor {
    pub async fn run_forever(self) -> ! {
        join(self.audit_forever(), self.keep_gap_reports_forever()).await.0
    }

    /// Saves the gap report of each failed audit that lacks one. The store may have refused or lost
    /// it, and earlier releases saved none.
    async fn keep_gap_reports_forever(&self) -> ! {
        let context = &self.context;
        let is_due = |map: &ClusterMap| {
            map.coordinator() == Some(self.own) && map.failed_audits().next().is_some()
        };
        loop {
            let map = context.map_watcher.wait_for(is_due).await;
            for FailedAudit { log, ranges, reason } in map.failed_audits() {
                let is_missing = GapReport::read(&context.bucket, log.node).await.is_none();
                // The loss may have been accepted, and its report swept, during a slow read.
                if is_missing && context.map().kept_logs().contains(&log.node) {
                    let report = GapReport {
                        stated_end: log.end,
                        gone_on: ranges.to_vec(),
                        reason: reason.to_owned(),
                    };
                    report.save(&context.bucket, log.node).await;
                }
            }
            context.host.sleep(GAP_REPORT_CHECK_INTERVAL).await;
        }
    }

    /// An audit waits for as long as any key of its WAL fails. So each runs by itself, and those that have ended
    /// share a commit.
    async fn audit_forever(&self) -> ! {
        let NodeContext { host, map_watcher, metadata, .. } = &*self.context;
        let due = |map: &ClusterMap| {
            let wals = map.unaudited_logs().filter(|_| map.coordinator() == Some(self.own));
            Vec::from_iter(wals.take(PARALLEL_AUDITS).cloned())
        };
        let mut running = BTreeMap::new();
        loop {
            let map = map_watcher.wait_for(|map| !running.is_empty() || !due(map).is_empty()).await;
            let keep_or_begin = |wal: FinishedLog| {
                let node = wal.node;
                let begin =
                    || host.spawn(ThreadPool::Compute, audit_one(self.context.clone(), wal));
                (node, running.remove(&node).unwrap_or_else(|| begin().shared()))
            };
            running = due(&map).into_iter().map(keep_or_begin).collect();
            host.sleep(heartbeat_interval(&map)).await;
            let ended =
                running.iter().filter_map(|(&node, it)| Some((node, it.clone().now_or_never()?)));
            let results = Vec::from_iter(ended);
            if !results.is_empty() {
                metadata.propose_and_wait(&Command::Audited(results)).await;
            }
        }
    }
}

/// Returns a description of the loss, if the audit finds one.
async fn audit_one(context: Arc<NodeContext>, wal: FinishedLog) -> Option<String> {
    let buckets = context.log_stores.buckets(&wal.log_buckets);
    let survey = audit(&buckets, &wal, context.map().rings(wal.node));
    let damage = context.bucket_check.check_during(survey).await?;
    tracing::error!(node = %wal.node, damage, "stopped a sealed node's shards");
    let gone_on = context.map().unaudited_ranges(wal.node).to_vec();
    let report = GapReport { stated_end: wal.end, gone_on, reason: damage.clone() };
    report.save(&context.bucket, wal.node).await;
    Some(damage)
}
