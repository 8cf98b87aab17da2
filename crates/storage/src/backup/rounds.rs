//! Taking a backup, in rounds like the pre-copy of a live migration.
//!
//! A round cuts and copies every shard, and cuts again those of which the cluster has deleted an object
//! meanwhile. So each round makes a whole backup, however long it takes, but its cuts may be hours
//! apart. The next round has less to copy, and so has closer cuts. Rounds go on while that gap halves.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use freshet_core::stream::{Change, Entry};
use freshet_core::{
    BatchNo, Generation, HashRange, HashSeed, LogPosition, LogicalTime, NodeEpoch, Timestamp,
};
use futures::StreamExt;
use futures::stream::FuturesUnordered;

use super::copier::ObjectCopier;
use super::cut::{ShardCutter, read_roots};
use super::error::BackupError;
use super::progress::BackupProgress;
use super::prune::PruneNote;
use super::shard::{EarlierCopies, ShardContents, ShardCopier};
use super::store::{Backup, BackupStore, SourceIdentity};
use crate::markers::{MarkedShard, ProgressMarker};
use crate::wal::{BatchRange, LogStores, StoreOpener};
use crate::{Put, ReadError, RetryingStore, claim, keys, timing};

/// The cluster to back up.
pub struct BackupSource {
    /// It is only read.
    pub bucket: RetryingStore,
    pub bucket_name: String,
    pub open_log_store: StoreOpener,
}

/// A complete copy of every shard.
struct CopyRound {
    /// When the first cut began.
    time: Timestamp,
    /// How much later the last cut ended.
    window: Duration,
    shards: Vec<MarkedShard>,
    contents: ShardContents,
}

struct BackupJob {
    seed: HashSeed,
    source: RetryingStore,
    cutter: Arc<ShardCutter>,
    copier: Arc<ShardCopier>,
}

/// Takes a backup. If it is interrupted, the next one goes on with the objects that it has copied.
pub async fn take(
    BackupSource { bucket: source, bucket_name, open_log_store }: BackupSource,
    store: &BackupStore,
    earlier_copies: EarlierCopies,
    progress: BackupProgress,
) -> Result<Backup, BackupError> {
    let seed = read_roots(&source).await?.all()[0].body.seed;
    let log_stores = LogStores::new(&source, open_log_store, seed, &bucket_name);
    let first_claim = claim::read(&source, Generation(1)).await.and_then(|found| found.claim);
    store.reserve_for(&SourceIdentity { bucket_name, first_claim }).await?;
    let last_prune = PruneNote::read(store).await?;
    if last_prune.is_unfinished {
        return Err(BackupError::Pruning);
    }
    let objects = ObjectCopier::open(&source, &store.bucket, progress).await;
    let copier = ShardCopier::new(objects, seed, earlier_copies);
    if earlier_copies == EarlierCopies::Trust
        && let Ok(latest) = store.find(None).await
    {
        copier.trust_runs_of(&latest);
    }
    let cutter = ShardCutter::new(source.clone(), log_stores, seed, copier.clone());
    let job = BackupJob { seed, source, cutter, copier };

    let mut round = job.copy_round().await?;
    while round.window > timing::NARROW_BACKUP_WINDOW {
        let next = job.copy_round().await?;
        let has_halved = next.window <= round.window / 2;
        if next.window <= round.window {
            round = next;
        }
        if !has_halved {
            break;
        }
    }
    let mut backup = job.finish(round).await?;
    store.write(keys::BACKUP_PENDING, &backup, Put::Overwrite).await;
    if PruneNote::read(store).await? != last_prune {
        return Err(BackupError::Pruning);
    }
    store.publish(&mut backup).await?;
    Ok(backup)
}

impl BackupJob {
    async fn copy_round(&self) -> Result<CopyRound, BackupError> {
        let host = self.source.host();
        let progress = &self.copier.objects.progress;
        progress.update(|counts| (counts.rounds, counts.share_done) = (counts.rounds + 1, 0.0));
        let began = host.now();
        let mut round = CopyRound {
            time: host.wall(),
            window: Duration::ZERO,
            shards: Vec::new(),
            contents: ShardContents::default(),
        };
        // The objects that were gone, each with the shard that needed it.
        let mut gone = BTreeSet::new();
        let mut pending = vec![HashRange::ALL];
        while !pending.is_empty() {
            let shards = self.cutter.cut(std::mem::take(&mut pending)).await?;
            round.window = host.now() - began;
            let copy = |shard: MarkedShard| {
                let task = self.copier.copy(shard.manifest());
                async move { (shard, task.await) }
            };
            let mut copies = FuturesUnordered::from_iter(shards.into_iter().map(copy));
            while let Some((shard, copied)) = copies.next().await {
                match copied {
                    Ok(contents) => {
                        progress.update(|counts| counts.share_done += shard.range.share());
                        round.contents.add(contents);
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

    /// Deletes the [dangling](super::forks) forks, in one more run of their shards.
    async fn delete_dangling_forks(&self, node: NodeEpoch, round: &mut CopyRound) {
        let CopyRound { time, shards, contents, .. } = round;
        let end = BatchNo(u64::MAX);
        let mut entries = Vec::new();
        for fork in contents.forks.dangling() {
            tracing::info!(name = %fork.name, "left out a fork that its source has no reference to");
            let hash = self.seed.hash(&fork.name);
            let epoch = shards[shards.partition_point(|shard| shard.range.last < hash)].epoch;
            let change = Change::Delete { cleared: LogicalTime { epoch, batch: end }, at: *time };
            entries.push(Entry { name: fork.name.clone(), stream: fork.id, change });
            contents.streams -= u64::from(fork.is_visible);
        }
        self.cutter.add_checkpoint(node, shards, BatchRange { batches: vec![entries], end }).await;
    }

    async fn finish(&self, mut round: CopyRound) -> Result<Backup, BackupError> {
        let markers = ProgressMarker::list(&self.source).await;
        let reached = markers.iter().map(|marker| marker.position.max(LogPosition(marker.node.0)));
        let position = reached.max().ok_or(BackupError::NoCluster)?;
        self.delete_dangling_forks(NodeEpoch(position.0), &mut round).await;
        let CopyRound { time, window, shards, contents } = round;
        let ShardContents { streams, bytes, .. } = contents;
        Ok(Backup { time, until: time + window, streams, bytes, seed: self.seed, position, shards })
    }
}
