//! The requests that keep failing, so that an operator can be told what a node is waiting for.

use std::collections::BTreeMap;
use std::time::Duration;

use freshet_core::cluster::FailingRequest;
use freshet_host::Instant;

use super::RetryingStore;
use crate::StoreError;

/// Requests for an object are reported once they have had nothing but failures for this long.
const REPORT_AFTER: Duration = Duration::from_secs(10);
/// With no further failure for this long, nobody is taken to be trying any more.
const FORGET_AFTER: Duration = Duration::from_secs(30);
/// In an outage every request fails, and the first few tell as much as all.
const MOST_TRACKED: usize = 64;
/// These go into every heartbeat.
const MOST_REPORTED: usize = 3;
const LONGEST_ERROR_CHARS: usize = 400;

/// By key and not by request, since some callers give up soon and ask again.
#[derive(Default)]
pub(super) struct FailingKeys(BTreeMap<String, KeyFailures>);

struct KeyFailures {
    first: Instant,
    last: Instant,
    error: StoreError,
}

impl FailingKeys {
    pub fn note_failure(&mut self, key: &str, error: &StoreError, now: Instant) {
        self.forget_idle(now);
        let first = self.0.remove(key).map_or(now, |earlier| earlier.first);
        if self.0.len() < MOST_TRACKED {
            self.0.insert(key.to_owned(), KeyFailures { first, last: now, error: error.clone() });
        }
    }

    pub fn note_answer(&mut self, key: &str) {
        self.0.remove(key);
    }

    /// The keys that have failed for longest come first.
    fn in_order(&mut self, now: Instant) -> Vec<(&String, &KeyFailures)> {
        self.forget_idle(now);
        let mut failing = Vec::from_iter(&self.0);
        failing.sort_by_key(|(_, failures)| failures.first);
        failing
    }

    fn forget_idle(&mut self, now: Instant) {
        self.0.retain(|_, failures| now - failures.last < FORGET_AFTER);
    }
}

impl RetryingStore {
    /// A few of the objects for which requests have long had nothing but failures.
    pub fn failing_requests(&self) -> Vec<FailingRequest> {
        let (mut failing, now) = (self.failing.lock(), self.host.now());
        let failing = failing.in_order(now).into_iter();
        let overdue = failing.filter(|(_, it)| it.last - it.first >= REPORT_AFTER);
        let describe = |(key, failures): (&String, &KeyFailures)| FailingRequest {
            key: key.clone(),
            error: failures.error.to_string().chars().take(LONGEST_ERROR_CHARS).collect(),
            lasted: now - failures.first,
        };
        overdue.take(MOST_REPORTED).map(describe).collect()
    }

    /// The key and the error of the request that has been failing for longest, of those whose keys
    /// begin with `prefix`.
    pub fn longest_failing(&self, prefix: &str) -> Option<String> {
        let mut failing = self.failing.lock();
        let mut failing = failing.in_order(self.host.now()).into_iter();
        let (key, failures) = failing.find(|(key, _)| key.starts_with(prefix))?;
        Some(format!("{key}: {}", failures.error))
    }
}
