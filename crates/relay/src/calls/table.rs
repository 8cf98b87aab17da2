//! The table of pending calls: where a call is submitted and sent, and where its answer finds it.

use std::collections::BTreeSet;
use std::mem::take;
use std::num::NonZeroU64;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};

use freshet_admission::{MemoryPool, Patience, RequestArrival};
use freshet_core::cluster::ClusterVersion;
use freshet_core::stream::fork::ForkReply;
use freshet_core::stream::{Answer, Op, Read, Refusal, Shortage, Terms};
use freshet_core::{BatchNo, LogicalTime, NameHash, NodeEpoch, StreamEpoch, StreamId, StreamName};
use freshet_host::{Event, Instant};
use freshet_membership::context::NodeContext;
use freshet_membership::timing::relay::{JUST_ARRIVED_WITHIN, UNCHECKED_CHANGE_REFUSED_AFTER};
use freshet_peer::admission::{Requester, TrafficClass};
use freshet_peer::wire::{Call, CallAnswer, CallArrival, CallKey, CallKind};
use hashbrown::HashTable;
use parking_lot::{RwLock, RwLockReadGuard, RwLockWriteGuard};
use smallvec::SmallVec;

use super::flights::{Arrivals, CallFlight, LinkFlights, Submission, is_tail};
use super::group::OrderGroup;
use super::history::{ShardHistory, reached_now};
use super::hold_signal::HoldSignal;
use super::inbox::AnswerInbox;
use super::outcomes::{CallFuture, OutcomeBoard, OutcomeSender, OutcomesFuture, SubmittedCalls};
use super::pacer::CallPacer;
use super::pending::{CallOrigin, RelayedCall, deadline_at_owner};
use super::queue::CallQueue;
use super::renewal::DeadlineRenewer;
use super::route::CallRoute;
use super::route_table::RouteTable;
use crate::peers::{PeerLink, PeerPool};
use crate::stripes::Stripes;

/// The most unused room that a flight keeps. Giving back so little would cost a copy of its calls.
const SPARE_CALLS: usize = 64;

pub struct CallTable {
    pub context: Arc<NodeContext>,
    pub pool: Arc<PeerPool>,
    pub hold_signal: Arc<HoldSignal>,
    pub(super) pacer: CallPacer,
    pub(super) renewer: DeadlineRenewer,
    pub(super) history: ShardHistory,
    /// It is locked for reading by whoever adds a call or changes a queue, and for writing to recall calls.
    /// So nobody sees a stream whose calls are only partly recalled.
    routes: RwLock<RouteTable>,
    queues: Stripes<HashTable<CallQueue>>,
    /// How many streams have a queue. While none has, a new call need not look for its own.
    queue_count: AtomicUsize,
    next_serial: AtomicU64,
}

/// A call as its client gives it.
pub(super) struct NewCall {
    pub name: StreamName,
    pub kind: CallKind,
    pub terms: Terms,
    pub is_in_group: bool,
    /// Without one, a change has that of its [`Requester`].
    pub arrival: Option<RequestArrival>,
}

/// A call that has yet to be submitted.
pub struct UnsentCall(NewCall);

impl UnsentCall {
    pub fn new(name: StreamName, op: Op, terms: Terms) -> Self {
        Self::of_kind(name, CallKind::Do(op), terms)
    }

    pub(crate) fn of_kind(name: StreamName, kind: CallKind, terms: Terms) -> Self {
        Self(NewCall { name, kind, terms, is_in_group: false, arrival: None })
    }

    /// The call of a request that has its own arrival, and shares only its [`Requester`] with others.
    pub fn arrived(self, arrival: Option<RequestArrival>) -> Self {
        Self(NewCall { arrival, ..self.0 })
    }
}

/// The calls of one submission that go to one owner at once.
struct OwnerPart<'a> {
    owner: NodeEpoch,
    /// `None` if no call can be sent to the owner now.
    link: Option<(&'a Arc<PeerLink>, &'a LinkFlights)>,
    /// The owner's durable prefix, if it has that link.
    durable: Option<BatchNo>,
    calls: Vec<(NameHash, Call)>,
}

impl CallTable {
    pub fn new(context: Arc<NodeContext>, pool: Arc<PeerPool>) -> Self {
        Self {
            pacer: CallPacer::new(context.admission.clone()),
            renewer: DeadlineRenewer::default(),
            history: ShardHistory::default(),
            // A cluster that is made anew, or restored, uses the same node epochs again. Its streams must
            // not get the IDs, and so the offsets, of the earlier cluster's.
            next_serial: AtomicU64::new(context.host.random() >> 32),
            context,
            pool,
            hold_signal: Arc::default(),
            routes: RwLock::default(),
            queues: Stripes::default(),
            queue_count: AtomicUsize::new(0),
        }
    }

    /// A logical time that a shard had reached at a request's arrival. `linked` is the present one, if its owner has a link.
    fn reached_by(
        &self,
        request: RequestArrival,
        hash: NameHash,
        linked: Option<LogicalTime>,
        now: Instant,
    ) -> LogicalTime {
        let known = match now - request.earliest < JUST_ARRIVED_WITHIN {
            true => linked,
            false => self.history.reached_by(request.earliest, hash),
        };
        known.unwrap_or_else(|| reached_now(&self.context, &self.pool.table, hash))
    }

    /// Whether the call may be late, and its owner could not tell if its stream is a later one.
    fn cannot_be_checked(&self, call: &Call, arrival: RequestArrival, now: Instant) -> bool {
        now - arrival.earliest >= UNCHECKED_CHANGE_REFUSED_AFTER
            && call.late_rule().needs_creations()
            && self.context.map_watcher.peek(|map| map.version() < ClusterVersion::V4)
    }

    /// Starts a call. It has been sent, held or deferred by the time this returns.
    pub fn submit(
        &self,
        requester: impl Into<Requester>,
        name: StreamName,
        kind: CallKind,
    ) -> CallFuture {
        self.submit_conditional(requester.into(), name, kind, Terms::default())
    }

    /// Starts a call that is refused unless its stream meets the `terms`.
    pub fn submit_conditional(
        &self,
        requester: Requester,
        name: StreamName,
        kind: CallKind,
        terms: Terms,
    ) -> CallFuture {
        self.submit_unsent(requester, UnsentCall::of_kind(name, kind, terms))
    }

    pub fn submit_unsent(&self, requester: Requester, UnsentCall(call): UnsentCall) -> CallFuture {
        self.submit_all(requester, None, [call].into_iter()).into_single()
    }

    /// Starts calls whose answers go to `inbox`, each with its ticket.
    pub fn submit_to_inbox(
        &self,
        requester: Requester,
        calls: &mut Vec<(u64, UnsentCall)>,
        inbox: &Arc<AnswerInbox>,
    ) -> SubmittedCalls {
        let now = self.context.host.now();
        let board =
            OutcomeBoard::for_inbox(inbox, calls.iter().map(|it| Some(it.0)).collect(), now);
        self.start(requester, None, calls.drain(..).map(|(_, UnsentCall(call))| call), &board, now);
        SubmittedCalls(board)
    }

    pub(super) fn submit_all(
        &self,
        requester: Requester,
        group: Option<&OrderGroup>,
        calls: impl ExactSizeIterator<Item = NewCall>,
    ) -> OutcomesFuture {
        let now = self.context.host.now();
        let (board, outcomes) = OutcomeBoard::new(calls.len(), now);
        self.start(requester, group, calls, &board, now);
        outcomes
    }

    /// Starts calls in their order. Each owner's part goes in one flight, but for the calls that have to wait.
    fn start(
        &self,
        requester: Requester,
        group: Option<&OrderGroup>,
        calls: impl ExactSizeIterator<Item = NewCall>,
        board: &Arc<OutcomeBoard>,
        now: Instant,
    ) {
        let Requester { tenant, patience, arrived, .. } = requester;
        let (node, places) = (self.pool.table.own_epoch(), calls.len());
        let deadline = requester.deadline(now);
        let origin =
            CallOrigin { patience, arrived, submitted: now, deadline, group: group.cloned() };
        let first_serial = self.next_serial.fetch_add(places as u64, Relaxed);
        let submission = Submission { origin: &origin, board, first_serial, places };

        let routes = self.routes();
        let mut parts = SmallVec::<[OwnerPart; 4]>::new();
        let mut waiting = Vec::new();
        let mut waiting_streams = BTreeSet::new();
        for (place, NewCall { name, kind, terms, is_in_group, arrival }) in calls.enumerate() {
            let hash = self.context.hash(&name);
            let shard = routes.destination(hash);
            // A read that names its stream's ID comes from a tail that has fallen behind.
            let is_urgent = matches!(kind, CallKind::Subscribe(Read { stream: Some(_), .. }, _));
            let class = TrafficClass { tenant, is_urgent, is_ordered: is_in_group };
            let id = StreamId { node, serial: first_serial + place as u64 };
            let arrival = arrival.or(requester.arrival.filter(|_| kind.is_change()));
            let mut call = Call { id, terms, class, ..Call::internal(name, shard.epoch, kind) };
            if arrival.is_some_and(|arrival| self.cannot_be_checked(&call, arrival, now)) {
                let outcome = OutcomeSender::new(board, place);
                let call = RelayedCall::new(hash, call, &origin, outcome, self.memory());
                call.complete(&self.context, Err(Refusal::Unavailable));
                continue;
            }
            let part = shard.owner.map(|owner| {
                let index =
                    parts.iter().position(|part| part.owner == owner).unwrap_or_else(|| {
                        let link = routes.ready_link(owner, &self.pool);
                        // A client that knows the owners sends one owner's calls, and any other a mix.
                        let share = places / routes.owner_count();
                        let share = (share + 2 * share.isqrt()).max(1);
                        let calls =
                            Vec::with_capacity(if parts.is_empty() { places } else { share });
                        // An owner that has just frozen may have told the database more than an idle link.
                        let reported = self.context.owner_progress.of(owner);
                        let durable = link.map(|(link, _)| link.durable_prefix().max(reported));
                        parts.push(OwnerPart { owner, link, durable, calls });
                        parts.len() - 1
                    });
                &mut parts[index]
            });
            let durable = part.as_ref().and_then(|part| part.durable);
            let linked = durable.map(|batch| LogicalTime { epoch: shard.epoch, batch });
            call.arrival = arrival.map(|request| CallArrival {
                request,
                reached: self.reached_by(request, hash, linked, now),
                batch_from: NonZeroU64::new(first_serial)
                    .filter(|_| is_in_group && call.late_rule().needs_creations()),
            });
            match part {
                Some(OwnerPart { link: Some((link, _)), calls, .. })
                    if !waiting_streams.contains(&hash)
                        && self.may_fly(link, hash, &call, &origin) =>
                {
                    calls.push((hash, call))
                }
                _ => {
                    waiting_streams.insert(hash);
                    waiting.push((hash, call, OutcomeSender::new(board, place)));
                }
            }
        }
        let mut departing = SmallVec::<[_; 4]>::new();
        for OwnerPart { link, mut calls, .. } in parts {
            let Some((link, flights)) = link.filter(|_| !calls.is_empty()) else { continue };
            calls.shrink_to(calls.len() + (3 * calls.len()).min(SPARE_CALLS));
            let bytes = calls.iter().map(|(_, call)| call.kind.bytes()).sum();
            let flight =
                CallFlight::new(&submission, link, calls, self.memory().charge(tenant, bytes));
            flights.add(flight.clone());
            departing.push((link.clone(), flight));
        }
        // The local owner decides its calls on this thread, and a recall must not have to wait for that.
        drop(routes);

        // The other owners can work on their parts meanwhile.
        departing.sort_by_key(|(link, _)| link.peer == node);
        for (link, flight) in departing {
            let lease =
                |call: &Call| call.kind.is_change().then(|| deadline_at_owner(call, now, deadline));
            link.send_calls(flight.calls.iter().map(|(_, call)| (call, lease(call))), now);
        }
        for (hash, call, outcome) in waiting {
            self.enqueue(
                hash,
                RelayedCall::new(hash, call, &origin, outcome, self.memory()),
                &origin,
            );
        }
    }

    /// Whether a new call can be sent over a link that is ready, without joining its stream's queue.
    fn may_fly(
        &self,
        link: &Arc<PeerLink>,
        hash: NameHash,
        call: &Call,
        origin: &CallOrigin,
    ) -> bool {
        if self.pacer.backpressure(link, call.epoch, call, origin).is_some()
            || is_tail(hash, call) && self.pool.table.tail_link(link.peer).is_some()
        {
            return false;
        }
        if !call.is_ordered() || self.queue_count.load(Relaxed) == 0 {
            return true;
        }
        let group = origin.group.as_ref().filter(|_| call.class.is_ordered).map(|it| it.id);
        let mut queues = self.queues.lock(hash);
        let queue = queues.find_mut(self.table_hash(hash), |queue| queue.hash == hash);
        queue.is_none_or(|queue| queue.lets_fly(link, call.epoch, group))
    }

    /// Adds a new call to its stream's queue, and sends, holds or defers it there.
    fn enqueue(&self, hash: NameHash, mut pending: RelayedCall, origin: &CallOrigin) {
        let routes = self.routes();
        if routes.is_shut_down() {
            return pending.complete(&self.context, Err(Refusal::Unavailable));
        }
        let route = self.route_of(&routes, &pending, hash);
        let backpressure = match &route {
            CallRoute::Open(link, epoch) => {
                self.pacer.backpressure(link, *epoch, &pending.call, origin)
            }
            _ => None,
        };
        if let Some(shortage) = backpressure.filter(|_| origin.patience == Patience::GivesUp) {
            return pending.complete(&self.context, Err(Refusal::Overloaded(shortage)));
        }
        let mut queues = self.queues.lock(hash);
        // Under this lock, a new serial puts the call behind all that the queue has sent.
        (pending.call.id, pending.call.epoch) = (self.next_id(), StreamEpoch(0));
        let queue = self.queue_of(&mut queues, hash);
        let index = queue.insert(pending);
        self.dispatch(queue, index, &route, backpressure);
    }

    fn queue_of<'a>(
        &self,
        queues: &'a mut HashTable<CallQueue>,
        hash: NameHash,
    ) -> &'a mut CallQueue {
        let rehash = |queue: &CallQueue| self.table_hash(queue.hash);
        let entry = queues.entry(self.table_hash(hash), |queue| queue.hash == hash, rehash);
        let new = || {
            self.queue_count.fetch_add(1, Relaxed);
            CallQueue::new(hash)
        };
        entry.or_insert_with(new).into_mut()
    }

    /// The routes by the latest map.
    fn routes(&self) -> RwLockReadGuard<'_, RouteTable> {
        let routes = self.routes.read();
        if self.context.map_watcher.peek(|map| routes.is_up_to_date(map)) {
            return routes;
        }
        drop(routes);
        let mut routes = self.routes.write();
        routes.take_up(self.context.map(), |hash, call| self.add_recalled(hash, call));
        RwLockWriteGuard::downgrade(routes)
    }

    fn add_recalled(&self, hash: NameHash, pending: RelayedCall) {
        self.queue_of(&mut self.queues.lock(hash), hash).insert(pending);
    }

    /// Recalls the calls that a scan of the queues may have to end or to send again.
    pub(super) fn recall_flights_in_trouble(&self, now: Instant, is_isolated: bool) {
        let routes = self.routes();
        let troubles = Vec::from_iter(routes.flights().filter_map(|(owner, flights)| {
            let are_all = flights.link.get()?.is_closed()
                || is_isolated && !flights.is_empty()
                || flights.has_overdue(now);
            (are_all || self.pool.table.tail_link(owner).is_some()).then_some((owner, are_all))
        }));
        drop(routes);
        for (owner, are_all) in troubles {
            let test = |hash, call: &Call| are_all || is_tail(hash, call);
            self.routes.write().recall(owner, test, |hash, call| self.add_recalled(hash, call));
        }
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
            if let Some(shortage) = backpressure {
                return queue.update(index, |it| self.pacer.defer(it, hash, link, shortage));
            } else if let Some(shortage) = previous_shortage {
                return queue.update(index, |it| self.pacer.defer_behind(it, hash, link, shortage));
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

    /// Takes an owner's answers, and completes or defers their calls. A read that the owner has referred
    /// to a fork's source goes to `on_referral` instead, which must complete it.
    pub fn receive_answers(
        &self,
        link: &Arc<PeerLink>,
        answers: Vec<CallAnswer>,
        on_referral: impl Fn(RelayedCall, ForkReply),
    ) {
        let (mut answers, now) = (answers.into_iter(), self.context.host.now());
        loop {
            let mut arrivals = Arrivals::default();
            if let Some(flights) = self.routes.read().flights_on(link) {
                flights.post_answers(&mut answers, &mut arrivals, now);
            }
            drop(arrivals);
            let Some(answer) = answers.next() else { return };
            self.receive_in_queue(link, answer, now, &on_referral);
        }
    }

    fn receive_in_queue(
        &self,
        link: &Arc<PeerLink>,
        (key, outcome, tag, waits): CallAnswer,
        now: Instant,
        on_referral: impl FnOnce(RelayedCall, ForkReply),
    ) {
        let is_turned_away = matches!(outcome, Err(Refusal::Overloaded(_)));
        self.with_responded_call(link, key, is_turned_away, |queue, index| {
            let shortage = match outcome {
                Err(Refusal::Overloaded(shortage)) => Some(shortage),
                _ => queue.refusal_before_read(index),
            };
            if let Some(shortage) = shortage
                && queue.calls()[index].patience == Patience::Waits
            {
                return queue.update(index, |it| self.pacer.defer(it, key.hash, link, shortage));
            }
            if let Err(refusal) = &outcome
                && queue.update(index, |it| it.return_to_lost_attempt(refusal))
            {
                return self.hold_signal.request_scan();
            }
            let mut pending = queue.remove_answered(index);
            pending.tag = tag;
            pending.note_answer(&waits, now);
            let is_read =
                matches!(pending.call.kind, CallKind::Do(Op::Read(_)) | CallKind::Subscribe(..));
            match outcome {
                Ok(Answer::Fork(referral)) if is_read => on_referral(pending, *referral),
                outcome => pending.complete(&self.context, outcome),
            }
        });
    }

    /// Holds a call that its owner has turned away, until the map shows a later epoch of its shard.
    pub fn receive_not_owner(&self, link: &Arc<PeerLink>, key: CallKey) {
        self.with_responded_call(link, key, true, |queue, index| {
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
        let _stripe = self.queues.lock(hash);
        let (owner, epoch) = self.context.map_watcher.peek(|map| {
            let shard = map.shard_of(hash);
            (shard.owner(), shard.epoch)
        });
        let Some(owner) = owner else { return };
        let call = Call::internal(name, epoch, CallKind::Unsubscribe);
        for link in [self.pool.table.link(owner), self.pool.table.tail_link(owner)].iter().flatten()
        {
            link.send_calls([(&call, None)], self.context.host.now());
        }
    }

    /// Fails every pending call, and all that are submitted later. A change that has been sent fails only
    /// at its deadline, since its owner may decide it until then.
    pub fn shut_down(&self) {
        let mut sent = Vec::new();
        self.routes.write().shut_down(|hash, call| self.add_recalled(hash, call));
        for mut queues in self.queues.each() {
            for pending in queues.drain().flat_map(|mut queue| take(queue.calls_mut())) {
                if pending.may_have_applied() {
                    sent.push(pending);
                } else {
                    pending.complete(&self.context, Err(Refusal::Unavailable));
                }
            }
        }
        sent.sort_by_key(|pending| (pending.deadline, pending.call.id));
        let context = self.context.clone();
        self.context.host.detach(async move {
            for pending in sent {
                context.host.sleep(pending.deadline - context.host.now()).await;
                pending.complete(&context, Err(Refusal::Unavailable));
            }
        });
    }

    pub fn is_shut_down(&self) -> bool {
        self.routes.read().is_shut_down()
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
        matches!(
            self.routes().find(&self.pool, hash),
            CallRoute::Open(..) | CallRoute::TailsOnly(..)
        )
    }

    /// Whether tails' reads for this hash go over a tail link now.
    pub fn has_tail_link(&self, hash: NameHash) -> bool {
        let owner = self.context.map_watcher.peek(|map| map.shard_of(hash).owner());
        owner.is_some_and(|owner| self.pool.table.tail_link(owner).is_some())
    }

    pub(super) fn route_of(
        &self,
        routes: &RouteTable,
        pending: &RelayedCall,
        hash: NameHash,
    ) -> CallRoute {
        let route = routes.find(&self.pool, hash);
        pending.detour(&route, &self.pool).unwrap_or(route)
    }

    /// The queues that have a call for which `test` holds, ordered by the age of the oldest such call.
    pub(super) fn find_queues(&self, test: impl Fn(&RelayedCall) -> bool) -> Vec<NameHash> {
        let mut found = Vec::new();
        for queues in self.queues.each() {
            found.extend(queues.iter().filter_map(|queue| {
                let oldest = queue.calls().iter().find(|pending| test(pending))?;
                Some((oldest.call.id.serial, queue.hash))
            }));
        }
        found.sort_unstable();
        found.into_iter().map(|(_, hash)| hash).collect()
    }

    /// Runs `act` on a stream's queue, if it has one, and removes the queue if that empties it.
    pub(super) fn with_queue(&self, hash: NameHash, act: impl FnOnce(&RouteTable, &mut CallQueue)) {
        let routes = self.routes();
        self.change_queue(hash, |queue| act(&routes, queue));
    }

    /// Like [`Self::with_queue`], for whoever has locked the routes.
    fn change_queue(&self, hash: NameHash, act: impl FnOnce(&mut CallQueue)) {
        let mut queues = self.queues.lock(hash);
        let entry = queues.find_entry(self.table_hash(hash), |queue| queue.hash == hash);
        let Ok(mut entry) = entry else { return };
        act(entry.get_mut());
        if entry.get().calls().is_empty() {
            entry.remove();
            self.queue_count.fetch_sub(1, Relaxed);
        }
    }

    /// Runs `act` on the queue of a call to which the owner has responded, and on the call's index there. Does
    /// nothing unless the call is in flight on `link`.
    ///
    /// An ordered call that `is_turned_away` may be sent again only if no later call to its stream has been
    /// applied. So those must be in its queue too, and no more may fly from the moment that it waits there.
    /// Finding them would take a search for each refusal, so all of the link's calls are recalled.
    fn with_responded_call(
        &self,
        link: &Arc<PeerLink>,
        key: CallKey,
        is_turned_away: bool,
        act: impl FnOnce(&mut CallQueue, usize),
    ) {
        let mut is_ordered = false;
        let act_in = |routes: &RouteTable| {
            if let Some((hash, pending)) =
                routes.flights_on(link).and_then(|it| it.recall_one(key.serial))
            {
                self.add_recalled(hash, pending);
            }
            self.change_queue(key.hash, |queue| {
                if let Some(index) = queue.position(key.serial)
                    && queue.calls()[index]
                        .sent
                        .as_ref()
                        .is_some_and(|(own, _)| Arc::ptr_eq(own, link))
                {
                    is_ordered = queue.calls()[index].is_ordered();
                    act(queue, index);
                }
            });
        };
        if !is_turned_away {
            return act_in(&self.routes.read());
        }
        let mut routes = self.routes.write();
        act_in(&routes);
        if is_ordered {
            routes.recall(link.peer, |_, _| true, |hash, call| self.add_recalled(hash, call));
        }
    }

    fn table_hash(&self, hash: NameHash) -> u64 {
        self.context.hasher.hash(hash.0.to_le_bytes())
    }
}
