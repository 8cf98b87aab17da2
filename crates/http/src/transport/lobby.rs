//! The connections that have shown no valid token yet.
//!
//! Every connection begins here, so a full lobby must not turn newcomers away: anybody could then
//! keep all tenants out. It evicts its oldest connection instead, as a SYN cache does. An honest
//! client needs only a round trip or two to leave.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::future::AbortHandle;
use parking_lot::Mutex;

#[derive(Clone, Default)]
pub(super) struct Lobby(Arc<Mutex<Connections>>);

#[derive(Default)]
struct Connections {
    by_arrival: BTreeMap<u64, AbortHandle>,
    arrivals: u64,
}

/// A connection's place in the lobby, which it leaves by dropping this.
pub(super) struct LobbyEntry {
    lobby: Lobby,
    arrival: u64,
}

impl Lobby {
    pub fn enter(&self, connection: AbortHandle) -> LobbyEntry {
        let mut connections = self.0.lock();
        connections.arrivals += 1;
        let arrival = connections.arrivals;
        connections.by_arrival.insert(arrival, connection);
        LobbyEntry { lobby: self.clone(), arrival }
    }

    /// Returns whether there was a connection to close.
    pub fn evict_oldest(&self) -> bool {
        let oldest = self.0.lock().by_arrival.pop_first();
        oldest.map(|(_, connection)| connection.abort()).is_some()
    }
}

impl Drop for LobbyEntry {
    fn drop(&mut self) {
        self.lobby.0.lock().by_arrival.remove(&self.arrival);
    }
}
