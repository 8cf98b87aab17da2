//! The `id` of a server-sent event, which an `EventSource` sends back as `Last-Event-ID` when it
//! reconnects. It is the offset after the event, a colon, and the stream's ID.

use freshet_core::{MarkedOffset, StreamId, StreamTag};
use freshet_door::framing::{Head, Name};

use crate::error::ApiError;

pub fn last_event_id(head: &Head) -> Result<Option<MarkedOffset>, ApiError> {
    let Some(id) = head.get(Name::LastEventId).filter(|id| !id.is_empty()) else {
        return Ok(None);
    };
    let advice = "give Last-Event-ID an id that this stream has sent, or leave it out";
    str::from_utf8(id).ok().and_then(parse).map(Some).ok_or_else(|| ApiError::bad_request(advice))
}

fn parse(id: &str) -> Option<MarkedOffset> {
    let Some((offset, stream)) = id.split_once(':') else { return id.parse().ok() };
    let (mut offset, stream) = (offset.parse::<MarkedOffset>().ok()?, StreamId::parse(stream)?);
    if offset.boundary.tag == StreamTag::ANY {
        offset.boundary.tag = StreamTag::of(stream);
    }
    Some(offset)
}

/// Writes the `id` field of the event that ends at `next`. It runs once for each reader, so it avoids
/// `Display`, which is slower.
pub fn write_event_id(next: MarkedOffset, stream: StreamId, out: &mut Vec<u8>) {
    let StreamId { node, serial } = stream;
    out.extend_from_slice(b"id:");
    out.extend_from_slice(&next.to_ascii());
    for (separator, number) in [(b':', node.0), (b'.', serial)] {
        out.push(separator);
        out.extend_from_slice(itoa::Buffer::new().format(number).as_bytes());
    }
    out.push(b'\n');
}
