//! The schedule of sweeps for orphaned objects.
//!
//! The range of name hashes is mapped onto the sweep period by the wall clock, so each hash has its
//! own time in every period. That spreads the sweeps out, and no restart or handoff postpones one.

use std::time::Duration;

use freshet_core::NameHash;
use freshet_host::Host;

use crate::context::NodeContext;
use crate::timing::control::LONGEST_SWEEP_TICK;

pub struct SweepSchedule {
    host: Host,
    period: Duration,
    /// The phase at the last tick.
    last: u128,
}

/// The range of hashes whose time has come since the last tick. It may wrap around.
pub struct DueHashes {
    from: u64,
    length: u64,
}

impl SweepSchedule {
    pub fn new(context: &NodeContext) -> Self {
        let mut schedule =
            Self { host: context.host.clone(), period: context.config.sweep_every, last: 0 };
        schedule.last = schedule.phase();
        schedule
    }

    /// The time of day, where 2^64 is one period.
    fn phase(&self) -> u128 {
        (u128::from(self.host.wall().0) << 64) / self.period.as_millis().max(1)
    }

    pub async fn tick(&mut self) -> DueHashes {
        self.host.sleep((self.period / 8).min(LONGEST_SWEEP_TICK)).await;
        let now = self.phase();
        let from = std::mem::replace(&mut self.last, now);
        // If the sweeps since the last tick have taken a whole period, every hash is due.
        DueHashes {
            from: from as u64,
            length: now.wrapping_sub(from).try_into().unwrap_or(u64::MAX),
        }
    }
}

impl DueHashes {
    pub fn includes(&self, hash: NameHash) -> bool {
        hash.0.wrapping_sub(self.from) < self.length
    }
}
