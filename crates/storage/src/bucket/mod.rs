//! The store made dependable: timeouts, retries and hedges around its single attempts.

mod priority;
mod read;
mod throttle;
mod write;

use std::fmt::Display;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use freshet_host::{Backoff, Host, Instant};
use futures::future::select;
use parking_lot::Mutex;

pub use self::priority::Priority;
pub(crate) use self::read::READS_BEFORE_DAMAGE;
pub use self::read::ReadError;
use self::throttle::Throttle;
use crate::{Space, Store, StoreError};

/// Cheap to clone.
#[derive(Clone)]
pub struct Bucket {
    store: Arc<dyn Store>,
    host: Host,
    health: Arc<Mutex<Health>>,
    /// The one that this handle's requests wait in.
    throttle: Option<Arc<Throttle>>,
    urgent: Arc<Throttle>,
}

struct Health {
    /// When the first request since the last answer was sent.
    waiting_since: Option<Instant>,
    hedge_after: Duration,
    /// How many times longer than usual an upload is given for its bytes.
    slowness: u64,
}

impl Bucket {
    pub fn new(store: Arc<dyn Store>, host: Host) -> Self {
        let health =
            Health { waiting_since: None, hedge_after: Duration::from_millis(200), slowness: 1 };
        let (throttle, urgent) = (Some(Throttle::new()), Throttle::new());
        Self { store, host, health: Arc::new(Mutex::new(health)), throttle, urgent }
    }

    /// A handle whose requests are of this class.
    pub fn with_priority(&self, priority: Priority) -> Self {
        match priority {
            Priority::Log => self.unthrottled(),
            Priority::Recovery | Priority::Checkpoint => self.urgent(),
            _ => self.clone(),
        }
    }

    /// For what a failover or a handoff waits for. It has a throttle of its own, and so eases off
    /// a congested store like the rest, but never queues behind replays and merges.
    pub(crate) fn urgent(&self) -> Self {
        Self { throttle: Some(self.urgent.clone()), ..self.clone() }
    }

    /// For the few requests that all others must make way for.
    pub(crate) fn unthrottled(&self) -> Self {
        Self { throttle: None, ..self.clone() }
    }

    pub fn space(&self) -> Space {
        self.store.space()
    }

    pub fn host(&self) -> &Host {
        &self.host
    }

    /// For how long requests have gone out and no answer has come back.
    pub fn stalled(&self) -> Duration {
        self.health.lock().waiting_since.map_or(Duration::ZERO, |since| self.host.now() - since)
    }

    /// One request that moves about `bytes`.
    async fn attempt<T>(
        &self,
        bytes: u64,
        failures: u32,
        request: impl Future<Output = Result<T, StoreError>>,
    ) -> Result<T, StoreError> {
        self.in_turn(bytes, self.in_time(bytes, failures, request)).await
    }

    async fn in_turn<T>(&self, bytes: u64, request: impl Future<Output = T>) -> T {
        match &self.throttle {
            Some(throttle) => throttle.run(&self.host, prompt_time(bytes), request).await,
            None => request.await,
        }
    }

    /// Each failure before it buys a request more time, so that a store that is merely slow is
    /// still served.
    async fn in_time<T>(
        &self,
        bytes: u64,
        failures: u32,
        request: impl Future<Output = Result<T, StoreError>>,
    ) -> Result<T, StoreError> {
        self.health.lock().waiting_since.get_or_insert(self.host.now());
        let result = self.host.timeout(time_limit(bytes) * (1 + failures.min(4)), request).await;
        let result = result.unwrap_or_else(|| Err(StoreError::Failed("timed out".to_owned())));
        if !matches!(result, Err(StoreError::Failed(_))) {
            self.health.lock().waiting_since = None;
        }
        result
    }

    /// Repeats `attempt`, which is told how many have failed, until one succeeds.
    async fn insist<T, E: Display, F: Future<Output = Result<T, E>>>(
        &self,
        attempt: impl Fn(u32) -> F,
    ) -> T {
        let mut backoff = Backoff::new(&self.host, "a request to the store");
        loop {
            let pause = match attempt(backoff.failures()).await {
                Ok(answer) => return answer,
                Err(error) => backoff.wait(error),
            };
            pause.await;
        }
    }

    /// Attempts that are given many seconds may simply have been lost. So while they last, the
    /// request is also made afresh whenever a first attempt would have run out of time.
    async fn in_case_of_loss<T, F: Future<Output = Result<T, StoreError>>>(
        &self,
        patient: impl Future<Output = T>,
        bytes: u64,
        request: impl Fn() -> F,
    ) -> T {
        let brisk = async {
            let mut due = self.host.sleep(time_limit(bytes));
            loop {
                due.await;
                due = self.host.sleep(time_limit(bytes));
                if let Ok(answer) = self.attempt(bytes, 0, request()).await {
                    return answer;
                }
            }
        };
        select(pin!(patient), pin!(brisk)).await.factor_first().0
    }
}

/// For a first attempt.
fn time_limit(bytes: u64) -> Duration {
    Duration::from_secs(1) + transfer_time(bytes) * 4
}

/// A request that takes longer is slow.
fn prompt_time(bytes: u64) -> Duration {
    time_limit(bytes) / 2
}

/// At 40 MB/s, half of what one request to S3 usually gets.
fn transfer_time(bytes: u64) -> Duration {
    Duration::from_nanos(bytes.saturating_mul(25))
}
