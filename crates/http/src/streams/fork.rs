//! A PUT that forks another stream.

use freshet_core::stream::fork::Fork;
use freshet_core::stream::{Answer, Expiry, Op, Outcome, Refusal};
use freshet_core::{StreamName, StreamTag};
use freshet_node::{Node, Streams};

use super::name_in;
use super::write::WriteHeaders;
use crate::auth::{Access, Right};
use crate::error::ApiError;
use crate::handler::ReceivedBody;
use crate::{notation, records};

/// Parses the headers that ask for a fork, if there are any. The body's records are added by
/// [`create`].
pub fn parse(fields: &WriteHeaders, access: &Access) -> Result<Option<Box<Fork>>, ApiError> {
    let (source, offset, sub_offset) = match fields.fork {
        [None, None, None] => return Ok(None),
        [None, ..] => return Err(ApiError::bad_request("name the source in Stream-Forked-From")),
        [Some(source), offset, sub_offset] => (source, offset, sub_offset),
    };
    let source = source_name(source)?;
    access.may(Right::Read, &source)?;
    // A fork keeps its source's records and name from being removed, which no mere reader may do.
    access.may(Right::Fork, &source)?;
    let sub_offset = sub_offset.map(|text| notation::number("Stream-Fork-Sub-Offset", text));
    let offset = offset.map(|text| notation::offset("Stream-Fork-Offset", text)).transpose()?;
    // The fork inherits the bytes that an event has held back, so the marked offset goes on in it.
    let offset = offset.map(|offset| offset.boundary);
    Ok(Some(Box::new(Fork {
        offset: offset.map(|offset| offset.seq),
        tag: offset.map_or(StreamTag::ANY, |offset| offset.tag),
        sub_offset: sub_offset.transpose()?.unwrap_or(0),
        content_type: fields.content_type().transpose()?,
        expiry: Some(fields.expiry()?).filter(|expiry| *expiry != Expiry::Never),
        retention: fields.retention()?,
        closed: fields.closes(),
        meta: fields.meta()?,
        last_deletion: fields.last_deletion()?,
        ..Fork::of(source)
    })))
}

fn source_name(path: &[u8]) -> Result<StreamName, ApiError> {
    let name = str::from_utf8(path).ok().and_then(name_in);
    let advice = "give Stream-Forked-From the source's path, such as /v1/stream/chat";
    let name = name.ok_or_else(|| ApiError::bad_request(advice))?;
    StreamName::new(&notation::unescape(name)?).map_err(ApiError::bad_request)
}

/// Creates the fork, with the body's records after those that it inherits. Also gives the source's tag.
pub async fn create(
    name: StreamName,
    mut fork: Box<Fork>,
    body: ReceivedBody,
    access: &Access,
    streams: Streams<'_>,
    node: &Node,
) -> Result<(Outcome, StreamTag), ApiError> {
    let may_inherit_anything =
        [Right::Delete, Right::Trim].into_iter().all(|right| access.may(right, &name).is_ok());
    // A body without a `Content-Type` is split into records by the source's type.
    let needs_type = !body.is_empty() && fork.content_type.is_none();
    if needs_type || !may_inherit_anything {
        let source = match inspect_source(&name, &fork.source, streams).await {
            Ok(Answer::Found(info)) => info.settings,
            Ok(_) => return Err(ApiError::unexpected_answer()),
            Err(refusal) => return Ok((Err(refusal), StreamTag::unknown())),
        };
        access.may_create_with(&name, &source)?;
        if needs_type {
            fork.content_type = Some(source.content_type.clone());
        }
        fork.source_settings = Some(source);
    }
    if let Some(content_type) = fork.content_type.as_ref().filter(|_| !body.is_empty()) {
        fork.bodies = records::split(&body, content_type, node.config().max_record_bytes)?;
    }
    drop(body);
    Ok(streams.fork_tagged(name, *fork).await)
}

/// Inspects the source, to learn its settings. A retried request may find the source deleted
/// since the first attempt. The fork is then inspected instead, since it has inherited them.
async fn inspect_source(fork: &StreamName, source: &StreamName, streams: Streams<'_>) -> Outcome {
    match streams.call(source.clone(), Op::Inspect).await {
        Err(Refusal::Gone) => match streams.call(fork.clone(), Op::Inspect).await {
            Err(Refusal::NotFound) => Err(Refusal::Gone),
            outcome => outcome,
        },
        outcome => outcome,
    }
}
