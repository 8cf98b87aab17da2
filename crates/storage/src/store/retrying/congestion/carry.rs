//! How many earlier batches each object of the log may carry.
//!
//! The limit is in batches and not in bytes in flight. It then fixes the log's bandwidth at a
//! multiple of its records', and a slower store no longer gets more bytes. It is halved on
//! congestion and grows back with the square of the time. So it stays low between one
//! checkpoint and the next if each of those meets congestion.

use freshet_host::Instant;

use super::cut::LimitCut;
use crate::timing;

/// About what a healthy store's objects carry at the default rate of PUTs.
const USUAL_BATCHES: f64 = 4.0;

#[derive(Default)]
pub(super) struct CarryLimit(Option<LimitCut>);

impl CarryLimit {
    pub fn batches(&self, now: Instant) -> f64 {
        let growth = |cut: LimitCut| {
            USUAL_BATCHES * (now - cut.at).div_duration_f64(timing::CARRY_REGROWTH).powi(2)
        };
        self.0.map_or(f64::INFINITY, |cut| cut.to + growth(cut))
    }

    /// From 0 while there is no carry, to 1 when there is as much as usual.
    pub fn share(&self, now: Instant) -> f64 {
        (self.batches(now) / USUAL_BATCHES).min(1.0)
    }

    pub fn was_cut_recently(&self, now: Instant) -> bool {
        self.0.is_some_and(|cut| cut.is_recent(now))
    }

    pub fn halve(&mut self, now: Instant) {
        self.0 = Some(LimitCut { at: now, to: self.batches(now).min(USUAL_BATCHES) / 2.0 });
    }
}
