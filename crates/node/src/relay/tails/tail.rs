//! One reader's tail of one stream.
//!
//! A tail reads until it has caught up, and from then on takes the updates that the owner pushes.
//! Whenever those may have a gap, because the owner changed or the reader fell behind, it goes back
//! to reading.

use std::future::poll_fn;
use std::sync::Arc;

use freshet_admission::Patience;
use freshet_core::stream::{Answer, Chunk, Expiry, Info, Read, Refusal, Start};
use freshet_core::{NameHash, Seq, StreamName};

use super::buffer::{BufferedUpdates, UpdateBuffer};
use super::subscriptions::Subscriptions;
use crate::admission::Requester;
use crate::peer::wire::{CallKind, Update};
use crate::relay::calls::CallFuture;
use crate::timing::relay::TAIL_RETRY_PAUSE;

/// Gives a stream's records in order, as they become durable.
pub struct Tail {
    subscriptions: Arc<Subscriptions>,
    /// Its time of arrival is cleared by the first read, since each later one has a full deadline.
    requester: Requester,
    name: StreamName,
    hash: NameHash,
    buffer: Arc<UpdateBuffer>,
    /// This reader's index in its subscription.
    index: usize,
    from: Start,
    /// The stream as of the last chunk, and where that chunk ended. `None` before the first.
    position: Option<(Info, Seq)>,
    /// Whether the buffer continues from `position`, so that no read is needed.
    is_caught_up: bool,
    /// Kept here, so that the read goes on if the future of [`Self::next`] is dropped.
    pending_read: Option<CallFuture>,
}

impl Tail {
    pub(crate) fn new(
        subscriptions: Arc<Subscriptions>,
        requester: Requester,
        name: StreamName,
        from: Start,
    ) -> Self {
        let hash = subscriptions.context.hash(&name);
        let buffer = Arc::<UpdateBuffer>::default();
        Self {
            index: subscriptions.add_reader(&name, hash, buffer.clone()),
            subscriptions,
            // A client that tails expects to wait, and an `EventSource` never retries a refusal.
            requester: Requester { patience: Patience::Waits, ..requester },
            name,
            hash,
            buffer,
            from,
            position: None,
            is_caught_up: false,
            pending_read: None,
        }
    }

    /// The next chunk. The first call answers at once, like a read. Later calls wait for more records
    /// or for the stream to close. They wait through any handoff, but fail if this node is isolated.
    ///
    /// Cancel safe: no record is lost if the future is dropped.
    pub async fn next(&mut self) -> Result<Chunk, Refusal> {
        loop {
            if let Some(chunk) = self.next_pushed().await {
                return Ok(chunk);
            }
            if let Some(chunk) = self.read().await?.and_then(|chunk| self.advance(chunk)) {
                return Ok(chunk);
            }
        }
    }

    /// Like [`Self::next`], but takes only pushed updates. Gives `None` as soon as a read is needed.
    pub async fn next_pushed(&mut self) -> Option<Chunk> {
        while self.is_caught_up {
            let updates = poll_fn(|context| self.buffer.poll(context)).await;
            if let Some(chunk) = self.chunk_from(updates).and_then(|chunk| self.advance(chunk)) {
                return Some(chunk);
            }
        }
        None
    }

    /// Moves back to the start of a chunk that this tail gave, so that its records are read again.
    pub fn rewind(&mut self, chunk: Chunk) {
        self.position = Some((chunk.info, chunk.start));
        self.is_caught_up = false;
    }

    /// Moves past the chunk, and returns it unless it would tell the reader nothing new.
    fn advance(&mut self, chunk: Chunk) -> Option<Chunk> {
        let is_new = self.position.is_none() || !chunk.spans.is_empty() || chunk.is_final();
        self.position = Some((chunk.info.clone(), chunk.end()));
        self.is_caught_up &= !chunk.is_final();
        is_new.then_some(chunk)
    }

    /// Reads from the owner, and subscribes to its updates. Gives `None`, after a pause, if the read
    /// has failed and should be repeated.
    async fn read(&mut self) -> Result<Option<Chunk>, Refusal> {
        let Subscriptions { context, calls, isolation, .. } = &*self.subscriptions;
        let pending_read = self.pending_read.get_or_insert_with(|| {
            self.buffer.reset();
            let read = match &self.position {
                Some((info, end)) => Read { from: Start::At(*end), stream: Some(info.id) },
                None => Read { from: self.from, stream: None },
            };
            let requester = Requester { arrived: self.requester.arrived.take(), ..self.requester };
            calls.submit(requester, self.name.clone(), CallKind::Subscribe(read))
        });
        let outcome = pending_read.await;
        self.pending_read = None;
        match outcome {
            Ok(Answer::Read(chunk)) => {
                self.is_caught_up = chunk.is_up_to_date();
                if matches!(chunk.info.settings.expiry, Expiry::Idle { .. }) {
                    self.buffer.set_has_ttl();
                }
                Ok(Some(chunk))
            }
            Ok(other) => unreachable!("a read was answered with {other:?}"),
            Err(Refusal::Unavailable | Refusal::Overloaded(_))
                if self.position.is_some()
                    && !calls.is_shut_down(self.hash)
                    && !isolation.is_isolated() =>
            {
                context.host.sleep_about(TAIL_RETRY_PAUSE).await;
                Ok(None)
            }
            Err(refusal) => Err(refusal),
        }
    }

    /// Joins updates into a chunk, as far as they continue from the tail's position without a gap.
    fn chunk_from(&mut self, updates: Option<BufferedUpdates>) -> Option<Chunk> {
        self.is_caught_up = updates.is_some();
        let (info, start) = self.position.clone()?;
        let mut chunk = Chunk { info, start, spans: Vec::new() };
        for shared in updates? {
            match &shared.update {
                Update::Written { stream, span, closed }
                    if *stream == chunk.info.id && span.first <= chunk.end() =>
                {
                    chunk.spans.extend(span.clone().starting_at(chunk.end()));
                    chunk.info.next = chunk.end();
                    chunk.info.closed |= closed;
                }
                Update::Written { .. } | Update::Ended => {
                    self.is_caught_up = false;
                    break;
                }
            }
        }
        Some(chunk)
    }
}

impl Drop for Tail {
    fn drop(&mut self) {
        // Cancel the read first. If it is still held, it must not subscribe after the reader has left.
        self.pending_read = None;
        self.subscriptions.remove_reader(&self.name, self.hash, self.index);
    }
}
