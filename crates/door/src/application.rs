//! What the door asks of the application behind it.

use std::borrow::Cow;
use std::task::Context;
use std::time::Duration;

use freshet_admission::{MemoryPermit, Tenant};
use freshet_host::Instant;

use crate::Door;
use crate::framing::Head;

/// The application behind a port. Each of the port's threads has one, with a [`Door`] of its own.
///
/// A request belongs to the application from [`Self::head`] until one of these:
///
/// - The application ends it, with [`Door::respond`], [`Door::finish`] or [`Door::reset`].
/// - The application passes it to an ordinary handler, with [`Door::hand_over`].
/// - The door says that it is [gone](Notice::Gone).
///
/// After that the application hears nothing more of the request, and the door ignores every call that names it. No
/// method of the door calls the application, so none of these methods is ever entered twice.
pub trait Application: Send + 'static {
    /// What the application keeps for each connection.
    type Client: Send;

    fn connect(&mut self) -> Self::Client;

    /// The tenant that is charged for a connection until [`Door::admit`] names another.
    fn first_tenant(&self) -> Tenant;

    /// A request's head has arrived. Call [`Door::admit`] first.
    fn head(&mut self, door: &mut Door, client: &mut Self::Client, request: RequestId, head: &Head);

    /// The body that [`Door::receive_body`] asked for has arrived, or will not. Bodies that lie whole in one read come
    /// in the order of their last bytes.
    fn body(&mut self, _door: &mut Door, _request: RequestId, _body: Result<Body<'_>, BodyError>) {}

    fn notice(&mut self, _door: &mut Door, _request: RequestId, _notice: Notice) {}

    /// The turn's reads are done, and its writes come next. This is the time to submit what has gathered, and to
    /// collect answers. The waker of `context` is the same in every turn, and brings on another turn.
    fn end_turn(&mut self, _door: &mut Door, _context: &mut Context<'_>) {}

    /// The port can take no connection, or no handshake, and clients may be kept away for so long.
    fn note_kept_away(&mut self, _retry_after: Duration) {}
}

/// Names one request at its door. It never names another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub struct RequestId {
    pub(crate) index: u32,
    pub(crate) generation: u32,
}

impl RequestId {
    /// A small number that no other of the application's requests has now, for use as an index in a table.
    pub fn index(self) -> usize {
        self.index as usize
    }
}

/// How a request has come.
#[derive(Clone, Copy, Debug, Default)]
pub struct Arrival {
    /// When the door saw that its bytes were there, which may be some turns before it read them.
    pub received_at: Instant,
    /// Whether it came over HTTP/2.
    pub is_multiplexed: bool,
    /// Whether no other request was open on its connection.
    pub is_alone: bool,
    /// Whether its connection has just come through a standing backlog in the accept queue.
    pub has_accept_backlog: bool,
    /// The size of its body, if that is known.
    pub declared_bytes: Option<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Notice {
    /// The client has cancelled the request, its connection has ended, or it was evicted.
    Gone,
    /// [`Door::has_room`] has said no, and the client has now taken what was sent.
    Room,
    /// The time of [`Door::set_deadline`] has come.
    Deadline,
    /// The node is shutting down, so a reader should stop waiting. Each open request is told once. A later request
    /// must ask [`Door::is_shutting_down`].
    ShuttingDown,
}

/// A request's whole body.
pub struct Body<'a> {
    /// It is borrowed if it came in one piece.
    pub bytes: Cow<'a, [u8]>,
    /// The body's charge in the pool for requests. `None` up to [`PREPAID_BYTES`](crate::PREPAID_BYTES).
    pub memory: Option<MemoryPermit>,
}

/// Why a body has not been received. The request is still to be answered, and the door discards the rest of its body.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum BodyError {
    TooLarge {
        limit_bytes: usize,
    },
    NoMemory,
    /// The client took longer than [`UPLOAD_TIMEOUT`](crate::UPLOAD_TIMEOUT).
    TimedOut,
}
