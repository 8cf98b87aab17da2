//! The audit of recovered write-ahead logs (WALs), which catches a loss that recovery missed.
//!
//! A recovery can mistake a long gap for the WAL's end, if the store hides the objects beyond it. A
//! recovered WAL is therefore kept until its *audit*: a listing of the slots beyond its fences. A
//! writer never starts a slot a whole window past its durable prefix, so an object there proves that
//! acknowledged batches were lost. The writer's shards then stop until an operator accepts the loss.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::member::FinishedLog;
use crate::{HashRange, NameHash, NodeEpoch};

/// The recovered WALs that await their audit or have failed it, by their writers.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct WalAudits {
    pending: BTreeMap<NodeEpoch, AuditedLog>,
    /// Each WAL with a description of the damage that its audit found.
    failed: BTreeMap<NodeEpoch, (AuditedLog, String)>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct AuditedLog {
    log: FinishedLog,
    /// The ranges of the shards that the WAL's writer owned.
    ranges: Vec<HashRange>,
}

/// An audit that has found a loss, which no operator has accepted yet.
pub struct FailedAudit<'a> {
    pub log: &'a FinishedLog,
    /// The ranges of the shards that it has stopped.
    pub ranges: &'a [HashRange],
    pub reason: &'a str,
}

impl WalAudits {
    pub fn schedule(&mut self, log: FinishedLog, ranges: Vec<HashRange>) {
        self.pending.insert(log.node, AuditedLog { log, ranges });
    }

    pub fn record_result(&mut self, writer: NodeEpoch, damage: Option<String>) {
        if let (Some(log), Some(reason)) = (self.pending.remove(&writer), damage) {
            self.failed.insert(writer, (log, reason));
        }
    }

    /// Forgets a failed audit, and returns the ranges that it had stopped.
    pub fn accept_loss(&mut self, writer: NodeEpoch) -> Vec<HashRange> {
        self.failed.remove(&writer).map(|(audited, _)| audited.ranges).unwrap_or_default()
    }

    pub fn pending(&self) -> impl Iterator<Item = &FinishedLog> {
        self.pending.values().map(|audited| &audited.log)
    }

    /// The ranges of the shards that the writer of a pending WAL owned.
    pub fn pending_ranges(&self, writer: NodeEpoch) -> &[HashRange] {
        self.pending.get(&writer).map_or(&[], |audited| &audited.ranges)
    }

    pub fn failed(&self) -> impl Iterator<Item = FailedAudit<'_>> {
        self.failed.values().map(|(AuditedLog { log, ranges }, reason)| FailedAudit {
            log,
            ranges,
            reason,
        })
    }

    /// The writers of all these WALs.
    pub fn writers(&self) -> impl Iterator<Item = NodeEpoch> {
        self.pending.keys().chain(self.failed.keys()).copied()
    }

    /// The writer and the damage of the first failed audit that concerns this hash.
    pub fn failure_covering(&self, hash: NameHash) -> Option<(NodeEpoch, &str)> {
        self.failed.iter().find_map(|(&writer, (audited, reason))| {
            audited.ranges.iter().any(|range| range.contains(hash)).then_some((writer, &**reason))
        })
    }
}
