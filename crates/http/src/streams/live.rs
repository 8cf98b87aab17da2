//! Live reads: long-polls and server-sent events. A [turn](crate::turn) has their tails, and comes here with each chunk.

use std::time::Duration;

use freshet_core::stream::Chunk;
use freshet_core::{Seq, StreamName};
use freshet_door::framing::{Head, Name};
use freshet_host::Host;
use freshet_node::{Node, Streams, Tail};
use http::StatusCode;

use super::cursor;
use super::edges::Edges;
use super::query::LiveMode;
use super::read::{ReadRequest, position_headers};
use super::sse::{EventWriter, ReaderQuirks};
use crate::error::ApiError;
use crate::handler::RequestContext;
use crate::response::ResponseBuilder;
use crate::timing::{LONG_POLL_TIMEOUT, SSE_COMMENT_INTERVAL};
use crate::{notation, records};

/// The parsed query and headers of a live read.
pub struct LiveRead {
    read: ReadRequest,
    quirks: ReaderQuirks,
    /// The value of `X-Max-Silence`, with which a proxy asks for a sign of life.
    max_silence: Option<Duration>,
}

impl LiveRead {
    pub(super) fn new(read: ReadRequest, head: &Head) -> Result<Self, ApiError> {
        let seconds = head.get(Name::XMaxSilence).map(|it| notation::number("X-Max-Silence", it));
        match seconds.transpose()? {
            Some(0) => Err(ApiError::bad_request("give X-Max-Silence at least 1 second")),
            seconds => Ok(Self {
                read,
                quirks: ReaderQuirks::of(head),
                max_silence: seconds.map(Duration::from_secs),
            }),
        }
    }

    pub fn is_poll(&self) -> bool {
        self.read.query.live == Some(LiveMode::LongPoll)
    }

    pub fn is_replay(&self) -> bool {
        self.read.is_replay()
    }

    /// How long a long-poll waits for a record, or the time between two comments among events.
    pub fn longest_silence(&self) -> Duration {
        let usual = if self.is_poll() { LONG_POLL_TIMEOUT } else { SSE_COMMENT_INTERVAL };
        usual.min(self.max_silence.unwrap_or(usual))
    }

    /// A live read has one tail throughout, so that a start such as `now` is resolved only once.
    pub fn tail(&self, name: StreamName, streams: Streams<'_>) -> Tail {
        let mut tail = streams.tail(name, self.read.query.from).skipping_early_records();
        self.read.resumes.into_iter().for_each(|offset| tail.resume_at(offset));
        tail
    }

    /// The response to a long-poll that ends with `chunk`. If there is no memory for it, this drops the records, waits
    /// for memory and has the `tail` read them again.
    pub async fn answer_poll(
        &self,
        mut chunk: Chunk,
        name: &StreamName,
        mut tail: Option<&mut Tail>,
        node: &Node,
        context: &RequestContext,
    ) -> Result<ResponseBuilder, ApiError> {
        let query = &self.read.query;
        let response = loop {
            let (start, limit) = (chunk.start, query.paging.and_then(|paging| paging.limit));
            records::truncate(&mut chunk, limit.map_or(u64::MAX, u64::from));
            let edges = Edges::of(&chunk, query, name, node, context).await?;
            if chunk.spans.is_empty() && edges.keep_the_body() {
                break position_headers(StatusCode::NO_CONTENT, &chunk, &edges)
                    .static_header(Name::CacheControl, "no-store");
            }
            let response = self.read.render(chunk, edges, None, node.host(), context).await;
            match &mut tail {
                Some(tail) if response.is_err() && Box::pin(context.wait_for_room()).await => {
                    chunk = Box::pin(read_again(tail, start)).await?;
                }
                _ => break response?,
            }
        };
        Ok(response.number(Name::StreamCursor, cursor::after(query.cursor, node.host())))
    }

    /// The head of a response of events, and their writer, which has taken the `first` chunk. It waits for memory as
    /// [`Self::answer_poll`] does.
    pub async fn open_events(
        &self,
        mut first: Chunk,
        tail: &mut Tail,
        host: &Host,
        context: &RequestContext,
    ) -> Result<(EventWriter, ResponseBuilder), ApiError> {
        loop {
            let mut writer = EventWriter::new(&self.read.query, host);
            writer
                .prepare(&mut first, tail)
                .await
                .map_err(|refusal| ApiError::Refused(refusal, tail.tag()))?;
            let Err(refusal) = writer.take(&first, context) else {
                let response = writer.head(&first, self.quirks, context.is_multiplexed());
                return Ok((writer, response));
            };
            let start = first.start;
            drop(first);
            if !context.wait_for_room().await {
                return Err(refusal.into());
            }
            first = read_again(tail, start).await?;
        }
    }
}

async fn read_again(tail: &mut Tail, start: Seq) -> Result<Chunk, ApiError> {
    tail.continue_at(start);
    tail.next().await.map_err(|refusal| ApiError::Refused(refusal, tail.tag()))
}
