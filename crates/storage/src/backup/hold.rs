//! Holds: a restore that deletes live streams keeps prunes away from its backup until it has finished.
//!
//! A restore writes its hold, and *then* checks that the backup is still listed. A prune takes backups off
//! the list, and *then* reads the holds again before it deletes objects. So one of the two sees the other.
//!
//! So a held backup can be whole, and yet off the list. A hold that has passed the check is therefore
//! *confirmed* with a second object, by which later runs find the backup.

use freshet_core::Timestamp;
use freshet_core::cluster::ClusterVersion;
use freshet_core::codec::{self, DecodeError, Versioned};
use serde::{Deserialize, Serialize};

use super::error::BackupError;
use super::store::{Backup, BackupStore, framed};
use crate::timing::BACKUP_HOLD_LASTS;
use crate::{Put, StoreError, keys};

/// How often a hold is tried. It is not retried for ever, since a restore may have only the right to read.
const HOLD_ATTEMPTS: usize = 3;

/// What the key of a hold's confirmation ends with.
const CONFIRMED: &str = "-confirmed";

/// One restore's hold on a backup, for the streams under one prefix.
#[derive(Debug, Serialize, Deserialize)]
pub struct BackupHold {
    backup: Backup,
    restore_id: u64,
    prefix: String,
    since: Timestamp,
}

impl Versioned for BackupHold {
    /// Raise it with that of [`Backup`].
    const VERSION: u8 = 5;

    fn cluster_version(&self) -> ClusterVersion {
        self.backup.version
    }

    fn from_earlier_version(version: u8, mut bytes: &[u8]) -> Result<Self, DecodeError> {
        let backup = match version {
            3 => Backup::take_earlier_version(5, &mut bytes)?,
            4 => Backup::take_earlier_version(6, &mut bytes)?,
            _ => return Err(DecodeError::Version(version)),
        };
        let (restore_id, prefix, since) = codec::decode(bytes)?;
        Ok(Self { backup, restore_id, prefix, since })
    }
}

impl BackupHold {
    pub fn new(backup: Backup, restore_id: u64, prefix: &str, since: Timestamp) -> Self {
        Self { backup, restore_id, prefix: prefix.to_owned(), since }
    }

    /// Stores the hold. Fails if the backup has been pruned. The inner error says why the store has not
    /// taken the hold.
    pub async fn take(&self, store: &BackupStore) -> Result<Result<(), StoreError>, BackupError> {
        let stored = self.put(store, &self.key()).await;
        if store.read::<Backup>(&keys::backup(self.backup.time)).await?.is_none() {
            // No prune that has missed this hold had a later time.
            let now = store.bucket.written_at(&self.key()).await.unwrap_or(self.since);
            Self::find_backup(store, self.backup.time, now).await?.ok_or(BackupError::NoBackup)?;
        }
        Ok(match stored {
            Ok(()) => self.put(store, &(self.key() + CONFIRMED)).await,
            failed => failed,
        })
    }

    /// Like [`BackupStore::find`], but `at` may also be the very time of a backup that only a hold keeps.
    pub async fn find_listed_or_held(
        store: &BackupStore,
        at: Option<Timestamp>,
    ) -> Result<Backup, BackupError> {
        let listed = store.find(at).await;
        let Some(at) = at.filter(|&at| !listed.as_ref().is_ok_and(|it| it.time == at)) else {
            return listed;
        };
        Self::find_backup(store, at, store.bucket.host().wall()).await?.map_or(listed, Ok)
    }

    /// The backup of this `time`, if it has a confirmed hold that has not lapsed by `now`.
    async fn find_backup(
        store: &BackupStore,
        time: Timestamp,
        now: Timestamp,
    ) -> Result<Option<Backup>, BackupError> {
        let mut keys = store.keys_in(keys::BACKUP_HOLDS).await;
        keys.retain(|key| key.ends_with(CONFIRMED));
        Ok(backups_of(store, keys, now).await?.into_iter().find(|backup| backup.time == time))
    }

    async fn put(&self, store: &BackupStore, key: &str) -> Result<(), StoreError> {
        let mut stored = Ok(());
        for _ in 0..HOLD_ATTEMPTS {
            stored =
                store.without_retries.put(key, vec![framed(self)], Put::Overwrite).await.map(drop);
            if stored.is_ok() {
                break;
            }
        }
        stored
    }

    /// Ends the hold. If that fails, it lapses in time.
    pub async fn release(self, store: &BackupStore) {
        _ = store.without_retries.delete(&[self.key() + CONFIRMED, self.key()]).await;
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
    let mut holds = store.keys_in(keys::BACKUP_HOLDS).await;
    loop {
        let held = backups_of(store, holds.clone(), now).await?;
        // A hold that has gone since the listing may have vouched for a later one.
        let relisted = store.keys_in(keys::BACKUP_HOLDS).await;
        if relisted.iter().all(|key| holds.contains(key)) {
            return Ok(held);
        }
        holds = relisted;
    }
}

async fn backups_of(
    store: &BackupStore,
    holds: Vec<String>,
    now: Timestamp,
) -> Result<Vec<Backup>, BackupError> {
    let mut held = Vec::new();
    for key in holds {
        let Some(BackupHold { backup, since, .. }) = store.read(&key).await? else { continue };
        let since = store.bucket.written_at(&key).await.unwrap_or(since);
        held.extend((now.since(since) < BACKUP_HOLD_LASTS).then_some(backup));
    }
    Ok(held)
}
