//! `POST /v1/tail`: one response that tails many streams. It reads from the streams only as fast as
//! its client reads the response.
//!
//! A client that reconnects can resume a stream only at a position that it has been told. So each stream
//! that begins with its last records is given an empty line with its start, before any record is sent.
//! Only a start whose owner is away is not waited for. That one is counted as of the time at which the
//! tail began, which the client is told, and names when it reconnects.

use std::sync::Arc;

use bytes::Bytes;
use freshet_core::StreamName;
use freshet_core::batch::{Delivery, Follow};
use freshet_core::cluster::Moment;
use freshet_core::stream::{Refusal, Start};
use freshet_node::Node;
use futures::future::BoxFuture;
use futures::stream::{self, BoxStream, FuturesUnordered};
use futures::{FutureExt, StreamExt};
use tokio::time::sleep;

use super::encoding::BatchEncoding;
use super::tailer::{StreamTailer, TailGroup, TailerResult};
use crate::timing::{TAIL_KEEP_ALIVE_INTERVAL, TAIL_START_PATIENCE};
use crate::transport::RequestContext;

/// Deliveries that are ready together are sent in one frame, until it reaches this size.
const FRAME_BYTES: usize = 64 << 10;
/// How large a frame may be without asking for memory, for each byte that its response has been granted
/// for reading ahead. It allows for base64.
const FRAME_BYTES_PER_READ_AHEAD_BYTE: usize = 2;

/// The time at which a tail began, which is its response's `Freshet-As-Of`.
#[derive(Clone, Copy)]
pub enum TailBeginning {
    Now(Moment),
    /// With an earlier response, of which the reader has had records.
    Earlier(Moment),
}

impl TailBeginning {
    pub fn moment(self) -> Moment {
        let (Self::Now(moment) | Self::Earlier(moment)) = self;
        moment
    }
}

/// The response's body.
pub fn frames(
    follows: Vec<Follow>,
    beginning: TailBeginning,
    encoding: BatchEncoding,
    node: &Node,
    context: &Arc<RequestContext>,
) -> BoxStream<'static, Bytes> {
    let group = TailGroup::new(node.clone(), context.clone());
    if let TailBeginning::Earlier(moment) = beginning {
        group.as_of.get_or_init(|| moment);
    }
    let names = follows.iter().map(|follow| follow.name.clone()).collect();
    let is_awaited = |follow: &Follow| {
        matches!((follow.from, beginning), (Start::Last(_), TailBeginning::Now(_)))
    };
    let tailer = |(index, follow)| StreamTailer::start(index, follow, group.clone()).boxed();
    let (from_the_end, others): (Vec<_>, Vec<_>) =
        follows.into_iter().enumerate().partition(|(_, it)| is_awaited(it));
    let starts = from_the_end.into_iter().map(tailer).collect();
    let tailers = others.into_iter().map(tailer).collect();
    let response =
        TailResponse { names, starts, tailers, began: beginning.moment(), encoding, group };
    stream::unfold(response, TailResponse::next_frame).boxed()
}

struct TailResponse {
    names: Vec<StreamName>,
    /// The streams that begin with their last records, until each has had its first line.
    starts: FuturesUnordered<BoxFuture<'static, TailerResult>>,
    tailers: FuturesUnordered<BoxFuture<'static, TailerResult>>,
    began: Moment,
    encoding: BatchEncoding,
    group: Arc<TailGroup>,
}

impl TailResponse {
    /// The next frame, or `None` to end the response. Ending early is safe, since the client
    /// reconnects with its positions.
    async fn next_frame(mut self) -> Option<(Bytes, Self)> {
        let context = self.group.context.clone();
        let awaits_starts = !self.starts.is_empty();
        let patience = if awaits_starts { TAIL_START_PATIENCE } else { TAIL_KEEP_ALIVE_INTERVAL };
        let first = tokio::select! {
            biased;
            () = context.closing() => return None,
            result = self.due().next() => Some(result?),
            () = sleep(patience) => None,
        };
        let Some(first) = first else {
            // Healthy owners' records are due within 2 s, so the starts that are left wait for their turn.
            self.group.as_of.get_or_init(|| self.began);
            self.tailers.extend(std::mem::take(&mut self.starts));
            let keep_alive = Bytes::from_static(self.encoding.keep_alive());
            let node = &self.group.node;
            if node.is_ready() {
                return Some((keep_alive, self));
            }
            context
                .keep_until_read(self.names.iter().filter_map(|it| node.stand_in_for_reader(it)));
            return None;
        };
        let mut frame = Vec::new();
        let mut released_bytes = self.add(first, &mut frame);
        while frame.len() < FRAME_BYTES
            && let Some(result) = self.due().next().now_or_never().flatten()
        {
            released_bytes += self.add(result, &mut frame);
        }
        // Only frames free what has been read ahead, so that memory must not stand in their way.
        let read_ahead_bytes = released_bytes + self.group.read_ahead_bytes();
        if frame.len() > FRAME_BYTES_PER_READ_AHEAD_BYTE * read_ahead_bytes {
            context.room_for(frame.len()).ok()?;
        }
        // Only the length is charged to the client, so the buffer must have no spare capacity.
        frame.shrink_to_fit();
        Some((frame.into(), self))
    }

    /// The streams whose lines may be sent now.
    fn due(&mut self) -> &mut FuturesUnordered<BoxFuture<'static, TailerResult>> {
        if self.starts.is_empty() { &mut self.tailers } else { &mut self.starts }
    }

    /// Encodes a tailer's chunk into the frame, and starts its next read unless its stream has
    /// ended. Returns the size of the memory that the chunk had held.
    fn add(&mut self, (mut tailer, mut chunk): TailerResult, frame: &mut Vec<u8>) -> usize {
        if let Ok(chunk) = &mut chunk {
            let end = chunk.end();
            frame.reserve(self.encoding.fit(chunk));
            if chunk.end() < end {
                tailer.resume_after(chunk);
            }
        }
        if chunk == Err(Refusal::Unavailable) {
            let TailGroup { node, context, .. } = &*self.group;
            context.keep_until_read(node.stand_in_for_reader(&tailer.follow.name));
        }
        let goes_on = chunk.as_ref().is_ok_and(|chunk| !chunk.is_final());
        self.encoding.frame(&tailer.follow, &Delivery { index: tailer.index, chunk }, frame);
        let released_bytes = tailer.release_room();
        if goes_on {
            self.tailers.push(tailer.next().boxed());
        }
        released_bytes
    }
}
