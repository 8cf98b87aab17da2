//! A stream's state as response headers, with which a create, a HEAD, a claim, a PATCH and a trim are answered.

use freshet_core::stream::{Expiry, Info};
use freshet_door::framing::Name;
use http::StatusCode;

use crate::notation;
use crate::response::ResponseBuilder;

pub fn describe(status: StatusCode, info: &Info) -> ResponseBuilder {
    let response = ResponseBuilder::new(status)
        .static_header(Name::CacheControl, "no-store")
        .content_type(&info.settings.content_type)
        .offset(Name::StreamNextOffset, info.offset(info.next))
        .offset(Name::FreshetFirstOffset, info.offset(info.first))
        .number(Name::FreshetStreamEpoch, info.epoch.0)
        .text(Name::FreshetStreamId, info.id.to_string())
        .flag(Name::StreamClosed, info.closed);
    let response = match info.settings.retention {
        Some(retention) if retention.keep_last() > 0 => response
            .number(Name::FreshetRetention, retention.as_secs())
            .number(Name::FreshetKeepLast, retention.keep_last().into()),
        Some(retention) => response.number(Name::FreshetRetention, retention.as_secs()),
        None => response,
    };
    let response = match &info.activity {
        Some(activity) => {
            let mut response = response
                .number(Name::FreshetBytes, activity.bytes)
                .text(Name::FreshetChangedAt, notation::write_time(activity.changed));
            if let Some(meta) = activity.annotations.meta.as_ref().filter(|it| !it.is_empty()) {
                response = response.text(Name::FreshetMeta, meta.to_ascii());
            }
            if let Some(snapshot) = activity.annotations.snapshot {
                response = response.offset(Name::FreshetSnapshotOffset, info.offset(snapshot));
            }
            response
        }
        None => response,
    };
    match info.settings.expiry {
        Expiry::Never => response,
        Expiry::Idle { seconds } => response.number(Name::StreamTtl, seconds),
        Expiry::At(time) => response.text(Name::StreamExpiresAt, notation::write_time(time)),
    }
}
