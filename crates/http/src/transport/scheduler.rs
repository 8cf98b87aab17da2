//! Lets clients' work begin only as fast as the node finishes what it has, and fairly by tenant.
//!
//! Requests share their threads with the log's writer and the links to peers, which must never wait
//! behind a flood. So work costs permits, and a [`QUANTUM`] more of them is handed out only when
//! every other task that was ready has had its turn. The rest waits in a [`FairQueue`], where its
//! delay can be foreseen, and where a request whose client has gone leaves without being done.
//!
//! Reading from sockets is a flow of its own. It costs a fraction of what the requests do, so it
//! runs ahead of them, and a flood is met in the queue, not left to grow stale in the sockets. But
//! it gets no more than its share, so refusals can never take all of the node's time.

use std::sync::Arc;
use std::time::Duration;

use freshet_admission::{FairQueue, Flow, Reservation, Tenant};
use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::sync::Notify;
use tokio::task::yield_now;
use tokio::time::Instant;
use tokio_util::task::AbortOnDropHandle;

use super::aging::Aging;
use super::retry_after::RetrySchedule;

/// Estimates of processor time in microseconds. Only their proportions need be right.
pub mod cost {
    pub const REQUEST: u32 = 25;
    pub const BATCH_ITEM: u32 = 10;
    pub const LISTING: u32 = 1000;
    pub(in crate::transport) const PARSING_A_HEAD: u32 = 2;
    pub(in crate::transport) const CHECKING_A_SIGNATURE: u32 = 50;

    /// Of reading from a socket.
    pub(in crate::transport) fn of_reading(bytes: usize) -> u32 {
        (bytes >> 8) as u32
    }

    /// Of checking, copying, compressing and uploading a body, and later compacting it.
    pub fn of_storing(bytes: usize) -> u32 {
        (bytes >> 6) as u32
    }
}

/// The cost of the work that each thread may begin before other tasks get a turn.
const QUANTUM: u32 = 1000;
/// The longest wait that a request is admitted to. The backlog of a failover fits, and since a
/// refusal is so dear, a queue that lasts is not cut short either.
const LONGEST_DELAY: Duration = Duration::from_millis(1600);
/// Refused clients are asked back at this fraction of the rate at which requests are served.
const RETRIES_SHARE: u32 = 3;
/// A stream that has been refused for this long, as `Retry-After` asks, may wait a little longer...
const LEAST_AGE: Duration = Duration::from_secs(1);
/// ...and one millisecond more for each so many of its further age.
const AGE_PER_DELAY: u32 = 12;
/// But no age buys this much more, or the queue would outgrow its clients' timeouts.
const MOST_EXTRA_DELAY: Duration = Duration::from_millis(300);
/// About how far back the rate of service is averaged.
const AVERAGED_OVER: Duration = Duration::from_millis(500);

/// The classes of a tenant's flows.
const REQUESTS: u8 = 0;
const SOCKET_READS: u8 = 1;

pub(super) struct Scheduler {
    shared: Arc<Shared>,
    aging: Aging,
    _pacer: AbortOnDropHandle<()>,
}

struct Shared {
    queue: FairQueue,
    /// The permits of one round, for all threads.
    round: u32,
    running_low: Notify,
    service: Mutex<Service>,
}

/// How fast each flow is served while some have to wait.
struct Service {
    cost: f32,
    time: Duration,
    retries: RetrySchedule,
}

impl Service {
    fn record(&mut self, cost: u64, time: Duration) {
        // A round that took longer was a pause of the process, and says nothing of the next.
        let time = time.min(AVERAGED_OVER / 8);
        let kept = 1.0 - time.div_duration_f32(AVERAGED_OVER);
        self.cost = self.cost * kept + cost as f32;
        self.time = self.time.mul_f32(kept) + time;
    }

    /// How long it takes to serve a flow this much.
    fn time_for(&self, cost: u64) -> Duration {
        self.time.mul_f32(cost as f32 / self.cost.max(1.0))
    }
}

impl Scheduler {
    /// For the threads of the current runtime.
    pub fn new(aging: Aging) -> Self {
        let threads = Handle::current().metrics().num_workers() as u32;
        let round = QUANTUM * threads;
        // Until there is a measurement, the costs are taken at their word.
        let cost = (AVERAGED_OVER * threads).as_micros() as f32;
        let service = Service { cost, time: AVERAGED_OVER, retries: RetrySchedule::new() }.into();
        let (queue, running_low) = (FairQueue::new(round), Notify::new());
        let shared = Arc::new(Shared { queue, round, running_low, service });
        Self { _pacer: AbortOnDropHandle::new(tokio::spawn(shared.clone().pace())), shared, aging }
    }

    /// Whether a new request of the tenant's would have its turn soon enough.
    pub fn admits(&self, tenant: Tenant, path: &str) -> bool {
        let Shared { queue, service, .. } = &*self.shared;
        if queue.available() > 0 {
            return true;
        }
        let backlog = queue.backlog(Flow { tenant, class: REQUESTS });
        let excess = service.lock().time_for(backlog).saturating_sub(LONGEST_DELAY);
        let room = 1.0 - excess.div_duration_f32(MOST_EXTRA_DELAY);
        let age = Duration::try_from_secs_f32((excess * AGE_PER_DELAY).as_secs_f32() / room);
        excess.is_zero()
            || self.aging.has_waited(path, age.unwrap_or(Duration::MAX).saturating_add(LEAST_AGE))
    }

    /// The seconds after which a client that has just been refused should come back.
    pub fn retry_after(&self) -> u32 {
        let mut service = self.shared.service.lock();
        let spacing = service.time_for((cost::REQUEST * RETRIES_SHARE).into());
        service.retries.next(spacing)
    }

    pub async fn take_turn(&self, tenant: Tenant, cost: u32) {
        if !self.shared.try_spend(cost) {
            self.shared.queue.acquire(Flow { tenant, class: REQUESTS }, cost).await.spend();
            self.shared.refill_if_low();
        }
    }

    pub fn schedule(&self, tenant: Tenant, total_cost: u32) -> Schedule<'_> {
        let flow = Flow { tenant, class: REQUESTS };
        let place = self.shared.queue.reserve(flow, total_cost.into());
        Schedule { shared: &self.shared, place }
    }

    /// Pays for what a connection has done. If that cannot be done yet, returns the wait for it.
    pub fn pay_for_reads(&self, tenant: Tenant, cost: u32) -> Option<BoxFuture<'static, ()>> {
        if self.shared.try_spend(cost) {
            return None;
        }
        let shared = self.shared.clone();
        let paying = async move {
            shared.queue.acquire(Flow { tenant, class: SOCKET_READS }, cost).await.spend();
            shared.refill_if_low();
        };
        Some(paying.boxed())
    }
}

/// One place in the queue for long work, which is done in parts so that other tasks can run.
pub struct Schedule<'a> {
    shared: &'a Shared,
    place: Reservation<'a>,
}

impl Schedule<'_> {
    pub async fn take_turn(&mut self, cost: u32) {
        self.place.acquire(cost).await.spend();
        self.shared.refill_if_low();
    }
}

impl Shared {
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
    async fn pace(self: Arc<Self>) {
        loop {
            while !self.is_low() {
                self.running_low.notified().await;
            }
            let begun = Instant::now();
            yield_now().await;
            if let Some(served) = self.queue.refill(self.round) {
                self.service.lock().record(served, begun.elapsed());
            }
        }
    }
}

#[cfg(test)]
mod tests;
