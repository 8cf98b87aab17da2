//! The changes of one stream that an earlier call must not be sent again behind.
//!
//! Only the calls of one connection have an order that their client can rely on. A call without a request's arrival, such as
//! a node's own, keeps its place among all of the relay's.

use std::collections::BTreeMap;

use freshet_peer::wire::Call;

/// So many connections are kept without a search for those that no longer matter.
const FEW_CONNECTIONS: usize = 16;

#[derive(Default)]
pub(super) struct Overtakers {
    last_serial: u64,
    last_serials: BTreeMap<u32, u64>,
    /// How many connections the last search has left.
    kept: usize,
}

fn connection_of(call: &Call) -> Option<u32> {
    call.arrival.map(|arrival| arrival.request.order.connection)
}

impl Overtakers {
    /// Notes the change with this `serial`, which is the `call` or has come over the same connection.
    pub fn note(&mut self, call: &Call, serial: u64) {
        self.last_serial = self.last_serial.max(serial);
        if let Some(connection) = connection_of(call) {
            let last = self.last_serials.entry(connection).or_default();
            *last = serial.max(*last);
        }
    }

    /// Whether any of these changes must come after the `call`.
    pub fn has_successor_of(&self, call: &Call) -> bool {
        let last = match connection_of(call) {
            Some(connection) => self.last_serials.get(&connection).copied(),
            None => Some(self.last_serial),
        };
        last > Some(call.id.serial)
    }

    /// May forget the changes before the one with this `serial`.
    pub fn forget_before(&mut self, serial: u64) {
        if self.last_serials.len() > FEW_CONNECTIONS + 2 * self.kept {
            self.last_serials.retain(|_, last| *last >= serial);
            self.kept = self.last_serials.len();
        }
    }
}
