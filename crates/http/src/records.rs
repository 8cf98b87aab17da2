//! Splits a request's body into records, and joins records into a response's body.

use std::collections::BTreeMap;
use std::fmt;
use std::iter::once;

use bytes::Bytes;
use freshet_core::batch::Invalid;
use freshet_core::stream::{Chunk, ContentType, Op, Page};
use freshet_core::{BadHeaders, Bodies, Headers, Record, RecordTooLarge, Span};
use serde::Deserializer;
use serde::de::{SeqAccess, Visitor};
use smallvec::SmallVec;

use crate::error::ApiError;
use crate::json_text::{JsonText, unmarked};

/// The most records in one body. Without a limit, splitting an array of one-digit numbers would
/// take eight times its size in memory. The npm producer drops a batch that is refused, and by default
/// sends one when its values have 1 MiB, so it can have this many.
const MAX_RECORDS: usize = 1 << 20;
/// The most records in a response that gives each its own number or time. Without a limit, a full
/// chunk of the smallest records would grow twentyfold.
const MAX_NUMBERED_RECORDS: usize = 1 << 16;
/// The most bytes of records in such a response, whose escapes can double them. A fork that begins
/// inside a record can have twice as many in one span.
const MAX_NUMBERED_BYTES: usize = Bodies::MAX_RECORD_BYTES;
/// Records of this size on average are not copied into a response. Beside them, a slice of a
/// vectored write for each costs little time or memory.
const LARGE_RECORD_BYTES: usize = 8 << 10;
/// The longest JSON for one record's headers that is parsed. It leaves room for every character to
/// be escaped.
const MAX_HEADERS_JSON_BYTES: usize = 8 * Headers::MAX_BYTES;

/// Splits a body into records. A JSON array gives a record for each element. Any other body is one
/// record, unless it is empty, or is not JSON and is larger than `record_bytes`.
pub fn split(
    body: &[u8],
    content_type: &ContentType,
    record_bytes: usize,
) -> Result<Bodies, ApiError> {
    if body.is_empty() {
        return Ok(Bodies::default());
    }
    if !content_type.is_json() {
        return Bodies::new(&pieces(body, record_bytes, content_type.is_text()))
            .map_err(ApiError::too_large);
    }
    let values = json_values(unmarked(body)?)
        .map_err(|error| ApiError::bad_request(format_args!("send valid JSON: {error}")))?;
    if values.len() > MAX_RECORDS {
        return Err(ApiError::too_large(format_args!(
            "send at most {MAX_RECORDS} records at once"
        )));
    }
    for value in &values {
        RecordTooLarge::check(value.len(), record_bytes).map_err(ApiError::too_large)?;
    }
    Bodies::new(&values).map_err(ApiError::too_large)
}

/// Cuts a body into pieces of at most `piece_bytes`. Text in UTF-8 is cut between characters.
fn pieces(mut rest: &[u8], piece_bytes: usize, is_text: bool) -> SmallVec<[&[u8]; 1]> {
    let mut pieces = SmallVec::new();
    while rest.len() > piece_bytes {
        let begins_character = |&at: &usize| rest[at] & 0b1100_0000 != 0b1000_0000;
        let boundary = (1..=piece_bytes).rev().take(4).find(begins_character);
        let piece;
        (piece, rest) = rest.split_at(boundary.filter(|_| is_text).unwrap_or(piece_bytes));
        pieces.push(piece);
    }
    pieces.push(rest);
    pieces
}

/// Gives each record its headers. `array` is JSON, with an object or null for each record.
pub fn add_headers(bodies: &Bodies, array: &str) -> Result<Bodies, ApiError> {
    let advice = "give headers as an array, with an object of strings or null for each record";
    let objects = json_values(array.as_bytes()).unwrap_or_default();
    if !array.starts_with('[') || objects.len() as u64 != bodies.count() {
        return Err(ApiError::bad_request(advice));
    }
    let parse = |object: &&str| {
        if object.len() > MAX_HEADERS_JSON_BYTES {
            return Err(Invalid::from(BadHeaders::TooLarge).into());
        }
        let pairs: Option<BTreeMap<String, String>> =
            serde_json::from_str(object).map_err(|_| ApiError::bad_request(advice))?;
        Ok(Headers::new(pairs.unwrap_or_default()).map_err(Invalid::from)?)
    };
    let headers = objects.iter().map(parse).collect::<Result<Vec<_>, ApiError>>()?;
    let records = bodies.records().zip(&headers);
    let records = records.map(|(record, headers)| Record { headers: headers.borrowed(), ..record });
    Bodies::from_records(records).map_err(ApiError::too_large)
}

/// Refuses an op of a batch call if one of its records is larger than `record_bytes`.
pub fn check_sizes(op: &Op, record_bytes: usize) -> Result<(), ApiError> {
    op.records()
        .try_for_each(|record| RecordTooLarge::check(record.size(), record_bytes))
        .map_err(ApiError::too_large)
}

type Values<'a> = SmallVec<[&'a str; 8]>;

fn json_values(body: &[u8]) -> serde_json::Result<Values<'_>> {
    if body.trim_ascii_start().starts_with(b"[") {
        let mut parser = serde_json::Deserializer::from_slice(body);
        let values = parser.deserialize_seq(ArrayElements)?;
        parser.end().map(|()| values)
    } else {
        serde_json::from_slice::<JsonText<_>>(body).map(|value| smallvec::smallvec![value.text()])
    }
}

/// Collects the text of an array's elements without building their values. It keeps at most one
/// more than [`MAX_RECORDS`], which is enough to refuse the body.
struct ArrayElements;

impl<'a> Visitor<'a> for ArrayElements {
    type Value = Values<'a>;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("an array")
    }

    fn visit_seq<A: SeqAccess<'a>>(self, mut array: A) -> Result<Values<'a>, A::Error> {
        let mut values = Values::new();
        while let Some(value) = array.next_element::<JsonText<_>>()? {
            if values.len() == MAX_RECORDS {
                // Doubling for this last one would take 16 MiB more.
                values.reserve_exact(1);
            }
            if values.len() <= MAX_RECORDS {
                values.push(value.text());
            }
        }
        Ok(values)
    }
}

/// An upper bound on the size of what [`join`] makes of the chunk.
pub fn size(chunk: &Chunk) -> usize {
    // In a span each record has at least two bytes before it, which leaves room for the commas.
    "[]".len() + chunk.spans.iter().map(Span::bytes).sum::<usize>()
}

pub fn base64_size(record: &[u8]) -> usize {
    record.len().div_ceil(3) * 4
}

/// Truncates the chunk to [`MAX_NUMBERED_RECORDS`] and [`MAX_NUMBERED_BYTES`], and returns whether any
/// records were removed.
pub fn shorten(chunk: &mut Chunk) -> bool {
    let mut count = MAX_NUMBERED_RECORDS;
    if size(chunk) > MAX_NUMBERED_BYTES {
        let mut bytes = 0;
        let fitting = chunk.records().take(count).take_while(|record| {
            bytes += record.size();
            bytes <= MAX_NUMBERED_BYTES
        });
        count = fitting.count().max(1);
    }
    truncate(chunk, count as u64)
}

/// Whether [`shorten`] could change the chunk.
pub fn may_be_long(chunk: &Chunk) -> bool {
    size(chunk) > MAX_NUMBERED_BYTES || chunk.end() - chunk.start > MAX_NUMBERED_RECORDS as u64
}

/// Like [`shorten`], but keeps the records at the page's near end.
pub fn shorten_page(page: &mut Page) {
    page.shorten(MAX_NUMBERED_RECORDS as u64, MAX_NUMBERED_BYTES as u64);
}

/// Drops all but the chunk's first `count` records, and returns whether it had more.
pub fn truncate(chunk: &mut Chunk, count: u64) -> bool {
    let end = chunk.start + count;
    let is_long = chunk.end() > end;
    if is_long {
        chunk.spans = chunk.spans.drain(..).map_while(|span| span.ending_at(end)).collect();
    }
    is_long
}

/// The body of a plain read: JSON records as an array, and any others concatenated.
pub fn join(chunk: &Chunk) -> Bytes {
    let is_json = chunk.info.settings.content_type.is_json();
    // Only the length is charged to the client, so the buffer must have no spare capacity.
    let bytes: usize = chunk.bodies().map(|record| record.len() + usize::from(is_json)).sum();
    let mut body = Vec::with_capacity(if is_json { bytes.max(1) + 1 } else { bytes });
    if is_json {
        body.push(b'[');
        for (index, record) in chunk.bodies().enumerate() {
            body.extend((index > 0).then_some(b','));
            body.extend_from_slice(record);
        }
        body.push(b']');
    } else {
        chunk.bodies().for_each(|record| body.extend_from_slice(record));
    }
    body.into()
}

/// Whether the chunk's records are large enough to [`share`] instead of copying them. Records with
/// headers are never shared, since the response would keep those in memory without being charged.
pub fn are_large(chunk: &Chunk) -> bool {
    let count = (chunk.end() - chunk.start) as usize;
    size(chunk) / count.max(1) >= LARGE_RECORD_BYTES
        && chunk.records().all(|record| record.headers.is_empty())
}

/// The same bytes as [`join`] gives, in pieces that share the records' memory.
pub fn share(chunk: &Chunk) -> Vec<Bytes> {
    let is_json = chunk.info.settings.content_type.is_json();
    let [open, comma, close] = if is_json { ["[", ",", "]"] } else { [""; 3] };
    let records = chunk.spans.iter().flat_map(|Span { bodies, .. }| {
        bodies.iter().map(|record| bodies.packed().slice_ref(record))
    });
    let separated = records.flat_map(|record| [comma.into(), record]).skip(1);
    once(open.into()).chain(separated).chain(once(close.into())).collect()
}

#[cfg(test)]
pub mod testing {
    use freshet_core::stream::{Info, Settings};
    use freshet_core::{NodeEpoch, Seq, StreamEpoch, StreamId, Timestamp};
    use proptest::collection::vec;
    use proptest::prelude::*;
    use proptest::sample::select;

    use super::*;

    /// Chunks that grow the most when they are encoded: long numbers, short records, and escapes.
    pub fn awkward_chunk() -> impl Strategy<Value = Chunk> {
        let content_type = select(&["application/json", "text/plain", "image/png"]);
        let headers = vec(("\"{1,2}", "\"{0,200}"), 0..3);
        let record = (prop_oneof![Just(vec![]), headers], "[\x01\n\"1é]{0,40}|1|\x01{40}");
        (content_type, vec(record, 0..20)).prop_map(|(name, records)| {
            let (start, timestamp) = (Seq(u64::MAX - 100), Timestamp(u64::MAX));
            let settings =
                Settings { content_type: ContentType::new(name).unwrap(), ..Settings::default() };
            let id = StreamId { node: NodeEpoch(u64::MAX), serial: u64::MAX };
            let epoch = StreamEpoch(u64::MAX);
            let info = Info {
                salts: Default::default(),
                id,
                settings,
                first: start,
                next: start + 50,
                closed: false,
                epoch,
                activity: None,
            };
            let records = records.iter().map(|(headers, body)| Record {
                headers: Headers::new(headers.clone()).unwrap(),
                body: body.as_bytes(),
            });
            let bodies = Bodies::from_records(records).unwrap();
            Chunk { info, start, spans: vec![Span { first: start, timestamp, bodies }] }
        })
    }
}

#[cfg(test)]
mod tests {
    use freshet_core::{Seq, Timestamp};
    use http::StatusCode;
    use proptest::collection::vec;
    use proptest::prelude::*;
    use proptest::sample::select;

    use super::*;

    proptest! {
        #[test]
        fn shared_records_read_the_same_as_joined_ones(chunk in testing::awkward_chunk()) {
            prop_assert_eq!(share(&chunk).concat(), join(&chunk));
        }

        #[test]
        fn a_plain_response_keeps_no_memory_for_headers(mut chunk in testing::awkward_chunk()) {
            let headers = Headers::new([("name", "x".repeat(LARGE_RECORD_BYTES))]).unwrap();
            let records = [Record { headers, body: b"1" }].into_iter();
            chunk.spans[0].bodies = Bodies::from_records(records).unwrap();
            prop_assert!(!are_large(&chunk));
            let body = Vec::from(join(&chunk));
            prop_assert_eq!(body.capacity(), body.len());
        }
    }

    fn records(body: &[u8]) -> Result<Vec<String>, StatusCode> {
        match split(body, &ContentType::JSON, Bodies::MAX_RECORD_BYTES) {
            Ok(bodies) => Ok(bodies.iter().map(|b| String::from_utf8_lossy(b).into()).collect()),
            Err(ApiError::Status(status, _)) => Err(status),
            Err(other) => panic!("{other:?}"),
        }
    }

    #[test]
    fn an_array_is_split_one_level_and_each_element_keeps_its_text() {
        let found = records(br#" [ [1, 2] ,{"a": "],"}, 1e999 ] "#).unwrap();
        assert_eq!(found, ["[1, 2]", r#"{"a": "],"}"#, "1e999"]);
        assert_eq!(records(b" 12345678901234567890123\n").unwrap(), ["12345678901234567890123"]);
    }

    #[test]
    fn a_key_that_the_parser_reserves_is_taken_like_any_other() {
        let odd = r#"{"$serde_json::private::RawValue": "1"}"#;
        assert_eq!(records(odd.as_bytes()).unwrap(), [odd]);
        assert_eq!(records(format!("[1, {odd}]").as_bytes()).unwrap(), ["1", odd]);
    }

    #[test]
    fn nothing_but_one_json_value_in_utf8_is_taken() {
        for body in
            [&b" "[..], b"[1,]", b"[1] 2", b"1 2", b"[1", b"{a}", b"\"\xff\"", b"[\"\xff\"]"]
        {
            assert_eq!(records(body), Err(StatusCode::BAD_REQUEST), "{}", body.escape_ascii());
        }
    }

    #[test]
    fn deep_nesting_does_not_overflow_the_stack() {
        let body = "[".repeat(400_000) + &"]".repeat(400_000);
        assert_eq!(records(body.as_bytes()).unwrap().len(), 1);
    }

    #[test]
    fn the_fullest_batch_of_the_npm_producer_fits() {
        let batch = format!("[{}0]", "0,".repeat((1 << 20) - 1));
        assert_eq!(records(batch.as_bytes()).unwrap().len(), 1 << 20);
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(32))]
        #[test]
        fn a_span_of_two_of_the_largest_records_is_shortened(mut chunk in testing::awkward_chunk()) {
            let record = vec![b'\n'; Bodies::MAX_RECORD_BYTES];
            chunk.spans[0].bodies = Bodies::new(&[&record, &record]).unwrap();
            prop_assert!(shorten(&mut chunk));
            prop_assert_eq!(chunk.end(), chunk.start + 1);
            prop_assert!(!shorten(&mut chunk));
        }

        #[test]
        fn no_append_is_too_long_to_be_shortened(
            mut chunk in testing::awkward_chunk(),
            appends in vec(select(&[1, 2, (1 << 16) - 1, 1 << 16, 1 << 17]), 0..3),
        ) {
            (chunk.start, chunk.spans) = (Seq(7), Vec::new());
            for count in appends {
                let bodies = Bodies::new(&vec!["0"; count]).unwrap();
                chunk.spans.push(Span { first: chunk.end(), timestamp: Timestamp(1), bodies });
            }
            let count = chunk.end() - chunk.start;
            prop_assert_eq!(shorten(&mut chunk), count > 1 << 16);
            prop_assert_eq!(chunk.end(), Seq(7) + count.min(1 << 16));
            prop_assert_eq!(chunk.bodies().count() as u64, count.min(1 << 16));
        }
    }

    #[test]
    fn the_limit_on_records_is_inclusive() {
        let array = |count| format!("[{}0]", "0,".repeat(count - 1));
        assert_eq!(records(array(MAX_RECORDS).as_bytes()).unwrap().len(), MAX_RECORDS);
        assert_eq!(records(array(MAX_RECORDS + 1).as_bytes()), Err(StatusCode::PAYLOAD_TOO_LARGE));
    }
}
