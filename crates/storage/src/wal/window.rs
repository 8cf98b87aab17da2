//! The bytes of the batches that are not durable yet, and the choice of which an object carries. No I/O.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use freshet_core::cluster::ClusterVersion;
use freshet_core::{BatchNo, NodeEpoch};

use super::object::SlotObject;
use super::protocol::{PendingBatch, WriterProtocol};

/// A batch up to this size gets its second copy however short of bandwidth the store seems. That takes
/// little more than the request which would have to state the batch otherwise.
const ALWAYS_COPIED_BYTES: usize = 2 << 10;

/// A batch that has landed, and has been sent this often, will hardly need one more copy. It is left out
/// of [`RESTING_SLOTS`] objects, and carried again only if no second copy has landed by then.
const AMPLE_COPIES: u16 = 3;
const RESTING_SLOTS: u16 = 2;

pub struct WalWindow {
    node: NodeEpoch,
    /// The cluster's version when the node's epoch began. All objects of one WAL have the same format.
    version: ClusterVersion,
    carry_bytes: usize,
    carry_batches: usize,
    adoptions: Bytes,
    frames: BTreeMap<BatchNo, BatchFrame>,
}

struct BatchFrame {
    bytes: Bytes,
    /// An empty batch takes a few bytes, so no limit keeps it from being carried.
    is_empty: bool,
    /// In how many objects it has been sent, and of how many it has been left out to rest.
    copies: u16,
    rests: u16,
}

impl WalWindow {
    pub fn new(node: NodeEpoch, version: ClusterVersion, carry_bytes: usize) -> Self {
        let (adoptions, frames) = Default::default();
        Self { node, version, carry_bytes, carry_batches: usize::MAX, adoptions, frames }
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
        let mut carried = self.choose_carried(protocol, rescue);
        let is_all_carried = carried.len() == protocol.worth_carrying().count();
        let may_rest = if is_all_carried && !rescue && !protocol.is_at_last_slot() {
            protocol.landed()
        } else {
            protocol.durable()
        };
        let first_resting = self.leave_out_resting(&mut carried, may_rest);
        let mut cut = protocol.cut(is_empty, |batch| carried.contains(&batch));
        // An object that stated a resting batch could get it acknowledged with a single copy. To state less
        // is always safe.
        cut.landed = first_resting.unwrap_or(cut.landed);
        self.frames.insert(cut.slot, BatchFrame { bytes: frame, is_empty, copies: 1, rests: 0 });
        let frames = cut.covers.iter().map(|batch| self.frames[batch].bytes.clone()).collect();
        SlotObject::new(self.node, self.version, cut, self.adoptions.clone(), frames)
    }

    /// Records that `object` has landed, which may advance the durable prefix.
    pub fn landed(&mut self, protocol: &mut WriterProtocol, object: &SlotObject) {
        protocol.note_landed(&object.cut);
        self.frames = self.frames.split_off(&protocol.durable());
    }

    /// Takes those batches before `end` out of `carried` that have [ample copies](AMPLE_COPIES), and returns
    /// the first of them.
    fn leave_out_resting(
        &mut self,
        carried: &mut BTreeSet<BatchNo>,
        end: BatchNo,
    ) -> Option<BatchNo> {
        let mut first = None;
        carried.retain(|&batch| {
            let frame = self.frames.get_mut(&batch).expect("the batch is not durable");
            let rests = batch < end
                && frame.copies >= AMPLE_COPIES
                && frame.rests < RESTING_SLOTS
                && !frame.is_empty;
            if rests {
                frame.rests += 1;
                first.get_or_insert(batch);
            } else {
                frame.copies += 1;
            }
            !rests
        });
        first
    }

    /// If not all batches fit, those that have no second copy yet come first, and then the oldest.
    fn choose_carried(&self, protocol: &WriterProtocol, rescue: bool) -> BTreeSet<BatchNo> {
        let rescued = rescue.then(|| protocol.landed());
        let mut batches = Vec::from_iter(protocol.worth_carrying());
        batches.sort_by_key(|batch| (Some(batch.number) != rescued, batch.is_carried));
        let (mut bytes_left, mut batches_left) = (self.carry_bytes, self.carry_batches);
        let takes = |batch: &&PendingBatch| {
            let BatchFrame { bytes, is_empty, .. } = &self.frames[&batch.number];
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
