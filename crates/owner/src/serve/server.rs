//! Brings each call to its stream, and has it decided there.
//!
//! Calls come many at a time, and are decided [lane by lane](crate::lanes) on the thread that
//! brings them. Nothing here blocks. A call that cannot be decided yet is queued: with its stripe if its shard
//! has not arrived, or with its stream if that is being loaded. It is dispatched again, in order,
//! when the wait is over.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use freshet_admission::{MemoryPermit, MemoryPool, Tenant};
use freshet_core::stream::fork::ForkStep;
use freshet_core::stream::{Op, ProducerId, Refusal, Shortage};
use freshet_core::{NameHash, NodeEpoch, Salts, StreamEpoch, StreamName, StreamTag};
use freshet_host::{Event, Instant};
use freshet_membership::context::NodeContext;
use freshet_membership::table_hash::StreamKey;
use freshet_membership::timing::control::CUT_OFF_RELAY_NOTICED_WITHIN;
use freshet_peer::Caller;
use freshet_peer::waits::{CallWait, CallWaits};
use freshet_peer::wire::{Call, CallKey, CallKind, OwnerTime, PeerResponse};
use freshet_storage::lsm::StreamRef;
use futures::FutureExt;
use hashbrown::hash_table::Entry::{Occupied, Vacant};
use smallvec::SmallVec;

use super::append::Sequencer;
use super::cold_load::{ColdLoader, ColdStream, Loaded};
use super::fork_search::{ForkSearch, ForkSearchQueue};
use super::name_events::NameEvents;
use super::pending_call::PendingCall;
use super::presence::{PresenceTimers, RelayOutage};
use super::producer_cache::ProducerCache;
use super::read::{RunRead, StreamReader, is_likely_replay};
use super::read_barrier::ReadBarrier;
use super::record_ages::AgeLookup;
use super::reorder::{MAX_WAITS_PER_APPEND, ReorderDeadlines};
use super::resident::{KEYS_PER_LOCK, ResidentStreams, StreamStripe};
use super::stream::{ResidentStream, StreamVisit, StripeEntry};
use super::turn::Turn;
use crate::responder::Responder;
use crate::shards::{OwnedShard, OwnedShards, ShardSet};
use crate::wal::WalBuffer;

/// The number of a stream's waiting calls that are decided in one round, with their producers
/// loaded in parallel. It bounds both the stream's GETs in flight and how long its stripe is
/// locked.
const CALLS_PER_ROUND: usize = 128;
/// The most cold streams whose heads are looked up in one of their tenant's turns on a thread.
const HEADS_PER_JOB: usize = 16;

pub struct StreamServer {
    pub(super) context: Arc<NodeContext>,
    epoch: NodeEpoch,
    shards: Arc<OwnedShards>,
    barrier: Arc<ReadBarrier>,
    pub streams: Arc<ResidentStreams>,
    /// The memory for calls that wait for their shard, their stream, their predecessor or the
    /// store.
    pub waiting_memory: Arc<MemoryPool>,
    pub(super) sequencer: Sequencer,
    loader: ColdLoader,
    pub(crate) fork_searches: Arc<ForkSearchQueue>,
}

impl StreamServer {
    pub fn new(
        context: &Arc<NodeContext>,
        epoch: NodeEpoch,
        wal: &Arc<WalBuffer>,
        shards: &Arc<OwnedShards>,
        barrier: &Arc<ReadBarrier>,
    ) -> Arc<Self> {
        let waiting_memory = MemoryPool::new(context.config.waiting_bytes());
        let streams = ResidentStreams::new(context);
        let reader = StreamReader {
            context: context.clone(),
            wal: wal.clone(),
            shards: shards.clone(),
            barrier: barrier.clone(),
            waiting_memory: waiting_memory.clone(),
        };
        let sequencer = Sequencer {
            context: context.clone(),
            wal: wal.clone(),
            barrier: barrier.clone(),
            waiting_memory: waiting_memory.clone(),
            fork_ref_memory: streams.fork_ref_memory.clone(),
            reader,
            name_events: NameEvents::new(context.config.memory_bytes),
            aborted_forks: Default::default(),
            reorder_deadlines: ReorderDeadlines::default(),
            presence_timers: PresenceTimers::default(),
            relay_outage: RelayOutage::default(),
            uses_known_until: Some(Instant::default()).into(),
        };
        Arc::new(Self {
            context: context.clone(),
            epoch,
            shards: shards.clone(),
            barrier: barrier.clone(),
            loader: ColdLoader::new(context, shards, &streams.fork_ref_memory),
            fork_searches: Arc::default(),
            streams,
            waiting_memory,
            sequencer,
        })
    }

    /// The owner's entry point for all calls, each with its deadline if it is a change. One stream's calls
    /// are decided in their order. The answers are sent to `caller`.
    pub fn submit(
        self: &Arc<Self>,
        calls: impl IntoIterator<Item = (Call, Option<OwnerTime>)>,
        caller: &Caller,
    ) {
        let waits = CallWaits::starting(self.context.host.now());
        // A pending call is twice the size, so it is made only when its turn has come.
        let mut calls = Vec::from_iter(calls.into_iter().map(Some));
        let keys = Vec::from_iter(calls.iter().flatten().map(|(call, _)| self.key_of(&call.name)));
        self.streams.visit_lanes(keys.iter().map(|key| key.hash), |lane, indexes| {
            let mut turn = self.begin_turn();
            turn.calls_left = indexes.len();
            for indexes in indexes.chunks(KEYS_PER_LOCK) {
                lane.prefetch(indexes.iter().map(|&index| keys[index]), StreamVisit::Decide);
                for &index in indexes {
                    let (call, deadline) = calls[index].take().expect("each call is in one lane");
                    let pending = Self::receive(call, keys[index], deadline, caller, waits);
                    self.dispatch(&mut turn, lane.stripe(pending.hash()), pending);
                    turn.calls_left -= 1;
                }
            }
            self.start_head_loads(turn.cold_streams);
        });
    }

    /// Submits a call that waits on `memory`, and so is not refused for lack of it.
    pub(super) fn submit_with_memory(
        self: &Arc<Self>,
        call: Call,
        caller: &Caller,
        memory: MemoryPermit,
    ) {
        let waits = CallWaits::starting(self.context.host.now());
        let key = self.key_of(&call.name);
        let mut pending = Self::receive(call, key, None, caller, waits);
        pending.responder.memory = Some(memory);
        self.dispatch_alone(&mut self.streams.lock(pending.hash()), pending);
    }

    fn key_of(&self, name: &StreamName) -> StreamKey {
        self.context.hasher.key(name, self.context.hash(name))
    }

    fn receive(
        call: Call,
        key: StreamKey,
        deadline: Option<OwnerTime>,
        caller: &Caller,
        waits: CallWaits,
    ) -> PendingCall {
        let responder = Responder {
            caller: caller.clone(),
            key: CallKey { hash: key.hash, serial: call.id.serial },
            tag: StreamTag::unknown(),
            salts: Salts::default(),
            class: call.class,
            is_tail: matches!(call.kind, CallKind::Subscribe(..)),
            is_change: call.kind.is_change(),
            memory: None,
            waits,
        };
        PendingCall {
            key,
            call,
            deadline,
            responder,
            reorder_waits_left: MAX_WAITS_PER_APPEND,
            has_prefetched: false,
            ages: None,
            fork_search: ForkSearch::NotBegun,
        }
    }

    fn begin_turn(&self) -> Turn<'_> {
        Turn::begin(&self.context.host, &self.sequencer.wal)
    }

    /// Refuses a call that was not sent, because there was no room to receive it.
    pub fn refuse_withdrawn(&self, name: &StreamName, serial: u64, caller: &Caller) {
        self.context.host.note(Event::Overloaded);
        let key = CallKey { hash: self.context.hash(name), serial };
        let refusal = Refusal::Overloaded(Shortage::Memory);
        caller.send(PeerResponse::Answer(
            key,
            Err(refusal),
            StreamTag::unknown(),
            CallWaits::default(),
        ));
    }

    /// Deletes or trims the stream if its TTL or its retention says so. Any call does that first,
    /// so this submits one that has no other effect.
    pub fn check_expiry(self: &Arc<Self>, name: StreamName, epoch: StreamEpoch) {
        let inspect = Call::internal(name, epoch, CallKind::Do(Op::Inspect));
        self.submit([(inspect, None)], &Caller::Nobody);
    }

    /// Changes the set of owned shards, and dispatches the calls that were waiting for a shard.
    /// When this returns, no call is being decided under the previous set.
    pub fn change_shards(self: &Arc<Self>, change: impl FnOnce(&mut ShardSet)) {
        self.shards.change(change, |set| {
            for mut stripe in self.streams.lock_each() {
                stripe.shard_set = set.clone();
                for pending in std::mem::take(&mut stripe.awaiting_shard) {
                    self.dispatch_alone(&mut stripe, pending);
                }
            }
        });
    }

    /// Notes that the clients of some node have been kept from this one, and stay away for the time that is `left`.
    pub fn note_clients_kept_away(&self, left: Duration) {
        self.note_clients_away(CUT_OFF_RELAY_NOTICED_WITHIN, left);
    }

    /// The same, if it is known how much time has `passed` since that began.
    pub fn note_clients_away(&self, passed: Duration, left: Duration) {
        self.shards.note_outage(passed, left);
        self.sequencer.relay_outage.note(self.context.host.wall());
    }

    /// Notes the time up to which every use of a stream at another node has arrived here, or lies in an outage.
    /// It is `None` if no other node may have clients.
    pub fn note_uses_known_until(&self, time: Option<Instant>) {
        *self.sequencer.uses_known_until.lock() = time;
    }

    /// From when another owner can judge late changes without this one's [events](NameEvents) so far.
    pub fn name_events_are_old_at(&self) -> Option<Instant> {
        self.sequencer.name_events.all_old_at()
    }

    /// The number of cold streams whose heads are being loaded.
    pub fn cold_loads(&self) -> usize {
        self.loader.heads_in_flight()
    }

    /// Dispatches a call in a turn of its own.
    pub(super) fn dispatch_alone(
        self: &Arc<Self>,
        stripe: &mut StreamStripe,
        pending: PendingCall,
    ) {
        let mut turn = self.begin_turn();
        self.dispatch(&mut turn, stripe, pending);
        self.start_head_loads(turn.cold_streams);
    }

    /// Finds the call's shard and stream, and decides the call or queues it. The caller must start the loads
    /// of the turn's cold streams.
    fn dispatch(
        self: &Arc<Self>,
        turn: &mut Turn,
        stripe: &mut StreamStripe,
        pending: PendingCall,
    ) {
        let StreamStripe { shard_set, table, bytes, awaiting_shard } = stripe;
        let Call { name, epoch, class, kind, .. } = &pending.call;
        let hash = pending.hash();
        let tenant = pending.tenant();
        let key = pending.key;
        let is_named = |entry: &StripeEntry| entry.is_for(name, key);
        let accepts = |shard: &OwnedShard| {
            let is_plain_read = |entry: &StripeEntry| entry.stream.answers_without_wal_entry(kind);
            shard.accepts(&pending.call)
                || shard.is_closing
                    && !class.is_ordered
                    && table.find(key.table_hash, is_named).is_some_and(is_plain_read)
        };
        // The stream's records may be in an earlier owner's WAL, which may yet be lost while this one's is kept.
        if matches!(kind, CallKind::Fork(step) if matches!(**step, ForkStep::Undelete { .. }))
            && shard_set.serves_uncommitted_replay()
        {
            return pending.responder.send(Err(Refusal::Unavailable));
        }
        let shard = match shard_set.find(hash) {
            Some(shard) if shard.epoch == *epoch && accepts(shard) => shard,
            Some(shard) if shard.epoch >= *epoch => return pending.refuse_as_not_owner(),
            _ if self.map_rules_out(hash, *epoch) => return pending.refuse_as_not_owner(),
            // The relay knows of a handoff to this node that is not complete yet.
            _ => {
                self.context.map_watcher.refresh_soon();
                let Some(mut pending) = self.reserve_or_refuse(pending) else { return };
                pending.has_prefetched = pending.has_prefetched
                    || self.loader.prefetch_head(tenant, shard_set, &pending.call.name, hash);
                return awaiting_shard.push(pending);
            }
        };

        let now = turn.now;
        let mut entry = match table.entry(key.table_hash, is_named, |it| it.key.table_hash) {
            Occupied(entry) => entry,
            Vacant(_) if pending.is_unsubscribe() => return,
            // The runs' filters show that the stream does not exist, so there is nothing to load.
            Vacant(entry) if self.context.run_reader.rules_out(&shard.manifest, name, hash) => {
                let stream = ResidentStream::new(name.clone(), key);
                *bytes += stream.bytes();
                entry.insert(StripeEntry { key, last_used: now, tenant, stream })
            }
            Vacant(entry) => {
                // Only the memory that their first calls reserve bounds the number of loads.
                let Some(pending) = self.begin_wait_for_load(turn, pending) else { return };
                let mut stream = ResidentStream::new(pending.call.name.clone(), key);
                let (name, shard) = (stream.name.clone(), shard.clone());
                let is_replayed = is_likely_replay(&pending.call.kind);
                turn.cold_streams.push(ColdStream { name, key, tenant, shard, is_replayed });
                stream.awaiting_load = Some(Box::new([pending].into()));
                *bytes += stream.bytes();
                entry.insert(StripeEntry { key, last_used: now, tenant, stream });
                return;
            }
        };
        let StripeEntry { last_used, stream, .. } = entry.get_mut();
        *last_used = now;
        if let Some(waiting) = &mut stream.awaiting_load {
            let is_searching =
                matches!(waiting.front().map(|it| it.fork_search), Some(ForkSearch::Checking(_)));
            if !(is_searching && ForkSearch::may_need(&pending.call.kind)) {
                return waiting.extend(self.begin_wait_for_load(turn, pending));
            }
            *bytes -= stream.bytes();
            let no_read = self.sequencer.decide(turn, shard, stream, pending);
            debug_assert!(no_read.is_none());
            return *bytes += stream.bytes();
        }
        *bytes -= stream.bytes();
        self.decide_in_order(turn, shard, stream, pending);
        self.start_next_round(shard, stream);
        // A name that has never had a stream is not kept in memory.
        if stream.head.is_fresh_start() || !stream.reorder_buffer.is_empty() {
            *bytes += stream.bytes();
        } else {
            entry.remove();
        }
    }

    /// Whether the cluster map shows that this node will never serve the shard in `epoch`.
    fn map_rules_out(&self, hash: NameHash, epoch: StreamEpoch) -> bool {
        self.context.map_watcher.peek(|map| {
            let shard = map.shard_of(hash);
            shard.epoch > epoch || shard.epoch == epoch && shard.owner() != Some(self.epoch)
        })
    }

    fn reserve_or_refuse(&self, pending: PendingCall) -> Option<PendingCall> {
        pending.reserve_or_refuse(0, &self.waiting_memory, &self.context.host)
    }

    /// Returns the call, unless it has been refused for lack of memory to wait with.
    fn begin_wait_for_load(&self, turn: &Turn, mut pending: PendingCall) -> Option<PendingCall> {
        pending.responder.waits.begin(CallWait::Load, turn.now);
        self.reserve_or_refuse(pending)
    }

    /// Decides a call, and then the appends in the reorder buffer that were waiting for it. If one
    /// of them needs a producer's row from the runs, it is left as the first call that awaits a
    /// load.
    fn decide_in_order(
        self: &Arc<Self>,
        turn: &mut Turn,
        shard: &OwnedShard,
        stream: &mut ResidentStream,
        pending: PendingCall,
    ) {
        let run_reader = &self.context.run_reader;
        let mut next = Some(pending);
        while let Some(mut pending) = next {
            let stored = StreamRef { name: &stream.name, hash: pending.hash(), id: stream.head.id };
            let needs_load = |producer: &ProducerId| {
                stream.lacks_producer(producer)
                    && !run_reader.rules_out_producer(&shard.manifest, stored, producer)
            };
            let producer =
                pending.producer().filter(|_| !stream.reorder_buffer.is_empty()).cloned();
            if !pending.producer().is_some_and(needs_load)
                && pending.lacks_ages_for(&stream.head).is_none()
                && !pending.must_search_forks(&stream.head, turn.uptime)
            {
                if let Some(read) = self.sequencer.decide(turn, shard, stream, pending) {
                    self.start_run_read(read);
                }
            } else if let Some(pending) = self.begin_wait_for_load(turn, pending) {
                stream.awaiting_load = Some(Box::new([pending].into()));
                return;
            }
            next = stream.take_ready_append(producer);
        }
    }

    fn start_run_read(self: &Arc<Self>, read: RunRead) {
        let this = self.clone();
        self.context.admission.run_reads.spawn(read.pending.tenant(), async move {
            if let Some(retry) = this.sequencer.reader.read_runs(read).await {
                this.dispatch_alone(&mut this.streams.lock(retry.hash()), retry);
            }
        });
    }

    /// Loads the heads of some streams of one lane. Most are found in cached blocks, and their calls are then
    /// decided together. A load that has to wait goes on as a job of its own, and holds up no other.
    fn start_head_loads(self: &Arc<Self>, streams: Vec<ColdStream>) {
        let run_reads = &self.context.admission.run_reads;
        let mut streams = streams.into_iter().peekable();
        while let Some(tenant) = streams.peek().map(|it| it.tenant) {
            let own = std::iter::from_fn(|| streams.next_if(|it| it.tenant == tenant));
            let (this, own) = (self.clone(), Vec::from_iter(own.take(HEADS_PER_JOB)));
            run_reads.spawn(tenant, async move {
                let mut found = Vec::with_capacity(own.len());
                for mut stream in own {
                    let server = this.clone();
                    let ColdStream { name, shard, is_replayed, .. } = &stream;
                    let replayed = is_replayed.then(|| (shard.manifest.clone(), name.clone()));
                    let mut load = Box::pin(async move {
                        server.loader.load_head(&mut stream).await.map(|loaded| (stream, loaded))
                    });
                    match (&mut load).now_or_never() {
                        Some(loaded) => found.extend(loaded),
                        None => {
                            this.resume_when_loaded(tenant, load);
                            if let Some((manifest, name)) = replayed {
                                this.loader.prefetch_replay(tenant, manifest, name);
                            }
                        }
                    }
                }
                this.resume_together(found);
            });
        }
    }

    fn resume_when_loaded(
        self: &Arc<Self>,
        tenant: Tenant,
        load: impl Future<Output = Option<(ColdStream, Loaded)>> + Send + 'static,
    ) {
        let this = self.clone();
        let resume = async move { this.resume_together(Vec::from_iter(load.await)) };
        self.context.admission.run_reads.spawn(tenant, resume);
    }

    /// If calls are waiting on the stream, searches the forks or loads the ages that the first of them needs, or else the producer rows that the
    /// next round needs. No other load of the stream may be in progress.
    fn start_next_round(self: &Arc<Self>, shard: &OwnedShard, stream: &ResidentStream) {
        let Some(waiting) = &stream.awaiting_load else { return };
        let tenant = waiting.front().map_or(Tenant::DEFAULT, PendingCall::tenant);
        let producers = waiting.iter().take(CALLS_PER_ROUND).filter_map(PendingCall::producer);
        let missing: BTreeSet<_> =
            producers.filter(|it| stream.lacks_producer(it)).cloned().collect();
        let retention = waiting.front().and_then(|first| first.lacks_ages_for(&stream.head));
        let ages = retention.map(|it| AgeLookup::begin(stream, it, self.context.host.wall()));
        let this = self.clone();
        let shard = shard.clone();
        let name = stream.name.clone();
        let key = stream.key;
        let id = stream.head.id;
        if let Some(ForkSearch::Checking(count)) = waiting.front().map(|it| it.fork_search) {
            let round = self.fork_searches.push(count, &name, &stream.head);
            let stream = ColdStream { name, key, tenant, shard, is_replayed: false };
            return self
                .resume_when_loaded(tenant, async { Some((stream, Loaded::Forks(round.await))) });
        }
        self.context.admission.run_reads.spawn(tenant, async move {
            let stream = StreamRef { name: &name, hash: key.hash, id };
            let loaded = match ages {
                // Boxed, so that the many loads of producers carry no room for it.
                Some(ages) => Box::pin(this.loader.load_ages(tenant, &shard, stream, ages)).await,
                None => this.loader.load_producers(tenant, &shard, stream, missing).await,
            };
            let stream = ColdStream { name, key, tenant, shard, is_replayed: false };
            this.resume_together(vec![(stream, loaded)]);
        });
    }

    fn resume_together(self: &Arc<Self>, loads: Vec<(ColdStream, Loaded)>) {
        let keys = SmallVec::<[_; HEADS_PER_JOB]>::from_iter(loads.iter().map(|(it, _)| it.key));
        let mut loads = Vec::from_iter(loads.into_iter().map(Some));
        self.streams.visit_lanes(keys.iter().map(|key| key.hash), |lane, indexes| {
            let turn = &mut self.begin_turn();
            turn.calls_left = indexes.len();
            lane.prefetch(indexes.iter().map(|&index| keys[index]), StreamVisit::Decide);
            for &index in indexes {
                let (stream, loaded) = loads[index].take().expect("each stream is in one lane");
                self.resume_after_load(turn, lane.stripe(stream.key.hash), &stream, loaded);
                turn.calls_left -= 1;
            }
        });
    }

    /// Installs what was loaded, and decides a round of the waiting calls.
    fn resume_after_load(
        self: &Arc<Self>,
        turn: &mut Turn,
        stripe: &mut StreamStripe,
        &ColdStream { ref name, key, shard: OwnedShard { epoch, .. }, .. }: &ColdStream,
        loaded: Loaded,
    ) {
        // If the shard has left and come back, any calls that wait now are waiting for another
        // load.
        let Some(shard) =
            stripe.shard_set.find(key.hash).filter(|it| it.is_open && it.epoch == epoch)
        else {
            return;
        };
        let Ok(mut entry) = stripe.table.find_entry(key.table_hash, |it| it.is_for(name, key))
        else {
            unreachable!("a stream that is loading leaves only with its shard");
        };
        let stream = &mut entry.get_mut().stream;
        let mut waiting = stream.awaiting_load.take().unwrap_or_default();
        stripe.bytes -= stream.bytes();
        let mut unreadable_producers = BTreeMap::new();
        match loaded {
            Loaded::Head(head, permit) => (stream.head, stream.fork_ref_permit) = (*head, permit),
            Loaded::NoRoomForHead => {
                entry.remove();
                for pending in waiting.into_iter().filter(|pending| !pending.is_unsubscribe()) {
                    pending.responder.send_overloaded(Shortage::Memory, &self.context.host);
                }
                return;
            }
            Loaded::UnreadableHead(refusal) => {
                entry.remove();
                for mut pending in *waiting {
                    pending.responder.waits.count_until(turn.now);
                    self.barrier.send_after_check(pending.responder, Err(refusal.clone()));
                }
                return;
            }
            Loaded::Ages(ages) => {
                let mut first = waiting.pop_front().expect("the ages are for the first call");
                match ages {
                    Ok(ages) => {
                        first.ages = ages;
                        waiting.push_front(first);
                    }
                    Err(refusal) => self.barrier.send_after_check(first.responder, Err(refusal)),
                }
            }
            Loaded::Forks(round) => {
                let mut first = waiting.pop_front().expect("the search is for the first call");
                match round {
                    Ok(checked) => {
                        first.fork_search = ForkSearch::after(&checked, &stream.head);
                        waiting.push_front(first);
                    }
                    // No check tells whether a fork is needed until the repair has ended, which may take an operator.
                    Err(_) if self.context.map_watcher.peek(|map| map.ref_repair().is_some()) => {
                        first.fork_search = ForkSearch::FoundOne;
                        waiting.push_front(first);
                    }
                    Err(refusal) => self.barrier.send_after_check(first.responder, Err(refusal)),
                }
            }
            Loaded::Producers { rows, unreadable } => {
                unreadable_producers = unreadable;
                if !rows.is_empty() {
                    let new_cache = || ProducerCache::new(self.context.hasher);
                    stream.producers.get_or_insert_with(new_cache).set_fetched(rows);
                }
            }
        }

        for _ in 0..CALLS_PER_ROUND {
            let Some(pending) = waiting.pop_front() else { break };
            let missing = pending.producer().filter(|producer| stream.lacks_producer(producer));
            match missing.and_then(|producer| unreadable_producers.get(producer)) {
                Some(refusal) => {
                    self.barrier.send_after_check(pending.responder, Err(refusal.clone()))
                }
                None => self.decide_in_order(turn, shard, stream, pending),
            }
            // A call that needs another load ends the round, and keeps its place at the front.
            if let Some(blocked) = stream.awaiting_load.take() {
                blocked.into_iter().rev().for_each(|pending| waiting.push_front(pending));
                break;
            }
        }
        if let Some(cache) = &mut stream.producers {
            cache.set_fetched(BTreeMap::new());
        }
        stream.awaiting_load = Some(waiting).filter(|waiting| !waiting.is_empty());
        stripe.bytes += stream.bytes();
        self.start_next_round(shard, stream);
    }
}
