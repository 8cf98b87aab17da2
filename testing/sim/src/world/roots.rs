//! The promise that the bucket alone is enough for a rebuild, checked at each change to the bucket.
//!
//! It finds the roots in its own, plainer way, so that it does not share a mistake with the server.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use bytes::Bytes;
use freshet_core::codec::Versioned;
use freshet_core::{BatchNo, NameHash, NodeEpoch, ObjectId};
use freshet_storage::frame;
use freshet_storage::keys;
use freshet_storage::markers::{MarkedShard, MarkerBody, ProgressMarker};

#[derive(Default)]
pub(super) struct RootAudit {
    /// The markers that are in the bucket and are not torn, by key, so each node's latest is last.
    markers: BTreeMap<String, (NodeEpoch, MarkerBody)>,
    /// The roots, by the first hash of their ranges. `None` is a range without a root.
    roots: BTreeMap<NameHash, Option<RootState>>,
    /// The run objects of the roots' manifests.
    objects: BTreeSet<ObjectId>,
    /// The batches of earlier owners that follow those manifests.
    deferred: Vec<(NodeEpoch, Range<BatchNo>)>,
}

#[derive(Clone, Copy, Debug)]
struct RootState {
    node: NodeEpoch,
    /// The generation and the stream epoch of the adoption.
    adoption: (u64, u64),
    trim: BatchNo,
}

impl RootAudit {
    /// `key` has just been written, or deleted.
    pub fn changed(&mut self, key: &str, bucket: &BTreeMap<String, Bytes>) {
        let Some(marker) = ProgressMarker::parse(key) else { return };
        match bucket.get(key).and_then(frame::read) {
            Some(body) => {
                let body = MarkerBody::from_bytes(&body).expect("a marker's body");
                self.markers.insert(key.to_owned(), (marker.node, body))
            }
            None => self.markers.remove(key),
        };
        let before = std::mem::take(&mut self.roots);
        self.find_roots();
        for &hash in before.keys().chain(self.roots.keys()) {
            let (old, new) = (root_at(&before, hash), root_at(&self.roots, hash));
            let progress = |root: Option<RootState>| root.map(|it| (it.adoption, it.trim));
            assert!(progress(new) >= progress(old), "{key} took {hash} from {old:?} to {new:?}");
        }
        for &object in &self.objects {
            let is_there = bucket.contains_key(&keys::run_object(object));
            assert!(is_there, "with {key}, a root refers to {object}, which is gone");
        }
    }

    /// `key` is being deleted or replaced. If it belongs to a WAL, it has served `wal_slot`.
    pub fn removing(&self, key: &str, wal_slot: Option<(NodeEpoch, BatchNo)>) {
        if let Some(object) = keys::parse_run_object(key) {
            assert!(!self.objects.contains(&object), "{key} was removed, and a root refers to it");
        } else if let Some((node, slot)) = wal_slot {
            let mut roots = self.roots.values().flatten();
            let needed = roots.find(|root| root.node == node && root.trim <= slot);
            assert!(needed.is_none(), "{key} was removed, and {needed:?} needs it");
            let is_deferred = self.deferred.iter().any(|it| it.0 == node && it.1.contains(&slot));
            assert!(!is_deferred, "{key} was removed, and a root has yet to replay it");
        }
    }

    /// `node` has committed a checkpoint of the shard that begins at `hash`, so it must be its root.
    pub fn checkpointed(&self, node: NodeEpoch, hash: NameHash) {
        let root = root_at(&self.roots, hash);
        assert!(root.is_some_and(|it| it.node == node), "{node} serves {hash}, not {root:?}");
    }

    fn find_roots(&mut self) {
        let latest = BTreeMap::from_iter(self.markers.values().map(|(node, body)| (*node, body)));
        let marked = latest.iter().flat_map(|(&node, body)| {
            body.shards.iter().map(move |shard| {
                let adoption = (shard.adopted_under.0, shard.epoch.0);
                (RootState { node, adoption, trim: body.trim }, shard)
            })
        });
        let mut marked: Vec<(RootState, &MarkedShard)> = marked.collect();
        marked.sort_by_key(|(state, _)| state.adoption);

        // The ranges are cut at every boundary, and painted over from the first adoption to the last.
        let mut painted = BTreeMap::new();
        for (_, shard) in &marked {
            painted.insert(shard.range.start, None);
            painted.insert(NameHash(shard.range.last.0.wrapping_add(1)), None);
        }
        for &(state, shard) in &marked {
            let pieces = painted.range_mut(shard.range.start..=shard.range.last);
            pieces.for_each(|(_, piece)| *piece = Some((state, shard)));
        }
        let tables = painted.values().flatten().flat_map(|(_, shard)| &shard.tables);
        self.objects = tables.map(|table| table.object).collect();
        let logs = painted.values().flatten().flat_map(|(state, shard)| {
            let deferred = latest[&state.node].deferred.iter();
            deferred
                .filter(|it| it.range == shard.range && it.epoch == shard.epoch)
                .flat_map(|it| &it.logs)
        });
        self.deferred = logs.map(|log| (log.wal.node, log.trim..log.wal.end)).collect();
        self.roots = painted.iter().map(|(&hash, it)| (hash, it.map(|(state, _)| state))).collect();
    }
}

fn root_at(roots: &BTreeMap<NameHash, Option<RootState>>, hash: NameHash) -> Option<RootState> {
    *roots.range(..=hash).next_back()?.1
}
