//! How long requests of one kind take when nothing queues, and so which of them are late.

use std::time::Duration;

use crate::timing;

/// The latency of a request up to this size says little of bandwidth.
const SMALL_BYTES: u64 = 256 << 10;
const SAMPLES: usize = 16;

pub(super) struct LatencyEstimator {
    /// A low estimate of the lower quartile of small requests. The minimum, which LEDBAT uses,
    /// says too little about a store whose own latency spreads over a factor of five.
    pub baseline: Duration,
    samples: Vec<Duration>,
    /// What a timeout allows for each byte. It follows the slowest recent transfers.
    time_per_byte: Duration,
}

impl Default for LatencyEstimator {
    fn default() -> Self {
        Self {
            baseline: timing::HIGHEST_BASELINE,
            samples: Vec::new(),
            time_per_byte: timing::TRANSFER_PER_BYTE,
        }
    }
}

impl LatencyEstimator {
    /// A request that takes longer than this is late.
    pub fn late_after(&self, bytes: u64) -> Duration {
        self.baseline * 2
            + timing::LATENESS_MARGIN
            + timing::transfer(timing::TRANSFER_PER_BYTE, bytes)
    }

    /// An attempt that takes longer than this may have been lost.
    pub fn timeout(&self, bytes: u64) -> Duration {
        timing::ATTEMPT_TIMEOUT + timing::transfer(self.time_per_byte, bytes)
    }

    /// Learns from a request that was answered.
    pub fn learn(&mut self, bytes: u64, took: Duration) {
        if bytes > SMALL_BYTES {
            let transfer = took.saturating_sub(self.late_after(0));
            let wanted = transfer.mul_f64(3.0 / bytes as f64).max(self.time_per_byte * 15 / 16);
            self.time_per_byte =
                wanted.clamp(timing::TRANSFER_PER_BYTE, timing::LONGEST_TRANSFER_PER_BYTE);
            return;
        }
        self.samples.push(took);
        if self.samples.len() == SAMPLES {
            self.samples.sort_unstable();
            self.follow(self.samples[SAMPLES / 4 - 1]);
            self.samples.clear();
        }
    }

    /// The baseline falls within seconds and rises over minutes, so that a queue is not taken for
    /// the store's own latency, and yet a store that has become slower for good is accepted.
    fn follow(&mut self, quartile: Duration) {
        let fall = self.baseline.saturating_sub(quartile) / 4;
        let rise =
            quartile.saturating_sub(self.baseline).min(timing::LARGEST_BASELINE_EXCESS) / 128;
        self.baseline = (self.baseline + rise - fall)
            .min(quartile * 2)
            .clamp(timing::LOWEST_BASELINE, timing::HIGHEST_BASELINE);
    }
}

/// The longest that these bytes are expected to take, however congested the store is.
pub(super) fn longest_transfer(bytes: u64) -> Duration {
    timing::transfer(timing::LONGEST_TRANSFER_PER_BYTE, bytes)
}
