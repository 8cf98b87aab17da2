//! The query strings of a read and of a trim.

use freshet_core::batch::check_op;
use freshet_core::stream::{Op, Paging, Start};
use freshet_core::{MarkedOffset, Offset, OffsetMark, Seq};

use super::cursor::EchoedCursor;
use super::format::ReadFormat;
use crate::error::ApiError;
use crate::notation;

/// The start that `offset=now` asks for: the end of the stream.
pub const NOW: Start = Start::Last(0);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ReadQuery {
    pub from: Start,
    /// The offset that `from` stands for, with its mark.
    pub offset: Option<MarkedOffset>,
    /// The offset that ends the paging, with its mark.
    pub before: Option<MarkedOffset>,
    pub live: Option<LiveMode>,
    pub format: ReadFormat,
    /// A long-poll has only a limit.
    pub paging: Option<Paging>,
    /// The `Stream-Cursor` that the client was given last.
    pub cursor: EchoedCursor,
    /// Whether `offset` is from a `Last-Event-ID`.
    pub follows_event: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LiveMode {
    LongPoll,
    Sse,
}

impl ReadQuery {
    pub fn parse(query: &str) -> Result<Self, ApiError> {
        let mut from = None;
        let (mut offset, mut before) = (None, None);
        let mut live = None;
        let mut cursor = EchoedCursor::default();
        let mut paging = None::<Paging>;
        let mut format = ReadFormat::Plain;
        for pair in query.split('&') {
            let (key, value) = pair.split_once('=').unwrap_or((pair, ""));
            let repeated = match key {
                "offset" | "last" | "since" => {
                    let start;
                    (start, offset) = start_and_offset(key, value)?;
                    from.replace(start).is_some()
                }
                "before" => {
                    let end = end(value)?;
                    paging.get_or_insert_default().before = Some(end.boundary);
                    before.replace(end).is_some()
                }
                "live" => live.replace(mode(value)?).is_some(),
                "limit" | "max_bytes" | "until" | "backwards" => {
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
        Ok(Self { from, offset, before, live, format, paging, cursor, follows_event: false })
    }

    /// Refuses offsets from which the format cannot go on.
    pub fn check_marks(&self) -> Result<(), ApiError> {
        if self.format == ReadFormat::Records {
            for offset in self.offset.into_iter().chain(self.before) {
                offset.between_records().map_err(ApiError::bad_request)?;
            }
        }
        Ok(())
    }

    /// The mark of the read's offset, for a chunk that begins at `start`.
    pub fn mark_at(&self, start: Seq) -> OffsetMark {
        self.offset
            .filter(|it| it.boundary.seq == start)
            .map_or(OffsetMark::AtBoundary, |it| it.mark)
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
        _ => {
            let backwards = value.parse();
            let backwards =
                backwards.map_err(|_| ApiError::bad_request("set backwards to true or false"))?;
            std::mem::replace(&mut paging.backwards, backwards)
        }
    })
}

fn start_and_offset(key: &str, value: &str) -> Result<(Start, Option<MarkedOffset>), ApiError> {
    Ok(match (key, notation::unescape(value)?.as_bytes()) {
        ("last", count) => (Start::Last(notation::number(key, count)?), None),
        ("since", time) => (Start::Time(notation::time(key, time)?), None),
        (_, b"-1") => (Start::Oldest, None),
        (_, b"snapshot") => (Start::Snapshot, None),
        (_, b"now") => (NOW, None),
        (_, offset) => {
            let offset = notation::offset("`offset`, unless it is -1, now or snapshot", offset)?;
            (offset.boundary.into(), Some(offset))
        }
    })
}

fn end(value: &str) -> Result<MarkedOffset, ApiError> {
    match notation::unescape(value)?.as_bytes() {
        offset if offset.contains(&b'_') => notation::offset("`before`", offset),
        number => Ok(Offset::from(Seq(notation::number("before", number)?)).into()),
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
pub fn trim_point(query: &str) -> Result<MarkedOffset, ApiError> {
    let advice = "use ?before=<offset> to trim the stream, or no query at all to delete it";
    let offset = query.strip_prefix("before=").ok_or_else(|| ApiError::bad_request(advice))?;
    notation::offset("`before`", notation::unescape(offset)?.as_bytes())
}
