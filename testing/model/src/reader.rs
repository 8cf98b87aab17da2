//! The driver of the state machine of a sealer or a backup.

use std::collections::{BTreeMap, BTreeSet};

use freshet_core::BatchNo;
use freshet_storage::wal::{Awaited, KeyAction, KeyFinding, Sealer, WalEnding};

use crate::store::{Held, Store};
use crate::writer::Writer;
use crate::{Design, Flaw};

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Reader {
    sealer: Sealer,
    /// The unanswered requests, by slot and bucket.
    pub asked: BTreeMap<(BatchNo, usize), KeyAction>,
    /// The keys that were missing when they were last read.
    missing: BTreeSet<(BatchNo, usize)>,
    /// For a backup, the writer's durable prefix when it began.
    pub owed: BatchNo,
}

impl Reader {
    pub fn new(sealer: Sealer, owed: BatchNo) -> Self {
        let mut reader = Self { sealer, asked: BTreeMap::new(), missing: BTreeSet::new(), owed };
        reader.ask();
        reader
    }

    /// Has the store serve a request.
    pub fn answer(
        &mut self,
        design: &Design,
        store: &mut Store,
        writer: &Writer,
        (slot, bucket): (BatchNo, usize),
    ) {
        let place = (bucket, self.sealer.rings().key(slot).expect("only known keys are asked for"));
        let was_missing = self.missing.remove(&(slot, bucket));
        let is_unchanged =
            if was_missing { !store.keys.contains_key(&place) } else { store.is_open(place, slot) };
        if self.asked.remove(&(slot, bucket)) == Some(KeyAction::Fence) && is_unchanged {
            store.keys.insert(place, Held::Fence);
        }
        let finding = match store.keys.get(&place) {
            Some(&Held::Object(held)) if held == slot => {
                let cut = &writer.puts[slot.0 as usize].cut;
                let (rings, batches) = (cut.rings.clone(), cut.covers.clone());
                KeyFinding::Object { stated: cut.landed, rings, batches, is_whole: true }
            }
            _ if store.emptied == Some(bucket) && !design.has(Flaw::IgnoresCookie) => {
                KeyFinding::BucketLost
            }
            Some(Held::Fence) => KeyFinding::Fence,
            Some(_) if store.is_open(place, slot) => KeyFinding::Open,
            Some(_) => KeyFinding::Unusable,
            None if design.has(Flaw::TakesMissingKeyForFence) => KeyFinding::Fence,
            None => {
                self.missing.insert((slot, bucket));
                KeyFinding::Missing
            }
        };
        self.sealer.found(slot, bucket, finding);
        self.ask();
    }

    fn ask(&mut self) {
        while self.sealer.has_next() {
            self.sealer.pass_batch();
        }
        self.asked.retain(|&(slot, bucket), _| self.sealer.awaits(slot, bucket));
        self.asked
            .extend(self.sealer.requests().iter().map(|it| ((it.slot, it.bucket), it.action)));
    }

    pub fn conclusion(&self, design: &Design) -> Option<WalEnding> {
        let (ending, awaited) = self.sealer.conclusion()?;
        (awaited == Awaited::Nothing || !design.is_patient).then_some(ending)
    }
}
