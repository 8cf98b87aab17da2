//! The answer to `POST /v1/feed` from the position of a worker's round of retries.

use std::slice;
use std::sync::Arc;

use bytes::Bytes;
use freshet_admission::cost;
use freshet_core::feed::{FeedEvent, StreamChange};
use freshet_core::stream::Refusal;
use freshet_node::{Node, RetryFeed};
use futures::{Stream, stream};
use tokio::time::{Instant, sleep_until};

use super::encoding::BatchEncoding;
use super::feed_keys::{FeedKeys, write_change};
use crate::handler::RequestContext;
use crate::timing::{FEED_POSITION_INTERVAL, RETRY_ROUND_LINGER};

pub struct RetryFrames {
    pub feed: RetryFeed,
    pub is_live: bool,
    pub encoding: BatchEncoding,
    pub keys: Option<FeedKeys>,
    pub node: Node,
    pub context: Arc<RequestContext>,
    pub position_due: Instant,
    /// The share may bring earlier records than the round has. So its client must have said that it takes those for no repeats.
    pub leaves_round: bool,
    /// When the last change was sent.
    pub done_at: Option<Instant>,
}

impl RetryFrames {
    /// Once the round is done, a live answer repeats its last position until the worker has its next generation.
    /// If that takes long, and it `leaves_round`, it ends with the position of the worker's share.
    pub fn into_stream(self) -> impl Stream<Item = Bytes> {
        stream::unfold(Some(self), async |this| {
            let (mut this, mut frame) = (this?, Vec::new());
            if let Some(position) = this.feed.position_after_round()
                && this.leaves_round
                && this.done_at.get_or_insert_with(Instant::now).elapsed() >= RETRY_ROUND_LINGER
            {
                let position = FeedEvent::Position { position: position.into(), up_to_date: false };
                this.encoding.feed_frame(&Ok(position), &mut frame);
                return Some((frame.into_boxed_slice().into(), None));
            }
            let filled = this.fill(&mut frame).await;
            let is_last = filled.is_err() || this.feed.is_done() && !this.is_live;
            if let Err(refusal) = filled {
                frame.clear();
                this.encoding.feed_frame(&Err(refusal), &mut frame);
            }
            Some((frame.into_boxed_slice().into(), (!is_last).then_some(this)))
        })
    }

    async fn fill(&mut self, frame: &mut Vec<u8>) -> Result<(), Refusal> {
        if self.feed.is_done() {
            tokio::select! {
                () = self.context.shutdown() => return Err(Refusal::Unavailable),
                () = sleep_until(self.position_due) => {}
            }
        }
        while frame.is_empty() {
            self.context.acquire_cpu(cost::FEED_POLL).await;
            if let Some(change) = self.feed.step().await? {
                let change = StreamChange { era: self.node.era(), ..change };
                if let Some(keys) = &mut self.keys {
                    keys.look_up(slice::from_ref(&change), &self.node, &self.context).await?;
                }
                write_change(change, self.keys.as_ref(), self.encoding, frame);
            }
            let up_to_date = self.feed.is_done();
            if up_to_date || self.position_due <= Instant::now() {
                let position = FeedEvent::Position { position: self.feed.position(), up_to_date };
                self.encoding.feed_frame(&Ok(position), frame);
                self.position_due = Instant::now() + FEED_POSITION_INTERVAL;
            }
        }
        self.context.room_for(frame.len())
    }
}
