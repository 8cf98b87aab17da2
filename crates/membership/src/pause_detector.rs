//! Detects that the process has been paused, and that its request threads are busy or have hung.
//!
//! A timer on a thread pool measures how late that pool runs its tasks, as jHiccup and Hadoop's
//! `JvmPauseMonitor` do.

use std::sync::Arc;
use std::time::Duration;

use freshet_host::{Host, Instant, Task, ThreadPool};
use parking_lot::Mutex;

use crate::timing::control::{
    BUSY_TICK_DELAY, HUNG_TICK_DELAY, PAUSE_DETECTOR_TICK, PAUSED_TICK_GAP,
};

pub struct PauseDetector {
    host: Host,
    /// Clients' load cannot delay the control pool, so only a pause of the process delays this.
    control: Arc<Ticker>,
    requests: Arc<Ticker>,
}

/// A periodic timer on one thread pool.
struct Ticker {
    host: Host,
    /// The time of the last tick, and the gap between that tick and the one before.
    last: Mutex<(Instant, Duration)>,
}

impl PauseDetector {
    pub fn new(host: Host) -> Self {
        Self { control: Ticker::new(&host), requests: Ticker::new(&host), host }
    }

    /// Runs the timers until the tasks are dropped.
    pub fn start(&self) -> [Task<()>; 2] {
        [(ThreadPool::Control, &self.control), (ThreadPool::Requests, &self.requests)].map(
            |(pool, ticker)| {
                let ticker = ticker.clone();
                self.host.spawn(pool, async move { ticker.run_forever().await })
            },
        )
    }

    /// True from the first instant after a pause of the process, and for one tick from then. The
    /// node then has a backlog of old requests and has most likely been sealed, so it is not ready.
    pub fn was_just_paused(&self) -> bool {
        self.control.gap() >= PAUSED_TICK_GAP
    }

    pub fn is_busy(&self) -> bool {
        self.requests.gap() >= PAUSE_DETECTOR_TICK + BUSY_TICK_DELAY
    }

    pub fn is_hung(&self) -> bool {
        self.host.now() - self.requests.last.lock().0 >= PAUSE_DETECTOR_TICK + HUNG_TICK_DELAY
    }
}

impl Ticker {
    fn new(host: &Host) -> Arc<Self> {
        let last = Mutex::new((host.now(), PAUSE_DETECTOR_TICK));
        Arc::new(Self { host: host.clone(), last })
    }

    /// The time between the last two ticks, or since the last one if that is longer.
    fn gap(&self) -> Duration {
        let (tick, gap) = *self.last.lock();
        gap.max(self.host.now() - tick)
    }

    async fn run_forever(&self) -> ! {
        // The time that the node took to start must not count as a delay of the first tick.
        self.last.lock().0 = self.host.now();
        loop {
            self.host.sleep(PAUSE_DETECTOR_TICK).await;
            let now = self.host.now();
            let mut last = self.last.lock();
            *last = (now, now - last.0);
        }
    }
}

#[cfg(test)]
mod tests {
    use freshet_host::RealMachine;
    use futures::FutureExt;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_node_that_was_slow_to_start_is_not_busy() {
        let host = Host::new(RealMachine::on_current_runtime());
        let pause_detector = PauseDetector::new(host.clone());
        host.sleep(BUSY_TICK_DELAY * 2).await;
        host.timeout(PAUSE_DETECTOR_TICK * 3 / 2, pause_detector.requests.run_forever()).await;
        assert!(!pause_detector.is_busy());
    }

    #[tokio::test(start_paused = true)]
    async fn a_pause_shows_before_anything_has_run_and_passes_by_itself() {
        let host = Host::new(RealMachine::on_current_runtime());
        let pause_detector = PauseDetector::new(host.clone());
        let mut running = pause_detector.control.run_forever().boxed();
        host.timeout(PAUSED_TICK_GAP * 2, &mut running).await;
        assert!(!pause_detector.was_just_paused());
        host.sleep(PAUSED_TICK_GAP).await;
        assert!(pause_detector.was_just_paused());
        host.timeout(PAUSE_DETECTOR_TICK / 2, &mut running).await;
        assert!(pause_detector.was_just_paused());
        host.timeout(PAUSE_DETECTOR_TICK, &mut running).await;
        assert!(!pause_detector.was_just_paused());
    }
}
