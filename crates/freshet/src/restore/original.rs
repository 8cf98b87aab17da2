//! Opening the bucket of the cluster that served last, which knows what has been erased or revoked since the backups.

use std::path::Path;

use anyhow::bail;
use clap::Args;
use freshet_host::Host;
use freshet_storage::RetryingStore;
use freshet_storage::backup::{BackupError, BackupSource, BackupStore};

use crate::flags::{LOCAL_FOLDER, LOCAL_SQL, Locations};
use crate::store::{self, StoreUser};
use crate::{bucket_name, log_store};

#[derive(Args)]
pub struct OriginalFlags {
    // It has no default, since a bucket that a cluster has moved out of looks like that of a stopped cluster.
    /// The bucket of the cluster that served last, which is read for later erasures and revocations. After a move or a
    /// restore, that is the new bucket
    #[arg(long, value_name = "URL")]
    original: Option<String>,
    // Lets a restore go on without that bucket. Off because erased streams and revoked tokens then come back. Give it
    // when the bucket is lost. See `journal/bugs/bug-361-restores-undo-erasures.md`.
    /// That bucket is lost, so undo the erasures and revocations since the latest backup
    #[arg(long, conflicts_with = "original")]
    without_original: bool,
}

impl OriginalFlags {
    pub fn is_given(&self) -> bool {
        self.original.is_some() || self.without_original
    }

    /// Fails unless the operator has named the bucket, or has said that it is lost.
    pub async fn open(
        &self,
        host: &Host,
        backups: &BackupStore,
    ) -> anyhow::Result<Option<BackupSource>> {
        if self.without_original {
            eprintln!(
                "Before clients come, repeat the erasures, revocations and suspensions that were made \
                 since the latest backup."
            );
            return Ok(None);
        }
        let bucket_name = backups.source_name().await?.unwrap_or_default();
        let Some(url) = &self.original else {
            bail!(
                "nothing is restored: only the cluster that served last knows the latest erasures and \
                 revocations. Give its bucket with --original. That is {}, unless the cluster has been \
                 moved or restored since. If the bucket is lost, add --without-original",
                bucket_name::to_url(&bucket_name, Path::new(LOCAL_FOLDER))
            );
        };
        // As for a backup, no database is opened.
        let locations = Locations {
            allow_plaintext: false,
            sql: LOCAL_SQL.to_owned(),
            store: url.clone(),
            store_name: None,
        };
        let opened = store::open(&locations, StoreUser::Command).await;
        let (store, _) =
            opened.map_err(|it| BackupError::NoOriginal(it.root_cause().to_string()))?;
        eprintln!("Looking for later erasures and revocations in {url}");
        Ok(Some(BackupSource {
            bucket: RetryingStore::new(store, host.clone()),
            bucket_name,
            open_log_store: log_store::opener_for_command(),
        }))
    }
}
