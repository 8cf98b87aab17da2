//! An owner's commits. It makes one at a time, each built on the one before and each a
//! compare-and-swap on its epoch's counter. A shard leaves an epoch only by a commit or a seal, so
//! a commit that goes through was also made by the shards' owner.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use freshet_core::{BatchNo, LogPosition};
use freshet_meta::Commit;
use tokio::sync::{Mutex, MutexGuard};

use crate::owner::Owner;

#[derive(Default)]
pub(crate) struct Committer {
    trim: Mutex<BatchNo>,
    commits: AtomicU64,
}

/// The right to commit. Keep it until the holdings show what was committed.
pub(crate) struct CommitGuard<'a> {
    owner: &'a Owner,
    pub trim: MutexGuard<'a, BatchNo>,
}

impl Owner {
    pub(crate) async fn take_turn(&self) -> CommitGuard<'_> {
        CommitGuard { owner: self, trim: self.commit_state.trim.lock().await }
    }

    pub(crate) fn commits(&self) -> u64 {
        self.commit_state.commits.load(Relaxed)
    }
}

impl CommitGuard<'_> {
    /// Commits the tables and the command of `change`, with the trim point as it now is.
    pub async fn commit(&mut self, change: Commit) -> LogPosition {
        let Self { owner, trim } = self;
        let (node, number, floor) = (owner.epoch, owner.commits() + 1, owner.object_ids.floor());
        let commit = Commit { node, number, trim: **trim, floor, ..change };
        let Some(position) = owner.context.metadata.commit(&commit).await else {
            return owner.end().await;
        };
        owner.commit_state.commits.store(number, Relaxed);
        position
    }
}
