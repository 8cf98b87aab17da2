//! A request's way through the queue to the relay.

use std::sync::Arc;
use std::task::Context;

use freshet_admission::Patience;
use freshet_door::Door;
use freshet_door::queue::{Begun, WindowPlace};
use freshet_host::Instant;
use freshet_node::{AnswerInbox, Requester, UnsentCall};

use super::port_queue::{NoPlace, QueueNews, Ticket};
use super::request::{RequestWork, Wait};
use super::table::RequestTable;
use super::{changes, readers};
use crate::error::ApiError;
use crate::timing::{CPU_WAIT_BEFORE_DEADLINE, SUBMISSION_SPAN};

/// The calls of one tenant that go to the relay together. They share a deadline, which counts from the first's arrival.
struct TenantCalls {
    requester: Requester,
    calls: Vec<(u64, UnsentCall)>,
    windows: Vec<(usize, WindowPlace)>,
}

/// Puts the turn's arrivals into the queue, and submits the requests whose turn has come.
pub(super) fn begin_requests(
    table: &mut RequestTable,
    inbox: &Arc<AnswerInbox>,
    door: &mut Door,
    context: &mut Context<'_>,
) {
    let requests = &table.requests;
    let is_open = |it: Ticket| {
        requests[it.index as usize].as_ref().is_some_and(|own| own.serial == it.serial)
    };
    table.queue.retain_arrivals(is_open);
    let QueueNews { placed, mut begun, is_turn_full } = table.queue.exchange(door.now(), context);
    // Reading more would only lead to more refusals.
    let has_refused =
        placed.iter().any(|(_, place)| matches!(place, Err(NoPlace::QueueFull { .. })));
    if is_turn_full || has_refused {
        door.hurry();
    }
    for (ticket, place) in placed {
        let index = ticket.index as usize;
        match place {
            Ok(place) => table.request(index).wait = Wait::Queue(place),
            Err(NoPlace::NoPredecessor) => changes::report_gap(table, door, index),
            Err(NoPlace::QueueFull { retry_after_s }) => {
                table.respond(door, index, Err(ApiError::QueueFull { retry_after_s }))
            }
        }
    }
    let mut submissions = Vec::new();
    let most = begun.len();

    for Begun { ticket: (_, ticket), stalled_since, window, .. } in begun.drain(..) {
        let Some(index) = table.find(ticket) else {
            table.queue.end(window);
            continue;
        };
        let request = table.request(index);
        request.wait = Wait::Door;
        request.queued.leave();
        let call = match request.work {
            RequestWork::Read(_) => Ok(readers::begin_read(table, index)),
            _ => changes::begin_change(table, index),
        };
        match call {
            Ok(call) => {
                let requester = requester_of(table, index, stalled_since, door.now());
                let submission = submission_for(&mut submissions, requester, most);
                submission.calls.push((ticket.into(), call));
                submission.windows.push((index, window));
            }
            Err(error) => {
                table.queue.end(window);
                table.respond(door, index, Err(error));
            }
        }
    }
    table.queue.spare = begun;
    for TenantCalls { requester, mut calls, windows } in submissions {
        let calls = table.node.streams(requester).call_into(&mut calls, inbox);
        for (place, (index, window)) in windows.into_iter().enumerate() {
            let request = table.requests[index].as_mut().expect("it has begun in this turn");
            request.wait = Wait::Answer { calls: calls.clone(), place, window };
        }
    }
}

/// A call has ten seconds from its request's arrival. A long wait for CPU does not count, since a refusal would
/// only put the retry at the end of the queue. A wait for an owner that serves nothing does.
fn requester_of(
    table: &mut RequestTable,
    index: usize,
    stalled_since: Option<Instant>,
    now: Instant,
) -> Requester {
    let envelope = &table.request(index).envelope;
    let uncounted = Instant(now.0.saturating_sub(CPU_WAIT_BEFORE_DEADLINE));
    let queued_at = envelope.requester.arrived.unwrap_or(now);
    let counted_from = queued_at.max(stalled_since.map_or(uncounted, |since| since.min(uncounted)));
    Requester {
        arrived: Some(counted_from),
        // Each call has its own.
        arrival: None,
        // A client that tails expects to wait, and an `EventSource` never retries a refusal.
        patience: if envelope.is_read { Patience::Waits } else { envelope.requester.patience },
        ..envelope.requester
    }
}

/// The tenant's last submission, if that suits the requester. Joining an earlier one could reverse a line's order.
fn submission_for(
    submissions: &mut Vec<TenantCalls>,
    requester: Requester,
    most_calls: usize,
) -> &mut TenantCalls {
    let last = submissions.iter().rposition(|it| it.requester.tenant == requester.tenant);
    let suits = |&last: &usize| {
        let own = submissions[last].requester;
        let apart = own.arrived.zip(requester.arrived).map(|(own, new)| own.0.abs_diff(new.0));
        own.patience == requester.patience && apart <= Some(SUBMISSION_SPAN)
    };
    let index = last.filter(suits).unwrap_or_else(|| {
        // A turn often has one tenant, whose calls are then never moved for want of room.
        let room = if submissions.is_empty() { most_calls } else { 0 };
        let (calls, windows) = (Vec::with_capacity(room), Vec::with_capacity(room));
        submissions.push(TenantCalls { requester, calls, windows });
        submissions.len() - 1
    });
    &mut submissions[index]
}
