//! The state of one request that a turn works on.

use std::sync::Arc;

use freshet_admission::{MemoryPermit, cost};
use freshet_core::StreamName;
use freshet_core::stream::{Chunk, Op, Refusal, Terms};
use freshet_door::queue::{QueuePlace, WindowPlace};
use freshet_door::{Door, RequestId};
use freshet_host::{Instant, prefetch};
use freshet_node::{AnsweredCall, SubmittedCalls, Tail, Timeline};
use futures::future::AbortHandle;

use super::port_queue::{ADMITTED_BODY_BYTES, Need, QueuedCount, Ticket};
use crate::envelope::Envelope;
use crate::handler::{RequestContext, RequestMeter};
use crate::streams::{ChangeReply, ChangeRequest, EventWriter, LiveRead};

/// A request whose head has been parsed and checked.
pub struct NewRequest<'a> {
    pub id: RequestId,
    pub envelope: Envelope,
    pub meter: Option<RequestMeter>,
    pub name: StreamName,
    pub queued: &'a QueuedCount,
}

pub(super) struct OpenRequest {
    pub id: RequestId,
    pub serial: u32,
    pub envelope: Envelope,
    /// `None` unless the request is charged to an account.
    pub meter: Option<RequestMeter>,
    pub name: StreamName,
    /// Its line in the queue, and its producer's counter.
    pub line: u64,
    pub counter: Option<u64>,
    /// Counts the requests that its connection has in the queue.
    pub queued: QueuedCount,
    /// Whether it is a change that has found no memory, and cannot wait in a backlog.
    pub lacks_memory: bool,
    pub wait: Wait,
    pub work: RequestWork,
}

pub(super) enum RequestWork {
    /// A change whose body has yet to come.
    Unread(ChangeRequest),
    Change(ReadyChange),
    Read(LiveReader),
    /// Only for the moment in which one of the others is replaced.
    None,
}

/// What a request waits for, and so who has to be told if it ends.
pub(super) enum Wait {
    /// For the door, or for nothing but the rest of this turn.
    Door,
    Queue(QueuePlace),
    Answer {
        calls: SubmittedCalls,
        place: usize,
        window: WindowPlace,
    },
    /// Its tail is in the table's set of tails.
    Updates,
    Detour(AbortHandle),
}

/// A change whose body has come.
pub(super) struct ReadyChange {
    /// `None` once it has been submitted, unless it has a producer, and so may be submitted again.
    pub call: Option<(Op, Terms)>,
    /// The owner's last answer, if that was a refusal for a gap in the producer's counters.
    pub gap: Option<Box<AnsweredCall>>,
    pub reply: ChangeReply,
    pub body_bytes: usize,
    pub memory: MemoryPermit,
}

pub(super) struct LiveReader {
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

pub(super) enum PollState {
    /// With the last chunk, which is empty and says where the stream ends.
    Waiting(Box<Chunk>),
    Answering,
}

pub(super) struct EventState {
    /// `None` while a detour has it.
    pub writer: Option<EventWriter>,
    /// Whether the node has known of every revocation at some time after the writer's chunk was read.
    pub is_cleared: bool,
    /// Whether the token has ended while the client was not reading. [`LiveReader::due`] is then the
    /// end of its grace.
    pub is_cut_off: bool,
}

/// A tail in the set, with the index of its request.
pub(super) struct WaitingTail {
    pub tail: Box<Tail>,
    pub index: usize,
}

impl OpenRequest {
    pub fn ticket(&self) -> Ticket {
        Ticket { index: self.id.index() as u32, serial: self.serial }
    }

    pub fn send(&self, door: &mut Door, frame: &[u8]) {
        self.meter.iter().for_each(|meter| meter.note_sent(frame.len()));
        door.send(self.id, frame);
    }
}

impl ReadyChange {
    pub fn cost(&self) -> u32 {
        cost::REQUEST + cost::of_storing(self.body_bytes)
    }

    pub fn need(&self, lacks_memory: bool) -> Need {
        match self.gap.as_ref().map(|answered| &answered.outcome) {
            Some(&Err(Refusal::ProducerGap { expected, .. })) => Need::Predecessor { expected },
            _ if self.body_bytes > ADMITTED_BODY_BYTES => Need::NoVacancy,
            _ if lacks_memory => Need::Successors,
            _ => Need::Memory,
        }
    }
}

impl LiveReader {
    pub fn prefetch_contents(&self) {
        prefetch(&*self.read);
        prefetch(&*self.context);
        self.tail.as_deref().into_iter().for_each(prefetch);
        match &self.state {
            ReaderState::Events(state) => prefetch(&**state),
            ReaderState::Poll(PollState::Waiting(chunk)) => prefetch(&**chunk),
            ReaderState::New | ReaderState::Poll(PollState::Answering) => {}
        }
    }

    pub fn has_responded(&self) -> bool {
        matches!(self.state, ReaderState::Events(_))
    }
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
