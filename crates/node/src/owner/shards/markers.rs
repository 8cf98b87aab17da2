//! This node epoch's progress marker: an object in the bucket that records how far the node has
//! seen the database get. A database that is restored from an older backup fails the check against
//! it.

use std::sync::Arc;

use freshet_core::codec::Versioned;
use freshet_meta::MetadataSnapshot;
use freshet_storage::markers::{MarkerBody, ProgressMarker};
use parking_lot::Mutex;

use super::committer::Committer;
use super::owned::OwnedShards;
use crate::context::NodeContext;

pub(crate) struct Markers {
    context: Arc<NodeContext>,
    committer: Arc<Committer>,
    shards: Arc<OwnedShards>,
    latest: Mutex<Option<ProgressMarker>>,
}

impl Markers {
    pub fn new(
        context: &Arc<NodeContext>,
        committer: &Arc<Committer>,
        shards: &Arc<OwnedShards>,
    ) -> Arc<Self> {
        Arc::new(Self {
            context: context.clone(),
            committer: committer.clone(),
            shards: shards.clone(),
            latest: Mutex::default(),
        })
    }

    /// Saves a marker with the current manifests, and then deletes the one that it supersedes. The
    /// marker belongs to the bucket claim in `decided_on`, the snapshot on which the node will act.
    pub async fn save(&self, decided_on: &MetadataSnapshot) -> ProgressMarker {
        let map = self.context.map();
        let marker = ProgressMarker {
            generation: decided_on.generation(),
            node: self.committer.epoch,
            commits: self.committer.commits(),
            position: map.position,
            fingerprint: map.fingerprint(),
        };
        if *self.latest.lock() == Some(marker) {
            return marker;
        }
        let set = self.shards.current();
        let tables = set
            .shards
            .iter()
            .flat_map(|shard| shard.manifest.tables().map(|table| (shard.id(), table.to_bytes())));
        marker.save(&self.context.bucket, &MarkerBody(tables.collect())).await;

        // Concurrent saves can end in any order, so this marker may be the superseded one.
        let mut latest = self.latest.lock();
        let superseded = match *latest {
            Some(other) if other == marker => None,
            Some(other) if other.covers(&marker) => Some(marker),
            _ => latest.replace(marker).filter(|other| marker.covers(other)),
        };
        if let Some(superseded) = superseded {
            let bucket = self.context.bucket.clone();
            self.context.host.detach(async move { bucket.delete(&[superseded.to_string()]).await });
        }
        marker
    }
}
