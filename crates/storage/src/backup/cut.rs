//! Cutting shards: fixing the moment of each that a backup holds.
//!
//! A cut is a root's manifest, its deferred WALs, and a prefix of its node's WAL. The WAL's end is found first,
//! and the root is read afterwards. That order has two effects:
//!
//! - The WAL up to that end has no entry from an adoption that the root does not show.
//! - A writer cannot outrun the reader. If it reuses the keys first, its next marker has them in its
//!   manifests, and the cut needs less of the WAL or none.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use freshet_core::cluster::{ClusterVersion, DeferredLog, Ownership, Shard, deferred_logs};
use freshet_core::stream::{Entry, ShardOutages};
use freshet_core::{BatchNo, Generation, HashRange, HashSeed, LogicalTime, NodeEpoch};
use freshet_host::ThreadPool;
use futures::future::{join, join3, try_join_all};
use parking_lot::Mutex;

use super::copier::run_objects;
use super::cut_note::CutNote;
use super::error::BackupError;
use super::forks::LossSigns;
use super::shard::ShardCopier;
use super::store::BackupStore;
use crate::lsm::TableSizes;
use crate::lsm::checkpoint::Checkpoint;
use crate::markers::{MarkedShard, Root, Roots, UnnamedRuns};
use crate::wal::{
    BatchRange, DeferredReader, KnownLog, LogStores, ReadPurpose, RecoveryBudget, WalReader,
    WantedEntries, add_stored_witnesses,
};
use crate::{ObjectIdAllocator, RetryingStore, timing};

/// The memory for reading WALs.
const WAL_BUDGET_BYTES: usize = 1 << 30;
/// About the most bytes of a WAL's entries that go into one checkpoint.
const CHECKPOINT_BYTES: usize = 32 << 20;
/// A backup sets aside so many serials for its own runs, and each of its checkpoints takes so many of those.
const SERIALS_PER_BACKUP: u64 = 1 << 44;
const SERIALS_PER_CHECKPOINT: u64 = 1 << 18;

pub(super) struct ShardCutter {
    source: RetryingStore,
    store: BackupStore,
    log_stores: LogStores,
    unnamed_runs: UnnamedRuns,
    seed: HashSeed,
    copier: Arc<ShardCopier>,
    budget: RecoveryBudget,
    /// The latest version of the cluster that any cut has found.
    version: Mutex<ClusterVersion>,
    own_serials: Range<u64>,
    next_serial: AtomicU64,
}

/// One shard as a backup holds it.
pub(super) struct ShardCut {
    pub shard: MarkedShard,
    /// A logical time after every change that was acknowledged before the cut was asked for.
    pub end: LogicalTime,
    pub outages: ShardOutages,
    pub loss_signs: LossSigns,
}

/// How far a WAL went when its cut was asked for.
#[derive(Clone)]
struct WalEnd {
    /// No batch from here on had been acknowledged.
    written: BatchNo,
    /// What the objects, reports and runs in the bucket told then.
    known: KnownLog,
}

impl WalEnd {
    /// Begins to read the WAL from the trim point of a `root` that was read after this end was found. The reader
    /// looks a window further, where the keys of the last batches would be if they were lost.
    async fn read(
        &self,
        log_stores: &LogStores,
        budget: &RecoveryBudget,
        root: &Root,
    ) -> WalReader {
        let known = root.wal().witnessed(self.known.stated, &self.known.rings);
        let purpose = ReadPurpose::Observe { limit: self.written + u64::from(known.log.window) };
        WalReader::open(&log_stores.buckets(&root.body.log_buckets), budget, known, purpose).await
    }

    /// Reads the rest of the WAL. Returns whether all that had been acknowledged has been found, or `false` if
    /// the writer may have trimmed it first. An error describes a gap.
    async fn is_reached(
        &self,
        source: &RetryingStore,
        mut reader: WalReader,
    ) -> Result<bool, BackupError> {
        reader.skip_to_end().await?;
        let (next, outcome) = (reader.next(), reader.outcome());
        drop(reader);
        if next >= self.written && outcome.is_ok() {
            return Ok(true);
        }
        // A marker precedes every reuse or deletion of a key. So if the roots still need the next batch, its
        // key has been left alone: the batch was not durable yet, or else it is lost.
        let needed_from = read_roots(source).await?.need_wal_from(self.known.log.node);
        if needed_from.is_none_or(|from| from > next) {
            return Ok(false);
        }
        outcome.map(|_| true).map_err(|gap| BackupError::DamagedCluster(gap.reason))
    }
}

/// Reads the rest of a deferred WAL. Returns `false` if it may have been swept first. An error describes a gap.
async fn is_whole(
    source: &RetryingStore,
    log: &DeferredLog,
    mut reader: DeferredReader,
) -> Result<bool, BackupError> {
    while reader.next_range(0).await?.is_some() {}
    let Some(gap) = reader.gap() else { return Ok(true) };
    drop(reader);
    match read_roots(source).await?.need_wal_from(log.wal.node) {
        Some(_) => Err(BackupError::DamagedCluster(gap.reason)),
        None => Ok(false),
    }
}

/// Reads the roots, and fails unless they describe a whole cluster.
pub(super) async fn read_roots(source: &RetryingStore) -> Result<Roots, BackupError> {
    let roots = Roots::read_checked(source).await;
    match roots.damaged().first() {
        Some(error) => Err(BackupError::in_cluster(error.clone())),
        None if !roots.have_markers() => Err(BackupError::NoCluster),
        None => roots.uncovered().map_or(Ok(roots), |range| Err(BackupError::NoRoot(range))),
    }
}

impl ShardCutter {
    pub fn new(
        source: RetryingStore,
        store: BackupStore,
        log_stores: LogStores,
        unnamed_runs: UnnamedRuns,
        seed: HashSeed,
        copier: Arc<ShardCopier>,
    ) -> Arc<Self> {
        let own_serials =
            ObjectIdAllocator::serials_of_others(source.host().random(), SERIALS_PER_BACKUP);
        Arc::new(Self {
            source,
            store,
            log_stores,
            unnamed_runs,
            seed,
            copier,
            budget: RecoveryBudget::new(WAL_BUDGET_BYTES),
            version: Mutex::default(),
            next_serial: own_serials.start.into(),
            own_serials,
        })
    }

    /// The cluster's version that a reader of the cuts so far must support.
    pub fn version(&self) -> ClusterVersion {
        *self.version.lock()
    }

    /// Cuts the shards that cover `ranges`. Each has every change that was acknowledged before this call.
    /// The keys of the [cut notes](mod@super::prune) that it leaves are added to `notes`.
    pub async fn cut(
        self: &Arc<Self>,
        mut ranges: Vec<HashRange>,
        notes: &mut Vec<String>,
    ) -> Result<Vec<ShardCut>, BackupError> {
        let mut wal_ends = BTreeMap::<_, WalEnd>::new();
        let mut shards = Vec::new();
        while !ranges.is_empty() {
            let roots = read_roots(&self.source).await?;
            let version = self.version().max(roots.version()?);
            *self.version.lock() = version;
            let by_node = roots_within(&roots, &std::mem::take(&mut ranges));
            let (listed, unlisted): (Vec<_>, Vec<_>) =
                by_node.into_values().partition(|roots| wal_ends.contains_key(&roots[0].node));
            if !listed.is_empty() {
                let shards = Vec::from_iter(listed.iter().flatten().map(narrowed));
                let note = CutNote { shards, own_serials: self.own_serials.clone() };
                notes.push(note.leave(&self.store).await);
            }
            let cuts = listed.iter().map(|roots| {
                let cut = self.clone().cut_node(roots.clone(), wal_ends[&roots[0].node].clone());
                self.source.host().spawn(ThreadPool::Compute, cut)
            });
            let listings = unlisted.iter().map(|roots| self.list_wal(&roots[0]));
            let (cuts, ends) = join(try_join_all(cuts), try_join_all(listings)).await;
            wal_ends.extend(ends?);
            for (roots, cut) in listed.iter().zip(cuts?) {
                match cut {
                    Some(cut) => shards.extend(cut),
                    None => ranges.extend(roots.iter().map(|root| root.range)),
                }
            }
            ranges.extend(unlisted.iter().flatten().map(|root| root.range));
        }
        Ok(shards)
    }

    async fn list_wal(&self, root: &Root) -> Result<(NodeEpoch, WalEnd), BackupError> {
        let in_runs = self.unnamed_runs.wal_end(root.node);
        Ok((root.node, list_wal(&self.source, &self.log_stores, root, in_runs).await?))
    }

    /// Cuts the shards of one node. Returns `None` if its WAL has been trimmed meanwhile.
    async fn cut_node(
        self: Arc<Self>,
        roots: Vec<Root>,
        wal_end: WalEnd,
    ) -> Result<Option<Vec<ShardCut>>, BackupError> {
        let now = self.source.host().wall();
        let tables = roots.iter().flat_map(|root| &root.shard().tables);
        let young = run_objects(tables.filter(|table| now < table.written + timing::YOUNG_RUN));
        // A failure shows again when the shard is copied.
        let young = self.copier.objects.copy_run_objects(young);
        let (batch, outages) = (wal_end.written, Root::outages_of(&roots, &self.source));
        let (shards, outages, _) = join3(self.replay_wal(&roots, wal_end), outages, young).await;
        let cut = |(shard, root): (MarkedShard, &Root)| ShardCut {
            loss_signs: LossSigns::of(root),
            end: LogicalTime { epoch: shard.epoch, batch },
            outages: outages.of(shard.range.start),
            shard,
        };
        Ok(shards?.map(|shards| shards.into_iter().zip(&roots).map(cut).collect()))
    }

    async fn replay_wal(
        &self,
        roots: &[Root],
        wal_end: WalEnd,
    ) -> Result<Option<Vec<MarkedShard>>, BackupError> {
        let mut shards = Vec::from_iter(roots.iter().map(narrowed));
        for (log, awaiting) in deferred_logs(&Vec::from_iter(roots.iter().map(Root::free_shard))) {
            let Some(replayed) = self.replay_deferred(&log, &awaiting).await? else {
                return Ok(None);
            };
            for MarkedShard { range, tables, .. } in replayed {
                let shard = shards.iter_mut().find(|shard| shard.range == range);
                shard.expect("it is one of the roots").tables.extend(tables);
            }
        }
        if wal_end.written < roots[0].body.trim {
            return Ok(Some(shards));
        }
        let mut wal = wal_end.read(&self.log_stores, &self.budget, &roots[0]).await;
        while let Some(range) = wal.next_range_before(wal_end.written, CHECKPOINT_BYTES).await? {
            self.add_checkpoint(roots[0].node, &mut shards, range).await;
        }
        Ok(wal_end.is_reached(&self.source, wal).await?.then_some(shards))
    }

    /// Returns the `awaiting` shards with the runs of an earlier owner's WAL alone, or `None` if that WAL has been
    /// swept meanwhile.
    async fn replay_deferred(
        &self,
        log: &DeferredLog,
        awaiting: &[Shard],
    ) -> Result<Option<Vec<MarkedShard>>, BackupError> {
        let without_runs = |&Shard { range, epoch, .. }: &Shard| MarkedShard {
            range,
            adopted_under: Generation::default(),
            epoch,
            tables: Vec::new(),
        };
        let mut shards = Vec::from_iter(awaiting.iter().map(without_runs));
        let wanted = WantedEntries::of(self.seed, awaiting);
        let mut wal =
            DeferredReader::open(&self.source, &self.log_stores, &self.budget, log, wanted).await;
        while let Some(range) = wal.next_range(CHECKPOINT_BYTES).await? {
            self.add_checkpoint(log.wal.node, &mut shards, range).await;
        }
        Ok(is_whole(&self.source, log, wal).await?.then_some(shards))
    }

    /// Writes those of the entries that belong to `shards` into the destination, as one more run of
    /// each. The objects are named after `node`.
    pub async fn add_checkpoint(
        &self,
        node: NodeEpoch,
        shards: &mut [MarkedShard],
        BatchRange { mut batches, end }: BatchRange,
    ) {
        let index_of = |shards: &[MarkedShard], hash| {
            let index = shards.partition_point(|shard| shard.range.last < hash);
            shards.get(index)?.range.contains(hash).then_some(index)
        };
        for batch in &mut batches {
            batch.retain(|entry: &Entry| index_of(shards, self.seed.hash(&entry.name)).is_some());
        }
        let free = |shard: &MarkedShard| Shard::new(shard.range, shard.epoch, Ownership::Free);
        let checkpoint = Checkpoint {
            seed: self.seed,
            sizes: TableSizes { version: self.version(), ..TableSizes::default() },
            stream_object_bytes: usize::MAX,
            shards: &Vec::from_iter(shards.iter().map(free)),
            end,
        };
        let objects = &self.copier.objects;
        let first_serial = self.next_serial.fetch_add(SERIALS_PER_CHECKPOINT, Relaxed);
        let lease = ObjectIdAllocator::on_behalf_from(node, first_serial).lease();
        let written = checkpoint.write(&objects.to, &lease, batches).await;
        for written in written.expect("the other shards' entries have been dropped") {
            objects.add_run_object(written.table.object_key());
            let index = index_of(shards, written.table.hashes.start).expect("it is for a shard");
            shards[index].tables.push(written.table);
        }
    }
}

/// Reads the WALs of these `nodes` as a backup would, and says what is wrong with them. They may be running.
/// Each comes with the durable prefix in its last heartbeat.
pub async fn check_wals(
    source: &RetryingStore,
    log_stores: &LogStores,
    roots: &Roots,
    nodes: &BTreeMap<NodeEpoch, BatchNo>,
) -> Vec<String> {
    let budget = RecoveryBudget::new(WAL_BUDGET_BYTES);
    let check = async |root: &Root, durable: BatchNo| {
        let wal_end = list_wal(source, log_stores, root, durable).await?;
        wal_end.is_reached(source, wal_end.read(log_stores, &budget, root).await).await
    };
    let describe = |error| match error {
        BackupError::DamagedCluster(damage) => damage,
        error => error.to_string(),
    };
    let mut problems = Vec::new();
    for (node, roots) in roots_within(roots, &[HashRange::ALL]) {
        if let Some(&durable) = nodes.get(&node) {
            for (log, _) in deferred_logs(&Vec::from_iter(roots.iter().map(Root::free_shard))) {
                let nothing = WantedEntries::of(roots[0].body.seed, &[]);
                let reader = DeferredReader::open(source, log_stores, &budget, &log, nothing).await;
                problems.extend(is_whole(source, &log, reader).await.err().map(describe));
            }
            problems.extend(check(&roots[0], durable).await.err().map(describe));
        }
    }
    problems
}

/// Finds the end of the root's WAL. The labels of runs, or a heartbeat, show that it has reached `witnessed`.
async fn list_wal(
    source: &RetryingStore,
    log_stores: &LogStores,
    root: &Root,
    witnessed: BatchNo,
) -> Result<WalEnd, BackupError> {
    let buckets = log_stores.buckets(&root.body.log_buckets);
    let mut known = root.wal();
    known.stated = known.stated.max(witnessed);
    let (known, written) = add_stored_witnesses(source, &buckets, known).await;
    if buckets.has_lost_recovery_quorum() {
        return Err(BackupError::LogBucketsLost(root.node));
    }
    Ok(WalEnd { written, known })
}

/// The root's shard, cut down to the root's range.
fn narrowed(root: &Root) -> MarkedShard {
    MarkedShard { range: root.range, ..root.shard().clone() }
}

/// The parts of the roots that lie within `ranges`, by their nodes and in order.
fn roots_within(roots: &Roots, ranges: &[HashRange]) -> BTreeMap<NodeEpoch, Vec<Root>> {
    let mut by_node = BTreeMap::<_, Vec<Root>>::new();
    for root in roots.all() {
        for range in ranges.iter().filter_map(|range| range.overlap(root.range)) {
            let mut part = root.clone();
            part.range = range;
            by_node.entry(root.node).or_default().push(part);
        }
    }
    by_node.values_mut().for_each(|parts| parts.sort_by_key(|part| part.range.start));
    by_node
}
