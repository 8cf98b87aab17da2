//! Finding the shards whose runs an earlier release has left out of order.
//!
//! Such a release read [joined runs](super::joined_runs) as one, and so met their names out of order. Its compactions
//! wrote the names as they met them. A lookup in the resulting tables misses rows that are there, so the shard must be
//! [repaired](super::compaction::Compaction::repair) before anything is looked up in it.

use freshet_core::{Era, HashSeed};

use super::{Manifest, Run, RunReader, Scan};
use crate::ReadError;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RunOrder {
    Sorted,
    /// Some runs share a rank, or have names out of order.
    NeedsRepair,
    /// The rows that can be read are sorted, but some cannot be read.
    Unknown,
}

impl RunOrder {
    /// Reads the directories of those runs that can be out of order. Only a restored cluster has any.
    pub async fn of(
        run_reader: &RunReader,
        seed: HashSeed,
        manifest: &Manifest,
    ) -> Result<Self, ReadError> {
        if manifest.has_joined_runs() {
            return Ok(Self::NeedsRepair);
        }
        let is_suspect = |run: &&Run| {
            let first = &run.tables()[0];
            !first.is_in_checkpoint() && first.object.node.era() > Era(0)
        };
        let mut order = Self::Sorted;
        for run in Vec::from_iter(manifest.runs.iter().filter(is_suspect)) {
            let ascents = Scan::count_ascents(run_reader, seed, run).await?;
            if ascents.count > 1 {
                return Ok(Self::NeedsRepair);
            }
            if ascents.has_unread_rows {
                order = Self::Unknown;
            }
        }
        Ok(order)
    }

    /// The same for a shard whose tables are each known to be sorted.
    pub fn of_sorted_tables(manifest: &Manifest) -> Self {
        if manifest.has_joined_runs() { Self::NeedsRepair } else { Self::Sorted }
    }
}
