//! Appends and creates, from their heads to their responses.

use freshet_admission::{Patience, Priority};
use freshet_core::Bodies;
use freshet_core::stream::{Refusal, Shortage};
use freshet_door::{Body, BodyError, Door, RequestId};
use freshet_node::{AnsweredCall, UnsentCall};

use super::port_queue::ADMITTED_BODY_BYTES;
use super::request::{NewRequest, OpenRequest, ReadyChange, RequestWork};
use super::table::RequestTable;
use crate::error::ApiError;
use crate::streams::ChangeRequest;

/// The memory that a change is charged besides its name and its records: its entries here, in the queue and in the relay.
const CHANGE_BYTES: usize = size_of::<OpenRequest>() + 256;
/// How far a tenant may fill the pool for requests with those that wait for its own limits.
const WAITING_FOR_LIMIT: Priority = Priority::fraction(1, 2);

/// Takes on a change whose head has been parsed. If the queue has no room, it waits in the door's backlog.
pub(super) fn open_change(
    table: &mut RequestTable,
    door: &mut Door,
    request: NewRequest,
    change: ChangeRequest,
) {
    let (id, requester) = (request.id, request.envelope.requester);
    table.insert(request, RequestWork::Unread(change));
    if !table.queue.has_room(requester.tenant, false) || door.has_backlog(requester.tenant) {
        let is_large = door.arrival(id).declared_bytes > Some(ADMITTED_BODY_BYTES as u64);
        let has_predecessor = table.request(id.index()).counter > Some(0);
        if requester.patience == Patience::GivesUp || !door.can_wait(id) {
            table.request(id.index()).lacks_memory = !table.queue.has_memory(requester.tenant);
        } else if !is_large && door.wait_for_room(id, has_predecessor) {
            return;
        }
    }
    ask_for_body(table, door, id);
}

/// Goes on with a change that has waited in the backlog. That wait does not count towards its call's deadline.
pub(super) fn resume_change(table: &mut RequestTable, door: &mut Door, id: RequestId) {
    table.request(id.index()).envelope.requester.arrived = Some(door.now());
    ask_for_body(table, door, id);
}

/// Asks for the body once the subject's limits allow the request.
fn ask_for_body(table: &mut RequestTable, door: &mut Door, id: RequestId) {
    let request = table.request(id.index());
    let tenant = request.envelope.requester.tenant;
    let limited = request.meter.as_ref().filter(|meter| !meter.pay_if_unlimited()).cloned();
    let Some(meter) = limited else { return door.receive_body(id, Bodies::MAX_APPEND_BYTES) };
    let memory = door.admission().requests.try_take(tenant, 2 * CHANGE_BYTES, WAITING_FOR_LIMIT);
    let paying = async move {
        let _memory = memory.ok_or(Refusal::Overloaded(Shortage::Memory))?;
        meter.pay_for_request(false).await
    };
    table.step(door, id.index(), paying, |table, door, index, paid| match paid {
        Ok(()) => door.receive_body(table.request(index).id, Bodies::MAX_APPEND_BYTES),
        Err(error) => table.respond(door, index, Err(error)),
    });
}

pub(super) fn take_body(
    table: &mut RequestTable,
    door: &mut Door,
    id: RequestId,
    body: Result<Body<'_>, BodyError>,
) {
    let index = id.index();
    if let (Err(BodyError::NoMemory), Some(request)) = (&body, &table.requests[index]) {
        table.queue.note_refusal(table.entry_of(request, 0));
    }
    if let Err(error) = body.map_err(ApiError::from).and_then(|body| make_call(table, index, &body))
    {
        return table.respond(door, index, Err(error));
    }
    let access = &table.request(index).envelope.access;
    if access.knows_revocations() {
        return table.enqueue(index);
    }
    let access = access.clone();
    table.detour(
        index,
        async move { access.check_current().await },
        |table, door, index, checked| match checked {
            Ok(()) => table.enqueue(index),
            Err(error) => table.respond(door, index, Err(error)),
        },
    );
}

fn make_call(table: &mut RequestTable, index: usize, body: &Body<'_>) -> Result<(), ApiError> {
    let request = table.requests[index].as_mut().expect("only open requests are worked on");
    let OpenRequest { envelope, meter, name, work, .. } = &mut **request;
    let RequestWork::Unread(change) = std::mem::replace(work, RequestWork::None) else {
        unreachable!("only a change asks for its body, and only once");
    };
    let body_bytes = body.bytes.len();
    meter.iter().for_each(|meter| meter.note_received(body_bytes));
    let (mut op, terms, reply) =
        change.with_body(&body.bytes, table.node.config().max_record_bytes)?;
    envelope.access.confine_producer(name, &mut op, terms.annotate.as_deref());
    let bytes = CHANGE_BYTES + name.as_str().len() + op.bytes();
    let memory = table.node.admission().requests.memory().charge(envelope.requester.tenant, bytes);
    *work = RequestWork::Change(ReadyChange {
        call: Some((op, terms)),
        gap: None,
        reply,
        body_bytes,
        memory,
    });
    Ok(())
}

/// The call of a change whose turn has come, unless its wait has outlasted its token.
pub(super) fn begin_change(table: &mut RequestTable, index: usize) -> Result<UnsentCall, ApiError> {
    let request = table.requests[index].as_mut().expect("only open requests are worked on");
    let RequestWork::Change(change) = &mut request.work else { unreachable!("it has been queued") };
    let call = if request.counter.is_some() { change.call.clone() } else { change.call.take() };
    let (op, terms) = call.expect("only a producer's append begins twice");
    request.envelope.access.check_unexpired()?;
    // The relay charges the records from here on.
    if change.body_bytes > CHANGE_BYTES {
        change.memory.resize(CHANGE_BYTES);
    }
    Ok(UnsentCall::new(request.name.clone(), op, terms).arrived(request.envelope.requester.arrival))
}

/// An append that has overtaken its predecessor goes back into the queue, if that waits there. A refusal would put
/// its retry behind its producer's later appends, and each of those would be refused in turn.
pub(super) fn take_answer(
    table: &mut RequestTable,
    door: &mut Door,
    index: usize,
    answered: AnsweredCall,
) {
    if let (Err(Refusal::ProducerGap { .. }), RequestWork::Change(change)) =
        (&answered.outcome, &mut table.request(index).work)
    {
        change.memory.resize(change.memory.bytes().max(CHANGE_BYTES + change.body_bytes));
        change.gap = Some(answered.into());
        return table.enqueue(index);
    }
    answer_change(table, door, index, answered);
}

pub(super) fn report_gap(table: &mut RequestTable, door: &mut Door, index: usize) {
    let RequestWork::Change(change) = &mut table.request(index).work else {
        unreachable!("only an append has a gap")
    };
    let gap = change.gap.take().expect("it has needed a predecessor");
    answer_change(table, door, index, *gap);
}

fn answer_change(table: &mut RequestTable, door: &mut Door, index: usize, answered: AnsweredCall) {
    let request = table.remove(index);
    let RequestWork::Change(change) = &request.work else { unreachable!("it has been submitted") };
    let response = change.reply.response_to(answered.outcome, answered.tag);
    table.send_response(door, &request, response, answered.timeline);
}
