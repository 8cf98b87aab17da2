//! Timeouts and retries for calls to the database.

use std::pin::pin;
use std::time::Duration;

use freshet_host::{Backoff, Host};
use freshet_meta::{Answered, Unavailable};
use parking_lot::Mutex;

use crate::timing::control::{DATABASE_TIMEOUT, LONGEST_DATABASE_TIMEOUT, SLOW_HEARTBEAT};

/// How many calls of one node may be expected on one connection, as they are during a failover.
const LONGEST_QUEUE: u32 = 8;

/// Makes a call once. A call that takes longer than `timeout` fails, but may still take effect.
pub(super) async fn call_once<T>(
    host: &Host,
    timeout: Duration,
    call: impl Future<Output = Answered<T>>,
) -> Answered<T> {
    host.timeout(timeout, call).await.unwrap_or_else(timed_out)
}

/// Makes a call until it succeeds, with exponential backoff. The call must have its own timeout.
pub(super) async fn retry<T, F: Future<Output = Answered<T>>>(
    host: &Host,
    mut call: impl FnMut() -> F,
) -> T {
    let mut backoff = new_backoff(host);
    loop {
        match call().await {
            Ok(answer) => return answer,
            Err(error) => backoff.wait(error).await,
        }
    }
}

/// Makes a call until the database answers, with exponential backoff and a [`GrowingTimeout`].
pub async fn retry_until_answered<T, F: Future<Output = Answered<T>>>(
    host: &Host,
    call: impl FnMut() -> F,
) -> T {
    retry_in_queue(host, &QueueAllowance::default(), call).await
}

/// The same for a call that may have to wait for others on its connection.
pub(super) async fn retry_in_queue<T, F: Future<Output = Answered<T>>>(
    host: &Host,
    queue: &QueueAllowance,
    mut call: impl FnMut() -> F,
) -> T {
    let mut backoff = new_backoff(host);
    let mut timeout = GrowingTimeout::default();
    loop {
        match timeout.attempt(host, queue, call()).await {
            Ok(answer) => return answer,
            Err(error) => backoff.wait(error).await,
        }
    }
}

fn new_backoff(host: &Host) -> Backoff<'_> {
    Backoff::new(host, "a call to the database")
}

fn timed_out<T>() -> Answered<T> {
    Err(Unavailable("timed out".to_owned()))
}

/// The time that a call gets beyond its timeout on a slow database, for the calls ahead of it on its connection.
/// A call that was given up there would be sent again, and so make the queue longer still.
#[derive(Default)]
pub(super) struct QueueAllowance {
    round_trip: Mutex<Duration>,
}

impl QueueAllowance {
    pub fn note_round_trip(&self, round_trip: Duration) {
        *self.round_trip.lock() = round_trip;
    }

    /// Like [`call_once`], with the allowance.
    pub async fn call_once<T>(
        &self,
        host: &Host,
        timeout: Duration,
        call: impl Future<Output = Answered<T>>,
    ) -> Answered<T> {
        self.timeout(host, timeout, call).await.unwrap_or_else(timed_out)
    }

    /// The allowance ends as soon as the database is quick again, since the call may have been lost.
    async fn timeout<T>(
        &self,
        host: &Host,
        timeout: Duration,
        call: impl Future<Output = T>,
    ) -> Option<T> {
        let (began, mut call) = (host.now(), pin!(call));
        let mut answer = host.timeout(timeout, &mut call).await;
        let is_allowed = || host.now() - began < *self.round_trip.lock() * LONGEST_QUEUE;
        while answer.is_none() && is_allowed() {
            answer = host.timeout(SLOW_HEARTBEAT, &mut call).await;
        }
        answer
    }
}

/// The timeout of a call that is being retried. It doubles after every second attempt that times
/// out, so that a slow database can still be used. An attempt that fails at once leaves it as it
/// is: the last attempt of an outage may well be lost, and a long timeout would prolong the outage.
#[derive(Default)]
struct GrowingTimeout {
    timeouts: u32,
}

impl GrowingTimeout {
    async fn attempt<T>(
        &mut self,
        host: &Host,
        queue: &QueueAllowance,
        call: impl Future<Output = Answered<T>>,
    ) -> Answered<T> {
        let doubled = DATABASE_TIMEOUT.saturating_mul(2_u32.saturating_pow(self.timeouts / 2));
        queue.timeout(host, doubled.min(LONGEST_DATABASE_TIMEOUT), call).await.unwrap_or_else(
            || {
                self.timeouts += 1;
                timed_out()
            },
        )
    }
}

#[cfg(test)]
mod tests {
    use freshet_host::RealMachine;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn only_timeouts_buy_a_call_more_time() {
        let host = Host::new(RealMachine::on_current_runtime());
        let (mut timeout, queue) = (GrowingTimeout::default(), QueueAllowance::default());
        for _ in 0..8 {
            let refused = async { Err::<(), _>(Unavailable("refused".to_owned())) };
            assert!(timeout.attempt(&host, &queue, refused).await.is_err());
        }
        for is_answered in [false, false, true] {
            let slow = async {
                host.sleep(Duration::from_millis(1500)).await;
                Ok(())
            };
            assert_eq!(timeout.attempt(&host, &queue, slow).await.is_ok(), is_answered);
        }
    }
}
