//! Reads that begin before a fork point, and so need records from the fork's ancestors.
//!
//! The fork's owner answers such a read with a referral to the fork's ancestors, the oldest of which may
//! refer to further ones. The relay follows the referrals, as an iterative DNS resolver does, and
//! joins the records into one chunk. Records never change, so however long that takes, the chunk
//! shows the fork as its owner described it in the first answer.
//!
//! Each ancestor may have to be loaded from the store. So if the first does not fill the chunk, all the
//! others are asked at once, each for a little.

use std::ops::Range;
use std::sync::Arc;

use freshet_admission::{MemoryPermit, Tenant};
use freshet_core::stream::fork::{ForkReply, ForkStep, SourceRange};
use freshet_core::stream::{
    Answer, Chunk, Info, Op, Outcome, Paging, Read, Refusal, Selection, Start, skips,
};
use freshet_core::{Seq, Span, StreamName};
use freshet_host::Event;
use freshet_peer::admission::NORMAL;
use freshet_peer::wire::{Call, CallKind};

use super::requests::inspect;
use crate::calls::{CallFuture, CallTable, RelayedCall};

pub(crate) struct InheritedReader {
    calls: Arc<CallTable>,
}

/// Records that are still to be read from one stream.
struct UnreadRange {
    stream: StreamName,
    range: SourceRange,
    prefetch: Option<CallFuture>,
}

/// What is still to be read.
struct UnreadRanges {
    backwards: bool,
    /// The range to read next is on top.
    stack: Vec<UnreadRange>,
}

impl UnreadRanges {
    fn push(&mut self, stream: StreamName, range: SourceRange) {
        if !range.records.is_empty() {
            self.stack.push(UnreadRange { stream, range, prefetch: None });
        }
    }

    /// Adds a range of a fork, whose older part is in these `sources`, nearest first.
    fn add_referral(
        &mut self,
        fork: StreamName,
        range: SourceRange,
        sources: Vec<(StreamName, SourceRange)>,
    ) -> Result<(), Refusal> {
        let (_, nearest) = sources.first().ok_or(Refusal::Unavailable)?;
        let added = self.stack.len();
        self.push(fork, SourceRange { records: nearest.records.end..range.records.end, ..range });
        sources.into_iter().for_each(|(source, range)| self.push(source, range));
        if self.backwards {
            self.stack[added..].reverse();
        }
        Ok(())
    }

    /// Returns the part of the range that the `answered` info covers. The stream has lost the rest, which is
    /// added again: a read by time must meet that loss, even if it has no record yet.
    fn set_aside_rest(
        &mut self,
        stream: &StreamName,
        range: &SourceRange,
        answered: &Info,
    ) -> Range<Seq> {
        let Range { start, end } = range.records;
        let records = if self.backwards { start..answered.first } else { answered.next..end };
        self.push(stream.clone(), SourceRange { records, ..range.clone() });
        answered.first..answered.next
    }
}

/// Whether the chunk has all of these records that its read wants, up to their far end.
fn reaches_far_end(chunk: &Chunk, records: &Range<Seq>, backwards: bool) -> bool {
    if backwards { chunk.start <= records.start } else { chunk.end() >= records.end }
}

impl InheritedReader {
    pub fn new(calls: Arc<CallTable>) -> Self {
        Self { calls }
    }

    /// Starts a task that completes a read whose owner has answered with `referral`.
    pub fn complete(self: &Arc<Self>, pending: RelayedCall, referral: ForkReply) {
        let host = &self.calls.context.host;
        let ForkReply::Inherited { info, sources } = referral else {
            return pending.complete(&self.calls.context, Err(Refusal::Unavailable));
        };
        let this = self.clone();
        host.detach(async move {
            let host = &this.calls.context.host;
            let Call { name, class, kind, .. } = &pending.call;
            let (CallKind::Do(Op::Read(read)) | CallKind::Subscribe(read, _)) = kind else {
                unreachable!("only a read is answered with a referral")
            };
            let read = this.read(class.tenant, name, read, info, sources);
            let outcome = host.timeout(pending.deadline - host.now(), read).await;
            // The fork existed when the read had its turn, so a later call has deleted it.
            let is_overtaken =
                class.is_ordered && matches!(outcome, Some(Err(Refusal::NotFound | Refusal::Gone)));
            let outcome = outcome.filter(|_| !is_overtaken);
            pending.complete(&this.calls.context, outcome.unwrap_or(Err(Refusal::Unavailable)));
        });
    }

    /// Reads one chunk or page of `fork`, which `info` describes. `sources` have its inherited records.
    async fn read(
        &self,
        tenant: Tenant,
        fork: &StreamName,
        read: &Read,
        info: Info,
        sources: Vec<(StreamName, SourceRange)>,
    ) -> Outcome {
        let context = &self.calls.context;
        context.host.note(Event::InheritedRead);
        let mut selection = Selection::resolve(read, &info)?;
        let backwards = selection.is_backwards();
        let mut unread = UnreadRanges { backwards, stack: Vec::new() };
        let whole = SourceRange::new(info.id, selection.records.clone(), selection.since);
        match sources.is_empty() {
            true => unread.push(fork.clone(), whole),
            false => unread.add_referral(fork.clone(), whole, sources)?,
        }
        let max_bytes = context.config.chunk_bytes() / 2;
        let mut budget = selection.budget(max_bytes);
        let mut spans = Vec::<Span>::new();
        let mut permits = Vec::new();
        while let Some(UnreadRange { stream, range, prefetch }) = unread.stack.pop() {
            let range = SourceRange { paging: budget.rest(), ..range };
            let Range { start, end } = range.records;
            let chunk = match self.read_range(tenant, &stream, &range, prefetch).await {
                Ok(Answer::Read(chunk)) => chunk,
                Ok(Answer::Fork(reply)) => {
                    let ForkReply::Inherited { info, sources } = *reply else {
                        return Err(Refusal::Unavailable);
                    };
                    let kept = unread.set_aside_rest(&stream, &range, &info);
                    unread.add_referral(stream, SourceRange { records: kept, ..range }, sources)?;
                    continue;
                }
                // The client gets what has been read, and meets the failure in its next read.
                _ if !spans.is_empty() => break,
                // The last records begin before a skip.
                Err(Refusal::Lost { .. })
                    if let (Start::Last(count), false) = (read.from, backwards)
                        && let Range { start, end } = selection.records
                        && let Some(earlier) =
                            skips::start_before_skip(start, info.first..end, count) =>
                {
                    selection.records.start = earlier;
                    budget = selection.budget(max_bytes);
                    unread.stack.clear();
                    unread.push(
                        fork.clone(),
                        SourceRange::new(info.id, earlier..end, selection.since),
                    );
                    continue;
                }
                Err(refusal) => {
                    let missing = match refusal {
                        Refusal::NotFound => start..end,
                        Refusal::Trimmed { first } => start..first,
                        Refusal::BeyondTail { next } => next..end,
                        refusal => return Err(refusal),
                    };
                    return Err(self.explain_missing(tenant, fork, &info, &stream, missing).await);
                }
                Ok(_) => return Err(Refusal::Unavailable),
            };
            let kept = unread.set_aside_rest(&stream, &range, &chunk.info);
            let is_cut_short = !reaches_far_end(&chunk, &kept, backwards);
            let memory_bytes = chunk.spans.iter().map(Span::memory_bytes).sum();
            let read = Vec::from_iter(chunk.spans.into_iter().filter_map(|it| it.within(&kept)));
            read.iter().for_each(|it| budget.spend(it.bodies.count(), it.bytes(), it.timestamp));
            let at = if backwards { 0 } else { spans.len() };
            spans.splice(at..at, read);
            match self.calls.memory().try_take(tenant, memory_bytes, NORMAL) {
                _ if is_cut_short || budget.is_spent() => break,
                None if !spans.is_empty() => break,
                permit => permits.extend(permit),
            }
            permits.extend(self.prefetch(tenant, &mut unread.stack, &selection, budget.rest()));
        }
        Ok(selection.answer(info, spans))
    }

    /// Takes the prefetch's answer if it has the whole range, and otherwise reads the range.
    async fn read_range(
        &self,
        tenant: Tenant,
        stream: &StreamName,
        range: &SourceRange,
        prefetch: Option<CallFuture>,
    ) -> Outcome {
        let backwards = range.paging.is_some_and(|paging| paging.backwards);
        if let Some(prefetch) = prefetch
            && let Ok(Answer::Read(chunk)) = prefetch.await
            && reaches_far_end(&chunk, &range.records, backwards)
        {
            return Ok(Answer::Read(chunk));
        }
        self.calls.submit(tenant, stream.clone(), ForkStep::ReadSource(range.clone()).into()).await
    }

    /// Starts a prefetch of each range that has none and that the selection can reach, if there are several
    /// and there is memory for the answers.
    fn prefetch(
        &self,
        tenant: Tenant,
        unread: &mut [UnreadRange],
        selection: &Selection,
        paging: Option<Paging>,
    ) -> Option<MemoryPermit> {
        let reach = selection.reach();
        let is_wanted = |it: &&mut UnreadRange| {
            let Range { start, end } = it.range.records;
            it.prefetch.is_none() && start < reach.end && reach.start < end
        };
        let wanted = Vec::from_iter(unread.iter_mut().rev().filter(is_wanted));
        if wanted.len() < 2 {
            return None;
        }
        let bytes = wanted.len() * SourceRange::PREFETCH_BYTES;
        let permit = self.calls.memory().try_take(tenant, bytes, NORMAL)?;
        for UnreadRange { stream, range, prefetch } in wanted {
            let range = SourceRange { is_prefetch: true, paging, ..range.clone() };
            let step = ForkStep::ReadSource(range);
            *prefetch = Some(self.calls.submit(tenant, stream.clone(), step.into()));
        }
        Some(permit)
    }

    /// The refusal to give when `stream` lacks the `missing` records, which the fork had a moment ago.
    async fn explain_missing(
        &self,
        tenant: Tenant,
        fork: &StreamName,
        info: &Info,
        stream: &StreamName,
        missing: Range<Seq>,
    ) -> Refusal {
        match inspect(&self.calls, tenant, fork).await {
            Ok(current) if current.id != info.id => Refusal::NotFound,
            // The fork itself has been trimmed, and only a new read can say where it now starts.
            Ok(_) if stream == fork => Refusal::Unavailable,
            // A fork reference keeps the source's records for as long as the fork exists. So they
            // can be missing only if a salvage has given up the reference or the whole source.
            // Damage that no operator has accepted fails the read itself, and does not lead here.
            Ok(_) => Refusal::Lost { first: missing.start, next: missing.end },
            Err(refusal) => refusal,
        }
    }
}
