//! The format of a write-ahead object: a preamble, a header and the batches, each in its own frame
//! so that damage to one spares the others. A fence is an empty object.

use std::ops::RangeInclusive;

use bytes::Bytes;
use freshet_core::codec::{self, DecodeError};
use freshet_core::stream::Entry;
use freshet_core::{BatchNo, NodeEpoch};
use serde::{Deserialize, Serialize};

use crate::compression::{compress, decompress};
use crate::{Unreadable, frame};

const MAGIC: [u8; 3] = *b"FWL";
const VERSION: u8 = b'9';
/// The earlier ones differ only in lacking the adoptions, some kinds of entry and of cohort choice, and some fields of
/// entries and of forks' links.
const READABLE_VERSIONS: RangeInclusive<u8> = b'6'..=VERSION;
/// The preamble holds those and the object's length. Its size is fixed and its checksum is its own,
/// so that no flipped bit can make a whole object pass for a torn one.
pub(super) const PREAMBLE_BYTES: usize = frame::HEADER_BYTES + 12;

/// Many times what an owner lets into one batch.
const LARGEST_BATCH_BYTES: usize = 1 << 30;

/// The rest of its frame is the writer's encoded [adoptions](crate::markers::Adoptions).
#[derive(Serialize, Deserialize)]
struct Header {
    node: NodeEpoch,
    slot: BatchNo,
    durable: BatchNo,
    /// Each batch's number and the size of its frame.
    batches: Vec<(BatchNo, usize)>,
}

/// The bytes for one slot. They are the same at every attempt.
#[derive(Clone, Debug)]
pub struct SlotObject {
    pub slot: BatchNo,
    pub covers: Vec<BatchNo>,
    pub(super) body: Vec<Bytes>,
}

impl SlotObject {
    pub(super) fn new(
        node: NodeEpoch,
        slot: BatchNo,
        durable: BatchNo,
        adoptions: &[u8],
        batches: Vec<(BatchNo, Bytes)>,
    ) -> Self {
        let sizes = batches.iter().map(|(number, frame)| (*number, frame.len())).collect();
        let mut header = Vec::new();
        frame::write(&mut header, |bytes| {
            codec::encode(&Header { node, slot, durable, batches: sizes }, bytes);
            bytes.extend(adoptions);
        });
        let (covers, frames): (_, Vec<_>) = batches.into_iter().unzip();
        let length = PREAMBLE_BYTES + header.len() + frames.iter().map(Bytes::len).sum::<usize>();
        let mut front = Vec::with_capacity(PREAMBLE_BYTES + header.len());
        frame::write(&mut front, |bytes| {
            bytes.extend(MAGIC);
            bytes.push(VERSION);
            bytes.extend((length as u64).to_le_bytes());
        });
        front.extend(header);
        Self { slot, covers, body: std::iter::once(front.into()).chain(frames).collect() }
    }

    pub fn bytes(&self) -> usize {
        self.body.iter().map(Bytes::len).sum()
    }

    /// The size of the earlier batches in it, which lie between the header and the slot's own.
    pub fn carried_bytes(&self) -> usize {
        self.body[1..self.covers.len()].iter().map(Bytes::len).sum()
    }

    pub fn to_bytes(&self) -> Bytes {
        self.body.concat().into()
    }
}

/// What was found in a slot.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Contents {
    Fence,
    /// An upload that broke off. Its writer cannot have counted it, so it covers nothing.
    Torn,
    /// It may have covered any batch up to its own.
    Unreadable,
    /// The same, since the store refuses to give it.
    Denied(Unreadable),
    /// Sound, but in a format that only another release can read.
    Foreign(u8),
    Batches {
        /// The writer's durable prefix when it cut this slot.
        durable: BatchNo,
        /// `None` for one that fails its checksum.
        batches: Vec<(BatchNo, Option<Bytes>)>,
    },
}

impl Contents {
    pub fn parse(node: NodeEpoch, slot: BatchNo, object: &Bytes) -> Self {
        match object.len() {
            0 => Self::Fence,
            1..PREAMBLE_BYTES => Self::Torn,
            _ => Self::parse_whole(node, slot, object).unwrap_or(Self::Unreadable),
        }
    }

    fn parse_whole(node: NodeEpoch, slot: BatchNo, object: &Bytes) -> Option<Self> {
        let (version, length) = preamble(object)?;
        if !READABLE_VERSIONS.contains(&version) {
            return Some(Self::Foreign(version));
        }
        if (object.len() as u64) < length {
            return Some(Self::Torn);
        }
        let rest = object.slice(PREAMBLE_BYTES..);
        let header: Header = codec::take(&mut &frame::read(&rest)?[..]).ok()?;
        let in_place = header.node == node && header.slot == slot && header.durable <= slot;
        let mut rest = in_place.then_some(rest.slice(frame::size(&rest)?..))?;
        let mut batches = Vec::new();
        for (number, size) in header.batches {
            let frame = (number <= slot && size <= rest.len()).then(|| rest.split_to(size))?;
            batches.push((number, frame::read(&frame)));
        }
        Some(Self::Batches { durable: header.durable, batches })
    }

    /// Whether this is the writer's object, whole and without damage.
    pub(super) fn is_sound(&self) -> bool {
        matches!(self, Self::Batches { .. } | Self::Foreign(_)) && !self.is_damaged()
    }

    pub(super) fn is_damaged(&self) -> bool {
        match self {
            Self::Fence | Self::Torn | Self::Denied(_) | Self::Foreign(_) => false,
            Self::Unreadable => true,
            Self::Batches { batches, .. } => batches.iter().any(|(_, batch)| batch.is_none()),
        }
    }
}

/// The version and the length that an object states, if its preamble is sound.
fn preamble(object: &Bytes) -> Option<(u8, u64)> {
    let preamble = frame::read(&object.slice(..PREAMBLE_BYTES.min(object.len())))?;
    let (&version, length) = preamble.strip_prefix(&MAGIC)?.split_first()?;
    Some((version, u64::from_le_bytes(length.try_into().ok()?)))
}

/// The length in bytes of the object that begins with `front`, if its version is readable.
pub(super) fn declared_length(front: &Bytes) -> Option<u64> {
    preamble(front)
        .filter(|(version, _)| READABLE_VERSIONS.contains(version))
        .map(|(_, length)| length)
}

/// The encoded adoptions in the object that begins with `front`, if its header is sound.
pub(super) fn adoptions_in(front: &Bytes) -> Option<Bytes> {
    declared_length(front)?;
    let header = frame::read(&front.slice(PREAMBLE_BYTES..))?;
    let mut rest = &header[..];
    codec::take::<Header>(&mut rest).ok()?;
    Some(header.slice_ref(rest))
}

/// The frame of a batch, compressed once however many objects carry it.
pub fn encode_batch(entries: &[Entry]) -> Bytes {
    let mut raw = Vec::with_capacity(entries.iter().map(Entry::bytes).sum());
    entries.iter().for_each(|entry| codec::encode(entry, &mut raw));
    let mut batch = Vec::new();
    frame::write(&mut batch, |bytes| {
        codec::encode(&raw.len(), bytes);
        compress(&raw, bytes);
    });
    batch.into_boxed_slice().into()
}

/// The entries in the payload of a batch's frame.
pub fn decode_batch(mut batch: &[u8]) -> Result<Vec<Entry>, DecodeError> {
    let raw_bytes = codec::take(&mut batch)?;
    let raw = (raw_bytes <= LARGEST_BATCH_BYTES).then(|| decompress(batch, raw_bytes)).flatten();
    let mut rest = raw.as_deref().ok_or(DecodeError::Malformed)?;
    std::iter::from_fn(|| (!rest.is_empty()).then(|| codec::take(&mut rest))).collect()
}
