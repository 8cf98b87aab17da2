//! `POST /v1/stream/{name}`: appends records to a stream, or closes it.

use freshet_core::StreamName;
use freshet_core::batch::{Invalid, check_annotate};
use freshet_core::stream::{Ack, Append, Expiry, Op, Stamp, Terms};
use freshet_door::framing::Name;
use http::StatusCode;

use super::write::WriteHeaders;
use crate::auth::Access;
use crate::error::ApiError;
use crate::records;
use crate::response::ResponseBuilder;

/// The parsed headers of an append.
pub struct AppendRequest {
    /// The operation for the node, as yet without records.
    append: Append,
    /// Whether the request has a valid `Content-Type`. A request that only closes the stream needs
    /// none.
    has_content_type: bool,
    terms: Terms,
}

impl AppendRequest {
    pub fn parse(
        name: &StreamName,
        fields: &WriteHeaders,
        access: &Access,
    ) -> Result<Self, ApiError> {
        if fields.fork != [None; 3] {
            return Err(ApiError::bad_request("fork a stream with PUT"));
        }
        let (expiry, retention) = (fields.expiry()?, fields.retention()?);
        let or_create = (fields.creates()? == Some(true)).then_some(expiry);
        if or_create.is_none() && (expiry != Expiry::Never || retention.is_some()) {
            return Err(ApiError::bad_request(
                "an append takes an expiry or a retention only with Freshet-Create; PATCH changes one",
            ));
        }
        let content_type = match fields.content_type() {
            Some(Err(error)) if or_create.is_some() || !fields.closes() => return Err(error),
            content_type => content_type.and_then(Result::ok),
        };
        let has_content_type = content_type.is_some();
        let if_next = fields.if_next()?;
        let mut append = Append {
            content_type: content_type.unwrap_or_default(),
            bodies: Default::default(),
            stamp: fields.stamp()?,
            writer_seq: fields.writer_seq()?,
            if_next: if_next.map(|offset| offset.seq),
            or_create,
            retention,
            close: fields.closes(),
            trim: fields.trims()?,
        };
        // A browser may add a key to every POST, and a producer's append is stored once without it.
        if let Some(key) = fields.key()?.filter(|_| append.stamp.is_none()) {
            append = append.with_key(key).map_err(ApiError::bad_request)?;
        }
        access.may_append_with(name, &append)?;
        let terms = Terms {
            last_deletion: fields.last_deletion()?,
            annotate: fields.annotate(name, access)?,
            ..Terms::requiring(if_next)
        };
        Ok(Self { append, has_content_type, terms })
    }

    /// The stamp that gives the append its place among its producer's. A key has no such place.
    pub fn stamp(&self) -> Option<&Stamp> {
        self.append.stamp.as_ref().filter(|stamp| !stamp.is_key())
    }

    /// The call that appends the body's records, and its producer's epoch.
    pub fn into_call(
        mut self,
        body: &[u8],
        record_bytes: usize,
    ) -> Result<(Op, Terms, Option<u64>), ApiError> {
        let terms = std::mem::take(&mut self.terms);
        let append = self.with_body(body, record_bytes)?;
        let producer_epoch = append.stamp.as_ref().filter(|it| !it.is_key()).map(|it| it.epoch);
        let op = Op::Append(append);
        check_annotate(&op, terms.annotate.as_deref())?;
        Ok((op, terms, producer_epoch))
    }

    /// Splits the body into records of at most `record_bytes`, and adds them to the operation.
    fn with_body(self, body: &[u8], record_bytes: usize) -> Result<Append, ApiError> {
        let Self { append, has_content_type, .. } = self;
        match body {
            [] if append.trim => Err(Invalid::TrimWithoutRecords.into()),
            [] if append.close => Ok(append),
            [] => {
                Err(ApiError::bad_request("send a body to append, or Stream-Closed: true to close"))
            }
            _ if !has_content_type => {
                Err(ApiError::bad_request("send the stream's Content-Type with the body"))
            }
            _ => match records::split(body, &append.content_type, record_bytes)? {
                none if none.is_empty() => {
                    Err(ApiError::bad_request("put at least one value in the array"))
                }
                bodies => Ok(Append { bodies, ..append }),
            },
        }
    }
}

/// The response to an append that has succeeded.
pub fn acknowledge(ack: Ack, producer_epoch: Option<u64>) -> ResponseBuilder {
    // An append with a producer or a key gets 200 for new records and 204 for a duplicate. Every other
    // gets 204.
    let stored = !ack.duplicate && ack.records.as_ref().is_some_and(|records| !records.is_empty());
    let status = if stored && ack.highest_counter.is_some() {
        StatusCode::OK
    } else {
        StatusCode::NO_CONTENT
    };
    let mut response = ResponseBuilder::new(status)
        .number(Name::FreshetStreamEpoch, ack.epoch.0)
        .flag(Name::StreamClosed, ack.closed_at.is_some());
    if let Some(records) = &ack.records {
        response = response
            .offset(Name::StreamNextOffset, ack.offset(records.end))
            .number(Name::FreshetFirstSeq, records.start.0)
            .number(Name::FreshetRecordCount, records.end - records.start);
    }
    match producer_epoch.zip(ack.highest_counter) {
        Some((epoch, counter)) => {
            response.number(Name::ProducerEpoch, epoch).number(Name::ProducerSeq, counter)
        }
        None => response,
    }
}
