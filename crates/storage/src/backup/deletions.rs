//! Deleting streams from the shards of a backup or of a restore, where no owner logs the deletions.

use std::collections::BTreeSet;

use freshet_core::stream::{Change, Entry};
use freshet_core::{
    BatchNo, HashSeed, LogPosition, LogicalTime, StreamEpoch, StreamId, StreamName, Timestamp,
};

use crate::markers::MarkedShard;
use crate::wal::BatchRange;

/// The made-up WAL has one batch.
const END: BatchNo = BatchNo(1);

pub(super) struct UnloggedDeletion {
    pub name: StreamName,
    pub id: StreamId,
    pub at: Timestamp,
    /// The cluster later drops the references to the forks that are gone, as it does after a crash.
    pub stays_for_its_forks: bool,
}

/// Moves the `shards`, which cover all hashes, into a stream epoch that follows all of their runs. Returns the WAL
/// that an owner in that epoch would have written for the `deletions`.
///
/// A feed's position claims the epochs up to the newest that *any* shard had. So the new epoch also follows the other
/// shards', and the `position` that the command log had reached, or a group would take the deletions for delivered.
/// It stays in the shard's era, on which the offsets of its streams depend.
///
/// No real owner has that epoch, since the rebuild that ends a restore skips far more epochs.
pub(super) fn log_in_new_epoch(
    shards: &mut [MarkedShard],
    seed: HashSeed,
    position: LogPosition,
    deletions: impl IntoIterator<Item = UnloggedDeletion>,
) -> BatchRange {
    let last_epoch = |shard: &MarkedShard| {
        shard.manifest().next_rank(LogicalTime { epoch: shard.epoch, batch: BatchNo(0) }).epoch
    };
    let used = BTreeSet::from_iter(shards.iter().map(last_epoch).chain([StreamEpoch(position.0)]));
    for shard in &mut *shards {
        let own = last_epoch(shard);
        shard.epoch = *used.iter().rfind(|it| it.era() == own.era()).unwrap_or(&own) + 1;
    }
    let entry = |UnloggedDeletion { name, id, at, stays_for_its_forks }| {
        let cleared = end_of_new_epoch(shards, seed, &name);
        let change = match stays_for_its_forks {
            true => Change::SoftDelete { cleared, at },
            false => Change::Delete { cleared, at },
        };
        Entry::new(name, id, change)
    };
    BatchRange { batches: vec![deletions.into_iter().map(entry).collect()], end: END }
}

/// The time just after that WAL, in the shard of this stream.
pub(super) fn end_of_new_epoch(
    shards: &[MarkedShard],
    seed: HashSeed,
    name: &StreamName,
) -> LogicalTime {
    let hash = seed.hash(name);
    let epoch = shards[shards.partition_point(|shard| shard.range.last < hash)].epoch;
    LogicalTime { epoch, batch: END }
}
