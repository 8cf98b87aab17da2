//! The promise that no database which needs a deleted object is accepted, checked at each deletion.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use freshet_core::cluster::ClusterMap;
use freshet_core::{BatchNo, NodeEpoch, ObjectId};
use freshet_meta::{Commit, MetadataSnapshot};
use freshet_storage::keys;
use freshet_storage::markers::ProgressMarker;

/// For each object that the database has let go of, the last state of the database that needed it.
/// If that state is refused, so is every earlier one.
#[derive(Default)]
pub(super) struct StaleAudit {
    run_objects: BTreeMap<ObjectId, Arc<MetadataSnapshot>>,
    /// By the WAL and the first slot of those that were let go of together.
    slots: BTreeMap<(NodeEpoch, BatchNo), Arc<MetadataSnapshot>>,
}

impl StaleAudit {
    /// `commit` has been applied to a database whose state was `before`.
    pub fn committed(&mut self, commit: &Commit, before: MetadataSnapshot) {
        let before = Arc::new(before);
        self.run_objects.extend(commit.remove.iter().map(|key| (key.object, before.clone())));
        self.trimmed(commit.node, before);
    }

    /// The trim point of `node` may have moved on from where it was `before`, or its WAL is finished.
    pub fn trimmed(&mut self, node: NodeEpoch, before: Arc<MetadataSnapshot>) {
        if let Some(row) = before.epoch(node) {
            self.slots.insert((node, row.trim), before.clone());
        }
    }

    /// `key` is being deleted or replaced. If it belongs to a WAL, it has served `wal_slot`.
    pub fn removing(
        &self,
        key: &str,
        wal_slot: Option<(NodeEpoch, BatchNo)>,
        bucket: &BTreeMap<String, Bytes>,
    ) {
        let last_to_need = if let Some((node, slot)) = wal_slot {
            self.slots.range((node, BatchNo(0))..=(node, slot)).next_back().map(|it| it.1)
        } else {
            keys::parse_run_object(key).and_then(|object| self.run_objects.get(&object))
        };
        let Some(stale) = last_to_need else { return };
        let keys = bucket.range(keys::MARKERS.to_owned()..).map(|(key, _)| key);
        let mut markers = keys.map_while(|key| ProgressMarker::parse(key));
        let map = ClusterMap::default();
        let is_refused = markers.any(|marker| !marker.is_passed_by(stale, &map));
        assert!(is_refused, "{key} was removed, and a database that needs it passes the markers");
    }
}
