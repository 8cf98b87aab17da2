//! What a head knows of its source and of its forks, and which records that obliges it to keep.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::stream::StreamHead;
use crate::{LogicalTime, Seq, Span, StreamId, StreamName};

/// Only the heads of forks and of their sources have this.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ForkLinks {
    pub(in crate::stream) lineage: Option<Lineage>,
    /// The anchors that this stretch of the log added and did not drop, by their forks' IDs.
    pub(in crate::stream) fork_refs: BTreeMap<StreamId, ForkRef>,
    /// The anchors of earlier stretches that this one dropped. An anchor that came and went within
    /// the stretch leaves no trace, so neither collection outgrows the limit on a source's forks.
    dropped: BTreeSet<StreamId>,
    /// The first moment after the stream was deleted for all but its forks.
    pub(in crate::stream) soft_deleted: Option<LogicalTime>,
}

/// Where a fork comes from.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lineage {
    pub source: StreamName,
    pub stream: StreamId,
    /// The source's copy of this is what keeps the records.
    pub fork_ref: ForkRef,
    /// 1 for the fork of a stream that is no fork.
    pub depth: u8,
    /// The fork point as the client put it, by which a repeated request is known.
    pub offset: Seq,
    pub sub_offset: u64,
}

/// A fork's hold on records of its source.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ForkRef {
    pub fork: StreamName,
    /// From the oldest record that the source had, to the fork point.
    pub records: Range<Seq>,
    /// A moment of the fork's shard, from before the anchor. The fork cannot be born once its name
    /// has been deleted since, which is how the fork's owner can promise that it never will be.
    pub since: LogicalTime,
}

/// An anchor to ask its fork's owner about, and to drop if the fork is no more and never will be.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct ForkRefCheck {
    pub source: StreamName,
    pub fork: StreamName,
    pub id: StreamId,
    pub since: LogicalTime,
}

impl ForkRef {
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

    /// Roughly its memory.
    pub fn bytes(&self) -> usize {
        size_of::<Self>() + 192 * self.fork_refs.len()
    }
}

impl StreamHead {
    pub fn lineage(&self) -> Option<&Lineage> {
        self.fork_links.as_ref()?.lineage.as_ref()
    }

    /// The first record that is stored under this name, and not under a source's.
    pub fn fork_point(&self) -> Seq {
        self.lineage().map_or(Seq(0), |lineage| lineage.fork_ref.records.end)
    }

    /// Whether the stream has been deleted, and is still stored for its forks.
    pub fn is_soft_deleted(&self) -> bool {
        self.soft_deleted().is_some()
    }

    pub(in crate::stream) fn soft_deleted(&self) -> Option<LogicalTime> {
        self.fork_links.as_ref()?.soft_deleted
    }

    pub fn fork_refs(&self) -> impl Iterator<Item = (StreamId, &ForkRef)> {
        let fork_refs = self.fork_links.iter().flat_map(|fork_links| &fork_links.fork_refs);
        fork_refs.map(|(&fork, fork_ref)| (fork, fork_ref))
    }

    /// Cuts the head into a head without anchors, and pages of up to `per_page` anchors for that
    /// to [absorb](Self::absorb). Returns `None` if it has no more than one page of them.
    pub fn page_fork_refs(&self, per_page: usize) -> Option<(Self, Vec<Self>)> {
        let fork_links = self
            .fork_links
            .as_ref()
            .filter(|it| it.fork_refs.len() + it.dropped.len() > per_page)?;
        let page = |fork_links| Self {
            id: self.id,
            fork_links: Some(Box::new(fork_links)),
            ..Self::default()
        };
        // The drops come first, since a fork's anchor may have been dropped and added again.
        let dropped = Vec::from_iter(fork_links.dropped.iter().copied());
        let dropped = dropped.chunks(per_page).map(|forks| ForkLinks {
            dropped: forks.iter().copied().collect(),
            ..ForkLinks::default()
        });
        let fork_refs = Vec::from_iter(fork_links.fork_refs.clone());
        let fork_refs = fork_refs.chunks(per_page).map(|fork_refs| ForkLinks {
            fork_refs: fork_refs.iter().cloned().collect(),
            ..ForkLinks::default()
        });
        let bare = ForkLinks {
            lineage: fork_links.lineage.clone(),
            soft_deleted: fork_links.soft_deleted,
            ..ForkLinks::default()
        };
        let bare = Self { fork_links: Some(Box::new(bare)), ..self.clone() };
        Some((bare, dropped.chain(fork_refs).map(page).collect()))
    }

    /// The anchors that keep records, or the name, from going.
    pub fn costly_fork_refs(&self) -> impl Iterator<Item = (StreamId, &ForkRef)> {
        self.fork_refs()
            .filter(|(_, fork_ref)| self.is_soft_deleted() || fork_ref.records.start < self.first)
    }

    pub(in crate::stream) fn is_anchored(&self) -> bool {
        self.fork_refs().next().is_some()
    }

    /// The records that a merge of this stretch must keep. It need not know other stretches'
    /// anchors: earlier ones cover only earlier records, and later ones nothing that is trimmed by
    /// now.
    pub fn kept(&self) -> KeptRecords {
        let mut from = if self.is_soft_deleted() { Seq(u64::MAX) } else { self.first };
        let anchored = self.costly_fork_refs().map(|(_, fork_ref)| fork_ref.records.clone());
        let mut anchored: Vec<_> = anchored.filter(|records| !records.is_empty()).collect();
        anchored.sort_by_key(|records| records.start);
        anchored.dedup_by(|later, kept| {
            let touches = later.start <= kept.end;
            if touches {
                kept.end = kept.end.max(later.end);
            }
            touches
        });
        while let Some(joined) = anchored.pop_if(|last| last.end >= from) {
            from = from.min(joined.start);
        }
        KeptRecords { anchored, from }
    }
}

/// The records that clients can read, and those that only forks can.
#[derive(Clone, Debug)]
pub struct KeptRecords {
    /// In order, and apart from each other and from the rest.
    anchored: Vec<Range<Seq>>,
    from: Seq,
}

impl KeptRecords {
    /// The parts of `records` that are kept, in order.
    pub fn within(&self, records: &Range<Seq>) -> impl Iterator<Item = Range<Seq>> + use<'_> {
        let Range { start, end } = *records;
        let kept = self.anchored.iter().cloned().chain(std::iter::once(self.from..end));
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
