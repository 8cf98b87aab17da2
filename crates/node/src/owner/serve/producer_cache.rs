//! The producer rows of a resident stream that are in memory.
//!
//! A row that has changed must stay until a checkpoint holds the change. After that it may be
//! evicted, since the runs have it. Rows are evicted a generation at a time, so that no checkpoint
//! walks over them under the stream's lock.

use std::collections::BTreeMap;

use freshet_core::BatchNo;
use freshet_core::stream::{ProducerId, ProducerState};
use hashbrown::HashTable;

use crate::table_hash::TableHasher;

/// Roughly the memory of one row, with a long ID.
const ROW_BYTES: usize = 400;

/// Only a stream whose producers have overflowed its head has one of these.
pub(crate) struct ProducerCache {
    hasher: TableHasher,
    young: RowGeneration,
    /// A row here is out of date if the young generation has it too.
    old: RowGeneration,
    /// What was read from the runs for the calls that are being decided. `None` is a producer that
    /// has no row.
    fetched: BTreeMap<ProducerId, Option<ProducerState>>,
    /// The number of rows that the last eviction let stay for good.
    retained: usize,
}

#[derive(Default)]
pub(crate) struct RowGeneration {
    /// Each with the hash of its ID, so that growing the table reads no ID.
    rows: HashTable<(u64, ProducerId, ProducerState)>,
    /// The batch after that of the last change to any of them.
    changed: BatchNo,
}

impl RowGeneration {
    fn get(&self, hash: u64, id: &ProducerId) -> Option<&ProducerState> {
        self.rows.find(hash, |(_, own, _)| own == id).map(|(.., row)| row)
    }
}

impl ProducerCache {
    pub fn new(hasher: TableHasher) -> Box<Self> {
        let (young, old, fetched, retained) = Default::default();
        Box::new(Self { hasher, young, old, fetched, retained })
    }

    pub fn get(&self, id: &ProducerId) -> Option<&ProducerState> {
        let hash = self.hasher.hash(id.as_str());
        let written = self.young.get(hash, id).or_else(|| self.old.get(hash, id));
        written.or_else(|| self.fetched.get(id)?.as_ref())
    }

    /// Whether the producer's row is here, or has just been found not to exist.
    pub fn knows(&self, id: &ProducerId) -> bool {
        self.get(id).is_some() || self.fetched.contains_key(id)
    }

    /// Adds an append in `batch` to its producer's row, which must be here if it exists.
    pub fn update(&mut self, id: &ProducerId, newer: ProducerState, batch: BatchNo) {
        self.young.changed = batch + 1;
        let hash = self.hasher.hash(id.as_str());
        if let Some((.., row)) = self.young.rows.find_mut(hash, |(_, own, _)| own == id) {
            return row.absorb(newer);
        }
        let row = match self.get(id).cloned() {
            Some(mut row) => {
                row.absorb(newer);
                row
            }
            None => newer,
        };
        self.young.rows.insert_unique(hash, (hash, id.clone(), row), |(hash, ..)| *hash);
    }

    pub fn set_fetched(&mut self, fetched: BTreeMap<ProducerId, Option<ProducerState>>) {
        self.fetched = fetched;
    }

    /// Takes out the generations that the runs hold, which have the batches before `checkpointed`,
    /// but leaves a young one of up to `capacity` rows. Free them outside the lock.
    pub fn evict(&mut self, checkpointed: BatchNo, capacity: usize) -> Vec<RowGeneration> {
        let mut evicted = Vec::new();
        while self.old.changed <= checkpointed {
            if !self.old.rows.is_empty() {
                evicted.push(std::mem::take(&mut self.old));
            }
            if self.young.rows.len() <= capacity {
                break;
            }
            self.old = std::mem::take(&mut self.young);
        }
        self.retained = self.young.rows.len().min(capacity);
        evicted
    }

    /// Roughly the memory of the rows that stay for good. The log counts that of the others.
    pub fn bytes(&self) -> usize {
        size_of::<Self>() + ROW_BYTES * self.retained
    }
}
