//! Timeouts and retries for calls to the database.

use std::time::Duration;

use freshet_host::{Backoff, Host};
use freshet_meta::{Answered, Unavailable};

use crate::timing::control::{DATABASE_TIMEOUT, LONGEST_DATABASE_TIMEOUT};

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
pub(crate) async fn retry_until_answered<T, F: Future<Output = Answered<T>>>(
    host: &Host,
    mut call: impl FnMut() -> F,
) -> T {
    let mut backoff = new_backoff(host);
    let mut timeout = GrowingTimeout::default();
    loop {
        match timeout.attempt(host, call()).await {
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
        call: impl Future<Output = Answered<T>>,
    ) -> Answered<T> {
        let doubled = DATABASE_TIMEOUT.saturating_mul(2_u32.saturating_pow(self.timeouts / 2));
        host.timeout(doubled.min(LONGEST_DATABASE_TIMEOUT), call).await.unwrap_or_else(|| {
            self.timeouts += 1;
            timed_out()
        })
    }
}

#[cfg(test)]
mod tests {
    use freshet_host::RealMachine;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn only_timeouts_buy_a_call_more_time() {
        let host = Host::new(RealMachine::on_current_runtime());
        let mut timeout = GrowingTimeout::default();
        for _ in 0..8 {
            let refused = async { Err::<(), _>(Unavailable("refused".to_owned())) };
            assert!(timeout.attempt(&host, refused).await.is_err());
        }
        for is_answered in [false, false, true] {
            let slow = async {
                host.sleep(Duration::from_millis(1500)).await;
                Ok(())
            };
            assert_eq!(timeout.attempt(&host, slow).await.is_ok(), is_answered);
        }
    }
}
