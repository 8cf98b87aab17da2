//! What the requests of one connection share, and from which its health is judged.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};

use bytes::{Buf, Bytes};
use freshet_core::stream::Refusal;
use tokio_util::sync::{CancellationToken, WaitForCancellationFuture};

use super::Budgets;
use super::seats::Row;

/// Time on a connection passes in rounds, so that no request or response needs a timer for it.
pub struct Line {
    pub(super) budgets: Arc<Budgets>,
    /// This connection's own token: waiting on the node's would share one lock among all readers.
    closing: CancellationToken,
    pub(super) row: Row,
    round: AtomicUsize,
    /// How many parcels of even and of odd rounds are not written yet.
    unsent: [AtomicUsize; 2],
    /// Whether a request or a parcel has come in this round.
    used: AtomicBool,
    swamped: AtomicBool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Round {
    Busy,
    Quiet,
    /// The client has left a parcel untaken for a whole round.
    Stalled,
}

impl Line {
    pub(super) fn new(budgets: Arc<Budgets>, closing: CancellationToken) -> Arc<Self> {
        let (row, round, unsent, used, swamped) = Default::default();
        Arc::new(Self { budgets, closing, row, round, unsent, used, swamped })
    }

    /// Resolves when the node is shutting down, and readers should stop waiting.
    pub fn closing(&self) -> WaitForCancellationFuture<'_> {
        self.closing.cancelled()
    }

    /// Refuses a large response while too many others have not been taken.
    pub fn room_for(&self, bytes: usize) -> Result<(), Refusal> {
        self.budgets.outbound.admits(bytes).then_some(()).ok_or(Refusal::Overloaded)
    }

    /// Room to keep records until the client is ready for them.
    pub fn read_ahead(&self, bytes: usize) -> Option<ReadAhead> {
        self.budgets.read_ahead.admits(bytes).then(|| {
            self.budgets.read_ahead.take(bytes);
            ReadAhead { budgets: self.budgets.clone(), bytes }
        })
    }

    /// Whether the requests that are being read have waited too long for that.
    pub fn is_swamped(&self) -> bool {
        self.swamped.load(Relaxed)
    }

    pub(super) fn set_swamped(&self, swamped: bool) {
        self.swamped.store(swamped, Relaxed);
    }

    pub(super) fn is_closing(&self) -> bool {
        self.closing.is_cancelled()
    }

    pub(super) fn note_use(&self) {
        self.used.store(true, Relaxed);
    }

    pub(super) fn parcel(self: &Arc<Self>, bytes: Bytes) -> Parcel {
        let parity = self.round.load(Relaxed) % 2;
        self.unsent[parity].fetch_add(1, Relaxed);
        self.budgets.outbound.take(bytes.len());
        self.note_use();
        Parcel { taken_bytes: bytes.len(), bytes, parity, line: self.clone() }
    }

    pub(super) fn end_round(&self) -> Round {
        self.row.shrink(&self.budgets.hall);
        let next = self.round.load(Relaxed) + 1;
        if self.unsent[next % 2].load(Relaxed) > 0 {
            return Round::Stalled;
        }
        self.round.store(next, Relaxed);
        if self.used.swap(false, Relaxed) { Round::Busy } else { Round::Quiet }
    }
}

impl Drop for Line {
    fn drop(&mut self) {
        self.row.leave(&self.budgets.hall);
    }
}

pub struct ReadAhead {
    budgets: Arc<Budgets>,
    bytes: usize,
}

impl Drop for ReadAhead {
    fn drop(&mut self) {
        self.budgets.read_ahead.give_back(self.bytes);
    }
}

/// A piece of a response body. It is accounted for until hyper has written it and drops it, which
/// over HTTP/2 can be long after the request's task has ended.
pub struct Parcel {
    bytes: Bytes,
    taken_bytes: usize,
    parity: usize,
    line: Arc<Line>,
}

impl Buf for Parcel {
    fn remaining(&self) -> usize {
        self.bytes.len()
    }

    fn chunk(&self) -> &[u8] {
        &self.bytes
    }

    fn advance(&mut self, count: usize) {
        self.bytes.advance(count);
    }
}

impl Drop for Parcel {
    fn drop(&mut self) {
        self.line.unsent[self.parity].fetch_sub(1, Relaxed);
        self.line.budgets.outbound.give_back(self.taken_bytes);
    }
}
