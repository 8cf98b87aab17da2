//! Which of a shard's runs a purge has to rewrite. No I/O.

use freshet_core::{LogicalTime, Timestamp};

use crate::lsm::{Manifest, Run};

/// What a shard had to be rid of when a purge came to it. Later writes and deletions do not count, so a
/// busy shard reaches its goal too.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PurgeGoal {
    /// The latest [`obsoletes`](crate::lsm::Table::obsoletes) of any table. A compaction's output has
    /// the earliest of its inputs', until one begins at the oldest run and so drops the records.
    obsoletes: Option<Timestamp>,
    /// The rank of the newest run.
    rank: Option<LogicalTime>,
}

impl PurgeGoal {
    pub fn of(manifest: &Manifest) -> Self {
        Self {
            obsoletes: manifest.tables().filter_map(|table| table.obsoletes).max(),
            rank: manifest.runs.last().map(Run::rank),
        }
    }

    /// The oldest run that has yet to be rewritten, or `None` if the goal has been reached.
    pub fn first_run_left(self, manifest: &Manifest) -> Option<usize> {
        let mut obsoletes = manifest.tables().filter_map(|table| table.obsoletes);
        if obsoletes.any(|since| Some(since) <= self.obsoletes) {
            return Some(0);
        }
        let pins_others =
            |run: &Run| run.is_shared(manifest.range) && Some(run.rank()) <= self.rank;
        manifest.runs.iter().position(pins_others)
    }
}
