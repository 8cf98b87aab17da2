//! One connection: it finds the version of HTTP, passes bytes through TLS, and keeps what cannot be decoded yet.

use std::borrow::Cow;
use std::io;
use std::sync::Arc;

use bytes::Bytes;
use http::Version;

use super::events::{ClientEvent, InputCursor, Limits, ResetReason, Step, WireId};
use super::head::Head;
use super::hpack;
use super::http1::{self, Http1};
use super::http2::{self, AsideNews, Http2, SetAside};
use super::output::{BodyPiece, OutputQueue};
use super::response::{Date, ResponseHead};
use super::tls::Tls;

/// Buffers that all connections of a thread share, so that an idle connection holds none.
#[derive(Default)]
pub struct Workspace {
    head: Head,
    hpack: hpack::Scratch,
    encrypted: Vec<u8>,
    decrypted: Vec<u8>,
}

/// Received bytes that are being decoded. Take events until there is none, or else give the rest
/// back with [`Framer::put_back`].
pub struct Input<'a> {
    bytes: Cow<'a, [u8]>,
    position: usize,
    head: &'a mut Head,
    hpack: &'a mut hpack::Scratch,
}

/// The server's side of one connection.
pub struct Framer {
    protocol: Protocol,
    tls: Option<Box<Tls>>,
    /// Plain bytes that have not been decoded, from `kept_from` on.
    kept: Vec<u8>,
    kept_from: usize,
    /// Whether the kept bytes are too few to decode.
    is_starved: bool,
    aside: Option<Box<SetAside>>,
    /// Why TLS has failed, or bytes could not be set aside, until that has been reported.
    failure: Option<&'static str>,
    output: OutputQueue,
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

impl Framer {
    /// Without TLS, the client's first bytes decide the version of HTTP.
    pub fn new(limits: Limits, tls: Option<Arc<rustls::ServerConfig>>) -> Self {
        assert!((65_535..1 << 31).contains(&limits.body_window_bytes));
        Self {
            protocol: Protocol::Unknown { limits, is_dismissed: false },
            tls: tls.map(|config| Box::new(Tls::new(config))),
            kept: Vec::new(),
            kept_from: 0,
            is_starved: false,
            aside: None,
            failure: None,
            output: OutputQueue::default(),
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
        if let Some(aside) = &mut self.aside {
            kept.drain(..std::mem::take(&mut position));
            aside.take_released(&mut kept);
            if self.aside.take_if(|it| it.is_ending).is_none() {
                self.sort(std::mem::take(&mut plain), &mut kept);
            }
        }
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
    pub fn next_event<'a>(&mut self, input: &'a mut Input<'_>) -> Option<ClientEvent<'a>> {
        self.sort_if_new(input);
        let mut cursor = InputCursor { bytes: &input.bytes, position: input.position };
        let step = self.next_step(&mut cursor, input.head, input.hpack);
        input.position = cursor.position;
        Some(match step {
            Step::Request { id, body } => ClientEvent::Request {
                id,
                head: input.head,
                body: body.map(|body| &input.bytes[body]),
            },
            Step::Body { id, bytes, is_last } => {
                ClientEvent::Body { id, bytes: &input.bytes[bytes], is_last }
            }
            Step::Reset(id) => ClientEvent::Reset(id),
            Step::Unblocked(id) => ClientEvent::Unblocked(id),
            Step::Failed(why) => ClientEvent::Failed(why),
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
        self.sort_if_new(&mut input);
        self.keep(&mut input, false);
    }

    /// Leaves HTTP/2's further requests undecoded until they are [released](Self::release_piece). Call it just after a
    /// [`ClientEvent::Request`]. HTTP/1.1 needs nothing, since it decodes no request before the last has its response.
    pub fn set_aside(&mut self) {
        if let (Protocol::Http2(http2), None) = (&self.protocol, &self.aside) {
            self.aside = Some(Box::new(SetAside::new(http2)));
        }
    }

    /// The memory of what has been set aside. `None` unless further requests are set aside too.
    pub fn aside_bytes(&self) -> Option<usize> {
        self.aside.as_ref().filter(|it| !it.is_ending).map(|it| it.held_bytes())
    }

    pub fn take_aside_news(&mut self) -> AsideNews {
        self.aside.as_mut().map(|it| std::mem::take(&mut it.news)).unwrap_or_default()
    }

    /// Has the oldest piece that is set aside decoded next. [`Self::has_events`] is then true.
    pub fn release_piece(&mut self) {
        self.aside.iter_mut().for_each(|it| it.release_piece());
    }

    /// Releases all pieces, and decodes whatever comes from now on.
    pub fn stop_setting_aside(&mut self) {
        self.aside.iter_mut().for_each(|it| it.is_ending = true);
    }

    /// Whether there may be events without new bytes. Responding, credit and writing can cause some.
    pub fn has_events(&self) -> bool {
        let has_input = !self.kept.is_empty() && !self.is_starved
            || self.aside.as_ref().is_some_and(|it| it.has_released());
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

    /// The input that it holds for want of a turn, such as pipelined requests, and not because the rest has yet to come.
    pub fn waiting_bytes(&self) -> usize {
        if self.is_starved { 0 } else { self.kept().len() }
    }

    pub fn undecoded_bytes(&self) -> usize {
        self.kept().len() + self.aside.as_ref().map_or(0, |it| it.held_bytes())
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
    pub fn credit(&mut self, id: WireId, bytes: usize) {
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
        id: WireId,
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
    pub fn send(&mut self, id: WireId, bytes: Bytes, is_last: bool) {
        self.send_piece(id, BodyPiece::Shared(bytes), is_last);
    }

    /// Like [`Self::send`], for small pieces, which it copies.
    pub fn send_copy(&mut self, id: WireId, bytes: &[u8], is_last: bool) {
        self.send_piece(id, BodyPiece::Borrowed(bytes), is_last);
    }

    /// The bytes of the response that wait for the client's window, or behind much other output, even
    /// if its last bytes have been given. If there are any, [`ClientEvent::Unblocked`] follows unless the
    /// request is reset.
    pub fn queued_bytes(&self, id: WireId) -> usize {
        match &self.protocol {
            Protocol::Http1(http1) => http1.queued_bytes_of(id, &self.output),
            Protocol::Http2(http2) => http2.queued_bytes_of(id),
            Protocol::Unknown { .. } | Protocol::None => 0,
        }
    }

    /// Starts to fetch the state of a request into the processor's cache.
    pub fn prefetch(&self, id: WireId) {
        if let Protocol::Http2(http2) = &self.protocol {
            http2.prefetch(id);
        }
    }

    /// Whether the response has [queued bytes](Self::queued_bytes). The caller should then send no more.
    pub fn is_blocked(&self, id: WireId) -> bool {
        self.queued_bytes(id) > 0
    }

    /// Ends a request at once, and drops the queued part of its response. This also works after the
    /// response's last bytes have been given.
    pub fn reset(&mut self, id: WireId, reason: ResetReason) {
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
        self.stop_setting_aside();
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
        let input = self.kept.capacity() + self.aside.as_ref().map_or(0, |it| it.held_bytes());
        size_of::<Self>() + input + self.output.spare_bytes() + http2 + tls
    }

    fn kept(&self) -> &[u8] {
        &self.kept[self.kept_from..]
    }

    fn sort(&mut self, bytes: &[u8], due: &mut Vec<u8>) {
        if let (Some(aside), Protocol::Http2(http2)) = (&mut self.aside, &mut self.protocol) {
            self.failure = self.failure.or(aside.sort(bytes, http2, due).err());
        }
    }

    /// Sets the rest of the input aside, if that has been asked for since the last event.
    #[inline]
    fn sort_if_new(&mut self, input: &mut Input) {
        if self.aside.as_mut().is_some_and(|it| std::mem::take(&mut it.is_new)) {
            let mut due = Vec::new();
            self.sort(&input.bytes[input.position..], &mut due);
            (input.bytes, input.position) = (Cow::Owned(due), 0);
        }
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
        input: &mut InputCursor,
        head: &mut Head,
        hpack: &mut hpack::Scratch,
    ) -> Step {
        if let Some(why) = self.failure.take() {
            (self.protocol, self.output) = (Protocol::None, OutputQueue::default());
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

    fn send_piece(&mut self, id: WireId, piece: BodyPiece, is_last: bool) {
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
