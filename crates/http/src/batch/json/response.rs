//! Writes the results of batch calls as JSON.

use std::collections::BTreeMap;

use base64::prelude::{BASE64_STANDARD, Engine};
use freshet_core::stream::{
    Ack, Answer, Chunk, ContentType, Expiry, Info, Meta, Outcome, ProducerId, Refusal,
};
use freshet_core::{Headers, Seq, Span, StreamEpoch, StreamName, Timestamp};
use schemars::JsonSchema;
use serde::{Serialize, Serializer};
use serde_json::{Value, json};

use super::position::JsonPosition;
use crate::json_text::JsonText;
use crate::notation;

/// The result of one item.
#[derive(Serialize, JsonSchema)]
#[serde(rename_all = "snake_case")]
#[schemars(rename = "Said")]
pub enum JsonResult<'a> {
    Created(JsonStreamState<'a>),
    Found(JsonStreamState<'a>),
    Appended(JsonReceipt),
    Read(JsonPage<'a>),
    Deleted {
        /// Why the deletion cannot be undone, if it cannot: `fork`, `has_forks`, `copy`, `internal`, `disk_full` or `no_time`.
        /// With `oldest` it can be undone, but the oldest of the name's four earlier deletions no longer can.
        #[serde(skip_serializing_if = "Option::is_none")]
        not_kept: Option<&'static str>,
    },
    Claimed {
        /// The holder's appends name this producer, with a `seq` from 0 on.
        producer: JsonHolder,
        #[serde(flatten)]
        state: JsonStreamState<'a>,
    },
    LookedUp {
        last_deletion: String,
    },
    /// A failure, with a `code`, a `message`, and `next`, `first`, `epoch`, `expected`, `id` or
    /// `last_deletion` where they help.
    Error(Value),
}

#[derive(Serialize, JsonSchema)]
#[schemars(rename = "Holder")]
pub struct JsonHolder {
    id: String,
    epoch: u64,
}

/// A stream's settings and extent.
#[derive(Serialize, JsonSchema)]
#[schemars(rename = "State")]
pub struct JsonStreamState<'a> {
    id: String,
    content_type: &'a ContentType,
    #[serde(skip_serializing_if = "Option::is_none")]
    ttl: Option<u64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    expires_at: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    retention: Option<u64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    keep_last: Option<u32>,
    /// The number of the oldest record that is kept.
    first: Seq,
    /// The number that the next record will get.
    next: Seq,
    /// `next` in the form to save, since no later stream of the name accepts it.
    #[schemars(with = "String")]
    next_offset: JsonPosition,
    closed: bool,
    /// Only for `inspect`: the size of all records that have been appended, even if they are trimmed.
    #[serde(skip_serializing_if = "Option::is_none")]
    bytes: Option<u64>,
    /// Only for `inspect`: the time of a client's latest write, trim or change of the metadata.
    #[serde(skip_serializing_if = "Option::is_none")]
    changed_ms: Option<Timestamp>,
    /// Only for `inspect`: when the stream's deletion was last undone, if it ever was.
    #[serde(skip_serializing_if = "Option::is_none")]
    undeleted_ms: Option<Timestamp>,
    /// Only for `inspect`, and only if the stream has any.
    #[serde(skip_serializing_if = "Option::is_none")]
    meta: Option<&'a Meta>,
    /// Only for `inspect`: the number of the latest snapshot, if there has been one.
    #[serde(skip_serializing_if = "Option::is_none")]
    snapshot: Option<Seq>,
    stream_epoch: StreamEpoch,
}

/// The acknowledgement of an append.
#[derive(Serialize, JsonSchema)]
#[schemars(rename = "Receipt")]
pub struct JsonReceipt {
    /// The first record's number. It and `next` are null for a duplicate that is not among its producer's latest 32.
    first: Option<Seq>,
    next: Option<Seq>,
    /// `next` in the form to save, since no later stream of the name accepts it. Absent if `next` is null.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schemars(with = "Option<String>")]
    next_offset: Option<JsonPosition>,
    duplicate: bool,
    closed: bool,
    stream_epoch: StreamEpoch,
}

/// The records of a read, and the reader's position after them.
#[derive(Serialize, JsonSchema)]
#[schemars(rename = "Page")]
pub struct JsonPage<'a> {
    id: String,
    first: Seq,
    next: Seq,
    /// `next` in the form to save, since no later stream of the name accepts it.
    #[schemars(with = "String")]
    next_offset: JsonPosition,
    /// The last offset before each change of the second half, from `first` on. A number's offset has the second half
    /// of the first of these that is not before it, or else that of `next_offset`.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    #[schemars(with = "Vec<String>")]
    earlier_offsets: Vec<JsonPosition>,
    #[serde(flatten)]
    records: JsonRecordList<'a>,
    /// Only for a page: `first` in the form to give as `before`.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schemars(with = "Option<String>")]
    first_offset: Option<JsonPosition>,
    /// Only for a page: whether its range goes on, in the direction of reading.
    #[serde(skip_serializing_if = "Option::is_none")]
    more: Option<bool>,
    /// No later record exists yet.
    up_to_date: bool,
    /// No later record will ever exist.
    closed: bool,
}

/// Some consecutive records of a stream.
#[derive(Serialize, JsonSchema)]
pub struct JsonRecordList<'a> {
    #[serde(flatten)]
    bodies: JsonRecords<'a>,
    timestamps_ms: Vec<Timestamp>,
    /// Each record's headers. It is left out if no record has any.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schemars(with = "Option<Vec<BTreeMap<String, String>>>")]
    headers: Option<Vec<Headers<'a>>>,
}

#[derive(Serialize, JsonSchema)]
enum JsonRecords<'a> {
    #[serde(rename = "records")]
    Json(Vec<JsonText<&'a str>>),
    #[serde(rename = "base64")]
    Base64(Vec<String>),
}

impl<'a> JsonRecordList<'a> {
    pub fn of(spans: &'a [Span], is_json: bool) -> Self {
        let records = || spans.iter().flat_map(|span| span.bodies.records());
        let values = || records().map(|record| serde_json::from_slice(record.body).ok()).collect();
        let bodies = match is_json.then(values).flatten() {
            Some(values) => JsonRecords::Json(values),
            None => {
                JsonRecords::Base64(records().map(|it| BASE64_STANDARD.encode(it.body)).collect())
            }
        };
        let stamps = spans.iter().flat_map(|span| span.bodies.iter().map(|_| span.timestamp));
        let headers = || records().map(|record| record.headers);
        let headers = headers().any(|it| !it.is_empty()).then(|| headers().collect());
        Self { bodies, timestamps_ms: stamps.collect(), headers }
    }
}

pub fn write_results(outcomes: &[Outcome], bytes: &mut Vec<u8>) {
    let results = outcomes.iter().map(|outcome| match outcome {
        Ok(Answer::Created(info)) => JsonResult::Created(state(info)),
        Ok(Answer::Found(info)) => JsonResult::Found(state(info)),
        Ok(Answer::Appended(ack)) => JsonResult::Appended(receipt(ack)),
        Ok(Answer::Read(chunk)) => JsonResult::Read(page(chunk)),
        Ok(Answer::Page(paged)) => JsonResult::Read(JsonPage {
            first_offset: Some(JsonPosition(paged.first_offset())),
            more: Some(paged.more),
            ..page(&paged.chunk)
        }),
        Ok(Answer::Claimed { epoch, info }) => {
            let id = ProducerId::of_claims(info.id).as_str().to_owned();
            JsonResult::Claimed { producer: JsonHolder { id, epoch: *epoch }, state: state(info) }
        }
        Ok(Answer::Deleted) => JsonResult::Deleted { not_kept: None },
        Ok(Answer::DeletedForGood(why)) => JsonResult::Deleted { not_kept: Some(why.name()) },
        Ok(Answer::LookedUp { last_deletion }) => {
            JsonResult::LookedUp { last_deletion: last_deletion.to_string() }
        }
        Ok(Answer::Fork(_)) => JsonResult::Error(error(&Refusal::Unknown)),
        Err(refusal) => JsonResult::Error(error(refusal)),
    });
    // The results are built one at a time, since a page holds a copy of its records.
    write(bytes, |json| json.collect_seq(results));
}

/// One line of a tail.
#[derive(Serialize, JsonSchema)]
#[schemars(rename = "Line")]
pub struct JsonTailLine<'a> {
    stream: &'a StreamName,
    #[serde(flatten)]
    result: JsonResult<'a>,
}

pub fn write_line(stream: &StreamName, chunk: &Result<Chunk, Refusal>, bytes: &mut Vec<u8>) {
    let result = chunk
        .as_ref()
        .map_or_else(|no| JsonResult::Error(error(no)), |it| JsonResult::Read(page(it)));
    write(bytes, |json| JsonTailLine { stream, result }.serialize(json));
}

pub(super) type JsonSerializer<'a> = serde_json::Serializer<&'a mut Vec<u8>>;

/// Appends a JSON value to `bytes`, as one line.
pub(super) fn write(
    bytes: &mut Vec<u8>,
    value: impl FnOnce(&mut JsonSerializer) -> serde_json::Result<()>,
) {
    let start = bytes.len();
    value(&mut JsonSerializer::new(bytes)).expect("a vector takes any plain data");
    // Records keep the white space that they came with. In JSON a raw line break can only be white
    // space, so it is safe to replace.
    let mut rest = &mut bytes[start..];
    while let Some(line_break) = memchr::memchr2(b'\n', b'\r', rest) {
        rest = &mut rest[line_break..];
        rest[0] = b' ';
    }
    bytes.push(b'\n');
}

fn state(info: &Info) -> JsonStreamState<'_> {
    let (ttl, expires_at) = match info.settings.expiry {
        Expiry::Never => (None, None),
        Expiry::Idle { seconds } => (Some(seconds), None),
        Expiry::At(time) => (None, Some(notation::write_time(time))),
    };
    let annotations = info.activity.as_ref().map(|activity| &activity.annotations);
    JsonStreamState {
        id: info.id.to_string(),
        content_type: &info.settings.content_type,
        ttl,
        expires_at,
        retention: info.settings.retention.map(|retention| retention.as_secs()),
        keep_last: info.settings.retention.map(|it| it.keep_last()).filter(|&count| count > 0),
        first: info.first,
        next: info.next,
        next_offset: JsonPosition(info.offset(info.next)),
        closed: info.closed,
        bytes: info.activity.as_ref().map(|activity| activity.bytes),
        changed_ms: info.activity.as_ref().map(|activity| activity.changed),
        undeleted_ms: info.undeleted(),
        meta: annotations.and_then(|it| it.meta.as_ref()).filter(|meta| !meta.is_empty()),
        snapshot: annotations.and_then(|it| it.snapshot),
        stream_epoch: info.epoch,
    }
}

fn receipt(ack: &Ack) -> JsonReceipt {
    JsonReceipt {
        first: ack.records.as_ref().map(|records| records.start),
        next: ack.records.as_ref().map(|records| records.end),
        next_offset: ack.offsets().map(|offsets| JsonPosition(offsets.end)),
        duplicate: ack.duplicate,
        closed: ack.closed_at.is_some(),
        stream_epoch: ack.epoch,
    }
}

fn page(chunk: &Chunk) -> JsonPage<'_> {
    let boundaries = chunk.info.salts.boundaries(chunk.start..chunk.end());
    JsonPage {
        id: chunk.info.id.to_string(),
        first: chunk.start,
        next: chunk.end(),
        next_offset: JsonPosition(chunk.next_offset()),
        earlier_offsets: boundaries.map(|seq| JsonPosition(chunk.info.offset(seq))).collect(),
        records: JsonRecordList::of(&chunk.spans, chunk.info.settings.content_type.is_json()),
        first_offset: None,
        more: None,
        up_to_date: chunk.is_up_to_date(),
        closed: chunk.is_final(),
    }
}

pub(super) fn error(refusal: &Refusal) -> Value {
    let mut error = match refusal {
        Refusal::NotFound | Refusal::OtherStream => json!({"code": "not_found"}),
        Refusal::Gone => json!({"code": "gone"}),
        Refusal::BeyondRecord | Refusal::ForkTooDeep | Refusal::TooManyForks => {
            json!({"code": "bad_fork"})
        }
        Refusal::DeletedSince { last_deletion } => {
            json!({"code": "deleted_since", "last_deletion": last_deletion.to_string()})
        }
        Refusal::TimeStepped => json!({"code": "time_stepped"}),
        Refusal::Unpinned { id } => json!({"code": "unpinned", "id": id.to_string()}),
        Refusal::NoRetention => json!({"code": "no_retention"}),
        Refusal::MetaTooLarge => json!({"code": "meta_too_large"}),
        Refusal::NotFinalised => json!({"code": "not_finalised"}),
        Refusal::KeyReused => json!({"code": "key_reused"}),
        Refusal::Exists => json!({"code": "exists"}),
        Refusal::Closed { next } => json!({"code": "closed", "next": next}),
        Refusal::WrongContentType { expected } => {
            json!({"code": "wrong_content_type", "expected": expected})
        }
        Refusal::WriterSeqRegressed => json!({"code": "stream_seq_regressed"}),
        Refusal::NotNext { next } => json!({"code": "not_next", "next": next}),
        Refusal::StaleProducer { epoch } => json!({"code": "stale_producer", "epoch": epoch}),
        Refusal::EpochStartsLate => json!({"code": "epoch_starts_late"}),
        Refusal::ProducerGap { expected, .. } => {
            json!({"code": "producer_gap", "expected": expected})
        }
        Refusal::Trimmed { first } => json!({"code": "trimmed", "first": first}),
        Refusal::Lost { first, next } => json!({"code": "lost", "first": first, "next": next}),
        Refusal::BeyondTail { next } => json!({"code": "beyond_tail", "next": next}),
        Refusal::Overloaded(shortage) => json!({"code": "overloaded", "reason": shortage.name()}),
        Refusal::Unavailable => json!({"code": "unavailable"}),
        Refusal::StoreFull => json!({"code": "store_full"}),
        Refusal::Unknown => json!({"code": "unknown"}),
        Refusal::Damaged(_) => json!({"code": "damaged"}),
    };
    error["message"] = refusal.to_string().into();
    error
}
