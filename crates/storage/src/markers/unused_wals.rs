//! Markers that free a copied bucket from its original's log buckets.
//!
//! A stopped node's last marker still names its WAL, and only that WAL shows that nothing follows the manifests. A
//! copy has no such WAL. Its database knows the same, so the adoption of the copy writes that into the bucket.

use std::collections::BTreeSet;

use super::marker::{MarkerBody, ProgressMarker};
use super::receipt::MarkerReceipt;
use super::roots::{Root, Roots};
use crate::RetryingStore;

/// Gives a marker without log buckets to each node whose roots are all `whole`, so that no WAL has more of them.
pub async fn mark_wals_unused(bucket: &RetryingStore, is_whole: impl Fn(&Root) -> bool) {
    let roots = Roots::read(bucket).await;
    let in_log_buckets = roots.all().iter().filter(|root| !root.body.log_buckets.is_empty());
    let mut nodes = BTreeSet::from_iter(in_log_buckets.map(|root| root.node));
    for root in roots.all().iter().filter(|root| !root.deferred().is_empty() || !is_whole(root)) {
        nodes.remove(&root.node);
    }
    for (last, body) in nodes.into_iter().filter_map(|node| roots.root_of(node)) {
        let mut body = MarkerBody { window: 1, rings: <_>::default(), ..MarkerBody::clone(body) };
        let left = std::mem::take(&mut body.log_buckets);
        body.uncleared_log_buckets.extend(left.iter().map(|it| it.url.clone()));
        let mut marker = ProgressMarker { serial: last.serial + 1, ..*last };
        while !marker.save(bucket, &body).await {
            marker.serial += 1;
        }
        MarkerReceipt(marker).save(bucket, body.shards).await;
    }
}
