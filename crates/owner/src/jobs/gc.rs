//! Garbage collection: deletes the objects that this owner's commits have made obsolete, and sweeps
//! its shards for stream objects and packs that nothing refers to.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use freshet_core::cluster::{ClusterMap, Shard};
use freshet_core::codec::Versioned;
use freshet_core::{BatchNo, HashRange, LogPosition, NodeEpoch, ObjectId, StreamEpoch};
use freshet_host::Event;
use freshet_membership::context::NodeContext;
use freshet_membership::sweep_schedule::SweepSchedule;
use freshet_membership::timing::control::DEFAULT_CHECKPOINT_INTERVAL;
use freshet_membership::timing::owner::{
    HANDOVER_CHECK_DELAY, LAPSE_CHECK_INTERVAL, LONGEST_HANDOVER_CHECK_DELAY,
};
use freshet_meta::{MetadataSnapshot, TableRow, Wanted};
use freshet_storage::gc::{orphaned_stream_objects, stream_object_pages};
use freshet_storage::lsm::Table;
use freshet_storage::markers::Roots;
use freshet_storage::pack_sweep::{
    ancestors_with_packs, may_use_packs_of, pack_pages, pack_pages_within,
};
use freshet_storage::{ListingPages, keys};
use futures::future::join;
use parking_lot::Mutex;
use tokio::sync::{Notify, oneshot};

use crate::shards::{Committer, Markers, OwnedShard, OwnedShards, ShardSet};
use crate::wal::WalRings;

/// How many rounds are made only for objects that other nodes' markers hold. Those markers are due
/// within a round. After that the objects wait for more garbage, so that an idle node makes no requests.
const HELD_OBJECT_RETRIES: u32 = 3;

pub struct GarbageCollector {
    context: Arc<NodeContext>,
    rings: Arc<WalRings>,
    committer: Arc<Committer>,
    shards: Arc<OwnedShards>,
    markers: Arc<Markers>,
    garbage: Mutex<Garbage>,
    added: Notify,
    /// This epoch's objects with lower serials may have gone to other nodes, in released shards.
    shared_below: AtomicU64,
    /// The shards that are known to have left no dead pack behind, each in its stream epoch.
    without_dead_packs: Mutex<Vec<(HashRange, StreamEpoch)>>,
}

#[derive(Default)]
struct Garbage {
    /// The keys of objects that nothing can refer to any more.
    keys: Vec<String>,
    /// Run objects that this owner no longer uses, but that other nodes' shards still may.
    run_objects: BTreeSet<ObjectId>,
    /// A newly committed trim point, which frees the keys of the slots before it.
    trim_point: Option<BatchNo>,
    /// Each is dropped at the end of the round that takes this garbage.
    waiters: Vec<oneshot::Sender<()>>,
}

impl GarbageCollector {
    pub fn new(
        context: &Arc<NodeContext>,
        rings: &Arc<WalRings>,
        committer: &Arc<Committer>,
        shards: &Arc<OwnedShards>,
        markers: &Arc<Markers>,
    ) -> Arc<Self> {
        Arc::new(Self {
            context: context.clone(),
            rings: rings.clone(),
            committer: committer.clone(),
            shards: shards.clone(),
            markers: markers.clone(),
            garbage: Mutex::default(),
            added: Notify::new(),
            shared_below: AtomicU64::new(0),
            without_dead_packs: Mutex::default(),
        })
    }

    /// Queues the deletion of objects that nothing can refer to any more.
    pub(super) fn add_keys(&self, keys: impl IntoIterator<Item = String>) {
        self.garbage.lock().keys.extend(keys);
        self.added.notify_one();
    }

    /// Queues the release of the WAL's slots before a committed trim point.
    pub(super) fn add_trim_point(&self, trim_point: BatchNo) {
        let mut garbage = self.garbage.lock();
        garbage.trim_point = garbage.trim_point.max(Some(trim_point));
        self.added.notify_one();
    }

    /// Saves a marker now, without waiting for a round.
    pub(super) async fn save_marker(&self) {
        self.prepare_deletion(BTreeSet::new()).await;
    }

    /// Queues the deletion of run objects, unless the database shows that a shard refers to them.
    pub(super) fn add_run_objects(&self, objects: impl IntoIterator<Item = ObjectId>) {
        self.garbage.lock().run_objects.extend(objects);
        self.added.notify_one();
    }

    /// Waits until the keys that have been queued so far are deleted.
    pub(super) async fn flush(&self) {
        let (waiter, round_ended) = oneshot::channel();
        self.garbage.lock().waiters.push(waiter);
        self.added.notify_one();
        _ = round_ended.await;
    }

    pub(super) fn set_shared_below(&self, serial: u64) {
        self.shared_below.store(serial, Relaxed);
    }

    /// Deletes the queued garbage. Each round costs a progress marker, so there is at most one
    /// round for each checkpoint interval.
    pub async fn run(self: Arc<Self>) {
        // The run objects that only other nodes' markers still refer to.
        let mut held = BTreeSet::new();
        let mut retries = 0;
        let mut version = self.context.map().version();
        loop {
            if held.is_empty() || retries == 0 {
                // Backups and rebuilds learn of a finalised upgrade only from a marker.
                let is_raised =
                    self.context.map_watcher.wait_for(move |map| map.version() > version);
                tokio::select! {
                    biased;
                    () = self.added.notified() => {}
                    _ = is_raised => version = self.context.map().version(),
                    () = self.until_marker_lacks_lapses() => {}
                }
                retries = HELD_OBJECT_RETRIES;
            } else {
                retries -= 1;
            }
            let interval = self.next_interval();
            held = self.collect(held).await;
            interval.await;
        }
    }

    /// Ends one checkpoint interval from now. While a purge waits for the rounds, that is at most the default.
    fn next_interval(&self) -> impl Future<Output = ()> {
        let NodeContext { host, config, map_watcher, .. } = &*self.context;
        let (whole, default) =
            (host.sleep(config.checkpoint_every), host.sleep(DEFAULT_CHECKPOINT_INTERVAL));
        let hurried = async {
            default.await;
            map_watcher.wait_for(|map| map.purges().is_deleting()).await;
        };
        async {
            tokio::select! {
                biased;
                () = whole => {}
                () = hurried => {}
            }
        }
    }

    async fn until_marker_lacks_lapses(&self) {
        while !self.markers.lacks_lapses() {
            self.context.host.sleep(LAPSE_CHECK_INTERVAL).await;
        }
    }

    /// Makes one round, for the new garbage and what was `held`. Returns what is still held.
    async fn collect(&self, held: BTreeSet<ObjectId>) -> BTreeSet<ObjectId> {
        let Garbage { mut keys, mut run_objects, trim_point, waiters: _waiters } =
            std::mem::take(&mut *self.garbage.lock());
        run_objects.extend(held);
        if keys.is_empty() && run_objects.is_empty() && trim_point.is_none() {
            // Other nodes may have garbage that only this node's marker holds.
            if self.markers.is_behind() || self.markers.lacks_lapses() {
                self.prepare_deletion(BTreeSet::new()).await;
            }
            return run_objects;
        }
        loop {
            let (unreferenced, snapshot) = self.prepare_deletion(run_objects.clone()).await;
            let (held, free) = self.hold_for_roots(unreferenced).await;
            if self.context.claims.is_still_held(&snapshot).await {
                keys.extend(free.into_iter().map(keys::run_object));
                let slots = self.rings.release(trim_point.unwrap_or_default());
                join(slots, self.context.bucket.delete(&keys)).await;
                return held;
            }
        }
    }

    /// Finds those of `objects` that no shard refers to, and saves the progress marker that must
    /// precede any deletion. Returns them, with the snapshot that shows them to be unreferenced.
    async fn prepare_deletion(
        &self,
        mut objects: BTreeSet<ObjectId>,
    ) -> (BTreeSet<ObjectId>, MetadataSnapshot) {
        let wanted = Wanted::Objects(self.committer.epoch, objects.iter().copied().collect());
        let snapshot = self.committer.checked_snapshot(wanted).await;
        for row in &snapshot.tables {
            objects.remove(&row.key.object);
        }
        self.context.bucket_check.check_during(self.markers.save(&snapshot)).await;
        (objects, snapshot)
    }

    /// Divides unreferenced `objects` into those that a rebuild would still need, and the rest.
    ///
    /// Another node's commit may have dropped the last reference to a shared object. That node's marker
    /// must show this first, or neither could a rebuild do without the object, nor would a database
    /// that has lost the commit be refused.
    async fn hold_for_roots(
        &self,
        objects: BTreeSet<ObjectId>,
    ) -> (BTreeSet<ObjectId>, BTreeSet<ObjectId>) {
        let shared_below = self.shared_below.load(Relaxed);
        let is_shared = |it: &ObjectId| it.node != self.committer.epoch || it.serial < shared_below;
        if !objects.iter().any(is_shared) {
            return (BTreeSet::new(), objects);
        }
        let roots = Roots::read(&self.context.bucket).await;
        objects.into_iter().partition(|it| is_shared(it) && roots.need_object(*it))
    }

    /// Drops each released shard from this node's markers, as soon as its new owner has marked it. If that
    /// node's marker is lost afterwards, the shard has no root, and not an old one that looks sound.
    pub async fn run_handovers(self: Arc<Self>) {
        let mut sets = self.shards.subscribe();
        let mut delay = HANDOVER_CHECK_DELAY;
        loop {
            while !sets.borrow_and_update().marks_released_shards() {
                sets.changed().await;
            }
            self.context.host.sleep(delay).await;
            let roots = Roots::read_of(&self.context.bucket, &self.new_owners()).await;
            if !self.shards.current().also_marked.iter().any(|it| roots.supersede(it)) {
                delay = (delay * 2).min(LONGEST_HANDOVER_CHECK_DELAY);
                continue;
            }
            delay = HANDOVER_CHECK_DELAY;
            let hand_over = |set: &mut ShardSet| {
                let dropped = set.also_marked.extract_if(.., |it| roots.supersede(it));
                for marked in Vec::from_iter(dropped) {
                    set.handed_over += 1;
                    set.marked_outages.remove(marked.range);
                    set.deferred.retain(|it| (it.range, it.epoch) != (marked.range, marked.epoch));
                }
            };
            self.shards.change(hand_over, |_| {});
            self.prepare_deletion(BTreeSet::new()).await;
        }
    }

    /// The present owners of the shards that this node marks without owning them.
    fn new_owners(&self) -> BTreeSet<NodeEpoch> {
        let (map, set) = (self.context.map(), self.shards.current());
        let is_marked = |shard: &&Shard| {
            set.also_marked.iter().any(|it| it.range.overlap(shard.range).is_some())
        };
        map.shards().iter().filter(is_marked).filter_map(Shard::owner).collect()
    }

    /// Sweeps each owned shard when the schedule comes to it.
    pub async fn run_sweeps(self: Arc<Self>) {
        let mut schedule = SweepSchedule::new(&self.context);
        loop {
            let commits = self.committer.commits();
            let due = schedule.tick().await;
            if self.committer.commits() == commits {
                self.committer.commit_floor().await;
            }
            // Not every commit leaves garbage here, and nothing else would start a round for it.
            if self.markers.is_behind() {
                self.added.notify_one();
            }
            for shard in self.shards.current().shards.iter().filter(|it| due.includes(it.id())) {
                self.sweep(shard).await;
            }
        }
    }

    /// Makes up for the sweeps of packs that should have followed a compaction. A crash, a move or a split may
    /// have come first, and the dead records' time may be nearly up.
    pub async fn run_pack_sweeps(self: Arc<Self>) {
        loop {
            let (earlier, ceiling) = (self.shards.current(), self.committer.object_ids.ceiling());
            let owned = Vec::from_iter(earlier.open_shards().map(|it| (it.range(), it.epoch)));
            drop(earlier);
            self.without_dead_packs.lock().retain(|shard| owned.contains(shard));
            self.context.host.sleep(self.context.config.reclaim_within / 48).await;
            while self.committer.object_ids.floor() < ceiling {
                self.context.host.sleep(self.context.config.checkpoint_every).await;
            }
            for shard in self.shards.current().open_shards() {
                let id = (shard.range(), shard.epoch);
                if owned.contains(&id)
                    && !shard.manifest.runs.is_empty()
                    && !self.without_dead_packs.lock().contains(&id)
                {
                    self.sweep_packs_below(shard, ceiling).await;
                }
            }
        }
    }

    /// Sweeps the shard's packs. That is repeated later unless it has judged all with a serial below `ceiling`.
    pub(super) async fn sweep_packs_below(&self, shard: &OwnedShard, ceiling: u64) {
        let id = (shard.range(), shard.epoch);
        // It is noted first, so that this sweep's success cannot hide the failure of one that began later.
        self.without_dead_packs.lock().retain(|other| *other != id);
        self.without_dead_packs.lock().push(id);
        let are_settled = self.committer.object_ids.floor() >= ceiling;
        if !(self.sweep_packs(shard).await && are_settled) {
            self.without_dead_packs.lock().retain(|other| *other != id);
        }
    }

    /// Queues the deletion of the shard's orphaned stream objects and packs, such as a crash leaves behind.
    /// Returns whether it has looked at all of the shard's objects.
    pub(super) async fn sweep(&self, shard: &OwnedShard) -> bool {
        let stream_objects = stream_object_pages(&self.context.bucket, shard.range());
        self.sweep_pages(shard, stream_objects).await & self.sweep_packs(shard).await
    }

    /// The same for the packs alone, including those of the shards that this one has been split from.
    async fn sweep_packs(&self, shard: &OwnedShard) -> bool {
        let bucket = &self.context.bucket;
        let ancestors = ancestors_with_packs(bucket, shard.range()).await;
        let mut is_complete =
            self.sweep_pages(shard, pack_pages_within(bucket, shard.range())).await;
        for ancestor in ancestors {
            // The last shard to let go of the packs deletes them. Each of the others has saved its marker by then.
            self.save_marker().await;
            if self.database_may_use_packs_of(ancestor).await {
                continue;
            }
            if Roots::read(bucket).await.need_packs_of(ancestor) {
                is_complete = false;
                continue;
            }
            let listed = pack_pages(bucket, ancestor).next(usize::MAX).await;
            self.add_keys(listed.into_iter().map(|pack| pack.key));
        }
        is_complete
    }

    /// Whether any of the shards that `ancestor` has been split into may still refer to its packs.
    async fn database_may_use_packs_of(&self, ancestor: HashRange) -> bool {
        let descendants = |map: &ClusterMap| {
            Vec::from_iter(map.shards().iter().map(Shard::id).filter(|&id| ancestor.contains(id)))
        };
        let uses_them = |row: &TableRow| {
            Table::from_bytes(&row.table).map_or(true, |table| may_use_packs_of(&table, ancestor))
        };
        loop {
            let (shards, mut end) = (descendants(&self.context.map()), LogPosition(0));
            for shards in shards.chunks(Wanted::SHARDS_PER_STATEMENT) {
                let wanted = Wanted::Shards(self.committer.epoch, shards.to_vec());
                let snapshot = self.committer.checked_snapshot(wanted).await;
                if snapshot.tables.iter().any(uses_them) {
                    return true;
                }
                end = end.max(snapshot.end);
            }
            // Otherwise a split has given some of the tables to a shard that was not asked about.
            let map = self.context.map_watcher.wait_for(|map| map.position >= end).await;
            if descendants(&map) == shards {
                return false;
            }
        }
    }

    async fn sweep_pages(&self, shard: &OwnedShard, mut pages: ListingPages) -> bool {
        let NodeContext { host, run_reader, identity, config, .. } = &*self.context;
        let epoch = self.committer.epoch;
        let mut is_complete = true;
        loop {
            let floor = self.committer.object_ids.floor();
            let listed = pages.next(config.tuning.stream_objects_per_sweep_page).await;
            if listed.is_empty() {
                return is_complete;
            }
            // If the epoch is still live after the listing, no later owner has written what was listed.
            self.committer.checked_snapshot(Wanted::Objects(epoch, Vec::new())).await;
            let set = self.shards.current().committed();
            let Some(manifest) = set.find_same(shard).map(|it| it.manifest.clone()) else {
                return false;
            };
            let seed = identity.seed;
            match orphaned_stream_objects(run_reader, seed, &manifest, listed, (epoch, floor)).await
            {
                Ok(orphans) => {
                    orphans.iter().for_each(|_| host.note(Event::OrphanCollected));
                    self.add_keys(orphans);
                }
                Err(error) => {
                    tracing::debug!(%error, "a page of a sweep is left for next time");
                    is_complete = false;
                }
            }
        }
    }
}
