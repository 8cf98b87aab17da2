//! The writer's view of the batches that it has cut and that are not durable yet. No I/O.

use std::collections::VecDeque;

use bytes::Bytes;
use freshet_core::BatchNo;

use super::SlotObject;
use crate::keys::WalKeys;

pub struct WalWindow {
    log: WalKeys,
    carry_bytes: usize,
    carry_batches: usize,
    adoptions: Bytes,
    durable: BatchNo,
    /// From the durable prefix on. `None` for a batch that a landed object covers.
    frames: VecDeque<Option<Bytes>>,
}

impl WalWindow {
    pub fn new(log: WalKeys, carry_bytes: usize) -> Self {
        Self {
            log,
            carry_bytes,
            carry_batches: usize::MAX,
            adoptions: Bytes::new(),
            durable: BatchNo(0),
            frames: VecDeque::new(),
        }
    }

    /// Sets how many earlier batches each object may carry from now on.
    pub fn limit_carry(&mut self, batches: usize) {
        self.carry_batches = batches;
    }

    /// Sets the encoded [adoptions](crate::markers::Adoptions) that each object names from now on.
    pub fn name_adoptions(&mut self, adoptions: Bytes) {
        self.adoptions = adoptions;
    }

    /// The first batch that no landed object covers. Only what lies before it may be shown.
    pub fn durable(&self) -> BatchNo {
        self.durable
    }

    pub fn is_empty(&self) -> bool {
        self.frames.is_empty()
    }

    /// Whether the next slot may be started: a recovery fences no further than this.
    pub fn has_room(&self) -> bool {
        self.frames.len() < self.log.window.into()
    }

    /// Makes the object for the next batch. It carries the earlier ones that fit, oldest first;
    /// with `rescue`, also the oldest if it does not fit.
    pub fn cut(&mut self, frame: Bytes, rescue: bool) -> SlotObject {
        assert!(self.has_room(), "a slot past the window could not be fenced");
        let slot = self.durable + self.frames.len() as u64;
        let (mut batches, mut room) = (Vec::new(), self.carry_bytes);
        for (age, carried) in self.frames.iter().enumerate() {
            let fits = |frame: &Bytes| frame.len() <= room && batches.len() < self.carry_batches;
            if let Some(carried) = carried.as_ref().filter(|it| fits(it) || rescue && age == 0) {
                room = room.saturating_sub(carried.len());
                batches.push((self.durable + age as u64, carried.clone()));
            }
        }
        batches.push((slot, frame.clone()));
        self.frames.push_back(Some(frame));
        SlotObject::new(self.log.node, slot, self.durable, &self.adoptions, batches)
    }

    /// Records that `object` is in the bucket, which may advance the durable prefix.
    pub fn landed(&mut self, object: &SlotObject) {
        for &batch in object.covers.iter().filter(|&&batch| batch >= self.durable) {
            self.frames[(batch - self.durable) as usize] = None;
        }
        while self.frames.pop_front_if(|frame| frame.is_none()).is_some() {
            self.durable = self.durable + 1;
        }
    }
}
