//! Appends and creates, from their heads to their responses.

use freshet_admission::{MemoryPermit, Priority, cost};
use freshet_core::Bodies;
use freshet_core::stream::{Op, Refusal, Shortage, Terms};
use freshet_door::{Body, BodyError, Door, RequestId};
use freshet_node::{Answered, UnsentCall};

use super::port_queue::Need;
use super::{NewRequest, Request, TurnWork, Work};
use crate::error::ApiError;
use crate::held::PauseCheck;
use crate::streams::{ChangeReply, ChangeRequest};

/// The memory that a change is charged besides its name and its records: its entries here, in the queue and in the relay.
const CHANGE_BYTES: usize = size_of::<Request>() + 256;
/// A larger body has waited at the door for its memory, and is not refused for that again.
const ADMITTED_BODY_BYTES: usize = 64 << 10;
/// How far a tenant may fill the pool for requests with those that wait for its own limits.
const WAITING_FOR_LIMIT: Priority = Priority::fraction(1, 2);

/// A change whose body has come.
pub(super) struct Change {
    /// `None` once it has been submitted, unless it has a producer, and so may be submitted again.
    call: Option<(Op, Terms)>,
    /// The owner's last answer, if that was a refusal for a gap in the producer's counters.
    gap: Option<Box<Answered>>,
    reply: ChangeReply,
    body_bytes: usize,
    memory: MemoryPermit,
}

impl Change {
    pub fn cost(&self) -> u32 {
        cost::REQUEST + cost::of_storing(self.body_bytes)
    }

    pub fn need(&self) -> Need {
        match self.gap.as_ref().map(|answered| &answered.outcome) {
            Some(&Err(Refusal::ProducerGap { expected, .. })) => Need::Predecessor { expected },
            _ if self.body_bytes <= ADMITTED_BODY_BYTES => Need::Memory,
            _ => Need::NoVacancy,
        }
    }
}

impl TurnWork {
    /// Takes on a change whose head has been parsed.
    pub fn open_change(&mut self, door: &mut Door, request: NewRequest, change: ChangeRequest) {
        let (id, tenant) = (request.id, request.envelope.requester.tenant);
        let limited = request.meter.as_ref().filter(|meter| !meter.pay_if_unlimited()).cloned();
        self.insert(request, Work::Unread(change));
        let Some(meter) = limited else { return door.receive_body(id, Bodies::MAX_APPEND_BYTES) };
        let memory =
            door.admission().requests.try_take(tenant, 2 * CHANGE_BYTES, WAITING_FOR_LIMIT);
        let paying = async move {
            let _memory = memory.ok_or(Refusal::Overloaded(Shortage::Memory))?;
            meter.pay_for_request(false).await
        };
        self.step(door, id.index(), paying, |this, door, index, paid| match paid {
            Ok(()) => door.receive_body(this.request(index).id, Bodies::MAX_APPEND_BYTES),
            Err(error) => this.respond(door, index, Err(error)),
        });
    }

    pub fn take_body(&mut self, door: &mut Door, id: RequestId, body: Result<Body<'_>, BodyError>) {
        let index = id.index();
        if let (Err(BodyError::NoMemory), Some(request)) = (&body, &self.requests[index]) {
            self.queue.note_refusal(self.entry_of(request, 0));
        }
        if let Err(error) =
            body.map_err(ApiError::from).and_then(|body| self.make_call(index, &body))
        {
            return self.respond(door, index, Err(error));
        }
        let access = &self.request(index).envelope.access;
        if access.knows_revocations() {
            return self.enqueue(index);
        }
        let access = access.clone();
        self.detour(
            index,
            async move { access.check_current().await },
            |this, door, index, checked| match checked {
                Ok(()) => this.enqueue(index),
                Err(error) => this.respond(door, index, Err(error)),
            },
        );
    }

    fn make_call(&mut self, index: usize, body: &Body<'_>) -> Result<(), ApiError> {
        let request = self.requests[index].as_mut().expect("only open requests are worked on");
        let Request { envelope, meter, name, work, .. } = &mut **request;
        let Work::Unread(change) = std::mem::replace(work, Work::None) else {
            unreachable!("only a change asks for its body, and only once");
        };
        let body_bytes = body.bytes.len();
        meter.iter().for_each(|meter| meter.note_received(body_bytes));
        let (mut op, terms, reply) =
            change.with_body(&body.bytes, self.node.config().max_record_bytes)?;
        envelope.access.confine_producer(name, &mut op);
        let bytes = CHANGE_BYTES + name.as_str().len() + op.bytes();
        let memory =
            self.node.admission().requests.memory().charge(envelope.requester.tenant, bytes);
        *work =
            Work::Change(Change { call: Some((op, terms)), gap: None, reply, body_bytes, memory });
        Ok(())
    }

    /// The call of a change whose turn has come, unless its wait has outlasted its token or a pause of the node.
    pub(super) fn begin_change(
        &mut self,
        index: usize,
        pauses: &mut PauseCheck,
    ) -> Result<UnsentCall, ApiError> {
        let request = self.requests[index].as_mut().expect("only open requests are worked on");
        let Work::Change(change) = &mut request.work else { unreachable!("it has been queued") };
        let call = if request.counter.is_some() { change.call.clone() } else { change.call.take() };
        let (op, terms) = call.expect("only a producer's append begins twice");
        request.envelope.access.check_unexpired()?;
        pauses.refuse_if_held(&self.node, request.envelope.behind_since, &op, &terms)?;
        // The relay charges the records from here on.
        if change.body_bytes > CHANGE_BYTES {
            change.memory.resize(CHANGE_BYTES);
        }
        Ok(UnsentCall::new(request.name.clone(), op, terms))
    }

    /// An append that has overtaken its predecessor goes back into the queue, if that waits there. A refusal would put
    /// its retry behind its producer's later appends, and each of those would be refused in turn.
    pub(super) fn take_answer(&mut self, door: &mut Door, index: usize, answered: Answered) {
        if let (Err(Refusal::ProducerGap { .. }), Work::Change(change)) =
            (&answered.outcome, &mut self.request(index).work)
        {
            change.memory.resize(change.memory.bytes().max(CHANGE_BYTES + change.body_bytes));
            change.gap = Some(answered.into());
            return self.enqueue(index);
        }
        self.answer_change(door, index, answered);
    }

    pub(super) fn report_gap(&mut self, door: &mut Door, index: usize) {
        let Work::Change(change) = &mut self.request(index).work else {
            unreachable!("only an append has a gap")
        };
        let gap = change.gap.take().expect("it has needed a predecessor");
        self.answer_change(door, index, *gap);
    }

    fn answer_change(&mut self, door: &mut Door, index: usize, answered: Answered) {
        let request = self.remove(index);
        let Work::Change(change) = &request.work else { unreachable!("it has been submitted") };
        let response = change.reply.response_to(answered.outcome, answered.tag);
        self.send_response(door, &request, response, answered.timeline);
    }
}
