//! The context of an admitted request, through which it takes CPU and memory on its tenant's
//! account.

use std::pin::pin;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use freshet_admission::{
    Admission, Backlog, ClientPool, LongWork, MemoryPermit, Patience, Priority, Tenant, cost,
};
use freshet_core::stream::{Refusal, Shortage};
use freshet_node::{Requester, Tail};
use futures::FutureExt;
use futures::future::{AbortHandle, Abortable, Aborted};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};
use tokio_util::sync::WaitForCancellationFuture;

use super::EvictableMemory;
use super::evictable::Eviction;
use super::executor::ResetHandle;
use super::live::LiveResponse;
use super::metering::RequestMeter;
use super::priority::{self, SMALL_BODY_BYTES};
use super::receive_queue::PIECE_BYTES;
use super::state::{ConnectionState, OpenRequest};
use crate::auth::Access;
use crate::error::ApiError;
use crate::tenancy::AccountConnection;
use crate::timing::{READ_AHEAD_WAIT, TAIL_MEMORY_WAIT};

/// The memory that an open request is charged, which includes [`PREPAID_BYTES`].
const REQUEST_BYTES: usize = 3 << 10;
/// The largest request body or response chunk that needs no charge of its own.
pub(super) const PREPAID_BYTES: usize = 1 << 10;
/// The memory that a request is charged for each stream that it tails.
const TAIL_BYTES: usize = 4 << 10;
/// The memory that a connection is charged for each stand-in of an ended tail.
const STAND_IN_BYTES: usize = 1 << 10;
/// The most CPU time that a request over HTTP/2 may use before its connection has paid for it.
const MAX_COST_ON_CREDIT: u32 = cost::REQUEST + cost::of_storing(PIECE_BYTES);

pub(super) const NO_MEMORY: Refusal = Refusal::Overloaded(Shortage::Memory);

/// An admitted request's tenant, connection and memory. It lives until the last chunk of the
/// response has been written.
pub struct RequestContext {
    open: OpenRequest,
    requester: Requester,
    /// Resets the request's HTTP/2 stream. `None` over HTTP/1.1, where the connection's memory
    /// covers its one request.
    reset: Option<ResetHandle>,
    memory: Mutex<RequestMemory>,
    /// Whether a chunk of the response is using the request's [`PREPAID_BYTES`].
    pub(super) has_prepaid_chunk: AtomicBool,
    /// Empty unless the request is charged to an account.
    pub(super) meter: OnceLock<RequestMeter>,
    /// Boxed, so that the other requests carry no room for it.
    live: OnceLock<Box<LiveResponse>>,
}

#[derive(Default)]
struct RequestMemory {
    /// The request's charge in the pool for requests. `None` while it is counted as an upload, a
    /// tail or a response instead.
    request: Option<MemoryPermit>,
    /// The memory of the request's tails, in the pool for connections and in the second count of
    /// single tails, and its place among the connection's requests that tail.
    tails: Option<(Arc<EvictableMemory>, MemoryPermit, Arc<()>)>,
    /// The size of the response for which [`RequestContext::room_for`] last found no memory.
    wanted_bytes: Option<usize>,
    /// The memory that [`RequestContext::wait_for_room`] then obtained for that response.
    room: Option<MemoryPermit>,
}

impl RequestContext {
    /// Admits a request, unless its client gives up and the wait for CPU is too long for it. In that
    /// case it returns the request, with its `Retry-After` in seconds.
    pub(super) fn admit(
        open: OpenRequest,
        tenant: Tenant,
        declared: Option<Patience>,
        reset: impl FnOnce() -> Option<ResetHandle>,
    ) -> Result<Arc<Self>, (OpenRequest, u32)> {
        let shown = if open.is_alone { Patience::Waits } else { open.patience };
        let patience = declared.unwrap_or(shown);
        let reset = reset();
        if patience == Patience::GivesUp
            && let Some(retry_after_s) = refusal_of_impatient(&open, tenant, reset.is_some())
        {
            return Err((open, retry_after_s));
        }
        let requester =
            Requester { patience, arrived: Some(open.connection.now()), ..tenant.into() };
        let context = Self {
            open,
            requester,
            reset,
            memory: Mutex::default(),
            has_prepaid_chunk: false.into(),
            meter: OnceLock::new(),
            live: OnceLock::new(),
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

    /// Whether no other request was open on the connection when this one arrived.
    pub(super) fn is_alone(&self) -> bool {
        self.open.is_alone
    }

    /// Whether the request came over HTTP/2.
    pub fn is_multiplexed(&self) -> bool {
        self.reset.is_some()
    }

    /// Resolves when the node is shutting down, and readers should stop waiting.
    pub fn shutdown(&self) -> WaitForCancellationFuture<'_> {
        self.connection().signals.shutdown.cancelled()
    }

    /// Resolves at the deadline, or earlier if the node is shutting down.
    pub async fn sleep_unless_closing(&self, deadline: Instant) {
        tokio::select! {
            biased;
            () = self.shutdown() => {}
            () = sleep_until(deadline) => {}
        }
    }

    /// Charges the request to the connection's account from now on, and waits until that account's
    /// limits let it begin. `declared_bytes` is the size of its body, if that is known.
    pub async fn pay_for_request(
        &self,
        connection: Arc<AccountConnection>,
        declared_bytes: Option<u64>,
        is_read: bool,
    ) -> Result<(), ApiError> {
        let patience = self.requester.patience;
        let patience = (!self.is_alone() || patience == Patience::GivesUp).then_some(patience);
        let meter = self.meter.get_or_init(|| RequestMeter::new(connection, patience));
        meter.pay_for_request(declared_bytes, is_read).await
    }

    /// Waits until the account's limits let the items of a batch call begin, if there is an account.
    ///
    /// The pool for requests evicts nothing, and a client can make this wait as long as it likes. So
    /// meanwhile the items' `memory` counts as a stalled upload, which is refused when that pool is full.
    pub async fn pay_for_items(
        &self,
        items: usize,
        has_reads: bool,
        memory: &mut Option<MemoryPermit>,
    ) -> Result<(), ApiError> {
        let Some(meter) = self.meter.get() else { return Ok(()) };
        let mut paying = pin!(meter.pay_for_items(items, has_reads));
        if let Some(paid) = paying.as_mut().now_or_never() {
            return paid;
        }
        let Admission { uploads, requests, .. } = self.admission();
        let tenant = self.requester.tenant;
        let bytes = memory.take().map_or(0, |it| it.bytes());
        let (evict, evicted) = AbortHandle::new_pair();
        let charge = uploads.charge(tenant, bytes + self.own_bytes());
        let eviction = Eviction::RefuseUpload(evict);
        let waiting = EvictableMemory::new(uploads, charge, self.connection().clone(), eviction);
        waiting.begin_transfer();
        self.stop_counting_as_request();
        Abortable::new(paying, evicted).await.map_err(|Aborted| NO_MEMORY)??;
        self.count_as_request();
        *memory = Some(requests.memory().charge(tenant, bytes));
        Ok(())
    }

    /// Waits until the tenant may use this much [CPU time](freshet_admission::cost).
    ///
    /// Over HTTP/2 the connection waits instead, before its next read. So its requests begin in
    /// their order, and while they are in the CPU's caches.
    pub async fn acquire_cpu(&self, cost: u32) {
        let debt = &self.connection().cpu_debt;
        if self.is_multiplexed() && cost <= MAX_COST_ON_CREDIT {
            debt.fetch_add(cost, Relaxed);
            return;
        }
        // The request pays for its connection too, which would otherwise wait a second time.
        let cost = cost + debt.swap(0, Relaxed);
        let scheduler = &self.admission().scheduler;
        if !scheduler.try_acquire_cpu(cost) {
            let Requester { tenant, patience, .. } = self.requester;
            let backlog = Backlog::single(self.received_at());
            // Boxed, so that a request that does not wait carries no room for it.
            Box::pin(scheduler.acquire_cpu_for(tenant, patience, backlog, cost)).await;
        }
    }

    /// When the request reached the node, which may be long before it was parsed.
    pub fn received_at(&self) -> freshet_host::Instant {
        let parsed = self.requester.arrived.unwrap_or_else(|| self.connection().now());
        freshet_host::Instant(parsed.0.saturating_sub(self.open.unread_for))
    }

    /// Queues work that takes its CPU time in parts. Such work has a queue of its own, so the
    /// request is refused if the wait in that queue is too long.
    pub fn begin_long_work(&self, total_cost: u32) -> Result<LongWork<'_>, Refusal> {
        let scheduler = &self.admission().scheduler;
        let Requester { tenant, patience, .. } = self.requester;
        if !self.is_alone()
            && scheduler.delay_of_long_work(tenant, patience) > patience.longest_wait()
        {
            return Err(Refusal::Overloaded(Shortage::Cpu));
        }
        Ok(scheduler.begin_long_work(tenant, patience, total_cost))
    }

    /// Waits for memory, for as long as the client's patience allows.
    ///
    /// Requests that queue for CPU hold memory. Behind a long queue, this wait is therefore one for CPU, which has no
    /// limit for a client that waits. A refusal would put the retry behind its producer's later appends.
    pub(super) async fn take(
        &self,
        pool: &ClientPool,
        bytes: usize,
        priority: Priority,
    ) -> Result<MemoryPermit, Refusal> {
        let patience = self.requester.patience;
        let out_of_patience = move || async move {
            loop {
                self.admission().host.sleep(patience.longest_wait()).await;
                if patience == Patience::GivesUp || !self.is_behind_long_queue() {
                    return;
                }
            }
        };
        self.take_until(out_of_patience, pool, bytes, priority).await
    }

    /// When the oldest work arrived that waits for CPU in this request's queue.
    pub(super) fn oldest_arrival(&self) -> Option<freshet_host::Instant> {
        let Requester { tenant, patience, .. } = self.requester;
        self.admission().oldest_arrival(tenant, patience)
    }

    /// Whether work that arrived before this request still waits for CPU.
    fn is_behind_long_queue(&self) -> bool {
        self.oldest_arrival().is_some_and(|oldest| oldest < self.received_at())
    }

    pub(super) async fn take_within(
        &self,
        limit: Duration,
        pool: &ClientPool,
        bytes: usize,
        priority: Priority,
    ) -> Result<MemoryPermit, Refusal> {
        self.take_until(|| self.admission().host.sleep(limit), pool, bytes, priority).await
    }

    async fn take_until<F: Future<Output = ()>>(
        &self,
        end: impl FnOnce() -> F,
        pool: &ClientPool,
        bytes: usize,
        priority: Priority,
    ) -> Result<MemoryPermit, Refusal> {
        let tenant = self.requester.tenant;
        if let Some(permit) = pool.try_take(tenant, bytes, priority) {
            return Ok(permit);
        }
        // Boxed, so that a request that does not wait carries no room for it.
        let taking = Box::pin(async move {
            tokio::select! {
                biased;
                permit = pool.take(tenant, bytes, priority) => permit,
                () = end() => None,
            }
        });
        taking.await.ok_or(NO_MEMORY)
    }

    /// Allows `pool` to reclaim `memory` by ending this request.
    fn hold(&self, pool: &ClientPool, memory: MemoryPermit) -> Arc<EvictableMemory> {
        let eviction = self.reset.clone().map_or(Eviction::CloseConnection, Eviction::ResetStream);
        EvictableMemory::new(pool, memory, self.open.connection.clone(), eviction)
    }

    /// The memory of the request itself, in whichever pool it is counted.
    pub(super) fn own_bytes(&self) -> usize {
        if self.is_multiplexed() { REQUEST_BYTES } else { 0 }
    }

    /// Counts the request among those that the node is working on.
    pub(super) fn count_as_request(&self) {
        let pool = self.admission().requests.memory();
        let charge = || pool.charge(self.requester.tenant, REQUEST_BYTES);
        self.memory.lock().request = self.is_multiplexed().then(charge);
    }

    /// Ends that charge, when the request has begun to wait for its client and is counted in
    /// another pool.
    pub(super) fn stop_counting_as_request(&self) {
        self.memory.lock().request = None;
    }

    /// Takes the memory for tailing this many streams, and keeps it until [`Self::end_tails`].
    pub async fn reserve_tails(&self, streams: usize) -> Result<(), Refusal> {
        let pool = &self.admission().connections;
        let bytes = self.own_bytes() + streams * TAIL_BYTES;
        let Admission { single_tails, .. } = self.admission();
        let tenant = self.requester.tenant;
        let memory = match streams {
            // A tail over HTTP/1.1 is not refused: most of its cost is its connection, which has
            // been admitted.
            1 if !self.is_multiplexed() => pool.charge(tenant, bytes),
            1 if single_tails.used() < single_tails.limit() => {
                self.take_within(TAIL_MEMORY_WAIT, pool, bytes, priority::EARLY_TAIL).await?
            }
            _ => self.take_within(TAIL_MEMORY_WAIT, pool, bytes, priority::TAIL).await?,
        };
        let counted = single_tails.charge(tenant, if streams == 1 { bytes } else { 0 });
        let tails =
            Some((self.hold(pool, memory), counted, self.connection().tailing_requests.clone()));
        *self.memory.lock() = RequestMemory { tails, ..RequestMemory::default() };
        Ok(())
    }

    /// Releases the tails' memory when the response is complete. A context that is dropped without
    /// this call counts as a tail that its client cancelled.
    pub(super) fn end_tails(&self) {
        self.memory.lock().tails = None;
    }

    /// Makes the response [last as long as its connection and its token](super::live), and drops `kept` when
    /// that token ends. Only the first call counts.
    pub fn begin_live_response(&self, access: &Access, kept: impl Send + Sync + 'static) {
        let begin =
            || LiveResponse::begin(self.connection(), self.reset.clone(), access, kept).into();
        self.live.get_or_init(begin);
    }

    /// Keeps the [stand-ins](freshet_node::Node::stand_in_for_reader) of tails that the node ends, until the
    /// client has taken that end or its token has ended. A client that has stalled does not know that it should go elsewhere.
    ///
    /// Only a closed connection shows that all has been read. So the node closes its side after the
    /// response, and waits for the client's.
    pub fn keep_until_read(&self, stand_ins: impl IntoIterator<Item = Tail>) {
        let stand_ins = Vec::from_iter(stand_ins);
        let Some(live) = self.live.get().filter(|_| !stand_ins.is_empty()) else { return };
        let connections = &self.admission().connections;
        let memory = connections.charge(self.requester.tenant, stand_ins.len() * STAND_IN_BYTES);
        live.keep_until_closed(self.connection(), (stand_ins, memory));
    }

    /// Refuses a read from the start of a stream over HTTP/1.1 while new connections are
    /// backlogged. They are accepted one by one as memory comes free, and a replay whose client
    /// never reads holds its connection's memory until it counts as stalled. A tenant with few
    /// connections is not refused.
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

    /// Checks that the tenant has memory for a response of this size, which it lacks if its clients
    /// have left too many responses unread. On failure the caller must drop the records, and may
    /// read them again after [`Self::wait_for_room`].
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

    /// Like [`Self::room_for`], and charges the bytes until the result is dropped.
    pub fn keep_for_response(&self, bytes: usize) -> Result<Arc<EvictableMemory>, Refusal> {
        self.room_for(bytes)?;
        let pool = &self.admission().responses;
        Ok(self.hold(pool, pool.charge(self.requester.tenant, bytes)))
    }

    /// Waits for the memory that [`Self::room_for`] has just refused. Returns false if it refused
    /// none, or if the wait times out.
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

    /// Takes memory for records that are read before the client is ready for them, if that needs no
    /// wait.
    pub fn try_read_ahead(&self, bytes: usize) -> Option<Arc<EvictableMemory>> {
        let pool = &self.admission().responses;
        let memory = pool.try_take(self.requester.tenant, bytes, read_ahead_priority(bytes))?;
        Some(self.hold(pool, memory))
    }

    /// Like [`Self::try_read_ahead`], but waits for as long as it has to. Its priority rises as it waits, because slow
    /// replays can keep the pool too full for reading ahead for as long as they last.
    pub async fn read_ahead(&self, bytes: usize) -> Arc<EvictableMemory> {
        let pool = &self.admission().responses;
        let soon = self.take_within(READ_AHEAD_WAIT, pool, bytes, read_ahead_priority(bytes)).await;
        let memory = match soon {
            Ok(memory) => memory,
            Err(_) => {
                let priority = priority::of_overdue_read_ahead(bytes);
                pool.take_eventually(self.requester.tenant, bytes, priority).await
            }
        };
        self.hold(pool, memory)
    }

    /// Charges a chunk of the response until it has been written. Returns `None` if
    /// [`PREPAID_BYTES`] cover it.
    pub(super) fn hold_response(
        &self,
        bytes: usize,
        may_be_prepaid: bool,
    ) -> Option<Arc<EvictableMemory>> {
        let mut memory = self.memory.lock();
        memory.request = None;
        memory.room = None;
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

/// The `Retry-After` in seconds, if the wait for CPU is too long for a client that gives up.
fn refusal_of_impatient(open: &OpenRequest, tenant: Tenant, is_multiplexed: bool) -> Option<u32> {
    let (admission, patience) = (&open.connection.admission, Patience::GivesUp);
    let pauses = &admission.scheduler.pauses;
    // Over HTTP/1.1 the wait is still to come, and over HTTP/2 it is over by now.
    let wait = if !is_multiplexed {
        admission.scheduler.delay(tenant, patience)
    } else if pauses.expects_producers(tenant) {
        // The newest requests are then read first. Only their clients can still be paused, to shorten the queue.
        let now = admission.host.now();
        open.unread_for.max(now - admission.oldest_arrival(tenant, patience).unwrap_or(now))
    } else {
        open.unread_for
    };
    let retry_after_s = patience.refusal_for_cpu(wait)?;
    let pause =
        pauses.draw(tenant, admission.overload(tenant, cost::PARSE_HEADERS + cost::REQUEST));
    Some(retry_after_s.max(pause.unwrap_or_default().as_secs() as u32))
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
