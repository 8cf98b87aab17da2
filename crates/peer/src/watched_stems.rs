//! The [stems](Stem) under which a relay has live views, as the owner at the other end of one link knows them.
//!
//! Each link begins with none. It delivers in order, so a poll finds every stem that was sent before it.

use freshet_core::listing::Stem;
use freshet_core::{HashSeed, NameHash};
use freshet_host::watch;
use hashbrown::HashTable;
use serde::{Deserialize, Serialize};

/// A change to a link's stems, each of which is given by its [hash](hash_of_stem).
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct StemUpdate {
    pub added: Vec<NameHash>,
    pub removed: Vec<NameHash>,
}

impl StemUpdate {
    /// The most hashes in one message, which keeps it a small one.
    pub const MAX_HASHES: usize = 1024;
}

/// It has the cluster's seed, so that no tenant can choose a stem that collides with a busy one.
pub fn hash_of_stem(seed: HashSeed, Stem(stem): Stem) -> NameHash {
    seed.hash_bytes(stem)
}

#[derive(Clone, Default)]
pub struct WatchedStems(watch::Sender<HashTable<u64>>);

/// One poll's look at its link's stems.
#[derive(Clone)]
pub struct StemFilter(watch::Receiver<HashTable<u64>>);

impl WatchedStems {
    pub fn apply(&self, StemUpdate { added, removed }: &StemUpdate) {
        self.0.send_if_modified(|stems| {
            for &NameHash(hash) in removed {
                drop(stems.find_entry(hash, |&it| it == hash).map(|it| it.remove()));
            }
            for &NameHash(hash) in added {
                stems.entry(hash, |&it| it == hash, |&it| it).or_insert(hash);
            }
            !added.is_empty()
        });
    }

    pub fn filter(&self) -> StemFilter {
        StemFilter(self.0.subscribe())
    }
}

impl StemFilter {
    pub fn covers(&self, seed: HashSeed, name: &str) -> bool {
        let stems = self.0.borrow();
        let mut hashes = Stem::all_of(name).map(|stem| hash_of_stem(seed, stem).0);
        hashes.any(|hash| stems.find(hash, |&it| it == hash).is_some())
    }

    /// Waits until stems have been added since the filter was made. Their views wait for the poll to end.
    pub async fn until_extended(&mut self) {
        self.0.changed().await
    }
}
