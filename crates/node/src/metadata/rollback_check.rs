//! Detects a database that has been rolled back, so that restoring an old backup destroys nothing.
//!
//! Nodes record in the bucket how far they have seen the database get, as [`ProgressMarker`]s. A
//! database that is behind any marker has lost writes.
//!
//! The check takes a LIST, which can last half a minute, so it must not be on the path of a failover.
//! A database can lose writes only by becoming another incarnation, so it is enough to check when the
//! bucket is claimed for a new incarnation. Starts and sweeps, which can wait, check too.

use std::sync::Arc;

use freshet_core::LogPosition;
use freshet_core::cluster::{ClusterMap, Fingerprint};
use freshet_meta::{MetadataSnapshot, Wanted};
use freshet_storage::RetryingStore;
use freshet_storage::markers::{MarkerBody, ProgressMarker};
use futures::future::join_all;

use super::client::MetadataClient;
use super::map_watcher::MapWatcher;
use crate::fatal::{Fatal, FatalSignal, Mismatch};

/// The log position in a marker that is saved on another node's behalf, and covers only its commits.
const NO_POSITION: LogPosition = LogPosition(0);

pub(crate) struct RollbackCheck {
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

    /// Saves a marker for each epoch whose commits in `snapshot` the `markers` do not cover yet.
    /// Call this before deleting an object that another node's commit has made garbage, since that
    /// node may not have saved its own marker yet.
    pub async fn cover_commits(&self, markers: &[ProgressMarker], snapshot: &MetadataSnapshot) {
        let generation = snapshot.generation();
        let needed = snapshot.epochs.iter().map(|row| ProgressMarker {
            generation,
            node: row.node,
            commits: row.commits,
            position: NO_POSITION,
            fingerprint: Fingerprint::default(),
        });
        let missing = needed.filter(|needed| !markers.iter().any(|marker| marker.covers(needed)));
        let body = &MarkerBody::default();
        join_all(missing.map(|marker| async move { marker.save(&self.bucket, body).await })).await;

        // Every start lists all markers, so superseded ones are deleted now and not left to a sweep.
        let superseded = markers.iter().filter(|marker| {
            let has_fewer_commits =
                snapshot.epoch(marker.node).is_some_and(|row| marker.commits < row.commits);
            marker.position == NO_POSITION && (has_fewer_commits || marker.generation < generation)
        });
        self.bucket.delete(&superseded.map(ProgressMarker::to_string).collect::<Vec<_>>()).await;
    }
}
