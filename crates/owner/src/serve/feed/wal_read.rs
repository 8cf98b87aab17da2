//! Reads a feed's changes from the durable batches that are still in memory.

use freshet_core::feed::{CatchUpScan, FeedKind, FeedProgress, StreamChange, Watermark};
use freshet_core::stream::Change;
use freshet_core::stream::fork::is_made_up;
use freshet_core::{HashRange, StreamEpoch, StreamName, Timestamp};
use freshet_membership::context::NodeContext;
use freshet_peer::feed_cursor::{FeedCursor, FeedPoll, WalPoint, WalProgress};

use super::view::FeedView;
use crate::wal::DurableBatches;

/// A cursor that can go on in these batches.
struct WalCursor {
    /// Its place among the poll's cursors.
    index: usize,
    hashes: HashRange,
    epoch: StreamEpoch,
    point: WalPoint,
    since: Watermark,
    delivered: Option<Box<CatchUpScan>>,
}

impl WalCursor {
    fn has_had(&self, name: &StreamName, time: Timestamp) -> bool {
        let is_delivered = |part: &CatchUpScan| {
            part.until.covers(self.epoch, time) && name.as_str() < part.next.key.as_str()
        };
        self.since.covers(self.epoch, time) || self.delivered.as_deref().is_some_and(is_delivered)
    }
}

/// Adds to `changes` until the poll is full, and moves the cursors past them.
pub(super) fn read_wal(
    context: &NodeContext,
    view: &FeedView,
    batches: &DurableBatches,
    poll: &mut FeedPoll,
    is_wanted: impl Fn(&str) -> bool,
    changes: &mut Vec<StreamChange>,
) {
    let end = WalPoint::start_of(batches.end());
    let wal_cursor = |(index, cursor): (usize, &FeedCursor)| {
        let epoch = view.shard_of(cursor)?.epoch;
        let (point, since) = match (&cursor.progress, cursor.wal) {
            (None, _) => (end, Watermark::default()),
            (Some(FeedProgress { since, scan: None, .. }), Some(wal)) => (wal.next, *since),
            _ => return None,
        };
        (point.batch >= batches.start).then_some(WalCursor {
            index,
            hashes: cursor.hashes,
            epoch,
            point,
            since,
            delivered: cursor.delivered.clone(),
        })
    };
    let cursors = Vec::from_iter(poll.cursors.iter().enumerate().filter_map(wal_cursor));
    let start = cursors.iter().map(|cursor| cursor.point).min().unwrap_or(end);

    let mut bytes: usize = changes.iter().map(StreamChange::bytes).sum();
    let mut stop = end;
    'batches: for (batch, entries) in batches.iter().filter(|(batch, _)| *batch >= start.batch) {
        let skipped = if batch == start.batch { start.entry } else { 0 };
        for (place, entry) in entries.enumerate().skip(skipped) {
            let name = entry.name.as_str();
            if !name.starts_with(&poll.query.prefix) || !is_wanted(name) || is_made_up(entry.stream)
            {
                continue;
            }
            let Some(time) = poll.kind.time_of(&entry.change) else { continue };
            let point = WalPoint { batch, entry: place };
            let hash = context.hash(&entry.name);
            let cursor = cursors.get(cursors.partition_point(|cursor| cursor.hashes.last < hash));
            if !cursor.is_some_and(|it| {
                it.hashes.contains(hash) && it.point <= point && !it.has_had(&entry.name, time)
            }) {
                continue;
            }
            // The records of a stream that has come back are in the runs. A scan gives them after the next checkpoint.
            let needs_scan = (poll.query.with_records || poll.kind == FeedKind::WritesAndMeta)
                && matches!(entry.change, Change::Undelete { .. });
            if needs_scan || bytes >= poll.bytes.max(1) {
                stop = point;
                break 'batches;
            }
            let change = StreamChange::of_entry(entry, poll.kind, poll.query.with_records);
            bytes += change.bytes();
            changes.push(change);
        }
    }

    let floor = view.wal.floor(stop.batch);
    for WalCursor { index, epoch, since, .. } in cursors.into_iter().filter(|it| it.point <= stop) {
        let cursor = &mut poll.cursors[index];
        let since = match floor {
            Some(time) => since.advance(epoch, view.watermark(epoch, time)),
            None if cursor.progress.is_some() => since,
            None => continue,
        };
        cursor.progress = Some(FeedProgress::at(since));
        cursor.delivered.take_if(|part| part.until.time <= since.time);
        let goal = cursor.wal.map_or(end.batch, |wal| wal.goal);
        cursor.wal = Some(WalProgress { epoch, next: stop, goal });
    }
}
