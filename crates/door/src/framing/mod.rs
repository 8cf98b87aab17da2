//! Turns a client's bytes into requests, and responses into bytes: HTTP/1.1 and HTTP/2, plain or in
//! TLS. It has no socket, clock or task.
//!
//! ```text
//! let mut input = connection.receive(&mut workspace, bytes_from_the_socket);
//! while let Some(event) = connection.next_event(&mut input) { ... }
//! connection.respond(id, &head, Some(body.len() as u64), &date);
//! connection.send(id, body, true);
//! connection.write_to(&mut socket)?;
//! if connection.has_events() { receive no bytes, and take the events }
//! if connection.is_finished() { close the socket }
//! ```
//!
//! A request is open from its [`Event::Request`] until its response's last bytes have been given, or
//! either side has reset it. No event names it after that, and calls that name it do nothing. If
//! the response ends before the request's body, the connection discards the rest of that body.

#![allow(dead_code, unused_variables, clippy::unimplemented)]

mod head;
mod name;
mod response;

use std::io;
use std::sync::Arc;

use bytes::Bytes;
pub use head::{Head, MAX_HEADERS};
use http::Version;
pub use name::Name;
pub use response::{Date, ResponseHead};

/// Names a request among those of its connection. It rises with each request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct RequestId(pub u32);

#[derive(Clone, Copy, Debug)]
pub struct Limits {
    /// The most open requests over HTTP/2. HTTP/1.1 has one: a pipelined request waits for the
    /// response before it.
    pub open_requests: u32,
    /// How much of its body a request may send without [credit](Connection::credit). At least 65,535.
    pub body_window_bytes: u32,
}

impl Default for Limits {
    fn default() -> Self {
        Self { open_requests: 4096, body_window_bytes: 1 << 20 }
    }
}

/// What the client has done. An event borrows from the [`Input`], and not from the connection.
#[derive(Debug)]
pub enum Event<'a> {
    /// A new request. `body` is its whole body, which may be empty, if that has come with the head.
    /// Otherwise [`Event::Body`] follows.
    Request { id: RequestId, head: &'a Head, body: Option<&'a [u8]> },
    /// The next bytes of a request's body. Their sum is never more than the declared length, and at
    /// the last it is that length.
    Body { id: RequestId, bytes: &'a [u8], is_last: bool },
    /// The client has cancelled the request, or has broken the protocol in it.
    Reset(RequestId),
    /// A response that was [blocked](Connection::is_blocked) no longer is.
    Unblocked(RequestId),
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

/// Buffers that all connections of a thread share, so that an idle connection holds none.
#[derive(Default)]
pub struct Workspace {
    head: Head,
}

/// Received bytes that are being decoded. Take events until there is none, or else give the rest
/// back with [`Connection::put_back`].
pub struct Input<'a> {
    bytes: &'a [u8],
    head: &'a mut Head,
}

/// The server's side of one connection.
pub struct Connection {}

impl Connection {
    /// Without TLS, the client's first bytes decide the version of HTTP.
    pub fn new(limits: Limits, tls: Option<Arc<rustls::ServerConfig>>) -> Self {
        unimplemented!()
    }

    /// `None` until the client's first bytes have told.
    pub fn version(&self) -> Option<Version> {
        unimplemented!()
    }

    /// Whether TLS is still shaking hands. The first [`Self::receive`] then costs a signature.
    pub fn is_handshaking(&self) -> bool {
        unimplemented!()
    }

    /// Whether to read the socket. It is false while the connection holds much input that it cannot
    /// decode yet: pipelined requests, or a body without credit. Responding and credit change that.
    pub fn wants_input(&self) -> bool {
        unimplemented!()
    }

    /// Takes bytes from the socket, or none if [`Self::has_events`].
    pub fn receive<'a>(&mut self, workspace: &'a mut Workspace, bytes: &'a [u8]) -> Input<'a> {
        unimplemented!()
    }

    /// Decodes up to the next event. When it returns `None`, it has kept what is left of `input`.
    pub fn next_event<'a>(&mut self, input: &'a mut Input<'_>) -> Option<Event<'a>> {
        unimplemented!()
    }

    /// Keeps the rest of `input` for later. [`Self::has_events`] is then true.
    pub fn put_back(&mut self, input: Input<'_>) {
        unimplemented!()
    }

    /// Whether there may be events without new bytes. Responding, credit and writing can cause some.
    pub fn has_events(&self) -> bool {
        unimplemented!()
    }

    /// Whether a part of a request's head has come. The caller limits how long that may last.
    pub fn is_inside_head(&self) -> bool {
        unimplemented!()
    }

    /// Lets the client send `bytes` more of the request's body. If the client waits for
    /// `100 Continue`, it gets that, even if `bytes` is 0.
    pub fn credit(&mut self, id: RequestId, bytes: usize) {
        unimplemented!()
    }

    /// Sends a response's head. `body_bytes` is `None` for a body that is produced over time. With
    /// `Some(0)` the response has ended. The body of a response to `HEAD` is dropped.
    pub fn respond(
        &mut self,
        id: RequestId,
        head: &ResponseHead,
        body_bytes: Option<u64>,
        date: &Date,
    ) {
        unimplemented!()
    }

    /// Sends the next bytes of a response's body, or queues them if it is blocked. Large pieces are
    /// not copied, and are dropped when they have been written.
    pub fn send(&mut self, id: RequestId, bytes: Bytes, is_last: bool) {
        unimplemented!()
    }

    /// Like [`Self::send`], for small pieces, which it copies.
    pub fn send_copy(&mut self, id: RequestId, bytes: &[u8], is_last: bool) {
        unimplemented!()
    }

    /// Whether the response has bytes that wait for the client's window, or behind 64 KiB of other
    /// output. If so, [`Event::Unblocked`] follows, and the caller should send no more until then.
    pub fn is_blocked(&self, id: RequestId) -> bool {
        unimplemented!()
    }

    /// Ends a request at once, and drops the queued part of its response. This also works after the
    /// response's last bytes have been given.
    pub fn reset(&mut self, id: RequestId, reason: ResetReason) {
        unimplemented!()
    }

    /// Asks the client to leave, and loses no request: HTTP/2 sends `GOAWAY`, and takes the requests
    /// that are under way. HTTP/1.1 ends after the next response's `Connection: close`.
    pub fn dismiss(&mut self) {
        unimplemented!()
    }

    /// Takes no further request, and finishes when the open ones have been answered.
    pub fn close(&mut self) {
        unimplemented!()
    }

    /// Whether [`Self::write_to`] would write anything.
    pub fn wants_write(&self) -> bool {
        unimplemented!()
    }

    /// Writes with `write_vectored`, until nothing is left or the socket takes less than it was given.
    /// Returns the number of bytes written. `WouldBlock` is no error: [`Self::wants_write`] stays true.
    pub fn write_to(&mut self, socket: &mut dyn io::Write) -> io::Result<usize> {
        unimplemented!()
    }

    /// Whether all has been written, and the socket should be closed.
    pub fn is_finished(&self) -> bool {
        unimplemented!()
    }

    /// The bytes of responses that have not been written, whether they wait for the socket or for a window.
    pub fn unsent_bytes(&self) -> usize {
        unimplemented!()
    }

    /// All other memory of the connection: itself, undecoded input, tables, open requests and TLS.
    pub fn held_bytes(&self) -> usize {
        unimplemented!()
    }
}
