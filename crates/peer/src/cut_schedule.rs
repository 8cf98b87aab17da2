//! The times at which an owner cuts its WAL batches, in a form that its relays can predict.

use std::time::Duration;

use freshet_host::Instant;
use serde::{Deserialize, Serialize};

/// When the next batch is due, and what decides the times of the later ones.
///
/// Each interval is jittered by an eighth. Without jitter, nodes keep their phases, and at a store
/// that throttles, the same one always comes first (the phase effects of Floyd and Jacobson, 1992).
/// The jitter is pseudorandom, so whoever has a copy of the schedule computes the same times.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CutSchedule {
    pub next_cut: Instant,
    /// The mean time between cuts.
    pub interval: Duration,
    /// The state of the generator of the jitter.
    pub seed: u32,
}

/// A `CutSchedule` on its way to another node, which has another clock.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct CutForecast {
    next_cut_in: Duration,
    interval: Duration,
    seed: u32,
}

impl CutSchedule {
    /// Moves `next_cut` on by one jittered interval.
    pub fn advance(&mut self) {
        // A linear congruential generator, with the constants of Numerical Recipes.
        self.seed = self.seed.wrapping_mul(1_664_525).wrapping_add(1_013_904_223);
        let jitter = self.interval / 4 / 1024 * (self.seed >> 22);
        self.next_cut = self.next_cut + (self.interval - self.interval / 8) + jitter;
    }

    pub fn to_forecast(self, now: Instant) -> CutForecast {
        CutForecast { next_cut_in: self.next_cut - now, interval: self.interval, seed: self.seed }
    }
}

impl CutForecast {
    /// The schedule by the receiver's clock. It is late by the time that the forecast took to arrive.
    pub fn to_schedule(self, now: Instant) -> CutSchedule {
        CutSchedule { next_cut: now + self.next_cut_in, interval: self.interval, seed: self.seed }
    }
}
