//! From a call to its decision. Nothing here waits: a call that cannot be decided yet is set aside
//! with its shard or its stream, and taken up again in its turn.

use std::sync::Arc;

use freshet_core::stream::fork::ForkStep;
use freshet_core::stream::{
    self, Answer, Change, Context, Decision, Entry, Op, Outcome, ProducerId, Refusal, Shortage,
    decide_fork_step,
};
use freshet_core::{LogicalTime, NameHash, StreamEpoch, StreamId, StreamName};
use freshet_host::Event;
use freshet_storage::lsm::StreamRef;
use hashbrown::hash_table::Entry::{Occupied, Vacant};

use crate::owner::serve::presence::usage;
use crate::owner::serve::stream::{ResidentStream, StreamStripe, StripeEntry};
use crate::owner::shards::owned::OwnedShard;
use crate::owner::wal::buffer::{CREATE_COST, OpenBatch};
use crate::owner::{Owner, Responder};
use crate::peer::Caller;
use crate::peer::wire::{Call, CallKey, CallKind};

pub(crate) struct PendingCall {
    pub call: Call,
    pub reply: Responder,
    /// It may still wait for a predecessor that it has overtaken.
    pub patient: bool,
}

impl PendingCall {
    /// The producer that the call names, if it is an append with a stamp.
    pub fn producer(&self) -> Option<&ProducerId> {
        match &self.call.kind {
            CallKind::Do(op) => op.producer(),
            _ => None,
        }
    }

    pub fn turn_back(self) {
        if !matches!(self.call.kind, CallKind::Unfollow) {
            self.reply.send_elsewhere();
        }
    }
}

impl Owner {
    pub fn submit(self: &Arc<Self>, call: Call, caller: &Caller) {
        let ticket = CallKey { hash: self.context.hash(&call.name), serial: call.id.serial };
        let (class, is_tail) = (call.class, matches!(call.kind, CallKind::Follow(_)));
        let reply = Responder { caller: caller.clone(), ticket, class, is_tail, share: None };
        let job = PendingCall { call, reply, patient: true };
        self.take_up(&mut self.streams.lock(ticket.hash), job);
    }

    /// Has the stream deleted or trimmed, if its time really has come.
    pub(crate) fn expire(self: &Arc<Self>, name: StreamName, epoch: StreamEpoch) {
        self.submit(Call::internal(name, epoch, CallKind::Do(Op::Inspect)), &Caller::Nobody);
    }

    pub(crate) fn take_up(self: &Arc<Self>, stripe: &mut StreamStripe, job: PendingCall) {
        let (hash, name) = (job.reply.ticket.hash, &job.call.name);
        let StreamStripe { holdings, table, bytes, parked } = stripe;
        let key = self.context.hasher.key(name, hash);
        let is_named =
            |resident: &StripeEntry| resident.key == key && resident.stream.name == *name;
        let takes = |owned: &OwnedShard| {
            let is_plain_read =
                |it: &StripeEntry| it.stream.answers_without_logging(&job.call.kind);
            owned.takes(&job.call.kind)
                || owned.is_closing
                    && table.find(key.table_hash, is_named).is_some_and(is_plain_read)
        };
        let owned = match holdings.find(hash) {
            Some(owned) if owned.epoch == job.call.epoch && takes(owned) => owned,
            Some(owned) if owned.epoch >= job.call.epoch => return job.turn_back(),
            _ if self.is_over(hash, job.call.epoch) => return job.turn_back(),
            _ => {
                self.context.map_watcher.refresh_soon();
                let Some(job) = self.let_wait(job) else { return };
                self.fetch_ahead(job.reply.class.tenant, holdings, &job.call.name, hash);
                return parked.push(job);
            }
        };

        let now = self.context.host.now();
        let tenant = job.reply.class.tenant;
        let mut entry = match table.entry(key.table_hash, is_named, |r| r.key.table_hash) {
            Occupied(entry) => entry,
            Vacant(_) if matches!(job.call.kind, CallKind::Unfollow) => return,
            Vacant(entry) if self.context.run_reader.rules_out(&owned.manifest, name, hash) => {
                let stream = ResidentStream::new(name.clone(), key);
                *bytes += stream.bytes();
                entry.insert(StripeEntry { key, used: now, tenant, stream })
            }
            Vacant(entry) => {
                // The room that their first calls take is all that bounds the number of loads.
                let Some(job) = self.let_wait(job) else { return };
                let mut stream = ResidentStream::new(job.call.name.clone(), key);
                self.context.host.detach(self.clone().load(
                    tenant,
                    owned.clone(),
                    stream.name.clone(),
                    hash,
                ));
                stream.loading = Some(Box::new([job].into()));
                *bytes += stream.bytes();
                entry.insert(StripeEntry { key, used: now, tenant, stream });
                return;
            }
        };
        let StripeEntry { used, stream, .. } = entry.get_mut();
        *used = now;
        if let Some(waiting) = &mut stream.loading {
            return waiting.extend(self.let_wait(job));
        }
        *bytes -= stream.bytes();
        self.decide_in_turn(owned, stream, job);
        self.load_producers(owned, stream, hash);
        if stream.head.is_fresh_start() || !stream.early.is_empty() {
            *bytes += stream.bytes();
        } else {
            entry.remove();
        }
    }

    /// Whether the map shows that a tenure has passed.
    fn is_over(&self, hash: NameHash, epoch: StreamEpoch) -> bool {
        self.context.map_watcher.peek(|map| {
            let shard = map.shard_of(hash);
            shard.epoch > epoch || shard.epoch == epoch && shard.owner() != Some(self.epoch)
        })
    }

    /// Gives the job back if there is room for it to wait, and refuses it otherwise.
    pub(crate) fn let_wait(&self, mut job: PendingCall) -> Option<PendingCall> {
        let (bytes, class) = (job.call.kind.bytes(), job.reply.class);
        job.reply.share = job.reply.share.or_else(|| class.try_take(&self.waiting, bytes));
        if job.reply.share.is_some() || matches!(job.call.kind, CallKind::Unfollow) {
            return Some(job);
        }
        self.overloaded(job.reply, Shortage::Memory);
        None
    }

    /// Refuses a call that has had no effect. Its relay sends it again, if its client can wait.
    pub(crate) fn overloaded(&self, reply: Responder, shortage: Shortage) {
        self.context.host.note(Event::Overloaded);
        reply.send(Err(Refusal::Overloaded(shortage)));
    }

    /// Decides the job, and then the early appends that it lets through. If one of them needs a
    /// producer from the runs, that one is left as the first of the calls that wait on the stream.
    pub(crate) fn decide_in_turn(
        self: &Arc<Self>,
        owned: &OwnedShard,
        stream: &mut ResidentStream,
        job: PendingCall,
    ) {
        let mut next = Some(job);
        while let Some(job) = next {
            let (name, hash, id) = (&stream.name, job.reply.ticket.hash, stream.head.id);
            let (run_reader, stored) = (&self.context.run_reader, StreamRef { name, hash, id });
            let is_in_runs = |producer: &ProducerId| {
                stream.lacks_producer(producer)
                    && !run_reader.rules_out_producer(&owned.manifest, stored, producer)
            };
            if !job.producer().is_some_and(is_in_runs) {
                self.decide(owned, stream, job);
            } else if let Some(job) = self.let_wait(job) {
                stream.loading = Some(Box::new([job].into()));
                return;
            }
            next = stream.take_ready_append();
        }
    }

    fn decide(self: &Arc<Self>, owned: &OwnedShard, stream: &mut ResidentStream, job: PendingCall) {
        let PendingCall {
            call: Call { id, name, epoch, first_sent, class, kind },
            mut reply,
            patient,
        } = job;
        if matches!(kind, CallKind::Unfollow) {
            return stream.unfollow(&reply.caller, self.context.host.wall());
        }
        owned.meter.count(kind.record_bytes());
        let now = self.context.host.wall();
        let mut batch = self.log.open();
        if kind.is_change() && batch.refuses(class.tenant) {
            return self.overloaded(reply, Shortage::Log);
        }
        let after = LogicalTime { epoch, batch: batch.number() + 1 };
        let context = Context {
            now,
            after,
            forgotten: owned.manifest.forgotten(),
            call: id,
            first_sent,
            inline_producers: self.context.config.tuning.inline_producers,
            producer_row: None,
        };
        let bytes = kind.bytes();
        let creates = matches!(kind, CallKind::Do(Op::Create(_)));
        let cost = kind.record_bytes() + if creates { CREATE_COST } else { 0 };
        let inspects = matches!(kind, CallKind::Do(Op::Inspect));
        self.let_time_pass(stream, &mut batch, &kind, &context);

        let mut source_range = None;
        let decision = match kind {
            CallKind::Do(op) => {
                let producer_row = op.producer().and_then(|id| stream.producer_row(id));
                stream::decide(&stream.head, op, &Context { producer_row, ..context })
            }
            CallKind::Follow(read) => stream::decide(&stream.head, Op::Read(read), &context),
            CallKind::Fork(step) => {
                source_range = matches!(*step, ForkStep::ReadSource(_)).then(|| step.clone());
                decide_fork_step(&stream.head, *step, &context)
            }
            CallKind::Unfollow => unreachable!("it needs no decision"),
        };
        match decision {
            Decision::Log(_, Change::Write(_), _) if self.context.bucket.space().is_low => {
                reply.send(Err(Refusal::StoreFull));
            }
            Decision::Log(id, change, answer) => {
                let bytes_before = batch.entry_bytes();
                self.log_change(stream, &mut batch, id, change);
                batch.attribute(class.tenant, batch.entry_bytes() - bytes_before, cost);
                batch.hold(reply, Ok(answer));
            }
            Decision::Answer(Ok(Answer::Found(info))) if inspects => {
                drop(batch);
                self.inspect(stream, info, reply);
            }
            Decision::Answer(outcome) => {
                match outcome {
                    Err(Refusal::Gone) => self.review_first_anchor(stream),
                    Err(Refusal::TooManyForks) => self.review_some_anchors(stream),
                    _ => {}
                }
                self.answer(stream, &mut batch, reply, outcome)
            }
            Decision::Read(read, info) => {
                drop(batch);
                if reply.is_tail && !stream.followers.contains(&reply.caller) {
                    stream.followers.push(reply.caller.clone());
                }
                let again = source_range.map_or(CallKind::Do(Op::Read(read)), CallKind::Fork);
                self.read(owned, stream, read.from, info, again, reply);
            }
            Decision::OutOfOrder(_, refusal) if !patient => {
                self.answer(stream, &mut batch, reply, Err(refusal))
            }
            Decision::OutOfOrder(_, gap) if !self.make_room_to_wait(stream, &mut reply, bytes) => {
                // An earlier sending of this call may be waiting here, and may yet be stored.
                let refusal = if first_sent.is_some() { Refusal::Unknown } else { gap };
                self.answer(stream, &mut batch, reply, Err(refusal))
            }
            Decision::OutOfOrder(append, _) => {
                drop(batch);
                let stamp = append.stamp.clone().expect("only a stamped append can be early");
                let kind = CallKind::Do(Op::Append(append));
                let call = Call { id, name, epoch, first_sent, class, kind };
                self.set_aside(stream, stamp, PendingCall { call, reply, patient });
            }
        }
    }

    fn let_time_pass(
        &self,
        stream: &mut ResidentStream,
        batch: &mut OpenBatch,
        kind: &CallKind,
        context: &Context,
    ) {
        if stream.head.deadline().is_some() {
            let usage = usage(stream, kind, context.now);
            if let Some(change) = stream::due_expiry_change(&stream.head, usage, context) {
                if matches!(change, Change::Delete { .. } | Change::SoftDelete { .. }) {
                    self.context.host.note(Event::StreamExpired);
                }
                // One reader's return does not end the grace of others.
                let until = stream.head.last_use().max(context.now);
                self.log_change(stream, batch, stream.head.id, change);
                self.presence_timers.track(stream, until, &self.context.host);
            }
        }
        if let Some(trim) = stream::due_retention_trim(&stream.head, context.now) {
            self.log_change(stream, batch, stream.head.id, trim);
        }
    }

    /// Sends an answer that logs nothing, once all that it rests on is certain.
    fn answer(
        &self,
        stream: &ResidentStream,
        batch: &mut OpenBatch,
        reply: Responder,
        outcome: Outcome,
    ) {
        if stream.changed > self.durable() {
            // A batch that is cut after the call came also proves that this is still the owner.
            self.answer_after(batch, reply, outcome);
        } else {
            self.unconfirmed.push(reply, outcome);
        }
    }

    pub(crate) fn answer_after(&self, batch: &mut OpenBatch, reply: Responder, outcome: Outcome) {
        if batch.is_oversized() {
            self.overloaded(reply, Shortage::Log)
        } else {
            batch.hold(reply, outcome)
        }
    }

    pub(crate) fn log_change(
        &self,
        stream: &mut ResidentStream,
        batch: &mut OpenBatch,
        id: StreamId,
        change: Change,
    ) {
        if let (Change::Delete { .. }, Some(lineage)) = (&change, stream.head.lineage()) {
            self.context.ref_checks.ask(lineage.fork_ref.ref_check(&lineage.source, id));
        }
        let entry = Entry { name: stream.name.clone(), stream: id, change };
        stream.apply(&entry, batch.number(), self.context.hasher);
        batch.add(stream.key, entry);
        if stream.head.is_soft_deleted() {
            self.review_first_anchor(stream);
        }
    }
}
