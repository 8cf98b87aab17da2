//! Whose a call is, and how far it may fill its owner's memory for calls that wait.

use std::sync::Arc;

use freshet_admission::{MemoryPermit, MemoryPool, Patience, Priority, Tenant};
use freshet_host::Instant;
use serde::{Deserialize, Serialize};

/// For work that nobody waits for, such as expiring streams.
pub(crate) const BACKGROUND: Priority = Priority::fraction(1, 14);
/// For a call that may wait long and in vain, and so must leave room for those that will not.
pub(crate) const SPECULATIVE: Priority = Priority::fraction(2, 7);
pub(crate) const NORMAL: Priority = Priority::fraction(4, 7);
/// Up to this size, a call or an answer gets memory before larger ones, so that replays and large
/// appends do not hold it up.
const SMALL_BYTES: usize = 16 << 10;

/// The client on whose behalf a call is made.
#[derive(Clone, Copy, Debug, Default)]
pub struct Requester {
    pub tenant: Tenant,
    pub patience: Patience,
    /// When the request came, if that was before the call. It is answered within 10 s of then.
    pub arrived: Option<Instant>,
}

impl From<Tenant> for Requester {
    fn from(tenant: Tenant) -> Self {
        Self { tenant, ..Self::default() }
    }
}

/// What an owner is told about a call's client.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct TrafficClass {
    pub tenant: Tenant,
    /// The call has been refused before, or a tail is behind and is owed its records within 2 s.
    /// Memory that comes free goes to such calls before new ones.
    pub is_urgent: bool,
}

impl TrafficClass {
    pub(crate) fn try_take(self, pool: &Arc<MemoryPool>, bytes: usize) -> Option<MemoryPermit> {
        let priority = match (bytes <= SMALL_BYTES, self.is_urgent) {
            (true, true) => Priority::fraction(7, 8),
            (true, false) => Priority::fraction(3, 4),
            (false, true) => Priority::fraction(2, 3),
            (false, false) => NORMAL,
        };
        pool.try_take(self.tenant, bytes, priority)
    }
}
