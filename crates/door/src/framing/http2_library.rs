//! HTTP/2 on the `h2` crate, polled directly, with the methods of [`super::http2::Http2`].
//!
//! It exists to be measured, and leaves out what would only slow it: it reports no blocked response
//! and no memory, and does not discard the body of an answered request.

use std::collections::VecDeque;
use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, Wake, Waker};

use bytes::{Buf, Bytes};
use foldhash::HashMap;
use h2::server::{self, SendResponse};
use h2::{Reason, RecvStream, SendStream};
use http::header::{CONTENT_LENGTH, DATE};
use http::{HeaderName, HeaderValue, Method, Response, Version};
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use super::output::{Output, Piece};
use super::response::Field;
use super::{Cursor, Date, Head, Limits, RequestId, ResetReason, ResponseHead, Step, hpack};

pub use super::http2_by_hand::PREFACE;

#[derive(Default)]
struct Shared {
    input: VecDeque<u8>,
    output: Output,
    woken: VecDeque<u32>,
}

struct Pipe(Arc<Mutex<Shared>>);

impl AsyncRead for Pipe {
    fn poll_read(
        self: Pin<&mut Self>,
        _: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        let input = &mut self.0.lock().input;
        let bytes = input.chunk().len().min(buffer.remaining());
        if bytes == 0 {
            *input = VecDeque::new();
            return Poll::Pending;
        }
        buffer.put_slice(&input.chunk()[..bytes]);
        input.advance(bytes);
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for Pipe {
    fn poll_write(self: Pin<&mut Self>, _: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.0.lock().output.copy(bytes);
        Poll::Ready(Ok(bytes.len()))
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }
}

struct StreamWaker(u32, Arc<Mutex<Shared>>);

impl Wake for StreamWaker {
    fn wake(self: Arc<Self>) {
        self.1.lock().woken.push_back(self.0);
    }
}

struct Stream {
    upload: Option<RecvStream>,
    responder: SendResponse<Bytes>,
    body: Option<SendStream<Bytes>>,
    is_head_request: bool,
    waker: Waker,
}

pub struct Http2 {
    connection: server::Connection<Pipe, Bytes>,
    shared: Arc<Mutex<Shared>>,
    streams: HashMap<u32, Stream>,
    accepted: VecDeque<(http::Request<RecvStream>, SendResponse<Bytes>)>,
    is_dirty: bool,
    is_finished: bool,
    /// What has come of a body with its head, if that is not all of it.
    first_piece: Option<(u32, Bytes)>,
    /// The bytes that the latest step's range refers to.
    pub body: Bytes,
}

impl Http2 {
    pub fn new(limits: Limits, _: &mut Output) -> Self {
        let shared = Arc::new(Mutex::new(Shared::default()));
        shared.lock().input.extend(PREFACE);
        let mut handshake = server::Builder::new()
            .max_concurrent_streams(limits.open_requests)
            .max_pending_accept_reset_streams(4096)
            .initial_window_size(limits.body_window_bytes)
            .initial_connection_window_size(16 << 20)
            .max_header_list_size(16 << 10)
            .handshake(Pipe(shared.clone()));
        let Poll::Ready(Ok(connection)) =
            Pin::new(&mut handshake).poll(&mut Context::from_waker(Waker::noop()))
        else {
            unreachable!("the preface is there")
        };
        let (streams, accepted, body) = Default::default();
        Self {
            connection,
            shared,
            streams,
            accepted,
            is_dirty: true,
            is_finished: false,
            first_piece: None,
            body,
        }
    }

    fn drive(&mut self) {
        while !self.is_finished {
            match self.connection.poll_accept(&mut Context::from_waker(Waker::noop())) {
                Poll::Ready(Some(Ok(request))) => self.accepted.push_back(request),
                Poll::Ready(_) => self.is_finished = true,
                Poll::Pending => return,
            }
        }
    }

    pub fn next_step(
        &mut self,
        input: &mut Cursor,
        head: &mut Head,
        _: &mut hpack::Scratch,
        _: &mut Output,
    ) -> Step {
        if !input.rest().is_empty() {
            self.shared.lock().input.extend(input.rest());
            input.take_up_to(u64::MAX);
            self.drive();
            self.is_dirty |= !self.shared.lock().output.is_empty();
        }
        if let Some((id, piece)) = self.first_piece.take() {
            if let Some(Stream { upload: Some(upload), .. }) = self.streams.get_mut(&id) {
                _ = upload.flow_control().release_capacity(piece.len());
            }
            self.body = piece;
            return Step::Body { id: RequestId(id), bytes: 0..self.body.len(), is_last: false };
        }
        while let Some((request, mut responder)) = self.accepted.pop_front() {
            let (parts, mut upload) = request.into_parts();
            head.clear(Version::HTTP_2);
            head.method = parts.method;
            let target = parts.uri.path_and_query().map_or("", |it| it.as_str());
            let authority = parts.uri.authority().map_or("", |it| it.as_str());
            let mut headers = parts.headers.iter();
            if head.set_target(target.as_bytes()).is_err()
                || head.set_authority(authority.as_bytes()).is_err()
                || headers
                    .any(|(name, it)| head.push(name.as_str().as_bytes(), it.as_bytes()).is_err())
            {
                continue;
            }
            head.declared_bytes = head.content_length().ok().flatten();
            let id = responder.stream_id().as_u32();
            let waker = Waker::from(Arc::new(StreamWaker(id, self.shared.clone())));
            let context = &mut Context::from_waker(&waker);
            let has_come = upload.flow_control().used_capacity();
            let is_whole = upload.is_end_stream()
                || head.declared_bytes.is_none_or(|it| it == has_come as u64);
            self.body = match is_whole.then(|| upload.poll_data(context)) {
                Some(Poll::Ready(Some(Ok(bytes)))) => bytes,
                _ => Bytes::new(),
            };
            let is_whole = upload.is_end_stream();
            if responder.poll_reset(context).is_ready() {
                continue;
            }
            if is_whole {
                head.declared_bytes = Some(self.body.len() as u64);
            } else {
                self.shared.lock().woken.push_back(id);
            }
            let (upload, is_head_request) =
                ((!is_whole).then_some(upload), head.method == Method::HEAD);
            self.streams
                .insert(id, Stream { upload, responder, body: None, is_head_request, waker });
            if !is_whole && !self.body.is_empty() {
                self.first_piece = Some((id, std::mem::take(&mut self.body)));
            }
            return Step::Request {
                id: RequestId(id),
                body: is_whole.then_some(0..self.body.len()),
            };
        }
        loop {
            let Some(id) = self.shared.lock().woken.pop_front() else { return Step::Starved };
            let Some(stream) = self.streams.get_mut(&id) else { continue };
            let context = &mut Context::from_waker(&stream.waker);
            let reset = match &mut stream.body {
                Some(body) => body.poll_reset(context),
                None => stream.responder.poll_reset(context),
            };
            if reset.is_ready() {
                self.streams.remove(&id);
                return Step::Reset(RequestId(id));
            }
            let Some(upload) = &mut stream.upload else { continue };
            let Poll::Ready(piece) = upload.poll_data(context) else { continue };
            let is_last = piece.is_none() || upload.is_end_stream();
            self.body = piece.and_then(Result::ok).unwrap_or_default();
            if is_last {
                stream.upload = None;
            } else {
                self.is_dirty = upload.flow_control().release_capacity(self.body.len()).is_ok();
                self.shared.lock().woken.push_back(id);
            }
            return Step::Body { id: RequestId(id), bytes: 0..self.body.len(), is_last };
        }
    }

    pub fn respond(
        &mut self,
        RequestId(id): RequestId,
        head: &ResponseHead,
        body_bytes: Option<u64>,
        date: &Date,
        _: &mut Output,
    ) {
        let Some(stream) = self.streams.get_mut(&id) else { return };
        let (length, has_body) = head.framing(body_bytes, stream.is_head_request);
        let mut response = Response::new(());
        *response.status_mut() = head.status;
        let headers = response.headers_mut();
        headers.reserve(head.fields().count() + 2);
        let value = |bytes| HeaderValue::from_bytes(bytes).expect("it has been checked");
        for field in head.fields() {
            match field {
                Field::Constant(name, it) => {
                    headers.append(HeaderName::from(name), HeaderValue::from_static(it))
                }
                Field::Varying(name, it) => headers.append(HeaderName::from(name), value(it)),
                Field::Unknown(name, it) => {
                    headers.append(HeaderName::from_bytes(name).expect("it was a name"), value(it))
                }
            };
        }
        headers.extend(length.map(|length| (CONTENT_LENGTH, length.into())));
        headers.insert(DATE, value(&date.0));
        stream.body = stream.responder.send_response(response, !has_body).ok();
        self.is_dirty = true;
        if !has_body {
            self.streams.remove(&id);
        }
    }

    pub fn send(&mut self, RequestId(id): RequestId, piece: Piece, is_last: bool, _: &mut Output) {
        let Some(Stream { body: Some(body), .. }) = self.streams.get_mut(&id) else { return };
        let bytes = match piece {
            Piece::Borrowed(bytes) => Bytes::copy_from_slice(bytes),
            Piece::Shared(bytes) => bytes,
        };
        _ = body.send_data(bytes, is_last);
        self.is_dirty = true;
        if is_last {
            self.streams.remove(&id);
        }
    }

    pub fn reset(&mut self, RequestId(id): RequestId, reason: ResetReason, _: &mut Output) {
        if let Some(mut stream) = self.streams.remove(&id) {
            let is_refused = reason == ResetReason::Refused && stream.body.is_none();
            stream.responder.send_reset(if is_refused {
                Reason::REFUSED_STREAM
            } else {
                Reason::CANCEL
            });
            self.is_dirty = true;
        }
    }

    pub fn fill(&mut self, output: &mut Output) {
        if std::mem::take(&mut self.is_dirty) {
            self.drive();
            let mut written = std::mem::take(&mut self.shared.lock().output);
            if output.is_empty() {
                *output = written;
            } else {
                written.take(written.len(), |piece| output.push(piece));
            }
        }
    }

    pub fn dismiss(&mut self, _: &mut Output) {
        self.connection.graceful_shutdown();
        self.is_dirty = true;
    }

    pub fn close(&mut self, output: &mut Output) {
        self.dismiss(output);
    }

    pub fn can_fill(&self) -> bool {
        self.is_dirty
    }

    pub fn is_finished(&self) -> bool {
        self.is_finished
    }

    pub fn has_notice(&self) -> bool {
        !self.accepted.is_empty()
    }

    pub fn credit(&mut self, _: RequestId, _: usize, _: &mut Output) {}

    pub fn note_written(&mut self, _: usize) {}

    pub fn is_inside_head(&self, _: &[u8]) -> bool {
        false
    }

    pub fn takes_input(&self, _: &Output) -> bool {
        true
    }

    pub fn queued_bytes_of(&self, _: RequestId) -> usize {
        0
    }

    pub fn queued_bytes(&self) -> usize {
        0
    }

    pub fn held_bytes(&self) -> usize {
        0
    }
}
