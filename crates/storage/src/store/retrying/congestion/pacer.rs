//! The request rate of one priority class, which has a limit only while the store refuses requests.
//!
//! Each class has its own, because stores throttle by prefix and by kind of request.

use std::time::Duration;

use freshet_host::Instant;

use super::cut::LimitCut;
use super::policy::ClassPolicy;
use crate::{StoreError, timing};

/// The outcomes needed before the rate is reconsidered.
const OUTCOMES: u32 = 8;

pub(super) struct RatePacer {
    policy: ClassPolicy,
    /// The last cut of the rate, in requests a second.
    cut: Option<LimitCut>,
    next_turn: Instant,
    /// Whether the rate grows with each success, as in TCP's slow start. It does after a cut for an
    /// outage, which says nothing of the rate that the store can take.
    in_slow_start: bool,
    outcomes: OutcomeCounts,
}

#[derive(Default)]
struct OutcomeCounts {
    since: Option<Instant>,
    accepted: u32,
    throttled: u32,
    failed: u32,
}

impl RatePacer {
    pub fn new(policy: ClassPolicy) -> Self {
        let (next_turn, outcomes) = Default::default();
        Self { policy, cut: None, next_turn, in_slow_start: false, outcomes }
    }

    pub fn was_cut_recently(&self, now: Instant) -> bool {
        self.cut.is_some_and(|cut| cut.is_recent(now))
    }

    /// How long a request must wait for its turn, with `ahead` others before it.
    pub fn wait(&self, now: Instant, ahead: usize) -> Duration {
        (self.next_turn + self.interval(now) * ahead as u32) - now
    }

    pub fn take_turn(&mut self, now: Instant) {
        let earliest = Instant(now.0.saturating_sub(timing::PACER_BURST));
        self.next_turn = self.next_turn.max(earliest) + self.interval(now);
    }

    pub fn pause_until(&mut self, moment: Instant) {
        self.next_turn = self.next_turn.max(moment);
    }

    pub fn interval(&self, now: Instant) -> Duration {
        self.cut.map_or(Duration::ZERO, |cut| Duration::from_secs_f64(1.0 / cut.limit(now)))
    }

    pub fn count(&mut self, now: Instant, error: Option<&StoreError>) {
        self.outcomes.since.get_or_insert(now);
        match error {
            Some(StoreError::Throttled(_)) => {
                self.outcomes.throttled += 1;
                self.in_slow_start &= self.outcomes.accepted == 0;
            }
            // A denial says nothing of load, and one object's must not slow the reads of others.
            Some(StoreError::Denied(_)) => {}
            Some(error) if error.is_failure() => self.outcomes.failed += 1,
            _ => {
                self.outcomes.accepted += 1;
                if let Some(cut) = self.cut.as_mut().filter(|_| self.in_slow_start) {
                    cut.to *= 1.5;
                }
            }
        }
    }

    /// Slows down to the rate that the store accepted, if it throttled too many or accepted none.
    pub fn end_round(&mut self, now: Instant) {
        let OutcomeCounts { since: Some(since), accepted, throttled, failed } = self.outcomes
        else {
            return;
        };
        let is_refused = throttled > 0 && accepted > 0 && self.policy.shares_prefix;
        if accepted + throttled + failed < if is_refused { OUTCOMES / 2 } else { OUTCOMES } {
            return;
        }
        self.outcomes = OutcomeCounts::default();
        let tolerated = f64::from(accepted) * self.policy.attempts_per_accept;
        if accepted == 0 || f64::from(accepted + throttled) > tolerated {
            let rate =
                f64::from(accepted) / (now - since).max(timing::CONGESTION_ROUND).as_secs_f64();
            self.in_slow_start = accepted == 0 && self.was_cut_recently(now);
            let kept = rate * self.policy.kept_rate_share;
            self.cut = Some(LimitCut { at: now, to: kept.max(self.policy.least_rate) });
        }
    }
}
