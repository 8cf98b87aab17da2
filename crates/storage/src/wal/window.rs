//! The bytes of the batches that are not durable yet, and the choice of which an object carries. No I/O.
//!
//! The protocol gives each batch the copies that make it durable. The limits here are on *spare* copies, which
//! only keep a slow PUT from delaying anybody.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use freshet_core::cluster::ClusterVersion;
use freshet_core::{BatchNo, NodeEpoch};

use super::object::SlotObject;
use super::protocol::WriterProtocol;

/// A batch that has landed, and has been sent this often, will hardly need one more copy. It is left out
/// of [`RESTING_SLOTS`] objects, and carried again only if no second copy has landed by then.
const AMPLE_COPIES: u16 = 3;
const RESTING_SLOTS: u16 = 2;
/// An object with a third copy is at most so many times the limit on spare copies. By default that is less than three full
/// batches, since a writer that cuts full ones needs its bandwidth for new batches.
const THIRD_COPY_FACTOR: usize = 8;

pub struct WalWindow {
    node: NodeEpoch,
    /// The cluster's version when the node's epoch began. All objects of one WAL have the same format.
    version: ClusterVersion,
    carry_bytes: usize,
    carry_batches: usize,
    gives_third_copies: bool,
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
        Self {
            node,
            version,
            carry_bytes,
            carry_batches: usize::MAX,
            gives_third_copies: false,
            adoptions,
            frames,
        }
    }

    /// Sets how many earlier batches each object may carry from now on.
    pub fn limit_carry(&mut self, batches: usize) {
        self.carry_batches = batches;
    }

    /// Sets whether objects take third copies from now on.
    pub fn give_third_copies(&mut self, gives: bool) {
        self.gives_third_copies = gives;
    }

    /// Sets the encoded [adoptions](crate::markers::Adoptions) that each object names from now on.
    pub fn name_adoptions(&mut self, adoptions: Bytes) {
        self.adoptions = adoptions;
    }

    /// Cuts the next slot for the batch with this `frame`, and makes its object. With `rescue`, that
    /// carries the oldest batches that are waiting for a PUT, whatever the limits.
    pub fn cut(
        &mut self,
        protocol: &mut WriterProtocol,
        frame: Bytes,
        is_empty: bool,
        rescue: bool,
    ) -> SlotObject {
        let mut carried = self.choose_carried(protocol, rescue);
        carried.extend(self.third_copy(protocol, &carried, frame.len()));
        let is_all_carried = carried.len() == protocol.worth_carrying().count();
        let may_rest =
            if is_all_carried && !rescue { protocol.landed() } else { protocol.durable() };
        self.leave_out_resting(&mut carried, may_rest);
        let cut = protocol.cut(is_empty, |batch| carried.contains(&batch));
        self.frames.insert(cut.slot, BatchFrame { bytes: frame, is_empty, copies: 1, rests: 0 });
        let frames = cut.covers.iter().map(|batch| self.frames[batch].bytes.clone()).collect();
        SlotObject::new(self.node, self.version, cut, self.adoptions.clone(), frames)
    }

    /// Records that `object` has landed, which may advance the durable prefix.
    pub fn landed(&mut self, protocol: &mut WriterProtocol, object: &SlotObject) {
        protocol.note_landed(&object.cut);
        self.frames = self.frames.split_off(&protocol.durable());
    }

    /// The batch before the last, if it fits into an object with the `carried` batches and a new one of `own_bytes`.
    ///
    /// That gives three objects to a batch that is too large for other spare copies. Any two of them make it durable, so
    /// one PUT that fails holds up neither that batch nor the later ones.
    fn third_copy(
        &self,
        protocol: &WriterProtocol,
        carried: &BTreeSet<BatchNo>,
        own_bytes: usize,
    ) -> Option<BatchNo> {
        let is_wanted =
            self.gives_third_copies && self.carry_batches >= 2 && protocol.required_copies() == 2;
        let batch = protocol.worth_carrying().find(|&batch| batch + 2 == protocol.next_slot())?;
        let bytes = carried.iter().chain([&batch]).map(|it| self.frames[it].bytes.len());
        let fits = own_bytes + bytes.sum::<usize>() < THIRD_COPY_FACTOR * self.carry_bytes;
        (is_wanted && fits).then_some(batch)
    }

    /// Takes those batches before `end` out of `carried` that have [ample copies](AMPLE_COPIES).
    fn leave_out_resting(&mut self, carried: &mut BTreeSet<BatchNo>, end: BatchNo) {
        carried.retain(|&batch| {
            let frame = self.frames.get_mut(&batch).expect("the batch is not durable");
            let rests = batch < end
                && frame.copies >= AMPLE_COPIES
                && frame.rests < RESTING_SLOTS
                && !frame.is_empty;
            if rests {
                frame.rests += 1;
            } else {
                frame.copies += 1;
            }
            !rests
        });
    }

    /// The batches that are carried in any case count against the limits. The oldest others get what is left.
    fn choose_carried(&self, protocol: &WriterProtocol, rescue: bool) -> BTreeSet<BatchNo> {
        let rescued = protocol.worth_rescuing().filter(|_| rescue);
        let certain = BTreeSet::from_iter(protocol.must_carry().chain(rescued));
        let mut batches = Vec::from_iter(protocol.worth_carrying());
        batches.sort_by_key(|batch| !certain.contains(batch));
        let (mut bytes_left, mut batches_left) = (self.carry_bytes, self.carry_batches);
        let takes = |batch: &BatchNo| {
            let BatchFrame { bytes, is_empty, .. } = &self.frames[batch];
            let fits = certain.contains(batch) || bytes.len() <= bytes_left && batches_left > 0;
            if fits && !is_empty {
                bytes_left = bytes_left.saturating_sub(bytes.len());
                batches_left = batches_left.saturating_sub(1);
            }
            fits || *is_empty
        };
        batches.into_iter().filter(takes).collect()
    }
}
