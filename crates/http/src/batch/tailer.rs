//! Reads one of the streams of a batch tail.
//!
//! hyper stops polling a response whose client has stalled, so a chunk that arrived for it would
//! sit in memory uncounted. Each read therefore runs in a task of its own, which either charges the
//! chunk to the tenant, or drops it and reads it again when there is memory.

use std::sync::Arc;

use freshet_core::batch::Follow;
use freshet_core::stream::{Chunk, Refusal};
use freshet_host::ThreadPool;
use freshet_node::{Node, Tail};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::records;
use crate::transport::{EvictableMemory, RequestContext, SMALL_BODY_BYTES};

/// The permits that the streams of one response share. A stream that is catching up holds at least
/// one until its chunk is in a frame. That bounds both the response's reads and the memory of their
/// chunks.
const READ_PERMITS: usize = 64;
/// The bytes of a chunk that one permit covers.
const BYTES_PER_PERMIT: usize = 128 << 10;

/// A tailer, returned with its stream's next chunk.
pub type TailerResult = (StreamTailer, Result<Chunk, Refusal>);

/// The state that the tailers of one response share.
pub struct TailGroup {
    pub node: Node,
    pub context: Arc<RequestContext>,
    permits: Arc<Semaphore>,
}

impl TailGroup {
    pub fn new(node: Node, context: Arc<RequestContext>) -> Arc<Self> {
        Arc::new(Self { node, context, permits: Semaphore::new(READ_PERMITS).into() })
    }
}

pub struct StreamTailer {
    /// The stream's position in the request.
    pub index: usize,
    pub follow: Follow,
    /// `None` until the first read.
    tail: Option<Tail>,
    /// The permits that the next read waits for. It is 0 if the stream was up to date, as it is
    /// when it must be read again after a handoff.
    permits: usize,
    /// The permits and memory for the last chunk, which are held until that chunk is in a frame.
    room: Option<Box<(OwnedSemaphorePermit, Arc<EvictableMemory>)>>,
    group: Arc<TailGroup>,
}

impl StreamTailer {
    pub fn new(index: usize, follow: Follow, group: Arc<TailGroup>) -> Self {
        Self { index, follow, tail: None, permits: 1, room: None, group }
    }

    /// Waits for the stream's next chunk.
    pub async fn next(mut self) -> TailerResult {
        self.room = None;
        if let Some(tail) = &mut self.tail
            && let Some(chunk) = tail.next_pushed().await
        {
            return (self, Ok(chunk));
        }
        let reading = self.group.node.host().clone().spawn(ThreadPool::Requests, self.read());
        reading.await
    }

    /// Makes the next read begin where `chunk` ends, after the chunk has been truncated.
    pub fn resume_after(&mut self, chunk: &Chunk) {
        let rest = Chunk { info: chunk.info.clone(), start: chunk.end(), spans: Vec::new() };
        self.tail.as_mut().expect("the chunk came from it").rewind(rest);
    }

    /// Reads a chunk, and takes permits and memory for it. It retries under overload, because
    /// failing would make the client reconnect with all of its streams.
    async fn read(mut self) -> TailerResult {
        let TailGroup { node, context, permits } = &*self.group;
        let mut awaited_room = None;
        loop {
            let mut taken = permits
                .clone()
                .acquire_many_owned(self.permits as u32)
                .await
                .expect("never closed");
            // A stream's turn can come long after the request's arrival, so that sets no deadline.
            let streams = node.streams(context.requester().tenant);
            let open = || streams.tail(self.follow.name.clone(), self.follow.from);
            let tail = self.tail.get_or_insert_with(open);
            let chunk = match tail.next().await {
                Ok(chunk) => chunk,
                Err(Refusal::Overloaded(_)) => continue,
                Err(refusal) => return (self, Err(refusal)),
            };
            let bytes = records::size(&chunk);
            let needed =
                bytes.saturating_sub(SMALL_BODY_BYTES).div_ceil(BYTES_PER_PERMIT).min(READ_PERMITS);
            let lacking = needed.saturating_sub(self.permits);
            self.permits += lacking;
            if let Ok(more) = permits.clone().try_acquire_many_owned(lacking as u32)
                && let Some(room) = awaited_room
                    .take()
                    .filter(|it: &Arc<EvictableMemory>| it.bytes() >= bytes)
                    .or_else(|| context.try_read_ahead(bytes))
            {
                taken.merge(more);
                self.room = Some(Box::new((taken, room)));
                self.permits = if chunk.is_up_to_date() { 0 } else { self.permits.max(1) };
                return (self, Ok(chunk));
            }
            tail.rewind(chunk);
            drop(taken);
            awaited_room = Some(context.read_ahead(bytes).await);
        }
    }
}
