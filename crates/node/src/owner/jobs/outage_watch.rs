//! Looks for [outages](crate::outage_log) of the open shards, and commits them.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use freshet_meta::Commit;
use futures::future::join;
use tokio::sync::Notify;

use crate::context::NodeContext;
use crate::owner::shards::{Committer, OwnedShards};
use crate::owner::wal::WalBuffer;
use crate::timing::owner::{OUTAGE_CHECK_INTERVAL, OUTAGE_COMMIT_PAUSE};

pub(crate) struct OutageWatch {
    pub context: Arc<NodeContext>,
    pub wal: Arc<WalBuffer>,
    pub committer: Arc<Committer>,
    pub shards: Arc<OwnedShards>,
}

impl OutageWatch {
    /// The two loops are separate, so that a wait for the database does not look like a pause of the node.
    pub async fn run(self) {
        let (unstored, is_committing) = (Notify::new(), AtomicBool::new(false));
        join(
            self.observe_forever(&unstored, &is_committing),
            self.commit_forever(&unstored, &is_committing),
        )
        .await;
    }

    async fn observe_forever(&self, unstored: &Notify, is_committing: &AtomicBool) {
        loop {
            self.context.host.sleep(OUTAGE_CHECK_INTERVAL).await;
            let now = self.context.host.now();
            if self.finds_unstored() {
                unstored.notify_one();
            } else if !is_committing.load(Relaxed) {
                *self.shards.outages_stored_until.lock() = now;
            }
        }
    }

    /// Brings each shard's log up to date, and returns whether any has something to commit.
    fn finds_unstored(&self) -> bool {
        let (wal_lag, mut has_unstored) = (self.wal.lag(), false);
        for shard in self.shards.current().open_shards() {
            let mut log = shard.outage_log.lock();
            log.observe(&self.context, wal_lag);
            has_unstored |= !log.is_stored();
        }
        has_unstored
    }

    async fn commit_forever(&self, unstored: &Notify, is_committing: &AtomicBool) {
        loop {
            unstored.notified().await;
            if self.finds_unstored() {
                is_committing.store(true, Relaxed);
                self.commit().await;
                is_committing.store(false, Relaxed);
                self.context.host.sleep(OUTAGE_COMMIT_PAUSE).await;
            }
        }
    }

    /// A closed shard is left out, since it may have been released.
    async fn commit(&self) {
        let mut guard = self.committer.lock().await;
        let (now, mut commit) = (self.context.host.now(), Commit::default());
        for shard in self.shards.current().open_shards() {
            let mut log = shard.outage_log.lock();
            log.observe(&self.context, self.wal.lag());
            log.store_with(&mut commit, shard.range());
        }
        guard.commit(commit).await;
        *self.shards.outages_stored_until.lock() = now;
    }
}
