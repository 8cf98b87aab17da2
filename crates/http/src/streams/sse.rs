//! Live reads as server-sent events.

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

use super::cursor;
use super::event::{Frames, is_textual};
use super::format::Format;
use super::read::patience;
use crate::auth::Access;
use crate::header::STREAM_SSE_DATA_ENCODING;
use crate::problem::Problem;
use crate::reply::Reply;
use crate::transport::{Content, Exchange};

/// A response lasts this long and up to `SPREAD_MS` more, so readers that came together part.
const SHORTEST: Duration = Duration::from_secs(50);
const SPREAD_MS: u64 = 20_000;

pub async fn answer(
    mut tail: Tail,
    resumes: Option<StreamId>,
    format: Format,
    echoed_cursor: Option<u64>,
    access: &Access,
    host: &Host,
    exchange: &Arc<Exchange>,
) -> Result<Reply, Problem> {
    let mut first = tokio::select! {
        biased;
        lapsed = access.lapse() => return Err(lapsed),
        chunk = tail.next() => chunk?,
    };
    if resumes.is_some_and(|stream| stream != first.info.id) {
        return Err(Refusal::NotFound.into());
    }
    let ended = format.shorten(&mut first) || first.is_final();
    let cursor = cursor::after(echoed_cursor, host);
    let opening = Frames::new(&first, format, cursor, exchange)?;
    let mut reply = Reply::new(StatusCode::OK)
        .fixed(CONTENT_TYPE, "text/event-stream")
        .fixed(CACHE_CONTROL, "no-cache, no-store");
    if !is_textual(&first, format) {
        reply = reply.fixed(STREAM_SSE_DATA_ENCODING, "base64");
    }
    let deadline = Instant::now() + SHORTEST + Duration::from_millis(host.random() % SPREAD_MS);
    let reader = Reader { tail, exchange: exchange.clone(), format, cursor, ended };
    // One wait for the whole response: setting a timer for each event cost a fifth of a fan-out.
    let exchange = exchange.clone();
    let end = async move { patience(deadline, &exchange).await };
    let rest = stream::unfold(reader, Reader::next).take_until(end).take_until(access.lapse());
    // Both of those end the response between chunks, so that no client is left with half an event.
    let frames = stream::iter([opening]).chain(rest).flat_map(stream::iter);
    Ok(reply.content(Content::Live(frames.boxed())))
}

struct Reader {
    tail: Tail,
    exchange: Arc<Exchange>,
    format: Format,
    cursor: u64,
    /// The stream has, or a chunk was cut short, and the client must come back for the rest.
    ended: bool,
}

impl Reader {
    /// A refusal just ends the response. The client comes back, and is then told with a status.
    async fn next(mut self) -> Option<(Frames, Self)> {
        if self.ended {
            return None;
        }
        let mut chunk = self.tail.next().await.ok()?;
        self.ended = self.format.shorten(&mut chunk) || chunk.is_final();
        Some((Frames::new(&chunk, self.format, self.cursor, &self.exchange).ok()?, self))
    }
}
