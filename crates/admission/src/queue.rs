//! A semaphore whose waiters are served fairly by flow, and not in the order of their arrival.
//!
//! It is start-time fair queueing (Goyal, Vin and Cheng, 1996). Each flow's work is laid end to end
//! on a virtual clock, whose unit is that of the costs, and the waiter with the earliest start goes
//! next. A flow with nothing queued starts at the present, and so ahead of every backlog.

use std::collections::BTreeMap;
use std::pin::Pin;
use std::sync::atomic::{AtomicI64, Ordering::Relaxed};
use std::task::{Context, Poll, Waker};

use parking_lot::{Mutex, MutexGuard};

use crate::Tenant;

/// One kind of work of one tenant. Flows get equal service, and each is served in order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Flow {
    pub tenant: Tenant,
    /// Tells apart the kinds of one tenant's work that must not wait behind each other.
    pub class: u8,
}

impl From<Tenant> for Flow {
    fn from(tenant: Tenant) -> Self {
        Self { tenant, class: 0 }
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

/// A waiter's start on the virtual clock, and a serial number that breaks ties.
type Position = (u64, u64);

#[derive(Debug, Default)]
struct FairQueueState {
    /// The virtual clock: the start of the waiter that was served last.
    clock: u64,
    /// For each flow, the virtual time at which its queued work ends.
    ends: BTreeMap<Flow, u64>,
    waiters: BTreeMap<Position, FairWaiter>,
    serial: u64,
}

#[derive(Debug)]
struct FairWaiter {
    cost: u32,
    waker: Waker,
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
        let spend = |available| (available > 0).then(|| available - i64::from(cost));
        self.available.try_update(Relaxed, Relaxed, spend).is_ok()
    }

    /// Waits for `cost` permits, which are released when the result is dropped.
    pub async fn acquire(&self, flow: Flow, cost: u32) -> FairPermit<'_> {
        if self.try_spend(cost) {
            return FairPermit { queue: self, cost };
        }
        self.reserve(flow, cost.into()).acquire(cost).await
    }

    /// Takes a place in the queue for work of this total cost, which may then be done in parts.
    pub fn reserve(&self, flow: Flow, cost: u64) -> QueuePlace<'_> {
        let FairQueueState { clock, ends, .. } = &mut *self.state.lock();
        let end = ends.entry(flow).or_default();
        let start = (*end).max(*clock);
        *end = start + cost;
        QueuePlace { queue: self, start }
    }

    /// The cost of the work that the flow has queued.
    pub fn backlog(&self, flow: Flow) -> u64 {
        let state = self.state.lock();
        state.ends.get(&flow).map_or(0, |end| end.saturating_sub(state.clock))
    }

    /// Sets the available permits to `permits`, for a queue whose permits are consumed and not
    /// released. If some waiters are still left, returns how far the virtual clock has advanced,
    /// which is the service that each flow has just had.
    pub fn refill(&self, permits: u32) -> Option<u64> {
        let state = self.state.lock();
        self.available.store(0, Relaxed);
        self.serve(state, permits.into())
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
            && let Some(((start, _), waiter)) = state.waiters.pop_first()
        {
            state.clock = state.clock.max(start);
            permits -= i64::from(waiter.cost);
            served.push(waiter.waker);
        }
        let progress = (!state.waiters.is_empty()).then(|| state.clock - before);
        if permits > 0 {
            // No waiter is left, so past use is forgotten and all flows start level again.
            state.ends.clear();
        }
        self.available.store(permits, Relaxed);
        drop(state);
        served.into_iter().for_each(Waker::wake);
        progress
    }
}

/// A flow's place in the queue.
pub struct QueuePlace<'a> {
    queue: &'a FairQueue,
    start: u64,
}

impl<'a> QueuePlace<'a> {
    /// Waits for the permits for the next part of the work.
    pub fn acquire(&mut self, cost: u32) -> impl Future<Output = FairPermit<'a>> + use<'a> {
        let start = self.start;
        self.start += u64::from(cost);
        AcquirePermits { queue: self.queue, start, cost, serial: None }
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
    start: u64,
    cost: u32,
    /// Set once this future has joined the waiters. If it is no longer among them, it has been
    /// served.
    serial: Option<u64>,
}

impl<'a> Future for AcquirePermits<'a> {
    type Output = FairPermit<'a>;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<FairPermit<'a>> {
        let queue = self.queue;
        let start = self.start;
        let cost = self.cost;
        let mut state = queue.state.lock();
        if let Some(serial) = self.serial {
            if let Some(waiter) = state.waiters.get_mut(&(start, serial)) {
                waiter.waker.clone_from(context.waker());
                return Poll::Pending;
            }
        } else if !queue.try_spend(cost) {
            state.serial += 1;
            let serial = *self.serial.insert(state.serial);
            state
                .waiters
                .insert((start, serial), FairWaiter { cost, waker: context.waker().clone() });
            return Poll::Pending;
        }
        self.serial = None;
        Poll::Ready(FairPermit { queue, cost })
    }
}

impl Drop for AcquirePermits<'_> {
    fn drop(&mut self) {
        let Some(serial) = self.serial else { return };
        let waiter = self.queue.state.lock().waiters.remove(&(self.start, serial));
        if waiter.is_none() {
            self.queue.release(self.cost);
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
        queue.refill(1);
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
