//! The validation of a batch before a node runs any of it. Clients apply the same checks, so that
//! one bad record does not get a batch of good ones rejected.

use serde::de::IgnoredAny;

use super::{Item, MAX_READS};
use crate::stream::{
    Annotate, Append, BadKey, BadProducerId, Configure, ContentType, Create, Expiry, Op,
    ProducerId, Read, SnapshotMark, Start,
};
use crate::{BadHeaders, Bodies, Record, RecordTooLarge};

/// The largest number in the protocol: JavaScript's `Number.MAX_SAFE_INTEGER`.
pub const MAX_NUMBER: u64 = (1 << 53) - 1;
/// The highest number at which an imported stream may begin, so that it never reaches that one.
const MAX_IMPORTED_SEQ: u64 = MAX_NUMBER / 2;
/// The size limit of a writer's sequence, which stays in the stream's head until the next replaces
/// it.
pub const MAX_WRITER_SEQ_BYTES: usize = 256;

/// Why an item of a batch is invalid.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Invalid {
    #[error(transparent)]
    RecordTooLarge(#[from] RecordTooLarge),
    #[error(transparent)]
    ProducerId(#[from] BadProducerId),
    #[error(transparent)]
    Key(#[from] BadKey),
    #[error(transparent)]
    Headers(#[from] BadHeaders),
    #[error("put at least one byte in each record")]
    EmptyRecord,
    #[error("make each record of a JSON stream one valid JSON value")]
    NotJson,
    #[error("send at least one record, or close the stream")]
    EmptyAppend,
    #[error(
        "split the append: at most {} records and {} bytes fit in one",
        Bodies::MAX_APPEND_RECORDS,
        Bodies::MAX_APPEND_BYTES
    )]
    AppendTooLarge,
    #[error("use a producer epoch and counter of at most {MAX_NUMBER}")]
    ProducerNumber,
    #[error("use a writer's sequence of 1 to {MAX_WRITER_SEQ_BYTES} bytes")]
    WriterSeq,
    #[error("use an expiry before the year 10000")]
    Expiry,
    #[error("give an append a retention only if it may create its stream")]
    UnusedRetention,
    #[error("split the batch: at most {MAX_READS} reads fit in one")]
    TooManyReads,
    #[error(
        "give an import an expiry, a producer's counter of 0, and a first number of at most \
         {MAX_IMPORTED_SEQ}"
    )]
    Import,
    #[error("give an append that trims before itself at least one record")]
    TrimWithoutRecords,
    #[error("give at least one setting to change")]
    NoSetting,
    #[error("read the last records before a time backwards, with a limit")]
    LastUntil,
    #[error("give metadata only to a create, an append or a change of settings")]
    Meta,
    #[error("mark a snapshot only in an append with at least one record")]
    Snapshot,
}

/// Validates a batch. An error gives the index of the first invalid item.
pub fn check(items: &[Item]) -> Result<(), (usize, Invalid)> {
    let mut reads = 0;
    items.iter().enumerate().try_for_each(|(index, Item { op, .. })| {
        reads += usize::from(matches!(op, Op::Read(_)));
        let checked = if reads > MAX_READS { Err(Invalid::TooManyReads) } else { check_op(op) };
        checked.map_err(|invalid| (index, invalid))
    })
}

pub fn check_op(op: &Op) -> Result<(), Invalid> {
    match op {
        Op::Create(Create { settings, bodies, .. }) => {
            check_expiry(settings.expiry)?;
            check_bodies(bodies, &settings.content_type)
        }
        Op::Append(append) => {
            require(append.close || !append.bodies.is_empty(), Invalid::EmptyAppend)?;
            check_append(append)
        }
        Op::Import(append) | Op::Replace(append) => {
            let is_first = append.stamp.as_ref().is_some_and(|it| it.counter == 0 && !it.is_key());
            let has_room = append.if_next.is_some_and(|first| first.0 <= MAX_IMPORTED_SEQ);
            require(is_first && has_room && append.or_create.is_some(), Invalid::Import)?;
            check_append(append)
        }
        Op::Skip(numbers) => require(numbers.end.0 <= MAX_IMPORTED_SEQ, Invalid::Import),
        Op::Configure(Configure { expiry: None, retention: None, keep_last: None, .. }) => {
            Err(Invalid::NoSetting)
        }
        Op::Configure(change) | Op::ConfigureOnly(_, change) => {
            change.expiry.map_or(Ok(()), check_expiry)
        }
        Op::Read(Read { from: Start::Last(_), paging: Some(paging), .. }) => {
            require(paging.until.is_none(), Invalid::LastUntil)
        }
        Op::Read(_)
        | Op::Inspect
        | Op::LookUpName
        | Op::LookUpToReplace
        | Op::Claim { .. }
        | Op::FenceProducers(_)
        | Op::Annotate { .. }
        | Op::LookUp
        | Op::Trim { .. }
        | Op::Delete
        | Op::DeleteUnlessForked => Ok(()),
    }
}

/// Validates what an item asks of its stream's annotations.
pub fn check_annotate(op: &Op, annotate: Option<&Annotate>) -> Result<(), Invalid> {
    let Some(Annotate { meta, snapshot }) = annotate else {
        return require(!matches!(op, Op::Annotate { .. }), Invalid::NoSetting);
    };
    let takes_meta = matches!(
        op,
        Op::Create(_)
            | Op::Append(_)
            | Op::Configure(_)
            | Op::ConfigureOnly(..)
            | Op::Annotate { .. }
    );
    require(meta.is_none() || takes_meta, Invalid::Meta)?;
    let has_records = matches!(op, Op::Append(append) if !append.bodies.is_empty());
    let may_mark = |mark| mark == SnapshotMark::FirstRecord && has_records;
    require(snapshot.is_none_or(may_mark), Invalid::Snapshot)
}

fn check_append(append: &Append) -> Result<(), Invalid> {
    if let Some(stamp) = &append.stamp {
        let fits = (1..=ProducerId::MAX_BYTES).contains(&stamp.producer.as_str().len());
        require(fits, BadProducerId.into())?;
        let is_key = stamp.is_key() && stamp.counter == 0;
        require(is_key || stamp.epoch.max(stamp.counter) <= MAX_NUMBER, Invalid::ProducerNumber)?;
    }
    if let Some(writer_seq) = &append.writer_seq {
        require((1..=MAX_WRITER_SEQ_BYTES).contains(&writer_seq.len()), Invalid::WriterSeq)?;
    }
    require(append.or_create.is_some() || append.retention.is_none(), Invalid::UnusedRetention)?;
    require(!append.trim || !append.bodies.is_empty(), Invalid::TrimWithoutRecords)?;
    append.or_create.map_or(Ok(()), check_expiry)?;
    check_bodies(&append.bodies, &append.content_type)
}

fn check_expiry(expiry: Expiry) -> Result<(), Invalid> {
    match expiry {
        Expiry::Never => Ok(()),
        Expiry::Idle { seconds } => require(seconds <= MAX_NUMBER, Invalid::Expiry),
        Expiry::At(time) => require(time <= crate::rfc3339::LATEST, Invalid::Expiry),
    }
}

fn check_bodies(bodies: &Bodies, content_type: &ContentType) -> Result<(), Invalid> {
    let bytes: usize = bodies.records().map(|record| record.size()).sum();
    require(bytes <= Bodies::MAX_APPEND_BYTES, Invalid::AppendTooLarge)?;
    require(bodies.count() <= Bodies::MAX_APPEND_RECORDS as u64, Invalid::AppendTooLarge)?;
    let json = content_type.is_json();
    bodies.records().try_for_each(|record| check_record(&record, json))
}

pub fn check_record(record: &Record, json: bool) -> Result<(), Invalid> {
    require(!record.body.is_empty(), Invalid::EmptyRecord)?;
    RecordTooLarge::check(record.size(), Bodies::MAX_RECORD_BYTES)?;
    record.headers.check()?;
    let is_json = |text| serde_json::from_str::<IgnoredAny>(text).is_ok();
    require(!json || str::from_utf8(record.body).is_ok_and(is_json), Invalid::NotJson)
}

fn require(holds: bool, otherwise: Invalid) -> Result<(), Invalid> {
    if holds { Ok(()) } else { Err(otherwise) }
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;

    use super::*;
    use crate::stream::{Stamp, Start};
    use crate::{Headers, StreamName, codec};

    /// Makes a value as the wire would, past the checks of its constructor.
    fn smuggled<T: serde::de::DeserializeOwned>(value: impl serde::Serialize) -> T {
        let mut bytes = Vec::new();
        codec::encode(&value, &mut bytes);
        codec::decode(&bytes).unwrap()
    }

    #[test]
    fn what_decodes_but_breaks_a_limit_is_refused() {
        let good = || Append { bodies: Bodies::one(b"x").unwrap(), ..Append::default() };
        let with = |bodies| Append { bodies, ..good() };
        let stamped = |id: &str, counter| Append {
            stamp: Some(Stamp { producer: smuggled(id), epoch: 0, counter }),
            ..good()
        };
        let mut oversized = Vec::new();
        codec::encode(&(0u8, Bytes::from(vec![1; Bodies::MAX_RECORD_BYTES + 1])), &mut oversized);
        let headers = Headers::new([("name", "x".repeat(16_000))]).unwrap();
        let mostly_headers = std::iter::repeat_n(Record { headers, body: b"x" }, 600);
        let unnamed_header = Bytes::from_static(b"\x01\x02\x00\x00\x01x");
        let cases = [
            (with(Bodies::from_records(mostly_headers).unwrap()), Invalid::AppendTooLarge),
            (with(smuggled(unnamed_header)), BadHeaders::Text.into()),
            (with(Bodies::default()), Invalid::EmptyAppend),
            (with(Bodies::one(b"").unwrap()), Invalid::EmptyRecord),
            (with(smuggled(Bytes::from(oversized))), Invalid::AppendTooLarge),
            (with(Bodies::new(&vec![vec![1; 1 << 20]; 9]).unwrap()), Invalid::AppendTooLarge),
            (with(Bodies::new(&vec![b"x"; 100_001]).unwrap()), Invalid::AppendTooLarge),
            (stamped("", 0), BadProducerId.into()),
            (stamped(&"p".repeat(257), 0), BadProducerId.into()),
            (stamped("p", 1 << 53), Invalid::ProducerNumber),
            (Append { writer_seq: Some(vec![1; 257].into()), ..good() }, Invalid::WriterSeq),
            (
                Append { or_create: Some(Expiry::At(crate::Timestamp(1 << 48))), ..good() },
                Invalid::Expiry,
            ),
        ];
        assert_eq!(check_op(&Op::Append(stamped("p", MAX_NUMBER))), Ok(()));
        for (append, invalid) in cases {
            assert_eq!(check_op(&Op::Append(append)), Err(invalid));
        }
    }

    #[test]
    fn a_json_record_is_exactly_one_value_in_utf8() {
        let check_record = |body, json| check_record(&Record::without_headers(body), json);
        assert_eq!(check_record(br#"{"a":[1,"b"]}"#, true), Ok(()));
        for record in [&b"1,2"[..], b"1 2", b"{", b" ", b"\"\xff\""] {
            assert_eq!(check_record(record, true), Err(Invalid::NotJson));
            assert_eq!(check_record(record, false), Ok(()));
        }
    }

    #[test]
    fn the_read_that_is_one_too_many_is_named() {
        let read = Item { name: StreamName::new("s").unwrap(), op: Op::read(Start::Oldest) };
        assert_eq!(check(&vec![read; MAX_READS + 5]), Err((MAX_READS, Invalid::TooManyReads)));
    }
}
