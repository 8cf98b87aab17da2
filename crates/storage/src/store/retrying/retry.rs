//! The retry loop of one request, with hedging as in "The Tail at Scale" (Dean and Barroso).
//!
//! An attempt that times out is not abandoned, since it may only be slow, and beginning again would
//! waste the capacity that is short. Another is sent beside it, and the first answer counts.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use freshet_host::{Backoff, Event, Instant, Task, ThreadPool};
use futures::future::{self, Either, FutureExt, select, select_all};
use tokio::sync::oneshot;

use super::congestion::StoreRequest;
use super::{RetryingStore, StorePriority};
use crate::{Store, StoreError, timing};

/// The most attempts in flight for one request. Beyond it the second oldest is dropped, since on a
/// slow store the oldest is the nearest to finishing.
const MOST_ATTEMPTS_AT_ONCE: usize = 3;
/// One GET in this many is slow enough to be hedged.
const HEDGE_ONE_IN: u32 = 32;
/// A body of this size adds little to the cost of its request.
const TINY_BYTES: u64 = 4 << 10;

impl RetryingStore {
    /// Makes attempts until one succeeds, however long that takes. `key` is the object or the folder.
    pub(super) async fn retry_forever<T, F>(
        &self,
        key: &str,
        request: StoreRequest,
        call: impl FnMut(Arc<dyn Store>) -> F,
    ) -> T
    where
        T: Send + 'static,
        F: Future<Output = Result<T, StoreError>> + Send + 'static,
    {
        let answer = self.retry(key, request, |_| false, call).await;
        answer.expect("it never gives up")
    }

    /// Makes attempts until one succeeds, or returns the first error that it `gives_up` on.
    pub(super) async fn retry<T, F>(
        &self,
        key: &str,
        request: StoreRequest,
        gives_up: impl Fn(&StoreError) -> bool,
        mut call: impl FnMut(Arc<dyn Store>) -> F,
    ) -> Result<T, StoreError>
    where
        T: Send + 'static,
        F: Future<Output = Result<T, StoreError>> + Send + 'static,
    {
        let since = self.host.now();
        let mut backoff = Backoff::new(&self.host, "a request to the store");
        let mut pause = future::ready(()).boxed();
        let mut attempts = Vec::new();
        let mut repeats = 0;
        loop {
            let (tell_overdue, overdue) = oneshot::channel();
            let attempt = self.clone().attempt(
                request,
                since,
                repeats,
                call(self.store.clone()),
                tell_overdue,
            );
            attempts.push(self.host.spawn(ThreadPool::Store, pause.then(|()| attempt)));
            if attempts.len() > MOST_ATTEMPTS_AT_ONCE {
                drop(attempts.remove(1));
            }
            let (error, is_overdue) = match first_answer(&mut attempts, overdue).await {
                Some(Ok(answer)) => {
                    self.failing.lock().note_answer(key);
                    return Ok(answer);
                }
                Some(Err(StoreError::Exists)) if gives_up(&StoreError::Exists) => {
                    self.failing.lock().note_answer(key);
                    return Err(StoreError::Exists);
                }
                Some(Err(error)) => (error, false),
                None => (StoreError::Failed("timed out".to_owned()), true),
            };
            self.failing.lock().note_failure(key, &error, self.host.now());
            if gives_up(&error) {
                return Err(error);
            }
            repeats += u32::from(is_overdue);
            pause = match error {
                StoreError::Throttled(_) if self.priority == StorePriority::Log => {
                    let carried = self.host.sleep_about(timing::THROTTLED_WAL_PAUSE);
                    backoff.wait(error).then(|()| carried).boxed()
                }
                _ => backoff.wait(error),
            };
        }
    }

    /// Makes one attempt, after `repeats` earlier ones were overdue. It runs on the store's own
    /// thread pool, so a caller that is busy, or has stopped polling, neither distorts the measured
    /// latency nor holds on to a part of the congestion window.
    async fn attempt<T>(
        self,
        request: StoreRequest,
        since: Instant,
        repeats: u32,
        call: impl Future<Output = Result<T, StoreError>>,
        tell_overdue: oneshot::Sender<()>,
    ) -> Result<T, StoreError> {
        let permit = self.controller.admit(self.priority, &self.requesters, request, since).await;
        let hedge_after = self.hedge_after(request).filter(|_| repeats == 0);
        let sent = self.host.now();
        let watch = async {
            if !self.is_worth_hedging(hedge_after).await {
                permit.timed_out(self.timeout_factor(request, repeats)).await;
            }
            if let Some(pace) = &self.pace {
                pace.until_straggling(sent).await;
            }
            let _ = tell_overdue.send(());
            future::pending().await
        };
        let call = self.watch_for_silence(request, call);
        let result = select(pin!(call), pin!(watch)).await.factor_first().0;
        permit.finish(result.as_ref().err());
        if hedge_after.is_some_and(|delay| self.host.now() - sent < delay) {
            self.adapt_hedging(false);
        }
        result
    }

    /// The multiple of the usual timeout that an attempt gets. It doubles with each repeat, up to a
    /// cap so that a failover soon notices that the store is back. A ranged GET's never grows: it
    /// is cheap to repeat, and a tail may be waiting for it.
    ///
    /// Nor does that of a tiny request for which appends wait, while the store answers others promptly. The
    /// request's key is slow then, and not the store. Its writer must go on as soon as the key answers
    /// again, or it is sealed for a stuck WAL.
    fn timeout_factor(&self, request: StoreRequest, repeats: u32) -> u32 {
        match request {
            _ if self.priority == StorePriority::GarbageCollection => 8 << repeats.min(3),
            StoreRequest::Get(_) => 1,
            StoreRequest::Put(..=TINY_BYTES) | StoreRequest::GetUpTo(..=TINY_BYTES)
                if self.priority.holds_up_appends() && self.is_prompt() =>
            {
                1
            }
            _ => 1 << repeats.min(2),
        }
    }

    fn is_prompt(&self) -> bool {
        self.last_latency() < timing::PROMPT_LATENCY && self.unserved() < timing::ATTEMPT_TIMEOUT
    }

    /// Waits for the `delay` of a hedge, if there is one, and says whether to send it.
    async fn is_worth_hedging(&self, delay: Option<Duration>) -> bool {
        let Some(delay) = delay else { return false };
        self.host.sleep(delay).await;
        self.adapt_hedging(true);
        let has_spare = self.has_spare_capacity();
        if has_spare {
            self.host.note(Event::GetHedged);
        }
        has_spare
    }

    /// The delay before the request is hedged. Only a GET of a known size that somebody waits for
    /// has one.
    fn hedge_after(&self, request: StoreRequest) -> Option<Duration> {
        let StoreRequest::Get(bytes) = request else { return None };
        let transfer = timing::transfer(timing::HEDGE_PER_BYTE, bytes);
        (!self.priority.is_background()).then(|| self.health.lock().hedge_after + transfer)
    }

    /// Adjusts the hedge delay: a large step up after a slow GET, and a small step down after a
    /// fast one. The delay settles where one GET in [`HEDGE_ONE_IN`] is slow.
    fn adapt_hedging(&self, was_slow: bool) {
        let delay = &mut self.health.lock().hedge_after;
        let step = *delay / 32;
        let wanted = if was_slow { *delay + step } else { *delay - step / HEDGE_ONE_IN };
        *delay = wanted.clamp(timing::SHORTEST_HEDGE_DELAY, timing::LONGEST_HEDGE_DELAY);
    }
}

/// Waits until any attempt succeeds or is refused, or the newest fails. Returns `None` if the
/// newest becomes overdue first.
async fn first_answer<T>(
    attempts: &mut Vec<Task<Result<T, StoreError>>>,
    overdue: oneshot::Receiver<()>,
) -> Option<Result<T, StoreError>> {
    let mut overdue = pin!(async {
        // An attempt that ends in time drops the sender, a moment before its result arrives.
        if overdue.await.is_err() {
            future::pending().await
        }
    });
    loop {
        let (result, at) = match select(select_all(attempts.iter_mut()), &mut overdue).await {
            Either::Left(((result, at, _), _)) => (result, at),
            Either::Right(_) => return None,
        };
        drop(attempts.remove(at));
        if matches!(result, Ok(_) | Err(StoreError::Exists)) || at == attempts.len() {
            return Some(result);
        }
    }
}
