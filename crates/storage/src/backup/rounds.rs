//! Taking a backup, in rounds like the pre-copy of a live migration.
//!
//! A round cuts and copies every shard, and cuts again those of which the cluster has deleted an object
//! meanwhile. So each round makes a whole backup, however long it takes, but its cuts may be hours
//! apart. The next round has less to copy, and so has closer cuts. Rounds go on while that gap halves.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use freshet_core::cluster::SupportedVersions;
use freshet_core::stream::OutagesByShard;
use freshet_core::{
    Generation, HashRange, HashSeed, LogPosition, NodeEpoch, StreamName, Timestamp,
};
use futures::StreamExt;
use futures::stream::FuturesUnordered;

use super::copier::ObjectCopier;
use super::cut::{ShardCut, ShardCutter, read_roots};
use super::deletions::{UnloggedDeletion, end_of_new_epoch, log_in_new_epoch};
use super::error::BackupError;
use super::forks::{ForkGraph, OrphanSearch};
use super::progress::BackupProgress;
use super::prune::PruneNote;
use super::reader::BackupReader;
use super::restored_copies::{CopyRepairs, RecentCopies};
use super::shard::{EarlierCopies, ShardContents, ShardCopier};
use super::store::{Backup, BackupStore, SourceIdentity};
use super::succession::back_up_notes;
use crate::markers::{
    Adoptions, DatabaseWitness, MarkedShard, MarkerBody, ProgressMarker, Roots, UnnamedRuns,
};
use crate::wal::{GapReport, LogStores, StoreOpener, old_log_folders, replace_old_log_folders};
use crate::{Put, ReadError, RetryingStore, claim, keys, time_setting, timing};

/// The cluster to back up.
#[derive(Clone)]
pub struct BackupSource {
    /// It is only read.
    pub bucket: RetryingStore,
    pub bucket_name: String,
    pub open_log_store: StoreOpener,
}

impl BackupSource {
    /// Opens the log buckets of the `roots`, and reads the runs that those do not name. Fails if a root is stale.
    pub(super) async fn find_wals(
        &self,
        roots: &Roots,
    ) -> Result<(LogStores, UnnamedRuns), BackupError> {
        let MarkerBody { seed, life, .. } = *roots.latest_body();
        let log_stores = LogStores::new(&self.bucket, self.open_log_store.clone());
        log_stores.set_folder(keys::log_bucket_folder(seed, &self.bucket_name, life));
        let (runs, unreadable) = UnnamedRuns::read(&self.bucket, roots).await;
        if let Some(object) = unreadable {
            return Err(BackupError::in_cluster(object.into()));
        }
        match Adoptions::find_stale_root(&self.bucket, &log_stores, roots, &runs).await {
            Some(range) => Err(BackupError::NoRoot(range)),
            None => Ok((log_stores, runs)),
        }
    }

    /// The same bucket, under the name that its nodes last had for it. After a move, that is not the backups' name.
    pub(super) fn as_named_in(&self, roots: &Roots) -> Self {
        let recorded = roots.latest_body().bucket_name.as_ref();
        Self {
            bucket: self.bucket.clone(),
            bucket_name: recorded.unwrap_or(&self.bucket_name).clone(),
            open_log_store: self.open_log_store.clone(),
        }
    }

    /// The folders in log buckets that may have records of this cluster: its own, and those of its originals.
    pub(super) async fn log_folders(&self, roots: &Roots) -> BTreeSet<String> {
        &roots.log_folders(&self.bucket_name) | &old_log_folders(&self.bucket).await
    }
}

/// A complete copy of every shard.
struct CopyRound {
    /// When the first cut began.
    time: Timestamp,
    /// What the clock of the cluster's store showed then, if it has one.
    source_time: Option<Timestamp>,
    /// How much later the last cut ended.
    window: Duration,
    shards: Vec<MarkedShard>,
    outages: OutagesByShard,
    contents: ShardContents,
    /// The keys of its own [cut notes](mod@super::prune), and of those that were there before it.
    cut_notes: Vec<String>,
}

struct BackupJob {
    seed: HashSeed,
    source: RetryingStore,
    store: BackupStore,
    cutter: Arc<ShardCutter>,
    copier: Arc<ShardCopier>,
}

/// Takes a backup. If it is interrupted, the next one goes on with the objects that it has copied.
///
/// It fails if the source lacks something that the `witness` tells of, which must have been read before this call.
pub async fn take(
    source: BackupSource,
    witness: &DatabaseWitness,
    store: &BackupStore,
    earlier_copies: EarlierCopies,
    progress: BackupProgress,
) -> Result<Backup, BackupError> {
    let cluster = source.bucket.clone();
    let first_claim = keys::claim(Generation(1));
    cluster.get(&first_claim, 0).await.ok_or(BackupError::NoCluster)?;
    let work = |bucket| {
        take_from(BackupSource { bucket, ..source }, witness, store, earlier_copies, progress)
    };
    cluster.with_landmark(first_claim, work).await.ok_or(BackupError::Swapped("--store"))?
}

/// Takes a backup of a source whose bucket has a landmark.
async fn take_from(
    source: BackupSource,
    witness: &DatabaseWitness,
    store: &BackupStore,
    earlier_copies: EarlierCopies,
    progress: BackupProgress,
) -> Result<Backup, BackupError> {
    let roots = read_roots(&source.bucket).await?;
    if roots.version()? < SupportedVersions::THIS_RELEASE.oldest {
        return Err(BackupError::OlderCluster);
    }
    if let Some(report) = GapReport::read_audited(&source.bucket).await.pop() {
        return Err(BackupError::AuditedGap(report.reason));
    }
    if let Some(&range) = witness.stale_roots(&source.bucket).await.first() {
        return Err(BackupError::NoRoot(range));
    }
    let (log_stores, runs) = source.find_wals(&roots).await?;
    let log_folders = source.log_folders(&roots).await;
    let runs = runs.and_witness(witness);
    let BackupSource { bucket: source, bucket_name, .. } = source;
    let seed = roots.latest_body().seed;
    let first_claim = claim::read(&source, Generation(1)).await.and_then(|found| found.claim);
    store.reserve_for(&SourceIdentity { bucket_name, first_claim }).await?;
    let copy = |store: BackupStore| async move {
        replace_old_log_folders(&store.bucket, &log_folders).await;
        back_up_notes(&source, &store).await;
        take_into(&store, source, log_stores, runs, seed, earlier_copies, progress).await
    };
    store.with_landmark(copy).await
}

/// Takes a backup into a `store` that is reserved for the `source`.
async fn take_into(
    store: &BackupStore,
    source: RetryingStore,
    log_stores: LogStores,
    runs: UnnamedRuns,
    seed: HashSeed,
    earlier_copies: EarlierCopies,
    progress: BackupProgress,
) -> Result<Backup, BackupError> {
    store.follow_claims(&source).await?;
    let last_prune = PruneNote::read(store).await?;
    let earlier_backups = store.keys_in(keys::BACKUPS).await;
    let objects = ObjectCopier::open(&source, &store.bucket, progress).await;
    let copier = ShardCopier::new(objects, seed, earlier_copies);
    if earlier_copies == EarlierCopies::Trust
        && let Ok(latest) = store.find(None).await
    {
        copier.trust_runs_of(&latest);
    }
    let cutter =
        ShardCutter::new(source.clone(), store.clone(), log_stores, runs, seed, copier.clone());
    let job = BackupJob { seed, source, store: store.clone(), cutter, copier };

    let narrowest = job.narrowest_round().await?;
    let mut round = job.keep_orphaned_forks(narrowest).await?;
    let cut_notes = std::mem::take(&mut round.cut_notes);
    let own_note = cut_notes.last().expect("each round leaves a note");
    let store_time = store.bucket.written_at(own_note).await.or(round.source_time);
    let mut backup = job.finish(round, store_time).await?;
    for (key, mut redated) in redate_from_future(store, earlier_backups, backup.time).await? {
        tracing::warn!(key, "a backup was dated in the future; giving it its store's time");
        publish_unless_pruned(store, &mut redated, &last_prune).await?;
        store.bucket.delete(&[key]).await;
    }
    publish_unless_pruned(store, &mut backup, &last_prune).await?;
    store.bucket.delete(&cut_notes).await;
    Ok(backup)
}

/// Those of the `earlier` backups that are dated after one that began at `time`, each with its key,
/// and with the times of its store's clock in place of its machine's.
///
/// A prune and a restore go by the times of the backups, so those must be in the true order. It takes
/// two clocks to overrule a machine's: this fails unless the store's puts the backup before `time` too.
async fn redate_from_future(
    store: &BackupStore,
    mut earlier: Vec<String>,
    time: Timestamp,
) -> Result<Vec<(String, Backup)>, BackupError> {
    let from_future = earlier.split_off(earlier.partition_point(|key| *key <= keys::backup(time)));
    let mut redated = Vec::new();
    if from_future.is_empty() {
        return Ok(redated);
    }
    let mut previous = store.find(Some(time)).await.map_or(Timestamp(0), |backup| backup.time);
    for key in from_future {
        let Ok(Some(mut backup @ Backup { store_time: Some(store_time), .. })) =
            store.read_listed(&key).await
        else {
            return Err(BackupError::DatedLater(key));
        };
        let window = backup.until.since(backup.time);
        let began = store_time.0.saturating_sub(window.as_millis() as u64);
        backup.time = Timestamp(began.max(previous.0 + 1));
        backup.until = backup.time.max(store_time) + window + timing::STORE_CLOCK_RESOLUTION;
        if backup.time >= time {
            return Err(BackupError::DatedLater(key));
        }
        previous = backup.time;
        redated.push((key, backup));
    }
    Ok(redated)
}

/// Lists the backup, unless a prune after `last_prune` may have deleted objects of it.
async fn publish_unless_pruned(
    store: &BackupStore,
    backup: &mut Backup,
    last_prune: &PruneNote,
) -> Result<(), BackupError> {
    let pending = backup.clone();
    store.write(keys::BACKUP_PENDING, &pending, Put::Overwrite).await;
    if PruneNote::read(store).await? != *last_prune {
        return Err(BackupError::Pruning);
    }
    store.publish(backup).await?;
    // A prune that has begun since has spared this backup, unless another took its place as pending.
    if PruneNote::read(store).await? != *last_prune
        && store.read(keys::BACKUP_PENDING).await? != Some(pending)
    {
        store.bucket.delete(&[keys::backup(backup.time)]).await;
        return Err(BackupError::Pruning);
    }
    Ok(())
}

impl BackupJob {
    async fn narrowest_round(&self) -> Result<CopyRound, BackupError> {
        let mut round = self.copy_round().await?;
        while round.window > timing::NARROW_BACKUP_WINDOW {
            let next = self.copy_round().await?;
            let has_halved = next.window <= round.window / 2;
            if next.window <= round.window {
                round = next;
            }
            if !has_halved {
                break;
            }
        }
        Ok(round)
    }

    /// Makes more rounds while the last may have [orphaned forks](super::forks), and keeps those.
    async fn keep_orphaned_forks(&self, mut round: CopyRound) -> Result<CopyRound, BackupError> {
        let mut search = OrphanSearch::default();
        while !search.settle(&mut round.contents.forks) {
            round = self.copy_round().await?;
        }
        Ok(round)
    }

    async fn copy_round(&self) -> Result<CopyRound, BackupError> {
        let host = self.source.host();
        let progress = &self.copier.objects.progress;
        progress.update(|counts| (counts.rounds, counts.share_done) = (counts.rounds + 1, 0.0));
        let began = host.now();
        let mut round = CopyRound {
            time: host.wall(),
            source_time: match self.source.date().await {
                None => time_setting::by_uptime(&self.source).await,
                date => date,
            },
            window: Duration::ZERO,
            shards: Vec::new(),
            outages: OutagesByShard::default(),
            contents: ShardContents::default(),
            cut_notes: self.store.keys_in(keys::BACKUP_CUTS).await,
        };
        // The objects that were gone, each with the shard that needed it.
        let mut gone = BTreeSet::new();
        let mut pending = vec![HashRange::ALL];
        while !pending.is_empty() {
            let cuts = self.cutter.cut(std::mem::take(&mut pending), &mut round.cut_notes).await?;
            round.window = host.now() - began;
            let copy = |cut: ShardCut| {
                let task = self.copier.copy(cut.shard.manifest());
                async move { (cut, task.await) }
            };
            let mut copies = FuturesUnordered::from_iter(cuts.into_iter().map(copy));
            while let Some((ShardCut { shard, end, outages, loss_signs }, copied)) =
                copies.next().await
            {
                match copied {
                    Ok(mut contents) => {
                        contents.forks.note_cut(end, loss_signs);
                        progress.update(|counts| counts.share_done += shard.range.share());
                        round.contents.add(contents, round.window);
                        round.outages.add(shard.range, outages.as_slice());
                        round.shards.push(shard);
                    }
                    // If a later root still refers to the object, it was not collected, but lost.
                    Err(ReadError::Gone(key)) if gone.insert((shard.range.start, key.clone())) => {
                        progress.update(|counts| counts.restarts += 1);
                        pending.push(shard.range);
                    }
                    Err(error) => return Err(BackupError::in_cluster(error)),
                }
            }
        }
        round.shards.sort_by_key(|shard| shard.range.start);
        Ok(round)
    }

    /// Makes one more round, if some restored streams may [lack their links](super::restored_copies).
    async fn check_copies(
        &self,
        backup: &mut Backup,
        copies: RecentCopies,
    ) -> Result<CopyRepairs, BackupError> {
        if copies.is_empty() {
            return Ok(CopyRepairs::default());
        }
        let CopyRound { time, window, shards, .. } = self.copy_round().await?;
        let later = BackupReader::new(&self.store, &Backup { shards, ..backup.clone() });
        let repairs = copies.compare(&BackupReader::new(&self.store, backup), &later).await?;
        if !repairs.deleted.is_empty() {
            backup.until = backup.until.max(time + window);
        }
        Ok(repairs)
    }

    /// Deletes the forks that are [dangling or narrowed away](super::forks), and makes the `repairs`, in one more run of
    /// their shards.
    async fn reconcile_cuts(
        &self,
        backup: &mut Backup,
        forks: &ForkGraph,
        mut repairs: CopyRepairs,
    ) {
        let mut deletions = std::mem::take(&mut repairs.deleted);
        backup.streams -= deletions.len() as u64;
        let dangling = forks.dangling().map(|fork| (fork, false));
        let deleted = forks.narrowed_away().map(|fork| (fork, fork.has_forks));
        for (fork, stays_for_its_forks) in dangling.chain(deleted) {
            tracing::info!(name = %fork.name, "left out a fork whose records its source does not keep");
            let (name, id) = (fork.name.clone(), fork.id);
            deletions.push(UnloggedDeletion { name, id, at: backup.time, stays_for_its_forks });
            backup.streams -= u64::from(fork.is_visible);
        }
        let mut logged =
            log_in_new_epoch(&mut backup.shards, self.seed, backup.position, deletions);
        let time_of = |name: &StreamName| end_of_new_epoch(&backup.shards, self.seed, name);
        logged.batches[0].extend(repairs.into_entries(backup.time, time_of));
        self.cutter.add_checkpoint(NodeEpoch(backup.position.0), &mut backup.shards, logged).await;
        backup.version = self.cutter.version();
    }

    async fn finish(
        &self,
        round: CopyRound,
        store_time: Option<Timestamp>,
    ) -> Result<Backup, BackupError> {
        let markers = ProgressMarker::list(&self.source).await;
        let reached = markers.iter().map(|marker| marker.position.max(LogPosition(marker.node.0)));
        let position = reached.max().ok_or(BackupError::NoCluster)?;
        let CopyRound { time, window, shards, outages, contents, .. } = round;
        let ShardContents { streams, bytes, forks, copies } = contents;
        let mut backup = Backup {
            version: self.cutter.version(),
            time,
            until: time + window,
            streams,
            bytes,
            seed: self.seed,
            position,
            shards,
            store_time,
            // It is read after the cuts, so that it has every step that came before them.
            time_setting: time_setting::read(&self.source).await.unwrap_or_default(),
            outages,
        };
        let repairs = self.check_copies(&mut backup, copies).await?;
        self.reconcile_cuts(&mut backup, &forks, repairs).await;
        Ok(backup)
    }
}
