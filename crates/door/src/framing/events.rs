//! What both versions of HTTP report, and the limits that they share.

use std::ops::Range;

use super::head::Head;

/// The most of a request's body that is read and thrown away after its response. Closing a socket
/// while the client still sends resets the connection, and the client would not see the response.
pub(super) const MAX_DISCARDED_BYTES: u64 = 64 << 20;

/// Names a request among those of its connection. It rises with each request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct WireId(pub u32);

#[derive(Clone, Copy, Debug)]
pub struct Limits {
    /// The most open requests over HTTP/2. HTTP/1.1 has one: a pipelined request waits for the
    /// response before it.
    pub open_requests: u32,
    /// How much of its body a request may send without [credit](super::Framer::credit). At least 65,535.
    pub body_window_bytes: u32,
}

impl Default for Limits {
    fn default() -> Self {
        Self { open_requests: 4096, body_window_bytes: 1 << 20 }
    }
}

/// What the client has done. An event borrows from the [`Input`](super::Input), and not from the connection.
#[derive(Debug)]
pub enum ClientEvent<'a> {
    /// A new request. `body` is its whole body, which may be empty, if that has come with the head.
    /// Otherwise [`ClientEvent::Body`] follows.
    Request { id: WireId, head: &'a Head, body: Option<&'a [u8]> },
    /// The next bytes of a request's body. Their sum is never more than the declared length, and at
    /// the last it is that length.
    Body { id: WireId, bytes: &'a [u8], is_last: bool },
    /// The client has cancelled the request, or has broken the protocol in it.
    Reset(WireId),
    /// A response that was [blocked](super::Framer::is_blocked) no longer is.
    Unblocked(WireId),
    /// The client has broken the protocol, or floods the connection. This is the last event, and ends
    /// all open requests. What is left to write tells the client why.
    Failed(&'static str),
}

/// Why the server resets a request. HTTP/1.1 can only end the connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ResetReason {
    /// The request has had no effect, so the client may repeat it.
    Refused,
    Cancelled,
}

/// A position in the bytes of an [`Input`](super::Input).
#[derive(Clone, Copy)]
pub(super) struct InputCursor<'a> {
    pub bytes: &'a [u8],
    pub position: usize,
}

impl<'a> InputCursor<'a> {
    #[inline]
    pub fn rest(&self) -> &'a [u8] {
        &self.bytes[self.position..]
    }

    #[inline]
    pub fn take_up_to(&mut self, bytes: u64) -> Range<usize> {
        let start = self.position;
        self.position += bytes.min(self.rest().len() as u64) as usize;
        start..self.position
    }
}

/// An [`ClientEvent`] with positions in the input in place of bytes, or the reason why there is none.
pub(super) enum Step {
    Request {
        id: WireId,
        body: Option<Range<usize>>,
    },
    Body {
        id: WireId,
        bytes: Range<usize>,
        is_last: bool,
    },
    Reset(WireId),
    Unblocked(WireId),
    Failed(&'static str),
    /// The client must send more first.
    Starved,
    /// The server must respond, give credit or write first.
    Stalled,
}
