//! Garbage collection: deletes the objects that this owner's commits have made obsolete, and sweeps
//! its shards for stream objects that nothing refers to.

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

use crate::context::NodeContext;
use crate::owner::shards::{Committer, Markers, OwnedShard, OwnedShards};
use crate::sweep_schedule::SweepSchedule;

pub(crate) struct GarbageCollector {
    context: Arc<NodeContext>,
    committer: Arc<Committer>,
    shards: Arc<OwnedShards>,
    markers: Arc<Markers>,
    garbage: Mutex<Garbage>,
    added: Notify,
    /// This epoch's objects with lower serials may have gone to other nodes, in released shards.
    shared_below: AtomicU64,
}

#[derive(Default)]
struct Garbage {
    /// The keys of objects that nothing can refer to any more.
    keys: Vec<String>,
    /// Run objects that this owner no longer uses, but that other nodes' shards still may.
    run_objects: BTreeSet<ObjectId>,
}

impl GarbageCollector {
    pub fn new(
        context: &Arc<NodeContext>,
        committer: &Arc<Committer>,
        shards: &Arc<OwnedShards>,
        markers: &Arc<Markers>,
    ) -> Arc<Self> {
        Arc::new(Self {
            context: context.clone(),
            committer: committer.clone(),
            shards: shards.clone(),
            markers: markers.clone(),
            garbage: Mutex::default(),
            added: Notify::new(),
            shared_below: AtomicU64::new(0),
        })
    }

    /// Queues the deletion of objects that nothing can refer to any more.
    pub(super) fn add_keys(&self, keys: impl IntoIterator<Item = String>) {
        self.garbage.lock().keys.extend(keys);
        self.added.notify_one();
    }

    /// Queues the deletion of run objects, unless the database shows that a shard refers to them.
    pub(super) fn add_run_objects(&self, objects: impl IntoIterator<Item = ObjectId>) {
        self.garbage.lock().run_objects.extend(objects);
        self.added.notify_one();
    }

    pub(super) fn set_shared_below(&self, serial: u64) {
        self.shared_below.store(serial, Relaxed);
    }

    /// Deletes the queued garbage. Each round costs a progress marker, so there is at most one
    /// round for each checkpoint interval.
    pub async fn run(self: Arc<Self>) {
        loop {
            self.added.notified().await;
            let interval = self.context.host.sleep(self.context.config.checkpoint_every);
            self.collect().await;
            interval.await;
        }
    }

    async fn collect(&self) {
        let Garbage { mut keys, run_objects } = std::mem::take(&mut *self.garbage.lock());
        if keys.is_empty() && run_objects.is_empty() {
            return;
        }
        let unreferenced = loop {
            let (unreferenced, snapshot) = self.prepare_deletion(run_objects.clone()).await;
            if self.context.claims.is_still_held(&snapshot).await {
                break unreferenced;
            }
        };
        keys.extend(unreferenced.into_iter().map(keys::run_object));
        self.context.bucket.delete(&keys).await;
    }

    /// Finds those of `objects` that no shard refers to, and saves the progress markers that must
    /// precede their deletion. Returns them, with the snapshot that shows them to be unreferenced.
    async fn prepare_deletion(
        &self,
        mut objects: BTreeSet<ObjectId>,
    ) -> (BTreeSet<ObjectId>, MetadataSnapshot) {
        let context = &self.context;
        let epoch = self.committer.epoch;
        let wanted = Wanted::Objects(epoch, objects.iter().copied().collect());
        let snapshot = self.committer.checked_snapshot(wanted).await;
        for row in &snapshot.tables {
            objects.remove(&row.key.object);
        }
        // Another node's commit may have dropped the last reference to a shared object, so the
        // markers must cover that node's commits too.
        let shared_below = self.shared_below.load(Relaxed);
        if objects.iter().any(|object| object.node != epoch || object.serial < shared_below) {
            let markers = ProgressMarker::list(&context.bucket).await;
            let (epochs, map) = context.claims.trusted_snapshot(&Wanted::Epochs).await;
            context.rollback_check.check(&markers, &epochs, &map).await;
            context.rollback_check.cover_commits(&markers, &epochs).await;
        }
        context.bucket_check.check_during(self.markers.save(&snapshot)).await;
        (objects, snapshot)
    }

    /// Sweeps each owned shard when the schedule comes to it.
    pub async fn run_sweeps(self: Arc<Self>) {
        let mut schedule = SweepSchedule::new(&self.context);
        loop {
            let due = schedule.tick().await;
            for shard in self.shards.current().shards.iter().filter(|it| due.includes(it.id())) {
                self.sweep(shard).await;
            }
        }
    }

    /// Queues the deletion of the shard's orphaned stream objects, such as a crash leaves behind.
    async fn sweep(&self, shard: &OwnedShard) {
        let NodeContext { host, bucket, run_reader, identity, .. } = &*self.context;
        let epoch = self.committer.epoch;
        let floor = self.committer.object_ids.floor();
        let listed = list_stream_objects(bucket, shard.range()).await;
        if listed.is_empty() {
            return;
        }
        // If the epoch is still live after the listing, no later owner has written what was listed.
        self.committer.checked_snapshot(Wanted::Objects(epoch, Vec::new())).await;
        let Some(manifest) = self.shards.current().find_same(shard).map(|it| it.manifest.clone())
        else {
            return;
        };
        let orphans =
            orphaned_stream_objects(run_reader, identity.seed, &manifest, listed, (epoch, floor));
        match orphans.await {
            Ok(orphans) => {
                orphans.iter().for_each(|_| host.note(Event::OrphanCollected));
                self.add_keys(orphans);
            }
            Err(error) => tracing::debug!(%error, "a sweep is left for next time"),
        }
    }
}
