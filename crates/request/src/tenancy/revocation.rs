//! Tells a token that its subject's settings may have changed, without any memory for each subject.
//!
//! Subjects are hashed into stripes, each of which counts the changes to its subjects' settings. A token
//! remembers the count at which it was last found valid. So the usual check compares two numbers, and a
//! revocation wakes only the tails of one stripe.

use std::hash::{BuildHasher, RandomState};
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};

use tokio::sync::Notify;
use tokio::sync::futures::Notified;

use crate::token_ends::signal_token_ends;

const STRIPES: usize = 4096;
const NEVER_CHECKED: u64 = u64::MAX;

pub(super) struct RevocationSignals {
    hasher: RandomState,
    stripes: Vec<Arc<RevocationStripe>>,
}

#[derive(Default)]
struct RevocationStripe {
    changes: AtomicU64,
    changed: Notify,
}

/// One token's view of its stripe.
pub struct RevocationWatch {
    stripe: Arc<RevocationStripe>,
    valid_at_changes: AtomicU64,
}

impl RevocationSignals {
    pub fn new() -> Self {
        Self { hasher: RandomState::new(), stripes: (0..STRIPES).map(|_| Arc::default()).collect() }
    }

    pub fn watch(&self, subject: &str) -> RevocationWatch {
        RevocationWatch {
            stripe: self.stripe(subject).clone(),
            valid_at_changes: NEVER_CHECKED.into(),
        }
    }

    /// Call it after the subject's settings have changed.
    pub fn signal(&self, subject: &str) {
        self.stripe(subject).signal();
        signal_token_ends();
    }

    pub fn signal_all(&self) {
        self.stripes.iter().for_each(|stripe| stripe.signal());
        signal_token_ends();
    }

    fn stripe(&self, subject: &str) -> &Arc<RevocationStripe> {
        &self.stripes[self.hasher.hash_one(subject) as usize % STRIPES]
    }
}

impl RevocationStripe {
    fn signal(&self) {
        self.changes.fetch_add(1, Release);
        self.changed.notify_waiters();
    }
}

impl RevocationWatch {
    /// Runs `check`, unless it has passed since the last change.
    pub fn check<E>(&self, check: impl FnOnce() -> Result<(), E>) -> Result<(), E> {
        // The count is read first, so a change during the check brings on another.
        let changes = self.stripe.changes.load(Acquire);
        if self.valid_at_changes.load(Relaxed) != changes {
            check()?;
            self.valid_at_changes.store(changes, Relaxed);
        }
        Ok(())
    }

    /// Resolves at the first change after this call.
    pub fn next_change(&self) -> Notified<'_> {
        self.stripe.changed.notified()
    }
}
