//! A limit on a rate: a token bucket, with a queue in front of it.
//!
//! Like every other queue here, it may be overdrawn by the last one served, so that no cost is too
//! large. Those who come later wait until the debt is repaid.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use freshet_host::{Host, Instant};
use parking_lot::{Mutex, MutexGuard};

use crate::timing::{LONGEST_RATE_LIMIT_SLEEP, RATE_LIMIT_BURST, SHORTEST_RATE_LIMIT_SLEEP};
use crate::{FairQueue, Tenant};

/// It has no limit at first, and then takes no lock.
pub struct RateLimiter {
    host: Host,
    is_limited: AtomicBool,
    bucket: Mutex<TokenBucket>,
    /// Its one permit is held by the waiter who is next.
    queue: FairQueue,
}

#[derive(Default)]
struct TokenBucket {
    /// It is 0 while there is no limit.
    tokens_per_s: f64,
    /// The tokens that a full bucket has more than this one.
    missing: f64,
    refilled_at: Instant,
    /// The tokens that have been added since [`RateLimiter::take_used`] was last called.
    refilled: f64,
    waiters: usize,
    waiters_cost: f64,
}

impl TokenBucket {
    fn refill(&mut self, now: Instant) {
        let added = ((now - self.refilled_at).as_secs_f64() * self.tokens_per_s).min(self.missing);
        self.missing -= added;
        self.refilled += added;
        self.refilled_at = now;
    }

    /// The time until the bucket has repaid its debt and `cost` more.
    fn time_to_repay(&self, cost: f64) -> Duration {
        if self.tokens_per_s == 0.0 {
            return Duration::ZERO;
        }
        let to_fill = Duration::try_from_secs_f64((self.missing + cost) / self.tokens_per_s);
        to_fill.unwrap_or(Duration::MAX).saturating_sub(RATE_LIMIT_BURST)
    }
}

impl RateLimiter {
    pub fn new(host: &Host) -> Self {
        let queue = FairQueue::new(1);
        Self { host: host.clone(), is_limited: false.into(), bucket: Mutex::default(), queue }
    }

    /// Sets the limit, in units of cost for each second.
    pub fn set_rate(&self, per_s: Option<f64>) {
        let mut bucket = self.refilled_bucket();
        bucket.tokens_per_s = per_s.unwrap_or(0.0);
        self.is_limited.store(per_s.is_some(), Relaxed);
    }

    pub fn is_limited(&self) -> bool {
        self.is_limited.load(Relaxed)
    }

    /// Spends `cost` if that needs no wait. Otherwise returns the wait that is to be expected.
    pub fn try_spend(&self, cost: u64) -> Result<(), Duration> {
        if !self.is_limited.load(Relaxed) {
            return Ok(());
        }
        let mut bucket = self.refilled_bucket();
        let wait = bucket.time_to_repay(bucket.waiters_cost);
        if bucket.waiters > 0 || !wait.is_zero() {
            return Err(wait);
        }
        bucket.missing += cost as f64;
        Ok(())
    }

    /// Waits behind the earlier callers, and spends `cost`. A caller who gives up spends nothing.
    pub async fn spend(&self, cost: u64) {
        let _waiter = RateWaiter::join(&self.bucket, cost as f64);
        let _turn = self.queue.acquire(Tenant::DEFAULT.into(), 1).await;
        while let Some(wait) = self.debt() {
            self.host.sleep(wait.clamp(SHORTEST_RATE_LIMIT_SLEEP, LONGEST_RATE_LIMIT_SLEEP)).await;
        }
        self.charge(cost);
    }

    /// Spends the cost of work that has been done already.
    pub fn charge(&self, cost: u64) {
        if self.is_limited.load(Relaxed) {
            self.refilled_bucket().missing += cost as f64;
        }
    }

    /// How much of the rate has been used since the last call. A cost counts as it is repaid, and so a
    /// large one shows as the full rate for as long as that takes.
    pub fn take_used(&self) -> f64 {
        std::mem::take(&mut self.refilled_bucket().refilled)
    }

    /// The time until the bucket is out of debt, if it is in debt.
    pub fn debt(&self) -> Option<Duration> {
        Some(self.refilled_bucket().time_to_repay(0.0)).filter(|wait| !wait.is_zero())
    }

    fn refilled_bucket(&self) -> MutexGuard<'_, TokenBucket> {
        let mut bucket = self.bucket.lock();
        bucket.refill(self.host.now());
        bucket
    }
}

/// A guard that counts a cost among those that are waiting.
struct RateWaiter<'a> {
    bucket: &'a Mutex<TokenBucket>,
    cost: f64,
}

impl<'a> RateWaiter<'a> {
    fn join(bucket: &'a Mutex<TokenBucket>, cost: f64) -> Self {
        let TokenBucket { waiters, waiters_cost, .. } = &mut *bucket.lock();
        *waiters += 1;
        *waiters_cost += cost;
        Self { bucket, cost }
    }
}

impl Drop for RateWaiter<'_> {
    fn drop(&mut self) {
        let mut bucket = self.bucket.lock();
        bucket.waiters -= 1;
        bucket.waiters_cost -= self.cost;
    }
}

#[cfg(test)]
mod tests {
    use freshet_host::RealMachine;
    use futures::future::join_all;

    use super::*;

    fn limited_to(per_s: f64) -> (Host, RateLimiter) {
        let host = Host::new(RealMachine::on_current_runtime());
        let limiter = RateLimiter::new(&host);
        limiter.set_rate(Some(per_s));
        (host, limiter)
    }

    #[tokio::test(start_paused = true)]
    async fn after_a_burst_waiters_are_served_in_order_at_the_rate() {
        let (host, limiter) = limited_to(10.0);
        let began = host.now();
        let served_after_s = async |_| {
            limiter.spend(10).await;
            (host.now() - began).as_secs()
        };
        assert_eq!(join_all((0..5).map(served_after_s)).await, [0, 0, 1, 2, 3]);
    }

    #[tokio::test(start_paused = true)]
    async fn a_large_cost_is_a_debt_that_shows_as_use_until_it_is_repaid() {
        let (host, limiter) = limited_to(10.0);
        assert_eq!(limiter.try_spend(1010), Ok(()));
        assert_eq!(limiter.try_spend(1), Err(Duration::from_secs(100)));
        assert_eq!(host.timeout(Duration::from_secs(50), limiter.spend(1000)).await, None);
        assert_eq!(limiter.take_used().round(), 500.0);
        assert_eq!(limiter.try_spend(1).unwrap_err().as_secs_f64().round(), 50.0);
    }

    #[tokio::test(start_paused = true)]
    async fn lifting_the_limit_ends_the_wait() {
        let (host, limiter) = limited_to(1.0);
        limiter.charge(1_000_000);
        let lift = async { limiter.set_rate(None) };
        let both = futures::future::join(limiter.spend(1), lift);
        assert!(host.timeout(2 * LONGEST_RATE_LIMIT_SLEEP, both).await.is_some());
    }
}
