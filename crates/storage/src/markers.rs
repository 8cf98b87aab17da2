//! Marks: the bucket's own record of how far the database has been.
//!
//! A database that was lost, or restored from an old backup, would call live objects garbage and
//! give shards to the wrong nodes. So a node leaves a mark before it uses a new epoch, its own or a
//! shard's, and before it deletes anything; and whoever starts, sweeps, or [claims](crate::claim) the
//! bucket checks all marks. All that the check needs is in the keys, so it takes one listing.

use std::cmp::Ordering;
use std::fmt;

use bytes::Bytes;
use freshet_core::cluster::{ClusterMap, Fingerprint};
use freshet_core::codec::Versioned;
use freshet_core::{Generation, LogPosition, NameHash, NodeEpoch};
use freshet_meta::MetadataSnapshot;
use serde::{Deserialize, Serialize};

use crate::{Put, RetryingStore, StorePriority, keys};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ProgressMarker {
    /// Of the claim under which it was made.
    pub generation: Generation,
    pub node: NodeEpoch,
    pub commits: u64,
    pub position: LogPosition,
    /// Of the command log up to `position`, which a restored database can reach again by itself.
    pub fingerprint: Fingerprint,
}

/// A mark's body: its node's tables by shard, for whoever has to rebuild a lost database.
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
        let (node, commits, position) = (NodeEpoch(number()?), number()?, LogPosition(number()?));
        let fingerprint = Fingerprint(u32::from_str_radix(parts.next()?, 16).ok()?);
        Some(Self { generation, node, commits, position, fingerprint })
    }

    /// Take the listing before the ledger that it is checked against.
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

    /// Whether the store refuses to replace this mark, which has been saved, when asked not to.
    pub async fn is_safe_from_overwriting(&self, bucket: &RetryingStore) -> bool {
        !bucket.put(&self.to_string(), &[MarkerBody::default().to_bytes()], Put::IfAbsent).await
    }

    /// Whether any database that passes this mark also passes `other`, which is of the same node.
    pub fn covers(&self, other: &Self) -> bool {
        let is_as_far = self.commits >= other.commits && self.position >= other.position;
        let is_later = self.generation > other.generation;
        self.node == other.node && (is_later || self.generation == other.generation && is_as_far)
    }

    /// Whether the database has lost none of what this mark records. `map` is as far on as `ledger`.
    pub fn is_passed_by(&self, snapshot: &MetadataSnapshot, map: &ClusterMap) -> bool {
        match self.generation.cmp(&snapshot.generation()) {
            // The database passed this mark when it made its claim, or else nobody acted on it.
            Ordering::Less => true,
            Ordering::Equal => {
                self.position <= snapshot.end
                    && snapshot.epoch(self.node).is_none_or(|row| self.commits <= row.commits)
                    && !map.has_diverged_from(self.position, self.fingerprint)
            }
            // Another incarnation has used the bucket since.
            Ordering::Greater => false,
        }
    }
}
