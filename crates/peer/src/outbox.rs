//! The updates that one part of a WAL batch causes, on their way to the relays.

use std::sync::Arc;

use freshet_core::StreamName;
use freshet_membership::table_hash::StreamKey;

use super::caller::{Caller, KeyedUpdates, OwnRelay};
use super::wire::{PeerResponse, Update};

/// Gathers the updates for this node's own relay, and sends them together when it is dropped. A link to
/// another node gathers its own.
pub struct Outbox {
    /// The number of the owner's lane that has the streams. One lane's updates stay in order.
    lane: usize,
    expected: usize,
    own: Option<(Arc<OwnRelay>, KeyedUpdates)>,
}

impl Outbox {
    pub fn new(lane: usize, expected: usize) -> Self {
        Self { lane, expected, own: None }
    }

    /// Sends an update, and returns true. If the link has no room for it, sends [`Update::Ended`] instead.
    pub fn send(&mut self, to: &Caller, name: &StreamName, key: StreamKey, update: Update) -> bool {
        if let Caller::Own(relay) = to {
            let empty = || (relay.clone(), Vec::with_capacity(self.expected));
            self.own.get_or_insert_with(empty).1.push((key, update));
            return true;
        }
        let bytes = update.bytes();
        let unsent = to.try_send(PeerResponse::Update(name.clone(), update), bytes);
        unsent.inspect(|_| to.send(PeerResponse::Update(name.clone(), Update::Ended))).is_none()
    }
}

impl Drop for Outbox {
    fn drop(&mut self) {
        if let Some((relay, updates)) = self.own.take() {
            relay.send_updates(self.lane, updates);
        }
    }
}
