//! An export to a bucket. It works in a scratch directory, whose state comes from the bucket and goes back there.
//!
//! A bucket cannot rename, so a save takes three steps:
//!
//! 1. It uploads the state and the new files under `_export/`, with keys that no other attempt has.
//! 2. It replaces the manifest, which names those keys, if that is still the one that it has read. This is the
//!    commit point, and it also stops the second of two exports that run at once.
//! 3. It uploads the new files under their names, and deletes what no manifest can need any more.
//!
//! An export that finds a manifest's files still under `_export/` does the third step for it.

use std::fs::{self, File};
use std::io::{Read, Write};
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use freshet_storage::{Put, Store, StoreError, Tag, Tagged, frame};
use serde::{Deserialize, Serialize};
use tempfile::TempDir;

use super::part::{DELETIONS_FOLDER, META_FOLDER, part_number};
use super::state::FILE_NAME;
use crate::store::retry;

pub const MANIFEST_KEY: &str = "_export.manifest";
const STAGING_FOLDER: &str = "_export/";
/// It sorts after every key that an export writes.
const LAST_KEY: &str = "~";
/// The state has rows for every stream, so it is uploaded in pieces of this size.
const STATE_PIECE_BYTES: u64 = 64 << 20;
/// The size at which a file for a bucket is full, since it is uploaded from memory in one request.
pub const MAX_FILE_BYTES: u64 = 256 << 20;

#[derive(Default, PartialEq, Serialize, Deserialize)]
struct ExportManifest {
    /// Counts the saves.
    number: u64,
    /// Tells this save's keys from those of other attempts with the same number.
    attempt: u64,
    state_pieces: u64,
    /// The names of the files that this save has added.
    files: Vec<String>,
}

impl ExportManifest {
    fn key_prefix(&self) -> String {
        format!("{STAGING_FOLDER}{:012}-{:016x}", self.number, self.attempt)
    }

    fn state_key(&self, piece: u64) -> String {
        format!("{}-state-{piece}", self.key_prefix())
    }

    fn file_key(&self, place: usize) -> String {
        format!("{}-file-{place}", self.key_prefix())
    }
}

pub struct ExportBucket {
    store: Arc<dyn Store>,
    scratch: TempDir,
    manifest: ExportManifest,
    /// The manifest's tag, if the bucket has one.
    tag: Option<Tag>,
}

impl ExportBucket {
    /// Finishes the bucket's last save, and brings its state to the scratch directory.
    pub async fn open(store: Arc<dyn Store>) -> Result<Self> {
        let scratch = TempDir::with_prefix("freshet-export-")?;
        let mut bucket = Self { store, scratch, manifest: ExportManifest::default(), tag: None };
        let Some((manifest, tag)) = bucket.read_manifest().await? else { return Ok(bucket) };
        let mut state = File::create(bucket.directory().join(FILE_NAME))?;
        for piece in 0..manifest.state_pieces {
            let key = manifest.state_key(piece);
            let bytes = bucket.get(&key).await?.with_context(|| {
                format!(
                    "{key} is missing; wait for any other export to this bucket, or put that back"
                )
            })?;
            state.write_all(&bytes)?;
        }
        for (place, name) in manifest.files.iter().enumerate() {
            if let Some(body) = bucket.get(&manifest.file_key(place)).await? {
                bucket.publish(name, body, manifest.file_key(place)).await?;
            }
        }
        (bucket.manifest, bucket.tag) = (manifest, Some(tag));
        Ok(bucket)
    }

    pub fn directory(&self) -> &Path {
        self.scratch.path()
    }

    /// The highest number of a file in `folder`, which is empty for the bucket's top.
    pub async fn highest_number(&self, folder: &str) -> Result<u64> {
        Ok(self.parts_in(folder).await?.into_iter().map(|(number, _)| number).max().unwrap_or(0))
    }

    /// The number and the key of each file in `folder`.
    pub async fn parts_in(&self, folder: &str) -> Result<Vec<(u64, String)>> {
        let prefix = if folder.is_empty() { String::new() } else { format!("{folder}/") };
        let [first, last] = ["part-", "part."].map(|it| format!("{prefix}{it}"));
        let listed = retry(|| self.store.list(&prefix, &first..&last)).await?;
        Ok(listed
            .into_iter()
            .filter_map(|it| Some((part_number(&it.key[prefix.len()..])?, it.key)))
            .collect())
    }

    /// Replaces a file by what `change` makes of it, if anything. A write that arrives late replaces no later one.
    pub async fn rewrite(
        &self,
        key: &str,
        change: impl Fn(Bytes) -> Result<Option<Vec<u8>>>,
    ) -> Result<()> {
        // After a failed condition the file is another export's, or that of an attempt whose answer was lost.
        while let Some(Tagged { body, tag, .. }) = self.get_tagged(key).await?
            && let Some(body) = change(body)?
            && self.put(key, &body.into(), Put::IfMatch(tag)).await?.is_none()
        {}
        Ok(())
    }

    /// Moves the scratch directory's finished files to the bucket, together with its state.
    pub async fn save(&mut self) -> Result<()> {
        let mut attempt = [0; 8];
        aws_lc_rs::rand::fill(&mut attempt).ok().context("there are no random numbers")?;
        let state = File::open(self.directory().join(FILE_NAME))?;
        let manifest = ExportManifest {
            number: self.manifest.number + 1,
            attempt: u64::from_le_bytes(attempt),
            state_pieces: state.metadata()?.len().div_ceil(STATE_PIECE_BYTES),
            files: self.finished_files()?,
        };
        for piece in 0..manifest.state_pieces {
            let mut bytes = Vec::new();
            (&state).take(STATE_PIECE_BYTES).read_to_end(&mut bytes)?;
            self.put(&manifest.state_key(piece), &bytes.into(), Put::Overwrite).await?;
        }
        let mut bodies = Vec::new();
        for (place, name) in manifest.files.iter().enumerate() {
            let path = self.directory().join(name);
            bodies.push(Bytes::from(fs::read(&path)?));
            fs::remove_file(path)?;
            self.put(&manifest.file_key(place), &bodies[place], Put::Overwrite).await?;
        }

        self.tag = Some(self.replace_manifest(&manifest).await?);
        for ((place, name), body) in manifest.files.iter().enumerate().zip(bodies) {
            self.publish(name, body, manifest.file_key(place)).await?;
        }
        // Other attempts up to this number can no longer replace the manifest.
        let end = format!("{STAGING_FOLDER}{:012}{LAST_KEY}", manifest.number);
        let listed = retry(|| self.store.list(STAGING_FOLDER, STAGING_FOLDER..&end)).await?;
        for object in listed.into_iter().filter(|it| !it.key.starts_with(&manifest.key_prefix())) {
            self.delete(object.key).await?;
        }
        self.manifest = manifest;
        Ok(())
    }

    fn finished_files(&self) -> Result<Vec<String>> {
        let mut names = Vec::new();
        for folder in ["", DELETIONS_FOLDER, META_FOLDER].map(Path::new) {
            for entry in fs::read_dir(self.directory().join(folder))? {
                let name = entry?.file_name().to_string_lossy().into_owned();
                if part_number(&name).is_some() {
                    names.push(folder.join(name).to_string_lossy().into_owned());
                }
            }
        }
        Ok(names)
    }

    async fn replace_manifest(&self, manifest: &ExportManifest) -> Result<Tag> {
        let mode = self.tag.clone().map_or(Put::IfAbsent, Put::IfMatch);
        // In a frame, since a read takes plain text for a proxy's notice.
        let (json, mut body) = (serde_json::to_vec(manifest)?, Vec::new());
        frame::write(&mut body, |payload| payload.extend(json));
        if let Some(tag) = self.put(MANIFEST_KEY, &body.into(), mode).await? {
            return Ok(tag);
        }
        // An attempt whose answer was lost may have stored it.
        match self.read_manifest().await? {
            Some((found, tag)) if found == *manifest => Ok(tag),
            _ => bail!(
                "another export to this bucket has got ahead; wait for it, and run this again"
            ),
        }
    }

    async fn read_manifest(&self) -> Result<Option<(ExportManifest, Tag)>> {
        match retry(|| self.store.get_tagged(MANIFEST_KEY, None)).await {
            Err(StoreError::NotFound) => Ok(None),
            found => {
                let found = found?;
                let json = frame::read(&found.body).context("it is damaged");
                let manifest = json.and_then(|json| Ok(serde_json::from_slice(&json)?));
                Ok(Some((
                    manifest.with_context(|| format!("cannot read {MANIFEST_KEY}"))?,
                    found.tag,
                )))
            }
        }
    }

    /// Gives a committed file its name, and then deletes its copy under `staged_key`.
    async fn publish(&self, name: &str, body: Bytes, staged_key: String) -> Result<()> {
        if self.put(name, &body, Put::IfAbsent).await?.is_none() {
            let is_same = self.get(name).await? == Some(body);
            ensure!(is_same, "{name} is in the way; move it, and run this again");
        }
        self.delete(staged_key).await
    }

    /// Returns `None` if the condition of `mode` has failed.
    async fn put(&self, key: &str, body: &Bytes, mode: Put) -> Result<Option<Tag>> {
        match retry(|| self.store.put(key, vec![body.clone()], mode.clone())).await {
            Err(StoreError::Exists) if mode != Put::Overwrite => Ok(None),
            stored => Ok(Some(stored.with_context(|| format!("cannot write {key}"))?)),
        }
    }

    async fn get(&self, key: &str) -> Result<Option<Bytes>> {
        Ok(self.get_tagged(key).await?.map(|found| found.body))
    }

    async fn get_tagged(&self, key: &str) -> Result<Option<Tagged>> {
        match retry(|| self.store.get_tagged(key, None)).await {
            Err(StoreError::NotFound) => Ok(None),
            found => Ok(Some(found.with_context(|| format!("cannot read {key}"))?)),
        }
    }

    async fn delete(&self, key: String) -> Result<()> {
        let keys = [key];
        retry(|| self.store.delete(&keys))
            .await
            .with_context(|| format!("cannot delete {}", keys[0]))
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Range;
    use std::sync::atomic::{AtomicI32, Ordering::Relaxed};

    use async_trait::async_trait;
    use freshet_storage::{DirectoryStore, ListedObject};

    use super::*;

    /// A store that makes a number of changes, and refuses all later ones. It loses the answer to the last.
    struct DyingStore(DirectoryStore, AtomicI32);

    impl DyingStore {
        async fn change<T>(
            &self,
            change: impl Future<Output = Result<T, StoreError>>,
        ) -> Result<T, StoreError> {
            let left = self.1.fetch_sub(1, Relaxed);
            let dead = Err(StoreError::Denied("dead".into()));
            let outcome = if left > 0 { change.await } else { return dead };
            if left > 1 { outcome } else { dead }
        }
    }

    #[async_trait]
    impl Store for DyingStore {
        async fn put(&self, key: &str, body: Vec<Bytes>, mode: Put) -> Result<Tag, StoreError> {
            self.change(self.0.put(key, body, mode)).await
        }

        async fn get_tagged(
            &self,
            key: &str,
            range: Option<Range<u64>>,
        ) -> Result<Tagged, StoreError> {
            self.0.get_tagged(key, range).await
        }

        async fn list(
            &self,
            folder: &str,
            keys: Range<&str>,
        ) -> Result<Vec<ListedObject>, StoreError> {
            self.0.list(folder, keys).await
        }

        async fn delete(&self, keys: &[String]) -> Result<(), StoreError> {
            self.change(self.0.delete(keys)).await
        }
    }

    async fn open(home: &TempDir, changes: i32) -> ExportBucket {
        let store = DyingStore(DirectoryStore::new(home.path()).unwrap(), changes.into());
        ExportBucket::open(Arc::new(store)).await.unwrap()
    }

    /// Saves `text` as the state, and as a file of each kind.
    async fn save(bucket: &mut ExportBucket, number: u64, text: &str) -> Result<()> {
        let part = format!("part-{number:06}.jsonl");
        fs::create_dir_all(bucket.directory().join(DELETIONS_FOLDER))?;
        fs::create_dir_all(bucket.directory().join(META_FOLDER))?;
        for name in [FILE_NAME, &part, &format!("{DELETIONS_FOLDER}/{part}")] {
            fs::write(bucket.directory().join(name), text)?;
        }
        bucket.save().await
    }

    fn state(bucket: &ExportBucket) -> String {
        fs::read_to_string(bucket.directory().join(FILE_NAME)).unwrap()
    }

    #[tokio::test]
    async fn wherever_a_save_is_interrupted_the_next_export_finds_all_of_it_or_none() {
        for changes in 0.. {
            let home = TempDir::new().unwrap();
            save(&mut open(&home, i32::MAX).await, 1, "first").await.unwrap();
            let saved = save(&mut open(&home, changes).await, 2, "second").await;
            let mut next = open(&home, i32::MAX).await;
            let is_saved = state(&next) == "second";
            for name in ["part-000002.jsonl", "_deletions/part-000002.jsonl"] {
                assert_eq!(next.get(name).await.unwrap(), is_saved.then(|| "second".into()));
            }
            save(&mut next, 3, "third").await.unwrap();
            let staged = next.store.list(STAGING_FOLDER, ""..LAST_KEY).await.unwrap();
            assert_eq!(staged.len(), 1, "only the last state is left");
            if saved.is_ok() {
                return assert!(is_saved && changes > 8);
            }
        }
    }

    #[tokio::test]
    async fn an_overtaken_export_puts_back_no_row_that_a_later_one_has_withdrawn() {
        let home = TempDir::new().unwrap();
        let (slow, key) = (open(&home, i32::MAX).await, "_deletions/part-000001.jsonl");
        slow.put(key, &"abc".into(), Put::IfAbsent).await.unwrap();
        let without_a = |body: Bytes| {
            if body == "abc" {
                // The later export withdraws two rows, between this one's read and its write.
                fs::write(home.path().join(key), "c")?;
            }
            Ok(body.strip_prefix(b"a").map(Vec::from))
        };
        slow.rewrite(key, without_a).await.unwrap();
        assert_eq!(slow.get(key).await.unwrap().unwrap(), "c");
    }

    #[tokio::test]
    async fn of_two_exports_at_once_only_one_adds_files() {
        let home = TempDir::new().unwrap();
        for number in [1, 2] {
            let (mut quick, mut slow) = (open(&home, i32::MAX).await, open(&home, i32::MAX).await);
            save(&mut quick, number, "quick").await.unwrap();
            let refusal = save(&mut slow, 9, "slow").await.unwrap_err();
            assert!(refusal.to_string().contains("another export"));
            assert_eq!(state(&open(&home, i32::MAX).await), "quick");
            assert_eq!(slow.highest_number(DELETIONS_FOLDER).await.unwrap(), number);
        }
    }
}
