//! Finding the bucket of the cluster that was backed up, which knows what has been erased or revoked since.

use std::path::Path;

use clap::Args;
use freshet_host::Host;
use freshet_storage::RetryingStore;
use freshet_storage::backup::{BackupError, BackupSource, BackupStore, check_original};

use crate::flags::{LOCAL_FOLDER, LOCAL_SQL, Locations};
use crate::store::{self, StoreUser};
use crate::{bucket_name, log_store};

#[derive(Args)]
pub struct OriginalFlags {
    /// The bucket of the cluster that was backed up, which is read for later erasures and revocations [default: the one
    /// that the backups name]
    #[arg(long, value_name = "URL", conflicts_with = "prefix")]
    original: Option<String>,
    // Lets a restore go on without that bucket. Off because erased streams and revoked tokens then come back. Give it
    // when the bucket is lost. See `journal/bug-361-restores-undo-erasures.md`.
    /// That bucket is lost, so undo the erasures and revocations since the latest backup
    #[arg(long, conflicts_with_all = ["prefix", "original"])]
    without_original: bool,
}

impl OriginalFlags {
    pub async fn open(
        &self,
        host: &Host,
        backups: &BackupStore,
    ) -> Result<Option<BackupSource>, BackupError> {
        if self.without_original {
            eprintln!(
                "Before clients use the new cluster, repeat the erasures, revocations and suspensions \
                 that were made since the latest backup."
            );
            return Ok(None);
        }
        let unnamed = || BackupError::NoOriginal("the backups have lost its name".to_owned());
        let bucket_name = backups.source_name().await?.ok_or_else(unnamed)?;
        let named = || bucket_name::to_url(&bucket_name, Path::new(LOCAL_FOLDER));
        // As for a backup, no database is opened.
        let locations = Locations {
            allow_plaintext: false,
            sql: LOCAL_SQL.to_owned(),
            store: self.original.clone().unwrap_or_else(named),
            store_name: None,
        };
        let opened = store::open(&locations, StoreUser::Command).await;
        let (store, _) =
            opened.map_err(|it| BackupError::NoOriginal(it.root_cause().to_string()))?;
        eprintln!("Looking for later erasures and revocations in {}", locations.store);
        let original = BackupSource {
            bucket: RetryingStore::new(store, host.clone()),
            bucket_name,
            open_log_store: log_store::opener_for_command(),
        };
        check_original(&original, backups).await?;
        Ok(Some(original))
    }
}
