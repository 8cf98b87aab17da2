//! Whether an answer is right.
//!
//! Each stream has one producer, which sends its records in order. So the number that each must get
//! is known, and there is exactly one right content for a stream.

use std::ops::Range;

use crate::content::{Content, Framing, claimed_number};

/// A duplicate must state its original's numbers if it is among this many latest appends.
const REMEMBERED_APPENDS: u64 = 32;

/// An answer that breaks a promise or the protocol.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum Wrong {
    #[error("record {found} came where record {expected} was due")]
    Skipped { expected: u64, found: u64 },
    #[error("record {found} came again where record {expected} was due")]
    Repeated { expected: u64, found: u64 },
    #[error("record {0} does not have the bytes that were sent")]
    Altered(u64),
    #[error("the records end at {end}, but the next offset is given as {stated}")]
    Offset { end: u64, stated: u64 },
    #[error("a read reached {end}, but only {sent} records were sent")]
    Invented { end: u64, sent: u64 },
    #[error("a read was up to date at {end}, but began after {acknowledged} were acknowledged")]
    Stale { end: u64, acknowledged: u64 },
    #[error("a read said closed at {0}, where the stream was not closed")]
    Closed(u64),
    #[error("a read was up to date and open, but began after the stream was closed")]
    Reopened,
    #[error("append {counter} was acknowledged as {ack:?}")]
    Numbered { counter: u64, ack: Ack },
    #[error("append {counter} was accepted in stream epoch {epoch}, after one in {earlier}")]
    Epoch { counter: u64, epoch: u64, earlier: u64 },
    #[error("{0}")]
    Protocol(String),
    #[error("gave up waiting: {0}")]
    Stuck(String),
}

/// What a stream's writer knows at one moment.
#[derive(Clone, Copy, Debug, Default)]
pub struct Known {
    /// No record at or past this number has been sent.
    pub sent: u64,
    /// Every record below this number is durable.
    pub acknowledged: u64,
    /// The highest stream epoch in any acknowledgement.
    pub stream_epoch: u64,
    pub close_sent: bool,
    pub close_acknowledged: bool,
}

/// What the answer to an append states.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Ack {
    pub duplicate: bool,
    pub first: Option<u64>,
    pub count: Option<u64>,
    pub next: Option<u64>,
    pub stream_epoch: Option<u64>,
}

impl Ack {
    /// Judges the answer by what was known `before` the request and is known `now`.
    pub fn check(self, records: Range<u64>, before: Known, now: Known) -> Result<(), Wrong> {
        let Range { start: counter, end } = records;
        let numbers = (self.first, self.count, self.next);
        let numbered = numbers == (Some(counter), Some(end - counter), Some(end));
        let forgotten = numbers == (None, None, None) && now.sent - counter > REMEMBERED_APPENDS;
        match self.stream_epoch {
            _ if self.duplicate && (numbered || forgotten) => Ok(()),
            Some(epoch) if numbered && epoch >= before.stream_epoch => Ok(()),
            Some(epoch) if numbered => {
                Err(Wrong::Epoch { counter, epoch, earlier: before.stream_epoch })
            }
            _ => Err(Wrong::Numbered { counter, ack: self }),
        }
    }
}

/// Where a read says that it has left the reader.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Position {
    pub next: u64,
    pub up_to_date: bool,
    pub closed: bool,
}

impl Position {
    /// Judges the position by what was known `before` the request and is known `now`.
    pub fn check(self, before: Known, now: Known) -> Result<(), Wrong> {
        let end = self.next;
        if end > now.sent {
            Err(Wrong::Invented { end, sent: now.sent })
        } else if self.closed && !(now.close_sent && end == now.sent) {
            Err(Wrong::Closed(end))
        } else if self.up_to_date && end < before.acknowledged {
            Err(Wrong::Stale { end, acknowledged: before.acknowledged })
        } else if self.up_to_date && !self.closed && before.close_acknowledged {
            Err(Wrong::Reopened)
        } else {
            Ok(())
        }
    }
}

/// Checks that `body` is exactly the records in the `stated` range.
pub fn records(
    content: Content,
    framing: Framing,
    stated: Range<u64>,
    body: &[u8],
) -> Result<(), Wrong> {
    let Range { start, end: stated_end } = stated;
    let (mut expected, mut rest, mut record) = (start, body, Vec::new());
    if framing == Framing::Json && !body.is_empty() {
        let elements = body.strip_prefix(b"[").and_then(|rest| rest.strip_suffix(b"]"));
        rest = elements.ok_or(Wrong::Altered(start))?;
    }
    while !rest.is_empty() {
        if framing == Framing::Json && expected > start {
            rest = rest.strip_prefix(b",").ok_or(Wrong::Altered(expected))?;
        }
        rest = after_record(content, expected, rest, &mut record)?;
        expected += 1;
    }
    if expected != stated_end {
        return Err(Wrong::Offset { end: expected, stated: stated_end });
    }
    Ok(())
}

/// The same for records that come one by one.
pub fn separate_records<'a>(
    content: Content,
    stated: Range<u64>,
    records: impl Iterator<Item = &'a [u8]>,
) -> Result<(), Wrong> {
    let (mut end, mut scratch) = (stated.start, Vec::new());
    for record in records {
        if !after_record(content, end, record, &mut scratch)?.is_empty() {
            return Err(Wrong::Altered(end));
        }
        end += 1;
    }
    if end == stated.end { Ok(()) } else { Err(Wrong::Offset { end, stated: stated.end }) }
}

/// Checks that `bytes` begin with the `expected` record, and returns the rest of them.
fn after_record<'a>(
    content: Content,
    expected: u64,
    bytes: &'a [u8],
    scratch: &mut Vec<u8>,
) -> Result<&'a [u8], Wrong> {
    scratch.clear();
    content.write(expected, scratch);
    bytes.strip_prefix(scratch.as_slice()).ok_or_else(|| match claimed_number(bytes) {
        Some(found) if found > expected => Wrong::Skipped { expected, found },
        Some(found) if found < expected => Wrong::Repeated { expected, found },
        _ => Wrong::Altered(expected),
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Sizes;

    fn content() -> Content {
        Content::new(7, 7, Sizes::Small)
    }

    fn body(numbers: &[u64]) -> Vec<u8> {
        numbers.iter().flat_map(|&number| content().record(number)).collect()
    }

    fn read_5_to_8(body: &[u8]) -> Result<(), Wrong> {
        records(content(), Framing::Text, 5..8, body)
    }

    fn known(acknowledged: u64, sent: u64) -> Known {
        Known { sent, acknowledged, stream_epoch: 3, ..Known::default() }
    }

    #[test]
    fn the_right_records_pass() {
        assert_eq!(read_5_to_8(&body(&[5, 6, 7])), Ok(()));
    }

    #[test]
    fn a_lost_record_is_caught_in_the_middle_and_at_the_end() {
        assert_eq!(read_5_to_8(&body(&[5, 7])), Err(Wrong::Skipped { expected: 6, found: 7 }));
        assert_eq!(read_5_to_8(&body(&[5, 6])), Err(Wrong::Offset { end: 7, stated: 8 }));
    }

    #[test]
    fn a_repeated_record_is_caught() {
        assert_eq!(read_5_to_8(&body(&[5, 6, 6])), Err(Wrong::Repeated { expected: 7, found: 6 }));
    }

    #[test]
    fn reordered_records_are_caught() {
        assert_eq!(read_5_to_8(&body(&[5, 7, 6])), Err(Wrong::Skipped { expected: 6, found: 7 }));
    }

    #[test]
    fn any_altered_or_missing_byte_is_caught() {
        let array = Framing::Json.body(content(), 5..8);
        for (framing, right) in [(Framing::Text, body(&[5, 6, 7])), (Framing::Json, array)] {
            let read = |body: &[u8]| records(content(), framing, 5..8, body);
            assert_eq!(read(&right), Ok(()));
            for at in 0..right.len() {
                let mut altered = right.clone();
                altered[at] ^= 1;
                assert!(read(&altered).is_err(), "altered at {at}");
                assert!(read(&right[..at]).is_err(), "cut at {at}");
            }
        }
    }

    #[test]
    fn separate_records_are_held_to_their_numbers_and_their_bounds() {
        let read = |records: &[&[u64]]| {
            let records = Vec::from_iter(records.iter().map(|numbers| body(numbers)));
            separate_records(content(), 5..7, records.iter().map(Vec::as_slice))
        };
        assert_eq!(read(&[&[5], &[6]]), Ok(()));
        assert_eq!(read(&[&[5, 6]]), Err(Wrong::Altered(5)));
        assert_eq!(read(&[&[5]]), Err(Wrong::Offset { end: 6, stated: 7 }));
        assert_eq!(read(&[&[5], &[7]]), Err(Wrong::Skipped { expected: 6, found: 7 }));
    }

    #[test]
    fn another_streams_record_is_caught() {
        let foreign = Content::new(7, 8, Sizes::Small).record(5);
        assert_eq!(records(content(), Framing::Text, 5..6, &foreign), Err(Wrong::Altered(5)));
    }

    #[test]
    fn a_read_must_reach_what_was_acknowledged_before_it_and_not_pass_what_was_sent() {
        let read = |next| {
            Position { next, up_to_date: true, closed: false }.check(known(5, 6), known(8, 9))
        };
        assert_eq!(read(4), Err(Wrong::Stale { end: 4, acknowledged: 5 }));
        assert_eq!((read(5), read(9)), (Ok(()), Ok(())));
        assert_eq!(read(10), Err(Wrong::Invented { end: 10, sent: 9 }));
    }

    #[test]
    fn a_stream_reads_as_closed_exactly_where_and_when_it_was_closed() {
        let open = known(5, 5);
        let shut = Known { close_sent: true, close_acknowledged: true, ..open };
        let at = |next, closed| Position { next, up_to_date: true, closed };
        assert_eq!(at(5, true).check(shut, shut), Ok(()));
        assert_eq!(at(5, true).check(open, open), Err(Wrong::Closed(5)));
        assert_eq!(at(4, true).check(shut, shut), Err(Wrong::Closed(4)));
        assert_eq!(at(5, false).check(shut, shut), Err(Wrong::Reopened));
    }

    #[test]
    fn an_acknowledgement_must_state_its_own_numbers_and_a_current_epoch() {
        let (first, count, next, stream_epoch) = (Some(5), Some(1), Some(6), Some(3));
        let right = Ack { duplicate: false, first, count, next, stream_epoch };
        assert_eq!(right.check(5..6, known(5, 6), known(5, 9)), Ok(()));
        for wrong in [
            Ack { first: Some(6), next: Some(7), ..right },
            Ack { first: Some(6), next: Some(7), duplicate: true, ..right },
            Ack { count: Some(2), ..right },
            Ack { next: Some(9), ..right },
            Ack { stream_epoch: None, ..right },
            Ack { stream_epoch: Some(2), ..right },
        ] {
            assert!(wrong.check(5..6, known(5, 6), known(5, 9)).is_err(), "{wrong:?}");
        }
    }

    #[test]
    fn only_an_old_duplicate_may_go_without_numbers() {
        let ack = Ack { duplicate: true, first: None, count: None, next: None, stream_epoch: None };
        assert!(ack.check(0..1, known(0, 1), known(0, 32)).is_err());
        assert!(ack.check(0..1, known(0, 1), known(0, 33)).is_ok());
        assert!(Ack { duplicate: false, ..ack }.check(0..1, known(0, 1), known(0, 33)).is_err());
    }
}
