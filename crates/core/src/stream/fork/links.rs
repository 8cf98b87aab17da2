//! The links between a fork and its source, as each one's head stores them.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::{LogicalTime, Seq, StreamId, StreamName};

/// The part of a stream head that only forks and their sources have.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ForkLinks {
    pub(in crate::stream) lineage: Option<Lineage>,
    /// The fork references that this delta added and did not drop, by their forks' IDs.
    pub(in crate::stream) fork_refs: BTreeMap<StreamId, ForkRef>,
    /// The forks whose references from earlier deltas this one dropped. A reference that is added
    /// and dropped within one delta leaves no trace, so neither collection outgrows the limit on a
    /// source's forks.
    dropped: BTreeSet<StreamId>,
    /// The first logical time after the stream's soft deletion, if there was one.
    pub(in crate::stream) soft_deleted: Option<LogicalTime>,
}

/// A fork's link to its source.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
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
}

/// A fork reference: an entry in a source's head that keeps the records that one fork inherits.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ForkRef {
    pub fork: StreamName,
    /// The inherited records: from the oldest that the source had, up to the fork point. The source's
    /// copy is narrowed once the fork is soft-deleted.
    pub records: Range<Seq>,
    /// A logical time of the fork's shard, from before this reference was added. The fork cannot be
    /// created if its name has been deleted since then, so logging a tombstone aborts its creation.
    pub since: LogicalTime,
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
    /// About the memory that the reference takes in its source's head, whose map may be half empty.
    pub fn bytes(&self) -> usize {
        160 + self.fork.as_str().len()
    }

    /// Whether the reference keeps all of these records.
    pub fn covers(&self, records: &Range<Seq>) -> bool {
        self.records.start <= records.start && records.end <= self.records.end
    }

    /// Those of these records that the reference keeps.
    pub fn overlap(&self, records: &Range<Seq>) -> Range<Seq> {
        let kept = |seq: Seq| seq.max(self.records.start).min(self.records.end);
        kept(records.start)..kept(records.end)
    }

    pub fn ref_check(&self, source: &StreamName, id: StreamId) -> ForkRefCheck {
        ForkRefCheck { source: source.clone(), fork: self.fork.clone(), id, since: self.since }
    }
}

impl ForkLinks {
    pub(in crate::stream) fn add_fork_ref(&mut self, fork: StreamId, fork_ref: ForkRef) {
        self.fork_refs.insert(fork, fork_ref);
    }

    pub(in crate::stream) fn drop_fork_ref(&mut self, fork: StreamId) {
        if self.fork_refs.remove(&fork).is_none() {
            self.dropped.insert(fork);
        }
    }

    pub(in crate::stream) fn absorb(&mut self, newer: Self) {
        self.soft_deleted = self.soft_deleted.or(newer.soft_deleted);
        newer.dropped.into_iter().for_each(|fork| self.drop_fork_ref(fork));
        self.fork_refs.extend(newer.fork_refs);
    }

    /// Splits the links into links without fork references, and pages of up to `per_page`
    /// references. Returns `None` if the references fit in one page.
    pub(in crate::stream) fn paginate(&self, per_page: usize) -> Option<(Self, Vec<Self>)> {
        if self.fork_refs.len() + self.dropped.len() <= per_page {
            return None;
        }
        let dropped = Vec::from_iter(self.dropped.iter().copied());
        let dropped = dropped
            .chunks(per_page)
            .map(|forks| Self { dropped: forks.iter().copied().collect(), ..Self::default() });
        let added = Vec::from_iter(self.fork_refs.clone());
        let added = added
            .chunks(per_page)
            .map(|refs| Self { fork_refs: refs.iter().cloned().collect(), ..Self::default() });
        let bare = Self {
            lineage: self.lineage.clone(),
            soft_deleted: self.soft_deleted,
            ..Self::default()
        };
        // The drops come first, since a fork's reference may have been dropped and added again.
        Some((bare, dropped.chain(added).collect()))
    }
}
