//! Holds: a restore that deletes live streams keeps prunes away from its backup until it has finished.
//!
//! A restore writes its hold, and *then* checks that the backup is still listed. A prune takes backups off
//! the list, and *then* reads the holds again before it deletes objects. So one of the two sees the other.

use freshet_core::Timestamp;
use freshet_core::codec::Versioned;
use serde::{Deserialize, Serialize};

use super::error::BackupError;
use super::store::{Backup, BackupStore, framed};
use crate::timing::BACKUP_HOLD_LASTS;
use crate::{Put, StoreError, keys};

/// How often a hold is tried. It is not retried for ever, since a restore may have only the right to read.
const HOLD_ATTEMPTS: usize = 3;

/// One restore's hold on a backup, for the streams under one prefix.
#[derive(Serialize, Deserialize)]
pub struct BackupHold {
    backup: Backup,
    restore_id: u64,
    prefix: String,
    since: Timestamp,
}

impl Versioned for BackupHold {
    /// Raise it with that of [`Backup`].
    const VERSION: u8 = 3;
}

impl BackupHold {
    pub fn new(backup: Backup, restore_id: u64, prefix: &str, since: Timestamp) -> Self {
        Self { backup, restore_id, prefix: prefix.to_owned(), since }
    }

    /// Stores the hold. Fails if the backup has been pruned. The inner error says why the store has not
    /// taken the hold.
    pub async fn take(&self, store: &BackupStore) -> Result<Result<(), StoreError>, BackupError> {
        let mut stored = Ok(());
        for _ in 0..HOLD_ATTEMPTS {
            stored =
                store.without_retries.put(&self.key(), vec![framed(self)], Put::Overwrite).await;
            if stored.is_ok() {
                break;
            }
        }
        store
            .read::<Backup>(&keys::backup(self.backup.time))
            .await?
            .ok_or(BackupError::NoBackup)?;
        Ok(stored)
    }

    /// Ends the hold. If that fails, it lapses in time.
    pub async fn release(self, store: &BackupStore) {
        _ = store.without_retries.delete(&[self.key()]).await;
    }

    fn key(&self) -> String {
        keys::backup_hold(self.backup.time, self.restore_id, &self.prefix)
    }
}

/// The backups whose holds have not lapsed by `now`.
pub(super) async fn held_backups(
    store: &BackupStore,
    now: Timestamp,
) -> Result<Vec<Backup>, BackupError> {
    let mut held = Vec::new();
    for key in store.keys_in(keys::BACKUP_HOLDS).await {
        let Some(BackupHold { backup, since, .. }) = store.read(&key).await? else { continue };
        let since = store.bucket.written_at(&key).await.unwrap_or(since);
        held.extend((now.since(since) < BACKUP_HOLD_LASTS).then_some(backup));
    }
    Ok(held)
}
