//! One response that tails many streams. It reads only as fast as its client does.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use freshet_core::batch::{Delivery, Follow};
use freshet_node::Node;
use futures::future::BoxFuture;
use futures::stream::{self, BoxStream, FuturesUnordered};
use futures::{FutureExt, StreamExt};
use tokio::time::sleep;

use super::Encoding;
use super::follower::{Follower, Party, Report};
use crate::transport::Exchange;

const KEEP_ALIVE_AFTER: Duration = Duration::from_secs(5);
/// Deliveries that are ready together go out together, until they reach this size.
const FRAME_BYTES: usize = 64 << 10;

pub fn frames(
    follows: Vec<Follow>,
    encoding: Encoding,
    node: &Node,
    exchange: &Arc<Exchange>,
) -> BoxStream<'static, Bytes> {
    let party = Party::new(node.clone(), exchange.clone());
    let follower = |(index, follow)| Follower::new(index, follow, party.clone()).next().boxed();
    let followers = FuturesUnordered::from_iter(follows.into_iter().enumerate().map(follower));
    let response = Response { followers, encoding, party };
    stream::unfold(response, Response::next_frame).boxed()
}

struct Response {
    followers: FuturesUnordered<BoxFuture<'static, Report>>,
    encoding: Encoding,
    party: Arc<Party>,
}

impl Response {
    /// It may end early at any frame, since the client comes back with its positions.
    async fn next_frame(mut self) -> Option<(Bytes, Self)> {
        let first = tokio::select! {
            biased;
            () = self.party.exchange.closing() => return None,
            report = self.followers.next() => Some(report?),
            () = sleep(KEEP_ALIVE_AFTER) => None,
        };
        let Some(first) = first else {
            let keep_alive = Bytes::from_static(self.encoding.keep_alive());
            return self.party.node.is_ready().then_some((keep_alive, self));
        };
        let mut frame = Vec::new();
        self.add(first, &mut frame);
        while frame.len() < FRAME_BYTES
            && let Some(report) = self.followers.next().now_or_never().flatten()
        {
            self.add(report, &mut frame);
        }
        self.party.exchange.room_for(frame.len()).ok()?;
        // A slow client is charged for the length, and must not hold on to more.
        frame.shrink_to_fit();
        Some((frame.into(), self))
    }

    fn add(&mut self, (mut follower, mut chunk): Report, frame: &mut Vec<u8>) {
        if let Ok(chunk) = &mut chunk {
            let end = chunk.end();
            frame.reserve(self.encoding.fit(chunk));
            if chunk.end() < end {
                follower.resume_after(chunk);
            }
        }
        let goes_on = chunk.as_ref().is_ok_and(|chunk| !chunk.is_final());
        self.encoding.frame(&follower.follow, &Delivery { index: follower.index, chunk }, frame);
        if goes_on {
            self.followers.push(follower.next().boxed());
        }
    }
}
