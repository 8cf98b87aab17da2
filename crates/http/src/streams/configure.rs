//! `PATCH /v1/stream/{name}`: changes a stream's expiry, retention or metadata.

use freshet_core::batch::check_op;
use freshet_core::stream::{Configure, Expiry, Op, Retention};

use super::write::WriteHeaders;
use crate::error::ApiError;
use crate::notation;

/// The value of a header that removes its setting.
const NONE: &[u8] = b"none";

pub fn parse(fields: &WriteHeaders, has_meta: bool) -> Result<Op, ApiError> {
    let expiry = match (fields.ttl, fields.expires_at) {
        (None, None) => None,
        (Some(NONE) | None, Some(NONE) | None) => Some(Expiry::Never),
        _ => Some(fields.expiry()?),
    };
    let number = |what, text| (text != NONE).then(|| notation::number(what, text)).transpose();
    let retention = fields.retention.map(|text| {
        let retention = notation::retention(number("Freshet-Retention", text)?, None)?;
        Ok::<_, ApiError>(retention.map(Retention::seconds))
    });
    let keep_last = fields
        .keep_last
        .map(|text| notation::keep_last(number("Freshet-Keep-Last", text)?.unwrap_or(0)));
    let stream = fields.stream_id.map(|text| notation::stream_id("Freshet-Stream-Id", text));
    let change = Configure {
        stream: stream.transpose()?,
        expiry,
        retention: retention.transpose()?,
        keep_last: keep_last.transpose()?,
    };
    let op =
        notation::configure(change, fields.ttl.is_some(), fields.expires_at.is_some(), has_meta);
    check_op(&op)?;
    Ok(op)
}
