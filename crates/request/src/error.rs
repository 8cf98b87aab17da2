//! The errors of both ports, and the status and headers that each is answered with.

use std::fmt::Display;
use std::time::Duration;

use axum::response::IntoResponse;
use freshet_admission::{MIN_RETRY_AFTER_S, Patience};
use freshet_core::BadHeaders;
use freshet_core::StreamTag;
use freshet_core::batch::Invalid;
use freshet_core::feed::FeedError;
use freshet_core::stream::{Refusal, Shortage};
use freshet_core::view::ViewError;
use freshet_door::framing::Name;
use http::{Response, StatusCode};

use crate::response::{ResponseBody, ResponseBuilder};
use crate::timing::RETRY_AFTER_S;

/// Why a request has failed.
#[derive(Debug, PartialEq, Eq)]
pub enum ApiError {
    /// The HTTP layer rejected the request. The message says what to change.
    Status(StatusCode, String),
    /// The path does not take this method. `allowed` is the value of the `Allow` header.
    MethodNotAllowed { allowed: &'static str },
    /// The node refused the operation. The tag makes offsets of the refusal's numbers.
    Refused(Refusal, StreamTag),
    /// The token's subject has reached its limit on this `unit`, and would have had to wait so long.
    OverLimit { unit: &'static str, wait: Duration },
    /// There is no memory for the request to wait in. The response has no body, since an overloaded node sends very many.
    QueueFull { retry_after_s: u32 },
}

impl ApiError {
    pub fn new(status: StatusCode, message: impl Display) -> Self {
        Self::Status(status, message.to_string())
    }

    pub fn bad_request(message: impl Display) -> Self {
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

    pub fn unavailable(message: impl Display) -> Self {
        Self::new(StatusCode::SERVICE_UNAVAILABLE, message)
    }

    /// The error for an answer of the wrong kind. It may have come from a peer, so it is no reason
    /// to panic.
    pub fn unexpected_answer() -> Self {
        Self::new(StatusCode::INTERNAL_SERVER_ERROR, "the stream's owner answered another question")
    }

    /// Says in the message which item of a batch call the error is about.
    pub fn at_item(self, index: usize) -> Self {
        match self {
            Self::Status(status, advice) => {
                Self::new(status, format_args!("item {index}: {advice}"))
            }
            other => other,
        }
    }

    /// The wait that the response asks for in its `Retry-After`, if it has one.
    pub fn retry_after(&self) -> Option<Duration> {
        use Refusal::{Overloaded, StoreFull, Unavailable, Unknown};
        let seconds = match self {
            Self::OverLimit { wait, .. } => Patience::GivesUp.retry_after_s(*wait).into(),
            Self::QueueFull { retry_after_s } => (*retry_after_s).into(),
            Self::Refused(Overloaded(_) | Unavailable | StoreFull | Unknown, _) => {
                MIN_RETRY_AFTER_S.into()
            }
            Self::Refused(..) | Self::Status(..) | Self::MethodNotAllowed { .. } => return None,
        };
        Some(Duration::from_secs(seconds))
    }
}

impl From<Refusal> for ApiError {
    fn from(refusal: Refusal) -> Self {
        Self::Refused(refusal, StreamTag::unknown())
    }
}

impl From<Invalid> for ApiError {
    fn from(invalid: Invalid) -> Self {
        match invalid {
            Invalid::RecordTooLarge(_)
            | Invalid::AppendTooLarge
            | Invalid::Headers(BadHeaders::TooLarge) => Self::too_large(invalid),
            _ => Self::bad_request(invalid),
        }
    }
}

impl From<FeedError> for ApiError {
    fn from(error: FeedError) -> Self {
        match error {
            FeedError::BadPosition | FeedError::BadWorker | FeedError::BadParking => {
                Self::bad_request(error)
            }
            FeedError::NotThisGroup | FeedError::GroupFull | FeedError::ParkingFull => {
                Self::conflict(error)
            }
            FeedError::Refused(refusal) => refusal.into(),
        }
    }
}

impl From<ViewError> for ApiError {
    fn from(error: ViewError) -> Self {
        match error {
            ViewError::TooManyToOrder => Self::bad_request(error),
            ViewError::Refused(refusal) => refusal.into(),
        }
    }
}

impl From<ApiError> for ResponseBuilder {
    fn from(error: ApiError) -> Self {
        let retry_after_s = error.retry_after().unwrap_or_default().as_secs();
        let (response, message) = match error {
            ApiError::MethodNotAllowed { allowed } => {
                let response = ResponseBuilder::new(StatusCode::METHOD_NOT_ALLOWED)
                    .static_header(Name::Allow, allowed);
                (response, format!("use a method that this path takes: {allowed}"))
            }
            ApiError::Status(status @ StatusCode::UNAUTHORIZED, message) => (
                ResponseBuilder::new(status).static_header(Name::WwwAuthenticate, "Bearer"),
                message,
            ),
            ApiError::Status(status, message) => (ResponseBuilder::new(status), message),
            ApiError::OverLimit { unit, .. } => {
                let response = ResponseBuilder::new(StatusCode::TOO_MANY_REQUESTS)
                    .number(Name::RetryAfter, retry_after_s)
                    .static_header(Name::FreshetOutcome, "refused")
                    .static_header(Name::FreshetRefusalReason, "limit")
                    .refused_for(Some("limit"));
                (response, format!("the token's subject is at its limit on {unit}"))
            }
            ApiError::QueueFull { .. } => {
                return ResponseBuilder::new(StatusCode::TOO_MANY_REQUESTS)
                    .number(Name::RetryAfter, retry_after_s)
                    .static_header(Name::FreshetOutcome, "refused")
                    .static_header(Name::FreshetRefusalReason, Shortage::Memory.name())
                    .refused_for(freshet_metrics::count_refusal(&Refusal::Overloaded(
                        Shortage::Memory,
                    )));
            }
            ApiError::Refused(refusal, tag) => {
                let reason = freshet_metrics::count_refusal(&refusal);
                (response_for(&refusal, tag).refused_for(reason), refusal.to_string())
            }
        };
        response
            .static_header(Name::ContentType, "text/plain; charset=utf-8")
            // Caches may keep a 404 or a 410 by default, and would then hide a stream that is
            // created later.
            .static_header(Name::CacheControl, "no-store")
            .body(message + "\n")
    }
}

impl IntoResponse for ApiError {
    fn into_response(self) -> axum::response::Response {
        Response::<ResponseBody>::from(ResponseBuilder::from(self)).map(|content| match content {
            ResponseBody::Full(words) => words.into(),
            _ => unreachable!("an error has a body of one line"),
        })
    }
}

/// The status and headers of a refusal.
fn response_for(refusal: &Refusal, tag: StreamTag) -> ResponseBuilder {
    let conflict = || ResponseBuilder::new(StatusCode::CONFLICT);
    // The header tells a stream's absence from a proxy's lack of a route.
    let absent =
        |status| ResponseBuilder::new(status).static_header(Name::FreshetOutcome, "refused");
    let retry = |status, outcome| {
        ResponseBuilder::new(status)
            .static_header(Name::RetryAfter, RETRY_AFTER_S)
            .static_header(Name::FreshetOutcome, outcome)
    };
    match *refusal {
        Refusal::NotFound | Refusal::OtherStream => absent(StatusCode::NOT_FOUND),
        Refusal::Exists | Refusal::WrongContentType { .. } | Refusal::WriterSeqRegressed => {
            conflict()
        }
        Refusal::Closed { next } => {
            conflict().flag(Name::StreamClosed, true).offset(Name::StreamNextOffset, tag.at(next))
        }
        Refusal::NotNext { next } => ResponseBuilder::new(StatusCode::PRECONDITION_FAILED)
            .offset(Name::StreamNextOffset, tag.at(next)),
        Refusal::DeletedSince { last_deletion } => {
            ResponseBuilder::new(StatusCode::PRECONDITION_FAILED)
                .text(Name::FreshetLastDeletion, last_deletion.to_string())
        }
        Refusal::StaleProducer { epoch } => {
            ResponseBuilder::new(StatusCode::FORBIDDEN).number(Name::ProducerEpoch, epoch)
        }
        Refusal::TooManyForks
        | Refusal::TimeStepped
        | Refusal::NoRetention
        | Refusal::NotFinalised => conflict(),
        Refusal::Unpinned { id } => ResponseBuilder::new(StatusCode::PRECONDITION_REQUIRED)
            .text(Name::FreshetStreamId, id.to_string()),
        Refusal::KeyReused => ResponseBuilder::new(StatusCode::UNPROCESSABLE_ENTITY),
        Refusal::Gone => absent(StatusCode::GONE),
        Refusal::EpochStartsLate
        | Refusal::BeyondRecord
        | Refusal::ForkTooDeep
        | Refusal::MetaTooLarge => ResponseBuilder::new(StatusCode::BAD_REQUEST),
        Refusal::ProducerGap { expected, received } => conflict()
            .number(Name::ProducerExpectedSeq, expected)
            .number(Name::ProducerReceivedSeq, received),
        Refusal::Trimmed { first } => {
            absent(StatusCode::GONE).offset(Name::FreshetFirstOffset, tag.at(first))
        }
        Refusal::Lost { first, next } => absent(StatusCode::GONE)
            .offset(Name::FreshetFirstOffset, tag.at(next))
            .offset(Name::FreshetPageOffset, tag.at(first)),
        Refusal::BeyondTail { next } => ResponseBuilder::new(StatusCode::BAD_REQUEST)
            .offset(Name::StreamNextOffset, tag.at(next)),
        Refusal::Overloaded(shortage) => retry(StatusCode::TOO_MANY_REQUESTS, "refused")
            .static_header(Name::FreshetRefusalReason, shortage.name()),
        Refusal::Unavailable => retry(StatusCode::SERVICE_UNAVAILABLE, "refused"),
        Refusal::StoreFull => retry(StatusCode::INSUFFICIENT_STORAGE, "refused"),
        Refusal::Unknown => retry(StatusCode::SERVICE_UNAVAILABLE, "unknown"),
        Refusal::Damaged(_) => ResponseBuilder::new(StatusCode::INTERNAL_SERVER_ERROR),
    }
}
