//! One door's open requests, and the things that they can wait for.

use std::task::{Context, Poll};

use freshet_core::stream::{Chunk, Refusal};
use freshet_door::Door;
use freshet_door::queue::QueueEntry;
use freshet_host::prefetch;
use freshet_node::{Node, RefusedStreams, TailSet, Timeline};
use futures::future::{AbortHandle, Abortable, BoxFuture};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};

use super::port_queue::{Need, QueueArrival, QueueMember, Ticket};
use super::request::{
    EventState, LiveReader, NewRequest, OpenRequest, ReaderState, RequestWork, Wait, WaitingTail,
};
use crate::error::ApiError;
use crate::response::ResponseBuilder;

/// What is done in the turn once a detour has ended.
type Resumption = Box<dyn FnOnce(&mut RequestTable, &mut Door) + Send>;

/// How many requests are fetched into the processor's cache together.
pub(super) const REQUESTS_PER_FETCH: usize = 16;

pub(super) struct RequestTable {
    pub node: Node,
    /// By [`freshet_door::RequestId::index`].
    pub requests: Vec<Option<Box<OpenRequest>>>,
    next_serial: u32,
    pub queue: QueueMember,
    /// The tails that wait for nothing but updates, each in the slot with its request's index.
    pub tails: TailSet<WaitingTail>,
    detours: FuturesUnordered<Abortable<BoxFuture<'static, Resumption>>>,
    /// What the last detour has read for the reader at this index. It must be taken before the next detour ends.
    pub chunk_of_detour: Option<(usize, Result<Chunk, Refusal>)>,
    /// The frame of events that is being encoded.
    pub frame: Vec<u8>,
}

impl RequestTable {
    pub fn new(node: Node, queue: QueueMember) -> Self {
        let (requests, detours, frame) = Default::default();
        Self {
            tails: node.tail_set(0),
            node,
            requests,
            next_serial: 0,
            queue,
            detours,
            chunk_of_detour: None,
            frame,
        }
    }

    /// Goes on with a request whose detour has ended. Returns false if there is none.
    pub fn resume_one(&mut self, door: &mut Door, context: &mut Context<'_>) -> bool {
        let Poll::Ready(Some(ended)) = self.detours.poll_next_unpin(context) else { return false };
        ended.into_iter().for_each(|resume| resume(self, door));
        true
    }

    pub fn insert(
        &mut self,
        NewRequest { id, envelope, meter, name, queued }: NewRequest,
        work: RequestWork,
    ) {
        if id.index() >= self.requests.len() {
            self.requests.resize_with(id.index() + 1, || None);
        }
        self.next_serial = self.next_serial.wrapping_add(1);
        let (serial, queued) = (self.next_serial, queued.share());
        let stamp = if let RequestWork::Unread(change) = &work { change.stamp() } else { None };
        let producer = stamp.map(|stamp| (&stamp.producer, stamp.epoch));
        let line =
            self.queue.line_of((envelope.requester.tenant, &name, envelope.is_read, producer));
        let counter = stamp.map(|stamp| stamp.counter);
        let request = OpenRequest {
            id,
            serial,
            envelope,
            meter,
            name,
            line,
            counter,
            queued,
            lacks_memory: false,
            wait: Wait::Door,
            work,
        };
        let earlier = self.requests[id.index()].replace(request.into());
        assert!(earlier.is_none(), "the door reuses an index only after its request has ended");
    }

    pub fn request(&mut self, index: usize) -> &mut OpenRequest {
        self.requests[index].as_mut().expect("only open requests are worked on")
    }

    /// The index of the ticket's request, unless that has ended.
    pub fn find(&self, ticket: Ticket) -> Option<usize> {
        let request = self.requests[ticket.index as usize].as_ref()?;
        (request.serial == ticket.serial).then_some(ticket.index as usize)
    }

    /// Starts to fetch these requests into the processor's cache. A request has waited for so long that each of its parts
    /// takes a trip to memory. Here each trip is made for all of the requests at once.
    pub fn prefetch(&self, door: &Door, indexes: impl Iterator<Item = usize> + Clone) {
        let places = || indexes.clone().map(|index| &self.requests[index]);
        places().for_each(prefetch);
        places().flatten().for_each(|request| prefetch(&**request));
        for request in places().flatten() {
            door.prefetch(request.id);
            prefetch(request.name.as_str());
            if let RequestWork::Read(reader) = &request.work {
                reader.prefetch_contents();
            }
        }
        places().flatten().for_each(|request| door.prefetch_stream(request.id));
    }

    pub fn reader(&mut self, index: usize) -> &mut LiveReader {
        let RequestWork::Read(reader) = &mut self.request(index).work else {
            unreachable!("it is a read")
        };
        reader
    }

    pub fn events(&mut self, index: usize) -> &mut EventState {
        let ReaderState::Events(state) = &mut self.reader(index).state else {
            unreachable!("it has events")
        };
        state
    }

    /// Runs `step` for the request at `index`, and gives its result to `then`. That is at once if the step does not
    /// wait. If the request ends meanwhile, the step is dropped.
    pub fn step<T: Send + 'static>(
        &mut self,
        door: &mut Door,
        index: usize,
        step: impl Future<Output = T> + Send + 'static,
        then: fn(&mut Self, &mut Door, usize, T),
    ) {
        let mut step = Box::pin(step);
        match step.as_mut().now_or_never() {
            Some(result) => then(self, door, index, result),
            None => self.detour(index, step, then),
        }
    }

    /// Like [`Self::step`], for a step that is expected to wait.
    pub fn detour<T: Send + 'static>(
        &mut self,
        index: usize,
        step: impl Future<Output = T> + Send + 'static,
        then: fn(&mut Self, &mut Door, usize, T),
    ) {
        let resume = move |result| -> Resumption {
            Box::new(move |this, door| {
                this.request(index).wait = Wait::Door;
                then(this, door, index, result);
            })
        };
        let (abort, registration) = AbortHandle::new_pair();
        self.detours.push(Abortable::new(step.map(resume).boxed(), registration));
        let earlier = std::mem::replace(&mut self.request(index).wait, Wait::Detour(abort));
        assert!(matches!(earlier, Wait::Door), "a request waits for one thing at a time");
    }

    /// What the queue must know of a request, which has yet to be counted for its connection.
    pub fn entry_of(&self, request: &OpenRequest, cost: u32) -> QueueEntry {
        let (tenant, is_read) = (request.envelope.requester.tenant, request.envelope.is_read);
        // Readers have a lane of their own at each owner, so that they get their turns beside a flood of appends.
        let owner = self.node.owner_of(&request.name).map_or(0, |owner| owner.0 + 1) << 1
            | u64::from(is_read);
        QueueEntry {
            tenant,
            owner,
            line: request.line,
            counter: request.counter,
            is_quiet: false,
            cost,
        }
    }

    /// Has the request join the queue at the end of the turn.
    pub fn enqueue(&mut self, index: usize) {
        let request = self.requests[index].as_ref().expect("only open requests are worked on");
        let (cost, need) = match &request.work {
            RequestWork::Change(change) => (change.cost(), change.need(request.lacks_memory)),
            _ => (freshet_admission::cost::REQUEST, Need::Nothing),
        };
        let (ticket, entry) = (request.ticket(), self.entry_of(request, cost));
        let entry = QueueEntry { is_quiet: self.request(index).queued.enter(), ..entry };
        self.queue.arrive(QueueArrival { ticket, entry, need });
    }

    /// Has a reader wait for its next chunk, unless its tail is in the set already.
    pub fn wait_for_chunk(&mut self, index: usize) {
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
            |this, _, index, (chunk, tail)| {
                this.reader(index).tail = Some(tail);
                this.chunk_of_detour = Some((index, chunk));
            },
        );
    }

    /// Has the door wake the reader when it is due, or its token expires.
    pub fn set_deadline(&mut self, door: &mut Door, index: usize) {
        let due = self.reader(index).due;
        let request = self.request(index);
        let expiry = request.envelope.access.time_left().map(|left| door.now() + left);
        if let Some(deadline) = due.into_iter().chain(expiry).min() {
            door.set_deadline(request.id, deadline);
        }
    }

    /// Ends the request's wait. A tail that was in the set goes back to its reader.
    pub fn stop_waiting(&mut self, index: usize) {
        match std::mem::replace(&mut self.request(index).wait, Wait::Door) {
            Wait::Door => {}
            Wait::Queue(place) => self.queue.cancel(place),
            Wait::Answer { calls, place, window } => {
                calls.cancel(place);
                self.queue.end(window);
            }
            Wait::Updates => self.reader(index).tail = self.tails.remove(index).map(|it| it.tail),
            Wait::Detour(detour) => detour.abort(),
        }
    }

    pub fn remove(&mut self, index: usize) -> Box<OpenRequest> {
        self.stop_waiting(index);
        self.requests[index].take().expect("only open requests are worked on")
    }

    /// Ends a request with a whole response.
    pub fn respond(
        &mut self,
        door: &mut Door,
        index: usize,
        outcome: Result<ResponseBuilder, ApiError>,
    ) {
        let request = self.remove(index);
        let timeline = match &request.work {
            RequestWork::Read(reader) => reader.timeline.clone(),
            RequestWork::Unread(_) | RequestWork::Change(_) | RequestWork::None => {
                Timeline::default()
            }
        };
        self.send_response(door, &request, outcome, timeline);
    }

    /// Answers with an error. That tells of the stream too, so a token that has ended gets its own error instead.
    pub fn refuse_reader(&mut self, door: &mut Door, index: usize, error: ApiError) {
        let error = self.request(index).envelope.access.check_unexpired().err().unwrap_or(error);
        self.respond(door, index, Err(error));
    }

    pub fn send_response(
        &self,
        door: &mut Door,
        OpenRequest { id, envelope, meter, name, .. }: &OpenRequest,
        outcome: Result<ResponseBuilder, ApiError>,
        timeline: Timeline,
    ) {
        let used = || RefusedStreams::One(name.clone());
        let bytes = envelope.seal(outcome, used, timeline, &self.node, door.now()).send(door, *id);
        meter.iter().filter(|_| bytes > 0).for_each(|meter| meter.note_sent(bytes));
    }
}
