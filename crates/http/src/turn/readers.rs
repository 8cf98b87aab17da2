//! What long-polls and server-sent events have in common: their tails, their deadlines and the ends of their tokens.

use std::sync::Arc;
use std::task::Context;
use std::time::Duration;

use freshet_core::stream::{Chunk, Refusal};
use freshet_door::Door;
use freshet_host::{Host, Instant};
use freshet_node::{Answered, Requester, Tail, Timeline, UnsentCall};
use futures::StreamExt;
use futures::stream::{self, BoxStream};

use super::events::EventState;
use super::polls::PollState;
use super::{NewRequest, TurnWork, Wait, Work};
use crate::auth::watch_token_ends;
use crate::error::ApiError;
use crate::handler::RequestContext;
use crate::streams::LiveRead;
use crate::timing::TOKEN_SWEEP_INTERVAL;

/// The most chunks that are taken from the set of tails at once, and so lie uncounted until they are in responses.
const CHUNKS_PER_ROUND: usize = 64;
/// The most such rounds in a turn, so that a large fan-out lets the door read in between.
const ROUNDS_PER_TURN: usize = 64;

pub(super) struct Reader {
    pub read: Arc<LiveRead>,
    pub context: Arc<RequestContext>,
    /// `None` before the first read, and while the set of tails or a detour has it.
    pub tail: Option<Box<Tail>>,
    /// That of the first read.
    pub timeline: Timeline,
    /// When the response must next say something.
    pub due: Option<Instant>,
    pub state: ReaderState,
}

pub(super) enum ReaderState {
    /// It has had no chunk.
    New,
    Poll(PollState),
    Events(Box<EventState>),
}

impl Reader {
    pub fn has_responded(&self) -> bool {
        matches!(self.state, ReaderState::Events(_))
    }
}

/// A tail in the set, with the index of its request.
pub(super) struct WaitingTail {
    pub tail: Box<Tail>,
    index: usize,
}

impl AsRef<Tail> for WaitingTail {
    fn as_ref(&self) -> &Tail {
        &self.tail
    }
}

impl AsMut<Tail> for WaitingTail {
    fn as_mut(&mut self) -> &mut Tail {
        &mut self.tail
    }
}

/// Has an item when tokens may have been revoked, or their key retired. One watch serves all readers of a door.
pub(super) struct TokenEnds(BoxStream<'static, ()>);

impl TokenEnds {
    pub fn new(has_tokens: bool, host: &Host) -> Self {
        if !has_tokens {
            return Self(stream::pending().boxed());
        }
        let state = (watch_token_ends(), host.clone(), Duration::ZERO);
        let ends = stream::unfold(state, async |(mut ends, host, pause)| {
            host.sleep(pause).await;
            ends.changed().await.ok()?;
            Some(((), (ends, host, TOKEN_SWEEP_INTERVAL)))
        });
        Self(ends.chain(stream::pending()).boxed())
    }
}

impl TurnWork {
    /// Takes on a live read whose head has been parsed.
    pub fn open_reader(&mut self, door: &mut Door, request: NewRequest, read: LiveRead) {
        let (id, Requester { tenant, patience, .. }) = (request.id, request.envelope.requester);
        let Some(handle) = door.handle(id) else { return };
        let context = RequestContext::new(handle, door.arrival(id), tenant, patience);
        let admitting = {
            let (meter, access, context) =
                (request.meter.clone(), request.envelope.access.clone(), context.clone());
            let is_replay = read.is_replay();
            async move {
                // A request over HTTP/2 is charged for as long as it waits here.
                context.begin().await?;
                if let Some(meter) = meter {
                    meter.pay_for_request(true).await?;
                }
                access.check_current().await?;
                if is_replay {
                    context.admit_replay()?;
                }
                Ok(context.reserve_tails(1).await?)
            }
        };
        let (read, timeline) = (read.into(), Timeline::default());
        let reader =
            Reader { read, context, tail: None, timeline, due: None, state: ReaderState::New };
        self.insert(request, Work::Read(reader));
        self.set_deadline(door, id.index());
        self.step(door, id.index(), admitting, |this, door, index, admitted| match admitted {
            Ok(()) => this.enqueue(index),
            Err(error) => this.refuse_reader(door, index, error),
        });
    }

    pub(super) fn reader(&mut self, index: usize) -> &mut Reader {
        let Work::Read(reader) = &mut self.request(index).work else {
            unreachable!("it is a read")
        };
        reader
    }

    /// The first read of a reader whose turn has come.
    pub(super) fn begin_read(&mut self, index: usize) -> UnsentCall {
        let request = self.requests[index].as_mut().expect("only open requests are worked on");
        let Work::Read(reader) = &mut request.work else { unreachable!("it is a read") };
        let tail =
            reader.read.tail(request.name.clone(), self.node.streams(request.envelope.requester));
        reader.tail.insert(tail.into()).first_read()
    }

    pub(super) fn take_first_read(&mut self, door: &mut Door, index: usize, answered: Answered) {
        let reader = self.reader(index);
        reader.timeline = answered.timeline;
        let tail = reader.tail.as_mut().expect("it has made the read");
        match tail.take_first_read(answered.outcome, answered.tag) {
            Some(chunk) => self.take_chunk(door, index, chunk),
            None => self.wait_for_chunk(index),
        }
    }

    /// Has a reader wait for its next chunk, unless its tail is in the set already.
    pub(super) fn wait_for_chunk(&mut self, index: usize) {
        let Some(tail) = self.reader(index).tail.take() else { return };
        let Some(WaitingTail { mut tail, .. }) =
            self.tails.insert(index, WaitingTail { tail, index })
        else {
            self.request(index).wait = Wait::Updates;
            return;
        };
        self.detour(
            index,
            async move { (tail.next().await, tail) },
            |this, door, index, (chunk, tail)| {
                this.reader(index).tail = Some(tail);
                this.take_chunk(door, index, chunk);
            },
        );
    }

    /// Gives the readers what their owners have pushed.
    pub(super) fn take_updates(&mut self, door: &mut Door, context: &Context<'_>) {
        let mut chunks = Vec::new();
        for _ in 0..ROUNDS_PER_TURN {
            if self.tails.poll_ready(context).is_pending() {
                return;
            }
            chunks.reserve(CHUNKS_PER_ROUND);
            let must_read = self.tails.take_chunks(|waiting, chunk| {
                chunks.push((waiting.index, chunk));
                chunks.len() < CHUNKS_PER_ROUND
            });
            let mut without_chunk = Vec::new();
            for WaitingTail { tail, index } in must_read {
                self.request(index).wait = Wait::Door;
                self.reader(index).tail = Some(tail);
                without_chunk.extend(chunks.iter().all(|it| it.0 != index).then_some(index));
            }
            without_chunk.into_iter().for_each(|index| self.wait_for_chunk(index));
            chunks.drain(..).for_each(|(index, chunk)| self.take_chunk(door, index, Ok(chunk)));
        }
        context.waker().wake_by_ref();
    }

    fn take_chunk(&mut self, door: &mut Door, index: usize, chunk: Result<Chunk, Refusal>) {
        let reader = self.reader(index);
        match chunk {
            Ok(chunk) if reader.read.is_poll() => self.take_chunk_for_poll(door, index, chunk),
            Ok(chunk) if reader.has_responded() => self.take_chunk_for_events(door, index, chunk),
            Ok(chunk) => self.open_events(door, index, chunk),
            Err(refusal) if reader.has_responded() => self.end_events_for(door, index, &refusal),
            Err(refusal) => {
                let tag = reader.tail.as_ref().expect("only a read is refused").tag();
                self.refuse_reader(door, index, ApiError::Refused(refusal, tag));
            }
        }
    }

    /// Answers with an error. That tells of the stream too, so a token that has ended gets its own error instead.
    pub(super) fn refuse_reader(&mut self, door: &mut Door, index: usize, error: ApiError) {
        let error = self.request(index).envelope.access.check_unexpired().err().unwrap_or(error);
        self.respond(door, index, Err(error));
    }

    /// Has the door wake the reader when it is due, or its token expires.
    pub(super) fn set_deadline(&mut self, door: &mut Door, index: usize) {
        let due = self.reader(index).due;
        let request = self.request(index);
        let expiry = request.envelope.access.time_left().map(|left| door.now() + left);
        if let Some(deadline) = due.into_iter().chain(expiry).min() {
            door.set_deadline(request.id, deadline);
        }
    }

    /// Looks whether the reader's token has ended, it is due, or the node is shutting down.
    pub(super) fn wake_reader(&mut self, door: &mut Door, index: usize) {
        if self.reader(index).has_responded() {
            return self.wake_events(door, index);
        }
        if let Err(error) = self.request(index).envelope.access.check_unexpired() {
            return self.respond(door, index, Err(error));
        }
        if !self.end_poll_if_due(door, index) {
            self.set_deadline(door, index);
        }
    }

    /// Ends the readers whose tokens have been revoked.
    pub(super) fn check_tokens(&mut self, door: &mut Door, context: &mut Context<'_>) {
        while self.token_ends.0.poll_next_unpin(context).is_ready() {
            for index in 0..self.requests.len() {
                if let Some(request) = &self.requests[index]
                    && matches!(request.work, Work::Read(_))
                    && request.envelope.access.check_unexpired().is_err()
                {
                    self.wake_reader(door, index);
                }
            }
        }
    }
}
