//! Catches a feed's cursors up with their shards' runs.

use std::sync::Arc;

use freshet_core::feed::{CatchUpScan, FeedProgress, ScanPoint, StreamChange};
use freshet_core::stream::Refusal;
use freshet_host::Event;
use freshet_membership::context::NodeContext;
use freshet_peer::feed_cursor::{FeedCursor, FeedPoll, FeedResponse, WalPoint, WalProgress};
use freshet_storage::lsm::{ChangePage, ChangeQuery};
use futures::TryStreamExt;
use futures::stream::FuturesUnordered;

use super::view::FeedView;
use crate::shards::{OwnedShards, ShardSet};

/// The number of shards whose runs one poll reads.
const SHARDS_PER_POLL: usize = 4;

/// Begins a scan for each cursor that the WAL in memory does not reach back to, or skips the scan if
/// the runs hold nothing new. Returns the indexes of the cursors to read a page for.
pub(super) fn begin(
    view: &FeedView,
    cursors: &mut [FeedCursor],
    response: &mut FeedResponse,
) -> Vec<usize> {
    let after_runs = WalPoint::start_of(view.set.checkpointed);
    let floor = view.wal.floor(after_runs.batch);
    let mut due = Vec::new();
    // Scans that have begun go first, and then the cursors that are furthest behind, so that none starves.
    let mut cursors = Vec::from_iter(cursors.iter_mut().enumerate());
    cursors
        .sort_by_key(|(_, it)| it.progress.as_ref().map(|it| (it.scan.is_none(), it.since.time)));
    for (index, cursor) in cursors {
        let Some(shard) = view.shard_of(cursor) else { continue };
        let Some(progress) = &mut cursor.progress else { continue };
        cursor.wal.take_if(|wal| wal.epoch != shard.epoch);
        if progress.scan.is_none() && cursor.wal.is_some_and(|wal| wal.next >= after_runs) {
            continue;
        }
        response.has_forgotten_deletions |= progress
            .needs_deletions_since()
            .is_some_and(|it| shard.manifest.has_forgotten_since(it));
        // The scan of a position within a page may reach into this owner's WAL, but it can only vouch for the runs.
        if let Some(scan) = &mut progress.scan
            && cursor.wal.is_none()
            && scan.until.epoch >= shard.epoch
        {
            let Some(floor) = floor else { continue };
            let in_runs = progress.since.advance(shard.epoch, view.watermark(shard.epoch, floor));
            if in_runs.time < scan.until.time {
                cursor.delivered = Some(scan.clone());
                scan.until.time = in_runs.time;
                scan.stops_at_until = !shard.manifest.has_changed_since(scan.until);
                let goal = view.wal.durable();
                let wal = WalProgress { epoch: shard.epoch, next: after_runs, goal };
                cursor.wal = scan.stops_at_until.then_some(wal);
            }
        }
        if progress.scan.is_none() {
            let Some(floor) = floor else { continue };
            let until = progress.since.advance(shard.epoch, view.watermark(shard.epoch, floor));
            if !shard.manifest.has_changed_since(progress.since) {
                *progress = FeedProgress::at(until);
            } else if due.len() < SHARDS_PER_POLL {
                let stops_at_until = !shard.manifest.has_changed_since(until);
                let next = ScanPoint::default();
                progress.scan = Some(Box::new(CatchUpScan { until, stops_at_until, next }));
            } else {
                continue;
            }
            let goal = cursor.wal.map_or_else(|| view.wal.durable(), |wal| wal.goal);
            cursor.wal = Some(WalProgress { epoch: shard.epoch, next: after_runs, goal });
        }
        if progress.scan.is_some() && due.len() < SHARDS_PER_POLL {
            due.push(index);
        }
    }
    due
}

pub(super) struct RunScanner {
    pub context: Arc<NodeContext>,
    pub shards: Arc<OwnedShards>,
}

impl RunScanner {
    /// Reads the next page for the cursors that are `due`, and moves them past it. A page holds at least
    /// one append, however large. So once the pages are twice the poll's size, the rest are left for
    /// the next poll.
    pub async fn read_pages(
        self,
        set: Arc<ShardSet>,
        mut poll: FeedPoll,
        is_wanted: impl Fn(&str) -> bool + Sync,
        due: Vec<usize>,
    ) -> Result<(FeedPoll, Vec<StreamChange>), Refusal> {
        self.context.host.note(Event::FeedScanned);
        let bytes = poll.bytes / due.len();
        let read = |index: usize| {
            let page = self.read_page(&set, &poll, &is_wanted, &poll.cursors[index], bytes);
            async move { page.await.map(|page| (index, page)) }
        };
        let mut pages = FuturesUnordered::from_iter(due.into_iter().map(read));
        let mut changes = Vec::new();
        let mut moved = Vec::new();
        let mut total_bytes = 0;
        while total_bytes <= 2 * poll.bytes
            && let Some((index, (page, progress))) = pages.try_next().await?
        {
            total_bytes += page.iter().map(StreamChange::bytes).sum::<usize>();
            changes.extend(page);
            moved.push((index, progress));
        }
        drop(pages);
        for (index, progress) in moved {
            poll.cursors[index].progress = Some(progress);
        }
        Ok((poll, changes))
    }

    async fn read_page(
        &self,
        set: &ShardSet,
        poll: &FeedPoll,
        is_wanted: &(dyn Fn(&str) -> bool + Sync),
        cursor: &FeedCursor,
        bytes: usize,
    ) -> Result<(Vec<StreamChange>, FeedProgress), Refusal> {
        let shard = set.find(cursor.hashes.start).expect("a scan is due only in an open shard");
        let Some(progress @ FeedProgress { since, scan: Some(scan), .. }) = &cursor.progress else {
            unreachable!("the scan has been begun")
        };
        let query = ChangeQuery {
            tenant: poll.tenant,
            seed: self.context.identity.seed,
            manifest: &shard.manifest,
            hashes: cursor.hashes,
            feed: &poll.query,
            kind: poll.kind,
            is_wanted,
            since: *since,
            from: &scan.next,
            cutoff: scan.stops_at_until.then_some(scan.until.time),
            bytes,
        };
        let ChangePage { changes, next } = match query.take(&self.context.run_reader).await {
            Ok(page) => page,
            Err(error) => {
                let refusal = self.shards.diagnose_read_error(shard, cursor.hashes.start, error);
                return Err(refusal.await.unwrap_or(Refusal::Unavailable));
            }
        };
        let progress = match next {
            Some(next) => {
                let mut progress = progress.clone();
                progress.scan = Some(Box::new(CatchUpScan { next, ..**scan }));
                progress
            }
            None => FeedProgress::at(scan.until),
        };
        Ok((changes, progress))
    }
}
