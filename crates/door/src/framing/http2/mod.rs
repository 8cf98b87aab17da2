//! HTTP/2 (RFC 9113), as a server that pushes nothing and ignores priorities.
//!
//! What a client can make it hold or do is bounded:
//!
//! | What | Bound |
//! |---|---|
//! | Streams | [`Limits::open_requests`] |
//! | Bodies | None is kept. Each has a window, which only the caller's credit widens. |
//! | A head | [`MAX_BLOCK_BYTES`] as sent, and [`MAX_DECODED_BYTES`] |
//! | Replies to `PING`, `SETTINGS` and faults | [`MAX_REPLY_BYTES`] unread |
//! | Other unread output | It stops reading at [`MAX_OUTPUT_BYTES`]. |
//! | Frames that do no work, and cancelled requests | [`MAX_TOLERANCE`] more than its work has earned |

mod aside;
mod frame;
mod request;

use std::collections::{BTreeSet, VecDeque};
use std::ops::Range;

pub use aside::{AsideNews, SetAside};
use foldhash::HashMap;
pub use frame::PREFACE;
use frame::{ErrorCode, HEADER_BYTES, Header, MAX_PAYLOAD_BYTES, MAX_WINDOW, flag, setting};
use http::{Method, StatusCode};
use request::HeadBuilder;

use super::events::{InputCursor, Limits, MAX_DISCARDED_BYTES, ResetReason, Step, WireId};
use super::head::BadHead;
use super::output::{BodyPiece, OutputQueue};
use super::response::ResponseField;
use super::{Date, Head, Name, ResponseHead, hpack};

/// The connection's window for bodies. It is widened as they arrive, so it only bounds what is in flight.
const RECEIVE_WINDOW: u32 = 16 << 20;
/// A head that is over its limit gets 431 up to these sizes, and beyond them ends the connection.
const MAX_BLOCK_BYTES: usize = 64 << 10;
const MAX_DECODED_BYTES: usize = 128 << 10;
/// With this much unwritten, bodies wait in their streams' queues, and then take turns.
const FULL_OUTPUT_BYTES: usize = 256 << 10;
const MAX_OUTPUT_BYTES: usize = 2 << 20;
const MAX_REPLY_BYTES: usize = 128 << 10;
/// A gateway may cancel all of its requests at once, and again, before any is answered.
const MAX_TOLERANCE: usize = 20_000;
/// What a response's head or a frame of a body earns. Clients follow those with window updates and pings.
const EARNED_TOLERANCE: usize = 8;
/// The payload of the `PING` that follows the first `GOAWAY`.
const DISMISSAL: [u8; 8] = *b"good-bye";

/// An error of the whole connection.
struct Fault(ErrorCode, &'static str);

const WRONG_SIZE: Fault = Fault(ErrorCode::FrameSize, "a frame has the wrong size");
const WRONG_STREAM: Fault = Fault(ErrorCode::Protocol, "a frame is on the wrong stream");
const WRONG_PADDING: Fault = Fault(ErrorCode::Protocol, "a frame's padding is too long");
const WIDE_WINDOW: Fault = Fault(ErrorCode::FlowControl, "a window is too large");

/// `None` if a frame causes no event.
type FrameOutcome = Result<Option<Step>, Fault>;

pub struct Http2 {
    limits: Limits,
    phase: Phase,
    incoming: NextInput,
    decoder: hpack::Decoder,
    encoder: hpack::Encoder,
    streams: HashMap<u32, Http2Stream>,
    /// The highest stream that the client has begun.
    last_stream: u32,
    /// The highest stream that the server has reset or ignored. Frames for a closed stream up to this
    /// one may have been under way, and are no fault.
    last_reset: u32,
    /// The streams whose resets have been [set aside](aside) behind their heads.
    reset_early: BTreeSet<u32>,
    /// Received bytes for which the connection's window has not been widened yet.
    received_bytes: u32,
    send_window: i64,
    /// The client's `SETTINGS_INITIAL_WINDOW_SIZE`.
    first_send_window: i64,
    /// The streams that have queued bytes and may have a window for them, in the order of their turns.
    ready: VecDeque<u32>,
    /// The sum of the streams' queues.
    queued_bytes: usize,
    unblocked: VecDeque<u32>,
    reply_bytes: usize,
    tolerance: usize,
    /// The client's resets since they were last taken, including those of streams that had been answered.
    pub cancellations: u32,
}

#[derive(Clone, Copy, PartialEq)]
enum Phase {
    Open,
    /// The client has been told to begin no more streams, and its answer to a `PING` will show that it knows.
    Dismissed,
    /// The client has been told that no stream after this one is served.
    Closing(u32),
    Failed,
}

enum NextInput {
    FirstSettings,
    Frame,
    /// The `CONTINUATION` of a block of headers.
    Block {
        start: BlockStart,
        block: Vec<u8>,
    },
    /// The rest of a `DATA` frame, which is passed on as it arrives.
    Data {
        stream: u32,
        left: usize,
        padding: usize,
        is_last: bool,
    },
    Skip {
        left: usize,
    },
}

#[derive(Clone, Copy)]
struct BlockStart {
    stream: u32,
    is_last: bool,
    depends_on_itself: bool,
}

struct Http2Stream {
    /// `None` once the request has ended.
    upload: Option<Box<RequestBody>>,
    response: Response,
    is_head_request: bool,
    /// The window for the response, less the first one. So a change of that setting changes no stream.
    send_window_change: i64,
    /// The part of the response's body that waits. It is never empty.
    queue: Option<Box<OutputQueue>>,
    /// Whether the stream is in [`Http2::ready`].
    is_ready: bool,
}

struct RequestBody {
    /// What is missing of the declared length.
    left: Option<u64>,
    window: u32,
    /// Credit of which the client has not been told yet.
    owed: u64,
    awaits_continue: bool,
}

#[derive(Clone, Copy, PartialEq)]
enum Response {
    Awaited,
    Begun,
    /// All of it has been given. Some may still be in the queue.
    Ended,
}

impl RequestBody {
    /// Tells the client of its credit, once that would double its window.
    fn widen(&mut self, stream: u32, output: &mut OutputQueue) {
        let increment = self.owed.min((MAX_WINDOW - self.window).into()) as u32;
        let is_needed = self.left.is_none_or(|left| left >= self.window.into());
        if is_needed && increment >= self.window.max(1) {
            frame::write(frame::WINDOW_UPDATE, 0, stream, &increment.to_be_bytes(), output);
            self.window += increment;
            self.owed -= u64::from(increment);
        }
    }
}

impl Http2 {
    /// The client's preface has been read.
    pub fn new(limits: Limits, output: &mut OutputQueue) -> Self {
        let settings = [
            (setting::MAX_CONCURRENT_STREAMS, limits.open_requests),
            (setting::INITIAL_WINDOW_SIZE, limits.body_window_bytes),
            (setting::MAX_HEADER_LIST_SIZE, request::MAX_HEAD_BYTES as u32),
        ];
        let settings =
            settings.map(|(id, value)| [&id.to_be_bytes()[..], &value.to_be_bytes()].concat());
        frame::write(frame::SETTINGS, 0, 0, &settings.concat(), output);
        let increment = RECEIVE_WINDOW - frame::FIRST_WINDOW;
        frame::write(frame::WINDOW_UPDATE, 0, 0, &increment.to_be_bytes(), output);
        Self {
            limits,
            phase: Phase::Open,
            incoming: NextInput::FirstSettings,
            decoder: hpack::Decoder::default(),
            encoder: hpack::Encoder::default(),
            streams: HashMap::default(),
            last_stream: 0,
            last_reset: 0,
            reset_early: BTreeSet::new(),
            received_bytes: 0,
            send_window: frame::FIRST_WINDOW.into(),
            first_send_window: frame::FIRST_WINDOW.into(),
            ready: VecDeque::new(),
            queued_bytes: 0,
            unblocked: VecDeque::new(),
            reply_bytes: 0,
            tolerance: MAX_TOLERANCE,
            cancellations: 0,
        }
    }

    pub fn is_inside_head(&self, rest: &[u8]) -> bool {
        match self.incoming {
            NextInput::Block { .. } => true,
            NextInput::Frame => rest.get(3) == Some(&frame::HEADERS),
            NextInput::FirstSettings | NextInput::Data { .. } | NextInput::Skip { .. } => false,
        }
    }

    pub fn is_finished(&self) -> bool {
        matches!(self.phase, Phase::Closing(_) | Phase::Failed) && self.streams.is_empty()
    }

    pub fn queued_bytes_of(&self, id: WireId) -> usize {
        if self.queued_bytes == 0 {
            return 0;
        }
        self.streams.get(&id.0).and_then(|stream| stream.queue.as_ref()).map_or(0, |it| it.len())
    }

    pub fn prefetch(&self, id: WireId) {
        self.streams.get(&id.0).into_iter().for_each(freshet_host::prefetch);
    }

    pub fn has_notice(&self) -> bool {
        !self.unblocked.is_empty()
    }

    pub fn takes_input(&self, output: &OutputQueue) -> bool {
        output.len() < MAX_OUTPUT_BYTES
    }

    pub fn queued_bytes(&self) -> usize {
        self.queued_bytes
    }

    pub fn held_bytes(&self) -> usize {
        let block =
            if let NextInput::Block { block, .. } = &self.incoming { block.capacity() } else { 0 };
        size_of::<Self>()
            + block
            + self.decoder.held_bytes()
            + self.encoder.held_bytes()
            + self.reset_early.len() * 3 * size_of::<u32>()
            + self.streams.capacity() * (size_of::<(u32, Http2Stream)>() + size_of::<RequestBody>())
            + (self.ready.capacity() + self.unblocked.capacity()) * size_of::<u32>()
    }

    // What the client sends.

    pub fn next_step(
        &mut self,
        input: &mut InputCursor,
        head: &mut Head,
        scratch: &mut hpack::Scratch,
        output: &mut OutputQueue,
    ) -> Step {
        while let Some(id) = self.unblocked.pop_front() {
            if self.queued_bytes_of(WireId(id)) == 0 {
                return Step::Unblocked(WireId(id));
            }
        }
        loop {
            if self.phase == Phase::Failed {
                input.take_up_to(u64::MAX);
            }
            if input.rest().is_empty() {
                return Step::Starved;
            } else if !self.takes_input(output) {
                return Step::Stalled;
            }
            let outcome = if self.tolerance == 0 || self.reply_bytes > MAX_REPLY_BYTES {
                Err(Fault(ErrorCode::EnhanceYourCalm, "too many frames have had no use"))
            } else {
                self.decode(input, head, scratch, output)
            };
            match outcome {
                Ok(None) => {}
                Ok(Some(step)) => return step,
                Err(Fault(code, why)) => {
                    self.go_away(self.last_served(), code, why, output);
                    self.abort();
                    return Step::Failed(why);
                }
            }
        }
    }

    /// Decodes one frame, or what has come of a `DATA` frame.
    fn decode(
        &mut self,
        input: &mut InputCursor,
        head: &mut Head,
        scratch: &mut hpack::Scratch,
        output: &mut OutputQueue,
    ) -> FrameOutcome {
        match self.incoming {
            NextInput::Data { .. } => return Ok(self.take_data(input)),
            NextInput::Skip { left } => {
                self.skip(left - input.take_up_to(left as u64).len());
                return Ok(None);
            }
            NextInput::FirstSettings | NextInput::Frame | NextInput::Block { .. } => {}
        }
        let Some(header) = Header::parse(input.rest()) else { return Ok(Some(Step::Starved)) };
        let is_in_place = match &self.incoming {
            NextInput::FirstSettings => header.kind == frame::SETTINGS && !header.has(flag::ACK),
            NextInput::Block { start, .. } => {
                header.kind == frame::CONTINUATION && header.stream == start.stream
            }
            _ if self.is_refused(header.stream) => true,
            _ => !matches!(header.kind, frame::CONTINUATION | frame::PUSH_PROMISE),
        };
        if !is_in_place {
            return Err(Fault(ErrorCode::Protocol, "a frame is out of place"));
        } else if header.length > MAX_PAYLOAD_BYTES {
            return Err(WRONG_SIZE);
        } else if self.is_refused(header.stream) {
            input.take_up_to(HEADER_BYTES as u64);
            if header.kind == frame::DATA {
                self.note_received(header.length, output);
            }
            self.skip(header.length - input.take_up_to(header.length as u64).len());
            return Ok(None);
        } else if header.kind == frame::DATA {
            return self.on_data(header, input, output);
        }
        let Some(payload) = input.rest()[HEADER_BYTES..].get(..header.length) else {
            return Ok(Some(Step::Starved));
        };
        input.take_up_to((HEADER_BYTES + header.length) as u64);
        if header.kind == frame::HEADERS {
            let (start, block) = self.on_headers(header, payload)?;
            if header.has(flag::END_HEADERS) {
                return self.on_block(start, block, input, head, scratch, output);
            }
            self.incoming = NextInput::Block { start, block: block.to_vec() };
            return Ok(None);
        }
        self.tolerate(1);
        match std::mem::replace(&mut self.incoming, NextInput::Frame) {
            NextInput::Block { block, .. } if block.len() + payload.len() > MAX_BLOCK_BYTES => {
                Err(Fault(ErrorCode::EnhanceYourCalm, "a request's headers are too large"))
            }
            NextInput::Block { start, mut block } => {
                block.extend_from_slice(payload);
                if header.has(flag::END_HEADERS) {
                    return self.on_block(start, &block, input, head, scratch, output);
                }
                self.incoming = NextInput::Block { start, block };
                Ok(None)
            }
            _ => self.on_control(header, payload, output),
        }
    }

    fn on_headers<'a>(
        &self,
        header: Header,
        mut payload: &'a [u8],
    ) -> Result<(BlockStart, &'a [u8]), Fault> {
        let Header { stream, .. } = header;
        if stream.is_multiple_of(2) {
            return Err(WRONG_STREAM);
        }
        let mut take = |flag: u8, bytes: usize| match header.has(flag) {
            true => payload.split_off(..bytes).ok_or(WRONG_SIZE),
            false => Ok(&[][..]),
        };
        let padding = take(flag::PADDED, 1)?.first().copied().unwrap_or(0);
        let parent = take(flag::PRIORITY, 5)?.first_chunk().copied().map(frame::u31);
        let length = payload.len().checked_sub(padding.into()).ok_or(WRONG_PADDING)?;
        let (is_last, depends_on_itself) = (header.has(flag::END_STREAM), parent == Some(stream));
        Ok((BlockStart { stream, is_last, depends_on_itself }, &payload[..length]))
    }

    fn on_block(
        &mut self,
        start: BlockStart,
        block: &[u8],
        input: &mut InputCursor,
        head: &mut Head,
        scratch: &mut hpack::Scratch,
        output: &mut OutputQueue,
    ) -> FrameOutcome {
        let BlockStart { stream: id, is_last, depends_on_itself } = start;
        if matches!(self.phase, Phase::Closing(_)) {
            return self.on_trailers(id, is_last, output);
        }
        let mut builder = HeadBuilder::new(head);
        self.decoder.decode(block, MAX_DECODED_BYTES, scratch, |field| builder.add(field)).ok_or(
            Fault(ErrorCode::Compression, "a request's headers are undecodable or too large"),
        )?;
        if id <= self.last_stream {
            return self.on_trailers(id, is_last && builder.are_trailers(), output);
        }
        self.last_stream = id;
        if !self.reset_early.is_empty() && self.reset_early.remove(&id) {
            self.last_reset = id;
            return Ok(None);
        }
        let refusal = match builder.finish() {
            _ if self.streams.len() >= self.limits.open_requests as usize => {
                ErrorCode::RefusedStream
            }
            _ if depends_on_itself => ErrorCode::Protocol,
            Ok(()) if is_last && head.declared_bytes.is_some_and(|it| it > 0) => {
                ErrorCode::Protocol
            }
            Ok(()) => return Ok(Some(self.open(id, is_last, input, head, output))),
            Err(BadHead::Malformed) => ErrorCode::Protocol,
            Err(BadHead::TooLarge) => {
                self.write_status(id, StatusCode::REQUEST_HEADER_FIELDS_TOO_LARGE, true, output);
                // It has cost as much as many other frames.
                self.tolerate(MAX_TOLERANCE / 1000);
                if is_last {
                    return Ok(None);
                }
                ErrorCode::NoError
            }
        };
        Ok(self.refuse(id, refusal, output))
    }

    fn open(
        &mut self,
        id: u32,
        is_last: bool,
        input: &mut InputCursor,
        head: &mut Head,
        output: &mut OutputQueue,
    ) -> Step {
        let body = if is_last { Some(0..0) } else { take_whole_body(id, head, input) };
        if let Some(body) = &body {
            head.declared_bytes = Some(body.len() as u64);
            self.note_received(body.len(), output);
        }
        let upload = || RequestBody {
            left: head.declared_bytes,
            window: self.limits.body_window_bytes,
            owed: 0,
            awaits_continue: head.expects_continue(),
        };
        let stream = Http2Stream {
            upload: body.is_none().then(|| Box::new(upload())),
            response: Response::Awaited,
            is_head_request: head.method == Method::HEAD,
            send_window_change: 0,
            queue: None,
            is_ready: false,
        };
        self.streams.insert(id, stream);
        Step::Request { id: WireId(id), body }
    }

    /// Handles a block of headers on a stream that is not new. Trailers only end the body.
    fn on_trailers(&mut self, id: u32, are_valid: bool, output: &mut OutputQueue) -> FrameOutcome {
        self.tolerate(1);
        match self.streams.get(&id).map(|stream| stream.upload.as_deref()) {
            Some(Some(upload)) if are_valid && upload.left.unwrap_or(0) == 0 => {
                Ok(self.pass_body(id, 0..0, true))
            }
            Some(Some(_)) => Ok(self.refuse(id, ErrorCode::Protocol, output)),
            Some(None) => Ok(self.refuse(id, ErrorCode::StreamClosed, output)),
            None if id <= self.last_reset => Ok(None),
            None if id == self.last_stream => {
                Err(Fault(ErrorCode::StreamClosed, "the stream has ended"))
            }
            None => Err(WRONG_STREAM),
        }
    }

    /// Checks a `DATA` frame by its header, before its payload has come.
    fn on_data(
        &mut self,
        header: Header,
        input: &mut InputCursor,
        output: &mut OutputQueue,
    ) -> FrameOutcome {
        let Header { stream: id, length, .. } = header;
        if self.is_idle(id) {
            return Err(WRONG_STREAM);
        }
        let (prefix, padding) = match input.rest().get(HEADER_BYTES) {
            _ if !header.has(flag::PADDED) => (0, 0),
            _ if length == 0 => return Err(WRONG_SIZE),
            Some(&padding) => (1, usize::from(padding)),
            None => return Ok(Some(Step::Starved)),
        };
        let left = length.checked_sub(prefix + padding).ok_or(WRONG_PADDING)?;
        input.take_up_to((HEADER_BYTES + prefix) as u64);
        self.note_received(length, output);
        self.skip(left + padding);
        let is_last = header.has(flag::END_STREAM);
        let fits =
            |missing: u64| if is_last { missing == left as u64 } else { missing >= left as u64 };
        let refusal = match self
            .streams
            .get_mut(&id)
            .map(|it| (it.is_answered(), it.upload.as_deref_mut()))
        {
            None if id <= self.last_reset => {
                self.tolerate(usize::from(left < 256));
                return Ok(None);
            }
            None | Some((_, None)) => ErrorCode::StreamClosed,
            Some((_, Some(upload))) if length > upload.window as usize => ErrorCode::FlowControl,
            Some((_, Some(upload))) if !upload.left.is_none_or(fits) => ErrorCode::Protocol,
            Some((is_answered, Some(upload))) => {
                upload.left = upload.left.map(|missing| missing - left as u64);
                upload.window -= length as u32;
                upload.owed = upload.owed.saturating_add((prefix + padding) as u64);
                upload.awaits_continue = false;
                if !is_last {
                    upload.widen(id, output);
                }
                if upload.window == 0 && is_answered && !is_last {
                    // As much has been discarded as will be.
                    return Ok(self.write_reset(id, ErrorCode::NoError, output));
                }
                match left {
                    0 if !is_last => self.tolerate(1),
                    _ => self.earn(),
                }
                self.incoming = NextInput::Data { stream: id, left, padding, is_last };
                return Ok(self.take_data(input));
            }
        };
        Ok(self.refuse(id, refusal, output))
    }

    fn take_data(&mut self, input: &mut InputCursor) -> Option<Step> {
        let NextInput::Data { stream, left, padding, is_last } = &mut self.incoming else {
            return None;
        };
        let bytes = input.take_up_to(*left as u64);
        *left -= bytes.len();
        let (stream, padding, is_whole, is_last) =
            (*stream, *padding, *left == 0, *is_last && *left == 0);
        if is_whole {
            self.skip(padding);
        }
        if bytes.is_empty() && !is_last { None } else { self.pass_body(stream, bytes, is_last) }
    }

    fn skip(&mut self, left: usize) {
        self.incoming = if left == 0 { NextInput::Frame } else { NextInput::Skip { left } };
    }

    fn pass_body(&mut self, id: u32, bytes: Range<usize>, is_last: bool) -> Option<Step> {
        let stream = self.streams.get_mut(&id)?;
        if is_last {
            stream.upload = None;
        }
        if stream.response != Response::Ended {
            return Some(Step::Body { id: WireId(id), bytes, is_last });
        } else if is_last && stream.queue.is_none() {
            self.streams.remove(&id);
        }
        None
    }

    fn note_received(&mut self, bytes: usize, output: &mut OutputQueue) {
        self.received_bytes += bytes as u32;
        if self.received_bytes >= RECEIVE_WINDOW / 4 {
            let increment = std::mem::take(&mut self.received_bytes);
            frame::write(frame::WINDOW_UPDATE, 0, 0, &increment.to_be_bytes(), output);
        }
    }

    /// Handles a frame that carries no part of a request.
    fn on_control(
        &mut self,
        header: Header,
        payload: &[u8],
        output: &mut OutputQueue,
    ) -> FrameOutcome {
        let Header { stream: id, kind, length, .. } = header;
        let (is_on_right_stream, has_right_size) = match kind {
            frame::PRIORITY => (id != 0, length == 5),
            frame::RST_STREAM => (!self.is_idle(id), length == 4),
            frame::SETTINGS if header.has(flag::ACK) => (id == 0, length == 0),
            frame::SETTINGS => (id == 0, length.is_multiple_of(6)),
            frame::PING => (id == 0, length == 8),
            frame::GOAWAY => (id == 0, length >= 8),
            frame::WINDOW_UPDATE => (id == 0 || !self.is_idle(id), length == 4),
            _ => return Ok(None),
        };
        if !is_on_right_stream {
            return Err(WRONG_STREAM);
        } else if !has_right_size {
            return Err(WRONG_SIZE);
        }
        let number = payload.first_chunk().copied().map_or(0, frame::u31);
        match kind {
            frame::PRIORITY if number == id => {
                return Err(Fault(ErrorCode::Protocol, "a stream depends on itself"));
            }
            frame::RST_STREAM => {
                self.cancellations = self.cancellations.saturating_add(1);
                self.reset_early.remove(&id);
                return Ok(self.remove(id));
            }
            frame::SETTINGS if !header.has(flag::ACK) => self.on_settings(payload, output)?,
            frame::PING if !header.has(flag::ACK) => {
                self.reply(kind, flag::ACK, 0, payload, output)
            }
            frame::PING if self.phase == Phase::Dismissed && payload == DISMISSAL => {
                self.close(output)
            }
            // A `GOAWAY` needs nothing: the server begins no streams, and the client closes the socket.
            frame::WINDOW_UPDATE => return self.on_window_update(id, number.into(), output),
            _ => {}
        }
        Ok(None)
    }

    fn on_settings(&mut self, payload: &[u8], output: &mut OutputQueue) -> Result<(), Fault> {
        let before = self.first_send_window;
        for &[high, low, ref value @ ..] in payload.as_chunks::<6>().0 {
            let value = u32::from_be_bytes(*value);
            match (u16::from_be_bytes([high, low]), value) {
                (setting::HEADER_TABLE_SIZE, _) => self.encoder.limit(value as usize),
                (setting::INITIAL_WINDOW_SIZE, ..=MAX_WINDOW) => {
                    self.first_send_window = value.into()
                }
                (setting::INITIAL_WINDOW_SIZE, _) => return Err(WIDE_WINDOW),
                (setting::ENABLE_PUSH, 2..)
                | (setting::MAX_FRAME_SIZE, ..0x4000 | 0x100_0000..) => {
                    return Err(Fault(ErrorCode::Protocol, "a setting is out of range"));
                }
                _ => {}
            }
        }
        if self.first_send_window > before {
            self.tolerate(self.streams.len() / 8);
            let first_new = self.ready.len();
            for (&id, stream) in &mut self.streams {
                if self.first_send_window + stream.send_window_change > MAX_WINDOW.into() {
                    return Err(WIDE_WINDOW);
                }
                stream.line_up(id, &mut self.ready);
            }
            // The map's order is random, and the output must not be.
            self.ready.make_contiguous()[first_new..].sort_unstable();
        }
        self.reply(frame::SETTINGS, flag::ACK, 0, &[], output);
        Ok(())
    }

    fn on_window_update(
        &mut self,
        id: u32,
        increment: i64,
        output: &mut OutputQueue,
    ) -> FrameOutcome {
        if id == 0 {
            self.send_window += increment;
            return match increment {
                0 => Err(Fault(ErrorCode::Protocol, "a window has grown by nothing")),
                _ if self.send_window > MAX_WINDOW.into() => Err(WIDE_WINDOW),
                _ => Ok(None),
            };
        }
        let Some(stream) = self.streams.get_mut(&id) else { return Ok(None) };
        stream.send_window_change += increment;
        if increment == 0 {
            return Ok(self.refuse(id, ErrorCode::Protocol, output));
        } else if self.first_send_window + stream.send_window_change > MAX_WINDOW.into() {
            return Ok(self.refuse(id, ErrorCode::FlowControl, output));
        }
        stream.line_up(id, &mut self.ready);
        Ok(None)
    }

    /// Notes a reset that has come while requests are [set aside](aside).
    fn note_early_reset(&mut self, id: u32) {
        if id > self.last_stream {
            self.reset_early.insert(id);
        } else {
            // The rest of its body may have been set aside, and is then no fault.
            self.last_reset = self.last_reset.max(id);
        }
    }

    /// Whether the client has not begun this stream. It can begin none with an even number.
    fn is_idle(&self, id: u32) -> bool {
        id > self.last_stream || id.is_multiple_of(2)
    }

    fn tolerate(&mut self, frames: usize) {
        self.tolerance = self.tolerance.saturating_sub(frames);
    }

    fn earn(&mut self) {
        self.tolerance = (self.tolerance + EARNED_TOLERANCE).min(MAX_TOLERANCE);
    }

    fn reply(
        &mut self,
        kind: u8,
        flags: u8,
        stream: u32,
        payload: &[u8],
        output: &mut OutputQueue,
    ) {
        self.reply_bytes += HEADER_BYTES + payload.len();
        frame::write(kind, flags, stream, payload, output);
    }

    /// Resets a stream because of what the client has sent.
    fn refuse(&mut self, id: u32, code: ErrorCode, output: &mut OutputQueue) -> Option<Step> {
        self.tolerate(1);
        self.reply_bytes += HEADER_BYTES + size_of::<u32>();
        self.write_reset(id, code, output)
    }

    fn write_reset(&mut self, id: u32, code: ErrorCode, output: &mut OutputQueue) -> Option<Step> {
        frame::write(frame::RST_STREAM, 0, id, &(code as u32).to_be_bytes(), output);
        self.last_reset = self.last_reset.max(id);
        self.remove(id)
    }

    /// Forgets a stream that has been reset, and returns the event unless it had been answered.
    fn remove(&mut self, id: u32) -> Option<Step> {
        let stream = self.streams.remove(&id)?;
        self.queued_bytes -= stream.queue.as_ref().map_or(0, |queue| queue.len());
        // While the connection's window is shut, no turn would clear these away.
        if self.ready.len() > 2 * self.streams.len() {
            self.ready.retain(|id| self.streams.contains_key(id));
        }
        (!stream.is_answered()).then_some(Step::Reset(WireId(id)))
    }

    // What the server sends.

    pub fn credit(&mut self, WireId(id): WireId, bytes: usize, output: &mut OutputQueue) {
        let Some(Http2Stream { upload: Some(upload), response, .. }) = self.streams.get_mut(&id)
        else {
            return;
        };
        if *response != Response::Ended {
            upload.owed = upload.owed.saturating_add(bytes as u64);
            upload.widen(id, output);
            if *response == Response::Awaited && std::mem::take(&mut upload.awaits_continue) {
                self.write_status(id, StatusCode::CONTINUE, false, output);
            }
        }
    }

    fn write_status(
        &mut self,
        id: u32,
        status: StatusCode,
        is_last: bool,
        output: &mut OutputQueue,
    ) {
        frame::write_headers(id, is_last, output, |block| self.encoder.status(status, block));
    }

    pub fn respond(
        &mut self,
        WireId(id): WireId,
        head: &ResponseHead,
        body_bytes: Option<u64>,
        date: &Date,
        output: &mut OutputQueue,
    ) {
        let Some(stream) = self.streams.get_mut(&id).filter(|it| it.response == Response::Awaited)
        else {
            return;
        };
        let (length, has_body) = head.framing(body_bytes, stream.is_head_request);
        stream.response = if has_body { Response::Begun } else { Response::Ended };
        let encoder = &mut self.encoder;
        frame::write_headers(id, !has_body, output, |block| {
            encoder.status(head.status, block);
            head.fields().for_each(|field| encoder.field(field, block));
            if let Some(length) = length {
                let mut digits = itoa::Buffer::new();
                let digits = digits.format(length).as_bytes();
                encoder.field(ResponseField::Varying(Name::ContentLength, digits), block);
            }
            encoder.field(ResponseField::Varying(Name::Date, &date.0), block);
        });
        self.earn();
        if !has_body {
            self.settle(id, output);
        }
    }

    pub fn send(
        &mut self,
        WireId(id): WireId,
        piece: BodyPiece,
        is_last: bool,
        output: &mut OutputQueue,
    ) {
        let Some(stream) = self.streams.get_mut(&id).filter(|it| it.response == Response::Begun)
        else {
            return;
        };
        let length = piece.len();
        if is_last {
            stream.response = Response::Ended;
        } else if length == 0 {
            return;
        }
        let window = self.send_window.min(self.first_send_window + stream.send_window_change);
        let fits = length <= MAX_PAYLOAD_BYTES
            && length as i64 <= window
            && output.len() < FULL_OUTPUT_BYTES;
        if stream.queue.is_none() && (length == 0 || fits) {
            let flags = if is_last { flag::END_STREAM } else { 0 };
            output.copy(&Header { length, kind: frame::DATA, flags, stream: id }.to_bytes());
            output.push(piece);
            stream.send_window_change -= length as i64;
            self.send_window -= length as i64;
            self.earn();
            if is_last {
                self.settle(id, output);
            }
        } else {
            self.queued_bytes += length;
            match &mut stream.queue {
                Some(queue) => queue.push(piece),
                None => stream.queue = Some(Box::new(OutputQueue::of(piece))),
            }
            stream.line_up(id, &mut self.ready);
        }
    }

    pub fn can_fill(&self) -> bool {
        self.send_window > 0 && !self.ready.is_empty()
    }

    /// Moves queued bodies to the output, a frame from each stream in turn.
    pub fn fill(&mut self, output: &mut OutputQueue) {
        while self.send_window > 0
            && output.len() < FULL_OUTPUT_BYTES
            && let Some(id) = self.ready.pop_front()
        {
            let Some(stream) = self.streams.get_mut(&id) else { continue };
            stream.is_ready = false;
            let window = self.send_window.min(self.first_send_window + stream.send_window_change);
            let Some(queue) = stream.queue.as_mut().filter(|_| window > 0) else { continue };
            let length = queue.len().min(MAX_PAYLOAD_BYTES).min(window as usize);
            let is_drained = length == queue.len();
            let is_last = is_drained && stream.response == Response::Ended;
            let flags = if is_last { flag::END_STREAM } else { 0 };
            output.copy(&Header { length, kind: frame::DATA, flags, stream: id }.to_bytes());
            queue.take(length, |piece| output.push(piece));
            stream.send_window_change -= length as i64;
            self.send_window -= length as i64;
            self.queued_bytes -= length;
            stream.queue.take_if(|_| is_drained);
            stream.line_up(id, &mut self.ready);
            self.earn();
            if is_last {
                self.settle(id, output);
            }
            if is_drained {
                self.unblocked.push_back(id);
            }
        }
    }

    /// Closes a stream whose response has left its queue, or begins to discard the rest of its request.
    ///
    /// The protocol allows a reset instead, but some clients then report that and not the response.
    fn settle(&mut self, id: u32, output: &mut OutputQueue) {
        let Some(mut stream) = self.streams.remove(&id) else { return };
        let Some(upload) = &mut stream.upload else { return };
        if upload.awaits_continue
            || matches!(self.phase, Phase::Closing(_))
            || upload.left.is_some_and(|left| left > MAX_DISCARDED_BYTES)
        {
            self.write_reset(id, ErrorCode::NoError, output);
        } else {
            upload.owed = MAX_DISCARDED_BYTES;
            upload.widen(id, output);
            self.streams.insert(id, stream);
        }
    }

    pub fn note_written(&mut self, bytes: usize) {
        self.reply_bytes = self.reply_bytes.saturating_sub(bytes);
        if self.streams.capacity() > 8 * self.streams.len().max(4) {
            self.streams.shrink_to(2 * self.streams.len());
            self.ready.shrink_to_fit();
            self.unblocked.shrink_to_fit();
        }
    }

    pub fn reset(&mut self, WireId(id): WireId, reason: ResetReason, output: &mut OutputQueue) {
        let code = match (self.streams.get(&id), reason) {
            (None, _) => return,
            (Some(stream), _) if stream.is_answered() => ErrorCode::NoError,
            (Some(Http2Stream { response: Response::Awaited, .. }), ResetReason::Refused) => {
                ErrorCode::RefusedStream
            }
            (Some(_), _) => ErrorCode::Cancel,
        };
        self.write_reset(id, code, output);
    }

    pub fn dismiss(&mut self, output: &mut OutputQueue) {
        if self.phase == Phase::Open {
            self.phase = Phase::Dismissed;
            self.go_away(frame::MAX_STREAM, ErrorCode::NoError, "", output);
            frame::write(frame::PING, 0, 0, &DISMISSAL, output);
        }
    }

    pub fn close(&mut self, output: &mut OutputQueue) {
        if matches!(self.phase, Phase::Open | Phase::Dismissed) {
            self.phase = Phase::Closing(self.last_stream);
            if matches!(self.incoming, NextInput::Block { start, .. } if self.is_refused(start.stream))
            {
                self.incoming = NextInput::Frame;
            }
            self.go_away(self.last_stream, ErrorCode::NoError, "", output);
            let answered = self.streams.iter().filter(|(_, stream)| stream.is_answered());
            let mut answered = Vec::from_iter(answered.map(|(&id, _)| id));
            answered.sort_unstable();
            answered.into_iter().for_each(|id| self.settle(id, output));
        }
    }

    /// Whether the stream comes after the last that is served. Its frames are skipped, so HPACK's state is lost for good.
    fn is_refused(&self, id: u32) -> bool {
        matches!(self.phase, Phase::Closing(last) if id > last)
    }

    fn last_served(&self) -> u32 {
        if let Phase::Closing(last) = self.phase { last } else { self.last_stream }
    }

    fn go_away(&self, last_stream: u32, code: ErrorCode, why: &str, output: &mut OutputQueue) {
        let payload = [&last_stream.to_be_bytes(), &(code as u32).to_be_bytes(), why.as_bytes()];
        frame::write(frame::GOAWAY, 0, 0, &payload.concat(), output);
    }

    fn abort(&mut self) {
        (self.phase, self.incoming, self.queued_bytes) = (Phase::Failed, NextInput::Frame, 0);
        (self.streams, self.ready, self.unblocked) = Default::default();
    }
}

impl Http2Stream {
    /// Whether all of the response is in the output, or has been written.
    fn is_answered(&self) -> bool {
        self.response == Response::Ended && self.queue.is_none()
    }

    /// Gives the stream a turn, if it has something to send.
    fn line_up(&mut self, id: u32, ready: &mut VecDeque<u32>) {
        if self.queue.is_some() && !std::mem::replace(&mut self.is_ready, true) {
            ready.push_back(id);
        }
    }
}

/// Takes a request's body, if the next frame holds all of it. An empty frame after that may end it.
fn take_whole_body(id: u32, head: &Head, input: &mut InputCursor) -> Option<Range<usize>> {
    let mut ahead = *input;
    let mut next_data = || {
        let header = Header::parse(ahead.rest()).filter(|header| {
            let is_plain = !header.has(flag::PADDED) && header.length <= MAX_PAYLOAD_BYTES;
            header.kind == frame::DATA && header.stream == id && is_plain
        })?;
        ahead.take_up_to(HEADER_BYTES as u64);
        let bytes = ahead.take_up_to(header.length as u64);
        (bytes.len() == header.length).then_some((bytes, header.has(flag::END_STREAM)))
    };
    let (body, is_last) = next_data()?;
    let has_ended =
        is_last || next_data().is_some_and(|(more, is_last)| more.is_empty() && is_last);
    if !has_ended || head.declared_bytes.is_some_and(|bytes| bytes != body.len() as u64) {
        return None;
    }
    *input = ahead;
    Some(body)
}
