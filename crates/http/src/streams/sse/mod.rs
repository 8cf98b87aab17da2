//! Live reads as server-sent events.

mod event_id;
mod events;
mod frames;
mod quirks;

use std::future::pending;
use std::sync::Arc;
use std::task::Poll;

use bytes::Bytes;
use freshet_core::OffsetMark;
use freshet_core::stream::{Chunk, Expiry, Refusal};
use freshet_door::framing::Name;
use freshet_node::{Node, Tail};
use futures::{FutureExt, Stream, StreamExt, stream};
use http::StatusCode;
use tokio::sync::oneshot;
use tokio::time::Instant;

pub use self::event_id::last_event_id;
use self::events::PayloadStyle;
use self::frames::{EventFrames, EventStyle};
pub use self::quirks::ReaderQuirks;
use super::cursor;
use super::query::ReadQuery;
use super::text::{Charset, UnfinishedCharacter};
use crate::auth::Access;
use crate::error::ApiError;
use crate::handler::{RequestContext, only_when_woken};
use crate::response::{ResponseBody, ResponseBuilder};
use crate::timing::SSE_COMMENT_INTERVAL;

/// Responds with the events of `tail`, until the stream or the token ends, or the node shuts down.
///
/// The protocol recommends an end about once a minute. But a client that has stalled would not come back after
/// it, and its stream, which may get a TTL at any time, would expire.
pub async fn respond(
    tail: Tail,
    query: &ReadQuery,
    quirks: ReaderQuirks,
    access: &Access,
    node: &Node,
    context: &Arc<RequestContext>,
) -> Result<ResponseBuilder, ApiError> {
    let ReadQuery { format, cursor: echoed_cursor, offset, .. } = *query;
    let at_start =
        || UnfinishedCharacter::Unread(offset.map_or(OffsetMark::AtBoundary, |it| it.mark));
    let cursor = cursor::after(echoed_cursor, node.host());
    // Boxed, since it is moved for each event.
    let mut reader = Box::new(SseReader {
        tail,
        access: access.clone(),
        context: context.clone(),
        style: EventStyle {
            payload: PayloadStyle { format, text: None },
            cursor,
            is_bytewise: echoed_cursor.is_bytewise,
        },
        unfinished: at_start(),
        ended: false,
    });
    let (opening, is_text, has_ttl) = loop {
        let first = tokio::select! {
            biased;
            error = access.invalidated() => return Err(error),
            chunk = reader.next_chunk() => chunk,
        };
        let first = first.map_err(|refusal| ApiError::Refused(refusal, reader.tail.tag()))?;
        let has_ttl = matches!(first.info.settings.expiry, Expiry::Idle { .. });
        let refusal = match reader.frames(&first) {
            Ok(opening) => break (opening, reader.style.is_textual(&first), has_ttl),
            Err(refusal) => refusal,
        };
        reader.tail.continue_at(first.start);
        reader.unfinished = at_start();
        drop(first);
        if !context.wait_for_room().await {
            return Err(refusal.into());
        }
    };
    let content_type =
        if quirks.needs_charset { "text/event-stream; charset=utf-8" } else { "text/event-stream" };
    let mut response =
        ResponseBuilder::new(StatusCode::OK).static_header(Name::ContentType, content_type);
    if !is_text {
        response = response.static_header(Name::StreamSseDataEncoding, "base64");
    }
    // A stand-in would close the connection, and only the head can announce that. For a TTL that comes
    // later, the connection is closed all the same, as HTTP allows.
    if has_ttl && !context.is_multiplexed() {
        response = response.static_header(Name::Connection, "close");
    }
    // There is one timer for the whole response. A timer for each event took a fifth of the CPU of
    // a fan-out.
    let state = (context.clone(), node.clone(), access.clone(), reader.tail.name().clone());
    let ticks = stream::unfold(state, |(context, node, access, name)| async move {
        let due = Instant::now() + SSE_COMMENT_INTERVAL;
        context.sleep_unless_closing(due).await;
        if Instant::now() >= due {
            // The clock may have jumped past the token's expiry.
            return access.check_unexpired().is_ok().then_some(((), (context, node, access, name)));
        }
        context.keep_until_read(node.stand_in_for_reader(&name));
        None
    });
    // The live response watches the token already, and a second watch would take far more memory than this signal.
    let (while_valid, token_end) = access.has_token().then(oneshot::channel::<()>).unzip();
    context.begin_live_response(access, while_valid);
    let token_end = token_end.map_or(pending().left_future(), FutureExt::right_future);
    let ticks = only_when_woken(Box::pin(ticks.take_until(token_end)));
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
    unfinished: UnfinishedCharacter,
    /// Whether the response is over, because the stream has ended.
    ended: bool,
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
        if self.style.payload.format.shorten(&mut chunk) {
            self.tail.continue_at(chunk.end());
        }
        if let UnfinishedCharacter::Unread(mark) = self.unfinished {
            // Boxed, so that a waiting reader carries no room for a read of earlier records.
            Box::pin(self.begin_with(&chunk, mark)).await?;
        }
        Ok(chunk)
    }

    /// Chooses between text and base64, and finds out what the records before `chunk` have left unfinished.
    async fn begin_with(&mut self, chunk: &Chunk, mark: OffsetMark) -> Result<(), Refusal> {
        let Some(charset) = Charset::of(self.style.payload.format.content_type(chunk)) else {
            self.unfinished = UnfinishedCharacter::None;
            return Ok(());
        };
        self.style.is_bytewise |= charset == Charset::Other;
        self.style.payload.text = (!self.style.is_bytewise).then_some(charset);
        // An event of text cannot begin within a character, wherever its reader has asked to begin.
        let unmarked_start = mark == OffsetMark::AtBoundary && !self.style.is_bytewise;
        self.unfinished = if unmarked_start {
            UnfinishedCharacter::before_unmarked(chunk, charset, &mut self.tail).await?
        } else {
            UnfinishedCharacter::before(chunk, mark, charset, &mut self.tail).await?
        };
        Ok(())
    }

    fn frames(&mut self, chunk: &Chunk) -> Result<EventFrames, Refusal> {
        self.ended = chunk.is_final();
        EventFrames::new(chunk, self.style, &mut self.unfinished, &self.context)
    }
}
