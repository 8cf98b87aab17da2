//! Tells a node that has only two of its three log buckets when to start over with the third.
//!
//! Whatever such a node does in its log buckets needs both, so it stands still if one fails. No peer may
//! be able to seal it, since nodes that joined together lack the same bucket.

use std::sync::Arc;

use freshet_core::timing::STORE_STALL_TIMEOUT;
use freshet_storage::wal::WalBuckets;

use crate::context::NodeContext;
use crate::timing::control::BUCKET_CHECK_INTERVAL;

/// Returns once one of `buckets` has stalled, while a log bucket that they leave out works.
pub(crate) async fn wait_until_needed(context: Arc<NodeContext>, buckets: WalBuckets) {
    let is_left_out = |url: &&String| buckets.recorded().iter().all(|it| it.url != **url);
    let Some(url) = context.config.log_stores.iter().find(is_left_out) else {
        return std::future::pending().await;
    };
    let has_one_stalled = || buckets.count_working(STORE_STALL_TIMEOUT) == 1;
    loop {
        context.host.sleep(BUCKET_CHECK_INTERVAL).await;
        let can_join = context.database_silence() < BUCKET_CHECK_INTERVAL;
        if can_join && has_one_stalled() && context.log_stores.probe(url).await && has_one_stalled()
        {
            return tracing::warn!(url, "a log bucket has stalled; joining again to use this one");
        }
    }
}
