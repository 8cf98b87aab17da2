//! The log buckets' own record of the node epochs that have written to them.
//!
//! A database and a main bucket that are put back together, from a copy, agree with each other, and give
//! out node epochs again. The log buckets still have the WALs of those, which would pass for the new ones.

use std::time::Duration;

use freshet_core::{LogPosition, NodeEpoch};

use super::{WalBucket, WalBuckets};
use crate::{StorePriority, keys};

/// Notes in a majority of the log buckets, if there are any, that `node` is about to write its WAL.
pub async fn note_epoch(buckets: &WalBuckets, node: NodeEpoch) {
    if buckets.recorded().is_empty() {
        return;
    }
    let note = |bucket: WalBucket| async move {
        let store = bucket.store.with_priority(StorePriority::Recovery);
        store.occupy(&keys::used_epoch(node), &[]).await;
    };
    buckets.ask(buckets.majority(), Duration::ZERO, note).await;
}

/// The last node epoch that has been noted, if it began after `position` of the command log.
pub async fn last_epoch_after(buckets: &WalBuckets, position: LogPosition) -> Option<NodeEpoch> {
    if buckets.recorded().is_empty() {
        return None;
    }
    let list = |bucket: WalBucket| async move {
        let store = bucket.store.with_priority(StorePriority::Recovery);
        let after = keys::used_epoch(NodeEpoch(position.0));
        let listed = store.list(keys::EPOCHS, after.as_str()..keys::END).await;
        listed.iter().filter_map(|it| it.key.strip_prefix(keys::EPOCHS)?.parse().ok()).max()
    };
    let noted = buckets.ask(buckets.majority(), Duration::ZERO, list).await;
    noted.into_iter().max().flatten().map(NodeEpoch)
}
