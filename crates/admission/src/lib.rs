//! Admission control: how a node divides what is scarce between tenants.
//!
//! Memory is divided by a [`MemoryPool`], which refuses at once, because waiting takes memory too.
//! Turns at anything else, such as the processors or the store, are handed out by a [`FairQueue`].
//! Neither needs a quota: a tenant alone may use most of the node, and gives way when another comes.
//!
//! Nothing here reads a clock or starts a task.

mod pool;
mod queue;
mod tenant;

pub use pool::{MemoryPool, Permit, Priority};
pub use queue::{FairQueue, Flow, Reservation, Turn};
pub use tenant::{Tenant, TenantKey};
