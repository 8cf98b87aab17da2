//! The headers of the requests that change a stream.

use bytes::Bytes;
use freshet_core::batch::MAX_WRITER_SEQ_BYTES;
use freshet_core::stream::{
    Annotate, BadMeta, ContentType, Expiry, Meta, ProducerId, Retention, SnapshotMark, Stamp,
};
use freshet_core::{LogicalTime, Offset, StreamName};
use freshet_door::framing::{Head, Name};

use crate::auth::Access;
use crate::error::ApiError;
use crate::notation;

/// The raw values of the headers of a change, gathered in one pass. Each method parses
/// one setting.
#[derive(Default)]
pub struct WriteHeaders<'a> {
    content_type: Option<&'a [u8]>,
    producer_id: Option<&'a [u8]>,
    producer_epoch: Option<&'a [u8]>,
    producer_seq: Option<&'a [u8]>,
    key: Option<&'a [u8]>,
    writer_seq: Option<&'a [u8]>,
    closed: Option<&'a [u8]>,
    pub ttl: Option<&'a [u8]>,
    pub expires_at: Option<&'a [u8]>,
    pub retention: Option<&'a [u8]>,
    pub keep_last: Option<&'a [u8]>,
    pub stream_id: Option<&'a [u8]>,
    pub claim: Option<&'a [u8]>,
    pub if_epoch: Option<&'a [u8]>,
    last_deletion: Option<&'a [u8]>,
    trim: Option<&'a [u8]>,
    meta: Option<&'a [u8]>,
    snapshot: Option<&'a [u8]>,
    create: Option<&'a [u8]>,
    if_next: Option<&'a [u8]>,
    /// `Stream-Forked-From`, `Stream-Fork-Offset` and `Stream-Fork-Sub-Offset`.
    pub fork: [Option<&'a [u8]>; 3],
}

impl<'a> WriteHeaders<'a> {
    pub fn of(head: &'a Head) -> Result<Self, ApiError> {
        let mut fields = Self::default();
        for (name, value) in head.headers().filter_map(|(known, _, value)| Some((known?, value))) {
            let field = match name {
                Name::ContentType => &mut fields.content_type,
                Name::ProducerId => &mut fields.producer_id,
                Name::ProducerEpoch => &mut fields.producer_epoch,
                Name::ProducerSeq => &mut fields.producer_seq,
                Name::IdempotencyKey => &mut fields.key,
                Name::StreamSeq => &mut fields.writer_seq,
                Name::StreamClosed => &mut fields.closed,
                Name::StreamTtl => &mut fields.ttl,
                Name::StreamExpiresAt => &mut fields.expires_at,
                Name::FreshetRetention => &mut fields.retention,
                Name::FreshetCreate => &mut fields.create,
                Name::FreshetIfNext => &mut fields.if_next,
                Name::StreamForkedFrom => &mut fields.fork[0],
                Name::StreamForkOffset => &mut fields.fork[1],
                Name::StreamForkSubOffset => &mut fields.fork[2],
                Name::FreshetLastDeletion => &mut fields.last_deletion,
                Name::FreshetKeepLast => &mut fields.keep_last,
                Name::FreshetStreamId => &mut fields.stream_id,
                Name::FreshetClaim => &mut fields.claim,
                Name::FreshetIfEpoch => &mut fields.if_epoch,
                Name::FreshetTrim => &mut fields.trim,
                Name::FreshetMeta => &mut fields.meta,
                Name::FreshetSnapshot => &mut fields.snapshot,
                _ => continue,
            };
            if field.replace(value).is_some() {
                return Err(ApiError::bad_request(format_args!(
                    "send the header {name} only once"
                )));
            }
        }
        Ok(fields)
    }

    pub fn content_type(&self) -> Option<Result<ContentType, ApiError>> {
        let text = String::from_utf8_lossy(self.content_type?);
        Some(ContentType::new(&text).map_err(ApiError::bad_request))
    }

    /// Whether `Stream-Closed` is `true`. The protocol ignores every other value.
    pub fn closes(&self) -> bool {
        self.closed.is_some_and(|value| value.eq_ignore_ascii_case(b"true"))
    }

    pub fn creates(&self) -> Result<Option<bool>, ApiError> {
        flag("Freshet-Create", self.create)
    }

    pub fn trims(&self) -> Result<bool, ApiError> {
        Ok(flag("Freshet-Trim", self.trim)? == Some(true))
    }

    pub fn meta(&self) -> Result<Option<Meta>, ApiError> {
        let Some(text) = self.meta else { return Ok(None) };
        // `fetch` writes a header in Latin-1.
        let text = str::from_utf8(text).map_err(|_| {
            ApiError::bad_request(r"send Freshet-Meta as UTF-8, or in ASCII with \u escapes")
        })?;
        let refuse = |bad: BadMeta| ApiError::bad_request(format_args!("Freshet-Meta: {bad}"));
        text.parse().map(Some).map_err(refuse)
    }

    /// What the request asks of its stream's annotations, if its token may.
    pub fn annotate(
        &self,
        name: &StreamName,
        access: &Access,
    ) -> Result<Option<Box<Annotate>>, ApiError> {
        if self.meta.is_none() && self.snapshot.is_none() {
            return Ok(None);
        }
        let is_snapshot = flag("Freshet-Snapshot", self.snapshot)? == Some(true);
        let snapshot = is_snapshot.then_some(SnapshotMark::FirstRecord);
        let annotate = Annotate { meta: self.meta()?, snapshot };
        access.may_annotate(name, &annotate)?;
        Ok(annotate.into_term())
    }

    pub fn last_deletion(&self) -> Result<Option<LogicalTime>, ApiError> {
        let parse = |text| notation::last_deletion("Freshet-Last-Deletion", text);
        self.last_deletion.map(parse).transpose()
    }

    pub fn expiry(&self) -> Result<Expiry, ApiError> {
        match (self.ttl, self.expires_at) {
            (None, None) => Ok(Expiry::Never),
            (Some(ttl), None) => Ok(Expiry::Idle { seconds: notation::number("Stream-TTL", ttl)? }),
            (None, Some(at)) => notation::time("Stream-Expires-At", at).map(Expiry::At),
            _ => Err(ApiError::bad_request("send Stream-TTL or Stream-Expires-At, not both")),
        }
    }

    pub fn retention(&self) -> Result<Option<Retention>, ApiError> {
        let seconds = self.retention.map(|text| notation::number("Freshet-Retention", text));
        let keep_last = self.keep_last.map(|text| notation::number("Freshet-Keep-Last", text));
        notation::retention(seconds.transpose()?, keep_last.transpose()?)
    }

    /// The headers of an idempotent producer, if there are any.
    pub fn stamp(&self) -> Result<Option<Stamp>, ApiError> {
        match (self.producer_id, self.producer_epoch, self.producer_seq) {
            (None, None, None) => Ok(None),
            (Some(id), Some(epoch), Some(counter)) => {
                let id = str::from_utf8(id)
                    .map_err(|_| ApiError::bad_request("send Producer-Id as UTF-8"))?;
                Ok(Some(Stamp {
                    producer: ProducerId::new(id).map_err(ApiError::bad_request)?,
                    epoch: notation::number("Producer-Epoch", epoch)?,
                    counter: notation::number("Producer-Seq", counter)?,
                }))
            }
            _ => Err(ApiError::bad_request(
                "send Producer-Id, Producer-Epoch and Producer-Seq together",
            )),
        }
    }

    /// The `Idempotency-Key`. Its draft standard has it in quotes, and most clients send it without.
    pub fn key(&self) -> Result<Option<&'a str>, ApiError> {
        let Some(key) = self.key else { return Ok(None) };
        let key = str::from_utf8(key)
            .map_err(|_| ApiError::bad_request("send Idempotency-Key as UTF-8"))?;
        Ok(Some(key.strip_prefix('"').and_then(|rest| rest.strip_suffix('"')).unwrap_or(key)))
    }

    /// The `Stream-Seq`.
    pub fn writer_seq(&self) -> Result<Option<Bytes>, ApiError> {
        match self.writer_seq {
            Some(seq) if !(1..=MAX_WRITER_SEQ_BYTES).contains(&seq.len()) => {
                Err(ApiError::bad_request(format_args!(
                    "use a Stream-Seq of 1 to {MAX_WRITER_SEQ_BYTES} bytes"
                )))
            }
            seq => Ok(seq.map(Bytes::copy_from_slice)),
        }
    }

    pub fn if_next(&self) -> Result<Option<Offset>, ApiError> {
        self.if_next.map(|text| Ok(notation::offset("Freshet-If-Next", text)?.boundary)).transpose()
    }
}

/// Parses the header `name`, if it has been given.
pub fn flag(name: &str, value: Option<&[u8]>) -> Result<Option<bool>, ApiError> {
    match value {
        None => Ok(None),
        Some(value) if value.eq_ignore_ascii_case(b"true") => Ok(Some(true)),
        Some(value) if value.eq_ignore_ascii_case(b"false") => Ok(Some(false)),
        Some(_) => Err(ApiError::bad_request(format_args!("set {name} to true or false"))),
    }
}
