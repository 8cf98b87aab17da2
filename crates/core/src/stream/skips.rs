//! Counting the records of a stream that has skipped numbers.
//!
//! A stream whose last changes may be lost skips [`SKIPPED_NUMBERS`], and its head does not record where. But every skip has
//! that length, and no stream has as many records. So a number's high bits count the skips before it, and its low bits
//! the records.

use std::ops::Range;

use crate::Seq;

/// How many sequence numbers a stream skips if its length is unknown. At a million records a
/// second, what was lost would have to span twelve days to hold more.
pub const SKIPPED_NUMBERS: u64 = 1 << 40;

pub(super) fn skips_before(seq: Seq) -> u64 {
    seq.0 / SKIPPED_NUMBERS
}

pub(super) fn records_before(seq: Seq) -> u64 {
    seq.0 % SKIPPED_NUMBERS
}

/// Whether more skips come before the number `later` than before `earlier`.
pub fn has_skip_between(earlier: Seq, later: Seq) -> bool {
    skips_before(earlier) < skips_before(later)
}

/// A number that none of the last `count` of these `records` precedes.
///
/// It is the number of the first of them if any position is `known` between that record and the skip before it.
/// Otherwise it lies among skipped numbers.
pub fn start_of_last(records: Range<Seq>, count: u64, known: impl IntoIterator<Item = Seq>) -> Seq {
    let Some(earlier) = records_before(records.end).checked_sub(count) else {
        return records.start;
    };
    let positions = known.into_iter().chain([records.start, records.end]);
    let skips = positions.filter(|&seq| records_before(seq) <= earlier).map(skips_before).max();
    skips.map_or(records.start, |skips| Seq(skips * SKIPPED_NUMBERS + earlier).max(records.start))
}

/// Where the last `count` of these `records` may begin instead, if `start` has turned out to be a skipped number.
pub fn start_before_skip(start: Seq, records: Range<Seq>, count: u64) -> Option<Seq> {
    let earliest = start_of_last(records, count, []);
    (earliest < start).then(|| earliest.max(Seq(start.0.saturating_sub(SKIPPED_NUMBERS))))
}
