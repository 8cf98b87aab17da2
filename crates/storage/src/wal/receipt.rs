//! WAL receipts: small objects that say how far a WAL has landed, so that the loss of its end shows.
//!
//! A lost object leaves a free slot, and so does one that was never written. So a batch is acknowledged
//! only once a second object, written after it, tells of it. This is BookKeeper's explicit *last add
//! confirmed*. The receipt of a batch says that it and all before it have landed.
//!
//! A batch needs one of the [`SPAN`] receipts from its own on, so a slow receipt holds nobody up, and a
//! recovery knows which keys to ask for. It fences those, or a writer that has paused could still
//! acknowledge a batch that was lost meanwhile. A fence is empty, and anything else is a receipt, even if torn.
//! So one that is torn to no bytes cannot be told from a fence, and the writer tries the rest of the span.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use freshet_core::{BatchNo, NodeEpoch};
use freshet_host::{Backoff, ThreadPool};
use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;

use super::{WalBucket, WalBuckets};
use crate::{ListedObject, Put, RetryingStore, StorePriority, UnpacedKind, keys, timing};

/// How many receipts can stand for one batch.
const SPAN: u64 = 8;

/// The writer's view of its receipts. No I/O.
#[derive(Default)]
pub struct WalReceipts {
    /// The first batch that has no receipt within its span.
    end: BatchNo,
    /// The stored receipts from there on.
    stored: BTreeSet<BatchNo>,
    /// The keys from there on that are taken by an empty object.
    closed: BTreeSet<BatchNo>,
}

impl WalReceipts {
    /// The receipts to write when these `batches` have joined the landed prefix.
    pub fn due(batches: Range<BatchNo>) -> impl Iterator<Item = BatchNo> {
        (batches.start.0..batches.end.0).rev().step_by(SPAN as usize).map(BatchNo)
    }

    pub fn end(&self) -> BatchNo {
        self.end
    }

    pub fn note_stored(&mut self, batch: BatchNo) {
        self.stored.insert(batch);
        while let Some(&first) = self.stored.first().filter(|&&first| first < self.end + SPAN) {
            self.stored.remove(&first);
            self.end = self.end.max(first + 1);
        }
        self.closed.retain(|&closed| closed >= self.end);
    }

    pub fn note_closed(&mut self, batch: BatchNo) {
        self.closed.extend((batch >= self.end).then_some(batch));
    }

    /// The receipt to write in place of closed ones, once the batches before `landed` have landed.
    pub fn substitute(&self, landed: BatchNo) -> Option<BatchNo> {
        let span = self.end.0..landed.0.min(self.end.0 + SPAN);
        span.rev().map(BatchNo).find(|batch| !self.closed.contains(batch))
    }

    /// Whether the whole span is closed, so that no further batch can be acknowledged.
    pub fn is_fenced(&self) -> bool {
        self.substitute(self.end + SPAN).is_none()
    }
}

/// Writes the receipt of `batch` to a majority of the buckets. Returns `false` if its key is
/// closed, or the WAL has lost too many buckets.
pub async fn write_receipt(
    buckets: &WalBuckets,
    node: NodeEpoch,
    batch: BatchNo,
    body: Bytes,
) -> bool {
    assert!(!body.is_empty(), "a receipt would pass for a fence");
    let buckets = buckets.clone();
    let host = buckets.host().clone();
    let write = async move {
        let key = keys::wal_receipt(node, batch);
        let write = |it: &WalBucket| write_to(it.store.clone(), key.clone(), body.clone());
        let mut writes = FuturesUnordered::from_iter(buckets.remaining().map(write));
        for _ in 0..buckets.majority() {
            if writes.next().await != Some(true) {
                return false;
            }
        }
        buckets.linger(writes, timing::SLOT_REQUEST_LINGER);
        true
    };
    host.spawn(ThreadPool::Store, write).await
}

/// The first attempt bypasses congestion control, since the batch has had its turn there.
async fn write_to(bucket: RetryingStore, key: String, body: Bytes) -> bool {
    let first = async { bucket.put_unpaced(&key, body.clone()).await.is_ok().then_some(true) };
    let retried = take(&bucket, &key, body.clone());
    bucket.attempt_unpaced(UnpacedKind::Put, timing::UNPACED_HEDGE_AFTER, first, retried).await
}

/// Fences the receipts that could stand for the batch `end`. Returns the end of the batches that those
/// tell of which were there already.
pub(super) async fn fence_receipts(
    buckets: WalBuckets,
    node: NodeEpoch,
    end: BatchNo,
) -> Option<BatchNo> {
    let fence_span = |bucket: WalBucket| async move {
        let fence = async |batch: BatchNo| {
            let key = keys::wal_receipt(node, batch);
            // The second is a hedge, as for the fences of slots.
            let attempts = 1 + usize::from(bucket.store.has_spare_capacity());
            let attempts = (0..attempts).map(|_| take(&bucket.store, &key, Bytes::new()));
            FuturesUnordered::from_iter(attempts).next().await?.then_some(batch + 1)
        };
        join_all((0..SPAN).map(|offset| fence(end + offset))).await.into_iter().max().flatten()
    };
    buckets.ask_all(timing::LAST_LOG_BUCKET_WAIT, fence_span).await.into_iter().max().flatten()
}

/// Whether the WAL has no receipt for the batch `end`, whose receipts have been fenced. This looks for the
/// fences again, and adds any that have gone to another bucket.
pub async fn confirm_end(buckets: &WalBuckets, node: NodeEpoch, end: BatchNo) -> bool {
    let look = |bucket: WalBucket| async move {
        let store = bucket.store.with_priority(StorePriority::Recovery);
        let has_receipt = async |batch: BatchNo| {
            let key = keys::wal_receipt(node, batch);
            match store.get(&key, 0).await {
                Some(found) => !found.is_empty(),
                None => take(&store, &key, Bytes::new()).await,
            }
        };
        join_all((0..SPAN).map(|offset| has_receipt(end + offset))).await.contains(&true)
    };
    !buckets.ask_all(Duration::ZERO, look).await.contains(&true)
}

/// Puts `body` under `key` if that is free. Returns whether the key then has a receipt, and not a fence.
async fn take(bucket: &RetryingStore, key: &str, body: Bytes) -> bool {
    let bucket = bucket.with_priority(StorePriority::Recovery);
    let mut backoff = Backoff::new(bucket.host(), "a receipt");
    while !bucket.put(key, std::slice::from_ref(&body), Put::IfAbsent).await {
        match bucket.get(key, 0).await {
            Some(found) => return !found.is_empty(),
            None => backoff.wait("the key is taken, but does not read back").await,
        }
    }
    !body.is_empty()
}

/// The first batch that had not been acknowledged, by the receipts of `node` in a quorum of the buckets and in
/// those that answer within `grace` of that. It writes nothing.
pub async fn receipts_end(buckets: &WalBuckets, node: NodeEpoch, grace: Duration) -> BatchNo {
    let read = |bucket: WalBucket| async move {
        let store = bucket.store.with_priority(StorePriority::Recovery);
        let listed = store.list_all(&keys::wal_receipts(node)).await;
        listed.iter().filter_map(parse_receipt).map(|(_, batch)| batch + 1).max()
    };
    buckets.ask_all(grace, read).await.into_iter().flatten().max().unwrap_or_default()
}

/// The latest receipt of each WAL in these buckets, of those whose bodies can be decoded.
pub(crate) async fn latest_receipts<T: Send + 'static>(
    buckets: &WalBuckets,
    decode: fn(&Bytes) -> Option<T>,
) -> Vec<T> {
    let read_all = |bucket: WalBucket| async move {
        let mut by_node = BTreeMap::<NodeEpoch, BTreeSet<String>>::new();
        for listed in bucket.store.list_all_unless_deleted(keys::WAL_RECEIPTS).await {
            if let Some((node, _)) = parse_receipt(&listed) {
                by_node.entry(node).or_default().insert(listed.key);
            }
        }
        let read_latest = async |keys: BTreeSet<String>| {
            for key in keys.into_iter().rev() {
                let body = bucket.store.try_get(&key, 0, None).await.ok().flatten();
                if let Some(decoded) = body.as_ref().and_then(decode) {
                    return Some(decoded);
                }
            }
            None
        };
        join_all(by_node.into_values().map(read_latest)).await
    };
    let found = buckets.ask_all(timing::LOG_BUCKET_DOWN_AFTER, read_all).await;
    found.into_iter().flatten().flatten().collect()
}

/// Deletes the receipts of all WALs in the main store, and leaves their fences.
pub async fn delete_receipts(bucket: &RetryingStore) {
    let mut listed = bucket.list_all(keys::WAL_RECEIPTS).await;
    listed.retain(|object| parse_receipt(object).is_some());
    bucket.delete(&Vec::from_iter(listed.into_iter().map(|object| object.key))).await;
}

/// The WAL and the batch of a listed receipt. `None` for a fence.
pub(crate) fn parse_receipt(listed: &ListedObject) -> Option<(NodeEpoch, BatchNo)> {
    keys::parse_wal_receipt(&listed.key).filter(|_| listed.bytes > 0)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_receipt_stands_only_for_the_batches_whose_recovery_would_ask_for_it() {
        let due = Vec::from_iter(WalReceipts::due(BatchNo(0)..BatchNo(20)));
        assert_eq!(due, [19, 11, 3].map(BatchNo));
        let mut receipts = WalReceipts::default();
        for (stored, end) in [(19, 0), (3, 4), (12, 4), (11, 20), (5, 20)] {
            receipts.note_stored(BatchNo(stored));
            assert_eq!(receipts.end(), BatchNo(end));
        }
    }
}
