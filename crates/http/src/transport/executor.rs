//! Runs an HTTP/2 connection and all of its requests in one task.
//!
//! With a task for each request, several cores would contend for the connection's lock and its
//! memory, and each response would be a write of its own.

use std::future::poll_fn;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::task::{Context, Poll, Wake, Waker};

use futures::future::{AbortHandle, AbortRegistration, Abortable, BoxFuture};
use futures::stream::FuturesUnordered;
use futures::task::AtomicWaker;
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use tokio::task::{unconstrained, yield_now};

/// How often the connection and its requests are polled before the task yields. It is enough to
/// read requests, submit them, and write the responses that were ready at once.
const POLLS_PER_YIELD: usize = 3;

/// The executor on which hyper spawns a connection's requests. [`Self::run`] polls them.
#[derive(Clone, Default)]
pub struct ConnectionExecutor(Arc<Mutex<NewRequests>>);

#[derive(Default)]
struct NewRequests {
    requests: Vec<BoxFuture<'static, ()>>,
    /// Makes the next request that hyper spawns abortable.
    next_abort: Option<AbortRegistration>,
}

impl<F: Future<Output = ()> + Send + 'static> hyper::rt::Executor<F> for ConnectionExecutor {
    fn execute(&self, request: F) {
        // Otherwise all requests would share one task's cooperative budget in tokio, and most would
        // be polled in vain.
        let request = unconstrained(request);
        let mut new = self.0.lock();
        let request = match new.next_abort.take() {
            Some(abort) => Abortable::new(request, abort).map(drop).boxed(),
            None => request.boxed(),
        };
        new.requests.push(request);
    }
}

impl ConnectionExecutor {
    /// A handle that resets the request for which hyper is now calling the service, by dropping its
    /// future.
    pub fn abort_handle(&self) -> AbortHandle {
        let (handle, registration) = AbortHandle::new_pair();
        self.0.lock().next_abort = Some(registration);
        handle
    }

    /// Polls the connection and its requests until the connection ends. Requests that are still
    /// open then are dropped.
    pub async fn run(self, mut connection: Pin<&mut impl Future<Output = ()>>) {
        let mut requests = FuturesUnordered::new();
        let flag = Arc::<WakeFlag>::default();
        let waker = Waker::from(flag.clone());
        loop {
            for _ in 0..POLLS_PER_YIELD {
                let context = &mut Context::from_waker(&waker);
                flag.is_woken.store(false, SeqCst);
                while let Poll::Ready(Some(())) = requests.poll_next_unpin(context) {}
                if connection.as_mut().poll(context).is_ready() {
                    return self.0.lock().requests.clear();
                }
                let open = requests.len();
                requests.extend(self.0.lock().requests.drain(..));
                if requests.len() > open {
                    waker.wake_by_ref();
                } else if !flag.is_woken.load(SeqCst) {
                    break;
                }
            }
            if flag.is_woken.load(SeqCst) {
                yield_now().await;
            } else {
                poll_fn(|context| flag.poll(context)).await;
            }
        }
    }
}

/// A waker that only sets a flag while the task is running, and wakes the task only if it is
/// asleep. If tokio saw a wake-up of a running task, it would wake another thread to look for work.
#[derive(Default)]
struct WakeFlag {
    is_woken: AtomicBool,
    task: AtomicWaker,
}

impl WakeFlag {
    fn poll(&self, context: &Context) -> Poll<()> {
        if !self.is_woken.load(SeqCst) {
            self.task.register(context.waker());
        }
        if self.is_woken.load(SeqCst) { Poll::Ready(()) } else { Poll::Pending }
    }
}

impl Wake for WakeFlag {
    fn wake(self: Arc<Self>) {
        self.wake_by_ref();
    }

    fn wake_by_ref(self: &Arc<Self>) {
        if !self.is_woken.swap(true, SeqCst) {
            self.task.wake();
        }
    }
}
