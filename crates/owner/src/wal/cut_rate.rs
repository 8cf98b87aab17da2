//! Measures a writer's traffic, from which [`batches_per_s`] says how many batches that is worth.

use std::time::Duration;

use freshet_core::cluster::writers::batches_per_s;
use freshet_host::Instant;
use freshet_membership::config::NodeConfig;
use freshet_membership::timing::owner::{QUICK_STORE_BASELINE, WAL_MAX_INTERVAL};

/// So many bytes of entries are enough to judge the load by, however soon they have come.
const ENOUGH_BYTES: usize = 32 << 20;

pub(super) struct CutRate {
    usual_per_s: u32,
    follows_load: bool,
    per_s: u32,
    counted_since: Instant,
    /// The calls in the batches that have been cut since then, and the bytes of their entries.
    calls: usize,
    bytes: usize,
}

impl CutRate {
    /// A new writer begins at the usual rate, since it may have a failover's backlog to clear.
    pub fn new(config: &NodeConfig, now: Instant) -> Self {
        let usual_per_s = config.log_puts_per_s.max(1);
        let follows_load = config.log_puts_follow_load;
        Self {
            usual_per_s,
            follows_load,
            per_s: usual_per_s,
            counted_since: now,
            calls: 0,
            bytes: 0,
        }
    }

    pub fn per_s(&self) -> u32 {
        self.per_s
    }

    /// The mean time between two batches.
    pub fn interval(&self) -> Duration {
        WAL_MAX_INTERVAL / self.per_s
    }

    pub fn note_cut(&mut self, calls: usize, bytes: usize) {
        self.calls += calls;
        self.bytes += bytes;
    }

    /// Sets the rate anew, at least about once a second. `baseline` is the latency of the store's quicker PUTs.
    pub fn adjust(&mut self, now: Instant, baseline: Duration, writers: impl FnOnce() -> usize) {
        let elapsed = now - self.counted_since;
        if !self.follows_load || elapsed < WAL_MAX_INTERVAL && self.bytes < ENOUGH_BYTES {
            return;
        }
        let per_s = |count: usize| count as f64 / elapsed.as_secs_f64();
        let least = if baseline <= QUICK_STORE_BASELINE { self.usual_per_s } else { 1 };
        self.per_s = batches_per_s(writers(), per_s(self.calls), per_s(self.bytes)).max(least);
        (self.counted_since, self.calls, self.bytes) = (now, 0, 0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The rate of an only writer's batches after three seconds of each of the `loads` in turn.
    fn rates<const N: usize>(follows_load: bool, baseline_ms: u64, loads: [u32; N]) -> [u32; N] {
        let mut now = Instant::default();
        let config = NodeConfig { log_puts_follow_load: follows_load, ..NodeConfig::default() };
        let mut rate = CutRate::new(&config, now);
        loads.map(|calls_per_s| {
            let end = now + Duration::from_secs(3);
            while now < end {
                now = now + rate.interval();
                rate.note_cut(calls_per_s.div_ceil(rate.per_s) as usize, 0);
                rate.adjust(now, Duration::from_millis(baseline_ms), || 1);
            }
            rate.per_s
        })
    }

    #[test]
    fn batches_follow_the_load_unless_a_rate_is_given_or_the_store_is_quick() {
        let loads = [50, 6_000, 30_000, 60_000, 1_000_000, 3_000];
        assert_eq!(rates(true, 40, loads), [21, 30, 50, 80, 100, 21]);
        assert_eq!(rates(true, 10, loads), [50, 50, 50, 80, 100, 50]);
        assert_eq!(rates(false, 40, loads), [50; 6]);
    }
}
