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
use freshet_core::stream::{Chunk, Refusal, Start};
use freshet_node::{Node, TailSet};
use futures::future::BoxFuture;
use futures::stream::{self, BoxStream, FuturesUnordered};
use futures::{FutureExt, StreamExt};
use tokio::time::{Instant, sleep, sleep_until};

use super::encoding::BatchEncoding;
use super::tailer::{StreamTailer, TailGroup, TailerResult};
use crate::handler::RequestContext;
use crate::timing::{TAIL_FRAME_PAUSE, TAIL_KEEP_ALIVE_INTERVAL, TAIL_START_PATIENCE};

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

/// The response's body. If it `shares_response` with live views, it goes on when every stream has ended.
pub fn frames(
    follows: Vec<Follow>,
    shares_response: bool,
    beginning: TailBeginning,
    encoding: BatchEncoding,
    node: &Node,
    context: &Arc<RequestContext>,
) -> BoxStream<'static, Bytes> {
    let group = TailGroup::new(node.clone(), context.clone());
    if let TailBeginning::Earlier(moment) = beginning {
        group.as_of.get_or_init(|| moment);
    }
    let names = Vec::from_iter(follows.iter().map(|follow| follow.name.clone()));
    let is_awaited = |follow: &Follow| {
        matches!((follow.from, beginning), (Start::Last(_), TailBeginning::Now(_)))
    };
    let tailer = |(index, follow)| StreamTailer::start(index, follow, group.clone()).boxed();
    let (from_the_end, others): (Vec<_>, Vec<_>) =
        follows.into_iter().enumerate().partition(|(_, it)| is_awaited(it));
    let starts = from_the_end.into_iter().map(tailer).collect();
    let tailers = others.into_iter().map(tailer).collect();
    let (caught_up, began) = (node.tail_set(names.len()), beginning.moment());
    let gathers_until = Instant::now();
    let response = TailResponse {
        names,
        starts,
        tailers,
        caught_up,
        gathers_until,
        began,
        shares_response,
        encoding,
        group,
    };
    stream::unfold(response, TailResponse::next_frame).boxed()
}

struct TailResponse {
    names: Vec<StreamName>,
    /// The streams that begin with their last records, until each has had its first line.
    starts: FuturesUnordered<BoxFuture<'static, TailerResult>>,
    /// The other streams that have more to do than wait for their owners' updates.
    tailers: FuturesUnordered<BoxFuture<'static, TailerResult>>,
    caught_up: TailSet<StreamTailer>,
    /// No frame is begun before this time.
    gathers_until: Instant,
    began: Moment,
    shares_response: bool,
    encoding: BatchEncoding,
    group: Arc<TailGroup>,
}

/// A frame that is being filled.
struct Frame {
    bytes: Vec<u8>,
    /// The size of the memory that its chunks had held.
    released_bytes: usize,
    encoding: BatchEncoding,
}

impl Frame {
    /// Encodes a tailer's chunk.
    fn add(&mut self, tailer: &mut StreamTailer, mut chunk: Result<Chunk, Refusal>) {
        if let Ok(chunk) = &mut chunk {
            let end = chunk.end();
            self.bytes.reserve(self.encoding.fit(chunk));
            if chunk.end() < end {
                tailer.resume_after(chunk);
            }
        }
        tailer.has_ended = !chunk.as_ref().is_ok_and(|chunk| !chunk.is_final());
        let delivery = Delivery { index: tailer.index, chunk };
        self.encoding.frame(tailer.as_ref().name(), &delivery, &mut self.bytes);
        self.released_bytes += tailer.release_room();
    }
}

impl TailResponse {
    /// Ends the response, and keeps its streams from expiring until the client has read that end.
    fn end(self) -> Option<(Bytes, Self)> {
        let stand_ins = self.names.iter().filter_map(|it| self.group.node.stand_in_for_reader(it));
        self.group.context.keep_until_read(stand_ins);
        None
    }

    /// The next frame, or `None` to end the response. Ending early is safe, since the client
    /// reconnects with its positions.
    async fn next_frame(mut self) -> Option<(Bytes, Self)> {
        let context = self.group.context.clone();
        let awaits_starts = !self.starts.is_empty();
        let patience = if awaits_starts { TAIL_START_PATIENCE } else { TAIL_KEEP_ALIVE_INTERVAL };
        let mut frame = Frame { bytes: Vec::new(), released_bytes: 0, encoding: self.encoding };
        let is_filled = tokio::select! {
            biased;
            () = context.shutdown() => return self.end(),
            filled = self.fill(&mut frame) => filled.map(|()| true)?,
            () = sleep(patience) => false,
        };
        if !is_filled {
            // Healthy owners' records are due within 2 s, so the starts that are left wait for their turn.
            self.group.as_of.get_or_init(|| self.began);
            self.tailers.extend(std::mem::take(&mut self.starts));
            let keep_alive = Bytes::from_static(self.encoding.keep_alive());
            return if self.group.node.is_ready() { Some((keep_alive, self)) } else { self.end() };
        }
        // A chunk that was read has freed permits, for which the next reads wait.
        if frame.bytes.len() < FRAME_BYTES && frame.released_bytes == 0 {
            self.gathers_until = Instant::now() + TAIL_FRAME_PAUSE;
        }
        // Only frames free what has been read ahead, so that memory must not stand in their way.
        let read_ahead_bytes = frame.released_bytes + self.group.read_ahead_bytes();
        if frame.bytes.len() > FRAME_BYTES_PER_READ_AHEAD_BYTE * read_ahead_bytes {
            context.room_for(frame.bytes.len()).ok()?;
        }
        // Only the length is charged to the client, so the buffer must have no spare capacity.
        frame.bytes.shrink_to_fit();
        Some((frame.bytes.into(), self))
    }

    /// Waits for a line, and adds all that are ready with it. Gives `None` if every stream has ended.
    /// Cancel safe, since it waits only while the frame is empty.
    async fn fill(&mut self, frame: &mut Frame) -> Option<()> {
        if Instant::now() < self.gathers_until {
            sleep_until(self.gathers_until).await;
        }
        while frame.bytes.is_empty() {
            let awaits_starts = !self.starts.is_empty();
            let due = if awaits_starts { &mut self.starts } else { &mut self.tailers };
            let takes_updates = !awaits_starts && !self.caught_up.is_empty();
            let first_read = tokio::select! {
                biased;
                Some(result) = due.next() => Some(result),
                () = self.caught_up.until_ready(), if takes_updates => None,
                else => match self.shares_response {
                    true => std::future::pending().await,
                    false => return None,
                },
            };
            self.add_reads(first_read, frame);
            // Even to a full frame, or streams that are catching up could starve those that have.
            if self.starts.is_empty() && self.caught_up.until_ready().now_or_never().is_some() {
                let limit = frame.bytes.len() + FRAME_BYTES;
                let left = self.caught_up.take_chunks(|tailer, chunk| {
                    frame.add(tailer, Ok(chunk));
                    frame.bytes.len() < limit
                });
                left.into_iter().for_each(|tailer| self.go_on(tailer));
            }
        }
        Some(())
    }

    /// Adds `first`, and then the further chunks that have been read, until the frame is full.
    fn add_reads(&mut self, first: Option<TailerResult>, frame: &mut Frame) {
        let mut next = first;
        while let Some((mut tailer, chunk)) = next {
            if chunk == Err(Refusal::Unavailable) {
                let TailGroup { node, context, .. } = &*self.group;
                context.keep_until_read(node.stand_in_for_reader(tailer.as_ref().name()));
            }
            frame.add(&mut tailer, chunk);
            self.go_on(tailer);
            if frame.bytes.len() >= FRAME_BYTES {
                return;
            }
            let due = if self.starts.is_empty() { &mut self.tailers } else { &mut self.starts };
            next = due.next().now_or_never().flatten();
        }
    }

    /// Has a tailer wait for its next chunk, unless its stream has ended.
    fn go_on(&mut self, tailer: StreamTailer) {
        if !tailer.has_ended
            && let Some(tailer) = self.caught_up.insert(tailer.index, tailer)
        {
            self.tailers.push(tailer.next().boxed());
        }
    }
}
