//! The memory of a wake that is being delivered, which its receiver must not be able to hold for long.

use std::sync::{Arc, Weak};

use freshet_admission::{Holder, MemoryPermit, Tenant};
use freshet_host::Instant;
use freshet_node::Node;
use tokio::sync::Notify;
use tokio::time::sleep;

use freshet_request::timing::MIN_WEBHOOK_TIMEOUT;

/// A smaller wake is never evicted. All subscriptions together cannot fill the pool with those.
const EVICTABLE_FROM_BYTES: usize = 16 << 10;

struct WakeMemory {
    memory: MemoryPermit,
    since: Instant,
    evicted: Notify,
}

/// Holds `memory`, which is from the pool for responses, and resolves if the pool needs it back. Every
/// receiver first gets the shortest timeout of a webhook.
pub async fn until_evicted(node: &Node, memory: MemoryPermit) {
    if memory.bytes() < EVICTABLE_FROM_BYTES {
        return std::future::pending().await;
    }
    let since = node.host().now();
    sleep(MIN_WEBHOOK_TIMEOUT).await;
    let holder = Arc::new(WakeMemory { memory, since, evicted: Notify::new() });
    let weak: Weak<WakeMemory> = Arc::downgrade(&holder);
    let _registration = node.admission().responses.register(weak);
    holder.evicted.notified().await;
}

impl Holder for WakeMemory {
    fn usage(&self) -> (Tenant, usize) {
        (self.memory.tenant(), self.memory.bytes())
    }

    fn idle_since(&self) -> Option<Instant> {
        Some(self.since)
    }

    fn evict(&self) {
        self.evicted.notify_one();
    }
}
