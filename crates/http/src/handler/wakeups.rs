//! Spares a stream that is seldom ready the polls of its neighbours.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::task::{Context, Poll, Wake};

use futures::task::AtomicWaker;
use futures::{Stream, StreamExt, stream};

/// The same items, but `rare` is polled only once it has been woken itself, and not whenever its task has.
/// A poll in vain would fetch each of its timers and wait lists from memory.
pub fn only_when_woken<S: Stream + Unpin>(mut rare: S) -> impl Stream<Item = S::Item> + Unpin {
    let flag = Arc::new(WakeFlag { is_woken: true.into(), task: AtomicWaker::new() });
    stream::poll_fn(move |context| {
        while flag.poll(context).is_ready() {
            flag.is_woken.store(false, SeqCst);
            let polled = rare.poll_next_unpin(&mut Context::from_waker(&flag.clone().into()));
            if polled.is_ready() {
                flag.is_woken.store(true, SeqCst);
                return polled;
            }
            // It has yielded, as tokio's timers do when their task has run for long.
            if flag.is_woken.load(SeqCst) {
                context.waker().wake_by_ref();
                break;
            }
        }
        Poll::Pending
    })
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

#[cfg(test)]
mod tests {
    use std::cell::Cell;
    use std::time::Duration;

    use futures::FutureExt;
    use tokio::time::interval;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_rare_stream_is_not_polled_in_vain_and_misses_no_item() {
        let (mut ticks, polls) = (interval(Duration::from_secs(1)), Cell::new(0));
        let mut rare = only_when_woken(stream::poll_fn(|context| {
            polls.set(polls.get() + 1);
            ticks.poll_tick(context).map(Some)
        }));
        let first = rare.next().await.unwrap();
        polls.set(0);
        (0..100).for_each(|_| assert!(rare.next().now_or_never().is_none()));
        assert_eq!(polls.get(), 1);
        for seconds in 1..4 {
            assert_eq!(rare.next().await.unwrap() - first, Duration::from_secs(seconds));
        }
    }
}
