//! The requests of one priority class: those that wait for their turn, and those in flight.

use std::collections::BTreeMap;
use std::time::Duration;

use freshet_admission::Tenant;
use freshet_host::Instant;
use tokio::sync::oneshot;

use super::latency::longest_transfer;
use super::pacer::RatePacer;
use super::policy::{ClassPolicy, REQUEST_BYTES};
use super::queue::{AttemptId, AttemptQueue};
use super::signal::DelaySignal;
use super::window::CongestionWindow;
use crate::StorePriority;

pub(super) struct PriorityClass {
    policy: ClassPolicy,
    pub signal: DelaySignal,
    pub window: CongestionWindow,
    pub pacer: RatePacer,
    pub queue: AttemptQueue<(AttemptPlan, oneshot::Sender<()>)>,
    /// The attempts in flight, each with the time at which it was sent.
    in_flight: BTreeMap<AttemptId, (AttemptPlan, Instant)>,
    in_flight_bytes: u64,
}

/// The size and the deadlines of one attempt, which are fixed when it is queued.
#[derive(Clone, Copy)]
pub(super) struct AttemptPlan {
    pub body_bytes: u64,
    /// The latency beyond which the attempt is late. `None` if its latency says nothing of
    /// congestion.
    pub late_after: Option<Duration>,
    /// The timeout on a store that is not congested.
    pub timeout: Duration,
}

impl AttemptPlan {
    /// The timeout, extended while there is a `queueing_delay`: an attempt is then far more likely
    /// to be slow than lost.
    pub fn timeout_given(&self, queueing_delay: Option<Duration>) -> Duration {
        let extra = |delay| delay * 2 + longest_transfer(self.body_bytes);
        self.timeout + queueing_delay.map_or(Duration::ZERO, extra)
    }

    fn window_bytes(&self) -> u64 {
        REQUEST_BYTES + self.body_bytes
    }
}

impl PriorityClass {
    pub fn new(priority: StorePriority) -> Self {
        let policy = ClassPolicy::of(priority);
        Self {
            policy,
            signal: DelaySignal::default(),
            window: CongestionWindow::new(policy),
            pacer: RatePacer::new(policy),
            queue: AttemptQueue::new(policy.order),
            in_flight: BTreeMap::new(),
            in_flight_bytes: 0,
        }
    }

    pub fn waiting(&self) -> usize {
        self.queue.len()
    }

    /// How many attempts have been in flight for long enough to be late.
    pub fn late(&self, now: Instant) -> usize {
        let is_late = |(attempt, sent): &&(AttemptPlan, Instant)| {
            attempt.late_after.is_some_and(|limit| now - *sent > limit)
        };
        self.in_flight.values().filter(is_late).count()
    }

    pub fn enqueue(
        &mut self,
        id: AttemptId,
        attempt: AttemptPlan,
        requesters: &[Tenant],
    ) -> oneshot::Receiver<()> {
        let (admit, admitted) = oneshot::channel();
        self.queue.push(id, (attempt, admit), requesters);
        admitted
    }

    /// Admits the attempts whose turn has come. The last may overshoot the window, so that one of
    /// any size gets its turn.
    pub fn dispatch(&mut self, now: Instant) {
        while self.waiting() > 0 && self.has_room(now) {
            let Some((id, (attempt, admit))) = self.queue.pop() else { break };
            self.pacer.take_turn(now);
            self.in_flight.insert(id, (attempt, now));
            self.in_flight_bytes += attempt.window_bytes();
            self.window.note_in_flight(self.in_flight_bytes);
            let _ = admit.send(());
        }
    }

    fn has_room(&self, now: Instant) -> bool {
        self.in_flight_bytes < self.window.bytes(now)
            && self.in_flight.len() < self.policy.most_requests
            && self.pacer.wait(now, 0).is_zero()
    }

    pub fn remove(&mut self, id: AttemptId) {
        self.queue.remove(id);
        if let Some((attempt, _)) = self.in_flight.remove(&id) {
            self.in_flight_bytes -= attempt.window_bytes();
        }
    }

    /// Says whether this class has met congestion. `rounds` have passed since the last call.
    pub fn end_round(&mut self, now: Instant, rounds: f64, delay: Option<Duration>) -> bool {
        self.in_flight.retain(|_, (attempt, sent)| {
            let age = now - *sent;
            // Under heavy congestion few requests end, so those still in flight are samples too.
            if attempt.late_after.is_some_and(|limit| limit < age && age <= attempt.timeout) {
                self.signal.sample(attempt.body_bytes, true);
            }
            // Attempts that have timed out leave the window, so that lost ones do not block the
            // rest.
            let has_timed_out = age > attempt.timeout_given(delay);
            if has_timed_out {
                self.in_flight_bytes -= attempt.window_bytes();
            }
            !has_timed_out
        });
        self.pacer.end_round(now);
        self.window.end_round(rounds, self.in_flight_bytes, self.signal.is_mostly_prompt());
        self.signal.take_is_congested()
    }
}
