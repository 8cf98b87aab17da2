//! The task that watches one subscription's streams, sends its wakes and ends its leases.
//!
//! A node runs at most one for a subscription. The state names that node, and a dispatcher that finds
//! another's name there stops. Each wake is sent once, by the dispatcher whose save began it. So a wake
//! that has to be sent again is a new one, which fences the worker of the last.

use std::future::pending;
use std::pin::pin;
use std::sync::Arc;

use freshet_admission::{MemoryPermit, Patience, Priority, Tenant, cost};
use freshet_core::cluster::ClusterVersion;
use freshet_core::feed::{FeedError, FeedQuery, FeedStart};
use freshet_core::stream::{Append, ContentType, Op, Refusal};
use freshet_core::{Bodies, Seq, StreamName, Timestamp};
use freshet_node::{Feed, FeedPage, Streams};
use futures::FutureExt;
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, utf8_percent_encode};
use serde_json::json;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, sleep_until, timeout, timeout_at};

use super::backlog::{ChangeBacklog, ObservedChanges};
use super::config::{SubscriptionConfig, WakeDelivery};
use super::rotation::{self, FoundLinks};
use super::service::{SubscriptionService, subscription_id};
use super::state::SubscriptionState;
use super::store::{
    LoadedState, StateStream, WORKING_BYTES, inspect_sound_tails, inspect_tails, records_since,
};
use super::wake_memory::until_evicted;
use super::webhook::DeliveryError;
use freshet_request::timing::{
    DISPATCHER_CHECK_INTERVAL, EXPLICIT_STREAM_POLL_INTERVAL, FEED_PAUSE_DURING_WAKE, FEED_TURN,
    FEED_TURN_INTERVAL, IDLE_SUBSCRIPTION_SAVE_INTERVAL, LINK_SETTLING_TIME, MIN_WEBHOOK_TIMEOUT,
    SYSTEM_STREAM_RETRY_PAUSE,
};

const ESCAPED_IN_ID: &AsciiSet = &NON_ALPHANUMERIC.remove(b'-').remove(b'_').remove(b'.');

/// The priority of a state in the pool for responses. It is held for as long as a receiver takes to answer.
const STATE_PRIORITY: Priority = Priority::fraction(1, 3).long_lived().beside_transfers();

/// What a dispatcher keeps of the state while it waits for work. The links are too large to keep.
struct IdleSubscription {
    config: SubscriptionConfig,
    /// The number of the state's next record.
    next: Seq,
    feed_due: Instant,
    step_due: Instant,
}

struct WakeDispatcher {
    service: Arc<SubscriptionService>,
    name: StreamName,
    tenant: Tenant,
    /// Signals that the state may have changed in a way that its stream's tail does not show.
    reload: Arc<Notify>,
    /// The incarnation of the subscription that `feed` belongs to.
    incarnation: u64,
    /// The `feed_saves` of a state that has all the changes which `feed` has passed, but for `backlog`.
    feed_saves: u64,
    feed: Option<Feed>,
    /// The feed is not read while there is one, which is the backpressure of a worker that is behind.
    backlog: Option<Arc<ChangeBacklog>>,
    position_saved_at: Instant,
    /// When the feed has been kept waiting for too long, unless its changes get any further until then.
    feed_turn_due: Instant,
    /// The state's generation at the feed's last turn, if that brought changes. A turn brings only one page
    /// of them, so the feed gets another with the next wake.
    feed_busy_at: Option<u64>,
    /// The state's [`SubscriptionState::recent_from`].
    recent_from: Timestamp,
    /// When to settle the links, unless another wake comes first. `None` if that has been tried since the last wake.
    settling_due: Option<Instant>,
    /// The earliest time of the links' next [turn](rotation).
    rotation_due: Instant,
}

/// Starts this node's dispatcher of the subscription, or has the running one load the state again.
pub fn ensure_dispatcher(service: &Arc<SubscriptionService>, name: &StreamName, tenant: Tenant) {
    let mut dispatchers = service.dispatchers.lock();
    if let Some(reload) = dispatchers.get(name) {
        return reload.notify_one();
    }
    let dispatcher = WakeDispatcher {
        service: service.clone(),
        name: name.clone(),
        tenant,
        reload: dispatchers.entry(name.clone()).or_default().clone(),
        incarnation: 0,
        feed_saves: 0,
        feed: None,
        backlog: None,
        position_saved_at: Instant::now(),
        feed_turn_due: Instant::now() + FEED_TURN_INTERVAL,
        feed_busy_at: None,
        recent_from: Timestamp::default(),
        settling_due: None,
        rotation_due: Instant::now(),
    };
    tokio::spawn(service.closing.clone().run_until_cancelled_owned(dispatcher.run()));
}

/// Waits for the save of the record `next`, for the subscription's deletion, or for `reload`.
async fn next_change(store: StateStream<'_>, next: Seq, reload: &Notify) -> Result<(), Refusal> {
    tokio::select! {
        () = reload.notified() => Ok(()),
        outcome = store.wait_for_save(next) => match outcome {
            Err(Refusal::NotFound) => Ok(()),
            outcome => outcome,
        },
    }
}

/// Removes the links of deleted streams, and returns whether there were any. A worker cannot read those, and
/// if they take all the room, their deletions wait in the feed behind a change that needs some.
async fn remove_deleted(streams: Streams<'_>, state: &mut SubscriptionState) -> bool {
    let names = state.links.keys().cloned().collect();
    // An outage of one shard must not stop the wakes. The next turn tries again.
    let inspected = inspect_tails(streams, names).await.unwrap_or_default();
    inspected.iter().filter(|seen| state.remove_if_deleted(seen)).count() > 0
}

impl WakeDispatcher {
    /// Runs until the subscription is deleted or restored, or has another dispatcher.
    async fn run(mut self) {
        let service = self.service.clone();
        let name = self.name.clone();
        loop {
            let store = StateStream { streams: service.node.streams(self.tenant), name: &name };
            let memory = self.reserve_memory().await;
            let outcome = match store.load().await {
                Ok(Some(it)) if service.may_dispatch(&it) => self.step(it, memory).await,
                Ok(_) if self.deregister() => return,
                outcome => {
                    drop(memory);
                    outcome.map(drop)
                }
            };
            if let Err(refusal) = outcome {
                tracing::debug!(subscription = subscription_id(&name), %refusal, "trying again");
                self.pause_feed();
                sleep(SYSTEM_STREAM_RETRY_PAUSE).await;
            }
        }
    }

    /// Waits for the memory for one step. The feed holds none meanwhile.
    async fn reserve_memory(&mut self) -> MemoryPermit {
        let admission = self.service.node.admission().clone();
        let pool = &admission.responses;
        if let Some(memory) = pool.try_take(self.tenant, WORKING_BYTES, STATE_PRIORITY) {
            return memory;
        }
        self.pause_feed();
        pool.take_eventually(self.tenant, WORKING_BYTES, STATE_PRIORITY).await
    }

    /// Returns false if a request has relied on this dispatcher since it last loaded the state.
    fn deregister(&self) -> bool {
        let mut dispatchers = self.service.dispatchers.lock();
        self.reload.notified().now_or_never().is_none() && dispatchers.remove(&self.name).is_some()
    }

    /// Brings the state up to date, and then delivers a wake or waits for something to happen.
    async fn step(
        &mut self,
        mut loaded: LoadedState,
        mut memory: MemoryPermit,
    ) -> Result<(), Refusal> {
        let service = self.service.clone();
        let name = self.name.clone();
        let store = StateStream { streams: service.node.streams(loaded.state.tenant), name: &name };
        self.adopt(&mut loaded)?;
        let state = &mut loaded.state;
        if service.check(state.creator.as_ref()).is_err() {
            return self.wait_while_revoked(store, loaded, memory).await;
        }
        let explicit_cost = state.config.cost_of_matching(state.explicit_streams());
        self.pay(cost::LISTING + explicit_cost).await;
        let Some(set_aside) = self.rotate_links(store, &mut loaded).await? else {
            self.close_feed();
            loaded.state.forget_set_aside();
            return store.save(&mut loaded).await.map(drop);
        };
        let state = &mut loaded.state;
        let observed = self.observe_backlog(state, set_aside);
        state.feed_saves += u64::from(observed.count > 0);
        self.open_feed(store.streams, state).await?;
        let is_position_due = self.position_saved_at.elapsed() >= IDLE_SUBSCRIPTION_SAVE_INTERVAL;
        let saves_position = observed.count > 0 || observed.is_all && is_position_due;
        if saves_position && let Some(position) = self.position_after(observed) {
            state.position = Some(position);
        }
        let polled = state.explicit_streams().filter(|name| !state.config.matches(name));
        let polled = Vec::from_iter(polled.cloned());
        let idle = match polled.is_empty() {
            true => IDLE_SUBSCRIPTION_SAVE_INTERVAL,
            false => EXPLICIT_STREAM_POLL_INTERVAL,
        };
        for mut seen in inspect_sound_tails(store.streams, polled).await? {
            if state.links.get(&seen.name).is_some_and(|link| link.is_outlived_by(&seen)) {
                let recent =
                    records_since(store.streams, seen.name.clone(), self.recent_from).await?;
                seen.first_recent =
                    if recent.stream == seen.stream { recent.first } else { Seq(0) };
            }
            state.observe(&seen);
        }
        self.settle_links(store.streams, state).await;
        let now = service.node.host().wall();
        state.expire_lease(now);
        // An earlier step or dispatcher began this wake, and it may have reached a worker.
        state.wake.take_if(|wake| !wake.is_delivered);
        if state.wake.is_none() && state.first_pending().is_some() && state.next_attempt_at <= now {
            let is_blocked = observed.count == 0 && !observed.is_all;
            if is_blocked && self.take_feed_turn() && remove_deleted(store.streams, state).await {
                return store.save(&mut loaded).await.map(drop);
            }
            state.begin_wake();
        }
        if !store.save(&mut loaded).await? {
            return Ok(());
        }
        memory.resize(loaded.bytes());
        self.feed_saves = loaded.state.feed_saves;
        self.backlog.take_if(|_| observed.is_all);
        self.backlog.iter().for_each(|backlog| backlog.advance(observed.count));
        if observed.count > 0 {
            self.feed_turn_due = Instant::now() + FEED_TURN_INTERVAL;
        }
        let generation = loaded.state.generation;
        if self.backlog.is_none() && self.feed_busy_at.take_if(|it| *it != generation).is_some() {
            self.feed_turn_due = Instant::now();
        }
        if saves_position {
            self.position_saved_at = Instant::now();
        }
        if loaded.state.wake.is_some() || self.backlog.is_some() {
            self.pause_feed();
        }
        let config = loaded.state.config.clone();
        if loaded.state.wake.as_ref().is_some_and(|wake| !wake.is_delivered) {
            self.deliver(store, loaded, memory).await?;
            return self.read_neglected_feed(&config, generation).await;
        }
        let is_busy = loaded.state.first_pending().is_some();
        let deadline = loaded.state.next_deadline(service.node.host().wall());
        let feed_pause = loaded.state.wake.as_ref().map(|_| FEED_PAUSE_DURING_WAKE);
        let mut step_due = Instant::now() + deadline.map_or(idle, |it| it.min(idle));
        if deadline.is_none() && !loaded.state.set_aside.is_empty() {
            step_due = step_due.min(self.rotation_due.max(Instant::now() + FEED_TURN));
        }
        let settling_due = self.settling_due.filter(|_| !is_busy && loaded.state.wake.is_none());
        let idle = IdleSubscription {
            config,
            next: loaded.next,
            feed_due: Instant::now() + feed_pause.unwrap_or_default(),
            step_due: settling_due.map_or(step_due, |it| it.min(step_due)),
        };
        drop((loaded, memory));
        if is_busy && self.is_feed_neglected() {
            return self.read_neglected_feed(&idle.config, generation).await;
        }
        self.wait_for_work(store, idle).await
    }

    /// Gives the links their turn if a wake may begin, and finds those that the backlog needs and that are still set aside.
    /// Gives `None` if some are lost. Call it before any link has been changed.
    async fn rotate_links(
        &mut self,
        store: StateStream<'_>,
        loaded: &mut LoadedState,
    ) -> Result<Option<FoundLinks>, Refusal> {
        let (state, node) = (&mut loaded.state, self.service.node.clone());
        let is_unclaimed = state.config.wake_stream().is_some()
            && state.wake.as_ref().is_some_and(|wake| wake.holder.is_none());
        // While no worker gets the wakes, the changes wait more cheaply in the feed.
        let is_starved = self.backlog.is_some()
            && rotation::is_stuck(state)
            && state.failures == 0
            && !is_unclaimed
            && node.map().version() >= ClusterVersion::V4;
        if !is_starved && state.set_aside.is_empty() {
            return Ok(Some(FoundLinks::default()));
        }
        let now = node.host().wall();
        state.expire_lease(now);
        if state.wake.is_none()
            && state.next_attempt_at <= now
            && self.rotation_due <= Instant::now()
        {
            self.rotation_due = Instant::now() + FEED_TURN_INTERVAL;
            if !rotation::take_turn(state, Seq(loaded.next.0 - 1), is_starved, store).await? {
                return Ok(None);
            }
        }
        let names = self.backlog.as_ref().map(|it| it.names()).unwrap_or_default();
        if !names.is_empty() {
            for _ in 0..state.set_aside.len() {
                self.pay(cost::LISTING).await;
            }
        }
        FoundLinks::of(&names, store, state).await
    }

    /// Settles the links once the wakes have paused. A link that stays unsettled only has its records in one more wake,
    /// if its stream is deleted and comes back.
    async fn settle_links(&mut self, streams: Streams<'_>, state: &mut SubscriptionState) {
        let now = Instant::now();
        if state.wake.is_some() || state.first_pending().is_some() {
            self.settling_due = Some(now + LINK_SETTLING_TIME);
        } else if self.settling_due.take_if(|due| *due <= now).is_some()
            && self.service.node.map().version() >= ClusterVersion::V4
        {
            let inspecting =
                inspect_sound_tails(streams, state.unsettled_streams().cloned().collect());
            if let Ok(Ok(inspected)) = timeout(LINK_SETTLING_TIME, inspecting).await {
                inspected.iter().for_each(|seen| state.settle(seen));
            }
        }
    }

    /// Names this node as the state's dispatcher. The feed is kept only if the state was this one's already,
    /// and has all that this one has saved in it. After a loss of records, the state may be an older one.
    fn adopt(&mut self, loaded: &mut LoadedState) -> Result<(), Refusal> {
        let earlier = loaded.state.dispatcher;
        self.service.take_charge(loaded)?;
        let state = &loaded.state;
        if (earlier, state.incarnation, state.feed_saves)
            != (state.dispatcher, self.incarnation, self.feed_saves)
        {
            self.close_feed();
        }
        self.incarnation = state.incarnation;
        self.feed_saves = state.feed_saves;
        self.tenant = state.tenant;
        self.recent_from = state.recent_from();
        Ok(())
    }

    /// Does nothing for a creator who is revoked or suspended, until that ends or the state changes.
    async fn wait_while_revoked(
        &mut self,
        store: StateStream<'_>,
        mut loaded: LoadedState,
        memory: MemoryPermit,
    ) -> Result<(), Refusal> {
        self.close_feed();
        if !store.save(&mut loaded).await? {
            return Ok(());
        }
        let creator = loaded.state.creator.take();
        let next = loaded.next;
        drop((loaded, memory));
        let resumed = async {
            while self.service.check(creator.as_ref()).is_err() {
                sleep(DISPATCHER_CHECK_INTERVAL).await;
            }
        };
        tokio::select! {
            outcome = next_change(store, next, &self.reload) => outcome,
            () = resumed => Ok(()),
        }
    }

    /// Waits until the tenant may use this much CPU time. The feed holds no memory meanwhile.
    async fn pay(&mut self, cost: u32) {
        if !self.service.node.admission().scheduler.try_acquire_cpu(cost) {
            self.pause_feed();
            let scheduler = &self.service.node.admission().scheduler;
            scheduler.acquire_cpu(self.tenant, Patience::Waits, cost).await;
        }
    }

    fn observe_backlog(
        &mut self,
        state: &mut SubscriptionState,
        set_aside: FoundLinks,
    ) -> ObservedChanges {
        let nothing = ObservedChanges { count: 0, is_all: true };
        let observed =
            self.backlog.as_ref().map_or(Some(nothing), |it| it.observe(state, set_aside));
        observed.unwrap_or_else(|| {
            // The feed has passed the evicted changes, and the saved position has not.
            self.close_feed();
            nothing
        })
    }

    /// The feed's position after the `observed` changes, unless the rest of them has just been evicted.
    fn position_after(&self, observed: ObservedChanges) -> Option<String> {
        let feed = self.feed.as_ref()?;
        match observed.is_all {
            true => Some(feed.position()),
            false => self.backlog.as_ref()?.position_after(observed.count, feed),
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
            // The subscription has been resumed in a restored cluster, which cannot use the position.
            Err(FeedError::BadPosition) => streams.feed(query, FeedStart::Start).await,
            opened => opened,
        };
        self.feed = Some(opened.map_err(|_| Refusal::Unavailable)?.waiting_out_outages());
        Ok(())
    }

    fn pause_feed(&mut self) {
        self.feed.iter_mut().for_each(Feed::pause);
    }

    fn close_feed(&mut self) {
        self.feed = None;
        self.backlog = None;
    }

    /// Waits for changes of matching streams, for a change of the state, or until a step is due.
    async fn wait_for_work(
        &mut self,
        store: StateStream<'_>,
        idle: IdleSubscription,
    ) -> Result<(), Refusal> {
        let reload = self.reload.clone();
        let mut changed = pin!(next_change(store, idle.next, &reload));
        loop {
            let page = tokio::select! {
                outcome = &mut changed => return outcome,
                () = sleep_until(idle.step_due) => return Ok(()),
                page = self.next_page(idle.feed_due) => page?,
            };
            // This is outside of the `select`, which would lose the page by cancelling it.
            self.keep_matching(page, &idle.config).await;
            if self.backlog.is_some() {
                return Ok(());
            }
        }
    }

    fn is_feed_neglected(&self) -> bool {
        self.feed.is_some() && self.backlog.is_none() && Instant::now() >= self.feed_turn_due
    }

    /// Whether the feed's turn is due. If so, the next one is put off.
    fn take_feed_turn(&mut self) -> bool {
        let is_due = Instant::now() >= self.feed_turn_due;
        if is_due {
            self.feed_turn_due = Instant::now() + FEED_TURN_INTERVAL;
        }
        is_due
    }

    /// Waits for the feed alone, if its turn is due. Each wake and each save of a worker ends any other wait,
    /// so a stream that is always pending would keep all other streams' changes out.
    async fn read_neglected_feed(
        &mut self,
        config: &SubscriptionConfig,
        generation: u64,
    ) -> Result<(), Refusal> {
        if !self.is_feed_neglected() {
            return Ok(());
        }
        let end = Instant::now() + FEED_TURN;
        self.feed_turn_due = end + FEED_TURN_INTERVAL;
        while self.backlog.is_none()
            && Instant::now() < end
            && let Ok(page) = timeout_at(end, self.next_page(Instant::now())).await
        {
            self.keep_matching(page?, config).await;
        }
        self.feed_busy_at = self.backlog.is_some().then_some(generation);
        Ok(())
    }

    /// Makes the page's changes of matching streams the backlog, if it has any.
    async fn keep_matching(&mut self, page: FeedPage, config: &SubscriptionConfig) {
        let backlog = ChangeBacklog::new(&self.service.node, self.tenant, page, self.recent_from);
        while let Some(cost) = backlog.match_some(config) {
            self.pay(cost).await;
        }
        self.backlog = (!backlog.is_empty()).then_some(backlog);
    }

    /// The feed's next page, not before `due`. It never comes if earlier changes still wait for room.
    async fn next_page(&mut self, due: Instant) -> Result<FeedPage, Refusal> {
        let Some(feed) = self.feed.as_mut().filter(|_| self.backlog.is_none()) else {
            return pending().await;
        };
        if Instant::now() < due {
            sleep_until(due).await;
        }
        feed.next().await
    }

    /// Resolves once the subscription has been deleted, or has another dispatcher.
    async fn replaced(&self, store: StateStream<'_>, loaded: &LoadedState) {
        let identity = |it: &LoadedState| (it.stream, it.state.incarnation, it.state.dispatcher);
        let mut next = loaded.next;
        loop {
            let change = next_change(store, next, &self.reload).await;
            match store.load().await {
                Ok(Some(newer)) if identity(&newer) == identity(loaded) => next = newer.next,
                Ok(_) => return,
                Err(_) => sleep(SYSTEM_STREAM_RETRY_PAUSE).await,
            }
            if change.is_err() {
                sleep(SYSTEM_STREAM_RETRY_PAUSE).await;
            }
        }
    }

    /// Sends the current wake, and saves the outcome unless the wake has ended meanwhile.
    async fn deliver(
        &self,
        store: StateStream<'_>,
        mut loaded: LoadedState,
        memory: MemoryPermit,
    ) -> Result<(), Refusal> {
        let host = self.service.node.host();
        let wake_id = loaded.state.wake_id();
        self.service.catch_up().await?;
        if self.service.check(loaded.state.creator.as_ref()).is_err() {
            return Ok(());
        }
        let outcome = tokio::select! {
            biased;
            outcome = self.send(store.streams, &loaded.state) => outcome,
            () = self.replaced(store, &loaded) => return Ok(()),
            () = until_evicted(&self.service.node, memory) => {
                Err("the receiver is slow, and the wake's memory is needed".into())
            }
        };
        if let Err(error) = &outcome {
            let subscription = subscription_id(&self.name);
            tracing::warn!(subscription, ?error, "a wake could not be delivered");
        }
        while loaded.state.is_current_wake(&wake_id) {
            let state = &mut loaded.state;
            // A worker that has renewed its lease and overrun it is fenced, whatever it answers.
            state.expire_lease(host.wall());
            match outcome {
                _ if state.wake.is_none() => {}
                Ok(true) => {
                    state.note_delivered();
                    state.acknowledge_all_offered();
                    state.wake = None;
                }
                // A callback or a claim has shown that the wake arrived.
                _ if state.wake.as_ref().is_some_and(|wake| wake.is_delivered) => {}
                Ok(false) if state.config.wake_stream().is_some() => {
                    state.note_delivered();
                    state.await_claim(host.wall());
                }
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
                    "streams": state.offered_streams(self.service.node.era()),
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
