//! What is wrong with the world just now.

use std::time::Duration;

use parking_lot::Mutex;

use super::bandwidth::Bandwidth;
use super::{dice, executor};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Place {
    Machine(usize),
    Store,
    LogBucket(usize),
    Database,
}

/// The chances, in a thousand, of what may befall a call to the store or the database.
#[derive(Clone, Copy, Debug, Default)]
pub struct Mishaps {
    pub slow: u64,
    pub fails_before: u64,
    pub fails_after: u64,
    pub lands_late: u64,
    pub hangs: u64,
    /// These four befall only the store.
    pub spurious_exists: u64,
    pub torn: u64,
    pub flipped: u64,
    /// A conditional PUT arrives a second time, up to a minute later.
    pub duplicated: u64,
}

#[derive(Default)]
pub struct Weather {
    /// Nothing gets from the first place to the second. A cut is listed once for each cause.
    cuts: Mutex<Vec<(Place, Place)>>,
    pub(super) store: Mutex<Mishaps>,
    pub(super) database: Mutex<Mishaps>,
    /// The log buckets in which every call is slow, each once for each cause.
    pub slow_log_buckets: Mutex<Vec<Place>>,
    pub store_bandwidth: Bandwidth,
}

impl Weather {
    /// How often a sender tries again across a cut.
    pub const RETRANSMIT: Duration = Duration::from_millis(200);

    pub fn set_mishaps(&self, store: Mishaps, database: Mishaps) {
        (*self.store.lock(), *self.database.lock()) = (store, database);
    }

    pub fn end_mishaps(&self) {
        self.set_mishaps(Mishaps::default(), Mishaps::default());
    }

    pub fn cut(&self, cuts: &[(Place, Place)]) {
        self.cuts.lock().extend(cuts);
    }

    pub fn mend(&self, mended: &[(Place, Place)]) {
        let mut cuts = self.cuts.lock();
        for cut in mended {
            if let Some(at) = cuts.iter().position(|other| other == cut) {
                cuts.swap_remove(at);
            }
        }
    }

    pub fn is_cut(&self, from: Place, to: Place) -> bool {
        self.cuts.lock().contains(&(from, to))
    }

    /// Waits until a packet can get through.
    pub async fn passage(&self, from: Place, to: Place) {
        while self.is_cut(from, to) {
            executor::sleep(Self::RETRANSMIT + dice::millis(1..100)).await;
        }
    }
}
