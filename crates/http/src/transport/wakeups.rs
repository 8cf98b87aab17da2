//! Keeps the wake-ups that a connection's task sends to itself away from tokio.
//!
//! hyper and a connection's requests wake each other several times for every request. If tokio saw
//! a wake-up of a running task, it would wake another thread to look for work.

use std::future::poll_fn;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::task::{Context, Poll, Wake, Waker};

use futures::task::AtomicWaker;
use tokio::task::yield_now;

/// How often the connection and its requests are polled before the task yields. It is enough to
/// read requests, submit them, and write the responses that were ready at once.
const POLLS_PER_YIELD: usize = 3;

/// Calls `poll` until it is ready. If it is woken while it runs, it is called again at once.
pub async fn coalesce_wakeups(mut poll: impl FnMut(&mut Context<'_>) -> Poll<()>) {
    let flag = Arc::<WakeFlag>::default();
    let waker = Waker::from(flag.clone());
    loop {
        for _ in 0..POLLS_PER_YIELD {
            flag.is_woken.store(false, SeqCst);
            if poll(&mut Context::from_waker(&waker)).is_ready() {
                return;
            }
            if !flag.is_woken.load(SeqCst) {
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

/// A waker that only sets a flag while the task is running, and wakes the task only if it is
/// asleep.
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
