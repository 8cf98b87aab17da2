//! For how long a door lets requests gather in its sockets.
//!
//! Most of a small turn's cost is the turn's: a thread is woken, and finds neither the code nor the tables in its core's
//! cache. A *write*, which is a request with a body, then waits a hundred times as long for the store. So a door that has
//! many slow writes reads its sockets only every few milliseconds.
//!
//! That would hold back a client that *converses*: one that waits for a quick response or for a window before it sends
//! more. So after each step of a conversation, the door does not gather for as long as a near client takes to go on.

use std::time::Duration;

use freshet_host::Instant;

use crate::timing::{GATHERING_WINDOW, LEAST_GATHERING, MOST_GATHERING};

/// Gathering lasts at most this part of the time that writes take.
const LATENCY_DIVISOR: u32 = 32;
/// The writes that are to gather for a turn. More would save little.
const ENOUGH_WRITES: u32 = 64;
/// With fewer, the door would be woken as often as it is without gathering.
const FEWEST_WRITES: u32 = 2;

#[derive(Default)]
pub(crate) struct GatheringMeter {
    window_began: Instant,
    /// The writes that have been answered since then, and the time that they have taken in all.
    writes: u32,
    latency: Duration,
    /// What the last whole window allows.
    allowed: Option<Duration>,
    conversing_until: Instant,
}

impl GatheringMeter {
    pub fn note_write(&mut self, latency: Duration) {
        self.writes += 1;
        // One that has sat out a failover says nothing of the others.
        self.latency += latency.min(MOST_GATHERING * LATENCY_DIVISOR * 2);
    }

    pub fn note_conversation(&mut self, now: Instant) {
        self.conversing_until = now + MOST_GATHERING;
    }

    /// How long after `now` the sockets are to be read again. `None` if requests are not to gather.
    pub fn gathering_time(&mut self, now: Instant) -> Option<Duration> {
        let passed = now - self.window_began;
        if passed >= GATHERING_WINDOW {
            self.allowed = self.allowed_after(passed);
            (self.window_began, self.writes, self.latency) = (now, 0, Duration::ZERO);
        }
        self.allowed.filter(|_| now >= self.conversing_until)
    }

    fn allowed_after(&self, window: Duration) -> Option<Duration> {
        let between_writes = window.checked_div(self.writes)?;
        let time = (self.latency / self.writes / LATENCY_DIVISOR)
            .min(between_writes * ENOUGH_WRITES)
            .min(MOST_GATHERING);
        (time >= LEAST_GATHERING.max(between_writes * FEWEST_WRITES)).then_some(time)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const END: Instant = Instant(GATHERING_WINDOW);

    fn meter(writes_per_s: u32, latency_ms: u64) -> GatheringMeter {
        let mut meter = GatheringMeter::default();
        for _ in 0..(GATHERING_WINDOW * writes_per_s).as_secs() {
            meter.note_write(Duration::from_millis(latency_ms));
        }
        meter
    }

    #[test]
    fn requests_gather_only_if_enough_come_and_their_wait_is_small_beside_the_stores() {
        let millis = |rate, latency_ms| {
            meter(rate, latency_ms).gathering_time(END).map(|it| it.as_secs_f32() * 1000.0)
        };
        assert_eq!(millis(5_000, 130), Some(4.0));
        assert_eq!(millis(5_000, 3_000), Some(4.0));
        assert_eq!(millis(5_000, 64), Some(2.0));
        assert_eq!(millis(32_000, 130), Some(2.0));
        assert_eq!([millis(0, 130), millis(200, 130)], [None; 2], "a quiet door");
        assert_eq!(millis(5_000, 25), None, "log buckets");
        assert_eq!(millis(60_000, 130), None, "a tick brings enough");
    }

    #[test]
    fn gathering_pauses_for_a_conversation_and_ends_with_the_writes() {
        let mut meter = meter(5_000, 130);
        meter.note_conversation(END);
        assert_eq!(meter.gathering_time(END), None);
        assert_eq!(meter.gathering_time(END + MOST_GATHERING), Some(MOST_GATHERING));
        assert_eq!(meter.gathering_time(END + GATHERING_WINDOW), None);
    }
}
