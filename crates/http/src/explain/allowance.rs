//! A token bucket for log lines and traces. While it is empty, threads only read it.

use std::sync::LazyLock;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

static START: LazyLock<Instant> = LazyLock::new(Instant::now);

pub struct ReportAllowance {
    interval_us: u64,
    burst: u64,
    /// When the bucket will be full again, in microseconds since [`START`].
    full_at_us: AtomicU64,
}

impl ReportAllowance {
    pub const fn new(interval: Duration, burst: u64) -> Self {
        Self { interval_us: interval.as_micros() as u64, burst, full_at_us: AtomicU64::new(0) }
    }

    pub fn is_spent(&self) -> bool {
        self.full_at_us.load(Relaxed) > now_us() + (self.burst - 1) * self.interval_us
    }

    /// Takes a token. Threads that have together found the last one run up a debt, so the rate still holds.
    pub fn take(&self) {
        self.full_at_us.fetch_max(now_us(), Relaxed);
        self.full_at_us.fetch_add(self.interval_us, Relaxed);
    }
}

fn now_us() -> u64 {
    START.elapsed().as_micros() as u64
}
