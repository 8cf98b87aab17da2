//! The WALs that releases before the rings have left: format 6 of `070fa5e`, and format 9 of `67822936`.
//!
//! Such a WAL has a key of its own for each slot, which is written once. To the [`Sealer`](super::Sealer)
//! that is one endless ring whose keys were never made, so a free slot is fenced if it is absent. A lost
//! object then looks like a free slot, and so these WALs are always [surveyed](super::WalSurvey) first.
//!
//! Format 9 also has *receipts* in `acks/`. The receipt of a batch says that it and all before it had
//! landed, and begins with the writer's [adoptions](crate::markers::Adoptions).

use bytes::Bytes;
use freshet_core::cluster::Rings;
use freshet_core::{BatchNo, NodeEpoch, codec};
use serde::Deserialize;

use super::object::{Contents, version_and_length};
use crate::{ListedObject, frame, keys};

/// A fence is an empty object.
pub(super) const FENCE: Bytes = Bytes::new();

/// Format 6 differs only in lacking the adoptions, some kinds of entry, and some fields of entries.
const VERSIONS: [u8; 2] = *b"69";
/// The preamble is a frame with the magic, the version and the object's length.
const PREAMBLE_BYTES: usize = frame::HEADER_BYTES + 12;

/// It follows the preamble. The rest of its frame is the adoptions, and then come the batches' frames.
#[derive(Deserialize)]
pub(super) struct EarlierHeader {
    node: NodeEpoch,
    pub slot: BatchNo,
    pub durable: BatchNo,
    /// Each batch's number and the size of its frame.
    batches: Vec<(BatchNo, usize)>,
}

/// The length in bytes of the object that begins with `front`.
pub(super) fn declared_length(front: &Bytes) -> Option<u64> {
    let (version, length) = version_and_length(front)?;
    VERSIONS.contains(&version).then_some(length)
}

/// The header and the encoded adoptions of the object that begins with `front`, if they are sound.
pub(super) fn header(front: &Bytes) -> Option<(EarlierHeader, Bytes)> {
    declared_length(front)?;
    let payload = frame::read(&front.slice(PREAMBLE_BYTES..))?;
    let mut rest = &payload[..];
    Some((codec::take(&mut rest).ok()?, payload.slice_ref(rest)))
}

/// What the key of this slot holds.
pub(super) fn parse(node: NodeEpoch, slot: BatchNo, object: &Bytes) -> Contents {
    match (object.len(), version_and_length(object)) {
        (0, _) => Contents::Fence,
        (1..PREAMBLE_BYTES, _) => Contents::Torn,
        (_, Some((version, _))) if !VERSIONS.contains(&version) => Contents::Foreign(version),
        (bytes, Some((_, length))) if (bytes as u64) < length => Contents::Torn,
        _ => parse_batches(node, slot, object).unwrap_or(Contents::Unreadable),
    }
}

fn parse_batches(node: NodeEpoch, slot: BatchNo, object: &Bytes) -> Option<Contents> {
    let (header, _) = header(object)?;
    let durable = header.durable;
    let is_in_place = header.node == node && header.slot == slot && durable <= slot;
    let header_bytes = frame::size(&object[PREAMBLE_BYTES..]).filter(|_| is_in_place)?;
    let mut rest = object.slice(PREAMBLE_BYTES + header_bytes..);
    let mut batches = Vec::new();
    for (number, size) in header.batches {
        let frame = (number <= slot && size <= rest.len()).then(|| rest.split_to(size))?;
        batches.push((number, frame::read(&frame)));
    }
    Some(Contents::Batches { durable, landed: durable, rings: Rings::default(), batches })
}

/// The WAL and the batch of a listed receipt. `None` for a fence.
pub(crate) fn parse_receipt(listed: &ListedObject) -> Option<(NodeEpoch, BatchNo)> {
    keys::parse_wal_receipt(&listed.key).filter(|_| listed.bytes > 0)
}
