//! What the run objects that no root names tell of later markers.
//!
//! Most are garbage, or are about to be committed. But if a marker is lost together with all receipts, and
//! the WAL has been trimmed, they are all that is left of the later changes.

use std::collections::BTreeMap;

use freshet_core::{BatchNo, HashRange, NodeEpoch, StreamEpoch};
use futures::{StreamExt, stream};

use super::database_witness::DatabaseWitness;
use super::roots::Roots;
use crate::lsm::RunLabel;
use crate::{ListedObject, RetryingStore, Unreadable, keys};

const RUNS_PER_PAGE: usize = 10_000;
const PARALLEL_READS: usize = 64;
/// Enough for the label of a checkpoint with 2,000 shards.
const LABEL_BYTES: u64 = 64 << 10;

#[derive(Default)]
pub struct UnnamedRuns {
    wal_ends: BTreeMap<NodeEpoch, BatchNo>,
    adopted: Vec<(HashRange, StreamEpoch)>,
}

impl UnnamedRuns {
    /// Reads the labels of the run objects that the `known` roots do not name. Also returns one that the store refuses
    /// to give, if there is any. That may be the only sign of a loss.
    pub async fn read(bucket: &RetryingStore, known: &Roots) -> (Self, Option<Unreadable>) {
        let read = async |ListedObject { key, bytes, .. }| {
            let object = keys::parse_run_object(&key).filter(|&it| bytes > 0 && !known.name(it))?;
            let last = bytes.saturating_sub(LABEL_BYTES)..bytes;
            match bucket.try_get_range(&key, last.end - last.start, Some(last)).await {
                Ok(last) => Some(Ok((object.node, RunLabel::read(&last?)?))),
                Err(unreadable) => Some(Err(unreadable)),
            }
        };
        let mut unreadable = None;
        let mut this = Self::default();
        let mut pages = bucket.all_pages(keys::RUNS);
        while !pages.has_ended() {
            let reads = Vec::from_iter(pages.next(RUNS_PER_PAGE).await.into_iter().map(read));
            let mut labels = stream::iter(reads).buffer_unordered(PARALLEL_READS);
            while let Some(found) = labels.next().await {
                match found {
                    Some(Ok((node, label))) => {
                        this.wal_ends.insert(node, this.wal_end(node).max(label.wal_end));
                        this.adopted.extend(label.shards);
                    }
                    Some(Err(object)) => unreadable = Some(object),
                    None => {}
                }
            }
        }
        (this, unreadable)
    }

    /// Raises the [WALs' ends](Self::wal_end) to what the database knows.
    pub fn and_witness(mut self, witness: &DatabaseWitness) -> Self {
        for (&node, wal) in &witness.wals {
            self.wal_ends.insert(node, self.wal_end(node).max(wal.durable));
        }
        self
    }

    /// A batch that the WAL of `node` has reached.
    pub fn wal_end(&self, node: NodeEpoch) -> BatchNo {
        self.wal_ends.get(&node).copied().unwrap_or_default()
    }

    /// Finds a range whose root is older than a run. The `roots` must have been read after the runs.
    pub(super) fn find_stale_root(&self, roots: &Roots) -> Option<HashRange> {
        let stale = self.adopted.iter().find(|&&(range, epoch)| !roots.have_reached(range, epoch));
        stale.map(|&(range, _)| range)
    }
}
