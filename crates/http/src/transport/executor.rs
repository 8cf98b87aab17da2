//! Runs an HTTP/2 connection and all of its requests in one task.
//!
//! With a task for each request, several cores would contend for the connection's lock and its
//! memory, and each response would be a write of its own.
//!
//! The requests lie in a slab, and each slot keeps its waker for the next request. A
//! `FuturesUnordered` of `Abortable`s would do the same work with two more allocations for each
//! request, both of which have left the CPU's caches by the time that the request is woken.

use std::collections::BTreeSet;
use std::future::poll_fn;
use std::mem::{swap, take};
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::task::{Context, Wake, Waker};

use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use slab::Slab;
use tokio::task::unconstrained;

/// The executor on which hyper spawns a connection's requests. [`Self::run`] polls them.
#[derive(Clone, Default)]
pub struct ConnectionExecutor(Arc<Mutex<ExecutorInbox>>);

/// What has happened to a connection's requests since they were last polled.
#[derive(Default)]
struct ExecutorInbox {
    spawned: Vec<SpawnedRequest>,
    next_serial: u64,
    /// The slots of the requests that have been woken, in that order.
    woken: Vec<usize>,
    /// The serial numbers of the requests that are to be reset.
    resets: BTreeSet<u64>,
    /// Wakes the connection. The first event takes it.
    connection: Option<Waker>,
}

struct SpawnedRequest {
    serial: u64,
    future: BoxFuture<'static, ()>,
}

impl<F: Future<Output = ()> + Send + 'static> hyper::rt::Executor<F> for ConnectionExecutor {
    fn execute(&self, request: F) {
        // Otherwise all requests would share one task's cooperative budget in tokio, and most would
        // be polled in vain.
        let future = unconstrained(request).boxed();
        self.notify(|inbox| {
            inbox.spawned.push(SpawnedRequest { serial: inbox.next_serial, future });
            inbox.next_serial += 1;
        });
    }
}

impl ConnectionExecutor {
    /// The handle that resets the request for which hyper is now calling the service.
    pub(super) fn reset_handle(&self) -> ResetHandle {
        ResetHandle { executor: self.clone(), serial: self.0.lock().next_serial }
    }

    /// Polls the connection and its requests until the connection ends. Requests that are still
    /// open then are dropped.
    pub async fn run(&self, mut connection: Pin<&mut impl Future<Output = ()>>) {
        let mut requests = RequestSlab::default();
        // These are swapped with the inbox's lists, so that no list is allocated again.
        let mut woken = Vec::new();
        let mut spawned = Vec::new();
        poll_fn(|context| {
            let mut inbox = self.0.lock();
            inbox.connection = Some(context.waker().clone());
            swap(&mut inbox.woken, &mut woken);
            let resets = take(&mut inbox.resets);
            drop(inbox);
            requests.remove(resets);
            woken.drain(..).for_each(|slot| requests.poll_woken(slot));
            spawned.drain(..).for_each(|request| requests.start(request, self));
            let polled = connection.as_mut().poll(context);
            // A request refers to its executor, so one that was left in the inbox would leak.
            swap(&mut self.0.lock().spawned, &mut spawned);
            polled
        })
        .await;
    }

    fn notify(&self, record: impl FnOnce(&mut ExecutorInbox)) {
        let mut inbox = self.0.lock();
        record(&mut inbox);
        let connection = inbox.connection.take();
        drop(inbox);
        connection.into_iter().for_each(Waker::wake);
    }
}

/// Resets one request's HTTP/2 stream by dropping its future, unless the request is over.
#[derive(Clone)]
pub(super) struct ResetHandle {
    executor: ConnectionExecutor,
    serial: u64,
}

impl ResetHandle {
    pub fn reset(&self) {
        self.executor.notify(|inbox| _ = inbox.resets.insert(self.serial));
    }
}

/// The open requests of a connection.
#[derive(Default)]
struct RequestSlab {
    requests: Slab<SpawnedRequest>,
    /// A waker for each slot that has ever been used. A late wake-up for a slot's last request only
    /// costs its next one a poll.
    wakers: Vec<(Arc<SlotWaker>, Waker)>,
}

impl RequestSlab {
    fn start(&mut self, request: SpawnedRequest, executor: &ConnectionExecutor) {
        let slot = self.requests.insert(request);
        if slot == self.wakers.len() {
            let executor = executor.clone();
            let waker = Arc::new(SlotWaker { executor, slot, is_queued: false.into() });
            self.wakers.push((waker.clone(), waker.into()));
        }
        self.poll(slot);
    }

    fn poll_woken(&mut self, slot: usize) {
        self.wakers[slot].0.is_queued.store(false, SeqCst);
        self.poll(slot);
    }

    fn poll(&mut self, slot: usize) {
        let context = &mut Context::from_waker(&self.wakers[slot].1);
        if let Some(request) = self.requests.get_mut(slot)
            && request.future.poll_unpin(context).is_ready()
        {
            self.requests.remove(slot);
        }
    }

    /// Drops the requests with these serial numbers.
    fn remove(&mut self, serials: BTreeSet<u64>) {
        if !serials.is_empty() {
            self.requests.retain(|_, request| !serials.contains(&request.serial));
        }
    }
}

struct SlotWaker {
    executor: ConnectionExecutor,
    slot: usize,
    /// Whether the slot is among the inbox's woken ones already.
    is_queued: AtomicBool,
}

impl Wake for SlotWaker {
    fn wake(self: Arc<Self>) {
        self.wake_by_ref();
    }

    fn wake_by_ref(self: &Arc<Self>) {
        if !self.is_queued.swap(true, SeqCst) {
            self.executor.notify(|inbox| inbox.woken.push(self.slot));
        }
    }
}

#[cfg(test)]
mod tests {
    use std::future::pending;
    use std::pin::pin;
    use std::time::Duration;

    use hyper::rt::Executor;
    use tokio::sync::oneshot;
    use tokio::time::sleep;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_late_reset_spares_the_request_that_has_taken_over_the_slot() {
        let executor = ConnectionExecutor::default();
        let settle = || sleep(Duration::from_millis(1));
        let connection = pin!(async {
            let of_finished = executor.reset_handle();
            executor.execute(async {});
            settle().await;
            let (held, watcher) = oneshot::channel::<()>();
            let of_open = executor.reset_handle();
            executor.execute(pending::<()>().map(|()| drop(watcher)));
            settle().await;
            of_finished.reset();
            settle().await;
            assert!(!held.is_closed());
            of_open.reset();
            settle().await;
            assert!(held.is_closed());
        });
        executor.run(connection).await;
    }
}
