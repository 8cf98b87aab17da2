//! Detects that the process has been paused, and that its request threads are busy or have hung.
//!
//! A timer on a thread pool measures how late that pool runs its tasks, as jHiccup and Hadoop's
//! `JvmPauseMonitor` do.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use freshet_host::{Host, Instant, Task, ThreadPool};
use parking_lot::Mutex;

use crate::timing::control::{
    BUSY_TICK_DELAY, HELD_REQUESTS_READ_WITHIN, HUNG_TICK_DELAY, LONG_PAUSE, PAUSE_DETECTOR_TICK,
    PAUSED_TICK_GAP,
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
    /// The ticks before and after the last pause. A pause that begins while another's requests are still being read
    /// counts as part of the other.
    pause: Mutex<Option<Range<Instant>>>,
    /// The time of the first tick after the last [`LONG_PAUSE`].
    woke_from_long_at: Mutex<Option<Instant>>,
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

    /// If a request that was received at this time may have waited out a pause, a time before that pause.
    pub fn held_since(&self, received_at: Instant) -> Option<Instant> {
        let pause = self.control.pause_as_of(*self.control.last.lock(), self.host.now())?;
        (received_at < pause.end + HELD_REQUESTS_READ_WITHIN).then_some(pause.start)
    }

    /// Like [`Self::may_have_held`], for a pause of any length that shows.
    pub fn may_have_held_briefly(&self, received_at: Instant) -> bool {
        self.held_since(received_at).is_some()
    }

    /// Whether a request that was received at this time may have waited out a long pause, in a socket or in a queue.
    pub fn may_have_held(&self, received_at: Instant) -> bool {
        self.control.gap() >= LONG_PAUSE
            || self
                .control
                .woke_from_long_at
                .lock()
                .is_some_and(|at| received_at < at + HELD_REQUESTS_READ_WITHIN)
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
        Arc::new(Self {
            host: host.clone(),
            last,
            pause: Mutex::default(),
            woke_from_long_at: Mutex::default(),
        })
    }

    /// The time between the last two ticks, or since the last one if that is longer.
    fn gap(&self) -> Duration {
        let (tick, gap) = *self.last.lock();
        gap.max(self.host.now() - tick)
    }

    /// The last pause, given the `last` tick and its gap. A pause lasts until one tick has come in time again.
    fn pause_as_of(&self, last: (Instant, Duration), now: Instant) -> Option<Range<Instant>> {
        let ((tick, gap), before) = (last, self.pause.lock().clone());
        if gap.max(now - tick) < PAUSED_TICK_GAP {
            return before;
        }
        let joined = before.filter(|it| tick < it.end + HELD_REQUESTS_READ_WITHIN);
        Some(joined.map_or(tick, |it| it.start)..now)
    }

    async fn run_forever(&self) -> ! {
        // The time that the node took to start must not count as a delay of the first tick.
        self.last.lock().0 = self.host.now();
        loop {
            self.host.sleep(PAUSE_DETECTOR_TICK).await;
            let now = self.host.now();
            let mut last = self.last.lock();
            if now - last.0 >= PAUSED_TICK_GAP {
                let pause = self.pause_as_of(*last, now);
                *self.pause.lock() = pause;
            }
            *last = (now, now - last.0);
            if last.1 >= LONG_PAUSE {
                *self.woke_from_long_at.lock() = Some(now);
            }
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
