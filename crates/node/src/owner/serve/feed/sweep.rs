//! Catches a feed's cursors up with their shards' runs.

use std::sync::Arc;

use freshet_core::feed::{FeedProgress, StreamChange, Sweep, SweepPoint};
use freshet_core::stream::Refusal;
use freshet_storage::lsm::{ChangePage, ChangeQuery};
use futures::future::try_join_all;

use super::view::FeedView;
use crate::context::NodeContext;
use crate::owner::shards::{OwnedShards, ShardSet};
use crate::peer::feed_cursor::{FeedCursor, FeedPoll, FeedResponse, WalPoint};

/// The number of shards whose runs one poll reads.
const SHARDS_PER_POLL: usize = 4;

/// Begins a sweep for each cursor that the WAL in memory does not reach back to, or skips the sweep if
/// the runs hold nothing new. Returns the indexes of the cursors to read a page for.
pub(super) fn begin(
    view: &FeedView,
    cursors: &mut [FeedCursor],
    response: &mut FeedResponse,
) -> Vec<usize> {
    let after_runs = WalPoint::start_of(view.set.checkpointed);
    let floor = view.wal.floor(after_runs.batch);
    let mut due = Vec::new();
    for (index, cursor) in cursors.iter_mut().enumerate() {
        let Some(shard) = view.shard_of(cursor) else { continue };
        let Some(progress) = &mut cursor.progress else { continue };
        cursor.wal.take_if(|(epoch, point)| *epoch != shard.epoch || *point < after_runs);
        if cursor.wal.is_some() && progress.sweep.is_none() {
            continue;
        }
        response.has_forgotten_deletions |= progress
            .needs_deletions_since()
            .is_some_and(|it| shard.manifest.has_forgotten_since(it));
        if progress.sweep.is_none() {
            let Some(floor) = floor else { continue };
            let until = progress.since.advance(shard.epoch, view.watermark(shard.epoch, floor));
            if !shard.manifest.has_changed_since(progress.since) {
                *progress = FeedProgress::at(until);
            } else if due.len() < SHARDS_PER_POLL {
                progress.sweep = Some(Box::new(Sweep { until, next: SweepPoint::default() }));
            } else {
                continue;
            }
            cursor.wal = Some((shard.epoch, after_runs));
        }
        if progress.sweep.is_some() && due.len() < SHARDS_PER_POLL {
            due.push(index);
        }
    }
    due
}

pub(super) struct Sweeper {
    pub context: Arc<NodeContext>,
    pub shards: Arc<OwnedShards>,
}

impl Sweeper {
    /// Reads the next page for each of the cursors that are `due`, and moves them past it.
    pub async fn read_pages(
        self,
        set: Arc<ShardSet>,
        mut poll: FeedPoll,
        due: Vec<usize>,
    ) -> Result<(FeedPoll, Vec<StreamChange>), Refusal> {
        let bytes = poll.bytes / due.len();
        let pages =
            due.iter().map(|&index| self.read_page(&set, &poll, &poll.cursors[index], bytes));
        let pages = try_join_all(pages).await?;
        let mut changes = Vec::new();
        for (index, (page, progress)) in due.into_iter().zip(pages) {
            changes.extend(page);
            poll.cursors[index].progress = Some(progress);
        }
        Ok((poll, changes))
    }

    async fn read_page(
        &self,
        set: &ShardSet,
        poll: &FeedPoll,
        cursor: &FeedCursor,
        bytes: usize,
    ) -> Result<(Vec<StreamChange>, FeedProgress), Refusal> {
        let shard = set.find(cursor.hashes.start).expect("a sweep is due only in an open shard");
        let Some(progress @ FeedProgress { since, sweep: Some(sweep), .. }) = &cursor.progress
        else {
            unreachable!("the sweep has been begun")
        };
        let query = ChangeQuery {
            tenant: poll.tenant,
            seed: self.context.identity.seed,
            manifest: &shard.manifest,
            hashes: cursor.hashes,
            feed: &poll.query,
            since: *since,
            from: &sweep.next,
            // The runs have grown since the sweep began, so another sweep will follow it.
            cutoff: cursor.wal.is_none().then_some(sweep.until.time),
            bytes,
        };
        let ChangePage { changes, next } = match query.take(&self.context.run_reader).await {
            Ok(page) => page,
            Err(error) => {
                let refusal = self.shards.diagnose_read_error(shard, cursor.hashes.start, error);
                return Err(refusal.await.unwrap_or(Refusal::Unavailable));
            }
        };
        let until = sweep.until;
        let mut progress = progress.clone();
        match next {
            Some(next) => progress.sweep = Some(Box::new(Sweep { until, next })),
            None => progress = FeedProgress::at(until),
        }
        Ok((changes, progress))
    }
}
