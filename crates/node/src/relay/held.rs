//! Calls that a handoff has stopped. They are held, not failed, and go on in their order.
//!
//! A change is sent a second time only if the owner can tell that it is the second time and nothing
//! [follows](super::series) it, or the last owner's log shows [what came of the first](super::fates).

use std::sync::Arc;

use freshet_core::stream::{Answer, Outcome, Refusal};
use freshet_host::{Event, Instant};

use super::Relay;
use super::calls::{Pending, Queue, Route};
use super::fates::{Fate, InDoubtWrites};
use super::series::Sequel;
use crate::peer::wire::CallKind;

/// Why calls are held.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum HoldReason {
    #[default]
    None,
    /// Only a change of the map or of a link can help them.
    NoRoute,
    Other,
}

impl Route {
    pub fn hindrance(&self) -> HoldReason {
        if matches!(self, Self::Blocked) { HoldReason::NoRoute } else { HoldReason::Other }
    }
}

impl Pending {
    fn is_held(&self) -> bool {
        self.deferral.is_none() && self.sent.as_ref().is_none_or(|(link, _)| link.is_closed())
    }
}

impl Relay {
    /// Takes calls back from lost links, gives up on the overdue, and sends what can be sent.
    ///
    /// The streams that have waited longest go first. After a failover the new owners take seconds
    /// to load them all, and in any other order some stream would wait for the outage plus all that.
    pub(super) fn attend_to_held(self: &Arc<Self>, fates: &mut InDoubtWrites) -> HoldReason {
        let (now, mut hindrance) = (self.context.host.now(), HoldReason::None);
        let is_due = |pending: &&Pending| pending.is_held() || self.is_overdue(pending, now);
        let mut due = Vec::new();
        for queues in self.calls.each() {
            due.extend(queues.by_hash.iter().filter_map(|queue| {
                Some((queue.calls.iter().find(is_due)?.call.id.serial, queue.hash))
            }));
        }
        due.sort_unstable();
        for (_, hash) in due {
            self.with_queue(hash, |queue| {
                hindrance = hindrance.max(self.attend_to(queue, fates, now));
            });
        }
        fates.read_logs(self);
        hindrance
    }

    fn is_overdue(&self, pending: &Pending, now: Instant) -> bool {
        let is_tail = matches!(pending.call.kind, CallKind::Follow(_));
        // On a node that is cut off, waiting is in vain, and another can serve the client at once. But
        // a peer that refuses connections shows that the network works, and only a tail ends then.
        now >= pending.deadline
            || self.cut_off.is_certain() && (is_tail || self.links.refused().is_empty())
    }

    fn attend_to(
        self: &Arc<Self>,
        queue: &mut Queue,
        fates: &mut InDoubtWrites,
        now: Instant,
    ) -> HoldReason {
        let route = self.route(queue.hash);
        let mut behind_a_change = false;
        for _ in 0..queue.calls.len() {
            let mut pending = queue.calls.pop_front().expect("each is put back at most once");
            let is_change = pending.call.kind.is_change();
            let overdue = self.is_overdue(&pending, now).then(|| match &pending.deferral {
                Some(deferral) => Err(Refusal::Overloaded(deferral.shortage)),
                None => Err(Refusal::Unavailable),
            });
            let outcome = self.take_back(&mut pending, &route, fates).or(overdue);
            if outcome.is_some() || pending.sent.is_none() {
                queue.note_outcome(&pending);
            }
            if let Some(outcome) = outcome {
                self.complete(pending, outcome);
                continue;
            }
            match &route {
                _ if pending.sent.is_some() || pending.deferral.is_some() => {}
                // Its client has gone, and so cannot tell this from a refusal.
                _ if pending.done.is_closed() => continue,
                Route::Stopped(reason) => {
                    self.complete(pending, Err(Refusal::Damaged(reason.clone())));
                    continue;
                }
                Route::Open(link, epoch) if !(is_change && behind_a_change) => {
                    pending.send(link, *epoch)
                }
                Route::Open(..) | Route::Blocked => {}
            }
            let underway =
                matches!(&route, Route::Open(link, epoch) if pending.is_out_on(link, *epoch));
            behind_a_change |= is_change && !underway;
            queue.calls.push_back(pending);
        }
        if queue.calls.iter().any(Pending::is_held) { route.hindrance() } else { HoldReason::None }
    }

    /// If the call's link is lost, makes it ready to be sent again, or else finds its outcome. One
    /// for which it is too early to do either stays with that link.
    fn take_back(
        &self,
        pending: &mut Pending,
        route: &Route,
        fates: &mut InDoubtWrites,
    ) -> Option<Outcome> {
        let (link, sent) = pending.sent.as_ref().filter(|(link, _)| link.is_closed())?;
        let (host, owner, sent) = (&self.context.host, link.peer, *sent);
        let is_repeatable = pending.call.kind.is_repeatable();
        if !is_repeatable || pending.sequel != Sequel::None {
            // An owner that lives on may yet store it, and nothing else is waiting for its end.
            let has_way = matches!(route, Route::Open(link, _) if !link.is_closed());
            let fate = self.context.map_watcher.peek(|map| match map.is_live(owner) && has_way {
                true => Some(Fate::Unknown),
                false => fates.of(&pending.call, owner, sent, self.links.own_epoch(), map),
            });
            match fate? {
                Fate::Unknown => return Some(Err(Refusal::Unknown)),
                Fate::Absent { overtaken } => {
                    host.note(Event::ChangeAbsentFromLog);
                    pending.sent = None;
                    let is_late = overtaken || pending.sequel == Sequel::Answered;
                    return is_late.then_some(Err(Refusal::Unavailable));
                }
                Fate::Stored(ack) if !is_repeatable => {
                    host.note(Event::AppendFoundInLog);
                    return Some(Ok(Answer::Appended(ack)));
                }
                // The heir will know it, and answer for it.
                Fate::Stored(_) => {}
            }
        }
        if pending.call.kind.is_change() {
            pending.call.first_sent.get_or_insert(sent);
            host.note(Event::CallSentAgain);
        }
        pending.sent = None;
        None
    }
}
