//! Looks for [outages](freshet_membership::outage_log) of the open shards, and commits them.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use freshet_admission::Tenant;
use freshet_membership::context::NodeContext;
use freshet_membership::timing::owner::{OUTAGE_CHECK_INTERVAL, OUTAGE_COMMIT_PAUSE};
use freshet_meta::Commit;
use freshet_storage::ReadError;
use futures::future::{join_all, join3};
use tokio::sync::Notify;

use crate::shards::{Committer, OwnedShard, OwnedShards};
use crate::wal::WalBuffer;

pub(crate) struct OutageWatch {
    pub context: Arc<NodeContext>,
    pub wal: Arc<WalBuffer>,
    pub committer: Arc<Committer>,
    pub shards: Arc<OwnedShards>,
}

impl OutageWatch {
    /// The loops are separate, so that a wait for the database does not look like a pause of the node.
    pub async fn run(self) {
        let (unstored, is_committing) = (Notify::new(), AtomicBool::new(false));
        let failed_load = Notify::new();
        join3(
            self.observe_forever(&unstored, &is_committing, &failed_load),
            self.commit_forever(&unstored, &is_committing),
            self.repeat_failed_loads_forever(&failed_load),
        )
        .await;
    }

    async fn observe_forever(
        &self,
        unstored: &Notify,
        is_committing: &AtomicBool,
        failed_load: &Notify,
    ) {
        loop {
            self.context.host.sleep(OUTAGE_CHECK_INTERVAL).await;
            if self
                .shards
                .current()
                .open_shards()
                .any(|it| it.outage_log.lock().failed_load.is_some())
            {
                failed_load.notify_one();
            }
            let now = self.context.host.now();
            if self.finds_unstored() {
                unstored.notify_one();
            } else if !is_committing.load(Relaxed) {
                *self.shards.outages_stored_until.lock() = now;
            }
        }
    }

    /// Finds out when the store is back. A client's next try would not show that, since it may pause for long.
    async fn repeat_failed_loads_forever(&self, failed_load: &Notify) {
        loop {
            failed_load.notified().await;
            let shards = self.shards.current();
            join_all(shards.open_shards().map(|shard| self.repeat_failed_load(shard))).await;
        }
    }

    async fn repeat_failed_load(&self, shard: &OwnedShard) {
        let Some(name) = shard.outage_log.lock().failed_load.clone() else { return };
        let NodeContext { run_reader, identity, .. } = &*self.context;
        let load = run_reader.head_rows(
            Tenant::DEFAULT,
            &shard.manifest,
            &name,
            identity.seed.hash(&name),
        );
        if !matches!(Box::pin(load).await, Err(ReadError::Unavailable(_))) {
            shard.outage_log.lock().failed_load.take_if(|latest| *latest == name);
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
