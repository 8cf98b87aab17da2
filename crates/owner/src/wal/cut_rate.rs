//! How many batches a second a writer's traffic is worth.
//!
//! A PUT costs the same however little it holds, and more PUTs make appends quicker. So a writer
//! exceeds its usual rate only as far as each PUT is still shared by very many calls.

use std::time::Duration;

use freshet_host::Instant;
use freshet_membership::config::NodeConfig;
use freshet_membership::timing::owner::WAL_MAX_INTERVAL;

/// The calls that must share each PUT above the usual rate. At S3's price, a million of them then
/// cost two thirds of a cent.
const CALLS_PER_PUT: f64 = 750.0;

pub(super) struct CutRate {
    usual_per_s: u32,
    most_per_s: u32,
    per_s: u32,
    counted_since: Instant,
    /// The calls in the batches that have been cut since then.
    calls: usize,
}

impl CutRate {
    pub fn new(config: &NodeConfig, now: Instant) -> Self {
        let usual_per_s = config.log_puts_per_s.max(1);
        let most_per_s = config.crowded_log_puts_per_s.unwrap_or_default().max(usual_per_s);
        Self { usual_per_s, most_per_s, per_s: usual_per_s, counted_since: now, calls: 0 }
    }

    /// The mean time between two batches.
    pub fn interval(&self) -> Duration {
        WAL_MAX_INTERVAL / self.per_s
    }

    pub fn note_cut(&mut self, now: Instant, calls: usize) {
        self.calls += calls;
        let elapsed = now - self.counted_since;
        if elapsed >= WAL_MAX_INTERVAL {
            let earned = self.calls as f64 / CALLS_PER_PUT / elapsed.as_secs_f64();
            self.per_s = (earned as u32).clamp(self.usual_per_s, self.most_per_s);
            (self.counted_since, self.calls) = (now, 0);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The rate of batches after three seconds of each of the `loads` in turn.
    fn rates<const N: usize>(crowded_log_puts_per_s: Option<u32>, loads: [u32; N]) -> [u32; N] {
        let mut now = Instant::default();
        let config = NodeConfig { crowded_log_puts_per_s, ..NodeConfig::default() };
        let mut rate = CutRate::new(&config, now);
        loads.map(|calls_per_s| {
            let end = now + Duration::from_secs(3);
            while now < end {
                now = now + rate.interval();
                rate.note_cut(now, calls_per_s.div_ceil(rate.per_s) as usize);
            }
            rate.per_s
        })
    }

    #[test]
    fn only_a_crowd_of_calls_buys_more_batches_and_never_more_than_a_given_rate() {
        let loads = [3_000, 30_000, 60_100, 1_000_000, 3_000];
        assert_eq!(rates(Some(100), loads), [50, 50, 80, 100, 50]);
        assert_eq!(rates(None, loads), [50; 5]);
    }
}
