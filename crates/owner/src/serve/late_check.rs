//! Applies the [rule for late changes](LateRule) to a call, by what this owner knows of its name's history.
//!
//! Every change is refused for the events that surely came after its arrival. Those are in [`NameEvents`]. An event that
//! may have come before is a *doubt*: a fresh change gets the benefit of it, so that a client can follow its own
//! creation through any node at once. Doubts count against a change that has waited long.
//!
//! A new owner lacks the old one's events. So a shard is [released](NameEvents::all_old_at) only once every change that
//! they have overtaken has waited long.

use freshet_core::stream::fork::{ForkReply, ForkStep};
use freshet_core::stream::{Context, KnownPast, LateRule, Outcome, Refusal};
use freshet_core::{BatchNo, LogicalTime, StreamId};
use freshet_host::Instant;
use freshet_peer::wire::{CallArrival, CallKind};

use super::name_events::{LaterEvents, NameChange, NameEvents};
use super::stream::ResidentStream;

pub(super) struct LateCheck<'a> {
    pub events: &'a NameEvents,
    pub stream: &'a ResidentStream,
    pub rule: LateRule,
    pub arrival: CallArrival,
    pub context: &'a Context<'a>,
}

impl LateCheck<'_> {
    /// The outcome that takes the place of the call's decision. It has none if the call may be decided `now`.
    pub fn answer_instead(&self, kind: &CallKind, now: Instant) -> Option<Outcome> {
        if self.rule == LateRule::Exempt {
            return None;
        }
        let CallArrival { request, reached, .. } = self.arrival;
        let later = self.events.later_than(self.stream.key, self.context.call.node, request);
        let knows_all = !later.may_lack_some && reached.epoch == self.context.after.epoch;
        // An erasure of a prefix always takes long, so only its wait at the door can make it late.
        let finds_later =
            matches!(kind, CallKind::Fork(step) if matches!(**step, ForkStep::FindLater));
        if finds_later && knows_all && !request.is_late(request.received) {
            return Some(streams_to_leave_out(&later).map(|ids| ForkReply::Later(ids).into()));
        }
        let has_benefit_of_doubt = !later.may_lack_some && !request.is_late(now);
        let is_allowed = self.is_allowed_after(&later)
            && (has_benefit_of_doubt || self.is_allowed_beyond_doubt());
        (!is_allowed).then_some(Err(Refusal::Unavailable))
    }

    fn allows(&self, past: KnownPast) -> bool {
        self.rule.allows(&self.stream.head, past, self.context)
    }

    fn is_allowed_after(&self, later: &LaterEvents) -> bool {
        let Context { fenced, after, .. } = *self.context;
        let is_fenced_later = fenced.epoch == after.epoch
            && fenced > self.arrival.reached
            && self.events.is_flushed_later(fenced.batch, self.arrival.request);
        if later.changes.is_empty() && !is_fenced_later {
            return true;
        }
        let times = |is_creation| {
            let own = later.changes.iter().filter(move |(_, it)| it.is_creation() == is_creation);
            own.map(|&(time, _)| time)
        };
        let before = |first: Option<LogicalTime>| match first {
            Some(time) => LogicalTime { batch: BatchNo(time.batch.0.saturating_sub(1)), ..time },
            None => after,
        };
        self.allows(KnownPast {
            deletions: before(times(false).chain(is_fenced_later.then_some(fenced)).min()),
            creations: before(times(true).min()),
        })
    }

    fn is_allowed_beyond_doubt(&self) -> bool {
        let (arrival, head, call) = (self.arrival, &self.stream.head, self.context.call);
        // In a backlog every call is late, and nearly none needs the search.
        self.allows(KnownPast { deletions: arrival.reached, creations: arrival.reached }) || {
            let mut past = self.events.known_past(self.stream.key, call.node, arrival);
            if arrival.has_created(head.id, call) {
                past.creations = head.began;
            }
            self.allows(past)
        }
    }
}

/// The later streams, if an erasure may succeed without them.
///
/// A creation may have been sent before the erasure if it has a condition, or has lain unread in a socket. A stream that has
/// been brought back has records from before the erasure. So none of those may stay, or be erased by a late request.
fn streams_to_leave_out(later: &LaterEvents) -> Result<Vec<StreamId>, Refusal> {
    let ids = later.changes.iter().filter_map(|&(_, change)| match change {
        NameChange::Deletion => None,
        NameChange::PlainCreation(id) => Some(Ok(id)),
        NameChange::OtherCreation => Some(Err(Refusal::Unavailable)),
    });
    ids.collect()
}
