//! The state that the requests of one connection share: its memory, its debt of processor time, and
//! the counts from which its health is judged.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicUsize, Ordering::Relaxed};

use freshet_admission::{Permit, Tenant};
use futures::future::AbortHandle;
use parking_lot::Mutex;
use tokio_util::sync::CancellationToken;

use super::Resources;
use super::lobby::LobbyEntry;
use super::resources::{ESSENTIAL, FAST_READS, LOBBY, NEW_WORK};

/// A connection with small buffers and one request.
const CONNECTION_BYTES: usize = 32 << 10;
/// What its buffers add once they have grown, which they do for good.
const GROWN_BUFFERS_BYTES: usize = 96 << 10;
/// h2 keeps tables as large as the most streams that were ever open at once.
const STREAM_SLOT_BYTES: usize = 1 << 10;
/// Slots are paid for so many at a time, after the first so many.
const SLOTS_AT_ONCE: usize = 16;
/// A connection that needs more than this before it has shown a valid token is closed.
const MOST_UNAUTHENTICATED_BYTES: usize = 1 << 20;

/// Time on a connection passes in rounds, so that no request or response needs a timer for it.
pub(super) struct Line {
    pub resources: Arc<Resources>,
    /// This connection's own token: waiting on the node's would share one lock among all readers.
    pub closing: CancellationToken,
    hang_up: AbortHandle,
    account: Mutex<Account>,
    /// The slots of requests that are open, or whose responses may not have been written yet.
    slots: AtomicUsize,
    finished_slots: AtomicUsize,
    /// Whether some request is living on the memory that the connection has paid for.
    pub prepaid_in_use: AtomicBool,
    /// The cost of what the connection has done, which it must pay before it reads again.
    pub cpu_debt: AtomicU32,
    round: AtomicUsize,
    /// How many parcels of even and of odd rounds are not written yet.
    unsent: [AtomicUsize; 2],
    /// Whether a request or a parcel has come in this round.
    used: AtomicBool,
}

/// The connection's own memory. It is charged to the tenant of its first valid token.
struct Account {
    memory: Permit,
    lobby: Option<LobbyEntry>,
    paid_slots: usize,
    has_grown_buffers: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Round {
    Busy,
    Quiet,
    /// The client has left a parcel untaken for a whole round.
    Stalled,
}

impl Line {
    /// Admits a new connection, if there is memory for it. `hang_up` ends it at once.
    pub fn admit(
        resources: Arc<Resources>,
        tenant: Tenant,
        closing: CancellationToken,
        hang_up: AbortHandle,
    ) -> Option<Arc<Self>> {
        let (pool, in_lobby) = (&resources.connections, tenant == Tenant::UNAUTHENTICATED);
        let has_room = match in_lobby {
            true => pool.admits(tenant, LOBBY) || resources.lobby.evict_oldest(),
            false => pool.admits(tenant, NEW_WORK),
        };
        let account = has_room.then(|| Account {
            memory: pool.charge(tenant, CONNECTION_BYTES),
            lobby: in_lobby.then(|| resources.lobby.enter(hang_up.clone())),
            paid_slots: SLOTS_AT_ONCE,
            has_grown_buffers: false,
        })?;
        Some(Arc::new(Self {
            resources,
            closing,
            hang_up,
            account: account.into(),
            slots: 0.into(),
            finished_slots: 0.into(),
            prepaid_in_use: false.into(),
            cpu_debt: 0.into(),
            round: 0.into(),
            unsent: Default::default(),
            used: false.into(),
        }))
    }

    #[cfg(test)]
    pub fn for_test(resources: &Arc<Resources>) -> Arc<Self> {
        let (closing, hang_up) = (CancellationToken::new(), AbortHandle::new_pair().0);
        Self::admit(resources.clone(), Tenant::DEFAULT, closing, hang_up).unwrap()
    }

    pub fn tenant(&self) -> Tenant {
        self.account.lock().memory.tenant()
    }

    pub fn is_short_of_memory(&self) -> bool {
        !self.resources.connections.admits(self.tenant(), FAST_READS)
    }

    /// Takes the connection out of the lobby, if it is there. Fails if the tenant has no room for it.
    pub fn authenticate(&self, tenant: Tenant) -> bool {
        let mut account = self.account.lock();
        if account.lobby.is_some() {
            let pool = &self.resources.connections;
            let Some(memory) = pool.try_take(tenant, account.memory.bytes(), NEW_WORK) else {
                return false;
            };
            (account.memory, account.lobby) = (memory, None);
        }
        true
    }

    pub fn note_grown_buffers(&self) {
        let mut account = self.account.lock();
        if !std::mem::replace(&mut account.has_grown_buffers, true) {
            self.grow(&mut account, GROWN_BUFFERS_BYTES);
        }
    }

    /// Counts a request, whether or not it is admitted, as so many slots.
    pub fn occupy(self: &Arc<Self>, slots: usize) -> Occupancy {
        let occupied = self.slots.fetch_add(slots, Relaxed) + slots;
        let mut account = self.account.lock();
        if occupied > account.paid_slots {
            account.paid_slots += SLOTS_AT_ONCE;
            self.grow(&mut account, SLOTS_AT_ONCE * STREAM_SLOT_BYTES);
        }
        Occupancy { line: self.clone(), slots }
    }

    /// To be called when the socket has taken all that there was to write.
    pub fn free_finished_slots(&self) {
        if self.finished_slots.load(Relaxed) > 0 {
            self.slots.fetch_sub(self.finished_slots.swap(0, Relaxed), Relaxed);
        }
    }

    /// The memory is in use already, so if there is no room for it the connection must go.
    fn grow(&self, account: &mut Account, more_bytes: usize) {
        let bytes = account.memory.bytes() + more_bytes;
        let fits = match account.lobby {
            None => account.memory.try_grow(bytes, ESSENTIAL),
            Some(_) if bytes > MOST_UNAUTHENTICATED_BYTES => false,
            Some(_) => account.memory.try_grow(bytes, LOBBY) || self.make_room(account, bytes),
        };
        if !fits {
            self.hang_up.abort();
        }
    }

    /// Evicts from the lobby enough connections to let this one grow, which may include itself.
    fn make_room(&self, account: &mut Account, bytes: usize) -> bool {
        let victims = (bytes - account.memory.bytes()).div_ceil(CONNECTION_BYTES);
        account.memory.resize(bytes);
        (0..victims).all(|_| self.resources.lobby.evict_oldest())
    }

    pub fn note_use(&self) {
        self.used.store(true, Relaxed);
    }

    /// Counts a parcel as unsent, and returns the parity of its round.
    pub fn note_parcel(&self) -> usize {
        let parity = self.round.load(Relaxed) % 2;
        self.unsent[parity].fetch_add(1, Relaxed);
        self.note_use();
        parity
    }

    pub fn note_parcel_sent(&self, parity: usize) {
        self.unsent[parity].fetch_sub(1, Relaxed);
    }

    pub fn end_round(&self) -> Round {
        let next = self.round.load(Relaxed) + 1;
        if self.unsent[next % 2].load(Relaxed) > 0 {
            return Round::Stalled;
        }
        self.round.store(next, Relaxed);
        if self.used.swap(false, Relaxed) { Round::Busy } else { Round::Quiet }
    }
}

/// The slots of one request in its connection's tables.
pub(super) struct Occupancy {
    pub line: Arc<Line>,
    slots: usize,
}

impl Drop for Occupancy {
    fn drop(&mut self) {
        self.line.finished_slots.fetch_add(self.slots, Relaxed);
    }
}
