//! A call that waits in its stream's queue, for its turn to be sent or for its outcome.

use std::sync::Arc;

use freshet_admission::{MemoryPermit, MemoryPool, Patience};
use freshet_core::stream::{Answer, Outcome, Refusal, Shortage, Stamp, Use};
use freshet_core::{LogicalTime, NameHash, NodeEpoch, StreamEpoch, StreamTag};
use freshet_host::{Event, Instant};
use freshet_membership::context::NodeContext;
use freshet_membership::refusals::RefusedStreams;
use freshet_membership::timing::relay::{CHANGE_LEASE, REFUSED_CALL_RETRIED_AFTER};
use freshet_peer::waits::{CallWait, CallWaits};
use freshet_peer::wire::{Call, CallKind};

use super::catch_up::place_in_catch_up;
use super::group::{OrderGroup, OrderGroupId};
use super::outcomes::OutcomeSender;
use super::route::CallRoute;
use crate::peers::{PeerLink, PeerPool};
use crate::timeline::StepEnd;

/// The time from which the owner must not decide a change that is sent `now`. A [large](Call::is_large)
/// change gets its lease from the link instead, with its last bytes.
pub(super) fn deadline_at_owner(call: &Call, now: Instant, deadline: Instant) -> Instant {
    if call.is_large() { deadline } else { deadline.min(now + CHANGE_LEASE) }
}

/// Whether the call's entry in a WAL would lack its ID.
pub(super) fn logs_anonymously(call: &Call) -> bool {
    matches!(&call.kind, CallKind::Do(op) if op.logs_anonymously())
}

/// What the calls that are submitted together know of their client.
#[derive(Clone)]
pub(super) struct CallOrigin {
    pub patience: Patience,
    /// When the client's request arrived. `None` if the node makes the calls for itself.
    pub arrived: Option<Instant>,
    pub submitted: Instant,
    pub deadline: Instant,
    /// The group of those calls whose class [is ordered](freshet_peer::admission::TrafficClass::is_ordered).
    pub group: Option<OrderGroup>,
}

pub struct RelayedCall {
    /// What is sent. Its `epoch` is the earliest that the call may still be sent to.
    pub call: Call,
    hash: NameHash,
    /// While the call is in flight: its link, and a logical time no later than its sending.
    pub(super) sent: Option<(Arc<PeerLink>, LogicalTime)>,
    /// What is known of its earlier attempts, if it has been sent again blindly.
    pub(super) repeat: Option<Box<BlindRepeat>>,
    pub(super) group: Option<OrderGroup>,
    pub(super) successors: Successors,
    pub(super) patience: Patience,
    /// Set while the call waits in the [pacer](super::pacer).
    pub(super) deferral: Option<Deferral>,
    /// When the client's request arrived. `None` if the node makes the call for itself.
    pub(super) arrived: Option<Instant>,
    /// The epoch of the call's shard when it was first sent or held. A later one shows that the shard has moved.
    pub(super) first_epoch: Option<StreamEpoch>,
    pub deadline: Instant,
    /// The end of a lease that began with the last sending, or of a later one on a link that has closed.
    pub(super) leased_until: Instant,
    /// The tag that came with the owner's answer.
    pub(super) tag: StreamTag,
    /// All time until the last sending counts as held.
    waits: CallWaits,
    pub(super) last_owner: Option<NodeEpoch>,
    pub(super) outcome: OutcomeSender,
    pub(super) _memory: MemoryPermit,
}

/// How far the later calls of a call's [`OrderGroup`] to the same stream have got. If any of them
/// may have been decided, sending the call again could apply it out of order.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Successors {
    /// There are none, or only the same producer's next appends, which cannot overtake it.
    None,
    /// At least one has been submitted.
    Submitted,
    /// At least one has been answered.
    Answered,
}

/// An append that has been sent again after one lost attempt, without a look at the old owner's WAL.
pub(super) enum BlindRepeat {
    /// The link and the time of the lost attempt.
    Unanswered(Arc<PeerLink>, LogicalTime),
    /// The new owner's refusal, which [does not show](RelayedCall::may_hide_own_attempt) what became of the lost attempt.
    /// So the call is back with its link until the WAL does.
    Refused(Refusal),
}

/// Why a call is deferred.
pub(super) struct Deferral {
    pub shortage: Shortage,
    /// The link on which the owner refused it. `None` if it was deferred before being sent.
    pub refused_on: Option<Arc<PeerLink>>,
}

impl RelayedCall {
    /// A call that has not been sent. It is charged to `memory`.
    pub(super) fn new(
        hash: NameHash,
        call: Call,
        origin: &CallOrigin,
        outcome: OutcomeSender,
        memory: &Arc<MemoryPool>,
    ) -> Self {
        Self {
            _memory: memory.charge(call.class.tenant, call.kind.bytes()),
            sent: None,
            repeat: None,
            group: origin.group.clone().filter(|_| call.class.is_ordered),
            successors: Successors::None,
            patience: origin.patience,
            deferral: None,
            arrived: origin.arrived,
            first_epoch: None,
            deadline: origin.deadline,
            leased_until: Instant::default(),
            tag: StreamTag::unknown(),
            waits: CallWaits::starting(origin.submitted),
            last_owner: None,
            outcome,
            call,
            hash,
        }
    }

    pub(super) fn group_id(&self) -> Option<OrderGroupId> {
        self.group.as_ref().map(|group| group.id)
    }

    /// Sends the call to the owner in `epoch`, unless that owner has already turned it away.
    pub(super) fn send(&mut self, link: &Arc<PeerLink>, epoch: StreamEpoch, now: Instant) {
        if epoch >= self.call.epoch {
            self.call.epoch = epoch;
            self.first_epoch.get_or_insert(epoch);
            self.sent = Some((link.clone(), LogicalTime { epoch, batch: link.durable_prefix() }));
            self.leased_until = now + CHANGE_LEASE;
            self.waits.count_until(now);
            self.last_owner = Some(link.peer);
            let deadline =
                self.is_change().then(|| deadline_at_owner(&self.call, now, self.deadline));
            link.send_calls([(&self.call, deadline)], now);
        }
    }

    /// From when no owner decides any sending so far of this change. It is never after the deadline.
    pub(super) fn lease_end(&self) -> Instant {
        let end = match self.sent.as_ref().filter(|_| self.call.is_large()) {
            Some((link, _)) => link.last_lease_end().unwrap_or(self.deadline),
            None => self.leased_until,
        };
        end.max(self.leased_until).min(self.deadline)
    }

    /// Whether an append can get this `refusal` though an earlier attempt has stored it. A successor may have fenced its
    /// producer since, or another client may have replaced the metadata by which the owner knows a repeated close.
    fn may_hide_own_attempt(&self, refusal: &Refusal) -> bool {
        match refusal {
            Refusal::StaleProducer { .. } => true,
            Refusal::Closed { .. } => {
                self.call.terms.annotate.is_some() && self.call.kind.stamp().is_none()
            }
            _ => false,
        }
    }

    /// Takes the call back to its only lost attempt, if its repeat's `refusal` leaves that in doubt. Returns whether it has.
    pub(super) fn return_to_lost_attempt(&mut self, refusal: &Refusal) -> bool {
        if !self.may_hide_own_attempt(refusal) {
            return false;
        }
        let Some(BlindRepeat::Unanswered(link, sent)) = self.repeat.take().map(|it| *it) else {
            return false;
        };
        (self.sent, self.call.first_sent) = (Some((link, sent)), None);
        self.repeat = Some(BlindRepeat::Refused(refusal.clone()).into());
        true
    }

    /// Adds the waits in the owner's answer. Only a read of a fork's ancestors goes on after that.
    pub(super) fn note_answer(&mut self, at_owner: &CallWaits, now: Instant) {
        let held = std::mem::replace(&mut self.waits, CallWaits::starting(now));
        self.waits.add(&held);
        self.waits.add(at_owner);
        self.waits.current = CallWait::Store;
    }

    /// Gives the client its outcome.
    pub fn complete(mut self, context: &NodeContext, outcome: Outcome) {
        use Refusal::{Damaged, Overloaded, StoreFull, Unavailable, Unknown};
        let host = &context.host;
        // An owner refuses a call for its WAL only once it has noted the use.
        let may_be_unseen = matches!(outcome, Err(Overloaded(_) | Unavailable | Unknown))
            && outcome != Err(Overloaded(Shortage::Log));
        if may_be_unseen && self.call.kind.stream_use() != Use::None {
            let stream = RefusedStreams::One(self.call.name.clone());
            context.refusals.note(self.call.class.tenant, stream, REFUSED_CALL_RETRIED_AFTER);
        }
        // These refusals, unlike the others, do not show that no earlier attempt took effect.
        let is_inconclusive = outcome.as_ref().is_err_and(|refusal| {
            matches!(refusal, Overloaded(_) | Unavailable | StoreFull | Damaged(_))
                || self.may_hide_own_attempt(refusal)
        });
        // The append that has used the key may be this call's own first attempt.
        let may_repeat_itself = self.has_key()
            && self.call.first_sent.is_some()
            && matches!(&outcome, Ok(Answer::Appended(ack)) if ack.duplicate);
        let is_unknown = is_inconclusive && self.may_have_applied() || may_repeat_itself;
        let outcome = if is_unknown { Err(Unknown) } else { outcome };
        if outcome == Err(Unknown) {
            host.note(Event::OutcomeUnknown);
        }
        let at = host.now();
        if self.sent.is_none() {
            self.waits.count_until(at);
        }
        let end =
            StepEnd { at, waits: self.waits, owner: self.last_owner, stream: Some(self.hash) };
        self.outcome.send((outcome, self.tag), end);
    }

    /// When the call arrived, if it is a change that a patient client has sent by itself.
    pub(super) fn arrived_from_patient_client(&self) -> Option<Instant> {
        place_in_catch_up(&self.call, self.patience, self.arrived)
    }

    pub(super) fn is_change(&self) -> bool {
        self.call.kind.is_change()
    }

    pub(super) fn has_key(&self) -> bool {
        self.call.kind.stamp().is_some_and(Stamp::is_key)
    }

    pub(super) fn is_ordered(&self) -> bool {
        self.call.is_ordered()
    }

    pub(super) fn is_tail(&self) -> bool {
        matches!(self.call.kind, CallKind::Subscribe(..))
    }

    /// The route that the call takes in place of its stream's, if any.
    pub(super) fn detour(&self, route: &CallRoute, pool: &PeerPool) -> Option<CallRoute> {
        self.is_tail().then(|| route.detour_for_tails(pool))?
    }

    /// Whether the client has stopped waiting for the outcome.
    pub(super) fn is_cancelled(&self) -> bool {
        self.outcome.is_closed()
    }

    /// Whether the call is neither deferred nor in flight on an open link.
    pub(super) fn is_held(&self) -> bool {
        self.deferral.is_none() && self.sent.as_ref().is_none_or(|(link, _)| link.is_closed())
    }

    pub(super) fn is_in_flight_on(&self, link: &Arc<PeerLink>, epoch: StreamEpoch) -> bool {
        self.sent.as_ref().is_some_and(|(own, at)| Arc::ptr_eq(own, link) && at.epoch == epoch)
    }

    /// Whether this is a change that some attempt so far may have applied.
    pub(super) fn may_have_applied(&self) -> bool {
        self.is_change() && (self.sent.is_some() || self.call.first_sent.is_some())
    }

    /// Whether the relay must keep this from being decided after a later call. It need not for a
    /// producer's append that only the producer's next ones follow: the owner orders those.
    pub(super) fn must_not_be_overtaken(&self) -> bool {
        self.is_ordered()
            && (self.call.kind.stamp().is_none() || self.successors != Successors::None)
    }

    /// Whether this and `previous` are consecutive appends of one producer.
    pub(super) fn is_next_append_after(&self, previous: &Self) -> bool {
        let stamps = self.call.kind.stamp().zip(previous.call.kind.stamp());
        stamps.is_some_and(|(next, previous)| {
            (&next.producer, next.epoch) == (&previous.producer, previous.epoch)
                && next.counter.checked_sub(1) == Some(previous.counter)
        })
    }
}
