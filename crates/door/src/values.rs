//! The plain values that pass between a door, its application and other tasks.

use std::borrow::Cow;

use bytes::Bytes;
use freshet_admission::{MemoryPermit, RequestArrival};
use freshet_host::Instant;
use futures::stream::BoxStream;

use crate::framing::ResponseHead;

/// Names one connection at its door. It never names another.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct ConnectionId {
    pub index: u32,
    pub generation: u32,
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
    /// Its earliest time is when its connection last began to have unread bytes, or to wait to be accepted.
    pub request: RequestArrival,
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
    /// [`crate::Door::has_room`] has said no, and the client has now taken what was sent.
    Room,
    /// The time of [`crate::Door::set_deadline`] has come.
    Deadline,
    /// The request has [waited for room](crate::Door::wait_for_room), and may go on.
    Resumed,
    /// The node is shutting down, so a reader should stop waiting. Each open request is told once. A later request
    /// must ask [`crate::Door::is_shutting_down`].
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

/// What an ordinary handler answers.
pub struct HandlerResponse {
    pub head: ResponseHead,
    pub body: ResponseBody,
}

pub enum ResponseBody {
    Full(Bytes),
    /// A whole body that lies in several buffers.
    Pieces(Vec<Bytes>),
    /// A body that is produced over time. It is polled only while its client takes what it has produced.
    Streaming(BoxStream<'static, Bytes>),
}

impl Default for ResponseBody {
    fn default() -> Self {
        Self::Full(Bytes::new())
    }
}

impl ResponseBody {
    /// `None` for a body that is produced over time.
    pub fn size(&self) -> Option<usize> {
        match self {
            Self::Full(bytes) => Some(bytes.len()),
            Self::Pieces(pieces) => Some(pieces.iter().map(Bytes::len).sum()),
            Self::Streaming(_) => None,
        }
    }
}
