//! Finding a WAL's keys without a listing, for a seal whose listing is slow.
//!
//! The keys of the known rings follow from their size. A ring that no witness has told of begins at a slot whose key
//! was not known to be chosen. And it begins at most a lap after the trim point or the start of the ring before it,
//! since no key is used again before its trim. So its first key is one of a lap of keys, which are all asked for.

use freshet_core::BatchNo;
use freshet_core::cluster::{RingKey, Rings};
use futures::future::join;
use futures::{StreamExt, stream};

use super::sealer::slots;
use super::survey::{PARALLEL_KEYS, WalSurvey};
use super::{WalBucket, WalBuckets};
use crate::keys::WalKeys;
use crate::{ListedObject, RetryingStore, StorePriority, timing};

/// Surveys every key that a slot from `trim` on can have used, in a quorum of the buckets.
pub(super) async fn survey_all_rings(
    buckets: &WalBuckets,
    log: WalKeys,
    rings: &Rings,
    trim: BatchNo,
) -> Vec<WalSurvey> {
    let survey = |bucket: WalBucket| {
        let store = bucket.store.with_priority(StorePriority::Recovery);
        let search = RingSearch { store, log, rings: rings.clone(), trim };
        async move {
            let known = search.survey(Vec::from_iter(search.rings.firsts().iter().copied()));
            let untold = async { search.survey(search.untold_rings().await).await };
            <[_; 2]>::from(join(known, untold).await)
        }
    };
    buckets.ask_all(timing::LOG_BUCKET_DOWN_AFTER, survey).await.concat()
}

struct RingSearch {
    store: RetryingStore,
    log: WalKeys,
    rings: Rings,
    trim: BatchNo,
}

impl RingSearch {
    /// The first slots of the rings that follow the known ones, in order.
    async fn untold_rings(&self) -> Vec<BatchNo> {
        let mut found = Vec::new();
        let mut from = self.rings.chosen;
        loop {
            let newest = found.last().or(self.rings.firsts().last()).copied().unwrap_or_default();
            let end = newest.max(self.trim) + u64::from(self.rings.size()) + 1;
            if from >= end {
                return found;
            }
            let asked = Vec::from_iter(slots(from..end).map(|ring| self.if_begun(ring)));
            let begun: Vec<_> = stream::iter(asked).buffer_unordered(PARALLEL_KEYS).collect().await;
            found.extend(begun.into_iter().flatten());
            found.sort();
            from = end;
        }
    }

    async fn if_begun(&self, ring: BatchNo) -> Option<BatchNo> {
        let key = self.log.key(RingKey { ring, index: 0 });
        self.store.get_front(&key, 1).await.map(|_| ring)
    }

    /// Surveys the rings with these `firsts`, but for those that are wholly trimmed.
    async fn survey(&self, firsts: Vec<BatchNo>) -> WalSurvey {
        let mut objects = Vec::new();
        for (at, &ring) in firsts.iter().enumerate() {
            let end = firsts.get(at + 1).copied().unwrap_or(BatchNo(u64::MAX));
            let used = if end > self.trim { (end - ring).min(self.rings.size().into()) } else { 0 };
            let keys = (0..used as u32).map(|index| self.log.key(RingKey { ring, index }));
            objects.extend(keys.map(|key| ListedObject { key, bytes: u64::MAX, written_at: None }));
        }
        WalSurvey::of_keys(&self.store, self.log, objects).await
    }
}
