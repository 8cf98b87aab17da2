//! What the [ordered calls](super::OrderedCalls) of one client share.

use std::collections::BTreeMap;
use std::sync::Arc;

use freshet_core::NameHash;
use freshet_peer::wire::CallKey;
use parking_lot::{Mutex, MutexGuard};

/// Identifies the calls made through one [`OrderedCalls`](super::OrderedCalls).
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct OrderGroupId(pub u64);

#[derive(Clone)]
pub(super) struct OrderGroup {
    pub id: OrderGroupId,
    answered: Arc<Mutex<AnsweredCalls>>,
}

/// The calls of a group that have been answered. A call that leaves its [flight](super::flights) unanswered
/// learns from this whether it has been overtaken.
#[derive(Default)]
pub(super) struct AnsweredCalls {
    /// Those since the last look-up. Most groups end without any.
    recent: Vec<CallKey>,
    latest_serials: BTreeMap<NameHash, u64>,
}

impl OrderGroup {
    pub fn new(id: u64) -> Self {
        Self { id: OrderGroupId(id), answered: Arc::default() }
    }

    pub fn answered(&self) -> MutexGuard<'_, AnsweredCalls> {
        self.answered.lock()
    }
}

impl AnsweredCalls {
    pub fn note(&mut self, call: CallKey) {
        self.recent.push(call);
    }

    /// The serial of the latest answered call for the same stream, if that is a later call than this one.
    pub fn overtaker_of(&mut self, call: CallKey) -> Option<u64> {
        for CallKey { hash, serial } in self.recent.drain(..) {
            let latest = self.latest_serials.entry(hash).or_default();
            *latest = serial.max(*latest);
        }
        self.latest_serials.get(&call.hash).copied().filter(|&latest| latest > call.serial)
    }
}
