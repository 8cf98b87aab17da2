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
//! either side has reset it. Calls that name it do nothing after that. Only [`Event::Unblocked`] and
//! [`Event::Reset`] can still name it, if some of the response had to be queued. If the
//! response ends before the request's body, the connection discards the rest of that body.

mod head;
mod hpack;
mod http1;
mod http2;
mod name;
mod output;
mod response;
mod tls;

use std::borrow::Cow;
use std::io;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
pub use head::{Head, MAX_HEADERS};
use http::Version;
use http1::Http1;
use http2::Http2;
pub use name::Name;
use output::{Output, Piece};
pub use response::{Date, ResponseHead};
use tls::Tls;

/// The most of a request's body that is read and thrown away after its response. Closing a socket
/// while the client still sends resets the connection, and the client would not see the response.
const MAX_DISCARDED_BYTES: u64 = 64 << 20;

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
    hpack: hpack::Scratch,
    encrypted: Vec<u8>,
    decrypted: Vec<u8>,
}

/// Received bytes that are being decoded. Take events until there is none, or else give the rest
/// back with [`Connection::put_back`].
pub struct Input<'a> {
    bytes: Cow<'a, [u8]>,
    position: usize,
    head: &'a mut Head,
    hpack: &'a mut hpack::Scratch,
}

/// A position in the bytes of an [`Input`].
#[derive(Clone, Copy)]
struct Cursor<'a> {
    bytes: &'a [u8],
    position: usize,
}

impl<'a> Cursor<'a> {
    #[inline]
    fn rest(&self) -> &'a [u8] {
        &self.bytes[self.position..]
    }

    #[inline]
    fn take_up_to(&mut self, bytes: u64) -> Range<usize> {
        let start = self.position;
        self.position += bytes.min(self.rest().len() as u64) as usize;
        start..self.position
    }
}

/// An [`Event`] with positions in the input in place of bytes, or the reason why there is none.
enum Step {
    Request {
        id: RequestId,
        body: Option<Range<usize>>,
    },
    Body {
        id: RequestId,
        bytes: Range<usize>,
        is_last: bool,
    },
    Reset(RequestId),
    Unblocked(RequestId),
    Failed(&'static str),
    /// The client must send more first.
    Starved,
    /// The server must respond, give credit or write first.
    Stalled,
}

/// The server's side of one connection.
pub struct Connection {
    protocol: Protocol,
    tls: Option<Box<Tls>>,
    /// Plain bytes that have not been decoded, from `kept_from` on.
    kept: Vec<u8>,
    kept_from: usize,
    /// Whether the kept bytes are too few to decode.
    is_starved: bool,
    /// Why TLS has failed, until that has been reported.
    failure: Option<&'static str>,
    output: Output,
}

enum Protocol {
    Unknown {
        limits: Limits,
        is_dismissed: bool,
    },
    Http1(Http1),
    Http2(Box<Http2>),
    /// TLS has failed, or the connection was closed before its version was known.
    None,
}

impl Connection {
    /// Without TLS, the client's first bytes decide the version of HTTP.
    pub fn new(limits: Limits, tls: Option<Arc<rustls::ServerConfig>>) -> Self {
        assert!((65_535..1 << 31).contains(&limits.body_window_bytes));
        Self {
            protocol: Protocol::Unknown { limits, is_dismissed: false },
            tls: tls.map(|config| Box::new(Tls::new(config))),
            kept: Vec::new(),
            kept_from: 0,
            is_starved: false,
            failure: None,
            output: Output::default(),
        }
    }

    /// `None` until the client's first bytes have told.
    pub fn version(&self) -> Option<Version> {
        match &self.protocol {
            Protocol::Http1(_) => Some(Version::HTTP_11),
            Protocol::Http2(_) => Some(Version::HTTP_2),
            Protocol::Unknown { .. } | Protocol::None => None,
        }
    }

    /// Whether TLS is still shaking hands. The first [`Self::receive`] then costs a signature.
    pub fn is_handshaking(&self) -> bool {
        self.tls.as_ref().is_some_and(|tls| tls.is_handshaking())
    }

    /// Whether to read the socket. It is false while the connection holds much input that it cannot
    /// decode yet: pipelined requests, or a body without credit. Responding and credit change that.
    pub fn wants_input(&self) -> bool {
        self.kept().len() < http1::MAX_HEAD_BYTES
    }

    /// Takes bytes from the socket, or none if [`Self::has_events`].
    pub fn receive<'a>(&mut self, workspace: &'a mut Workspace, bytes: &'a [u8]) -> Input<'a> {
        let Workspace { head, hpack, encrypted, decrypted } = workspace;
        let mut plain = bytes;
        if let Some(tls) = &mut self.tls
            && !bytes.is_empty()
        {
            decrypted.clear();
            self.failure = self.failure.or(tls.open(bytes, encrypted, decrypted).err());
            plain = decrypted;
        }
        let (mut kept, mut position) =
            (std::mem::take(&mut self.kept), std::mem::take(&mut self.kept_from));
        if kept.is_empty() {
            return Input { bytes: Cow::Borrowed(plain), position, head, hpack };
        }
        if !plain.is_empty() {
            kept.drain(..std::mem::take(&mut position));
            kept.extend_from_slice(plain);
        }
        Input { bytes: Cow::Owned(kept), position, head, hpack }
    }

    /// Decodes up to the next event. When it returns `None`, it has kept what is left of `input`.
    pub fn next_event<'a>(&mut self, input: &'a mut Input<'_>) -> Option<Event<'a>> {
        let mut cursor = Cursor { bytes: &input.bytes, position: input.position };
        let step = self.next_step(&mut cursor, input.head, input.hpack);
        input.position = cursor.position;
        Some(match step {
            Step::Request { id, body } => {
                Event::Request { id, head: input.head, body: body.map(|body| &input.bytes[body]) }
            }
            Step::Body { id, bytes, is_last } => {
                Event::Body { id, bytes: &input.bytes[bytes], is_last }
            }
            Step::Reset(id) => Event::Reset(id),
            Step::Unblocked(id) => Event::Unblocked(id),
            Step::Failed(why) => Event::Failed(why),
            Step::Starved | Step::Stalled => {
                self.keep(input, matches!(step, Step::Starved));
                if self.tls.as_ref().is_some_and(|tls| tls.has_client_closed()) {
                    self.close();
                }
                return None;
            }
        })
    }

    /// Keeps the rest of `input` for later. [`Self::has_events`] is then true.
    pub fn put_back(&mut self, mut input: Input<'_>) {
        self.keep(&mut input, false);
    }

    /// Whether there may be events without new bytes. Responding, credit and writing can cause some.
    pub fn has_events(&self) -> bool {
        let has_input = !self.kept.is_empty() && !self.is_starved;
        self.failure.is_some()
            || match &self.protocol {
                Protocol::Http1(http1) => {
                    http1.has_notice(&self.output) || has_input && http1.takes_input(&self.output)
                }
                Protocol::Http2(http2) => {
                    http2.has_notice() || has_input && http2.takes_input(&self.output)
                }
                Protocol::Unknown { .. } | Protocol::None => has_input,
            }
    }

    pub fn undecoded_bytes(&self) -> usize {
        self.kept().len()
    }

    /// Whether a part of a request's head has come. The caller limits how long that may last.
    pub fn is_inside_head(&self) -> bool {
        match &self.protocol {
            Protocol::Http1(http1) => http1.is_inside_head(),
            Protocol::Http2(http2) => http2.is_inside_head(self.kept()),
            Protocol::Unknown { .. } | Protocol::None => !self.kept.is_empty(),
        }
    }

    /// Whether HTTP/1.1 is discarding the body of a request that has been answered. The caller limits
    /// how long that may last.
    pub fn is_discarding(&self) -> bool {
        matches!(&self.protocol, Protocol::Http1(http1) if http1.is_discarding())
    }

    /// Lets the client send `bytes` more of the request's body. If the client waits for
    /// `100 Continue`, it gets that, even if `bytes` is 0.
    pub fn credit(&mut self, id: RequestId, bytes: usize) {
        match &mut self.protocol {
            Protocol::Http1(http1) => http1.credit(id, bytes, &mut self.output),
            Protocol::Http2(http2) => http2.credit(id, bytes, &mut self.output),
            Protocol::Unknown { .. } | Protocol::None => {}
        }
    }

    /// Sends a response's head. `body_bytes` is `None` for a body that is produced over time. With
    /// `Some(0)` the response has ended. So has a 204, a 304 or a response to `HEAD`.
    pub fn respond(
        &mut self,
        id: RequestId,
        head: &ResponseHead,
        body_bytes: Option<u64>,
        date: &Date,
    ) {
        match &mut self.protocol {
            Protocol::Http1(http1) => http1.respond(id, head, body_bytes, date, &mut self.output),
            Protocol::Http2(http2) => http2.respond(id, head, body_bytes, date, &mut self.output),
            Protocol::Unknown { .. } | Protocol::None => {}
        }
    }

    /// Sends the next bytes of a response's body, or queues them if it is blocked. Large pieces are
    /// not copied, and are dropped when they have been written.
    pub fn send(&mut self, id: RequestId, bytes: Bytes, is_last: bool) {
        self.send_piece(id, Piece::Shared(bytes), is_last);
    }

    /// Like [`Self::send`], for small pieces, which it copies.
    pub fn send_copy(&mut self, id: RequestId, bytes: &[u8], is_last: bool) {
        self.send_piece(id, Piece::Borrowed(bytes), is_last);
    }

    /// The bytes of the response that wait for the client's window, or behind much other output, even
    /// if its last bytes have been given. If there are any, [`Event::Unblocked`] follows unless the
    /// request is reset.
    pub fn queued_bytes(&self, id: RequestId) -> usize {
        match &self.protocol {
            Protocol::Http1(http1) => http1.queued_bytes_of(id, &self.output),
            Protocol::Http2(http2) => http2.queued_bytes_of(id),
            Protocol::Unknown { .. } | Protocol::None => 0,
        }
    }

    /// Whether the response has [queued bytes](Self::queued_bytes). The caller should then send no more.
    pub fn is_blocked(&self, id: RequestId) -> bool {
        self.queued_bytes(id) > 0
    }

    /// Ends a request at once, and drops the queued part of its response. This also works after the
    /// response's last bytes have been given.
    pub fn reset(&mut self, id: RequestId, reason: ResetReason) {
        match &mut self.protocol {
            Protocol::Http1(http1) => http1.reset(id, &mut self.output),
            Protocol::Http2(http2) => http2.reset(id, reason, &mut self.output),
            Protocol::Unknown { .. } | Protocol::None => {}
        }
    }

    /// Asks the client to leave, and loses no request: HTTP/2 sends `GOAWAY`, and takes the requests
    /// that are under way. HTTP/1.1 ends after the next response's `Connection: close`.
    pub fn dismiss(&mut self) {
        match &mut self.protocol {
            Protocol::Unknown { is_dismissed, .. } => *is_dismissed = true,
            Protocol::Http1(http1) => http1.dismiss(),
            Protocol::Http2(http2) => http2.dismiss(&mut self.output),
            Protocol::None => {}
        }
    }

    /// Takes no further request, and finishes when the open ones have been answered. HTTP/2 skips the others undecoded.
    pub fn close(&mut self) {
        match &mut self.protocol {
            Protocol::Http1(http1) => http1.close(),
            Protocol::Http2(http2) => http2.close(&mut self.output),
            Protocol::Unknown { .. } | Protocol::None => self.protocol = Protocol::None,
        }
    }

    /// How many requests the client has cancelled over HTTP/2 since the last call, even after their responses.
    pub fn take_cancellations(&mut self) -> u32 {
        if let Protocol::Http2(http2) = &mut self.protocol {
            std::mem::take(&mut http2.cancellations)
        } else {
            0
        }
    }

    /// Whether [`Self::write_to`] would write anything.
    pub fn wants_write(&self) -> bool {
        !self.output.is_empty()
            || matches!(&self.protocol, Protocol::Http2(http2) if http2.can_fill())
            || self.tls.as_ref().is_some_and(|tls| {
                !tls.sealed.is_empty() || self.has_protocol_finished() && !tls.has_ended()
            })
    }

    /// Writes with `write_vectored`, until nothing is left or the socket takes less than it was given.
    /// Returns the number of bytes written. `WouldBlock` is no error: [`Self::wants_write`] stays true.
    pub fn write_to(&mut self, socket: &mut dyn io::Write) -> io::Result<usize> {
        let mut total = 0;
        while self.wants_write() {
            if let Protocol::Http2(http2) = &mut self.protocol {
                http2.fill(&mut self.output);
            }
            let is_due = !self.output.is_empty() || self.has_protocol_finished();
            let output = match &mut self.tls {
                Some(tls) => {
                    if tls.sealed.is_empty() && is_due {
                        tls.seal(&mut self.output);
                    }
                    &mut tls.sealed
                }
                None => &mut self.output,
            };
            if output.is_empty() {
                continue;
            }
            let (written, took_all) = output.write_to(socket)?;
            total += written;
            if !took_all {
                self.output.release_shared();
                break;
            }
        }
        if let Protocol::Http2(http2) = &mut self.protocol {
            http2.note_written(total);
        }
        Ok(total)
    }

    /// Whether all has been written, and the socket should be closed.
    pub fn is_finished(&self) -> bool {
        let has_tls_ended = self.tls.as_ref().is_some_and(|tls| tls.has_ended());
        (has_tls_ended || self.has_protocol_finished()) && !self.wants_write()
    }

    /// The bytes of responses that have not been written, whether they wait for the socket or for a window.
    pub fn unsent_bytes(&self) -> usize {
        let queued =
            if let Protocol::Http2(http2) = &self.protocol { http2.queued_bytes() } else { 0 };
        self.output.len() + queued + self.tls.as_ref().map_or(0, |tls| tls.sealed.len())
    }

    /// All other memory of the connection: itself, undecoded input, tables, open requests and TLS.
    pub fn held_bytes(&self) -> usize {
        let http2 =
            if let Protocol::Http2(http2) = &self.protocol { http2.held_bytes() } else { 0 };
        let tls = self.tls.as_ref().map_or(0, |tls| tls.held_bytes());
        size_of::<Self>() + self.kept.capacity() + self.output.spare_bytes() + http2 + tls
    }

    fn kept(&self) -> &[u8] {
        &self.kept[self.kept_from..]
    }

    /// Moves what is left of `input` into the connection.
    fn keep(&mut self, input: &mut Input, is_starved: bool) {
        let position = std::mem::take(&mut input.position);
        match std::mem::take(&mut input.bytes) {
            bytes if position == bytes.len() => return,
            Cow::Owned(bytes) if position <= bytes.len() / 2 => {
                (self.kept, self.kept_from) = (bytes, position)
            }
            bytes => self.kept = bytes[position..].to_vec(),
        }
        self.is_starved = is_starved;
    }

    fn next_step(
        &mut self,
        input: &mut Cursor,
        head: &mut Head,
        hpack: &mut hpack::Scratch,
    ) -> Step {
        if let Some(why) = self.failure.take() {
            (self.protocol, self.output) = (Protocol::None, Output::default());
            return Step::Failed(why);
        }
        if let Protocol::Unknown { limits, is_dismissed } = self.protocol {
            self.protocol = if input.rest().starts_with(http2::PREFACE) {
                input.take_up_to(http2::PREFACE.len() as u64);
                Protocol::Http2(Box::new(Http2::new(limits, &mut self.output)))
            } else if http2::PREFACE.starts_with(input.rest()) {
                return Step::Starved;
            } else {
                Protocol::Http1(Http1::new(limits))
            };
            if is_dismissed {
                self.dismiss();
            }
        }
        match &mut self.protocol {
            Protocol::Http1(http1) => http1.next_step(input, head, &mut self.output),
            Protocol::Http2(http2) => http2.next_step(input, head, hpack, &mut self.output),
            Protocol::Unknown { .. } | Protocol::None => {
                input.take_up_to(u64::MAX);
                Step::Starved
            }
        }
    }

    fn send_piece(&mut self, id: RequestId, piece: Piece, is_last: bool) {
        match &mut self.protocol {
            Protocol::Http1(http1) => http1.send(id, piece, is_last, &mut self.output),
            Protocol::Http2(http2) => http2.send(id, piece, is_last, &mut self.output),
            Protocol::Unknown { .. } | Protocol::None => {}
        }
    }

    fn has_protocol_finished(&self) -> bool {
        match &self.protocol {
            Protocol::Unknown { .. } => false,
            Protocol::Http1(http1) => http1.is_finished(),
            Protocol::Http2(http2) => http2.is_finished(),
            Protocol::None => true,
        }
    }
}
