//! Histories: the last records of short streams that have been replayed, each cached in one piece.
//!
//! A chat replays its conversation at every turn, and each turn's record lands in another run. Cached blocks would
//! not last, since every merge replaces them. A history is cached by its stream, and its owner adds the records of
//! each checkpoint to it. A checkpointed record never changes, so a history can be too short but never wrong.
//!
//! Histories have a cache of their own, with the first call on the blocks' memory. A cold replay reads some 25 times as
//! many bytes of blocks as its history takes, and in one cache those would evict each history before its next turn.

use std::ops::Range;

use bytes::Bytes;
use freshet_core::stream::Selection;
use freshet_core::{NameHash, ObjectId, Seq, Span, StreamEpoch, StreamId, codec};
use freshet_host::Event;

use super::RunReader;
use super::cache::CacheKey;
use crate::compression::{compress, decompress};
use crate::lsm::table::{put_span, take_spans};

/// The most bytes of records in a history. Every read of it decompresses all of them.
const MOST_BYTES: usize = 128 << 10;
/// A history stops growing once so much has been added without a read in between.
const MOST_ADDED_BYTES: usize = 32 << 10;
/// A read compresses what has been added once it is this much.
const COMPRESS_AT_BYTES: usize = 4 << 10;

/// Names a stream's history while its shard stays with one owner.
#[derive(Clone, Copy)]
pub struct HistoryKey(CacheKey);

impl HistoryKey {
    pub fn new(stream: StreamId, hash: NameHash, epoch: StreamEpoch) -> Self {
        // No block has such an offset.
        Self((ObjectId { node: stream.node, serial: stream.serial }, 1 << 63 | (hash.0 ^ epoch.0)))
    }
}

/// A history as it lies in the cache.
struct CachedHistory<'a> {
    records: Range<Seq>,
    raw_bytes: usize,
    compressed: &'a [u8],
    /// The spans after those, which are not compressed.
    added: &'a [u8],
}

impl<'a> CachedHistory<'a> {
    fn decode(mut cached: &'a [u8]) -> Self {
        let (records, raw_bytes, compressed) =
            codec::take(&mut cached).expect("this process has encoded it");
        Self { records, raw_bytes, compressed, added: cached }
    }

    /// Encodes the history with `more` added spans.
    fn encode(&self, more: &[u8]) -> Bytes {
        let mut header = Vec::new();
        codec::encode(&(&self.records, self.raw_bytes, self.compressed.len()), &mut header);
        [&header, self.compressed, self.added, more].concat().into()
    }
}

impl RunReader {
    /// As many of the selected records as a read of about `bytes` needs, if the history has all of them.
    pub fn read_history(
        &self,
        key: HistoryKey,
        selection: &Selection,
        bytes: usize,
    ) -> Option<Vec<Span>> {
        let (cached, wanted) = (self.histories.get_arrived(key.0)?, selection.reach());
        let CachedHistory { records, raw_bytes, compressed, added } =
            CachedHistory::decode(&cached);
        if wanted.start < records.start || records.end < wanted.end {
            return None;
        }
        self.note_use();
        self.bucket.host().note(Event::HistoryRead);
        let mut raw = decompress(compressed, raw_bytes)?;
        raw.reserve_exact(added.len());
        raw.extend_from_slice(added);
        let raw = Bytes::from(raw);
        let spans = take_spans(&raw, &raw, &records).ok()?;
        if added.len() >= COMPRESS_AT_BYTES {
            let is_full = raw.len() > MOST_BYTES;
            let unwanted = spans.partition_point(|span| is_full && span.end() <= wanted.start);
            self.keep_history(key, &spans[unwanted..]);
        }
        let mut spans = selection.enough(spans, bytes);
        // Whoever holds the spans is charged only for their own size.
        if spans.iter().map(Span::memory_bytes).sum::<usize>() < raw.len() / 8 * 7 {
            spans.iter_mut().for_each(|span| span.bodies = span.bodies.copied());
        }
        Some(spans)
    }

    /// Makes these spans the stream's history, unless they are too many. They must be consecutive, and in the runs.
    pub fn keep_history(&self, key: HistoryKey, spans: &[Span]) {
        let (Some(first), Some(last)) = (spans.first(), spans.last()) else { return };
        let bytes: usize = spans.iter().map(|span| span.bodies.packed().len()).sum();
        if bytes > MOST_BYTES {
            return;
        }
        let (mut raw, mut compressed) = (Vec::with_capacity(bytes + 10 * spans.len()), Vec::new());
        spans.iter().for_each(|span| put_span(span, &mut raw));
        compress(&raw, &mut compressed);
        let (records, raw_bytes) = (first.first..last.end(), raw.len());
        let cached =
            CachedHistory { records, raw_bytes, compressed: &compressed, added: &[] }.encode(&[]);
        self.histories.insert(key.0, cached.len() as u32, cached);
    }

    /// Adds spans that a checkpoint has just taken. Returns false if there is no history that they can be added to.
    pub fn extend_history<'a>(
        &self,
        key: HistoryKey,
        spans: impl Iterator<Item = &'a Span>,
    ) -> bool {
        let Some(cached) = self.histories.get_arrived(key.0) else { return false };
        let mut history = CachedHistory::decode(&cached);
        let mut new = Vec::new();
        for span in spans {
            let bytes = history.added.len() + new.len() + span.bodies.packed().len();
            if span.first != history.records.end
                || span.bodies.is_empty()
                || bytes > MOST_ADDED_BYTES
            {
                return false;
            }
            put_span(span, &mut new);
            history.records.end = span.end();
        }
        let cached = history.encode(&new);
        self.histories.insert(key.0, cached.len() as u32, cached);
        true
    }
}
