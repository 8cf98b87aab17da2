//! Answering a read: the latest records from memory, and older ones from the runs.

use std::sync::Arc;

use freshet_core::stream::fork::{ForkReply, SourceRange};
use freshet_core::stream::{Answer, Chunk, Info, Outcome, Refusal, Shortage, Start};
use freshet_core::{Seq, Span, Timestamp, portion};
use freshet_storage::lsm::RecordReader;

use crate::owner::serve::append::PendingCall;
use crate::owner::serve::stream::ResidentStream;
use crate::owner::shards::owned::OwnedShard;
use crate::owner::{Owner, Responder};
use crate::peer::wire::{Call, CallKind};

/// A read that begins in the runs takes no more than this from memory, in case it gets that far.
const TOP_UP_BYTES: usize = 256 << 10;

impl Owner {
    /// Records that are not durable are simply left out, and any other change is waited for. Returns
    /// whether there is such a change, and how many of the recent spans may be shown.
    fn hide_undurable(&self, stream: &ResidentStream, info: &mut Info) -> (bool, usize) {
        let durable = self.durable();
        let unsettled = stream.reshaped > durable;
        let shown = stream.recent.partition_point(|(batch, span)| {
            (unsettled || *batch < durable) && span.first < info.next
        });
        info.next =
            stream.recent.get(shown).map_or(info.next, |(_, span)| span.first.min(info.next));
        (unsettled, shown)
    }

    pub(crate) fn inspect(&self, stream: &ResidentStream, mut info: Info, reply: Responder) {
        let (unsettled, _) = self.hide_undurable(stream, &mut info);
        self.answer_read(unsettled, reply, Ok(Answer::Found(info)));
    }

    /// `again` is what to take up anew if the runs change under the read.
    pub(crate) fn read(
        self: &Arc<Self>,
        owned: &OwnedShard,
        stream: &ResidentStream,
        start: Start,
        mut info: Info,
        again: CallKind,
        reply: Responder,
    ) {
        let (unsettled, pending) = self.hide_undurable(stream, &mut info);

        let (from, since) = match resolve(start, &info) {
            Ok(start) => start,
            Err(refusal) => return self.answer_read(unsettled, reply, Err(refusal)),
        };
        if let Some(lineage) = stream.head.lineage().filter(|_| from < stream.head.fork_point()) {
            let records = from..stream.head.fork_point().min(info.next);
            let source_range = SourceRange { stream: lineage.stream, records, since };
            let word = ForkReply::Inherited { info, source: lineage.source.clone(), source_range };
            return self.answer_read(unsettled, reply, Ok(word.into()));
        }
        let in_memory =
            stream.recent.front().map_or(info.next, |(_, span)| span.first.min(info.next));
        let skipped =
            stream.recent.partition_point(|(_, span)| span.end() <= from || span.timestamp < since);
        let in_runs = from < in_memory && skipped == 0;
        let link_bytes =
            if reply.is_tail { reply.caller.turn_bytes() } else { reply.caller.read_bytes() };
        let limit = self.context.config.chunk_bytes().min(link_bytes);
        let recent = stream.recent.range(skipped.min(pending)..pending).map(|(_, span)| span);
        let bytes = if in_runs { limit.min(TOP_UP_BYTES) } else { limit };
        let recent = portion(recent, bytes, |span| span.bytes());
        let recent = recent.filter_map(|span| span.clone().starting_at(from)).collect();
        if !in_runs {
            return self.answer_with(unsettled, reply, info, recent);
        }

        let call = Call::internal(stream.name.clone(), owned.epoch, again);
        let Some(job) = self.let_wait(PendingCall { call, reply, patient: false }) else { return };
        let (this, owned) = (self.clone(), owned.clone());
        self.context.host.detach(async move {
            let (manifest, name, hash) = (&owned.manifest, &job.call.name, job.reply.ticket.hash);
            let replay = RecordReader {
                tenant: job.reply.class.tenant,
                manifest,
                name,
                hash,
                stream: info.id,
                records: from..in_memory,
                since,
                bytes: limit,
            };
            owned.recent_reads.note(&replay, this.context.host.now());
            match replay.read(&this.context.run_reader).await {
                Ok(mut spans) => {
                    if spans.last().is_none_or(|last| last.end() == in_memory) {
                        spans.extend(recent);
                    }
                    this.answer_with(unsettled, job.reply, info, spans);
                }
                Err(error) => match this.diagnose(&owned, hash, error).await {
                    Some(refusal) => this.unconfirmed.push(job.reply, Err(refusal)),
                    None => this.take_up(&mut this.streams.lock(hash), job),
                },
            }
        });
    }

    fn answer_with(&self, unsettled: bool, mut reply: Responder, info: Info, spans: Vec<Span>) {
        if !spans.is_empty() {
            // Its own share goes first, or a budget full of reads would refuse each one when done.
            reply.share = None;
            let bytes = spans.iter().map(|span| size_of::<Span>() + span.bytes()).sum();
            reply.share = reply.class.try_take(&self.waiting, bytes);
            if reply.share.is_none() {
                return self.overloaded(reply, Shortage::Memory);
            }
        }
        let start = spans.first().map_or(info.next, |span| span.first);
        self.answer_read(unsettled, reply, Ok(Answer::Read(Chunk { info, start, spans })));
    }

    fn answer_read(&self, unsettled: bool, reply: Responder, outcome: Outcome) {
        if unsettled {
            self.answer_after(&mut self.log.open(), reply, outcome);
        } else {
            self.unconfirmed.push(reply, outcome);
        }
    }
}

/// The first record, and the earliest time, that a read may return.
fn resolve(start: Start, info: &Info) -> Result<(Seq, Timestamp), Refusal> {
    let from = match start {
        Start::Time(since) => return Ok((info.first, since)),
        Start::Oldest => info.first,
        Start::Last(count) => Seq(info.next.0.saturating_sub(count)).max(info.first),
        Start::At(from) if from < info.first => return Err(Refusal::Trimmed { first: info.first }),
        Start::At(from) if from > info.next => return Err(Refusal::BeyondTail { next: info.next }),
        Start::At(from) => from,
    };
    Ok((from, Timestamp(0)))
}
