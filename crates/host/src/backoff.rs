//! Exponential backoff with jitter.

use std::fmt::Display;

use futures::future::BoxFuture;

use crate::Host;
use crate::timing::{BACKOFF_STEP, MAX_BACKOFF};

/// The waits between attempts at an operation that is retried until it succeeds.
pub struct Backoff<'a> {
    host: &'a Host,
    what: &'static str,
    failures: u32,
}

impl<'a> Backoff<'a> {
    /// `what` names the operation in the log.
    pub fn new(host: &'a Host, what: &'static str) -> Self {
        Self { host, what, failures: 0 }
    }

    pub fn failures(&self) -> u32 {
        self.failures
    }

    /// Counts a failure, and returns the wait before the next attempt. The first failure is
    /// routine, and is retried at once. Repeated failures are logged.
    pub fn wait<E: Display>(&mut self, error: E) -> BoxFuture<'static, ()> {
        self.failures += 1;
        if self.failures >= 4 && self.failures.is_power_of_two() {
            tracing::warn!(%error, failures = self.failures, "{} keeps failing", self.what);
        }
        let wait = BACKOFF_STEP * ((1 << (self.failures - 1).min(8)) - 1);
        self.host.sleep_about(wait.min(MAX_BACKOFF))
    }
}
