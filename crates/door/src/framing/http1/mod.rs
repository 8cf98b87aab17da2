//! HTTP/1.0 and HTTP/1.1 (RFC 9112), one request at a time.
//!
//! A proxy in front must agree with this code on where each request ends. So a request is taken only
//! if its length can be read in one way, and anything else gets 400 and ends the connection.

mod chunked;

use std::io::Write;
use std::mem::MaybeUninit;
use std::ops::Range;

use chunked::{ChunkPart, Chunked};
use http::{Method, StatusCode, Uri, Version};

use super::events::{InputCursor, Limits, MAX_DISCARDED_BYTES, Step, WireId};
use super::head::BadHead;
use super::output::{BodyPiece, OutputQueue};
use super::{Date, Head, MAX_HEADERS, Name, ResponseHead};

pub const MAX_HEAD_BYTES: usize = 64 << 10;
/// With this much unwritten, a response is blocked, and a pipelined request waits.
const FULL_OUTPUT_BYTES: usize = 64 << 10;

pub struct Http1 {
    body_window_bytes: u32,
    /// The latest request.
    id: WireId,
    incoming: Incoming,
    outgoing: Outgoing,
    /// How much more of the body may be decoded: the credit, or after the response what may be discarded.
    window: u64,
    is_http_10: bool,
    is_head_request: bool,
    awaits_continue: bool,
    /// Whether another request may follow the latest.
    keeps_alive: bool,
    /// Whether the next response ends the connection.
    is_dismissed: bool,
    /// Whether the rest of an answered request's body is no longer waited for.
    is_closing: bool,
    is_blocked: bool,
}

enum Incoming {
    /// The next head. So many of its bytes have been seen not to hold its end.
    Head {
        seen: usize,
    },
    Sized {
        left: u64,
    },
    Chunked(Chunked),
    /// All further input is dropped.
    Nothing,
}

#[derive(Clone, Copy, PartialEq)]
enum Outgoing {
    /// No request is open.
    Nothing,
    Head,
    Sized {
        left: u64,
    },
    Chunked,
    UntilClose,
}

impl Http1 {
    pub fn new(limits: Limits) -> Self {
        Self {
            body_window_bytes: limits.body_window_bytes,
            id: WireId(0),
            incoming: Incoming::Head { seen: 0 },
            outgoing: Outgoing::Nothing,
            window: 0,
            is_http_10: false,
            is_head_request: false,
            awaits_continue: false,
            keeps_alive: true,
            is_dismissed: false,
            is_closing: false,
            is_blocked: false,
        }
    }

    fn is_open(&self, id: WireId) -> bool {
        id == self.id && self.outgoing != Outgoing::Nothing
    }

    fn is_inside_body(&self) -> bool {
        matches!(self.incoming, Incoming::Sized { .. } | Incoming::Chunked(_))
    }

    pub fn is_inside_head(&self) -> bool {
        matches!(self.incoming, Incoming::Head { seen: 1.. })
    }

    pub fn is_discarding(&self) -> bool {
        self.outgoing == Outgoing::Nothing && self.is_inside_body()
    }

    pub fn is_finished(&self) -> bool {
        self.outgoing == Outgoing::Nothing && matches!(self.incoming, Incoming::Nothing)
    }

    pub fn queued_bytes_of(&self, id: WireId, output: &OutputQueue) -> usize {
        if self.is_blocked && id == self.id {
            (output.len() + 1).saturating_sub(FULL_OUTPUT_BYTES)
        } else {
            0
        }
    }

    pub fn has_notice(&self, output: &OutputQueue) -> bool {
        self.is_blocked && output.len() < FULL_OUTPUT_BYTES
    }

    /// Whether it would decode input now.
    pub fn takes_input(&self, output: &OutputQueue) -> bool {
        match self.incoming {
            Incoming::Head { .. } => {
                self.outgoing == Outgoing::Nothing && output.len() < FULL_OUTPUT_BYTES
            }
            Incoming::Chunked(chunked) if !chunked.is_inside_data() => true,
            Incoming::Sized { .. } | Incoming::Chunked(_) => {
                self.window > 0 || self.outgoing == Outgoing::Nothing
            }
            Incoming::Nothing => true,
        }
    }

    pub fn next_step(
        &mut self,
        input: &mut InputCursor,
        head: &mut Head,
        output: &mut OutputQueue,
    ) -> Step {
        if self.has_notice(output) {
            self.is_blocked = false;
            return Step::Unblocked(self.id);
        }
        loop {
            if input.rest().is_empty() {
                return Step::Starved;
            } else if !self.takes_input(output) {
                return Step::Stalled;
            } else if self.is_discarding() && self.window == 0 {
                self.incoming = Incoming::Nothing;
            }
            let window = usize::try_from(self.window).unwrap_or(usize::MAX);
            let (bytes, is_last) = match &mut self.incoming {
                Incoming::Head { seen } => {
                    let seen = *seen;
                    let step = self.decode_head(seen, input, head);
                    return step.unwrap_or_else(|fault| self.fail(fault, output));
                }
                Incoming::Sized { left } => {
                    let bytes = input.take_up_to((*left).min(window as u64));
                    *left -= bytes.len() as u64;
                    (bytes, *left == 0)
                }
                Incoming::Chunked(chunked) => match chunked.next(input, window) {
                    Ok(ChunkPart::Data(bytes)) => (bytes, false),
                    Ok(ChunkPart::Framing) => continue,
                    Ok(ChunkPart::End) => (0..0, true),
                    Ok(ChunkPart::Incomplete) => return Step::Starved,
                    Err(fault) => return self.fail(fault, output),
                },
                Incoming::Nothing => {
                    input.take_up_to(u64::MAX);
                    continue;
                }
            };
            self.window -= bytes.len() as u64;
            self.awaits_continue = false;
            if is_last {
                self.end_body();
            }
            if self.outgoing != Outgoing::Nothing {
                return Step::Body { id: self.id, bytes, is_last };
            }
        }
    }

    fn decode_head(
        &mut self,
        seen: usize,
        input: &mut InputCursor,
        head: &mut Head,
    ) -> Result<Step, BadHead> {
        let blank = input.rest().iter().take_while(|byte| matches!(byte, b'\r' | b'\n')).count();
        input.take_up_to(blank as u64);
        let bytes = &input.rest()[..input.rest().len().min(MAX_HEAD_BYTES)];
        // A head that trickles in is not parsed again for each piece.
        let may_be_whole = seen == 0 || has_blank_line(&bytes[seen.saturating_sub(2)..]);
        let Some(length) = (if may_be_whole { parse_head(bytes, head)? } else { None }) else {
            self.incoming = Incoming::Head { seen: bytes.len() };
            let has_room = bytes.len() < MAX_HEAD_BYTES;
            return if has_room { Ok(Step::Starved) } else { Err(BadHead::TooLarge) };
        };
        self.is_http_10 = head.version == Version::HTTP_10;
        let is_chunked = is_chunked(head)?;
        head.declared_bytes = if is_chunked { None } else { head.content_length()?.or(Some(0)) };
        // A proxy may take a lone line feed among full line ends for a part of a header.
        let has_plain_lines = has_one_kind_of_line_end(&bytes[..length]);
        if !has_plain_lines && head.declared_bytes != Some(0) {
            return Err(BadHead::Malformed);
        }
        input.take_up_to(length as u64);
        self.id = WireId(self.id.0 + 1);
        self.keeps_alive = has_plain_lines
            && self.id.0 < u32::MAX
            && !has_option(head.get_all(Name::Connection), b"close")
            && (!self.is_http_10 || has_option(head.get_all(Name::Connection), b"keep-alive"));
        self.is_head_request = head.method == Method::HEAD;
        self.outgoing = Outgoing::Head;
        self.window = self.body_window_bytes.into();
        let body: Option<Range<usize>> = match head.declared_bytes {
            Some(bytes) => (bytes <= input.rest().len() as u64).then(|| input.take_up_to(bytes)),
            None => chunked::take_single_chunk(input),
        };
        self.awaits_continue = body.is_none() && head.expects_continue();
        match (&body, head.declared_bytes) {
            (Some(body), _) => {
                head.declared_bytes = Some(body.len() as u64);
                self.end_body();
            }
            (None, Some(left)) => self.incoming = Incoming::Sized { left },
            (None, None) => self.incoming = Incoming::Chunked(Chunked::default()),
        }
        Ok(Step::Request { id: self.id, body })
    }

    fn end_body(&mut self) {
        self.incoming =
            if self.keeps_alive { Incoming::Head { seen: 0 } } else { Incoming::Nothing };
    }

    fn fail(&mut self, fault: BadHead, output: &mut OutputQueue) -> Step {
        let (status, why) = match fault {
            BadHead::Malformed => (StatusCode::BAD_REQUEST, "the request is not valid HTTP/1.1"),
            BadHead::TooLarge => {
                (StatusCode::REQUEST_HEADER_FIELDS_TOO_LARGE, "the request's headers are too large")
            }
        };
        if !self.is_inside_body() || self.outgoing == Outgoing::Head {
            let headers = "connection: close\r\ncontent-length: 0";
            _ = write!(output.tail(), "HTTP/1.1 {status}\r\n{headers}\r\n\r\n");
        }
        self.abort();
        Step::Failed(why)
    }

    fn abort(&mut self) {
        (self.incoming, self.outgoing) = (Incoming::Nothing, Outgoing::Nothing);
        self.is_blocked = false;
    }

    pub fn credit(&mut self, id: WireId, bytes: usize, output: &mut OutputQueue) {
        if self.is_open(id) {
            self.window = self.window.saturating_add(bytes as u64);
            if std::mem::take(&mut self.awaits_continue) {
                output.copy(b"HTTP/1.1 100 Continue\r\n\r\n");
            }
        }
    }

    pub fn respond(
        &mut self,
        id: WireId,
        head: &ResponseHead,
        body_bytes: Option<u64>,
        date: &Date,
        output: &mut OutputQueue,
    ) {
        if id != self.id || self.outgoing != Outgoing::Head {
            return;
        }
        let (length, has_body) = head.framing(body_bytes, self.is_head_request);
        self.outgoing = match length {
            _ if !has_body => Outgoing::Nothing,
            Some(left) => Outgoing::Sized { left },
            None if self.is_http_10 => Outgoing::UntilClose,
            None => Outgoing::Chunked,
        };
        // A client that still waits for `100 Continue` may or may not send its body.
        let is_body_lost = std::mem::take(&mut self.awaits_continue)
            || matches!(self.incoming, Incoming::Sized { left } if left > MAX_DISCARDED_BYTES);
        self.is_closing |= is_body_lost;
        if is_body_lost
            || self.is_dismissed
            || self.outgoing == Outgoing::UntilClose
            || head.asks_to_close()
        {
            self.take_no_more_requests();
        }

        let text = output.tail();
        text.extend_from_slice(if self.is_http_10 { b"HTTP/1.0 " } else { b"HTTP/1.1 " });
        text.extend_from_slice(head.status.as_str().as_bytes());
        text.push(b' ');
        text.extend_from_slice(head.status.canonical_reason().unwrap_or_default().as_bytes());
        text.extend_from_slice(b"\r\n");
        let mut add = |(name, value): (&[u8], &[u8])| {
            text.extend_from_slice(name);
            text.extend_from_slice(b": ");
            text.extend_from_slice(value);
            text.extend_from_slice(b"\r\n");
        };
        head.headers().for_each(&mut add);
        if let Some(length) = length {
            add((b"content-length", itoa::Buffer::new().format(length).as_bytes()));
        } else if self.outgoing == Outgoing::Chunked {
            add((b"transfer-encoding", b"chunked"));
        }
        if !self.keeps_alive {
            add((b"connection", b"close"));
        } else if self.is_http_10 {
            add((b"connection", b"keep-alive"));
        }
        add((b"date", &date.0));
        text.extend_from_slice(b"\r\n");
        if !has_body {
            self.end_response();
        }
    }

    pub fn send(&mut self, id: WireId, piece: BodyPiece, is_last: bool, output: &mut OutputQueue) {
        let bytes = piece.len() as u64;
        match &mut self.outgoing {
            _ if id != self.id => return,
            Outgoing::Nothing => return,
            Outgoing::Sized { left } if bytes == *left || bytes < *left && !is_last => {
                *left -= bytes;
                output.push(piece);
            }
            // The client would take the wrong bytes for the next response.
            Outgoing::Head | Outgoing::Sized { .. } => return self.abort(),
            Outgoing::Chunked => chunked::encode(piece, is_last, output),
            Outgoing::UntilClose => output.push(piece),
        }
        if is_last {
            self.end_response();
        }
        self.is_blocked |= output.len() >= FULL_OUTPUT_BYTES;
    }

    fn end_response(&mut self) {
        self.outgoing = Outgoing::Nothing;
        self.window = MAX_DISCARDED_BYTES;
        if self.is_closing {
            self.incoming = Incoming::Nothing;
        }
    }

    pub fn reset(&mut self, id: WireId, output: &mut OutputQueue) {
        if id == self.id && (self.is_open(id) || self.is_discarding() || !output.is_empty()) {
            *output = OutputQueue::default();
            self.abort();
        }
    }

    fn take_no_more_requests(&mut self) {
        self.keeps_alive = false;
        if !self.is_inside_body() {
            self.incoming = Incoming::Nothing;
        }
    }

    pub fn dismiss(&mut self) {
        self.is_dismissed = true;
    }

    pub fn close(&mut self) {
        self.is_closing = true;
        self.take_no_more_requests();
        if self.outgoing == Outgoing::Nothing {
            self.incoming = Incoming::Nothing;
        }
    }
}

/// Fills `head` and returns its length, if it is whole.
fn parse_head(bytes: &[u8], head: &mut Head) -> Result<Option<usize>, BadHead> {
    let mut headers = [const { MaybeUninit::uninit() }; MAX_HEADERS];
    let mut request = httparse::Request::new(&mut []);
    let length = match request.parse_with_uninit_headers(bytes, &mut headers) {
        Ok(httparse::Status::Complete(length)) => length,
        Ok(httparse::Status::Partial) => return Ok(None),
        Err(httparse::Error::TooManyHeaders) => return Err(BadHead::TooLarge),
        Err(_) => return Err(BadHead::Malformed),
    };
    head.clear(if request.version == Some(0) { Version::HTTP_10 } else { Version::HTTP_11 });
    head.set_method(request.method.unwrap_or_default().as_bytes())?;
    let target = request.path.unwrap_or_default();
    if target.starts_with('/') || target == "*" {
        head.set_target(target.as_bytes())?;
    } else {
        head.set_uri(&Uri::try_from(target).map_err(|_| BadHead::Malformed)?)?;
    }
    for header in request.headers {
        head.push(header.name.as_bytes(), header.value)?;
    }
    if head.get_all(Name::Host).nth(1).is_some() {
        return Err(BadHead::Malformed);
    }
    Ok(Some(length))
}

fn has_blank_line(bytes: &[u8]) -> bool {
    memchr::memchr_iter(b'\n', bytes)
        .any(|end| matches!(bytes[end + 1..], [b'\n', ..] | [b'\r', b'\n', ..]))
}

/// The parser takes a carriage return only before a line feed, so counting them is enough.
fn has_one_kind_of_line_end(head: &[u8]) -> bool {
    let returns = memchr::memchr_iter(b'\r', head).count();
    returns == 0 || returns == memchr::memchr_iter(b'\n', head).count()
}

/// The only transfer coding is `chunked`, given once, over HTTP/1.1, and without a length.
fn is_chunked(head: &Head) -> Result<bool, BadHead> {
    let mut codings = head.get_all(Name::TransferEncoding);
    let Some(coding) = codings.next() else { return Ok(false) };
    let is_plain = coding.eq_ignore_ascii_case(b"chunked")
        && codings.next().is_none()
        && head.version == Version::HTTP_11
        && !head.contains(Name::ContentLength);
    if is_plain { Ok(true) } else { Err(BadHead::Malformed) }
}

fn has_option<'a>(values: impl Iterator<Item = &'a [u8]>, wanted: &[u8]) -> bool {
    let mut options = values.flat_map(|value| value.split(|&byte| byte == b','));
    options.any(|option| option.trim_ascii().eq_ignore_ascii_case(wanted))
}
