//! Tells a node that has only two of its three log buckets when to start over with the third.
//!
//! Whatever such a node does in its log buckets needs both, so it stands still if one fails. No peer may
//! be able to seal it, since nodes that joined together lack the same bucket.
//!
//! A node that starts while a bucket is down may instead have borrowed a cookie which that bucket has lost.
//! Even the recovery of its WAL then needs both others, so it must start over before one of them fails.

use std::sync::Arc;

use freshet_core::timing::STORE_STALL_TIMEOUT;
use freshet_membership::context::NodeContext;
use freshet_membership::timing::control::BUCKET_CHECK_INTERVAL;
use freshet_storage::wal::WalBuckets;
use futures::future::join_all;

/// Returns once one of `buckets` has stalled, while a log bucket that they leave out works.
/// If they leave none out, returns once a borrowed cookie has turned out lost, and the node can join again.
pub async fn wait_until_needed(context: Arc<NodeContext>, buckets: WalBuckets) {
    let is_left_out = |url: &&String| buckets.recorded().iter().all(|it| it.url != **url);
    let Some(url) = context.config.log_stores.iter().find(is_left_out) else {
        return wait_for_new_cookie(&context, &buckets).await;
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

async fn wait_for_new_cookie(context: &NodeContext, buckets: &WalBuckets) {
    let NodeContext { host, config, log_stores, .. } = context;
    if !log_stores.replace_borrowed_cookie_if_lost(buckets).await {
        return std::future::pending().await;
    }
    loop {
        host.sleep(BUCKET_CHECK_INTERVAL).await;
        let probes = Vec::from_iter(config.log_stores.iter().map(|url| log_stores.probe(url)));
        let can_recover = !join_all(probes).await.contains(&false);
        if can_recover && context.database_silence() < BUCKET_CHECK_INTERVAL {
            return tracing::warn!("a log bucket has come back empty; joining again to use it");
        }
    }
}
