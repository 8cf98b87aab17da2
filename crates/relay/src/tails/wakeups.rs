//! Waking the readers of many streams once for many updates.

use std::task::Waker;

/// The readers that have had updates. They are woken when this is dropped.
#[derive(Default)]
pub(super) struct Wakeups(Vec<Waker>);

impl Extend<Waker> for Wakeups {
    fn extend<I: IntoIterator<Item = Waker>>(&mut self, wakers: I) {
        self.0.extend(wakers);
    }
}

impl Drop for Wakeups {
    fn drop(&mut self) {
        self.0.drain(..).for_each(Waker::wake);
    }
}
