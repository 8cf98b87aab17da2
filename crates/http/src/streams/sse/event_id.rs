//! The `id` of a server-sent event, which an `EventSource` sends back as `Last-Event-ID` when it
//! reconnects.
//!
//! It is the offset after the event, a colon, and the stream's ID. Without the stream's ID, a
//! reader could resume in the middle of a later stream of the same name.

use freshet_core::stream::Chunk;
use freshet_core::{Seq, StreamId};
use http::HeaderMap;

use crate::error::ApiError;
use crate::offset::Offset;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct EventId {
    pub next: Seq,
    /// `None` if the client sent only an offset.
    pub stream: Option<StreamId>,
}

impl EventId {
    pub fn of(headers: &HeaderMap) -> Result<Option<Self>, ApiError> {
        let Some(id) = headers.get("last-event-id").filter(|id| !id.is_empty()) else {
            return Ok(None);
        };
        let advice = "give Last-Event-ID an id that this stream has sent, or leave it out";
        id.to_str()
            .ok()
            .and_then(Self::parse)
            .map(Some)
            .ok_or_else(|| ApiError::bad_request(advice))
    }

    fn parse(id: &str) -> Option<Self> {
        let (offset, stream) = match id.split_once(':') {
            Some((offset, stream)) => (offset, Some(StreamId::parse(stream)?)),
            None => (id, None),
        };
        Some(Self { next: Offset::parse(offset.as_bytes())?, stream })
    }

    /// Writes the ID of the event for this chunk. It runs once for each reader, so it avoids
    /// `Display`, which is slower.
    pub fn write(chunk: &Chunk, out: &mut Vec<u8>) {
        let StreamId { node, serial } = chunk.info.id;
        out.extend_from_slice(Offset::from(chunk.end()).as_bytes());
        for (separator, number) in [(b':', node.0), (b'.', serial)] {
            out.push(separator);
            out.extend_from_slice(itoa::Buffer::new().format(number).as_bytes());
        }
    }
}
