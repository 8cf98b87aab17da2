//! The store's buckets, counts and conditions, which all requests share.

use std::collections::HashMap;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Instant;

use parking_lot::Mutex;

use crate::parts::Parts;
use crate::{Conditions, Stats, bucket, limits, link};

pub struct Store {
    pub buckets: Mutex<HashMap<String, bucket::Bucket>>,
    pub stats: Mutex<Stats>,
    pub conditions: Mutex<Conditions>,
    pub link: link::SharedLink,
    pub prefix_writes: Mutex<limits::PrefixRates>,
    pub prefix_reads: Mutex<limits::PrefixRates>,
    pub started: Instant,
    /// Where large objects are kept, if not in memory.
    pub dir: Option<PathBuf>,
    pub parts: Parts,
    /// Of the main store. A log bucket is a store of its own.
    pub log_buckets: Vec<Arc<Store>>,
}

impl Store {
    pub fn new(
        conditions: Conditions,
        dir: Option<PathBuf>,
        parts: Parts,
        log_buckets: Vec<Arc<Self>>,
    ) -> Arc<Self> {
        let store = Self {
            buckets: Mutex::default(),
            stats: Mutex::default(),
            conditions: Mutex::new(conditions),
            link: link::SharedLink::unlimited(),
            prefix_writes: Mutex::default(),
            prefix_reads: Mutex::default(),
            started: Instant::now(),
            dir,
            parts,
            log_buckets,
        };
        store.set_conditions(conditions);
        Arc::new(store)
    }

    pub fn stats(&self) -> Stats {
        let mut stats = self.stats.lock().clone();
        self.buckets.lock().values().for_each(|bucket| bucket.add_usage_to(&mut stats));
        stats.log_buckets = self.log_buckets.iter().map(|bucket| bucket.stats()).collect();
        stats
    }

    /// The log buckets get the same, but keep their latency.
    pub fn set_conditions(&self, conditions: Conditions) {
        *self.conditions.lock() = conditions;
        self.link.set_bandwidth(conditions.limits.total_bandwidth_mb_s);
        for bucket in &self.log_buckets {
            let latency = bucket.conditions.lock().latency;
            bucket.set_conditions(Conditions { latency, ..conditions });
        }
    }

    /// Runs `action` as one atomic step.
    pub fn in_bucket<T>(&self, name: &str, action: impl FnOnce(&mut bucket::Bucket) -> T) -> T {
        action(self.buckets.lock().entry(name.to_owned()).or_default())
    }
}
