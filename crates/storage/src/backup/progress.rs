//! How far a copy has got.

use std::sync::Arc;

use parking_lot::Mutex;

/// Counts that a copy keeps up to date, for another task to show. Cheap to clone.
#[derive(Clone, Default)]
pub struct BackupProgress(Arc<Mutex<CopyCounts>>);

#[derive(Clone, Copy, Debug, Default)]
pub struct CopyCounts {
    /// The number of rounds that a backup has begun.
    pub rounds: u32,
    /// The share of all hashes that is done in this round, from 0 to 1.
    pub share_done: f64,
    /// How often a shard was begun again, because the cluster had deleted an object of it.
    pub restarts: u64,
    pub objects_copied: u64,
    pub bytes_copied: u64,
}

impl BackupProgress {
    pub fn counts(&self) -> CopyCounts {
        *self.0.lock()
    }

    pub(super) fn update(&self, change: impl FnOnce(&mut CopyCounts)) {
        change(&mut self.0.lock());
    }
}
