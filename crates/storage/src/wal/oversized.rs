//! The objects of a WAL that did not fit in a first read, and the choice of those to fetch. No I/O.
//!
//! Each batch is in two or three objects, and a reader needs one copy. So it fetches only enough objects to hold every
//! batch. The others stay here, like requests that are slow, in case a fetch is late or its object is damaged.

use std::collections::{BTreeMap, BTreeSet};

use freshet_core::BatchNo;

#[derive(Clone)]
pub(super) struct OversizedObject {
    pub bytes: u64,
    /// The batches that its header names, in order. There are none if the first read has not shown the header.
    pub covers: Vec<BatchNo>,
}

/// One bucket's objects that wait to be fetched, by their slots.
#[derive(Default)]
pub(super) struct OversizedObjects(pub BTreeMap<BatchNo, OversizedObject>);

impl OversizedObjects {
    pub fn cover(&self, batch: BatchNo) -> bool {
        self.last_with(batch).is_some()
    }

    /// The object to fetch for the first of `slot`'s batches from `next` on that is not `expected`. That is the last
    /// object with the batch, since it brings the most later ones too.
    pub fn choose_for(
        &self,
        slot: BatchNo,
        next: BatchNo,
        expected: &BTreeSet<BatchNo>,
    ) -> Option<BatchNo> {
        let covers = &self.0.get(&slot)?.covers;
        match covers.iter().find(|&&batch| batch >= next && !expected.contains(&batch)) {
            Some(&lacking) => self.last_with(lacking),
            None => covers.is_empty().then_some(slot),
        }
    }

    fn last_with(&self, batch: BatchNo) -> Option<BatchNo> {
        self.0.range(batch..).rfind(|(_, it)| it.covers.contains(&batch)).map(|(&slot, _)| slot)
    }
}
