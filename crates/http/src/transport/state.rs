//! The state that the requests of one connection share: its memory, the CPU time that it owes, and
//! whether it is in use.

use std::sync::atomic::{AtomicBool, AtomicU32, AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::Duration;

use freshet_admission::{Admission, Holder, MemoryPermit, Patience, Registration, Tenant};
use freshet_host::Instant;
use futures::future::AbortHandle;
use parking_lot::Mutex;

use super::dismissal::CloseSignals;
use super::priority;
use crate::timing::{ACCEPT_BACKLOG_LASTS, READ_AFTER_VAIN_PAUSE, RECEIVE_INTERVAL};

/// The memory that a connection is charged. It covers small buffers, and one request over HTTP/1.1.
const CONNECTION_BYTES: usize = 32 << 10;
/// The memory that a connection is charged while it writes a live read over HTTP/1.1, and has none
/// of hyper's buffers. It covers the state of TLS.
const UNBUFFERED_CONNECTION_BYTES: usize = 12 << 10;
/// The size that eviction assumes for a connection that has sent nothing yet. It is smaller, so a
/// connection that a client's pool has opened ahead of use is evicted after those that have sent
/// bytes but no valid token.
const SILENT_BYTES: usize = 8 << 10;
/// The most further memory of a connection whose buffers have grown. They never shrink again, but
/// [are released](ConnectionState::release_buffers) for a live read over HTTP/1.1.
const GROWN_BUFFERS_BYTES: usize = 96 << 10;
/// How much the buffers grow for each byte that they hold at once. hyper doubles a buffer that a read
/// has filled, and the request's body may still refer to the one before.
const GROWTH_PER_BUFFERED_BYTE: usize = 3;
/// The memory of one entry in h2's table of streams, which stays as large as the most streams that
/// were ever open at once.
const STREAM_SLOT_BYTES: usize = 1 << 10;
/// Entries of that table are charged in steps of this many. The first step is free.
const SLOTS_AT_ONCE: usize = 16;

pub(super) struct ConnectionState {
    pub admission: Arc<Admission>,
    pub signals: CloseSignals,
    /// Closes the connection at once.
    hang_up: AbortHandle,
    state: Mutex<ConnectionInner>,
    /// The CPU time that the connection has used and not yet paid for. It must pay before it reads
    /// much more.
    pub cpu_debt: AtomicU32,
    /// The bytes still to come of large bodies whose CPU cost of reading was paid in advance.
    pub prepaid_bytes: AtomicUsize,
    /// Each request that tails streams holds a clone of this.
    pub tailing_requests: Arc<()>,
    /// The tails that the client has cancelled since its patience was last judged.
    pub cancelled_tails: AtomicUsize,
    /// The bytes that have been read in this poll of the connection.
    pub read_in_poll_bytes: AtomicUsize,
    /// Each [live response](super::live) has a clone, and so has whatever it has left in its place.
    pub live_responses: Arc<()>,
    /// Whether the connection is to take no more requests, and to close after its open ones.
    is_draining: AtomicBool,
    /// The number of [`ReadPause`]s that exist. The socket is not read while there is one.
    pauses: AtomicUsize,
    /// Whether the connection has been used since the last call of [`Self::was_used`].
    used: AtomicBool,
    _registration: Registration,
}

struct ConnectionInner {
    /// The connection's memory, charged to the tenant of its tokens. A gateway's connection brings
    /// the tokens of several tenants. It is charged to the default tenant, so that it is not
    /// evicted for what one of them does.
    memory: MemoryPermit,
    /// Whether nothing has been read from the socket yet.
    is_silent: bool,
    has_had_request: bool,
    /// Whether the connection has been [retired](super::receive_queue), and all of its requests have been read.
    is_spent: bool,
    /// The part of `memory` that the connection is charged before any of its buffers have grown.
    base_bytes: usize,
    grown_bytes: usize,
    /// The entries of h2's table of streams that `memory` covers.
    paid_slots: usize,
    open_requests: usize,
    /// The requests that are over, but whose responses may not have been written yet.
    finished_requests: usize,
    /// The tenant of the latest request, in whose queues the connection waits to be read.
    tenant: Tenant,
    patience: Patience,
    /// Whether any request has said that its client waits.
    has_patient_client: bool,
    /// How long the bytes of the latest read had waited.
    unread_for: Duration,
    /// When the connection was opened, or last had a request with a valid token.
    last_used: Instant,
    /// When a pause of reading last began or ended, and for how long reading had been paused by then.
    last_paused: Instant,
    paused_for: Duration,
    /// Until then, no upload that shares the connection may pause it to wait for memory.
    unpaused_until: Instant,
    backlog_until: Instant,
    write_blocked_since: Option<Instant>,
    /// What is held for the client until it has closed the connection.
    held_until_closed: Vec<Box<dyn Send>>,
}

impl ConnectionState {
    /// Waits for the memory for a new connection. `hang_up` ends it at once.
    pub async fn open(
        admission: Arc<Admission>,
        tenant: Tenant,
        signals: impl Into<CloseSignals>,
        hang_up: AbortHandle,
    ) -> Option<Arc<Self>> {
        let state = ConnectionInner {
            memory: admission
                .connections
                .take(tenant, CONNECTION_BYTES, priority::CONNECTION)
                .await?,
            is_silent: true,
            has_had_request: false,
            is_spent: false,
            base_bytes: CONNECTION_BYTES,
            grown_bytes: 0,
            paid_slots: 0,
            open_requests: 0,
            finished_requests: 0,
            tenant,
            patience: Patience::Waits,
            has_patient_client: false,
            unread_for: Duration::ZERO,
            last_used: admission.host.now(),
            last_paused: Instant::default(),
            paused_for: Duration::ZERO,
            unpaused_until: Instant::default(),
            backlog_until: Instant::default(),
            write_blocked_since: None,
            held_until_closed: Vec::new(),
        };
        Some(Arc::new_cyclic(|this: &Weak<Self>| Self {
            _registration: admission.connections.register(this.clone()),
            admission,
            signals: signals.into(),
            hang_up,
            state: state.into(),
            cpu_debt: 0.into(),
            prepaid_bytes: 0.into(),
            tailing_requests: Arc::default(),
            cancelled_tails: 0.into(),
            read_in_poll_bytes: 0.into(),
            live_responses: Arc::default(),
            is_draining: false.into(),
            pauses: 0.into(),
            used: false.into(),
        }))
    }

    pub fn now(&self) -> Instant {
        self.admission.host.now()
    }

    pub fn tenant(&self) -> Tenant {
        self.state.lock().tenant
    }

    /// Records that the connection has come through a standing backlog in the accept queue.
    pub fn note_accept_backlog(&self) {
        self.state.lock().backlog_until = self.now() + ACCEPT_BACKLOG_LASTS;
    }

    pub fn has_accept_backlog(&self) -> bool {
        self.now() < self.state.lock().backlog_until
    }

    /// Whether other connections are waiting for memory, which closing this one would free.
    pub fn is_memory_wanted(&self) -> bool {
        self.has_accept_backlog()
            || !self.admission.connections.admits(self.usage().0, priority::CONNECTION)
    }

    /// Whether the connection may stay open between requests, without a risk of being evicted then.
    pub fn may_stay_idle(&self) -> bool {
        self.admission.connections.admits(self.usage().0, priority::IDLE_CONNECTION)
    }

    pub fn patience(&self) -> Patience {
        self.state.lock().patience
    }

    pub fn note_patient_client(&self) {
        self.state.lock().has_patient_client = true;
    }

    pub fn has_patient_client(&self) -> bool {
        self.state.lock().has_patient_client
    }

    /// Sets the patience that the requests in the next read will inherit.
    pub fn set_patience(&self, patience: Patience) {
        self.state.lock().patience = patience;
    }

    /// Sets how long the requests in the next read have waited.
    pub fn set_unread_for(&self, unread_for: Duration) {
        self.state.lock().unread_for = unread_for;
    }

    /// Counts a request as open, whether or not it is admitted.
    pub fn open_request(self: &Arc<Self>, tenant: Tenant) -> OpenRequest {
        self.note_use();
        let state = &mut *self.state.lock();
        let payer = match state.memory.tenant() {
            payer if tenant == payer || tenant == Tenant::UNAUTHENTICATED => payer,
            Tenant::UNAUTHENTICATED => tenant,
            _ => Tenant::DEFAULT,
        };
        state.tenant = tenant;
        state.has_had_request = true;
        state.open_requests += 1;
        if state.open_requests + state.finished_requests > state.paid_slots + SLOTS_AT_ONCE {
            state.paid_slots += SLOTS_AT_ONCE;
        }
        self.recharge(state, payer);
        let ConnectionInner { patience, unread_for, .. } = *state;
        OpenRequest {
            connection: self.clone(),
            is_alone: state.open_requests == 1,
            patience,
            unread_for,
        }
    }

    pub fn has_had_request(&self) -> bool {
        self.state.lock().has_had_request
    }

    pub fn end_silence(&self) {
        self.state.lock().is_silent = false;
    }

    /// Whether bodies must be read in small pieces, for lack of memory to let the buffers grow.
    pub fn must_keep_buffers_small(&self) -> bool {
        let state = self.state.lock();
        let may_grow =
            || self.admission.connections.admits(state.memory.tenant(), priority::BUFFERS);
        state.grown_bytes < GROWN_BUFFERS_BYTES && state.open_requests > 0 && !may_grow()
    }

    /// Charges the connection for buffers that have held this much at once.
    pub fn grow_buffers(&self, buffered_bytes: usize) {
        let state = &mut *self.state.lock();
        let grown_bytes = buffered_bytes.saturating_mul(GROWTH_PER_BUFFERED_BYTE);
        state.grown_bytes = grown_bytes.clamp(state.grown_bytes, GROWN_BUFFERS_BYTES);
        self.recharge(state, state.memory.tenant());
    }

    /// Lowers the connection's charge, once hyper's buffers have been freed.
    pub fn release_buffers(&self) {
        let state = &mut *self.state.lock();
        state.base_bytes = UNBUFFERED_CONNECTION_BYTES;
        state.grown_bytes = 0;
        self.recharge(state, state.memory.tenant());
    }

    /// Undoes [`Self::release_buffers`], and returns true, if the pool would admit a new connection.
    pub fn try_regain_buffers(&self) -> bool {
        let state = &mut *self.state.lock();
        let payer = state.memory.tenant();
        let has_room = self.admission.connections.admits(payer, priority::CONNECTION);
        if has_room {
            state.base_bytes = CONNECTION_BYTES;
            self.recharge(state, payer);
        }
        has_room
    }

    /// Updates the connection's charge. The memory is in use already, so there is no wait: if the
    /// pool is overdrawn, it evicts.
    fn recharge(&self, state: &mut ConnectionInner, payer: Tenant) {
        let bytes = state.base_bytes + state.grown_bytes + state.paid_slots * STREAM_SLOT_BYTES;
        if (payer, bytes) != (state.memory.tenant(), state.memory.bytes()) {
            state.memory.resize(0);
            state.memory = self.admission.connections.charge(payer, bytes);
        }
    }

    pub fn note_write(&self, is_blocked: bool) {
        if is_blocked {
            self.state.lock().write_blocked_since.get_or_insert_with(|| self.now());
            self.grow_buffers(usize::MAX);
        } else {
            self.state.lock().write_blocked_since = None;
        }
    }

    pub fn is_write_blocked(&self) -> bool {
        self.state.lock().write_blocked_since.is_some()
    }

    /// Call this after each poll of the connection. It lets the socket be read again. And since a
    /// poll writes all that the socket takes, it stops counting finished requests, unless the socket
    /// is blocked. A spent connection with nothing left but tails is closed if memory is short.
    pub fn end_poll(&self) {
        self.read_in_poll_bytes.store(0, Relaxed);
        let mut state = self.state.lock();
        if state.write_blocked_since.is_some() {
            return;
        }
        let has_answered = std::mem::take(&mut state.finished_requests) > 0;
        if has_answered
            && state.is_spent
            && (1..Arc::strong_count(&self.tailing_requests)).contains(&state.open_requests)
            && state.held_until_closed.is_empty()
            && !self.admission.connections.admits(state.memory.tenant(), priority::SPENT_CONNECTION)
        {
            self.evict();
        }
    }

    pub fn set_spent(&self, is_spent: bool) {
        self.state.lock().is_spent = is_spent;
    }

    /// Stops the socket from being read until the result is dropped. Dropping it wakes no task, so
    /// it must be dropped in the connection's own.
    pub fn pause_reading(self: &Arc<Self>) -> ReadPause {
        self.count_paused_time();
        self.pauses.fetch_add(1, Relaxed);
        ReadPause(self.clone())
    }

    /// To be called before each change of the number of pauses.
    fn count_paused_time(&self) {
        let (mut state, now) = (self.state.lock(), self.now());
        let since = std::mem::replace(&mut state.last_paused, now);
        if self.is_paused() {
            state.paused_for += now - since;
        }
    }

    /// A clock that stands still while reading is paused.
    fn reading_time(&self) -> Duration {
        let state = self.state.lock();
        let until = if self.is_paused() { state.last_paused } else { self.now() };
        until.0.saturating_sub(state.paused_for)
    }

    /// Resolves once the client has had this much `time` to send, which leaves out every pause of reading.
    pub async fn allow_client(&self, time: Duration) {
        let end = self.reading_time() + time;
        while let Some(left) = end.checked_sub(self.reading_time()).filter(|it| !it.is_zero()) {
            self.admission.host.sleep(left.max(RECEIVE_INTERVAL)).await;
        }
    }

    /// Pauses reading while an upload that shares the connection is `taking` its memory. Fails at once if
    /// such a pause has just been in vain.
    ///
    /// The connection's other uploads may hold that memory, and only reading them frees it. If every new upload
    /// paused the connection, a client that goes on sending would never be read.
    pub async fn pause_for_memory(
        self: &Arc<Self>,
        taking: impl Future<Output = Option<MemoryPermit>>,
    ) -> Option<MemoryPermit> {
        if self.now() < self.state.lock().unpaused_until {
            return None;
        }
        let _pause = self.pause_reading();
        let permit = taking.await;
        if permit.is_none() {
            self.state.lock().unpaused_until = self.now() + READ_AFTER_VAIN_PAUSE;
        }
        permit
    }

    pub fn is_paused(&self) -> bool {
        self.pauses.load(Relaxed) > 0
    }

    /// Since when a lack of progress has been the client's fault. `None` while the node has paused
    /// reading and is not blocked on writing.
    pub fn waiting_for_client_since(&self) -> Option<Instant> {
        let state = self.state.lock();
        state.write_blocked_since.or((!self.is_paused()).then_some(state.last_paused))
    }

    /// Marks the connection as draining. That wakes no task, so it must be done in the connection's
    /// own.
    pub fn begin_draining(&self) {
        self.is_draining.store(true, Relaxed);
    }

    /// Makes the connection drain, and keeps `holder` until the client has closed its side too.
    pub fn hold_until_closed(&self, holder: Box<dyn Send>) {
        self.state.lock().held_until_closed.push(holder);
        self.begin_draining();
    }

    pub fn awaits_clients_close(&self) -> bool {
        !self.state.lock().held_until_closed.is_empty()
    }

    /// Closes the connection at once.
    pub fn hang_up(&self) {
        self.hang_up.abort();
    }

    pub fn is_draining(&self) -> bool {
        self.is_draining.load(Relaxed)
    }

    pub fn note_use(&self) {
        self.used.store(true, Relaxed);
    }

    pub fn was_used(&self) -> bool {
        self.used.swap(false, Relaxed)
    }
}

impl Holder for ConnectionState {
    fn usage(&self) -> (Tenant, usize) {
        let ConnectionInner { memory, is_silent, .. } = &*self.state.lock();
        (memory.tenant(), if *is_silent { SILENT_BYTES } else { memory.bytes() })
    }

    fn idle_since(&self) -> Option<Instant> {
        let state = self.state.lock();
        let is_anonymous = state.memory.tenant() == Tenant::UNAUTHENTICATED;
        // Many requests at once, and none with a valid token, are a flood. It counts as stalled from
        // the start, or honest connections would be evicted to make room for its first second.
        if is_anonymous && state.paid_slots > 0 {
            return Some(Instant::default());
        }
        let is_unused = is_anonymous || state.open_requests == 0 && !self.is_paused();
        if is_unused { Some(state.last_used) } else { state.write_blocked_since }
    }

    fn is_connection(&self) -> bool {
        true
    }

    fn evict(&self) {
        freshet_metrics::count_eviction();
        self.hang_up();
    }
}

/// A guard that keeps a connection's socket from being read.
pub(super) struct ReadPause(Arc<ConnectionState>);

impl Drop for ReadPause {
    fn drop(&mut self) {
        self.0.count_paused_time();
        self.0.pauses.fetch_sub(1, Relaxed);
    }
}

/// A guard that counts one request as open on its connection.
pub(super) struct OpenRequest {
    pub connection: Arc<ConnectionState>,
    /// Whether no other request was open when this one arrived.
    pub is_alone: bool,
    /// The patience that the client has shown on this connection.
    pub patience: Patience,
    /// How long the request waited before it was parsed.
    pub unread_for: Duration,
}

impl Drop for OpenRequest {
    fn drop(&mut self) {
        let mut state = self.connection.state.lock();
        state.open_requests -= 1;
        state.finished_requests += 1;
        if state.open_requests == 0 && state.memory.tenant() != Tenant::UNAUTHENTICATED {
            state.last_used = self.connection.now();
        }
    }
}
