//! Progress markers: small objects that record how far the metadata database has advanced.
//!
//! A database that was lost, or restored from an old backup, would treat live objects as garbage
//! and give shards to the wrong nodes. So a node writes a marker before it uses a new node epoch or
//! shard epoch, and before it deletes anything. A node checks the database against all markers
//! before it starts, sweeps or [claims](crate::claim) the bucket. All that the check needs is in
//! the markers' keys, so it takes one listing.

use std::cmp::Ordering;
use std::fmt;

use bytes::Bytes;
use freshet_core::cluster::{ClusterMap, Fingerprint};
use freshet_core::codec::Versioned;
use freshet_core::{Generation, LogPosition, NameHash, NodeEpoch};
use freshet_meta::MetadataSnapshot;
use serde::{Deserialize, Serialize};

use crate::{Put, RetryingStore, StorePriority, keys};

/// How far one node has seen the database advance. Its `Display` form is its key.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ProgressMarker {
    /// The generation of the bucket claim under which the marker was written.
    pub generation: Generation,
    pub node: NodeEpoch,
    /// How many commits the node had made.
    pub commits: u64,
    /// How far the node had read the command log.
    pub position: LogPosition,
    /// The fingerprint of the command log up to `position`. A restored database can reach the same
    /// position again with other commands, and then only this differs.
    pub fingerprint: Fingerprint,
}

/// A marker's contents: the node's tables by shard, for an operator who has to rebuild a lost
/// database.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct MarkerBody(pub Vec<(NameHash, Bytes)>);

impl Versioned for MarkerBody {
    const VERSION: u8 = 1;
}

impl fmt::Display for ProgressMarker {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { generation, node, commits, position, fingerprint } = *self;
        write!(f, "{}{:012}-{node}-{commits:012}", keys::MARKERS, generation.0)?;
        write!(f, "-{:012}-{:08x}", position.0, fingerprint.0)
    }
}

impl ProgressMarker {
    pub fn parse(key: &str) -> Option<Self> {
        let mut parts = key.strip_prefix(keys::MARKERS)?.split('-');
        let mut number = || parts.next()?.parse().ok();
        let generation = Generation(number()?);
        let node = NodeEpoch(number()?);
        let commits = number()?;
        let position = LogPosition(number()?);
        let fingerprint = Fingerprint(u32::from_str_radix(parts.next()?, 16).ok()?);
        Some(Self { generation, node, commits, position, fingerprint })
    }

    /// Lists all markers. Call this before taking the snapshot that they are checked against, or a
    /// marker written in between would make a sound database look stale.
    pub async fn list(bucket: &RetryingStore) -> Vec<Self> {
        let listed = bucket.with_priority(StorePriority::Recovery).list_all(keys::MARKERS).await;
        listed.iter().filter_map(|marker| Self::parse(&marker.key)).collect()
    }

    pub async fn save(&self, bucket: &RetryingStore, manifests: &MarkerBody) {
        bucket
            .with_priority(StorePriority::Recovery)
            .put(&self.to_string(), &[manifests.to_bytes()], Put::Overwrite)
            .await;
    }

    /// Tests that the store honours `If-None-Match`, on which fencing depends, by writing this
    /// marker again. The marker must have been saved already.
    pub async fn is_safe_from_overwriting(&self, bucket: &RetryingStore) -> bool {
        !bucket.put(&self.to_string(), &[MarkerBody::default().to_bytes()], Put::IfAbsent).await
    }

    /// Whether this marker makes `other` redundant: both are from one node, and any database that
    /// passes this one passes `other` too.
    pub fn covers(&self, other: &Self) -> bool {
        let is_as_far = self.commits >= other.commits && self.position >= other.position;
        let is_later = self.generation > other.generation;
        self.node == other.node && (is_later || self.generation == other.generation && is_as_far)
    }

    /// Whether the database has all the progress that this marker records. `map` must be at least
    /// as recent as `snapshot`.
    pub fn is_passed_by(&self, snapshot: &MetadataSnapshot, map: &ClusterMap) -> bool {
        match self.generation.cmp(&snapshot.generation()) {
            // The database passed this marker when it made its claim, or else nobody acted on it.
            Ordering::Less => true,
            Ordering::Equal => {
                self.position <= snapshot.end
                    && snapshot.epoch(self.node).is_none_or(|row| self.commits <= row.commits)
                    && !map.has_diverged_from(self.position, self.fingerprint)
            }
            // Another incarnation of the database has claimed the bucket since.
            Ordering::Greater => false,
        }
    }
}
