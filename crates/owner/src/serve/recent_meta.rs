//! A stream's changes of metadata that no checkpoint holds. With them an inspection can show the durable metadata
//! at once, as it does the durable records, and need not wait for a change that is on its way.

use std::collections::VecDeque;

use freshet_core::stream::{Activity, Meta, StreamHead};
use freshet_core::{BatchNo, Timestamp};

/// Oldest first, with one change for each batch. Nearly all of their texts are those of entries that the WAL counts.
#[derive(Default)]
#[expect(clippy::box_collection, reason = "few streams have any, and there are millions")]
pub(super) struct RecentMeta(Option<Box<VecDeque<MetaReplacement>>>);

struct MetaReplacement {
    batch: BatchNo,
    at: Timestamp,
    earlier_meta: Option<Meta>,
    earlier_changed: Timestamp,
}

impl RecentMeta {
    /// Notes a change of the metadata, before it is applied to the `head`.
    pub fn note(&mut self, head: &StreamHead, batch: BatchNo, at: Timestamp) {
        let changes = self.0.get_or_insert_default();
        match changes.back_mut().filter(|last| last.batch == batch) {
            Some(last) => last.at = at,
            None => {
                let earlier_meta = head.annotations.as_ref().and_then(|it| it.meta.clone());
                changes.push_back(MetaReplacement {
                    batch,
                    at,
                    earlier_meta,
                    earlier_changed: head.changed,
                });
            }
        }
    }

    /// Makes `activity` show just the changes in the batches before `end`. Its time must be right for the records.
    pub fn take_back(&self, activity: &mut Activity, end: BatchNo) {
        let Some(changes) = &self.0 else { return };
        let shown = changes.partition_point(|change| change.batch < end);
        if let Some(last) = changes.range(..shown).next_back() {
            activity.changed = activity.changed.max(last.at);
        }
        if let Some(hidden) = changes.get(shown) {
            activity.annotations.meta.clone_from(&hidden.earlier_meta);
            activity.changed = activity.changed.min(hidden.earlier_changed);
        }
    }

    /// Forgets the changes in the batches before `end`, and returns the time of the last.
    pub fn free_before(&mut self, end: BatchNo) -> Option<Timestamp> {
        let changes = self.0.as_mut()?;
        let last = std::iter::from_fn(|| changes.pop_front_if(|change| change.batch < end)).last();
        self.0.take_if(|changes| changes.is_empty());
        last.map(|change| change.at)
    }
}
