//! A request's way through the queue to the relay.

use std::task::Context;

use freshet_admission::Patience;
use freshet_door::Door;
use freshet_door::queue::{Begun, Entry, WindowPlace};
use freshet_host::Instant;
use freshet_node::{Requester, UnsentCall};

use super::port_queue::{Arrival, Need, NoPlace, QueueNews};
use super::{Request, Ticket, TurnWork, Wait, Work};
use crate::error::ApiError;
use crate::held::PauseCheck;
use crate::timing::{CPU_WAIT_BEFORE_DEADLINE, SUBMISSION_SPAN};

/// The calls of one tenant that go to the relay together. They share a deadline, which counts from the first's arrival.
pub(super) struct Submission {
    requester: Requester,
    calls: Vec<(u64, UnsentCall)>,
    windows: Vec<(usize, WindowPlace)>,
}

impl TurnWork {
    /// What the queue must know of a request, which has yet to be counted for its connection.
    pub(super) fn entry_of(&self, request: &Request, cost: u32) -> Entry {
        let (tenant, is_read) = (request.envelope.requester.tenant, request.envelope.is_read);
        // Readers have a lane of their own at each owner, so that they get their turns beside a flood of appends.
        let owner = self.node.owner_of(&request.name).map_or(0, |owner| owner.0 + 1) << 1
            | u64::from(is_read);
        Entry { tenant, owner, line: request.line, counter: request.counter, is_quiet: false, cost }
    }

    /// Has the request join the queue at the end of the turn.
    pub(super) fn enqueue(&mut self, index: usize) {
        let request = self.requests[index].as_ref().expect("only open requests are worked on");
        let (cost, need) = match &request.work {
            Work::Change(change) => (change.cost(), change.need()),
            _ => (freshet_admission::cost::REQUEST, Need::Nothing),
        };
        let (ticket, entry) = (request.ticket(), self.entry_of(request, cost));
        let entry = Entry { is_quiet: self.request(index).queued.enter(), ..entry };
        self.queue.arrive(Arrival { ticket, entry, need });
    }

    /// Puts the turn's arrivals into the queue, and submits the requests whose turn has come.
    pub(super) fn begin_requests(&mut self, door: &mut Door, context: &mut Context<'_>) {
        let requests = &self.requests;
        let is_open = |it: Ticket| {
            requests[it.index as usize].as_ref().is_some_and(|own| own.serial == it.serial)
        };
        self.queue.retain_arrivals(is_open);
        let QueueNews { placed, mut begun, is_turn_full } =
            self.queue.exchange(door.now(), context);
        // Reading more would only lead to more refusals.
        let has_refused =
            placed.iter().any(|(_, place)| matches!(place, Err(NoPlace::QueueFull { .. })));
        if is_turn_full || has_refused {
            door.hurry();
        }
        for (ticket, place) in placed {
            let index = ticket.index as usize;
            match place {
                Ok(place) => self.request(index).wait = Wait::Queue(place),
                Err(NoPlace::NoPredecessor) => self.report_gap(door, index),
                Err(NoPlace::QueueFull { retry_after_s }) => {
                    self.respond(door, index, Err(ApiError::QueueFull { retry_after_s }))
                }
            }
        }
        let (mut pauses, most) = (PauseCheck::default(), begun.len());

        for Begun { ticket: (_, ticket), has_waited_for_owner, window, .. } in begun.drain(..) {
            let Some(index) = self.find(ticket) else {
                self.queue.end(window);
                continue;
            };
            let request = self.request(index);
            request.wait = Wait::Door;
            request.queued.leave();
            let call = match request.work {
                Work::Read(_) => Ok(self.begin_read(index)),
                _ => self.begin_change(index, &mut pauses),
            };
            match call {
                Ok(call) => {
                    let requester = self.requester_of(index, has_waited_for_owner, door.now());
                    let submission = self.submission_for(requester, most);
                    submission.calls.push((ticket.into(), call));
                    submission.windows.push((index, window));
                }
                Err(error) => {
                    self.queue.end(window);
                    self.respond(door, index, Err(error));
                }
            }
        }
        self.queue.spare = begun;
        for Submission { requester, mut calls, windows } in self.submissions.drain(..) {
            let calls = self.node.streams(requester).call_into(&mut calls, &self.inbox);
            for (place, (index, window)) in windows.into_iter().enumerate() {
                let request = self.requests[index].as_mut().expect("it has begun in this turn");
                request.wait = Wait::Answer { calls: calls.clone(), place, window };
            }
        }
    }

    /// A call has ten seconds from its request's arrival. A long wait for CPU does not count, since a refusal would
    /// only put the retry at the end of the queue. A wait for the owner does.
    fn requester_of(
        &mut self,
        index: usize,
        has_waited_for_owner: bool,
        now: Instant,
    ) -> Requester {
        let envelope = &self.request(index).envelope;
        let uncounted = Instant(now.0.saturating_sub(CPU_WAIT_BEFORE_DEADLINE));
        let queued_at = envelope.requester.arrived.unwrap_or(now);
        Requester {
            arrived: Some(if has_waited_for_owner { queued_at } else { queued_at.max(uncounted) }),
            // A client that tails expects to wait, and an `EventSource` never retries a refusal.
            patience: if envelope.is_read { Patience::Waits } else { envelope.requester.patience },
            ..envelope.requester
        }
    }

    /// The tenant's last submission, if that suits the requester. Joining an earlier one could reverse a line's order.
    fn submission_for(&mut self, requester: Requester, most_calls: usize) -> &mut Submission {
        let last = self.submissions.iter().rposition(|it| it.requester.tenant == requester.tenant);
        let suits = |&last: &usize| {
            let own = self.submissions[last].requester;
            let apart = own.arrived.zip(requester.arrived).map(|(own, new)| own.0.abs_diff(new.0));
            own.patience == requester.patience && apart <= Some(SUBMISSION_SPAN)
        };
        let index = last.filter(suits).unwrap_or_else(|| {
            // A turn often has one tenant, whose calls are then never moved for want of room.
            let room = if self.submissions.is_empty() { most_calls } else { 0 };
            let (calls, windows) = (Vec::with_capacity(room), Vec::with_capacity(room));
            self.submissions.push(Submission { requester, calls, windows });
            self.submissions.len() - 1
        });
        &mut self.submissions[index]
    }
}
