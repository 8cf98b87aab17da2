//! Auditing a recovered log: looking beyond its end for objects that its recovery did not see.

use std::collections::BTreeMap;

use bytes::Bytes;
use freshet_core::BatchNo;
use freshet_core::cluster::FinishedLog;
use futures::future::{join, join_all};

use super::object::adoptions_in;
use super::receipt::parse_receipt;
use super::{Contents, WalBucket, WalBuckets};
use crate::keys::{self, WalKeys};
use crate::{RetryingStore, StorePriority, timing};

/// Lists each bucket from the end that was recovered. Returns a description of the loss if an object
/// there shows that the writer had acknowledged more.
pub async fn audit(buckets: &WalBuckets, finished: &FinishedLog) -> Option<String> {
    let FinishedLog { node, window, end, .. } = *finished;
    let log = WalKeys { node, window };
    let search = |bucket: WalBucket| async move {
        proof_of_loss(&bucket.store.with_priority(StorePriority::GarbageCollection), log, end).await
    };
    let proofs = buckets.ask_all(timing::LOG_BUCKET_DOWN_AFTER, search).await;
    let proof = proofs.into_iter().max().flatten()?;
    Some(format!(
        "{} was missing when its log was recovered, and {} shows that it had been acknowledged",
        log.slot(end),
        log.slot(proof)
    ))
}

/// The bucket's last slot, if it was started when the batch `end` was durable. Every slot beyond the
/// window was. Within the window, the object must say so: it may only have lost a race with the fences.
async fn proof_of_loss(bucket: &RetryingStore, log: WalKeys, end: BatchNo) -> Option<BatchNo> {
    let last = last_written_in(bucket, log, end + 1).await?;
    if last >= end + u64::from(log.window) {
        return Some(last);
    }
    let object = bucket.try_get(&log.slot(last), 0, None).await.ok()??;
    let contents = Contents::parse(log.node, last, &object);
    matches!(contents, Contents::Batches { durable, .. } if durable > end).then_some(last)
}

/// The last slot from `from` on that holds more than a fence, by a listing.
pub(super) async fn last_written(
    buckets: &WalBuckets,
    priority: StorePriority,
    log: WalKeys,
    from: BatchNo,
) -> Option<BatchNo> {
    let list = |bucket: WalBucket| async move {
        last_written_in(&bucket.store.with_priority(priority), log, from).await
    };
    buckets.ask_all(timing::LAST_LOG_BUCKET_WAIT, list).await.into_iter().max().flatten()
}

/// The same for one bucket.
pub(super) async fn last_written_in(
    bucket: &RetryingStore,
    log: WalKeys,
    from: BatchNo,
) -> Option<BatchNo> {
    let after = from.0.checked_sub(1).map_or(log.folder(), |before| log.slot(BatchNo(before)));
    let listed = bucket.list(&log.folder(), after.as_str()..keys::END).await;
    let written = listed.iter().filter(|object| object.bytes > 0);
    written.filter_map(|object| Some(WalKeys::parse_slot(&object.key)?.1)).max()
}

/// The encoded adoptions in the last sound header of each WAL in these buckets, unless its last receipt,
/// which has them too, is as late.
pub(crate) async fn latest_adoptions(buckets: &WalBuckets) -> Vec<Bytes> {
    /// Enough for the header of a writer with 5,000 shards.
    const HEADER_BYTES: u64 = 64 << 10;
    let read_all = |bucket: WalBucket| async move {
        let list = |folder| bucket.store.list_all_unless_deleted(folder);
        let (slots, receipts) = join(list(keys::LOG), list(keys::WAL_RECEIPTS)).await;
        let last_receipts = BTreeMap::from_iter(receipts.iter().filter_map(parse_receipt));
        let lacks_receipt = |(log, slot): &(WalKeys, BatchNo)| {
            last_receipts.get(&log.node).is_none_or(|last| last < slot)
        };
        let mut logs = BTreeMap::<WalKeys, Vec<String>>::new();
        for listed in slots.into_iter().filter(|listed| listed.bytes > 0) {
            if let Some((log, _)) = WalKeys::parse_slot(&listed.key).filter(lacks_receipt) {
                logs.entry(log).or_default().push(listed.key);
            }
        }
        let read_latest = async |slots: Vec<String>| {
            for key in slots.into_iter().rev() {
                // A slot that has gone since the listing has been trimmed, like all before it.
                let front = bucket.store.try_get(&key, HEADER_BYTES, Some(HEADER_BYTES)).await;
                if let Some(adoptions) = adoptions_in(&front.unwrap_or(Some(Bytes::new()))?) {
                    return Some(adoptions);
                }
            }
            None
        };
        join_all(logs.into_values().map(read_latest)).await
    };
    let found = buckets.ask_all(timing::LOG_BUCKET_DOWN_AFTER, read_all).await;
    found.into_iter().flatten().flatten().collect()
}
