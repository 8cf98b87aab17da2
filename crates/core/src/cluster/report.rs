//! What each node says of itself in its heartbeat.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::codec::Versioned;
use crate::timing::{STORE_STALL_TIMEOUT, WAL_STUCK_TIMEOUT};
use crate::{BatchNo, NameHash, NodeEpoch};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeReport {
    /// The node has tried its neighbours, so `unreachable` means something.
    pub settled: bool,
    /// Peers that have not answered for a while.
    pub unreachable: Vec<NodeEpoch>,
    /// Those that are well on their way to that.
    pub doubted: Vec<NodeEpoch>,
    /// For how long the store has answered none of the node's requests, its probes included.
    pub stalled: Duration,
    /// For how long its oldest batch has been waiting to become durable.
    pub log_lag: Duration,
    /// It is working off a backlog, or was a moment ago, so moves for balance should spare it.
    pub behind: bool,
    /// Its durable prefix, which tells a sealer about where the log ends.
    pub durable: BatchNo,
    pub loads: Vec<ShardLoad>,
    /// Shards that are planned to come to the node, and for which it has filled its caches.
    pub ready_for: Vec<NameHash>,
    /// For the operator alone: no decision rests on it.
    pub failing: Vec<FailingRequest>,
}

impl NodeReport {
    /// Whether the node is on its way to being suspected for its trouble with the store.
    pub fn may_be_stalled(&self) -> bool {
        self.stalled > STORE_STALL_TIMEOUT / 3
            || self.log_lag > WAL_STUCK_TIMEOUT - STORE_STALL_TIMEOUT * 2
    }
}

impl Versioned for NodeReport {
    const VERSION: u8 = 5;
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardLoad {
    pub shard: NameHash,
    /// Requests a second, averaged over some seconds. Large ones count as several.
    pub ops_per_s: u32,
    /// What a merge of all of its runs would read.
    pub run_bytes: u64,
}

/// A request to the store that a node keeps making in vain.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FailingRequest {
    pub key: String,
    /// The latest.
    pub error: String,
    pub lasted: Duration,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Heartbeat {
    /// By the database's clock.
    pub age: Duration,
    pub report: NodeReport,
}

/// Every node's latest heartbeat.
pub type Heartbeats = BTreeMap<NodeEpoch, Heartbeat>;
