//! A memory pool that clients can wait for, and that reclaims memory from idle clients.
//!
//! A tenant may fill most of an idle pool, and only its clients decide when that memory comes free.
//! So while any request waits, the pool [evicts](crate::eviction) connections, tails and transfers
//! to make room.

use std::collections::{BTreeMap, VecDeque};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Weak};

use freshet_host::{Host, Task, ThreadPool};
use parking_lot::Mutex;
use slab::Slab;
use tokio::sync::{Notify, oneshot};

use crate::eviction::{Holder, UnmetDemand, evict_for};
use crate::timing::{EVICTION_INTERVAL, FULL_QUEUE_BACKOFF, GRANT_INTERVAL};
use crate::{MemoryPermit, MemoryPool, Priority, Tenant};

/// A round of eviction frees the pool's size divided by this, beyond what the first waiter needs.
const SLACK_DIVISOR: usize = 16;
/// The most that one queue's waiters may ask for in all, in multiples of the pool's size. Even if
/// every client stalls, eviction turns the pool over once a second, so the last waiter is served
/// within 10 s.
const MAX_QUEUED_POOL_SIZES: usize = 8;
/// How far [`ClientPool::charge`] may take the pool over its limit before that alone causes
/// evictions. It is the size of the largest request.
const OVERDRAFT_BYTES: usize = 10 << 20;

/// A [`MemoryPool`] with queues of waiters, and a task that grants them memory and evicts for them.
pub struct ClientPool {
    inner: Arc<ClientPoolInner>,
    _granter: Task<()>,
}

struct ClientPoolInner {
    host: Host,
    memory: Arc<MemoryPool>,
    queues: Mutex<BTreeMap<(Tenant, Priority), MemoryWaiters>>,
    /// Whether `queues` has any waiter. It lets the usual request skip that lock.
    has_waiters: AtomicBool,
    /// All that may be evicted, each with a serial number that gives the order of registration.
    holders: Mutex<Slab<(u64, Weak<dyn Holder>)>>,
    registrations: AtomicU64,
    /// Wakes the pool's task when a waiter arrives or the pool is overdrawn.
    ran_short: Notify,
}

/// The waiters of one tenant at one priority, in order of arrival, and the bytes that they ask for
/// in all.
#[derive(Default)]
struct MemoryWaiters {
    waiters: VecDeque<MemoryWaiter>,
    bytes: usize,
}

struct MemoryWaiter {
    bytes: usize,
    grant: oneshot::Sender<MemoryPermit>,
}

/// Keeps a [`Holder`] on its pool's list of what may be evicted, until this is dropped.
pub struct Registration {
    inner: Arc<ClientPoolInner>,
    key: usize,
}

impl ClientPool {
    pub(crate) fn new(host: &Host, limit_bytes: usize) -> Self {
        let inner = Arc::new(ClientPoolInner {
            host: host.clone(),
            memory: MemoryPool::new(limit_bytes),
            queues: Mutex::default(),
            has_waiters: AtomicBool::new(false),
            holders: Mutex::default(),
            registrations: AtomicU64::new(0),
            ran_short: Notify::new(),
        });
        Self {
            _granter: host.spawn(ThreadPool::Requests, inner.clone().grant_and_evict_forever()),
            inner,
        }
    }

    pub fn memory(&self) -> &Arc<MemoryPool> {
        &self.inner.memory
    }

    /// Whether the tenant could take memory now, without overtaking one of its own waiters.
    pub fn admits(&self, tenant: Tenant, priority: Priority) -> bool {
        self.memory().admits(tenant, priority) && !self.has_queue(tenant, priority)
    }

    /// Takes `bytes` if the tenant can have them without waiting.
    pub fn try_take(
        &self,
        tenant: Tenant,
        bytes: usize,
        priority: Priority,
    ) -> Option<MemoryPermit> {
        if self.has_queue(tenant, priority) {
            return None;
        }
        self.memory().try_take(tenant, bytes, priority)
    }

    /// Waits for `bytes` of memory. Returns `None` if the queue is too long to be served within 10
    /// s. It also does if the memory is [long-lived](Priority::long_lived) and nothing can be
    /// evicted, since none is then due to come free.
    pub async fn take(
        &self,
        tenant: Tenant,
        bytes: usize,
        priority: Priority,
    ) -> Option<MemoryPermit> {
        if let Some(permit) = self.try_take(tenant, bytes, priority) {
            return Some(permit);
        }
        self.join_queue(tenant, bytes, priority)?.await.ok()
    }

    /// Like [`Self::take`], for work that cannot be refused: it waits for as long as it has to.
    pub async fn take_eventually(
        &self,
        tenant: Tenant,
        bytes: usize,
        priority: Priority,
    ) -> MemoryPermit {
        loop {
            if let Some(permit) = self.take(tenant, bytes, priority).await {
                return permit;
            }
            self.inner.host.sleep_about(FULL_QUEUE_BACKOFF).await;
        }
    }

    /// Counts memory that is in use already. If that takes the pool far over its limit, holders are
    /// evicted.
    pub fn charge(&self, tenant: Tenant, bytes: usize) -> MemoryPermit {
        let permit = self.memory().charge(tenant, bytes);
        if self.inner.overdraft().is_some() {
            self.inner.ran_short.notify_one();
        }
        permit
    }

    /// Evicts some holders, the heaviest tenant's first, to free another resource that they use,
    /// such as file descriptors.
    pub fn evict_some(&self) {
        let shortfall_bytes = self.memory().used() / SLACK_DIVISOR;
        self.inner.evict(&UnmetDemand { shortfall_bytes, ..UnmetDemand::default() });
    }

    /// Allows the pool to evict `holder`.
    pub fn register(&self, holder: Weak<dyn Holder>) -> Registration {
        let serial = self.inner.registrations.fetch_add(1, Relaxed);
        Registration {
            key: self.inner.holders.lock().insert((serial, holder)),
            inner: self.inner.clone(),
        }
    }

    fn join_queue(
        &self,
        tenant: Tenant,
        bytes: usize,
        priority: Priority,
    ) -> Option<oneshot::Receiver<MemoryPermit>> {
        let mut queues = self.inner.queues.lock();
        let queue = queues.entry((tenant, priority)).or_default();
        if queue.bytes > MAX_QUEUED_POOL_SIZES * self.memory().limit() {
            return None;
        }
        let (grant, granted) = oneshot::channel();
        queue.bytes += bytes;
        queue.waiters.push_back(MemoryWaiter { bytes, grant });
        self.inner.has_waiters.store(true, Relaxed);
        self.inner.ran_short.notify_one();
        Some(granted)
    }

    fn has_queue(&self, tenant: Tenant, priority: Priority) -> bool {
        let ClientPoolInner { queues, has_waiters, .. } = &*self.inner;
        has_waiters.load(Relaxed) && queues.lock().contains_key(&(tenant, priority))
    }
}

impl ClientPoolInner {
    async fn grant_and_evict_forever(self: Arc<Self>) {
        let host = &self.host;
        let mut next_eviction = host.now();
        loop {
            let unmet = self.grant();
            let Some(demand) = self.overdraft().or(unmet) else {
                self.ran_short.notified().await;
                continue;
            };
            let now = host.now();
            if now >= next_eviction {
                next_eviction = now + EVICTION_INTERVAL;
                if !self.evict(&demand) {
                    self.queues.lock().retain(|(_, priority), _| !priority.is_long_lived);
                }
            }
            host.sleep(GRANT_INTERVAL).await;
        }
    }

    /// Grants memory to the waiters that fit, beginning with the tenants that hold the least. Of
    /// the waiters that are left, returns the demand of the one whose tenant would then hold the
    /// least.
    fn grant(&self) -> Option<UnmetDemand> {
        let mut queues = self.queues.lock();
        let mut in_order = Vec::from_iter(queues.iter_mut());
        in_order.sort_by_cached_key(|((tenant, _), _)| self.memory.held_by(*tenant));
        let unmet = in_order.into_iter().filter_map(|(&key, queue)| self.grant_from(queue, key));
        let demand = unmet.min_by_key(|demand| demand.held_bytes + demand.wanted_bytes);
        queues.retain(|_, queue| !queue.waiters.is_empty());
        self.has_waiters.store(!queues.is_empty(), Relaxed);
        demand
    }

    fn grant_from(
        &self,
        queue: &mut MemoryWaiters,
        (tenant, priority): (Tenant, Priority),
    ) -> Option<UnmetDemand> {
        let shortfall =
            |waiter: &MemoryWaiter| self.memory.shortfall(tenant, waiter.bytes, priority);
        while let Some(waiter) =
            queue.waiters.pop_front_if(|it| shortfall(it) == 0 || it.grant.is_closed())
        {
            queue.bytes -= waiter.bytes;
            let _ = waiter.grant.send(self.memory.charge(tenant, waiter.bytes));
        }
        queue.waiters.front().map(|waiter| UnmetDemand {
            held_bytes: self.memory.held_by(tenant),
            wanted_bytes: waiter.bytes,
            is_long_lived: priority.is_long_lived,
            shortfall_bytes: shortfall(waiter) + self.memory.limit() / SLACK_DIVISOR,
        })
    }

    /// The demand that brings the pool back to its limit, if it is far over it.
    fn overdraft(&self) -> Option<UnmetDemand> {
        let shortfall_bytes = self.memory.used().saturating_sub(self.memory.limit());
        let demand = UnmetDemand { shortfall_bytes, ..UnmetDemand::default() };
        (shortfall_bytes > OVERDRAFT_BYTES).then_some(demand)
    }

    fn evict(&self, demand: &UnmetDemand) -> bool {
        // The lock is released before evicting, since dropping the last reference to a holder takes
        // it again.
        let holders = Vec::from_iter(self.holders.lock().iter().map(|(_, it)| it.clone()));
        evict_for(
            demand,
            holders.iter().filter_map(|(serial, it)| Some((*serial, it.upgrade()?))),
            &self.memory,
            self.host.now(),
        )
    }
}

impl Drop for Registration {
    fn drop(&mut self) {
        self.inner.holders.lock().remove(self.key);
    }
}
