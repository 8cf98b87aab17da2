//! Reads that begin before a fork point, and so need records from the fork's ancestors.
//!
//! The fork's owner answers such a read with a referral to the fork's ancestors, the oldest of which may
//! refer to further ones. The relay follows the referrals, as an iterative DNS resolver does, and
//! joins the records into one chunk. Records never change, so however long that takes, the chunk
//! shows the fork as its owner described it in the first answer.
//!
//! Each ancestor may have to be loaded from the store. So if the oldest does not fill the chunk, all the
//! others are asked at once, each for a little.

use std::ops::Range;
use std::sync::Arc;

use freshet_admission::{MemoryPermit, Tenant};
use freshet_core::stream::fork::{ForkReply, ForkStep, SourceRange};
use freshet_core::stream::{Answer, Chunk, Info, Outcome, Refusal};
use freshet_core::{Seq, Span, StreamName};
use freshet_host::Event;

use super::requests::inspect;
use crate::admission::NORMAL;
use crate::peer::wire::Call;
use crate::relay::calls::{CallFuture, CallTable, RelayedCall};

pub(crate) struct InheritedReader {
    calls: Arc<CallTable>,
}

/// Records that are still to be read from one stream.
struct UnreadRange {
    stream: StreamName,
    range: SourceRange,
    prefetch: Option<CallFuture>,
}

impl From<(StreamName, SourceRange)> for UnreadRange {
    fn from((stream, range): (StreamName, SourceRange)) -> Self {
        Self { stream, range, prefetch: None }
    }
}

impl InheritedReader {
    pub fn new(calls: Arc<CallTable>) -> Self {
        Self { calls }
    }

    /// Starts a task that completes a read whose owner has answered with `referral`.
    pub fn complete(self: &Arc<Self>, pending: RelayedCall, referral: ForkReply) {
        let host = &self.calls.context.host;
        let ForkReply::Inherited { info, sources } = referral else {
            return pending.complete(host, Err(Refusal::Unavailable));
        };
        let this = self.clone();
        host.detach(async move {
            let host = &this.calls.context.host;
            let Call { name, class, .. } = &pending.call;
            let read = this.read(class.tenant, name, info, sources);
            let outcome = host.timeout(pending.deadline - host.now(), read).await;
            // The fork existed when the read had its turn, so a later call has deleted it.
            let is_overtaken =
                class.is_ordered && matches!(outcome, Some(Err(Refusal::NotFound | Refusal::Gone)));
            let outcome = outcome.filter(|_| !is_overtaken);
            pending.complete(host, outcome.unwrap_or(Err(Refusal::Unavailable)));
        });
    }

    /// Reads one chunk of `fork`, which `info` describes, starting with the last of `sources`.
    async fn read(
        &self,
        tenant: Tenant,
        fork: &StreamName,
        info: Info,
        sources: Vec<(StreamName, SourceRange)>,
    ) -> Outcome {
        let context = &self.calls.context;
        context.host.note(Event::InheritedRead);
        let (_, nearest) = sources.first().ok_or(Refusal::Unavailable)?;
        let own_range = SourceRange::new(info.id, nearest.records.end..info.next, nearest.since);
        // A stack of what is still to be read, with the oldest records on top.
        let mut unread = Vec::<UnreadRange>::new();
        unread.extend((!own_range.records.is_empty()).then(|| (fork.clone(), own_range).into()));
        unread.extend(sources.into_iter().map(UnreadRange::from));
        let mut spans = Vec::<Span>::new();
        let mut total_bytes = 0;
        let mut permits = Vec::new();
        while let Some(UnreadRange { stream, range, prefetch }) = unread.pop() {
            let end = range.records.end;
            let read = match self.read_range(tenant, &stream, &range, prefetch).await {
                Ok(Answer::Read(chunk)) => {
                    // The stream has lost the rest. A read by time must meet that, even if it has no record yet.
                    let rest = SourceRange { records: chunk.info.next..end, ..range };
                    unread.extend((!rest.records.is_empty()).then(|| (stream, rest).into()));
                    chunk.spans
                }
                Ok(Answer::Fork(reply)) => {
                    let ForkReply::Inherited { sources, .. } = *reply else {
                        return Err(Refusal::Unavailable);
                    };
                    let (_, nearest) = sources.first().ok_or(Refusal::Unavailable)?;
                    let rest = SourceRange { records: nearest.records.end..end, ..range };
                    unread.extend((!rest.records.is_empty()).then(|| (stream, rest).into()));
                    unread.extend(sources.into_iter().map(UnreadRange::from));
                    continue;
                }
                // The client gets what has been read, and meets the failure in its next read.
                _ if !spans.is_empty() => break,
                Err(refusal @ (Refusal::NotFound | Refusal::Trimmed { .. })) => {
                    let next = if let Refusal::Trimmed { first } = refusal { first } else { end };
                    let missing = range.records.start..next;
                    return Err(self.explain_missing(tenant, fork, &info, &stream, missing).await);
                }
                Err(refusal) => return Err(refusal),
                Ok(_) => return Err(Refusal::Unavailable),
            };
            let memory_bytes = read.iter().map(Span::memory_bytes).sum();
            total_bytes += read.iter().map(Span::bytes).sum::<usize>();
            spans.extend(read.into_iter().filter_map(|span| span.ending_at(end)));
            let is_cut_short = spans.last().is_some_and(|last| last.end() < end);
            match self.calls.memory().try_take(tenant, memory_bytes, NORMAL) {
                _ if is_cut_short || total_bytes >= context.config.chunk_bytes() / 2 => break,
                None if !spans.is_empty() => break,
                permit => permits.extend(permit),
            }
            permits.extend(self.prefetch(tenant, &mut unread));
        }
        let start = spans.first().map_or(info.next, |span| span.first);
        Ok(Answer::Read(Chunk { info, start, spans }))
    }

    /// Takes the prefetch's answer if it has the whole range, and otherwise reads the range.
    async fn read_range(
        &self,
        tenant: Tenant,
        stream: &StreamName,
        range: &SourceRange,
        prefetch: Option<CallFuture>,
    ) -> Outcome {
        if let Some(prefetch) = prefetch
            && let Ok(Answer::Read(chunk)) = prefetch.await
            && chunk.end() >= range.records.end
        {
            return Ok(Answer::Read(chunk));
        }
        self.calls.submit(tenant, stream.clone(), ForkStep::ReadSource(range.clone()).into()).await
    }

    /// Starts a prefetch of each range that has none, if there are several and there is memory for the answers.
    fn prefetch(&self, tenant: Tenant, unread: &mut [UnreadRange]) -> Option<MemoryPermit> {
        let wanted = Vec::from_iter(unread.iter_mut().rev().filter(|it| it.prefetch.is_none()));
        if wanted.len() < 2 {
            return None;
        }
        let bytes = wanted.len() * SourceRange::PREFETCH_BYTES;
        let permit = self.calls.memory().try_take(tenant, bytes, NORMAL)?;
        for UnreadRange { stream, range, prefetch } in wanted {
            let step = ForkStep::ReadSource(SourceRange { is_prefetch: true, ..range.clone() });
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
