//! Makes server-sent events of a live read's chunks.

mod event_id;
mod events;
mod frames;
mod quirks;

use freshet_core::OffsetMark;
use freshet_core::stream::{Chunk, Expiry, Refusal};
use freshet_door::framing::Name;
use freshet_host::Host;
use freshet_node::Tail;
use http::StatusCode;

pub use self::event_id::last_event_id;
use self::events::PayloadStyle;
use self::frames::{EventFrames, EventStyle};
pub use self::quirks::ReaderQuirks;
use super::cursor;
use super::query::ReadQuery;
use super::text::{Charset, UnfinishedCharacter};
use crate::handler::RequestContext;
use crate::response::{ResponseBody, ResponseBuilder};

pub const SSE_COMMENT: &[u8] = b":\n\n";

/// Takes one chunk at a time, and writes its events a frame at a time.
pub struct EventWriter {
    style: EventStyle,
    unfinished: UnfinishedCharacter,
    frames: EventFrames,
    /// Whether the last chunk has ended the stream.
    has_ended: bool,
    follows_event: bool,
}

impl EventWriter {
    pub(super) fn new(query: &ReadQuery, host: &Host) -> Self {
        Self {
            style: EventStyle {
                payload: PayloadStyle { format: query.format, text: None },
                cursor: cursor::after(query.cursor, host),
                is_bytewise: query.cursor.is_bytewise,
            },
            unfinished: UnfinishedCharacter::Unread(
                query.offset.map_or(OffsetMark::AtBoundary, |it| it.mark),
            ),
            frames: EventFrames::default(),
            has_ended: false,
            follows_event: query.follows_event,
        }
    }

    /// The head of the response that begins with this chunk.
    pub(super) fn head(
        &self,
        first: &Chunk,
        quirks: ReaderQuirks,
        is_multiplexed: bool,
    ) -> ResponseBuilder {
        let content_type = if quirks.needs_charset {
            "text/event-stream; charset=utf-8"
        } else {
            "text/event-stream"
        };
        let mut response =
            ResponseBuilder::new(StatusCode::OK).static_header(Name::ContentType, content_type);
        if !self.style.is_textual(first) {
            response = response.static_header(Name::StreamSseDataEncoding, "base64");
        }
        // A stand-in would close the connection, and only the head can announce that. For a TTL that comes
        // later, the connection is closed all the same, as HTTP allows.
        if matches!(first.info.settings.expiry, Expiry::Idle { .. }) && !is_multiplexed {
            response = response.static_header(Name::Connection, "close");
        }
        response.content(ResponseBody::default())
    }

    /// Whether the chunk must be [prepared](Self::prepare) before it is taken.
    pub fn needs_tail_for(&self, chunk: &Chunk) -> bool {
        matches!(self.unfinished, UnfinishedCharacter::Unread(_))
            || self.style.payload.format.may_shorten(chunk)
    }

    /// Shortens a chunk that is too long. Before the first record, it also chooses between text and base64, and finds
    /// out what the earlier records have left unfinished. `tail` is behind the chunk afterwards.
    pub async fn prepare(&mut self, chunk: &mut Chunk, tail: &mut Tail) -> Result<(), Refusal> {
        if self.style.payload.format.shorten(chunk) {
            tail.continue_at(chunk.end());
        }
        let UnfinishedCharacter::Unread(mark) = self.unfinished else { return Ok(()) };
        let Some(charset) = Charset::of(self.style.payload.format.content_type(chunk)) else {
            self.unfinished = UnfinishedCharacter::None;
            return Ok(());
        };
        self.style.is_bytewise |= charset == Charset::Other;
        self.style.payload.text = (!self.style.is_bytewise).then_some(charset);
        // An event of text cannot begin within a character, wherever its reader has asked to begin.
        let unmarked_start = mark == OffsetMark::AtBoundary && !self.style.is_bytewise;
        self.unfinished = if unmarked_start {
            UnfinishedCharacter::before_unmarked(chunk, self.follows_event, charset, tail).await?
        } else {
            UnfinishedCharacter::before(chunk, mark, charset, tail).await?
        };
        Ok(())
    }

    /// Takes the next chunk, once the last has no frames left. Fails if the tenant has no memory for its events.
    pub fn take(&mut self, chunk: &Chunk, context: &RequestContext) -> Result<(), Refusal> {
        assert!(!self.has_frames(), "no chunk overtakes another");
        self.frames = EventFrames::new(chunk, self.style, &mut self.unfinished, context)?;
        self.has_ended = chunk.is_final();
        Ok(())
    }

    pub fn has_frames(&self) -> bool {
        !self.frames.is_empty()
    }

    /// Whether the last frame has ended within an event.
    pub fn is_within_event(&self) -> bool {
        self.frames.is_within_event()
    }

    pub fn has_ended(&self) -> bool {
        self.has_ended
    }

    /// Writes the next frame into `frame`, which must be empty.
    pub fn write_frame(&mut self, frame: &mut Vec<u8>) {
        self.frames.write_next(self.style, frame);
    }
}
