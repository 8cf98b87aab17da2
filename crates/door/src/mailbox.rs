//! What a door shares with other tasks: they leave an order in its mailbox, and see the status of its connections.

use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed, Ordering::SeqCst};
use std::sync::{Arc, Weak};
use std::task::{Context, Poll, Wake, Waker};

use freshet_admission::{Admission, Holder, MemoryPermit, Registration, Tenant};
use freshet_host::{Instant, Task};
use futures::task::AtomicWaker;
use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio_util::sync::CancellationToken;

use crate::socket::Socket;
use crate::values::{Body, BodyError, ConnectionId, RequestId};

/// The memory that a connection is charged until its first request. It covers the handshake, and the kernel's buffers.
pub(crate) const NEW_CONNECTION_BYTES: usize = 32 << 10;
/// The size that eviction assumes for a connection that has sent nothing yet. It is smaller, so a
/// connection that a client's pool has opened ahead of use is evicted after those that have sent
/// bytes but no valid token.
const SILENT_BYTES: usize = 8 << 10;

/// A connection that has been given its memory.
pub(crate) struct Newcomer {
    pub socket: Socket,
    pub status: Arc<ConnectionStatus>,
    /// The group with which it is dismissed.
    pub group: u8,
    pub was_backlogged: bool,
    /// The earliest time at which its client can have connected.
    pub waiting_since: Instant,
}

pub(crate) type BodySender = oneshot::Sender<Result<Body<'static>, BodyError>>;

pub(crate) enum Order {
    Open(Box<Newcomer>),
    /// A socket in memory may have become readable or writable.
    Ready(ConnectionId, Instant),
    Evict(ConnectionId),
    KeepUntilClosed(ConnectionId, Box<Task<()>>),
    /// The request's handler, or its wait for memory, has been woken.
    Poll(RequestId),
    Receive {
        request: RequestId,
        limit_bytes: usize,
        sender: BodySender,
    },
    RefuseUpload(RequestId),
    Reset(RequestId),
    Dismiss {
        group: u8,
    },
    HangUp,
    NoteKeptAway,
    ShutDown,
}

/// The part of a door that other tasks share. As a waker, it brings on a turn.
pub(crate) struct Mailbox {
    pub admission: Arc<Admission>,
    /// Each door has its own, so that its readers share no lock with another's.
    pub shutdown: CancellationToken,
    /// Cancelled once the door has shut down, and its last connection has ended.
    pub emptied: CancellationToken,
    /// The door's connections, with those that are on their way to it.
    pub connections: AtomicUsize,
    /// `None` once the port has been dropped. An order can refer to the mailbox, which would then never be freed.
    orders: Mutex<Option<Vec<Order>>>,
    is_rung: AtomicBool,
    task: AtomicWaker,
}

impl Mailbox {
    pub fn new(admission: Arc<Admission>) -> Arc<Self> {
        Arc::new(Self {
            admission,
            shutdown: CancellationToken::new(),
            emptied: CancellationToken::new(),
            connections: 0.into(),
            orders: Some(Vec::new()).into(),
            is_rung: false.into(),
            task: AtomicWaker::new(),
        })
    }

    pub fn post(self: &Arc<Self>, order: Order) {
        if let Some(orders) = &mut *self.orders.lock() {
            orders.push(order);
        }
        self.wake_by_ref();
    }

    /// Drops the orders, and all later ones.
    pub fn close(&self) {
        let orders = self.orders.lock().take();
        drop(orders);
    }

    /// Exchanges the orders for an empty list.
    pub fn swap(&self, empty: &mut Vec<Order>) {
        if let Some(orders) = &mut *self.orders.lock() {
            std::mem::swap(orders, empty);
        }
    }

    /// Forgets the wake-ups so far. The door must look at all that could have caused one afterwards.
    pub fn silence(&self) {
        self.is_rung.store(false, SeqCst);
    }

    pub fn is_rung(&self) -> bool {
        self.is_rung.load(SeqCst)
    }

    /// Only this makes a wake-up reach the door's task. So a door that runs, or waits for a tick, costs its wakers no
    /// more than a flag.
    pub fn poll_rung(&self, context: &Context<'_>) -> Poll<()> {
        self.task.register(context.waker());
        if self.is_rung() { Poll::Ready(()) } else { Poll::Pending }
    }

    pub fn stop_listening(&self) {
        self.task.take();
    }

    /// A waker that posts the order that `order` makes.
    pub fn waker(self: &Arc<Self>, order: impl Fn() -> Order + Send + Sync + 'static) -> Waker {
        Arc::new(PostingWaker(self.clone(), order)).into()
    }
}

impl Wake for Mailbox {
    fn wake(self: Arc<Self>) {
        self.wake_by_ref();
    }

    fn wake_by_ref(self: &Arc<Self>) {
        if !self.is_rung.swap(true, SeqCst) {
            self.task.wake();
        }
    }
}

struct PostingWaker<F>(Arc<Mailbox>, F);

impl<F: Fn() -> Order> Wake for PostingWaker<F> {
    fn wake(self: Arc<Self>) {
        self.wake_by_ref();
    }

    fn wake_by_ref(self: &Arc<Self>) {
        self.0.post(self.1());
    }
}

/// What other threads see of a connection. Its door brings that up to date in each turn that touches the connection.
pub(crate) struct ConnectionStatus {
    pub mailbox: Arc<Mailbox>,
    state: Mutex<StatusState>,
    /// How many things are [kept until the connection closes](crate::RequestHandle::keep_until_closed).
    keepers: AtomicUsize,
    _registration: Registration,
}

struct StatusState {
    id: ConnectionId,
    memory: MemoryPermit,
    activity: ConnectionActivity,
}

impl StatusState {
    fn is_released(&self) -> bool {
        self.memory.bytes() == 0
    }
}

#[derive(Clone, Copy, Default)]
pub(crate) struct ConnectionActivity {
    pub has_spoken: bool,
    /// Since when the whole connection has been waiting for its client. `None` if it is in use.
    pub idle_since: Option<Instant>,
    /// Since when a transfer's lack of progress has been the client's fault. `None` while the door does not read.
    pub attended_since: Option<Instant>,
}

impl ConnectionStatus {
    pub fn new(mailbox: &Arc<Mailbox>, memory: MemoryPermit) -> Arc<Self> {
        let idle_since = Some(mailbox.admission.host.now());
        let activity = ConnectionActivity { idle_since, ..ConnectionActivity::default() };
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
    pub fn update(&self, payer: Tenant, bytes: usize, activity: ConnectionActivity) {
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

    pub fn attended_since(&self) -> Option<Instant> {
        self.state.lock().activity.attended_since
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
