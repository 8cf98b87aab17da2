//! The latest changes of owner, worked out from the cluster maps that this node has seen.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use freshet_core::cluster::ClusterMap;
use freshet_core::{NodeEpoch, Timestamp};
use freshet_node::Node;
use parking_lot::Mutex;
use serde::Serialize;

use crate::timing::HANDOFF_SCAN_INTERVAL;

const KEPT: usize = 100;

/// Newest first. Cheap to clone.
#[derive(Clone, Default)]
pub struct HandoffHistory(Arc<Mutex<VecDeque<HandoffEvent>>>);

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

/// How many shards went each way. A split is no handoff: it leaves the stream epoch as it was.
fn between(before: &ClusterMap, after: &ClusterMap) -> BTreeMap<OwnerChange, usize> {
    let mut changes = BTreeMap::new();
    for shard in after.shards() {
        let earlier = before.shard_of(shard.id());
        let Some(to) = shard.owner().filter(|_| shard.epoch != earlier.epoch) else { continue };
        let from = earlier.owner();
        // A node that has drained is sealed right after, perhaps within the same look.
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
