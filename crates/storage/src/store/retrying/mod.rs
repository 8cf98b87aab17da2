//! The retrying store, which adds retries, hedged reads and congestion control to a [`Store`].

mod billed;
mod congestion;
mod error;
mod failing;
mod held;
mod landmark;
mod pages;
mod priority;
mod read;
mod read_pace;
mod retry;
mod unreadable;
mod upload;
mod write;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use freshet_admission::Tenant;
use freshet_core::cluster::{BilledRequests, FailingRequest};
use freshet_host::{Host, Instant};
use parking_lot::Mutex;
use tokio::sync::Notify;

use self::billed::BilledStore;
pub use self::congestion::LogCapacity;
pub(crate) use self::congestion::Requesters;
use self::congestion::{CongestionController, StoreRequest};
pub use self::error::{ReadError, Unreadable};
use self::failing::FailingKeys;
pub(crate) use self::held::HeldObject;
use self::held::HeldObjects;
pub use self::pages::ListingPages;
pub use self::priority::StorePriority;
pub(crate) use self::read::READS_BEFORE_DAMAGE;
pub(crate) use self::read_pace::ReadPace;
use crate::{Space, Store, StoreError, timing};

/// A node's handle on the store, for requests of one priority class. Cheap to clone.
#[derive(Clone)]
pub struct RetryingStore {
    store: Arc<BilledStore>,
    host: Host,
    priority: StorePriority,
    requesters: Requesters,
    controller: Arc<CongestionController>,
    health: Arc<Mutex<StoreHealth>>,
    failing: Arc<Mutex<FailingKeys>>,
    landmark: Option<Arc<Landmark>>,
    pub(crate) held: HeldObjects,
    /// Whether an [upload](Self::upload) only names its object, which the caller then holds.
    skips_uploads: bool,
    /// The reads that these requests are a part of, if any.
    pace: Option<Arc<ReadPace>>,
}

/// An object that only the right bucket has. See [`RetryingStore::with_landmark`].
struct Landmark {
    key: String,
    body: Bytes,
    missed: Notify,
}

struct StoreHealth {
    /// When the first request was sent since the store last answered any.
    waiting_since: Option<Instant>,
    /// The same for GETs alone, and for PUTs alone.
    reading_since: Option<Instant>,
    writing_since: Option<Instant>,
    /// Like `waiting_since`, but a 503 is no answer.
    unserved_since: Option<Instant>,
    /// How long the latest GET or PUT to be answered has taken.
    last_latency: Duration,
    /// How long a small GET is given before it is hedged.
    hedge_after: Duration,
    /// The GETs that each class has sent.
    gets: BTreeMap<StorePriority, u64>,
    /// Until when the store is taken to allow only one write a second for a key.
    limits_keys_until: Option<Instant>,
}

impl StoreHealth {
    fn waiting_for_like(&mut self, request: StoreRequest) -> Option<&mut Option<Instant>> {
        match request {
            StoreRequest::Get(_) | StoreRequest::GetUpTo(_) => Some(&mut self.reading_since),
            StoreRequest::Put(_) => Some(&mut self.writing_since),
            StoreRequest::Bulk => None,
        }
    }
}

impl RetryingStore {
    pub(crate) fn without_retries(&self) -> Arc<dyn Store> {
        self.store.clone()
    }

    /// Wraps `store`. Requests have the class [`StorePriority::Load`], and the default tenant.
    pub fn new(store: Arc<dyn Store>, host: Host) -> Self {
        let health = StoreHealth {
            waiting_since: None,
            reading_since: None,
            writing_since: None,
            unserved_since: None,
            last_latency: Duration::ZERO,
            hedge_after: timing::INITIAL_HEDGE_DELAY,
            gets: BTreeMap::new(),
            limits_keys_until: None,
        };
        let store = Arc::new(BilledStore::new(store));
        let controller = CongestionController::new(host.clone());
        let health = Arc::new(health.into());
        let failing = Arc::default();
        let requesters = Requesters::new(Tenant::DEFAULT);
        let priority = StorePriority::Load;
        Self {
            store,
            host,
            priority,
            requesters,
            controller,
            health,
            failing,
            landmark: None,
            held: HeldObjects::default(),
            skips_uploads: false,
            pace: None,
        }
    }

    /// A handle whose requests are of this class.
    pub fn with_priority(&self, priority: StorePriority) -> Self {
        Self { priority, ..self.clone() }
    }

    /// A handle whose [uploads](Self::upload) send nothing.
    pub(crate) fn without_uploads(&self) -> Self {
        Self { skips_uploads: true, ..self.clone() }
    }

    /// A handle whose slow requests are repeated only if they are slow beside the others of this `pace`.
    pub(crate) fn paced_by(self, pace: Arc<ReadPace>) -> Self {
        Self { pace: Some(pace), ..self }
    }

    /// The size of the objects that are only in this node's memory.
    pub fn held_bytes(&self) -> usize {
        self.held.bytes()
    }

    /// A handle whose requests wait in the queues of these tenants.
    pub(crate) fn on_behalf_of(self, requesters: Requesters) -> Self {
        Self { requesters, ..self }
    }

    pub fn space(&self) -> Space {
        self.store.space()
    }

    pub fn is_local(&self) -> bool {
        self.store.is_local()
    }

    pub(crate) fn billed_requests(&self) -> BilledRequests {
        self.store.requests()
    }

    /// The GETs that each class has sent, including retries and hedges.
    pub fn gets_by_class(&self) -> BTreeMap<StorePriority, u64> {
        self.health.lock().gets.clone()
    }

    pub fn host(&self) -> &Host {
        &self.host
    }

    /// Whether the store has room for redundant requests of this class.
    pub fn has_spare_capacity(&self) -> bool {
        self.controller.has_spare(self.priority)
    }

    pub fn log_capacity(&self) -> LogCapacity {
        self.controller.log_capacity()
    }

    /// Tells the congestion controller that the log lags, so that carry goes before any append is refused.
    pub(crate) fn note_log_lag(&self) {
        self.controller.give_up_carry();
    }

    /// How long the store has left all requests unanswered. Zero if it is answering.
    pub fn stalled(&self) -> Duration {
        self.health.lock().waiting_since.map_or(Duration::ZERO, |since| self.host.now() - since)
    }

    /// The same for all GETs or for all PUTs, either of which can hang while the others are answered.
    pub fn half_stalled(&self) -> Duration {
        let StoreHealth { reading_since, writing_since, .. } = *self.health.lock();
        let since = reading_since.into_iter().chain(writing_since).min();
        since.map_or(Duration::ZERO, |since| self.host.now() - since)
    }

    /// How long the latest GET or PUT to be answered has taken.
    pub fn last_latency(&self) -> Duration {
        self.health.lock().last_latency
    }

    /// How long the store has left all requests unanswered, or throttled them. A store that is down
    /// can answer 503 too.
    pub fn unserved(&self) -> Duration {
        self.health.lock().unserved_since.map_or(Duration::ZERO, |since| self.host.now() - since)
    }

    /// The few objects whose requests have been failing for longest, for the node's heartbeat.
    pub fn failing_requests(&self) -> Vec<FailingRequest> {
        self.failing.lock().report(self.host.now())
    }

    /// The key and the error of the request that has been failing for longest, of those whose keys
    /// begin with `prefix`.
    pub fn longest_failing(&self, prefix: &str) -> Option<String> {
        self.failing.lock().longest_failing(prefix, self.host.now())
    }

    /// Returns, with its key and its error, once a wanted object fails again and has by then been
    /// failing for `patience`. Denials do not count, since they soon show whether it is unreadable.
    pub(crate) async fn until_one_keeps_failing(
        &self,
        is_wanted: impl Fn(&str) -> bool,
        patience: Duration,
    ) -> String {
        let begun = self.host.now();
        loop {
            self.host.sleep(timing::FAILING_OBJECT_POLL_INTERVAL).await;
            if let Some(failure) = self.failing.lock().still_failing(&is_wanted, patience, begun) {
                return failure;
            }
        }
    }

    /// Runs `call`, and keeps [`Self::stalled`] and the like up to date. A healthy store answers all
    /// but a bulk `request` quickly, so the wait for those counts as silence from the start. Otherwise
    /// only a failure does.
    async fn watch_for_silence<T>(
        &self,
        request: StoreRequest,
        call: impl Future<Output = Result<T, StoreError>>,
    ) -> Result<T, StoreError> {
        if !matches!(request, StoreRequest::Bulk) {
            let mut health = self.health.lock();
            if let Some(since) = health.waiting_for_like(request) {
                since.get_or_insert(self.host.now());
            }
            health.waiting_since.get_or_insert(self.host.now());
            health.unserved_since.get_or_insert(self.host.now());
            if !matches!(request, StoreRequest::Put(_)) {
                *health.gets.entry(self.priority).or_default() += 1;
            }
        }
        let sent = self.host.now();
        let result = call.await;
        let has_failed = result.as_ref().is_err_and(StoreError::is_failure);
        // A store that throttles can be reached, and would throttle a new owner just the same.
        let is_silence = has_failed && !matches!(result, Err(StoreError::Throttled(_)));
        let now = self.host.now();
        let mut health = self.health.lock();
        health.waiting_since = is_silence.then(|| health.waiting_since.unwrap_or(now));
        if let Some(since) = health.waiting_for_like(request) {
            *since = is_silence.then(|| since.unwrap_or(now));
        }
        if !has_failed && !matches!(request, StoreRequest::Bulk) {
            health.last_latency = now - sent;
        }
        health.unserved_since = has_failed.then(|| health.unserved_since.unwrap_or(now));
        result
    }
}
