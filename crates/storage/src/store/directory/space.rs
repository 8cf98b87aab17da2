//! Keeping enough of the disk free to delete streams and to restart, both of which write.
//!
//! *Headroom* guards against the node's own appends, which are refused once free space falls below
//! it. The *ballast* guards against other programs: it is a file of reserved blocks that is deleted
//! when the disk fills up all the same, as in CockroachDB. A directory of backups has a small ballast of its
//! own, since a prune must write before it deletes.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};

use rustix::fs::{FallocateFlags, fallocate, statvfs};

use super::missing::unless_missing;
use crate::Space;

/// The free space kept for checkpoints, the database, and the appends between two measurements.
const HEADROOM_BYTES: u64 = 512 << 20;
/// The size of the ballast: enough for a recovery's checkpoint and a small compaction.
const BALLAST_BYTES: u64 = 64 << 20;
/// The size of the backups' ballast: enough for a prune's note on any file system.
const PRUNE_BALLAST_BYTES: usize = 1 << 20;
const PRUNE_BALLAST: &str = "prune-ballast";

pub(super) struct DiskSpace {
    /// The folder that holds the ballast. It exists once the store has been written to.
    folder: PathBuf,
    free_bytes: AtomicU64,
    low: AtomicBool,
}

impl DiskSpace {
    pub fn new(folder: PathBuf) -> Self {
        Self { folder, free_bytes: AtomicU64::new(u64::MAX), low: AtomicBool::new(false) }
    }

    pub fn latest(&self) -> Space {
        Space { free_bytes: self.free_bytes.load(Relaxed), is_low: self.low.load(Relaxed) }
    }

    /// Takes a write off the free space until the next measurement, which a burst would outrun.
    pub fn note_write(&self, bytes: u64) {
        _ = self.free_bytes.fetch_update(Relaxed, Relaxed, |free| Some(free.saturating_sub(bytes)));
    }

    pub fn keep_room_for_a_prune(&self) -> io::Result<()> {
        // What is there stays, or another program could take its blocks meanwhile.
        let path = self.folder.join(PRUNE_BALLAST);
        let mut ballast = File::options().create(true).append(true).open(path)?;
        let missing = PRUNE_BALLAST_BYTES.saturating_sub(ballast.metadata()?.len() as usize);
        ballast.write_all(&vec![1; missing])
    }

    pub fn free_room_for_a_prune(&self) -> io::Result<()> {
        unless_missing(fs::remove_file(self.folder.join(PRUNE_BALLAST))).map(drop)
    }

    /// Measures the free space, and makes or deletes the ballast. `run_bytes` is the size of all
    /// runs, and is asked for only if the disk is mostly full.
    pub fn update(&self, run_bytes: impl FnOnce() -> io::Result<u64>) -> io::Result<()> {
        let Some(disk) = unless_missing(statvfs(&self.folder).map_err(Into::into))? else {
            return Ok(());
        };
        let disk_bytes = disk.f_blocks * disk.f_frsize;
        let free_bytes = disk.f_bavail * disk.f_frsize;
        self.free_bytes.store(free_bytes, Relaxed);
        let ballast_bytes = BALLAST_BYTES.min(disk_bytes / 8);
        let mut headroom = disk_bytes / 4;
        if free_bytes < headroom + ballast_bytes {
            // A compaction rewrites a shard's runs before it deletes them, and two of the nine or
            // more shards may be compacting at once.
            headroom = headroom.min(HEADROOM_BYTES + run_bytes()? / 4);
        }

        let ballast = self.folder.join("ballast");
        let has_ballast = ballast.exists();
        let needed = if has_ballast { headroom } else { headroom + ballast_bytes };
        let is_low = free_bytes < needed;
        if self.low.swap(is_low, Relaxed) != is_low {
            if is_low {
                tracing::error!(free_bytes, needed, "the disk is nearly full; refusing appends");
            } else {
                tracing::info!(free_bytes, "the disk has room for appends again");
            }
        }
        if has_ballast && free_bytes < ballast_bytes {
            unless_missing(fs::remove_file(ballast))?;
        } else if !has_ballast && !is_low && ballast_bytes > 0 {
            fallocate(File::create(ballast)?, FallocateFlags::empty(), 0, ballast_bytes)?;
        }
        Ok(())
    }
}
