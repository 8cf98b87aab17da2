//! A task that is cancelled when its handle is dropped.

use std::pin::Pin;
use std::task::{Context, Poll, ready};

use futures::FutureExt;
use futures::future::{AbortHandle, BoxFuture, abortable};
use tokio::sync::oneshot;

/// The handle of a spawned task. Await it for the task's result, or drop it to cancel the task.
#[must_use = "a task stops when it is dropped"]
pub struct Task<T> {
    result: oneshot::Receiver<T>,
    abort: AbortHandle,
}

impl<T: Send + 'static> Task<T> {
    pub(crate) fn new(
        work: impl Future<Output = T> + Send + 'static,
    ) -> (Self, BoxFuture<'static, ()>) {
        let (done, result) = oneshot::channel();
        let (runner, abort) = abortable(work.map(|value| drop(done.send(value))));
        (Self { result, abort }, runner.map(drop).boxed())
    }
}

impl<T> Future for Task<T> {
    type Output = T;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<T> {
        // The sender is dropped only when the machine shuts down, which also ends the waiting task.
        ready!(self.result.poll_unpin(context)).map_or(Poll::Pending, Poll::Ready)
    }
}

impl<T> Drop for Task<T> {
    fn drop(&mut self) {
        self.abort.abort();
    }
}
