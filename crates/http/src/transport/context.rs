//! An admitted request and its response, and what they may take on their tenant's account.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use freshet_admission::{
    Admission, ClientPool, LongWork, MemoryPermit, Patience, Priority, Tenant,
};
use freshet_core::stream::{Refusal, Shortage};
use freshet_node::Requester;
use futures::future::AbortHandle;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};
use tokio_util::sync::WaitForCancellationFuture;

use super::EvictableMemory;
use super::priority::{self, SMALL_BODY_BYTES};
use super::state::{ConnectionState, OpenRequest};
use crate::timing::TAIL_MEMORY_WAIT;

/// What an open request holds, with a body or a piece of a response of up to [`PREPAID_BYTES`].
const REQUEST_BYTES: usize = 3 << 10;
pub(super) const PREPAID_BYTES: usize = 1 << 10;
/// What each stream that a request tails adds to that.
const TAIL_BYTES: usize = 4 << 10;

pub(super) const NO_MEMORY: Refusal = Refusal::Overloaded(Shortage::Memory);

/// It lasts until the last piece of the response has been written.
pub struct RequestContext {
    open: OpenRequest,
    requester: Requester,
    /// Resets the request. `None` over HTTP/1.1, where the connection pays for its one request.
    reset: Option<AbortHandle>,
    memory: Mutex<RequestMemory>,
    /// Whether a piece of the response is living on the memory that the request has paid for.
    pub(super) has_prepaid_chunk: AtomicBool,
}

#[derive(Default)]
struct RequestMemory {
    /// The request's own, except while it counts as an upload, a tail or a response.
    request: Option<MemoryPermit>,
    tails: Option<(Arc<EvictableMemory>, MemoryPermit)>,
    /// The size of a response that found no room.
    wanted_bytes: Option<usize>,
    /// The room that was then waited for.
    room: Option<MemoryPermit>,
}

impl RequestContext {
    /// Admits a request, unless its client would give up before its turn at the processors. It is then
    /// given back, with the seconds after which to retry.
    pub(super) fn admit(
        open: OpenRequest,
        tenant: Tenant,
        declared: Option<Patience>,
        reset: impl FnOnce() -> Option<AbortHandle>,
    ) -> Result<Arc<Self>, (OpenRequest, u32)> {
        let (connection, is_alone) = (&open.connection, open.is_alone);
        let patience = declared.unwrap_or(if is_alone { Patience::Waits } else { open.patience });
        let delay = || connection.admission.scheduler.delay(tenant, patience);
        let wait = match patience {
            // One waiting request for each connection is as much backpressure as there can be.
            Patience::Waits if is_alone => Duration::ZERO,
            Patience::Waits => delay(),
            Patience::GivesUp => open.unread_for + delay(),
        };
        if wait > patience.longest_wait() {
            return Err((open, patience.retry_after_s(wait)));
        }
        let requester = Requester { tenant, patience, arrived: Some(open.connection.now()) };
        let context = Self {
            open,
            requester,
            reset: reset(),
            memory: Mutex::default(),
            has_prepaid_chunk: false.into(),
        };
        context.count_as_request();
        Ok(Arc::new(context))
    }

    pub fn requester(&self) -> Requester {
        self.requester
    }

    pub(super) fn connection(&self) -> &Arc<ConnectionState> {
        &self.open.connection
    }

    pub(super) fn admission(&self) -> &Admission {
        &self.connection().admission
    }

    /// Whether no other request was open on its connection when it came.
    pub(super) fn is_alone(&self) -> bool {
        self.open.is_alone
    }

    pub(super) fn is_multiplexed(&self) -> bool {
        self.reset.is_some()
    }

    /// Resolves when the node is shutting down, and readers should stop waiting.
    pub fn closing(&self) -> WaitForCancellationFuture<'_> {
        self.connection().closing.cancelled()
    }

    /// Resolves at the deadline, or earlier if the node is shutting down.
    pub async fn sleep_unless_closing(&self, deadline: Instant) {
        tokio::select! {
            biased;
            () = self.closing() => {}
            () = sleep_until(deadline) => {}
        }
    }

    /// Waits until the tenant may have this much [processor time](freshet_admission::cost).
    pub fn acquire_cpu(&self, cost: u32) -> impl Future<Output = ()> {
        self.admission().scheduler.acquire_cpu(self.requester.tenant, self.requester.patience, cost)
    }

    /// The same for work that is done in parts. It has a queue of its own, so it is admitted anew.
    pub fn begin_long_work(&self, total_cost: u32) -> Result<LongWork<'_>, Refusal> {
        let (scheduler, Requester { tenant, patience, .. }) =
            (&self.admission().scheduler, self.requester);
        if !self.is_alone()
            && scheduler.delay_of_long_work(tenant, patience) > patience.longest_wait()
        {
            return Err(Refusal::Overloaded(Shortage::Cpu));
        }
        Ok(scheduler.begin_long_work(tenant, patience, total_cost))
    }

    /// Waits for memory, for as long as the client will.
    pub(super) fn take(
        &self,
        pool: &ClientPool,
        bytes: usize,
        priority: Priority,
    ) -> impl Future<Output = Result<MemoryPermit, Refusal>> {
        self.take_within(self.requester.patience.longest_wait(), pool, bytes, priority)
    }

    pub(super) async fn take_within(
        &self,
        limit: Duration,
        pool: &ClientPool,
        bytes: usize,
        priority: Priority,
    ) -> Result<MemoryPermit, Refusal> {
        let tenant = self.requester.tenant;
        if let Some(permit) = pool.try_take(tenant, bytes, priority) {
            return Ok(permit);
        }
        // Boxed, so that a request that does not wait carries no room for it.
        let taking =
            Box::pin(self.admission().host.timeout(limit, pool.take(tenant, bytes, priority)));
        taking.await.flatten().ok_or(NO_MEMORY)
    }

    /// Lets `pool` take `memory` back by ending this request.
    fn hold(&self, pool: &ClientPool, memory: MemoryPermit) -> Arc<EvictableMemory> {
        EvictableMemory::new(pool, memory, self.open.connection.clone(), self.reset.clone())
    }

    /// What the request itself takes, wherever that is counted.
    pub(super) fn own_bytes(&self) -> usize {
        if self.is_multiplexed() { REQUEST_BYTES } else { 0 }
    }

    /// Counts the request among those that the node is working on.
    pub(super) fn count_as_request(&self) {
        let pool = self.admission().requests.memory();
        let charge = || pool.charge(self.requester.tenant, REQUEST_BYTES);
        self.memory.lock().request = self.is_multiplexed().then(charge);
    }

    /// To be called when the request has begun to wait for its client, and is counted elsewhere.
    pub(super) fn stop_counting_as_request(&self) {
        self.memory.lock().request = None;
    }

    /// Takes the memory for tailing so many streams, until [`Self::end_tails`].
    pub async fn reserve_tails(&self, streams: usize) -> Result<(), Refusal> {
        let pool = &self.admission().connections;
        let bytes = self.own_bytes() + streams * TAIL_BYTES;
        let Admission { tails, .. } = self.admission();
        let tenant = self.requester.tenant;
        let memory = match streams {
            // Most of what this costs is its connection, which has been admitted.
            1 if !self.is_multiplexed() => pool.charge(tenant, bytes),
            1 if tails.used() < tails.limit() => {
                self.take_within(TAIL_MEMORY_WAIT, pool, bytes, priority::EARLY_TAIL).await?
            }
            _ => self.take_within(TAIL_MEMORY_WAIT, pool, bytes, priority::TAIL).await?,
        };
        let tails = Some((self.hold(pool, memory), tails.charge(tenant, bytes)));
        *self.memory.lock() = RequestMemory { tails, ..RequestMemory::default() };
        Ok(())
    }

    /// To be called when the response is complete, so that the client did not cancel it.
    pub(super) fn end_tails(&self) {
        self.memory.lock().tails = None;
    }

    /// Fails if a replay would keep a crowd of new connections waiting. They are accepted in turn, and
    /// a replay that is never read holds its connection's memory until it counts as stalled. A tenant
    /// with few connections is spared.
    pub fn admit_replay(&self) -> Result<(), Refusal> {
        let has_many_connections =
            || self.admission().connections.memory().is_heavy_user(self.requester.tenant);
        if !self.is_multiplexed()
            && self.connection().has_accept_backlog()
            && has_many_connections()
        {
            Err(NO_MEMORY)
        } else {
            Ok(())
        }
    }

    /// Fails if the tenant's clients have left too many responses unread to make one of this size.
    /// What was to go into it must then be dropped, and may be read again after [`Self::wait_for_room`].
    pub fn room_for(&self, bytes: usize) -> Result<(), Refusal> {
        let pool = &self.admission().responses;
        if bytes <= PREPAID_BYTES || pool.admits(self.requester.tenant, priority::of_body(bytes)) {
            return Ok(());
        }
        let mut memory = self.memory.lock();
        if memory.room.is_some() {
            return Ok(());
        }
        memory.wanted_bytes = Some(bytes);
        Err(NO_MEMORY)
    }

    /// The same, and counts the bytes for as long as the result is kept.
    pub fn keep_for_response(&self, bytes: usize) -> Result<Arc<EvictableMemory>, Refusal> {
        self.room_for(bytes)?;
        let pool = &self.admission().responses;
        Ok(self.hold(pool, pool.charge(self.requester.tenant, bytes)))
    }

    /// Waits for the room that [`Self::room_for`] has just not found. Returns false if it has not been
    /// refused any, or the wait is in vain.
    pub async fn wait_for_room(&self) -> bool {
        let Some(bytes) = self.memory.lock().wanted_bytes.take() else { return false };
        let Ok(room) = self.reserve_response(bytes).await else { return false };
        self.memory.lock().room = Some(room);
        true
    }

    /// Waits for the memory for a response that cannot be refused once its work has begun.
    pub async fn reserve_response(&self, bytes: usize) -> Result<MemoryPermit, Refusal> {
        self.take(&self.admission().responses, bytes, priority::of_body(bytes)).await
    }

    /// Takes the memory to keep records until the client is ready for them.
    pub fn try_read_ahead(&self, bytes: usize) -> Option<Arc<EvictableMemory>> {
        let pool = &self.admission().responses;
        Some(
            self.hold(
                pool,
                pool.try_take(self.requester.tenant, bytes, read_ahead_priority(bytes))?,
            ),
        )
    }

    /// The same, with a wait of any length.
    pub async fn read_ahead(&self, bytes: usize) -> Arc<EvictableMemory> {
        let pool = &self.admission().responses;
        let memory = pool.take_eventually(self.requester.tenant, bytes, read_ahead_priority(bytes));
        self.hold(pool, memory.await)
    }

    /// Counts a piece of the response until it has been written. `None` if it is paid for already.
    pub(super) fn hold_response(
        &self,
        bytes: usize,
        may_be_prepaid: bool,
    ) -> Option<Arc<EvictableMemory>> {
        let mut memory = self.memory.lock();
        (memory.request, memory.room) = (None, None);
        let own_bytes = if memory.tails.is_some() { 0 } else { self.own_bytes() };
        if may_be_prepaid && bytes <= PREPAID_BYTES && own_bytes == 0 {
            return None;
        }
        let pool = &self.admission().responses;
        let evictable = self.hold(pool, pool.charge(self.requester.tenant, own_bytes + bytes));
        evictable.begin_transfer();
        Some(evictable)
    }
}

fn read_ahead_priority(bytes: usize) -> Priority {
    if bytes <= SMALL_BODY_BYTES { priority::of_body(bytes) } else { priority::READ_AHEAD }
}

impl Drop for RequestContext {
    fn drop(&mut self) {
        if self.memory.get_mut().tails.is_some() {
            self.connection().cancelled_tails.fetch_add(1, Relaxed);
        }
    }
}
