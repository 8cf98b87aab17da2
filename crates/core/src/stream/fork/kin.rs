//! What a head knows of its source and of its forks, and which records that obliges it to keep.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::stream::Head;
use crate::{Moment, Seq, Span, StreamId, StreamName};

/// Only the heads of forks and of their sources have this.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Kin {
    pub(in crate::stream) lineage: Option<Lineage>,
    /// The anchors that this stretch of the log added and did not drop, by their forks' IDs.
    pub(in crate::stream) anchors: BTreeMap<StreamId, Anchor>,
    /// The anchors of earlier stretches that this one dropped. An anchor that came and went within
    /// the stretch leaves no trace, so neither collection outgrows the limit on a source's forks.
    dropped: BTreeSet<StreamId>,
    /// The first moment after the stream was deleted for all but its forks.
    pub(in crate::stream) retired: Option<Moment>,
}

/// Where a fork comes from.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lineage {
    pub source: StreamName,
    pub stream: StreamId,
    /// The source's copy of this is what keeps the records.
    pub anchor: Anchor,
    /// 1 for the fork of a stream that is no fork.
    pub depth: u8,
    /// The fork point as the client put it, by which a repeated request is known.
    pub offset: Seq,
    pub sub_offset: u64,
}

/// A fork's hold on records of its source.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Anchor {
    pub fork: StreamName,
    /// From the oldest record that the source had, to the fork point.
    pub records: Range<Seq>,
    /// A moment of the fork's shard, from before the anchor. The fork cannot be born once its name
    /// has been deleted since, which is how the fork's owner can promise that it never will be.
    pub since: Moment,
}

/// An anchor to ask its fork's owner about, and to drop if the fork is no more and never will be.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Review {
    pub source: StreamName,
    pub fork: StreamName,
    pub id: StreamId,
    pub since: Moment,
}

impl Anchor {
    pub fn review(&self, source: &StreamName, id: StreamId) -> Review {
        Review { source: source.clone(), fork: self.fork.clone(), id, since: self.since }
    }
}

impl Kin {
    pub(in crate::stream) fn add_anchor(&mut self, fork: StreamId, anchor: Anchor) {
        self.anchors.insert(fork, anchor);
    }

    pub(in crate::stream) fn drop_anchor(&mut self, fork: StreamId) {
        if self.anchors.remove(&fork).is_none() {
            self.dropped.insert(fork);
        }
    }

    pub(in crate::stream) fn absorb(&mut self, newer: Self) {
        self.retired = self.retired.or(newer.retired);
        newer.dropped.into_iter().for_each(|fork| self.drop_anchor(fork));
        self.anchors.extend(newer.anchors);
    }

    /// Roughly its memory.
    pub fn bytes(&self) -> usize {
        size_of::<Self>() + 192 * self.anchors.len()
    }
}

impl Head {
    pub fn lineage(&self) -> Option<&Lineage> {
        self.kin.as_ref()?.lineage.as_ref()
    }

    /// The first record that is stored under this name, and not under a source's.
    pub fn fork_point(&self) -> Seq {
        self.lineage().map_or(Seq(0), |lineage| lineage.anchor.records.end)
    }

    /// Whether the stream has been deleted, and is still stored for its forks.
    pub fn is_retired(&self) -> bool {
        self.retired().is_some()
    }

    pub(in crate::stream) fn retired(&self) -> Option<Moment> {
        self.kin.as_ref()?.retired
    }

    pub fn anchors(&self) -> impl Iterator<Item = (StreamId, &Anchor)> {
        let anchors = self.kin.iter().flat_map(|kin| &kin.anchors);
        anchors.map(|(&fork, anchor)| (fork, anchor))
    }

    /// Cuts the head into a head without anchors, and pages of up to `per_page` anchors for that
    /// to [absorb](Self::absorb). Returns `None` if it has no more than one page of them.
    pub fn page_anchors(&self, per_page: usize) -> Option<(Self, Vec<Self>)> {
        let kin = self.kin.as_ref().filter(|it| it.anchors.len() + it.dropped.len() > per_page)?;
        let page = |kin| Self { id: self.id, kin: Some(Box::new(kin)), ..Self::default() };
        // The drops come first, since a fork's anchor may have been dropped and added again.
        let dropped = Vec::from_iter(kin.dropped.iter().copied());
        let dropped = dropped
            .chunks(per_page)
            .map(|forks| Kin { dropped: forks.iter().copied().collect(), ..Kin::default() });
        let anchors = Vec::from_iter(kin.anchors.clone());
        let anchors = anchors
            .chunks(per_page)
            .map(|anchors| Kin { anchors: anchors.iter().cloned().collect(), ..Kin::default() });
        let bare = Kin { lineage: kin.lineage.clone(), retired: kin.retired, ..Kin::default() };
        let bare = Self { kin: Some(Box::new(bare)), ..self.clone() };
        Some((bare, dropped.chain(anchors).map(page).collect()))
    }

    /// The anchors that keep records, or the name, from going.
    pub fn costly_anchors(&self) -> impl Iterator<Item = (StreamId, &Anchor)> {
        self.anchors().filter(|(_, anchor)| self.is_retired() || anchor.records.start < self.first)
    }

    pub(in crate::stream) fn is_anchored(&self) -> bool {
        self.anchors().next().is_some()
    }

    /// The records that a merge of this stretch must keep. It need not know other stretches'
    /// anchors: earlier ones cover only earlier records, and later ones nothing that is trimmed by
    /// now.
    pub fn kept(&self) -> Kept {
        let mut from = if self.is_retired() { Seq(u64::MAX) } else { self.first };
        let anchored = self.costly_anchors().map(|(_, anchor)| anchor.records.clone());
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
        Kept { anchored, from }
    }
}

/// The records that clients can read, and those that only forks can.
#[derive(Clone, Debug)]
pub struct Kept {
    /// In order, and apart from each other and from the rest.
    anchored: Vec<Range<Seq>>,
    from: Seq,
}

impl Kept {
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
