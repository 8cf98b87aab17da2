//! A node's watch on its own threads: whether the process has been paused, and whether the threads
//! that serve requests are busy or have hung. A timer on each lane measures how late that lane runs.

use std::time::Duration;

use freshet_host::{Host, Instant};
use parking_lot::Mutex;

const TICK: Duration = Duration::from_millis(500);
/// A gap between the vital lane's ticks that shows that the whole process was paused.
const PAUSE: Duration = Duration::from_millis(1500);
/// A delay of the live lane's tick that shows that the node is busy.
const BUSY: Duration = Duration::from_millis(200);
/// One that shows that it has hung. However busy a node is, its tasks take turns far more often.
const HUNG: Duration = Duration::from_secs(4);

pub(crate) struct PauseDetector {
    host: Host,
    pub vital: Ticker,
    pub live: Ticker,
}

/// A timer on one lane.
pub(crate) struct Ticker {
    host: Host,
    /// The last tick, and the time between that and the one before.
    last: Mutex<(Instant, Duration)>,
}

impl PauseDetector {
    pub fn new(host: Host) -> Self {
        let ticker = || Ticker { host: host.clone(), last: Mutex::new((host.now(), TICK)) };
        Self { vital: ticker(), live: ticker(), host }
    }

    /// False from the first instant after a pause, and for a tick from then. The node then has a pile
    /// of old requests, and has most likely been sealed, so it is not ready however well it feels.
    pub fn is_steady(&self) -> bool {
        self.vital.gap() < PAUSE
    }

    pub fn is_busy(&self) -> bool {
        self.live.gap() >= TICK + BUSY
    }

    pub fn is_hung(&self) -> bool {
        self.host.now() - self.live.last.lock().0 >= TICK + HUNG
    }
}

impl Ticker {
    /// The time between the last two ticks, or since the last one if that is longer.
    fn gap(&self) -> Duration {
        let (tick, gap) = *self.last.lock();
        gap.max(self.host.now() - tick)
    }

    pub async fn run(&self) {
        // The time that the node took to start is no delay of a tick.
        self.last.lock().0 = self.host.now();
        loop {
            self.host.sleep(TICK).await;
            let (now, mut last) = (self.host.now(), self.last.lock());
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
        host.sleep(BUSY * 2).await;
        host.timeout(TICK * 3 / 2, pause_detector.live.run()).await;
        assert!(!pause_detector.is_busy());
    }

    #[tokio::test(start_paused = true)]
    async fn a_pause_shows_before_anything_has_run_and_passes_by_itself() {
        let host = Host::new(RealMachine::on_current_runtime());
        let pause_detector = PauseDetector::new(host.clone());
        let mut running = pause_detector.vital.run().boxed();
        host.timeout(PAUSE * 2, &mut running).await;
        assert!(pause_detector.is_steady());
        host.sleep(PAUSE).await;
        assert!(!pause_detector.is_steady());
        host.timeout(TICK / 2, &mut running).await;
        assert!(!pause_detector.is_steady());
        host.timeout(TICK, &mut running).await;
        assert!(pause_detector.is_steady());
    }
}
