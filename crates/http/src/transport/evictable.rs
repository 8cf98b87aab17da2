//! Memory that a request holds until its client acts, and that its pool may reclaim by ending the
//! request.

use std::sync::{Arc, Weak};

use freshet_admission::{ClientPool, Holder, MemoryPermit, Registration, Tenant};
use freshet_host::Instant;
use futures::future::AbortHandle;
use parking_lot::Mutex;

use super::executor::ResetHandle;
use super::state::ConnectionState;
use crate::timing::EVICTION_GRACE;

/// The bytes that a transfer must move to count as progress, so that a trickle (slowloris) does not
/// keep it alive.
const PROGRESS_BYTES: usize = 64 << 10;
/// Less memory than this is not counted as a transfer, so that a tail or the answer to an append pays nothing for that.
const SMALLEST_TRANSFER_BYTES: usize = 16 << 10;

/// The memory of a tail, an upload or a piece of a response.
pub struct EvictableMemory {
    memory: MemoryPermit,
    connection: Arc<ConnectionState>,
    eviction: Eviction,
    state: Mutex<TransferProgress>,
    _registration: Registration,
    /// The second count of a body that is not small.
    _transfer: Option<MemoryPermit>,
}

/// How a request is ended to free its memory. If that has not worked within [`EVICTION_GRACE`], its
/// connection is closed.
pub(super) enum Eviction {
    RefuseUpload(AbortHandle),
    ResetStream(ResetHandle),
    /// HTTP/1.1 has no other way to end a response early.
    CloseConnection,
}

#[derive(Default)]
struct TransferProgress {
    idle_since: Option<Instant>,
    moved_bytes: usize,
    aborted_at: Option<Instant>,
}

impl EvictableMemory {
    /// Registers `memory` for eviction with `pool`, which it must be from.
    pub(super) fn new(
        pool: &ClientPool,
        memory: MemoryPermit,
        connection: Arc<ConnectionState>,
        eviction: Eviction,
    ) -> Arc<Self> {
        let (tenant, bytes) = (memory.tenant(), memory.bytes());
        let _transfer =
            (bytes >= SMALLEST_TRANSFER_BYTES).then(|| pool.memory().count_transfer(tenant, bytes));
        Arc::new_cyclic(|this: &Weak<Self>| {
            let _registration = pool.register(this.clone());
            Self { memory, connection, eviction, state: Mutex::default(), _registration, _transfer }
        })
    }

    pub fn bytes(&self) -> usize {
        self.memory.bytes()
    }

    /// Starts the idle clock, which only the client's progress resets.
    pub(super) fn begin_transfer(&self) {
        self.state.lock().idle_since = Some(self.connection.now());
    }

    pub(super) fn end_transfer(&self) {
        self.state.lock().idle_since = None;
    }

    pub(super) fn note_progress(&self, bytes: usize) {
        let mut state = self.state.lock();
        state.moved_bytes += bytes;
        if state.moved_bytes >= PROGRESS_BYTES || self.is_tenant_short_of_cpu() {
            state.idle_since = Some(self.connection.now());
            state.moved_bytes = 0;
            self.connection.note_use();
        }
    }

    /// The node then polls the connection seldom, so a slow transfer need not be the client's fault.
    fn is_tenant_short_of_cpu(&self) -> bool {
        self.connection.admission.long_queue(self.memory.tenant()).is_some()
    }
}

impl Holder for EvictableMemory {
    fn usage(&self) -> (Tenant, usize) {
        (self.memory.tenant(), self.memory.bytes())
    }

    fn idle_since(&self) -> Option<Instant> {
        let since = self.state.lock().idle_since;
        Some(since?.max(self.connection.waiting_for_client_since()?))
    }

    fn evict(&self) {
        let now = self.connection.now();
        let aborted_at = *self.state.lock().aborted_at.get_or_insert(now);
        let is_within_grace = now - aborted_at < EVICTION_GRACE;
        match &self.eviction {
            Eviction::RefuseUpload(upload) if is_within_grace => upload.abort(),
            Eviction::ResetStream(stream) if is_within_grace => stream.reset(),
            _ => return self.connection.evict(),
        }
        freshet_metrics::count_eviction();
    }
}
