//! Calls on their way to an owner and back. Changes to one stream are sent in the order in which
//! they were submitted. Calls that cannot go just now are [`held`](super::held), and those
//! that an owner has no room for are [deferred](super::pacer).

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use freshet_admission::{MemoryPermit, MemoryPool, Patience};
use freshet_core::stream::fork::ForkReply;
use freshet_core::stream::{Answer, Op, Outcome, Read, Refusal, Shortage};
use freshet_core::{LogicalTime, NameHash, StreamEpoch, StreamId, StreamName};
use freshet_host::{Event, Instant};
use futures::FutureExt;
use hashbrown::HashTable;
use tokio::sync::oneshot;

use super::Relay;
use super::link::Link;
use super::pacer::Deferral;
use super::series::{Sequel, SeriesId};
use crate::admission::{Requester, TrafficClass};
use crate::peer::wire::{Call, CallKey, CallKind};

/// A little under the 10 s within which a client is promised an answer.
pub(super) const PATIENCE: Duration = Duration::from_millis(9500);
/// What a call gets even if its request has queued for all that time: enough to become durable.
pub(super) const LEAST_PATIENCE: Duration = Duration::from_millis(1500);

#[derive(Default)]
pub(super) struct Queues {
    pub by_hash: HashTable<Queue>,
    shut: bool,
}

/// The calls for one name, in the order of their serials.
pub(super) struct Queue {
    pub hash: NameHash,
    pub calls: VecDeque<Pending>,
    /// The highest serial of a change that is no longer out, and may have been done.
    pub last_change_done: u64,
}

pub(super) struct Pending {
    /// Its epoch is the earliest that the call may still be sent to.
    pub call: Call,
    /// The link that it is out on, and a moment no later than its sending.
    pub sent: Option<(Arc<Link>, LogicalTime)>,
    pub series: Option<SeriesId>,
    pub sequel: Sequel,
    patience: Patience,
    /// Set while the [pacer](super::pacer) has it.
    pub deferral: Option<Deferral>,
    pub deadline: Instant,
    pub done: oneshot::Sender<Outcome>,
    _memory: MemoryPermit,
}

/// Where a name's calls can go just now.
pub(super) enum Route {
    Open(Arc<Link>, StreamEpoch),
    Blocked,
    Stopped(String),
}

pub(crate) type Answering = futures::future::Map<
    oneshot::Receiver<Outcome>,
    fn(Result<Outcome, oneshot::error::RecvError>) -> Outcome,
>;

impl Queue {
    /// To be called when nothing more will be heard of a call's last sending.
    pub fn note_outcome(&mut self, pending: &Pending) {
        if pending.may_have_applied() {
            self.last_change_done = self.last_change_done.max(pending.call.id.serial);
        }
    }

    /// The change that the call at `index` must not overtake. A read may overtake any.
    fn change_before(&self, index: usize) -> Option<&Pending> {
        let is_change = |pending: &&Pending| pending.call.kind.is_change();
        self.calls.get(index).filter(is_change)?;
        self.calls.range(..index).rev().find(is_change)
    }
}

impl Pending {
    pub fn is_out_on(&self, link: &Arc<Link>, epoch: StreamEpoch) -> bool {
        self.sent.as_ref().is_some_and(|(own, at)| Arc::ptr_eq(own, link) && at.epoch == epoch)
    }

    /// Sends the call if the tenure is one that it may go to.
    pub fn send(&mut self, link: &Arc<Link>, epoch: StreamEpoch) {
        if epoch >= self.call.epoch {
            self.call.epoch = epoch;
            self.sent = Some((link.clone(), LogicalTime { epoch, batch: link.durable() }));
            link.call(self.call.clone());
        }
    }

    fn may_have_applied(&self) -> bool {
        self.call.kind.is_change() && (self.sent.is_some() || self.call.first_sent.is_some())
    }
}

impl Relay {
    pub fn submit(
        self: &Arc<Self>,
        requester: impl Into<Requester>,
        name: StreamName,
        kind: CallKind,
    ) -> Answering {
        self.enqueue(requester.into(), name, kind, None)
    }

    /// Where calls are counted. They are never refused for it: the port stops reading instead.
    pub(super) fn memory(&self) -> &Arc<MemoryPool> {
        self.context.admission.requests.memory()
    }

    pub(super) fn enqueue(
        self: &Arc<Self>,
        Requester { tenant, patience, arrived }: Requester,
        name: StreamName,
        kind: CallKind,
        series: Option<SeriesId>,
    ) -> Answering {
        let (done, answer) = oneshot::channel();
        let answer =
            answer.map((|answer| answer.unwrap_or(Err(Refusal::Unknown))) as fn(Result<_, _>) -> _);
        let hash = self.context.hash(&name);
        let mut queues = self.calls.lock(hash);
        if queues.shut {
            let _ = done.send(Err(Refusal::Unavailable));
            return answer;
        }
        let is_urgent = matches!(kind, CallKind::Follow(Read { stream: Some(_), .. }));
        let class = TrafficClass { tenant, is_urgent };
        let now = self.context.host.now();
        let pending = Pending {
            _memory: self.memory().charge(tenant, kind.bytes()),
            call: Call {
                id: self.mint_id(),
                name,
                epoch: StreamEpoch(0),
                first_sent: None,
                class,
                kind,
            },
            sent: None,
            series,
            sequel: Sequel::None,
            patience,
            deferral: None,
            deadline: (arrived.unwrap_or(now) + PATIENCE).max(now + LEAST_PATIENCE),
            done,
        };
        let route = self.route(hash);
        let pushback = self.pushback(&route, &pending.call, patience);
        if let Some(shortage) = pushback.filter(|_| patience == Patience::GivesUp) {
            self.complete(pending, Err(Refusal::Overloaded(shortage)));
            return answer;
        }

        let rehash = |queue: &Queue| self.queue_hash(queue.hash);
        let found = queues.by_hash.entry(self.queue_hash(hash), |q| q.hash == hash, rehash);
        let queue = found
            .or_insert_with(|| Queue {
                hash,
                calls: VecDeque::with_capacity(1),
                last_change_done: 0,
            })
            .into_mut();
        pending.follow(&mut queue.calls);
        queue.calls.push_back(pending);
        let last = queue.calls.len() - 1;
        self.dispatch(queue, last, &route, pushback);
        answer
    }

    /// Sends the call at `index` of the queue, unless it must be deferred or held.
    pub(super) fn dispatch(
        &self,
        queue: &mut Queue,
        index: usize,
        route: &Route,
        pushback: Option<Shortage>,
    ) {
        if let Route::Open(link, epoch) = route {
            let previous = queue.change_before(index);
            let is_in_order = previous.is_none_or(|change| change.is_out_on(link, *epoch));
            let deferred_for =
                previous.and_then(|change| change.deferral.as_ref()).map(|it| it.shortage);
            if let Some(shortage) = pushback.or(deferred_for) {
                return self.pacer.defer(&mut queue.calls[index], queue.hash, link, shortage);
            }
            if is_in_order {
                queue.calls[index].send(link, *epoch);
            }
        }
        queue.calls[index].deferral = None;
        if queue.calls[index].sent.is_none() {
            self.context.host.note(Event::CallHeld);
            self.hold(route.hindrance());
        }
    }

    /// A queue's place in its table. Names with one [`NameHash`] share a queue, like calls for one name.
    fn queue_hash(&self, hash: NameHash) -> u64 {
        self.context.hasher.hash(hash.0.to_le_bytes())
    }

    pub(super) fn mint_id(&self) -> StreamId {
        StreamId { node: self.links.own_epoch(), serial: self.serial.fetch_add(1, Relaxed) }
    }

    /// Tells the owner that nobody here follows the stream any more.
    pub(super) fn unfollow(self: &Arc<Self>, name: StreamName, hash: NameHash) {
        // Under this lock it cannot overtake a call to follow that is just being sent.
        let _order = self.calls.lock(hash);
        let (owner, epoch) = self
            .context
            .map_watcher
            .peek(|map| (map.shard_of(hash).owner(), map.shard_of(hash).epoch));
        if let Some(link) = owner.and_then(|owner| self.links.get(owner)) {
            link.call(Call::internal(name, epoch, CallKind::Unfollow));
        }
    }

    pub(super) fn route(self: &Arc<Self>, hash: NameHash) -> Route {
        let (owner, epoch) = self.context.map_watcher.peek(|map| {
            let shard = map.shard_of(hash);
            let live = shard.owner().filter(|&owner| map.is_live(owner));
            // A stopped shard can have a live owner: during a retry, or after a failed audit.
            let serving = live.filter(|_| map.stop_reason(shard).is_none());
            (serving.ok_or_else(|| map.outage(shard)), shard.epoch)
        });
        match owner {
            Ok(owner) => match self.link(owner) {
                Some(link) if link.is_lively() => Route::Open(link, epoch),
                _ => Route::Blocked,
            },
            Err(outage) => outage.map_or(Route::Blocked, Route::Stopped),
        }
    }

    /// Runs `act` on the calls for a name, if there are any.
    pub(super) fn with_queue(&self, hash: NameHash, act: impl FnOnce(&mut Queue)) {
        let mut queues = self.calls.lock(hash);
        let Ok(mut entry) = queues.by_hash.find_entry(self.queue_hash(hash), |q| q.hash == hash)
        else {
            return;
        };
        act(entry.get_mut());
        if entry.get().calls.is_empty() {
            entry.remove();
        }
    }

    /// Runs `act` on the queue of the call with this ticket and its place there, if it is still pending.
    pub(super) fn with_call(&self, ticket: CallKey, act: impl FnOnce(&mut Queue, usize)) {
        self.with_queue(ticket.hash, |queue| {
            if let Ok(at) = queue.calls.binary_search_by_key(&ticket.serial, |it| it.call.id.serial)
            {
                act(queue, at);
            }
        });
    }

    /// The same, if the call is out on `link`.
    fn with_sent_call(
        &self,
        link: &Arc<Link>,
        ticket: CallKey,
        act: impl FnOnce(&mut Queue, usize),
    ) {
        self.with_call(ticket, |queue, at| {
            if queue.calls[at].sent.as_ref().is_some_and(|(own, _)| Arc::ptr_eq(own, link)) {
                act(queue, at);
            }
        });
    }

    pub(super) fn answer(self: &Arc<Self>, link: &Arc<Link>, ticket: CallKey, outcome: Outcome) {
        self.with_sent_call(link, ticket, |queue, at| {
            if let Err(Refusal::Overloaded(shortage)) = outcome
                && queue.calls[at].patience == Patience::Waits
            {
                return self.pacer.defer(&mut queue.calls[at], ticket.hash, link, shortage);
            }
            let mut pending = queue.calls.remove(at).expect("it has just been found");
            queue.note_outcome(&pending);
            pending.sent = None;
            pending.pass(queue.calls.range_mut(..at));
            let is_read =
                matches!(pending.call.kind, CallKind::Do(Op::Read(_)) | CallKind::Follow(_));
            match outcome {
                Ok(Answer::Fork(word)) if is_read => self.complete_elsewhere(pending, *word),
                outcome => self.complete(pending, outcome),
            }
        });
    }

    /// Sees a read through that its owner has referred to the fork's source.
    fn complete_elsewhere(self: &Arc<Self>, pending: Pending, word: ForkReply) {
        let ForkReply::Inherited { info, source, source_range } = word else {
            return self.complete(pending, Err(Refusal::Unavailable));
        };
        let this = self.clone();
        self.context.host.detach(async move {
            let Call { name, class, .. } = &pending.call;
            let read = this.read_inherited(class.tenant, name, info, source, source_range);
            let outcome =
                this.context.host.timeout(pending.deadline - this.context.host.now(), read).await;
            this.complete(pending, outcome.unwrap_or(Err(Refusal::Unavailable)));
        });
    }

    pub(super) fn turn_back(&self, link: &Arc<Link>, ticket: CallKey) {
        self.with_sent_call(link, ticket, |Queue { calls, .. }, at| {
            (calls[at].sent, calls[at].call.epoch) = (None, calls[at].call.epoch + 1);
        });
        self.stir();
    }

    pub(super) fn complete(&self, pending: Pending, outcome: Outcome) {
        use Refusal::{Damaged, Overloaded, StaleProducer, StoreFull, Unavailable, Unknown};
        // These refusals, unlike the others, do not show that no earlier sending took effect.
        let inconclusive = matches!(
            outcome,
            Err(Overloaded(_) | Unavailable | StoreFull | Damaged(_) | StaleProducer { .. })
        );
        let outcome =
            if inconclusive && pending.may_have_applied() { Err(Unknown) } else { outcome };
        if outcome == Err(Unknown) {
            self.context.host.note(Event::OutcomeUnknown);
        }
        let _ = pending.done.send(outcome);
    }

    pub(super) fn abandon_calls(&self) {
        for mut queues in self.calls.each() {
            queues.shut = true;
            for pending in queues.by_hash.drain().flat_map(|queue| queue.calls) {
                self.complete(pending, Err(Refusal::Unavailable));
            }
        }
    }

    pub(super) fn is_shut(&self, hash: NameHash) -> bool {
        self.calls.lock(hash).shut
    }
}
