//! The bytes of the batches that are not durable yet, and the choice of which an object carries. No I/O.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use freshet_core::{BatchNo, NodeEpoch};

use super::object::SlotObject;
use super::protocol::{PendingBatch, WriterProtocol};

/// A batch up to this size gets its second copy however short of bandwidth the store seems. That takes
/// little more than the request which would have to state the batch otherwise.
const ALWAYS_COPIED_BYTES: usize = 2 << 10;

pub struct WalWindow {
    node: NodeEpoch,
    carry_bytes: usize,
    carry_batches: usize,
    adoptions: Bytes,
    frames: BTreeMap<BatchNo, BatchFrame>,
}

struct BatchFrame {
    bytes: Bytes,
    /// An empty batch takes a few bytes, so no limit keeps it from being carried.
    is_empty: bool,
}

impl WalWindow {
    pub fn new(node: NodeEpoch, carry_bytes: usize) -> Self {
        let (adoptions, frames) = Default::default();
        Self { node, carry_bytes, carry_batches: usize::MAX, adoptions, frames }
    }

    /// Sets how many earlier batches each object may carry from now on.
    pub fn limit_carry(&mut self, batches: usize) {
        self.carry_batches = batches;
    }

    /// Sets the encoded [adoptions](crate::markers::Adoptions) that each object names from now on.
    pub fn name_adoptions(&mut self, adoptions: Bytes) {
        self.adoptions = adoptions;
    }

    /// Whether the limits on carry let an object carry `batch`, if it carries no other.
    pub fn can_carry(&self, batch: BatchNo) -> bool {
        let frame = &self.frames[&batch];
        frame.bytes.len() <= ALWAYS_COPIED_BYTES.min(self.carry_bytes)
            || frame.is_empty
            || self.carry_batches > 0 && frame.bytes.len() <= self.carry_bytes
    }

    /// Cuts the next slot for the batch with this `frame`, and makes its object. With `rescue`, that
    /// carries the oldest batch that has not landed, whatever the limits.
    pub fn cut(
        &mut self,
        protocol: &mut WriterProtocol,
        frame: Bytes,
        is_empty: bool,
        rescue: bool,
    ) -> SlotObject {
        let carried = self.choose_carried(protocol, rescue);
        let cut = protocol.cut(is_empty, |batch| carried.contains(&batch));
        self.frames.insert(cut.slot, BatchFrame { bytes: frame, is_empty });
        let frames = cut.covers.iter().map(|batch| self.frames[batch].bytes.clone()).collect();
        SlotObject::new(self.node, cut, self.adoptions.clone(), frames)
    }

    /// Records that `object` has landed, which may advance the durable prefix.
    pub fn landed(&mut self, protocol: &mut WriterProtocol, object: &SlotObject) {
        protocol.note_landed(&object.cut);
        self.frames = self.frames.split_off(&protocol.durable());
    }

    /// If not all batches fit, those that have no second copy yet come first, and then the oldest.
    fn choose_carried(&self, protocol: &WriterProtocol, rescue: bool) -> BTreeSet<BatchNo> {
        let rescued = rescue.then(|| protocol.landed());
        let mut batches = Vec::from_iter(protocol.worth_carrying());
        batches.sort_by_key(|batch| (Some(batch.number) != rescued, batch.is_carried));
        let (mut bytes_left, mut batches_left) = (self.carry_bytes, self.carry_batches);
        let takes = |batch: &&PendingBatch| {
            let BatchFrame { bytes, is_empty } = &self.frames[&batch.number];
            let is_cheap = !batch.is_carried && bytes.len() <= ALWAYS_COPIED_BYTES;
            let fits = Some(batch.number) == rescued
                || bytes.len() <= bytes_left && (batches_left > 0 || is_cheap);
            if fits && !is_empty {
                bytes_left = bytes_left.saturating_sub(bytes.len());
                batches_left = batches_left.saturating_sub(1);
            }
            fits || *is_empty
        };
        batches.iter().filter(takes).map(|batch| batch.number).collect()
    }
}
