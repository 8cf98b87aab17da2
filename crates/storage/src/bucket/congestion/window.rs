//! The congestion window of one priority class: the bytes that it may have in flight.

use freshet_host::Instant;

use super::cut::Cut;
use super::policy::Policy;

/// A verdict takes this many samples, of which [`LATE_SHARE`] must be late. A healthy store has
/// a long tail and loses requests, but only a queue delays nearly all of them.
const SAMPLES: f64 = 16.0;
const LATE_SHARE: f64 = 0.8;
/// Slow start takes a window no further than this many times its initial size.
const MOST_GROWTH: f64 = 8.0;

pub(super) struct Window {
    policy: Policy,
    cut: Option<Cut>,
    /// Follows the use of the window, so that a burst begins with a slow start (RFC 7661).
    ceiling: f64,
    /// The most bytes in flight of late.
    peak: f64,
    samples: f64,
    late_samples: f64,
}

impl Window {
    pub fn new(policy: Policy) -> Self {
        let ceiling = policy.initial_window as f64;
        Self { policy, cut: None, ceiling, peak: 0.0, samples: 0.0, late_samples: 0.0 }
    }

    pub fn bytes(&self, now: Instant) -> u64 {
        self.cut.map_or(self.ceiling, |cut| cut.limit(now).min(self.ceiling)) as u64
    }

    pub fn was_cut_recently(&self, now: Instant) -> bool {
        self.cut.is_some_and(|cut| cut.is_recent(now))
    }

    /// Whether the last cut was recent and went as far as any can.
    pub fn is_exhausted(&self, now: Instant) -> bool {
        self.cut.is_some_and(|cut| cut.is_recent(now) && cut.to <= self.policy.least_window as f64)
    }

    pub fn note_in_flight(&mut self, bytes: u64) {
        self.peak = self.peak.max(bytes as f64);
    }

    pub fn sample(&mut self, is_late: bool) {
        self.samples += 1.0;
        self.late_samples += f64::from(is_late);
    }

    /// Says whether the samples show congestion. `rounds` have passed since the last call.
    pub fn end_round(&mut self, rounds: f64, in_flight: u64) -> bool {
        let initial = self.policy.initial_window as f64;
        self.peak = (self.peak * 0.8_f64.powf(rounds)).max(in_flight as f64);
        let wanted = (2.0 * self.peak).clamp(initial, MOST_GROWTH * initial);
        if wanted < self.ceiling || self.late_samples < self.samples / 2.0 {
            self.ceiling = wanted;
        }
        if self.samples < SAMPLES {
            return false;
        }
        // Half a verdict's worth is kept, which smooths the next and brings it sooner.
        let late_share = self.late_samples / self.samples;
        self.samples = SAMPLES / 2.0;
        self.late_samples = late_share * self.samples;
        late_share >= LATE_SHARE
    }

    /// Halves what is in use, since halving a window that is mostly unused would change nothing.
    pub fn halve(&mut self, now: Instant) {
        self.cut_to(now, self.peak.min(self.bytes(now) as f64) / 2.0);
    }

    /// Makes way for a more important class. One false alarm there costs an idle class little.
    pub fn make_way(&mut self, now: Instant) {
        let bytes = self.bytes(now) as f64;
        self.cut_to(now, self.peak.clamp(bytes / 4.0, bytes) / 2.0);
    }

    fn cut_to(&mut self, at: Instant, bytes: f64) {
        self.cut = Some(Cut { at, to: bytes.max(self.policy.least_window as f64) });
    }
}
