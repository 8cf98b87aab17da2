//! Copying one shard, with every checksum checked.
//!
//! Runs are checked by reading their copies back, and stream objects and packs on their way. Only a shard's own
//! stream objects are listed, so memory follows the size of a shard and not that of the cluster.

use std::collections::{BTreeMap, BTreeSet};
use std::slice;
use std::sync::Arc;
use std::time::Duration;

use freshet_core::{HashRange, HashSeed, NameHash, ObjectId};
use freshet_host::{Task, ThreadPool};
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use tokio::sync::Semaphore;

use super::copier::{ObjectCopier, PARALLEL_OBJECTS, StreamObject, run_objects};
use super::forks::ForkGraph;
use super::reader::PARALLEL_SHARDS;
use super::restored_copies::RecentCopies;
use super::store::Backup;
use crate::gc::stream_object_pages;
use crate::lsm::{BlockRef, CacheSizes, Manifest, RecordSource, Run, RunReader, Scan};
use crate::markers::MarkedShard;
use crate::pack_sweep::{ancestors_with_packs, pack_pages};
use crate::{ReadError, RetryingStore};

/// A reader for scans, which read each index once and no block through the cache.
pub(super) fn scan_reader(bucket: &RetryingStore) -> RunReader {
    let sizes = CacheSizes {
        index_bytes: 16 << 20,
        block_bytes: 1 << 20,
        fresh_bytes: 0,
        reading_bytes: 1 << 20,
        window_bytes: 1 << 20,
    };
    RunReader::new(bucket.clone(), sizes)
}

/// What the copying of shards has found in them.
#[derive(Default)]
pub(super) struct ShardContents {
    pub streams: u64,
    /// The size of their runs and stream objects.
    pub bytes: u64,
    pub forks: ForkGraph,
    pub copies: RecentCopies,
}

impl ShardContents {
    /// Adds a shard of a round whose cuts so far lie within this `window`.
    pub fn add(&mut self, other: Self, window: Duration) {
        self.streams += other.streams;
        self.bytes += other.bytes;
        self.forks.add(other.forks);
        self.copies.add(other.copies, window);
    }
}

/// What to do about the objects that the destination has already.
#[derive(Clone, Copy, PartialEq)]
pub enum EarlierCopies {
    /// Read only those that an interrupted copy may have left unchecked.
    Trust,
    /// Read all of them, and copy again those that are damaged.
    Recheck,
}

pub(super) struct ShardCopier {
    pub objects: ObjectCopier,
    seed: HashSeed,
    earlier_copies: EarlierCopies,
    /// The runs whose copies have been checked, each by its shard and its first table's object. A check
    /// covers only the shard's own part of a run.
    checked_runs: Mutex<BTreeSet<(NameHash, ObjectId)>>,
    turns: Semaphore,
}

fn run_id(range: HashRange, run: &Run) -> (NameHash, ObjectId) {
    (range.start, run.tables()[0].object)
}

impl ShardCopier {
    pub fn new(objects: ObjectCopier, seed: HashSeed, earlier_copies: EarlierCopies) -> Arc<Self> {
        let turns = Semaphore::new(PARALLEL_SHARDS);
        Arc::new(Self { objects, seed, earlier_copies, checked_runs: Mutex::default(), turns })
    }

    /// Takes the runs of an earlier backup in the destination as checked, unless they have vanished.
    pub fn trust_runs_of(&self, earlier: &Backup) {
        let is_there =
            |run: &&Run| run_objects(run.tables()).keys().all(|it| self.objects.has_run_object(it));
        for manifest in earlier.shards.iter().map(MarkedShard::manifest) {
            let runs = manifest.runs.iter().filter(is_there);
            self.checked_runs.lock().extend(runs.map(|run| run_id(manifest.range, run)));
        }
    }

    /// Copies all that the shard needs, when its turn comes. Fails with [`ReadError::Gone`] if the
    /// origin no longer has some of it.
    pub fn copy(self: &Arc<Self>, manifest: Manifest) -> Task<Result<ShardContents, ReadError>> {
        let this = self.clone();
        self.objects.to.host().spawn(ThreadPool::Compute, async move {
            let _turn = this.turns.acquire().await;
            // Newest first, since those are the first to be compacted away.
            let runs = manifest.runs.iter().rev();
            let objects = Vec::from_iter(runs.flat_map(|run| run_objects(run.tables())));
            this.objects.copy_run_objects(objects).await?;
            let checks = manifest.runs.iter().map(|run| this.check_run(manifest.range, run));
            futures::future::try_join_all(checks).await?;
            this.copy_stream_objects(&manifest).await
        })
    }

    async fn check_run(&self, range: HashRange, run: &Run) -> Result<(), ReadError> {
        if self.checked_runs.lock().contains(&run_id(range, run)) {
            return Ok(());
        }
        if self.read_run(&self.objects.to, range, run).await.is_err() {
            self.read_run(&self.objects.from, range, run).await?;
            for table in run.tables() {
                self.objects.mend_table(table).await?;
            }
            self.read_run(&self.objects.to, range, run).await?;
        }
        self.checked_runs.lock().insert(run_id(range, run));
        Ok(())
    }

    async fn read_run(
        &self,
        bucket: &RetryingStore,
        range: HashRange,
        run: &Run,
    ) -> Result<(), ReadError> {
        let run_reader = scan_reader(bucket);
        let runs = slice::from_ref(run);
        let mut scan = Scan::in_any_order(&run_reader, self.seed, range, runs, true).await?;
        while scan.next().await?.is_some() {
            scan.check_blocks().await?;
        }
        Ok(())
    }

    /// Scans the copied runs, and copies the stream objects and packs that they refer to.
    async fn copy_stream_objects(&self, manifest: &Manifest) -> Result<ShardContents, ReadError> {
        let listed = stream_object_pages(&self.objects.to, manifest.range).next(usize::MAX).await;
        let sizes = BTreeMap::from_iter(listed.into_iter().map(|it| (it.key, it.bytes)));
        let mut contents = ShardContents { bytes: manifest.bytes(), ..ShardContents::default() };
        let mut wanted = Vec::new();
        let mut packs = self.copied_packs(manifest).await;
        let run_reader = scan_reader(&self.objects.to);
        let runs = &manifest.runs;
        let mut scan =
            Scan::in_any_order(&run_reader, self.seed, manifest.range, runs, false).await?;
        while let Some(stream) = scan.next().await? {
            contents.streams += u64::from(stream.head.settings().is_some());
            contents.forks.add_stream(&stream.name, &stream.head);
            contents.copies.add_stream(&stream.name, &stream.head);
            for object in stream_objects(&mut scan, &mut packs).await? {
                contents.bytes += object.bytes();
                // A copy that is too short is a torn upload.
                let is_there = sizes.get(&object.key).is_some_and(|&size| size >= object.bytes());
                if !is_there || self.earlier_copies == EarlierCopies::Recheck {
                    wanted.push((object, is_there));
                }
            }
        }
        for (key, PackCopy { copied_bytes, used_bytes, is_wanted, unchecked, .. }) in packs {
            contents.bytes += used_bytes;
            // Without a block to check, a torn copy would pass.
            let is_there = copied_bytes > 0 && !unchecked.is_empty();
            wanted.extend(is_wanted.then_some((StreamObject { key, blocks: unchecked }, is_there)));
        }
        // Small objects first, since compaction joins those and deletes them.
        wanted.sort_by_cached_key(|(object, _)| object.bytes());
        let copies = stream::iter(wanted).map(|(object, is_there)| async move {
            self.objects.copy_stream_object(&object, is_there).await
        });
        // One that is gone does not stop the others, which the shard's next attempt will need too.
        let results: Vec<_> = copies.buffer_unordered(PARALLEL_OBJECTS).collect().await;
        results.into_iter().collect::<Result<(), _>>().map(|()| contents)
    }

    /// The packs in the destination that the shard may refer to.
    async fn copied_packs(&self, manifest: &Manifest) -> BTreeMap<String, PackCopy> {
        let mut packs = BTreeMap::new();
        if manifest.runs.iter().all(|run| run.packs().is_none()) {
            return packs;
        }
        let (bucket, own) = (&self.objects.to, manifest.range);
        for shard in ancestors_with_packs(bucket, own).await.into_iter().chain([own]) {
            // Whoever has copied a pack from before a split may have checked only the other half's blocks.
            let is_trusted = shard == own && self.earlier_copies == EarlierCopies::Trust;
            for listed in pack_pages(bucket, shard).next(usize::MAX).await {
                let copy =
                    PackCopy { copied_bytes: listed.bytes, is_trusted, ..PackCopy::default() };
                packs.insert(listed.key, copy);
            }
        }
        packs
    }
}

/// What one shard needs of a pack, and what the destination has.
#[derive(Default)]
struct PackCopy {
    copied_bytes: u64,
    is_trusted: bool,
    used_bytes: u64,
    /// Whether the pack must be copied or checked.
    is_wanted: bool,
    /// The blocks in use, unless the copy is whole and trusted.
    unchecked: Vec<BlockRef>,
}

/// The objects of the scan's last stream, and those of the deleted streams of its name that compaction has yet
/// to drop. Its blocks in packs are noted in `packs`.
async fn stream_objects(
    scan: &mut Scan<'_>,
    packs: &mut BTreeMap<String, PackCopy>,
) -> Result<Vec<StreamObject>, ReadError> {
    let mut blocks_by_key = BTreeMap::new();
    while let Some(page) = scan.next_extents().await? {
        for RecordSource { extent, .. } in &page.sources {
            let Some(key) = extent.object_key(page.hash, page.stream) else { continue };
            match extent.pack {
                None => {
                    let blocks = blocks_by_key.entry(key).or_insert_with(Vec::new);
                    blocks.extend((!page.is_superseded).then_some(extent.block));
                }
                // A merge that leaves out the run with the deletion may still copy these blocks.
                Some(pack) if page.is_superseded => {
                    let copy = packs.entry(key).or_default();
                    copy.is_wanted |= copy.copied_bytes < pack.bytes.into();
                }
                Some(pack) => {
                    let copy = packs.entry(key).or_default();
                    copy.used_bytes += u64::from(extent.block.stored_bytes);
                    let is_sound = copy.is_trusted && copy.copied_bytes >= pack.bytes.into();
                    copy.is_wanted |= !is_sound;
                    copy.unchecked.extend((!is_sound).then_some(extent.block));
                }
            }
        }
    }
    Ok(blocks_by_key.into_iter().map(|(key, blocks)| StreamObject { key, blocks }).collect())
}
