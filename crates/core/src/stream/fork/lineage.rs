//! A fork's link to its source, and to the ancestors beyond that.

use std::iter::once;
use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::fork_ref::ForkRef;
use crate::stream::Paging;
use crate::stream::encoding::NamedFields;
use crate::{Seq, StreamId, StreamName, Timestamp};

/// The most memory that a fork's distant ancestors take in its head. It has room for all of them unless
/// their names average over 90 bytes, and always for 14.
pub(super) const MAX_ANCESTRY_BYTES: usize = 8 << 10;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "EncodedLineage", into = "EncodedLineage")]
pub struct Lineage {
    pub source: StreamName,
    /// The source's ID.
    pub stream: StreamId,
    /// A copy of the reference that the source added for this fork.
    pub fork_ref: ForkRef,
    /// The number of ancestors: 1 if the source is not itself a fork.
    pub depth: u8,
    /// The fork point as the client gave it, for recognizing a repeated request.
    pub offset: Seq,
    pub sub_offset: u64,
    /// The ancestors beyond the source, nearest first. If they are not all here, the last knows further ones.
    pub distant: Vec<Ancestor>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ancestor {
    pub name: StreamName,
    pub id: StreamId,
    /// The point at which the next generation forked from it.
    pub fork_point: Seq,
}

/// The records of an ancestor that a read of a fork needs.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SourceRange {
    pub stream: StreamId,
    pub records: Range<Seq>,
    /// Records with an earlier timestamp are skipped.
    pub since: Timestamp,
    /// What a page still needs. The answer is a plain chunk, which the relay cuts.
    pub paging: Option<Paging>,
    /// Whether the read is made ahead of its turn. It is then refused unless it is
    /// [small](Self::PREFETCH_BYTES).
    pub is_prefetch: bool,
}

impl SourceRange {
    /// The most that a prefetch returns, so that those of all ancestors add up to about one chunk.
    pub const PREFETCH_BYTES: usize = 16 << 10;

    pub fn new(stream: StreamId, records: Range<Seq>, since: Timestamp) -> Self {
        Self { stream, records, since, paging: None, is_prefetch: false }
    }
}

impl Ancestor {
    const FIXED_BYTES: usize = 40;
    const MAX_BYTES: usize = Self::FIXED_BYTES + StreamName::MAX_BYTES;

    /// About the memory that it takes.
    pub fn bytes(&self) -> usize {
        Self::FIXED_BYTES + self.name.as_str().len()
    }
}

impl Lineage {
    /// The source and the distant ancestors, nearest first.
    pub fn ancestors(&self) -> impl Iterator<Item = Ancestor> {
        let fork_point = self.fork_ref.records.end;
        let source = Ancestor { name: self.source.clone(), id: self.stream, fork_point };
        once(source).chain(self.distant.iter().cloned())
    }

    /// About the memory that the distant ancestors take.
    pub fn distant_bytes(&self) -> usize {
        self.distant.iter().map(Ancestor::bytes).sum()
    }

    /// The distant ancestors of a fork of this fork.
    pub(in crate::stream) fn ancestors_to_pass_on(&self) -> Vec<Ancestor> {
        as_many_as_fit(self.ancestors())
    }

    /// Whether the fork has ancestors beyond those that this names.
    pub fn has_unnamed(&self) -> bool {
        self.distant.len() + 1 < self.depth.into()
    }

    /// The last ancestor that it names, if there are further ones and it is sure to have room for the next.
    /// That is so only for the forks of earlier releases, and for their descendants.
    pub fn last_before_unnamed(&self) -> Option<Ancestor> {
        let has_room = self.distant_bytes() + Ancestor::MAX_BYTES <= MAX_ANCESTRY_BYTES;
        (has_room && self.has_unnamed()).then(|| self.ancestors().last())?
    }

    /// Adds the ancestors in the lineage of the last one that it names.
    pub fn extend(&mut self, of_last: &Self) {
        self.distant = as_many_as_fit(self.distant.drain(..).chain(of_last.ancestors()));
    }

    /// A lineage for the `ancestor` of this fork, which has lost its own. Its reference keeps the `needed`
    /// records. Returns `None` if this names no ancestor beyond that one.
    pub fn made_up_for(&self, ancestor: &Ancestor, needed: &ForkRef) -> Option<Self> {
        let mut beyond = self.ancestors().skip_while(|it| it.id != ancestor.id).skip(1);
        let Ancestor { name, id, fork_point } = beyond.next()?;
        let inherited = ForkRef::new(ancestor.name.clone(), Seq(0)..fork_point, <_>::default());
        let distant = Vec::from_iter(beyond);
        Some(Self {
            source: name,
            stream: id,
            fork_ref: inherited.narrowed_to(needed.ranges()),
            depth: self.depth.saturating_sub((self.distant.len() - distant.len()) as u8),
            offset: fork_point,
            sub_offset: 0,
            distant,
        })
    }

    /// Divides inherited `records` among the ancestors that store them, nearest first. The last gets
    /// whatever is left, and may refer the reader further.
    pub fn locate(&self, records: Range<Seq>, since: Timestamp) -> Vec<(StreamName, SourceRange)> {
        let starts = self.distant.iter().map(|it| it.fork_point).chain(once(Seq(0)));
        let mut end = records.end;
        let mut located = Vec::new();
        for (Ancestor { name, id, .. }, start) in self.ancestors().zip(starts) {
            let start = start.max(records.start);
            if start < end {
                located.push((name, SourceRange::new(id, start..end, since)));
                end = start;
            }
        }
        located
    }
}

fn as_many_as_fit(ancestors: impl Iterator<Item = Ancestor>) -> Vec<Ancestor> {
    let mut bytes = 0;
    let fits = |ancestor: &Ancestor| {
        bytes += ancestor.bytes();
        bytes <= MAX_ANCESTRY_BYTES
    };
    ancestors.take_while(fits).collect()
}

type EncodedLineage = NamedFields<(StreamId, ForkRef, u8, Seq, u64), Vec<Ancestor>>;

impl From<Lineage> for EncodedLineage {
    fn from(lineage: Lineage) -> Self {
        let Lineage { source, stream, fork_ref, depth, offset, sub_offset, distant } = lineage;
        Self { name: source, first: (stream, fork_ref, depth, offset, sub_offset), later: distant }
    }
}

impl From<EncodedLineage> for Lineage {
    fn from(NamedFields { name, first, later }: EncodedLineage) -> Self {
        let (stream, fork_ref, depth, offset, sub_offset) = first;
        Self { source: name, stream, fork_ref, depth, offset, sub_offset, distant: later }
    }
}
