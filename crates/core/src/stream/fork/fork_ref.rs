//! A fork reference: the entry in a source's head that keeps the records that one fork inherits.

use std::iter::once;
use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::kept::union;
use crate::stream::encoding::NamedFields;
use crate::{LogicalTime, Seq, StreamId, StreamName};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "EncodedForkRef", into = "EncodedForkRef")]
pub struct ForkRef {
    pub fork: StreamName,
    /// The inherited records: from the oldest that the source had, up to the fork point. The source's
    /// copy is narrowed once the fork is soft-deleted.
    pub records: Range<Seq>,
    /// A logical time of the fork's shard, from before this reference was added. The fork cannot be
    /// created if its name has been deleted since then, or if its shard has had another owner.
    pub since: LogicalTime,
    /// The ranges within `records` that a narrowed reference does not keep, in order.
    gaps: Vec<Range<Seq>>,
    /// Whether it replaces a lost reference, and some of the fork's records had gone by then.
    pub is_incomplete: bool,
}

/// A request to check a fork reference with the fork's owner, and to drop it if the fork does not
/// exist and never will.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct ForkRefCheck {
    pub source: StreamName,
    pub fork: StreamName,
    pub id: StreamId,
    pub since: LogicalTime,
}

impl ForkRef {
    pub fn new(fork: StreamName, records: Range<Seq>, since: LogicalTime) -> Self {
        Self { fork, records, since, gaps: Vec::new(), is_incomplete: false }
    }

    /// About the memory that the reference takes in its source's head, whose map may be half empty.
    pub fn bytes(&self) -> usize {
        192 + self.fork.as_str().len() + size_of_val(&self.gaps[..])
    }

    /// The records that the reference keeps, in order. If it keeps none, that is one empty range.
    pub fn ranges(&self) -> impl Iterator<Item = Range<Seq>> {
        let starts = once(self.records.start).chain(self.gaps.iter().map(|gap| gap.end));
        let ends = self.gaps.iter().map(|gap| gap.start).chain(once(self.records.end));
        starts.zip(ends).map(|(start, end)| start..end)
    }

    /// Whether the reference keeps all of these records.
    pub fn covers(&self, records: &Range<Seq>) -> bool {
        self.ranges().any(|kept| kept.start <= records.start && records.end <= kept.end)
    }

    /// The reference that keeps only those of this one's records that are in the `wanted` ranges, which
    /// may overlap.
    pub fn narrowed_to(&self, wanted: impl Iterator<Item = Range<Seq>>) -> Self {
        let wanted = union(wanted);
        let overlaps = |own: Range<Seq>| {
            let passed = wanted.partition_point(|it| it.end <= own.start);
            let overlapping = wanted[passed..].iter().take_while(move |it| it.start < own.end);
            overlapping.map(move |it| it.start.max(own.start)..it.end.min(own.end))
        };
        let kept = union(self.ranges().flat_map(overlaps));
        let records = match (kept.first(), kept.last()) {
            (Some(first), Some(last)) => first.start..last.end,
            _ => self.records.start..self.records.start,
        };
        let gaps = kept.windows(2).map(|pair| pair[0].end..pair[1].start).collect();
        Self { fork: self.fork.clone(), records, gaps, ..*self }
    }

    /// The reference that keeps the records of `other` too.
    pub(in crate::stream) fn widened_by(&self, other: &Self) -> Self {
        if other.records.is_empty() {
            return self.clone();
        }
        let all = Self { records: Seq(0)..Seq(u64::MAX), gaps: Vec::new(), ..self.clone() };
        all.narrowed_to(self.ranges().chain(other.ranges()))
    }

    pub fn ref_check(&self, source: &StreamName, id: StreamId) -> ForkRefCheck {
        ForkRefCheck { source: source.clone(), fork: self.fork.clone(), id, since: self.since }
    }
}

type EncodedForkRef = NamedFields<(Range<Seq>, LogicalTime), (Vec<Range<Seq>>, bool)>;

impl From<ForkRef> for EncodedForkRef {
    fn from(ForkRef { fork, records, since, gaps, is_incomplete }: ForkRef) -> Self {
        Self { name: fork, first: (records, since), later: (gaps, is_incomplete) }
    }
}

impl From<EncodedForkRef> for ForkRef {
    fn from(encoded: EncodedForkRef) -> Self {
        let NamedFields { name, first: (records, since), later: (gaps, is_incomplete) } = encoded;
        Self { fork: name, records, since, gaps, is_incomplete }
    }
}
