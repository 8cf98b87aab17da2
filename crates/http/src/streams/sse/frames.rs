//! One chunk as server-sent events, written a frame at a time.
//!
//! Every line break in a record begins a new field, so an event can be seven times the size of its
//! records. It is therefore never built whole: only its payload is kept, and each frame is encoded
//! when the client is ready for it.

use std::sync::Arc;

use base64::prelude::{BASE64_STANDARD, Engine};
use bytes::{Buf, Bytes};
use freshet_core::Offset;
use freshet_core::stream::{Chunk, Refusal};

use super::event_id::write_event_id;
use crate::streams::format::ReadFormat;
use crate::transport::{EvictableMemory, RequestContext};

/// The most payload in one frame. It is a multiple of 3, so that base64 pads only the last frame.
const FRAME_PAYLOAD_BYTES: usize = 96 << 10;
/// Enough for an id, a control event, and the framing of a data event of one line.
const FRAMING_BYTES: usize = 208;

/// An iterator over the frames of a chunk's data event and control event. A response must not end
/// cleanly between two of these frames.
///
/// The `id` is on the first event. A browser records it at the moment that it delivers the records,
/// so if the connection breaks at any byte, the reader neither skips nor repeats a record.
pub struct EventFrames {
    first: Option<Bytes>,
    /// The part of the body that has yet to be encoded.
    payload: Bytes,
    is_textual: bool,
    /// The control event, which is sent with the last frame.
    control: Option<ControlEvent>,
    /// Accounts for the payload if it is too large for the first frame.
    _memory: Option<Arc<EvictableMemory>>,
}

struct ControlEvent {
    next: Offset,
    /// `None` if the stream has ended.
    cursor: Option<u64>,
    is_up_to_date: bool,
}

impl EventFrames {
    /// Encodes the first frame. Fails if the tenant has no memory for the response.
    pub fn new(
        chunk: &Chunk,
        format: ReadFormat,
        cursor: u64,
        context: &RequestContext,
    ) -> Result<Self, Refusal> {
        let size = format.size(chunk);
        let is_large = size > FRAME_PAYLOAD_BYTES;
        let _memory = is_large.then(|| context.keep_for_response(size)).transpose()?;
        let has_data = !chunk.spans.is_empty();
        let control = ControlEvent {
            next: chunk.next_offset(),
            cursor: (!chunk.is_final()).then_some(cursor),
            is_up_to_date: chunk.is_up_to_date(),
        };
        let payload = if has_data { format.body(chunk) } else { Bytes::new() };
        let is_textual = is_textual(chunk, format);
        let mut frames = Self { first: None, payload, is_textual, control: Some(control), _memory };
        let mut frame = frames.empty_frame();
        frame.extend_from_slice(b"id:");
        write_event_id(chunk, &mut frame);
        frame.push(b'\n');
        if has_data {
            frame.extend_from_slice(b"event: data\n");
            open_field(if is_textual { &frames.payload } else { b"" }, &mut frame);
            frames.write_data(&mut frame);
        }
        let first = frames.finish(frame);
        if !is_large {
            context.room_for(first.len())?;
        }
        Ok(Self { first: Some(first), ..frames })
    }

    fn empty_frame(&self) -> Vec<u8> {
        Vec::with_capacity(self.payload.len().min(FRAME_PAYLOAD_BYTES) / 3 * 4 + FRAMING_BYTES)
    }

    fn write_data(&mut self, frame: &mut Vec<u8>) {
        let write = if self.is_textual { write_lines } else { write_base64 };
        self.payload.advance(write(&self.payload, FRAME_PAYLOAD_BYTES, frame));
        if self.payload.is_empty() {
            // An empty slice would still hold its buffer.
            self.payload = Bytes::new();
            frame.extend_from_slice(b"\n\n");
        }
    }

    fn finish(&mut self, mut frame: Vec<u8>) -> Bytes {
        if let Some(control) = self.control.take_if(|_| self.payload.is_empty()) {
            control.write(&mut frame);
        }
        // Only the length is charged to the client, so the buffer must have no spare capacity.
        frame.shrink_to_fit();
        frame.into()
    }
}

impl Iterator for EventFrames {
    type Item = Bytes;

    fn next(&mut self) -> Option<Bytes> {
        if self.first.is_some() || self.payload.is_empty() {
            return self.first.take();
        }
        let mut frame = self.empty_frame();
        self.write_data(&mut frame);
        Some(self.finish(frame))
    }
}

impl ControlEvent {
    fn write(&self, out: &mut Vec<u8>) {
        out.extend_from_slice(b"event: control\ndata:{\"streamNextOffset\":\"");
        out.extend_from_slice(&self.next.to_ascii());
        if let Some(cursor) = self.cursor {
            out.extend_from_slice(b"\",\"streamCursor\":\"");
            out.extend_from_slice(itoa::Buffer::new().format(cursor).as_bytes());
            out.push(b'"');
        } else {
            out.extend_from_slice(b"\",\"streamClosed\":true");
        }
        if self.is_up_to_date {
            out.extend_from_slice(b",\"upToDate\":true");
        }
        out.extend_from_slice(b"}\n\n");
    }
}

/// Whether the payload is sent as it is, and not in base64.
pub fn is_textual(chunk: &Chunk, format: ReadFormat) -> bool {
    let content_type = format.content_type(chunk);
    content_type.is_json() || content_type.is_text()
}

/// Begins the field for the line that `text` begins with.
fn open_field(text: &[u8], out: &mut Vec<u8>) {
    // A client drops one space after the colon, so a line that begins with one needs another.
    out.extend_from_slice(if text.starts_with(b" ") { b"data: " } else { b"data:" });
}

/// Continues the open field with about `limit` bytes of the text, and returns how many it took.
///
/// SSE ends a line at CR, LF or CRLF alike, so each must begin a new field, and arrives as LF.
fn write_lines(text: &[u8], limit: usize, out: &mut Vec<u8>) -> usize {
    let mut taken = 0;
    loop {
        let part = &text[taken..limit.clamp(taken, text.len())];
        let Some(length) = memchr::memchr2(b'\r', b'\n', part) else {
            out.extend_from_slice(part);
            return taken + part.len();
        };
        out.extend_from_slice(&part[..length]);
        out.push(b'\n');
        taken += length;
        taken += if text[taken..].starts_with(b"\r\n") { 2 } else { 1 };
        open_field(&text[taken..], out);
    }
}

/// Continues the open field with up to `limit` of the bytes, and returns how many it took.
fn write_base64(bytes: &[u8], limit: usize, out: &mut Vec<u8>) -> usize {
    let part = &bytes[..limit.min(bytes.len())];
    out.extend_from_slice(BASE64_STANDARD.encode(part).as_bytes());
    part.len()
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn a_client_gets_the_text_back_but_for_carriage_returns(
            text in "[ a:\r\n]{0,20}",
            frame_bytes in 1..24usize,
        ) {
            let (mut rest, mut out) = (text.as_bytes(), Vec::new());
            open_field(rest, &mut out);
            while !rest.is_empty() {
                rest = &rest[write_lines(rest, frame_bytes, &mut out)..];
            }
            let out = String::from_utf8(out).unwrap();
            let lines = out.split(['\r', '\n']).map(|field| {
                let value = field.strip_prefix("data:").unwrap();
                value.strip_prefix(' ').unwrap_or(value)
            });
            let expected = text.replace("\r\n", "\n").replace('\r', "\n");
            prop_assert_eq!(lines.collect::<Vec<_>>().join("\n"), expected);
        }
    }
}
