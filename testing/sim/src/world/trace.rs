//! A digest of everything that happens in a seed, which shows whether two runs of it were the same.
//!
//! It covers each poll of a task, each random number, each packet, each upload and the clients'
//! history. Logging plays no part, so a quiet run can be compared with a replay that logs.

use std::cell::RefCell;
use std::fmt;
use std::hash::{DefaultHasher, Hash, Hasher};

thread_local! {
    static TRACE: RefCell<DefaultHasher> = RefCell::default();
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Digest(u64);

impl fmt::Display for Digest {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:016x}", self.0)
    }
}

pub fn record(event: impl Hash) {
    TRACE.with_borrow_mut(|trace| event.hash(trace));
}

/// The digest of this thread's seed so far.
pub fn digest() -> Digest {
    Digest(TRACE.with_borrow(Hasher::finish))
}
