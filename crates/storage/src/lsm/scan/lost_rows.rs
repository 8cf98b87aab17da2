//! What a salvage can still tell of the directory rows that it could not read.

use std::sync::Arc;

use freshet_core::stream::{Origin, StreamHead};
use freshet_core::{BatchNo, HashSeed, LogicalTime, Seq, StreamName};

use crate::lsm::Index;

/// The ranges of one run's keys whose rows are lost, in order.
#[derive(Clone, Default)]
pub(super) struct LostRows(Vec<LostKeyRange>);

#[derive(Clone)]
struct LostKeyRange {
    first: Box<str>,
    /// The first key beyond it, unless it reaches the end of the run.
    end: Option<Box<str>>,
    /// The table's index, if that survives. Its filter knows which names had a row.
    index: Option<Arc<Index>>,
}

impl LostRows {
    pub fn add(&mut self, first: Box<str>, end: Option<Box<str>>, index: Option<Arc<Index>>) {
        self.0.push(LostKeyRange { first, end, index });
    }

    /// Whether the head row of `name` may be among them.
    pub fn may_include(&self, name: &StreamName, seed: HashSeed) -> bool {
        let begun = self.0.partition_point(|gap| *gap.first <= *name.as_str());
        self.0[..begun].last().is_some_and(|LostKeyRange { end, index, .. }| {
            end.as_deref().is_none_or(|end| name.as_str() < end)
                && index.as_ref().is_none_or(|index| index.filter.may_contain(seed.hash(name)))
        })
    }

    pub fn describe(&self) -> impl Iterator<Item = String> {
        self.0.iter().map(|LostKeyRange { first, end, .. }| match end {
            Some(end) => format!("one run's rows from {first:?} up to {end:?}"),
            None => format!("one run's rows from {first:?} on"),
        })
    }
}

/// What lost rows leave unknown of one stream, as its rows are added up from the oldest.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct LostRowEffects {
    /// No row follows the lost one, which may therefore have deleted the stream.
    pub may_be_deleted: bool,
    /// No row with a write follows it, so the stream may have been longer than its rows say.
    pub may_be_longer: bool,
    /// No row with the name's list of kept streams follows it, so that list may be out of date.
    pub may_have_released: bool,
    /// If the stream's creation is lost, the latest time that the name's last deletion cannot precede.
    pub cleared: LogicalTime,
}

impl LostRowEffects {
    pub(super) fn note_lost_row(&mut self) {
        self.may_be_deleted = true;
        self.may_be_longer = true;
        self.may_have_released = true;
    }

    /// Notes that a later stream of the name has replaced `earlier`.
    pub(super) fn note_replaced(&mut self, earlier: &StreamHead) {
        let known = earlier.cleared().unwrap_or(self.cleared);
        self.cleared = match earlier.origin {
            Origin::Deleted { .. } => known,
            // Its own deletion is lost, and came later than the one before it.
            _ => LogicalTime { batch: BatchNo(known.batch.0.saturating_add(1)), ..known },
        };
    }

    /// Returns whether this row is the first after a lost one.
    pub(super) fn note_row(&mut self, head: &StreamHead) -> bool {
        self.may_be_longer &= !head.is_fresh_start() && head.next == Seq(0);
        self.may_have_released &= !head.is_fresh_start() && head.undo.is_none();
        std::mem::take(&mut self.may_be_deleted)
    }
}
