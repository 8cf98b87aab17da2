//! The cluster's time of day, as the command log records it.
//!
//! The time is handed from node to node as its distance from the database's clock. It runs with
//! each node's uptime, and steps only by a command.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::Timestamp;
use crate::codec::{self, DecodeError, Versioned};
use crate::stream::SkippedTime;

/// How the cluster's time was last set.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TimeSetting {
    /// Counts the settings, so that of two that race only one takes effect.
    pub version: u64,
    /// By how many milliseconds the database's clock is ahead of the cluster's time.
    pub database_lead: i64,
    /// The same for those other clocks of the setting's author that disagreed with the cluster's time.
    pub other_leads: Vec<i64>,
    pub skipped: SkippedTime,
    /// A time that the cluster has reached, or zero if none is known. Heartbeats tell of later ones.
    pub reached: Timestamp,
    /// The latest time that any node can have had before a step back. Up to there, a timestamp may be
    /// from before the step or from after it.
    pub stepped_back_from: Timestamp,
}

impl TimeSetting {
    /// Decodes the setting at the front of `bytes`, which lacks `stepped_back_from`.
    pub fn take_version_1(bytes: &mut &[u8]) -> Result<Self, DecodeError> {
        let (version, database_lead, other_leads, skipped, reached) = codec::take(bytes)?;
        Ok(Self { version, database_lead, other_leads, skipped, reached, ..Self::default() })
    }

    /// The most by which any clock was behind the cluster's time.
    pub fn largest_lag(&self) -> Duration {
        let least = self.other_leads.iter().copied().fold(self.database_lead, i64::min);
        Duration::from_millis(least.min(0).unsigned_abs())
    }

    /// The most by which any clock was ahead of the cluster's time.
    pub fn largest_lead(&self) -> Duration {
        let largest = self.other_leads.iter().copied().fold(self.database_lead, i64::max);
        Duration::from_millis(largest.max(0) as u64)
    }
}

impl Versioned for TimeSetting {
    const VERSION: u8 = 2;

    fn from_earlier_version(version: u8, mut bytes: &[u8]) -> Result<Self, DecodeError> {
        if version == 1 {
            Self::take_version_1(&mut bytes)
        } else {
            Err(DecodeError::Version(version))
        }
    }
}

/// One node's reading of the cluster's time, for comparing with timestamps that other nodes give.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Moment {
    pub time: Timestamp,
    /// The [`SkippedTime::until`] of that node, which names the last step that it had made.
    pub last_step: Timestamp,
}

impl Moment {
    /// Whether all nodes had made the last step by this moment, and the node that reads `now` has made no
    /// other. If not, a record that was stored later may have an earlier timestamp.
    pub fn is_comparable_with(self, now: Self) -> bool {
        self.last_step == now.last_step && self.last_step <= self.time
    }
}
