//! The limit on the number of subscriptions, which no tenant can use up.
//!
//! A subscription is stored first and counted afterwards. So of any that race for the last place, the
//! last to be counted sees all of the others.

use std::sync::Arc;

use freshet_admission::Tenant;
use freshet_core::StreamName;
use freshet_core::stream::Refusal;

use super::dispatcher::ensure_dispatcher;
use super::service::SubscriptionService;
use super::state::{SubscriptionState, is_incarnation_of};
use super::store::{
    MAX_SAVE_ATTEMPTS, MAX_SUBSCRIPTIONS, StateStream, incarnation_of, list_subscriptions,
};
use freshet_request::error::ApiError;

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
///
/// Requests for the same ID may count differently. Either decision is a compare-and-swap on the state,
/// so the first holds for all, and none deletes what another has reported as created.
pub async fn admit(
    service: &Arc<SubscriptionService>,
    name: &StreamName,
    state: &SubscriptionState,
) -> Result<(), ApiError> {
    let store = StateStream { streams: service.node.streams(state.tenant), name };
    let room = check_room(store, state.creator.as_ref().map(|_| state.tenant)).await;
    if let Err(ApiError::Refused(..)) = room {
        // The count has failed. A retry admits the subscription, or else the next takeover.
        return room;
    }
    for _ in 0..MAX_SAVE_ATTEMPTS {
        let loaded = store.load().await?.filter(|it| it.state.incarnation == state.incarnation);
        let Some(mut loaded) = loaded else { return room.and(Err(withdrawn())) };
        if loaded.state.dispatcher.is_some() {
            return Ok(());
        }
        if room.is_err() {
            if store.withdraw(&loaded).await? {
                return room;
            }
            continue;
        }
        service.take_charge(&mut loaded)?;
        let saved = store.save(&mut loaded).await;
        // A save that seems to have failed may have named this node.
        ensure_dispatcher(service, name, state.tenant);
        if saved? {
            return Ok(());
        }
    }
    Err(Refusal::Unavailable.into())
}

/// The answer to a `PUT` whose subscription another request has deleted or [withdrawn](StateStream::withdraw).
pub fn withdrawn() -> ApiError {
    ApiError::conflict(
        "another request has deleted this subscription, or found no room for it; DELETE it, and try again",
    )
}
