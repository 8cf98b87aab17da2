//! One batch of the WAL, from its first entry until a checkpoint holds it. It has a part for each lane.

use std::collections::BTreeMap;
use std::sync::Arc;

use either::Either;
use freshet_admission::{MemoryPermit, Tenant};
use freshet_core::stream::Entry;
use freshet_core::{BatchNo, HashSeed, NameHash};
use freshet_membership::table_hash::StreamKey;
use freshet_storage::lsm::checkpoint::{HeadNotes, LogPart};

use super::answers::HeldAnswers;
use super::stem_index::StemIndex;
use crate::lanes::Lane;

/// A batch that takes no more entries, until it is durable.
pub(super) struct WalBatch {
    pub number: BatchNo,
    pub entries: Arc<BatchEntries>,
    pub entry_bytes: usize,
    pub largest_entry_bytes: usize,
    pub charges: Vec<TenantCharge>,
    /// For each part, the answers to send once the batch is durable.
    pub answers: Vec<HeldAnswers>,
}

/// The entries of a batch, in the parts of the lanes that have used it.
#[derive(Default)]
pub(crate) struct BatchEntries(pub Vec<WalPart>, StemIndex);

/// One lane's entries in one batch, in the order of their decisions. It is cheap to clone.
#[derive(Clone)]
pub struct WalPart {
    pub lane: Lane,
    pub entries: Arc<Vec<Entry>>,
    /// The key of each entry's stream, so that the stream can be found without hashing its name.
    pub keys: Arc<Vec<StreamKey>>,
    head_notes: Arc<HeadNotes>,
}

/// What one lane has added to the open batch.
#[derive(Default)]
pub(super) struct OpenPart {
    pub entries: Vec<Entry>,
    pub keys: Vec<StreamKey>,
    pub head_notes: HeadNotes,
    pub charges: BTreeMap<Tenant, TenantCharge>,
    pub answers: HeldAnswers,
}

/// What one tenant is charged for its entries in a part.
pub(super) struct TenantCharge {
    /// Their memory, which is held until they are in a checkpoint.
    pub memory: MemoryPermit,
    /// The part of that memory which is not for the cluster's own streams.
    pub client_memory: MemoryPermit,
    /// Their cost, which is held until they are durable.
    pub cost: MemoryPermit,
}

impl WalBatch {
    /// Joins the lanes' `parts`, whose entries have these sizes in all, and at most.
    pub fn join(
        number: BatchNo,
        parts: impl Iterator<Item = (Lane, OpenPart)>,
        entry_bytes: usize,
        largest_entry_bytes: usize,
    ) -> Self {
        let (mut entries, mut charges, mut answers) = (Vec::new(), Vec::new(), Vec::new());
        for (lane, part) in parts.filter(|(_, part)| !part.is_empty()) {
            entries.push(WalPart {
                lane,
                entries: part.entries.into(),
                keys: part.keys.into(),
                head_notes: part.head_notes.into(),
            });
            charges.extend(part.charges.into_values());
            answers.push(part.answers);
        }
        let entries = Arc::new(BatchEntries(entries, StemIndex::default()));
        Self { number, entries, entry_bytes, largest_entry_bytes, charges, answers }
    }

    /// Whether the batch has neither entries nor answers.
    pub fn is_empty(&self) -> bool {
        self.answers.is_empty()
    }
}

impl BatchEntries {
    /// The entries in the order in which the WAL stores them. Only each stream's own order has a meaning.
    pub fn iter(&self) -> impl Iterator<Item = &Entry> {
        self.0.iter().flat_map(|part| part.entries.iter())
    }

    /// In the same order, at least those whose names have the stems of these hashes, shortest first.
    pub fn with_stems<'a>(
        &'a self,
        stems: &[NameHash],
    ) -> impl Iterator<Item = &'a Entry> + use<'a> {
        let Some(&deepest) = stems.last() else { return Either::Left(self.iter()) };
        let (mut parts, mut passed) = (&self.0[..], 0);
        Either::Right(self.1.positions(self.iter(), stems.len(), deepest).map(move |position| {
            while position >= passed + parts[0].entries.len() {
                (parts, passed) = (&parts[1..], passed + parts[0].entries.len());
            }
            &parts[0].entries[position - passed]
        }))
    }

    pub fn count(&self) -> usize {
        self.0.iter().map(|part| part.entries.len()).sum()
    }
}

impl LogPart for WalPart {
    fn entries(&self) -> &[Entry] {
        &self.entries
    }

    fn hash_of(&self, index: usize, _: HashSeed) -> NameHash {
        self.keys[index].hash
    }

    fn head_notes(&self) -> Option<&HeadNotes> {
        Some(&self.head_notes)
    }
}

impl OpenPart {
    pub fn is_empty(&self) -> bool {
        self.entries.is_empty() && self.answers.count() == 0
    }

    /// Takes the part, and leaves an empty one with room for somewhat more than it held.
    pub fn take(&mut self) -> Self {
        let room = self.entries.len() * 5 / 4;
        let next = Self {
            entries: Vec::with_capacity(room),
            keys: Vec::with_capacity(room),
            head_notes: self.head_notes.successor(),
            ..Self::default()
        };
        std::mem::replace(self, next)
    }
}
