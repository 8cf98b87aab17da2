//! Notes of whole restores, which show whether a cluster can be the one that served last.
//!
//! Only the cluster that served last knows the latest erasures and revocations. So each restore has a note, and a
//! cluster's bucket has the notes of all restores that the cluster succeeds:
//!
//! | Step | Does |
//! |---|---|
//! | A restore | Leaves its note with the backups. Gives the new bucket that note, the backups' and the original's. |
//! | A drill | The same, but leaves no note with the backups |
//! | A backup | Copies the bucket's notes to the backups |
//! | A move | Copies them with the bucket |
//!
//! A cluster passes for the last if it has every note that the backups have, and no drill's that they lack.

use std::collections::BTreeMap;

use super::error::BackupError;
use super::store::BackupStore;
use crate::{Put, RetryingStore, keys, timing};

const DRILL: &str = "drill-";

/// What a restored cluster is for.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub enum RestorePurpose {
    /// It serves in place of its original.
    #[default]
    Takeover,
    /// It is thrown away, so no later restore needs its erasures and revocations.
    Drill,
}

/// By each restore's ID, the name of the bucket that it has filled.
#[derive(Clone, Debug, Default)]
struct RestoreNotes(BTreeMap<String, String>);

impl RestoreNotes {
    /// An empty note is of a restore that has yet to finish its copying, so it is left out.
    async fn read(bucket: &RetryingStore, prefix: &str) -> Self {
        let (folder, _) = prefix.split_at(prefix.find('/').expect("it begins with a folder") + 1);
        let mut notes = BTreeMap::new();
        for listed in bucket.list_all(folder).await {
            if let Some(id) = listed.key.strip_prefix(prefix)
                && let Some(name) = bucket.get(&listed.key, listed.bytes).await
                && !name.is_empty()
            {
                notes.insert(id.to_owned(), String::from_utf8_lossy(&name).into_owned());
            }
        }
        Self(notes)
    }

    async fn write(&self, bucket: &RetryingStore, prefix: &str) {
        for (id, name) in &self.0 {
            bucket.put(&format!("{prefix}{id}"), &[name.clone().into()], Put::Overwrite).await;
        }
    }

    fn without(&self, others: &Self) -> Self {
        let mut rest = self.clone();
        rest.0.retain(|id, _| !others.0.contains_key(id));
        rest
    }
}

/// Gives the backups the notes of the cluster in `source`.
pub(super) async fn back_up_notes(source: &RetryingStore, store: &BackupStore) {
    let noted = RestoreNotes::read(&store.bucket, keys::BACKUP_RESTORES).await;
    let new = RestoreNotes::read(source, keys::RESTORES).await.without(&noted);
    new.write(&store.bucket, keys::BACKUP_RESTORES).await;
}

/// The restores that came before this one.
#[derive(Debug, Default)]
pub struct Succession {
    pub purpose: RestorePurpose,
    /// Those that the backups or the original know of.
    earlier: RestoreNotes,
    /// Those that the backups know of, and the original does not succeed.
    after_original: RestoreNotes,
    /// Whether the backups know of any restore. Only then do the notes tell an original's successors from its forerunners.
    pub(super) is_noted_in_backups: bool,
    /// Whether one restore alone has led to the original, so that no restored cluster's records were merged into its logs.
    pub(super) is_first_restore: bool,
}

impl Succession {
    /// Fails if the `original` is a drill's cluster.
    pub(super) async fn read(
        store: &BackupStore,
        original: Option<&RetryingStore>,
    ) -> Result<Self, BackupError> {
        let mut earlier = RestoreNotes::read(&store.bucket, keys::BACKUP_RESTORES).await;
        let Some(original) = original else { return Ok(Self { earlier, ..Self::default() }) };
        let succeeded = RestoreNotes::read(original, keys::RESTORES).await;
        if let Some(id) = succeeded.without(&earlier).0.keys().find(|id| id.starts_with(DRILL)) {
            return Err(BackupError::OriginalIsDrill(format!("{}{id}", keys::RESTORES)));
        }
        let after_original = earlier.without(&succeeded);
        let is_noted_in_backups = !earlier.0.is_empty();
        let is_first_restore = succeeded.0.len() == 1;
        earlier.0.extend(succeeded.0);
        Ok(Self {
            earlier,
            after_original,
            is_noted_in_backups,
            is_first_restore,
            ..Self::default()
        })
    }

    /// The buckets that earlier restores have filled.
    pub fn earlier_buckets(&self) -> impl Iterator<Item = &str> {
        self.earlier.0.values().map(String::as_str)
    }

    /// Fails if any restore but this run's `own` has taken over from the original.
    pub(super) fn check(&self, own: Option<&str>) -> Result<(), BackupError> {
        match self.after_original.0.iter().find(|(id, _)| Some(id.as_str()) != own) {
            None => Ok(()),
            Some((id, bucket)) => Err(BackupError::Succeeded {
                bucket: bucket.clone(),
                note: format!("{}{id}", keys::BACKUP_RESTORES),
            }),
        }
    }

    /// Checks that the restore into `bucket` may go on, and returns its ID. A run that `is_resumed` keeps the ID of the
    /// interrupted one, whose note must not stop it.
    pub(super) async fn begin(
        &self,
        store: &BackupStore,
        bucket: &RetryingStore,
        is_resumed: bool,
    ) -> Result<String, BackupError> {
        let found = bucket.get(keys::RESTORE_ID, 0).await.filter(|_| is_resumed);
        let found = found.and_then(|it| u64::from_str_radix(str::from_utf8(&it).ok()?, 16).ok());
        let id = format!("{:016x}", found.unwrap_or_else(|| bucket.host().random()));
        self.check(Some(&id))?;
        if self.purpose == RestorePurpose::Takeover {
            // A lack of rights should show before the copying, and not hours later.
            Self::leave_note(store, &id, "", Put::IfAbsent).await?;
        }
        if found.is_none() {
            bucket.put(keys::RESTORE_ID, &[id.clone().into()], Put::Overwrite).await;
        }
        Ok(id)
    }

    /// Leaves the notes of the restore with this `id`. No node may start in the `bucket` before that.
    pub(super) async fn finish(
        &self,
        store: &BackupStore,
        (bucket, bucket_name): (&RetryingStore, &str),
        id: &str,
    ) -> Result<(), BackupError> {
        let own_id = match self.purpose {
            RestorePurpose::Takeover => {
                Self::leave_note(store, id, bucket_name, Put::Overwrite).await?;
                id.to_owned()
            }
            RestorePurpose::Drill => format!("{DRILL}{id}"),
        };
        let mut notes = self.earlier.clone();
        notes.0.insert(own_id, bucket_name.to_owned());
        notes.write(bucket, keys::RESTORES).await;
        Ok(())
    }

    async fn leave_note(
        store: &BackupStore,
        id: &str,
        body: &str,
        mode: Put,
    ) -> Result<(), BackupError> {
        let (key, body) = (format!("{}{id}", keys::BACKUP_RESTORES), [body.to_owned().into()]);
        let put = store.bucket.put(&key, &body, mode);
        let answer = store.bucket.host().timeout(timing::RESTORE_NOTE_TIMEOUT, put).await;
        answer.map(drop).ok_or(BackupError::NoteRefused)
    }
}
