//! What a cluster's database tells of its bucket, for a backup, a rebuild and `verify`.
//!
//! A bucket that has lost all of a node's last writes looks whole. Only a witness outside it can show the loss.
//! Everything here is a lower bound, which holds however old the database's state is.

use std::collections::BTreeMap;

use freshet_core::cluster::Rings;
use freshet_core::{BatchNo, HashRange, NodeEpoch, StreamEpoch};

use super::marker::ProgressMarker;
use super::roots::Roots;
use crate::RetryingStore;

/// The default is a database that has told nothing.
#[derive(Clone, Debug, Default)]
pub struct DatabaseWitness {
    /// The WALs that have had a durable batch.
    pub wals: BTreeMap<NodeEpoch, WitnessedWal>,
    /// Each shard that has runs, with the stream epoch of the newest.
    pub written: Vec<(HashRange, StreamEpoch)>,
}

#[derive(Clone, Debug)]
pub struct WitnessedWal {
    pub durable: BatchNo,
    pub rings: Rings,
    /// The shards that the cluster map gives to the writer. It may not have adopted them all.
    pub shards: Vec<(HashRange, StreamEpoch)>,
}

impl DatabaseWitness {
    /// The ranges whose roots in the `bucket` are an earlier owner's, although a later one may have written to them.
    pub async fn stale_roots(&self, bucket: &RetryingStore) -> Vec<HashRange> {
        if self.wals.is_empty() && self.written.is_empty() {
            return Vec::new();
        }
        // A WAL's first batch follows a marker, and that follows the commit which names the first ring.
        let markers = ProgressMarker::list(bucket).await;
        let is_marked =
            |node| markers.iter().any(|it| it.node == node && it.commits + it.shards > 0);
        let unmarked = self.wals.iter().filter(|&(&node, _)| !is_marked(node));
        let adopted = unmarked.flat_map(|(_, wal)| &wal.shards).chain(&self.written);
        let mut stale = Vec::from_iter(adopted.copied());
        // A finished node's markers are swept once later ones are the roots. So those are read afterwards.
        let roots = Roots::read(bucket).await;
        stale.retain(|&(range, epoch)| !roots.have_reached(range, epoch));
        stale.sort_by_key(|(range, _)| range.start);
        stale.dedup_by_key(|(range, _)| *range);
        stale.into_iter().map(|(range, _)| range).collect()
    }
}
