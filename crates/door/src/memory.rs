//! The memory that clients hold until they act, as its pools see it. A pool may reclaim it from another thread, by
//! ending a request or a connection.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Weak};

use freshet_admission::{ClientPool, Holder, MemoryPermit, Registration, Tenant};
use freshet_host::Instant;
use futures::future::AbortHandle;
use parking_lot::Mutex;

use crate::RequestHandle;
use crate::mailbox::{ConnectionId, Mailbox, Order};
use crate::timing::EVICTION_GRACE;

/// The memory that a connection is charged until its first request. It covers the handshake, and the kernel's buffers.
pub(crate) const NEW_CONNECTION_BYTES: usize = 32 << 10;
/// The size that eviction assumes for a connection that has sent nothing yet. It is smaller, so a
/// connection that a client's pool has opened ahead of use is evicted after those that have sent
/// bytes but no valid token.
const SILENT_BYTES: usize = 8 << 10;
/// The bytes that a transfer must move to count as progress, so that a trickle (slowloris) does not
/// keep it alive.
const PROGRESS_BYTES: usize = 64 << 10;
/// Less memory than this is not counted as a transfer, so that a tail or the answer to an append pays nothing for that.
const SMALLEST_TRANSFER_BYTES: usize = 16 << 10;

/// What other threads see of a connection. Its door brings that up to date in each turn that touches the connection.
pub(crate) struct ConnectionStatus {
    pub mailbox: Arc<Mailbox>,
    state: Mutex<StatusState>,
    /// How many things are [kept until the connection closes](RequestHandle::keep_until_closed).
    keepers: AtomicUsize,
    _registration: Registration,
}

struct StatusState {
    id: ConnectionId,
    memory: MemoryPermit,
    activity: Activity,
}

impl StatusState {
    fn is_released(&self) -> bool {
        self.memory.bytes() == 0
    }
}

#[derive(Clone, Copy, Default)]
pub(crate) struct Activity {
    pub has_spoken: bool,
    /// Since when the whole connection has been waiting for its client. `None` if it is in use.
    pub idle_since: Option<Instant>,
    /// Since when a transfer's lack of progress has been the client's fault. `None` while the door does not read.
    pub attended_since: Option<Instant>,
}

impl ConnectionStatus {
    pub fn new(mailbox: &Arc<Mailbox>, memory: MemoryPermit) -> Arc<Self> {
        let idle_since = Some(mailbox.admission.host.now());
        let activity = Activity { idle_since, ..Activity::default() };
        Arc::new_cyclic(|this: &Weak<Self>| Self {
            mailbox: mailbox.clone(),
            state: StatusState { id: ConnectionId::default(), memory, activity }.into(),
            keepers: 0.into(),
            _registration: mailbox.admission.connections.register(this.clone()),
        })
    }

    pub fn id(&self) -> ConnectionId {
        self.state.lock().id
    }

    /// Returns false if the connection has been [shed](Self::shed) on its way to its door.
    pub fn set_id(&self, id: ConnectionId) -> bool {
        let state = &mut *self.state.lock();
        state.id = id;
        !state.is_released()
    }

    /// The memory is in use already, so there is no wait: if the pool is overdrawn, it evicts.
    pub fn update(&self, payer: Tenant, bytes: usize, activity: Activity) {
        let state = &mut *self.state.lock();
        state.activity = activity;
        if !state.is_released() && (payer, bytes) != (state.memory.tenant(), state.memory.bytes()) {
            state.memory.resize(0);
            state.memory = self.mailbox.admission.connections.charge(payer, bytes);
        }
    }

    /// Ends the connection's charge for good.
    pub fn release(&self) {
        self.state.lock().memory.resize(0);
    }

    /// Evicts the connection, and gives its memory to the next without waiting for its door.
    pub fn shed(&self) {
        self.release();
        self.evict();
    }

    pub fn is_released(&self) -> bool {
        self.state.lock().is_released()
    }

    /// Counts a keeper until the result is dropped.
    pub fn count_keeper(self: &Arc<Self>) -> impl Send + use<> {
        struct Keeper(Arc<ConnectionStatus>);
        impl Drop for Keeper {
            fn drop(&mut self) {
                self.0.keepers.fetch_sub(1, Relaxed);
            }
        }
        self.keepers.fetch_add(1, Relaxed);
        Keeper(self.clone())
    }

    pub fn has_keepers(&self) -> bool {
        self.keepers.load(Relaxed) > 0
    }
}

impl Holder for ConnectionStatus {
    fn usage(&self) -> (Tenant, usize) {
        let StatusState { memory, activity, .. } = &*self.state.lock();
        let most = if activity.has_spoken { usize::MAX } else { SILENT_BYTES };
        (memory.tenant(), memory.bytes().min(most))
    }

    fn idle_since(&self) -> Option<Instant> {
        let state = self.state.lock();
        state.activity.idle_since.filter(|_| !state.is_released())
    }

    fn is_connection(&self) -> bool {
        true
    }

    fn evict(&self) {
        self.mailbox.post(Order::Evict(self.id()));
    }
}

/// The memory of a tail, an upload or the unsent part of a response.
pub struct EvictableMemory {
    request: RequestHandle,
    eviction: Eviction,
    state: Mutex<Transfer>,
    _registration: Registration,
}

/// How a request is ended to free its memory. If that has not worked within [`EVICTION_GRACE`], its
/// connection is closed.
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
    evicted_at: Option<Instant>,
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
            Transfer { memory, _counted, idle_since: None, moved_bytes: 0, evicted_at: None };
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
        Some(since.max(self.request.connection.state.lock().activity.attended_since?))
    }

    fn evict(&self) {
        let RequestHandle { connection, request } = &self.request;
        let now = connection.mailbox.admission.host.now();
        let evicted_at = *self.state.lock().evicted_at.get_or_insert(now);
        if now - evicted_at >= EVICTION_GRACE {
            return connection.evict();
        }
        freshet_metrics::count_eviction();
        match &self.eviction {
            Eviction::RefuseUpload => connection.mailbox.post(Order::RefuseUpload(*request)),
            Eviction::Abort(wait) => wait.abort(),
            Eviction::Reset => connection.mailbox.post(Order::Reset(*request)),
        }
    }
}
