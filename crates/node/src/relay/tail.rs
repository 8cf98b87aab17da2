//! One reader's tail of one stream.
//!
//! It reads until it is up to date, and from then on takes the owner's updates. Whenever those
//! might have a gap, because the owner changed or the reader fell behind, it goes back to reading.

use std::future::poll_fn;
use std::sync::Arc;
use std::time::Duration;

use freshet_admission::Tenant;
use freshet_core::stream::{Answer, Chunk, Expiry, Info, Read, Refusal, Start};
use freshet_core::{NameHash, Seq, StreamName};

use super::Relay;
use super::calls::Answering;
use super::feeds::{Inbox, Letters};
use crate::peer::wire::{CallKind, Update};

const RETRY_AFTER: Duration = Duration::from_millis(200);

pub struct Tail {
    relay: Arc<Relay>,
    tenant: Tenant,
    name: StreamName,
    hash: NameHash,
    inbox: Arc<Inbox>,
    place: usize,
    from: Start,
    /// The stream as of the last chunk, and where that ended.
    reached: Option<(Info, Seq)>,
    /// The inbox continues from where the last chunk ended.
    live: bool,
    reading: Option<Answering>,
}

impl Tail {
    pub(crate) fn new(relay: Arc<Relay>, tenant: Tenant, name: StreamName, from: Start) -> Self {
        let (hash, inbox) = (relay.context.hash(&name), Arc::<Inbox>::default());
        let place = relay.join_feed(&name, hash, inbox.clone());
        let (reached, live, reading) = (None, false, None);
        Self { relay, tenant, name, hash, inbox, place, from, reached, live, reading }
    }

    /// The first call answers at once, like a read. Later ones wait for more records or for the
    /// closing, and outlast any handoff, but not this node's being cut off. Nothing is lost if the future is dropped.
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

    /// The same, for as long as that takes no read.
    pub async fn next_pushed(&mut self) -> Option<Chunk> {
        while self.live {
            let letters = poll_fn(|context| self.inbox.poll(context)).await;
            if let Some(chunk) = self.continue_with(letters).and_then(|chunk| self.advance(chunk)) {
                return Some(chunk);
            }
        }
        None
    }

    /// Undoes the `next` that gave this chunk, whose records will be read again.
    pub fn take_back(&mut self, chunk: Chunk) {
        (self.reached, self.live) = (Some((chunk.info, chunk.start)), false);
    }

    /// Moves past the chunk, and returns it if it is news.
    fn advance(&mut self, chunk: Chunk) -> Option<Chunk> {
        let is_news = self.reached.is_none() || !chunk.spans.is_empty() || chunk.is_final();
        self.reached = Some((chunk.info.clone(), chunk.end()));
        self.live &= !chunk.is_final();
        is_news.then_some(chunk)
    }

    async fn read(&mut self) -> Result<Option<Chunk>, Refusal> {
        let reading = self.reading.get_or_insert_with(|| {
            self.inbox.mend();
            let read = match &self.reached {
                Some((info, end)) => Read { from: Start::At(*end), stream: Some(info.id) },
                None => Read { from: self.from, stream: None },
            };
            self.relay.submit(self.tenant, self.name.clone(), CallKind::Follow(read))
        });
        let outcome = reading.await;
        self.reading = None;
        match outcome {
            Ok(Answer::Read(chunk)) => {
                self.live = chunk.is_up_to_date();
                if matches!(chunk.info.settings.expiry, Expiry::Idle { .. }) {
                    self.inbox.note_ttl();
                }
                Ok(Some(chunk))
            }
            Ok(other) => unreachable!("a read was answered with {other:?}"),
            Err(Refusal::Unavailable | Refusal::Overloaded(_))
                if self.reached.is_some()
                    && !self.relay.is_shut(self.hash)
                    && !self.relay.cut_off.is_certain() =>
            {
                self.relay.context.host.sleep_about(RETRY_AFTER).await;
                Ok(None)
            }
            Err(refusal) => Err(refusal),
        }
    }

    /// The chunk that the letters make, as far as they follow on without a gap.
    fn continue_with(&mut self, letters: Option<Letters>) -> Option<Chunk> {
        self.live = letters.is_some();
        let (info, start) = self.reached.clone()?;
        let mut chunk = Chunk { info, start, spans: Vec::new() };
        for letter in letters? {
            match &letter.0 {
                Update::Written { stream, span, closed }
                    if *stream == chunk.info.id && span.first <= chunk.end() =>
                {
                    chunk.spans.extend(span.clone().starting_at(chunk.end()));
                    (chunk.info.next, chunk.info.closed) =
                        (chunk.end(), chunk.info.closed | closed);
                }
                Update::Written { .. } | Update::Ended => {
                    self.live = false;
                    break;
                }
            }
        }
        Some(chunk)
    }
}

impl Drop for Tail {
    fn drop(&mut self) {
        // First, so that a call that is still held is never sent.
        self.reading = None;
        self.relay.leave_feed(&self.name, self.hash, self.place);
    }
}
