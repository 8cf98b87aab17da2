//! Detects a database that has been rolled back, so that restoring an old backup destroys nothing.
//!
//! Nodes record in the bucket how far they have seen the database get, as [`ProgressMarker`]s. A
//! database that is behind any marker has lost writes.
//!
//! The check takes a LIST, which can last half a minute, so it must not be on the path of a failover.
//! A database can lose writes only by becoming another incarnation, so it is enough to check when the
//! bucket is claimed for a new incarnation. Starts and sweeps, which can wait, check too.

use std::sync::Arc;

use freshet_core::cluster::ClusterMap;
use freshet_meta::{MetadataSnapshot, Wanted};
use freshet_storage::RetryingStore;
use freshet_storage::markers::ProgressMarker;

use super::client::MetadataClient;
use super::map_watcher::MapWatcher;
use crate::fatal::{Fatal, FatalSignal, Mismatch};

pub struct RollbackCheck {
    pub bucket: RetryingStore,
    pub metadata: Arc<MetadataClient>,
    pub map_watcher: Arc<MapWatcher>,
    pub fatal: FatalSignal,
}

impl RollbackCheck {
    /// Stops the node if `snapshot` is behind any of the `markers`, which must have been listed
    /// before it was read. `map` must have [reached](MapWatcher::reach_snapshot) the snapshot.
    pub async fn check(
        &self,
        markers: &[ProgressMarker],
        snapshot: &MetadataSnapshot,
        map: &ClusterMap,
    ) {
        let Some(marker) = markers.iter().find(|marker| !marker.is_passed_by(snapshot, map)) else {
            return;
        };
        if snapshot.pairing.has_bucket() {
            self.fatal.stop_node(Fatal::behind(marker)).await
        } else {
            self.fatal.stop_node(Mismatch::OtherCluster).await
        }
    }

    /// Lists the markers, and stops the node if the database is behind any of them.
    pub async fn list_and_check(&self) {
        let markers = ProgressMarker::list(&self.bucket).await;
        let snapshot = self.metadata.snapshot(&Wanted::Epochs).await;
        let map = self.map_watcher.reach_snapshot(&snapshot).await;
        self.check(&markers, &snapshot, &map).await;
    }
}
