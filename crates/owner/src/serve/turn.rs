//! One visit of a thread to a lane, in which it decides any number of calls.

use freshet_core::{NameHash, Timestamp};
use freshet_host::{Host, Instant};
use freshet_peer::wire::OwnerTime;

use super::cold_load::ColdStream;
use crate::wal::{OpenBatch, WalBuffer};

/// What the calls of one visit share: the readings of the clocks, and the lock on the lane's part of the WAL.
///
/// A turn must begin after the lane's streams have been locked, and end before they are unlocked. A change
/// that was within its deadline at the beginning then comes before any call that is made after that deadline,
/// however long the thread is paused in between.
pub(super) struct Turn<'a> {
    wal: &'a WalBuffer,
    batch: Option<OpenBatch<'a>>,
    pub now: Instant,
    pub wall: Timestamp,
    pub uptime: OwnerTime,
    /// How many calls are left, the present one included.
    pub calls_left: usize,
    /// The streams whose heads are to be loaded, together, when the turn ends.
    pub cold_streams: Vec<ColdStream>,
}

impl<'a> Turn<'a> {
    pub fn begin(host: &Host, wal: &'a WalBuffer) -> Self {
        let (now, wall, uptime) = (host.now(), host.wall(), OwnerTime::now(host));
        Self { wal, batch: None, now, wall, uptime, calls_left: 1, cold_streams: Vec::new() }
    }

    /// The open batch for the next call, whose name has this `hash`.
    pub fn batch(&mut self, hash: NameHash) -> &mut OpenBatch<'a> {
        let batch = self.batch.get_or_insert_with(|| self.wal.open_batch(hash));
        batch.make_room();
        batch.expected_answers = self.calls_left;
        batch
    }

    /// Unlocks the open batch, for a read. That takes longer than a change, and may lock the batch itself.
    pub fn unlock_batch(&mut self) {
        self.batch = None;
    }
}
