//! The congestion controller, which decides when each of a node's requests goes to the store.
//!
//! Many nodes share one store and do not coordinate, so each reads congestion off its own requests.
//! Each priority class has a *window* of bytes in flight, which is cut when nearly all of its
//! requests are late (a delay signal, as in TCP Vegas and LEDBAT), and a *pacer*, whose rate is cut
//! when the store throttles. A cut of one window also cuts those of the less important classes.
//! Requests that have to wait are queued fairly by tenant.
//! Redundancy is paid from spare capacity: spare copies and hedges are the first to go.
//!
//! `journal/decisions/store-congestion.md` has the measurements, and what else was tried.

mod carry;
mod class;
mod cut;
mod latency;
mod pacer;
mod policy;
mod queue;
mod signal;
mod window;

use std::sync::Arc;
use std::time::Duration;

use freshet_host::{Event, Host, Instant, ThreadPool};
use parking_lot::{Mutex, MutexGuard};

use self::carry::CarryLimit;
use self::class::{AttemptPlan, PriorityClass};
use self::latency::LatencyEstimator;
use self::queue::AttemptId;
pub(crate) use self::queue::Requesters;
use crate::{StoreError, StorePriority, timing};

/// What the controller needs to know of a request. Sizes are in bytes.
#[derive(Clone, Copy, Debug)]
pub(super) enum StoreRequest {
    Put(u64),
    Get(u64),
    /// A GET whose size is only a generous guess.
    GetUpTo(u64),
    /// A LIST or a bulk delete. Either can take half a minute on a store that is not congested.
    Bulk,
}

/// How much of this node's WAL traffic the store can take now.
#[derive(Clone, Copy, Debug, Default)]
pub struct LogCapacity {
    /// How many earlier batches the next object may carry.
    pub carried_batches: usize,
    /// From 0 while the store has no room for carry, to 1 when it has as much as usual.
    pub carry_share: f64,
    /// Whether several PUTs in flight are late. This shows congestion sooner than the delay signal.
    pub is_backed_up: bool,
    /// Whether the log's rate is still limited because the store has throttled it.
    pub is_throttled: bool,
    /// How long the next PUT would wait for its turn, because the store is throttling.
    pub wait: Duration,
    /// While the store is congested, by how much the log's PUTs have been late.
    pub queueing_delay: Option<Duration>,
    /// About the lower quartile of the latency of small PUTs, when nothing queues.
    pub baseline: Duration,
}

pub(super) struct CongestionController {
    host: Host,
    state: Mutex<CongestionState>,
}

struct CongestionState {
    /// In the order of [`StorePriority::ALL`].
    classes: [PriorityClass; StorePriority::ALL.len()],
    carry: CarryLimit,
    puts: LatencyEstimator,
    gets: LatencyEstimator,
    /// A moving average of how late the log's requests are.
    log_delay: Duration,
    round_began: Instant,
    serial: u64,
    is_dispatching: bool,
}

/// One attempt's place in the queue of its class, and then in the window.
pub(super) struct AttemptPermit {
    controller: Arc<CongestionController>,
    priority: StorePriority,
    request: StoreRequest,
    id: AttemptId,
    attempt: AttemptPlan,
    sent: Instant,
}

impl CongestionController {
    pub fn new(host: Host) -> Arc<Self> {
        let state = CongestionState {
            classes: StorePriority::ALL.map(PriorityClass::new),
            carry: CarryLimit::default(),
            puts: LatencyEstimator::default(),
            gets: LatencyEstimator::default(),
            log_delay: Duration::ZERO,
            round_began: host.now(),
            serial: 0,
            is_dispatching: false,
        };
        Arc::new(Self { host, state: Mutex::new(state) })
    }

    /// Waits until an attempt may be sent. `since` is when its request was first made, which sets
    /// its place in the queue.
    pub async fn admit(
        self: &Arc<Self>,
        priority: StorePriority,
        requesters: &Requesters,
        request: StoreRequest,
        since: Instant,
    ) -> AttemptPermit {
        let mut requesters = requesters.subscribe();
        let (mut permit, mut admitted) = {
            let (mut state, now) = self.current();
            state.serial += 1;
            let id = (since, state.serial);
            let attempt = state.plan(request);
            let class = state.class(priority);
            let admitted = class.enqueue(id, attempt, &requesters.borrow_and_update());
            class.dispatch(now);
            if class.waiting() > 0 && !std::mem::replace(&mut state.is_dispatching, true) {
                self.host.detach_on(ThreadPool::Store, self.clone().dispatch_while_any_wait());
            }
            let controller = self.clone();
            (AttemptPermit { controller, priority, request, id, attempt, sent: now }, admitted)
        };
        loop {
            tokio::select! {
                biased;
                _ = &mut admitted => break,
                () = requesters.changed() => {}
            }
            let mut state = self.state.lock();
            state.class(priority).queue.update_requesters(permit.id, &requesters.borrow());
        }
        permit.sent = self.host.now();
        permit
    }

    pub fn has_spare(&self, priority: StorePriority) -> bool {
        let (mut state, now) = self.current();
        let is_congested = state.carry.was_cut_recently(now);
        let class = state.class(priority);
        !is_congested
            && class.waiting() == 0
            && !class.window.was_cut_recently(now)
            && !class.pacer.was_cut_recently(now)
    }

    pub fn log_capacity(&self) -> LogCapacity {
        let (mut state, now) = self.current();
        let log = state.class(StorePriority::Log);
        LogCapacity {
            is_throttled: log.pacer.interval(now) > timing::DISPATCH_EVERY / 8,
            wait: log.pacer.wait(now, log.waiting()),
            is_backed_up: state.is_log_backed_up(now),
            carried_batches: state.carry.batches(now) as usize,
            carry_share: state.carry.share(now),
            queueing_delay: state.queueing_delay(now),
            baseline: state.puts.baseline,
        }
    }

    /// Halves the carry if it is whole while PUTs are late, for a log that lags. The delay signal can miss
    /// that congestion: carry stops while PUTs are late, and the small PUTs that follow are prompt.
    pub fn give_up_carry(&self) {
        let (mut state, now) = self.current();
        if state.is_log_backed_up(now) && state.carry.share(now) >= 1.0 {
            state.carry.halve(now);
        }
    }

    /// Locks the state, and ends the round if that is due. So an idle node needs no timer.
    fn current(&self) -> (MutexGuard<'_, CongestionState>, Instant) {
        let mut state = self.state.lock();
        let now = self.host.now();
        if now - state.round_began >= timing::CONGESTION_ROUND && state.end_round(now) {
            self.host.note(Event::StoreCongested);
        }
        (state, now)
    }

    async fn dispatch_while_any_wait(self: Arc<Self>) {
        loop {
            self.host.sleep(timing::DISPATCH_EVERY).await;
            let (mut state, now) = self.current();
            state.classes.iter_mut().for_each(|class| class.dispatch(now));
            if state.classes.iter().all(|class| class.waiting() == 0) {
                state.is_dispatching = false;
                return;
            }
        }
    }
}

impl CongestionState {
    fn class(&mut self, priority: StorePriority) -> &mut PriorityClass {
        &mut self.classes[priority as usize]
    }

    fn is_log_backed_up(&self, now: Instant) -> bool {
        self.classes[StorePriority::Log as usize].late(now) >= 2
    }

    fn queueing_delay(&self, now: Instant) -> Option<Duration> {
        self.carry.was_cut_recently(now).then_some(self.log_delay)
    }

    fn plan(&self, request: StoreRequest) -> AttemptPlan {
        let (latency, body_bytes, likely_bytes) = match request {
            StoreRequest::Put(bytes) => (&self.puts, bytes, bytes),
            StoreRequest::Get(bytes) => (&self.gets, bytes, bytes),
            StoreRequest::GetUpTo(bytes) => (&self.gets, 0, bytes),
            StoreRequest::Bulk => (&self.gets, 0, 0),
        };
        let late_after = latency.late_after(likely_bytes);
        AttemptPlan {
            body_bytes,
            late_after: (!matches!(request, StoreRequest::Bulk)).then_some(late_after),
            timeout: latency.timeout(likely_bytes),
        }
    }

    /// Ends a round, and returns whether any class was congested. If so, it cuts that class's
    /// window and those of the less important classes.
    fn end_round(&mut self, now: Instant) -> bool {
        let rounds = (now - self.round_began).div_duration_f64(timing::CONGESTION_ROUND);
        self.round_began = now;
        let delay = self.queueing_delay(now);
        let congested = self.classes.each_mut().map(|class| class.end_round(now, rounds, delay));
        let is_congested = |priority| congested[priority as usize];
        let Some(most_important) = StorePriority::ALL.into_iter().find(|&it| is_congested(it))
        else {
            return false;
        };
        // Carry is given up first. The classes that appends wait for yield only once it is gone.
        let has_carry = self.carry.batches(now) >= 1.0;
        self.carry.halve(now);
        for priority in StorePriority::ALL {
            let makes_way =
                most_important < priority && !(has_carry && priority.holds_up_appends());
            let window = &mut self.class(priority).window;
            if is_congested(priority) {
                window.halve(now);
            } else if makes_way {
                window.make_way(now);
            }
        }
        true
    }
}

impl AttemptPermit {
    /// Waits until the attempt may have been lost, with `factor` times the usual timeout.
    pub async fn timed_out(&self, factor: u32) {
        let host = &self.controller.host;
        host.sleep((self.sent + self.attempt.timeout * factor) - host.now()).await;
        loop {
            let (delay, now) = {
                let (state, now) = self.controller.current();
                (state.queueing_delay(now), now)
            };
            if now - self.sent >= self.attempt.timeout_given(delay) {
                return;
            }
            host.sleep(timing::CONGESTION_ROUND).await;
        }
    }

    /// Tells the controller how the attempt ended. One that is abandoned just drops its permit.
    pub fn finish(self, error: Option<&StoreError>) {
        let (mut state, now) = self.controller.current();
        let took = now - self.sent;
        let class = state.class(self.priority);
        class.pacer.count(now, error);
        // A refused PUT has stored nothing, so it can be far quicker than any real one.
        let is_sample = error.is_none_or(|error| *error == StoreError::NotFound);
        let Some(late_after) = self.attempt.late_after.filter(|_| is_sample) else { return };
        class.signal.sample(self.attempt.body_bytes, took > late_after);
        // Even one large request at a time from each node can fill a link. So a background class
        // that is at its least window also pauses between requests.
        if self.priority.is_background() && class.window.is_exhausted(now) {
            class.pacer.pause_until(now + took.min(self.attempt.timeout));
        }
        if self.priority == StorePriority::Log {
            let delay = took.saturating_sub(late_after).min(timing::LONGEST_DELAY_SAMPLE);
            state.log_delay = (state.log_delay * 3 + delay) / 4;
        }
        match self.request {
            StoreRequest::Put(bytes) => state.puts.learn(bytes, took),
            StoreRequest::Get(bytes) => state.gets.learn(bytes, took),
            StoreRequest::GetUpTo(_) | StoreRequest::Bulk => {}
        }
    }
}

impl Drop for AttemptPermit {
    fn drop(&mut self) {
        let mut state = self.controller.state.lock();
        let class = state.class(self.priority);
        class.remove(self.id);
        class.dispatch(self.controller.host.now());
    }
}
