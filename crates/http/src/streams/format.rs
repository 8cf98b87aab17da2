//! The two formats of a read's body: the protocol's own, and `format=records`, which gives each
//! record its number, time and headers.

use std::collections::BTreeMap;

use base64::prelude::{BASE64_STANDARD, Engine};
use bytes::Bytes;
use freshet_core::stream::{Chunk, ContentType};
use freshet_core::{Headers, Record, Seq, Timestamp};
use schemars::JsonSchema;
use serde::Serialize;

use crate::json_text::JsonText;
use crate::records;

/// The most bytes that a number, a time and punctuation add to a record.
const RECORD_METADATA_BYTES: usize = 80;
/// JSON escapes may make a text twice as long, plus this many bytes. A text that would grow more is
/// sent in base64.
const ESCAPES_BYTES: usize = 64;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ReadFormat {
    Plain,
    Records,
}

/// One record, with its sequence number and the time at which it was stored.
#[derive(Serialize, JsonSchema)]
#[schemars(rename = "Record")]
pub struct NumberedRecord<'a> {
    seq: Seq,
    timestamp_ms: Timestamp,
    #[serde(skip_serializing_if = "Headers::is_empty")]
    #[schemars(with = "Option<BTreeMap<String, String>>")]
    headers: Headers<'a>,
    #[serde(flatten)]
    body: NumberedRecordBody<'a>,
}

/// The record itself: `json` or `text` if the stream's content type and the record allow it, and
/// otherwise `base64`.
#[derive(Serialize, JsonSchema)]
#[serde(rename_all = "snake_case")]
enum NumberedRecordBody<'a> {
    Json(JsonText<&'a str>),
    Text(&'a str),
    Base64(String),
}

impl ReadFormat {
    pub fn content_type(self, chunk: &Chunk) -> &ContentType {
        static JSON: ContentType = ContentType::JSON;
        if self == Self::Plain { &chunk.info.settings.content_type } else { &JSON }
    }

    /// Truncates the chunk if it has too many records for one body, and returns whether it did.
    pub fn shorten(self, chunk: &mut Chunk) -> bool {
        self == Self::Records && records::shorten(chunk)
    }

    /// Whether [`Self::shorten`] could change the chunk.
    pub fn may_shorten(self, chunk: &Chunk) -> bool {
        self == Self::Records && records::may_be_long(chunk)
    }

    /// An upper bound on the size of the body.
    pub fn size(self, chunk: &Chunk) -> usize {
        if self == Self::Plain {
            return records::size(chunk);
        }
        let size = |record| self.record_size(record, &chunk.info.settings.content_type);
        "[]".len() + chunk.records().map(size).sum::<usize>()
    }

    /// An upper bound on what a record adds to the body.
    pub fn record_size(
        self,
        Record { headers, body }: Record,
        content_type: &ContentType,
    ) -> usize {
        if self == Self::Plain {
            return body.len() + ",".len();
        }
        let as_text = content_type.is_text().then(|| escaped_size(body)).flatten().unwrap_or(0);
        let headers =
            if headers.is_empty() { 0 } else { r#""headers":,"#.len() + headers.json_size() };
        RECORD_METADATA_BYTES + headers + records::base64_size(body).max(as_text)
    }

    pub fn body(self, chunk: &Chunk) -> Bytes {
        if self == Self::Plain {
            return records::join(chunk);
        }
        let content_type = &chunk.info.settings.content_type;
        let records = chunk.spans.iter().flat_map(|span| {
            span.bodies.records().zip(span.first.0..).map(|(record, seq)| NumberedRecord {
                seq: Seq(seq),
                timestamp_ms: span.timestamp,
                headers: record.headers,
                body: NumberedRecordBody::new(record.body, content_type),
            })
        });
        let mut json = serde_json::Serializer::new(Vec::with_capacity(self.size(chunk)));
        serde::Serializer::collect_seq(&mut json, records).expect("a vector takes any plain data");
        let mut body = json.into_inner();
        // Only the length is charged to the client, so the buffer must have no spare capacity.
        body.shrink_to_fit();
        body.into()
    }
}

impl<'a> NumberedRecordBody<'a> {
    fn new(body: &'a [u8], content_type: &ContentType) -> Self {
        if content_type.is_json()
            && let Ok(json) = serde_json::from_slice(body)
        {
            Self::Json(json)
        } else if content_type.is_text()
            && escaped_size(body).is_some()
            && let Ok(text) = str::from_utf8(body)
        {
            Self::Text(text)
        } else {
            Self::Base64(BASE64_STANDARD.encode(body))
        }
    }
}

/// An upper bound on the size of the text in a JSON string, unless it is mostly control characters.
fn escaped_size(text: &[u8]) -> Option<usize> {
    let size = |byte: &u8| match byte {
        b'"' | b'\\' | b'\n' | b'\r' | b'\t' => r"\n".len(),
        ..b' ' => r"\u0000".len(),
        _ => 1,
    };
    Some(text.iter().map(size).sum()).filter(|&size| size <= 2 * text.len() + ESCAPES_BYTES)
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::records::testing::awkward_chunk;

    #[test]
    fn a_record_with_a_key_that_the_parser_reserves_is_given_as_json() {
        let odd = r#"{"$serde_json::private::RawValue": "1"}"#;
        let body = NumberedRecordBody::new(odd.as_bytes(), &ContentType::JSON);
        assert_eq!(serde_json::to_string(&body).unwrap(), format!(r#"{{"json":{odd}}}"#));
    }

    proptest! {
        #[test]
        fn no_body_is_larger_than_the_size_that_it_is_charged(chunk in awkward_chunk()) {
            for format in [ReadFormat::Plain, ReadFormat::Records] {
                prop_assert!(format.body(&chunk).len() <= format.size(&chunk));
            }
        }
    }
}
