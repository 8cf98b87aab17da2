//! Decides an append, or any other call, against its stream's head.
//!
//! The rules themselves are [`stream::decide`]. This file carries out their decision: a change is
//! applied to the stream in memory and added to the WAL's open batch, along with its answer. The
//! lane's lock is held throughout and nothing here waits, so a stream's calls have one order.

use std::sync::Arc;
use std::time::Duration;

use freshet_admission::MemoryPool;
use freshet_core::cluster::{ClusterMap, ClusterVersion};
use freshet_core::erasure_log;
use freshet_core::stream::fork::{ForkReply, ForkStep};
use freshet_core::stream::{
    self, AbortedForks, Answer, Append, Change, ClockSteps, Context, Decision, Entry, Info,
    KeepTerms, Op, Outcome, Read, Refusal, Shortage, SkippedTime, Stamp, Start, StreamHead,
    StreamUsage, TailState, UndoHorizon,
};
use freshet_core::{LogicalTime, StreamId, StreamTag, Timestamp};
use freshet_host::{Event, Instant};
use freshet_membership::context::NodeContext;
use freshet_peer::admission::{FEW_TO_A_CALL_BYTES, SPECULATIVE, SPECULATIVE_BATCH};
use freshet_peer::waits::CallWait;
use freshet_peer::wire::{Call, CallKind};
use freshet_storage::lsm::Run;
use parking_lot::Mutex;

use super::fork_ref_memory::ForkRefMemory;
use super::fork_refs::{check_first_fork_ref, check_sample_of_fork_refs};
use super::late_check::LateCheck;
use super::name_events::{NameChange, NameEvent, NameEvents};
use super::pending_call::PendingCall;
use super::presence::{PresenceTimers, RelayOutage, usage};
use super::read::{RunRead, StreamReader};
use super::read_barrier::ReadBarrier;
use super::reorder::ReorderDeadlines;
use super::stream::ResidentStream;
use super::turn::Turn;
use crate::responder::Responder;
use crate::shards::OwnedShard;
use crate::wal::{CREATE_COST, OpenBatch, WalBuffer};

/// A stream's whole head is noted with its first entry in each period of so many batches. That is nearly every
/// entry of a device and few of a busy stream's, and a checkpoint seldom has fewer batches.
const BATCHES_PER_HEAD_NOTE: u64 = 8;

pub(super) struct Sequencer {
    pub context: Arc<NodeContext>,
    pub wal: Arc<WalBuffer>,
    pub barrier: Arc<ReadBarrier>,
    pub waiting_memory: Arc<MemoryPool>,
    pub fork_ref_memory: Arc<ForkRefMemory>,
    pub reader: StreamReader,
    pub name_events: NameEvents,
    pub aborted_forks: Mutex<AbortedForks>,
    pub reorder_deadlines: ReorderDeadlines,
    pub presence_timers: PresenceTimers,
    pub relay_outage: RelayOutage,
    /// See [`StreamServer::note_uses_known_until`](super::server::StreamServer::note_uses_known_until).
    pub uses_known_until: Mutex<Option<Instant>>,
}

/// What carrying out a decision needs to know of the call's kind, which the rules consume.
struct CallTraits {
    /// The memory that the call takes while it waits.
    bytes: usize,
    /// What its change costs its tenant in the WAL.
    cost: usize,
    is_inspect: bool,
    reads_snapshot: bool,
    configures: bool,
    is_subscribe: bool,
    /// Whether the call is a user's deletion, which can be undone.
    keeps_deleted: bool,
    /// The step itself, if the call reads a fork's source.
    read_source: Option<Box<ForkStep>>,
}

impl CallTraits {
    fn of(kind: &CallKind) -> Self {
        let is_create =
            matches!(kind, CallKind::Do(Op::Create(_) | Op::Import(_) | Op::Replace(_)));
        Self {
            bytes: kind.bytes(),
            cost: kind.record_bytes() + if is_create { CREATE_COST } else { 0 },
            is_inspect: matches!(kind, CallKind::Do(Op::Inspect)),
            reads_snapshot: matches!(
                kind,
                CallKind::Do(Op::Read(read)) | CallKind::Subscribe(read, _) if read.from == Start::Snapshot
            ),
            configures: matches!(
                kind,
                CallKind::Do(Op::Configure(_) | Op::ConfigureOnly(..) | Op::Annotate { .. })
            ),
            is_subscribe: matches!(kind, CallKind::Subscribe(..)),
            keeps_deleted: matches!(kind, CallKind::Do(Op::Delete | Op::Replace(_))),
            read_source: match kind {
                CallKind::Fork(step) if matches!(**step, ForkStep::ReadSource(_)) => {
                    Some(step.clone())
                }
                _ => None,
            },
        }
    }
}

impl Sequencer {
    /// Decides one call. The stream's head, and the row of the call's producer, must be in memory.
    /// If the call is a read that needs the runs, returns that read for the caller to start.
    #[must_use]
    pub fn decide(
        &self,
        turn: &mut Turn,
        shard: &OwnedShard,
        stream: &mut ResidentStream,
        mut pending: PendingCall,
    ) -> Option<RunRead> {
        if pending.is_unsubscribe() {
            stream.unsubscribe(&pending.responder.caller, turn.wall);
            return None;
        }
        pending.responder.waits.begin(CallWait::Wal, turn.now);
        if let Err(shortage) = Self::admit(turn, shard, stream, &pending) {
            // A refused call counts as a use too. That takes one small entry in each sixteenth of the TTL.
            if stream.head.ttl().is_some() {
                let (now, batch) = (turn.wall, turn.batch(pending.hash()));
                let context = self.context_of(&pending.call, shard, &stream.head, batch, now);
                self.apply_expiry_and_retention(
                    shard,
                    stream,
                    batch,
                    &pending.call.kind,
                    &pending.call,
                    &context,
                );
            }
            pending.responder.send_overloaded(shortage, &self.context.host);
            return None;
        }
        let (rule, decided_at) = (pending.call.late_rule(), turn.now);
        let kind = pending.take_kind();
        let traits = CallTraits::of(&kind);
        let now = turn.wall;
        let batch = turn.batch(pending.hash());
        let mut context = self.context_of(&pending.call, shard, &stream.head, batch, now);
        if let Some(ages) = &pending.ages {
            (context.ages, context.upgraded_by) = (ages, self.context.clock.upgraded_by());
        }
        if stream.head.next_deadline().is_some() {
            self.apply_expiry_and_retention(shard, stream, batch, &kind, &pending.call, &context);
        }
        // The map is read under the batch's lock. So a flush that follows a fence covers all that has missed the fence.
        if stream.head.is_free() || matches!(kind, CallKind::Do(Op::Replace(_))) {
            let time_of = |map: &ClusterMap| {
                map.prefix_fences().time_of(self.context.identity.seed, &stream.name)
            };
            context.fenced = self.context.map_watcher.peek(time_of);
        }

        let instead = pending.call.arrival.and_then(|arrival| {
            let check =
                LateCheck { events: &self.name_events, stream, rule, arrival, context: &context };
            check.answer_instead(&kind, decided_at)
        });
        let mut annotation = None;
        let mut decision = match instead {
            None => self.apply_rules(shard, stream, kind, &context),
            Some(outcome) => Decision::Answer(outcome),
        };
        let wanted = pending.call.terms.annotate.as_deref();
        if wanted.is_some() || context.offsets.is_some() {
            (decision, annotation) =
                stream::annotate(&stream.head, decision, traits.configures, wanted, &context);
        }
        let mut kept = None;
        if traits.keeps_deleted {
            let by = pending.call.terms.deleted_by().flatten();
            kept = self.keep(stream, &mut decision, by, &context);
        }
        pending.responder.tag =
            StreamTag::in_era(decision.stream(&stream.head, context.call), context.era());
        pending.responder.salts = stream.head.salts.clone();
        if !self.reserve_memory(stream, &mut pending.responder, &decision) {
            pending.responder.send_overloaded(Shortage::Memory, &self.context.host);
            return None;
        }
        let call = &pending.call;
        let (mut entry_bytes, answer) = match decision {
            Decision::Log(_, Change::Write(_), _)
            | Decision::LogBoth(..)
            | Decision::Replace(..)
                if self.lacks_space_for(stream) =>
            {
                pending.responder.send(Err(Refusal::StoreFull));
                return None;
            }
            // An accepted append takes this arm.
            Decision::Log(id, change, answer) => {
                (self.add_for_call(stream, batch, id, change, call), answer)
            }
            Decision::LogBoth(id, write, other, appended) => {
                let bytes = self.add_for_call(stream, batch, id, write, call);
                (bytes + self.add_to_wal(stream, batch, id, *other), appended)
            }
            Decision::Replace(id, deletion, append) => {
                let deletion = [(id, deletion)].into_iter().chain(kept.take());
                self.replace(stream, batch, deletion, append, call, &context)
            }
            Decision::Answer(outcome) => {
                self.answer(turn, stream, pending.responder, outcome, &traits);
                return None;
            }
            Decision::Read(read, info) => {
                turn.unlock_batch();
                return self.read(shard, stream, pending, read, info, traits);
            }
            Decision::OutOfOrder(append, gap) => {
                self.wait_or_refuse(batch, stream, pending, append, gap, traits.bytes);
                return None;
            }
        };
        for (id, change) in kept.into_iter().chain(annotation) {
            entry_bytes += self.add_to_wal(stream, batch, id, change);
        }
        batch.charge(pending.tenant(), &stream.name, entry_bytes, traits.cost);
        pending.responder.salts = stream.head.salts.clone();
        batch.add_answer(pending.responder, Ok(answer));
        None
    }

    /// Counts the call towards its shard's load, and says what keeps it from being decided, if anything.
    fn admit(
        turn: &mut Turn,
        shard: &OwnedShard,
        stream: &ResidentStream,
        pending: &PendingCall,
    ) -> Result<(), Shortage> {
        // Every wait is over here, and whatever is decided later comes after this call in the WAL.
        if pending.is_abandoned(turn.uptime) {
            return Err(Shortage::Link);
        }
        let kind = &pending.call.kind;
        if is_opening(kind, &stream.head) {
            shard.meter.count_opening();
        } else {
            shard.meter.count_call(kind.record_bytes());
        }
        if kind.is_change()
            && turn.batch(pending.hash()).refuses(pending.tenant(), kind.record_bytes())
        {
            return Err(Shortage::Log);
        }
        Ok(())
    }

    /// What the rules need besides the head, for a call that goes into `batch` at the time `now`.
    fn context_of<'a>(
        &self,
        call: &'a Call,
        shard: &OwnedShard,
        head: &StreamHead,
        batch: &mut OpenBatch,
        mut now: Timestamp,
    ) -> Context<'a> {
        let mut skipped = SkippedTime::default();
        let mut clock_lag = Duration::ZERO;
        if head.next_deadline().is_some_and(|deadline| deadline <= now) {
            (now, skipped) = self.context.clock.now_and_skipped();
            clock_lag = self.context.clock.largest_lag();
        }
        Context {
            now,
            steps: ClockSteps { skipped, ..ClockSteps::default() },
            clock_lag,
            floor: batch.floor(now),
            after: LogicalTime { epoch: call.epoch, batch: batch.number() + 1 },
            salt: self.wal.salt(),
            forgotten: shard.manifest.forgotten(),
            fenced: LogicalTime::default(),
            stored: LogicalTime::default(),
            last_loss: None,
            undo: UndoHorizon::default(),
            call: call.id,
            first_sent: call.first_sent,
            last_deletion: call.terms.last_deletion,
            offsets: call.terms.offsets.as_deref(),
            inline_producers: self.context.config.tuning.inline_producers,
            producer_row: None,
            ages: &[],
            upgraded_by: None,
        }
    }

    fn apply_rules(
        &self,
        shard: &OwnedShard,
        stream: &ResidentStream,
        kind: CallKind,
        context: &Context,
    ) -> Decision {
        match kind {
            CallKind::Do(op) => {
                let producer_row = op.producer().and_then(|id| stream.producer_row(id));
                stream::decide(&stream.head, op, &Context { producer_row, ..*context })
            }
            CallKind::Subscribe(_, Some(as_of))
                if !self.context.clock.can_count_from(as_of, stream.head.last_event()) =>
            {
                Decision::Answer(Err(Refusal::TimeStepped))
            }
            CallKind::Subscribe(read, _) => stream::decide(&stream.head, Op::Read(read), context),
            CallKind::Fork(step) if self.must_await_map(&step) => {
                Decision::Answer(Err(Refusal::Unavailable))
            }
            CallKind::Fork(step) => {
                // An undeletion waits until the deletion is in the runs, and feeds until the undeletion is.
                if matches!(*step, ForkStep::Undelete { .. }) {
                    self.wal.await_checkpoint(context.after.batch);
                }
                if matches!(*step, ForkStep::Flush { .. }) {
                    self.name_events.note_flush(context.after.batch, self.context.host.now());
                }
                let (last_loss, undo, version) = self
                    .context
                    .map_watcher
                    .peek(|map| (map.last_loss(), map.undo_horizon(), map.version()));
                let stored = shard.manifest.runs.last().map(Run::rank).unwrap_or_default();
                let context = Context { stored, last_loss, undo, ..*context };
                match *step {
                    step @ (ForkStep::Create { .. } | ForkStep::Resolve { .. }) => {
                        let is_finalised = version >= ClusterVersion::V4;
                        self.aborted_forks.lock().decide(&stream.head, step, is_finalised, &context)
                    }
                    step => stream::decide_fork_step(&stream.head, step, &context),
                }
            }
            CallKind::Unsubscribe => unreachable!("it needs no decision"),
        }
    }

    /// The change that keeps the stream, if the `decision` deletes it. If nothing can be kept, the decision's answer says so.
    fn keep(
        &self,
        stream: &ResidentStream,
        decision: &mut Decision,
        by: Option<&str>,
        context: &Context,
    ) -> Option<(StreamId, Change)> {
        let answer = match decision {
            Decision::Log(_, _, answer @ Answer::Deleted) => Some(answer),
            Decision::Replace(..) => None,
            _ => return None,
        };
        let (terms, undo) = self.terms_of_keeping(stream, by);
        let context = Context { undo, ..*context };
        let kept = stream::keep(&stream.head, &terms, &context);
        let not_kept = match kept {
            Ok(_) => {
                stream::displaces_oldest(&stream.head, &context).then_some(stream::NotKept::Oldest)
            }
            Err(reason) => Some(reason),
        };
        if let (Some(reason), Some(answer)) = (not_kept, answer.filter(|_| undo.is_finalised())) {
            *answer = Answer::DeletedForGood(reason);
        }
        Some((stream.head.id, kept.ok()?))
    }

    fn terms_of_keeping<'a>(
        &self,
        stream: &'a ResidentStream,
        by: Option<&'a str>,
    ) -> (KeepTerms<'a>, UndoHorizon) {
        let (time, space) = (self.context.config.time_to_undelete(), self.context.bucket.space());
        let terms = KeepTerms { name: &stream.name, by, time, is_disk_full: space.is_low };
        (terms, self.context.map_watcher.peek(ClusterMap::undo_horizon))
    }

    /// Whether the disk is too full for a write. An erasure must work on a full disk, and writes its log first.
    fn lacks_space_for(&self, stream: &ResidentStream) -> bool {
        let space = self.context.bucket.space();
        // A bucket has no limit, and its appends are spared a look at counts that all threads change.
        let is_spoken_for =
            space.free_bytes < u64::MAX && space.free_bytes < self.wal.bytes_to_be_stored() as u64;
        (space.is_low || is_spoken_for) && stream.name.as_str() != erasure_log::NAME
    }

    /// Logs a deletion and then an import, and returns their bytes and the answer. The entries are in one
    /// WAL batch, so no crash comes between them either.
    fn replace(
        &self,
        stream: &mut ResidentStream,
        batch: &mut OpenBatch,
        deletion: impl Iterator<Item = (StreamId, Change)>,
        append: Append,
        call: &Call,
        context: &Context,
    ) -> (usize, Answer) {
        let bytes: usize =
            deletion.map(|(id, it)| self.add_for_call(stream, batch, id, it, call)).sum();
        let (id, creation, copy, imported) = match stream::import(&stream.head, append, context) {
            Decision::Log(id, creation, imported) => (id, creation, None, imported),
            Decision::LogBoth(id, creation, copy, imported) => {
                (id, creation, Some(*copy), imported)
            }
            _ => unreachable!("the rules have tried this import under a free name"),
        };
        let changes = [creation].into_iter().chain(copy);
        (
            bytes + changes.map(|it| self.add_for_call(stream, batch, id, it, call)).sum::<usize>(),
            imported,
        )
    }

    /// Sends the outcome of a call that has changed nothing, and reads no records.
    fn answer(
        &self,
        turn: &mut Turn,
        stream: &mut ResidentStream,
        responder: Responder,
        outcome: Outcome,
        traits: &CallTraits,
    ) {
        match outcome {
            Ok(Answer::Found(info)) if traits.is_inspect => {
                turn.unlock_batch();
                return self.reader.inspect(stream, info, responder);
            }
            // The answer does not depend on records, so it waits for no other producer's.
            Ok(answer @ Answer::LookedUp { .. })
                if stream.state_changes_end <= self.wal.durable() =>
            {
                return self.barrier.send_after_check(responder, Ok(answer));
            }
            Ok(Answer::Fork(ref reply)) if matches!(**reply, ForkReply::Flushed(_)) => {
                return self.barrier.send_after_batch(
                    turn.batch(stream.key.hash),
                    responder,
                    outcome,
                );
            }
            Err(Refusal::Gone) => check_first_fork_ref(&self.context, stream),
            Err(Refusal::TooManyForks) => check_sample_of_fork_refs(&self.context, stream),
            _ => {}
        }
        let batch = turn.batch(stream.key.hash);
        // A repeated write may be the only one whose answer its client gets. That answer waits for this batch, so the
        // TTL needs an entry in it, to be renewed when the batch is durable.
        let is_repeat = responder.is_change && !matches!(outcome, Err(_) | Ok(Answer::Fork(_)));
        if is_repeat && stream.head.ttl().is_some() && stream.entries_end > self.wal.durable() {
            self.add_to_wal(
                stream,
                batch,
                stream.head.id,
                Change::Touch { at: stream.head.touched },
            );
            stream.writes_end = stream.entries_end;
        }
        self.answer_without_entry(stream, batch, responder, outcome)
    }

    fn read(
        &self,
        shard: &OwnedShard,
        stream: &mut ResidentStream,
        PendingCall { call, responder, .. }: PendingCall,
        read: Read,
        info: Info,
        traits: CallTraits,
    ) -> Option<RunRead> {
        // A tail's read that is decided again must not subscribe again: its reader may have left.
        if traits.is_subscribe {
            stream.subscribe(&responder.caller);
        }
        // The read is decided again without its terms, so it must stay with the stream that met them.
        let read = Read { stream: call.terms.offsets.map(|_| info.id).or(read.stream), ..read };
        // By then a later snapshot may have replaced this one.
        let from = if traits.reads_snapshot { Start::Snapshot } else { read.from };
        let retry = traits
            .read_source
            .map_or(CallKind::Do(Op::Read(Read { from, ..read })), CallKind::Fork);
        self.reader.read(shard, stream, &read, info, retry, responder)
    }

    /// Has an append of `bytes` wait for its predecessor if it may, and otherwise refuses it for its `gap`.
    fn wait_or_refuse(
        &self,
        batch: &mut OpenBatch,
        stream: &mut ResidentStream,
        mut pending: PendingCall,
        append: Append,
        gap: Refusal,
        bytes: usize,
    ) {
        if pending.reorder_waits_left == 0
            || !self.reserve_reorder_room(stream, &mut pending.responder, bytes)
        {
            return self.answer_without_entry(stream, batch, pending.responder, Err(gap));
        }
        let stamp = append.stamp.clone().expect("only a stamp puts an append in order");
        pending.call.kind = CallKind::Do(Op::Append(append));
        pending.reorder_waits_left -= 1;
        pending.responder.waits.current = CallWait::Order;
        self.wait_for_predecessor(stream, stamp, pending);
    }

    /// The owner decides this, since only its map is sure to show a loss in its shard.
    fn must_await_map(&self, step: &ForkStep) -> bool {
        let map_watcher = &self.context.map_watcher;
        match *step {
            // An erasure counts on every fork to have its reference.
            ForkStep::FindRoot | ForkStep::Erase { .. } => {
                map_watcher.peek(|map| map.ref_repair().is_some())
            }
            ForkStep::RestoreRef { loss, .. } | ForkStep::RestoreRefInStandIn { loss, .. } => {
                map_watcher.peek(|map| Some(map.position) < loss)
            }
            ForkStep::Flush { seen } if map_watcher.peek(|map| map.position < seen) => {
                map_watcher.refresh_soon();
                true
            }
            _ => false,
        }
    }

    /// Reserves the memory that carrying out the decision takes, and returns whether there is enough.
    fn reserve_memory(
        &self,
        stream: &mut ResidentStream,
        responder: &mut Responder,
        decision: &Decision,
    ) -> bool {
        match decision {
            Decision::Log(_, Change::AddRef { fork_ref, .. }, answer) => {
                let bytes = stream.fork_ref_bytes() + fork_ref.bytes();
                let tenant = responder.class.tenant;
                responder.reserve_for(answer, &self.waiting_memory)
                    && self.fork_ref_memory.resize(&mut stream.fork_ref_permit, tenant, bytes)
            }
            Decision::Log(.., answer) | Decision::Answer(Ok(answer)) => {
                responder.reserve_for(answer, &self.waiting_memory)
            }
            Decision::Answer(Err(_))
            | Decision::LogBoth(..)
            | Decision::Replace(..)
            | Decision::Read(..)
            | Decision::OutOfOrder(..) => true,
        }
    }

    /// Like [`Self::add_to_wal`], for what a call has asked for. That may be a creation or a deletion, which is dated.
    fn add_for_call(
        &self,
        stream: &mut ResidentStream,
        batch: &mut OpenBatch,
        id: StreamId,
        change: Change,
        call: &Call,
    ) -> usize {
        let is_creation = change.begins_stream();
        if !is_creation && !matches!(change, Change::Delete { .. }) {
            return self.add_to_wal(stream, batch, id, change);
        }
        let time = LogicalTime { epoch: call.epoch, batch: batch.number() + 1 };
        let cause = call.arrival.map(|arrival| (call.id.node, arrival.request.order));
        let is_dated = call.arrival.is_some_and(|it| !it.request.is_late(it.request.received));
        let is_plain = is_dated && call.terms.last_deletion.is_none();
        let kind = match change {
            Change::Delete { .. } => NameChange::Deletion,
            Change::Write(_) if is_plain => NameChange::PlainCreation(id),
            _ => NameChange::OtherCreation,
        };
        let (key, at) = (stream.key, self.context.host.now());
        let asked = call.arrival.map_or(at, |arrival| arrival.request.received.min(at));
        self.name_events.note(NameEvent { key, kind, time, at, asked, cause });
        let is_stored =
            is_creation && self.context.map_watcher.peek(|map| map.version() >= ClusterVersion::V4);
        self.add_entry(stream, batch, id, change, is_stored.then_some(time))
    }

    /// Applies a change to the stream in memory, and adds its entry to the open batch. Returns the bytes
    /// that this has added.
    pub fn add_to_wal(
        &self,
        stream: &mut ResidentStream,
        batch: &mut OpenBatch,
        id: StreamId,
        change: Change,
    ) -> usize {
        self.add_entry(stream, batch, id, change, None)
    }

    /// `began` is for a change that begins a stream.
    fn add_entry(
        &self,
        stream: &mut ResidentStream,
        batch: &mut OpenBatch,
        id: StreamId,
        change: Change,
        began: Option<LogicalTime>,
    ) -> usize {
        let mut bytes = 0;
        if let (Change::Delete { .. }, Some(lineage)) = (&change, stream.head.lineage()) {
            // A fork is being deleted, so its source can drop the reference to it.
            self.context.ref_checks.push(lineage.fork_ref.ref_check(&lineage.source, id));
        }
        let cleared = stream
            .head
            .cleared()
            .filter(|_| !change.is_fresh_start())
            .or(began)
            .unwrap_or_default();
        let salt = stream.head.salt_for(&change, self.wal.salt());
        let still_kept = stream::keep_beyond(&stream.head, id, &change);
        let entry = Entry { name: stream.name.clone(), stream: id, change, cleared, salt };
        // A run begins with a batch, so this puts the ancestors in each row of a fork or a restored copy. An erasure of
        // any of them then finds the stream, whichever rows are lost.
        if stream.entries_end <= batch.number()
            && !entry.change.is_fresh_start()
            && let Some(change) = stream.head.repeat_of_ancestors()
        {
            bytes += batch.add_entry(
                stream.key,
                Entry { name: stream.name.clone(), change, salt: None, ..entry },
            );
        }
        let period_start = batch.number().0 / BATCHES_PER_HEAD_NOTE * BATCHES_PER_HEAD_NOTE;
        let needs_note = stream.entries_end.0 <= period_start && !entry.change.is_fresh_start();
        stream.apply(&entry, batch.number(), self.context.hasher);
        bytes += batch.add_entry(stream.key, entry);
        if needs_note {
            bytes += batch.note_head(&stream.head);
        }
        if let Some(kept) = still_kept {
            bytes += self.add_to_wal(stream, batch, id, Change::Keep { kept, released: None });
        }
        if stream.head.is_soft_deleted() {
            check_first_fork_ref(&self.context, stream);
            if let Some(lineage) = stream.head.lineage() {
                // Its source may now keep fewer records for it.
                self.context.ref_checks.push(lineage.fork_ref.ref_check(&lineage.source, id));
            }
        }
        bytes
    }

    /// Makes the changes that are due before any call is decided: the release of kept streams, the stream's expiry or the
    /// renewal of its TTL, and the trim that its retention asks for.
    fn apply_expiry_and_retention(
        &self,
        shard: &OwnedShard,
        stream: &mut ResidentStream,
        batch: &mut OpenBatch,
        kind: &CallKind,
        call: &Call,
        context: &Context,
    ) {
        let ClockSteps { skipped, .. } = context.steps;
        let clock = &self.context.clock;
        let lists = (!skipped.total.is_zero()).then(|| (clock.stops(), clock.jumps()));
        let steps = lists.as_ref().map_or(context.steps, |(stops, jumps)| ClockSteps {
            skipped,
            stops,
            jumps,
        });
        let context = &Context { steps, ..*context };
        if let Some(release) = stream::due_release(&stream.head, context) {
            self.add_to_wal(stream, batch, stream.head.id, release);
        }
        let acknowledged = self.wal.acknowledged();
        if let Some(deadline) = stream.head.deadline() {
            let mut usage = usage(stream, kind, &self.relay_outage, context.now);
            if deadline <= context.now {
                // This is read first, since the outages up to that time were noted before it.
                let known_until = *self.uses_known_until.lock();
                usage.unknown_for =
                    known_until.map_or(Duration::ZERO, |it| self.context.host.now() - it);
                usage.outages =
                    shard.outage_log.lock().observe(&self.context, self.wal.lag()).clone();
            }
            // A write uses its stream until it is acknowledged.
            if stream.writes_end > acknowledged && usage.tailed != TailState::Now {
                usage.tailed = TailState::Until(context.now);
            }
            if let Some(change) = stream::due_expiry_change(&stream.head, usage.clone(), context) {
                let mut kept = None;
                if matches!(change, Change::Delete { .. } | Change::SoftDelete { .. }) {
                    self.context.host.note(Event::StreamExpired);
                    self.date_expiry(stream, deadline, &usage, call, context);
                    let (terms, undo) = self.terms_of_keeping(stream, None);
                    let context = Context { undo, ..*context };
                    kept = stream::keep_expired(&stream.head, &terms, &usage.outages, &context);
                }
                // One reader's return does not end the grace of others.
                let tailed_until = stream.head.last_use().max(context.now);
                let grace_end = stream.grace_end();
                for change in [change].into_iter().chain(kept) {
                    self.add_to_wal(stream, batch, stream.head.id, change);
                }
                self.presence_timers.track(stream, tailed_until, grace_end, &self.context.host);
            }
        }
        if let Some(trim) =
            stream::due_retention_trim(&stream.head, stream.next_before(acknowledged), context)
        {
            self.add_to_wal(stream, batch, stream.head.id, trim);
        }
    }

    /// Notes when a stream has ended whose expiry only this `call` has found. That is no sooner than its `deadline`, but a
    /// reader, an outage or the wait for other nodes' clients may have put it off. If so, the stream may have answered until
    /// just now, and the expiry counts like a deletion by the `call`.
    fn date_expiry(
        &self,
        stream: &ResidentStream,
        deadline: Timestamp,
        usage: &StreamUsage,
        call: &Call,
        context: &Context,
    ) {
        // The wait for the other nodes varies from moment to moment.
        let usual_end = (deadline + 2 * usage.unknown_for).min(context.now);
        let due = stream::due_expiry_change(
            &stream.head,
            usage.clone(),
            &Context { now: usual_end, ..*context },
        );
        let had_ended = matches!(due, Some(Change::Delete { .. } | Change::SoftDelete { .. }));
        let now = self.context.host.now();
        let [asked, at] = match had_ended && usual_end < context.now {
            true => [deadline, usual_end]
                .map(|time| Instant(now.0.saturating_sub(context.now.since(time)))),
            false => [call.arrival.map_or(now, |it| it.request.received.min(now)), now],
        };
        let (key, time, kind) = (stream.key, context.after, NameChange::Deletion);
        self.name_events.note(NameEvent { key, kind, time, at, asked, cause: None });
    }

    /// Sends an answer that has no WAL entry of its own, once the stream's earlier entries are
    /// durable and this node is known to be the owner still.
    fn answer_without_entry(
        &self,
        stream: &ResidentStream,
        batch: &mut OpenBatch,
        responder: Responder,
        outcome: Outcome,
    ) {
        if stream.entries_end > self.wal.durable() {
            self.barrier.send_after_batch(batch, responder, outcome);
        } else {
            self.barrier.send_after_check(responder, outcome);
        }
    }

    /// Reserves memory for an out-of-order append of `bytes`, and returns whether it may be
    /// buffered.
    fn reserve_reorder_room(
        &self,
        stream: &ResidentStream,
        responder: &mut Responder,
        bytes: usize,
    ) -> bool {
        // Memory from an earlier wait is returned first, so that it does not count twice.
        responder.memory = None;
        let (class, requests) = (responder.class, self.context.admission.requests.memory());
        let holds_up_many = class.is_ordered && bytes < FEW_TO_A_CALL_BYTES;
        if holds_up_many && !requests.admits(class.tenant, SPECULATIVE_BATCH) {
            return false;
        }
        responder.memory = self.waiting_memory.try_take(class.tenant, bytes, SPECULATIVE);
        responder.memory.is_some() && stream.reorder_buffer.has_room()
    }

    fn wait_for_predecessor(&self, stream: &mut ResidentStream, stamp: Stamp, append: PendingCall) {
        self.context.host.note(Event::AppendWaited);
        let key = self.reorder_deadlines.start(&stream.name, stamp, self.context.host.now());
        stream.reorder_buffer.insert(key, append, &stream.head);
    }
}

/// Whether the call only finds a stream that exists.
fn is_opening(kind: &CallKind, head: &StreamHead) -> bool {
    matches!(kind, CallKind::Do(Op::LookUp | Op::LookUpName | Op::Create(_)))
        && kind.record_bytes() == 0
        && head.settings().is_some()
}
