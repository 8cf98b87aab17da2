//! Limits how many [segments](super::segments) are fetched for a given number of lookups.
//!
//! A segment is wanted when several of its blocks are on their way. But behind a long queue for the store, that is
//! true of every segment, however thinly the lookups are spread. Fetching them all would multiply the bytes that are
//! read, and evict what spares other readers their GETs, so the queue would never drain.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

/// So many lookups earn one segment, which is about twice the bytes of their own blocks.
const LOOKUPS_PER_SEGMENT: usize = 32;
/// The most lookups that can be saved up. They buy the directories of several million streams at once, as a
/// handoff needs.
const MOST_SAVED: usize = 1024 * LOOKUPS_PER_SEGMENT;

/// A token bucket that lookups fill. It counts the lookups that are missing from a full one.
#[derive(Default)]
pub(super) struct SegmentBudget(AtomicUsize);

impl SegmentBudget {
    pub fn note_lookup(&self) {
        _ = self.0.try_update(Relaxed, Relaxed, |missing| missing.checked_sub(1));
    }

    /// Takes the price of one segment, and returns whether there was that much.
    pub fn try_spend(&self) -> bool {
        let spend = |missing| Some(missing + LOOKUPS_PER_SEGMENT).filter(|&it| it <= MOST_SAVED);
        self.0.try_update(Relaxed, Relaxed, spend).is_ok()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many of 10,000 wanted segments are fetched, if each is wanted by so many lookups.
    fn fetched(lookups_each: usize) -> usize {
        let budget = SegmentBudget::default();
        let want = |_: &u32| {
            (0..lookups_each).for_each(|_| budget.note_lookup());
            budget.try_spend()
        };
        (0..10_000).filter(want).count()
    }

    #[test]
    fn segments_go_on_being_fetched_only_while_many_lookups_share_each() {
        assert_eq!(fetched(40), 10_000);
        assert!((1000..2000).contains(&fetched(3)));
    }
}
