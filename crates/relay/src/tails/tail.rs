//! One reader's tail of one stream.
//!
//! A tail reads until it has caught up, and from then on takes the updates that the owner pushes.
//! Whenever those may have a gap, because the owner changed or the reader fell behind, it goes back
//! to reading.

use std::future::poll_fn;
use std::num::NonZeroU64;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use freshet_admission::{Patience, Tenant};
use freshet_core::cluster::Moment;
use freshet_core::stream::{
    Answer, Chunk, Expiry, Info, Op, Outcome, Paging, Read, Refusal, Start, Terms, skips,
};
use freshet_core::{NameHash, Offset, Salts, Seq, StreamName, StreamTag, Timestamp};
use freshet_membership::timing::relay::{
    LONGEST_EXPIRY_WAIT, SHORTEST_EXPIRY_WAIT, TAIL_RETRY_PAUSE, TAIL_ROUTE_POLL_INTERVAL,
};
use freshet_peer::admission::Requester;
use freshet_peer::wire::{CallKind, Update};
use futures::FutureExt;

use super::buffer::UpdateBuffer;
use super::memory::Refund;
use super::subscriptions::Subscriptions;
use super::wakeups::Wakeups;
use crate::calls::{CallFuture, UnsentCall};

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
    /// Where the next chunk begins.
    from: Start,
    /// The offset at which the reader asked to begin, until a stream has accepted it.
    offset: Option<Box<Offset>>,
    /// The tag that came with the answer to the last read.
    tag: StreamTag,
    /// The time before which records are skipped, or 0.
    since: Timestamp,
    /// While `from` is the time of this moment: how many records before it the tail begins.
    records_before: Option<Box<(u64, Moment)>>,
    /// The records from the start that were there when the tail began, unless the reader gave its start
    /// as a number. Until it has had one of them, a trim among them only moves the start.
    backlog: Range<Seq>,
    /// The stream as its owner last described it. `None` before the first answer.
    info: Option<Info>,
    /// Whether the buffer continues at `from`, so that no read is needed.
    is_caught_up: bool,
    is_expected_back: bool,
    /// Kept here, so that the read goes on if the future of [`Self::next`] is dropped.
    pending_read: Option<CallFuture>,
}

impl Tail {
    pub fn new(
        subscriptions: Arc<Subscriptions>,
        requester: Requester,
        name: StreamName,
        from: Start,
    ) -> Self {
        let hash = subscriptions.context.hash(&name);
        let buffer = Arc::<UpdateBuffer>::default();
        let (from, offset) = match from {
            Start::PeekAt(seq) => (Start::At(seq), None),
            Start::Offset(offset) => (Start::At(offset.seq), Some(Box::new(offset))),
            from => (from, None),
        };
        Self {
            index: subscriptions.add_reader(&name, hash, buffer.clone()),
            subscriptions,
            // A client that tails expects to wait, and an `EventSource` never retries a refusal.
            requester: Requester { patience: Patience::Waits, ..requester },
            name,
            hash,
            buffer,
            from,
            offset,
            tag: StreamTag::unknown(),
            since: Timestamp(0),
            records_before: None,
            backlog: Seq(0)..Seq(0),
            info: None,
            is_caught_up: false,
            is_expected_back: false,
            pending_read: None,
        }
    }

    pub fn standing_in(subscriptions: &Arc<Subscriptions>, name: &StreamName) -> Option<Self> {
        if !subscriptions.has_reader_with_ttl(name) {
            return None;
        }
        let tail =
            Self::new(subscriptions.clone(), Tenant::DEFAULT.into(), name.clone(), Start::Last(0));
        tail.buffer.set_has_ttl();
        tail.buffer.mark_gap(&mut subscriptions.memory.refund(), &mut Wakeups::default());
        subscriptions.queue_resubscription(name, &tail.buffer);
        Some(tail)
    }

    pub fn name(&self) -> &StreamName {
        &self.name
    }

    /// The tag that makes offsets of the numbers in a refusal from [`Self::next`].
    pub fn tag(&self) -> StreamTag {
        self.tag
    }

    /// Has the stream's subscription outlast this tail for a moment, since its reader is about to ask for more.
    pub fn expect_reader_back(&mut self) {
        self.is_expected_back = true;
    }

    /// Makes a tail that begins at a time also skip the records that are yet to be stored before that time.
    /// Empty chunks tell how far it has got, so its chunks need not follow on from each other.
    pub fn skipping_early_records(mut self) -> Self {
        if let Start::Time(since) = self.from {
            self.since = since;
        }
        self
    }

    /// The next chunk. The first call answers at once, like a read. Later calls wait for more records
    /// or for the stream to close. They wait through any handoff, but fail if this node is isolated,
    /// or is sealed and cannot keep the stream from expiring.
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

    /// The read with which a new tail begins, for a caller that submits many calls together. Its outcome must go to
    /// [`Self::take_first_read`]. If the tail is dropped before that, the call must be cancelled first.
    pub fn first_read(&mut self) -> UnsentCall {
        self.requester.arrived = None;
        self.subscription(self.from)
    }

    /// What the first call of [`Self::next`] would give. `None` means that the caller must make that call after all.
    pub fn take_first_read(
        &mut self,
        outcome: Outcome,
        tag: StreamTag,
    ) -> Option<Result<Chunk, Refusal>> {
        let chunk = self.take_read(outcome, tag).now_or_never()?;
        chunk.map(|chunk| chunk.and_then(|chunk| self.advance(chunk))).transpose()
    }

    /// Like [`Self::next`], but takes only pushed updates. Gives `None` as soon as a read is needed.
    pub async fn next_pushed(&mut self) -> Option<Chunk> {
        while self.is_caught_up {
            self.is_caught_up = self.until_updated().await;
            let subscriptions = self.subscriptions.clone();
            if let Some(chunk) = self.take_pushed(&mut subscriptions.memory.refund()) {
                return Some(chunk);
            }
        }
        None
    }

    /// Whether the next chunk will come from the buffer, and the tail needs no timer meanwhile.
    pub(super) fn awaits_only_updates(&self) -> bool {
        self.is_caught_up && self.expires_at().is_none()
    }

    pub(super) fn buffer(&self) -> &UpdateBuffer {
        &self.buffer
    }

    fn expires_at(&self) -> Option<Timestamp> {
        if let Expiry::At(time) = self.info.as_ref()?.settings.expiry { Some(time) } else { None }
    }

    /// Whether the tail has fallen behind the pushed updates, so that its next read may be large.
    pub fn has_lagged(&self) -> bool {
        self.buffer.has_lagged()
    }

    /// Waits for updates or a gap. Returns false if the stream's fixed time of expiry has come instead:
    /// an owner applies that only when a call arrives.
    async fn until_updated(&self) -> bool {
        let updated = poll_fn(|context| self.buffer.poll(context));
        let Some(deadline) = self.expires_at() else {
            updated.await;
            return true;
        };
        let host = &self.subscriptions.context.host;
        let left = Duration::from_millis(deadline.0.saturating_sub(host.wall().0));
        let wait = left.clamp(SHORTEST_EXPIRY_WAIT, LONGEST_EXPIRY_WAIT);
        // Boxed, so that the readers of other streams carry no room for a timer.
        Box::pin(host.timeout(wait, updated)).await.is_some()
    }

    /// Subscribes, and pins the stream and the start, without reading any record. From then on the
    /// stream counts as tailed. If there is nothing to read, or the start was counted from the end,
    /// returns an empty chunk at the start.
    ///
    /// It waits for an owner as [`Self::next`] does, and may be called again for that alone.
    pub async fn locate(&mut self) -> Result<Option<Chunk>, Refusal> {
        self.pending_read = None;
        let end = loop {
            let outcome = self.subscribe(Start::Last(0)).await;
            if let Some(end) = self.chunk_or_pause(outcome).await? {
                break end;
            }
        };
        let Info { first, next, .. } = end.info;
        self.info = Some(end.info.clone());
        let start = match self.from {
            Start::Last(count) => self.start_of_last(&end.info, next, count).await?,
            Start::Oldest | Start::Time(_) if first == next => next,
            from if from == Start::At(next) => next,
            _ => return Ok(None),
        };
        let empty = Chunk { start, ..end };
        self.is_caught_up = empty.is_up_to_date();
        self.move_past(&empty);
        Ok(Some(empty))
    }

    /// Reads the next chunk, and waits neither for records nor for an owner. Gives `None` if the
    /// owner refuses the read, or is out of reach.
    pub async fn try_read(&mut self) -> Result<Option<Chunk>, Refusal> {
        let subscriptions = self.subscriptions.clone();
        let hash = self.hash;
        let owner_lost = async {
            while subscriptions.calls.has_route_for_tails(hash) {
                subscriptions.context.host.sleep(TAIL_ROUTE_POLL_INTERVAL).await;
            }
        };
        let chunk = tokio::select! {
            biased;
            () = owner_lost => None,
            chunk = self.read() => chunk?,
        };
        Ok(chunk.inspect(|chunk| self.move_past(chunk)))
    }

    /// How many records before the end the tail is to begin, until that start has been fixed.
    pub fn open_start(&self) -> Option<u64> {
        if let Start::Last(count) = self.from { Some(count) } else { None }
    }

    /// Begins again, with the last `count` records that the stream had at that moment.
    pub fn restart_as_of(&mut self, count: u64, moment: Moment) {
        self.from = Start::Time(moment.time);
        self.records_before = Some(Box::new((count, moment)));
        self.is_caught_up = false;
    }

    /// Makes the next chunk begin at `to`: a record of the last chunk.
    pub fn continue_at(&mut self, to: Seq) {
        self.from = Start::At(to);
        self.is_caught_up = false;
    }

    /// Makes the first chunk begin at the offset that the reader had got to before it reconnected.
    pub fn resume_at(&mut self, offset: Offset) {
        self.from = Start::At(offset.seq);
        self.offset = Some(Box::new(offset));
    }

    /// Moves past the chunk, and returns it unless it would tell the reader nothing new.
    fn advance(&mut self, chunk: Chunk) -> Option<Chunk> {
        // A reader that resumed from before the early records would be refused once those are trimmed.
        let passes_early_records = self.since > Timestamp(0) && self.from != Start::At(chunk.end());
        let is_new = self.info.is_none()
            || !chunk.spans.is_empty()
            || chunk.is_final()
            || passes_early_records;
        if !chunk.spans.is_empty() {
            // No later record is early, and a reader that goes back wants those that it asks for.
            self.since = Timestamp(0);
        }
        self.move_past(&chunk);
        is_new.then_some(chunk)
    }

    fn move_past(&mut self, chunk: &Chunk) {
        if !matches!(self.from, Start::At(_)) {
            self.backlog = chunk.start..chunk.info.next;
        }
        self.from = Start::At(chunk.end());
        self.info = Some(chunk.info.clone());
        self.is_caught_up &= !chunk.is_final();
    }

    /// Reads from the owner, and subscribes to its updates. Gives `None` if the read has failed and
    /// should be repeated.
    async fn read(&mut self) -> Result<Option<Chunk>, Refusal> {
        if self.pending_read.is_none() {
            self.pending_read = Some(self.subscribe(self.from));
        }
        let (outcome, tag) = self.pending_read.as_mut().expect("it was just set").tagged().await;
        self.pending_read = None;
        self.take_read(outcome, tag).await
    }

    async fn take_read(
        &mut self,
        outcome: Outcome,
        tag: StreamTag,
    ) -> Result<Option<Chunk>, Refusal> {
        self.tag = tag;
        if let Err(Refusal::Trimmed { first }) = outcome
            && self.from == Start::At(self.backlog.start)
            && first <= self.backlog.end
        {
            self.backlog.start = first;
            self.from = Start::At(first);
            return Ok(None);
        }
        let mut chunk = self.chunk_or_pause(outcome).await?;
        if let (Some(chunk), Start::Time(_), Some(&(count @ 1.., _))) =
            (&mut chunk, self.from, self.records_before.as_deref())
        {
            // Boxed, so that the other reads carry no room for it.
            Box::pin(self.count_back(chunk, count)).await?;
        }
        self.is_caught_up = chunk.as_ref().is_some_and(Chunk::is_up_to_date);
        Ok(chunk)
    }

    /// Turns the chunk that was read from a time into an empty one, `count` records earlier.
    async fn count_back(&mut self, chunk: &mut Chunk, count: u64) -> Result<(), Refusal> {
        let start = self.start_of_last(&chunk.info, chunk.start, count).await?;
        self.backlog = start..chunk.start;
        self.from = Start::At(start);
        (chunk.start, chunk.spans) = (start, Vec::new());
        Ok(())
    }

    /// Where the last `count` records before `end` begin. If skipped numbers may lie among them, only a read can tell.
    async fn start_of_last(&self, info: &Info, end: Seq, count: u64) -> Result<Seq, Refusal> {
        let start = Seq(end.0.saturating_sub(count)).max(info.first);
        if count == 0 || skips::start_before_skip(start, info.first..end, count).is_none() {
            return Ok(start);
        }
        let paging =
            Paging { before: Some(end.into()), limit: Some(NonZeroU64::MIN), ..Paging::default() };
        let read = Read { from: Start::Last(count), stream: Some(info.id), paging: Some(paging) };
        let call = CallKind::Do(Op::Read(read));
        match self.subscriptions.calls.submit(self.requester, self.name.clone(), call).await {
            Ok(Answer::Page(page)) => Ok(page.chunk.start),
            Ok(other) => unreachable!("a read of a page was answered with {other:?}"),
            Err(Refusal::Lost { first, .. }) => Ok(first.max(info.first)),
            Err(refusal) => Err(refusal),
        }
    }

    fn subscribe(&mut self, from: Start) -> CallFuture {
        let requester = Requester { arrived: self.requester.arrived.take(), ..self.requester };
        let call = self.subscription(from);
        self.subscriptions.calls.submit_unsent(requester, call)
    }

    /// A read that also subscribes. Once the tail has met a stream, it reads no other.
    fn subscription(&mut self, from: Start) -> UnsentCall {
        self.subscriptions.listen(&self.name, self.hash, self.index);
        self.is_caught_up = false;
        let read = Read { from, stream: self.info.as_ref().map(|info| info.id), paging: None };
        let as_of = self.records_before.as_deref().filter(|_| matches!(from, Start::Time(_)));
        let kind = CallKind::Subscribe(read, as_of.map(|&(_, moment)| moment));
        self.offset.take_if(|_| read.stream.is_some());
        let terms = Terms::requiring(self.offset.as_deref().copied());
        UnsentCall::of_kind(self.name.clone(), kind, terms)
    }

    /// The chunk in a read's outcome. Gives `None`, after a pause, if the read should be repeated.
    async fn chunk_or_pause(&self, outcome: Outcome) -> Result<Option<Chunk>, Refusal> {
        let Subscriptions { context, calls, isolation, .. } = &*self.subscriptions;
        match outcome {
            Ok(Answer::Read(mut chunk)) => {
                if !calls.has_tail_link(self.hash) {
                    self.buffer.set_on_main_link();
                }
                chunk.skip_before(self.since);
                if matches!(chunk.info.settings.expiry, Expiry::Idle { .. }) {
                    self.buffer.set_has_ttl();
                }
                Ok(Some(chunk))
            }
            Ok(other) => unreachable!("a read was answered with {other:?}"),
            Err(Refusal::Unavailable | Refusal::Overloaded(_))
                if self.info.is_some()
                    && !calls.is_shut_down()
                    && !isolation.is_isolated()
                    && !self.may_expire_unheard() =>
            {
                context.host.sleep_about(TAIL_RETRY_PAUSE).await;
                Ok(None)
            }
            Err(refusal) => Err(refusal),
        }
    }

    /// Whether the stream could expire while this reader waits for its owner. An owner hears of a
    /// sealed node's readers only through a peer that reaches both, so they had better go to another node.
    fn may_expire_unheard(&self) -> bool {
        let Subscriptions { context, calls, .. } = &*self.subscriptions;
        let own_epoch = calls.pool.table.own_epoch();
        self.buffer.has_ttl() && !context.map_watcher.peek(|map| map.is_live(own_epoch))
    }

    /// Joins the buffered updates into a chunk, as far as they continue from the tail's position without a
    /// gap. Gives `None` if they tell the reader nothing new.
    pub(super) fn take_pushed(&mut self, refund: &mut Refund) -> Option<Chunk> {
        let updates = if self.is_caught_up { self.buffer.take() } else { None };
        self.is_caught_up = updates.is_some();
        let (Some(info), Start::At(start)) = (self.info.clone(), self.from) else {
            unreachable!("a tail that has caught up has had a chunk");
        };
        let updates = updates?;
        let mut chunk = Chunk { info, start, spans: Vec::with_capacity(updates.len()) };
        for update in updates {
            let (stream, span, closed, salts) = match refund.unwrap(update) {
                Update::Written { stream, span, closed } => {
                    (stream, span, closed, Salts::default())
                }
                Update::WrittenWithSalts { stream, span, closed, salts } => {
                    (stream, span, closed, salts)
                }
                Update::Ended => {
                    self.is_caught_up = false;
                    continue;
                }
            };
            self.is_caught_up &= stream == chunk.info.id && span.first <= chunk.end();
            if self.is_caught_up {
                // An update that the last read has overtaken must not undo that read's later salts.
                if span.end() > chunk.end() {
                    chunk.info.salts.absorb(&salts);
                }
                chunk.spans.extend(span.starting_at(chunk.end()));
                chunk.info.next = chunk.end();
                chunk.info.closed |= closed;
            }
        }
        chunk.skip_before(self.since);
        self.advance(chunk)
    }
}

impl Drop for Tail {
    fn drop(&mut self) {
        // Cancel the read first. If it is still held, it must not subscribe after the reader has left.
        self.pending_read = None;
        self.subscriptions.remove_reader(&self.name, self.hash, self.index, self.is_expected_back);
    }
}
