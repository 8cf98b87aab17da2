//! The links between a fork and its source, as each one's head stores them.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::{CopyState, ForkRef, Lineage, StreamAncestry};
use crate::{LogicalTime, StreamId};

/// The part of a stream head that only forks, their sources and restored streams have.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ForkLinks {
    pub(in crate::stream) ancestry: StreamAncestry,
    /// The fork references that this delta added and did not drop, by their forks' IDs.
    pub(in crate::stream) fork_refs: BTreeMap<StreamId, ForkRef>,
    /// The forks whose references from earlier deltas this one dropped. A reference that is added
    /// and dropped within one delta leaves no trace, so neither collection outgrows the limit on a
    /// source's forks.
    dropped: BTreeSet<StreamId>,
    /// The first logical time after the stream's soft deletion, if there was one.
    pub(in crate::stream) soft_deleted: Option<LogicalTime>,
}

impl ForkLinks {
    /// Takes in a copy of the lineage. The one that names the most ancestors counts.
    pub(in crate::stream) fn note_lineage(&mut self, newer: Lineage) {
        let lineage = &mut self.ancestry.lineage;
        if lineage.as_ref().is_none_or(|known| known.distant.len() <= newer.distant.len()) {
            *lineage = Some(newer);
        }
    }

    pub(in crate::stream) fn note_copy(&mut self, newer: CopyState) {
        self.ancestry.copy.get_or_insert_default().absorb(newer);
    }

    pub(in crate::stream) fn add_fork_ref(&mut self, fork: StreamId, fork_ref: ForkRef) {
        self.fork_refs.insert(fork, fork_ref);
    }

    pub(in crate::stream) fn drop_fork_ref(&mut self, fork: StreamId) {
        if self.fork_refs.remove(&fork).is_none() {
            self.dropped.insert(fork);
        }
    }

    pub(in crate::stream) fn absorb(&mut self, newer: Self) {
        if !newer.ancestry.originals.is_empty() {
            self.ancestry.originals = newer.ancestry.originals;
        }
        newer.ancestry.lineage.into_iter().for_each(|lineage| self.note_lineage(lineage));
        newer.ancestry.copy.into_iter().for_each(|copy| self.note_copy(*copy));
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
            ancestry: self.ancestry.clone(),
            soft_deleted: self.soft_deleted,
            ..Self::default()
        };
        // The drops come first, since a fork's reference may have been dropped and added again.
        Some((bare, dropped.chain(added).collect()))
    }
}
