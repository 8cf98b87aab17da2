//! `PUT /v1/stream/{name}`: creates a stream, or forks another.

use freshet_core::StreamName;
use freshet_core::stream::fork::Fork;
use freshet_core::stream::{Answer, Create, Op, Refusal, Settings, Terms};
use freshet_door::framing::{Head, Name};
use freshet_node::Node;
use http::StatusCode;

use super::describe::describe;
use super::fork;
use super::write::{WriteHeaders, receive};
use crate::auth::Access;
use crate::error::ApiError;
use crate::handler::{RequestContext, Upload};
use crate::held::refuse_if_held;
use crate::records;
use crate::response::ResponseBuilder;

/// The parsed headers of a create.
pub struct CreateRequest {
    settings: Settings,
    closed: bool,
    terms: Terms,
    location: Vec<u8>,
    fork: Option<Box<Fork>>,
}

impl CreateRequest {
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
        Ok(Self {
            settings,
            closed: fields.closes(),
            terms: Terms {
                annotate: fields.annotate(name, access)?,
                ..fields.last_deletion()?.into()
            },
            location: location(head, is_encrypted),
            fork: fork::parse(&fields, access)?,
        })
    }

    pub async fn respond(
        self,
        name: StreamName,
        upload: Upload,
        access: &Access,
        node: &Node,
        context: &RequestContext,
    ) -> Result<ResponseBuilder, ApiError> {
        let Self { settings, closed, terms, location, fork } = self;
        let is_fork = fork.is_some();
        let streams = node.streams(context.requester());
        let body = receive(upload, access, context).await?;
        if terms.last_deletion.is_none() {
            refuse_if_held(node, context)?;
        }
        let (outcome, tag) = match fork {
            // Boxed, so that no other request's future has to make room for it.
            Some(fork) => Box::pin(fork::create(name, fork, body, access, streams, node)).await?,
            None => {
                let bodies =
                    records::split(&body, &settings.content_type, node.config().max_record_bytes)?;
                drop(body);
                let create = Op::Create(Create { settings, bodies, closed });
                streams.call_conditional(name, create, terms).tagged().await
            }
        };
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
}

/// The request's URL, as for the `Location` header. It uses the host that the client asked for, which
/// behind a load balancer is not this node's own.
pub fn location(head: &Head, is_encrypted: bool) -> Vec<u8> {
    let path = head.path().as_bytes();
    let Some(host) = head.authority().map(str::as_bytes).or_else(|| head.get(Name::Host)) else {
        return path.to_vec();
    };
    // Only HTTP/2 has a scheme in its requests.
    let secure =
        is_encrypted || head.is_https() || head.get(Name::XForwardedProto) == Some(b"https");
    [if secure { b"https://" } else { &b"http://"[..] }, host, path].concat()
}
