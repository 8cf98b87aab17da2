//! Auditing a recovered log: looking beyond its fences for objects that its recovery did not see.

use freshet_core::BatchNo;
use freshet_core::cluster::FinishedLog;

use crate::keys::{self, WalKeys};
use crate::{RetryingStore, StorePriority};

/// Lists the slots that the writer could have started only after acknowledging more than was
/// recovered. Returns a description of the loss if it has written any.
pub async fn audit(bucket: &RetryingStore, finished: FinishedLog) -> Option<String> {
    let FinishedLog { node, window, end } = finished;
    let (bucket, log) =
        (bucket.with_priority(StorePriority::GarbageCollection), WalKeys { node, window });
    let last = last_written(&bucket, log, end + u64::from(window)).await?;
    Some(format!(
        "{} was missing when its log was recovered, and {} shows that it had been acknowledged",
        log.slot(end),
        log.slot(last)
    ))
}

/// The last slot from `from` on that holds more than a fence, by a listing. `from` is above 0.
pub(super) async fn last_written(
    bucket: &RetryingStore,
    log: WalKeys,
    from: BatchNo,
) -> Option<BatchNo> {
    let after = log.slot(BatchNo(from.0 - 1));
    let listed = bucket.list(&log.folder(), after.as_str()..keys::END).await;
    let written = listed.iter().filter(|object| object.bytes > 0);
    written.filter_map(|object| Some(WalKeys::parse_slot(&object.key)?.1)).max()
}
