//! The table of pending calls: where a call is submitted and sent, and where its answer finds it.

use std::mem::take;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use freshet_admission::{MemoryPool, Patience};
use freshet_core::stream::fork::ForkReply;
use freshet_core::stream::{Answer, Op, Outcome, Read, Refusal, Shortage, Terms};
use freshet_core::{NameHash, StreamEpoch, StreamId, StreamName, StreamTag};
use freshet_host::{Event, Instant};
use hashbrown::HashTable;

use super::future::CallFuture;
use super::hold_signal::HoldSignal;
use super::pacer::CallPacer;
use super::pending::{OrderGroup, RelayedCall, Successors};
use super::queue::CallQueue;
use super::route::CallRoute;
use crate::admission::{Requester, TrafficClass};
use crate::context::NodeContext;
use crate::peer::wire::{Call, CallKey, CallKind};
use crate::relay::peers::{PeerLink, PeerPool};
use crate::stripes::Stripes;

pub(crate) struct CallTable {
    pub context: Arc<NodeContext>,
    pub pool: Arc<PeerPool>,
    pub hold_signal: Arc<HoldSignal>,
    pub(super) pacer: CallPacer,
    stripes: Stripes<CallStripe>,
    next_serial: AtomicU64,
}

#[derive(Default)]
struct CallStripe {
    queues: HashTable<CallQueue>,
    is_shut_down: bool,
}

impl CallTable {
    pub fn new(context: Arc<NodeContext>, pool: Arc<PeerPool>) -> Self {
        Self {
            pacer: CallPacer::new(context.admission.clone()),
            // A cluster that is made anew, or restored, uses the same node epochs again. Its streams must
            // not get the IDs, and so the offsets, of the earlier cluster's.
            next_serial: AtomicU64::new(context.host.random() >> 32),
            context,
            pool,
            hold_signal: Arc::default(),
            stripes: Stripes::default(),
        }
    }

    /// Starts a call. It has been sent, held or deferred by the time this returns.
    pub fn submit(
        &self,
        requester: impl Into<Requester>,
        name: StreamName,
        kind: CallKind,
    ) -> CallFuture {
        self.submit_in_group(requester.into(), name, kind, Terms::default(), None)
    }

    /// Starts a call that is refused unless its stream meets the `terms`.
    pub fn submit_conditional(
        &self,
        requester: Requester,
        name: StreamName,
        kind: CallKind,
        terms: Terms,
    ) -> CallFuture {
        self.submit_in_group(requester, name, kind, terms, None)
    }

    pub(super) fn submit_in_group(
        &self,
        requester: Requester,
        name: StreamName,
        kind: CallKind,
        terms: Terms,
        group: Option<OrderGroup>,
    ) -> CallFuture {
        let Requester { tenant, patience, arrived, .. } = requester;
        let (outcome, future) = CallFuture::channel();
        let hash = self.context.hash(&name);
        let mut stripe = self.stripes.lock(hash);
        if stripe.is_shut_down {
            let _ = outcome.send((Err(Refusal::Unavailable), StreamTag::ANY));
            return future;
        }
        // A read that names its stream's ID comes from a tail that has fallen behind.
        let is_urgent = matches!(kind, CallKind::Subscribe(Read { stream: Some(_), .. }, _));
        let class = TrafficClass { tenant, is_urgent, is_ordered: group.is_some() };
        let id = self.next_id();
        let pending = RelayedCall {
            _memory: self.memory().charge(tenant, kind.bytes()),
            call: Call { id, name, epoch: StreamEpoch(0), first_sent: None, terms, class, kind },
            sent: None,
            group,
            successors: Successors::None,
            patience,
            deferral: None,
            arrived,
            first_epoch: None,
            deadline: requester.deadline(self.context.host.now()),
            lease_end: Instant::default(),
            tag: StreamTag::ANY,
            outcome,
        };
        let route = self.route_of(&pending, hash);
        let backpressure = self.pacer.backpressure(&route, &pending);
        if let Some(shortage) = backpressure.filter(|_| patience == Patience::GivesUp) {
            pending.complete(&self.context.host, Err(Refusal::Overloaded(shortage)));
            return future;
        }

        let rehash = |queue: &CallQueue| self.table_hash(queue.hash);
        let entry = stripe.queues.entry(self.table_hash(hash), |queue| queue.hash == hash, rehash);
        let queue = entry.or_insert_with(|| CallQueue::new(hash)).into_mut();
        let index = queue.push(pending);
        self.dispatch(queue, index, &route, backpressure);
        future
    }

    /// Sends the call at `index` of the queue, unless it must be deferred or held.
    pub(super) fn dispatch(
        &self,
        queue: &mut CallQueue,
        index: usize,
        route: &CallRoute,
        backpressure: Option<Shortage>,
    ) {
        let hash = queue.hash;
        if let CallRoute::Open(link, epoch) = route {
            let previous = queue.ordered_before(index);
            let is_in_order = previous.is_none_or(|it| it.is_in_flight_on(link, *epoch));
            let previous_shortage = previous.and_then(|it| Some(it.deferral.as_ref()?.shortage));
            if let Some(shortage) = backpressure.or(previous_shortage) {
                return queue.update(index, |it| self.pacer.defer(it, hash, link, shortage));
            }
            if is_in_order {
                queue.update(index, |it| it.send(link, *epoch, self.context.host.now()));
            }
        }
        queue.update(index, |pending| {
            if let CallRoute::TailsOnly(link, epoch) = route
                && pending.is_tail()
            {
                pending.send(link, *epoch, self.context.host.now());
            }
            pending.deferral = None;
            if pending.sent.is_none() {
                let epoch = self.context.map_watcher.peek(|map| map.shard_of(hash).epoch);
                pending.first_epoch.get_or_insert(epoch);
                self.context.host.note(Event::CallHeld);
                self.hold_signal.raise(route.hold_reason());
            }
        });
    }

    /// Takes an owner's answer, and completes or defers the call. A read that the owner has referred
    /// to a fork's source goes to `on_referral` instead, which must complete it.
    pub fn receive_answer(
        &self,
        link: &Arc<PeerLink>,
        key: CallKey,
        outcome: Outcome,
        tag: StreamTag,
        on_referral: impl FnOnce(RelayedCall, ForkReply),
    ) {
        self.with_call_in_flight(link, key, |queue, index| {
            let shortage = match outcome {
                Err(Refusal::Overloaded(shortage)) => Some(shortage),
                _ => queue.refusal_before_read(index),
            };
            if let Some(shortage) = shortage
                && queue.calls()[index].patience == Patience::Waits
            {
                return queue.update(index, |it| self.pacer.defer(it, key.hash, link, shortage));
            }
            let mut pending = queue.remove_answered(index);
            pending.tag = tag;
            let is_read =
                matches!(pending.call.kind, CallKind::Do(Op::Read(_)) | CallKind::Subscribe(..));
            match outcome {
                Ok(Answer::Fork(referral)) if is_read => on_referral(pending, *referral),
                outcome => pending.complete(&self.context.host, outcome),
            }
        });
    }

    /// Holds a call that its owner has turned away, until the map shows a later epoch of its shard.
    pub fn receive_not_owner(&self, link: &Arc<PeerLink>, key: CallKey) {
        self.with_call_in_flight(link, key, |queue, index| {
            queue.update(index, |pending| {
                pending.sent = None;
                pending.call.epoch = pending.call.epoch + 1;
            });
        });
        self.hold_signal.request_scan();
    }

    /// Tells a stream's owner that no reader on this node needs its updates any more.
    pub fn unsubscribe(&self, name: StreamName, hash: NameHash) {
        // Under this lock, the message cannot overtake a subscription that is just being sent.
        let _stripe = self.stripes.lock(hash);
        let (owner, epoch) = self.context.map_watcher.peek(|map| {
            let shard = map.shard_of(hash);
            (shard.owner(), shard.epoch)
        });
        let Some(owner) = owner else { return };
        let call = Call::internal(name, epoch, CallKind::Unsubscribe);
        for link in [self.pool.table.link(owner), self.pool.table.tail_link(owner)].iter().flatten()
        {
            link.send_call(&call, None);
        }
    }

    /// Fails every pending call, and all that are submitted later. A change that has been sent fails only
    /// at its deadline, since its owner may decide it until then.
    pub fn shut_down(&self) {
        let mut sent = Vec::new();
        for mut stripe in self.stripes.each() {
            stripe.is_shut_down = true;
            for pending in stripe.queues.drain().flat_map(|mut queue| take(queue.calls_mut())) {
                if pending.may_have_applied() {
                    sent.push(pending);
                } else {
                    pending.complete(&self.context.host, Err(Refusal::Unavailable));
                }
            }
        }
        sent.sort_by_key(|pending| (pending.deadline, pending.call.id));
        let host = self.context.host.clone();
        self.context.host.detach(async move {
            for pending in sent {
                host.sleep(pending.deadline - host.now()).await;
                pending.complete(&host, Err(Refusal::Unavailable));
            }
        });
    }

    pub fn is_shut_down(&self, hash: NameHash) -> bool {
        self.stripes.lock(hash).is_shut_down
    }

    /// The pool that pending calls count against. No call is refused when it is full: the HTTP
    /// server stops reading requests instead.
    pub fn memory(&self) -> &Arc<MemoryPool> {
        self.context.admission.requests.memory()
    }

    /// A number that is higher than any that this process has used for a call or a request.
    pub fn next_serial(&self) -> u64 {
        self.next_serial.fetch_add(1, Relaxed)
    }

    /// An ID for a call or a stream, which is unique in the cluster's life.
    pub fn next_id(&self) -> StreamId {
        StreamId { node: self.pool.table.own_epoch(), serial: self.next_serial() }
    }

    /// Whether a tail's read for this hash could be sent to its owner now.
    pub fn has_route_for_tails(&self, hash: NameHash) -> bool {
        matches!(self.route(hash), CallRoute::Open(..) | CallRoute::TailsOnly(..))
    }

    /// Whether tails' reads for this hash go over a tail link now.
    pub fn has_tail_link(&self, hash: NameHash) -> bool {
        let owner = self.context.map_watcher.peek(|map| map.shard_of(hash).owner());
        owner.is_some_and(|owner| self.pool.table.tail_link(owner).is_some())
    }

    pub(super) fn route(&self, hash: NameHash) -> CallRoute {
        CallRoute::find(&self.context, &self.pool, hash)
    }

    pub(super) fn route_of(&self, pending: &RelayedCall, hash: NameHash) -> CallRoute {
        let route = self.route(hash);
        pending.detour(&route, &self.pool).unwrap_or(route)
    }

    /// The queues that have a call for which `test` holds, ordered by the age of the oldest such call.
    pub(super) fn find_queues(&self, test: impl Fn(&RelayedCall) -> bool) -> Vec<NameHash> {
        let mut found = Vec::new();
        for stripe in self.stripes.each() {
            found.extend(stripe.queues.iter().filter_map(|queue| {
                let oldest = queue.calls().iter().find(|pending| test(pending))?;
                Some((oldest.call.id.serial, queue.hash))
            }));
        }
        found.sort_unstable();
        found.into_iter().map(|(_, hash)| hash).collect()
    }

    /// Runs `act` on a stream's queue, if it has one, and removes the queue if that empties it.
    pub(super) fn with_queue(&self, hash: NameHash, act: impl FnOnce(&mut CallQueue)) {
        let mut stripe = self.stripes.lock(hash);
        let entry = stripe.queues.find_entry(self.table_hash(hash), |queue| queue.hash == hash);
        let Ok(mut entry) = entry else { return };
        act(entry.get_mut());
        if entry.get().calls().is_empty() {
            entry.remove();
        }
    }

    /// Runs `act` on a call's queue and its index there, if the call is still pending.
    pub(super) fn with_call(&self, key: CallKey, act: impl FnOnce(&mut CallQueue, usize)) {
        self.with_queue(key.hash, |queue| {
            if let Some(index) = queue.position(key.serial) {
                act(queue, index);
            }
        });
    }

    /// Like [`Self::with_call`], but only if the call is in flight on `link`.
    fn with_call_in_flight(
        &self,
        link: &Arc<PeerLink>,
        key: CallKey,
        act: impl FnOnce(&mut CallQueue, usize),
    ) {
        self.with_call(key, |queue, index| {
            if queue.calls()[index].sent.as_ref().is_some_and(|(own, _)| Arc::ptr_eq(own, link)) {
                act(queue, index);
            }
        });
    }

    fn table_hash(&self, hash: NameHash) -> u64 {
        self.context.hasher.hash(hash.0.to_le_bytes())
    }
}
