//! Live reads as server-sent events.

mod event_id;
mod frames;

use std::sync::Arc;
use std::time::Duration;

use freshet_core::StreamId;
use freshet_core::stream::Refusal;
use freshet_host::Host;
use freshet_node::Tail;
use futures::{StreamExt, stream};
use http::StatusCode;
use http::header::{CACHE_CONTROL, CONTENT_TYPE};
use tokio::time::Instant;

pub use self::event_id::EventId;
use self::frames::{EventFrames, is_textual};
use super::cursor;
use super::format::ReadFormat;
use crate::auth::Access;
use crate::error::ApiError;
use crate::header::STREAM_SSE_DATA_ENCODING;
use crate::response::{ResponseBody, ResponseBuilder};
use crate::timing::{SSE_LIFETIME_JITTER_MS, SSE_MIN_LIFETIME};
use crate::transport::RequestContext;

pub async fn respond(
    mut tail: Tail,
    resumes: Option<StreamId>,
    format: ReadFormat,
    echoed_cursor: Option<u64>,
    access: &Access,
    host: &Host,
    context: &Arc<RequestContext>,
) -> Result<ResponseBuilder, ApiError> {
    let mut first = tokio::select! {
        biased;
        error = access.invalidated() => return Err(error),
        chunk = tail.next() => chunk?,
    };
    if resumes.is_some_and(|stream| stream != first.info.id) {
        return Err(Refusal::NotFound.into());
    }
    let ended = format.shorten(&mut first) || first.is_final();
    let cursor = cursor::after(echoed_cursor, host);
    let opening = EventFrames::new(&first, format, cursor, context)?;
    let mut response = ResponseBuilder::new(StatusCode::OK)
        .static_header(CONTENT_TYPE, "text/event-stream")
        .static_header(CACHE_CONTROL, "no-cache, no-store");
    if !is_textual(&first, format) {
        response = response.static_header(STREAM_SSE_DATA_ENCODING, "base64");
    }
    let deadline = Instant::now()
        + SSE_MIN_LIFETIME
        + Duration::from_millis(host.random() % SSE_LIFETIME_JITTER_MS);
    let reader = SseReader { tail, context: context.clone(), format, cursor, ended };
    // One wait for the whole response: setting a timer for each event cost a fifth of a fan-out.
    let context = context.clone();
    let end = async move { context.sleep_unless_closing(deadline).await };
    let rest =
        stream::unfold(reader, SseReader::next).take_until(end).take_until(access.invalidated());
    // Both of those end the response between chunks, so that no client is left with half an event.
    let frames = stream::iter([opening]).chain(rest).flat_map(stream::iter);
    Ok(response.content(ResponseBody::Streaming(frames.boxed())))
}

struct SseReader {
    tail: Tail,
    context: Arc<RequestContext>,
    format: ReadFormat,
    cursor: u64,
    /// The stream has, or a chunk was cut short, and the client must come back for the rest.
    ended: bool,
}

impl SseReader {
    /// A refusal just ends the response. The client comes back, and is then told with a status.
    async fn next(mut self) -> Option<(EventFrames, Self)> {
        if self.ended {
            return None;
        }
        let mut chunk = self.tail.next().await.ok()?;
        self.ended = self.format.shorten(&mut chunk) || chunk.is_final();
        Some((EventFrames::new(&chunk, self.format, self.cursor, &self.context).ok()?, self))
    }
}
