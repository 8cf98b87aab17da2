//! Reading a whole backup: to check it, or to copy it into the bucket of a new cluster.

use std::sync::Arc;

use freshet_core::{ClusterLife, Generation, NodeEpoch};
use freshet_meta::BucketClaim;
use futures::TryStreamExt;
use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use tokio::sync::Notify;

use super::copier::ObjectCopier;
use super::error::BackupError;
use super::left_out::LeftOut;
use super::progress::BackupProgress;
use super::reader::BackupReader;
use super::shard::{EarlierCopies, ShardCopier};
use super::store::{Backup, BackupStore, SourceIdentity, is_empty_but_for};
use crate::markers::{MarkedShard, MarkerBody, ProgressMarker};
use crate::wal::note_old_log_folders;
use crate::{EpochLiveness, RetryingStore, keys, time_setting};

/// Reads every block of the backup, and checks its checksum and the order of its names.
pub async fn verify(
    store: &BackupStore,
    backup: &Backup,
    progress: BackupProgress,
) -> Result<(), BackupError> {
    store.read::<SourceIdentity>(keys::BACKUP_SOURCE).await?;
    store.read::<BucketClaim>(keys::BACKUP_CLAIM).await?;
    // A copy onto itself reads everything back, and has nothing to write.
    copy_all(store, backup, &store.bucket, None, progress).await?;
    BackupReader::new(store, backup).check_order().await
}

/// Makes an empty `bucket` look like that of a cluster whose one node held the backup's state, and whose
/// database is lost. A rebuild does the rest. This only reads the backup, and goes on where an earlier
/// call with the same backup was interrupted. The streams that are `left_out` are deleted in the new cluster.
pub async fn fill_bucket(
    store: &BackupStore,
    backup: &Backup,
    left_out: &LeftOut,
    (bucket, bucket_name): (&RetryingStore, &str),
    progress: BackupProgress,
) -> Result<(), BackupError> {
    // The first marker keeps nodes out meanwhile, and says which backup the objects are from.
    let begun = ProgressMarker {
        node: NodeEpoch(backup.position.0),
        commits: backup.time.0,
        position: backup.position,
        ..ProgressMarker::default()
    };
    let complete = ProgressMarker { serial: 1, shards: backup.shards.len() as u64, ..begun };
    let liveness = Arc::new(RestoreLiveness {
        bucket: bucket.clone(),
        begun,
        complete,
        overtaken: Notify::new(),
    });
    let markers = ProgressMarker::list(bucket).await;
    let is_resumed = markers.contains(&begun) && liveness.are_own(&markers);
    if !is_resumed && !is_empty_but_for(bucket, &[]).await {
        return Err(BackupError::NotEmpty("--store"));
    }
    let id = &left_out.succession.begin(store, bucket, is_resumed).await?;
    begun.save(bucket, &MarkerBody::default()).await;
    let liveness = &liveness;
    let fill = |bucket| async move {
        copy_all(store, backup, &bucket, Some(liveness.clone()), progress).await?;
        left_out.succession.finish(store, (&bucket, bucket_name), id).await?;
        mark(backup, left_out, &bucket, liveness).await;
        Ok(())
    };
    tokio::select! {
        biased;
        () = liveness.overtaken.notified() => Err(BackupError::Overtaken),
        filled = bucket.with_landmark(begun.to_string(), fill) => {
            filled.ok_or(BackupError::Swapped("--store"))?
        }
    }
}

/// Shows that no node has run in the bucket, as one may once another run has finished this restore. So a blank that this
/// run has written is older than every purge, which deletes it.
struct RestoreLiveness {
    bucket: RetryingStore,
    /// The markers of the restore's beginning, and of the end of its copying.
    begun: ProgressMarker,
    complete: ProgressMarker,
    overtaken: Notify,
}

impl RestoreLiveness {
    /// Whether runs of this restore can have written all of the `markers`.
    fn are_own(&self, markers: &[ProgressMarker]) -> bool {
        markers.iter().all(|it| {
            let complete = ProgressMarker { serial: it.serial, ..self.complete };
            [self.begun, complete, ProgressMarker::of_rebuild(it.generation)].contains(it)
        })
    }
}

impl EpochLiveness for RestoreLiveness {
    fn confirm(&self) -> BoxFuture<'_, ()> {
        Box::pin(async {
            if !self.are_own(&ProgressMarker::list(&self.bucket).await) {
                self.overtaken.notify_one();
                std::future::pending().await
            }
        })
    }
}

/// Saves the marker that says that the backup's copy in `bucket` is complete.
async fn mark(
    backup: &Backup,
    left_out: &LeftOut,
    bucket: &RetryingStore,
    liveness: &Arc<RestoreLiveness>,
) {
    note_old_log_folders(bucket, &left_out.log_folders).await;
    if backup.time_setting.version > 0 {
        time_setting::save(bucket, &backup.time_setting).await;
    }

    let restored =
        |shard: &MarkedShard| MarkedShard { adopted_under: Generation(0), ..shard.clone() };
    let mut shards = Vec::from_iter(backup.shards.iter().map(restored));
    left_out.apply_to(backup, bucket, liveness.clone(), &mut shards).await;
    let body = MarkerBody {
        version: backup.version,
        seed: backup.seed,
        window: 1,
        floor: MarkerBody::FLOOR_OF_RESTORE,
        shards,
        outages: backup.outages.clone(),
        life: Some(ClusterLife::new(|| bucket.host().random())),
        ..MarkerBody::default()
    };
    let mut complete = liveness.complete;
    while !complete.save(bucket, &body).await {
        complete.serial += 1;
    }
}

async fn copy_all(
    store: &BackupStore,
    backup: &Backup,
    to: &RetryingStore,
    liveness: Option<Arc<dyn EpochLiveness>>,
    progress: BackupProgress,
) -> Result<(), BackupError> {
    let mut objects = ObjectCopier::open(&store.bucket, to, progress.clone()).await;
    objects.liveness = liveness;
    let copier = ShardCopier::new(objects, backup.seed, EarlierCopies::Recheck);
    let copies = backup.shards.iter().map(|shard| {
        let task = copier.copy(shard.manifest());
        let share = shard.range.share();
        async move { task.await.map(|_| share) }
    });
    let mut copies = FuturesUnordered::from_iter(copies);
    while let Some(share) = copies.try_next().await.map_err(BackupError::in_backup)? {
        progress.update(|counts| counts.share_done += share);
    }
    Ok(())
}
