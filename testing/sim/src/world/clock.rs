//! The time of day on a node's machine, the database's server or the store's.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use freshet_core::Timestamp;

use super::{Machine, dice, executor};

/// A clock that is right until it is skewed. Its clones are the same clock.
#[derive(Clone)]
pub struct Clock {
    /// What it would have shown when the seed began.
    origin: Arc<AtomicU64>,
}

impl Default for Clock {
    fn default() -> Self {
        Self { origin: Arc::new(Machine::ORIGIN.0.into()) }
    }
}

impl Clock {
    /// Makes it wrong by up to `most`, either way.
    pub fn skew(&self, most: Duration) {
        let most = most.as_millis() as u64;
        self.origin.store(Machine::ORIGIN.0 - most + dice::within(0..2 * most + 1), Relaxed);
    }

    pub fn since_unix_epoch(&self) -> Duration {
        Duration::from_millis(self.origin.load(Relaxed)) + executor::now()
    }

    pub fn time(&self) -> Timestamp {
        Timestamp(0) + self.since_unix_epoch()
    }
}
