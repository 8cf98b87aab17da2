//! What all connections share: memory for their bodies, seats, and the time of their threads.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use super::seats::Hall;
use super::turnstile::Turnstile;

/// Small bodies are let through even when a budget is spent. They weigh little more than their
/// requests, and clients that hoard large ones must not be able to stop everybody's appends.
pub const SMALL_BYTES: usize = 4 << 10;

#[derive(Debug)]
pub struct Budgets {
    /// Request bodies that have not arrived in full.
    pub(super) inbound: Budget,
    /// Response bodies that clients have not taken yet.
    pub(super) outbound: Budget,
    /// Records that have been read for batch calls, and are in no response body yet.
    pub(super) read_ahead: Budget,
    pub(super) hall: Hall,
    pub(super) turnstile: Turnstile,
}

impl Budgets {
    pub fn new(each_bytes: usize) -> Arc<Self> {
        Self::with_seats(each_bytes, usize::MAX)
    }

    pub fn with_seats(each_bytes: usize, seats: usize) -> Arc<Self> {
        let budget = || Budget { limit_bytes: each_bytes, used_bytes: AtomicUsize::new(0) };
        Arc::new(Self {
            inbound: budget(),
            outbound: budget(),
            read_ahead: budget(),
            hall: Hall::new(seats),
            turnstile: Turnstile::new(),
        })
    }
}

#[derive(Debug)]
pub(super) struct Budget {
    limit_bytes: usize,
    used_bytes: AtomicUsize,
}

impl Budget {
    /// Whether a body of `bytes` may be held, or may grow. The last one admitted can overdraw.
    pub fn admits(&self, bytes: usize) -> bool {
        bytes <= SMALL_BYTES || self.used_bytes.load(Relaxed) < self.limit_bytes
    }

    pub fn take(&self, bytes: usize) {
        if bytes > SMALL_BYTES {
            self.used_bytes.fetch_add(bytes, Relaxed);
        }
    }

    /// Undoes one `take` of the same size.
    pub fn give_back(&self, bytes: usize) {
        if bytes > SMALL_BYTES {
            self.used_bytes.fetch_sub(bytes, Relaxed);
        }
    }
}
