//! Looks for [outages](crate::outage_log) of the open shards, and commits them.

use std::sync::Arc;

use freshet_meta::Commit;
use futures::future::join;
use tokio::sync::Notify;

use crate::context::NodeContext;
use crate::owner::shards::{Committer, OwnedShards};
use crate::timing::owner::{OUTAGE_CHECK_INTERVAL, OUTAGE_COMMIT_PAUSE};

pub(crate) struct OutageWatch {
    pub context: Arc<NodeContext>,
    pub committer: Arc<Committer>,
    pub shards: Arc<OwnedShards>,
}

impl OutageWatch {
    /// The two loops are separate, so that a wait for the database does not look like a pause of the node.
    pub async fn run(self) {
        let unstored = Notify::new();
        join(self.observe_forever(&unstored), self.commit_forever(&unstored)).await;
    }

    async fn observe_forever(&self, unstored: &Notify) {
        loop {
            self.context.host.sleep(OUTAGE_CHECK_INTERVAL).await;
            for shard in self.shards.current().open_shards() {
                let mut log = shard.outage_log.lock();
                log.observe(&self.context);
                if !log.is_stored() {
                    unstored.notify_one();
                }
            }
        }
    }

    async fn commit_forever(&self, unstored: &Notify) {
        loop {
            unstored.notified().await;
            if !self.shards.current().open_shards().all(|it| it.outage_log.lock().is_stored()) {
                self.commit().await;
                self.context.host.sleep(OUTAGE_COMMIT_PAUSE).await;
            }
        }
    }

    /// A closed shard is left out, since it may have been released.
    async fn commit(&self) {
        let mut guard = self.committer.lock().await;
        let mut commit = Commit::default();
        for shard in self.shards.current().open_shards() {
            shard.outage_log.lock().store_with(&mut commit, shard.range());
        }
        guard.commit(commit).await;
    }
}
