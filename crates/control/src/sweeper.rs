//! The coordinator's sweep of the bucket: a mark-and-sweep garbage collection of orphans.
//!
//! Owners delete their own garbage as they go. An orphan is an object that nothing refers to and
//! that no live owner knows of, such as a table whose writer crashed before committing it.

use std::collections::BTreeSet;
use std::sync::Arc;

use freshet_core::cluster::{ClusterMap, Command, PurgeStage};
use freshet_core::{LogPosition, NameHash};
use freshet_host::Event;
use freshet_membership::context::NodeContext;
use freshet_membership::sweep_schedule::SweepSchedule;
use freshet_membership::timing::control::{
    LONGEST_LOG_BUCKET_SWEEP_INTERVAL, LONGEST_OLD_VERSIONS_PAUSE, PURGE_SWEEP_PAUSE,
    STORE_PROBE_TIMEOUT, SWEEP_DELAY,
};
use freshet_meta::MetadataSnapshot;
use freshet_owner::Owner;
use freshet_storage::gc::{Inventory, InventoryPages, Orphans};
use freshet_storage::markers::Roots;
use freshet_storage::timing::LOG_BUCKET_SWEEP_TIMEOUT;

#[derive(Clone)]
pub(super) struct BucketSweeper {
    pub context: Arc<NodeContext>,
    pub owner: Arc<Owner>,
}

/// What a sweep has left undone.
#[derive(Default)]
struct SweepOutcome {
    has_seen_every_page: bool,
    /// Whether a gap report has had to stay. Backups fail until it is gone.
    holds_gap_report: bool,
    /// Whether a finished WAL has had to stay until the progress markers catch up, of which no map tells.
    holds_wal: bool,
}

impl BucketSweeper {
    /// While this node is the coordinator, sweeps once a period. Crashes are what leaves orphans, so
    /// it also sweeps whenever a node has gone, or a recovered WAL no longer has to be kept.
    /// While a finished WAL stays, it goes again after ever longer pauses, since a stopped shard can hold that for days.
    pub async fn run_forever(self) -> ! {
        let context = &self.context;
        let mut schedule = SweepSchedule::new(context);
        let is_coordinator = |map: &ClusterMap| map.coordinator() == Some(self.owner.epoch);
        let mut pause = SWEEP_DELAY;
        loop {
            let before = context.map_watcher.wait_for(is_coordinator).await;
            context.host.sleep(context.config.sweep_every.min(SWEEP_DELAY)).await;
            let kept_wals = context.map().kept_logs();
            let SweepOutcome { holds_gap_report, holds_wal, .. } = self.sweep(|_, _| {}).await;
            let may_have_new_orphans = |now: &ClusterMap| {
                before.members.keys().any(|node| !now.members.contains_key(node))
                    || !kept_wals.is_empty() && !kept_wals.is_subset(&now.kept_logs())
                    || now.to_recover().next().is_some()
                    || holds_gap_report && !now.is_skipping_numbers()
            };
            let next_period = async { while !schedule.tick().await.includes(NameHash(0)) {} };
            tokio::select! {
                biased;
                _ = context.map_watcher.wait_for(may_have_new_orphans) => pause = SWEEP_DELAY,
                () = next_period => {}
                () = async { context.host.sleep(pause).await }, if holds_wal => pause *= 2,
            }
        }
    }

    /// While this node is the coordinator, sweeps the log buckets, which takes only one listing of each.
    /// An owner does not wait for a bucket that is down to delete its WAL, and one that has left
    /// deletes nothing more.
    pub async fn sweep_log_buckets_forever(self) -> ! {
        let NodeContext { host, map_watcher, config, .. } = &*self.context;
        let period = (config.reclaim_within / 4).min(LONGEST_LOG_BUCKET_SWEEP_INTERVAL);
        let is_needed = |map: &ClusterMap| {
            map.coordinator() == Some(self.owner.epoch) && !map.uncleared_log_buckets().is_empty()
        };
        let has_retired = |map: &ClusterMap| map.retired_log_buckets().next().is_some();
        loop {
            map_watcher.wait_for(is_needed).await;
            host.timeout(period, map_watcher.wait_for(has_retired)).await;
            host.sleep(period.min(SWEEP_DELAY)).await;
            let map = self.context.map();
            self.sweep_pages(self.pages(&map).only_log_buckets(), &map, |_, _| {}).await;
        }
    }

    /// While this node is the coordinator, does the last stage of each purge.
    ///
    /// By then no manifest refers to an object with the deleted records. So they have left the bucket
    /// once every object is gone that no manifest accounted for in the first sweep.
    pub async fn finish_purges_forever(self) -> ! {
        let NodeContext { host, map_watcher, bucket, .. } = &*self.context;
        let node = self.owner.epoch;
        let due_purge = |map: &ClusterMap| {
            let purge = map.purges().running.as_ref()?;
            let is_due = matches!(purge.stage, PurgeStage::Sweep | PurgeStage::OldVersions);
            (is_due && map.coordinator() == Some(node)).then_some(purge.request.id)
        };
        loop {
            let map = map_watcher.wait_for(|map| due_purge(map).is_some()).await;
            let id = due_purge(&map).expect("it was waited for");
            let began = host.now();
            let mut suspects: Option<BTreeSet<String>> = None;
            while due_purge(&self.context.map()) == Some(id) {
                let mut left = BTreeSet::new();
                let is_suspect =
                    |key: &&String| suspects.as_ref().is_none_or(|it| it.contains(*key));
                let sweep = self.sweep(|inventory, snapshot| {
                    left.extend(inventory.unaccounted_keys(snapshot).filter(is_suspect).cloned());
                });
                if sweep.await.has_seen_every_page {
                    suspects = Some(left);
                }
                if suspects.as_ref().is_some_and(BTreeSet::is_empty) {
                    bucket.sync_deletions().await;
                    // The row of a table has the name of its first stream.
                    self.context.metadata.scrub().await;
                    self.confirm_purge(id, |map| due_purge(map) != Some(id)).await;
                    break;
                }
                // A damaged WAL can hold a purge up for days, and each sweep costs listings.
                host.sleep(PURGE_SWEEP_PAUSE.max((host.now() - began) / 8)).await;
            }
        }
    }

    /// Confirms a purge once the buckets keep no old versions, unless the map first shows that it `is_over`.
    async fn confirm_purge(&self, id: LogPosition, is_over: impl Fn(&ClusterMap) -> bool) {
        let NodeContext { host, map_watcher, metadata, log_stores, .. } = &*self.context;
        let report = async |stage| {
            let progress =
                Command::PurgeProgress { node: self.owner.epoch, id, stage, shards: Vec::new() };
            metadata.propose_and_wait(&progress).await;
        };
        let mut waiting_since = None;
        while let Some(key) = log_stores.find_old_version(&self.context.map()).await {
            if waiting_since.is_none() {
                tracing::warn!(key, "a purge waits until the bucket keeps no old versions");
                report(PurgeStage::OldVersions).await;
            }
            let waited = host.now() - *waiting_since.get_or_insert(host.now());
            let pause = PURGE_SWEEP_PAUSE.max(waited / 8).min(LONGEST_OLD_VERSIONS_PAUSE);
            if host.timeout(pause, map_watcher.wait_for(&is_over)).await.is_some() {
                return;
            }
        }
        report(PurgeStage::Sweep).await;
    }

    /// Clears the orphans, and shows each page to `observe`.
    async fn sweep(&self, observe: impl FnMut(&Inventory, &MetadataSnapshot)) -> SweepOutcome {
        let map = self.context.map();
        self.sweep_pages(self.pages(&map), &map, observe).await
    }

    fn pages(&self, map: &ClusterMap) -> InventoryPages {
        let NodeContext { bucket, log_stores, config, .. } = &*self.context;
        InventoryPages::new(bucket, log_stores.known_to(map), config.tuning.runs_per_sweep_page)
    }

    /// Like [`Self::sweep`], for these `pages`. `before` is a map from before any of them was listed.
    async fn sweep_pages(
        &self,
        mut pages: InventoryPages,
        before: &ClusterMap,
        mut observe: impl FnMut(&Inventory, &MetadataSnapshot),
    ) -> SweepOutcome {
        let context = &self.context;
        let began = context.host.now();
        let mut objects = 0;
        let mut outcome = SweepOutcome::default();
        while let Some(mut inventory) = context.bucket_check.check_during(pages.next()).await {
            inventory.listed_after(before);
            let (snapshot, map) = context.claims.trusted_snapshot(&inventory.wanted()).await;
            observe(&inventory, &snapshot);
            let Some(cleared) = self.sweep_page(&inventory, &snapshot, &map).await else {
                return outcome;
            };
            objects += cleared.count();
            outcome.holds_gap_report |= cleared.holds_gap_report();
            outcome.holds_wal |= cleared.holds_wal();
            if let Some(folder) = inventory.log_folder.as_ref().filter(|_| !inventory.has_wal())
                && before.retired_log_buckets().any(|url| url == folder.bucket)
            {
                let url = folder.bucket.clone();
                let command = Command::LogBucketCleared { url, seen: before.position };
                context.metadata.propose_and_wait(&command).await;
            }
        }
        if objects > 0 {
            tracing::info!(objects, took = ?context.host.now() - began, "swept the bucket");
        }
        if pages.has_skipped {
            // A listing that hangs is no stall, but a probe is. If only this node is cut off, it is then replaced.
            context.host.timeout(STORE_PROBE_TIMEOUT, self.owner.wal.buckets.until_probed()).await;
        }
        SweepOutcome { has_seen_every_page: !pages.has_skipped, ..outcome }
    }

    /// Returns the orphans that it has cleared, or `None` if this node may no longer clear any.
    async fn sweep_page(
        &self,
        inventory: &Inventory,
        snapshot: &MetadataSnapshot,
        map: &ClusterMap,
    ) -> Option<Orphans> {
        let context = &self.context;
        context.rollback_check.check(&inventory.markers, snapshot, map).await;
        // A sealed node would count its own progress marker as an orphan, and that may be the last.
        if snapshot.epoch(self.owner.epoch).is_none_or(|own| own.is_sealed()) {
            return None;
        }
        if inventory.is_all_in_use(snapshot) {
            return Some(Orphans::default());
        }
        let orphans = inventory.orphans(snapshot, map, &Roots::read(&context.bucket).await);
        if orphans.count() == 0 {
            return Some(orphans);
        }
        // The marker goes first, so that no database that still needs the orphans can use the bucket.
        // Other nodes' commits are in the roots, or else what they let go of is no orphan yet.
        self.owner.markers.save(snapshot).await;
        context.bucket_check.check().await;
        if !context.claims.is_still_held(snapshot).await {
            return None;
        }
        match &inventory.log_folder {
            None => orphans.clear(&context.bucket).await,
            Some(folder) => {
                context.host.timeout(LOG_BUCKET_SWEEP_TIMEOUT, orphans.clear(&folder.store)).await;
            }
        }
        (0..orphans.count()).for_each(|_| context.host.note(Event::OrphanCollected));
        Some(orphans)
    }
}
