//! Divides a chunk into events that are small enough for stock readers.

use bytes::Bytes;
use freshet_core::stream::Chunk;
use freshet_core::{Offset, Seq, StreamId};

use super::characters::UnfinishedCharacter;
use crate::streams::format::ReadFormat;

/// The most payload in an event of several records. Even in base64, its line is then shorter than the
/// 64 KiB that Go's `bufio.Scanner` takes. aiohttp has such a limit too.
const EVENT_BYTES: usize = 32 << 10;

/// A data event, unless its payload is empty, and the control event behind it.
pub struct EventPair {
    pub payload: Bytes,
    pub stream: StreamId,
    pub next: Offset,
    pub is_within_character: bool,
    pub is_up_to_date: bool,
    pub is_final: bool,
}

/// The events of `chunk`: the first, and the others. `unfinished` is given for plain text.
pub fn divide(
    chunk: &Chunk,
    format: ReadFormat,
    mut unfinished: Option<&mut UnfinishedCharacter>,
) -> (EventPair, Vec<EventPair>) {
    let mut pair = |part: &Chunk| {
        let mut payload = if part.spans.is_empty() { Bytes::new() } else { format.body(part) };
        let (is_up_to_date, is_final) = (part.is_up_to_date(), part.is_final());
        if let Some(unfinished) = &mut unfinished {
            payload = unfinished.whole_characters(payload, is_final);
        }
        EventPair {
            payload,
            stream: part.info.id,
            next: part.next_offset(),
            is_within_character: unfinished.as_ref().is_some_and(|it| !it.is_empty()),
            is_up_to_date,
            is_final,
        }
    };
    if format.size(chunk) <= EVENT_BYTES {
        return (pair(chunk), Vec::new());
    }
    let mut pairs = Vec::new();
    let mut part = Chunk { info: chunk.info.clone(), start: chunk.start, spans: Vec::new() };
    let mut bytes = 0;
    for span in &chunk.spans {
        let mut rest = span.clone();
        for (record, seq) in span.bodies.records().zip((span.first.0..).map(Seq)) {
            let size = format.record_size(record, &chunk.info.settings.content_type);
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
