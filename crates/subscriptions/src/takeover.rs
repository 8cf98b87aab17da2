//! Replacing the dispatchers of nodes that have left the cluster, or are cut off from it.

use std::convert::Infallible;
use std::sync::Arc;

use freshet_admission::Tenant;
use freshet_core::NodeEpoch;
use freshet_core::stream::Refusal;
use futures::{StreamExt, stream};
use tokio::time::{Instant, sleep, timeout};

use super::dispatcher::ensure_dispatcher;
use super::service::SubscriptionService;
use super::store::{
    StateStream, list_served_subscriptions, list_subscriptions, repair_in_use_marker,
};
use freshet_request::timing::{
    DISPATCHER_CHECK_INTERVAL, SUBSCRIPTION_SEARCH_DELAY, SYSTEM_STREAM_RETRY_PAUSE,
    TAKEOVER_CHECK_INTERVAL,
};

const CONCURRENT_LOADS: usize = 16;

/// The last time that this node looked for subscriptions without a dispatcher.
struct TakeoverCheck {
    /// The nodes that were live and not cut off when the map was last seen, oldest first.
    able: Vec<NodeEpoch>,
    /// While there are subscriptions the check is repeated now and then, since a node's last save may
    /// arrive after the node has left.
    repeat_at: Option<Instant>,
    /// When to search for subscriptions, if a node was lost and there was no sign of any. The sign may
    /// have been lost to damage. The search is a listing of every shard, so it waits for the failover's end.
    search_at: Option<Instant>,
}

impl TakeoverCheck {
    fn still_holds(&self, able: &[NodeEpoch]) -> bool {
        self.able.iter().all(|node| able.binary_search(node).is_ok())
            && self.repeat_at.or(self.search_at).is_none_or(|at| Instant::now() < at)
    }

    fn is_search_due(&self) -> bool {
        self.search_at.is_some_and(|at| at <= Instant::now())
    }
}

/// Looks for subscriptions without a dispatcher whenever a node is lost, if this is the oldest node that
/// is not cut off. That is the coordinator, as a rule.
pub async fn take_over_forever(service: Arc<SubscriptionService>) -> Infallible {
    let node = &service.node;
    let mut last_check = None::<TakeoverCheck>;
    loop {
        let map = node.map();
        service.cut_off.update(node);
        let live = map.live().map(|(epoch, _)| epoch);
        let able = Vec::from_iter(live.filter(|&epoch| !service.cut_off.contains(epoch)));
        let in_charge = able.first().copied().or(map.coordinator());
        last_check = match last_check {
            _ if in_charge.is_none() || in_charge != node.epoch() => None,
            Some(check) if check.still_holds(&able) => Some(TakeoverCheck { able, ..check }),
            earlier => {
                let check = check_again(&service, earlier.as_ref(), able).await;
                if check.is_err() {
                    sleep(SYSTEM_STREAM_RETRY_PAUSE).await;
                }
                check.ok()
            }
        };
        let _ = timeout(DISPATCHER_CHECK_INTERVAL, node.map_after(map.position)).await;
    }
}

async fn check_again(
    service: &Arc<SubscriptionService>,
    earlier: Option<&TakeoverCheck>,
    able: Vec<NodeEpoch>,
) -> Result<TakeoverCheck, Refusal> {
    let searches = earlier.is_some_and(TakeoverCheck::is_search_due);
    if searches {
        repair_in_use_marker(service.node.streams(Tenant::DEFAULT)).await?;
    }
    let has_any = take_over(service).await? > 0;
    let now = Instant::now();
    let search_at = earlier.and_then(|it| it.search_at).unwrap_or(now + SUBSCRIPTION_SEARCH_DELAY);
    Ok(TakeoverCheck {
        able,
        repeat_at: has_any.then(|| now + TAKEOVER_CHECK_INTERVAL),
        search_at: (!has_any && !searches).then_some(search_at),
    })
}

/// Returns the number of subscriptions in the cluster.
async fn take_over(service: &Arc<SubscriptionService>) -> Result<usize, Refusal> {
    let streams = service.node.streams(Tenant::DEFAULT);
    let all = list_subscriptions(streams).await;
    let count = all.as_ref().map(Vec::len).map_err(Refusal::clone);
    let listed = match all {
        // The check still fails, so that it is repeated until it has seen every shard.
        Err(Refusal::Damaged(_)) => list_served_subscriptions(streams).await?,
        all => all?,
    };
    let names = Vec::from_iter(listed.into_iter().map(|it| it.name));
    let check = |name| async move {
        match (StateStream { streams, name: &name }).load().await {
            Ok(Some(loaded)) if service.may_dispatch(&loaded) => {
                ensure_dispatcher(service, &name, loaded.state.tenant);
            }
            Ok(_) => {}
            Err(damage @ Refusal::Damaged(_)) => tracing::warn!(%name, %damage, "not dispatching"),
            Err(refusal) => return Err(refusal),
        }
        Ok(())
    };
    let outcomes = stream::iter(names).map(check).buffer_unordered(CONCURRENT_LOADS);
    let outcomes: Vec<_> = outcomes.collect().await;
    outcomes.into_iter().try_for_each(|outcome| outcome).and(count)
}
