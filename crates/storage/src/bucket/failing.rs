//! The requests that are being retried, so that work which is overdue can say what it waits for.

use std::collections::BTreeMap;
use std::fmt::Display;

use super::Bucket;

/// Each failing request's key and latest error, in the order of their first failures.
#[derive(Default)]
pub(super) struct FailingRequests {
    by_serial: BTreeMap<u64, (String, String)>,
    next_serial: u64,
}

/// One request's entry among the [`FailingRequests`], from its first failure until this is dropped.
pub(super) struct Failures<'a> {
    bucket: &'a Bucket,
    key: &'a str,
    serial: Option<u64>,
}

impl Failures<'_> {
    pub fn note(&mut self, error: impl Display) {
        let failing = &mut *self.bucket.failing.lock();
        let serial = *self.serial.get_or_insert_with(|| {
            failing.next_serial += 1;
            failing.next_serial
        });
        failing.by_serial.insert(serial, (self.key.to_owned(), error.to_string()));
    }
}

impl Drop for Failures<'_> {
    fn drop(&mut self) {
        if let Some(serial) = self.serial {
            self.bucket.failing.lock().by_serial.remove(&serial);
        }
    }
}

impl Bucket {
    pub(super) fn failures_of<'a>(&'a self, key: &'a str) -> Failures<'a> {
        Failures { bucket: self, key, serial: None }
    }

    /// The key and the error of the request that has been failing for longest, of those whose keys
    /// begin with `prefix`.
    pub fn longest_failing(&self, prefix: &str) -> Option<String> {
        let failing = self.failing.lock();
        let (key, error) = failing.by_serial.values().find(|(key, _)| key.starts_with(prefix))?;
        Some(format!("{key}: {error}"))
    }
}
