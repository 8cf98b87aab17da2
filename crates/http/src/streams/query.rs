//! The query strings of a read and of a trim.

use freshet_core::Offset;
use freshet_core::stream::Start;

use super::format::ReadFormat;
use crate::error::ApiError;
use crate::notation;

/// The start that `offset=now` asks for: the end of the stream.
pub const NOW: Start = Start::Last(0);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ReadQuery {
    pub from: Start,
    pub live: Option<LiveMode>,
    pub format: ReadFormat,
    /// The most records in the response.
    pub limit: Option<u64>,
    /// The `Stream-Cursor` that the client was given last.
    pub cursor: Option<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LiveMode {
    LongPoll,
    Sse,
}

impl ReadQuery {
    pub fn parse(query: &str) -> Result<Self, ApiError> {
        let mut from = None;
        let mut live = None;
        let mut cursor = None;
        let mut limit = None;
        let mut format = ReadFormat::Plain;
        for pair in query.split('&') {
            let (key, value) = pair.split_once('=').unwrap_or((pair, ""));
            let repeated = match key {
                "offset" | "last" | "since" => from.replace(start(key, value)?).is_some(),
                "live" => live.replace(mode(value)?).is_some(),
                "limit" => limit.replace(notation::number(key, value.as_bytes())?).is_some(),
                "cursor" => {
                    // Cursors are opaque to clients, and another server's may look different.
                    cursor = value.parse().ok();
                    false
                }
                "format" if value == "records" => {
                    format = ReadFormat::Records;
                    false
                }
                "format" => {
                    return Err(ApiError::bad_request("set format to records, or leave it out"));
                }
                _ => false,
            };
            if repeated {
                return Err(ApiError::bad_request(
                    "give one of offset, last and since, and live and limit only once",
                ));
            }
        }
        if live.is_some() && from.is_none() {
            return Err(ApiError::bad_request(
                "give a live read an offset: -1 for the start, or now",
            ));
        }
        if limit.is_some_and(|limit| limit == 0 || live == Some(LiveMode::Sse)) {
            return Err(ApiError::bad_request(
                "give a limit of at least 1, and none with live=sse",
            ));
        }
        Ok(Self { from: from.unwrap_or(Start::Oldest), live, format, limit, cursor })
    }
}

fn start(key: &str, value: &str) -> Result<Start, ApiError> {
    match (key, notation::unescape(value)?.as_bytes()) {
        ("last", count) => notation::number(key, count).map(Start::Last),
        ("since", time) => notation::time(key, time).map(Start::Time),
        (_, b"-1") => Ok(Start::Oldest),
        (_, b"now") => Ok(NOW),
        (_, offset) => {
            notation::offset("`offset`, unless it is -1 or now", offset).map(Start::from)
        }
    }
}

fn mode(value: &str) -> Result<LiveMode, ApiError> {
    match value {
        "long-poll" => Ok(LiveMode::LongPoll),
        "sse" => Ok(LiveMode::Sse),
        _ => Err(ApiError::bad_request("set live to long-poll or sse")),
    }
}

/// Parses the offset of a trim. A DELETE with any other query is an error, so a misspelt trim does
/// not delete the stream.
pub fn trim_point(query: &str) -> Result<Offset, ApiError> {
    let advice = "use ?before=<offset> to trim the stream, or no query at all to delete it";
    let offset = query.strip_prefix("before=").ok_or_else(|| ApiError::bad_request(advice))?;
    notation::offset("`before`", notation::unescape(offset)?.as_bytes())
}
