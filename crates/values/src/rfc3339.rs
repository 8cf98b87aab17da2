//! Times in the notation of RFC 3339, up to the end of the year 9999.
//!
//! `jiff::Timestamp` ends a day sooner, and so lacks the time that .NET and Python use for "never".

use jiff::SignedDuration;
use jiff::civil::DateTime;
use jiff::fmt::temporal::Pieces;

use crate::Timestamp;

const EPOCH: DateTime = DateTime::constant(1970, 1, 1, 0, 0, 0, 0);

/// The last time that the notation can state in UTC.
pub const LATEST: Timestamp = Timestamp(253_402_300_799_999);

/// Parses a time with its zone. One before 1970 or after [`LATEST`] gives that bound.
pub fn parse(text: impl AsRef<[u8]>) -> Option<Timestamp> {
    let pieces = Pieces::parse(&text).ok()?;
    let local = pieces.date().to_datetime(pieces.time()?).duration_since(EPOCH);
    let zone = SignedDuration::from_secs(pieces.to_numeric_offset()?.seconds().into());
    Some(Timestamp((local - zone).as_millis().clamp(0, LATEST.0.into()) as u64))
}

pub fn write(time: Timestamp) -> String {
    format!("{:.3}Z", EPOCH + SignedDuration::from_millis(time.min(LATEST).0 as i64))
}
