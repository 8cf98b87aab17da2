//! One of the streams of a batch tail.
//!
//! A response whose client has stalled is not polled, and would never see the reads that it had
//! begun. So each read has a task of its own, which finds room for its chunk or lets it go.

use std::sync::Arc;

use freshet_core::batch::Follow;
use freshet_core::stream::{Chunk, Refusal};
use freshet_host::ThreadPool;
use freshet_node::{Node, Tail};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::records;
use crate::transport::{EvictableMemory, RequestContext, SMALL_BODY_BYTES};

/// A stream that is catching up takes at least one, until its chunk is in a frame. So one response
/// has only so many reads, and only a small part of the node's room for their chunks.
const READ_PERMITS: usize = 64;
const BYTES_PER_PERMIT: usize = 128 << 10;

/// A follower, back with its stream's next chunk.
pub type TailerResult = (StreamTailer, Result<Chunk, Refusal>);

/// What the followers of one response share.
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
    pub index: usize,
    pub follow: Follow,
    /// Opened in its first turn.
    tail: Option<Tail>,
    /// How many its next read waits for. None if it was up to date, as after a handoff.
    permits: usize,
    /// For the chunk that it reports with.
    room: Option<Box<(OwnedSemaphorePermit, Arc<EvictableMemory>)>>,
    group: Arc<TailGroup>,
}

impl StreamTailer {
    pub fn new(index: usize, follow: Follow, group: Arc<TailGroup>) -> Self {
        Self { index, follow, tail: None, permits: 1, room: None, group }
    }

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

    /// Has the next read begin where the chunk ends, now that it has been cut short.
    pub fn resume_after(&mut self, chunk: &Chunk) {
        let rest = Chunk { info: chunk.info.clone(), start: chunk.end(), spans: Vec::new() };
        self.tail.as_mut().expect("the chunk came from it").take_back(rest);
    }

    /// It waits out an overload. Giving up would bring the client back with all of its streams.
    async fn read(mut self) -> TailerResult {
        let TailGroup { node, context, permits } = &*self.group;
        let mut awaited_room = None;
        loop {
            let mut taken = permits
                .clone()
                .acquire_many_owned(self.permits as u32)
                .await
                .expect("never closed");
            let open = || {
                node.streams(context.requester()).tail(self.follow.name.clone(), self.follow.from)
            };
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
            tail.take_back(chunk);
            drop(taken);
            awaited_room = Some(context.read_ahead(bytes).await);
        }
    }
}
