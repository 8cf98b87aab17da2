//! Repeats a purge that has passed while this node was sealed.
//!
//! A purge does not wait for a sealed node. If that node was only frozen or cut off, its requests land when it is back.
//! Before the cluster's version 3, the copy of a WAL's end has no condition, and may hold records that the purge has removed.
//! From that version on no upload can land so late, and a second purge would end the undo of later deletions.

use freshet_core::cluster::{ClusterMap, ClusterVersion, Command};
use freshet_core::{LogPosition, NodeEpoch};
use freshet_membership::context::NodeContext;

fn last_completed(map: &ClusterMap) -> LogPosition {
    map.purges().completed.map_or(LogPosition(0), |purge| purge.id)
}

/// What a node that is live in this `map` must remember, in case it is sealed.
fn to_remember(map: &ClusterMap) -> Option<LogPosition> {
    (map.version() < ClusterVersion::V3).then(|| last_completed(map))
}

/// Requests a purge if the node's last epoch has missed one. Then notes those that complete while `node` is live.
pub(super) async fn repeat_and_watch_forever(context: &NodeContext, node: NodeEpoch) -> ! {
    let (map, mut seen) = (context.map(), *context.last_purge_seen.lock());
    if seen.is_some_and(|id| id != last_completed(&map) || map.purges().running.is_some()) {
        tracing::warn!("a purge has not waited for this node's uploads; requesting another");
        context.metadata.propose_with_retries(&Command::RequestPurge(context.host.wall())).await;
    }
    drop(map);
    loop {
        let has_news = |map: &ClusterMap| map.is_live(node) && to_remember(map) != seen;
        let map = context.map_watcher.wait_for(has_news).await;
        seen = to_remember(&map);
        *context.last_purge_seen.lock() = seen;
    }
}
