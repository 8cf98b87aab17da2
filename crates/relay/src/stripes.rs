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

    /// The stripe is chosen by middle bits, since the high ones are alike within a shard. A client
    /// can aim many names at one stripe, which loads its lock no more than one busy stream does.
    pub fn lock(&self, hash: NameHash) -> MutexGuard<'_, T> {
        self.0[Self::index_of(hash)].lock()
    }

    pub fn index_of(hash: NameHash) -> usize {
        (hash.0 >> 24) as usize % Self::COUNT
    }

    /// Locks each in turn.
    pub fn each(&self) -> impl Iterator<Item = MutexGuard<'_, T>> {
        self.0.iter().map(Mutex::lock)
    }
}
