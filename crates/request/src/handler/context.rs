//! The context of an admitted request, through which it takes CPU and memory on its tenant's
//! account.

use std::pin::pin;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use freshet_admission::{
    Admission, ClientPool, LongWork, MemoryPermit, Patience, Priority, Tenant,
};
use freshet_core::stream::{Refusal, Shortage};
use freshet_door::priority::{self, SMALL_BODY_BYTES};
use freshet_door::{Arrival, EvictableMemory, PREPAID_BYTES, RequestHandle};
use freshet_node::{Requester, Tail};
use futures::FutureExt;
use parking_lot::Mutex;
use tokio_util::sync::WaitForCancellationFuture;

use super::live::LiveResponse;
use super::metering::RequestMeter;
use crate::auth::Access;
use crate::error::ApiError;
use crate::tenancy::AccountConnection;
use crate::timing::{CPU_WAIT_BEFORE_DEADLINE, READ_AHEAD_WAIT, TAIL_MEMORY_WAIT};

/// The memory that an open request is charged, which includes [`PREPAID_BYTES`].
const REQUEST_BYTES: usize = 3 << 10;
/// The memory that a request is charged for each stream that it tails.
const TAIL_BYTES: usize = 4 << 10;
/// The memory that a connection is charged for each stand-in of an ended tail.
const STAND_IN_BYTES: usize = 1 << 10;

pub(super) const NO_MEMORY: Refusal = Refusal::Overloaded(Shortage::Memory);

/// An admitted request's tenant and memory. It lives until the last piece of the response has been given to the door.
pub struct RequestContext {
    handle: RequestHandle,
    arrival: Arrival,
    requester: Requester,
    memory: Mutex<RequestMemory>,
    /// Empty unless the request is charged to an account.
    pub(super) meter: OnceLock<RequestMeter>,
    /// Boxed, so that the other requests carry no room for it.
    live: OnceLock<Box<LiveResponse>>,
}

#[derive(Default)]
struct RequestMemory {
    /// The request's charge in the pool for requests. `None` while it is counted as an upload or a tail instead, and
    /// once its response has begun.
    request: Option<MemoryPermit>,
    /// The memory of the request's tails, in the pool for connections and in the second count of single tails.
    _tails: Option<(Arc<EvictableMemory>, MemoryPermit)>,
    /// The size of the response for which [`RequestContext::room_for`] last found no memory.
    wanted_bytes: Option<usize>,
    /// The memory that [`RequestContext::wait_for_room`] then obtained for that response, or that a change has reserved.
    room: Option<MemoryPermit>,
}

impl RequestContext {
    pub fn new(
        handle: RequestHandle,
        arrival: Arrival,
        tenant: Tenant,
        patience: Patience,
    ) -> Arc<Self> {
        let requester = Requester {
            patience,
            arrived: Some(handle.admission().host.now()),
            arrival: Some(arrival.request),
            ..tenant.into()
        };
        let (memory, meter, live) = Default::default();
        Arc::new(Self { handle, arrival, requester, memory, meter, live })
    }

    /// Waits for the request's own memory. Meanwhile it counts as an upload, since a client can send requests faster
    /// than the node's work frees that pool. It fails at once if the client gives up, and the wait for CPU is too long.
    pub async fn begin(&self) -> Result<(), Refusal> {
        let Admission { requests, uploads, scheduler, .. } = self.admission();
        let (Requester { tenant, patience, .. }, bytes) = (self.requester, self.own_bytes());
        if patience == Patience::GivesUp
            && patience.refusal_for_cpu(scheduler.delay(tenant, patience)).is_some()
        {
            return Err(Refusal::Overloaded(Shortage::Cpu));
        }
        if bytes == 0 {
            return Ok(());
        }
        let memory = match requests.try_take(tenant, bytes, priority::MORE_REQUESTS) {
            Some(memory) => memory,
            None => {
                let _waiting = uploads.charge(tenant, bytes);
                self.take(requests, bytes, priority::MORE_REQUESTS).await?
            }
        };
        self.memory.lock().request = Some(memory);
        Ok(())
    }

    pub fn requester(&self) -> Requester {
        self.requester
    }

    pub fn handle(&self) -> &RequestHandle {
        &self.handle
    }

    pub(super) fn admission(&self) -> &Admission {
        self.handle.admission()
    }

    /// Whether no other request was open on the connection when this one arrived.
    fn is_alone(&self) -> bool {
        self.arrival.is_alone
    }

    /// Whether the request came over HTTP/2.
    pub fn is_multiplexed(&self) -> bool {
        self.arrival.is_multiplexed
    }

    /// Resolves when the node is shutting down, and readers should stop waiting.
    pub fn shutdown(&self) -> WaitForCancellationFuture<'_> {
        self.handle.shutdown()
    }

    /// Charges the request to the connection's account from now on, and waits until that account's
    /// limits let it begin. `declared_bytes` is the size of its body, if that is known.
    pub async fn pay_for_request(
        &self,
        connection: Arc<AccountConnection>,
        declared_bytes: Option<u64>,
        is_read: bool,
    ) -> Result<(), ApiError> {
        let meter = || {
            RequestMeter::new(connection, self.requester.patience, self.is_alone(), declared_bytes)
        };
        self.meter.get_or_init(meter).pay_for_request(is_read).await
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
        let charge = uploads.charge(tenant, bytes + self.own_bytes());
        self.stop_counting_as_request();
        self.handle.wait_as_upload(charge, paying).await.ok_or(NO_MEMORY)??;
        self.count_as_request();
        *memory = Some(requests.memory().charge(tenant, bytes));
        Ok(())
    }

    /// Waits until the tenant may use this much [CPU time](freshet_admission::cost).
    pub async fn acquire_cpu(&self, cost: u32) {
        let scheduler = &self.admission().scheduler;
        if !scheduler.try_acquire_cpu(cost) {
            let Requester { tenant, patience, .. } = self.requester;
            // Boxed, so that a request that does not wait carries no room for it.
            Box::pin(scheduler.acquire_cpu(tenant, patience, cost)).await;
        }
    }

    /// The requester for the calls of a request that has waited so long for CPU. Most of a long wait does not count
    /// towards their deadline, since a refusal would only put the retry at the end of the queue.
    pub fn requester_after_cpu_wait(&self, waited: Duration) -> Requester {
        let uncounted = waited.saturating_sub(CPU_WAIT_BEFORE_DEADLINE);
        Requester { arrived: self.requester.arrived.map(|it| it + uncounted), ..self.requester }
    }

    /// Queues work that takes its CPU time in parts. It is refused if its client gives up, and the wait is too long for that.
    pub fn begin_long_work(&self, total_cost: u32) -> Result<LongWork<'_>, Refusal> {
        let scheduler = &self.admission().scheduler;
        let Requester { tenant, patience, .. } = self.requester;
        if patience == Patience::GivesUp
            && !self.is_alone()
            && scheduler.delay_of_long_work(tenant, patience) > patience.longest_wait()
        {
            return Err(Refusal::Overloaded(Shortage::Cpu));
        }
        Ok(scheduler.begin_long_work(tenant, patience, total_cost))
    }

    /// Waits for memory, for as long as the client's patience allows.
    async fn take(
        &self,
        pool: &ClientPool,
        bytes: usize,
        priority: Priority,
    ) -> Result<MemoryPermit, Refusal> {
        self.take_within(self.requester.patience.longest_wait(), pool, bytes, priority).await
    }

    async fn take_within(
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

    /// The memory of the request itself, in whichever pool it is counted. Over HTTP/1.1 the connection's covers it.
    fn own_bytes(&self) -> usize {
        if self.is_multiplexed() { REQUEST_BYTES } else { 0 }
    }

    /// Counts the request among those that the node is working on.
    fn count_as_request(&self) {
        let pool = self.admission().requests.memory();
        let charge = || pool.charge(self.requester.tenant, REQUEST_BYTES);
        self.memory.lock().request = self.is_multiplexed().then(charge);
    }

    /// Ends that charge, when the request has begun to wait for its client and is counted in
    /// another pool.
    pub(super) fn stop_counting_as_request(&self) {
        self.memory.lock().request = None;
    }

    /// Takes the memory for tailing this many streams, and keeps it until the response ends.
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
        let _tails = Some((self.handle.hold(pool, memory), counted));
        *self.memory.lock() = RequestMemory { _tails, ..RequestMemory::default() };
        Ok(())
    }

    /// Makes the response [last as long as its connection and its token](super::live).
    pub fn begin_live_response(&self, access: &Access) {
        self.live.get_or_init(|| LiveResponse::begin(&self.handle, access).into());
    }

    /// Like [`Self::keep_for`], for a [live response](Self::begin_live_response).
    pub fn keep_until_read(&self, stand_ins: impl IntoIterator<Item = Tail>) {
        if let Some(live) = self.live.get() {
            self.keep_for(&live.access, stand_ins);
        }
    }

    /// Keeps the [stand-ins](freshet_node::Node::stand_in_for_reader) of tails that the node ends, until the
    /// client has taken that end or its token has ended. A client that has stalled does not know that it should go elsewhere.
    pub fn keep_for(&self, access: &Access, stand_ins: impl IntoIterator<Item = Tail>) {
        let stand_ins = Vec::from_iter(stand_ins);
        if stand_ins.is_empty() {
            return;
        }
        let connections = &self.admission().connections;
        let memory = connections.charge(self.requester.tenant, stand_ins.len() * STAND_IN_BYTES);
        let invalidated = access.invalidated();
        self.handle.keep_until_closed(async move {
            invalidated.await;
            drop((stand_ins, memory));
        });
    }

    /// Refuses a read from the start of a stream over HTTP/1.1 while new connections are
    /// backlogged. They are accepted one by one as memory comes free, and a replay whose client
    /// never reads holds its connection's memory until it counts as stalled. A tenant with few
    /// connections is not refused.
    pub fn admit_replay(&self) -> Result<(), Refusal> {
        let has_many_connections =
            || self.admission().connections.memory().is_heavy_user(self.requester.tenant);
        if !self.is_multiplexed() && self.arrival.has_accept_backlog && has_many_connections() {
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
        Ok(self.handle.hold(pool, pool.charge(self.requester.tenant, bytes)))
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

    /// Waits for the memory for the answer to a change, which must not have begun. From then on [`Self::room_for`] refuses
    /// nothing, since a change that has been made must not be called refused. The door charges what exceeds these `bytes`.
    pub async fn reserve_answer(&self, bytes: usize) -> Result<(), Refusal> {
        let room = self.reserve_response(bytes).await?;
        self.memory.lock().room = Some(room);
        Ok(())
    }

    /// Takes memory for records that are read before the client is ready for them, if that needs no
    /// wait.
    pub fn try_read_ahead(&self, bytes: usize) -> Option<Arc<EvictableMemory>> {
        let pool = &self.admission().responses;
        let memory = pool.try_take(self.requester.tenant, bytes, read_ahead_priority(bytes))?;
        Some(self.handle.hold(pool, memory))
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
        self.handle.hold(pool, memory)
    }

    /// Counts a piece of the response that goes to the door, which charges what the client does not take.
    pub fn note_sent(&self, bytes: usize) {
        self.memory.lock().room = None;
        self.meter.get().inspect(|meter| meter.note_sent(bytes));
    }
}

fn read_ahead_priority(bytes: usize) -> Priority {
    if bytes <= SMALL_BODY_BYTES { priority::of_body(bytes) } else { priority::READ_AHEAD }
}
