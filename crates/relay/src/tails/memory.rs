//! The memory of the updates that wait for this node's readers.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use freshet_peer::wire::Update;

/// Counts an update once, until the last of its readers has taken it. Bytes are charged and refunded for
/// many updates at a time, since every thread shares the counter.
pub(super) struct UpdateMemory {
    limit: usize,
    used: AtomicUsize,
}

impl UpdateMemory {
    pub fn new(limit: usize) -> Self {
        Self { limit, used: AtomicUsize::new(0) }
    }

    pub fn is_full(&self) -> bool {
        self.used.load(Relaxed) >= self.limit
    }

    /// Charges `bytes` whatever the limit, and returns how many were free before.
    pub fn charge(&self, bytes: usize) -> usize {
        self.limit.saturating_sub(self.used.fetch_add(bytes, Relaxed))
    }

    pub fn refund(&self) -> Refund<'_> {
        Refund { memory: self, bytes: 0 }
    }
}

/// Every reference to a charged update ends here. The bytes are refunded when this is dropped.
pub(super) struct Refund<'a> {
    memory: &'a UpdateMemory,
    bytes: usize,
}

impl Refund<'_> {
    pub fn discard(&mut self, update: Arc<Update>) {
        self.bytes += Arc::into_inner(update).map_or(0, |update| update.bytes());
    }

    /// The update, or a copy if other readers have yet to take it.
    pub fn unwrap(&mut self, update: Arc<Update>) -> Update {
        match Arc::try_unwrap(update) {
            Ok(update) => {
                self.bytes += update.bytes();
                update
            }
            Err(shared) => {
                let copy = Update::clone(&shared);
                self.discard(shared);
                copy
            }
        }
    }
}

impl Drop for Refund<'_> {
    fn drop(&mut self) {
        if self.bytes > 0 {
            self.memory.used.fetch_sub(self.bytes, Relaxed);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_update_is_refunded_once_when_its_last_reader_is_done_with_it() {
        let memory = UpdateMemory::new(Update::Ended.bytes());
        let update = Arc::new(Update::Ended);
        assert_eq!(memory.charge(update.bytes()), update.bytes());
        memory.refund().discard(update.clone());
        memory.refund().unwrap(update.clone());
        assert!(memory.is_full());
        memory.refund().unwrap(update);
        assert_eq!(memory.used.load(Relaxed), 0);
    }
}
