//! Where an object's bytes are kept: in memory, or in a file that ends with the object.
//!
//! The files only spare memory. Nothing is synced, and a store that starts again is empty.

use std::fs::File;
use std::io::{self, Write};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;

use bytes::Bytes;
use tempfile::{NamedTempFile, TempPath};
use tokio::runtime::Handle;
use tokio::task::spawn_blocking;

/// A smaller object stays in memory.
const LEAST_FILE_BYTES: usize = 16 << 10;

/// Cheap to clone. A read that has its body can finish although the object is deleted.
#[derive(Clone)]
pub enum Body {
    InMemory(Bytes),
    InFile(Arc<BodyFile>),
}

pub struct BodyFile {
    /// Is `None` only while this is dropped.
    path: Option<TempPath>,
    len: usize,
}

impl Body {
    /// Puts the bytes into a file in `dir`, if there is one.
    pub async fn keep(bytes: Bytes, dir: Option<&Path>) -> io::Result<Self> {
        let Some(dir) = dir.filter(|_| bytes.len() >= LEAST_FILE_BYTES).map(Path::to_owned) else {
            return Ok(Self::InMemory(bytes));
        };
        let write = move || {
            let mut file = NamedTempFile::new_in(dir)?;
            file.write_all(&bytes)?;
            let path = Some(file.into_temp_path());
            Ok(Self::InFile(Arc::new(BodyFile { path, len: bytes.len() })))
        };
        spawn_blocking(write).await?
    }

    pub fn len(&self) -> usize {
        match self {
            Self::InMemory(bytes) => bytes.len(),
            Self::InFile(file) => file.len,
        }
    }

    pub async fn read(self, range: Range<usize>) -> io::Result<Bytes> {
        match self {
            Self::InMemory(_) => self.blocking_read(range),
            Self::InFile(_) => spawn_blocking(move || self.blocking_read(range)).await?,
        }
    }

    pub fn blocking_read(&self, range: Range<usize>) -> io::Result<Bytes> {
        match self {
            Self::InMemory(bytes) => Ok(bytes.slice(range)),
            Self::InFile(file) => {
                let mut bytes = vec![0; range.len()];
                let file = File::open(file.path.as_ref().expect("it is not being dropped"))?;
                file.read_exact_at(&mut bytes, range.start as u64)?;
                Ok(bytes.into())
            }
        }
    }
}

impl Drop for BodyFile {
    /// Removing a large file takes milliseconds, and objects are dropped under their bucket's lock.
    fn drop(&mut self) {
        if let Ok(runtime) = Handle::try_current() {
            let path = self.path.take();
            runtime.spawn_blocking(|| drop(path));
        }
    }
}
