//! Parses the JSON bodies of batch calls. An unknown field is an error, so a misspelt one is not
//! silently ignored.

use base64::prelude::{BASE64_STANDARD, Engine};
use freshet_core::batch::{Bounded, ConditionalItem, Follow, Item};
use freshet_core::stream::{
    Annotate, Append, Configure, ContentType, Create, Expiry, Meta, OffsetTerm, Op, Paging,
    ProducerId, Read, Retention, Settings, SnapshotMark, Stamp, Start,
};
use freshet_core::{Bodies, MarkedOffset, StreamName};
use schemars::JsonSchema;
use serde::{Deserialize, Deserializer};

use super::position::{JsonPosition, JsonStart};
use crate::error::ApiError;
use crate::json_text::JsonText;
use crate::{notation, records};

/// One item of a batch call: an operation on one stream.
#[derive(Deserialize, JsonSchema)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
#[schemars(rename = "Step")]
pub enum JsonItem<'a> {
    Create(#[serde(borrow)] JsonWrite<'a>),
    Append(#[serde(borrow)] JsonWrite<'a>),
    Close {
        stream: StreamName,
        last_deletion: Option<String>,
    },
    Read(JsonPagedRead),
    Inspect {
        stream: StreamName,
    },
    LookUp {
        stream: StreamName,
        /// Also answer if the name is free, with the `last_deletion` for an append that creates the stream.
        #[serde(default)]
        create: bool,
    },
    Claim {
        stream: StreamName,
        /// Claim only if the latest claim has this epoch, which is 0 at first.
        if_epoch: Option<u64>,
        last_deletion: Option<String>,
    },
    Configure(JsonConfigure),
    Trim {
        stream: StreamName,
        before: JsonPosition<MarkedOffset>,
        last_deletion: Option<String>,
    },
    Delete {
        stream: StreamName,
        last_deletion: Option<String>,
    },
}

/// The arguments of a create or an append.
#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
#[schemars(rename = "Writing")]
pub struct JsonWrite<'a> {
    stream: StreamName,
    /// By default `application/json`, or `application/octet-stream` with `base64`.
    content_type: Option<String>,
    /// The records, for a JSON stream.
    #[serde(borrow)]
    #[schemars(with = "Option<Vec<serde_json::Value>>")]
    records: Option<JsonText<&'a str>>,
    /// The records in base64, for any stream, in place of `records`.
    #[schemars(with = "Option<Vec<String>>")]
    base64: Option<Bounded<String>>,
    /// For each record, an object of its headers, or null.
    #[serde(borrow)]
    #[schemars(with = "Option<Vec<Option<std::collections::BTreeMap<String, String>>>>")]
    headers: Option<JsonText<&'a str>>,
    #[serde(default)]
    close: bool,
    /// The seconds without a read or a write after which the stream expires. `retention` is in
    /// seconds too.
    ttl: Option<u64>,
    /// The RFC 3339 time at which the stream expires, in place of `ttl`.
    expires_at: Option<String>,
    retention: Option<u64>,
    /// The number of newest records that the retention spares.
    keep_last: Option<u64>,
    /// Create the stream if it does not exist. This, `trim`, `snapshot`, `producer`, `key`, `stream_seq` and `if_next` are for
    /// appends only.
    #[serde(default)]
    create: bool,
    /// If the append is stored, trim all records before it, in the same commit.
    #[serde(default)]
    trim: bool,
    /// Mark the first record as the stream's latest snapshot.
    #[serde(default)]
    snapshot: bool,
    /// Keys to set in the stream's metadata. Null removes a key.
    meta: Option<Meta>,
    producer: Option<JsonProducer>,
    /// In place of a producer. For at least a day, the same append with this key gets the first one's numbers.
    key: Option<String>,
    /// Must sort after the last `stream_seq` that the stream accepted.
    stream_seq: Option<String>,
    /// Append only if the stream ends at this offset or number.
    if_next: Option<JsonPosition<MarkedOffset>>,
    /// Do this only if the name has had no later deletion than this one, which is `0.0` at first.
    last_deletion: Option<String>,
}

/// Identifies an append of an idempotent producer, so that a retry is not stored twice.
#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
#[schemars(rename = "Producer")]
struct JsonProducer {
    id: String,
    epoch: u64,
    seq: u64,
}

/// A stream and where to start in it: at most one of `from`, `last` and `since`.
#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
#[schemars(rename = "Reading")]
pub struct JsonRead {
    stream: StreamName,
    from: Option<JsonStart>,
    last: Option<u64>,
    since: Option<String>,
}

/// A read. With any of `before`, `until`, `limit`, `max_bytes` and `backwards`, its result is a page.
#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
#[schemars(rename = "PagedReading")]
pub struct JsonPagedRead {
    stream: StreamName,
    from: Option<JsonStart>,
    last: Option<u64>,
    since: Option<String>,
    /// End before this record.
    before: Option<JsonPosition>,
    /// End before the first record that was stored at this time or later.
    until: Option<String>,
    limit: Option<u64>,
    max_bytes: Option<u64>,
    /// Give the newest part of the range. The records are oldest first all the same.
    backwards: Option<bool>,
}

/// A change of settings. A field that is absent leaves its setting as it is, and null removes it.
#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
#[schemars(rename = "Configuring")]
pub struct JsonConfigure {
    stream: StreamName,
    #[serde(default, deserialize_with = "present")]
    ttl: Option<Option<u64>>,
    #[serde(default, deserialize_with = "present")]
    expires_at: Option<Option<String>>,
    #[serde(default, deserialize_with = "present")]
    retention: Option<Option<u64>>,
    #[serde(default, deserialize_with = "present")]
    keep_last: Option<Option<u64>>,
    /// Keys to set in the stream's metadata. Null removes a key.
    meta: Option<Meta>,
    /// The stream's ID. A change that shortens needs this or `last_deletion`.
    id: Option<String>,
    last_deletion: Option<String>,
}

/// Tells a field that is null from one that is absent.
fn present<'de, D: Deserializer<'de>, T: Deserialize<'de>>(
    field: D,
) -> Result<Option<T>, D::Error> {
    T::deserialize(field).map(Some)
}

pub fn items(body: &[u8]) -> Result<Vec<ConditionalItem>, ApiError> {
    list(body, JsonItem::item)
}

pub fn follows(body: &[u8]) -> Result<Vec<Follow>, ApiError> {
    list(body, JsonRead::follow)
}

fn list<'a, Given: Deserialize<'a>, T>(
    body: &'a [u8],
    convert: impl Fn(Given) -> Result<T, ApiError>,
) -> Result<Vec<T>, ApiError> {
    let Bounded(list) =
        serde_json::from_slice(crate::json_text::unmarked(body)?).map_err(ApiError::bad_request)?;
    convert_each(list, convert)
}

pub(super) fn convert_each<Given, T>(
    list: Vec<Given>,
    convert: impl Fn(Given) -> Result<T, ApiError>,
) -> Result<Vec<T>, ApiError> {
    let convert = |(index, given)| convert(given).map_err(|error| error.at_item(index));
    list.into_iter().enumerate().map(convert).collect()
}

impl JsonItem<'_> {
    fn item(self) -> Result<ConditionalItem, ApiError> {
        let last_deletion = match &self {
            Self::Create(write) | Self::Append(write) => write.last_deletion.as_ref(),
            Self::Close { last_deletion, .. }
            | Self::Claim { last_deletion, .. }
            | Self::Configure(JsonConfigure { last_deletion, .. })
            | Self::Trim { last_deletion, .. }
            | Self::Delete { last_deletion, .. } => last_deletion.as_ref(),
            Self::Read(_) | Self::Inspect { .. } | Self::LookUp { .. } => None,
        };
        let parse = |text: &String| notation::last_deletion("last_deletion", text.as_bytes());
        let last_deletion = last_deletion.map(parse).transpose()?;
        let position = match &self {
            Self::Append(write) => write.if_next,
            Self::Trim { before, .. } => Some(*before),
            _ => None,
        };
        let offsets = OffsetTerm::requiring(position.map(|it| it.0.boundary));
        let annotate = match &self {
            Self::Create(write) | Self::Append(write) => {
                let snapshot = write.snapshot.then_some(SnapshotMark::FirstRecord);
                Annotate { meta: write.meta.clone(), snapshot }.into_term()
            }
            Self::Configure(change) => {
                Annotate { meta: change.meta.clone(), snapshot: None }.into_term()
            }
            _ => None,
        };
        let (op, name) = match self {
            Self::Create(write) => (Op::Create(write.create()?), write.stream),
            Self::Append(write) => (Op::Append(write.append()?), write.stream),
            Self::Close { stream, .. } => {
                (Op::Append(Append { close: true, ..Append::default() }), stream)
            }
            Self::Read(read) => (Op::Read(read.read()?), read.stream),
            Self::Inspect { stream } => (Op::Inspect, stream),
            Self::LookUp { stream, create: false } => (Op::LookUp, stream),
            Self::LookUp { stream, create: true } => (Op::LookUpName, stream),
            Self::Claim { stream, if_epoch, .. } => (Op::Claim { if_epoch }, stream),
            Self::Configure(change) => (change.op()?, change.stream),
            Self::Trim { stream, before, .. } => {
                (Op::Trim { before: before.0.first_needed() }, stream)
            }
            Self::Delete { stream, .. } => (Op::Delete, stream),
        };
        Ok(ConditionalItem { item: Item { name, op }, last_deletion, offsets, annotate })
    }
}

impl JsonWrite<'_> {
    fn create(&self) -> Result<Create, ApiError> {
        let conditional = self.stream_seq.is_some() || self.if_next.is_some();
        if self.create || self.trim || self.producer.is_some() || self.key.is_some() || conditional
        {
            return Err(ApiError::bad_request(
                "only an append takes create, trim, producer, key, stream_seq or if_next",
            ));
        }
        let settings = Settings {
            content_type: self.content_type()?,
            expiry: self.expiry()?,
            retention: self.retention()?,
        };
        Ok(Create { bodies: self.bodies(&settings.content_type)?, settings, closed: self.close })
    }

    fn append(&self) -> Result<Append, ApiError> {
        let content_type = self.content_type()?;
        let expiry = self.expiry()?;
        if !self.create && (expiry != Expiry::Never || self.retention.is_some()) {
            return Err(ApiError::bad_request(
                "an append takes ttl, expires_at or retention only with create",
            ));
        }
        let append = Append {
            bodies: self.bodies(&content_type)?,
            content_type,
            stamp: self.producer.as_ref().map(JsonProducer::stamp).transpose()?,
            writer_seq: self.stream_seq.clone().map(Into::into),
            if_next: self.if_next.map(|it| it.0.boundary.seq),
            or_create: self.create.then_some(expiry),
            retention: self.retention()?,
            close: self.close,
            trim: self.trim,
        };
        match &self.key {
            Some(key) => append.with_key(key).map_err(ApiError::bad_request),
            None => Ok(append),
        }
    }

    fn content_type(&self) -> Result<ContentType, ApiError> {
        match &self.content_type {
            Some(given) => ContentType::new(given).map_err(ApiError::bad_request),
            None if self.base64.is_some() => Ok(ContentType::BINARY),
            None => Ok(ContentType::JSON),
        }
    }

    fn expiry(&self) -> Result<Expiry, ApiError> {
        expiry(self.ttl, self.expires_at.as_ref())
    }

    fn retention(&self) -> Result<Option<Retention>, ApiError> {
        notation::retention(self.retention, self.keep_last)
    }

    fn bodies(&self, content_type: &ContentType) -> Result<Bodies, ApiError> {
        let bodies = self.bodies_without_headers(content_type)?;
        match self.headers {
            Some(array) => records::add_headers(&bodies, array.text()),
            None => Ok(bodies),
        }
    }

    fn bodies_without_headers(&self, content_type: &ContentType) -> Result<Bodies, ApiError> {
        match (self.records.map(JsonText::text), &self.base64) {
            (None, None) => Ok(Bodies::default()),
            (Some(array), None) if content_type.is_json() && array.starts_with('[') => {
                records::split(array.as_bytes(), content_type, Bodies::MAX_RECORD_BYTES)
            }
            (None, Some(Bounded(encoded))) => {
                let decoded = encoded.iter().map(|record| BASE64_STANDARD.decode(record));
                let decoded = Result::<Vec<_>, _>::from_iter(decoded).map_err(|error| {
                    ApiError::bad_request(format_args!("send valid base64: {error}"))
                })?;
                Bodies::new(&decoded).map_err(ApiError::too_large)
            }
            _ => Err(ApiError::bad_request(
                "give one array: records for a JSON stream, or else base64",
            )),
        }
    }
}

impl JsonProducer {
    fn stamp(&self) -> Result<Stamp, ApiError> {
        let producer = ProducerId::new(&self.id).map_err(ApiError::bad_request)?;
        Ok(Stamp { producer, epoch: self.epoch, counter: self.seq })
    }
}

impl JsonRead {
    pub(super) fn follow(self) -> Result<Follow, ApiError> {
        Ok(Follow { from: start(self.from, self.last, self.since.as_ref())?, name: self.stream })
    }
}

impl JsonPagedRead {
    fn read(&self) -> Result<Read, ApiError> {
        let until = self.until.as_ref().map(|time| notation::time("until", time.as_bytes()));
        let paging = Paging {
            before: self.before.map(|position| position.0),
            until: until.transpose()?,
            limit: self.limit.map(|it| notation::limit("limit", it)).transpose()?,
            max_bytes: self.max_bytes.map(|it| notation::limit("max_bytes", it)).transpose()?,
            backwards: self.backwards.unwrap_or(false),
        };
        let is_paged = paging != Paging::default() || self.backwards.is_some();
        let from = start(self.from, self.last, self.since.as_ref())?;
        Ok(Read { from, stream: None, paging: is_paged.then_some(paging) })
    }
}

impl JsonConfigure {
    fn op(&self) -> Result<Op, ApiError> {
        let expiry = (self.ttl.is_some() || self.expires_at.is_some())
            .then(|| expiry(self.ttl.flatten(), self.expires_at.as_ref().and_then(Option::as_ref)));
        let retention = self.retention.map(|seconds| notation::retention(seconds, None));
        let keep_last = self.keep_last.map(|count| notation::keep_last(count.unwrap_or(0)));
        let stream = self.id.as_ref().map(|id| notation::stream_id("id", id.as_bytes()));
        let change = Configure {
            stream: stream.transpose()?,
            expiry: expiry.transpose()?,
            retention: retention.transpose()?.map(|it| it.map(Retention::seconds)),
            keep_last: keep_last.transpose()?,
        };
        Ok(notation::configure(
            change,
            self.ttl.is_some(),
            self.expires_at.is_some(),
            self.meta.is_some(),
        ))
    }
}

fn expiry(ttl: Option<u64>, expires_at: Option<&String>) -> Result<Expiry, ApiError> {
    match (ttl, expires_at) {
        (None, None) => Ok(Expiry::Never),
        (Some(seconds), None) => Ok(Expiry::Idle { seconds }),
        (None, Some(at)) => notation::time("expires_at", at.as_bytes()).map(Expiry::At),
        _ => Err(ApiError::bad_request("give ttl or expires_at, not both")),
    }
}

fn start(
    from: Option<JsonStart>,
    last: Option<u64>,
    since: Option<&String>,
) -> Result<Start, ApiError> {
    match (from, last, since) {
        (None, None, None) => Ok(Start::Oldest),
        (Some(JsonStart(start)), None, None) => Ok(start),
        (None, Some(count), None) => Ok(Start::Last(count)),
        (None, None, Some(time)) => notation::time("since", time.as_bytes()).map(Start::Time),
        _ => Err(ApiError::bad_request("give only one of from, last and since")),
    }
}
