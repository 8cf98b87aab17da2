//! What a listing tells of a WAL without any read: which keys hold objects, and which were written last.
//!
//! A [`Sealer`](super::Sealer) concludes from the keys that it reads. A listing is its second opinion on the two
//! kinds of key that it does not read:
//!
//! | The key | The listing shows | The reader |
//! |---|---|---|
//! | Lies far beyond the end | An object that is newer than those at the end | Reads the newest objects, since the store may have forgotten the writes in between. |
//! | Is in the final window, and does not answer | A blank, a fence or an earlier lap | Does without it. Otherwise it waits, since the store may have forgotten the other copy. |
//!
//! The times are the store's own, and are only compared with each other.

use std::collections::BTreeSet;
use std::ops::Range;

use freshet_core::cluster::Rings;
use freshet_core::{BatchNo, Timestamp};

use super::object::{BLANK_BYTES, FENCE_BYTES};
use super::sealer::slots;
use super::survey::WalSurvey;
use super::{WalBucket, WalBuckets};
use crate::keys::WalKeys;
use crate::{ListedObject, RetryingStore, StorePriority, timing};

/// How many windows of slots before the end may have been written in the same second as the end, which is
/// all that a store's times can tell. A writer that is quicker still costs its sealer some more reads.
const WINDOWS_IN_A_SECOND: u64 = 8;

/// The objects with batches that one bucket has of one WAL.
pub(super) struct WalListing {
    store: RetryingStore,
    log: WalKeys,
    objects: Vec<ListedObject>,
}

impl WalListing {
    /// Lists a quorum of the buckets, and the last one too if it is prompt.
    pub async fn of_each_bucket(buckets: WalBuckets, log: WalKeys) -> Vec<Self> {
        Self::of_keys_after(buckets, log, log.folder()).await
    }

    /// The same, for the keys that sort after `start`.
    pub async fn of_keys_after(buckets: WalBuckets, log: WalKeys, start: String) -> Vec<Self> {
        let list = move |bucket: WalBucket| {
            let (store, start) =
                (bucket.store.with_priority(StorePriority::Recovery), start.clone());
            async move {
                let mut objects = store.list_unless_deleted(&log.folder(), &start).await;
                objects.retain(|it| ![BLANK_BYTES, FENCE_BYTES].contains(&it.bytes));
                Self { store, log, objects }
            }
        };
        buckets.ask_all(timing::LAST_LOG_BUCKET_WAIT, list).await
    }

    /// Surveys the objects of the listing's last second, unless they are those at the WAL's `end`. The sealer
    /// has `read` some slots around that. A healthy WAL has no such objects, and so costs no request.
    pub async fn survey_newest(
        &self,
        rings: &Rings,
        read: Range<BatchNo>,
        end: BatchNo,
    ) -> WalSurvey {
        let keys_from = |first: BatchNo| {
            let keys = slots(first..read.end).filter_map(|slot| rings.key(slot));
            BTreeSet::from_iter(keys.map(|key| self.log.key(key)))
        };
        // In a small ring, the key of a slot just before the end is also that of one soon after it.
        let second = u64::from(self.log.window) * WINDOWS_IN_A_SECOND;
        let behind = second.min(u64::from(rings.size()).saturating_sub(second));
        let last = keys_from(read.start);
        let recent = keys_from(read.start.min(BatchNo(end.0.saturating_sub(behind))));
        let Some(newest) = self.times().map(|(_, at)| at).max() else {
            return WalSurvey::default();
        };
        let mut objects =
            Vec::from_iter(self.objects.iter().filter(|it| it.written_at == Some(newest)).cloned());
        if objects.iter().any(|it| last.contains(&it.key)) {
            objects.retain(|it| !recent.contains(&it.key));
        }
        WalSurvey::of_keys(&self.store, self.log, objects).await
    }

    /// Whether `key`, which is that of a slot in the final window, lacks that slot's object.
    ///
    /// The object would have been cut once all slots up to a window before it were durable. So only the two
    /// windows of slots around it can have been written later, and a key with more newer ones has an earlier lap.
    pub fn shows_unwritten(&self, key: &str) -> bool {
        let Some(object) = self.objects.iter().find(|it| it.key == key) else { return true };
        let is_newer = |(_, at): &(&str, Timestamp)| object.written_at.is_some_and(|it| *at > it);
        self.times().filter(is_newer).count() > 2 * usize::from(self.log.window)
    }

    fn times(&self) -> impl Iterator<Item = (&str, Timestamp)> {
        self.objects.iter().filter_map(|it| Some((it.key.as_str(), it.written_at?)))
    }
}
