//! What a purge has to do in a shard: which fork references to check, and which runs to rewrite.

use freshet_core::{LogicalTime, Timestamp};

use crate::lsm::{Manifest, Run};

/// Whether any fork reference may be the only reason why some of the shard's records are kept.
///
/// A reference becomes costly by a deletion or a trim. The table with that obsoletes records, until a
/// compaction has joined it with the reference, and the table then expires at time zero.
pub fn may_have_costly_fork_refs(manifest: &Manifest) -> bool {
    manifest.tables().any(|table| table.obsoletes.is_some() || table.expires == Some(Timestamp(0)))
}

/// Whether the shard may have [kept streams](freshet_core::stream::KeptStream). The end of one's time is its table's expiry.
pub fn may_have_kept_streams(manifest: &Manifest) -> bool {
    manifest.tables().any(|table| table.expires.is_some())
}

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
        if obsoletes.any(|since| Some(since) <= self.obsoletes)
            || manifest.runs.iter().any(Run::has_dead_packed_records)
        {
            return Some(0);
        }
        let pins_others =
            |run: &Run| run.is_shared(manifest.range) && Some(run.rank()) <= self.rank;
        manifest.runs.iter().position(pins_others)
    }
}
