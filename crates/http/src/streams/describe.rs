//! A stream's state as response headers, with which a create, a HEAD, a claim, a PATCH and a trim are answered.

use freshet_core::stream::{Expiry, Info};
use http::StatusCode;
use http::header::CACHE_CONTROL;

use crate::header::*;
use crate::notation;
use crate::response::ResponseBuilder;

pub fn describe(status: StatusCode, info: &Info) -> ResponseBuilder {
    let response = ResponseBuilder::new(status)
        .static_header(CACHE_CONTROL, "no-store")
        .content_type(&info.settings.content_type)
        .offset(STREAM_NEXT_OFFSET, info.offset(info.next))
        .offset(FRESHET_FIRST_OFFSET, info.offset(info.first))
        .number(FRESHET_STREAM_EPOCH, info.epoch.0)
        .text(FRESHET_STREAM_ID, info.id.to_string())
        .flag(STREAM_CLOSED, info.closed);
    let response = match info.settings.retention {
        Some(retention) if retention.keep_last() > 0 => response
            .number(FRESHET_RETENTION, retention.as_secs())
            .number(FRESHET_KEEP_LAST, retention.keep_last().into()),
        Some(retention) => response.number(FRESHET_RETENTION, retention.as_secs()),
        None => response,
    };
    let response = match &info.activity {
        Some(activity) => response
            .number(FRESHET_BYTES, activity.bytes)
            .text(FRESHET_CHANGED_AT, notation::write_time(activity.changed)),
        None => response,
    };
    match info.settings.expiry {
        Expiry::Never => response,
        Expiry::Idle { seconds } => response.number(STREAM_TTL, seconds),
        Expiry::At(time) => response.text(STREAM_EXPIRES_AT, notation::write_time(time)),
    }
}
