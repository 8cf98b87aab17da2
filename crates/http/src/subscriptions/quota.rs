//! The limit on the number of subscriptions, which no tenant can use up.
//!
//! A subscription is stored first and counted afterwards. So of any that race for the last place, the
//! last to be counted sees all of the others.

use std::sync::Arc;

use freshet_admission::Tenant;
use freshet_core::StreamName;
use freshet_core::stream::Op;

use super::dispatcher::ensure_dispatcher;
use super::service::SubscriptionService;
use super::state::{SubscriptionState, is_incarnation_of};
use super::store::{MAX_SUBSCRIPTIONS, StateStream, incarnation_of, list_subscriptions};
use crate::error::ApiError;

/// A tenant may add a subscription while it has fewer than this many for each free place. That is the
/// dynamic threshold of [the memory pools](freshet_admission::MemoryPool).
const HELD_PER_FREE_PLACE: usize = 3;

/// Fails unless there is room for this subscription beside all others. `tenant` is `None` without tokens.
pub async fn check_room(store: StateStream<'_>, tenant: Option<Tenant>) -> Result<(), ApiError> {
    let mut others = list_subscriptions(store.streams).await?;
    others.retain(|stream| stream.name != *store.name);
    let free = MAX_SUBSCRIPTIONS.saturating_sub(others.len());
    let is_own = |&incarnation: &u64| tenant.is_some_and(|it| is_incarnation_of(it, incarnation));
    let held = others.iter().filter_map(incarnation_of).filter(is_own).count();
    if held < HELD_PER_FREE_PLACE * free {
        return Ok(());
    }
    Err(ApiError::conflict(format_args!(
        "delete a subscription: a cluster has at most {MAX_SUBSCRIPTIONS}, and the last {free} are \
         kept for subjects that have fewer"
    )))
}

/// Starts the dispatcher of a subscription that is stored and has had none. If there is no room for the
/// subscription, deletes it instead.
pub async fn admit(
    service: &Arc<SubscriptionService>,
    name: &StreamName,
    state: &SubscriptionState,
) -> Result<(), ApiError> {
    let store = StateStream { streams: service.node.streams(state.tenant), name };
    let room = check_room(store, state.creator.as_ref().map(|_| state.tenant)).await;
    match &room {
        Ok(()) => ensure_dispatcher(service, name, state.tenant),
        // The count has failed. A retry admits the subscription, or else the next takeover.
        Err(ApiError::Refused(_)) => {}
        Err(_) => match store.load().await? {
            // Another request has found room for it meanwhile.
            Some(loaded) if loaded.state.dispatcher.is_some() => return Ok(()),
            Some(_) => drop(store.streams.call(name.clone(), Op::Delete).await?),
            None => {}
        },
    }
    room
}
