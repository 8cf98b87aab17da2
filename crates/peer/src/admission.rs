//! Which tenant a call belongs to, and its priority for the memory that an owner has for waiting calls.
//!
//! A priority is the fraction of that memory which may be in use for the call still to be admitted.

use std::sync::Arc;

use freshet_admission::{MemoryPermit, MemoryPool, Patience, Priority, RequestArrival, Tenant};
use freshet_host::Instant;
use freshet_membership::timing::relay::{CALL_DEADLINE, MIN_CALL_TIME};
use serde::{Deserialize, Serialize};

/// The priority of work that nobody waits for, such as expiring streams.
pub const BACKGROUND: Priority = Priority::fraction(1, 14);
/// The priority of a call that may wait long and then fail, such as an append that has arrived out of
/// order. It must leave room for calls that will succeed. It must also leave room in the relay's memory
/// for requests, where each takes three times as much, or the missing append could not be read.
pub const SPECULATIVE: Priority = Priority::fraction(1, 7);
/// The part of the node's memory for requests that may be in use for an item of a batch call to wait in that way.
/// One such item keeps the memory of up to thousands of others. After a refused call, nearly every call has one.
pub const SPECULATIVE_BATCH: Priority = Priority::fraction(1, 2);
/// An item of this size shares a producer's call with only a few others, so [`SPECULATIVE`] bounds the memory of its call too.
/// Such items fill the memory for requests whenever they come faster than the WAL takes them, and often overtake each other.
pub const FEW_TO_A_CALL_BYTES: usize = 192 << 10;
/// The priority of large calls and answers.
pub const NORMAL: Priority = Priority::fraction(4, 7);
/// Up to this size, a call or an answer gets memory before larger ones, so that long reads and
/// large appends do not hold it up.
const SMALL_CALL_BYTES: usize = 16 << 10;

/// The client on whose behalf a call is made.
#[derive(Clone, Copy, Debug, Default)]
pub struct Requester {
    pub tenant: Tenant,
    pub patience: Patience,
    /// When the client's request arrived, if it has queued since.
    pub arrived: Option<Instant>,
    /// The request's changes reach only the streams that their names had at this arrival. `None` if no client waits for them.
    pub arrival: Option<RequestArrival>,
    /// The deadline of a request that has several steps. None of them may outlast it.
    pub deadline: Option<Instant>,
}

impl Requester {
    /// When to give up on work that begins `now`. Time for which the request has queued counts.
    pub fn deadline(self, now: Instant) -> Instant {
        let own = (self.arrived.unwrap_or(now) + CALL_DEADLINE).max(now + MIN_CALL_TIME);
        self.deadline.unwrap_or(own)
    }

    /// The requester for the steps of work that begins `now`, which all have that work's deadline.
    pub fn for_steps(self, now: Instant) -> Self {
        Self { deadline: Some(self.deadline(now)), ..self }
    }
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
    /// Whether the call has been refused before, or is from a tail that is behind and is owed its
    /// records within 2 s. Memory that comes free goes to such calls before new ones.
    pub is_urgent: bool,
    /// Whether the call is one of a client's ordered calls. If it is a read,
    /// it must show every change that was decided before it, and none that was decided after it.
    pub is_ordered: bool,
}

impl TrafficClass {
    /// Takes `bytes` from `pool`, if it has room at the priority of a call of this class and size.
    pub fn try_take(self, pool: &Arc<MemoryPool>, bytes: usize) -> Option<MemoryPermit> {
        let priority = match (bytes <= SMALL_CALL_BYTES, self.is_urgent) {
            (true, true) => Priority::fraction(7, 8),
            (true, false) => Priority::fraction(3, 4),
            (false, true) => Priority::fraction(2, 3),
            (false, false) => NORMAL,
        };
        pool.try_take(self.tenant, bytes, priority)
    }
}
