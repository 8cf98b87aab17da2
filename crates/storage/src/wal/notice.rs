//! The notice of a seal, for a node that reaches the store but not the database.
//!
//! Fences stop such a node only if it writes, and only once the recovery has caught up with it. The
//! notice stops it at once. Nothing rests on it but time.

use freshet_core::NodeEpoch;

use crate::{RetryingStore, StorePriority, keys, timing};

/// Writes the notice in the background. The seal must have been committed.
pub fn post_seal_notice(bucket: &RetryingStore, node: NodeEpoch) {
    let host = bucket.host();
    let bucket = bucket.with_priority(StorePriority::Recovery);
    host.detach(async move {
        let key = keys::seal_notice(node);
        let put = bucket.occupy(&key, &[]);
        bucket.host().timeout(timing::RARE_REQUEST_LINGER, put).await;
    });
}

pub async fn has_seal_notice(bucket: &RetryingStore, node: NodeEpoch) -> bool {
    matches!(bucket.try_get(&keys::seal_notice(node), 0, None).await, Ok(Some(_)))
}
