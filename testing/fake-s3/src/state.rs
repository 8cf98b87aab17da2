//! The store's buckets, counts and conditions, which all requests share.

use std::collections::HashMap;
use std::time::Instant;

use parking_lot::Mutex;

use crate::{Conditions, Stats, bucket, limits, link};

/// The bucket of every cluster that the harness starts.
pub const BUCKET: &str = "freshet";

pub struct Store {
    pub buckets: Mutex<HashMap<String, bucket::Bucket>>,
    pub stats: Mutex<Stats>,
    pub conditions: Mutex<Conditions>,
    pub link: link::SharedLink,
    pub prefix_rates: Mutex<limits::PrefixRates>,
    pub started: Instant,
}

impl Store {
    pub fn set_conditions(&self, conditions: Conditions) {
        *self.conditions.lock() = conditions;
        self.link.set_bandwidth(conditions.limits.total_bandwidth_mb_s);
    }

    /// Runs `action` as one atomic step.
    pub fn in_bucket<T>(&self, name: &str, action: impl FnOnce(&mut bucket::Bucket) -> T) -> T {
        action(self.buckets.lock().entry(name.to_owned()).or_default())
    }
}
