//! The log buckets, which imitate the directory buckets of S3 Express One Zone: they are fast, list in
//! no order, and take only the credentials of a session.
//!
//! This follows Amazon's documentation, and has never been compared with the service.

use std::time::{Duration, SystemTime};

use axum::extract::Request;
use axum::response::{IntoResponse, Response};
use clap::builder::{PossibleValuesParser, TypedValueParser};
use http::StatusCode;

use crate::Latency;

/// The names of the log buckets. Each has conditions and counts of its own.
pub const LOG_BUCKETS: [&str; 3] = ["log--az0--x-s3", "log--az1--x-s3", "log--az2--x-s3"];
const SESSION_LIFETIME: Duration = Duration::from_secs(5 * 60);

/// Which log buckets a cluster uses.
#[derive(Clone, Copy, Debug, PartialEq, clap::Args)]
pub struct LogStores {
    /// Keep the write-ahead log in this many fast buckets, and not in the main store.
    #[arg(long, value_name = "N", default_value = "0")]
    #[arg(value_parser = Self::count_parser())]
    pub log_stores: usize,
    /// Time per request to those, as for --latency. Their other conditions are the main store's.
    #[arg(long, value_name = "LATENCY", default_value_t = Self::default().log_latency)]
    pub log_latency: Latency,
}

impl Default for LogStores {
    fn default() -> Self {
        Self { log_stores: 0, log_latency: Latency::LogNormal { median_ms: 5.0, p99_ms: 12.0 } }
    }
}

impl LogStores {
    pub fn count_parser() -> impl TypedValueParser<Value = usize> {
        PossibleValuesParser::new(["0", "1", "3"]).try_map(|count| count.parse())
    }

    /// The flag for `freshet serve`, if it needs one.
    pub fn node_flag(&self) -> Option<String> {
        let urls =
            Vec::from_iter(LOG_BUCKETS[..self.log_stores].iter().map(|it| format!("s3://{it}")));
        (!urls.is_empty()).then(|| format!("--log-store={}", urls.join(",")))
    }
}

/// Answers a request for a session, and refuses any other that has no current session. A session's
/// token is the second at which it expires.
pub(super) fn check_session(request: &Request) -> Option<Response> {
    let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
    if request.uri().query() == Some("session") {
        let session = format!(
            "<CreateSessionResult><Credentials><SessionToken>{}</SessionToken>\
             <SecretAccessKey>secret</SecretAccessKey><AccessKeyId>session</AccessKeyId>\
             <Expiration>{}</Expiration></Credentials></CreateSessionResult>",
            (now + SESSION_LIFETIME).as_secs(),
            humantime::format_rfc3339_seconds(SystemTime::UNIX_EPOCH + now + SESSION_LIFETIME)
        );
        return Some(session.into_response());
    }
    let token = request.headers().get("x-amz-s3session-token");
    let expiry = token.and_then(|token| token.to_str().ok()?.parse().ok());
    let is_current = expiry.is_some_and(|expiry| now < Duration::from_secs(expiry));
    (!is_current).then(|| (StatusCode::FORBIDDEN, "create a session").into_response())
}
