//! A semaphore whose waiters are served fairly by flow, and not in the order of their arrival.
//!
//! It is start-time fair queueing (Goyal, Vin and Cheng, 1996). Each tenant's work is laid end to
//! end on a virtual clock, whose unit is that of the costs, and the tenant with the earliest start goes
//! next. One with nothing queued starts at the present, and so ahead of every backlog. A tenant's flows
//! share its turns in the same way.

use std::collections::{BTreeMap, BTreeSet};
use std::pin::Pin;
use std::sync::atomic::{AtomicI64, Ordering::Relaxed};
use std::task::{Context, Poll, Waker};

use parking_lot::{Mutex, MutexGuard};

use crate::Tenant;

/// One kind of work of one tenant. Tenants get equal service, which their flows share by weight.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Flow {
    pub tenant: Tenant,
    /// Tells apart the kinds of one tenant's work that must not wait behind each other.
    pub class: u8,
    pub weight: u8,
}

impl From<Tenant> for Flow {
    fn from(tenant: Tenant) -> Self {
        Self { tenant, class: 0, weight: 1 }
    }
}

/// A semaphore that serves its waiters fairly by [`Flow`].
#[derive(Debug)]
pub struct FairQueue {
    /// Free permits. The last waiter to be served may overdraw them, so that no cost is too large.
    /// While this is positive nobody waits, and permits are taken without the lock.
    available: AtomicI64,
    state: Mutex<FairQueueState>,
}

/// A waiter's rank within its flow, and a serial number that breaks ties.
type Position = (u64, u64);

#[derive(Debug, Default)]
struct FairQueueState {
    /// The virtual clock: the start of the tenant that was served last.
    clock: u64,
    tenants: BTreeMap<Tenant, TenantQueue>,
    /// The tenants that have waiters, by their starts.
    waiting_tenants: BTreeSet<(u64, Tenant)>,
    serial: u64,
}

#[derive(Debug, Default)]
struct TenantQueue {
    /// The virtual time at which the tenant's next waiter starts.
    start: u64,
    /// The tenant's own virtual clock: the start of the flow that it served last.
    clock: u64,
    flows: BTreeMap<Flow, FlowQueue>,
}

#[derive(Debug, Default)]
struct FlowQueue {
    /// The time on its tenant's clock at which the flow's next waiter starts.
    start: u64,
    waiters: BTreeMap<Position, FairWaiter>,
    /// The sum of the waiters' `remaining_cost`.
    backlog: u64,
}

#[derive(Debug)]
struct FairWaiter {
    claim: Claim,
    waker: Waker,
}

/// What one waiter asks of a [`FairQueue`].
#[derive(Clone, Copy, Debug)]
pub struct Claim {
    pub flow: Flow,
    /// Within a flow the lowest rank is served first, and equal ranks in the order of arrival.
    pub rank: u64,
    /// The permits that are wanted now.
    pub cost: u32,
    /// Those, and the permits that later parts of the same work will want.
    pub remaining_cost: u64,
}

impl TenantQueue {
    fn has_waiters(&self) -> bool {
        self.flows.values().any(|flow| !flow.waiters.is_empty())
    }

    /// Removes the waiter that is to be served next, and charges its flow and the tenant.
    fn take_next(&mut self) -> Option<FairWaiter> {
        let waiting = self.flows.values_mut().filter(|flow| !flow.waiters.is_empty());
        let queue = waiting.min_by_key(|flow| flow.start)?;
        let (_, waiter) = queue.waiters.pop_first()?;
        let Claim { flow, cost, remaining_cost, .. } = waiter.claim;
        self.clock = queue.start;
        self.start += u64::from(cost);
        queue.start += u64::from(cost) * u64::from(u8::MAX) / u64::from(flow.weight);
        queue.backlog -= remaining_cost;
        Some(waiter)
    }
}

impl FairQueueState {
    /// Adds a waiter, and returns its serial number.
    fn join(&mut self, claim: Claim, waker: Waker) -> u64 {
        self.serial += 1;
        let tenant = self.tenants.entry(claim.flow.tenant).or_default();
        if !tenant.has_waiters() {
            tenant.start = tenant.start.max(self.clock);
            self.waiting_tenants.insert((tenant.start, claim.flow.tenant));
        }
        let flow = tenant.flows.entry(claim.flow).or_default();
        flow.start = flow.start.max(tenant.clock);
        flow.backlog += claim.remaining_cost;
        flow.waiters.insert((claim.rank, self.serial), FairWaiter { claim, waker });
        self.serial
    }

    fn waiter(&mut self, flow: Flow, position: Position) -> Option<&mut FairWaiter> {
        self.tenants.get_mut(&flow.tenant)?.flows.get_mut(&flow)?.waiters.get_mut(&position)
    }

    /// Removes a waiter. Returns `None` if it has been served.
    fn leave(&mut self, flow: Flow, position: Position) -> Option<FairWaiter> {
        let tenant = self.tenants.get_mut(&flow.tenant)?;
        let queue = tenant.flows.get_mut(&flow)?;
        let waiter = queue.waiters.remove(&position)?;
        queue.backlog -= waiter.claim.remaining_cost;
        if !tenant.has_waiters() {
            self.waiting_tenants.remove(&(tenant.start, flow.tenant));
        }
        Some(waiter)
    }

    fn take_next(&mut self) -> Option<FairWaiter> {
        let (start, tenant) = self.waiting_tenants.pop_first()?;
        self.clock = start;
        let queue = self.tenants.get_mut(&tenant)?;
        let waiter = queue.take_next();
        if queue.has_waiters() {
            self.waiting_tenants.insert((queue.start, tenant));
        }
        waiter
    }
}

impl FairQueue {
    pub fn new(permits: u32) -> Self {
        Self { available: AtomicI64::new(permits.into()), state: Mutex::default() }
    }

    pub fn available(&self) -> i64 {
        self.available.load(Relaxed)
    }

    /// Consumes `cost` permits if that needs no wait, and returns whether it did. They are not
    /// released later.
    #[must_use]
    pub fn try_spend(&self, cost: u32) -> bool {
        if cost == 0 {
            // Every poll of a connection asks, and a write would move the cache line between cores.
            return self.available() > 0;
        }
        let spend = |available| (available > 0).then(|| available - i64::from(cost));
        self.available.try_update(Relaxed, Relaxed, spend).is_ok()
    }

    /// Waits for `cost` permits, behind the flow's earlier waiters. They are released when the result
    /// is dropped.
    pub fn acquire(&self, flow: Flow, cost: u32) -> impl Future<Output = FairPermit<'_>> {
        self.claim(Claim { flow, rank: 0, cost, remaining_cost: cost.into() })
    }

    /// Like [`Self::acquire`], for a waiter that has a rank or is one part of longer work.
    pub fn claim(&self, claim: Claim) -> impl Future<Output = FairPermit<'_>> + Unpin {
        AcquirePermits { queue: self, claim, serial: None }
    }

    /// The cost of the flow's queued work, and of what its tenant's other flows get meanwhile.
    pub fn backlog(&self, flow: Flow) -> u64 {
        let state = self.state.lock();
        let Some(TenantQueue { flows, .. }) = state.tenants.get(&flow.tenant) else { return 0 };
        let own = flows.get(&flow).map_or(0, |queue| queue.backlog);
        let share = |other: &Flow| own * u64::from(other.weight) / u64::from(flow.weight);
        flows.iter().map(|(other, queue)| queue.backlog.min(share(other))).sum()
    }

    /// Forgives any overdraft and adds `permits`, up to `capacity`, for a queue whose permits are
    /// consumed and not released. If some waiters are still left, returns how far the virtual clock
    /// has advanced, which is the service that each tenant has just had.
    pub fn refill(&self, permits: u32, capacity: u32) -> Option<u64> {
        let state = self.state.lock();
        let unspent = self.available.swap(0, Relaxed).max(0);
        self.serve(state, (unspent + i64::from(permits)).min(capacity.into()))
    }

    /// Returns permits that have been spent, for a holder that cannot borrow the queue.
    pub fn release(&self, permits: u32) {
        let state = self.state.lock();
        self.serve(state, self.available.swap(0, Relaxed) + i64::from(permits));
    }

    fn serve(&self, mut state: MutexGuard<FairQueueState>, mut permits: i64) -> Option<u64> {
        let before = state.clock;
        let mut served = Vec::new();
        while permits > 0
            && let Some(waiter) = state.take_next()
        {
            permits -= i64::from(waiter.claim.cost);
            served.push(waiter.waker);
        }
        let progress = (!state.waiting_tenants.is_empty()).then(|| state.clock - before);
        if permits > 0 {
            // No waiter is left, so past use is forgotten and all flows start level again.
            state.tenants.clear();
        }
        self.available.store(permits, Relaxed);
        drop(state);
        served.into_iter().for_each(Waker::wake);
        progress
    }
}

/// Permits that are in use.
#[must_use]
pub struct FairPermit<'a> {
    queue: &'a FairQueue,
    cost: u32,
}

impl FairPermit<'_> {
    /// Consumes the permits, so that they are not released.
    pub fn spend(self) {
        std::mem::forget(self);
    }
}

impl Drop for FairPermit<'_> {
    fn drop(&mut self) {
        self.queue.release(self.cost);
    }
}

/// A wait for permits. Dropping it leaves the queue, so work whose client has gone costs nothing.
struct AcquirePermits<'a> {
    queue: &'a FairQueue,
    claim: Claim,
    /// Set once this future has joined the waiters. If it is no longer among them, it has been
    /// served.
    serial: Option<u64>,
}

impl<'a> Future for AcquirePermits<'a> {
    type Output = FairPermit<'a>;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<FairPermit<'a>> {
        let queue = self.queue;
        let Claim { flow, rank, cost, .. } = self.claim;
        if let Some(serial) = self.serial {
            if let Some(waiter) = queue.state.lock().waiter(flow, (rank, serial)) {
                waiter.waker.clone_from(context.waker());
                return Poll::Pending;
            }
        } else if !queue.try_spend(cost) {
            let mut state = queue.state.lock();
            // Permits may have been added before the lock was taken.
            if !queue.try_spend(cost) {
                self.serial = Some(state.join(self.claim, context.waker().clone()));
                return Poll::Pending;
            }
        }
        self.serial = None;
        Poll::Ready(FairPermit { queue, cost })
    }
}

impl Drop for AcquirePermits<'_> {
    fn drop(&mut self) {
        let Some(serial) = self.serial else { return };
        let waiter = self.queue.state.lock().leave(self.claim.flow, (self.claim.rank, serial));
        if waiter.is_none() {
            self.queue.release(self.claim.cost);
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use futures::stream::{FuturesUnordered, StreamExt};

    use super::*;

    fn flow(tenant: u64) -> Flow {
        Tenant::from_hash(tenant).into()
    }

    /// The tenants of `(tenant, cost)` waiters, in the order in which they are served.
    fn order_of_service(waiters: &[(u64, u32)]) -> Vec<u64> {
        let queue = FairQueue::new(0);
        let wait = async |&(tenant, cost): &(u64, u32)| {
            drop(queue.acquire(flow(tenant), cost).await);
            tenant
        };
        let mut waiting = FuturesUnordered::from_iter(waiters.iter().map(wait));
        assert!(waiting.next().now_or_never().is_none());
        queue.refill(1, 1);
        futures::executor::block_on(waiting.collect())
    }

    #[test]
    fn a_tenant_with_little_to_do_does_not_wait_for_anothers_backlog() {
        assert_eq!(order_of_service(&[(1, 1), (1, 1), (1, 1), (1, 1), (2, 1)]), [1, 2, 1, 1, 1]);
    }

    #[test]
    fn tenants_get_equal_cost_and_not_equally_many_requests() {
        let waiters = [(1, 3), (1, 3), (2, 1), (2, 1), (2, 1), (2, 1)];
        assert_eq!(order_of_service(&waiters), [1, 2, 2, 2, 1, 2]);
    }

    #[test]
    fn a_tenants_flows_share_its_part_by_their_weights() {
        let queue = FairQueue::new(0);
        let heavy = Flow { class: 1, weight: 3, ..flow(1) };
        let flows = [flow(1), heavy, flow(2)];
        let wait = async |flow: Flow| {
            drop(queue.acquire(flow, 12).await);
            flow
        };
        let mut waiting = FuturesUnordered::from_iter(flows.repeat(100).into_iter().map(wait));
        assert!(waiting.next().now_or_never().is_none());
        queue.refill(1, 1);
        let served: Vec<_> = futures::executor::block_on(waiting.take(80).collect());
        let count = |flow| served.iter().filter(|it| **it == flow).count();
        assert_eq!(flows.map(count), [10, 30, 40]);
    }

    #[test]
    fn a_waiter_that_gives_up_takes_no_permits_with_it_even_once_it_has_been_served() {
        let queue = FairQueue::new(1);
        let permit = queue.acquire(flow(1), 1).now_or_never();
        let mut waiters = [(); 2].map(|()| queue.acquire(flow(1), 1).boxed());
        waiters.iter_mut().for_each(|waiter| assert!(waiter.now_or_never().is_none()));
        let [served, unserved] = waiters;
        drop(permit);
        drop(unserved);
        drop(served);
        assert_eq!(queue.available(), 1);
    }
}
