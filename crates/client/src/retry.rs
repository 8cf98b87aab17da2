//! When a call is sent again: exponential backoff for each call, and a retry budget for the client.
//!
//! Backoff alone lets retries grow with the number of calls that are failing, which keeps an
//! overloaded cluster overloaded. The budget ties them to successes, as Finagle's `RetryBudget` and
//! gRPC's retry throttling do. Unlike those, it delays a retry instead of failing its call.
//!
//! Only retries after a refusal draw on the budget. An outage would empty it without relieving any
//! node, and the backlog would then return at ten calls a second.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep, sleep_until, timeout_at};

use crate::stillness::StillnessMeter;
use crate::{Error, timing};

/// The tokens that a retry takes. A success earns one.
const RETRY_TOKENS: usize = 10;
/// The most tokens that can be saved, which is what a client starts with.
const MAX_TOKENS: usize = 100 * RETRY_TOKENS;

/// A token bucket that all of a client's retries after a refusal draw from.
pub struct RetryBudget {
    tokens: Semaphore,
    next_free_retry: Mutex<Instant>,
    last_success: Mutex<Option<Instant>>,
    stillness: StillnessMeter,
}

impl RetryBudget {
    pub fn new() -> Self {
        Self {
            tokens: Semaphore::new(MAX_TOKENS),
            next_free_retry: Mutex::new(Instant::now()),
            last_success: Mutex::new(None),
            stillness: StillnessMeter::default(),
        }
    }

    /// Makes no call's patience run while the process stands still.
    pub fn excusing(self, stillness: StillnessMeter) -> Self {
        Self { stillness, ..self }
    }

    fn deposit(&self, tokens: usize) {
        *self.last_success.lock() = Some(Instant::now());
        let room = MAX_TOKENS.saturating_sub(self.tokens.available_permits());
        self.tokens.add_permits(tokens.min(room));
    }

    /// Waits until one retry may go.
    async fn withdraw(&self) {
        tokio::select! {
            biased;
            Ok(tokens) = self.tokens.acquire_many(RETRY_TOKENS as u32) => tokens.forget(),
            () = self.free_retry() => {}
        }
    }

    /// Waits for a retry that takes no tokens. It holds nothing meanwhile, since the caller may be a
    /// tail that nobody polls.
    async fn free_retry(&self) {
        loop {
            let due = *self.next_free_retry.lock();
            sleep_until(due).await;
            let mut next = self.next_free_retry.lock();
            if *next == due {
                *next = Instant::now() + timing::FREE_RETRY_EVERY;
                return;
            }
        }
    }
}

/// The waits between the attempts of one call.
pub struct CallBackoff {
    budget: Arc<RetryBudget>,
    pause: Duration,
    patience: Duration,
    started: Instant,
    /// When the patience runs out, unless the process stands still meanwhile.
    deadline: Instant,
    stillness_at_start: Duration,
    has_withdrawn: bool,
    has_corrected: bool,
}

impl CallBackoff {
    pub fn new(budget: Arc<RetryBudget>, patience: Duration) -> Self {
        let started = Instant::now();
        Self {
            stillness_at_start: budget.stillness.total(),
            budget,
            pause: timing::FIRST_RETRY_PAUSE,
            patience,
            started,
            deadline: started + patience,
            has_withdrawn: false,
            has_corrected: false,
        }
    }

    fn deadline(&self) -> Instant {
        self.deadline + (self.budget.stillness.total() - self.stillness_at_start)
    }

    /// Waits until the next attempt may go, after one that ended in `error`. Returns `false` if the
    /// call's patience has run out.
    ///
    /// A call that is still waiting for the budget at its deadline makes a last attempt anyway, so
    /// that it never fails for lack of tokens alone. For one that was turned away from a node's
    /// queue, the patience runs from the client's last success: until then the queue was moving.
    pub async fn pause(&mut self, error: &Error) -> bool {
        if error.is_turned_away()
            && let Some(moved_at) = *self.budget.last_success.lock()
        {
            self.deadline = self.deadline.max(moved_at + self.patience.max(timing::SHORTEST_STALL));
        }
        if Instant::now() >= self.deadline() {
            return false;
        }
        sleep(self.pause.mul_f64(rand::random_range(0.5..1.5))).await;
        self.pause = (self.pause * 2).min(timing::LONGEST_RETRY_PAUSE);
        if !matches!(error, Error::Unreachable(_)) {
            _ = timeout_at(self.deadline(), self.budget.withdraw()).await;
            self.has_withdrawn = true;
        }
        true
    }

    /// Whether the call has lasted for its patience, and the queue that it waits in has not moved for as long.
    pub fn is_stalled(&self, moved_at: Option<Instant>) -> bool {
        let since = moved_at.map_or(self.started, |at| at.max(self.started));
        Instant::now() >= self.deadline().max(since + self.patience.max(timing::SHORTEST_STALL))
    }

    /// Like [`Self::is_stalled`], for a queue that moves whenever one of the client's calls succeeds.
    pub fn is_client_stalled(&self) -> bool {
        self.is_stalled(*self.budget.last_success.lock())
    }

    /// Whether an attempt that has only learnt of a deletion may be sent again. The first always may,
    /// and later ones until the patience has run out. A pause would only give time for another deletion.
    pub fn allows_correction(&mut self) -> bool {
        !std::mem::replace(&mut self.has_corrected, true) || Instant::now() < self.deadline()
    }

    /// Credits the budget for a call that got through.
    ///
    /// A retry that succeeds is refunded, as in the AWS SDKs' retry quota. So only retries that fail
    /// are rationed, and thousands of tails can resume at once after a failover.
    pub fn succeed(self) {
        self.budget.deposit(1 + if self.has_withdrawn { RETRY_TOKENS } else { 0 });
    }
}

#[cfg(test)]
mod tests {
    use freshet_core::stream::Refusal;
    use futures::future::join_all;

    use super::*;

    const PATIENCE: Duration = Duration::from_secs(60);
    const REFUSED: Error = Error::Refused(Refusal::Unavailable);

    fn calls(count: usize, budget: &Arc<RetryBudget>) -> impl Iterator<Item = CallBackoff> {
        (0..count).map(|_| CallBackoff::new(budget.clone(), PATIENCE))
    }

    #[tokio::test(start_paused = true)]
    async fn calls_that_keep_failing_share_ten_retries_a_second_and_each_lasts_its_patience() {
        let (budget, start) = (Arc::new(RetryBudget::new()), Instant::now());
        let retries = join_all(calls(1000, &budget).map(async |mut backoff| {
            let mut retries = 0;
            while backoff.pause(&REFUSED).await {
                retries += 1;
            }
            assert!(
                (PATIENCE..PATIENCE + 2 * timing::LONGEST_RETRY_PAUSE).contains(&start.elapsed())
            );
            retries
        }));
        let retries: usize = retries.await.into_iter().sum();
        // The savings, the free retries, and each call's last attempt.
        assert!((1690..1710).contains(&retries), "{retries}");
    }

    #[tokio::test(start_paused = true)]
    async fn every_call_is_retried_within_one_pause_of_the_end_of_an_outage() {
        let budget = Arc::new(RetryBudget::new());
        let outage_ends = Instant::now() + Duration::from_secs(8);
        join_all(calls(1000, &budget).map(async |mut backoff| {
            while Instant::now() < outage_ends {
                assert!(backoff.pause(&Error::Unreachable("refused".to_owned())).await);
            }
        }))
        .await;
        assert!(outage_ends.elapsed() < 2 * timing::LONGEST_RETRY_PAUSE);
    }

    #[tokio::test(start_paused = true)]
    async fn the_time_for_which_the_process_stands_still_takes_none_of_a_calls_patience() {
        let budget = Arc::new(RetryBudget::new().excusing(StillnessMeter::start()));
        let mut backoff = CallBackoff::new(budget, PATIENCE);
        tokio::time::advance(10 * PATIENCE).await;
        let woke = Instant::now();
        while backoff.pause(&REFUSED).await {}
        assert!(woke.elapsed().abs_diff(PATIENCE) <= timing::STOOD_STILL_AFTER);
    }

    #[tokio::test(start_paused = true)]
    async fn ten_successes_earn_a_retry() {
        let budget = Arc::new(RetryBudget::new());
        budget.tokens.forget_permits(MAX_TOKENS);
        calls(500, &budget).for_each(CallBackoff::succeed);
        let start = Instant::now();
        join_all((0..50).map(|_| budget.withdraw())).await;
        assert_eq!(start.elapsed(), Duration::ZERO);
        join_all((0..2).map(|_| budget.withdraw())).await;
        assert_eq!(start.elapsed(), timing::FREE_RETRY_EVERY);
    }

    #[tokio::test(start_paused = true)]
    async fn a_call_that_is_not_polled_keeps_no_other_from_its_retry() {
        let budget = RetryBudget::new();
        budget.tokens.forget_permits(MAX_TOKENS);
        budget.withdraw().await;
        let mut parked = Box::pin(budget.withdraw());
        assert!(futures::poll!(&mut parked).is_pending());
        assert!(timeout_at(Instant::now() + PATIENCE, budget.withdraw()).await.is_ok());
    }

    #[tokio::test(start_paused = true)]
    async fn retries_that_succeed_are_not_rationed() {
        let (budget, start) = (Arc::new(RetryBudget::new()), Instant::now());
        join_all(calls(10_000, &budget).map(async |mut backoff| {
            assert!(backoff.pause(&REFUSED).await);
            backoff.succeed();
        }))
        .await;
        assert!(start.elapsed() < 2 * timing::FIRST_RETRY_PAUSE);
    }
}
