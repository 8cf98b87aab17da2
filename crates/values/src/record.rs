//! Records. They stay in the groups in which they were appended, so that no record needs an
//! allocation of its own.
//!
//! These types are stored and sent as they are. `docs/formats.md` says how to change them.

use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize, Serializer};

use crate::codec::{self, DecodeError};
use crate::{Headers, Seq, Timestamp};

/// What a client gives and gets as one record.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Record<'a> {
    pub headers: Headers<'a>,
    pub body: &'a [u8],
}

impl<'a> Record<'a> {
    pub fn without_headers(body: &'a [u8]) -> Self {
        Self { headers: Headers::NONE, body }
    }

    /// The bytes that count towards the limits of a record and of an append.
    pub fn size(&self) -> usize {
        self.headers.packed().len() + self.body.len()
    }

    fn packed_size(&self) -> usize {
        let with_length = |bytes: &[u8]| match bytes.len() {
            length @ ..0x80 => 1 + length,
            length @ ..0x4000 => 2 + length,
            length @ ..0x20_0000 => 3 + length,
            length => 4 + length,
        };
        let headers = if self.headers.is_empty() { 0 } else { with_length(self.headers.packed()) };
        size_of_val(&NO_FLAGS) + headers + with_length(self.body)
    }
}

/// The records of one append, packed into one buffer. Cheap to clone.
///
/// Each record is a byte of flags, its headers if the flags say so, and its body. Each of those two
/// begins with its length, as a varint.
#[derive(Clone, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(try_from = "Bytes")]
pub struct Bodies {
    count: u32,
    packed: Bytes,
}

/// The error for a record that exceeds a size limit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("split the record: at most {limit_bytes} bytes fit in one")]
pub struct RecordTooLarge {
    pub limit_bytes: usize,
}

impl RecordTooLarge {
    pub fn check(record_bytes: usize, limit_bytes: usize) -> Result<(), Self> {
        if record_bytes <= limit_bytes { Ok(()) } else { Err(Self { limit_bytes }) }
    }
}

const NO_FLAGS: u8 = 0;
const HAS_HEADERS: u8 = 1;

impl Bodies {
    /// The largest record that can be stored. A node may be set to accept only smaller ones.
    pub const MAX_RECORD_BYTES: usize = Self::MAX_APPEND_BYTES;
    /// The most bytes that one append may hold in all of its records, not counting their framing.
    pub const MAX_APPEND_BYTES: usize = 8 << 20;
    pub const MAX_APPEND_RECORDS: usize = 100_000;

    pub fn one(body: &[u8]) -> Result<Self, RecordTooLarge> {
        Self::new(&[body])
    }

    pub fn new(bodies: &[impl AsRef<[u8]>]) -> Result<Self, RecordTooLarge> {
        Self::from_records(bodies.iter().map(|body| Record::without_headers(body.as_ref())))
    }

    pub fn from_records<'a>(
        records: impl Iterator<Item = Record<'a>> + Clone,
    ) -> Result<Self, RecordTooLarge> {
        let mut packed = Vec::with_capacity(records.clone().map(|it| it.packed_size()).sum());
        let mut count = 0usize;
        for record in records {
            RecordTooLarge::check(record.size(), Self::MAX_RECORD_BYTES)?;
            if record.headers.is_empty() {
                codec::encode(&(NO_FLAGS, record.body.len()), &mut packed);
            } else {
                codec::encode(&(HAS_HEADERS, record.headers.packed().len()), &mut packed);
                packed.extend_from_slice(record.headers.packed());
                codec::encode(&record.body.len(), &mut packed);
            }
            packed.extend_from_slice(record.body);
            count += 1;
        }
        let count = u32::try_from(count)
            .map_err(|_| RecordTooLarge { limit_bytes: Self::MAX_APPEND_BYTES })?;
        Ok(Self { count, packed: packed.into() })
    }

    pub fn count(&self) -> u64 {
        self.count.into()
    }

    pub fn is_empty(&self) -> bool {
        self.count == 0
    }

    /// The size of the bodies, without their framing.
    pub fn bytes(&self) -> u64 {
        self.iter().map(|body| body.len() as u64).sum()
    }

    /// The packed form, from which `try_from` makes the same bodies again.
    pub fn packed(&self) -> &Bytes {
        &self.packed
    }

    /// The records' bodies, without their headers.
    pub fn iter(&self) -> impl Iterator<Item = &[u8]> {
        self.records().map(|record| record.body)
    }

    pub fn records(&self) -> impl Iterator<Item = Record<'_>> + Clone {
        let mut rest = &self.packed[..];
        std::iter::from_fn(move || take_record(&mut rest).ok())
    }

    /// Each record by itself. They all share this buffer.
    pub fn split(&self) -> impl Iterator<Item = Self> {
        let mut rest = self.packed.clone();
        (0..self.count).map(move |_| {
            let length = rest.len() - skip_records(&rest, 1).len();
            Self { count: 1, packed: rest.split_to(length) }
        })
    }

    /// The same records in an allocation of their own, so that they keep no larger one alive.
    pub fn copied(&self) -> Self {
        Self { packed: Bytes::copy_from_slice(&self.packed), ..*self }
    }

    /// A copy of the records at these positions. A slice would keep the others in memory too,
    /// where nothing accounts for them.
    fn part(&self, records: Range<u64>) -> Self {
        let from_start = skip_records(&self.packed, records.start);
        let count = records.end - records.start;
        let length = from_start.len() - skip_records(from_start, count).len();
        Self { count: count as u32, packed: Bytes::copy_from_slice(&from_start[..length]) }
    }
}

fn skip_records(mut packed: &[u8], count: u64) -> &[u8] {
    for _ in 0..count {
        take_record(&mut packed).expect("bodies are checked when they are made");
    }
    packed
}

#[inline]
fn take_record<'a>(packed: &mut &'a [u8]) -> Result<Record<'a>, DecodeError> {
    match codec::take::<(u8, &[u8])>(packed)? {
        (NO_FLAGS, body) => Ok(Record::without_headers(body)),
        (HAS_HEADERS, headers @ [_, ..]) => {
            Ok(Record { headers: Headers::from_packed(headers), body: codec::take(packed)? })
        }
        _ => Err(DecodeError::Malformed),
    }
}

impl TryFrom<Bytes> for Bodies {
    type Error = DecodeError;

    fn try_from(packed: Bytes) -> Result<Self, DecodeError> {
        let mut rest = &packed[..];
        let mut count = 0u32;
        while !rest.is_empty() {
            take_record(&mut rest)?;
            count = count.checked_add(1).ok_or(DecodeError::Malformed)?;
        }
        Ok(Self { count, packed })
    }
}

impl Serialize for Bodies {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(&self.packed)
    }
}

/// Consecutive records of one stream that share a timestamp.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Span {
    pub first: Seq,
    pub timestamp: Timestamp,
    pub bodies: Bodies,
}

impl Span {
    /// The sequence number after the last record's.
    pub fn end(&self) -> Seq {
        self.first + self.bodies.count()
    }

    pub fn bytes(&self) -> usize {
        self.bodies.packed.len()
    }

    /// The memory that the span takes in a list. For a tiny append that is many times its bytes.
    pub fn memory_bytes(&self) -> usize {
        size_of::<Self>() + self.bytes()
    }

    /// The records numbered `from` and later, if there are any.
    pub fn starting_at(self, from: Seq) -> Option<Self> {
        if from <= self.first {
            return (!self.bodies.is_empty()).then_some(self);
        }
        (from < self.end()).then(|| Self {
            first: from,
            timestamp: self.timestamp,
            bodies: self.bodies.part(from - self.first..self.bodies.count()),
        })
    }

    /// The records with these numbers, if there are any.
    pub fn within(self, records: &Range<Seq>) -> Option<Self> {
        let (first, end) = (records.start.max(self.first), records.end.min(self.end()));
        if first >= end {
            None
        } else if (first, end) == (self.first, self.end()) {
            Some(self)
        } else {
            let bodies = self.bodies.part(first - self.first..end - self.first);
            Some(Self { first, bodies, ..self })
        }
    }

    /// The records before `end`, if there are any.
    pub fn ending_at(self, end: Seq) -> Option<Self> {
        if end >= self.end() {
            return (!self.bodies.is_empty()).then_some(self);
        }
        (end > self.first).then(|| Self { bodies: self.bodies.part(0..end - self.first), ..self })
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn a_span_can_be_entered_at_any_record(
            given in vec((vec(("[a-z]{1,3}", "[ -~é]{0,99}"), 0..3), vec(any::<u8>(), 0..300)), 0..8),
            skip in 0usize..10,
        ) {
            let records = given.iter().map(|(headers, body)| {
                Record { headers: Headers::new(headers.clone()).unwrap(), body }
            });
            let packed = Bodies::from_records(records.clone()).unwrap().packed;
            prop_assert_eq!(packed.len(), records.clone().map(|it| it.packed_size()).sum::<usize>());
            let span = Span { first: Seq(5), timestamp: Timestamp(1), bodies: packed.try_into()? };
            let rest = span.starting_at(Seq(5 + skip as u64));
            let found: Vec<_> = rest.iter().flat_map(|span| span.bodies.records()).collect();
            prop_assert_eq!(found, records.skip(skip).collect::<Vec<_>>());
        }
    }

    #[test]
    fn only_a_record_with_headers_pays_for_them() {
        let with_headers = Record { headers: Headers::new([("n", "v")]).unwrap(), body: b"b" };
        let records = [Record::without_headers(b"a"), with_headers];
        let bodies = Bodies::from_records(records.into_iter()).unwrap();
        assert_eq!(bodies.packed, b"\x00\x01a\x01\x04\x01n\x01v\x01b"[..]);
    }

    #[test]
    fn a_part_of_a_span_keeps_none_of_the_rest_in_memory() {
        let bodies = Bodies::new(&["one", "two", "three"]).unwrap();
        let span = Span { first: Seq(0), timestamp: Timestamp(1), bodies };
        let _parts = [span.clone().starting_at(Seq(1)), span.clone().ending_at(Seq(1))];
        assert!(span.bodies.packed.is_unique());
    }

    #[test]
    fn a_record_may_be_eight_mebibytes_and_no_more() {
        assert!(Bodies::one(&vec![0; 8 << 20]).is_ok());
        assert_eq!(
            Bodies::one(&vec![0; (8 << 20) + 1]),
            Err(RecordTooLarge { limit_bytes: 8 << 20 })
        );
    }
}
