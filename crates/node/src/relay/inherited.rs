//! A read that begins before a fork point, put together from the fork's ancestors and the fork.
//!
//! Records never change, so the chunk is the fork as its owner described it in the first answer,
//! however long the rest takes.

use std::ops::Range;
use std::sync::Arc;

use freshet_admission::Tenant;
use freshet_core::stream::fork::{ForkReply, ForkStep, SourceRange};
use freshet_core::stream::{Answer, Chunk, Info, Outcome, Refusal};
use freshet_core::{Seq, Span, StreamName};
use freshet_host::Event;

use super::Relay;
use crate::admission::NORMAL;

impl Relay {
    /// `info` is the fork's, and `loan` is what its owner said to ask of `source`.
    pub(super) async fn read_inherited(
        self: &Arc<Self>,
        tenant: Tenant,
        fork: &StreamName,
        info: Info,
        source: StreamName,
        source_range: SourceRange,
    ) -> Outcome {
        self.context.host.note(Event::InheritedRead);
        let own = SourceRange {
            stream: info.id,
            records: source_range.records.end..info.next,
            since: source_range.since,
        };
        // What is still to be read, with the oldest records last.
        let mut loans = vec![(fork.clone(), own), (source, source_range)];
        let (mut spans, mut bytes, mut shares) = (Vec::<Span>::new(), 0, Vec::new());
        while let Some((lender, source_range)) = loans.pop() {
            if source_range.records.is_empty() {
                continue;
            }
            let end = source_range.records.end;
            let lending = self.submit(
                tenant,
                lender.clone(),
                ForkStep::ReadSource(source_range.clone()).into(),
            );
            let lent = match lending.await {
                Ok(Answer::Read(chunk)) => chunk.spans,
                Ok(Answer::Fork(word)) => {
                    let ForkReply::Inherited { source, source_range: older, .. } = *word else {
                        return Err(Refusal::Unavailable);
                    };
                    let rest = SourceRange { records: older.records.end..end, ..source_range };
                    loans.extend([(lender, rest), (source, older)]);
                    continue;
                }
                _ if !spans.is_empty() => break,
                Err(refusal @ (Refusal::NotFound | Refusal::Trimmed { .. })) => {
                    let next = if let Refusal::Trimmed { first } = refusal { first } else { end };
                    let missing = source_range.records.start..next;
                    return Err(self.explain(tenant, fork, &info, &lender, missing).await);
                }
                Err(refusal) => return Err(refusal),
                Ok(_) => return Err(Refusal::Unavailable),
            };
            let lent_bytes = lent.iter().map(Span::bytes).sum();
            spans.extend(lent.into_iter().filter_map(|span| span.ending_at(end)));
            bytes += lent_bytes;
            let is_cut_short = spans.last().is_some_and(|last| last.end() < end);
            match self.memory().try_take(tenant, lent_bytes, NORMAL) {
                _ if is_cut_short || bytes >= self.context.config.chunk_bytes() / 2 => break,
                None if !spans.is_empty() => break,
                share => shares.extend(share),
            }
        }
        let start = spans.first().map_or(info.next, |span| span.first);
        Ok(Answer::Read(Chunk { info, start, spans }))
    }

    /// Why a lender does not have the `missing` records, which the fork had a moment ago.
    async fn explain(
        self: &Arc<Self>,
        tenant: Tenant,
        fork: &StreamName,
        info: &Info,
        lender: &StreamName,
        missing: Range<Seq>,
    ) -> Refusal {
        match self.inspect(tenant, fork).await {
            Ok(now) if now.id != info.id => Refusal::NotFound,
            // It has been trimmed, and only reading again can say where that leaves the reader.
            Ok(_) if lender == fork => Refusal::Unavailable,
            // An anchor outlives its fork, unless a salvage has given up the anchor or the whole
            // lender. Damage that nobody has accepted fails the loan itself, and does not come here.
            Ok(_) => Refusal::Lost { first: missing.start, next: missing.end },
            Err(refusal) => refusal,
        }
    }
}
