//! Waiting between attempts at something that must succeed in the end.

use std::fmt::Display;
use std::time::Duration;

use futures::future::BoxFuture;

use crate::Host;

/// Short enough that the end of an outage is noticed before anybody is suspected for it.
const MAX_BACKOFF: Duration = Duration::from_millis(200);

pub struct Backoff<'a> {
    host: &'a Host,
    what: &'static str,
    failures: u32,
}

impl<'a> Backoff<'a> {
    pub fn new(host: &'a Host, what: &'static str) -> Self {
        Self { host, what, failures: 0 }
    }

    pub fn failures(&self) -> u32 {
        self.failures
    }

    /// A single failure is routine, and is tried again at once. Many in a row are logged.
    pub fn wait<E: Display>(&mut self, error: E) -> BoxFuture<'static, ()> {
        self.failures += 1;
        if self.failures >= 4 && self.failures.is_power_of_two() {
            tracing::warn!(%error, failures = self.failures, "{} keeps failing", self.what);
        }
        let wait = Duration::from_millis(10) * ((1 << (self.failures - 1).min(8)) - 1);
        self.host.sleep_about(wait.min(MAX_BACKOFF))
    }
}
