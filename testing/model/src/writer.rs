//! The driver of the writer's state machine.

use std::sync::Arc;

use freshet_storage::wal::{CutSlot, WriterProtocol};

use crate::store::Store;
use crate::{Design, Flaw};

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Writer {
    pub protocol: WriterProtocol,
    /// By slot.
    pub puts: Vec<SlotPuts>,
}

/// A slot's object, and what has become of its PUTs.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct SlotPuts {
    pub cut: Arc<CutSlot>,
    /// A bit for each bucket that has taken it. `None` once the writer has heard that it has landed.
    taken: Option<u8>,
}

impl Writer {
    pub fn new(design: &Design, store: &mut Store) -> Self {
        let mut writer = Self { protocol: WriterProtocol::new(design.shape), puts: Vec::new() };
        writer.choose_keys(design, store);
        writer
    }

    pub fn cut(&mut self, design: &Design, store: &mut Store, carries: bool) {
        let cut = self.protocol.cut(false, |_| carries).into();
        self.puts.push(SlotPuts { cut, taken: Some(0) });
        self.choose_keys(design, store);
    }

    fn choose_keys(&mut self, design: &Design, store: &mut Store) {
        while self.protocol.choose_key().is_some() {}
        for bucket in 0..design.shape.buckets - usize::from(design.has_late_bucket) {
            self.make_keys(store, bucket);
        }
    }

    pub fn make_keys(&mut self, store: &mut Store, bucket: usize) {
        if store.emptied == Some(bucket) {
            return;
        }
        for key in Vec::from_iter(self.protocol.unmade_keys(bucket)) {
            store.put_blank((bucket, key));
            self.protocol.note_ready(bucket, key);
        }
    }

    pub fn note_taken(&mut self, slot: usize, bucket: usize) {
        self.puts[slot].taken.iter_mut().for_each(|taken| *taken |= 1 << bucket);
    }

    /// Whether the writer can be told, for the first time, that the slot's object has landed.
    pub fn may_hear(&self, design: &Design, slot: usize) -> bool {
        let needed = match design.flaw {
            Some(Flaw::TakesRefusalForSuccess) => 0,
            Some(Flaw::OneBucketIsEnough) => 1,
            _ => design.shape.buckets / 2 + 1,
        };
        self.puts[slot].taken.is_some_and(|taken| taken.count_ones() as usize >= needed)
    }

    pub fn hear(&mut self, slot: usize) {
        self.puts[slot].taken = None;
        self.protocol.note_landed(&self.puts[slot].cut);
    }

    pub fn has_heard_all(&self) -> bool {
        self.puts.iter().all(|puts| puts.taken.is_none())
    }
}
