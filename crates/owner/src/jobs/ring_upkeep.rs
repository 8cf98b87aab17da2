//! What the WAL's rings need from time to time: to be made known, and to be cleared of old records.

use std::sync::Arc;

use freshet_core::BatchNo;
use freshet_core::cluster::{ClusterMap, PurgeStage};
use freshet_membership::context::NodeContext;
use freshet_membership::timing::owner::{LONGEST_RING_RENEWAL_INTERVAL, PURGE_RING_RENEWAL_PAUSE};
use futures::future::join4;

use super::gc::GarbageCollector;
use crate::shards::{Committer, OwnedShards};
use crate::wal::WalRings;

pub(crate) struct RingUpkeep {
    pub context: Arc<NodeContext>,
    pub rings: Arc<WalRings>,
    pub committer: Arc<Committer>,
    pub shards: Arc<OwnedShards>,
    pub gc: Arc<GarbageCollector>,
}

impl RingUpkeep {
    pub async fn run(self) {
        join4(
            self.announce_keys(),
            self.announce_deletions(),
            self.renew_periodically(),
            self.renew_for_purges(),
        )
        .await;
    }

    /// Tells the database and a marker that the first keys exist, unless the first adoption could say so
    /// already. The WAL's first slot waits for the database, or else for a progress report.
    async fn announce_keys(&self) {
        let mut sets = self.shards.subscribe();
        while sets.borrow_and_update().shards.is_empty() {
            sets.changed().await;
        }
        self.rings.until_ready().await;
        let is_news = self.committer.lock().await.name_rings(|| self.rings.current()).await;
        self.rings.note_witnessed();
        if is_news {
            self.gc.save_marker().await;
        }
    }

    /// Tells the database of each ring that has been deleted, so that a sweep clears it from a log bucket
    /// that was down at the time.
    async fn announce_deletions(&self) {
        let mut oldest = BatchNo(0);
        loop {
            oldest = self.rings.until_deleted_before(oldest + 1).await;
            self.committer.lock().await.name_rings(|| self.rings.current()).await;
        }
    }

    /// Deleted records must leave the WAL within `reclaim_within`, as they leave the runs.
    async fn renew_periodically(&self) {
        let period = (self.context.config.reclaim_within / 4).min(LONGEST_RING_RENEWAL_INTERVAL);
        loop {
            self.rings.until_holding_records().await;
            self.context.host.sleep(period).await;
            self.rings.renew().await;
        }
    }

    /// A purge ends once every key has gone that held an object at its first sweep. That sweep may come
    /// after a renewal, so renewals are repeated, ever more seldom, for as long as the purge waits.
    async fn renew_for_purges(&self) {
        let NodeContext { host, map_watcher, .. } = &*self.context;
        let sweeping = |map: &ClusterMap| {
            let purge = map.purges().running.as_ref()?;
            (purge.stage == PurgeStage::Sweep).then_some(purge.request.id)
        };
        loop {
            let purge = sweeping(&*map_watcher.wait_for(|map| sweeping(map).is_some()).await);
            let began = host.now();
            while sweeping(&self.context.map()) == purge {
                if self.rings.is_used() {
                    self.rings.renew().await;
                }
                let pause = PURGE_RING_RENEWAL_PAUSE.max((host.now() - began) / 2);
                host.timeout(pause, map_watcher.wait_for(|map| sweeping(map) != purge)).await;
            }
        }
    }
}
