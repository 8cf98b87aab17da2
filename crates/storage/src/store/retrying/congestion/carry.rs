//! How many earlier batches each object of the log may carry. The copies that make a batch durable are
//! carried whatever this limit is.
//!
//! The limit counts batches, not bytes in flight. So the WAL's bandwidth stays a fixed multiple of
//! the rate of appends, and does not grow when the store slows down. The limit is halved on
//! congestion, and grows back with the cube of the time since, as CUBIC's window does: it stays low
//! while a narrow store keeps cutting it, and is soon whole once that is over.

use freshet_host::Instant;

use super::cut::LimitCut;
use crate::timing;

/// About how many batches an object carries on a healthy store, at the default rate of PUTs.
const USUAL_BATCHES: f64 = 4.0;

#[derive(Default)]
pub(super) struct CarryLimit {
    cut: Option<LimitCut>,
}

impl CarryLimit {
    pub fn batches(&self, now: Instant) -> f64 {
        let growth = |cut: LimitCut| {
            USUAL_BATCHES * (now - cut.at).div_duration_f64(timing::CARRY_REGROWTH).powi(3)
        };
        self.cut.map_or(f64::INFINITY, |cut| cut.to + growth(cut))
    }

    /// From 0 while there is no carry, to 1 when there is as much as usual.
    pub fn share(&self, now: Instant) -> f64 {
        (self.batches(now) / USUAL_BATCHES).min(1.0)
    }

    pub fn was_cut_recently(&self, now: Instant) -> bool {
        self.cut.is_some_and(|cut| cut.is_recent(now))
    }

    pub fn halve(&mut self, now: Instant) {
        self.cut = Some(LimitCut { at: now, to: self.batches(now).min(USUAL_BATCHES) / 2.0 });
    }
}
