//! Lets clients' work begin only as fast as the node finishes what it has, and fairly by tenant.
//!
//! Requests share their threads with the log's writer and the links to peers, which must never wait
//! behind a flood. So work costs permits, and a [`QUANTUM`] more of them is handed out only when
//! every other task that was ready has had its turn. The rest waits in a [`FairQueue`], where its
//! delay can be foreseen, and where a request whose client has gone leaves without being done.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use freshet_host::{Host, Task, ThreadPool, yield_now};
use parking_lot::Mutex;
use tokio::sync::{Notify, Semaphore};

use crate::timing::SERVICE_RATE_WINDOW;
use crate::{FairQueue, Flow, Patience, QueuePlace, Tenant};

/// Estimates of processor time in microseconds. Only their proportions need be right.
pub mod cost {
    /// Of a request whose head has been parsed.
    pub const REQUEST: u32 = 25;
    pub const BATCH_ITEM: u32 = 10;
    pub const LISTING: u32 = 1000;
    /// It is most of what a refusal costs.
    pub const PARSE_HEADERS: u32 = 12;
    pub const VERIFY_SIGNATURE: u32 = 100;

    /// Of reading from a socket.
    pub const fn of_reading(bytes: usize) -> u32 {
        (bytes >> 8) as u32
    }

    /// Of checking, copying, compressing and uploading a body, and later compacting it.
    pub fn of_storing(bytes: usize) -> u32 {
        (bytes >> 6) as u32
    }
}

/// The cost of the work that each thread may begin before other tasks get a turn.
const QUANTUM: u32 = 1000;

pub struct Scheduler {
    inner: Arc<SchedulerInner>,
    /// For each flow, the places of the backlogged connections whose turn is next.
    readers: Mutex<BTreeMap<Flow, Arc<Semaphore>>>,
    threads: usize,
    _refiller: Task<()>,
}

struct SchedulerInner {
    queue: FairQueue,
    /// The permits of one round, for all threads.
    round: u32,
    running_low: Notify,
    service: Mutex<ServiceRate>,
}

/// How fast each flow is served while some have to wait.
struct ServiceRate {
    cost: f32,
    time: Duration,
    /// Since the last round that left nobody waiting.
    saturated_for: Duration,
}

impl ServiceRate {
    fn record(&mut self, cost: u64, time: Duration) {
        // A round that took longer was a pause of the process, and says nothing of the next.
        let time = time.min(SERVICE_RATE_WINDOW / 2);
        self.saturated_for += time;
        let kept = 1.0 - time.div_duration_f32(SERVICE_RATE_WINDOW);
        self.cost = self.cost * kept + cost as f32;
        self.time = self.time.mul_f32(kept) + time;
    }

    /// How long it takes to serve a flow this much.
    fn time_for(&self, cost: u64) -> Duration {
        self.time.mul_f32(cost as f32 / self.cost.max(1.0))
    }
}

/// Clients that give up have a flow of their own, or the backlog of those who wait would shut them out.
fn requests_of(tenant: Tenant, patience: Patience) -> Flow {
    Flow { tenant, class: 2 * patience as u8 }
}

/// So have batch calls, which are so long that the requests behind them would hardly move.
fn long_work_of(tenant: Tenant, patience: Patience) -> Flow {
    Flow { tenant, class: 2 * patience as u8 + 1 }
}

impl Scheduler {
    pub(crate) fn new(host: &Host, threads: usize) -> Self {
        let round = QUANTUM * threads as u32;
        // Until there is a measurement, the costs are taken at their word.
        let cost = (SERVICE_RATE_WINDOW * threads as u32).as_micros() as f32;
        let service =
            ServiceRate { cost, time: SERVICE_RATE_WINDOW, saturated_for: Duration::ZERO }.into();
        let (queue, running_low) = (FairQueue::new(round), Notify::new());
        let inner = Arc::new(SchedulerInner { queue, round, running_low, service });
        Self {
            _refiller: host.spawn(ThreadPool::Requests, inner.clone().refill_forever(host.clone())),
            inner,
            readers: Mutex::default(),
            threads,
        }
    }

    /// How long a new request would wait for its turn.
    pub fn delay(&self, tenant: Tenant, patience: Patience) -> Duration {
        self.inner.delay(requests_of(tenant, patience))
    }

    /// The same for new [long work](Self::schedule).
    pub fn delay_of_long_work(&self, tenant: Tenant, patience: Patience) -> Duration {
        self.inner.delay(long_work_of(tenant, patience))
    }

    /// For how long some work or other has been waiting for its turn.
    pub fn saturated_for(&self) -> Duration {
        self.inner.service.lock().saturated_for
    }

    /// Waits until a request may have this much processor time.
    pub async fn acquire_cpu(&self, tenant: Tenant, patience: Patience, cost: u32) {
        self.inner.spend(requests_of(tenant, patience), cost).await;
    }

    /// Waits until a backlogged connection may be read again, after reads that have cost this much.
    ///
    /// Such connections take turns, a few at a time, each behind the requests that its tenant has queued.
    /// So the backlog stays in their sockets, where it costs nothing, and the queue stays short for
    /// the connections that have little to say.
    pub async fn acquire_cpu_to_read(&self, tenant: Tenant, patience: Patience, cost: u32) {
        let flow = requests_of(tenant, patience);
        let readers_per_thread = match patience {
            // Enough that the threads are not idle while a client refills its socket.
            Patience::Waits => 4,
            // What is read must be done within its client's short patience.
            Patience::GivesUp => 1,
        };
        let fresh = || Arc::new(Semaphore::new(readers_per_thread * self.threads));
        let readers = self.readers.lock().entry(flow).or_insert_with(fresh).clone();
        let _place = readers.acquire().await;
        self.inner.spend(flow, cost).await;
    }

    /// Takes a turn at once, if nobody is waiting.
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

pub struct LongWork<'a> {
    inner: &'a SchedulerInner,
    place: QueuePlace<'a>,
}

impl LongWork<'_> {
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

    /// The next round begins early, so that a node with time to spare keeps nobody waiting.
    fn is_low(&self) -> bool {
        self.queue.available() < i64::from(self.round / 2)
    }

    fn refill_if_low(&self) {
        if self.is_low() {
            self.running_low.notify_one();
        }
    }

    /// Hands out a round of permits each time that the runtime has been through its other tasks.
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
