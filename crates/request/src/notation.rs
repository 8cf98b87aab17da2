//! Parses the offsets, numbers and times in headers and query strings, with errors that say what to
//! send instead.

use std::borrow::Cow;
use std::num::NonZeroU64;

use freshet_core::batch::MAX_NUMBER;
use freshet_core::cluster::Moment;
use freshet_core::rfc3339;
use freshet_core::stream::{Configure, Expiry, ExpiryKind, Op, Retention};
use freshet_core::{LogicalTime, MarkedOffset, StreamId, Timestamp};

use crate::error::ApiError;

/// Parses an offset. `what` names the header or parameter, for the error message.
pub fn offset(what: &str, text: &[u8]) -> Result<MarkedOffset, ApiError> {
    let offset = String::from_utf8_lossy(text).parse();
    offset.map_err(|error| ApiError::bad_request(format_args!("{what}: {error}")))
}

pub fn last_deletion(what: &str, text: &[u8]) -> Result<LogicalTime, ApiError> {
    str::from_utf8(text).ok().and_then(LogicalTime::parse).ok_or_else(|| {
        ApiError::bad_request(format_args!("give {what} as a node has written it, or 0.0 at first"))
    })
}

pub fn stream_id(what: &str, text: &[u8]) -> Result<StreamId, ApiError> {
    str::from_utf8(text).ok().and_then(StreamId::parse).ok_or_else(|| {
        ApiError::bad_request(format_args!("give {what} as a node has written it, such as 3.17"))
    })
}

/// Checks a limit on a page.
pub fn limit(what: &str, number: u64) -> Result<NonZeroU64, ApiError> {
    NonZeroU64::new(number)
        .ok_or_else(|| ApiError::bad_request(format_args!("give a {what} of at least 1")))
}

/// Checks the number of last records to keep.
pub fn keep_last(number: u64) -> Result<u32, ApiError> {
    number.try_into().map_err(|_| {
        ApiError::bad_request(format_args!("keep at most the last {} records", u32::MAX))
    })
}

/// Checks the retention of a new stream, with the number of last records that it spares.
pub fn retention(seconds: Option<u64>, last: Option<u64>) -> Result<Option<Retention>, ApiError> {
    let last = keep_last(last.unwrap_or(0))?;
    match seconds.map(Retention::from_secs).transpose().map_err(ApiError::bad_request)? {
        None if last > 0 => Err(ApiError::bad_request(
            "give a retention too, which spares the last records; with one of 1 s, only those are kept",
        )),
        retention => Ok(retention.map(|it| it.keeping_last(last))),
    }
}

/// The op for a `change` whose request names the TTL, the fixed expiry, both or neither. To remove one leaves the other.
pub fn configure(change: Configure, names_ttl: bool, names_expires_at: bool, has_meta: bool) -> Op {
    if has_meta && change == (Configure { stream: change.stream, ..Configure::default() }) {
        return Op::Annotate { stream: change.stream };
    }
    match (change.expiry, names_ttl, names_expires_at) {
        (Some(Expiry::Never), true, false) => Op::ConfigureOnly(ExpiryKind::Idle, change),
        (Some(Expiry::Never), false, true) => Op::ConfigureOnly(ExpiryKind::At, change),
        _ => Op::Configure(change),
    }
}

/// Parses a whole number, which has only one accepted spelling.
pub fn number(what: &str, text: &[u8]) -> Result<u64, ApiError> {
    let plain = !matches!(text, [] | [b'0', _, ..] | [b'+', ..]);
    let number = str::from_utf8(text).ok().and_then(|text| text.parse().ok());
    number.filter(|&number| plain && number <= MAX_NUMBER).ok_or_else(|| {
        ApiError::bad_request(format_args!(
            "give {what} a whole number below 2^53, with no sign and no leading zeros"
        ))
    })
}

/// Parses an RFC 3339 time.
pub fn time(what: &str, text: &[u8]) -> Result<Timestamp, ApiError> {
    rfc3339::parse(text).ok_or_else(|| {
        ApiError::bad_request(format_args!(
            "give {what} an RFC 3339 time, such as 2030-01-31T12:00:00Z"
        ))
    })
}

pub fn write_time(time: Timestamp) -> String {
    rfc3339::write(time)
}

/// Parses what [`write_moment`] has written.
pub fn moment(what: &str, text: &[u8]) -> Result<Moment, ApiError> {
    let mut parts = text.splitn(2, |&byte| byte == b';').map(|part| time(what, part));
    let mut next = || parts.next().unwrap_or(Ok(Timestamp(0)));
    Ok(Moment { time: next()?, last_step: next()? })
}

/// A time, and after a semicolon its last step, if the cluster's time has ever made one.
pub fn write_moment(Moment { time, last_step }: Moment) -> String {
    match last_step {
        Timestamp(0) => write_time(time),
        _ => format!("{};{}", write_time(time), write_time(last_step)),
    }
}

/// Undoes percent-encoding. A `+` is not turned into a space, since times have one before their
/// zone.
pub fn unescape(text: &str) -> Result<Cow<'_, str>, ApiError> {
    if !text.contains('%') {
        return Ok(text.into());
    }
    percent_encoding::percent_decode_str(text)
        .decode_utf8()
        .map_err(|_| ApiError::bad_request("percent-encode the URL as UTF-8"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_number_has_one_spelling() {
        assert_eq!(number("n", b"0"), Ok(0));
        assert_eq!(number("n", b"9007199254740991"), Ok(MAX_NUMBER));
        for text in ["", "01", "+1", "-1", "1.0", "1e3", "9007199254740992", &"9".repeat(30)] {
            assert!(number("n", text.as_bytes()).is_err(), "{text}");
        }
    }

    #[test]
    fn a_time_is_the_same_in_every_zone_and_needs_one() {
        let noon = time("t", b"2030-01-31T14:00:00.250+02:00").unwrap();
        assert_eq!(write_time(noon), "2030-01-31T12:00:00.250Z");
        assert!(time("t", b"2030-01-31T12:00:00").is_err());
    }

    #[test]
    fn the_last_time_of_the_year_9999_is_accepted_in_every_zone() {
        for zone in ["Z", "+00:00", "-08:00"] {
            let last = time("t", format!("9999-12-31T23:59:59.9999999{zone}").as_bytes()).unwrap();
            assert_eq!(write_time(last), "9999-12-31T23:59:59.999Z");
        }
    }
}
