//! Updates on their way from the owner to the readers at its own node, who get them without a link.

use std::task::Waker;

/// The readers of many streams that have had updates. They are woken when this is dropped. Keeping it until
/// a whole WAL batch has been handed out lets each send one frame, and not one for every few updates.
#[derive(Default)]
#[must_use = "dropping it wakes the readers"]
pub(crate) struct Wakeups(Vec<Waker>);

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
