//! The congestion window of one priority class: the bytes that it may have in flight.

use freshet_host::Instant;

use super::cut::LimitCut;
use super::policy::ClassPolicy;

/// The largest window that slow start reaches, in bytes.
const LARGEST: f64 = 512e6;

pub(super) struct CongestionWindow {
    policy: ClassPolicy,
    cut: Option<LimitCut>,
    /// An upper bound that follows the window's use, so that a burst begins with a slow start (RFC
    /// 7661).
    ceiling: f64,
    /// The recent peak of bytes in flight, which decays with each round.
    peak: f64,
}

impl CongestionWindow {
    pub fn new(policy: ClassPolicy) -> Self {
        let ceiling = policy.initial_window as f64;
        Self { policy, cut: None, ceiling, peak: 0.0 }
    }

    pub fn bytes(&self, now: Instant) -> u64 {
        self.cut.map_or(self.ceiling, |cut| cut.limit(now).min(self.ceiling)) as u64
    }

    pub fn was_cut_recently(&self, now: Instant) -> bool {
        self.cut.is_some_and(|cut| cut.is_recent(now))
    }

    /// Whether the window was recently cut to its minimum.
    pub fn is_exhausted(&self, now: Instant) -> bool {
        self.cut.is_some_and(|cut| cut.is_recent(now) && cut.to <= self.policy.least_window as f64)
    }

    pub fn note_in_flight(&mut self, bytes: u64) {
        self.peak = self.peak.max(bytes as f64);
    }

    /// Adjusts the ceiling to the use. `rounds` have passed since the last call.
    pub fn end_round(&mut self, rounds: f64, in_flight: u64, may_grow: bool) {
        let initial = self.policy.initial_window as f64;
        self.peak = (self.peak * 0.8_f64.powf(rounds)).max(in_flight as f64);
        let wanted = (2.0 * self.peak).min(LARGEST).max(initial);
        if wanted < self.ceiling || may_grow {
            self.ceiling = wanted;
        }
    }

    /// Halves what is in use, since halving a window that is mostly unused would change nothing.
    pub fn halve(&mut self, now: Instant) {
        self.cut_to(now, self.peak.min(self.bytes(now) as f64) / 2.0);
    }

    /// Cuts the window because a more important class is congested. The cut is bounded, so that one
    /// false alarm there costs an idle class little.
    pub fn make_way(&mut self, now: Instant) {
        let bytes = self.bytes(now) as f64;
        self.cut_to(now, self.peak.clamp(bytes / 4.0, bytes) / 2.0);
    }

    fn cut_to(&mut self, at: Instant, bytes: f64) {
        self.cut = Some(LimitCut { at, to: bytes.max(self.policy.least_window as f64) });
    }
}
