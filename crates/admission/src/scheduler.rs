//! The CPU scheduler, which starts clients' work only as fast as the node finishes it, and fairly
//! by tenant.
//!
//! Requests share their threads with the WAL writer and the links to peers, which must never wait
//! behind a flood. So starting work consumes permits, and a new round of permits is handed out only
//! after the runtime has polled every other task that was ready. Work without permits waits in a
//! [`FairQueue`]. There its delay can be predicted, and a request whose client has gone is dropped
//! before it costs anything.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use freshet_host::{Host, Task, ThreadPool, yield_now};
use parking_lot::Mutex;
use tokio::sync::{Notify, Semaphore};

use crate::timing::SERVICE_RATE_WINDOW;
use crate::{FairQueue, Flow, Patience, QueuePlace, Tenant};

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

    /// Reading `bytes` from a socket.
    pub const fn of_reading(bytes: usize) -> u32 {
        (bytes >> 8) as u32
    }

    /// Checking, copying, compressing and uploading a body of `bytes`, and later compacting it.
    pub fn of_storing(bytes: usize) -> u32 {
        (bytes >> 6) as u32
    }
}

/// The cost of the work that each thread may begin in one round, before other tasks are polled.
const QUANTUM: u32 = 1000;

/// Divides the CPU of the threads that serve requests between tenants.
pub struct Scheduler {
    inner: Arc<SchedulerInner>,
    /// For each flow, a limit on how many backlogged connections may be in the queue at once.
    readers: Mutex<BTreeMap<Flow, Arc<Semaphore>>>,
    threads: usize,
    _refiller: Task<()>,
}

struct SchedulerInner {
    queue: FairQueue,
    /// The permits of one round, for all threads.
    round: u32,
    /// Wakes the task that refills the permits.
    running_low: Notify,
    service: Mutex<ServiceRate>,
}

/// A moving average of how fast each flow is served while the queue has waiters: `cost` in `time`.
struct ServiceRate {
    cost: f32,
    time: Duration,
    /// The time since the last round that left no waiter.
    saturated_for: Duration,
}

impl ServiceRate {
    fn record(&mut self, cost: u64, time: Duration) {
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

/// The flow for a tenant's requests. Clients that give up have a flow of their own, or the backlog
/// of those that wait would shut them out.
fn requests_of(tenant: Tenant, patience: Patience) -> Flow {
    Flow { tenant, class: 2 * patience as u8 }
}

/// The flow for a tenant's batch calls, which are so long that requests behind them would hardly
/// move.
fn long_work_of(tenant: Tenant, patience: Patience) -> Flow {
    Flow { tenant, class: 2 * patience as u8 + 1 }
}

impl Scheduler {
    pub(crate) fn new(host: &Host, threads: usize) -> Self {
        let round = QUANTUM * threads as u32;
        // Until there is a measurement, the estimates in `cost` are assumed to be exact.
        let cost = (SERVICE_RATE_WINDOW * threads as u32).as_micros() as f32;
        let service =
            ServiceRate { cost, time: SERVICE_RATE_WINDOW, saturated_for: Duration::ZERO }.into();
        let queue = FairQueue::new(round);
        let running_low = Notify::new();
        let inner = Arc::new(SchedulerInner { queue, round, running_low, service });
        Self {
            _refiller: host.spawn(ThreadPool::Requests, inner.clone().refill_forever(host.clone())),
            inner,
            readers: Mutex::default(),
            threads,
        }
    }

    /// The predicted time for which a new request would wait for CPU.
    pub fn delay(&self, tenant: Tenant, patience: Patience) -> Duration {
        self.inner.delay(requests_of(tenant, patience))
    }

    /// The predicted time for which new [long work](Self::begin_long_work) would wait for CPU.
    pub fn delay_of_long_work(&self, tenant: Tenant, patience: Patience) -> Duration {
        self.inner.delay(long_work_of(tenant, patience))
    }

    /// For how long the queue has had waiters without a break.
    pub fn saturated_for(&self) -> Duration {
        self.inner.service.lock().saturated_for
    }

    /// Waits until a request may use `cost` of CPU time.
    pub async fn acquire_cpu(&self, tenant: Tenant, patience: Patience, cost: u32) {
        self.inner.spend(requests_of(tenant, patience), cost).await;
    }

    /// Waits until a backlogged connection may be read again, and charges it `cost` for its earlier
    /// reads.
    ///
    /// Only a few such connections of a tenant are in the queue at once, each behind the requests
    /// that the tenant has queued. So the backlog stays in their sockets, where it costs nothing,
    /// and the queue stays short for connections that send little.
    pub async fn acquire_cpu_to_read(&self, tenant: Tenant, patience: Patience, cost: u32) {
        let flow = requests_of(tenant, patience);
        let readers_per_thread = match patience {
            // Enough that the threads are not idle while a client refills its socket.
            Patience::Waits => 4,
            // Fewer, because every request that is read must be served before its client gives up.
            Patience::GivesUp => 1,
        };
        let fresh = || Arc::new(Semaphore::new(readers_per_thread * self.threads));
        let readers = self.readers.lock().entry(flow).or_insert_with(fresh).clone();
        let _place = readers.acquire().await;
        self.inner.spend(flow, cost).await;
    }

    /// Takes `cost` of CPU time if that needs no wait, and returns whether it did.
    #[must_use]
    pub fn try_acquire_cpu(&self, cost: u32) -> bool {
        self.inner.try_spend(cost)
    }

    /// Takes one place in the queue for long work, which is done in parts so that other tasks can run.
    pub fn begin_long_work(
        &self,
        tenant: Tenant,
        patience: Patience,
        total_cost: u32,
    ) -> LongWork<'_> {
        let place = self.inner.queue.reserve(long_work_of(tenant, patience), total_cost.into());
        LongWork { inner: &self.inner, place }
    }
}

/// A place in the scheduler's queue for work that is done in parts, such as a batch call.
pub struct LongWork<'a> {
    inner: &'a SchedulerInner,
    place: QueuePlace<'a>,
}

impl LongWork<'_> {
    /// Waits until the next part of the work may use `cost` of CPU time.
    pub async fn acquire_cpu(&mut self, cost: u32) {
        self.place.acquire(cost).await.spend();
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

    async fn spend(&self, flow: Flow, cost: u32) {
        self.queue.acquire(flow, cost).await.spend();
        self.refill_if_low();
    }

    fn try_spend(&self, cost: u32) -> bool {
        let spent = self.queue.try_spend(cost);
        if spent {
            self.refill_if_low();
        }
        spent
    }

    /// Whether to begin the next round. That is done when half of the permits are left, so that on
    /// a node with CPU to spare no request waits.
    fn is_low(&self) -> bool {
        self.queue.available() < i64::from(self.round / 2)
    }

    fn refill_if_low(&self) {
        if self.is_low() {
            self.running_low.notify_one();
        }
    }

    /// Hands out a round of permits each time that the runtime has polled its other tasks.
    async fn refill_forever(self: Arc<Self>, host: Host) {
        loop {
            while !self.is_low() {
                self.running_low.notified().await;
            }
            let begun = host.now();
            yield_now().await;
            match self.queue.refill(self.round) {
                Some(served) => self.service.lock().record(served, host.now() - begun),
                None => self.service.lock().saturated_for = Duration::ZERO,
            }
        }
    }
}
