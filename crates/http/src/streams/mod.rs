//! The Durable Streams protocol, at `/v1/stream/{name}`, and the listing and erasure of streams.
//!
//! A request is handled in two steps. `parse` validates the path and headers before any of the body
//! is read. Appends, creates and live reads then go to a [turn](crate::turn), which makes their calls, and comes
//! back here for their responses. For the other requests, `respond` reads the body, calls the node and builds the response.

mod append;
mod change;
mod claim;
mod configure;
mod create;
mod cursor;
mod describe;
mod edges;
mod erasure;
mod fork;
pub mod format;
mod list;
mod live;
mod query;
mod read;
mod sse;
mod text;
mod undo;
pub mod view;
mod write;

use std::sync::Arc;

use freshet_admission::cost;
use freshet_core::StreamName;
use freshet_core::stream::{Answer, Op, ProducerId, Terms};
use freshet_door::framing::{Head, Name};
use freshet_node::{Node, RefusedStreams};
use http::{Method, StatusCode};

pub use self::change::{ChangeReply, ChangeRequest};
pub use self::erasure::ErasureRequest;
pub use self::list::ListStreamsRequest;
pub use self::live::LiveRead;
pub use self::sse::{EventWriter, SSE_COMMENT};
pub use self::text::has_no_news;
pub use self::undo::UndoRequest;
use self::write::WriteHeaders;
use crate::auth::{Access, Right};
use crate::error::ApiError;
use crate::handler::{RequestContext, Upload};
use crate::notation;
use crate::response::ResponseBuilder;
pub use freshet_request::stream_path::name_in;

/// The methods that a stream's path takes.
pub const METHODS: &str = "GET, HEAD, POST, PUT, PATCH, DELETE, OPTIONS";

/// A validated and authorized request for one stream, without its body.
pub enum StreamRequest {
    Change(StreamName, ChangeRequest),
    Live(StreamName, LiveRead),
    Ordinary(OrdinaryRequest),
}

/// A request for one stream that has an ordinary handler.
pub struct OrdinaryRequest {
    name: StreamName,
    operation: StreamOperation,
}

enum StreamOperation {
    Fork(create::ForkRequest),
    Read(read::ReadRequest),
    /// An op that takes no body.
    Bare(Box<(Op, Terms)>),
}

impl StreamOperation {
    fn bare(op: Op, terms: Terms) -> Self {
        Self::Bare(Box::new((op, terms)))
    }
}

impl StreamRequest {
    /// Parses a request. `name` is what [`name_in`] found in its path.
    pub fn parse(
        name: &str,
        head: &Head,
        access: &Access,
        is_encrypted: bool,
    ) -> Result<Self, ApiError> {
        let name = StreamName::new(&notation::unescape(name)?).map_err(ApiError::bad_request)?;
        access.may(right_needed_for(head), &name)?;
        let operation = match *head.method() {
            Method::POST => {
                let fields = WriteHeaders::of(head)?;
                match claim::parse(&fields)? {
                    Some(claim) => StreamOperation::bare(claim, fields.last_deletion()?.into()),
                    None => {
                        let append = append::AppendRequest::parse(&name, &fields, access)?;
                        return Ok(Self::Change(name, ChangeRequest::Append(append)));
                    }
                }
            }
            Method::PATCH => {
                let fields = WriteHeaders::of(head)?;
                let annotate = fields.annotate(&name, access)?;
                let op = configure::parse(&fields, annotate.is_some())?;
                StreamOperation::bare(op, Terms { annotate, ..fields.last_deletion()?.into() })
            }
            Method::GET => match read::ReadRequest::parse(head)? {
                read if read.query.live.is_none() => StreamOperation::Read(read),
                read => return Ok(Self::Live(name, LiveRead::new(read, head)?)),
            },
            Method::PUT => match create::PutRequest::parse(&name, head, access, is_encrypted)? {
                create::PutRequest::Fork(fork) => StreamOperation::Fork(fork),
                create::PutRequest::Create(create) => {
                    return Ok(Self::Change(name, ChangeRequest::Create(create)));
                }
            },
            Method::HEAD => StreamOperation::bare(Op::Inspect, Terms::default()),
            Method::DELETE => {
                let (op, terms) = match head.query().map(query::trim_point).transpose()? {
                    Some(before) => (
                        Op::Trim { before: before.first_needed() },
                        Terms::requiring(Some(before.boundary)),
                    ),
                    None => (Op::Delete, Terms::default()),
                };
                let last_deletion = WriteHeaders::of(head)?.last_deletion()?;
                StreamOperation::bare(op, Terms { last_deletion, ..terms })
            }
            _ => return Err(ApiError::MethodNotAllowed { allowed: METHODS }),
        };
        if let StreamOperation::Bare(call) = &operation {
            access.may_perform(&name, &call.0)?;
        }
        Ok(Self::Ordinary(OrdinaryRequest { name, operation }))
    }
}

impl OrdinaryRequest {
    /// The stream whose TTL the request would renew.
    pub fn used_stream(&self) -> RefusedStreams {
        let only_inspects =
            matches!(&self.operation, StreamOperation::Bare(call) if !call.0.is_change());
        if only_inspects { RefusedStreams::None } else { RefusedStreams::One(self.name.clone()) }
    }

    pub async fn respond(
        self,
        upload: Upload,
        access: &Access,
        node: &Node,
        context: &Arc<RequestContext>,
    ) -> Result<ResponseBuilder, ApiError> {
        let (op, mut terms) = match self.operation {
            StreamOperation::Fork(fork) => {
                return Box::pin(fork.respond(self.name, upload, access, node, context)).await;
            }
            StreamOperation::Read(read) => {
                upload.ignore(cost::REQUEST, context).await;
                return Box::pin(read.respond(self.name, node, context)).await;
            }
            StreamOperation::Bare(call) => *call,
        };
        let status = if op.is_change() { StatusCode::NO_CONTENT } else { StatusCode::OK };
        // A body of undeclared length may say what to trim, and then the stream must not be deleted.
        upload.read(0, context).await?;
        access.check_current().await?;
        access.sign_deletion(&op, &mut terms);
        let streams = node.streams(context.requester());
        let (outcome, tag) = streams.call_conditional(self.name, op, terms).tagged().await;
        match outcome.map_err(|refusal| ApiError::Refused(refusal, tag))? {
            Answer::Claimed { epoch, info } => Ok(describe::describe(StatusCode::OK, &info)
                .text(Name::ProducerId, ProducerId::of_claims(info.id).as_str())
                .number(Name::ProducerEpoch, epoch)),
            Answer::Found(info) => Ok(describe::describe(status, &info)),
            Answer::Deleted => Ok(ResponseBuilder::new(status)),
            Answer::DeletedForGood(why) => {
                Ok(ResponseBuilder::new(status).text(Name::FreshetNotKept, why.name()))
            }
            _ => Err(ApiError::unexpected_answer()),
        }
    }
}

fn right_needed_for(head: &Head) -> Right {
    match *head.method() {
        Method::POST => Right::Append,
        Method::PUT if head.contains(Name::StreamForkedFrom) => Right::Fork,
        Method::PUT => Right::Append,
        Method::PATCH if head.contains(Name::FreshetMeta) => Right::Append,
        Method::PATCH => Right::Trim,
        Method::DELETE if head.query().is_some() => Right::Trim,
        Method::DELETE => Right::Delete,
        _ if head.method().is_safe() => Right::Read,
        _ => Right::Write,
    }
}
