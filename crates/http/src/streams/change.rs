//! Creates and appends.

use freshet_core::StreamName;
use freshet_core::stream::fork::Fork;
use freshet_core::stream::{Ack, Answer, Append, Create, Expiry, Info, Op, Refusal, Settings};
use freshet_node::Node;
use http::header::{CACHE_CONTROL, HOST, LOCATION};
use http::request::Parts;
use http::{HeaderValue, StatusCode};

use super::write::WriteHeaders;
use super::{fork, receive, unexpected_answer};
use crate::auth::Access;
use crate::error::ApiError;
use crate::header::*;
use crate::response::ResponseBuilder;
use crate::transport::{RequestContext, Upload};
use crate::{notation, records};

/// A PUT, but for its body.
pub struct CreateRequest {
    settings: Settings,
    closed: bool,
    location: Vec<u8>,
    fork: Option<Box<Fork>>,
}

impl CreateRequest {
    pub fn parse(head: &Parts, access: &Access, is_encrypted: bool) -> Result<Self, ApiError> {
        let fields = WriteHeaders::of(&head.headers)?;
        let content_type = fields.content_type().transpose()?.unwrap_or_default();
        let settings =
            Settings { content_type, expiry: fields.expiry()?, retention: fields.retention()? };
        Ok(Self {
            settings,
            closed: fields.closes(),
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
        let Self { settings, closed, location, fork } = self;
        let (is_fork, streams) = (fork.is_some(), node.streams(context.requester()));
        let body = receive(upload, access, context).await?;
        let outcome = match fork {
            // Boxed, so that no other request's future has to make room for it.
            Some(fork) => Box::pin(fork::create(name, fork, body, streams, node)).await?,
            None => {
                let bodies =
                    records::split(&body, &settings.content_type, node.config().max_record_bytes)?;
                drop(body);
                streams.call(name, Op::Create(Create { settings, bodies, closed })).await
            }
        };
        match outcome {
            Ok(Answer::Created(info)) if is_fork => {
                Ok(describe(StatusCode::CREATED, &info).text(LOCATION, location))
            }
            Ok(Answer::Created(info)) => Ok(describe(StatusCode::CREATED, &info)
                .text(LOCATION, location)
                .number(FRESHET_FIRST_SEQ, 0)
                .number(FRESHET_RECORD_COUNT, info.next.0)),
            Ok(Answer::Found(info)) => Ok(describe(StatusCode::OK, &info)),
            Ok(_) => Err(unexpected_answer()),
            Err(gone @ Refusal::Gone) => Err(ApiError::conflict(gone)),
            Err(refusal) => Err(refusal.into()),
        }
    }
}

/// The URL as the client wrote it, which behind a load balancer is not this node's own.
fn location(head: &Parts, is_encrypted: bool) -> Vec<u8> {
    let header = |name| head.headers.get(name).map(HeaderValue::as_bytes);
    let path = head.uri.path().as_bytes();
    let authority = head.uri.authority().map(|authority| authority.as_str().as_bytes());
    let Some(host) = authority.or_else(|| header(HOST.as_str())) else { return path.to_vec() };
    // Only HTTP/2 has a scheme in its requests.
    let secure = is_encrypted
        || head.uri.scheme_str() == Some("https")
        || header("x-forwarded-proto") == Some(b"https");
    [if secure { b"https://" } else { &b"http://"[..] }, host, path].concat()
}

/// A stream's state, as headers.
pub fn describe(status: StatusCode, info: &Info) -> ResponseBuilder {
    let response = ResponseBuilder::new(status)
        .static_header(CACHE_CONTROL, "no-store")
        .content_type(&info.settings.content_type)
        .offset(STREAM_NEXT_OFFSET, info.next)
        .offset(FRESHET_FIRST_OFFSET, info.first)
        .number(FRESHET_STREAM_EPOCH, info.epoch.0)
        .flag(STREAM_CLOSED, info.closed);
    let response = match info.settings.retention {
        Some(retention) => response.number(FRESHET_RETENTION, retention.as_secs()),
        None => response,
    };
    match info.settings.expiry {
        Expiry::Never => response,
        Expiry::Idle { seconds } => response.number(STREAM_TTL, seconds),
        Expiry::At(time) => response.text(STREAM_EXPIRES_AT, notation::write_time(time)),
    }
}

/// A POST, but for its body.
pub struct AppendRequest {
    append: Append,
    /// Whether the request has a valid Content-Type. One that only closes needs none.
    has_content_type: bool,
}

impl AppendRequest {
    pub fn parse(fields: &WriteHeaders) -> Result<Self, ApiError> {
        if fields.fork != [None; 3] {
            return Err(ApiError::bad_request("fork a stream with PUT"));
        }
        let or_create = if fields.creates()? { Some(fields.expiry()?) } else { None };
        let content_type = match fields.content_type() {
            Some(Err(error)) if or_create.is_some() || !fields.closes() => return Err(error),
            content_type => content_type.and_then(Result::ok),
        };
        Ok(Self {
            has_content_type: content_type.is_some(),
            append: Append {
                content_type: content_type.unwrap_or_default(),
                bodies: Default::default(),
                stamp: fields.stamp()?,
                writer_seq: fields.writer_seq()?,
                if_next: fields.if_next()?,
                or_create,
                retention: fields.retention()?,
                close: fields.closes(),
            },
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
        let append = self
            .with_body(&receive(upload, access, context).await?, node.config().max_record_bytes)?;
        let producer_epoch = append.stamp.as_ref().map(|stamp| stamp.epoch);
        match node.streams(context.requester()).call(name, Op::Append(append)).await? {
            Answer::Appended(ack) => Ok(acknowledge(ack, producer_epoch)),
            _ => Err(unexpected_answer()),
        }
    }

    fn with_body(self, body: &[u8], record_bytes: usize) -> Result<Append, ApiError> {
        let Self { append, has_content_type } = self;
        match body {
            [] if append.close => Ok(append),
            [] => {
                Err(ApiError::bad_request("send a body to append, or Stream-Closed: true to close"))
            }
            _ if !has_content_type => {
                Err(ApiError::bad_request("send the stream's Content-Type with the body"))
            }
            _ => match records::split(body, &append.content_type, record_bytes)? {
                none if none.is_empty() => {
                    Err(ApiError::bad_request("put at least one value in the array"))
                }
                bodies => Ok(Append { bodies, ..append }),
            },
        }
    }
}

fn acknowledge(ack: Ack, producer_epoch: Option<u64>) -> ResponseBuilder {
    // A producer tells new records from a duplicate by the status. Everybody else gets 204.
    let stored = !ack.duplicate && ack.records.as_ref().is_some_and(|records| !records.is_empty());
    let status =
        if stored && producer_epoch.is_some() { StatusCode::OK } else { StatusCode::NO_CONTENT };
    let mut response = ResponseBuilder::new(status)
        .number(FRESHET_STREAM_EPOCH, ack.epoch.0)
        .flag(STREAM_CLOSED, ack.closed_at.is_some());
    if let Some(records) = ack.records {
        response = response
            .offset(STREAM_NEXT_OFFSET, records.end)
            .number(FRESHET_FIRST_SEQ, records.start.0)
            .number(FRESHET_RECORD_COUNT, records.end - records.start);
    }
    match producer_epoch.zip(ack.highest_counter) {
        Some((epoch, counter)) => {
            response.number(PRODUCER_EPOCH, epoch).number(PRODUCER_SEQ, counter)
        }
        None => response,
    }
}
