//! `GET /v1/stream/{name}`: catch-up reads, and the responses that long-polls have in common with them. Live reads are
//! in [`super::live`].

use std::fmt::Write;

use freshet_core::stream::{Answer, Chunk, Op, Read, Start};
use freshet_core::{Offset, StreamName};
use freshet_door::framing::{Head, Name};
use freshet_host::Host;
use freshet_node::Node;
use http::StatusCode;

use super::cursor;
use super::edges::Edges;
use super::format::ReadFormat;
use super::query::{LiveMode, NOW, ReadQuery};
use super::sse;
use super::text::{Charset, UnfinishedCharacter};
use crate::compression::{ContentCoding, MIN_COMPRESSED_BYTES, vary};
use crate::error::ApiError;
use crate::handler::RequestContext;
use crate::records;
use crate::response::{ResponseBody, ResponseBuilder};

/// The smallest response to a long-poll that is compressed. A smaller one may be going to thousands
/// of readers at once, while a larger one is for a reader that is catching up.
const MIN_COMPRESSED_LIVE_BYTES: usize = 64 << 10;

/// The parsed query and headers of a read.
pub struct ReadRequest {
    pub query: ReadQuery,
    /// The value of `If-None-Match`.
    cached: Option<Box<[u8]>>,
    coding: ContentCoding,
    /// Where an `EventSource` was before it reconnected.
    pub resumes: Option<Offset>,
}

impl ReadRequest {
    pub fn parse(head: &Head) -> Result<Self, ApiError> {
        let mut query = ReadQuery::parse(head.query().unwrap_or_default())?;
        let resumes = sse::last_event_id(head)?;
        if resumes.is_some() && query.live != Some(LiveMode::Sse) {
            return Err(ApiError::bad_request("send Last-Event-ID only with live=sse"));
        }
        query.offset = resumes.or(query.offset);
        query.check_marks()?;
        query.follows_event = resumes.is_some();
        let resumes = resumes.map(|offset| offset.boundary);
        let cached = head.get(Name::IfNoneMatch).map(|tags| tags.into());
        Ok(Self { query, cached, coding: ContentCoding::accepted(head), resumes })
    }

    /// Whether the read begins at the stream's start.
    pub fn is_replay(&self) -> bool {
        let ReadQuery { from, paging, .. } = self.query;
        from == Start::Oldest && self.resumes.is_none() && paging.is_none_or(|it| !it.backwards)
    }

    /// Answers a read that is not live. If there is no memory for the response, it drops the records, waits for
    /// memory and reads again.
    pub async fn respond(
        self,
        name: StreamName,
        node: &Node,
        context: &RequestContext,
    ) -> Result<ResponseBuilder, ApiError> {
        let ReadQuery { from, paging, format, .. } = self.query;
        if self.is_replay() {
            context.admit_replay()?;
        }
        let streams = node.streams(context.requester());
        loop {
            let read = Op::Read(Read { from, stream: None, paging });
            let (outcome, tag) = streams.call(name.clone(), read).tagged().await;
            let response = match outcome.map_err(|refusal| ApiError::Refused(refusal, tag))? {
                Answer::Read(chunk) => {
                    let edges = Edges::of(&chunk, &self.query, &name, node, context).await?;
                    self.render(chunk, edges, None, node.host(), context).await
                }
                Answer::Page(mut page) => {
                    if format == ReadFormat::Records {
                        records::shorten_page(&mut page);
                    }
                    let edges = Edges::of(&page.chunk, &self.query, &name, node, context).await?;
                    self.render(page.chunk, edges, Some(page.more), node.host(), context).await
                }
                _ => Err(ApiError::unexpected_answer()),
            };
            if response.is_ok() || !context.wait_for_room().await {
                return response;
            }
        }
    }

    /// Builds the response for a chunk, or a 304. A page also says whether there is `more`.
    ///
    /// Caches must always revalidate it. A chunk at the tail is outdated by the next append, and
    /// any other chunk by deleting the stream and creating it again.
    pub async fn render(
        &self,
        mut chunk: Chunk,
        edges: Edges,
        more: Option<bool>,
        host: &Host,
        context: &RequestContext,
    ) -> Result<ResponseBuilder, ApiError> {
        let ReadQuery { from, live, format, .. } = self.query;
        format.shorten(&mut chunk);
        let size = format.size(&chunk);
        let varies =
            size >= if live.is_some() { MIN_COMPRESSED_LIVE_BYTES } else { MIN_COMPRESSED_BYTES };
        let compresses = varies && self.coding != ContentCoding::Identity;
        let tag = (from != NOW).then(|| entity_tag(&chunk, more));
        let is_cached = tag.as_ref().is_some_and(|tag| self.has_cached(tag));

        let response = position_headers(
            if is_cached { StatusCode::NOT_MODIFIED } else { StatusCode::OK },
            &chunk,
            &edges,
        );
        let response = match more {
            Some(more) => response
                .static_header(Name::FreshetMore, if more { "true" } else { "false" })
                .text(Name::FreshetPageOffset, edges.first_offset(&chunk).to_ascii()),
            None => response,
        };
        let needs_bytes = live.is_none()
            && Charset::of(format.content_type(&chunk))
                .is_some_and(|it| it != Charset::Utf8 || UnfinishedCharacter::may_end(&chunk));
        let response = if needs_bytes {
            response.static_header(Name::StreamCursor, cursor::FIRST_BYTEWISE)
        } else {
            response
        };
        let response = if varies { vary(response) } else { response };
        let caching = if tag.is_none() || chunk.spans.is_empty() { "no-store" } else { "no-cache" };
        let response = match tag {
            // The tag is weak, since it identifies the records and not the compressed bytes.
            Some(tag) if compresses => response.text(Name::Etag, format!("W/{tag}")),
            Some(tag) => response.text(Name::Etag, tag),
            None => response,
        };
        let response = response.static_header(Name::CacheControl, caching);
        if is_cached {
            return Ok(response);
        }
        context.room_for(size)?;
        let response = response
            .content_type(format.content_type(&chunk))
            .number(Name::FreshetFirstSeq, chunk.start.0)
            .number(Name::FreshetRecordCount, chunk.end() - chunk.start);
        if format == ReadFormat::Plain
            && !compresses
            && edges.keep_the_body()
            && records::are_large(&chunk)
        {
            return Ok(response.content(ResponseBody::Pieces(records::share(&chunk))));
        }
        let body = edges.apply_to(format.body(&chunk));
        drop(chunk);
        // Boxed, so that a reader who waits does not carry room for this.
        Ok(if compresses {
            Box::pin(self.coding.fill(response, body, host)).await
        } else {
            response.body(body)
        })
    }

    fn has_cached(&self, tag: &str) -> bool {
        let tags = self.cached.iter().flat_map(|tags| tags.split(|&byte| byte == b','));
        tags.map(<[u8]>::trim_ascii)
            .any(|had| had == b"*" || had.strip_prefix(b"W/").unwrap_or(had) == tag.as_bytes())
    }
}

/// A response with the headers that give the reader's position after this chunk.
pub fn position_headers(status: StatusCode, chunk: &Chunk, edges: &Edges) -> ResponseBuilder {
    let next = edges.next_offset(chunk);
    ResponseBuilder::new(status)
        .text(Name::StreamNextOffset, next.to_ascii())
        .flag(Name::StreamUpToDate, chunk.is_up_to_date())
        .flag(Name::StreamClosed, chunk.is_final() && next.between_records().is_ok())
}

/// The `ETag` of a chunk. It covers the headers too, since a 304 cannot remove a cached
/// `Stream-Up-To-Date`. The time of the last record tells apart the streams of two clusters that
/// have had the same address.
fn entity_tag(chunk: &Chunk, more: Option<bool>) -> String {
    let written = chunk.spans.last().map_or(0, |span| span.timestamp.0);
    let state = match (chunk.is_final(), chunk.is_up_to_date()) {
        (true, _) => 'c',
        (false, true) => 'u',
        (false, false) => 'p',
    };
    let more = if more == Some(true) { "+" } else { "" };
    let (id, mut tag) = (chunk.info.id, String::with_capacity(96));
    // Every long-poll has a tag, so this avoids `Display` where it can, which is slower.
    for (separator, number) in
        [('"', id.node.0), ('.', id.serial), (':', chunk.start.0), (':', chunk.end().0)]
    {
        tag.push(separator);
        tag.push_str(itoa::Buffer::new().format(number));
    }
    write!(tag, ":{written:x}:{state}{more}\"").expect("a string takes any text");
    tag
}
