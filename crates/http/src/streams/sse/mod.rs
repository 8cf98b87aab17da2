//! Live reads as server-sent events.

mod characters;
mod event_id;
mod events;
mod frames;
mod quirks;

use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use bytes::Bytes;
use freshet_core::stream::{Chunk, Expiry, Refusal};
use freshet_node::{Node, Tail};
use futures::{Stream, StreamExt, stream};
use http::StatusCode;
use http::header::{CONNECTION, CONTENT_TYPE};
use tokio::time::Instant;

use self::characters::fits_in_events;
pub use self::characters::{UnfinishedCharacter, other_charset};
pub use self::event_id::last_event_id;
use self::frames::{EventFrames, EventStyle};
pub use self::quirks::ReaderQuirks;
use super::cursor;
use super::query::ReadQuery;
use crate::auth::Access;
use crate::error::ApiError;
use crate::header::STREAM_SSE_DATA_ENCODING;
use crate::response::{ResponseBody, ResponseBuilder};
use crate::timing::{SSE_COMMENT_INTERVAL, SSE_LIFETIME_JITTER_MS, SSE_MIN_LIFETIME};
use crate::transport::{RequestContext, TtlReader, only_when_woken};

/// Responds with the events of `tail`, until the stream ends, the token expires or the response's
/// lifetime is over.
pub async fn respond(
    tail: Tail,
    query: &ReadQuery,
    quirks: ReaderQuirks,
    access: &Access,
    node: &Node,
    context: &Arc<RequestContext>,
) -> Result<ResponseBuilder, ApiError> {
    let ReadQuery { format, cursor: echoed_cursor, is_within_character, .. } = *query;
    let host = node.host();
    let cursor = cursor::after(echoed_cursor, host);
    // Boxed, since it is moved for each event.
    let mut reader = Box::new(SseReader {
        tail,
        access: access.clone(),
        context: context.clone(),
        style: EventStyle { format, cursor, is_bytewise: echoed_cursor.is_bytewise },
        begins_within_character: is_within_character,
        unfinished: None,
        ended: false,
        ttl_reader: None,
    });
    let (opening, is_text, charset, has_ttl) = loop {
        let first = tokio::select! {
            biased;
            error = access.invalidated() => return Err(error),
            chunk = reader.next_chunk() => chunk,
        };
        let first = first.map_err(|refusal| ApiError::Refused(refusal, reader.tail.tag()))?;
        let has_ttl = matches!(first.info.settings.expiry, Expiry::Idle { .. });
        let charset = other_charset(format.content_type(&first));
        reader.style.is_bytewise |= charset.as_deref().is_some_and(|it| !fits_in_events(it));
        let refusal = match reader.frames(&first) {
            Ok(opening) => break (opening, reader.style.is_textual(&first), charset, has_ttl),
            Err(refusal) => refusal,
        };
        reader.tail.continue_at(first.start);
        reader.unfinished = None;
        drop(first);
        if !context.wait_for_room().await {
            return Err(refusal.into());
        }
    };
    let response = ResponseBuilder::new(StatusCode::OK);
    let mut response = match charset.filter(|_| is_text) {
        Some(charset) => {
            response.text(CONTENT_TYPE, format!("text/event-stream; charset={charset}"))
        }
        None if quirks.needs_charset => {
            response.static_header(CONTENT_TYPE, "text/event-stream; charset=utf-8")
        }
        None => response.static_header(CONTENT_TYPE, "text/event-stream"),
    };
    if !is_text {
        response = response.static_header(STREAM_SSE_DATA_ENCODING, "base64");
    }
    // Over HTTP/2, each end would cost the connection that all of the client's requests share.
    let awaits_reading = has_ttl && !context.is_multiplexed();
    if awaits_reading {
        response = response.static_header(CONNECTION, "close");
    }
    let stream = awaits_reading.then(|| (node.clone(), reader.tail.name().clone()));
    let deadline = Instant::now()
        + SSE_MIN_LIFETIME
        + Duration::from_millis(host.random() % SSE_LIFETIME_JITTER_MS);
    // A proxy or a library takes the end for a client that has stalled, whose stream would then expire.
    let deadline = (!quirks.never_reconnects && !has_ttl).then_some(deadline);
    reader.ttl_reader = has_ttl.then(|| TtlReader::of(context));
    // There is one timer for the whole response. A timer for each event took a fifth of the CPU of
    // a fan-out.
    let context = context.clone();
    let ticks = stream::unfold((context, stream), move |(context, stream)| async move {
        let tick = Instant::now() + SSE_COMMENT_INTERVAL;
        let due = deadline.map_or(tick, |deadline| deadline.min(tick));
        context.sleep_unless_closing(due).await;
        let now = Instant::now();
        if now >= due && deadline.is_none_or(|deadline| now < deadline) {
            return Some(((), (context, stream)));
        }
        context.keep_until_read(stream.and_then(|(node, name)| node.stand_in_for_reader(&name)));
        None
    });
    let ticks = only_when_woken(Box::pin(ticks.take_until(access.invalidated())));
    let frames = interleave(opening, Box::pin(stream::unfold(reader, SseReader::next)), ticks);
    Ok(response.content(ResponseBody::Streaming(frames.boxed())))
}

/// The frames of all chunks, with a comment for each tick, until the chunks or the ticks end. Both of
/// those are looked at only between chunks, so no client is left with half an event.
fn interleave(
    opening: EventFrames,
    mut chunks: impl Stream<Item = EventFrames> + Unpin,
    mut ticks: impl Stream<Item = ()> + Unpin,
) -> impl Stream<Item = Bytes> {
    let mut sending = Some(opening);
    let frames = stream::poll_fn(move |context| {
        loop {
            if let Some(frame) = sending.as_mut().and_then(Iterator::next) {
                return Poll::Ready(Some(frame));
            }
            sending = None;
            if let Poll::Ready(tick) = ticks.poll_next_unpin(context) {
                return Poll::Ready(tick.map(|()| Bytes::from_static(b":\n\n")));
            }
            match std::task::ready!(chunks.poll_next_unpin(context)) {
                None => return Poll::Ready(None),
                chunk => sending = chunk,
            }
        }
    });
    frames.fuse()
}

/// Reads the chunks, and turns each into frames.
struct SseReader {
    tail: Tail,
    access: Access,
    context: Arc<RequestContext>,
    style: EventStyle,
    begins_within_character: bool,
    /// Only a reader of plain UTF-8 has this, once it is within a character or has got a record.
    unfinished: Option<UnfinishedCharacter>,
    /// Whether the response is over, because the stream has ended.
    ended: bool,
    ttl_reader: Option<TtlReader>,
}

impl SseReader {
    /// The frames of the next chunk. A refusal just ends the response: the client reconnects, and
    /// then gets the refusal's status.
    async fn next(mut self: Box<Self>) -> Option<(EventFrames, Box<Self>)> {
        if self.ended {
            return None;
        }
        let next = self.next_chunk().await;
        // The clock may have jumped past the token's expiry, which no timer notices.
        self.access.check_unexpired().ok()?;
        if next == Err(Refusal::Unavailable) {
            self.context.keep_until_read(self.tail.stand_in());
        }
        Some((self.frames(&next.ok()?).ok()?, self))
    }

    async fn next_chunk(&mut self) -> Result<Chunk, Refusal> {
        let mut chunk = self.tail.next().await?;
        if self.style.format.shorten(&mut chunk) {
            self.tail.continue_at(chunk.end());
        }
        if self.unfinished.is_none()
            && (self.begins_within_character || !chunk.spans.is_empty())
            && !self.style.is_bytewise
            && self.style.format.content_type(&chunk).is_text()
            && other_charset(self.style.format.content_type(&chunk)).is_none()
        {
            let reads_back =
                self.begins_within_character || UnfinishedCharacter::may_precede(&chunk);
            self.unfinished = Some(if reads_back {
                // Boxed, so that a waiting reader carries no room for this rare read.
                Box::pin(UnfinishedCharacter::before(&chunk, &mut self.tail)).await?
            } else {
                UnfinishedCharacter::default()
            });
        }
        Ok(chunk)
    }

    fn frames(&mut self, chunk: &Chunk) -> Result<EventFrames, Refusal> {
        self.ended = chunk.is_final();
        EventFrames::new(chunk, self.style, self.unfinished.as_mut(), &self.context)
    }
}
