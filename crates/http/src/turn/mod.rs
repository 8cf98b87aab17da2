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
//! A step that has to wait for anything else becomes a [detour](RequestTable::step): a future that the turn polls, and
//! whose result goes back into the table. A tenant's limit, a catch-up read and a lack of memory are such steps.

mod changes;
mod events;
mod polls;
mod port_queue;
mod readers;
mod request;
mod retry_after;
mod submissions;
mod table;

use std::sync::Arc;
use std::task::Context;

use freshet_admission::Tenant;
use freshet_door::{Body, BodyError, Door, Notice, RequestId};
use freshet_node::{AnswerInbox, AnsweredCall, Node, Timeline};

use self::port_queue::Ticket;
pub use self::port_queue::{COST_PER_TURN, PortQueue, QueuedCount};
use self::readers::TokenEnds;
pub use self::request::NewRequest;
use self::request::{RequestWork, Wait};
use self::table::{REQUESTS_PER_FETCH, RequestTable};
use crate::streams::{ChangeRequest, LiveRead};

/// One door's requests of these kinds.
pub struct TurnWork {
    table: RequestTable,
    inbox: Arc<AnswerInbox>,
    /// An empty buffer, to exchange for that of the inbox.
    answers: Vec<AnsweredCall>,
    token_ends: TokenEnds,
}

impl TurnWork {
    pub fn new(node: Node, queue: &Arc<PortQueue>, has_tokens: bool) -> Self {
        Self {
            token_ends: TokenEnds::new(has_tokens, node.host()),
            table: RequestTable::new(node, queue.join()),
            inbox: Arc::default(),
            answers: Vec::new(),
        }
    }

    pub fn open_change(&mut self, door: &mut Door, request: NewRequest, change: ChangeRequest) {
        changes::open_change(&mut self.table, door, request, change);
    }

    pub fn has_room(&mut self, tenant: Tenant) -> bool {
        self.table.queue.has_room(tenant, true)
    }

    pub fn open_reader(&mut self, door: &mut Door, request: NewRequest, read: LiveRead) {
        readers::open_reader(&mut self.table, door, request, read);
    }

    pub fn take_body(&mut self, door: &mut Door, id: RequestId, body: Result<Body<'_>, BodyError>) {
        changes::take_body(&mut self.table, door, id, body);
    }

    pub fn notice(&mut self, door: &mut Door, id: RequestId, notice: Notice) {
        let (table, index) = (&mut self.table, id.index());
        let Some(Some(request)) = table.requests.get(index) else { return };
        match (notice, &request.work) {
            (Notice::Gone, work) => {
                if !matches!(work, RequestWork::Read(reader) if reader.has_responded()) {
                    request.envelope.explain_given_up(Timeline::default(), &table.node, door.now());
                }
                table.remove(index);
            }
            (Notice::Resumed, _) => changes::resume_change(table, door, id),
            (Notice::Room, RequestWork::Read(_)) => events::send_events(table, door, index),
            (Notice::Deadline | Notice::ShuttingDown, RequestWork::Read(_)) => {
                readers::wake_reader(table, door, index)
            }
            (_, RequestWork::Unread(_) | RequestWork::Change(_) | RequestWork::None) => {}
        }
    }

    /// Does all that can be done without waiting, and has `context` woken when there is more.
    pub fn end_turn(&mut self, door: &mut Door, context: &mut Context<'_>) {
        // What has waited goes into the queue ahead of what has just been read.
        let just_read = self.table.queue.take_arrivals();
        self.poll_detours(door, context);
        self.table.queue.add_arrivals(just_read);
        self.take_answers(door, context);
        readers::take_updates(&mut self.table, door, context);
        self.token_ends.end_readers(&mut self.table, door, context);
        submissions::begin_requests(&mut self.table, &self.inbox, door, context);
        // This registers the waker with the detours that the turn has begun, and drops those that it has aborted.
        self.poll_detours(door, context);
        if self.table.queue.has_news() {
            context.waker().wake_by_ref();
        }
    }

    fn take_answers(&mut self, door: &mut Door, context: &Context<'_>) {
        let table = &mut self.table;
        self.inbox.take(context, &mut self.answers);
        let mut answers = self.answers.drain(..);
        for count in 0.. {
            if count % REQUESTS_PER_FETCH == 0 {
                let next = answers.as_slice().iter().take(REQUESTS_PER_FETCH);
                table.prefetch(door, next.map(|it| Ticket::from(it.ticket).index as usize));
            }
            let Some(answered) = answers.next() else { break };
            let Some(index) = table.find(answered.ticket.into()) else { continue };
            let Wait::Answer { window, .. } =
                std::mem::replace(&mut table.request(index).wait, Wait::Door)
            else {
                unreachable!("a request has one call at a time, and that has one answer");
            };
            table.queue.end_with(window, &answered.outcome);
            match table.request(index).work {
                RequestWork::Read(_) => readers::take_first_read(table, door, index, answered),
                _ => changes::take_answer(table, door, index, answered),
            }
        }
    }

    fn poll_detours(&mut self, door: &mut Door, context: &mut Context<'_>) {
        while self.table.resume_one(door, context) {
            if let Some((index, chunk)) = self.table.chunk_of_detour.take() {
                readers::take_chunk(&mut self.table, door, index, chunk);
            }
        }
    }
}
