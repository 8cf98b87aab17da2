//! Answers reads: the latest records from memory, and older ones from the runs.

use std::ops::Range;
use std::sync::Arc;

use freshet_admission::MemoryPool;
use freshet_core::stream::fork::{ForkReply, ForkStep, SourceRange};
use freshet_core::stream::{Answer, Chunk, Info, Outcome, Refusal, Shortage, Start};
use freshet_core::{Seq, Span, Timestamp, portion};
use freshet_storage::lsm::RecordReader;

use super::pending_call::PendingCall;
use super::read_barrier::ReadBarrier;
use super::stream::ResidentStream;
use crate::context::NodeContext;
use crate::owner::responder::Responder;
use crate::owner::shards::{OwnedShard, OwnedShards};
use crate::owner::wal::WalBuffer;
use crate::peer::wire::{Call, CallKind};

/// The most bytes that a read which begins in the runs takes from memory, in case it gets that far.
const MAX_TOP_UP_BYTES: usize = 256 << 10;
/// The same in spans for a tail's read. They are copied for each of a stream's tails, which may all read at once.
/// Other reads have no such limit, since the protocol's npm client may stop at its first response.
const MAX_TOP_UP_SPANS: usize = 64;

pub(super) struct StreamReader {
    pub context: Arc<NodeContext>,
    pub wal: Arc<WalBuffer>,
    pub shards: Arc<OwnedShards>,
    pub barrier: Arc<ReadBarrier>,
    pub waiting_memory: Arc<MemoryPool>,
}

/// A read that has been decided, and whose first records must come from the runs.
pub(super) struct RunRead {
    /// The call to decide again if the runs change under the read.
    pub pending: PendingCall,
    shard: OwnedShard,
    info: Info,
    records: Range<Seq>,
    since: Timestamp,
    max_bytes: usize,
    /// The records in memory that follow `records`.
    top_up: Vec<Span>,
    /// The refusal for the skipped numbers that follow `records`, if any do.
    lost: Option<Refusal>,
    awaits_wal: bool,
}

impl StreamReader {
    pub fn inspect(&self, stream: &ResidentStream, mut info: Info, responder: Responder) {
        let (awaits_wal, visible) = self.hide_undurable_records(stream, &responder, &mut info);
        info.activity = Some(Box::new(stream.activity_up_to(visible)));
        self.answer(awaits_wal, responder, Ok(Answer::Found(info)));
    }

    /// Answers a read from memory if it can, and otherwise returns what to read from the runs.
    /// `retry` is the call to decide again if the runs change meanwhile.
    pub fn read(
        &self,
        shard: &OwnedShard,
        stream: &ResidentStream,
        start: Start,
        mut info: Info,
        retry: CallKind,
        responder: Responder,
    ) -> Option<RunRead> {
        let (awaits_wal, visible) = self.hide_undurable_records(stream, &responder, &mut info);
        let (from, since) = match resolve_start(start, &info) {
            Ok(start) => start,
            Err(refusal) => {
                self.answer(awaits_wal, responder, Err(refusal));
                return None;
            }
        };
        if let Some(lineage) = stream.head.lineage().filter(|_| from < stream.head.fork_point()) {
            // These records are stored in the fork's ancestors, so the relay is sent there.
            let sources = lineage.locate(from..stream.head.fork_point().min(info.next), since);
            self.answer_if_room(
                awaits_wal,
                responder,
                ForkReply::Inherited { info, sources }.into(),
            );
            return None;
        }
        let first_in_memory =
            stream.recent.front().map_or(info.next, |(_, span)| span.first.min(info.next));
        let passed = stream.recent_before(from, since);
        let needs_runs = from < first_in_memory && passed == 0;
        let lost = stream.skipped_at(passed, from..info.next).filter(|_| passed < visible);
        let lost = lost.map(|numbers| Refusal::Lost { first: numbers.start, next: numbers.end });
        if let Some(lost) = lost.clone().filter(|_| !needs_runs) {
            self.answer(awaits_wal, responder, Err(lost));
            return None;
        }
        let caller = &responder.caller;
        let link_bytes =
            if responder.is_tail { caller.quantum_bytes() } else { caller.max_read_bytes() };
        let limit = byte_limit(&retry);
        let max_bytes = self.context.config.chunk_bytes().min(link_bytes).min(limit);
        let memory_bytes = if needs_runs { max_bytes.min(MAX_TOP_UP_BYTES) } else { max_bytes };
        let recent = stream.recent.range(passed.min(visible)..visible).map(|(_, span)| span);
        let recent = recent.take_while(|span| !span.bodies.is_empty());
        let max_spans = if needs_runs && responder.is_tail { MAX_TOP_UP_SPANS } else { usize::MAX };
        let recent = portion(recent, memory_bytes, |span| span.bytes()).take(max_spans);
        let recent = Vec::from_iter(recent.filter_map(|span| span.clone().starting_at(from)));
        if !needs_runs {
            self.answer_with_records(awaits_wal, responder, info, recent, limit);
            return None;
        }

        let call = Call::internal(stream.name.clone(), shard.epoch, retry);
        let pending = PendingCall {
            call,
            deadline: None,
            responder,
            reorder_waits_left: 0,
            has_prefetched: false,
        };
        // The records are shared with the stream, but each read has its own list of their spans.
        let top_up_bytes = recent.capacity() * size_of::<Span>();
        let host = &self.context.host;
        Some(RunRead {
            pending: pending.reserve_or_refuse(top_up_bytes, &self.waiting_memory, host)?,
            shard: shard.clone(),
            info,
            records: from..first_in_memory,
            since,
            max_bytes,
            top_up: recent,
            lost,
            awaits_wal,
        })
    }

    /// Reads the runs, and answers. If the manifest was out of date, returns the call to be
    /// retried.
    pub async fn read_runs(&self, read: RunRead) -> Option<PendingCall> {
        let RunRead { pending, shard, info, records, since, max_bytes, top_up, lost, awaits_wal } =
            read;
        let first_in_memory = records.end;
        let reader = RecordReader {
            tenant: pending.tenant(),
            manifest: &shard.manifest,
            name: &pending.call.name,
            hash: pending.hash(),
            stream: info.id,
            records,
            since,
            bytes: max_bytes,
        };
        shard.recent_reads.note(&reader, self.context.host.now());
        match reader.read(&self.context.run_reader).await {
            Ok(mut spans) => {
                shard.meter.count_replay(spans.iter().map(Span::bytes).sum());
                if spans.last().is_none_or(|last| last.end() == first_in_memory) {
                    spans.extend(top_up);
                }
                match lost.filter(|_| spans.is_empty()) {
                    Some(lost) => self.answer(awaits_wal, pending.responder, Err(lost)),
                    None => {
                        let limit = byte_limit(&pending.call.kind);
                        self.answer_with_records(awaits_wal, pending.responder, info, spans, limit);
                    }
                }
            }
            Err(error) => {
                match self.shards.diagnose_read_error(&shard, pending.hash(), error).await {
                    Some(refusal) => self.barrier.send_after_check(pending.responder, Err(refusal)),
                    // A second decision would come after the client's later calls.
                    None if pending.responder.class.is_ordered => {
                        pending.responder.send(Err(Refusal::Unavailable));
                    }
                    None => return Some(pending),
                }
            }
        }
        None
    }

    /// Moves the tail in `info` back to the last durable record.
    ///
    /// Any other change that is not durable, such as a create or a close, cannot be hidden, so the
    /// answer must wait for the WAL. So must an ordered read, since the records may be its client's
    /// own. Returns whether it must, and how many recent spans it may show.
    fn hide_undurable_records(
        &self,
        stream: &ResidentStream,
        responder: &Responder,
        info: &mut Info,
    ) -> (bool, usize) {
        let durable = self.wal.durable();
        let awaits_wal = stream.state_changes_end > durable
            || responder.class.is_ordered && stream.entries_end > durable;
        let visible = stream.recent.partition_point(|(batch, span)| {
            (awaits_wal || *batch < durable) && span.first < info.next
        });
        info.next =
            stream.recent.get(visible).map_or(info.next, |(_, span)| span.first.min(info.next));
        (awaits_wal, visible)
    }

    /// Answers with the records, unless they take more than `limit` bytes.
    fn answer_with_records(
        &self,
        awaits_wal: bool,
        responder: Responder,
        info: Info,
        spans: Vec<Span>,
        limit: usize,
    ) {
        if spans.iter().map(Span::memory_bytes).sum::<usize>() > limit {
            return responder.send(Err(Refusal::Unavailable));
        }
        let start = spans.first().map_or(info.next, |span| span.first);
        self.answer_if_room(awaits_wal, responder, Answer::Read(Chunk { info, start, spans }));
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
            self.barrier.send_after_batch(&mut self.wal.open_batch(), responder, outcome);
        } else {
            self.barrier.send_after_check(responder, outcome);
        }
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

/// The first record, and the earliest time, that a read may return.
fn resolve_start(start: Start, info: &Info) -> Result<(Seq, Timestamp), Refusal> {
    let from = match start {
        Start::Time(since) => return Ok((info.first, since)),
        Start::Oldest => info.first,
        Start::Last(count) => Seq(info.next.0.saturating_sub(count)).max(info.first),
        Start::At(from) if from < info.first => return Err(Refusal::Trimmed { first: info.first }),
        Start::At(from) if from > info.next => return Err(Refusal::BeyondTail { next: info.next }),
        Start::At(from) => from,
        Start::Offset(accepted) => return resolve_start(Start::At(accepted.seq), info),
    };
    Ok((from, Timestamp(0)))
}
