//! Where a plain read of text begins and ends, if its `offset` or its `before` has a [`OffsetMark`].
//!
//! A marked offset is a position among the stream's bytes. A read gives exactly the bytes between its two
//! positions, so the reads on both sides of any offset make up the text.
//!
//! | The mark | A chunk that begins there | A chunk that ends there |
//! |---|---|---|
//! | Held bytes | Gains them | Loses them, as does a chunk that ends among them |
//! | After a CR | Loses an LF at its start | Gains that LF |

use bytes::Bytes;
use freshet_core::stream::{Chunk, Refusal, add_salts};
use freshet_core::{MarkedOffset, OffsetMark, Seq, StreamName};
use freshet_node::{Node, Tail};

use super::query::ReadQuery;
use super::text::{Charset, UnfinishedCharacter, first_byte, has_no_news, unfinished_bytes};
use crate::error::ApiError;
use crate::handler::RequestContext;

/// How the response for one chunk differs from its records.
pub struct Edges {
    start: OffsetMark,
    end: OffsetMark,
    /// What the reader lacks before the first record.
    lacked: UnfinishedCharacter,
    ending: BodyEnding,
}

enum BodyEnding {
    WithLastRecord,
    WithLineFeed,
    BeforeHeldBytes,
    /// The whole chunk is among the held bytes.
    Empty,
}

impl Edges {
    const OF_RECORDS: Self = Self {
        start: OffsetMark::AtBoundary,
        end: OffsetMark::AtBoundary,
        lacked: UnfinishedCharacter::None,
        ending: BodyEnding::WithLastRecord,
    };

    pub async fn of(
        chunk: &Chunk,
        query: &ReadQuery,
        name: &StreamName,
        node: &Node,
        context: &RequestContext,
    ) -> Result<Self, ApiError> {
        let start = query.mark_at(chunk.start);
        let before = query.before.filter(|it| {
            it.mark != OffsetMark::AtBoundary
                && (it.first_needed()..=it.boundary.seq).contains(&chunk.end())
                && it.boundary.seq <= chunk.info.next
        });
        if start == OffsetMark::AtBoundary && before.is_none() {
            return Ok(Self::OF_RECORDS);
        }
        let Some(charset) = Charset::of(query.format.content_type(chunk)) else {
            return Ok(Self::OF_RECORDS);
        };
        let read = async {
            let from = chunk.info.offset(chunk.start).into();
            let mut tail = node.streams(context.requester()).tail(name.clone(), from);
            let edges = Self::read(chunk, start, before, charset, &mut tail).await;
            edges.map_err(|refusal| {
                let tag = add_salts(&mut Err(refusal.clone()), chunk.info.tag(), &chunk.info.salts);
                ApiError::Refused(refusal, tag)
            })
        };
        // Boxed, so that the other reads carry no room for it.
        Box::pin(read).await
    }

    async fn read(
        chunk: &Chunk,
        start: OffsetMark,
        before: Option<MarkedOffset>,
        charset: Charset,
        tail: &mut Tail,
    ) -> Result<Self, Refusal> {
        let lacked = UnfinishedCharacter::before(chunk, start, charset, tail).await?;
        let mut edges = Self { start, ..Self::OF_RECORDS };
        if has_no_news(chunk) {
            edges.end = lacked.mark();
        } else if !chunk.spans.is_empty() || lacked.mark() != OffsetMark::AfterCr {
            edges.lacked = lacked;
        }
        let Some(MarkedOffset { boundary, mut mark }) = before else { return Ok(edges) };
        if mark == OffsetMark::Unspecified {
            mark = UnfinishedCharacter::at(boundary.seq, &chunk.info, charset, tail).await?.mark();
        }
        let first_held = mark.first_needed(boundary.seq);
        let held_at = |seq: Seq| OffsetMark::Held { records: (seq - first_held) as u8 };
        if chunk.start > first_held {
            (edges.start, edges.end) = (held_at(chunk.start), held_at(chunk.end()));
            edges.ending = BodyEnding::Empty;
        } else if chunk.end() > first_held {
            (edges.end, edges.ending) = (held_at(chunk.end()), BodyEnding::BeforeHeldBytes);
        } else if mark == OffsetMark::AfterCr
            && chunk.end() == boundary.seq
            && !chunk.spans.is_empty()
            && is_followed_by_line_feed(chunk, tail).await?
        {
            (edges.end, edges.ending) = (mark, BodyEnding::WithLineFeed);
        }
        Ok(edges)
    }

    pub fn first_offset(&self, chunk: &Chunk) -> MarkedOffset {
        MarkedOffset { boundary: chunk.info.offset(chunk.start), mark: self.start }
    }

    pub fn next_offset(&self, chunk: &Chunk) -> MarkedOffset {
        MarkedOffset { boundary: chunk.next_offset(), mark: self.end }
    }

    /// Whether [`Self::apply_to`] would change nothing.
    pub fn keep_the_body(&self) -> bool {
        let adds_nothing = match self.lacked {
            UnfinishedCharacter::None | UnfinishedCharacter::Unread(_) => true,
            UnfinishedCharacter::Cr | UnfinishedCharacter::Held { .. } => false,
        };
        adds_nothing && matches!(self.ending, BodyEnding::WithLastRecord)
    }

    /// Turns the chunk's body into the response's.
    pub fn apply_to(self, body: Bytes) -> Bytes {
        let body = self.lacked.continued_by(body);
        match self.ending {
            BodyEnding::WithLastRecord => body,
            BodyEnding::WithLineFeed => [&body[..], b"\n"].concat().into(),
            BodyEnding::BeforeHeldBytes => body.slice(..body.len() - unfinished_bytes(&body)),
            BodyEnding::Empty => Bytes::new(),
        }
    }
}

async fn is_followed_by_line_feed(chunk: &Chunk, tail: &mut Tail) -> Result<bool, Refusal> {
    if chunk.is_up_to_date() {
        return Ok(false);
    }
    tail.continue_at(chunk.end());
    match tail.next().await {
        Ok(next) => Ok(first_byte(&next) == Some(b'\n')),
        Err(Refusal::Lost { .. }) => Ok(false),
        Err(refusal) => Err(refusal),
    }
}
