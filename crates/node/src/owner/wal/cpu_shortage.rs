//! Tells from the WAL writer's own timers whether the node is short of CPU time.
//!
//! A batch costs three PUTs and two GETs in three log buckets, and each copy that is carried costs
//! its bytes three times. That buys latency while the threads have time to spare. Once tasks queue
//! for the threads, it only lengthens the queue, so the writer economises.

use freshet_host::Instant;

use crate::timing::owner::{CPU_SHORTAGE_HOLD, WAL_TIMER_LATE_AFTER};

/// The share of late timers is a moving average over about this many.
const AVERAGED_TIMERS: f64 = 16.0;
/// The share of late timers that shows a shortage. It takes five in a row, so one stall is none.
const SHORTAGE_ABOVE_LATE_SHARE: f64 = 0.25;

#[derive(Default)]
pub(super) struct CpuShortage {
    late_share: f64,
    lasts_until: Instant,
}

impl CpuShortage {
    /// Notes that the writer runs `now`, after a timer that was due at `due`.
    pub fn note_timer(&mut self, now: Instant, due: Instant) {
        let sample = if now - due > WAL_TIMER_LATE_AFTER { 1.0 } else { 0.0 };
        self.late_share += (sample - self.late_share) / AVERAGED_TIMERS;
        if self.late_share > SHORTAGE_ABOVE_LATE_SHARE {
            if !self.is_on(now) {
                tracing::info!("short of CPU time; writing fewer batches to the log buckets");
            }
            self.lasts_until = now + CPU_SHORTAGE_HOLD;
        }
    }

    pub fn is_on(&self, now: Instant) -> bool {
        now < self.lasts_until
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    /// A writer's view after timers that all fell due at the start, and were so many milliseconds late.
    fn after(late_ms: impl IntoIterator<Item = u64>) -> CpuShortage {
        let mut shortage = CpuShortage::default();
        let due = Instant::default();
        for late in late_ms {
            shortage.note_timer(due + Duration::from_millis(late), due);
        }
        shortage
    }

    #[test]
    fn coarse_timers_and_occasional_stalls_are_no_shortage() {
        let late_ms = (0..1000).map(|timer| if timer % 10 == 0 { 500 } else { 2 });
        assert!(!after(late_ms).is_on(Instant::default()));
    }

    #[test]
    fn a_shortage_outlasts_the_relief_that_it_brings_and_then_ends() {
        let shortage = after([5; 8].into_iter().chain([0; 100]));
        assert!(shortage.is_on(Instant::default() + CPU_SHORTAGE_HOLD / 2));
        assert!(!shortage.is_on(Instant::default() + CPU_SHORTAGE_HOLD * 2));
    }
}
