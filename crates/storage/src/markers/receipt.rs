//! Receipts, by which the bucket alone shows that a progress marker is lost.
//!
//! An older marker outlives a newer one for a while: that of a shard's previous owner, or the node's own
//! if its deletion is late. If the newer one were lost then, nothing would be missing to look at. So a
//! node follows each marker with a second object, and acts only once both are stored.

use std::fmt;

use super::marker::{MarkedShard, MarkerBody, ProgressMarker};
use crate::{Put, ReadError, RetryingStore, StorePriority, keys};

/// Says that this marker was in the bucket, whole, and which shards it had. Its `Display` form is its key.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct MarkerReceipt(pub ProgressMarker);

impl fmt::Display for MarkerReceipt {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}{}", keys::RECEIPTS, &self.0.to_string()[keys::MARKERS.len()..])
    }
}

impl MarkerReceipt {
    /// A marker without shards is the root of nothing, and has no receipt.
    pub fn of(marker: ProgressMarker) -> Option<Self> {
        (marker.shards > 0).then_some(Self(marker))
    }

    fn parse(key: &str) -> Option<Self> {
        let name = key.strip_prefix(keys::RECEIPTS)?;
        ProgressMarker::parse(&format!("{}{name}", keys::MARKERS)).map(Self)
    }

    pub(crate) async fn list(bucket: &RetryingStore) -> Vec<Self> {
        let listed = bucket.list_all(keys::RECEIPTS).await;
        listed.iter().filter_map(|receipt| Self::parse(&receipt.key)).collect()
    }

    /// Saves the receipt of a marker that has been saved with these `shards`.
    pub async fn save(&self, bucket: &RetryingStore, mut shards: Vec<MarkedShard>) {
        shards.iter_mut().for_each(|shard| shard.tables.clear());
        let body = MarkerBody { shards, ..MarkerBody::default() }.framed();
        let bucket = bucket.with_priority(StorePriority::Recovery);
        bucket.put(&self.to_string(), &[body], Put::Overwrite).await;
    }

    /// The marker's shards, without their manifests. There are none if the upload was torn.
    pub(super) async fn read(&self, bucket: &RetryingStore) -> Result<Vec<MarkedShard>, ReadError> {
        Ok(MarkerBody::read(bucket, &self.to_string()).await?.unwrap_or_default().shards)
    }
}
