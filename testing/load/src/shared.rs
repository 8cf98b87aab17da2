//! The state that all the workers of a load share, across its threads.

use std::sync::OnceLock;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Instant, SystemTime};

use tokio::sync::{Barrier, SetOnce, watch};
use tokio_util::sync::CancellationToken;

use crate::balancer::Backend;
use crate::plan::Plan;

pub struct Shared {
    pub plan: Plan,
    pub backends: watch::Receiver<Vec<Backend>>,
    /// The rate of appends as a multiple of the plan's. These are the bits of an `f64`.
    pub speed: AtomicU64,
    pub start: SetOnce<Instant>,
    pub measured_from: OnceLock<Instant>,
    /// No more appends become due.
    pub stopped: CancellationToken,
    pub all_stopped: Barrier,
    /// An answer was wrong, or the load was dropped. The workers leave at once.
    pub failed: CancellationToken,
    pub acknowledged: AtomicU64,
    /// One moment on both clocks.
    pub origin: (Instant, SystemTime),
}

impl Shared {
    pub fn measures(&self, due: Instant) -> bool {
        self.measured_from.get().is_some_and(|&from| due >= from)
    }

    pub fn speed(&self) -> f64 {
        f64::from_bits(self.speed.load(Ordering::Relaxed))
    }

    pub fn unix_second(&self, moment: Instant) -> u64 {
        let time = self.origin.1 + (moment - self.origin.0);
        time.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_secs()
    }
}
