//! Auditing a recovered log: looking beyond its fences for objects that its recovery did not see.

use freshet_core::BatchNo;
use freshet_core::cluster::FinishedLog;

use super::{WalBucket, WalBuckets};
use crate::keys::{self, WalKeys};
use crate::{RetryingStore, StorePriority, timing};

/// Lists the slots that the writer could have started only after acknowledging more than was
/// recovered. Returns a description of the loss if it has written any.
pub async fn audit(buckets: &WalBuckets, finished: &FinishedLog) -> Option<String> {
    let FinishedLog { node, window, end, .. } = *finished;
    let log = WalKeys { node, window };
    let beyond_fences = end + u64::from(window);
    let last = last_written(buckets, StorePriority::GarbageCollection, log, beyond_fences).await?;
    Some(format!(
        "{} was missing when its log was recovered, and {} shows that it had been acknowledged",
        log.slot(end),
        log.slot(last)
    ))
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
