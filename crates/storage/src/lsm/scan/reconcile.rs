//! Making one stream of the rows that a name has in runs that are [out of order](crate::lsm::RunOrder).
//!
//! Adding them up by the age of their runs is not enough. One run may have several rows of the name, in either order.
//! And clients have gone on while some of the rows were hidden from them:
//!
//! | Hidden was | So that a client has | What counts |
//! |---|---|---|
//! | The whole stream | Created another of the name | The later stream |
//! | Its last records | Appended others with their numbers | The later records |
//! | The tombstone of a fork that the backup had left out | Appended to the fork, or forked it | The fork, without the records that it inherits |

use freshet_core::stream::{Origin, StreamHead};
use freshet_core::{BatchNo, LogicalTime, NameHash, Offset, StreamId, Timestamp};

use super::source::RecordSource;
use crate::{ReadError, RetryingStore};

/// A head row of the name, with all of its extents.
pub(super) struct NameRow {
    pub cursor: usize,
    pub rank: LogicalTime,
    pub head: StreamHead,
    pub sources: Vec<RecordSource>,
}

impl NameRow {
    fn is_creation(&self) -> bool {
        matches!(self.head.origin, Origin::Created { .. })
    }

    fn is_tombstone(&self) -> bool {
        matches!(self.head.origin, Origin::Deleted { .. })
    }

    /// The time of a tombstone that a backup has written. A client's always counts.
    fn deletion_by_backup(&self) -> Option<LogicalTime> {
        self.head.cleared().filter(|cleared| cleared.batch == BatchNo(u64::MAX))
    }

    /// A row that only ends an era or skips numbers has none, and may have outlived its stream.
    fn has_change(&self) -> bool {
        self.head.is_fresh_start() || self.head.changed > Timestamp(0)
    }
}

/// Leaves only the rows of the name's latest stream, oldest first, and returns that stream's head.
/// What is given up is added to `losses`.
pub(super) fn reconcile_heads(
    rows: &mut Vec<NameRow>,
    losses: &mut Vec<String>,
) -> Option<StreamHead> {
    let changes = rows.iter().filter(|row| row.has_change());
    let id = changes.max_by_key(|it| (it.rank, it.head.id.node.era(), it.head.changed))?.head.id;
    let is_deleted = |id| rows.iter().any(|row| row.head.id == id && row.head.is_deleted());
    let is_replaced =
        |it: &NameRow| it.is_creation() && it.head.id != id && !is_deleted(it.head.id);
    if !is_deleted(id) && rows.iter().any(is_replaced) {
        losses.push(
            "was begun anew, so unless it was deleted, it has lost its earlier records".into(),
        );
    }
    rows.retain(|row| row.head.id == id);
    rows.sort_by_key(|row| (row.rank, !row.has_change(), row.head.changed));

    let mut head = add_up(id, rows);
    let tombstones = rows.iter().filter(|row| row.is_tombstone());
    let Some(tombstone) = tombstones.min_by_key(|row| row.deletion_by_backup().is_some()) else {
        return Some(head);
    };
    if !is_used_though_left_out(&head, tombstone, rows) {
        return Some(tombstone.head.clone());
    }
    // Its source may have given their numbers to other records.
    head.first = head.first.max(head.fork_point());
    losses.push("is a fork that its backup had left out, and keeps only its own records".into());
    Some(head)
}

/// The sum of one stream's `rows`, but for its tombstone.
fn add_up(id: StreamId, rows: &[NameRow]) -> StreamHead {
    let creation = rows.iter().find(|row| row.is_creation()).map(|row| row.head.origin.clone());
    let mut sum = StreamHead { id, origin: creation.unwrap_or_default(), ..StreamHead::default() };
    let mut originals = Vec::<Offset>::new();
    for row in rows.iter().filter(|row| !row.is_tombstone()) {
        // The row that ends an era may have been written while the one for the era before was hidden.
        let own = row.head.ancestry().map_or(&[][..], |ancestry| &ancestry.originals);
        originals.retain(|older| own.iter().all(|end| end.tag != older.tag));
        originals.splice(..0, own.iter().copied());
        let origin = if row.is_creation() { Origin::Earlier } else { row.head.origin.clone() };
        sum.absorb(StreamHead { origin, ..row.head.clone() });
    }
    if !originals.is_empty() {
        sum.absorb(sum.with_originals(originals));
    }
    sum
}

/// Whether the `tombstone` is a backup's, and clients of the restored cluster may have added to its fork.
fn is_used_though_left_out(fork: &StreamHead, tombstone: &NameRow, rows: &[NameRow]) -> bool {
    let Some(cleared) = tombstone.deletion_by_backup() else { return false };
    let has_later_records = |row: &NameRow| {
        row.rank >= tombstone.rank && row.sources.iter().any(|source| !source.extent.is_lost())
    };
    let has_later_forks = fork.fork_refs().any(|(id, _)| id.node.era() > cleared.epoch.era());
    fork.is_fresh_start() && (has_later_forks || rows.iter().any(has_later_records))
}

/// The extents of one stream's `rows`, in the order of their records, and with no number twice.
pub(super) async fn reconcile_extents(
    rows: Vec<NameRow>,
    bucket: &RetryingStore,
    stream: (NameHash, StreamId),
    losses: &mut Vec<String>,
) -> Result<Vec<RecordSource>, ReadError> {
    let (lost, stored): (Vec<_>, Vec<_>) =
        rows.into_iter().flat_map(|row| row.sources).partition(|source| source.extent.is_lost());
    let mut sorted = Vec::new();
    for source in stored {
        match place_among(&sorted, &source) {
            Ok(at) => sorted.insert(at, source),
            Err(overlapped) => {
                let start = source.extent.records.start;
                losses.push(format!(
                    "has used numbers twice from {start} on, and keeps the later records"
                ));
                let earlier = sorted.split_off(overlapped).swap_remove(0);
                if earlier.extent.records.start < start {
                    sorted.push(earlier.ending_at(start, bucket, stream).await?);
                }
                sorted.push(source);
            }
        }
    }
    for source in lost {
        if let Ok(at) = place_among(&sorted, &source) {
            sorted.insert(at, source);
        }
    }
    Ok(sorted)
}

/// Where the `new` extent belongs, or else the first one that it overlaps.
fn place_among(sorted: &[RecordSource], new: &RecordSource) -> Result<usize, usize> {
    let records = &new.extent.records;
    let at = sorted.partition_point(|it| it.extent.records.end <= records.start);
    let is_free = sorted.get(at).is_none_or(|next| records.end <= next.extent.records.start);
    if is_free { Ok(at) } else { Err(at) }
}

#[cfg(test)]
mod tests {
    use std::ops::Range;
    use std::sync::Arc;

    use bytes::Bytes;
    use freshet_core::{Bodies, NodeEpoch, Seq, Span};
    use freshet_host::{Host, RealMachine};
    use futures::TryStreamExt;

    use super::super::source::{Block, load};
    use super::*;
    use crate::ObjectStoreBackend;
    use crate::lsm::{RecordBlocks, decode_spans};

    /// A row with `records` that were appended at `time`. It has the creation if they begin at 0.
    fn row(rank: u64, serial: u64, records: Range<u64>, time: u64) -> NameRow {
        let (timestamp, mut blocks) = (Timestamp(time), RecordBlocks::new(usize::MAX));
        for first in records.clone().map(Seq) {
            blocks.add_span(&Span { first, timestamp, bodies: Bodies::one(b"x").unwrap() });
        }
        let source = blocks.take_block(|stored, extent| RecordSource {
            block: Some(Block::new(Ok(Bytes::copy_from_slice(stored)), extent.block)),
            extent,
        });
        let (settings, cleared) = Default::default();
        let head = StreamHead {
            id: StreamId { node: NodeEpoch(1), serial },
            origin: if records.start == 0 {
                Origin::Created { settings, cleared }
            } else {
                Origin::Earlier
            },
            next: Seq(records.end),
            changed: timestamp,
            ..StreamHead::default()
        };
        let rank = LogicalTime { batch: BatchNo(rank), ..LogicalTime::default() };
        NameRow { cursor: 0, rank, head, sources: vec![source] }
    }

    fn tombstone(rank: u64, cleared: u64) -> NameRow {
        let mut row = row(rank, 1, 0..1, 20);
        let cleared = LogicalTime { batch: BatchNo(cleared), ..LogicalTime::default() };
        (row.head.origin, row.sources) = (Origin::Deleted { cleared }, Vec::new());
        row
    }

    /// The time of each record that is kept, and the number of losses.
    async fn reconciled(mut rows: Vec<NameRow>) -> (Vec<u64>, usize) {
        let host = Host::new(RealMachine::on_current_runtime());
        let bucket = RetryingStore::new(Arc::new(ObjectStoreBackend::in_memory()), host);
        let (mut times, mut losses) = (Vec::new(), Vec::new());
        let head = reconcile_heads(&mut rows, &mut losses).unwrap();
        if !head.is_deleted() {
            let sources = reconcile_extents(rows, &bucket, (NameHash(1), head.id), &mut losses);
            let mut loads = load(&bucket, NameHash(1), head.id, sources.await.unwrap());
            while let Some((extent, block)) = loads.try_next().await.unwrap() {
                times
                    .extend(decode_spans(&extent, &block).unwrap().iter().map(|it| it.timestamp.0));
            }
        }
        (times, losses.len())
    }

    #[tokio::test]
    async fn the_rows_of_one_run_are_put_into_the_order_of_their_records() {
        let rows = vec![row(1, 1, 2..3, 30), row(1, 1, 0..2, 10)];
        assert_eq!(reconciled(rows).await, (vec![10, 10, 30], 0));
    }

    #[tokio::test]
    async fn numbers_and_names_that_were_used_twice_keep_their_later_use_and_are_reported() {
        let rows = vec![row(1, 1, 0..4, 10), row(2, 1, 2..3, 30)];
        assert_eq!(reconciled(rows).await, (vec![10, 10, 30], 1));
        let rows = vec![row(1, 2, 0..1, 30), row(1, 1, 0..4, 10)];
        assert_eq!(reconciled(rows).await, (vec![30], 1));
    }

    #[tokio::test]
    async fn only_a_backups_tombstone_gives_way_and_only_to_later_records() {
        let left_out = || vec![row(1, 1, 0..1, 10), tombstone(2, u64::MAX)];
        assert_eq!(reconciled(left_out()).await, (Vec::new(), 0));
        let used = left_out().into_iter().chain([row(3, 1, 1..2, 30)]).collect();
        assert_eq!(reconciled(used).await, (vec![10, 30], 1));
        let deleted =
            left_out().into_iter().chain([row(3, 1, 1..2, 30), tombstone(4, 7)]).collect();
        assert_eq!(reconciled(deleted).await, (Vec::new(), 0));
        assert_eq!(reconciled(vec![tombstone(1, 7), row(1, 1, 0..1, 10)]).await, (Vec::new(), 0));
    }
}
