//! Surveys: finding a WAL's last object by a listing, and by the first bytes of every key.
//!
//! A [`Sealer`](super::Sealer) looks only a little beyond the end that it finds, so a long run of writes
//! that the store has forgotten can pass for that end. A survey finds whatever lies further on. It costs a
//! GET for each key, so a failover surveys only [the newest keys](super::listing), and the [`audit`] all of them.
//!
//! Any one key may hold the only trace of forgotten writes. So a survey waits for each, however long its reads fail.

use std::collections::BTreeMap;

use bytes::Bytes;
use freshet_core::BatchNo;
use freshet_core::cluster::{FinishedLog, Rings};
use futures::future::join_all;
use futures::{StreamExt, stream};

use super::earlier::{self, parse_receipt};
use super::known_log::KnownLog;
use super::object::{BLANK_BYTES, FENCE_BYTES, Preamble, WalHeader, WalObjectKind};
use super::visit::{SMALLEST_READ, SlotKey};
use super::{WalBucket, WalBuckets};
use crate::keys::{self, WalKeys};
use crate::store::retrying::READS_BEFORE_DAMAGE;
use crate::{ListedObject, RetryingStore, StorePriority};

/// The most keys of one WAL that are asked for at once, in each bucket.
pub(super) const PARALLEL_KEYS: usize = 128;
/// Enough for the header of a writer with 5,000 shards.
const HEADER_BYTES: u64 = 64 << 10;

/// What the last object of a WAL tells.
#[derive(Clone, Debug, Default)]
pub struct WalSurvey {
    /// The slot after the last one. No batch from here on had been acknowledged when the survey began,
    /// unless its objects are lost or have been collected.
    pub written: BatchNo,
    /// The WAL cannot end before this batch.
    pub stated: BatchNo,
    pub rings: Rings,
    /// The key that shows `stated`.
    proof: String,
    /// The writer's encoded [adoptions](crate::markers::Adoptions).
    adoptions: Bytes,
}

impl WalSurvey {
    /// Surveys a quorum of intact buckets, if there is one, and the others unless they seem to be down.
    pub async fn of(buckets: &WalBuckets, known: &KnownLog, priority: StorePriority) -> Self {
        let (log, has_receipts) = (known.log, known.rings.is_earlier());
        let survey = move |bucket: WalBucket, listed| async move {
            let store = &bucket.store;
            let mut survey = Self::of_keys(store, log, listed).await;
            if has_receipts {
                for listed in store.list_all(&keys::wal_receipts(log.node)).await {
                    let end = parse_receipt(&listed).map_or(BatchNo(0), |(_, batch)| batch + 1);
                    survey.add(Self {
                        written: end,
                        stated: end,
                        proof: listed.key,
                        ..Self::default()
                    });
                }
            }
            (survey, bucket.is_intact().await)
        };
        let mut all = Self::default();
        loop {
            let found = buckets.list_and_ask(&log.folder(), priority, survey).await;
            let intact = found.iter().filter(|(_, is_intact)| *is_intact).count();
            found.into_iter().for_each(|(survey, _)| all.add(survey));
            if intact >= buckets.recovery_quorum() || buckets.has_lost_recovery_quorum() {
                return all;
            }
        }
    }

    /// Surveys the `listed` keys of one WAL in one bucket.
    pub(super) async fn of_keys(
        store: &RetryingStore,
        log: WalKeys,
        listed: Vec<ListedObject>,
    ) -> Self {
        let mut survey = Self::default();
        for (slot, key) in written_slots(store, listed).await.into_iter().rev() {
            // Whatever the header says, no slot is started a whole window beyond the durable prefix.
            let stated = BatchNo((slot.0 + 1).saturating_sub(log.window.into()));
            survey.add(Self { written: slot + 1, stated, proof: key.clone(), ..Self::default() });
            if let Some(of_header) = Self::of_header(store, key).await {
                survey.add(of_header);
                break;
            }
        }
        survey
    }

    /// What the header of the object under `key` tells, if it is sound.
    pub(super) async fn of_header(store: &RetryingStore, key: String) -> Option<Self> {
        let parse = |front: &Bytes| match WalHeader::parse(front) {
            Some(WalHeader { durable, landed, rings, adoptions, .. }) => {
                Some((Preamble::parse(front)?.slot, durable.max(landed), rings, adoptions))
            }
            None => earlier::header(front).map(|(header, adoptions)| {
                (header.slot, header.durable, Rings::default(), adoptions)
            }),
        };
        let (slot, stated, rings, adoptions) = read_front(store, &key, HEADER_BYTES, parse).await?;
        (stated <= slot).then(|| Self { written: slot + 1, stated, rings, proof: key, adoptions })
    }

    fn add(&mut self, other: Self) {
        if other.written >= self.written && !other.adoptions.is_empty() || self.adoptions.is_empty()
        {
            self.adoptions = other.adoptions;
        }
        if other.stated > self.stated {
            (self.stated, self.proof) = (other.stated, other.proof);
        }
        self.written = self.written.max(other.written);
        self.rings.merge(&other.rings);
    }
}

/// The slots whose objects are under the `listed` keys of one WAL, each with its key.
pub(super) async fn written_slots(
    store: &RetryingStore,
    listed: Vec<ListedObject>,
) -> BTreeMap<BatchNo, String> {
    let slot_of = async |ListedObject { key, bytes, .. }| {
        if let Some((_, slot)) = WalKeys::parse_slot(&key) {
            return (bytes > 0).then_some((slot, key));
        } else if [BLANK_BYTES, FENCE_BYTES].contains(&bytes) {
            return None;
        }
        let preamble = read_front(store, &key, SMALLEST_READ, Preamble::parse).await?;
        (preamble.kind == WalObjectKind::Batches).then_some((preamble.slot, key))
    };
    let reads = Vec::from_iter(listed.into_iter().map(slot_of));
    let slots: Vec<_> = stream::iter(reads).buffer_unordered(PARALLEL_KEYS).collect().await;
    slots.into_iter().flatten().collect()
}

/// Parses the first `bytes` of an object. The read is repeated if that fails, in case of damage on the way.
async fn read_front<T>(
    store: &RetryingStore,
    key: &str,
    bytes: u64,
    parse: impl Fn(&Bytes) -> Option<T>,
) -> Option<T> {
    for _ in 0..READS_BEFORE_DAMAGE {
        if let Some(parsed) = parse(&store.get_front(key, bytes).await?.body) {
            return Some(parsed);
        }
    }
    None
}

/// Surveys a recovered WAL, whose `rings` the cluster map names. Returns a description of the loss if an
/// object shows that the writer had got beyond the end that was recovered.
pub async fn audit(buckets: &WalBuckets, finished: &FinishedLog, rings: Rings) -> Option<String> {
    let known = KnownLog::finished(finished, rings, finished.end);
    let survey = WalSurvey::of(buckets, &known, StorePriority::GarbageCollection).await;
    (survey.stated > finished.end).then(|| {
        format!(
            "{} was missing when its log was recovered, and {} shows that it had been acknowledged",
            SlotKey::describe(known.log, &known.rings, finished.end),
            survey.proof
        )
    })
}

/// The encoded adoptions that each WAL in these buckets names last, in a header or in a receipt.
pub(crate) async fn latest_adoptions(buckets: &WalBuckets) -> Vec<Bytes> {
    let read_all = |bucket: WalBucket, objects: Vec<ListedObject>| async move {
        let store = &bucket.store;
        let mut logs = BTreeMap::<WalKeys, Vec<ListedObject>>::new();
        for listed in objects {
            let in_ring = WalKeys::parse_key(&listed.key).map(|(log, _)| log);
            if let Some(log) = in_ring.or_else(|| Some(WalKeys::parse_slot(&listed.key)?.0)) {
                logs.entry(log).or_default().push(listed);
            }
        }
        let surveys = logs.into_iter().map(|(log, listed)| WalSurvey::of_keys(store, log, listed));
        let mut named = Vec::from_iter(join_all(surveys).await.into_iter().map(|it| it.adoptions));

        let receipts = store.list_all_unless_deleted(keys::WAL_RECEIPTS).await;
        let by_node = receipts.iter().filter_map(|it| Some((parse_receipt(it)?.0, it.key.clone())));
        for last_receipt in BTreeMap::from_iter(by_node).into_values() {
            named.extend(store.get(&last_receipt, 0).await);
        }
        named
    };
    buckets.list_and_ask(keys::LOG, StorePriority::Recovery, read_all).await.concat()
}
