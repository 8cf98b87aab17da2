//! How other tasks reach a door: they leave an order, and wake it.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};
use std::task::{Context, Poll, Wake, Waker};

use freshet_admission::Admission;
use freshet_host::Task;
use futures::task::AtomicWaker;
use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio_util::sync::CancellationToken;

use crate::memory::ConnectionStatus;
use crate::socket::Socket;
use crate::{Body, BodyError, RequestId};

/// Names one connection at its door. It never names another.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct ConnectionId {
    pub index: u32,
    pub generation: u32,
}

/// A connection that has been given its memory.
pub(crate) struct Newcomer {
    pub socket: Socket,
    pub status: Arc<ConnectionStatus>,
    /// The group with which it is dismissed.
    pub group: u8,
    pub was_backlogged: bool,
}

pub(crate) type BodySender = oneshot::Sender<Result<Body<'static>, BodyError>>;

pub(crate) enum Order {
    Open(Box<Newcomer>),
    /// A socket in memory may have become readable or writable.
    Ready(ConnectionId),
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
    NoteKeptAway,
    ShutDown,
}

/// The part of a door that other tasks share. As a waker, it brings on a turn.
pub(crate) struct Mailbox {
    pub admission: Arc<Admission>,
    /// Each door has its own, so that its readers share no lock with another's.
    pub shutdown: CancellationToken,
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
