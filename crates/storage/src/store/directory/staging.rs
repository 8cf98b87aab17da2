//! Atomic, durable writes: a file is written in the staging folder, synced, and renamed into place.
//!
//! The writer holds an advisory lock on its file, which the kernel drops when the process dies.
//! So a file that can be locked has been abandoned, however many processes share the folder.
//!
//! No system call replaces a file only if it is unchanged, and a lock on the key would let a paused node
//! hold up its own failover. So a conditional replacement takes these steps:
//!
//! 1. It stages its file, under a name that tells the key.
//! 2. It deletes the staged files of its *rivals*, the other writes to that key.
//! 3. It compares the tag.
//! 4. It renames its file into place. That fails if a rival has deleted the file.
//!
//! Of two rivals, the one that staged later finds the other's file in step 2, unless that file is in
//! place already. So no rival's rename comes between steps 3 and 4 of a replacement that succeeds.
//! Rivals can delete each other's files. Then both fail, and are retried.

use std::fs::{self, DirBuilder, File};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use bytes::Bytes;
use parking_lot::Mutex;
use tempfile::Builder;
use xxhash_rust::xxh3::xxh3_64;

use super::missing::unless_missing;
use super::tags;
use crate::{Put, Tag};

pub(super) struct Staging {
    folder: PathBuf,
    /// A lock held while folders are made, so that no thread uses one that is not durable yet. It
    /// is also held while a file is made, so that this process does not delete the file as
    /// abandoned before it is locked. If another process does, the rename fails and the PUT is
    /// retried.
    creating: Mutex<()>,
}

impl Staging {
    pub fn new(folder: PathBuf) -> Self {
        Self { folder, creating: Mutex::default() }
    }

    /// Writes `body` to `path`, the file of `key`. Returns `None` if the condition of `mode` fails.
    pub fn store(
        &self,
        key: &str,
        path: &Path,
        body: &[Bytes],
        mode: &Put,
    ) -> io::Result<Option<Tag>> {
        let parent = path.parent().expect("an object lies below the root");
        // A write that is bound to be refused must not disturb its rivals, or make any folder.
        let stored = if allows(mode, path)? { self.swap(key, path, body, mode)? } else { None };
        // Sync the folder after a refusal too: the caller may rely on the file that is there, and its
        // writer may not have synced the folder yet.
        match File::open(parent) {
            Err(error) if error.kind() == ErrorKind::NotFound && stored.is_none() => {}
            folder => folder?.sync_all()?,
        }
        Ok(stored)
    }

    fn swap(&self, key: &str, path: &Path, body: &[Bytes], mode: &Put) -> io::Result<Option<Tag>> {
        // The other kinds of write are each one system call, so they are not each other's rivals.
        let (own_kind, rivals) = match mode {
            Put::IfMatch(_) => (replacements_of(key), writes_of(key)),
            Put::IfAbsent | Put::Overwrite => (writes_of(key), replacements_of(key)),
        };
        let mut file = {
            let _creating = self.creating.lock();
            create_folder(&self.folder)?;
            create_folder(path.parent().expect("an object lies below the root"))?;
            let open = |path: &Path| {
                File::options().read(true).write(true).create_new(true).mode(0o600).open(path)
            };
            let file =
                Builder::new().prefix(&own_kind).rand_bytes(16).make_in(&self.folder, open)?;
            file.as_file().lock()?;
            file
        };
        body.iter().try_for_each(|part| file.write_all(part))?;
        let random = xxh3_64(file.path().as_os_str().as_encoded_bytes());
        let tag = tags::assign(file.as_file(), random)?;
        file.as_file().sync_all()?;

        // A write that has lost already leaves the winner alone.
        if file.path().try_exists()? {
            self.delete_staged(&rivals, Some(file.path()))?;
        }
        if !allows(mode, path)? {
            return Ok(None);
        }
        let renamed = match mode {
            Put::IfAbsent => file.persist_noclobber(path),
            Put::Overwrite | Put::IfMatch(_) => file.persist(path),
        };
        match renamed {
            Ok(_) => Ok(Some(tag)),
            Err(failed) if failed.error.kind() == ErrorKind::AlreadyExists => Ok(None),
            Err(failed) => Err(failed.error),
        }
    }

    /// Deletes `path`, the file of `key`, so that no replacement that is under way can bring it back.
    pub fn delete(&self, key: &str, path: &Path) -> io::Result<()> {
        unless_missing(fs::remove_file(path))?;
        loop {
            self.delete_staged(&replacements_of(key), None)?;
            if unless_missing(fs::remove_file(path))?.is_none() {
                return Ok(());
            }
        }
    }

    /// Deletes the staged files whose names begin with `prefix`, but for the caller's `own`.
    fn delete_staged(&self, prefix: &str, own: Option<&Path>) -> io::Result<()> {
        for entry in unless_missing(fs::read_dir(&self.folder))?.into_iter().flatten() {
            let entry = entry?;
            let is_wanted = entry.file_name().as_encoded_bytes().starts_with(prefix.as_bytes());
            if is_wanted && own != Some(&entry.path()) {
                unless_missing(fs::remove_file(entry.path()))?;
            }
        }
        Ok(())
    }

    pub fn delete_abandoned(&self) -> io::Result<()> {
        let entries: Vec<_> = {
            let _creating = self.creating.lock();
            unless_missing(fs::read_dir(&self.folder))?.into_iter().flatten().collect()
        };
        for entry in entries {
            let path = entry?.path();
            if unless_missing(File::open(&path))?.is_some_and(|file| file.try_lock().is_ok()) {
                unless_missing(fs::remove_file(path))?;
            }
        }
        Ok(())
    }
}

/// What the names of all staged files for `key` begin with.
fn writes_of(key: &str) -> String {
    format!("{:016x}.", xxh3_64(key.as_bytes()))
}

/// What the names of the staged files of conditional replacements of `key` begin with.
fn replacements_of(key: &str) -> String {
    writes_of(key) + "if-match."
}

/// Whether the file at `path`, or the lack of one, meets the condition of `mode`.
fn allows(mode: &Put, path: &Path) -> io::Result<bool> {
    let current = unless_missing(File::open(path))?
        .map(|file| tags::of(&file, &file.metadata()?))
        .transpose()?;
    Ok(mode.allows(current.as_ref()))
}

/// Makes the folder and those above it, durably, and for this user alone.
fn create_folder(folder: &Path) -> io::Result<()> {
    let Some(parent) = folder.parent().filter(|_| !folder.is_dir()) else { return Ok(()) };
    create_folder(parent)?;
    DirBuilder::new().recursive(true).mode(0o700).create(folder)?;
    File::open(parent)?.sync_all()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_files_of_dead_writers_are_deleted() {
        let folder = tempfile::tempdir().unwrap();
        let [dead, live] = ["dead", "live"].map(|name| folder.path().join(name));
        File::create(&dead).unwrap();
        let writer = File::create(&live).unwrap();
        writer.lock().unwrap();
        Staging::new(folder.path().to_owned()).delete_abandoned().unwrap();
        assert!(!dead.exists() && live.exists());
    }
}
