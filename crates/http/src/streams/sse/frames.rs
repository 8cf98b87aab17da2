//! One chunk as server-sent events, written a frame at a time.
//!
//! Every line break in a record begins a new field, so an event can be seven times the size of its
//! records. It is therefore never built whole: only its payload is kept, and each frame is encoded
//! when the client is ready for it.

use std::sync::Arc;

use base64::prelude::{BASE64_STANDARD, Engine};
use bytes::Buf;
use freshet_core::stream::{Chunk, Refusal};

use super::event_id::write_event_id;
use super::events::{EventPair, PayloadStyle, divide};
use crate::handler::{EvictableMemory, RequestContext};
use crate::records::base64_size;
use crate::streams::cursor::BYTEWISE_MARK;
use crate::streams::text::UnfinishedCharacter;

/// The most payload in one frame. It is a multiple of 3, so that base64 pads only the last frame.
const FRAME_PAYLOAD_BYTES: usize = 96 << 10;
/// Enough for an id, a control event, and the framing of a data event of one line.
const FRAMING_BYTES: usize = 208;

/// What all events of one response have in common.
#[derive(Clone, Copy)]
pub struct EventStyle {
    pub payload: PayloadStyle,
    pub cursor: u64,
    /// See [`BYTEWISE_MARK`].
    pub is_bytewise: bool,
}

impl EventStyle {
    /// Whether the payload is sent as it is, and not in base64.
    pub fn is_textual(self, chunk: &Chunk) -> bool {
        self.payload.text.is_some() || self.payload.format.content_type(chunk).is_json()
    }
}

/// The frames of a chunk's data events and control events. A response must not end
/// cleanly between two of these frames.
///
/// The `id` is on the first event of a pair. A browser records it at the moment that it delivers the records,
/// so if the connection breaks at any byte, the reader neither skips nor repeats a record.
#[derive(Default)]
pub struct EventFrames {
    /// The pair that is due. Its payload is the part that has yet to be encoded.
    current: Option<EventPair>,
    has_begun_current: bool,
    later: std::vec::IntoIter<EventPair>,
    is_textual: bool,
    /// Accounts for the payloads if they are too large for the first frame.
    _memory: Option<Arc<EvictableMemory>>,
}

impl EventFrames {
    /// Fails if the tenant has no memory for the response.
    pub fn new(
        chunk: &Chunk,
        style: EventStyle,
        unfinished: &mut UnfinishedCharacter,
        context: &RequestContext,
    ) -> Result<Self, Refusal> {
        let size = style.payload.size(chunk);
        let _memory = match size > FRAME_PAYLOAD_BYTES {
            true => Some(context.keep_for_response(size)?),
            false => context.room_for(size + FRAMING_BYTES).map(|()| None)?,
        };
        let (current, later) = divide(chunk, style.payload, unfinished);
        let (current, later, is_textual) =
            (Some(current), later.into_iter(), style.is_textual(chunk));
        Ok(Self { current, has_begun_current: false, later, is_textual, _memory })
    }

    pub fn is_empty(&self) -> bool {
        self.current.is_none()
    }

    pub fn is_within_event(&self) -> bool {
        self.has_begun_current
    }

    /// Encodes as many pairs as fit in a frame, or a part of a pair that is larger than that.
    pub fn write_next(&mut self, style: EventStyle, frame: &mut Vec<u8>) {
        let mut room = FRAME_PAYLOAD_BYTES;
        while let Some(pair) = &mut self.current
            && (frame.is_empty() || pair.payload.len() <= room)
        {
            let is_new = !std::mem::replace(&mut self.has_begun_current, true);
            if is_new {
                write_event_id(pair.next, pair.stream, frame);
            }
            if !pair.payload.is_empty() {
                if is_new {
                    frame.extend_from_slice(b"event: data\n");
                    open_field(if self.is_textual { &pair.payload } else { b"" }, frame);
                }
                let write = if self.is_textual { write_lines } else { write_base64 };
                let taken = write(&pair.payload, FRAME_PAYLOAD_BYTES, frame);
                pair.payload.advance(taken);
                room = room.saturating_sub(taken);
                if !pair.payload.is_empty() {
                    break;
                }
                frame.extend_from_slice(b"\n\n");
            }
            write_control(pair, style, frame);
            (self.current, self.has_begun_current) = (self.later.next(), false);
        }
        if self.is_empty() {
            *self = Self::default();
        }
    }
}

fn write_control(pair: &EventPair, style: EventStyle, out: &mut Vec<u8>) {
    out.extend_from_slice(b"event: control\ndata:{\"streamNextOffset\":\"");
    out.extend_from_slice(&pair.next.to_ascii());
    if pair.is_final {
        out.extend_from_slice(b"\",\"streamClosed\":true");
    } else {
        out.extend_from_slice(b"\",\"streamCursor\":\"");
        out.extend_from_slice(itoa::Buffer::new().format(style.cursor).as_bytes());
        if style.is_bytewise {
            out.extend_from_slice(BYTEWISE_MARK.as_bytes());
        }
        out.push(b'"');
    }
    if pair.is_up_to_date {
        out.extend_from_slice(b",\"upToDate\":true");
    }
    out.extend_from_slice(b"}\n\n");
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
    let start = out.len();
    out.resize(start + base64_size(part), 0);
    BASE64_STANDARD.encode_slice(part, &mut out[start..]).expect("it has room");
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
