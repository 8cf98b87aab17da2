//! Measures a shard's request rate, by which the coordinator balances shards.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use freshet_host::Instant;
use freshet_membership::timing::owner::{
    SHARD_LOAD_AVERAGE_WINDOW, SHARD_LOAD_DOUBLING_TIME, SHARD_LOAD_MIN_SAMPLE,
};
use parking_lot::Mutex;

/// A call counts as one more operation for each this many bytes that it appends, or reads from runs.
const BYTES_PER_OP: u64 = 4096;
/// So many openings count as one operation. An opening writes nothing, and it loads a head that the
/// append behind it would have had to load.
const OPENINGS_PER_OP: f64 = 4.0;
/// A listing counts as so many operations for each block that it fetches, since it takes about as much CPU.
const OPS_PER_LISTED_BLOCK: u64 = 32;
/// An average may rise as fast as if it were higher by this much, so that it can rise from zero.
const RISE_BASE_OPS_PER_S: f64 = 1000.0;

pub struct LoadMeter {
    /// The operations since the last sample.
    ops: AtomicU64,
    openings: AtomicU64,
    average: Mutex<MovingAverage>,
}

/// An exponentially weighted moving average, which is a plain average until its window has filled.
///
/// Its rate of rise is limited. Otherwise a few seconds of one tenant's flood at one stream would
/// have the node's other shards moved away, which delays their streams more than the flood does.
struct MovingAverage {
    begun_at: Instant,
    /// How long earlier owners had measured the shard.
    inherited_age: Duration,
    sampled_at: Instant,
    ops_per_s: f64,
    latest_sample: f64,
    /// The value from which the average's next rise is counted. Infinite if nothing is known.
    rises_from: f64,
}

impl LoadMeter {
    pub fn new(now: Instant) -> Self {
        let average = MovingAverage {
            begun_at: now,
            inherited_age: Duration::ZERO,
            sampled_at: now,
            ops_per_s: 0.0,
            latest_sample: 0.0,
            rises_from: f64::INFINITY,
        };
        Self { ops: AtomicU64::new(0), openings: AtomicU64::new(0), average: Mutex::new(average) }
    }

    /// A meter for one half of this meter's shard. All of the load may be in either half.
    pub fn for_half(&self, now: Instant) -> Self {
        let half = Self::new(now);
        half.average.lock().rises_from = self.average.lock().rises_from;
        half
    }

    pub fn count_call(&self, record_bytes: usize) {
        self.ops.fetch_add(1 + record_bytes as u64 / BYTES_PER_OP, Relaxed);
    }

    /// Counts a call that only finds its stream, as a producer's first one for each does.
    pub fn count_opening(&self) {
        self.openings.fetch_add(1, Relaxed);
    }

    pub fn count_replay(&self, record_bytes: usize) {
        self.ops.fetch_add(record_bytes as u64 / BYTES_PER_OP, Relaxed);
    }

    pub fn count_listing(&self, fetched_blocks: usize) {
        self.ops.fetch_add(fetched_blocks as u64 * OPS_PER_LISTED_BLOCK, Relaxed);
    }

    /// Continues from the previous owner's average, as if it had been measured here.
    pub fn start_from(&self, ops_per_s: u32) {
        let mut average = self.average.lock();
        average.ops_per_s = ops_per_s.into();
        average.latest_sample = ops_per_s.into();
        average.rises_from = ops_per_s.into();
        average.inherited_age = SHARD_LOAD_AVERAGE_WINDOW;
    }

    /// Takes a sample if one is due, and returns the average and the latest sample, in operations a
    /// second. `None` until there is a sample.
    pub fn ops_per_s(&self, now: Instant) -> Option<(u32, u32)> {
        let average = &mut *self.average.lock();
        let age = now - average.begun_at + average.inherited_age;
        let elapsed = now - average.sampled_at;
        if elapsed >= SHARD_LOAD_MIN_SAMPLE {
            let openings = self.openings.swap(0, Relaxed) as f64;
            let ops = self.ops.swap(0, Relaxed) as f64 + openings / OPENINGS_PER_OP;
            let rate = ops / elapsed.as_secs_f64();
            let weight = elapsed.div_duration_f64(age.min(SHARD_LOAD_AVERAGE_WINDOW)).min(1.0);
            let growth = elapsed.div_duration_f64(SHARD_LOAD_DOUBLING_TIME).exp2();
            let highest = (average.rises_from + RISE_BASE_OPS_PER_S) * growth - RISE_BASE_OPS_PER_S;
            average.ops_per_s =
                highest.min(average.ops_per_s + (rate - average.ops_per_s) * weight);
            average.rises_from = average.ops_per_s;
            average.latest_sample = rate;
            average.sampled_at = now;
        }
        (age >= SHARD_LOAD_MIN_SAMPLE)
            .then_some((average.ops_per_s as u32, average.latest_sample as u32))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The average after so many `seconds` at a steady rate.
    fn run(meter: &LoadMeter, now: &mut Instant, ops_per_s: u64, seconds: u32) -> u32 {
        let second = |_| {
            *now = *now + Duration::from_secs(1);
            meter.ops.fetch_add(ops_per_s, Relaxed);
            meter.ops_per_s(*now).unwrap().0
        };
        (0..seconds).map(second).fold(0, |_, latest| latest)
    }

    #[test]
    fn a_flood_counts_only_once_it_has_lasted_even_if_its_shard_is_split() {
        let mut now = Instant::default();
        let whole = LoadMeter::new(now);
        assert_eq!(run(&whole, &mut now, 200, 20), 200);
        assert!(run(&whole, &mut now, 50_000, 5) < 1000);
        let half = whole.for_half(now);
        assert!(run(&half, &mut now, 50_000, 5) < 2000);
        assert!(run(&half, &mut now, 50_000, 80) > 45_000);
    }
}
