//! One batch of the WAL, from its first entry until it is durable.

use std::collections::BTreeMap;

use freshet_admission::{MemoryPermit, Tenant};
use freshet_core::BatchNo;
use freshet_core::stream::{Entry, Outcome};

use crate::owner::responder::Responder;
use crate::table_hash::StreamKey;

#[derive(Default)]
pub(super) struct WalBatch {
    pub number: BatchNo,
    pub entries: Vec<Entry>,
    /// The key of each entry's stream, so that the stream can be found without hashing its name.
    pub keys: Vec<StreamKey>,
    pub entry_bytes: usize,
    pub largest_entry_bytes: usize,
    pub charges: BTreeMap<Tenant, TenantCharge>,
    /// The answers to send once the batch is durable.
    pub answers: Vec<(Responder, Outcome)>,
}

/// What one tenant is charged for its entries in a batch.
pub(super) struct TenantCharge {
    /// Their memory, which is held until they are in a checkpoint.
    pub memory: MemoryPermit,
    /// The part of that memory which is not for the cluster's own streams.
    pub client_memory: MemoryPermit,
    /// Their cost, which is held until they are durable.
    pub cost: MemoryPermit,
}

impl WalBatch {
    pub fn is_empty(&self) -> bool {
        self.entries.is_empty() && self.answers.is_empty()
    }

    /// The empty batch that follows this one, with room for slightly more than this one holds.
    pub fn successor(&self) -> Self {
        Self {
            number: self.number + 1,
            entries: Vec::with_capacity(self.entries.len() * 9 / 8),
            keys: Vec::with_capacity(self.keys.len() * 9 / 8),
            answers: Vec::with_capacity(self.answers.len() * 9 / 8),
            ..Self::default()
        }
    }
}
