//! Admission control: how a node divides its CPU and its memory between tenants.
//!
//! Overload is met with backpressure. A request waits for CPU in the [`Scheduler`] and for memory
//! in a [`ClientPool`], and meanwhile the node reads no more from the client that sent it. The
//! request is refused only if its client would give up before the wait is over ([`Patience`]).
//!
//! No quota is needed for that: a single tenant may use most of the node, and gives way when another
//! comes. An operator may still set limits, and a request then waits for its [`RateLimiter`] too.

mod client_pool;
mod eviction;
mod executor;
mod patience;
mod pauses;
mod pool;
mod queue;
mod rate_limiter;
mod scheduler;
mod tenant;
mod timing;

use std::sync::Arc;
use std::time::Duration;

use freshet_host::{Host, Instant};
use tokio::sync::Notify;

pub use client_pool::{ClientPool, Registration};
pub use eviction::Holder;
pub use executor::FairExecutor;
pub use patience::Patience;
pub use pauses::{Overload, ProducerAppend, ProducerPauses};
pub use pool::{MemoryPermit, MemoryPool, Priority};
pub use queue::{Claim, FairPermit, FairQueue, Flow};
pub use rate_limiter::RateLimiter;
pub use scheduler::{Backlog, LongWork, Scheduler, cost};
pub use tenant::{Tenant, TenantKey};
pub use timing::{
    IMPATIENT_MAX_CPU_WAIT, LONG_CPU_WAIT, LONGEST_PRODUCER_PAUSE, MAX_RETRY_AFTER_S,
    MIN_RETRY_AFTER_S,
};

/// The CPU and the pools of memory that the clients of one port compete for.
///
/// Memory is divided into pools by the event that frees it. That prevents deadlock: no request
/// waits for memory that only its own progress could free.
pub struct Admission {
    pub host: Host,
    /// Starts the work of this node's clients.
    pub scheduler: Scheduler,
    /// Runs loads of cold streams and reads of old records, whichever node their clients are on.
    /// Those requests have been admitted already, so they need no permits from the scheduler.
    pub run_reads: FairExecutor,
    /// Memory for connections and tails, which is freed when the client closes them.
    pub connections: ClientPool,
    /// A second count of the part of `connections` that tails of one stream use. Its limit is half
    /// of that pool.
    pub single_tails: Arc<MemoryPool>,
    /// Memory for request bodies that are still arriving, which is freed by reading from the
    /// client.
    pub uploads: ClientPool,
    /// Memory for complete requests and their calls to owners, which the node's own work frees.
    pub requests: ClientPool,
    /// Memory for responses, which is freed when the client reads them.
    pub responses: ClientPool,
    /// Tells the port to send some of its clients to other nodes.
    pub dismissals: Notify,
}

/// The size of each of the pools in [`Admission`], in bytes.
#[derive(Clone, Copy, Debug)]
pub struct ClientMemory {
    pub connections: usize,
    pub uploads: usize,
    pub requests: usize,
    pub responses: usize,
}

impl Admission {
    /// `threads` is the number of threads that serve requests.
    pub fn new(host: &Host, threads: usize, memory: ClientMemory) -> Arc<Self> {
        Arc::new(Self {
            host: host.clone(),
            scheduler: Scheduler::new(host, threads),
            run_reads: FairExecutor::new(host, threads),
            connections: ClientPool::new(host, memory.connections),
            single_tails: MemoryPool::new(memory.connections / 2),
            uploads: ClientPool::new(host, memory.uploads),
            requests: ClientPool::new(host, memory.requests),
            responses: ClientPool::new(host, memory.responses),
            dismissals: Notify::new(),
        })
    }

    /// When the oldest work arrived that waits in the tenant's queue. That queue is one for CPU, or one for memory
    /// while the requests that have begun hold all of it.
    pub fn oldest_arrival(&self, tenant: Tenant, patience: Patience) -> Option<Instant> {
        let for_memory =
            (patience == Patience::Waits).then(|| self.requests.oldest_arrival(tenant));
        self.scheduler
            .oldest_arrival(tenant, patience)
            .into_iter()
            .chain(for_memory.flatten())
            .min()
    }

    /// For how long the oldest of the tenant's work has waited, if that is [long](LONG_CPU_WAIT).
    pub fn long_queue(&self, tenant: Tenant) -> Option<Duration> {
        let arrivals =
            [Patience::Waits, Patience::GivesUp].map(|it| self.oldest_arrival(tenant, it));
        let oldest = arrivals.into_iter().flatten().min()?;
        Some(self.host.now() - oldest).filter(|&waited| waited > LONG_CPU_WAIT)
    }

    /// Whether the tenant's overload has outlasted a burst, so that a refusal comes with a pause.
    pub fn has_lasting_overload(&self, tenant: Tenant) -> bool {
        self.scheduler.pauses.are_due(tenant, self.overload(tenant, 0))
    }

    /// The overload that a request of this `cost` has met. Another tenant's queue is no part of it.
    pub fn overload(&self, tenant: Tenant, cost: u32) -> Overload {
        let note = |waited| self.scheduler.pauses.note_long_queue(tenant, waited);
        let queue = self.long_queue(tenant);
        Overload {
            cpu_time: self.scheduler.time_for(cost),
            queue: queue.unwrap_or_default(),
            lasted: queue.map_or(Duration::ZERO, note),
        }
    }
}
