//! The work of a door's turn: appends, creates, long-polls and server-sent events.
//!
//! These requests are plain values in one table. They have no future, task or timer of their own, and each turn
//! moves many of them on together:
//!
//! 1. While the door reads, a request is parsed, and its body is made into a call ([`changes`], [`readers`]).
//! 2. At the end of the turn, it joins [the port's queue](port_queue). The requests whose turn has come there are
//!    submitted to the relay, once for each tenant ([`submissions`]).
//! 3. The relay puts their answers into one inbox, and the updates for all waiting readers into one set of tails. Both
//!    are emptied into responses ([`changes`], [`polls`], [`events`]).
//!
//! A step that has to wait for anything else becomes a [detour](TurnWork::step): a future that the turn polls, and
//! whose result goes back into the table. A tenant's limit, a catch-up read and a lack of memory are such steps.

mod changes;
mod events;
mod polls;
mod port_queue;
mod readers;
mod retry_after;
mod submissions;

use std::sync::Arc;
use std::task::{Context, Poll};

use freshet_core::StreamName;
use freshet_door::queue::{Place, WindowPlace};
use freshet_door::{Door, Notice, RequestId};
use freshet_node::{
    AnswerInbox, Answered, Node, RefusedStreams, SubmittedCalls, TailSet, Timeline,
};
use futures::future::{AbortHandle, Abortable, BoxFuture};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};

use self::changes::Change;
use self::port_queue::QueueMember;
pub use self::port_queue::{COST_PER_TURN, PortQueue, QueuedCount};
use self::readers::{Reader, TokenEnds, WaitingTail};
use self::submissions::Submission;
use crate::envelope::Envelope;
use crate::error::ApiError;
use crate::handler::RequestMeter;
use crate::response::ResponseBuilder;
use crate::streams::ChangeRequest;

/// One door's requests of these kinds.
pub struct TurnWork {
    node: Node,
    /// By [`RequestId::index`].
    requests: Vec<Option<Box<Request>>>,
    next_serial: u32,
    queue: QueueMember,
    /// The calls that this turn has begun. It is kept for its buffers.
    submissions: Vec<Submission>,
    inbox: Arc<AnswerInbox>,
    answers: Vec<Answered>,
    /// The tails that wait for nothing but updates, each in the slot with its request's index.
    tails: TailSet<WaitingTail>,
    token_ends: TokenEnds,
    detours: FuturesUnordered<Abortable<BoxFuture<'static, Resumption>>>,
    /// The frame of events that is being encoded.
    frame: Vec<u8>,
}

/// A request whose head has been parsed and checked.
pub struct NewRequest<'a> {
    pub id: RequestId,
    pub envelope: Envelope,
    pub meter: Option<RequestMeter>,
    pub name: StreamName,
    pub queued: &'a QueuedCount,
}

/// What is done in the turn once a detour has ended.
type Resumption = Box<dyn FnOnce(&mut TurnWork, &mut Door) + Send>;

struct Request {
    id: RequestId,
    serial: u32,
    envelope: Envelope,
    /// `None` unless the request is charged to an account.
    meter: Option<RequestMeter>,
    name: StreamName,
    /// Its line in the queue, and its producer's counter.
    line: u64,
    counter: Option<u64>,
    /// Counts the requests that its connection has in the queue.
    queued: QueuedCount,
    wait: Wait,
    work: Work,
}

enum Work {
    /// A change whose body has yet to come.
    Unread(ChangeRequest),
    Change(Change),
    Read(Reader),
    /// Only for the moment in which one of the others is replaced.
    None,
}

/// What a request waits for, and so who has to be told if it ends.
enum Wait {
    /// For the door, or for nothing but the rest of this turn.
    Door,
    Queue(Place),
    Answer {
        calls: SubmittedCalls,
        place: usize,
        window: WindowPlace,
    },
    /// Its tail is in [`TurnWork::tails`].
    Updates,
    Detour(AbortHandle),
}

/// Names a request of one door to the queue and the relay, which may hold it for longer than the request lasts.
#[derive(Clone, Copy)]
struct Ticket {
    index: u32,
    serial: u32,
}

impl From<Ticket> for u64 {
    fn from(Ticket { index, serial }: Ticket) -> Self {
        Self::from(serial) << 32 | Self::from(index)
    }
}

impl From<u64> for Ticket {
    fn from(number: u64) -> Self {
        Self { index: number as u32, serial: (number >> 32) as u32 }
    }
}

impl Request {
    fn ticket(&self) -> Ticket {
        Ticket { index: self.id.index() as u32, serial: self.serial }
    }
}

impl TurnWork {
    pub fn new(node: Node, queue: &Arc<PortQueue>, has_tokens: bool) -> Self {
        Self {
            requests: Vec::new(),
            next_serial: 0,
            queue: queue.join(),
            submissions: Vec::new(),
            inbox: Arc::default(),
            answers: Vec::new(),
            tails: node.tail_set(0),
            token_ends: TokenEnds::new(has_tokens, node.host()),
            detours: FuturesUnordered::new(),
            frame: Vec::new(),
            node,
        }
    }

    pub fn notice(&mut self, door: &mut Door, id: RequestId, notice: Notice) {
        let index = id.index();
        let Some(Some(request)) = self.requests.get(index) else { return };
        match (notice, &request.work) {
            (Notice::Gone, work) => {
                if !matches!(work, Work::Read(reader) if reader.has_responded()) {
                    request.envelope.explain_given_up(Timeline::default(), &self.node, door.now());
                }
                self.remove(index);
            }
            (Notice::Room, Work::Read(_)) => self.send_events(door, index),
            (Notice::Deadline | Notice::ShuttingDown, Work::Read(_)) => {
                self.wake_reader(door, index)
            }
            (_, Work::Unread(_) | Work::Change(_) | Work::None) => {}
        }
    }

    /// Does all that can be done without waiting, and has `context` woken when there is more.
    pub fn end_turn(&mut self, door: &mut Door, context: &mut Context<'_>) {
        // What has waited goes into the queue ahead of what has just been read.
        let just_read = self.queue.take_arrivals();
        self.poll_detours(door, context);
        self.queue.add_arrivals(just_read);
        self.take_answers(door, context);
        self.take_updates(door, context);
        self.check_tokens(door, context);
        self.begin_requests(door, context);
        // This registers the waker with the detours that the turn has begun, and drops those that it has aborted.
        self.poll_detours(door, context);
        if self.queue.has_news() {
            context.waker().wake_by_ref();
        }
    }

    fn take_answers(&mut self, door: &mut Door, context: &Context<'_>) {
        let mut answers = std::mem::take(&mut self.answers);
        self.inbox.take(context, &mut answers);
        for answered in answers.drain(..) {
            let Some(index) = self.find(answered.ticket.into()) else { continue };
            let request = self.requests[index].as_mut().expect("it has just been found");
            let Wait::Answer { window, .. } = std::mem::replace(&mut request.wait, Wait::Door)
            else {
                unreachable!("a request has one call, and that has one answer");
            };
            self.queue.end(window);
            match request.work {
                Work::Read(_) => self.take_first_read(door, index, answered),
                _ => self.take_answer(door, index, answered),
            }
        }
        self.answers = answers;
    }

    fn poll_detours(&mut self, door: &mut Door, context: &mut Context<'_>) {
        while let Poll::Ready(Some(ended)) = self.detours.poll_next_unpin(context) {
            ended.into_iter().for_each(|resume| resume(self, door));
        }
    }

    /// Runs `step` for the request at `index`, and gives its result to `then`. That is at once if the step does not
    /// wait. If the request ends meanwhile, the step is dropped.
    fn step<T: Send + 'static>(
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
    fn detour<T: Send + 'static>(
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

    fn insert(&mut self, NewRequest { id, envelope, meter, name, queued }: NewRequest, work: Work) {
        if id.index() >= self.requests.len() {
            self.requests.resize_with(id.index() + 1, || None);
        }
        self.next_serial = self.next_serial.wrapping_add(1);
        let (serial, queued) = (self.next_serial, queued.share());
        let stamp = if let Work::Unread(change) = &work { change.stamp() } else { None };
        let producer = stamp.map(|stamp| (&stamp.producer, stamp.epoch));
        let line =
            self.queue.line_of((envelope.requester.tenant, &name, envelope.is_read, producer));
        let counter = stamp.map(|stamp| stamp.counter);
        let request = Request {
            id,
            serial,
            envelope,
            meter,
            name,
            line,
            counter,
            queued,
            wait: Wait::Door,
            work,
        };
        let earlier = self.requests[id.index()].replace(request.into());
        assert!(earlier.is_none(), "the door reuses an index only after its request has ended");
    }

    fn request(&mut self, index: usize) -> &mut Request {
        self.requests[index].as_mut().expect("only open requests are worked on")
    }

    /// The index of the ticket's request, unless that has ended.
    fn find(&self, ticket: Ticket) -> Option<usize> {
        let request = self.requests[ticket.index as usize].as_ref()?;
        (request.serial == ticket.serial).then_some(ticket.index as usize)
    }

    /// Ends the request's wait. A tail that was in the set goes back to its reader.
    fn stop_waiting(&mut self, index: usize) {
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

    fn remove(&mut self, index: usize) -> Box<Request> {
        self.stop_waiting(index);
        self.requests[index].take().expect("only open requests are worked on")
    }

    /// Ends a request with a whole response.
    fn respond(
        &mut self,
        door: &mut Door,
        index: usize,
        outcome: Result<ResponseBuilder, ApiError>,
    ) {
        let request = self.remove(index);
        let timeline = match &request.work {
            Work::Read(reader) => reader.timeline.clone(),
            Work::Unread(_) | Work::Change(_) | Work::None => Timeline::default(),
        };
        self.send_response(door, &request, outcome, timeline);
    }

    fn send_response(
        &self,
        door: &mut Door,
        Request { id, envelope, meter, name, .. }: &Request,
        outcome: Result<ResponseBuilder, ApiError>,
        timeline: Timeline,
    ) {
        let used = || RefusedStreams::One(name.clone());
        let bytes = envelope.seal(outcome, used, timeline, &self.node, door.now()).send(door, *id);
        meter.iter().filter(|_| bytes > 0).for_each(|meter| meter.note_sent(bytes));
    }
}
