//! The durable batches that no installed checkpoint holds yet.

use std::collections::VecDeque;
use std::sync::Arc;

use freshet_admission::MemoryPermit;
use freshet_core::BatchNo;
use freshet_core::listing::NameRange;
use freshet_core::stream::Entry;
use freshet_host::Instant;

use super::batch::{BatchEntries, WalBatch, WalPart};

/// The entries of consecutive durable batches.
pub struct DurableBatches {
    pub start: BatchNo,
    batches: Vec<Arc<BatchEntries>>,
}

impl DurableBatches {
    pub fn end(&self) -> BatchNo {
        self.start + self.batches.len() as u64
    }

    pub fn iter(&self) -> impl Iterator<Item = (BatchNo, impl Iterator<Item = &Entry>)> {
        (self.start.0..).map(BatchNo).zip(self.batches.iter().map(|entries| entries.iter()))
    }

    /// The entries of the batches from `from` on whose names are among `names`, in order.
    pub fn entries_of(&self, names: &NameRange, from: BatchNo) -> impl Iterator<Item = &Entry> {
        let stems = names.stem_hashes();
        let batches = self.batches.iter().skip(from.0.saturating_sub(self.start.0) as usize);
        let entries = batches.flat_map(move |batch| batch.with_stems(&stems));
        entries.filter(|entry| names.contains(entry.name.as_str()))
    }
}

#[derive(Default)]
pub(super) struct CheckpointBacklog {
    /// The batches that no checkpoint has taken yet, oldest first.
    waiting: VecDeque<DurableBatch>,
    waiting_bytes: usize,
    /// The number of the next batch to be pushed.
    pub end: BatchNo,
    /// The waiting batches, preceded by those of a checkpoint that is being written.
    pub uncheckpointed: VecDeque<Arc<BatchEntries>>,
}

struct DurableBatch {
    durable_at: Instant,
    entries: Arc<BatchEntries>,
    bytes: usize,
    memory: Vec<MemoryPermit>,
}

/// The consecutive durable batches that go into one checkpoint.
#[derive(Default)]
pub struct CheckpointInput {
    /// The batches' parts, in the order of the batches.
    pub parts: Vec<WalPart>,
    pub batch_count: usize,
    /// The number of the batch after the last one.
    pub end: BatchNo,
    /// When the oldest batch became durable.
    pub oldest_durable_at: Option<Instant>,
    pub bytes: usize,
    memory: Vec<MemoryPermit>,
}

/// The part of the WAL's limit that some batches took, which may outlast the batches.
#[must_use]
pub struct WalRoom {
    pub(super) bytes: usize,
    _memory: Vec<MemoryPermit>,
}

impl CheckpointInput {
    pub(super) fn into_parts(self) -> (Vec<WalPart>, WalRoom) {
        (self.parts, WalRoom { bytes: self.bytes, _memory: self.memory })
    }
}

impl CheckpointBacklog {
    pub fn push(&mut self, batch: WalBatch, durable_at: Instant) {
        assert_eq!(batch.number, self.end, "batches must become durable in order");
        let WalBatch { entries, entry_bytes: bytes, charges, .. } = batch;
        let memory = charges.into_iter().flat_map(|it| [it.memory, it.client_memory]).collect();
        self.uncheckpointed.push_back(entries.clone());
        self.waiting.push_back(DurableBatch { durable_at, entries, bytes, memory });
        self.waiting_bytes += bytes;
        self.end = self.end + 1;
    }

    /// Those of the uncheckpointed batches that are numbered `from` or higher.
    pub fn starting_at(&self, from: BatchNo) -> DurableBatches {
        let count = self.uncheckpointed.len().min((self.end - from) as usize);
        let batches = self.uncheckpointed.range(self.uncheckpointed.len() - count..);
        DurableBatches {
            start: BatchNo(self.end.0 - count as u64),
            batches: batches.cloned().collect(),
        }
    }

    /// When the oldest waiting batch became durable, and the bytes of all that wait. Batches without
    /// entries count only if there are no others, or an idle writer's would bring a checkpoint forward.
    pub fn waiting(&self) -> Option<(Instant, usize)> {
        let with_entries = self.waiting.iter().find(|batch| batch.bytes > 0);
        Some((with_entries.or(self.waiting.front())?.durable_at, self.waiting_bytes))
    }

    /// Takes the oldest waiting batches, until they add up to `max_bytes` or more.
    pub fn take(&mut self, max_bytes: usize) -> CheckpointInput {
        let mut input = CheckpointInput::default();
        while let Some(batch) = self.waiting.pop_front_if(|_| input.bytes < max_bytes) {
            input.oldest_durable_at.get_or_insert(batch.durable_at);
            input.bytes += batch.bytes;
            input.memory.extend(batch.memory);
            input.parts.extend_from_slice(&batch.entries.0);
            input.batch_count += 1;
        }
        self.waiting_bytes -= input.bytes;
        input.end = BatchNo(self.end.0 - self.waiting.len() as u64);
        input
    }
}
