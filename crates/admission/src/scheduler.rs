//! The CPU scheduler, which starts clients' work only as fast as the node finishes it, and fairly
//! by tenant.
//!
//! Requests share their threads with the WAL writer and the links to peers, which must never wait
//! behind a flood. So starting work consumes permits, and a new round of permits is handed out only
//! after the runtime has polled every other task that was ready. Work without permits waits in a
//! [`FairQueue`]. There its delay can be predicted, and a request whose client has gone is dropped
//! before it costs anything.

use std::sync::Arc;
use std::time::Duration;

use freshet_host::{Host, Instant, Task, ThreadPool, yield_now};
use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::timing::SERVICE_RATE_WINDOW;
use crate::{Claim, FairQueue, Flow, Patience, Tenant};

/// Estimates of CPU time in microseconds. Only their proportions need be right.
pub mod cost {
    /// Serving a request whose headers have been parsed.
    pub const REQUEST: u32 = 25;
    /// One item of a batch call.
    pub const BATCH_ITEM: u32 = 10;
    /// One page of a listing of streams.
    pub const LISTING: u32 = 1000;
    /// An owner's look at its new WAL batches, for one change feed.
    pub const FEED_POLL: u32 = 50;
    /// Writing one change of a feed to its client.
    pub const FEED_CHANGE: u32 = 1;
    /// Parsing a request's headers, which is most of what a refusal costs.
    pub const PARSE_HEADERS: u32 = 12;
    /// Verifying the signature of a token that is not in the cache.
    pub const VERIFY_SIGNATURE: u32 = 100;

    /// A batch call with a body of `bytes`, before its items are known.
    pub const fn of_batch(bytes: usize) -> u32 {
        (bytes >> 4) as u32
    }

    /// Reading `bytes` from a socket.
    pub const fn of_reading(bytes: usize) -> u32 {
        (bytes >> 8) as u32
    }

    /// Checking, copying, compressing and uploading a body of `bytes`, and later compacting it.
    pub const fn of_storing(bytes: usize) -> u32 {
        (bytes >> 6) as u32
    }
}

/// The cost of the work that a thread may begin in one round, before other tasks are polled.
const QUANTUM: u32 = 1000;

/// Divides the CPU of the threads that serve requests between tenants.
pub struct Scheduler {
    inner: Arc<SchedulerInner>,
    _refillers: Vec<Task<()>>,
}

struct SchedulerInner {
    host: Host,
    queue: FairQueue,
    /// The most permits that are kept ready: a quantum for each thread.
    capacity: u32,
    /// Wakes a task that refills the permits.
    running_low: Notify,
    service: Mutex<ServiceRate>,
    /// Since when requests have waited for CPU in the doors' queue without a break.
    door_queue_since: Mutex<Option<Instant>>,
}

/// The queues among which a tenant's CPU time is divided.
#[derive(Clone, Copy)]
enum Discipline {
    /// First come, first served. That keeps the longest wait short.
    OldestFirst,
    /// Batch calls, which are so long that requests behind them would hardly move.
    LongWork,
}

impl Discipline {
    /// Clients that give up have flows of their own, or the backlog of those that wait would shut
    /// them out.
    fn flow(self, tenant: Tenant, patience: Patience) -> Flow {
        let weight = match self {
            Self::OldestFirst => 6,
            Self::LongWork => 4,
        };
        Flow { tenant, class: 2 * self as u8 + patience as u8, weight }
    }
}

fn rank_by_age(since: Instant) -> u64 {
    since.0.as_nanos() as u64
}

/// A moving average of how fast each tenant is served while the queue has waiters: `cost` in `time`.
struct ServiceRate {
    cost: f32,
    time: Duration,
    /// When the last round was recorded.
    recorded_at: Instant,
    /// The time since the last round that left no waiter.
    saturated_for: Duration,
}

impl ServiceRate {
    /// Records a round. The rounds of several threads overlap, and their time counts once.
    fn record(&mut self, cost: u64, begun: Instant, now: Instant) {
        let time = now - begun.max(std::mem::replace(&mut self.recorded_at, now));
        // A longer round was a pause of the process, and says nothing of the next round.
        let time = time.min(SERVICE_RATE_WINDOW / 2);
        self.saturated_for += time;
        let kept = 1.0 - time.div_duration_f32(SERVICE_RATE_WINDOW);
        self.cost = self.cost * kept + cost as f32;
        self.time = self.time.mul_f32(kept) + time;
    }

    /// How long it takes to serve one flow work of this cost.
    fn time_for(&self, cost: u64) -> Duration {
        self.time.mul_f32(cost as f32 / self.cost.max(1.0))
    }
}

impl Scheduler {
    pub(crate) fn new(host: &Host, threads: usize) -> Self {
        let capacity = QUANTUM * threads as u32;
        let service = ServiceRate {
            // Until there is a measurement, the estimates in `cost` are assumed to be exact.
            cost: (SERVICE_RATE_WINDOW * threads as u32).as_micros() as f32,
            time: SERVICE_RATE_WINDOW,
            recorded_at: Instant::default(),
            saturated_for: Duration::ZERO,
        };
        let inner = Arc::new(SchedulerInner {
            host: host.clone(),
            queue: FairQueue::new(capacity),
            capacity,
            running_low: Notify::new(),
            service: service.into(),
            door_queue_since: Mutex::default(),
        });
        let refiller = |_| host.spawn(ThreadPool::Requests, inner.clone().refill_forever());
        Self { _refillers: (0..threads).map(refiller).collect(), inner }
    }

    /// The predicted time for which a new request would wait for CPU.
    pub fn delay(&self, tenant: Tenant, patience: Patience) -> Duration {
        self.inner.delay(Discipline::OldestFirst.flow(tenant, patience))
    }

    /// The predicted time for which new [long work](Self::begin_long_work) would wait for CPU.
    pub fn delay_of_long_work(&self, tenant: Tenant, patience: Patience) -> Duration {
        self.inner.delay(Discipline::LongWork.flow(tenant, patience))
    }

    /// For how long work has waited for CPU without a break, here or in the doors' queue.
    pub fn saturated_for(&self) -> Duration {
        let at_doors =
            self.inner.door_queue_since.lock().map(|since| self.inner.host.now() - since);
        self.inner.service.lock().saturated_for.max(at_doors.unwrap_or_default())
    }

    /// Notes whether a door's turn has left requests waiting for CPU. The doors pace those themselves, and take no permits.
    pub fn note_door_queue(&self, has_waiters: bool, now: Instant) {
        let mut since = self.inner.door_queue_since.lock();
        *since = has_waiters.then(|| since.unwrap_or(now));
    }

    /// Waits until a request that has just arrived may use `cost` of CPU time.
    pub async fn acquire_cpu(&self, tenant: Tenant, patience: Patience, cost: u32) {
        if self.try_acquire_cpu(cost) {
            return;
        }
        let (flow, rank) =
            (Discipline::OldestFirst.flow(tenant, patience), rank_by_age(self.inner.host.now()));
        self.inner
            .queue
            .claim(Claim { flow, rank, cost, remaining_cost: cost.into() })
            .await
            .spend();
        self.inner.refill_if_low();
    }

    /// Takes `cost` of CPU time if that needs no wait, and returns whether it did.
    #[must_use]
    pub fn try_acquire_cpu(&self, cost: u32) -> bool {
        let is_spent = self.inner.queue.try_spend(cost);
        if is_spent {
            self.inner.refill_if_low();
        }
        is_spent
    }

    /// Takes one place in the queue for long work, which is done in parts so that other tasks can run.
    pub fn begin_long_work(
        &self,
        tenant: Tenant,
        patience: Patience,
        total_cost: u32,
    ) -> LongWork<'_> {
        let flow = Discipline::LongWork.flow(tenant, patience);
        let rank = rank_by_age(self.inner.host.now());
        let claim = Claim { flow, rank, cost: 0, remaining_cost: total_cost.into() };
        LongWork { inner: &self.inner, claim, waited: Duration::ZERO }
    }
}

/// A place in the scheduler's queue for work that is done in parts, such as a batch call.
pub struct LongWork<'a> {
    inner: &'a SchedulerInner,
    claim: Claim,
    waited: Duration,
}

impl LongWork<'_> {
    /// For how long the work has waited for CPU so far.
    pub fn waited(&self) -> Duration {
        self.waited
    }

    /// Waits until the next part of the work may use `cost` of CPU time.
    pub async fn acquire_cpu(&mut self, cost: u32) {
        let began = self.inner.host.now();
        self.inner.queue.claim(Claim { cost, ..self.claim }).await.spend();
        self.waited += self.inner.host.now() - began;
        self.claim.remaining_cost = self.claim.remaining_cost.saturating_sub(cost.into());
        self.inner.refill_if_low();
    }
}

impl SchedulerInner {
    fn delay(&self, flow: Flow) -> Duration {
        if self.queue.available() > 0 {
            return Duration::ZERO;
        }
        let backlog = self.queue.backlog(flow);
        self.service.lock().time_for(backlog)
    }

    /// Whether to begin the next round. That is done when half of the permits are left, so that on
    /// a node with CPU to spare no request waits.
    fn is_low(&self) -> bool {
        self.queue.available() < i64::from(self.capacity / 2)
    }

    fn refill_if_low(&self) {
        if self.is_low() {
            self.running_low.notify_one();
        }
    }

    /// Hands out a round of permits each time that this task's thread has polled its other tasks.
    ///
    /// There is such a task for each thread, because tokio runs a task on the thread that has woken
    /// it. With one for all of them, a node that had a queue would begin all work on one thread.
    async fn refill_forever(self: Arc<Self>) {
        loop {
            while !self.is_low() {
                self.running_low.notified().await;
            }
            let begun = self.host.now();
            yield_now().await;
            match self.queue.refill(QUANTUM, self.capacity) {
                Some(served) => self.service.lock().record(served, begun, self.host.now()),
                None => self.service.lock().saturated_for = Duration::ZERO,
            }
        }
    }
}
