//! Write-ahead logs that have lost batches, and the shards that are stopped for it.
//!
//! A [job](Job) that finds a [`WalGap`] commits nothing, so the log stays as it is. The job is suspended
//! and retried like one that crashes nodes, until the log is whole again or an operator accepts the loss.
//!
//! A recovery can miss a long gap, since it does not wait for a slow listing. So a recovered log is
//! kept until its *audit*: a listing of the slots beyond its fences. A writer never starts a slot a
//! whole window past its durable prefix, so an object there proves that acknowledged batches were lost.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use super::{ClusterMap, FinishedLog, Job, Shard};
use crate::{BatchNo, HashRange, NodeEpoch};

/// A part of a log that cannot be read, and may have been acknowledged.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WalGap {
    /// The first batch that cannot be read.
    pub from: BatchNo,
    /// The highest durable prefix that the writer has stated. Retries are held to it, in case the
    /// objects that state it go missing too.
    pub stated_end: BatchNo,
    /// Names the object and the error.
    pub reason: String,
}

/// A recovered log that is kept because it awaits its audit, or has failed it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct AuditedLog {
    pub log: FinishedLog,
    /// Of the shards that its writer had.
    pub ranges: Vec<HashRange>,
}

/// Why a shard is stopped.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct StopReason<'a> {
    /// The writer of the damaged log.
    pub node: NodeEpoch,
    pub reason: &'a str,
    /// Whether restoring the log's objects would end the stop. It would not after a failed audit,
    /// since the streams have gone on without the lost records.
    pub is_retried: bool,
}

impl ClusterMap {
    /// The damaged log that stops the shard, if any.
    pub fn stop_reason(&self, shard: &Shard) -> Option<StopReason<'_>> {
        let gap = |job, node| {
            Some(StopReason { node, reason: &self.unaccepted_gap(job)?.reason, is_retried: true })
        };
        let failed_audit = || {
            let mut audits = self.failed_audits.iter();
            let (&node, (_, reason)) = audits
                .find(|(_, (log, _))| log.ranges.iter().any(|range| range.contains(shard.id())))?;
            Some(StopReason { node, reason, is_retried: false })
        };
        (shard.owner().and_then(|owner| gap(Job::Recovery(owner), owner)))
            .or_else(|| gap(Job::Adoption(shard.id()), shard.deferred.as_ref()?.node))
            .or_else(failed_audit)
    }

    /// Whether damage to the log of `node` stops any shard.
    pub fn has_stopped(&self, node: NodeEpoch) -> bool {
        self.shards
            .iter()
            .any(|shard| self.stop_reason(shard).is_some_and(|stop| stop.node == node))
    }

    pub fn unaudited_logs(&self) -> impl Iterator<Item = FinishedLog> {
        self.unaudited.values().map(|it| it.log)
    }

    /// The finished nodes whose logs must not be collected yet.
    pub fn kept_logs(&self) -> BTreeSet<NodeEpoch> {
        let deferred = self.shards.iter().filter_map(|shard| Some(shard.deferred.as_ref()?.node));
        self.unaudited.keys().chain(self.failed_audits.keys()).copied().chain(deferred).collect()
    }

    pub(super) fn audited(&mut self, node: NodeEpoch, damage: Option<String>) {
        if let (Some(log), Some(reason)) = (self.unaudited.remove(&node), damage) {
            self.failed_audits.insert(node, (log, reason));
        }
    }

    /// Accepts what has been reported lost from the log of `node`, and no more.
    pub(super) fn resume(&mut self, node: NodeEpoch) {
        self.failed_audits.remove(&node);
        let awaits_log = |shard: &&Shard| shard.deferred.as_ref().is_some_and(|it| it.node == node);
        let replays = self.shards.iter().filter(awaits_log).map(|it| Job::Adoption(it.id()));
        for job in Vec::from_iter(replays.chain([Job::Recovery(node)])) {
            self.accept_gap(job);
        }
    }
}
