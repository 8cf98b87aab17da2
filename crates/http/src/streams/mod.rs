//! The Durable Streams protocol, at `/v1/stream/{name}`, and the listing and erasure of streams.
//!
//! A request is handled in two steps. `parse` validates the path and headers before any of the body
//! is read. Then `respond` reads the body, calls the node and builds the response.

mod append;
mod create;
mod cursor;
mod describe;
mod erasure;
mod fork;
pub mod format;
mod list;
mod path;
mod query;
mod read;
mod sse;
mod write;

use std::sync::Arc;

use freshet_admission::cost;
use freshet_core::stream::{Answer, Op, Terms};
use freshet_core::{Offset, StreamName};
use freshet_node::Node;
use http::request::Parts;
use http::{Method, StatusCode};

pub use self::create::location;
pub use self::erasure::ErasureRequest;
pub use self::list::ListStreamsRequest;
pub use self::path::name_in;
use self::write::WriteHeaders;
use crate::auth::{Access, Right};
use crate::error::ApiError;
use crate::notation;
use crate::response::ResponseBuilder;
use crate::transport::{RequestContext, Upload};

/// The methods that a stream's path takes.
pub const METHODS: &str = "GET, HEAD, POST, PUT, DELETE, OPTIONS";

/// A validated and authorized request for one stream, without its body.
pub struct StreamRequest {
    name: StreamName,
    operation: StreamOperation,
}

enum StreamOperation {
    Create(create::CreateRequest),
    Append(append::AppendRequest),
    Read(read::ReadRequest),
    Inspect,
    Trim { before: Offset },
    Delete,
}

impl StreamRequest {
    /// Parses a request. `name` is what [`name_in`] found in its path.
    pub fn parse(
        name: &str,
        head: &Parts,
        access: &Access,
        is_encrypted: bool,
    ) -> Result<Self, ApiError> {
        let name = StreamName::new(&notation::unescape(name)?).map_err(ApiError::bad_request)?;
        access.may(right_needed_for(head), &name)?;
        let operation = match head.method {
            Method::POST => {
                let fields = WriteHeaders::of(&head.headers)?;
                StreamOperation::Append(append::AppendRequest::parse(&name, &fields, access)?)
            }
            Method::GET => StreamOperation::Read(read::ReadRequest::parse(head)?),
            Method::PUT => StreamOperation::Create(create::CreateRequest::parse(
                &name,
                head,
                access,
                is_encrypted,
            )?),
            Method::HEAD => StreamOperation::Inspect,
            Method::DELETE => match head.uri.query() {
                Some(query) => StreamOperation::Trim { before: query::trim_point(query)? },
                None => StreamOperation::Delete,
            },
            _ => return Err(ApiError::MethodNotAllowed { allowed: METHODS }),
        };
        Ok(Self { name, operation })
    }

    pub async fn respond(
        self,
        upload: Upload,
        access: &Access,
        node: &Node,
        context: &Arc<RequestContext>,
    ) -> Result<ResponseBuilder, ApiError> {
        let (op, offset) = match self.operation {
            StreamOperation::Create(create) => {
                return create.respond(self.name, upload, access, node, context).await;
            }
            StreamOperation::Append(append) => {
                return append.respond(self.name, upload, access, node, context).await;
            }
            StreamOperation::Read(read) => {
                upload.ignore(cost::REQUEST, context).await;
                return read.respond(self.name, access, node, context).await;
            }
            StreamOperation::Inspect => (Op::Inspect, None),
            StreamOperation::Trim { before } => (Op::Trim { before: before.seq }, Some(before)),
            StreamOperation::Delete => (Op::Delete, None),
        };
        let status = if op.is_change() { StatusCode::NO_CONTENT } else { StatusCode::OK };
        // A body of undeclared length may say what to trim, and then the stream must not be deleted.
        upload.read(0, context).await?;
        access.check_unexpired()?;
        let streams = node.streams(context.requester());
        match streams.call_conditional(self.name, op, Terms::requiring(offset)).await? {
            Answer::Found(info) => Ok(describe::describe(status, &info)),
            Answer::Deleted => Ok(ResponseBuilder::new(status)),
            _ => Err(ApiError::unexpected_answer()),
        }
    }
}

fn right_needed_for(head: &Parts) -> Right {
    match head.method {
        Method::POST => Right::Append,
        Method::PUT if head.headers.contains_key("stream-forked-from") => Right::Fork,
        Method::PUT => Right::Append,
        Method::DELETE if head.uri.query().is_some() => Right::Trim,
        Method::DELETE => Right::Delete,
        _ if head.method.is_safe() => Right::Read,
        _ => Right::Write,
    }
}
