//! The two encodings of the batch calls: JSON, and the binary one that the Rust client uses.

use freshet_core::batch::{self, Bounded, ConditionalItem, Delivery, Follow, Item};
use freshet_core::codec::DecodeError;
use freshet_core::feed::{CommitRequest, FeedEvent, FeedRequest};
use freshet_core::stream::{Annotations, Answer, Chunk, Outcome, Refusal, Terms};
use freshet_core::{Record, StreamName};
use freshet_door::framing::{Head, Name};
use http::StatusCode;
use serde::de::DeserializeOwned;

use super::json;
use crate::error::ApiError;
use crate::records;

/// The memory for one item's result, not counting its records. It is reserved before the batch
/// begins, since the result of a change cannot be refused afterwards.
pub const RESULT_BYTES: usize = 768;
/// The most that a timestamp and punctuation add to a record in JSON.
const JSON_RECORD_BYTES: usize = 25;
/// The most that one of a page's `earlier_offsets` adds to it in JSON.
const JSON_OFFSET_BYTES: usize = 56;
/// The most that a span's number, time and length add to its records in the binary encoding.
const BINARY_SPAN_BYTES: usize = 24;

#[derive(Clone, Copy)]
pub enum BatchEncoding {
    Json,
    /// `tagged` says that the client wants the tags of its acknowledgements, and `salted` that it also wants salts.
    Binary {
        tagged: bool,
        salted: bool,
        /// Whether it knows the answer to a deletion that has kept nothing.
        unkept: bool,
    },
}

impl BatchEncoding {
    pub fn of(head: &Head) -> Result<Self, ApiError> {
        let given = head.get(Name::ContentType).and_then(|value| str::from_utf8(value).ok());
        let essence = given.and_then(|given| given.split(';').next()).unwrap_or_default().trim();
        if essence.eq_ignore_ascii_case(batch::MEDIA_TYPE) {
            let accepted = head.get(Name::Accept);
            Ok(Self::Binary {
                tagged: accepted.is_some_and(|it| it == batch::TAGGED_MEDIA_TYPE.as_bytes()),
                salted: given == Some(batch::SALTED_MEDIA_TYPE),
                unkept: accepted.is_some_and(|it| it == batch::UNKEPT_MEDIA_TYPE.as_bytes()),
            })
        } else if essence.eq_ignore_ascii_case(json::MEDIA_TYPE) {
            Ok(Self::Json)
        } else {
            Err(Self::not_json())
        }
    }

    pub fn not_json() -> ApiError {
        ApiError::new(StatusCode::UNSUPPORTED_MEDIA_TYPE, "send Content-Type: application/json")
    }

    pub fn media_type(self, if_json: &'static str) -> &'static str {
        match self {
            Self::Json => if_json,
            Self::Binary { .. } => batch::MEDIA_TYPE,
        }
    }

    /// The items, and the terms of each.
    pub fn items(self, body: &[u8]) -> Result<(Vec<Item>, Vec<Terms>), ApiError> {
        let items = match self {
            Self::Json => json::items(body)?,
            Self::Binary { .. } => batch::decode_items(body).map_err(bad_list)?,
        };
        let (items, terms): (Vec<_>, Vec<_>) =
            items.into_iter().map(ConditionalItem::into_parts).unzip();
        batch::check(&items).map_err(|(index, invalid)| ApiError::from(invalid).at_item(index))?;
        for (index, (item, terms)) in items.iter().zip(&terms).enumerate() {
            let checked = batch::check_annotate(&item.op, terms.annotate.as_deref());
            checked.map_err(|invalid| ApiError::from(invalid).at_item(index))?;
        }
        Ok((items, terms))
    }

    pub fn follows(self, body: &[u8]) -> Result<Vec<Follow>, ApiError> {
        match self {
            Self::Json => json::follows(body),
            Self::Binary { .. } => batch::decode(body).map(|Bounded(list)| list).map_err(bad_list),
        }
    }

    pub fn commit(self, body: &[u8]) -> Result<CommitRequest, ApiError> {
        match self {
            Self::Json => json_request(body),
            Self::Binary { .. } => batch::decode_commit(body).map_err(ApiError::bad_request),
        }
    }

    /// Decodes a request about a group that is no commit.
    pub fn about_group<T: serde::de::DeserializeOwned>(self, body: &[u8]) -> Result<T, ApiError> {
        match self {
            Self::Json => json_request(body),
            Self::Binary { .. } => freshet_core::codec::decode(body).map_err(ApiError::bad_request),
        }
    }

    pub fn feed(self, body: &[u8]) -> Result<FeedRequest, ApiError> {
        match self {
            Self::Json => json_request(body),
            Self::Binary { .. } => batch::decode_feed(body).map_err(ApiError::bad_request),
        }
    }

    pub fn results(self, outcomes: &[Outcome]) -> Vec<u8> {
        let mut bytes = Vec::with_capacity(16 * outcomes.len());
        let outcomes = &*match self {
            Self::Binary { unkept: false, .. } => batch::without_unkept(outcomes),
            _ => outcomes.into(),
        };
        match self {
            Self::Json => json::write_results(outcomes, &mut bytes),
            Self::Binary { salted: true, .. } => batch::encode_salted_results(outcomes, &mut bytes),
            Self::Binary { tagged: true, .. } => batch::encode_tagged_results(outcomes, &mut bytes),
            Self::Binary { tagged: false, .. } => batch::encode(outcomes, &mut bytes),
        }
        // Only the length is charged to the client, so the buffer must have no spare capacity.
        bytes.shrink_to_fit();
        bytes
    }

    /// Like [`Self::fit`], for the answer to a read with or without paging, or to an inspection that has found
    /// annotations. Gives `None` for any other.
    pub fn fit_read(self, answer: &mut Answer) -> Option<usize> {
        match answer {
            Answer::Read(chunk) => Some(self.fit(chunk)),
            Answer::Page(page) => {
                if matches!(self, Self::Json) {
                    records::shorten_page(page);
                }
                Some(self.fit(&mut page.chunk))
            }
            _ => answer.annotations().filter(|it| !it.is_empty()).map(Annotations::bytes),
        }
    }

    /// Truncates the chunk if it has too many records for one result, and returns an upper bound on
    /// the encoded size of those that remain.
    pub fn fit(self, chunk: &mut Chunk) -> usize {
        match self {
            Self::Json => {
                records::shorten(chunk);
                let size = |Record { headers, body }| {
                    JSON_RECORD_BYTES + headers.json_size() + records::base64_size(body)
                };
                let offsets = chunk.info.salts.boundaries(chunk.start..chunk.end()).count();
                r#""headers":[],"#.len()
                    + offsets * JSON_OFFSET_BYTES
                    + chunk.records().map(size).sum::<usize>()
            }
            Self::Binary { .. } => records::size(chunk) + chunk.spans.len() * BINARY_SPAN_BYTES,
        }
    }

    /// Appends one delivery of a batch tail to `bytes`.
    pub fn frame(self, name: &StreamName, delivery: &Delivery, bytes: &mut Vec<u8>) {
        match self {
            Self::Json => json::write_line(name, &delivery.chunk, bytes),
            Self::Binary { salted: true, .. } => batch::frame_salted(delivery, bytes),
            Self::Binary { .. } => batch::frame(delivery, bytes),
        }
    }

    /// Appends one message of a change feed to `bytes`.
    pub fn feed_frame(self, event: &Result<FeedEvent, Refusal>, bytes: &mut Vec<u8>) {
        match self {
            Self::Json => json::write_feed_line(event, bytes),
            Self::Binary { salted: true, .. } => batch::frame_salted(event, bytes),
            Self::Binary { .. } => batch::frame(event, bytes),
        }
    }

    pub fn keep_alive(self) -> &'static [u8] {
        match self {
            Self::Json => b"\n",
            Self::Binary { .. } => &batch::KEEP_ALIVE,
        }
    }
}

/// Decodes a request that has no list in it.
fn json_request<T: DeserializeOwned>(body: &[u8]) -> Result<T, ApiError> {
    serde_json::from_slice(crate::json_text::unmarked(body)?).map_err(ApiError::bad_request)
}

fn bad_list(error: DecodeError) -> ApiError {
    ApiError::bad_request(format_args!(
        "send a list of at most {} items: {error}",
        batch::MAX_ITEMS
    ))
}

#[cfg(test)]
mod tests {
    use freshet_core::stream::Answer;
    use proptest::prelude::*;

    use super::*;
    use crate::records::testing::awkward_chunk;

    proptest! {
        #[test]
        fn no_records_add_more_to_a_result_than_they_are_charged(mut chunk in awkward_chunk()) {
            for encoding in [BatchEncoding::Json, BatchEncoding::Binary { tagged: true, salted: false, unkept: false }] {
                let size = |chunk| encoding.results(&[Ok(Answer::Read(chunk))]).len();
                let (charged, bare) = (encoding.fit(&mut chunk), Chunk { spans: vec![], ..chunk.clone() });
                prop_assert!(size(bare.clone()) <= RESULT_BYTES);
                prop_assert!(size(chunk.clone()) <= size(bare) + charged);
            }
        }
    }
}
