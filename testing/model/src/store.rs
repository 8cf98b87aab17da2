//! What the keys of the WAL's buckets hold.

use std::collections::BTreeMap;

use freshet_core::BatchNo;
use freshet_core::cluster::RingKey;

/// A bucket's number, and a key in it.
pub type Place = (usize, RingKey);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Held {
    Blank,
    Torn,
    Object(BatchNo),
    Fence,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Store {
    pub keys: BTreeMap<Place, Held>,
    /// The bucket that has lost its cookie.
    pub emptied: Option<usize>,
}

impl Store {
    /// Whether the key holds something that the object or the fence of `slot` may replace.
    pub fn is_open(&self, place: Place, slot: BatchNo) -> bool {
        match self.keys.get(&place) {
            Some(Held::Blank | Held::Torn) => true,
            Some(&Held::Object(held)) => held < slot,
            Some(Held::Fence) | None => false,
        }
    }

    pub fn put_blank(&mut self, place: Place) {
        self.keys.entry(place).or_insert(Held::Blank);
    }

    pub fn empty(&mut self, bucket: usize) {
        self.keys.retain(|place, _| place.0 != bucket);
        self.emptied = Some(bucket);
    }
}
