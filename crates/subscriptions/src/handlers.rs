//! Carries out the requests for a subscription. Each change loads the state, changes it and saves it,
//! and starts again if another change has come between.

use std::cmp;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use freshet_admission::cost;
use freshet_core::feed::{FeedQuery, FeedStart};
use freshet_core::stream::{Op, Refusal};
use freshet_core::{Offset, StreamName};
use freshet_door::framing::Name;
use http::StatusCode;
use serde::Deserialize;
use serde::de::IgnoredAny;
use serde_json::{Value, json};
use tokio::time::{Instant, timeout_at};

use super::config::{
    MAX_EXPLICIT_STREAMS, MAX_TEXT_BYTES, SubscriptionConfig, WakeDelivery, check_named_streams,
};
use super::dispatcher::ensure_dispatcher;
use super::home::{is_restored, own_home};
use super::quota;
use super::rotation;
use super::service::{SubscriptionService, subscription_id};
use super::state::{MAX_LINKS, SubscriptionState, new_incarnation};
use super::store::{
    LoadedState, MAX_SAVE_ATTEMPTS, StateStream, accepted_offsets, inspect_tails, mark_in_use,
    records_since,
};
use freshet_node::Requester;
use freshet_request::auth::{Access, Right};
use freshet_request::error::ApiError;
use freshet_request::handler::RequestContext;
use freshet_request::notation;
use freshet_request::response::ResponseBuilder;
use freshet_request::tenancy::Principal;
use freshet_request::timing::FEED_TURN_INTERVAL;

type HandlerResult = Result<ResponseBuilder, ApiError>;

pub struct SubscriptionHandler<'a> {
    pub service: &'a Arc<SubscriptionService>,
    pub store: StateStream<'a>,
    pub access: &'a Access,
    pub context: &'a RequestContext,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct LinkBody {
    streams: BTreeSet<StreamName>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ClaimBody {
    worker: String,
}

/// The body of a callback, an ack or a release.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct WakeReport {
    wake_id: String,
    generation: u64,
    #[serde(default)]
    acks: Vec<AckedOffset>,
    #[serde(default)]
    done: bool,
    // A worker may send back the other fields of its webhook or claim, which ask for nothing.
    #[serde(default, rename = "subscription_id")]
    _subscription_id: IgnoredAny,
    #[serde(default, rename = "streams")]
    _streams: IgnoredAny,
    #[serde(default, rename = "callback_url")]
    _callback_url: IgnoredAny,
    #[serde(default, rename = "callback_token")]
    _callback_token: IgnoredAny,
    #[serde(default, rename = "token")]
    _token: IgnoredAny,
    #[serde(default, rename = "lease_ttl_ms")]
    _lease_ttl_ms: IgnoredAny,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct AckedOffset {
    stream: StreamName,
    offset: String,
}

impl SubscriptionHandler<'_> {
    pub async fn create(&self, config: SubscriptionConfig, root_url: String) -> HandlerResult {
        config.validate()?;
        check_explicit_count(config.streams.len())?;
        config.authorize(self.access)?;
        match &config.delivery {
            WakeDelivery::PullWake { wake_stream } => {
                self.access.may(Right::Append, wake_stream)?
            }
            WakeDelivery::Webhook { webhook } => {
                if let Err(message) = self.service.webhooks.targets.check(&webhook.url) {
                    let error = json!({ "code": "WEBHOOK_URL_REJECTED", "message": message });
                    return Ok(json_response(StatusCode::BAD_REQUEST, &json!({ "error": error })));
                }
            }
        }
        if self.store.load().await?.is_none() {
            let state = self.first_state(config.clone(), root_url.clone()).await?;
            self.access.check_unexpired()?;
            // In a task of its own, so that a client that goes away leaves no state without a dispatcher.
            let service = self.service.clone();
            let name = self.store.name.clone();
            // The arrival keeps a late request from bringing back a subscription that has been deleted since.
            let requester =
                Requester { arrival: self.context.requester().arrival, ..state.tenant.into() };
            let creating = tokio::spawn(async move {
                let store = StateStream { streams: service.node.streams(requester), name: &name };
                if !store.create(&state).await? {
                    return Ok(None);
                }
                quota::admit(&service, &name, &state).await.map(|()| Some(state))
            });
            if let Some(state) = creating.await.map_err(|_| Refusal::Unknown)?? {
                return self.describe(StatusCode::CREATED, &state, false);
            }
        }
        self.confirm(&config, &root_url).await
    }

    /// Answers a `PUT` of a subscription that exists. A working dispatcher is left alone.
    async fn confirm(&self, config: &SubscriptionConfig, root_url: &str) -> HandlerResult {
        for _ in 0..MAX_SAVE_ATTEMPTS {
            let mut loaded = self.try_load().await?.ok_or_else(quota::withdrawn)?;
            let is_restored = is_restored(&self.service.node, &loaded);
            let state = &mut loaded.state;
            if state.config != *config {
                return Ok(conflict(json!({ "code": "SUBSCRIPTION_ALREADY_EXISTS" })));
            }
            // The creator's own `PUT` moves the subscription to a new key, before the old one is retired.
            let caller = self.access.principal();
            let is_creator =
                |it: &Principal| caller.as_ref().is_some_and(|by| by.subject == it.subject);
            if let (Some(creator @ Principal { own_key: None, .. }), Some(caller)) =
                (&mut state.creator, &caller)
            {
                // Anybody's `PUT` ties a subscription that has no key to the caller's. It stays its creator's.
                (creator.own_key, creator.is_of_provider) =
                    (caller.own_key.clone(), caller.is_of_provider);
            }
            if is_restored
                || state.creator.as_ref().is_none_or(is_creator)
                || self.service.check(state.creator.as_ref()).is_err()
            {
                state.creator = caller;
                state.tenant = self.context.requester().tenant;
            }
            if is_restored {
                self.resume_restored(&mut loaded, root_url).await?;
            }
            if !self.store.save(&mut loaded).await? {
                continue;
            }
            let state = &loaded.state;
            if state.dispatcher.is_none() {
                // This may be the retry of a creation whose outcome was unknown.
                quota::admit(self.service, self.store.name, state).await?;
            } else if self.service.may_dispatch(&loaded) {
                ensure_dispatcher(self.service, self.store.name, state.tenant);
            }
            return self.describe(StatusCode::OK, state, false);
        }
        Err(Refusal::Unavailable.into())
    }

    /// Makes a restored state this cluster's own. Its new incarnation fences the original's workers.
    async fn resume_restored(
        &self,
        loaded: &mut LoadedState,
        root_url: &str,
    ) -> Result<(), Refusal> {
        mark_in_use(self.store.streams).await?;
        self.service.take_charge(loaded)?;
        let state = &mut loaded.state;
        state.incarnation = new_incarnation(state.tenant, self.service.node.host().random());
        state.root_url = root_url.to_owned();
        state.wake = None;
        state.ended_links.clear();
        state.forget_set_aside();
        // A backup may have an earlier moment of a stream, which has since given acknowledged numbers out again.
        for name in Vec::from_iter(state.links.keys().cloned()) {
            state.rewind(&records_since(self.store.streams, name, loaded.saved_at).await?);
        }
        Ok(())
    }

    /// The state of a new subscription, with existing streams linked at their tails.
    async fn first_state(
        &self,
        config: SubscriptionConfig,
        root_url: String,
    ) -> Result<SubscriptionState, ApiError> {
        let streams = self.store.streams;
        let host = self.service.node.host();
        let tenant = self.context.requester().tenant;
        let creator = self.access.principal();
        self.context.acquire_cpu(2 * cost::LISTING).await;
        quota::check_room(self.store, creator.as_ref().map(|_| tenant)).await?;
        let mut position = None;
        let mut matching = Vec::new();
        if let Some(pattern) = &config.pattern {
            // The position is taken before the tails, so that no append falls between the two.
            let query = FeedQuery { prefix: pattern.prefix().to_owned(), with_records: false };
            let feed = streams.feed(query, FeedStart::Now).await;
            position = Some(feed.map_err(|_| Refusal::Unavailable)?.position());
            let listed = streams.list(pattern.prefix(), None, MAX_LINKS).await?.streams;
            for name in listed.into_iter().map(|it| it.name) {
                self.context.acquire_cpu(config.cost_of_matching([&name])).await;
                matching.extend(config.matches(&name).then_some(name));
            }
        }
        let explicit = inspect_tails(streams, config.streams.iter().cloned().collect()).await?;
        let mut state = SubscriptionState {
            incarnation: new_incarnation(tenant, host.random()),
            home: Some(own_home(&self.service.node, None)),
            config,
            created_at: host.wall(),
            root_url,
            tenant,
            creator,
            dispatcher: None,
            position,
            feed_saves: 0,
            links: Default::default(),
            set_aside: Default::default(),
            ended_links: Default::default(),
            generation: 0,
            wake: None,
            failures: 0,
            next_attempt_at: Default::default(),
        };
        explicit.iter().for_each(|seen| state.link_explicitly(seen));
        for seen in inspect_tails(streams, matching).await? {
            state.observe(&seen);
            state.settle(&seen);
        }
        Ok(state)
    }

    pub async fn show(&self) -> HandlerResult {
        let loaded = self.try_load().await?.ok_or_else(no_such_subscription)?;
        self.describe(StatusCode::OK, &loaded.state, is_restored(&self.service.node, &loaded))
    }

    pub async fn delete(&self) -> HandlerResult {
        match self.store.streams.call(self.store.name.clone(), Op::Delete).await {
            Ok(_) | Err(Refusal::NotFound) => Ok(ResponseBuilder::new(StatusCode::NO_CONTENT)),
            Err(refusal) => Err(refusal.into()),
        }
    }

    pub async fn link(&self, LinkBody { streams: names }: LinkBody) -> HandlerResult {
        check_explicit_count(names.len())?;
        check_named_streams(names.iter())?;
        names.iter().try_for_each(|name| self.access.may(Right::Read, name))?;
        for _ in 0..MAX_SAVE_ATTEMPTS {
            let mut loaded = self.load().await?;
            self.context.acquire_cpu(loaded.state.config.cost_of_matching(&names)).await;
            let tails = inspect_tails(self.store.streams, names.iter().cloned().collect()).await?;
            for mut seen in tails {
                // Records of a stream that the pattern matches may be pending, and still in the feed.
                seen.stream.take_if(|_| loaded.state.config.matches(&seen.name));
                loaded.state.link_explicitly(&seen);
            }
            check_explicit_count(loaded.state.explicit_streams().count())?;
            if loaded.state.links.len() > MAX_LINKS + MAX_EXPLICIT_STREAMS {
                return Err(ApiError::conflict("acknowledge the pending streams first"));
            }
            if self.store.save(&mut loaded).await? {
                return Ok(ResponseBuilder::new(StatusCode::NO_CONTENT));
            }
        }
        Err(Refusal::Unavailable.into())
    }

    pub async fn unlink(&self, name: &StreamName) -> HandlerResult {
        for _ in 0..MAX_SAVE_ATTEMPTS {
            let mut loaded = self.load().await?;
            loaded.state.unlink(name);
            if self.store.save(&mut loaded).await? {
                return Ok(ResponseBuilder::new(StatusCode::NO_CONTENT));
            }
        }
        Err(Refusal::Unavailable.into())
    }

    pub async fn claim(&self, ClaimBody { worker }: ClaimBody) -> HandlerResult {
        if !(1..=MAX_TEXT_BYTES).contains(&worker.len()) {
            return Err(ApiError::bad_request("give a worker's name of 1 to 2,048 bytes"));
        }
        let host = self.service.node.host();
        let patience_end = Instant::now() + FEED_TURN_INTERVAL;
        for _ in 0..MAX_SAVE_ATTEMPTS {
            let mut loaded = self.load().await?;
            let state = &mut loaded.state;
            if state.config.wake_stream().is_none() {
                return Err(ApiError::bad_request("claim only subscriptions of type pull-wake"));
            }
            state.expire_lease(host.wall());
            if let Some(holder) = state.wake.as_ref().and_then(|wake| wake.holder.as_ref()) {
                return Ok(conflict(json!({
                    "code": "ALREADY_CLAIMED",
                    "current_holder": holder,
                    "generation": state.generation,
                })));
            }
            // A worker that always began its next wake itself would leave the dispatcher no moment for a turn.
            if rotation::may_be_due(state) && Instant::now() < patience_end {
                let _ = timeout_at(patience_end, self.store.wait_for_save(loaded.next)).await;
                continue;
            }
            if state.first_pending().is_none() {
                // The dispatcher may not yet have heard of an append that the worker knows of.
                let names = state.links.keys().cloned().collect();
                for seen in inspect_tails(self.store.streams, names).await? {
                    state.observe_inspection(&seen);
                }
            }
            match (state.first_pending(), &state.wake) {
                (None, None) => return Ok(conflict(json!({ "code": "NO_PENDING_WORK" }))),
                (_, None) => state.begin_wake(),
                (_, Some(_)) => state.offer_tails(),
            }
            state.note_delivered();
            state.renew_lease(host.wall());
            if let Some(wake) = &mut state.wake {
                wake.holder = Some(worker.clone());
                wake.claimant = self.access.principal();
            }
            if self.store.save(&mut loaded).await? {
                let state = &loaded.state;
                let claim = json!({
                    "wake_id": state.wake_id(),
                    "generation": state.generation,
                    "token": self.service.keys().token(self.store.name, &state.wake_id()),
                    "streams": state.offered_streams(self.service.node.era()),
                    "lease_ttl_ms": state.config.lease_ttl_ms,
                });
                return Ok(json_response(StatusCode::OK, &claim));
            }
        }
        Err(Refusal::Unavailable.into())
    }

    pub async fn acknowledge(&self, wake_id: &str, report: WakeReport) -> HandlerResult {
        let Some(state) = self.apply_report(wake_id, &report).await? else {
            return Ok(conflict(json!({ "code": "FENCED" })));
        };
        let next_wake = report.done && state.first_pending().is_some();
        Ok(json_response(StatusCode::OK, &json!({ "ok": true, "next_wake": next_wake })))
    }

    pub async fn release(&self, wake_id: &str, report: WakeReport) -> HandlerResult {
        let report = WakeReport { acks: Vec::new(), done: true, ..report };
        match self.apply_report(wake_id, &report).await? {
            Some(_) => Ok(ResponseBuilder::new(StatusCode::NO_CONTENT)),
            None => Ok(conflict(json!({ "code": "FENCED" }))),
        }
    }

    /// Returns the new state, or `None` if the report, or its token's `wake_id`, is of a wake that is over.
    async fn apply_report(
        &self,
        wake_id: &str,
        report: &WakeReport,
    ) -> Result<Option<SubscriptionState>, ApiError> {
        for _ in 0..MAX_SAVE_ATTEMPTS {
            let loaded = self.store.load().await?.filter(|it| !is_restored(&self.service.node, it));
            let Some(mut loaded) = loaded else { return Ok(None) };
            let state = &mut loaded.state;
            let now = self.service.node.host().wall();
            state.expire_lease(now);
            if !state.is_current_wake(wake_id)
                || report.wake_id != wake_id
                || report.generation != state.generation
            {
                return Ok(None);
            }
            self.service.catch_up().await?;
            self.service.check(state.wake_principal()).map_err(ApiError::unauthorized)?;
            let era = self.service.node.era();
            let mut doubtful = BTreeMap::<StreamName, Offset>::new();
            for AckedOffset { stream, offset } in &report.acks {
                let offset = notation::offset("each ack", offset.as_bytes())?.boundary;
                if state.links.get(stream).is_some_and(|link| link.has_doubt_about(offset, era)) {
                    let furthest = doubtful.entry(stream.clone()).or_insert(offset);
                    *furthest = cmp::max_by_key(*furthest, offset, |it| it.seq);
                } else {
                    state.acknowledge(stream, offset, era);
                }
            }
            for (stream, offset) in accepted_offsets(self.store.streams, doubtful).await? {
                state.acknowledge(&stream, offset, era);
            }
            state.note_delivered();
            state.renew_lease(now);
            state.wake.take_if(|_| report.done);
            if self.store.save(&mut loaded).await? {
                return Ok(Some(loaded.state));
            }
        }
        Err(Refusal::Unavailable.into())
    }

    /// Loads a state in order to change it. A restored one must keep the time of its last save.
    async fn load(&self) -> Result<LoadedState, ApiError> {
        let loaded = self.try_load().await?.ok_or_else(no_such_subscription)?;
        if is_restored(&self.service.node, &loaded) {
            return Err(ApiError::conflict("repeat the PUT of this restored subscription first"));
        }
        Ok(loaded)
    }

    /// Loads the state, if there is one, for a token that may read all of the subscription's streams.
    async fn try_load(&self) -> Result<Option<LoadedState>, ApiError> {
        let Some(loaded) = self.store.load().await? else { return Ok(None) };
        self.access.check_unexpired()?;
        loaded.state.config.authorize(self.access)?;
        loaded.state.explicit_streams().try_for_each(|name| self.access.may(Right::Read, name))?;
        Ok(Some(loaded))
    }

    fn describe(
        &self,
        status: StatusCode,
        state: &SubscriptionState,
        is_restored: bool,
    ) -> HandlerResult {
        let id = subscription_id(self.store.name);
        let mut body = json!(state.config);
        body["id"] = json!(id);
        body["subscription_id"] = json!(id);
        body["streams"] = state
            .links
            .iter()
            .map(|(name, it)| it.to_json(name, it.tail, self.service.node.era()))
            .collect();
        body["wake_stream"] = json!(state.config.wake_stream());
        body["created_at"] = json!(notation::write_time(state.created_at));
        let paused = match is_restored {
            true => Some("the subscription has been restored or copied"),
            false => self.service.check(state.creator.as_ref()).err(),
        };
        let is_active = state.failures == 0 && paused.is_none();
        body["status"] = json!(if is_active { "active" } else { "failed" });
        if let Some(reason) = paused {
            body["paused"] = json!(format!("{reason}; a PUT with a valid token resumes the wakes"));
        }
        if let Some(webhook) = body.get_mut("webhook") {
            webhook["signing"] = json!({
                "alg": "ed25519",
                "kid": self.service.keys().key_id,
                "jwks_url": format!("{}jwks.json", state.root_url),
            });
        }
        Ok(json_response(status, &body))
    }
}

fn no_such_subscription() -> ApiError {
    ApiError::not_found("no subscription has this ID")
}

fn conflict(error: Value) -> ResponseBuilder {
    json_response(StatusCode::CONFLICT, &json!({ "error": error }))
}

fn json_response(status: StatusCode, body: &Value) -> ResponseBuilder {
    let response = ResponseBuilder::new(status).static_header(Name::CacheControl, "no-store");
    response.static_header(Name::ContentType, "application/json").body(body.to_string())
}

fn check_explicit_count(streams: usize) -> Result<(), ApiError> {
    if streams > MAX_EXPLICIT_STREAMS {
        let advice =
            format!("name at most {MAX_EXPLICIT_STREAMS} streams, and use a pattern for more");
        return Err(ApiError::bad_request(advice));
    }
    Ok(())
}
