//! Keeps a step of the cluster's time from shortening any TTL or retention.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::Timestamp;

/// The time that forward steps of the cluster's clock have skipped, and that ages nothing.
///
/// A use that was stamped `t` counts as if at `t + total` or at `until`, whichever is earlier, but
/// never as earlier than `t`. No step has carried its true moment beyond either.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SkippedTime {
    /// The sum of all forward steps.
    pub total: Duration,
    /// A time by which every node has made the last step.
    pub until: Timestamp,
}

impl SkippedTime {
    /// The time with which to compare a deadline that was set `lifetime` ahead.
    pub(super) fn discount(self, now: Timestamp, lifetime: Duration) -> Timestamp {
        if self.until + lifetime <= now {
            return now;
        }
        now - self.total
    }
}
