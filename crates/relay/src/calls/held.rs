//! Held calls: those that cannot be sent just now, or whose link was lost before they were answered.
//!
//! A handoff or a failover holds calls instead of failing them, and they go on in their order. A
//! change whose link was lost is sent again in only two cases: the owner can recognise it as a
//! repeat and it has no [`Successors`], or the old owner's WAL shows
//! [what became of it](super::in_doubt).

use std::sync::Arc;

use freshet_core::stream::{Ack, Answer, Op, Outcome, Refusal, Shortage};
use freshet_host::{Event, Instant};
use freshet_peer::wire::CallKind;

use super::hold_signal::HoldReason;
use super::in_doubt::{InDoubtWrites, WriteResolution};
use super::overtakers::Overtakers;
use super::pending::{BlindRepeat, RelayedCall, Successors};
use super::queue::CallQueue;
use super::route::CallRoute;
use super::route_table::RouteTable;
use super::table::CallTable;
use crate::peers::IsolationDetector;

/// Scans the call table for held and overdue calls.
pub(crate) struct HeldCalls {
    calls: Arc<CallTable>,
    isolation: Arc<IsolationDetector>,
    in_doubt: InDoubtWrites,
}

impl HeldCalls {
    pub fn new(calls: Arc<CallTable>, isolation: Arc<IsolationDetector>) -> Self {
        let in_doubt = InDoubtWrites::new(calls.clone());
        Self { calls, isolation, in_doubt }
    }

    /// Recovers calls from lost links, fails the overdue ones, and sends those that can be sent.
    /// Returns why the rest are still held.
    ///
    /// The streams that have waited longest go first. After a failover the new owners take seconds
    /// to load them all, and in any other order some stream would wait for the outage plus all that.
    pub fn scan(&mut self) -> HoldReason {
        let calls = self.calls.clone();
        let now = calls.context.host.now();
        let mut reason = HoldReason::None;
        let has_tail_links = calls.pool.table.has_tail_links();
        let links = calls.pool.table.links();
        calls.renewer.observe(&links, now);
        calls.history.observe(&calls.context, &links);
        calls.recall_flights_in_trouble(now, self.isolation.is_isolated());
        let is_due = |call: &RelayedCall| {
            call.is_held() || has_tail_links && call.is_tail() || self.is_overdue(call, now)
        };
        for hash in calls.find_queues(is_due) {
            calls.with_queue(hash, |routes, queue| {
                reason = reason.max(self.scan_queue(routes, queue, now))
            });
        }
        self.in_doubt.end_scan();
        reason
    }

    /// Whether to stop waiting for a call. An isolated node does so at once, because another node
    /// can serve the client. But a peer that refuses connections shows that the network works, and
    /// in that case only tails are ended early. A change that has been sent waits for the end of its
    /// lease, since its owner may decide it until then.
    fn is_overdue(&self, pending: &RelayedCall, now: Instant) -> bool {
        now >= pending.deadline
            || self.isolation.is_isolated()
                && (pending.is_tail() || self.calls.pool.table.refused().is_empty())
                && (!pending.may_have_applied()
                    || now >= pending.lease_end()
                    || revoke_lease(pending))
    }

    fn scan_queue(
        &mut self,
        routes: &RouteTable,
        queue: &mut CallQueue,
        now: Instant,
    ) -> HoldReason {
        let route = routes.find(&self.calls.pool, queue.hash);
        let mut is_behind_waiting_call = false;
        queue.note_anonymous_changes();
        for _ in 0..queue.calls().len() {
            let mut pending = queue.calls_mut().pop_front().expect("each is put back at most once");
            let is_ordered = pending.is_ordered();
            self.calls.renewer.renew(&self.calls.context, &mut pending, queue.hash, now);
            let overdue = self.is_overdue(&pending, now).then(|| match &pending.deferral {
                // An overload tells the client to wait here, and an isolated node's should go elsewhere.
                Some(deferral) if !self.isolation.is_isolated() => {
                    Err(Refusal::Overloaded(deferral.shortage))
                }
                _ => Err(Refusal::Unavailable),
            });
            let outcome =
                self.recover_from_lost_link(&mut pending, &route, &queue.anonymous).or(overdue);
            if outcome.is_some() || pending.sent.is_none() {
                queue.end_attempt(&pending);
            }
            if let Some(outcome) = outcome {
                pending.complete(&self.calls.context, outcome);
                continue;
            }
            let detour = pending.detour(&route, &self.calls.pool);
            let route = detour.as_ref().unwrap_or(&route);
            // A deferred tail moves too, since the pacer waits for a pong on the silent link.
            if let CallRoute::TailsOnly(link, epoch) = route
                && pending.is_tail()
                && !pending.is_in_flight_on(link, *epoch)
            {
                pending.sent = None;
                pending.deferral = None;
            }
            match route {
                _ if pending.sent.is_some() || pending.deferral.is_some() => {}
                _ if pending.is_cancelled() => continue,
                CallRoute::Stopped(_) if pending.may_have_applied() => {}
                CallRoute::Stopped(reason) => {
                    pending.complete(&self.calls.context, Err(Refusal::Damaged(reason.clone())));
                    continue;
                }
                CallRoute::Open(link, epoch)
                    if self.calls.pacer.must_catch_up(&pending, link, *epoch, now) =>
                {
                    self.calls.pacer.defer(&mut pending, queue.hash, link, Shortage::Cpu);
                }
                // The calls before this one may have congested the link.
                CallRoute::Open(link, epoch)
                    if link.is_ready() && !(is_ordered && is_behind_waiting_call) =>
                {
                    pending.send(link, *epoch, now);
                }
                CallRoute::TailsOnly(link, epoch) if pending.is_tail() => {
                    pending.send(link, *epoch, now)
                }
                CallRoute::Open(..) | CallRoute::TailsOnly(..) | CallRoute::Blocked => {}
            }
            let is_in_flight = match route {
                CallRoute::Open(link, epoch) => pending.is_in_flight_on(link, *epoch),
                CallRoute::TailsOnly(..) | CallRoute::Blocked | CallRoute::Stopped(_) => false,
            };
            is_behind_waiting_call |= is_ordered && !is_in_flight;
            queue.calls_mut().push_back(pending);
        }
        let is_any_held = queue.calls().iter().any(|it| it.is_held());
        if is_any_held { route.hold_reason() } else { HoldReason::None }
    }

    /// If the call's link is lost, either returns its outcome or makes it ready to be sent again. If
    /// it is too early to do either, the call stays with the lost link until a later scan.
    fn recover_from_lost_link(
        &mut self,
        pending: &mut RelayedCall,
        route: &CallRoute,
        anonymous: &Overtakers,
    ) -> Option<Outcome> {
        let (link, sent) = pending.sent.as_ref().filter(|(link, _)| link.is_closed())?;
        let (link, owner, sent) = (link.clone(), link.peer, *sent);
        pending.leased_until = pending.lease_end();
        let context = &self.calls.context;
        let refused = match pending.repeat.as_deref() {
            Some(BlindRepeat::Refused(refusal)) => Some(refusal.clone()),
            Some(BlindRepeat::Unanswered(..)) | None => None,
        };
        let is_repeatable = pending.call.kind.is_repeatable() && refused.is_none();
        let may_repeat_blindly = is_repeatable && pending.successors == Successors::None;
        // An owner would answer the relay's own repeat of a key like another client's.
        if !may_repeat_blindly || pending.has_key() {
            let has_new_link = matches!(route, CallRoute::Open(link, _) if !link.is_closed());
            let own_epoch = self.calls.pool.table.own_epoch();
            let resolution = context.map_watcher.peek(|map| {
                // An owner that is alive and reachable has fenced the lost link. The change may be in
                // its WAL, which will not be finished soon, so waiting would settle nothing.
                if map.is_live(owner) && has_new_link {
                    return Some(WriteResolution::Unknown);
                }
                self.in_doubt.resolve(&pending.call, owner, sent, own_epoch, map)
            });
            match resolution? {
                WriteResolution::Unknown if may_repeat_blindly => {}
                WriteResolution::Unknown if !pending.is_change() => {
                    return Some(Err(Refusal::Unavailable));
                }
                WriteResolution::Unknown => return Some(Err(Refusal::Unknown)),
                WriteResolution::Absent { overtaken, has_anonymous_change } => {
                    context.host.note(Event::ChangeAbsentFromLog);
                    pending.sent = None;
                    if let Some(refusal) = refused {
                        return Some(Err(refusal));
                    }
                    let is_too_late = overtaken
                        || has_anonymous_change && anonymous.has_successor_of(&pending.call)
                        || pending.successors == Successors::Answered;
                    return (is_too_late && !may_repeat_blindly)
                        .then_some(Err(Refusal::Unavailable));
                }
                WriteResolution::Stored(ack) if !is_repeatable || pending.has_key() => {
                    context.host.note(Event::AppendFoundInLog);
                    let highest_counter = pending.call.kind.stamp().map(|stamp| stamp.counter);
                    return Some(Ok(Answer::Appended(Ack { highest_counter, ..ack })));
                }
                // The new owner will recognise the repeat, and answer it.
                WriteResolution::Stored(_) => {}
            }
        }
        if pending.is_change() {
            let is_only_attempt = pending.call.first_sent.is_none()
                && matches!(pending.call.kind, CallKind::Do(Op::Append(_)));
            pending.repeat = is_only_attempt.then(|| BlindRepeat::Unanswered(link, sent).into());
            pending.call.first_sent.get_or_insert(sent);
            context.host.note(Event::CallSentAgain);
        }
        pending.sent = None;
        None
    }
}

/// Ends a change's lease at once, if only this node's own owner can still decide it. Returns whether it did.
fn revoke_lease(pending: &RelayedCall) -> bool {
    pending.call.first_sent.is_none()
        && !pending.call.is_large()
        && pending.sent.as_ref().is_some_and(|(link, _)| link.revoke_leases())
}
