//! How far the owners' WALs are known to have got, where this node has no link that tells it.

use std::collections::BTreeMap;

use freshet_core::cluster::Heartbeats;
use freshet_core::{BatchNo, NodeEpoch};
use parking_lot::Mutex;

/// A durable prefix of each node that has a heartbeat. It is `None` until those have been read.
#[derive(Default)]
pub struct OwnerProgress(Mutex<Option<BTreeMap<NodeEpoch, BatchNo>>>);

impl OwnerProgress {
    pub fn note_heartbeats(&self, heartbeats: &Heartbeats) {
        let mut known = self.0.lock();
        let before = |node| known.as_ref().and_then(|it| it.get(node).copied()).unwrap_or_default();
        let prefixes =
            heartbeats.iter().map(|(node, it)| (*node, it.report.durable.max(before(node))));
        *known = Some(prefixes.collect());
    }

    /// Notes the last prefix that a link to `owner` has brought.
    pub fn note_closed_link(&self, owner: NodeEpoch, prefix: BatchNo) {
        if let Some(known) = &mut *self.0.lock() {
            let own = known.entry(owner).or_default();
            *own = prefix.max(*own);
        }
    }

    pub fn of(&self, owner: NodeEpoch) -> BatchNo {
        self.0.lock().as_ref().and_then(|it| it.get(&owner).copied()).unwrap_or_default()
    }

    pub fn of_all(&self) -> Option<BTreeMap<NodeEpoch, BatchNo>> {
        self.0.lock().clone()
    }
}
