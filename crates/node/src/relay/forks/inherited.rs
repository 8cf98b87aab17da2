//! Reads that begin before a fork point, and so need records from the fork's ancestors.
//!
//! The fork's owner answers such a read with a referral to the fork's source, which may in turn
//! refer to its own source. The relay follows the referrals, as an iterative DNS resolver does, and
//! joins the records into one chunk. Records never change, so however long that takes, the chunk
//! shows the fork as its owner described it in the first answer.

use std::ops::Range;
use std::sync::Arc;

use freshet_admission::Tenant;
use freshet_core::stream::fork::{ForkReply, ForkStep, SourceRange};
use freshet_core::stream::{Answer, Chunk, Info, Outcome, Refusal};
use freshet_core::{Seq, Span, StreamName};
use freshet_host::Event;

use super::requests::inspect;
use crate::admission::NORMAL;
use crate::peer::wire::Call;
use crate::relay::calls::{CallTable, RelayedCall};

pub(crate) struct InheritedReader {
    calls: Arc<CallTable>,
}

impl InheritedReader {
    pub fn new(calls: Arc<CallTable>) -> Self {
        Self { calls }
    }

    /// Starts a task that completes a read whose owner has answered with `referral`.
    pub fn complete(self: &Arc<Self>, pending: RelayedCall, referral: ForkReply) {
        let host = &self.calls.context.host;
        let ForkReply::Inherited { info, source, source_range } = referral else {
            return pending.complete(host, Err(Refusal::Unavailable));
        };
        let this = self.clone();
        host.detach(async move {
            let host = &this.calls.context.host;
            let Call { name, class, .. } = &pending.call;
            let read = this.read(class.tenant, name, info, source, source_range);
            let outcome = host.timeout(pending.deadline - host.now(), read).await;
            // The fork existed when the read had its turn, so a later call has deleted it.
            let is_overtaken =
                class.is_ordered && matches!(outcome, Some(Err(Refusal::NotFound | Refusal::Gone)));
            let outcome = outcome.filter(|_| !is_overtaken);
            pending.complete(host, outcome.unwrap_or(Err(Refusal::Unavailable)));
        });
    }

    /// Reads one chunk of `fork`, which `info` describes, starting with `source_range` of `source`.
    async fn read(
        &self,
        tenant: Tenant,
        fork: &StreamName,
        info: Info,
        source: StreamName,
        source_range: SourceRange,
    ) -> Outcome {
        let context = &self.calls.context;
        context.host.note(Event::InheritedRead);
        let own_range = SourceRange {
            stream: info.id,
            records: source_range.records.end..info.next,
            since: source_range.since,
        };
        // A stack of what is still to be read, with the oldest records on top.
        let mut unread = vec![(fork.clone(), own_range), (source, source_range)];
        let mut spans = Vec::<Span>::new();
        let mut total_bytes = 0;
        let mut permits = Vec::new();
        while let Some((stream, range)) = unread.pop() {
            if range.records.is_empty() {
                continue;
            }
            let end = range.records.end;
            let step = ForkStep::ReadSource(range.clone());
            let read = match self.calls.submit(tenant, stream.clone(), step.into()).await {
                Ok(Answer::Read(chunk)) => chunk.spans,
                Ok(Answer::Fork(reply)) => {
                    let ForkReply::Inherited { source, source_range: older, .. } = *reply else {
                        return Err(Refusal::Unavailable);
                    };
                    let rest = SourceRange { records: older.records.end..end, ..range };
                    unread.extend([(stream, rest), (source, older)]);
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
            let read_bytes = read.iter().map(Span::bytes).sum();
            spans.extend(read.into_iter().filter_map(|span| span.ending_at(end)));
            total_bytes += read_bytes;
            let is_cut_short = spans.last().is_some_and(|last| last.end() < end);
            match self.calls.memory().try_take(tenant, read_bytes, NORMAL) {
                _ if is_cut_short || total_bytes >= context.config.chunk_bytes() / 2 => break,
                None if !spans.is_empty() => break,
                permit => permits.extend(permit),
            }
        }
        let start = spans.first().map_or(info.next, |span| span.first);
        Ok(Answer::Read(Chunk { info, start, spans }))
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
