//! An admitted request and its response, and what they may take on their tenant's account.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use bytes::{Buf, Bytes};
use freshet_admission::{Permit, Priority, Tenant};
use freshet_core::stream::Refusal;
use parking_lot::Mutex;
use tokio_util::sync::WaitForCancellationFuture;

use super::Resources;
use super::line::{Line, Occupancy};
use super::resources::{ESSENTIAL, LARGE_BODY, NEW_WORK, READ_AHEAD, UNAUTHENTICATED_REQUEST};
use super::scheduler::Schedule;

/// What an open request holds, with a body or one parcel of up to [`PREPAID_BYTES`].
const REQUEST_BYTES: usize = 3 << 10;
pub(super) const PREPAID_BYTES: usize = 1 << 10;
/// What each stream that a request tails adds to that.
const TAIL_BYTES: usize = 4 << 10;
/// Bodies up to this size go ahead of larger ones, so that a client that hoards those does not stop
/// the appends of its whole tenant.
pub const SMALL_BYTES: usize = 4 << 10;

/// It lasts until the last parcel of the response has been written.
pub struct Exchange {
    occupancy: Occupancy,
    tenant: Tenant,
    /// None for the one request that its connection has paid for.
    memory: Option<Permit>,
    tails: Mutex<Option<Permit>>,
    prepaid_parcel_in_use: AtomicBool,
}

pub(super) fn priority_of_body(bytes: usize) -> Priority {
    if bytes <= SMALL_BYTES { ESSENTIAL } else { LARGE_BODY }
}

impl Exchange {
    /// Admits a request, unless its tenant is short of processor time or of memory.
    pub(super) fn admit(line: &Arc<Line>, tenant: Tenant, path: &str) -> Option<Arc<Self>> {
        let Resources { connections, scheduler, .. } = &*line.resources;
        let priority = match tenant {
            Tenant::UNAUTHENTICATED => UNAUTHENTICATED_REQUEST,
            _ if !line.authenticate(tenant) || !scheduler.admits(tenant, path) => return None,
            _ => NEW_WORK,
        };
        let memory = match line.prepaid_in_use.swap(true, Relaxed) {
            true => Some(connections.try_take(tenant, REQUEST_BYTES, priority)?),
            false => None,
        };
        Some(Arc::new(Self {
            occupancy: line.occupy(1),
            tenant,
            memory,
            tails: Mutex::default(),
            prepaid_parcel_in_use: false.into(),
        }))
    }

    pub fn tenant(&self) -> Tenant {
        self.tenant
    }

    pub(super) fn line(&self) -> &Line {
        &self.occupancy.line
    }

    pub(super) fn resources(&self) -> &Resources {
        &self.line().resources
    }

    /// Resolves when the node is shutting down, and readers should stop waiting.
    pub fn closing(&self) -> WaitForCancellationFuture<'_> {
        self.line().closing.cancelled()
    }

    /// Waits until the tenant may have this much [processor time](super::scheduler::cost).
    pub fn take_turn(&self, cost: u32) -> impl Future<Output = ()> {
        self.resources().scheduler.take_turn(self.tenant, cost)
    }

    /// The same for work that is done in parts.
    pub fn schedule(&self, total_cost: u32) -> Schedule<'_> {
        self.resources().scheduler.schedule(self.tenant, total_cost)
    }

    /// Takes the memory for tailing so many streams, for as long as the exchange lasts.
    pub fn reserve_tails(&self, streams: usize) -> Result<(), Refusal> {
        let pool = &self.resources().connections;
        let memory = pool.try_take(self.tenant, streams * TAIL_BYTES, NEW_WORK);
        *self.tails.lock() = Some(memory.ok_or(Refusal::Overloaded)?);
        Ok(())
    }

    /// Refuses a response while the tenant has left too many others untaken.
    pub fn room_for(&self, bytes: usize) -> Result<(), Refusal> {
        let is_prepaid = bytes <= PREPAID_BYTES && !self.prepaid_parcel_in_use.load(Relaxed);
        let fits =
            is_prepaid || self.resources().responses.admits(self.tenant, priority_of_body(bytes));
        fits.then_some(()).ok_or(Refusal::Overloaded)
    }

    /// Takes the memory for a response that cannot be refused once its work has begun.
    pub fn reserve_response(&self, bytes: usize) -> Result<Permit, Refusal> {
        let pool = &self.resources().responses;
        pool.try_take(self.tenant, bytes, priority_of_body(bytes)).ok_or(Refusal::Overloaded)
    }

    /// Takes the memory to keep records until the client is ready for them.
    pub fn read_ahead(&self, bytes: usize) -> Option<Permit> {
        let priority = if bytes <= SMALL_BYTES { ESSENTIAL } else { READ_AHEAD };
        self.resources().responses.try_take(self.tenant, bytes, priority)
    }

    pub(super) fn parcel(self: &Arc<Self>, bytes: Bytes) -> Parcel {
        let is_prepaid =
            bytes.len() <= PREPAID_BYTES && !self.prepaid_parcel_in_use.swap(true, Relaxed);
        let charge = || self.resources().responses.charge(self.tenant, bytes.len());
        let memory = (!is_prepaid).then(charge);
        Parcel { bytes, memory, parity: self.line().note_parcel(), exchange: self.clone() }
    }
}

impl Drop for Exchange {
    fn drop(&mut self) {
        if self.memory.is_none() {
            self.line().prepaid_in_use.store(false, Relaxed);
        }
    }
}

/// A piece of a response body. It is accounted for until hyper has written it and drops it, which
/// over HTTP/2 can be long after the request's task has ended.
pub struct Parcel {
    bytes: Bytes,
    /// None for the one parcel that its exchange has paid for.
    memory: Option<Permit>,
    parity: usize,
    exchange: Arc<Exchange>,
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
        self.exchange.line().note_parcel_sent(self.parity);
        if self.memory.is_none() {
            self.exchange.prepaid_parcel_in_use.store(false, Relaxed);
        }
    }
}
