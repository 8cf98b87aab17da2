//! A client's bytes, through the door's framing and through a library's, which must not read them differently.
//!
//! Either may refuse a request that the other takes. The input's first byte chooses the form of the rest.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::io;
use std::pin::{Pin, pin};
use std::sync::Mutex;
use std::task::{Context, Poll, Waker};
use std::time::SystemTime;

use bytes::Bytes;
use freshet_door::framing::{
    ClientEvent, Date, Framer, Limits, Name, ResetReason, ResponseHead, WireId, Workspace,
};
use http::request::Parts;
use http::{HeaderMap, Method, Response, StatusCode};
use http_body_util::{BodyExt, Empty};
use hyper::body::Incoming;
use hyper::service::service_fn;
use hyper_util::rt::TokioIo;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

/// The preface of HTTP/2, with empty settings.
const PREFACE: &[u8] = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\0\0\0\x04\0\0\0\0\0";
const LIMITS: Limits = Limits { open_requests: 8, body_window_bytes: 65_535 };

pub fn run(input: &[u8]) -> Option<()> {
    let (form, input) = input.split_first()?;
    let requests = match form % 4 {
        0 if !input.starts_with(b"PRI") => compare(input, with_hyper(input)),
        1 => compare_blocks(input),
        2 => {
            let bytes = [PREFACE, &frames(input).collect::<Vec<_>>().concat()].concat();
            compare(&bytes, with_h2(&bytes))
        }
        _ => return converse(input),
    };
    (requests > 0).then_some(())
}

/// A request that has come whole.
#[derive(Debug, PartialEq)]
struct Request {
    method: Method,
    path: String,
    query: Option<String>,
    headers: HeaderMap,
    body: Vec<u8>,
}

/// By their streams, or over HTTP/1.1 by their numbers.
type Requests = BTreeMap<u32, Request>;

impl Request {
    fn new(head: Parts, body: Vec<u8>) -> Self {
        let (path, query) = (head.uri.path().into(), head.uri.query().map(String::from));
        Self { method: head.method, path, query, headers: head.headers, body }
    }
}

/// Returns the number of requests that both have taken.
fn compare(bytes: &[u8], theirs: Requests) -> usize {
    let ours = with_door(bytes, usize::MAX).0;
    assert_eq!(ours, with_door(bytes, 1).0);
    let both = ours.iter().filter_map(|(id, ours)| Some((ours, theirs.get(id)?)));
    both.inspect(|(ours, theirs)| assert_eq!(ours, theirs)).count()
}

/// Takes the input for blocks of headers, each of which is one request's. Here the two must also
/// agree on the first block that is refused.
fn compare_blocks(input: &[u8]) -> usize {
    let (mut bytes, mut rest, mut id) = (PREFACE.to_vec(), input, 1);
    while let Some(block) = rest.split_off_first().and_then(|&it| rest.split_off(..it.into())) {
        // A change of the table's size must come first. `POST /` follows it.
        let (sizes, fields) = block.split_at(usize::from(matches!(block, [0x20..0x3f, ..])));
        bytes.extend(frame(1, 5, id, &[sizes, &[0x83, 0x86, 0x84], fields].concat()));
        id += 2;
    }
    let ((ours, has_failed), theirs) = (with_door(&bytes, usize::MAX), with_h2(&bytes));
    let first_refused = |taken: &Requests| (1..).step_by(2).find(|id| !taken.contains_key(id));
    assert!(!has_failed || first_refused(&theirs) <= Some(undecodable_stream(&bytes)));
    assert!(
        first_refused(&ours) <= first_refused(&theirs)
            || is_odd(&ours[&first_refused(&theirs).unwrap()])
    );
    compare(&bytes, theirs)
}

/// Whether `h2` refuses this request by a rule of its own.
fn is_odd(request: &Request) -> bool {
    request.headers.get_all("te").iter().any(|value| value != "trailers")
}

/// The stream whose block makes the door end the connection.
fn undecodable_stream(bytes: &[u8]) -> u32 {
    let (mut connection, mut workspace) =
        (Framer::new(Limits::default(), None), Workspace::default());
    let mut input = connection.receive(&mut workspace, bytes);
    while connection.next_event(&mut input).is_some() {}
    let mut written = Vec::new();
    connection.write_to(&mut written).unwrap();
    let (.., goaway) = parse(&written).last().unwrap();
    (u32::from_be_bytes(*goaway.first_chunk().unwrap()) + 1) | 1
}

fn frame(kind: u8, flags: u8, stream: u32, payload: &[u8]) -> Vec<u8> {
    [&(payload.len() as u32).to_be_bytes()[1..], &[kind, flags], &stream.to_be_bytes(), payload]
        .concat()
}

/// The input's frames have one byte each for their kind, flags, stream and length.
fn frames(mut input: &[u8]) -> impl Iterator<Item = Vec<u8>> {
    std::iter::from_fn(move || {
        let &[kind, flags, stream, length] = input.split_off(..4)? else { return None };
        Some(frame(kind % 16, flags, u32::from(stream % 32), input.split_off(..length.into())?))
    })
}

/// The kind, flags, stream and payload of each frame, all of which must be whole.
fn parse(mut bytes: &[u8]) -> impl Iterator<Item = (u8, u8, u32, &[u8])> {
    std::iter::from_fn(move || {
        let Some(&[a, b, c, kind, flags, d, e, f, g]) = bytes.split_off(..9) else {
            assert!(bytes.is_empty());
            return None;
        };
        let payload = bytes.split_off(..u32::from_be_bytes([0, a, b, c]) as usize).unwrap();
        Some((kind, flags, u32::from_be_bytes([d, e, f, g]), payload))
    })
}

fn date() -> Date {
    Date::from(SystemTime::UNIX_EPOCH)
}

/// Also returns whether the connection has failed.
fn with_door(bytes: &[u8], piece_bytes: usize) -> (Requests, bool) {
    let (mut connection, mut workspace) =
        (Framer::new(Limits::default(), None), Workspace::default());
    let (mut open, mut whole, mut has_failed) = (BTreeMap::new(), Requests::new(), false);
    for piece in bytes.chunks(piece_bytes) {
        let mut input = connection.receive(&mut workspace, piece);
        while let Some(event) = connection.next_event(&mut input) {
            let (id, bytes, is_last) = match event {
                ClientEvent::Request { id, head, body } => {
                    open.insert(id, (head.to_parts(), head.declared_bytes(), Vec::new()));
                    (id, body.unwrap_or_default(), body.is_some())
                }
                ClientEvent::Body { id, bytes, is_last } => (id, bytes, is_last),
                ClientEvent::Reset(_) | ClientEvent::Unblocked(_) => continue,
                ClientEvent::Failed(_) => {
                    has_failed = true;
                    continue;
                }
            };
            open.get_mut(&id).unwrap().2.extend(bytes);
            if is_last {
                let (head, declared_bytes, body) = open.remove(&id).unwrap();
                assert!(declared_bytes.is_none_or(|bytes| bytes == body.len() as u64));
                whole.extend(head.ok().map(|head| (id.0, Request::new(head, body))));
                connection.respond(
                    id,
                    &ResponseHead::new(StatusCode::NO_CONTENT),
                    Some(0),
                    &date(),
                );
            }
        }
    }
    (whole, has_failed)
}

/// Gives the bytes that have arrived, and takes any.
struct Client<'a>(&'a Mutex<Vec<u8>>);

impl AsyncRead for Client<'_> {
    fn poll_read(
        self: Pin<&mut Self>,
        _: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        let mut arrived = self.0.lock().unwrap();
        let bytes = arrived.len().min(buffer.remaining());
        buffer.put_slice(arrived.drain(..bytes).as_slice());
        if bytes == 0 { Poll::Pending } else { Poll::Ready(Ok(())) }
    }
}

impl AsyncWrite for Client<'_> {
    fn poll_write(self: Pin<&mut Self>, _: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        Poll::Ready(Ok(bytes.len()))
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }
}

fn with_hyper(bytes: &[u8]) -> Requests {
    let requests = &Mutex::new(Vec::new());
    let service = service_fn(move |request: http::Request<Incoming>| async move {
        let (head, body) = request.into_parts();
        let body = body.collect().await.ok();
        requests.lock().unwrap().push(body.map(|it| Request::new(head, it.to_bytes().into())));
        Ok::<_, Infallible>(Response::new(Empty::<Bytes>::new()))
    });
    let arrived = Mutex::new(bytes.to_vec());
    let builder = hyper::server::conn::http1::Builder::new();
    let mut serving = pin!(builder.serve_connection(TokioIo::new(Client(&arrived)), service));
    // Each poll takes at least a line, if it can take anything.
    for _ in 0..=bytes.iter().filter(|&&byte| byte == b'\n').count() {
        if serving.as_mut().poll(&mut Context::from_waker(Waker::noop())).is_ready() {
            break;
        }
    }
    let requests = std::mem::take(&mut *requests.lock().unwrap());
    (1..).zip(requests).filter_map(|(id, request)| Some((id, request?))).collect()
}

fn with_h2(bytes: &[u8]) -> Requests {
    let context = &mut Context::from_waker(Waker::noop());
    let arrived = Mutex::new(PREFACE.to_vec());
    let Poll::Ready(Ok(mut server)) = pin!(h2::server::handshake(Client(&arrived))).poll(context)
    else {
        unreachable!("the preface has come")
    };
    let (mut open, mut whole) = (BTreeMap::new(), Requests::new());
    // It gets the frames one by one, since a fault drops the requests that it has not handed over.
    for (kind, flags, stream, payload) in parse(&bytes[PREFACE.len()..]) {
        arrived.lock().unwrap().extend(frame(kind, flags, stream, payload));
        while let Poll::Ready(accepted) = server.poll_accept(context) {
            let Some(Ok((request, responder))) = accepted else { return whole };
            let (head, upload) = request.into_parts();
            open.insert(responder.stream_id().as_u32(), (head, upload, Vec::new(), responder));
        }
        let Some((_, upload, body, _)) = open.get_mut(&stream) else { continue };
        while let Poll::Ready(Some(Ok(piece))) = upload.poll_data(context) {
            body.extend(piece);
        }
        if matches!(upload.poll_data(context), Poll::Ready(None)) {
            let (head, _, body, _) = open.remove(&stream).unwrap();
            whole.insert(stream, Request::new(head, body));
        }
    }
    whole
}

/// Mixes a client's frames with the server's calls, for which the unknown kinds of frame stand. The
/// events must keep the interface's promises, and the output the protocol's rules.
fn converse(input: &[u8]) -> Option<()> {
    let (mut connection, mut workspace) = (Framer::new(LIMITS, None), Workspace::default());
    // For each open request: whether its body has ended, and whether its response has begun.
    let mut open = BTreeMap::new();
    // For each response: the bytes given and the bytes written, and whether its end has been given and written.
    let mut responses = BTreeMap::<u32, ([usize; 2], [bool; 2])>::new();
    let mut window = 65_535;
    for sent in [PREFACE.to_vec()].into_iter().chain(frames(input)) {
        let (kind, flags, stream, payload) =
            parse(&sent[if sent == PREFACE { 24 } else { 0 }..]).next()?;
        let (id, is_last) = (WireId(stream), flags & 1 != 0);
        match kind {
            10 if let Some((_, has_begun @ false)) = open.get_mut(&id) => {
                *has_begun = true;
                let mut head = ResponseHead::new(StatusCode::OK);
                connection.respond(id, head.constant(Name::Vary, "origin"), None, &date());
            }
            11 if let Some((_, true)) = open.get(&id) => {
                let bytes = usize::from(flags >> 1).pow(2) * 5;
                connection.send(id, vec![0; bytes].into(), is_last);
                let ([given, _], [has_ended, _]) = responses.entry(stream).or_default();
                (*given, *has_ended) = (*given + bytes, is_last);
                open.retain(|it, _| *it != id || !is_last);
            }
            12 => connection.credit(id, 1 << (flags % 64)),
            13 => {
                connection.reset(id, ResetReason::Refused);
                open.remove(&id);
            }
            14 if is_last => connection.close(),
            14 => connection.dismiss(),
            _ => {}
        }
        if let (8, 0, Ok(increment)) = (kind, stream, payload.try_into()) {
            window += (u32::from_be_bytes(increment) & !(1 << 31)) as usize;
        }
        let mut input = connection.receive(&mut workspace, if kind < 10 { &sent } else { &[] });
        while let Some(event) = connection.next_event(&mut input) {
            match event {
                ClientEvent::Request { id, head, .. } if head.method() == Method::HEAD => {
                    connection.reset(id, ResetReason::Cancelled);
                }
                ClientEvent::Request { id, body, .. } => {
                    assert!(open.insert(id, (body.is_some(), false)).is_none())
                }
                ClientEvent::Body { id, is_last, .. } => {
                    assert!(!std::mem::replace(&mut open.get_mut(&id).unwrap().0, is_last))
                }
                ClientEvent::Reset(id) => {
                    assert!(open.remove(&id).is_some() || responses[&id.0].1 == [true, false])
                }
                ClientEvent::Unblocked(id) => assert!(!connection.is_blocked(id)),
                ClientEvent::Failed(_) => open.clear(),
            }
        }
        assert!(open.len() <= LIMITS.open_requests as usize);
        assert!(open.is_empty() || !connection.is_finished());
        let mut written = Vec::new();
        connection.write_to(&mut written).unwrap();
        for (_, flags, stream, payload) in parse(&written).filter(|(kind, ..)| *kind == 0) {
            window = window.checked_sub(payload.len()).unwrap();
            let ([given, written], [has_ended, has_written_end]) =
                responses.get_mut(&stream).unwrap();
            *written += payload.len();
            assert!(payload.len() <= 1 << 14 && written <= given && !*has_written_end);
            *has_written_end = flags & 1 != 0;
            assert_eq!(*has_written_end, *has_ended && written == given);
        }
        let queued = responses.keys().map(|&id| connection.queued_bytes(WireId(id)));
        assert_eq!(connection.unsent_bytes(), queued.sum::<usize>());
    }
    responses.values().any(|(_, [_, has_written_end])| *has_written_end).then_some(())
}
