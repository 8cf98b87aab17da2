//! The coordinator's job of replacing the dispatchers of nodes that have left the cluster.

use std::convert::Infallible;
use std::sync::Arc;

use freshet_admission::Tenant;
use freshet_core::NodeEpoch;
use freshet_core::cluster::ClusterMap;
use freshet_core::stream::Refusal;
use futures::{StreamExt, stream};
use tokio::time::{sleep, timeout};

use super::dispatcher::{new_dispatcher_id, spawn_dispatcher};
use super::service::SubscriptionService;
use super::store::{StateStream, list_subscriptions};
use crate::timing::{SYSTEM_STREAM_RETRY_PAUSE, TAKEOVER_CHECK_INTERVAL};

const CONCURRENT_LOADS: usize = 16;

/// Looks for subscriptions without a dispatcher when this node becomes the coordinator, and when a node
/// leaves. While there are subscriptions it also looks now and then, since a node's last save may
/// arrive after the node has left.
pub async fn take_over_forever(service: Arc<SubscriptionService>) -> Infallible {
    let node = &service.node;
    let is_coordinator =
        |map: &ClusterMap| node.epoch().is_some_and(|it| map.coordinator() == Some(it));
    loop {
        let mut map = node.map();
        if !is_coordinator(&map) {
            // The node's own epoch can change after the map has.
            let _ = timeout(TAKEOVER_CHECK_INTERVAL, node.map_after(map.position)).await;
            continue;
        }
        let Ok(subscriptions) = take_over(&service).await else {
            sleep(SYSTEM_STREAM_RETRY_PAUSE).await;
            continue;
        };
        let has_left = async {
            loop {
                let live: Vec<NodeEpoch> = map.live().map(|(epoch, _)| epoch).collect();
                let position = map.position;
                map = node.map_after(position).await;
                if !live.iter().all(|&epoch| map.is_live(epoch)) {
                    return;
                }
            }
        };
        tokio::select! {
            () = has_left => {}
            () = sleep(TAKEOVER_CHECK_INTERVAL), if subscriptions > 0 => {}
        }
    }
}

/// Returns the number of subscriptions in the cluster.
async fn take_over(service: &Arc<SubscriptionService>) -> Result<usize, Refusal> {
    let streams = service.node.streams(Tenant::DEFAULT);
    let names = list_subscriptions(streams).await?;
    let subscriptions = names.len();
    let check = |name| async move {
        match (StateStream { streams, name: &name }).load().await {
            Ok(Some(loaded)) if !service.node.map().is_live(loaded.state.dispatcher.node) => {
                spawn_dispatcher(service, &name, &loaded.state, new_dispatcher_id(service)?);
            }
            Ok(_) => {}
            Err(damage @ Refusal::Damaged(_)) => tracing::warn!(%name, %damage, "not dispatching"),
            Err(refusal) => return Err(refusal),
        }
        Ok(())
    };
    let outcomes = stream::iter(names).map(check).buffer_unordered(CONCURRENT_LOADS);
    let outcomes: Vec<_> = outcomes.collect().await;
    outcomes.into_iter().try_for_each(|outcome| outcome).map(|()| subscriptions)
}
