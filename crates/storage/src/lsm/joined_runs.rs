//! Taking apart the runs to which earlier releases have given one rank.
//!
//! A backup of those releases deleted forks in a run with the last rank of an epoch. Each run that ended an era or skipped
//! numbers was then given that rank too, until the shard was next written to. `journal/bugs/bug-295-joined-runs.md` has more.

use freshet_core::{BatchNo, LogicalTime, Timestamp};

use super::Table;

/// No WAL gets this far, so the ranks from here on are free for the runs that have been taken apart.
const FIRST_SPARE_BATCH: BatchNo = BatchNo(u64::MAX - u32::MAX as u64);

/// The rank that a table of this `rank` had before its run was taken apart.
pub(super) fn joined_rank(rank: LogicalTime) -> LogicalTime {
    let batch = if rank.batch < FIRST_SPARE_BATCH { rank.batch } else { BatchNo(u64::MAX) };
    LogicalTime { batch, ..rank }
}

/// Divides the `tables` of one [joined rank](joined_rank) into runs, oldest first. The newest keeps that rank, and the
/// others get the ranks just before it. The tables of each run stay in their order.
pub(super) fn take_apart(tables: &[Table]) -> Vec<Vec<Table>> {
    if tables[0].rank.batch < FIRST_SPARE_BATCH {
        return vec![tables.to_vec()];
    }
    let mut runs = Vec::<Vec<Table>>::new();
    for table in tables {
        match runs.iter_mut().find(|run| run[0].was_written_with(table)) {
            Some(run) => run.push(table.clone()),
            None => runs.push(vec![table.clone()]),
        }
    }
    // The backup's run, or a compaction of it, is the oldest, and no other has a change. Eras order the others
    // where they can, since the times are from different machines.
    runs.sort_by_key(|run| {
        let has_no_change = run.iter().all(|table| table.changes.latest == Timestamp(0));
        (has_no_change, run[0].object.node.era(), run[0].written)
    });
    for (run, batch) in runs.iter_mut().rev().zip((0..=u64::MAX).rev()) {
        run.iter_mut().for_each(|table| table.rank.batch = BatchNo(batch));
    }
    runs
}
