//! What can be done with a request from outside its door's turn, and the memory that a pool may reclaim by ending it.

use std::sync::{Arc, Weak};

use freshet_admission::{Admission, ClientPool, Holder, MemoryPermit, Registration, Tenant};
use freshet_host::{Instant, ThreadPool};
use futures::future::{AbortHandle, Abortable};
use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio_util::sync::WaitForCancellationFuture;

use crate::mailbox::{ConnectionStatus, Order};
use crate::{Body, BodyError, RequestId};

/// The bytes that a transfer must move to count as progress, so that a trickle (slowloris) does not
/// keep it alive.
const PROGRESS_BYTES: usize = 64 << 10;
/// Less memory than this is not counted as a transfer, so that a tail or the answer to an append pays nothing for that.
const SMALLEST_TRANSFER_BYTES: usize = 16 << 10;

/// A request, for its handler and for other tasks. It is cheap to clone, and may outlast the request.
#[derive(Clone)]
pub struct RequestHandle {
    pub(crate) connection: Arc<ConnectionStatus>,
    pub(crate) request: RequestId,
}

impl RequestHandle {
    pub fn admission(&self) -> &Admission {
        &self.connection.mailbox.admission
    }

    /// Resolves when the node is shutting down, and readers should stop waiting.
    pub fn shutdown(&self) -> WaitForCancellationFuture<'_> {
        self.connection.mailbox.shutdown.cancelled()
    }

    /// Receives the body, for an ordinary handler. It does what [`Door::receive_body`](crate::Door::receive_body) does.
    pub async fn receive_body(&self, limit_bytes: usize) -> Result<Body<'static>, BodyError> {
        let (sender, body) = oneshot::channel();
        self.connection.mailbox.post(Order::Receive { request: self.request, limit_bytes, sender });
        match body.await {
            Ok(body) => body,
            // The request is over, and its handler is being dropped.
            Err(_) => std::future::pending().await,
        }
    }

    /// Ends the request at once. HTTP/1.1 can do that only by closing the connection.
    pub fn reset(&self) {
        self.connection.mailbox.post(Order::Reset(self.request));
    }

    /// Allows `pool` to reclaim `memory`, which must be from it, by ending the request.
    pub fn hold(&self, pool: &ClientPool, memory: MemoryPermit) -> Arc<EvictableMemory> {
        EvictableMemory::new(pool, memory, self.clone(), Eviction::Reset)
    }

    /// Runs `wait`, and counts `memory`, which must be from the pool for uploads, as a stalled upload meanwhile.
    /// Returns `None` if the pool evicts it.
    pub async fn wait_as_upload<T>(
        &self,
        memory: MemoryPermit,
        wait: impl Future<Output = T>,
    ) -> Option<T> {
        let (evict, evicted) = AbortHandle::new_pair();
        let Admission { uploads, host, .. } = self.admission();
        let memory = EvictableMemory::new(uploads, memory, self.clone(), Eviction::Abort(evict));
        memory.begin_transfer(host.now());
        Abortable::new(wait, evicted).await.ok()
    }

    /// Runs `keeping` until it ends, or the client has closed the connection. The connection is not idle meanwhile.
    ///
    /// Only a closed connection shows that the client has read all. So the connection takes no further requests. When
    /// it has answered the open ones, it closes its own side, and waits for the client's.
    pub fn keep_until_closed(&self, keeping: impl Future<Output = ()> + Send + 'static) {
        let keeper = self.connection.count_keeper();
        let task = self.admission().host.spawn(ThreadPool::Requests, async move {
            keeping.await;
            drop(keeper);
        });
        let order = Order::KeepUntilClosed(self.connection.id(), task.into());
        self.connection.mailbox.post(order);
    }
}

/// The memory of a tail, an upload or the unsent part of a response.
pub struct EvictableMemory {
    request: RequestHandle,
    eviction: Eviction,
    state: Mutex<Transfer>,
    _registration: Registration,
}

/// How a request is ended to free its memory. Each way frees it whatever the client does, so its connection is spared.
pub(crate) enum Eviction {
    RefuseUpload,
    Abort(AbortHandle),
    Reset,
}

struct Transfer {
    memory: MemoryPermit,
    /// The second count of a body that is not small.
    _counted: Option<MemoryPermit>,
    idle_since: Option<Instant>,
    moved_bytes: usize,
    is_evicted: bool,
}

fn count_transfer(memory: &MemoryPermit) -> Option<MemoryPermit> {
    let (tenant, bytes) = (memory.tenant(), memory.bytes());
    (bytes >= SMALLEST_TRANSFER_BYTES).then(|| memory.pool().count_transfer(tenant, bytes))
}

impl EvictableMemory {
    /// Registers `memory` for eviction with `pool`, which it must be from.
    pub(crate) fn new(
        pool: &ClientPool,
        memory: MemoryPermit,
        request: RequestHandle,
        eviction: Eviction,
    ) -> Arc<Self> {
        let _counted = count_transfer(&memory);
        let state =
            Transfer { memory, _counted, idle_since: None, moved_bytes: 0, is_evicted: false };
        Arc::new_cyclic(|this: &Weak<Self>| {
            let _registration = pool.register(this.clone());
            Self { request, eviction, state: state.into(), _registration }
        })
    }

    pub fn bytes(&self) -> usize {
        self.state.lock().memory.bytes()
    }

    /// Charges more bytes that are in use already. `pool` must be the memory's own.
    pub(crate) fn grow(&self, pool: &ClientPool, bytes: usize) {
        let state = &mut *self.state.lock();
        let (tenant, bytes) = (state.memory.tenant(), state.memory.bytes() + bytes);
        state.memory.resize(0);
        state.memory = pool.charge(tenant, bytes);
        state._counted = count_transfer(&state.memory);
    }

    /// Starts the idle clock, which only the client's progress resets.
    pub(crate) fn begin_transfer(&self, now: Instant) {
        self.state.lock().idle_since = Some(now);
    }

    pub(crate) fn end_transfer(&self) {
        self.state.lock().idle_since = None;
    }

    /// Returns whether enough has moved to count as progress.
    pub(crate) fn note_moved(&self, bytes: usize, now: Instant) -> bool {
        let state = &mut *self.state.lock();
        state.moved_bytes += bytes;
        let is_progress = state.moved_bytes >= PROGRESS_BYTES;
        if is_progress {
            (state.idle_since, state.moved_bytes) = (Some(now), 0);
        }
        is_progress
    }
}

impl Holder for EvictableMemory {
    fn usage(&self) -> (Tenant, usize) {
        let memory = &self.state.lock().memory;
        (memory.tenant(), memory.bytes())
    }

    fn idle_since(&self) -> Option<Instant> {
        let since = self.state.lock().idle_since?;
        Some(since.max(self.request.connection.attended_since()?))
    }

    fn evict(&self) {
        let RequestHandle { connection, request } = &self.request;
        if std::mem::replace(&mut self.state.lock().is_evicted, true) {
            return;
        }
        freshet_metrics::count_eviction();
        match &self.eviction {
            Eviction::RefuseUpload => connection.mailbox.post(Order::RefuseUpload(*request)),
            Eviction::Abort(wait) => wait.abort(),
            Eviction::Reset => connection.mailbox.post(Order::Reset(*request)),
        }
    }
}
