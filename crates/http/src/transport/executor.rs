//! Runs an HTTP/2 connection and all of its requests in one task.
//!
//! With a task for each request, several cores would contend for the connection's lock and its
//! memory, and each response would be a write of its own.

use std::future::poll_fn;
use std::pin::Pin;
use std::sync::Arc;
use std::task::Poll;

use futures::future::{AbortHandle, AbortRegistration, Abortable, BoxFuture};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use tokio::task::unconstrained;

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
    pub async fn run(&self, mut connection: Pin<&mut impl Future<Output = ()>>) {
        let mut requests = FuturesUnordered::new();
        poll_fn(|context| {
            while let Poll::Ready(Some(())) = requests.poll_next_unpin(context) {}
            let polled = connection.as_mut().poll(context);
            let open = requests.len();
            requests.extend(self.0.lock().requests.drain(..));
            if requests.len() > open {
                context.waker().wake_by_ref();
            }
            polled
        })
        .await;
    }
}
