//! `PUT /v1/stream/{name}`: creates a stream, or forks another.

use freshet_core::stream::fork::Fork;
use freshet_core::stream::{Answer, Create, Op, Outcome, Refusal, Settings, Terms};
use freshet_core::{Bodies, StreamName, StreamTag};
use freshet_door::framing::{Head, Name};
use freshet_node::Node;
use freshet_request::stream_path::location;
use http::StatusCode;

use super::describe::describe;
use super::fork;
use super::write::WriteHeaders;
use crate::auth::Access;
use crate::error::ApiError;
use crate::handler::{RequestContext, Upload};
use crate::records;
use crate::response::ResponseBuilder;

/// The parsed headers of a `PUT`.
pub enum PutRequest {
    Create(CreateRequest),
    Fork(ForkRequest),
}

pub struct CreateRequest {
    settings: Settings,
    closed: bool,
    terms: Terms,
    location: Vec<u8>,
}

pub struct ForkRequest {
    fork: Box<Fork>,
    location: Vec<u8>,
}

impl PutRequest {
    pub fn parse(
        name: &StreamName,
        head: &Head,
        access: &Access,
        is_encrypted: bool,
    ) -> Result<Self, ApiError> {
        let fields = WriteHeaders::of(head)?;
        if fields.creates()? == Some(false) {
            return Err(ApiError::bad_request("a PUT creates its stream, despite Freshet-Create"));
        }
        let content_type = fields.content_type().transpose()?.unwrap_or_default();
        let settings =
            Settings { content_type, expiry: fields.expiry()?, retention: fields.retention()? };
        access.may_create_with(name, &settings)?;
        let annotate = fields.annotate(name, access)?;
        let terms = Terms { annotate, ..fields.last_deletion()?.into() };
        let (closed, location) = (fields.closes(), location(head, is_encrypted));
        Ok(match fork::parse(&fields, access)? {
            Some(fork) => Self::Fork(ForkRequest { fork, location }),
            None => Self::Create(CreateRequest { settings, closed, terms, location }),
        })
    }
}

impl CreateRequest {
    /// The call that creates the stream with the body's records, and the stream's URL.
    pub fn into_call(
        self,
        body: &[u8],
        record_bytes: usize,
    ) -> Result<(Op, Terms, Vec<u8>), ApiError> {
        let Self { settings, closed, terms, location } = self;
        let bodies = records::split(body, &settings.content_type, record_bytes)?;
        Ok((Op::Create(Create { settings, bodies, closed }), terms, location))
    }
}

impl ForkRequest {
    /// Reads the body, and creates the fork. That takes several calls, and so an ordinary handler.
    pub async fn respond(
        self,
        name: StreamName,
        upload: Upload,
        access: &Access,
        node: &Node,
        context: &RequestContext,
    ) -> Result<ResponseBuilder, ApiError> {
        let body = upload.read(Bodies::MAX_APPEND_BYTES, context).await?;
        access.check_current().await?;
        let streams = node.streams(context.requester());
        let (outcome, tag) = fork::create(name, self.fork, body, access, streams, node).await?;
        response_to(outcome, tag, &self.location, true)
    }
}

pub fn response_to(
    outcome: Outcome,
    tag: StreamTag,
    location: &[u8],
    is_fork: bool,
) -> Result<ResponseBuilder, ApiError> {
    match outcome {
        Ok(Answer::Created(info)) if is_fork => {
            Ok(describe(StatusCode::CREATED, &info).text(Name::Location, location))
        }
        Ok(Answer::Created(info)) => Ok(describe(StatusCode::CREATED, &info)
            .text(Name::Location, location)
            .number(Name::FreshetFirstSeq, 0)
            .number(Name::FreshetRecordCount, info.next.0)),
        Ok(Answer::Found(info)) => Ok(describe(StatusCode::OK, &info)),
        Ok(_) => Err(ApiError::unexpected_answer()),
        // The protocol wants a 409, as for a stream that exists.
        Err(gone @ Refusal::Gone) => Ok(ResponseBuilder::from(ApiError::conflict(gone))
            .static_header(Name::FreshetRefusalReason, "gone")),
        Err(refusal) => Err(ApiError::Refused(refusal, tag)),
    }
}
