//! The Durable Streams requests that a load sends, and the meaning of the answers.

use std::time::Duration;

use bytes::Bytes;
use http::header::{CONTENT_LENGTH, CONTENT_TYPE, RETRY_AFTER};
use http::{HeaderMap, HeaderName, HeaderValue, Method, Request, StatusCode, Uri};
use serde::Deserialize;

use crate::ClientKind;
use crate::check::{Ack, Position, Wrong};
use crate::content::Framing;
use crate::nodes::Reply;
use crate::setback::Setback;

/// The ID of every stream's one producer.
pub const PRODUCER: &str = "load";

static TTL: HeaderName = HeaderName::from_static("stream-ttl");
static PRODUCER_ID: HeaderName = HeaderName::from_static("producer-id");
static PRODUCER_EPOCH: HeaderName = HeaderName::from_static("producer-epoch");
static PRODUCER_SEQ: HeaderName = HeaderName::from_static("producer-seq");
static EXPECTED_SEQ: HeaderName = HeaderName::from_static("producer-expected-seq");
static NEXT_OFFSET: HeaderName = HeaderName::from_static("stream-next-offset");
static UP_TO_DATE: HeaderName = HeaderName::from_static("stream-up-to-date");
static CLOSED: HeaderName = HeaderName::from_static("stream-closed");
static FIRST_SEQ: HeaderName = HeaderName::from_static("freshet-first-seq");
static RECORD_COUNT: HeaderName = HeaderName::from_static("freshet-record-count");
static STREAM_EPOCH: HeaderName = HeaderName::from_static("freshet-stream-epoch");
static REFUSAL_REASON: HeaderName = HeaderName::from_static("freshet-refusal-reason");

/// Why a request did not succeed.
pub enum Failure {
    Retry { setback: Setback, retry_after: Option<Duration> },
    Wrong(Wrong),
}

impl Failure {
    pub fn setback(&self) -> Option<Setback> {
        match self {
            Self::Retry { setback, .. } => Some(*setback),
            Self::Wrong(_) => None,
        }
    }
}

impl From<Setback> for Failure {
    fn from(setback: Setback) -> Self {
        Self::Retry { setback, retry_after: None }
    }
}

impl From<Wrong> for Failure {
    fn from(wrong: Wrong) -> Self {
        Self::Wrong(wrong)
    }
}

/// How a read waits for records.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mode {
    CatchUp,
    LongPoll,
    Sse,
}

/// The two halves of an offset. The first is a record's number, and the second names the stream. Readers
/// send back what they were given, so a load also runs against older servers, which had the number second.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Offset(u64, u64);

impl Offset {
    /// A second half that names a stream has no leading zero.
    const MIN_TAG: u64 = 10u64.pow(15);

    fn parse(text: &str) -> Option<Self> {
        let half = |digits: &str| digits.parse().ok().filter(|_| digits.len() == 16);
        let (first, second) = text.split_once('_')?;
        Some(Self(half(first)?, half(second)?)).filter(|it| it.0 == 0 || it.record() == it.0)
    }

    fn record(self) -> u64 {
        if self.1 < Self::MIN_TAG { self.0 + self.1 } else { self.0 }
    }
}

pub fn stream_uri(name: &str) -> Uri {
    Uri::try_from(format!("/v1/stream/{name}")).expect("a load's names need no escaping")
}

fn request(method: Method, uri: Uri, body: Bytes) -> Request<Bytes> {
    let mut request = Request::new(body);
    (*request.method_mut(), *request.uri_mut()) = (method, uri);
    request
}

fn content_type(framing: Framing) -> HeaderValue {
    match framing {
        Framing::Text => const { HeaderValue::from_static("text/plain") },
        Framing::Json => const { HeaderValue::from_static("application/json") },
    }
}

pub fn create(stream: Uri, framing: Framing) -> Request<Bytes> {
    let mut request = request(Method::PUT, stream, Bytes::new());
    request.headers_mut().insert(CONTENT_TYPE, content_type(framing));
    request
}

pub fn append(stream: Uri, counter: u64, framing: Framing, body: Vec<u8>) -> Request<Bytes> {
    let length = body.len();
    let mut request = request(Method::POST, stream, body.into());
    let headers = request.headers_mut();
    headers.insert(CONTENT_TYPE, content_type(framing));
    headers.insert(CONTENT_LENGTH, length.into());
    headers.insert(&PRODUCER_ID, HeaderValue::from_static(PRODUCER));
    headers.insert(&PRODUCER_EPOCH, HeaderValue::from_static("0"));
    headers.insert(&PRODUCER_SEQ, counter.into());
    request
}

pub fn close(stream: Uri) -> Request<Bytes> {
    closing(request(Method::POST, stream, Bytes::new()))
}

pub fn with_ttl(mut create: Request<Bytes>, ttl: Option<Duration>) -> Request<Bytes> {
    create.headers_mut().extend(ttl.map(|ttl| (TTL.clone(), ttl.as_secs().into())));
    create
}

pub fn in_producer_epoch(mut append: Request<Bytes>, epoch: u64) -> Request<Bytes> {
    append.headers_mut().insert(&PRODUCER_EPOCH, epoch.into());
    append
}

pub fn closing(mut request: Request<Bytes>) -> Request<Bytes> {
    request.headers_mut().insert(&CLOSED, HeaderValue::from_static("true"));
    request
}

pub fn read(stream: &Uri, from: u64, mode: Mode) -> Request<Bytes> {
    read_at(stream, Offset(from, 0), mode)
}

pub fn read_at(stream: &Uri, Offset(first, second): Offset, mode: Mode) -> Request<Bytes> {
    let live = match mode {
        Mode::CatchUp => "",
        Mode::LongPoll => "&live=long-poll",
        Mode::Sse => "&live=sse",
    };
    let uri = format!("{}?offset={first:016}_{second:016}{live}", stream.path());
    request(Method::GET, uri.try_into().expect("a valid path and query"), Bytes::new())
}

/// Sorts an answer that is not a success into those worth a retry and those that are wrong.
pub async fn refusal(mut reply: Reply, client_kind: ClientKind) -> Failure {
    let explanation = reply.whole_body().await.unwrap_or_default();
    let retry_after = number(&reply.headers, &RETRY_AFTER).map(Duration::from_secs);
    let retry = |setback| Failure::Retry { setback, retry_after };
    match (reply.status, retry_after) {
        (StatusCode::SERVICE_UNAVAILABLE, Some(_)) => retry(Setback::Unavailable),
        (StatusCode::TOO_MANY_REQUESTS, Some(_)) => retry(Setback::Throttled),
        (StatusCode::REQUEST_TIMEOUT, _) if client_kind != ClientKind::Patient => {
            retry(Setback::TimedOut)
        }
        (StatusCode::CONFLICT, _) if reply.headers.contains_key(&EXPECTED_SEQ) => {
            Setback::Overtook.into()
        }
        (status, _) => {
            let explanation = String::from_utf8_lossy(&explanation);
            Wrong::Protocol(format!("got {status} {:?}: {explanation}", reply.headers)).into()
        }
    }
}

/// The reason that a 429 or 503 names, or else its status. None for any other answer.
pub fn refusal_reason(reply: &Reply) -> Option<&str> {
    matches!(reply.status, StatusCode::TOO_MANY_REQUESTS | StatusCode::SERVICE_UNAVAILABLE)
        .then(|| text(&reply.headers, &REFUSAL_REASON).unwrap_or(reply.status.as_str()))
}

pub fn ack(reply: &Reply) -> Ack {
    Ack {
        duplicate: reply.status == StatusCode::NO_CONTENT,
        first: number(&reply.headers, &FIRST_SEQ),
        count: number(&reply.headers, &RECORD_COUNT),
        next: text(&reply.headers, &NEXT_OFFSET).and_then(offset),
        stream_epoch: number(&reply.headers, &STREAM_EPOCH),
    }
}

/// The position in the headers of the answer to a create, a close or a read.
pub fn position(reply: &Reply) -> Result<(Position, Offset), Wrong> {
    let headers = &reply.headers;
    let malformed = || Wrong::Protocol(format!("no valid next offset in {headers:?}"));
    let next = text(headers, &NEXT_OFFSET).and_then(Offset::parse).ok_or_else(malformed)?;
    let position = Position {
        next: next.record(),
        up_to_date: text(headers, &UP_TO_DATE) == Some("true"),
        closed: text(headers, &CLOSED) == Some("true"),
    };
    Ok((position, next))
}

/// The position in an SSE control event.
pub fn control_position(json: &[u8]) -> Result<(Position, Offset), Wrong> {
    #[derive(Default, Deserialize)]
    #[serde(default, rename_all = "camelCase")]
    struct Control<'a> {
        stream_next_offset: &'a str,
        up_to_date: bool,
        stream_closed: bool,
    }
    let malformed = || Wrong::Protocol(format!("bad control event {}", json.escape_ascii()));
    let control: Control = serde_json::from_slice(json).map_err(|_| malformed())?;
    let next = Offset::parse(control.stream_next_offset).ok_or_else(malformed)?;
    let Control { up_to_date, stream_closed: closed, .. } = control;
    Ok((Position { next: next.record(), up_to_date, closed }, next))
}

fn text<'a>(headers: &'a HeaderMap, name: &HeaderName) -> Option<&'a str> {
    headers.get(name)?.to_str().ok()
}

fn number(headers: &HeaderMap, name: &HeaderName) -> Option<u64> {
    text(headers, name)?.parse().ok()
}

pub fn offset(text: &str) -> Option<u64> {
    Offset::parse(text).map(Offset::record)
}
