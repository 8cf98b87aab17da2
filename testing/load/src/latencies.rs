//! A histogram of durations that can be saved, and added to another.

use std::ops::AddAssign;
use std::time::Duration;

use hdrhistogram::Histogram;
use serde::{Deserialize, Serialize};

/// Durations in microseconds, to `DIGITS` significant digits.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(from = "Vec<(u64, u64)>", into = "Vec<(u64, u64)>")]
pub struct Latencies<const DIGITS: u8 = 3>(Histogram<u64>);

impl<const DIGITS: u8> Latencies<DIGITS> {
    pub fn record(&mut self, latency: Duration) {
        self.record_many(latency, 1);
    }

    pub fn record_many(&mut self, latency: Duration, count: u64) {
        self.0.record_n(latency.as_micros() as u64, count).expect("the histogram grows to fit");
    }

    pub fn count(&self) -> u64 {
        self.0.len()
    }

    /// The duration that `percent` of all were within, or none if nothing was recorded.
    pub fn percentile_ms(&self, percent: f64) -> Option<f64> {
        (!self.0.is_empty()).then(|| self.0.value_at_percentile(percent) as f64 / 1e3)
    }
}

impl<const DIGITS: u8> Default for Latencies<DIGITS> {
    fn default() -> Self {
        Self(Histogram::new(DIGITS).expect("at most five digits"))
    }
}

impl<const DIGITS: u8> AddAssign for Latencies<DIGITS> {
    fn add_assign(&mut self, other: Self) {
        self.0 += other.0;
    }
}

impl<const DIGITS: u8> From<Vec<(u64, u64)>> for Latencies<DIGITS> {
    fn from(counts: Vec<(u64, u64)>) -> Self {
        let mut latencies = Self::default();
        for (micros, count) in counts {
            latencies.0.record_n(micros, count).expect("the histogram grows to fit");
        }
        latencies
    }
}

impl<const DIGITS: u8> From<Latencies<DIGITS>> for Vec<(u64, u64)> {
    fn from(latencies: Latencies<DIGITS>) -> Self {
        let buckets = latencies.0.iter_recorded();
        buckets.map(|bucket| (bucket.value_iterated_to(), bucket.count_at_value())).collect()
    }
}
