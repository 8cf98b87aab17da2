//! Divides a chunk into events that are small enough for stock readers.

use bytes::Bytes;
use freshet_core::stream::Chunk;
use freshet_core::{MarkedOffset, Seq, StreamId};

use crate::streams::format::ReadFormat;
use crate::streams::text::{Charset, UnfinishedCharacter};

/// The most payload in an event of several records. Even in base64, its line is then shorter than the
/// 64 KiB that Go's `bufio.Scanner` takes. aiohttp has such a limit too.
const EVENT_BYTES: usize = 32 << 10;

/// A data event, unless its payload is empty, and the control event behind it.
pub struct EventPair {
    pub payload: Bytes,
    pub stream: StreamId,
    pub next: MarkedOffset,
    pub is_up_to_date: bool,
    pub is_final: bool,
}

/// How the records of a response become the payloads of its events.
#[derive(Clone, Copy)]
pub struct PayloadStyle {
    pub format: ReadFormat,
    /// The stream's charset, if its events are text. `None` for JSON and for base64.
    pub text: Option<Charset>,
}

impl PayloadStyle {
    /// An upper bound on the size of the chunk's payloads, but for the bytes of one held character.
    pub fn size(self, chunk: &Chunk) -> usize {
        self.growth() * self.format.size(chunk)
    }

    fn growth(self) -> usize {
        self.text.map_or(1, Charset::growth_in_utf8)
    }
}

/// The events of `chunk`: the first, and the others.
pub fn divide(
    chunk: &Chunk,
    style: PayloadStyle,
    unfinished: &mut UnfinishedCharacter,
) -> (EventPair, Vec<EventPair>) {
    let format = style.format;
    let mut pair = |part: &Chunk| {
        let body = if part.spans.is_empty() { Bytes::new() } else { format.body(part) };
        let payload = match style.text {
            Some(charset) => charset.to_utf8(unfinished.whole_characters(body, part, charset)),
            None => unfinished.all_bytes(body, part),
        };
        EventPair {
            payload,
            stream: part.info.id,
            next: MarkedOffset { boundary: part.next_offset(), mark: unfinished.mark() },
            is_up_to_date: part.is_up_to_date(),
            is_final: part.is_final(),
        }
    };
    if style.size(chunk) <= EVENT_BYTES {
        return (pair(chunk), Vec::new());
    }
    let mut pairs = Vec::new();
    let mut part = Chunk { info: chunk.info.clone(), start: chunk.start, spans: Vec::new() };
    let mut bytes = 0;
    for span in &chunk.spans {
        let mut rest = span.clone();
        for (record, seq) in span.bodies.records().zip((span.first.0..).map(Seq)) {
            let size =
                style.growth() * format.record_size(record, &chunk.info.settings.content_type);
            if bytes > 0 && bytes + size > EVENT_BYTES {
                part.spans.extend(rest.clone().ending_at(seq));
                rest = rest.starting_at(seq).expect("the span has this record");
                pairs.push(pair(&part));
                part.spans.clear();
                (part.start, bytes) = (seq, 0);
            }
            bytes += size;
        }
        part.spans.push(rest);
    }
    pairs.push(pair(&part));
    (pairs.remove(0), pairs)
}
