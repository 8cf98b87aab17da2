//! A store in a local directory, for a cluster on one machine. Each object is a file.
//!
//! What is not an object lives in `.freshet/`: uploads in progress ([`staging`]) and the ballast
//! for a full disk ([`space`]). Nothing is created before the first PUT, so a directory that turns
//! out to be the wrong one, or an empty mount point, is left as it was.

mod missing;
mod space;
mod staging;
mod tags;

use std::collections::{BTreeSet, BinaryHeap};
use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::UNIX_EPOCH;

use async_trait::async_trait;
use bytes::Bytes;
use freshet_core::Timestamp;
use tokio::runtime::Handle;

use self::missing::unless_missing;
use self::space::DiskSpace;
use self::staging::Staging;
use crate::{ListedObject, Put, Space, Store, StoreError, Tag, Tagged, keys};

/// A [`Store`] in a local directory, which several processes may share. Cheap to clone.
#[derive(Clone)]
pub struct DirectoryStore {
    files: Arc<DirectoryFiles>,
    /// The runtime whose blocking threads do all the file I/O.
    runtime: Handle,
}

struct DirectoryFiles {
    root: PathBuf,
    staging: Staging,
    space: DiskSpace,
}

impl DirectoryStore {
    /// Opens the store at `root`, without touching the disk. Needs a tokio runtime.
    pub fn new(root: impl AsRef<Path>) -> io::Result<Self> {
        let root = std::path::absolute(root)?;
        let private = root.join(".freshet");
        let staging = Staging::new(private.join("staging"));
        let space = DiskSpace::new(private);
        Ok(Self {
            files: Arc::new(DirectoryFiles { root, staging, space }),
            runtime: Handle::current(),
        })
    }

    /// Deletes the uploads of processes that have died, and looks at the free space. A node does
    /// this before it opens its database, and then several times a second.
    pub async fn maintain(&self) -> Result<(), StoreError> {
        self.run(|files| {
            files.staging.delete_abandoned()?;
            let runs = || files.list(keys::RUNS, keys::RUNS..keys::END, usize::MAX);
            let run_bytes = || Ok(runs()?.iter().map(|run| run.bytes).sum());
            files.space.update(run_bytes)
        })
        .await
    }

    /// Gives a directory of backups its ballast, as far as the disk has room, and if it has been written to.
    pub async fn keep_room_for_a_prune(&self) {
        _ = self.run(|files| files.space.keep_room_for_a_prune()).await;
    }

    /// Deletes that ballast, and what interrupted backups were writing.
    pub async fn free_room_for_a_prune(&self) -> Result<(), StoreError> {
        self.run(|files| {
            files.staging.delete_abandoned()?;
            files.space.free_room_for_a_prune()
        })
        .await
    }

    async fn run<T: Send + 'static>(
        &self,
        work: impl FnOnce(&DirectoryFiles) -> io::Result<T> + Send + 'static,
    ) -> Result<T, StoreError> {
        let files = self.files.clone();
        let done = self.runtime.spawn_blocking(move || work(&files)).await;
        done.map_err(io::Error::other).flatten().map_err(|error| {
            let message = format!("{}: {error}", self.files.root.display());
            match error.kind() {
                ErrorKind::PermissionDenied => StoreError::Denied(message),
                _ => StoreError::Failed(message),
            }
        })
    }
}

impl DirectoryFiles {
    fn get(&self, key: &str, range: Range<u64>) -> io::Result<Option<Tagged>> {
        let Some(file) = unless_missing(File::open(self.root.join(key)))? else { return Ok(None) };
        let metadata = file.metadata()?;
        let end = range.end.min(metadata.len());
        let mut bytes = vec![0; end.saturating_sub(range.start) as usize];
        file.read_exact_at(&mut bytes, range.start)?;
        Ok(Some(Tagged {
            body: bytes.into(),
            size: metadata.len(),
            tag: tags::of(&file, &metadata)?,
        }))
    }

    /// The first `limit` objects below `folder`, which ends in a slash, between the two `keys`.
    fn list(&self, folder: &str, keys: Range<&str>, limit: usize) -> io::Result<Vec<ListedObject>> {
        let mut found = BinaryHeap::<ListedObject>::new();
        for entry in unless_missing(fs::read_dir(self.root.join(folder)))?.into_iter().flatten() {
            let entry = entry?;
            let key = format!("{folder}{}", entry.file_name().display());
            let last = found.peek().filter(|_| found.len() == limit);
            let end = last.map_or(keys.end, |last| &last.key);
            if unless_missing(entry.file_type())?.is_some_and(|kind| kind.is_dir()) {
                found.extend(self.list(&format!("{key}/"), keys.start..end, limit)?);
            } else if keys.start < key.as_str()
                && key.as_str() < end
                && let Some(listed) = describe(folder, key, &entry)?
            {
                found.push(listed);
            }
            while found.len() > limit {
                found.pop();
            }
        }
        Ok(found.into_sorted_vec())
    }

    /// Deletes the files durably, so that no power loss brings back what a purge has confirmed. The
    /// folder of an absent file is synced too, since an earlier attempt may have stopped before that.
    fn delete(&self, keys: &[String]) -> io::Result<()> {
        let paths = Vec::from_iter(keys.iter().map(|key| self.root.join(key)));
        for (key, path) in keys.iter().zip(&paths) {
            self.staging.delete(key, path)?;
        }
        let folders = BTreeSet::from_iter(paths.iter().filter_map(|path| path.parent()));
        folders.into_iter().try_for_each(sync_folder)
    }
}

/// Syncs the folder, if it exists, and all folders below it.
fn sync_tree(folder: &Path) -> io::Result<()> {
    for entry in unless_missing(fs::read_dir(folder))?.into_iter().flatten() {
        let entry = entry?;
        if unless_missing(entry.file_type())?.is_some_and(|kind| kind.is_dir()) {
            sync_tree(&entry.path())?;
        }
    }
    sync_folder(folder)
}

fn sync_folder(folder: &Path) -> io::Result<()> {
    unless_missing(File::open(folder).and_then(|folder| folder.sync_all())).map(drop)
}

/// The size of a file in `folder`, or `None` if it has been deleted since its name was read.
///
/// A listing of the progress markers must have each marker or the one that replaces it, and needs no
/// sizes. The names alone are read in one system call, and so at one moment.
fn describe(folder: &str, key: String, entry: &fs::DirEntry) -> io::Result<Option<ListedObject>> {
    if folder == keys::MARKERS {
        return Ok(Some(ListedObject { key, bytes: 0, written_at: None }));
    }
    let Some(file) = unless_missing(entry.metadata())? else { return Ok(None) };
    let written_at = file.modified()?.duration_since(UNIX_EPOCH).ok().map(|it| Timestamp(0) + it);
    Ok(Some(ListedObject { key, bytes: file.len(), written_at }))
}

#[async_trait]
impl Store for DirectoryStore {
    async fn put(&self, key: &str, body: Vec<Bytes>, mode: Put) -> Result<Tag, StoreError> {
        let (path, key) = (self.files.root.join(key), key.to_owned());
        let bytes = body.iter().map(|part| part.len() as u64).sum();
        let stored = self.run(move |files| files.staging.store(&key, &path, &body, &mode)).await?;
        self.files.space.note_write(bytes);
        stored.ok_or(StoreError::Exists)
    }

    async fn get_tagged(&self, key: &str, range: Option<Range<u64>>) -> Result<Tagged, StoreError> {
        let key = key.to_owned();
        let range = range.unwrap_or(0..u64::MAX);
        self.run(move |files| files.get(&key, range)).await?.ok_or(StoreError::NotFound)
    }

    async fn list(&self, folder: &str, keys: Range<&str>) -> Result<Vec<ListedObject>, StoreError> {
        self.list_first(folder, keys, usize::MAX).await
    }

    async fn list_first(
        &self,
        folder: &str,
        keys: Range<&str>,
        limit: usize,
    ) -> Result<Vec<ListedObject>, StoreError> {
        let folder = folder.to_owned();
        let keys = keys.start.to_owned()..keys.end.to_owned();
        self.run(move |files| files.list(&folder, &keys.start..&keys.end, limit)).await
    }

    async fn delete(&self, keys: &[String]) -> Result<(), StoreError> {
        let keys = keys.to_vec();
        self.run(move |files| files.delete(&keys)).await
    }

    async fn sync_deletions(&self) -> Result<(), StoreError> {
        let folders = [keys::LOG, keys::RUNS, keys::STREAMS, keys::PACKS];
        self.run(move |files| folders.iter().try_for_each(|it| sync_tree(&files.root.join(it))))
            .await
    }

    fn is_local(&self) -> bool {
        true
    }

    fn space(&self) -> Space {
        self.files.space.latest()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_listing_has_a_marker_or_the_one_that_replaces_it() {
        let root = tempfile::tempdir().unwrap();
        let runtime = tokio::runtime::Builder::new_current_thread().build().unwrap();
        let store = runtime.block_on(async { DirectoryStore::new(&root).unwrap() });
        let marker = |serial: u32| root.path().join(format!("{}{serial}", keys::MARKERS));
        fs::create_dir(root.path().join(keys::MARKERS)).unwrap();
        File::create(marker(0)).unwrap();
        std::thread::scope(|scope| {
            let writer = scope.spawn(|| {
                for serial in 1..5000 {
                    File::create(marker(serial)).unwrap();
                    fs::remove_file(marker(serial - 1)).unwrap();
                }
            });
            while !writer.is_finished() {
                let listed = store.files.list(keys::MARKERS, ""..keys::END, usize::MAX);
                assert_ne!(listed.unwrap(), []);
            }
        });
    }

    /// A folder of procfs cannot be synced, which makes the attempt visible.
    #[cfg(target_os = "linux")]
    #[tokio::test]
    async fn a_deletion_succeeds_only_once_its_folder_is_synced() {
        let root = tempfile::tempdir().unwrap();
        let store = DirectoryStore::new(&root).unwrap();
        let keys = ["runs/absent".to_owned()];
        assert_eq!(store.delete(&keys).await, Ok(()));
        assert_eq!(store.sync_deletions().await, Ok(()));
        std::os::unix::fs::symlink("/proc/self", root.path().join("runs")).unwrap();
        assert!(store.delete(&keys).await.is_err());
        assert!(store.sync_deletions().await.is_err());
    }

    #[tokio::test]
    async fn a_directory_is_made_only_by_a_put() {
        let parent = tempfile::tempdir().unwrap();
        let store = DirectoryStore::new(parent.path().join("bucket")).unwrap();
        store.maintain().await.unwrap();
        assert_eq!(store.get("log/1/a", None).await, Err(StoreError::NotFound));
        assert_eq!(store.list("log/", "".."~").await, Ok(Vec::new()));
        assert_eq!(fs::read_dir(&parent).unwrap().count(), 0);

        store.put("log/1/a", Vec::new(), Put::IfAbsent).await.unwrap();
        assert!(parent.path().join("bucket/log/1/a").is_file());
    }
}
