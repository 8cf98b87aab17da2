//! Admission control: how a node divides its processors and its memory between tenants.
//!
//! Overload is met with backpressure. Work waits for processor time in the [`Scheduler`] and for
//! memory in a [`ClientPool`], and meanwhile the node reads no more from the client that sent it.
//! It is refused only if its client would not wait for long enough ([`Patience`]).
//!
//! There are no quotas. A tenant alone may use most of the node, and gives way when another comes.

mod client_pool;
mod eviction;
mod patience;
mod pool;
mod queue;
mod scheduler;
mod tenant;
mod timing;

use std::sync::Arc;

use freshet_host::Host;

pub use client_pool::{ClientPool, Registration};
pub use eviction::Holder;
pub use patience::Patience;
pub use pool::{MemoryPermit, MemoryPool, Priority};
pub use queue::{FairPermit, FairQueue, Flow, QueuePlace};
pub use scheduler::{LongWork, Scheduler, cost};
pub use tenant::{Tenant, TenantKey};

/// What the clients of one port compete for.
///
/// Memory is pooled by what frees it, so that nothing waits for memory that only its own progress
/// could free.
pub struct Admission {
    pub host: Host,
    pub scheduler: Scheduler,
    /// Connections and tails, which last for as long as the client likes.
    pub connections: ClientPool,
    /// Counts the tails among those again. Its limit is half of that pool.
    pub tails: Arc<MemoryPool>,
    /// Requests whose bodies are on their way. Reading from the client frees it.
    pub uploads: ClientPool,
    /// Requests that have arrived, and their calls to owners. The node's own work frees it.
    pub requests: ClientPool,
    /// Responses, which the client frees by reading them.
    pub responses: ClientPool,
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
            connections: ClientPool::new(host, memory.connections),
            tails: MemoryPool::new(memory.connections / 2),
            uploads: ClientPool::new(host, memory.uploads),
            requests: ClientPool::new(host, memory.requests),
            responses: ClientPool::new(host, memory.responses),
        })
    }
}
