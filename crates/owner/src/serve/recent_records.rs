//! The part of a read that comes from a stream's records in memory, and how it joins the part from the runs.

use std::ops::Range;

use freshet_core::stream::{Paging, Refusal, Selection};
use freshet_core::{Seq, Span};

use super::stream::ResidentStream;

/// The most bytes that a read which begins in the runs takes from memory, in case it gets that far.
const MAX_TOP_UP_BYTES: usize = 256 << 10;
/// The same in spans for a tail's read. They are copied for each of a stream's tails, which may all read at once.
/// Other reads have no such limit, since the protocol's npm client may stop at its first response.
const MAX_TOP_UP_SPANS: usize = 64;

pub(super) struct RecentRecords {
    /// The records to read from the runs, if any. They end where those in memory begin, or earlier.
    pub in_runs: Range<Seq>,
    /// What a page needs of those.
    pub paging_for_runs: Option<Paging>,
    /// Oldest first.
    spans: Vec<Span>,
    /// The skipped numbers at which the read of the memory began, if it did.
    skipped: Option<Range<Seq>>,
}

impl RecentRecords {
    /// Takes what the selection needs from the first `visible` of the stream's recent spans.
    pub fn select(
        stream: &ResidentStream,
        visible: usize,
        selection: &Selection,
        max_bytes: usize,
        is_tail: bool,
    ) -> Self {
        let Range { start, end } = selection.records;
        let first_in_memory = stream.recent.front().map_or(end, |(_, span)| span.first.min(end));
        let in_runs = start.max(stream.head.fork_point())..first_in_memory;
        match selection.is_backwards() {
            true => Self::backwards(stream, visible, selection, max_bytes, in_runs),
            false => Self::forwards(stream, visible, selection, max_bytes, in_runs, is_tail),
        }
    }

    fn forwards(
        stream: &ResidentStream,
        visible: usize,
        selection: &Selection,
        max_bytes: usize,
        in_runs: Range<Seq>,
        is_tail: bool,
    ) -> Self {
        let passed = stream.recent_before(selection.records.start, selection.since).min(visible);
        let needs_runs = !in_runs.is_empty() && passed == 0;
        let max_bytes = if needs_runs { max_bytes.min(MAX_TOP_UP_BYTES) } else { max_bytes };
        let max_spans = if needs_runs && is_tail { MAX_TOP_UP_SPANS } else { usize::MAX };
        let (mut budget, reach) = (selection.budget(max_bytes), selection.reach());
        let recent = stream.recent.range(passed..visible).take(max_spans);
        let skipped = stream.skipped_at(passed, selection.records.clone());
        Self {
            in_runs: if needs_runs { in_runs } else { Range::default() },
            paging_for_runs: selection.paging,
            // The empty span of skipped numbers ends these.
            spans: recent.map_while(|(_, span)| budget.take(span, &reach)).collect(),
            skipped: skipped.filter(|_| passed < visible),
        }
    }

    fn backwards(
        stream: &ResidentStream,
        visible: usize,
        selection: &Selection,
        max_bytes: usize,
        in_runs: Range<Seq>,
    ) -> Self {
        let is_before_end = |(_, span): &(_, Span)| {
            span.first < selection.records.end
                && selection.until().is_none_or(|until| span.timestamp < until)
        };
        let count = stream.recent.partition_point(is_before_end).min(visible);
        let (mut budget, reach) = (selection.budget(max_bytes), selection.reach());
        let recent = stream.recent.range(..count).rev();
        let mut spans = Vec::from_iter(recent.map_while(|(_, span)| budget.take(span, &reach)));
        spans.reverse();
        let needs_runs = spans.len() == count && !budget.is_spent();
        // Once a record has been found before the time, all older ones are before it too.
        let until = selection.until().filter(|_| spans.is_empty());
        Self {
            in_runs: if needs_runs { in_runs } else { Range::default() },
            paging_for_runs: budget.rest().map(|paging| Paging { until, ..paging }),
            spans,
            skipped: count
                .checked_sub(1)
                .and_then(|it| stream.skipped_at(it, selection.records.clone())),
        }
    }

    /// The memory that a read holds while it waits for the runs. The records are shared with the stream,
    /// except those of a span that was cut.
    pub fn bytes(&self) -> usize {
        let cut = self.paging_for_runs.and(self.spans.last()).map_or(0, Span::bytes);
        self.spans.capacity() * size_of::<Span>() + cut
    }

    /// Joins these records to the `stored` ones from the runs, or to the numbers that those have lost.
    pub fn joined_to(self, stored: Result<Vec<Span>, Range<Seq>>) -> Result<Vec<Span>, Refusal> {
        let lost = |numbers: Range<Seq>| Refusal::Lost { first: numbers.start, next: numbers.end };
        let is_backwards = self.paging_for_runs.is_some_and(|paging| paging.backwards);
        let spans = match stored {
            Ok(spans) if spans.is_empty() => self.spans,
            Ok(mut spans) => {
                if spans.last().is_some_and(|last| last.end() == self.in_runs.end) {
                    spans.extend(self.spans);
                }
                spans
            }
            // The next page meets the loss.
            Err(_) if is_backwards && !self.spans.is_empty() => self.spans,
            Err(numbers) => return Err(lost(numbers)),
        };
        self.skipped.filter(|_| spans.is_empty()).map_or(Ok(spans), |numbers| Err(lost(numbers)))
    }
}
