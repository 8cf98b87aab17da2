//! The body of a large plain read, which is joined while it is written.
//!
//! Joining a chunk of 4 MiB at once writes it to main memory, from where the kernel copies it again,
//! and the client waits meanwhile. Here small records pass through a buffer that stays in the CPU's
//! cache, and large ones are not copied at all. `journal/warm-replay.md` has the measurements.

use std::collections::VecDeque;
use std::io::IoSlice;

use bytes::{Buf, BufMut, Bytes, BytesMut};
use freshet_core::Span;
use freshet_core::stream::Chunk;

/// About how much is joined at a time, in bytes. Less takes more system calls, and more outgrows
/// the CPU's second-level cache.
const STEP_BYTES: usize = 256 << 10;
/// The smallest record that is written from where it lies, as its own slice of a vectored write.
const SHARED_RECORD_BYTES: usize = 8 << 10;
/// The most that one step copies: its last record may overshoot, between two delimiters.
const BUFFER_BYTES: usize = STEP_BYTES + SHARED_RECORD_BYTES + 2;

/// The same bytes as [`records::join`](crate::records::join) gives.
pub struct JoinedRecords {
    /// The next bytes of the body. There are none only at its end, and no piece is empty.
    pieces: VecDeque<Bytes>,
    /// The spans that have records left to join.
    spans: VecDeque<Span>,
    /// Where the next record lies in the first span's packed form.
    offset: usize,
    /// What goes before the next record of a JSON array. `None` for any other content type.
    delimiter: Option<u8>,
    /// Takes the copies. Each step uses its allocation again, as the last step's pieces are gone.
    buffer: BytesMut,
    remaining: usize,
    memory_bytes: usize,
}

impl JoinedRecords {
    /// The smallest body that is worth joining in steps, in bytes.
    pub const MIN_BYTES: usize = 2 * STEP_BYTES;

    pub fn new(chunk: Chunk) -> Self {
        let is_json = chunk.info.settings.content_type.is_json();
        let mut count = 0;
        let mut record_bytes = 0;
        let mut memory_bytes = BUFFER_BYTES + chunk.spans.capacity() * size_of::<Span>();
        for span in &chunk.spans {
            count += span.bodies.count() as usize;
            record_bytes += span.bodies.record_bytes();
            memory_bytes += span.bytes();
        }
        let punctuation_bytes = if is_json { "[]".len() + count.saturating_sub(1) } else { 0 };
        let mut joined = Self {
            pieces: VecDeque::new(),
            spans: chunk.spans.into(),
            offset: 0,
            delimiter: is_json.then_some(b'['),
            buffer: BytesMut::new(),
            remaining: record_bytes + punctuation_bytes,
            memory_bytes,
        };
        joined.join_step();
        joined
    }

    /// The most memory that this holds, which is that of its records and its buffer.
    pub fn memory_bytes(&self) -> usize {
        self.memory_bytes
    }

    /// Moves about [`STEP_BYTES`] of records into `pieces`.
    fn join_step(&mut self) {
        let Self { pieces, spans, offset, delimiter, buffer, .. } = self;
        buffer.reserve(BUFFER_BYTES);
        let mut shared_bytes = 0;
        while shared_bytes + buffer.len() < STEP_BYTES {
            let Some(Span { bodies, .. }) = spans.front() else {
                buffer.put_slice(match delimiter {
                    Some(b'[') => b"[]",
                    Some(_) => b"]",
                    None => b"",
                });
                break;
            };
            let Some(record) = bodies.record_at(*offset) else {
                spans.pop_front();
                *offset = 0;
                continue;
            };
            *offset = record.end;
            if let Some(delimiter) = delimiter {
                buffer.put_u8(std::mem::replace(delimiter, b','));
            }
            if record.len() < SHARED_RECORD_BYTES {
                buffer.extend_from_slice(&bodies.packed()[record]);
            } else {
                shared_bytes += buffer.len() + record.len();
                pieces.extend(take_copies(buffer));
                pieces.push_back(bodies.packed().slice(record));
            }
        }
        pieces.extend(take_copies(buffer));
    }
}

fn take_copies(buffer: &mut BytesMut) -> Option<Bytes> {
    (!buffer.is_empty()).then(|| buffer.split().freeze())
}

impl Buf for JoinedRecords {
    fn remaining(&self) -> usize {
        self.remaining
    }

    fn chunk(&self) -> &[u8] {
        self.pieces.front().map_or(&[], |piece| piece)
    }

    fn chunks_vectored<'a>(&'a self, slices: &mut [IoSlice<'a>]) -> usize {
        for (slice, piece) in slices.iter_mut().zip(&self.pieces) {
            *slice = IoSlice::new(piece);
        }
        slices.len().min(self.pieces.len())
    }

    fn advance(&mut self, mut count: usize) {
        while count > 0 {
            let piece = self.pieces.front_mut().expect("no more is written than remains");
            let written = count.min(piece.len());
            piece.advance(written);
            count -= written;
            self.remaining -= written;
            self.pieces.pop_front_if(|piece| piece.is_empty());
            if self.pieces.is_empty() && self.remaining > 0 {
                self.join_step();
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use freshet_core::Bodies;
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;
    use crate::records;
    use crate::records::testing::awkward_chunk;

    /// Chunks with records on both sides of each size that matters here.
    fn large_chunk() -> impl Strategy<Value = Chunk> {
        let around = |bytes: usize| bytes - 2..bytes + 2;
        let size = prop_oneof![0..200usize, around(SHARED_RECORD_BYTES), around(STEP_BYTES)];
        let runs = vec((size, 1..50usize), 0..3);
        (awkward_chunk(), vec(runs, 0..4)).prop_map(|(chunk, spans)| {
            let span = |runs: Vec<(usize, usize)>| {
                let sizes = runs.into_iter().flat_map(|(size, count)| {
                    std::iter::repeat_n(size, count.min(1 + 2 * STEP_BYTES / (size + 1)))
                });
                let record = |(number, size)| (number..number + size).map(|it| it as u8).collect();
                let records: Vec<Vec<u8>> = sizes.enumerate().map(record).collect();
                Span { bodies: Bodies::new(&records).unwrap(), ..chunk.spans[0].clone() }
            };
            Chunk { spans: spans.into_iter().map(span).collect(), ..chunk }
        })
    }

    proptest! {
        #[test]
        fn writes_of_any_size_get_the_joined_records(
            chunk in large_chunk(),
            write_bytes in prop_oneof![100..20_000usize, Just(usize::MAX)],
        ) {
            let expected = records::join(&chunk);
            let mut joined = JoinedRecords::new(chunk);
            let mut written = Vec::new();
            while joined.has_remaining() {
                prop_assert_eq!(written.len() + joined.remaining(), expected.len());
                prop_assert!(!joined.chunk().is_empty());
                prop_assert!(joined.buffer.capacity() <= BUFFER_BYTES);
                let mut slices = [IoSlice::new(&[]); 4];
                let count = joined.chunks_vectored(&mut slices);
                let before = written.len();
                written.extend(slices[..count].iter().flat_map(|it| it.iter()).take(write_bytes));
                joined.advance(written.len() - before);
            }
            prop_assert!(written == expected);
        }
    }
}
