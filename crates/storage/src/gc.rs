//! Garbage collection: finds *orphans*, the objects that neither the database nor the [`Roots`]
//! refer to, and that no future commit can.
//!
//! A node deletes the objects that its own commits release. The sweeps here find the rest: what was
//! left by a crash, a seal, or a request that landed after its sender had given up. A sweep lists
//! the bucket first and reads the metadata afterwards, so every listed object is older than the
//! metadata that it is checked against. A key that is deleted is never used again, so a deletion is
//! safe however late it lands.
//!
//! A sweep goes through the bucket a page at a time, and does all of that for each page. So each
//! object is still judged from one snapshot, which has the references to it and its writer's floor.

use std::collections::{BTreeMap, BTreeSet};

use freshet_core::cluster::ClusterMap;
use freshet_core::{BatchNo, HashRange, HashSeed, NodeEpoch, ObjectId};
use freshet_meta::{EpochRow, MetadataSnapshot, Wanted};
use futures::future::{OptionFuture, join, join_all, join5};

use crate::keys::{self, WalKeys};
use crate::lsm::{Manifest, RunReader, Scan};
use crate::markers::{MarkerReceipt, ProgressMarker, Roots};
use crate::wal::{BLANK_BYTES, FENCE_BYTES, LogFolder, parse_receipt};
use crate::{ListedObject, ListingPages, Put, ReadError, RetryingStore, StorePriority, timing};

/// The most stream objects that a sweep holds. Each page costs a scan of its shard's directories.
pub const STREAM_OBJECTS_PER_PAGE: usize = 100_000;
/// The most WAL slots in a page. A page that ends within a finished WAL keeps more fences than it
/// needs to, so it is far more than the two windows that each of those keeps.
const SLOTS_PER_PAGE: usize = 10_000;

/// A sweep's way through the bucket's WAL slots and run objects, and then through the log buckets.
/// Each shard's owner lists that shard's stream objects, with [`stream_object_pages`].
pub struct InventoryPages {
    bucket: RetryingStore,
    slots: ListingPages,
    wal_receipts: ListingPages,
    runs: ListingPages,
    runs_per_page: usize,
    log_folders: Vec<LogFolder>,
    /// Whether a log bucket that may hold a WAL has been passed over, because it could not be listed.
    pub has_skipped: bool,
}

impl InventoryPages {
    pub fn new(bucket: &RetryingStore, log_folders: Vec<LogFolder>, runs_per_page: usize) -> Self {
        let bucket = bucket.with_priority(StorePriority::GarbageCollection);
        let slots = bucket.all_pages(keys::LOG);
        let runs = bucket.all_pages(keys::RUNS);
        let wal_receipts = bucket.all_pages(keys::WAL_RECEIPTS);
        Self { bucket, slots, wal_receipts, runs, runs_per_page, log_folders, has_skipped: false }
    }

    /// Leaves out the main store.
    pub fn only_log_buckets(mut self) -> Self {
        self.slots.end();
        self.wal_receipts.end();
        self.runs.end();
        self
    }

    pub async fn next(&mut self) -> Option<Inventory> {
        let has_slots = !self.slots.has_ended() || !self.wal_receipts.has_ended();
        if !has_slots && self.runs.has_ended() {
            return self.next_log_bucket().await;
        }
        let markers = OptionFuture::from(has_slots.then(|| ProgressMarker::list(&self.bucket)));
        let slots = join(self.slots.next(SLOTS_PER_PAGE), self.wal_receipts.next(SLOTS_PER_PAGE));
        let reports = OptionFuture::from(has_slots.then(|| self.bucket.list_all(keys::PROGRESS)));
        let receipts = OptionFuture::from(has_slots.then(|| MarkerReceipt::list(&self.bucket)));
        let (markers, receipts, reports, (slots, wal_receipts), runs) =
            join5(markers, receipts, reports, slots, self.runs.next(self.runs_per_page)).await;
        Some(Inventory {
            markers: markers.unwrap_or_default(),
            receipts: receipts.unwrap_or_default(),
            reports: reports.unwrap_or_default(),
            slots,
            wal_receipts,
            runs,
            unfenced: BTreeSet::new(),
            log_folder: None,
        })
    }

    /// A log bucket is one page, since it may list in no order. One that is down is passed over.
    async fn next_log_bucket(&mut self) -> Option<Inventory> {
        loop {
            let folder = self.log_folders.pop()?;
            let store = folder.store.with_priority(StorePriority::GarbageCollection);
            let list = |folder| store.list_all_unless_deleted(folder);
            let slots = join(list(keys::LOG), list(keys::WAL_RECEIPTS));
            let slots = store.host().timeout(timing::LOG_BUCKET_SWEEP_TIMEOUT, slots);
            match join(ProgressMarker::list(&self.bucket), slots).await {
                (markers, Some((slots, wal_receipts))) => {
                    return Some(Inventory {
                        markers,
                        receipts: Vec::new(),
                        reports: Vec::new(),
                        slots,
                        wal_receipts,
                        runs: Vec::new(),
                        unfenced: BTreeSet::new(),
                        log_folder: Some(folder),
                    });
                }
                (_, None) => {
                    tracing::warn!(folder.url, "a log bucket could not be listed");
                    self.has_skipped |= !folder.is_cleared;
                }
            }
        }
    }
}

/// One page of a sweep: some run objects, and some WAL slots with all markers, receipts and progress reports.
pub struct Inventory {
    pub markers: Vec<ProgressMarker>,
    receipts: Vec<MarkerReceipt>,
    reports: Vec<ListedObject>,
    slots: Vec<ListedObject>,
    wal_receipts: Vec<ListedObject>,
    runs: Vec<ListedObject>,
    /// The WALs whose fences the listing may not show.
    unfenced: BTreeSet<NodeEpoch>,
    /// Where the slots are, if not in the main store.
    pub log_folder: Option<LogFolder>,
}

/// What a sweep has found to remove, by key.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct Orphans {
    pub delete: Vec<String>,
    /// The last slots of finished WALs and the copies of their ends, if they still hold records. They are overwritten
    /// with empty objects, and remain as fences.
    pub empty: Vec<String>,
    /// Objects that the database has let go of, but that stay until a progress marker shows that.
    pub held: Vec<String>,
}

impl Inventory {
    /// What to ask the database, for the snapshot that this page is judged from.
    pub fn wanted(&self) -> Wanted {
        let objects = self.runs.iter().filter_map(|listed| keys::parse_run_object(&listed.key));
        Wanted::References(objects.collect())
    }

    /// Whether the snapshot alone shows that the page has no orphan, so that no root need be read.
    pub fn is_all_in_use(&self, snapshot: &MetadataSnapshot) -> bool {
        let has_only_runs =
            self.markers.is_empty() && self.slots.is_empty() && self.wal_receipts.is_empty();
        has_only_runs && self.unreferenced_runs(snapshot).next().is_none()
    }

    /// The keys of the objects that may hold records which no manifest accounts for: the WAL slots but
    /// for fences and blanks, their copies, and the run objects that nothing refers to, even if a commit still may.
    pub fn unaccounted_keys(&self, snapshot: &MetadataSnapshot) -> impl Iterator<Item = &String> {
        let referenced: BTreeSet<_> = snapshot.tables.iter().map(|row| row.key.object).collect();
        let is_unreferenced = move |listed: &&ListedObject| {
            keys::parse_run_object(&listed.key).is_some_and(|it| !referenced.contains(&it))
        };
        self.filled_slots()
            .chain(self.reports.iter().filter(|it| keys::is_end_copy(&it.key) && it.bytes > 0))
            .chain(self.runs.iter().filter(is_unreferenced))
            .map(|listed| &listed.key)
    }

    /// Whether any of the listed WAL slots is more than a fence or a blank.
    pub fn has_wal(&self) -> bool {
        self.filled_slots().next().is_some()
    }

    fn filled_slots(&self) -> impl Iterator<Item = &ListedObject> {
        self.slots.iter().filter(|ListedObject { key, bytes, .. }| {
            WalKeys::parse_key(key).is_some() && *bytes > BLANK_BYTES
                || WalKeys::parse_slot(key).is_some() && *bytes > 0
        })
    }

    /// Keeps the sweep from clearing out the rings of WALs that were unfinished in `before`, a map from
    /// before the listing. A key of those that was listed as a blank may hold a fence by now.
    pub fn listed_after(&mut self, before: &ClusterMap) {
        let nodes = self.slots.iter().filter_map(|it| Some(WalKeys::parse_key(&it.key)?.0.node));
        let was_unfinished =
            |node: &NodeEpoch| before.members.contains_key(node) || node.0 > before.position.0;
        self.unfenced = nodes.filter(was_unfinished).collect();
    }

    pub fn bytes(&self) -> u64 {
        self.slots.iter().chain(&self.runs).map(|listed| listed.bytes).sum()
    }

    /// Finds the orphans among the listed objects. `snapshot` must have what is
    /// [`wanted`](Self::wanted) and be taken after the listing, and `map` and `roots` must be at least as recent as `snapshot`.
    pub fn orphans(&self, snapshot: &MetadataSnapshot, map: &ClusterMap, roots: &Roots) -> Orphans {
        let mut orphans = Orphans::default();
        let possible_roots = self.possible_roots(map, roots);
        let kept_logs = &map.kept_logs() | &possible_roots;
        self.find_orphaned_slots(snapshot, &kept_logs, roots, &mut orphans);
        self.find_orphaned_ring_keys(snapshot, map, &kept_logs, roots, &mut orphans);
        orphans.delete.extend(self.orphaned_wal_receipts(snapshot, map, &kept_logs, roots));
        if self.log_folder.is_some() {
            return orphans;
        }

        for (object, key) in self.unreferenced_runs(snapshot) {
            let list =
                if roots.need_object(object) { &mut orphans.held } else { &mut orphans.delete };
            list.push(key.clone());
        }

        let is_finished = |node| {
            snapshot.epoch(node).is_none()
                && !kept_logs.contains(&node)
                && roots.need_wal_from(node).is_none()
        };
        // A gap report is all that tells a rebuild to skip numbers, until the roots have that skip.
        let are_roots_latest = roots.are_up_to(map);
        let are_skips_marked = are_roots_latest && !map.is_skipping_numbers();
        for ListedObject { key, bytes, .. } in &self.reports {
            let Some(node) = keys::parse_progress_report(key).filter(|&it| is_finished(it)) else {
                continue;
            };
            if *key == keys::end_copies(node) {
                orphans.empty.extend((*bytes > 0).then(|| key.clone()));
            } else if keys::parse_gap_report(key).is_some() && !are_skips_marked {
                orphans.held.push(key.clone());
            } else {
                orphans.delete.push(key.clone());
            }
        }

        let obsolete = self
            .markers
            .iter()
            .filter(|marker| snapshot.epoch(marker.node).is_none() || self.supersede(marker))
            .filter(|marker| !roots.need_marker(marker) && !possible_roots.contains(&marker.node));
        orphans.delete.extend(obsolete.map(ProgressMarker::to_string));

        // A node's last receipt stays until all of its shards are known to have later roots.
        let is_obsolete = |MarkerReceipt(marker): &&MarkerReceipt| {
            self.receipts.iter().any(|MarkerReceipt(other)| other != marker && other.covers(marker))
                || are_roots_latest
                    && snapshot.epoch(marker.node).is_none()
                    && !roots.include(marker.node)
        };
        orphans
            .delete
            .extend(self.receipts.iter().filter(is_obsolete).map(MarkerReceipt::to_string));
        orphans
    }

    /// The run objects that no commit refers to, and no future commit can, with their keys.
    fn unreferenced_runs(
        &self,
        snapshot: &MetadataSnapshot,
    ) -> impl Iterator<Item = (ObjectId, &String)> {
        let referenced: BTreeSet<_> = snapshot.tables.iter().map(|row| row.key.object).collect();
        self.runs.iter().filter_map(move |listed| {
            let object = keys::parse_run_object(&listed.key)?;
            let settled = snapshot.epoch(object.node).is_none_or(|row| object.serial < row.floor);
            (settled && !referenced.contains(&object)).then_some((object, &listed.key))
        })
    }

    /// Whether a later marker of the same node was listed.
    fn supersede(&self, marker: &ProgressMarker) -> bool {
        self.markers.iter().any(|other| other != marker && other.covers(marker))
    }

    /// The nodes that may be roots although `roots` does not show it. Their latest marker could not be
    /// read, or was torn and may yet be written whole.
    fn possible_roots(&self, map: &ClusterMap, roots: &Roots) -> BTreeSet<NodeEpoch> {
        if roots.are_up_to(map) {
            return BTreeSet::new();
        }
        let unread = self.markers.iter().filter(|it| it.shards > 0 && !roots.have_read(it));
        unread.filter(|marker| !self.supersede(marker)).map(|marker| marker.node).collect()
    }

    /// The batch before which no marker of a live node, not even one on its way, needs its WAL.
    fn marked_trim_point(&self, row: &EpochRow, roots: &Roots) -> BatchNo {
        // A marker without shards is not read, but its key says which commits it has seen.
        let shows_row = |marker: &ProgressMarker| {
            marker.node == row.node && marker.shards == 0 && marker.commits >= row.commits
        };
        let without_shards = || self.markers.iter().any(shows_row).then_some(row.trim);
        roots.trim_point_of(row.node).or_else(without_shards).unwrap_or_default()
    }

    /// The keys of rings that nothing will read or write again.
    ///
    /// A writer deletes the rings that it has left, and then stops naming them. Keys of those remain if
    /// a bucket was down, or a blank landed late. A finished WAL goes whole, but for its fences: they stay
    /// for ever, since a writer that resumes could otherwise make their keys anew.
    fn find_orphaned_ring_keys(
        &self,
        snapshot: &MetadataSnapshot,
        map: &ClusterMap,
        kept_logs: &BTreeSet<NodeEpoch>,
        roots: &Roots,
        orphans: &mut Orphans,
    ) {
        let mut logs = BTreeMap::<NodeEpoch, Vec<(BatchNo, &ListedObject)>>::new();
        for listed in self.slots.iter().filter(|listed| listed.bytes != FENCE_BYTES) {
            if let Some((log, key)) = WalKeys::parse_key(&listed.key) {
                logs.entry(log.node).or_default().push((key.ring, listed));
            }
        }
        // Until the shards have later roots, the adoptions in a WAL's objects show the loss of a marker.
        let are_roots_latest = roots.are_up_to(map);
        let kept_by_map = map.kept_logs();
        for (node, keys) in logs {
            let is_let_go = snapshot.epoch(node).is_none() && !kept_by_map.contains(&node);
            let is_finished = is_let_go
                && !self.unfenced.contains(&node)
                && !kept_logs.contains(&node)
                && roots.need_wal_from(node).is_none()
                && are_roots_latest;
            let oldest = map.named_rings(node).and_then(|rings| rings.firsts().first().copied());
            for (ring, ListedObject { key, .. }) in keys {
                if is_finished || Some(ring) < oldest {
                    orphans.delete.push(key.clone());
                } else if is_let_go {
                    orphans.held.push(key.clone());
                }
            }
        }
    }

    /// In WALs of earlier releases, the receipts of the batches that no recovery or rebuild would read.
    /// A WAL's last stays until its shards have later roots, since it shows the loss of a marker. Fences stay for ever.
    fn orphaned_wal_receipts(
        &self,
        snapshot: &MetadataSnapshot,
        map: &ClusterMap,
        kept_logs: &BTreeSet<NodeEpoch>,
        roots: &Roots,
    ) -> impl Iterator<Item = String> {
        let are_roots_latest = roots.are_up_to(map);
        let is_orphan = move |(node, batch): (NodeEpoch, BatchNo)| {
            let needed_from = match snapshot.epoch(node) {
                Some(live) => Some(live.trim.min(self.marked_trim_point(live, roots))),
                None => roots.need_wal_from(node),
            };
            !kept_logs.contains(&node)
                && needed_from.map_or(are_roots_latest, |from| batch + 1 < from)
        };
        let receipts = self.wal_receipts.iter();
        receipts.filter(move |it| parse_receipt(it).is_some_and(is_orphan)).map(|it| it.key.clone())
    }

    /// In WALs of earlier releases, which have a key for each slot.
    fn find_orphaned_slots(
        &self,
        snapshot: &MetadataSnapshot,
        kept_logs: &BTreeSet<NodeEpoch>,
        roots: &Roots,
        orphans: &mut Orphans,
    ) {
        let mut logs = BTreeMap::<WalKeys, Vec<(BatchNo, &ListedObject)>>::new();
        for listed in &self.slots {
            if let Some((log, slot)) = WalKeys::parse_slot(&listed.key) {
                logs.entry(log).or_default().push((slot, listed));
            }
        }
        for (log, slots) in logs.into_iter().filter(|(log, _)| !kept_logs.contains(&log.node)) {
            let key = |(_, listed): &(BatchNo, &ListedObject)| listed.key.clone();
            let trim_points = match snapshot.epoch(log.node) {
                Some(row) => Some((row.trim, self.marked_trim_point(row, roots))),
                None => roots.need_wal_from(log.node).map(|marked| (marked, marked)),
            };
            if let Some((committed, marked)) = trim_points {
                let trimmed = slots.iter().filter(|(slot, _)| *slot < committed);
                let (delete, held): (Vec<_>, Vec<_>) =
                    trimmed.partition(|(slot, _)| *slot < marked);
                orphans.delete.extend(delete.into_iter().map(key));
                orphans.held.extend(held.into_iter().map(key));
                continue;
            }
            // The last slots fence out a writer that resumes at any later time, so they are kept
            // for ever. Two windows are kept, since a recovery that misread an object, and then
            // lost the race to commit, may have fenced up to one window further. So may one that
            // reached other log buckets. A listing that is older than the fences, or a page with
            // only a part of the log, only keeps more.
            let kept = 2 * usize::from(log.window);
            let (obsolete, last) = slots.split_at(slots.len().saturating_sub(kept));
            orphans.delete.extend(obsolete.iter().map(key));
            orphans.empty.extend(last.iter().filter(|(_, listed)| listed.bytes > 0).map(key));
        }
    }
}

impl Orphans {
    pub fn count(&self) -> usize {
        self.delete.len() + self.empty.len()
    }

    pub fn holds_gap_report(&self) -> bool {
        self.held.iter().any(|key| keys::parse_gap_report(key).is_some())
    }

    pub fn holds_wal(&self) -> bool {
        self.held.iter().any(|key| WalKeys::parse_key(key).is_some())
    }

    /// Deletes or empties the orphans.
    pub async fn clear(&self, bucket: &RetryingStore) {
        let bucket = bucket.with_priority(StorePriority::GarbageCollection);
        bucket.delete(&self.delete).await;
        for keys in self.empty.chunks(64) {
            join_all(keys.iter().map(|key| bucket.put(key, &[], Put::Overwrite))).await;
        }
    }
}

/// Begins a listing of the stream objects of the shard with this range.
pub fn stream_object_pages(bucket: &RetryingStore, range: HashRange) -> ListingPages {
    bucket.with_priority(StorePriority::GarbageCollection).pages_by_hash(keys::STREAMS, range)
}

/// Finds the orphans among some `listed` stream objects or packs of a shard, by a scan of its directories.
///
/// `owner` must have held the shard, with this manifest, at some moment after the listing, and
/// `floor` must be its [floor](crate::ObjectIdAllocator::floor) from before the listing. Then only
/// `owner` can still commit a listed object, and only one with a serial of `floor` or more.
pub async fn orphaned_stream_objects(
    run_reader: &RunReader,
    seed: HashSeed,
    manifest: &Manifest,
    listed: Vec<ListedObject>,
    (owner, floor): (NodeEpoch, u64),
) -> Result<Vec<String>, ReadError> {
    let settled = |key: &String| {
        // Other shards may refer to an ancestor's pack.
        let pack = keys::parse_pack(key).filter(|&(it, _)| manifest.range.overlap(it) == Some(it));
        let object = keys::parse_stream_object(key).or(pack.map(|(_, object)| object));
        object.is_some_and(|o| o.node != owner || o.serial < floor)
    };
    let mut orphans: BTreeSet<_> = listed.into_iter().map(|o| o.key).filter(settled).collect();
    if !orphans.is_empty() {
        let mut scan = Scan::open(run_reader, seed, manifest.range, &manifest.runs, false).await?;
        while scan.next().await?.is_some() {
            while let Some(page) = scan.next_extents().await? {
                page.object_keys().for_each(|key| _ = orphans.remove(&key));
            }
        }
    }
    Ok(orphans.into_iter().collect())
}
