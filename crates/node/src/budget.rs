//! Limits on memory, and the shares that are taken of them.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

/// A limit on the bytes of some kind of thing.
pub(crate) struct Budget {
    limit: usize,
    used: AtomicUsize,
}

/// A part of a budget, which goes back when this is dropped.
pub(crate) struct Share {
    budget: Arc<Budget>,
    bytes: usize,
}

impl Budget {
    pub fn new(limit: usize) -> Arc<Self> {
        Arc::new(Self { limit, used: AtomicUsize::new(0) })
    }

    pub fn used(&self) -> usize {
        self.used.load(Relaxed)
    }

    pub fn has_room(&self) -> bool {
        self.used() < self.limit
    }

    pub fn is_mostly_free(&self) -> bool {
        self.used() < self.limit / 8
    }

    /// Anything is let in while there is room at all, so nothing is too large ever to be served.
    pub fn take(self: &Arc<Self>, bytes: usize) -> Option<Share> {
        self.has_room().then(|| self.share(bytes))
    }

    /// The same, as if the limit were only so many 256ths of what it is.
    pub fn take_within(self: &Arc<Self>, bytes: usize, part: u8) -> Option<Share> {
        (self.used() < self.limit / 256 * usize::from(part)).then(|| self.share(bytes))
    }

    fn share(self: &Arc<Self>, bytes: usize) -> Share {
        self.used.fetch_add(bytes, Relaxed);
        Share { budget: self.clone(), bytes }
    }
}

impl Drop for Share {
    fn drop(&mut self) {
        self.budget.used.fetch_sub(self.bytes, Relaxed);
    }
}
