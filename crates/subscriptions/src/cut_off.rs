//! The nodes that are alive, but cannot reach the owner of some shard.
//!
//! Only a writer is sealed for that. A standby stays in the map, though its dispatchers can do nothing,
//! and it cannot even give them up. Its heartbeats still say whom it cannot reach.

use std::collections::BTreeMap;

use freshet_core::NodeEpoch;
use freshet_node::Node;
use parking_lot::Mutex;
use tokio::time::Instant;

use freshet_request::timing::DISPATCHER_CUT_OFF_AFTER;

/// Since when each such node has been reporting an owner as unreachable.
#[derive(Default)]
pub struct CutOffNodes(Mutex<BTreeMap<NodeEpoch, Instant>>);

impl CutOffNodes {
    /// Looks at the heartbeats that `node` has last read.
    pub fn update(&self, node: &Node) {
        let map = node.map();
        let is_owner =
            |&peer: &NodeEpoch| map.is_live(peer) && map.shards_of(peer).next().is_some();
        let heartbeats = node.heartbeats();
        let reporting =
            heartbeats.iter().filter(|(_, it)| it.report.unreachable.iter().any(is_owner));
        let mut since = self.0.lock();
        let began = |epoch| since.get(&epoch).copied().unwrap_or_else(Instant::now);
        *since = reporting.map(|(&epoch, _)| (epoch, began(epoch))).collect();
    }

    /// Whether the node has reported an owner as unreachable, however briefly.
    pub fn suspects(&self, node: NodeEpoch) -> bool {
        self.0.lock().contains_key(&node)
    }

    pub fn contains(&self, node: NodeEpoch) -> bool {
        self.0.lock().get(&node).is_some_and(|since| since.elapsed() >= DISPATCHER_CUT_OFF_AFTER)
    }
}
