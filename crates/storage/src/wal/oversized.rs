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
        self.with(batch).next().is_some()
    }

    /// The object to fetch for the first of `slot`'s batches from `next` on that is not `expected`. That is the last
    /// object with the batch that fits in the `room`, since it brings the most later ones too. If none fits it is the first,
    /// since later batches would be dropped, and read again.
    pub fn choose_for(
        &self,
        slot: BatchNo,
        next: BatchNo,
        expected: &BTreeSet<BatchNo>,
        room: u64,
    ) -> Option<BatchNo> {
        let covers = &self.0.get(&slot)?.covers;
        match covers.iter().find(|&&batch| batch >= next && !expected.contains(&batch)) {
            Some(&lacking) => {
                let fitting = self.with(lacking).rfind(|slot| self.0[slot].bytes <= room);
                fitting.or_else(|| self.with(lacking).next())
            }
            None => covers.is_empty().then_some(slot),
        }
    }

    /// The slots of the objects that hold the batch, in order.
    fn with(&self, batch: BatchNo) -> impl DoubleEndedIterator<Item = BatchNo> {
        let objects = self.0.range(batch..);
        objects.filter(move |(_, it)| it.covers.contains(&batch)).map(|(&slot, _)| slot)
    }
}
