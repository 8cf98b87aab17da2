//! `POST /v1/feed`: one response that follows every stream under a prefix, as fast as its client reads.

use std::sync::Arc;

use bytes::Bytes;
use freshet_admission::cost;
use freshet_core::StreamName;
use freshet_core::feed::{FeedEvent, FeedQuery, FeedRequest, FeedStart, StreamChange};
use freshet_core::stream::Refusal;
use freshet_node::{Feed, FeedPage, Node, PageRest};
use futures::StreamExt;
use futures::stream::{self, BoxStream};
use tokio::time::{Instant, sleep_until};

use super::encoding::BatchEncoding;
use super::feed_keys::{self, FeedKeys};
use super::feed_retries::RetryFrames;
use crate::auth::Access;
use crate::error::ApiError;
use crate::handler::RequestContext;
use crate::timing::{FEED_POSITION_INTERVAL, TAIL_KEEP_ALIVE_INTERVAL};

/// A feed is charged as one tail for this many shards, since it has a cursor in each.
const SHARDS_PER_TAIL: usize = 8;
/// The bytes of changes after which a position follows, however soon. A slow client may need minutes for what
/// a node sends in a moment, and could neither save nor resume meanwhile.
const BYTES_PER_POSITION: usize = 32 << 10;
/// The position of a large cluster can be long while it catches up. It waits for this many times its size in changes.
const BYTES_PER_POSITION_BYTE: usize = 4;
/// A feed with a limit begins with a position after every change, and allows one more change between
/// two positions for each so many that it has sent. So a reader that is restarted often still advances.
const CHANGES_PER_LONGER_STRIDE: usize = 4;

/// What a request's query adds to a feed.
#[derive(Clone, Copy)]
pub struct FeedExtras {
    pub with_keys: bool,
    pub with_meta: bool,
    /// Whether a round of retries that lasts long goes on with its worker's share.
    pub leaves_round: bool,
}

/// Opens the feed, and returns the response's body.
pub async fn frames(
    request: FeedRequest,
    encoding: BatchEncoding,
    FeedExtras { with_keys, with_meta, leaves_round }: FeedExtras,
    access: &Access,
    node: &Node,
    context: &Arc<RequestContext>,
) -> Result<BoxStream<'static, Bytes>, ApiError> {
    check_prefix(&request.prefix, access)?;
    if request.records {
        access.may_read_records_under(&request.prefix)?;
    }
    if with_keys && !matches!(encoding, BatchEncoding::Json) {
        return Err(ApiError::bad_request("ask for keys in JSON"));
    }
    let for_keys = if with_keys { feed_keys::EXTRA_TAILS } else { 0 };
    context.reserve_tails(2 + node.map().shards().len() / SHARDS_PER_TAIL + for_keys).await?;
    context.acquire_cpu(cost::LISTING).await;
    let query = FeedQuery { prefix: request.prefix, with_records: request.records };
    if let FeedStart::Position(position) = &request.from
        && let Some(feed) = node.streams(context.requester()).retry_feed(&query, position)
    {
        let retries = RetryFrames {
            feed,
            is_live: request.live.unwrap_or(true),
            encoding,
            keys: with_keys.then(FeedKeys::default),
            node: node.clone(),
            context: context.clone(),
            position_due: Instant::now(),
            leaves_round,
            done_at: None,
        };
        return Ok(retries.into_stream().take_until(access.invalidated()).boxed());
    }
    let feed = node.streams(context.requester()).feed(query, request.from).await?;
    let response = FeedFrames {
        feed: if with_meta { feed.with_meta() } else { feed },
        is_live: request.live.unwrap_or(true),
        encoding,
        node: node.clone(),
        context: context.clone(),
        position_due: Instant::now(),
        bytes_until_position: BYTES_PER_POSITION,
        limit: request.limit.map(|limit| limit.get() as usize),
        changes_sent: 0,
        changes_until_position: 0,
        rest: None,
        keys: with_keys.then(FeedKeys::default),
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
    bytes_until_position: usize,
    /// The most changes between two positions.
    limit: Option<usize>,
    changes_sent: usize,
    changes_until_position: usize,
    /// What is left of a page that the limit has divided.
    rest: Option<PageRest>,
    keys: Option<FeedKeys>,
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
        if let Some(rest) = self.rest.take() {
            self.add_part(rest, frame).await;
        }
        while frame.is_empty() && !self.is_position_due() {
            let page = tokio::select! {
                biased;
                () = self.context.shutdown() => return Err(Refusal::Unavailable),
                page = self.feed.next() => page?,
                () = sleep_until(self.position_due) => break,
            };
            self.last_page = Instant::now();
            if let Some(keys) = &mut self.keys {
                keys.look_up(&page.changes, &self.node, &self.context).await?;
            }
            self.add(page, frame).await;
        }
        // A node that is cut off from the owners would otherwise repeat one position for ever.
        if self.last_page.elapsed() > TAIL_KEEP_ALIVE_INTERVAL && !self.node.is_ready() {
            return Err(Refusal::Unavailable);
        }
        if self.is_position_due() {
            self.add_position(frame);
        }
        self.context.room_for(frame.len())
    }

    fn is_position_due(&self) -> bool {
        Instant::now() >= self.position_due
            || self.bytes_until_position == 0
            || self.changes_until_position == 0
            || !self.was_up_to_date && self.feed.is_up_to_date()
    }

    async fn add(&mut self, page: FeedPage, frame: &mut Vec<u8>) {
        self.context
            .acquire_cpu(cost::FEED_POLL + cost::FEED_CHANGE * page.changes.len() as u32)
            .await;
        if page.has_forgotten_deletions && !std::mem::replace(&mut self.has_warned, true) {
            self.encoding.feed_frame(&Ok(FeedEvent::DeletionsForgotten), frame);
        }
        if page.changes.len() <= self.changes_until_position {
            self.add_changes(page.changes, frame);
        } else {
            self.add_part(page.into(), frame).await;
        }
    }

    /// Adds a page's changes until a position is due, and keeps any others.
    async fn add_part(&mut self, mut rest: PageRest, frame: &mut Vec<u8>) {
        // The position is worked out from a cursor for each shard.
        self.context.acquire_cpu(cost::FEED_CHANGE * self.node.map().shards().len() as u32).await;
        self.add_changes(rest.take(self.changes_until_position), frame);
        self.rest = Some(rest).filter(|rest| !rest.is_empty());
    }

    fn add_changes(&mut self, changes: Vec<StreamChange>, frame: &mut Vec<u8>) {
        self.changes_sent += changes.len();
        self.changes_until_position = self.changes_until_position.saturating_sub(changes.len());
        let start = frame.len();
        let era = self.node.era();
        for change in changes {
            let change = StreamChange { era, ..change };
            feed_keys::write_change(change, self.keys.as_ref(), self.encoding, frame);
        }
        self.bytes_until_position = self.bytes_until_position.saturating_sub(frame.len() - start);
    }

    fn add_position(&mut self, frame: &mut Vec<u8>) {
        let position = match &self.rest {
            Some(rest) => self.feed.position_before(rest),
            None => {
                self.was_up_to_date = self.feed.is_up_to_date();
                self.feed.position()
            }
        };
        self.position_due = Instant::now() + FEED_POSITION_INTERVAL;
        self.bytes_until_position =
            BYTES_PER_POSITION.max(BYTES_PER_POSITION_BYTE * position.len());
        let stride = 1 + self.changes_sent / CHANGES_PER_LONGER_STRIDE;
        self.changes_until_position = self.limit.map_or(usize::MAX, |limit| limit.min(stride));
        let event = FeedEvent::Position { position, up_to_date: self.was_up_to_date };
        self.encoding.feed_frame(&Ok(event), frame);
    }
}
