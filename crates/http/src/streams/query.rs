//! The query strings of a read and of a trim.

use freshet_core::batch::check_op;
use freshet_core::stream::{Op, Paging, Start};
use freshet_core::{Offset, Seq};

use super::cursor::EchoedCursor;
use super::format::ReadFormat;
use crate::error::ApiError;
use crate::notation;

/// The start that `offset=now` asks for: the end of the stream.
pub const NOW: Start = Start::Last(0);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ReadQuery {
    pub from: Start,
    /// Whether `from` is an offset that an event has given within a character.
    pub is_within_character: bool,
    pub live: Option<LiveMode>,
    pub format: ReadFormat,
    /// A long-poll has only a limit.
    pub paging: Option<Paging>,
    /// The `Stream-Cursor` that the client was given last.
    pub cursor: EchoedCursor,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LiveMode {
    LongPoll,
    Sse,
}

impl ReadQuery {
    pub fn parse(query: &str) -> Result<Self, ApiError> {
        let mut from = None;
        let mut is_within_character = false;
        let mut live = None;
        let mut cursor = EchoedCursor::default();
        let mut paging = None::<Paging>;
        let mut format = ReadFormat::Plain;
        for pair in query.split('&') {
            let (key, value) = pair.split_once('=').unwrap_or((pair, ""));
            is_within_character |= key == "offset" && Offset::is_marked(value);
            let repeated = match key {
                "offset" | "last" | "since" => from.replace(start(key, value)?).is_some(),
                "live" => live.replace(mode(value)?).is_some(),
                "limit" | "max_bytes" | "before" | "until" | "backwards" => {
                    set_paging(paging.get_or_insert_default(), key, value)?
                }
                "cursor" => {
                    cursor = EchoedCursor::parse(value);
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
                    "give one of offset, last and since, and every other parameter only once",
                ));
            }
        }
        if live.is_some() && from.is_none() {
            return Err(ApiError::bad_request(
                "give a live read an offset: -1 for the start, or now",
            ));
        }
        let from = from.unwrap_or(Start::Oldest);
        match (paging, live) {
            (None, _) => {}
            (Some(paging), None) => check_op(&Op::page(from, paging))?,
            (Some(paging), Some(LiveMode::LongPoll))
                if paging == (Paging { limit: paging.limit, ..Paging::default() }) => {}
            (Some(_), Some(_)) => {
                return Err(ApiError::bad_request(
                    "a live read takes no before, until, max_bytes or backwards; of limits, none with live=sse",
                ));
            }
        }
        Ok(Self { from, is_within_character, live, format, paging, cursor })
    }
}

/// Sets one field, and returns whether it had been set before.
fn set_paging(paging: &mut Paging, key: &str, value: &str) -> Result<bool, ApiError> {
    let value = notation::unescape(value)?;
    let number = || notation::number(key, value.as_bytes());
    Ok(match key {
        "limit" => paging.limit.replace(notation::limit(key, number()?)?).is_some(),
        "max_bytes" => paging.max_bytes.replace(notation::limit(key, number()?)?).is_some(),
        "until" => paging.until.replace(notation::time(key, value.as_bytes())?).is_some(),
        "before" if value.contains('_') => {
            paging.before.replace(notation::offset("`before`", value.as_bytes())?).is_some()
        }
        "before" => paging.before.replace(Seq(number()?).into()).is_some(),
        _ => {
            let backwards = value.parse();
            let backwards =
                backwards.map_err(|_| ApiError::bad_request("set backwards to true or false"))?;
            std::mem::replace(&mut paging.backwards, backwards)
        }
    })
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
