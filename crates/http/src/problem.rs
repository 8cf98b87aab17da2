//! Why a request fails, and the status and headers that say so.

use std::fmt::Display;

use freshet_core::stream::{Refusal, Shortage};
use http::header::{ALLOW, CACHE_CONTROL, CONTENT_TYPE, RETRY_AFTER, WWW_AUTHENTICATE};
use http::{HeaderValue, Response, StatusCode};

use crate::header::*;
use crate::reply::Reply;

#[derive(Debug, PartialEq, Eq)]
pub enum Problem {
    /// The request did not get as far as the node. The message says what to change.
    Request(StatusCode, String),
    OtherMethod {
        allowed: &'static str,
    },
    Refused(Refusal),
}

impl Problem {
    pub fn new(status: StatusCode, message: impl Display) -> Self {
        Self::Request(status, message.to_string())
    }

    pub fn bad(message: impl Display) -> Self {
        Self::new(StatusCode::BAD_REQUEST, message)
    }

    pub fn unauthorized(message: impl Display) -> Self {
        Self::new(StatusCode::UNAUTHORIZED, message)
    }

    pub fn not_found(message: impl Display) -> Self {
        Self::new(StatusCode::NOT_FOUND, message)
    }

    pub fn conflict(message: impl Display) -> Self {
        Self::new(StatusCode::CONFLICT, message)
    }

    pub fn too_large(message: impl Display) -> Self {
        Self::new(StatusCode::PAYLOAD_TOO_LARGE, message)
    }
}

impl From<Refusal> for Problem {
    fn from(refusal: Refusal) -> Self {
        Self::Refused(refusal)
    }
}

impl Problem {
    /// The answer to a request that would wait too long for a processor. It is only headers, and few of
    /// those, since an overloaded node sends very many.
    pub fn not_admitted() -> Response<()> {
        freshet_metrics::count_refusal(&Refusal::Overloaded(Shortage::Cpu));
        let mut response = Response::new(());
        *response.status_mut() = StatusCode::TOO_MANY_REQUESTS;
        let headers = [
            (RETRY_AFTER, "1"),
            (FRESHET_OUTCOME, "refused"),
            (FRESHET_REFUSAL_REASON, Shortage::Cpu.name()),
        ];
        response
            .headers_mut()
            .extend(headers.map(|(name, value)| (name, HeaderValue::from_static(value))));
        response
    }
}

impl From<Problem> for Reply {
    fn from(problem: Problem) -> Self {
        let (reply, message) = match problem {
            Problem::OtherMethod { allowed } => {
                let reply = Reply::new(StatusCode::METHOD_NOT_ALLOWED).fixed(ALLOW, allowed);
                (reply, format!("use a method that this path takes: {allowed}"))
            }
            Problem::Request(status @ StatusCode::UNAUTHORIZED, message) => {
                (Reply::new(status).fixed(WWW_AUTHENTICATE, "Bearer"), message)
            }
            Problem::Request(status, message) => (Reply::new(status), message),
            Problem::Refused(refusal) => {
                freshet_metrics::count_refusal(&refusal);
                (explain(&refusal), refusal.to_string())
            }
        };
        reply
            .fixed(CONTENT_TYPE, "text/plain; charset=utf-8")
            // A cache may keep a 404 or a 410 unasked, and would then hide a stream made since.
            .fixed(CACHE_CONTROL, "no-store")
            .body(message + "\n")
    }
}

fn explain(refusal: &Refusal) -> Reply {
    let conflict = || Reply::new(StatusCode::CONFLICT);
    let retry = |status, outcome| {
        Reply::new(status).fixed(RETRY_AFTER, "1").fixed(FRESHET_OUTCOME, outcome)
    };
    match *refusal {
        Refusal::NotFound => Reply::new(StatusCode::NOT_FOUND),
        Refusal::Exists | Refusal::WrongContentType { .. } | Refusal::WriterSeqRegressed => {
            conflict()
        }
        Refusal::Closed { next } => {
            conflict().flag(STREAM_CLOSED, true).offset(STREAM_NEXT_OFFSET, next)
        }
        Refusal::NotNext { next } => {
            Reply::new(StatusCode::PRECONDITION_FAILED).offset(STREAM_NEXT_OFFSET, next)
        }
        Refusal::StaleProducer { epoch } => {
            Reply::new(StatusCode::FORBIDDEN).number(PRODUCER_EPOCH, epoch)
        }
        Refusal::TooManyForks => conflict(),
        Refusal::Gone => Reply::new(StatusCode::GONE),
        Refusal::EpochStartsLate | Refusal::BeyondRecord | Refusal::ForkTooDeep => {
            Reply::new(StatusCode::BAD_REQUEST)
        }
        Refusal::ProducerGap { expected, received } => conflict()
            .number(PRODUCER_EXPECTED_SEQ, expected)
            .number(PRODUCER_RECEIVED_SEQ, received),
        Refusal::Trimmed { first } | Refusal::Lost { next: first, .. } => {
            Reply::new(StatusCode::GONE).offset(FRESHET_FIRST_OFFSET, first)
        }
        Refusal::BeyondTail { next } => {
            Reply::new(StatusCode::BAD_REQUEST).offset(STREAM_NEXT_OFFSET, next)
        }
        Refusal::Overloaded(shortage) => retry(StatusCode::TOO_MANY_REQUESTS, "refused")
            .fixed(FRESHET_REFUSAL_REASON, shortage.name()),
        Refusal::Unavailable => retry(StatusCode::SERVICE_UNAVAILABLE, "refused"),
        Refusal::StoreFull => retry(StatusCode::INSUFFICIENT_STORAGE, "refused"),
        Refusal::Unknown => retry(StatusCode::SERVICE_UNAVAILABLE, "unknown"),
        Refusal::Damaged(_) => Reply::new(StatusCode::INTERNAL_SERVER_ERROR),
    }
}
