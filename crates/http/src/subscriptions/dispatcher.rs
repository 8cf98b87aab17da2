//! The task that watches one subscription's streams, sends its wakes and ends its leases.
//!
//! The state names its dispatcher, and one that finds another's name there stops. Since every save is
//! conditional, two dispatchers at once can at worst deliver the same wake twice.

use std::collections::VecDeque;
use std::future::pending;
use std::sync::Arc;

use freshet_admission::Tenant;
use freshet_core::feed::{FeedError, FeedQuery, FeedStart};
use freshet_core::stream::{Append, ContentType, Op, Refusal, Start};
use freshet_core::{Bodies, StreamName};
use freshet_node::{Feed, Streams};
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, utf8_percent_encode};
use serde_json::json;
use tokio::time::{Instant, sleep};

use super::config::WakeDelivery;
use super::service::{SubscriptionService, subscription_id};
use super::state::{DispatcherId, SubscriptionState, TailObservation};
use super::store::{LoadedState, StateStream, inspect_tails};
use super::webhook::DeliveryError;
use crate::timing::{
    EXPLICIT_STREAM_POLL_INTERVAL, FEED_PAUSE_DURING_WAKE, IDLE_SUBSCRIPTION_SAVE_INTERVAL,
    MIN_WEBHOOK_TIMEOUT, SYSTEM_STREAM_RETRY_PAUSE,
};

const ESCAPED_IN_ID: &AsciiSet = &NON_ALPHANUMERIC.remove(b'-').remove(b'_').remove(b'.');

struct WakeDispatcher {
    service: Arc<SubscriptionService>,
    name: StreamName,
    tenant: Tenant,
    id: DispatcherId,
    /// The dispatcher that this one may replace.
    predecessor: DispatcherId,
    feed: Option<Feed>,
    /// The changes of the feed's last page that are not yet in the saved state. The feed is not read
    /// while any are left, which is the backpressure of a worker that is behind.
    backlog: VecDeque<TailObservation>,
    position_saved_at: Instant,
}

/// A new ID for a dispatcher on this node.
pub fn new_dispatcher_id(service: &SubscriptionService) -> Result<DispatcherId, Refusal> {
    let node = service.node.epoch().ok_or(Refusal::Unavailable)?;
    Ok(DispatcherId { node, nonce: service.node.host().random() })
}

/// Starts the dispatcher `id`, which replaces the one in `state` unless a third has done so first.
pub fn spawn_dispatcher(
    service: &Arc<SubscriptionService>,
    name: &StreamName,
    state: &SubscriptionState,
    id: DispatcherId,
) {
    let dispatcher = WakeDispatcher {
        service: service.clone(),
        name: name.clone(),
        tenant: state.tenant,
        id,
        predecessor: state.dispatcher,
        feed: None,
        backlog: VecDeque::new(),
        position_saved_at: Instant::now(),
    };
    tokio::spawn(service.closing.clone().run_until_cancelled_owned(dispatcher.run()));
}

impl WakeDispatcher {
    /// Runs until the subscription is deleted, or has another dispatcher.
    async fn run(mut self) {
        let service = self.service.clone();
        let name = self.name.clone();
        let store = StateStream { streams: service.node.streams(self.tenant), name: &name };
        loop {
            let outcome = match store.load().await {
                Ok(Some(it)) if [self.id, self.predecessor].contains(&it.state.dispatcher) => {
                    self.step(store, it).await
                }
                Ok(_) => return,
                Err(refusal) => Err(refusal),
            };
            if let Err(refusal) = outcome {
                tracing::debug!(subscription = subscription_id(&name), %refusal, "trying again");
                sleep(SYSTEM_STREAM_RETRY_PAUSE).await;
            }
        }
    }

    /// Brings the state up to date, and then delivers a wake or waits for something to happen.
    async fn step(
        &mut self,
        store: StateStream<'_>,
        mut loaded: LoadedState,
    ) -> Result<(), Refusal> {
        let state = &mut loaded.state;
        state.dispatcher = self.id;
        self.open_feed(store.streams, state).await?;
        let observed = self.backlog.iter().take_while(|seen| state.observe(seen)).count();
        let is_position_due = self.position_saved_at.elapsed() >= IDLE_SUBSCRIPTION_SAVE_INTERVAL;
        let saves_position = observed == self.backlog.len() && (observed > 0 || is_position_due);
        if saves_position {
            state.position = self.feed.as_ref().map(Feed::position);
        }
        let polled = state.explicit_streams().filter(|name| !state.config.matches(name));
        let polled = inspect_tails(store.streams, polled.cloned().collect()).await?;
        for seen in &polled {
            state.observe(seen);
        }
        let now = self.service.node.host().wall();
        state.expire_lease(now);
        if state.wake.is_none() && state.first_pending().is_some() && state.next_attempt_at <= now {
            state.begin_wake();
        }
        if !store.save(&mut loaded).await? {
            return Ok(());
        }
        self.backlog.drain(..observed);
        if saves_position {
            self.position_saved_at = Instant::now();
        }
        if loaded.state.wake.as_ref().is_some_and(|wake| !wake.is_delivered) {
            return self.deliver(store, loaded).await;
        }
        let idle = match polled.is_empty() {
            true => IDLE_SUBSCRIPTION_SAVE_INTERVAL,
            false => EXPLICIT_STREAM_POLL_INTERVAL,
        };
        let deadline = loaded.state.next_deadline(self.service.node.host().wall());
        let mut saves = store.streams.tail(self.name.clone(), Start::At(loaded.next));
        let next_save = async {
            while saves.next().await?.spans.is_empty() {}
            Ok(())
        };
        tokio::select! {
            outcome = next_save => outcome,
            outcome = self.fill_backlog(&loaded.state) => outcome,
            () = sleep(deadline.map_or(idle, |it| it.min(idle))) => Ok(()),
        }
    }

    async fn open_feed(
        &mut self,
        streams: Streams<'_>,
        state: &SubscriptionState,
    ) -> Result<(), Refusal> {
        let (None, Some(pattern)) = (&self.feed, &state.config.pattern) else { return Ok(()) };
        // Only a change with its records says where they begin.
        let query = FeedQuery { prefix: pattern.prefix().to_owned(), with_records: true };
        let from = state.position.clone().map_or(FeedStart::Start, FeedStart::Position);
        let opened = match streams.feed(query.clone(), from).await {
            // The cluster has been restored from a backup, and no longer knows what was acknowledged.
            Err(FeedError::BadPosition) => streams.feed(query, FeedStart::Start).await,
            opened => opened,
        };
        self.feed = Some(opened.map_err(|_| Refusal::Unavailable)?);
        Ok(())
    }

    /// Waits for changes of matching streams, and for ever if earlier ones still wait for room.
    async fn fill_backlog(&mut self, state: &SubscriptionState) -> Result<(), Refusal> {
        let Some(feed) = self.feed.as_mut().filter(|_| self.backlog.is_empty()) else {
            return pending().await;
        };
        if state.wake.is_some() {
            sleep(FEED_PAUSE_DURING_WAKE).await;
        }
        while self.backlog.is_empty() {
            let changes = feed.next().await?.changes;
            let matching = changes.into_iter().filter(|it| state.config.matches(&it.name));
            self.backlog.extend(matching.map(|change| TailObservation {
                stream: (!change.deleted).then_some(change.id),
                first: change.first(),
                tail: if change.deleted { Default::default() } else { change.next },
                name: change.name,
            }));
        }
        Ok(())
    }

    /// Sends the current wake, and saves the outcome unless the wake has ended meanwhile.
    async fn deliver(
        &self,
        store: StateStream<'_>,
        mut loaded: LoadedState,
    ) -> Result<(), Refusal> {
        let host = self.service.node.host();
        let wake_id = loaded.state.wake_id();
        let outcome = self.send(store.streams, &loaded.state).await;
        if let Err(error) = &outcome {
            let subscription = subscription_id(&self.name);
            tracing::warn!(subscription, ?error, "a wake could not be delivered");
        }
        while loaded.state.is_current_wake(&wake_id) {
            let state = &mut loaded.state;
            match outcome {
                Ok(true) => {
                    state.note_delivered();
                    state.acknowledge_all_offered();
                    state.wake = None;
                }
                // A callback or a claim has shown that the wake arrived.
                _ if state.wake.as_ref().is_some_and(|wake| wake.is_delivered) => {}
                Ok(false) if state.config.wake_stream().is_some() => state.note_delivered(),
                Ok(false) => {
                    state.note_delivered();
                    state.renew_lease(host.wall());
                }
                Err(_) => state.note_failure(host.wall(), host.random()),
            }
            if store.save(&mut loaded).await? {
                break;
            }
            let Some(newer) = store.load().await? else { break };
            loaded = newer;
        }
        Ok(())
    }

    /// Returns whether the worker has already dealt with the wake.
    async fn send(
        &self,
        streams: Streams<'_>,
        state: &SubscriptionState,
    ) -> Result<bool, DeliveryError> {
        let id = subscription_id(&self.name);
        let now = self.service.node.host().wall();
        match &state.config.delivery {
            WakeDelivery::Webhook { webhook } => {
                let keys = self.service.keys();
                let escaped_id = utf8_percent_encode(id, ESCAPED_IN_ID);
                let body = json!({
                    "subscription_id": id,
                    "wake_id": state.wake_id(),
                    "generation": state.generation,
                    "streams": state.offered_streams(),
                    "callback_url": format!("{}subscriptions/{escaped_id}/callback", state.root_url),
                    "callback_token": keys.token(&self.name, &state.wake_id()),
                })
                .to_string();
                let timeout = state.config.lease().max(MIN_WEBHOOK_TIMEOUT);
                self.service.webhooks.post(&webhook.url, keys.sign(&body, now), body, timeout).await
            }
            WakeDelivery::PullWake { wake_stream } => {
                let Some(stream) = state.first_pending() else { return Ok(true) };
                let event = json!({
                    "type": "wake",
                    "subscription_id": id,
                    "stream": stream,
                    "generation": state.generation,
                    "ts": now,
                });
                let bodies = Bodies::one(event.to_string().as_bytes()).expect("an event is small");
                let append =
                    Append { content_type: ContentType::JSON, bodies, ..Append::default() };
                streams.call(wake_stream.clone(), Op::Append(append)).await?;
                Ok(false)
            }
        }
    }
}
