//! The requests that keep failing, so that an operator can be told what a node is waiting for.

use std::collections::BTreeMap;
use std::time::Duration;

use freshet_core::cluster::FailingRequest;
use freshet_host::Instant;

use crate::{StoreError, timing};

/// The most keys whose failures are tracked. In an outage all fail, and the first few show that.
const MOST_TRACKED: usize = 64;
/// The most keys in a report, which goes into every heartbeat.
const MOST_REPORTED: usize = 3;
const LONGEST_ERROR_CHARS: usize = 400;

/// The recent failures of each key. They are not tracked by request, since some callers give up
/// soon and ask again.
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
        self.0.retain(|_, failures| now - failures.last < timing::FORGET_FAILING_AFTER);
    }

    /// Describes the few keys whose requests have been failing for longest.
    pub fn report(&mut self, now: Instant) -> Vec<FailingRequest> {
        let failing = self.in_order(now).into_iter();
        let overdue = failing.filter(|(_, it)| it.last - it.first >= timing::REPORT_FAILING_AFTER);
        let describe = |(key, failures): (&String, &KeyFailures)| FailingRequest {
            key: key.clone(),
            error: failures.error.to_string().chars().take(LONGEST_ERROR_CHARS).collect(),
            lasted: now - failures.first,
        };
        overdue.take(MOST_REPORTED).map(describe).collect()
    }

    /// Describes a wanted key that has failed for `patience`, the last time after `since`, and was
    /// not denied.
    pub fn still_failing(
        &self,
        is_wanted: impl Fn(&str) -> bool,
        patience: Duration,
        since: Instant,
    ) -> Option<String> {
        let (key, failures) = self.0.iter().find(|(key, failures)| {
            failures.last > since
                && failures.last - failures.first >= patience
                && !matches!(failures.error, StoreError::Denied(_))
                && is_wanted(key)
        })?;
        Some(format!("{key}: {}", failures.error))
    }

    pub fn longest_failing(&mut self, prefix: &str, now: Instant) -> Option<String> {
        let mut failing = self.in_order(now).into_iter();
        let (key, failures) = failing.find(|(key, _)| key.starts_with(prefix))?;
        Some(format!("{key}: {}", failures.error))
    }
}
