//! Atomic, durable writes: a file is written in the staging folder, synced, and renamed into place.
//!
//! The writer holds an advisory lock on its file, which the kernel drops when the process dies.
//! So a file that can be locked has been abandoned, however many processes share the folder.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::path::{Path, PathBuf};

use bytes::Bytes;
use parking_lot::Mutex;
use tempfile::Builder;

use super::missing::unless_missing;
use crate::Put;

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

    /// Writes `body` to `path`. Returns false if a file is there and `mode` forbids replacing it.
    pub fn store(&self, path: &Path, body: &[Bytes], mode: Put) -> io::Result<bool> {
        let parent = path.parent().expect("an object lies below the root");
        let mut file = {
            let _creating = self.creating.lock();
            create_folder(&self.folder)?;
            create_folder(parent)?;
            let open = |path: &Path| File::create_new(path);
            let file = Builder::new().make_in(&self.folder, open)?;
            file.as_file().lock()?;
            file
        };
        body.iter().try_for_each(|part| file.write_all(part))?;
        file.as_file().sync_all()?;
        let renamed = match mode {
            Put::IfAbsent => file.persist_noclobber(path),
            Put::Overwrite => file.persist(path),
        };
        // Sync the folder even if the file was there already: the caller may rely on that file, and
        // its writer may not have synced the folder yet.
        File::open(parent)?.sync_all()?;
        match renamed {
            Ok(_) => Ok(true),
            Err(failed) if failed.error.kind() == ErrorKind::AlreadyExists => Ok(false),
            Err(failed) => Err(failed.error),
        }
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

/// Makes the folder and those above it, durably.
fn create_folder(folder: &Path) -> io::Result<()> {
    let Some(parent) = folder.parent().filter(|_| !folder.is_dir()) else { return Ok(()) };
    create_folder(parent)?;
    fs::create_dir_all(folder)?;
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
