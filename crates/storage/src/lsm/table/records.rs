//! Records in blocks. Each span is a timestamp and its bodies; its numbers are in the extent.

use std::ops::Range;

use bytes::Bytes;
use freshet_core::codec::{self, DecodeError};
use freshet_core::{Seq, Span, Timestamp};

use super::fields::{put_bytes, put_number};
use super::{BlockRef, Extent};

/// Encoded spans on their way from one block to another. They are moved without being decoded.
pub(crate) struct Piece<'a> {
    pub records: Range<Seq>,
    pub latest: Timestamp,
    pub bytes: &'a [u8],
}

impl<'a> Piece<'a> {
    pub fn of_extent(extent: &Extent, block: &'a [u8]) -> Result<Self, DecodeError> {
        let within = extent.within.start as usize..extent.within.end as usize;
        let bytes = block.get(within).ok_or(DecodeError::Malformed)?;
        Ok(Self { records: extent.records.clone(), latest: extent.latest, bytes })
    }

    /// The timestamp of its first record.
    pub fn earliest(&self) -> Option<Timestamp> {
        codec::take(&mut &*self.bytes).ok()
    }
}

/// The spans of an extent. They share the memory of `block`.
pub(crate) fn decode_spans(extent: &Extent, block: &Bytes) -> Result<Vec<Span>, DecodeError> {
    take_spans(Piece::of_extent(extent, block)?.bytes, block, &extent.records)
}

pub(in crate::lsm) fn put_span(span: &Span, out: &mut Vec<u8>) {
    put_number(span.timestamp.0, out);
    put_bytes(span.bodies.packed(), out);
}

/// The spans with these `records`, which fill the part `rest` of `block`.
pub(in crate::lsm) fn take_spans(
    mut rest: &[u8],
    block: &Bytes,
    records: &Range<Seq>,
) -> Result<Vec<Span>, DecodeError> {
    let (mut spans, mut first) = (Vec::new(), records.start);
    while !rest.is_empty() {
        let (timestamp, packed) = codec::take(&mut rest)?;
        let span = Span { first, timestamp, bodies: block.slice_ref(packed).try_into()? };
        first = span.end();
        spans.push(span);
    }
    if first == records.end { Ok(spans) } else { Err(DecodeError::Malformed) }
}

/// Packs pieces into blocks, for a table or for a stream object.
pub(crate) struct RecordBlocks {
    block_bytes: usize,
    stored: Vec<u8>,
    open: Vec<u8>,
    extents: Vec<Extent>,
    /// The extents from here on that have no object lie in the open block.
    first_open: usize,
    /// The extents from here on are the current stream's.
    first_own: usize,
    /// Taken by the extents of records that are elsewhere.
    reference_bytes: usize,
}

impl RecordBlocks {
    pub fn new(block_bytes: usize) -> Self {
        let (stored, open, extents) = Default::default();
        Self { block_bytes, stored, open, extents, first_open: 0, first_own: 0, reference_bytes: 0 }
    }

    pub fn reserve(&mut self, stored_bytes: usize, extents: usize) {
        self.stored.reserve_exact(stored_bytes);
        self.extents.reserve(extents);
    }

    pub fn bytes(&self) -> usize {
        self.stored.len() + self.open.len() + self.reference_bytes
    }

    pub fn add(&mut self, piece: Piece) {
        let start = self.make_room(piece.bytes.len());
        self.open.extend_from_slice(piece.bytes);
        self.add_extent(piece.records, piece.latest, start);
    }

    pub fn add_span(&mut self, span: &Span) {
        let start = self.make_room(span.bytes());
        put_span(span, &mut self.open);
        self.add_extent(span.first..span.end(), span.timestamp, start);
    }

    /// Begins a new block if so many more bytes would overfill the open one. Returns where in the
    /// block they will begin.
    fn make_room(&mut self, bytes: usize) -> u32 {
        if !self.open.is_empty() && self.open.len() + bytes > self.block_bytes {
            self.close_block();
        }
        self.open.len() as u32
    }

    /// Notes that these records fill the open block from `start` on.
    fn add_extent(&mut self, records: Range<Seq>, latest: Timestamp, start: u32) {
        let end = self.open.len() as u32;
        match self.extents[self.first_open.max(self.first_own)..].last_mut() {
            Some(last) if last.object.is_none() && last.records.end == records.start => {
                (last.records.end, last.latest, last.within.end) = (records.end, latest, end);
            }
            _ => self.extents.push(Extent {
                records,
                latest,
                object: None,
                pack: None,
                block: BlockRef::default(),
                within: start..end,
            }),
        }
    }

    /// Lists records that stay where they are, in a stream object or a pack.
    pub fn refer(&mut self, extent: Extent) {
        assert!(extent.object.is_some());
        self.reference_bytes += size_of::<Extent>();
        self.extents.push(extent);
    }

    pub fn extents_mut(&mut self) -> &mut [Extent] {
        &mut self.extents
    }

    /// Makes one block of all that has been added, which must be consecutive records that fit in one. Gives the
    /// block and its extent to `take`, and forgets them.
    pub fn take_block<T>(&mut self, take: impl FnOnce(&[u8], Extent) -> T) -> T {
        self.close_block();
        let extent = self.extents.pop().filter(|_| self.extents.is_empty());
        let taken = take(&self.stored, extent.expect("the records are consecutive"));
        self.stored.clear();
        self.first_open = 0;
        taken
    }

    /// Ends the current stream, and says which of the finished extents are its own.
    pub fn end_stream(&mut self) -> Range<u32> {
        let end = self.extents.len();
        std::mem::replace(&mut self.first_own, end) as u32..end as u32
    }

    pub fn finish(mut self) -> (Vec<u8>, Vec<Extent>) {
        if !self.open.is_empty() {
            self.close_block();
        }
        (self.stored, self.extents)
    }

    fn close_block(&mut self) {
        let block = BlockRef::write(&self.open, &mut self.stored);
        self.open.clear();
        for extent in self.extents[self.first_open..].iter_mut().filter(|e| e.object.is_none()) {
            extent.block = block;
        }
        self.first_open = self.extents.len();
    }
}
