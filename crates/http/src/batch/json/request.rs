//! Parses the JSON bodies of batch calls. An unknown field is an error, so a misspelt one is not
//! silently ignored.

use base64::prelude::{BASE64_STANDARD, Engine};
use freshet_core::batch::{Bounded, ConditionalItem, Follow, Item};
use freshet_core::stream::{
    Append, ContentType, Create, Expiry, OffsetTerm, Op, ProducerId, Retention, Settings, Stamp,
    Start,
};
use freshet_core::{Bodies, StreamName};
use schemars::JsonSchema;
use serde::Deserialize;

use super::position::JsonPosition;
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
    Close { stream: StreamName, last_deletion: Option<String> },
    Read(JsonRead),
    Inspect { stream: StreamName },
    LookUp { stream: StreamName },
    Trim { stream: StreamName, before: JsonPosition, last_deletion: Option<String> },
    Delete { stream: StreamName, last_deletion: Option<String> },
}

/// The arguments of a create or an append.
#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
#[schemars(rename = "Writing")]
pub struct JsonWrite<'a> {
    stream: StreamName,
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
    expires_at: Option<String>,
    retention: Option<u64>,
    /// Create the stream if it does not exist. This, `producer`, `stream_seq` and `if_next` are for
    /// appends only.
    #[serde(default)]
    create: bool,
    producer: Option<JsonProducer>,
    stream_seq: Option<String>,
    if_next: Option<JsonPosition>,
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
    from: Option<JsonPosition>,
    last: Option<u64>,
    since: Option<String>,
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
    let convert = |(index, given)| convert(given).map_err(|error| error.at_item(index));
    list.into_iter().enumerate().map(convert).collect()
}

impl JsonItem<'_> {
    fn item(self) -> Result<ConditionalItem, ApiError> {
        let last_deletion = match &self {
            Self::Create(write) | Self::Append(write) => write.last_deletion.as_ref(),
            Self::Close { last_deletion, .. }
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
        let offsets = OffsetTerm::requiring(position.map(|it| it.0));
        let (op, name) = match self {
            Self::Create(write) => (Op::Create(write.create()?), write.stream),
            Self::Append(write) => (Op::Append(write.append()?), write.stream),
            Self::Close { stream, .. } => {
                (Op::Append(Append { close: true, ..Append::default() }), stream)
            }
            Self::Read(read) => read.follow().map(|it| (Op::read(it.from), it.name))?,
            Self::Inspect { stream } => (Op::Inspect, stream),
            Self::LookUp { stream } => (Op::LookUp, stream),
            Self::Trim { stream, before, .. } => (Op::Trim { before: before.0.seq }, stream),
            Self::Delete { stream, .. } => (Op::Delete, stream),
        };
        Ok(ConditionalItem { item: Item { name, op }, last_deletion, offsets })
    }
}

impl JsonWrite<'_> {
    fn create(&self) -> Result<Create, ApiError> {
        let conditional = self.stream_seq.is_some() || self.if_next.is_some();
        if self.create || self.producer.is_some() || conditional {
            return Err(ApiError::bad_request(
                "only an append takes create, producer, stream_seq or if_next",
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
        Ok(Append {
            bodies: self.bodies(&content_type)?,
            content_type,
            stamp: self.producer.as_ref().map(JsonProducer::stamp).transpose()?,
            writer_seq: self.stream_seq.clone().map(Into::into),
            if_next: self.if_next.map(|it| it.0.seq),
            or_create: self.create.then_some(expiry),
            retention: self.retention()?,
            close: self.close,
        })
    }

    fn content_type(&self) -> Result<ContentType, ApiError> {
        match &self.content_type {
            Some(given) => ContentType::new(given).map_err(ApiError::bad_request),
            None if self.base64.is_some() => Ok(ContentType::BINARY),
            None => Ok(ContentType::JSON),
        }
    }

    fn expiry(&self) -> Result<Expiry, ApiError> {
        match (self.ttl, &self.expires_at) {
            (None, None) => Ok(Expiry::Never),
            (Some(seconds), None) => Ok(Expiry::Idle { seconds }),
            (None, Some(at)) => notation::time("expires_at", at.as_bytes()).map(Expiry::At),
            _ => Err(ApiError::bad_request("give ttl or expires_at, not both")),
        }
    }

    fn retention(&self) -> Result<Option<Retention>, ApiError> {
        self.retention.map(Retention::from_secs).transpose().map_err(ApiError::bad_request)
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
    fn follow(self) -> Result<Follow, ApiError> {
        let from = match (self.from, self.last, self.since) {
            (None, None, None) => Start::Oldest,
            (Some(JsonPosition(offset)), None, None) => offset.into(),
            (None, Some(count), None) => Start::Last(count),
            (None, None, Some(time)) => Start::Time(notation::time("since", time.as_bytes())?),
            _ => return Err(ApiError::bad_request("give only one of from, last and since")),
        };
        Ok(Follow { name: self.stream, from })
    }
}
