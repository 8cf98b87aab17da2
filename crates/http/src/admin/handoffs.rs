//! The latest changes of owner, worked out from the cluster maps that this node has seen.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use freshet_core::cluster::ClusterMap;
use freshet_core::{NodeEpoch, Timestamp};
use freshet_node::Node;
use parking_lot::Mutex;
use serde::Serialize;

use crate::timing::HANDOFF_SCAN_INTERVAL;

/// The number of handoffs that are remembered.
const KEPT: usize = 100;

/// The latest handoffs, newest first. It is cheap to clone.
#[derive(Clone, Default)]
pub struct HandoffHistory(Arc<Mutex<VecDeque<HandoffEvent>>>);

/// A number of shards that changed owner in the same way at the same time.
#[derive(Clone, Serialize)]
pub struct HandoffEvent {
    at: Timestamp,
    #[serde(flatten)]
    change: OwnerChange,
    shards: usize,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
struct OwnerChange {
    from: Option<NodeEpoch>,
    to: NodeEpoch,
    cause: HandoffCause,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "lowercase")]
enum HandoffCause {
    /// The shards had no owner.
    Placement,
    Move,
    Drain,
    Failover,
}

impl HandoffHistory {
    /// Records handoffs for as long as the process runs.
    pub async fn watch(self, node: Node) {
        let mut before = node.map();
        loop {
            let after = node.map_after(before.position).await;
            for (change, shards) in between(&before, &after) {
                let mut latest = self.0.lock();
                latest.truncate(KEPT - 1);
                latest.push_front(HandoffEvent { at: node.host().wall(), change, shards });
            }
            before = after;
            tokio::time::sleep(HANDOFF_SCAN_INTERVAL).await;
        }
    }

    pub fn latest(&self) -> VecDeque<HandoffEvent> {
        self.0.lock().clone()
    }
}

/// Counts the shards that have changed owner between two maps. A split is not counted, since it
/// keeps the stream epoch.
fn between(before: &ClusterMap, after: &ClusterMap) -> BTreeMap<OwnerChange, usize> {
    let mut changes = BTreeMap::new();
    for shard in after.shards() {
        let earlier = before.shard_of(shard.id());
        let Some(to) = shard.owner().filter(|_| shard.epoch != earlier.epoch) else { continue };
        let from = earlier.owner();
        // A node is sealed as soon as it has drained, perhaps between the same two maps, so a drain
        // is tested for before a failover.
        let cause = match from.and_then(|from| Some((from, before.members.get(&from)?))) {
            None => HandoffCause::Placement,
            Some((_, member)) if member.weight == 0 && !member.sealed => HandoffCause::Drain,
            Some((from, _)) if !after.is_live(from) => HandoffCause::Failover,
            Some(_) => HandoffCause::Move,
        };
        *changes.entry(OwnerChange { from, to, cause }).or_default() += 1;
    }
    changes
}
