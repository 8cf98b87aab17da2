//! The producer rows of a resident stream that are in memory.
//!
//! A row that has changed must stay until a checkpoint holds the change. After that it may be
//! evicted, since the runs have it. Rows are evicted a generation at a time, so that no checkpoint
//! walks over them under the stream's lock.

use std::collections::BTreeMap;

use freshet_core::BatchNo;
use freshet_core::stream::{ProducerId, ProducerState};
use freshet_membership::table_hash::TableHasher;
use hashbrown::HashTable;

/// An estimate of the memory of one row with a long ID.
const ROW_BYTES: usize = 400;

/// A two-generation cache of rows. Only a stream with more producers than fit in its head has one.
pub(super) struct ProducerCache {
    hasher: TableHasher,
    young: RowGeneration,
    /// The older rows. One is out of date if the young generation has it too.
    old: RowGeneration,
    /// The rows that were read from the runs for the calls that are being decided. `None` is a
    /// producer that has no row.
    fetched: BTreeMap<ProducerId, Option<ProducerState>>,
    /// The number of rows that the last eviction kept although the runs may hold them.
    retained: usize,
}

#[derive(Default)]
pub(super) struct RowGeneration {
    /// The rows, each with the hash of its ID, so that growing the table hashes nothing again.
    rows: HashTable<(u64, ProducerId, ProducerState)>,
    /// The number of the batch after the one with the last change to any of the rows.
    changes_end: BatchNo,
}

impl RowGeneration {
    fn get(&self, hash: u64, id: &ProducerId) -> Option<&ProducerState> {
        self.rows.find(hash, |(_, own, _)| own == id).map(|(.., row)| row)
    }
}

impl ProducerCache {
    pub fn new(hasher: TableHasher) -> Box<Self> {
        Box::new(Self {
            hasher,
            young: RowGeneration::default(),
            old: RowGeneration::default(),
            fetched: BTreeMap::new(),
            retained: 0,
        })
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
        self.young.changes_end = batch + 1;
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

    /// Takes out the generations whose changes all precede batch `checkpointed`, but keeps a young
    /// one of up to `capacity` rows. The caller should free them outside the lock.
    pub fn evict(&mut self, checkpointed: BatchNo, capacity: usize) -> Vec<RowGeneration> {
        let mut evicted = Vec::new();
        while self.old.changes_end <= checkpointed {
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

    /// An estimate of the memory of the retained rows, in bytes. The WAL counts that of the others.
    pub fn bytes(&self) -> usize {
        size_of::<Self>() + ROW_BYTES * self.retained
    }
}
