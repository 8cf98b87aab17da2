//! The formats of what a ring's key can hold: a blank, a fence, or a write-ahead object.
//!
//! Each begins with a [`Preamble`], and a fence is nothing more. A write-ahead object goes on with a
//! header and the batches, each in its own frame so that damage to one spares the others.
//!
//! Blanks and fences keep this version whatever the cluster's is: a sealed node of the release before must
//! still know a fence when it finds one.

use bytes::Bytes;
use freshet_core::cluster::{ClusterVersion, Rings};
use freshet_core::codec::{self, DecodeError};
use freshet_core::stream::Entry;
use freshet_core::{BatchNo, NodeEpoch, mock_release};
use serde::{Deserialize, Serialize};

use super::protocol::CutSlot;
use crate::compression::{compress, decompress};
use crate::frame;

const MAGIC: [u8; 3] = *b"FWL";
/// Version 10. The byte counts on from the digits of the earlier versions.
const VERSION: u8 = b'9' + 1;
/// Version 11, which the cluster's version 3 has. It differs only in having more kinds of [`Entry`].
const VERSION_IN_V3: u8 = VERSION + 1;
/// The same, except in the [mock release](mock_release).
const NEWEST_VERSION: u8 = VERSION_IN_V3 + mock_release::IS_BUILT as u8;
/// The first frame holds those and the object's length, in every version. Its size is fixed and its
/// checksum is its own, so that no flipped bit can make a whole object pass for a torn one.
const FIRST_FRAME_BYTES: usize = frame::HEADER_BYTES + 12;
/// The second frame holds the kind, the node epoch and the slot.
pub const PREAMBLE_BYTES: usize = FIRST_FRAME_BYTES + frame::HEADER_BYTES + 17;
/// A listing tells a fence by this size. A torn upload that has it too holds no record.
pub const FENCE_BYTES: u64 = PREAMBLE_BYTES as u64;
pub const BLANK_BYTES: u64 = FENCE_BYTES + 8;

/// Many times what an owner lets into one batch.
const LARGEST_BATCH_BYTES: usize = 1 << 30;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum WalObjectKind {
    Blank = 0,
    Batches = 1,
    Fence = 2,
}

/// What the first [`PREAMBLE_BYTES`] of an object say.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Preamble {
    pub kind: WalObjectKind,
    pub node: NodeEpoch,
    /// Zero in a blank.
    pub slot: BatchNo,
    /// The size of the whole object, in bytes.
    pub length: u64,
}

impl Preamble {
    /// `None` unless `front` begins with a sound preamble of this version.
    pub fn parse(front: &Bytes) -> Option<Self> {
        let (VERSION..=NEWEST_VERSION, length) = version_and_length(front)? else { return None };
        let second = frame::read(&front.slice(FIRST_FRAME_BYTES..))?;
        let (&kind, rest) = second.split_first()?;
        let (node, slot) = rest.split_first_chunk()?;
        let kinds = [WalObjectKind::Blank, WalObjectKind::Batches, WalObjectKind::Fence];
        Some(Self {
            kind: *kinds.get(usize::from(kind))?,
            node: NodeEpoch(u64::from_le_bytes(*node)),
            slot: BatchNo(u64::from_le_bytes(slot.try_into().ok()?)),
            length,
        })
    }

    fn encode(self, version: u8) -> Vec<u8> {
        let mut front = Vec::new();
        frame::write(&mut front, |bytes| {
            bytes.extend(MAGIC);
            bytes.push(version);
            bytes.extend(self.length.to_le_bytes());
        });
        frame::write(&mut front, |bytes| {
            bytes.push(self.kind as u8);
            bytes.extend(self.node.0.to_le_bytes());
            bytes.extend(self.slot.0.to_le_bytes());
        });
        front
    }
}

/// The version and the length that an object of any version states, if its first frame is sound.
pub(super) fn version_and_length(front: &Bytes) -> Option<(u8, u64)> {
    let first = frame::read(&front.slice(..FIRST_FRAME_BYTES.min(front.len())))?;
    let (&version, length) = first.strip_prefix(&MAGIC)?.split_first()?;
    Some((version, u64::from_le_bytes(length.try_into().ok()?)))
}

/// The error for a sound object that has this `byte` for its version, and that this release cannot read.
pub(super) fn foreign_version(byte: u8) -> DecodeError {
    let version = byte.wrapping_sub(b'0');
    if byte > NEWEST_VERSION {
        DecodeError::LaterVersion(version)
    } else {
        DecodeError::Version(version)
    }
}

/// What closes `slot` to its writer.
pub fn fence_body(node: NodeEpoch, slot: BatchNo) -> Bytes {
    Preamble { kind: WalObjectKind::Fence, node, slot, length: FENCE_BYTES }.encode(VERSION).into()
}

/// What a new key holds. Some stores derive a tag from the bytes, so `random` must be new at each
/// attempt: an attempt that went to another bucket would otherwise leave the same tag there.
pub fn blank_body(node: NodeEpoch, random: u64) -> Bytes {
    let kind = WalObjectKind::Blank;
    let mut body = Preamble { kind, node, slot: BatchNo(0), length: BLANK_BYTES }.encode(VERSION);
    body.extend(random.to_le_bytes());
    body.into()
}

/// What the writer knew when it cut a slot.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WalHeader {
    /// The batches before this one may have been acknowledged.
    pub durable: BatchNo,
    /// Each batch before this one was in an object that had landed. Only earlier releases, which acknowledged
    /// some batches on this statement, state more than `durable`.
    pub landed: BatchNo,
    pub rings: Rings,
    /// Each batch's number and the size of its frame.
    pub batches: Vec<(BatchNo, usize)>,
    /// The writer's encoded [adoptions](crate::markers::Adoptions).
    pub adoptions: Bytes,
}

impl WalHeader {
    /// The header of the write-ahead object that begins with `front`, if it is sound.
    pub fn parse(front: &Bytes) -> Option<Self> {
        Preamble::parse(front).filter(|preamble| preamble.kind == WalObjectKind::Batches)?;
        let header = frame::read(&front.slice(PREAMBLE_BYTES..))?;
        if mock_release::IS_BUILT && version_and_length(front)?.0 == NEWEST_VERSION {
            return codec::decode(&mock_release::scrambled(&header)).ok();
        }
        codec::decode(&header).ok()
    }
}

/// The bytes for one slot. They are the same at every attempt.
#[derive(Clone, Debug)]
pub struct SlotObject {
    pub cut: CutSlot,
    pub(super) body: Vec<Bytes>,
}

impl SlotObject {
    /// `frames` are those of the batches that the slot covers.
    pub fn new(
        node: NodeEpoch,
        cluster: ClusterVersion,
        cut: CutSlot,
        adoptions: Bytes,
        frames: Vec<Bytes>,
    ) -> Self {
        assert_eq!(cut.covers.len(), frames.len(), "each batch has one frame");
        let batches = cut.covers.iter().copied().zip(frames.iter().map(Bytes::len)).collect();
        let CutSlot { slot, durable, landed, .. } = cut;
        let stated = WalHeader { durable, landed, rings: cut.rings.clone(), batches, adoptions };
        let mut header = Vec::new();
        frame::write(&mut header, |bytes| {
            codec::encode(&stated, bytes);
            if cluster.is_mock() {
                mock_release::scramble(&mut bytes[frame::HEADER_BYTES..]);
            }
        });
        let version = if cluster.is_mock() { NEWEST_VERSION } else { VERSION_IN_V3 };
        let length = PREAMBLE_BYTES + header.len() + frames.iter().map(Bytes::len).sum::<usize>();
        let kind = WalObjectKind::Batches;
        let mut front = Preamble { kind, node, slot, length: length as u64 }.encode(version);
        front.extend(header);
        Self { cut, body: std::iter::once(front.into()).chain(frames).collect() }
    }

    pub fn bytes(&self) -> usize {
        self.body.iter().map(Bytes::len).sum()
    }

    /// The size of the earlier batches in it, which lie between the header and the slot's own.
    pub fn carried_bytes(&self) -> usize {
        self.body[1..self.cut.covers.len()].iter().map(Bytes::len).sum()
    }

    pub fn to_bytes(&self) -> Bytes {
        self.body.concat().into()
    }
}

/// What was found in a slot's key.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Contents {
    /// A blank or an earlier lap, which the writer or a fence may replace.
    Open,
    /// An upload that broke off. Nobody can have counted it, so it may be replaced too.
    Torn,
    /// A fence, for whichever slot.
    Fence,
    /// A later lap, so the slot has been trimmed.
    Lapped,
    /// It may have been any of the others.
    Unreadable,
    /// Sound, but in a format that only another release can read.
    Foreign(u8),
    /// The writer's object. [`WalHeader`] explains what it states.
    Batches {
        durable: BatchNo,
        landed: BatchNo,
        rings: Rings,
        /// `None` for one that fails its checksum.
        batches: Vec<(BatchNo, Option<Bytes>)>,
    },
}

impl Contents {
    pub fn parse(node: NodeEpoch, slot: BatchNo, object: &Bytes) -> Self {
        match version_and_length(object) {
            Some((version, _)) if !(VERSION..=NEWEST_VERSION).contains(&version) => {
                Self::Foreign(version)
            }
            _ if object.len() < PREAMBLE_BYTES => Self::Torn,
            _ => Self::parse_sound(node, slot, object).unwrap_or(Self::Unreadable),
        }
    }

    fn parse_sound(node: NodeEpoch, slot: BatchNo, object: &Bytes) -> Option<Self> {
        let preamble = Preamble::parse(object).filter(|preamble| preamble.node == node)?;
        match preamble.kind {
            WalObjectKind::Blank => Some(Self::Open),
            WalObjectKind::Fence => Some(Self::Fence),
            WalObjectKind::Batches if preamble.slot < slot => Some(Self::Open),
            WalObjectKind::Batches if preamble.slot > slot => Some(Self::Lapped),
            WalObjectKind::Batches if (object.len() as u64) < preamble.length => Some(Self::Torn),
            WalObjectKind::Batches => Self::parse_batches(slot, object),
        }
    }

    fn parse_batches(slot: BatchNo, object: &Bytes) -> Option<Self> {
        let WalHeader { durable, landed, rings, batches: sizes, .. } = WalHeader::parse(object)?;
        let rest = object.slice(PREAMBLE_BYTES..);
        let is_in_place = durable <= landed && landed <= slot && !rings.is_earlier();
        let mut rest = is_in_place.then_some(rest.slice(frame::size(&rest)?..))?;
        let mut batches = Vec::new();
        for (number, size) in sizes {
            let frame = (number <= slot && size <= rest.len()).then(|| rest.split_to(size))?;
            batches.push((number, frame::read(&frame)));
        }
        Some(Self::Batches { durable, landed, rings, batches })
    }
}

/// Consecutive entries of a batch, compressed by themselves, so that several threads can encode one batch.
pub struct BatchPiece {
    raw_bytes: usize,
    compressed: Vec<u8>,
}

impl BatchPiece {
    /// Encodes `entries`, which take about `expected_bytes` or fewer.
    pub fn encode<'a>(entries: impl Iterator<Item = &'a Entry>, expected_bytes: usize) -> Self {
        let mut raw = Vec::with_capacity(expected_bytes);
        entries.for_each(|entry| codec::encode(entry, &mut raw));
        let mut compressed = Vec::new();
        compress(&raw, &mut compressed);
        Self { raw_bytes: raw.len(), compressed }
    }

    /// The frame of the batch that consists of these pieces. zstd reads them as one, so a reader
    /// need not know where they meet.
    pub fn join(pieces: &[Self]) -> Bytes {
        let mut size = Vec::new();
        codec::encode(&pieces.iter().map(|it| it.raw_bytes).sum::<usize>(), &mut size);
        let stored: usize = pieces.iter().map(|it| it.compressed.len()).sum();
        let mut batch = Vec::with_capacity(frame::HEADER_BYTES + size.len() + stored);
        frame::write(&mut batch, |bytes| {
            bytes.extend(size);
            pieces.iter().for_each(|piece| bytes.extend_from_slice(&piece.compressed));
        });
        batch.into()
    }
}

/// The frame of a batch, compressed once however many objects carry it.
pub fn encode_batch(entries: &[Entry]) -> Bytes {
    BatchPiece::join(&[BatchPiece::encode(entries.iter(), entries.iter().map(Entry::bytes).sum())])
}

/// The entries in the payload of a batch's frame.
pub fn decode_batch(mut batch: &[u8]) -> Result<Vec<Entry>, DecodeError> {
    let raw_bytes = codec::take(&mut batch)?;
    let raw = (raw_bytes <= LARGEST_BATCH_BYTES).then(|| decompress(batch, raw_bytes)).flatten();
    let mut rest = raw.as_deref().ok_or(DecodeError::Malformed)?;
    std::iter::from_fn(|| (!rest.is_empty()).then(|| codec::take(&mut rest))).collect()
}

#[cfg(test)]
mod tests {
    use freshet_core::stream::Change;
    use freshet_core::{StreamId, StreamName, Timestamp};

    use super::*;

    #[test]
    fn a_batch_that_was_encoded_in_pieces_is_read_whole_and_in_order() {
        let entry = |at| {
            let change = Change::Touch { at: Timestamp(at) };
            Entry::new(StreamName::new("a").unwrap(), StreamId::default(), change)
        };
        let entries = Vec::from_iter((0..1000).map(entry));
        let pieces =
            [0..1, 1..1, 1..700, 700..1000].map(|it| BatchPiece::encode(entries[it].iter(), 0));
        let payload = frame::read(&BatchPiece::join(&pieces)).unwrap();
        assert_eq!(decode_batch(&payload), Ok(entries));
    }
}
