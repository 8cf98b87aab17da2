//! Calls on their way to an owner and back. Changes to one stream are sent in the order in which
//! they were submitted. Calls that cannot go just now are [`held`](super::held).

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use freshet_admission::{Permit, Tenant};
use freshet_core::stream::fork::Word;
use freshet_core::stream::{Answer, Op, Outcome, Refusal};
use freshet_core::{Moment, NameHash, StreamEpoch, StreamId, StreamName};
use freshet_host::{Event, Instant};
use futures::FutureExt;
use hashbrown::HashTable;
use tokio::sync::oneshot;

use super::Relay;
use super::series::{Sequel, SeriesId};
use crate::admission::{Applicant, TrafficClass};
use crate::peer::Link;
use crate::peer::wire::{Call, Errand, Ticket};

/// A little under the 10 s within which a client is promised an answer.
pub(super) const PATIENCE: Duration = Duration::from_millis(9500);

#[derive(Default)]
pub(super) struct Queues {
    pub by_hash: HashTable<Queue>,
    shut: bool,
}

/// The calls for one name, in the order of their serials.
pub(super) struct Queue {
    pub hash: NameHash,
    pub calls: VecDeque<Pending>,
}

pub(super) struct Pending {
    /// Its epoch is the earliest that the call may still be sent to.
    pub call: Call,
    /// The link that it is out on, and a moment no later than its sending.
    pub sent: Option<(Arc<Link>, Moment)>,
    pub series: Option<SeriesId>,
    pub sequel: Sequel,
    /// Since when its stream has been asking in vain.
    since: Instant,
    pub deadline: Instant,
    pub done: oneshot::Sender<Outcome>,
    _memory: Permit,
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

impl Pending {
    pub fn is_out_on(&self, link: &Arc<Link>, epoch: StreamEpoch) -> bool {
        self.sent.as_ref().is_some_and(|(own, at)| Arc::ptr_eq(own, link) && at.epoch == epoch)
    }

    /// Sends the call if the tenure is one that it may go to.
    pub fn send(&mut self, link: &Arc<Link>, epoch: StreamEpoch) {
        if epoch >= self.call.epoch {
            self.call.epoch = epoch;
            self.sent = Some((link.clone(), Moment { epoch, batch: link.durable() }));
            link.call(self.call.clone());
        }
    }

    fn may_have_applied(&self) -> bool {
        self.call.errand.is_change() && (self.sent.is_some() || self.call.first_sent.is_some())
    }
}

impl Relay {
    pub fn submit(self: &Arc<Self>, tenant: Tenant, name: StreamName, errand: Errand) -> Answering {
        self.enqueue(tenant, name, errand, None, None)
    }

    /// A call that another has led to counts as having waited `since` that one has.
    pub(super) fn enqueue(
        self: &Arc<Self>,
        tenant: Tenant,
        name: StreamName,
        errand: Errand,
        since: Option<Instant>,
        series: Option<SeriesId>,
    ) -> Answering {
        let (done, answer) = oneshot::channel();
        let answer =
            answer.map((|answer| answer.unwrap_or(Err(Refusal::Unknown))) as fn(Result<_, _>) -> _);
        let hash = self.base.hash(&name);
        let mut queues = self.calls.lock(hash);
        let (now, applicant) = (self.base.host.now(), Applicant::new(hash, &errand));
        let since = self.line.leave(applicant, now).min(since.unwrap_or(now));
        let class = TrafficClass { tenant, priority: applicant.priority(now - since) };
        if queues.shut {
            let _ = done.send(Err(Refusal::Unavailable));
            return answer;
        }
        let route = self.route(hash);
        // An owner that others overload pushes back through its links, on those who ask the most.
        let is_shed = matches!(&route, Route::Open(link, _) if link.is_backlogged())
            && self.memory.is_heavy_user(tenant)
            && !applicant.is_starving(now - since);
        let Some(memory) = class.try_take(&self.memory, errand.bytes()).filter(|_| !is_shed) else {
            self.line.join(applicant, since, now);
            self.base.host.note(Event::Overloaded);
            let _ = done.send(Err(Refusal::Overloaded));
            return answer;
        };
        let id = self.mint_id();
        let call = Call { id, name, epoch: StreamEpoch(0), first_sent: None, class, errand };
        let deadline = now + PATIENCE;
        let (sent, sequel) = (None, Sequel::None);
        let mut pending =
            Pending { call, sent, series, sequel, since, deadline, done, _memory: memory };

        let rehash = |queue: &Queue| self.queue_hash(queue.hash);
        let found = queues.by_hash.entry(self.queue_hash(hash), |q| q.hash == hash, rehash);
        let queue =
            found.or_insert_with(|| Queue { hash, calls: VecDeque::with_capacity(1) }).into_mut();
        if let Route::Open(link, epoch) = &route {
            let mut changes =
                queue.calls.iter().rev().filter(|earlier| earlier.call.errand.is_change());
            if !pending.call.errand.is_change()
                || changes.next().is_none_or(|e| e.is_out_on(link, *epoch))
            {
                pending.send(link, *epoch);
            }
        }
        if pending.sent.is_none() {
            self.base.host.note(Event::CallHeld);
            self.hold(route.hindrance());
        }
        pending.follow(&mut queue.calls);
        queue.calls.push_back(pending);
        answer
    }

    /// A queue's place in its table. Names with one [`NameHash`] share a queue, like calls for one name.
    fn queue_hash(&self, hash: NameHash) -> u64 {
        self.base.hasher.hash(hash.0.to_le_bytes())
    }

    pub(super) fn mint_id(&self) -> StreamId {
        StreamId { node: self.links.own_epoch(), serial: self.serial.fetch_add(1, Relaxed) }
    }

    /// Tells the owner that nobody here follows the stream any more.
    pub(super) fn unfollow(self: &Arc<Self>, name: StreamName, hash: NameHash) {
        // Under this lock it cannot overtake a call to follow that is just being sent.
        let _order = self.calls.lock(hash);
        let (owner, epoch) =
            self.base.follower.peek(|map| (map.shard_of(hash).owner(), map.shard_of(hash).epoch));
        if let Some(link) = owner.and_then(|owner| self.links.get(owner)) {
            link.call(Call::internal(name, epoch, Errand::Unfollow));
        }
    }

    pub(super) fn route(self: &Arc<Self>, hash: NameHash) -> Route {
        let (owner, epoch) = self.base.follower.peek(|map| {
            let shard = map.shard_of(hash);
            let live = shard.owner().filter(|&owner| map.is_live(owner));
            // A stopped shard can have a live owner: during a retry, or after a failed audit.
            let serving = live.filter(|_| map.stop(shard).is_none());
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

    /// Runs `act` on the call with this ticket and its place in its queue, if it is out on `link`.
    fn with_call(
        &self,
        link: &Arc<Link>,
        ticket: Ticket,
        act: impl FnOnce(&mut VecDeque<Pending>, usize),
    ) {
        let mut queues = self.calls.lock(ticket.hash);
        let Ok(mut entry) =
            queues.by_hash.find_entry(self.queue_hash(ticket.hash), |q| q.hash == ticket.hash)
        else {
            return;
        };
        let calls = &mut entry.get_mut().calls;
        if let Ok(at) = calls.binary_search_by_key(&ticket.serial, |pending| pending.call.id.serial)
            && calls[at].sent.as_ref().is_some_and(|(own, _)| Arc::ptr_eq(own, link))
        {
            act(calls, at);
        }
        if calls.is_empty() {
            entry.remove();
        }
    }

    pub(super) fn answer(self: &Arc<Self>, link: &Arc<Link>, ticket: Ticket, outcome: Outcome) {
        self.with_call(link, ticket, |calls, at| {
            let mut pending = calls.remove(at).expect("it has just been found");
            pending.sent = None;
            pending.pass(calls.range_mut(..at));
            let is_read =
                matches!(pending.call.errand, Errand::Do(Op::Read(_)) | Errand::Follow(_));
            match outcome {
                Ok(Answer::Word(word)) if is_read => self.complete_elsewhere(pending, *word),
                outcome => self.conclude(pending, outcome),
            }
        });
    }

    /// Sees a read through that its owner has referred to the fork's source.
    fn complete_elsewhere(self: &Arc<Self>, pending: Pending, word: Word) {
        let Word::Inherited { info, source, loan } = word else {
            return self.complete(pending, Err(Refusal::Unavailable));
        };
        let this = self.clone();
        self.base.host.detach(async move {
            let Call { name, class, .. } = &pending.call;
            let read = this.read_inherited(class.tenant, name, info, source, loan, pending.since);
            let outcome =
                this.base.host.timeout(pending.deadline - this.base.host.now(), read).await;
            this.conclude(pending, outcome.unwrap_or(Err(Refusal::Unavailable)));
        });
    }

    pub(super) fn turn_back(&self, link: &Arc<Link>, ticket: Ticket) {
        self.with_call(link, ticket, |calls, at| {
            (calls[at].sent, calls[at].call.epoch) = (None, calls[at].call.epoch + 1);
        });
        self.stir();
    }

    /// Completes a call that has been answered. One that found no room keeps its place in the line.
    fn conclude(&self, pending: Pending, outcome: Outcome) {
        if matches!(outcome, Err(Refusal::Overloaded)) {
            let applicant =
                Applicant::new(self.base.hash(&pending.call.name), &pending.call.errand);
            self.line.join(applicant, pending.since, self.base.host.now());
        }
        self.complete(pending, outcome);
    }

    pub(super) fn complete(&self, pending: Pending, outcome: Outcome) {
        use Refusal::{Damaged, Overloaded, StaleProducer, StoreFull, Unavailable, Unknown};
        // These refusals, unlike the others, do not show that no earlier sending took effect.
        let inconclusive = matches!(
            outcome,
            Err(Overloaded | Unavailable | StoreFull | Damaged(_) | StaleProducer { .. })
        );
        let outcome =
            if inconclusive && pending.may_have_applied() { Err(Unknown) } else { outcome };
        if outcome == Err(Unknown) {
            self.base.host.note(Event::OutcomeUnknown);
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
