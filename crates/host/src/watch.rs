//! A value that tasks can watch for changes, like `tokio::sync::watch`, but which wakes them in the
//! order in which they began to wait.
//!
//! Tokio's spreads its waiters over eight lists at random, with a generator that cannot be seeded.
//! A `FuturesUnordered` polls its futures in the order of their wake-ups, so two of them that
//! watched one value ran in either order, and a simulation could not be replayed.

use std::ops::Deref;
use std::sync::Arc;

use parking_lot::{RwLock, RwLockReadGuard};
use tokio::sync::Notify;

/// The handle that changes the value.
#[derive(Default)]
pub struct Sender<T>(Arc<WatchState<T>>);

/// The handle that waits for changes. It remembers which version of the value it saw last.
#[derive(Clone)]
pub struct Receiver<T> {
    shared: Arc<WatchState<T>>,
    seen: u64,
}

#[derive(Default)]
struct WatchState<T> {
    current: RwLock<VersionedValue<T>>,
    changed: Notify,
}

#[derive(Default)]
struct VersionedValue<T> {
    value: T,
    version: u64,
}

impl<T> WatchState<T> {
    fn borrow(&self) -> impl Deref<Target = T> {
        RwLockReadGuard::map(self.current.read(), |current| &current.value)
    }
}

impl<T> Sender<T> {
    pub fn new(value: T) -> Self {
        let current = RwLock::new(VersionedValue { value, version: 0 });
        Self(Arc::new(WatchState { current, changed: Notify::new() }))
    }

    /// The value cannot change while it is borrowed, so keep it only briefly.
    pub fn borrow(&self) -> impl Deref<Target = T> {
        self.0.borrow()
    }

    /// Returns a receiver that has seen the current value.
    pub fn subscribe(&self) -> Receiver<T> {
        Receiver { shared: self.0.clone(), seen: self.0.current.read().version }
    }

    pub fn send_modify(&self, modify: impl FnOnce(&mut T)) {
        self.send_if_modified(|value| {
            modify(value);
            true
        });
    }

    /// Wakes the receivers only if `modify` returns true, and returns the same.
    pub fn send_if_modified(&self, modify: impl FnOnce(&mut T) -> bool) -> bool {
        let mut current = self.0.current.write();
        let is_modified = modify(&mut current.value);
        if is_modified {
            current.version += 1;
            drop(current);
            self.0.changed.notify_waiters();
        }
        is_modified
    }
}

impl<T> Clone for Sender<T> {
    fn clone(&self) -> Self {
        Self(self.0.clone())
    }
}

impl<T> Receiver<T> {
    pub fn borrow(&self) -> impl Deref<Target = T> {
        self.shared.borrow()
    }

    /// Borrows the value, and counts it as seen.
    pub fn borrow_and_update(&mut self) -> impl Deref<Target = T> {
        let current = self.shared.current.read();
        self.seen = current.version;
        RwLockReadGuard::map(current, |current| &current.value)
    }

    /// Waits for a value that has not been seen, and counts it as seen. If every sender is gone, it
    /// waits for ever.
    pub async fn changed(&mut self) {
        loop {
            // This hears of every change from now on, even before it is polled.
            let changed = self.shared.changed.notified();
            let version = self.shared.current.read().version;
            if std::mem::replace(&mut self.seen, version) != version {
                return;
            }
            changed.await;
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::stream::FuturesUnordered;
    use futures::{FutureExt, StreamExt};

    use super::*;

    #[test]
    fn receivers_wake_in_the_order_in_which_they_began_to_wait() {
        let sender = Sender::new(0);
        let wait = |number| {
            let mut receiver = sender.subscribe();
            async move { receiver.changed().map(|_| number).await }
        };
        let mut waiting: FuturesUnordered<_> = (0..32).map(wait).collect();
        assert_eq!(waiting.next().now_or_never(), None);
        sender.send_modify(|value| *value += 1);
        assert_eq!(waiting.collect().now_or_never(), Some(Vec::from_iter(0..32)));
    }

    #[test]
    fn a_change_is_reported_once_even_if_nobody_was_waiting() {
        let sender = Sender::new(0);
        let mut receiver = sender.subscribe();
        sender.send_if_modified(|_| false);
        assert!(receiver.changed().now_or_never().is_none());
        sender.send_modify(|value| *value = 1);
        assert!(receiver.changed().now_or_never().is_some());
        assert!(receiver.changed().now_or_never().is_none());
        sender.send_modify(|value| *value = 2);
        assert_eq!(*receiver.borrow_and_update(), 2);
        assert!(receiver.changed().now_or_never().is_none());
    }
}
