//! Deleting what this owner's commits have let go of, and sweeping its shards' stream objects.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use freshet_core::ObjectId;
use freshet_host::Event;
use freshet_meta::{MetadataSnapshot, Wanted};
use freshet_storage::gc::{list_stream_objects, orphaned_stream_objects};
use freshet_storage::keys;
use freshet_storage::markers::ProgressMarker;
use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::owner::Owner;
use crate::owner::shards::owned::OwnedShard;
use crate::sweep_schedule::SweepSchedule;

#[derive(Default)]
pub(crate) struct GarbageCollector {
    pile: Mutex<Garbage>,
    added: Notify,
    /// This owner's objects with lower serials may have gone to other nodes, in released shards.
    shared_below: AtomicU64,
}

#[derive(Default)]
struct Garbage {
    /// Nothing can refer to these.
    keys: Vec<String>,
    /// Other shards still may.
    objects: BTreeSet<ObjectId>,
}

impl GarbageCollector {
    pub fn add_keys(&self, keys: impl IntoIterator<Item = String>) {
        self.pile.lock().keys.extend(keys);
        self.added.notify_one();
    }

    pub fn add_run_objects(&self, objects: impl IntoIterator<Item = ObjectId>) {
        self.pile.lock().objects.extend(objects);
        self.added.notify_one();
    }

    pub fn share_all(&self, below: u64) {
        self.shared_below.store(below, Relaxed);
    }
}

impl Owner {
    /// Each round costs a mark, so there is at most one for each checkpoint.
    pub(crate) async fn keep_tidy(self: Arc<Self>) {
        loop {
            self.litter.added.notified().await;
            let paced = self.context.host.sleep(self.context.config.checkpoint_every);
            self.tidy().await;
            paced.await;
        }
    }

    async fn tidy(&self) {
        let context = &self.context;
        let Garbage { mut keys, objects } = std::mem::take(&mut *self.litter.pile.lock());
        if keys.is_empty() && objects.is_empty() {
            return;
        }
        let unreferenced = loop {
            let (unreferenced, ledger) = self.mark_unreferenced(objects.clone()).await;
            if context.claims.is_still_held(&ledger).await {
                break unreferenced;
            }
        };
        keys.extend(unreferenced.into_iter().map(keys::run_object));
        context.bucket.delete(&keys).await;
    }

    /// Finds those of `objects` that no shard refers to, and saves the marks that deleting them needs.
    /// Returns them with the ledger that says so.
    async fn mark_unreferenced(
        &self,
        mut objects: BTreeSet<ObjectId>,
    ) -> (BTreeSet<ObjectId>, MetadataSnapshot) {
        let context = &self.context;
        let ledger =
            self.own_ledger(Wanted::Objects(self.epoch, objects.iter().copied().collect())).await;
        for row in &ledger.tables {
            objects.remove(&row.key.object);
        }
        let shared_below = self.litter.shared_below.load(Relaxed);
        if objects.iter().any(|object| object.node != self.epoch || object.serial < shared_below) {
            let marks = ProgressMarker::list(&context.bucket).await;
            let (epochs, map) = context.claims.trusted_snapshot(&Wanted::Epochs).await;
            context.rollback_check.check(&marks, &epochs, &map).await;
            context.rollback_check.cover_commits(&marks, &epochs).await;
        }
        context.bucket_check.check_during(self.save_mark(&ledger)).await;
        (objects, ledger)
    }

    pub(crate) async fn sweep_stream_objects(self: Arc<Self>) {
        let mut schedule = SweepSchedule::new(&self.context);
        loop {
            let passed = schedule.tick().await;
            for owned in self.holdings().shards.iter().filter(|owned| passed.includes(owned.id())) {
                self.sweep(owned).await;
            }
        }
    }

    async fn sweep(&self, owned: &OwnedShard) {
        let (context, floor) = (&self.context, self.object_ids.floor());
        let listed = list_stream_objects(&context.bucket, owned.range()).await;
        if listed.is_empty() {
            return;
        }
        self.own_ledger(Wanted::Objects(self.epoch, Vec::new())).await;
        let Some(manifest) = self.holdings().still(owned).map(|now| now.manifest.clone()) else {
            return;
        };
        let seed = context.identity.seed;
        match orphaned_stream_objects(
            &context.run_reader,
            seed,
            &manifest,
            listed,
            (self.epoch, floor),
        )
        .await
        {
            Ok(orphans) => {
                orphans.iter().for_each(|_| context.host.note(Event::OrphanCollected));
                self.litter.add_keys(orphans);
            }
            Err(error) => tracing::debug!(%error, "a sweep is left for next time"),
        }
    }
}
