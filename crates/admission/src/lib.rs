//! Admission control: how a node divides its CPU and its memory between tenants.
//!
//! Overload is met by waiting. Work waits for CPU in the [`Scheduler`], and for memory in a [`ClientPool`]. It is refused
//! only if its client would give up before the wait is over ([`Patience`]). Appends and live reads wait in the door's
//! own queue, and take their memory from the same pools.
//!
//! No quota is needed for that: a single tenant may use most of the node, and gives way when another
//! comes. An operator may still set limits, and a request then waits for its [`RateLimiter`] too.

mod arrival;
mod client_pool;
mod eviction;
mod executor;
mod patience;
mod pool;
mod queue;
mod rate_limiter;
mod scheduler;
mod tenant;
mod timing;

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use freshet_host::Host;
use tokio::sync::Notify;

pub use arrival::{RequestArrival, RequestOrder};
pub use client_pool::{ClientPool, Registration};
pub use eviction::Holder;
pub use executor::FairExecutor;
pub use patience::Patience;
pub use pool::{MemoryPermit, MemoryPool, Priority};
pub use queue::{Claim, FairPermit, FairQueue, Flow};
pub use rate_limiter::RateLimiter;
pub use scheduler::{LongWork, Scheduler, cost};
pub use tenant::{Tenant, TenantKey};
pub use timing::{IMPATIENT_MAX_CPU_WAIT, LATE_AFTER, MAX_RETRY_AFTER_S, MIN_RETRY_AFTER_S};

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
    /// Tells it to close all connections at once, whatever is open on them.
    pub hang_ups: Notify,
    connections_opened: AtomicU32,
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
            hang_ups: Notify::new(),
            connections_opened: AtomicU32::new(0),
        })
    }

    /// The place of a new connection's first request.
    pub fn open_connection(&self) -> RequestOrder {
        RequestOrder { connection: self.connections_opened.fetch_add(1, Relaxed), request: 0 }
    }
}
