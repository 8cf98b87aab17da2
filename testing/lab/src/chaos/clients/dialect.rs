//! Between the history's requests and replies, and those of the Durable Streams protocol.

use std::hash::{DefaultHasher, Hash, Hasher};

use bytes::Bytes;
use freshet_checker::{Append, Mark, Reply, Request, View};
use freshet_load::Sizes;
use freshet_load::content::{Content, claimed_number};
use freshet_load::protocol::{self, Mode};
use http::header::{CONTENT_TYPE, ETAG, RETRY_AFTER};
use http::{HeaderMap, HeaderValue, Method, StatusCode};

/// The mark of a record that is not what its own number says it should be.
const GARBLED: Mark = Mark::MAX;

/// A line whose every byte follows from its stream and its mark.
pub fn record(stream: &str, mark: Mark) -> Vec<u8> {
    let mut line = Content::new(0, digest(stream), Sizes::Small).record(mark);
    line.push(b'\n');
    line
}

pub fn marks_in(stream: &str, body: &[u8]) -> Vec<Mark> {
    let mark = |line| claimed_number(line).filter(|&mark| record(stream, mark) == line);
    body.split_inclusive(|&byte| byte == b'\n').map(|line| mark(line).unwrap_or(GARBLED)).collect()
}

/// A request brings one record at most, since the protocol makes one of any text.
pub fn phrase(stream: &str, request: &Request) -> http::Request<Bytes> {
    let uri = protocol::stream_uri(stream);
    let builder = http::Request::builder().uri(&uri);
    let change = |method, close: bool| {
        let builder = http::Request::builder().uri(&uri).method(method);
        builder.header(CONTENT_TYPE, "text/plain").header("stream-closed", close.to_string())
    };
    let (builder, marks) = match request {
        Request::Create { marks, closed, .. } => (change(Method::PUT, *closed), marks.first()),
        Request::Append(Append { marks, stamp: None, close, .. }) => {
            (change(Method::POST, *close), marks.first())
        }
        Request::Append(Append { marks, stamp: Some(stamp), close, .. }) => {
            let builder = change(Method::POST, *close)
                .header("producer-id", stamp.producer)
                .header("producer-epoch", stamp.epoch)
                .header("producer-seq", stamp.counter);
            (builder, marks.first())
        }
        Request::Read { from } => return protocol::read(&uri, from.unwrap_or(0), Mode::CatchUp),
        Request::Inspect => (builder.method(Method::HEAD), None),
        Request::Delete => (builder.method(Method::DELETE), None),
        Request::Tail { .. }
        | Request::Trim { .. }
        | Request::Fork { .. }
        | Request::Inherit
        | Request::Page
        | Request::LookUp
        | Request::Claim
        | Request::Configure { .. } => {
            unreachable!("{request:?} is not asked")
        }
    };
    let body = marks.map(|&mark| record(stream, mark)).unwrap_or_default();
    builder.body(body.into()).expect("every part is valid")
}

/// `None` if the protocol has no such answer to this request.
pub fn understand(
    stream: &str,
    request: &Request,
    status: StatusCode,
    headers: &HeaderMap,
    body: &[u8],
) -> Option<Reply> {
    let text = |name: &str| headers.get(name).and_then(|value| value.to_str().ok());
    let number = |name| text(name)?.parse::<u64>().ok();
    let next = text("stream-next-offset").and_then(protocol::offset);
    let closed = text("stream-closed") == Some("true");
    let epoch = number("freshet-stream-epoch");
    let state = View { next, closed: Some(closed), epoch, ..View::default() };
    let glimpse = View { closed: closed.then_some(true), ..state };

    Some(match (request, status.as_u16()) {
        (_, 429 | 503) if headers.contains_key(RETRY_AFTER) => match text("freshet-outcome")? {
            "refused" => Reply::Unavailable,
            _ => Reply::Unknown,
        },
        (Request::Create { .. }, 201) => Reply::Created(state),
        (Request::Create { .. } | Request::Inspect, 200) => Reply::Found(state),
        (Request::Create { .. }, 409) => Reply::Conflict(glimpse),
        (Request::Create { .. }, _) => return None,
        (_, 404) => Reply::NotFound,
        (Request::Delete, 204) => Reply::Deleted,
        (Request::Append(append), 200 | 204) => Reply::Appended {
            records: number("freshet-first-seq").zip(next).map(|(first, next)| first..next),
            duplicate: append.stamp.is_some() && status == StatusCode::NO_CONTENT,
            view: View { next: None, ..glimpse },
        },
        (Request::Append(_), 409) => match number("producer-expected-seq") {
            Some(expected) => Reply::ProducerGap { expected },
            None => closed.then_some(Reply::Conflict(glimpse))?,
        },
        (Request::Read { .. } | Request::Tail { .. }, 200 | 204) => {
            let (marks, up_to_date) = (marks_in(stream, body), text("stream-up-to-date").is_some());
            let id = headers.get(ETAG).and_then(stream_id);
            delivery(marks, next?, View { id, ..if up_to_date { state } else { View::default() } })?
        }
        // An offset beyond the tail: the checker says whether the tail can have been there.
        (Request::Read { .. } | Request::Tail { .. }, 400) if next.is_some() => {
            Reply::Conflict(glimpse)
        }
        _ => return None,
    })
}

pub fn delivery(marks: Vec<Mark>, end: u64, view: View) -> Option<Reply> {
    Some(Reply::Records { start: end.checked_sub(marks.len() as u64)?, marks, view })
}

fn stream_id(entity_tag: &HeaderValue) -> Option<u64> {
    Some(digest(entity_tag.to_str().ok()?.split_once(':')?.0))
}

fn digest(text: &str) -> u64 {
    let mut hasher = DefaultHasher::new();
    text.hash(&mut hasher);
    hasher.finish()
}
