//! Fork and join, for work that one task must finish before it goes on.

use std::sync::{Arc, mpsc};

use parking_lot::Mutex;

use crate::{Host, ThreadPool};

/// Applies `work` to each of the `items`, on this thread and up to `threads - 1` others, and returns
/// the results in order.
///
/// This thread takes items like any helper, so it never waits for a helper that has not begun. Where
/// the other threads are busy, or in a simulation, it does all of the work itself, in order.
pub fn map_in_parallel<T: Send + 'static, R: Send + 'static>(
    host: &Host,
    threads: usize,
    items: Vec<T>,
    work: impl Fn(T) -> R + Send + Sync + 'static,
) -> Vec<R> {
    let count = items.len();
    if threads.min(count) <= 1 {
        return items.into_iter().map(work).collect();
    }
    // Each item has a sender of its own, so the channel closes even if a helper panics.
    let (sender, results) = mpsc::channel();
    let left = Mutex::new(items.into_iter().enumerate().zip(vec![sender; count]));
    let take_items = Arc::new(move || {
        for ((index, item), sender) in std::iter::from_fn(|| left.lock().next()) {
            _ = sender.send((index, work(item)));
        }
    });
    for _ in 1..threads.min(count) {
        let take_items = Arc::downgrade(&take_items);
        host.detach_on(ThreadPool::Helpers, async move {
            if let Some(take_items) = take_items.upgrade() {
                take_items();
            }
        });
    }
    take_items();
    let mut results = Vec::from_iter(results);
    assert_eq!(results.len(), count, "a helper has panicked");
    results.sort_unstable_by_key(|&(index, _)| index);
    results.into_iter().map(|(_, result)| result).collect()
}

#[cfg(test)]
mod tests {
    use std::sync::Barrier;

    use super::*;
    use crate::RealMachine;

    #[tokio::test]
    async fn items_are_worked_on_at_once_and_their_results_keep_their_order() {
        let host = Host::new(RealMachine::with_thread_pools(4).unwrap());
        let all_threads = Barrier::new(4);
        let doubled = map_in_parallel(&host, 4, Vec::from_iter(0..8), move |number| {
            all_threads.wait();
            2 * number
        });
        assert_eq!(doubled, [0, 2, 4, 6, 8, 10, 12, 14]);
    }

    #[tokio::test]
    async fn no_helper_is_waited_for_that_cannot_begin() {
        let host = Host::new(RealMachine::on_current_runtime());
        assert_eq!(map_in_parallel(&host, 4, vec![1, 2, 3], |number| number + 1), [2, 3, 4]);
    }
}
