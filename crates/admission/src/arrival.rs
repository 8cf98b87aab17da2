//! When a request can have reached the node, which decides the streams that its changes may reach.

use freshet_host::Instant;
use serde::{Deserialize, Serialize};

use crate::timing::LATE_AFTER;

/// The door gives this to each request once, and no later wait changes it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct RequestArrival {
    /// The earliest time at which the request's head can have come. It precedes any wait in a socket that was left
    /// unread, in the kernel's queue of connections, or in a pause of the process.
    pub earliest: Instant,
    /// A time by which the request's head had reached the machine. It is the kernel's, so it shows even a pause that is
    /// too short for the door to see.
    pub received: Instant,
    pub order: RequestOrder,
}

impl RequestArrival {
    /// Whether the request has waited for so long that any doubt about its arrival counts against it.
    pub fn is_late(self, now: Instant) -> bool {
        now - self.earliest >= LATE_AFTER
    }
}

/// A request's place among those of its node.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RequestOrder {
    pub connection: u32,
    /// How many requests the connection has brought before this one.
    pub request: u32,
}

impl RequestOrder {
    /// Whether this is the `other` request of the same node, or one that was sent before it on its connection.
    pub fn is_no_later_than(self, other: Self) -> bool {
        self.connection == other.connection && self.request <= other.request
    }
}
