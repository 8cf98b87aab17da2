//! `POST /v1/feed`: one response that follows every stream under a prefix, as fast as its client reads.

use std::sync::Arc;

use bytes::Bytes;
use freshet_admission::cost;
use freshet_core::StreamName;
use freshet_core::feed::{FeedError, FeedEvent, FeedQuery, FeedRequest};
use freshet_core::stream::Refusal;
use freshet_node::{Feed, FeedPage, Node};
use futures::StreamExt;
use futures::stream::{self, BoxStream};
use tokio::time::{Instant, sleep_until};

use super::encoding::BatchEncoding;
use crate::auth::Access;
use crate::error::ApiError;
use crate::timing::{FEED_POSITION_INTERVAL, TAIL_KEEP_ALIVE_INTERVAL};
use crate::transport::RequestContext;

/// A feed is charged as one tail for this many shards, since it has a cursor in each.
const SHARDS_PER_TAIL: usize = 8;
/// The bytes of changes after which a position follows, however soon. A slow client may need minutes for what
/// a node sends in a moment, and could neither save nor resume meanwhile.
const BYTES_PER_POSITION: usize = 32 << 10;

/// Opens the feed, and returns the response's body.
pub async fn frames(
    request: FeedRequest,
    encoding: BatchEncoding,
    access: &Access,
    node: &Node,
    context: &Arc<RequestContext>,
) -> Result<BoxStream<'static, Bytes>, ApiError> {
    check_prefix(&request.prefix, access)?;
    if request.records {
        access.may_read_records_under(&request.prefix)?;
    }
    context.reserve_tails(2 + node.map().shards().len() / SHARDS_PER_TAIL).await?;
    context.acquire_cpu(cost::LISTING).await;
    let query = FeedQuery { prefix: request.prefix, with_records: request.records };
    let response = FeedFrames {
        feed: node.streams(context.requester()).feed(query, request.from).await?,
        is_live: request.live.unwrap_or(true),
        encoding,
        node: node.clone(),
        context: context.clone(),
        position_due: Instant::now(),
        bytes_since_position: 0,
        last_page: Instant::now(),
        was_up_to_date: false,
        has_warned: false,
    };
    let frames = stream::unfold(Some(response), |response| async { response?.next_frame().await });
    Ok(frames.take_until(access.invalidated()).boxed())
}

pub fn check_prefix(prefix: &str, access: &Access) -> Result<(), ApiError> {
    if prefix.len() > StreamName::MAX_BYTES {
        return Err(ApiError::bad_request("give a prefix no longer than a name"));
    }
    access.may_list(prefix)
}

struct FeedFrames {
    feed: Feed,
    is_live: bool,
    encoding: BatchEncoding,
    node: Node,
    context: Arc<RequestContext>,
    position_due: Instant,
    bytes_since_position: usize,
    last_page: Instant,
    /// Whether the client has had a position that is up to date.
    was_up_to_date: bool,
    has_warned: bool,
}

impl FeedFrames {
    /// The next frame, with `self` unless that frame is the last. Ending early is safe, since the client
    /// asks again from its last position.
    async fn next_frame(mut self) -> Option<(Bytes, Option<Self>)> {
        let mut frame = Vec::new();
        let filled = self.fill(&mut frame).await;
        let is_last = filled.is_err() || self.was_up_to_date && !self.is_live;
        if let Err(refusal) = filled {
            frame.clear();
            self.encoding.feed_frame(&Err(refusal), &mut frame);
        }
        // Only the length is charged to the client, so the buffer must have no spare capacity.
        frame.shrink_to_fit();
        Some((frame.into(), (!is_last).then_some(self)))
    }

    /// Waits for changes, or until a position is due.
    async fn fill(&mut self, frame: &mut Vec<u8>) -> Result<(), Refusal> {
        while frame.is_empty() && !self.is_position_due() {
            let page = tokio::select! {
                biased;
                () = self.context.closing() => return Err(Refusal::Unavailable),
                page = self.feed.next() => page?,
                () = sleep_until(self.position_due) => break,
            };
            self.last_page = Instant::now();
            self.add(page, frame).await;
            self.bytes_since_position += frame.len();
        }
        // A node that is cut off from the owners would otherwise repeat one position for ever.
        if self.last_page.elapsed() > TAIL_KEEP_ALIVE_INTERVAL && !self.node.is_ready() {
            return Err(Refusal::Unavailable);
        }
        if self.is_position_due() {
            self.position_due = Instant::now() + FEED_POSITION_INTERVAL;
            self.bytes_since_position = 0;
            self.was_up_to_date = self.feed.is_up_to_date();
            let position = self.feed.position();
            let event = FeedEvent::Position { position, up_to_date: self.was_up_to_date };
            self.encoding.feed_frame(&Ok(event), frame);
        }
        self.context.room_for(frame.len())
    }

    fn is_position_due(&self) -> bool {
        Instant::now() >= self.position_due
            || self.bytes_since_position >= BYTES_PER_POSITION
            || !self.was_up_to_date && self.feed.is_up_to_date()
    }

    async fn add(&mut self, mut page: FeedPage, frame: &mut Vec<u8>) {
        self.context
            .acquire_cpu(cost::FEED_POLL + cost::FEED_CHANGE * page.changes.len() as u32)
            .await;
        if page.has_forgotten_deletions && !std::mem::replace(&mut self.has_warned, true) {
            self.encoding.feed_frame(&Ok(FeedEvent::DeletionsForgotten), frame);
        }
        for change in page.changes.drain(..) {
            self.encoding.feed_frame(&Ok(FeedEvent::Change(change)), frame);
        }
    }
}

impl From<FeedError> for ApiError {
    fn from(error: FeedError) -> Self {
        match error {
            FeedError::BadPosition | FeedError::BadWorker => Self::bad_request(error),
            FeedError::NotThisGroup | FeedError::GroupFull => Self::conflict(error),
            FeedError::Refused(refusal) => refusal.into(),
        }
    }
}
