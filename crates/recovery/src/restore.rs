//! `freshet restore`: makes a new cluster out of a backup.
//!
//! It copies the backup into an empty bucket, and [rebuilds](crate::rebuild()) a database from that. The
//! new cluster so gets its own chain of claims and its own secret for peers, and no address of the
//! original or of the backup.

use std::sync::Arc;

use freshet_host::Host;
use freshet_membership::config::NodeConfig;
use freshet_membership::metadata::retry_until_answered;
use freshet_meta::{Database, Wanted};
use freshet_storage::backup::{
    Backup, BackupError, BackupProgress, BackupStore, LeftOut, fill_bucket, reserve_era,
};
use freshet_storage::wal::StoreOpener;
use freshet_storage::{RetryingStore, Store};

use crate::rebuild::{RebuildConsent, RebuildError, rebuild_in_era};

#[derive(Debug, thiserror::Error)]
pub enum RestoreError {
    #[error("the database holds a cluster already; give --sql an empty one")]
    DatabaseInUse,
    #[error(transparent)]
    Backup(#[from] BackupError),
    #[error(transparent)]
    Rebuild(#[from] RebuildError),
}

/// Restores `backup` into `store` and `database`. Both must be empty, or as an interrupted restore of
/// the same backup has left them.
pub async fn restore(
    host: Host,
    (backups, backup): (&BackupStore, &Backup),
    left_out: &LeftOut,
    store: Arc<dyn Store>,
    database: Arc<dyn Database>,
    config: NodeConfig,
    progress: BackupProgress,
) -> Result<(), RestoreError> {
    if retry_until_answered(&host, || database.identity()).await.is_some() {
        let snapshot = retry_until_answered(&host, || database.metadata_snapshot(&Wanted::Epochs));
        if snapshot.await.pairing.has_bucket() {
            return Err(RestoreError::DatabaseInUse);
        }
    }
    let bucket = RetryingStore::new(store.clone(), host.clone());
    fill_bucket(backups, backup, left_out, (&bucket, &config.bucket_name), progress).await?;
    let no_log_store: StoreOpener = Arc::new(|_| unreachable!("the marker names no log bucket"));
    let era = reserve_era(backups, backup.position.era().max(left_out.latest_era)).await;
    let consent = RebuildConsent::default();
    Ok(rebuild_in_era(bucket, no_log_store, database, config, consent, Some(era), drop).await?)
}
