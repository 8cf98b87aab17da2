//! One log file for each process, kept and shown when a cluster ends badly.

use std::fs::{self, File};
use std::io::{Read, Seek, SeekFrom};
use std::path::{Path, PathBuf};

use anyhow::Result;
use tempfile::TempDir;

const TAIL_LINES: usize = 30;
const TAIL_BYTES: u64 = 16 << 10;

/// Dropping it without [`Logs::dismiss`] prints the end of each file and leaves them on disk.
pub struct Logs {
    dir: PathBuf,
    temporary: Option<TempDir>,
    dismissed: bool,
}

impl Logs {
    pub fn new(chosen_dir: Option<&Path>) -> Result<Self> {
        let (dir, temporary) = match chosen_dir {
            Some(dir) => (dir.to_owned(), None),
            None => {
                let dir = TempDir::with_prefix("freshet-logs-")?;
                (dir.path().to_owned(), Some(dir))
            }
        };
        fs::create_dir_all(&dir)?;
        Ok(Self { dir, temporary, dismissed: false })
    }

    pub fn dir(&self) -> &Path {
        &self.dir
    }

    pub fn file(&self, name: &str) -> PathBuf {
        self.dir.join(format!("{name}.log"))
    }

    pub fn dismiss(&mut self) {
        self.dismissed = true;
    }

    /// Leaves the files on disk, and prints none.
    pub fn keep(&mut self) -> PathBuf {
        self.dismiss();
        self.temporary.take().map_or_else(|| self.dir.clone(), TempDir::keep)
    }
}

impl Drop for Logs {
    fn drop(&mut self) {
        if self.dismissed {
            return;
        }
        let entries = fs::read_dir(&self.dir).into_iter().flatten().flatten();
        let mut files: Vec<_> = entries.map(|entry| entry.path()).collect();
        files.retain(|file| file.extension().is_some_and(|extension| extension == "log"));
        files.sort();
        for file in &files {
            let tail = tail(file).unwrap_or_else(|error| format!("unreadable: {error}"));
            eprintln!("==> {} <==\n{tail}\n", file.display());
        }
        if let Some(dir) = &mut self.temporary {
            dir.disable_cleanup(!files.is_empty());
        }
    }
}

fn tail(path: &Path) -> Result<String> {
    let mut file = File::open(path)?;
    file.seek(SeekFrom::Start(file.metadata()?.len().saturating_sub(TAIL_BYTES)))?;
    let mut bytes = Vec::new();
    file.take(TAIL_BYTES).read_to_end(&mut bytes)?;
    let text = String::from_utf8_lossy(&bytes);
    let lines: Vec<_> = text.lines().collect();
    Ok(lines[lines.len().saturating_sub(TAIL_LINES)..].join("\n"))
}
