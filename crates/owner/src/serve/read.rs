//! Answers reads: the latest records from memory, and older ones from the runs.

use std::ops::Range;
use std::pin::pin;
use std::sync::Arc;

use freshet_admission::MemoryPool;
use freshet_core::cluster::ClusterVersion;
use freshet_core::stream::fork::{ForkReply, ForkStep, SourceRange};
use freshet_core::stream::{Answer, Info, Op, Outcome, Read, Refusal, Selection, Shortage, Start};
use freshet_core::{BatchNo, Offset, Seq, Span};
use freshet_membership::context::NodeContext;
use freshet_peer::waits::CallWait;
use freshet_peer::wire::{Call, CallKind};
use freshet_storage::ReadError;
use freshet_storage::lsm::{HistoryKey, RecordReader};

use super::last_records::LastRecords;
use super::pending_call::PendingCall;
use super::read_barrier::ReadBarrier;
use super::recent_records::RecentRecords;
use super::stream::ResidentStream;
use crate::responder::Responder;
use crate::shards::{OwnedShard, OwnedShards};
use crate::wal::WalBuffer;

/// A read of so many of a stream's last records counts as a replay.
const MANY_RECORDS: u64 = 16;

pub(super) struct StreamReader {
    pub context: Arc<NodeContext>,
    pub wal: Arc<WalBuffer>,
    pub shards: Arc<OwnedShards>,
    pub barrier: Arc<ReadBarrier>,
    pub waiting_memory: Arc<MemoryPool>,
}

/// A read that has been decided, and whose older records must come from the runs.
pub(super) struct RunRead {
    /// The call to decide again if the runs change under the read.
    pub pending: PendingCall,
    shard: OwnedShard,
    info: Info,
    selection: Selection,
    last: Option<LastRecords>,
    max_bytes: usize,
    recent: RecentRecords,
    awaits_wal: bool,
}

impl StreamReader {
    pub fn inspect(&self, stream: &ResidentStream, mut info: Info, responder: Responder) {
        let durable = self.wal.durable();
        let (awaits_wal, visible) =
            Self::hide_undurable_records(stream, durable, &responder, &mut info);
        let end = if awaits_wal { stream.entries_end } else { durable };
        let mut activity = stream.activity_up_to(visible, end);
        activity.undeleted = stream
            .head
            .undeleted()
            .filter(|_| self.context.map_watcher.peek(|map| map.version() >= ClusterVersion::V4));
        info.activity = Some(Box::new(activity));
        self.answer(awaits_wal, responder, Ok(Answer::Found(info)));
    }

    /// Answers a read from memory if it can, and otherwise returns what to read from the runs.
    /// `retry` is the call to decide again if the runs change meanwhile.
    pub fn read(
        &self,
        shard: &OwnedShard,
        stream: &ResidentStream,
        read: &Read,
        mut info: Info,
        retry: CallKind,
        mut responder: Responder,
    ) -> Option<RunRead> {
        let (awaits_wal, visible) =
            Self::hide_undurable_records(stream, self.wal.durable(), &responder, &mut info);
        let mut selection = match Selection::resolve(read, &info) {
            Ok(selection) => selection,
            Err(refusal) => {
                self.answer(awaits_wal, responder, Err(refusal));
                return None;
            }
        };
        let last = LastRecords::of(read, &selection, &stream.head);
        // Counting back has ended among the fork's own skipped numbers.
        let is_behind_skip = selection.records.start >= stream.head.fork_point()
            && last.is_some_and(|last| last.are_inherited(&info));
        if let Some(last) = last.filter(|_| !is_behind_skip) {
            last.pass_recent_skips(stream, &info, &mut selection);
        }
        let Range { start, end } = selection.records;
        let inherited_end = stream.head.fork_point().min(end);
        if let Some(lineage) = stream
            .head
            .lineage()
            .filter(|_| is_behind_skip || selection.reach().start < inherited_end)
        {
            // These records are stored in the fork's ancestors, so the relay is sent there.
            let sources = lineage.locate(start..inherited_end, selection.since);
            self.answer_if_room(
                awaits_wal,
                responder,
                ForkReply::Inherited { info, sources }.into(),
            );
            return None;
        }
        let caller = &responder.caller;
        let link_bytes =
            if responder.is_tail { caller.quantum_bytes() } else { caller.max_read_bytes() };
        let max_bytes = self.context.config.chunk_bytes().min(link_bytes).min(byte_limit(&retry));
        let recent =
            RecentRecords::select(stream, visible, &selection, max_bytes, responder.is_tail);
        if recent.in_runs.is_empty() {
            let spans = recent.joined_to(Ok(Vec::new()));
            self.answer_with_records(awaits_wal, responder, &retry, &selection, info, spans);
            return None;
        }

        if !responder.is_tail {
            stream.may_have_history.set(true);
        }
        responder.waits.current = CallWait::Store;
        let call = Call::internal(stream.name.clone(), shard.epoch, retry);
        let pending = PendingCall {
            call,
            key: stream.key,
            deadline: None,
            responder,
            reorder_waits_left: 0,
            has_prefetched: false,
            ages: None,
            fork_search: <_>::default(),
        };
        let host = &self.context.host;
        Some(RunRead {
            pending: pending.reserve_or_refuse(recent.bytes(), &self.waiting_memory, host)?,
            shard: shard.clone(),
            info,
            last,
            selection,
            max_bytes,
            recent,
            awaits_wal,
        })
    }

    /// Reads the runs, and answers. If the manifest was out of date, returns the call to be
    /// retried.
    pub async fn read_runs(&self, read: RunRead) -> Option<PendingCall> {
        let RunRead {
            mut pending,
            shard,
            info,
            mut selection,
            last,
            max_bytes,
            recent,
            awaits_wal,
        } = read;
        let in_runs = Selection {
            records: recent.in_runs.clone(),
            since: selection.since,
            paging: recent.paging_for_runs,
        };
        let all_in_runs = info.first..in_runs.records.end;
        let reader = RecordReader {
            tenant: pending.tenant(),
            manifest: &shard.manifest,
            name: &pending.call.name,
            hash: pending.hash(),
            stream: info.id,
            records: recent.in_runs.clone(),
            since: selection.since,
            bytes: max_bytes,
            is_replay: !pending.responder.is_tail && is_replay(in_runs.reach(), &all_in_runs),
        };
        let run_reader = &self.context.run_reader;
        let history = HistoryKey::new(info.id, pending.hash(), shard.epoch);
        let cached = run_reader.read_history(history, &in_runs, max_bytes);
        let mut may_become_history = cached.is_none() && !pending.responder.is_tail;
        let mut stored = match cached {
            Some(spans) => Ok(spans),
            // A tail has 2 s for its records, so it does not queue behind replays.
            None if pending.responder.is_tail => self.fetch(&shard, &reader, &in_runs).await,
            None => {
                pending.responder.waits.count_until(self.context.host.now());
                let waited = pending.responder.waits.total();
                let Some(turn) = reader.take_turn(run_reader, waited).await else {
                    pending.responder.waits.count_until(self.context.host.now());
                    pending.responder.send(Err(Refusal::Unavailable));
                    return None;
                };
                // Replaced runs have left the cache, and may have left the store.
                if turn.has_queued
                    && !pending.responder.class.is_ordered
                    && !self.has_all_runs_of(&shard)
                {
                    return Some(pending);
                }
                // A crowd's histories would evict the blocks that it shares.
                may_become_history &= !turn.has_queued;
                turn.hold_during(pin!(self.fetch(&shard, &reader, &in_runs))).await
            }
        };
        if let (Err(ReadError::Lost(_)), Some(last)) = (&stored, last)
            && let Some((start, earlier)) =
                Box::pin(last.read_before_skip(run_reader, reader, in_runs, &info)).await
        {
            (selection.records.start, stored) = (start, earlier);
        }
        pending.responder.waits.begin(CallWait::Wal, self.context.host.now());
        let stored = match stored {
            Ok(spans) => {
                if may_become_history
                    && let Some((first, last)) = spans.first().zip(spans.last())
                    && is_replay(first.first..last.end(), &all_in_runs)
                {
                    run_reader.keep_history(history, &spans);
                }
                shard.meter.count_replay(spans.iter().map(Span::bytes).sum());
                Ok(spans)
            }
            Err(ReadError::Lost(lost)) => Err(lost),
            Err(error) => {
                match self.shards.diagnose_read_error(&shard, pending.hash(), error).await {
                    Some(refusal) => self.barrier.send_after_check(pending.responder, Err(refusal)),
                    // A second decision would come after the client's later calls.
                    None if pending.responder.class.is_ordered => {
                        pending.responder.send(Err(Refusal::Unavailable));
                    }
                    None => return Some(pending),
                }
                return None;
            }
        };
        let (PendingCall { call, responder, .. }, spans) = (pending, recent.joined_to(stored));
        self.answer_with_records(awaits_wal, responder, &call.kind, &selection, info, spans);
        None
    }

    /// The first of the records that the selection has `in_runs`.
    async fn fetch(
        &self,
        shard: &OwnedShard,
        reader: &RecordReader<'_>,
        in_runs: &Selection,
    ) -> Result<Vec<Span>, ReadError> {
        let run_reader = &self.context.run_reader;
        if in_runs.paging.is_some() {
            // Boxed, so that the many reads of replays carry no room for it.
            return Box::pin(reader.read_page(run_reader, in_runs)).await;
        }
        shard.recent_reads.note(reader, self.context.host.now());
        reader.read(run_reader).await
    }

    /// Whether no run that a shard had `earlier` has been replaced here.
    fn has_all_runs_of(&self, earlier: &OwnedShard) -> bool {
        let has_all = |now: &OwnedShard| now.manifest.runs.starts_with(&earlier.manifest.runs);
        self.shards.current().find(earlier.id()).is_none_or(has_all)
    }

    /// Moves the tail in `info` back to the last durable record.
    ///
    /// Any other change that is not durable, but for one of the metadata, cannot be hidden, so the
    /// answer must wait for the WAL. So must an ordered read, since the records may be its client's
    /// own. Returns whether it must, and how many recent spans it may show.
    fn hide_undurable_records(
        stream: &ResidentStream,
        durable: BatchNo,
        responder: &Responder,
        info: &mut Info,
    ) -> (bool, usize) {
        let awaits_wal = stream.state_changes_end > durable
            || responder.class.is_ordered && stream.entries_end > durable;
        let visible = stream.recent.partition_point(|(batch, span)| {
            (awaits_wal || *batch < durable) && span.first < info.next
        });
        info.next =
            stream.recent.get(visible).map_or(info.next, |(_, span)| span.first.min(info.next));
        (awaits_wal, visible)
    }

    /// Answers with the records, unless they take more bytes than the `read` may return.
    fn answer_with_records(
        &self,
        awaits_wal: bool,
        responder: Responder,
        read: &CallKind,
        selection: &Selection,
        info: Info,
        spans: Result<Vec<Span>, Refusal>,
    ) {
        let spans = match spans {
            Ok(spans) => spans,
            Err(lost) => return self.answer(awaits_wal, responder, Err(lost)),
        };
        if spans.iter().map(Span::memory_bytes).sum::<usize>() > byte_limit(read) {
            return responder.send(Err(Refusal::Unavailable));
        }
        let answer = match read {
            // The relay joins these records to those of other ancestors before it cuts a page.
            CallKind::Fork(_) => Answer::Read(selection.chunk(info, spans)),
            _ => selection.answer(info, spans),
        };
        self.answer_if_room(awaits_wal, responder, answer);
    }

    fn answer_if_room(&self, awaits_wal: bool, mut responder: Responder, answer: Answer) {
        if responder.reserve_for(&answer, &self.waiting_memory) {
            self.answer(awaits_wal, responder, Ok(answer));
        } else {
            responder.send_overloaded(Shortage::Memory, &self.context.host);
        }
    }

    fn answer(&self, awaits_wal: bool, responder: Responder, outcome: Outcome) {
        if awaits_wal {
            let batch = &mut self.wal.open_batch(responder.key.hash);
            self.barrier.send_after_batch(batch, responder, outcome);
        } else {
            self.barrier.send_after_check(responder, outcome);
        }
    }
}

/// Whether the `records` are all of a stream's `stored` records, or many of the last. Those of a reader that is only
/// catching up will not be read again.
fn is_replay(records: Range<Seq>, stored: &Range<Seq>) -> bool {
    records.end == stored.end
        && (records.start == stored.start || stored.end - records.start >= MANY_RECORDS)
}

/// The same for a call whose stream is not known yet. A position other than the first may be the stream's end.
pub(super) fn is_likely_replay(kind: &CallKind) -> bool {
    let (CallKind::Do(Op::Read(read)) | CallKind::Subscribe(read, _)) = kind else { return false };
    let is_long =
        read.paging.as_ref().and_then(|it| it.limit).is_none_or(|it| it.get() >= MANY_RECORDS);
    is_long
        && match read.from {
            Start::Oldest => true,
            Start::At(seq) | Start::Offset(Offset { seq, .. }) => seq == Seq(0),
            Start::Last(count) => count >= MANY_RECORDS,
            Start::Time(_) | Start::PeekAt(_) | Start::Snapshot => false,
        }
}

/// The most bytes that a read may return, even if that leaves it no record. Only a prefetch has such a limit.
fn byte_limit(read: &CallKind) -> usize {
    let CallKind::Fork(step) = read else { return usize::MAX };
    match **step {
        ForkStep::ReadSource(SourceRange { is_prefetch: true, .. }) => SourceRange::PREFETCH_BYTES,
        _ => usize::MAX,
    }
}
