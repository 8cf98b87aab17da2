//! What long-polls and server-sent events have in common: their tails, their deadlines and the ends of their tokens.

use std::task::Context;
use std::time::Duration;

use freshet_core::stream::{Chunk, Refusal};
use freshet_door::Door;
use freshet_host::Host;
use freshet_node::{AnsweredCall, Requester, Timeline, UnsentCall};
use futures::StreamExt;
use futures::stream::{self, BoxStream};

use super::request::{LiveReader, NewRequest, ReaderState, RequestWork, Wait, WaitingTail};
use super::table::{REQUESTS_PER_FETCH, RequestTable};
use super::{events, polls};
use crate::error::ApiError;
use crate::handler::RequestContext;
use crate::streams::LiveRead;
use crate::timing::TOKEN_SWEEP_INTERVAL;
use crate::token_ends::watch_token_ends;

/// The most chunks that are taken from the set of tails at once, and so lie uncounted until they are in responses.
const CHUNKS_PER_ROUND: usize = REQUESTS_PER_FETCH;
/// The most such rounds in a turn, so that a large fan-out lets the door read in between.
const ROUNDS_PER_TURN: usize = 4096 / CHUNKS_PER_ROUND;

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

    /// Ends the readers whose tokens have been revoked.
    pub fn end_readers(
        &mut self,
        table: &mut RequestTable,
        door: &mut Door,
        context: &mut Context<'_>,
    ) {
        while self.0.poll_next_unpin(context).is_ready() {
            for index in 0..table.requests.len() {
                if let Some(request) = &table.requests[index]
                    && matches!(request.work, RequestWork::Read(_))
                    && request.envelope.access.check_unexpired().is_err()
                {
                    wake_reader(table, door, index);
                }
            }
        }
    }
}

/// Takes on a live read whose head has been parsed.
pub(super) fn open_reader(
    table: &mut RequestTable,
    door: &mut Door,
    request: NewRequest,
    read: LiveRead,
) {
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
        LiveReader { read, context, tail: None, timeline, due: None, state: ReaderState::New };
    table.insert(request, RequestWork::Read(reader));
    table.set_deadline(door, id.index());
    table.step(door, id.index(), admitting, |table, door, index, admitted| match admitted {
        Ok(()) => table.enqueue(index),
        Err(error) => table.refuse_reader(door, index, error),
    });
}

/// The first read of a reader whose turn has come.
pub(super) fn begin_read(table: &mut RequestTable, index: usize) -> UnsentCall {
    let request = table.requests[index].as_mut().expect("only open requests are worked on");
    let RequestWork::Read(reader) = &mut request.work else { unreachable!("it is a read") };
    let tail =
        reader.read.tail(request.name.clone(), table.node.streams(request.envelope.requester));
    reader.tail.insert(tail.into()).first_read()
}

pub(super) fn take_first_read(
    table: &mut RequestTable,
    door: &mut Door,
    index: usize,
    answered: AnsweredCall,
) {
    let reader = table.reader(index);
    reader.timeline = answered.timeline;
    let tail = reader.tail.as_mut().expect("it has made the read");
    match tail.take_first_read(answered.outcome, answered.tag) {
        Some(chunk) => take_chunk(table, door, index, chunk),
        None => table.wait_for_chunk(index),
    }
}

/// Gives the readers what their owners have pushed.
pub(super) fn take_updates(table: &mut RequestTable, door: &mut Door, context: &Context<'_>) {
    let mut chunks = Vec::new();
    for _ in 0..ROUNDS_PER_TURN {
        if table.tails.poll_ready(context).is_pending() {
            return;
        }
        chunks.reserve(CHUNKS_PER_ROUND);
        let must_read = table.tails.take_chunks(|waiting, chunk| {
            chunks.push((waiting.index, chunk));
            chunks.len() < CHUNKS_PER_ROUND
        });
        table.prefetch(door, chunks.iter().map(|it| it.0));
        let mut without_chunk = Vec::new();
        for WaitingTail { tail, index } in must_read {
            table.request(index).wait = Wait::Door;
            table.reader(index).tail = Some(tail);
            without_chunk.extend(chunks.iter().all(|it| it.0 != index).then_some(index));
        }
        without_chunk.into_iter().for_each(|index| table.wait_for_chunk(index));
        chunks.drain(..).for_each(|(index, chunk)| take_chunk(table, door, index, Ok(chunk)));
    }
    context.waker().wake_by_ref();
}

pub(super) fn take_chunk(
    table: &mut RequestTable,
    door: &mut Door,
    index: usize,
    chunk: Result<Chunk, Refusal>,
) {
    let reader = table.reader(index);
    match chunk {
        Ok(chunk) if reader.read.is_poll() => polls::take_chunk_for_poll(table, door, index, chunk),
        Ok(chunk) if reader.has_responded() => {
            events::take_chunk_for_events(table, door, index, chunk)
        }
        Ok(chunk) => events::open_events(table, door, index, chunk),
        Err(refusal) if reader.has_responded() => {
            events::end_events_for(table, door, index, &refusal)
        }
        Err(refusal) => {
            let tag = reader.tail.as_ref().expect("only a read is refused").tag();
            table.refuse_reader(door, index, ApiError::Refused(refusal, tag));
        }
    }
}

/// Looks whether the reader's token has ended, it is due, or the node is shutting down.
pub(super) fn wake_reader(table: &mut RequestTable, door: &mut Door, index: usize) {
    if table.reader(index).has_responded() {
        return events::wake_events(table, door, index);
    }
    if let Err(error) = table.request(index).envelope.access.check_unexpired() {
        return table.respond(door, index, Err(error));
    }
    if !polls::end_poll_if_due(table, door, index) {
        table.set_deadline(door, index);
    }
}
