//! Writes the lines of a change feed, as docs/feed.md describes them.

use freshet_core::feed::{FeedEvent, MetaChange, StreamChange};
use freshet_core::stream::{Meta, Refusal};
use freshet_core::{Seq, StreamName};
use schemars::JsonSchema;
use serde::Serialize;
use serde_json::{Value, json};

use super::position::JsonPosition;
use super::response::{JsonRecordList, error, write};

/// One line of a feed.
#[derive(Serialize, JsonSchema)]
#[serde(untagged)]
#[schemars(rename = "FeedLine")]
pub enum JsonFeedLine<'a> {
    Change {
        change: JsonChange<'a>,
    },
    /// Only with `meta=true`.
    Metadata {
        metadata: JsonMetaChange<'a>,
    },
    /// A feed from this position misses nothing that has not come before this line.
    Position {
        position: &'a str,
        up_to_date: bool,
    },
    /// It has a `code` and a `message`. The feed goes on.
    Warning {
        warning: Value,
    },
    /// It has a `code` and a `message`, and is the last line.
    Error {
        error: Value,
    },
}

/// The state that one or more changes have left a stream in.
#[derive(Serialize, JsonSchema)]
#[schemars(rename = "Change")]
pub struct JsonChange<'a> {
    stream: &'a StreamName,
    id: String,
    next: Seq,
    /// `next` in the form to save, since no later stream of the name accepts it.
    #[schemars(with = "String")]
    next_offset: JsonPosition,
    closed: bool,
    deleted: bool,
    /// When the stream's deletion was undone, if the change begins with that. Its records then begin anew.
    #[serde(skip_serializing_if = "Option::is_none")]
    undeleted_ms: Option<u64>,
    /// When the stream was deleted, which tells the deletions of one ID apart. A worker's retry has none.
    #[serde(skip_serializing_if = "Option::is_none")]
    deleted_ms: Option<u64>,
    #[serde(flatten)]
    added: Option<JsonAddedRecords<'a>>,
}

/// All of a stream's metadata, after one or more changes to it.
#[derive(Serialize, JsonSchema)]
#[schemars(rename = "MetaChange")]
pub struct JsonMetaChange<'a> {
    stream: &'a StreamName,
    id: String,
    meta: &'a Meta,
}

#[derive(Serialize, JsonSchema)]
struct JsonAddedRecords<'a> {
    first: Seq,
    /// The last offset before each change of the second half, from the first record's end on. A number's offset has the second half
    /// of the first of these that is not before it, or else that of `next_offset`.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    #[schemars(with = "Vec<String>")]
    earlier_offsets: Vec<JsonPosition>,
    #[serde(flatten)]
    records: JsonRecordList<'a>,
    /// With `keys=true`, a text for each record that no other record has, and that a restore leaves as it is.
    #[serde(skip_serializing_if = "Option::is_none")]
    keys: Option<Vec<String>>,
}

pub fn write_feed_line(event: &Result<FeedEvent, Refusal>, bytes: &mut Vec<u8>) {
    let line = match event {
        Ok(FeedEvent::Change(it)) => JsonFeedLine::Change { change: change(it, None) },
        Ok(FeedEvent::Meta(MetaChange { name, id, meta })) => JsonFeedLine::Metadata {
            metadata: JsonMetaChange { stream: name, id: id.to_string(), meta },
        },
        Ok(FeedEvent::Position { position, up_to_date }) => {
            JsonFeedLine::Position { position, up_to_date: *up_to_date }
        }
        Ok(FeedEvent::DeletionsForgotten) => {
            let message = FeedEvent::FORGOTTEN_ADVICE;
            JsonFeedLine::Warning {
                warning: json!({"code": "deletions_forgotten", "message": message}),
            }
        }
        Err(refusal) => JsonFeedLine::Error { error: error(refusal) },
    };
    write(bytes, |json| line.serialize(json));
}

pub fn write_change_with_keys(it: &StreamChange, keys: Vec<String>, bytes: &mut Vec<u8>) {
    let line = JsonFeedLine::Change { change: change(it, Some(keys)) };
    write(bytes, |json| line.serialize(json));
}

fn change(change: &StreamChange, keys: Option<Vec<String>>) -> JsonChange<'_> {
    let boundaries = change.salts.boundaries(change.first() + 1..change.next);
    let added = (!change.spans.is_empty()).then(|| JsonAddedRecords {
        first: change.first(),
        earlier_offsets: boundaries.map(|seq| JsonPosition(change.offset(seq))).collect(),
        records: JsonRecordList::of(&change.spans, change.is_json),
        keys,
    });
    let StreamChange { name, id, next, closed, deleted, .. } = change;
    JsonChange {
        stream: name,
        id: id.to_string(),
        next: *next,
        next_offset: JsonPosition(change.next_offset()),
        closed: *closed,
        deleted: *deleted,
        undeleted_ms: change.undeleted.map(|time| time.0),
        deleted_ms: change.deleted_at.map(|time| time.0),
        added,
    }
}
