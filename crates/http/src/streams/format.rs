//! The two shapes of a read's body: as the protocol has it, or each record with its number and time.

use base64::prelude::{BASE64_STANDARD, Engine};
use bytes::Bytes;
use freshet_core::stream::{Chunk, ContentType};
use freshet_core::{Seq, Timestamp, portion};
use schemars::JsonSchema;
use serde::Serialize;
use serde_json::value::RawValue;

use crate::records;

/// About what a number and a time add to a record.
const LABEL_BYTES: usize = 64;
/// A whole chunk of the smallest records would grow twentyfold.
const MOST_RECORDS: usize = 1 << 16;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Format {
    Plain,
    Records,
}

#[derive(Serialize, JsonSchema)]
pub struct Record<'a> {
    seq: Seq,
    timestamp_ms: Timestamp,
    #[serde(flatten)]
    body: Body<'a>,
}

/// `json` or `text` if the stream's content type and the record allow it.
#[derive(Serialize, JsonSchema)]
#[serde(rename_all = "snake_case")]
enum Body<'a> {
    Json(&'a RawValue),
    Text(&'a str),
    Base64(String),
}

impl Format {
    pub fn content_type(self, chunk: &Chunk) -> &ContentType {
        static JSON: ContentType = ContentType::JSON;
        if self == Self::Plain { &chunk.info.settings.content_type } else { &JSON }
    }

    /// Cuts the chunk short if it has too many records for one body, and says whether it did.
    pub fn shorten(self, chunk: &mut Chunk) -> bool {
        if self == Self::Plain {
            return false;
        }
        let fit = portion(&chunk.spans, MOST_RECORDS, |span| span.bodies.count() as usize).count();
        chunk.spans.drain(fit..).count() > 0
    }

    /// About the size of the body.
    pub fn size(self, chunk: &Chunk) -> usize {
        let labels = if self == Self::Plain { 0 } else { chunk.end() - chunk.start };
        records::size(chunk) + LABEL_BYTES * labels as usize
    }

    pub fn body(self, chunk: &Chunk) -> Bytes {
        if self == Self::Plain {
            return records::join(chunk);
        }
        let content_type = &chunk.info.settings.content_type;
        let records = chunk.spans.iter().flat_map(|span| {
            span.bodies.iter().zip(span.first.0..).map(|(body, seq)| Record {
                seq: Seq(seq),
                timestamp_ms: span.timestamp,
                body: Body::new(body, content_type),
            })
        });
        let mut json = serde_json::Serializer::new(Vec::with_capacity(self.size(chunk)));
        serde::Serializer::collect_seq(&mut json, records).expect("a vector takes any plain data");
        json.into_inner().into()
    }
}

impl<'a> Body<'a> {
    fn new(body: &'a [u8], content_type: &ContentType) -> Self {
        if content_type.is_json()
            && let Ok(json) = serde_json::from_slice(body)
        {
            Self::Json(json)
        } else if content_type.is_text()
            && let Ok(text) = str::from_utf8(body)
        {
            Self::Text(text)
        } else {
            Self::Base64(BASE64_STANDARD.encode(body))
        }
    }
}
