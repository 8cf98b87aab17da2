//! Which of a stream's records compaction must keep.

use std::ops::Range;

use crate::{Seq, Span};

/// The records that must stay stored: those that clients can read, and those that only forks can.
#[derive(Clone, Debug)]
pub struct KeptRecords {
    /// The ranges that only forks can read. They are in order, and touch neither each other nor
    /// `from`.
    referenced: Vec<Range<Seq>>,
    /// Every record from this one on is kept.
    from: Seq,
}

impl KeptRecords {
    /// Every record from `from` on, and those in the `referenced` ranges, which may overlap.
    pub(in crate::stream) fn new(
        mut from: Seq,
        referenced: impl Iterator<Item = Range<Seq>>,
    ) -> Self {
        let mut referenced = union(referenced);
        while let Some(joined) = referenced.pop_if(|last| last.end >= from) {
            from = from.min(joined.start);
        }
        Self { referenced, from }
    }

    /// The parts of `records` that are kept, in order.
    pub fn within(&self, records: &Range<Seq>) -> impl Iterator<Item = Range<Seq>> + use<'_> {
        let Range { start, end } = *records;
        let kept = self.referenced.iter().cloned().chain(std::iter::once(self.from..end));
        kept.map(move |kept| kept.start.max(start)..kept.end.min(end)).filter(|it| !it.is_empty())
    }

    pub fn has_any(&self, records: &Range<Seq>) -> bool {
        self.within(records).next().is_some()
    }

    pub fn has_all(&self, records: &Range<Seq>) -> bool {
        records.is_empty() || self.within(records).next().as_ref() == Some(records)
    }

    pub fn parts_of(&self, span: Span) -> impl Iterator<Item = Span> {
        let parts = self.within(&(span.first..span.end()));
        parts.filter_map(move |part| span.clone().starting_at(part.start)?.ending_at(part.end))
    }
}

/// The records of all these ranges, as ranges that are in order, not empty, and do not touch.
pub(super) fn union(ranges: impl Iterator<Item = Range<Seq>>) -> Vec<Range<Seq>> {
    let mut ranges: Vec<_> = ranges.filter(|records| !records.is_empty()).collect();
    ranges.sort_by_key(|records| records.start);
    ranges.dedup_by(|later, kept| {
        let touches = later.start <= kept.end;
        if touches {
            kept.end = kept.end.max(later.end);
        }
        touches
    });
    ranges
}
