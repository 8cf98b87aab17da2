//! The time to live (TTL) of a stream that expires when it is left idle.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::Timestamp;
use crate::timing::{MAX_TTL_SLACK, MIN_TAIL_LINGER};

/// How long a stream lives after its last use.
#[derive(Clone, Copy, Debug)]
pub struct Ttl(Duration);

impl Ttl {
    pub(super) fn from_secs(seconds: u64) -> Self {
        Self(Duration::from_secs(seconds))
    }

    /// How long after a logged use further uses go unlogged. The stream lives this much longer than
    /// its TTL, so that it never expires early.
    pub(super) fn slack(self) -> Duration {
        (self.0 / 16).min(MAX_TTL_SLACK)
    }

    /// How long a stream must have had no readers before that is logged.
    pub fn linger(self) -> Duration {
        self.slack().max(MIN_TAIL_LINGER)
    }

    /// How long the stream lives after its last logged use.
    pub(super) fn lifetime(self) -> Duration {
        self.0.saturating_add(self.slack())
    }

    pub(super) fn deadline(self, last_use: Timestamp) -> Timestamp {
        last_use + self.lifetime()
    }
}

/// Whether readers are tailing a stream, according to its owner or to its logged entries.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum TailState {
    /// Nothing is known of any readers.
    #[default]
    No,
    /// At least one reader is tailing the stream.
    Now,
    /// The last reader left at this time. If a failover cut the readers off, the time lies ahead,
    /// and they are expected back until then.
    Until(Timestamp),
}
