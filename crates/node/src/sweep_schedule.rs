//! When to sweep. Each part of the hashes has its hour by the wall clock, so sweeps are spread out,
//! and no restart or handoff puts one off.

use std::time::Duration;

use freshet_core::NameHash;
use freshet_host::Host;

use crate::context::NodeContext;

pub(crate) struct SweepSchedule {
    host: Host,
    period: Duration,
    last: u64,
}

/// The part of the period that has just gone by, where 2^64 is all of it.
pub(crate) struct Passed {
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

    fn phase(&self) -> u64 {
        ((u128::from(self.host.wall().0) << 64) / self.period.as_millis().max(1)) as u64
    }

    pub async fn tick(&mut self) -> Passed {
        self.host.sleep((self.period / 8).min(Duration::from_secs(60))).await;
        let now = self.phase();
        let from = std::mem::replace(&mut self.last, now);
        Passed { from, length: now.wrapping_sub(from) }
    }
}

impl Passed {
    pub fn includes(&self, hash: NameHash) -> bool {
        hash.0.wrapping_sub(self.from) < self.length
    }
}
