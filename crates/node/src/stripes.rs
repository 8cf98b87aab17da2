//! State that is divided by name under many locks.

use freshet_core::NameHash;
use parking_lot::{Mutex, MutexGuard};

pub(crate) struct Stripes<T>(Box<[Mutex<T>]>);

impl<T: Default> Default for Stripes<T> {
    fn default() -> Self {
        Self((0..Self::COUNT).map(|_| Mutex::default()).collect())
    }
}

impl<T> Stripes<T> {
    pub const COUNT: usize = 128;

    /// The stripe is chosen by middle bits: the high ones are alike within a shard, and the low
    /// ones place the name in the stripe's table.
    pub fn lock(&self, hash: NameHash) -> MutexGuard<'_, T> {
        self.0[(hash.0 >> 24) as usize % Self::COUNT].lock()
    }

    /// Locks each in turn.
    pub fn each(&self) -> impl Iterator<Item = MutexGuard<'_, T>> {
        self.0.iter().map(Mutex::lock)
    }
}

/// A name's hash as a table wants it, with high bits that vary.
pub(crate) fn table_hash(hash: NameHash) -> u64 {
    hash.0 ^ (hash.0 << 25)
}
