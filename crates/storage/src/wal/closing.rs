//! Ending a WAL on an operator's word: one that is repaired, one whose loss is accepted, or the copy of one that was running.

use freshet_core::BatchNo;
use freshet_core::cluster::{DeferredLog, WalGap};
use futures::future::join_all;
use futures::{StreamExt, stream};

use super::earlier::parse_receipt;
use super::known_log::KnownLog;
use super::object::fence_body;
use super::reader::WalReader;
use super::sealer::{ReadPurpose, slots};
use super::survey::{PARALLEL_KEYS, WalSurvey, written_slots};
use super::visit::{KeyAnswer, SMALLEST_READ, SlotKey};
use super::{RecoveryBudget, WalBucket, WalBuckets, add_stored_witnesses};
use crate::keys::WalKeys;
use crate::{ListedObject, Put, RetryingStore, StorePriority, keys, timing};

/// Stops the writer of a WAL whose loss has been accepted.
///
/// Lost keys hide how far the writer has got, so it may be paused beyond the fences. This fences every key
/// that it could still replace, which is any that has no object from the `trim` point on. The holes stay as
/// they are, so that a later recovery finds the same gap.
pub async fn fence_all_keys(buckets: &WalBuckets, log: WalKeys, trim: BatchNo) {
    let fence_bucket = move |bucket: WalBucket, listed: Vec<ListedObject>| async move {
        let fence = |key: String| fence_if_open(SlotKey::in_ring(&bucket, log, trim, key));
        let listed = listed.into_iter().map(|it| it.key);
        let fences =
            Vec::from_iter(listed.filter(|key| WalKeys::parse_key(key).is_some()).map(fence));
        stream::iter(fences).buffer_unordered(PARALLEL_KEYS).count().await;
    };
    buckets.list_and_ask(&log.folder(), StorePriority::Recovery, fence_bucket).await;
}

/// Fences the final window of a recovered WAL again. An operator who has restored its lost objects may also have
/// put back what its fences had replaced, and its writer may still be running.
pub async fn restore_fences(buckets: &WalBuckets, log: &DeferredLog) {
    let (end, keys) = (log.wal.end, WalKeys { node: log.wal.node, window: log.wal.window });
    let fence_bucket = |bucket: WalBucket| {
        let key =
            |slot| Some(SlotKey::in_ring(&bucket, keys, slot, keys.key(log.rings.key(slot)?)));
        join_all(slots(end..end + u64::from(keys.window)).filter_map(key).map(fence_if_open))
    };
    buckets.ask_all(timing::LAST_LOG_BUCKET_WAIT, fence_bucket).await;
}

async fn fence_if_open(key: SlotKey) {
    if let KeyAnswer::Open(tag) = key.read(SMALLEST_READ, ReadPurpose::Seal).await {
        key.fence(Some(tag), SMALLEST_READ).await;
    }
}

/// The first batch that the copy of a WAL, in the main `store`, lacks although it may have been acknowledged.
/// Every report and object in the copy counts as a witness, and nothing is changed.
pub async fn gap_in_copied_wal(
    store: &RetryingStore,
    budget: &RecoveryBudget,
    known: KnownLog,
) -> Option<WalGap> {
    let buckets = WalBuckets::main(store);
    let (known, written) = add_stored_witnesses(store, &buckets, known).await;
    let purpose = ReadPurpose::Observe { limit: written + u64::from(known.log.window) };
    let mut reader = WalReader::open(&buckets, budget, known, purpose).await;
    // Another release's WAL is never cut, and is left to a node that can read it.
    reader.skip_to_end().await.ok()?;
    reader.outcome().err()
}

/// Makes the copy of a running WAL, in the main `store`, end at the first batch that it lacks.
///
/// A bucket is not copied at one moment. A key that was copied early may hold an earlier lap, or be missing,
/// while one that was copied late tells of batches beyond it. That is no loss, unless it contradicts what is
/// `known` from the copy of the database, which was made first. So a gap is left to show if it lies before the
/// known prefix, or if the copy lacks keys there that the writer had made by then.
pub async fn end_copied_wal(store: &RetryingStore, budget: &RecoveryBudget, known: KnownLog) {
    let (buckets, log) = (WalBuckets::main(store), known.log);
    if known.rings.is_earlier() {
        // Its objects never change, so only its receipts can be ahead of it.
        let mut receipts = store.list_all(&keys::wal_receipts(log.node)).await;
        receipts.retain(|listed| parse_receipt(listed).is_some());
        store.delete(&Vec::from_iter(receipts.into_iter().map(|listed| listed.key))).await;
        return;
    }
    let mut last_gap = None;
    loop {
        let purpose = ReadPurpose::Observe { limit: BatchNo(u64::MAX) };
        let mut reader = WalReader::open(&buckets, budget, known.clone(), purpose).await;
        if reader.skip_to_end().await.is_err() {
            return;
        }
        let end = reader.next();
        if end < known.stated || last_gap.replace(end) == Some(end) {
            return;
        }
        let fence_if_later = async |key: String| {
            if WalSurvey::of_header(store, key.clone()).await.is_none_or(|it| it.stated > end) {
                store.put(&key, &[fence_body(log.node, end)], Put::Overwrite).await;
            }
        };
        let listed = store.list_all(&log.folder()).await;
        let missing_before = |limit: BatchNo| {
            let window = slots(end..limit.min(end + u64::from(log.window)));
            let keys = window.filter_map(|it| Some(log.key(reader.rings().key(it)?)));
            Vec::from_iter(keys.filter(|key| !listed.iter().any(|listed| listed.key == *key)))
        };
        let lost = missing_before(known.rings.ready[0]);
        if lost.len() > usize::from(known.rings.has_two_objects) {
            return;
        }
        let missing = missing_before(BatchNo(u64::MAX));
        let later = written_slots(store, listed).await.split_off(&end).into_values();
        let fences = Vec::from_iter(later.chain(missing).map(fence_if_later));
        stream::iter(fences).buffer_unordered(PARALLEL_KEYS).count().await;
    }
}
