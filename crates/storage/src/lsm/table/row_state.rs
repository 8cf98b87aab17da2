//! The state in a directory row: a [`StreamHead`] or a [`ProducerState`], in three parts.
//!
//! Most heads differ only in a few numbers. The other two parts are alike in many rows, so a directory
//! block holds each of their values once.

use freshet_core::codec::{self, DecodeError};
use freshet_core::stream::{
    Cohorts, Origin, ProducerId, ProducerState, Producers, StreamHead, TailState,
};
use freshet_core::{BatchNo, LogicalTime, Salt, SaltRange, Salts, Seq, StreamId, Timestamp};

use super::fields::{Fields, put_bytes, put_near, put_number, put_with};

const CLOSED: u64 = 1;
const IS_JSON: u64 = 2;
const OVERFLOWED: u64 = 4;
const HAS_ORIGIN: u64 = 8;
const HAS_RARE_FIELDS: u64 = 16;
const HAS_BEGINNING: u64 = 32;
const HAS_SALTS: u64 = 64;
const HAS_ANNOTATIONS: u64 = 128;
const HAS_UNDO: u64 = 256;

/// It has no numbers if there is no state.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct RowState<'a> {
    pub numbers: &'a [u8],
    /// The ID of a head's first producer.
    pub producer: &'a [u8],
    /// A head's origin, and the fields that most heads lack.
    pub rest: &'a [u8],
}

impl<'a> RowState<'a> {
    /// Writes the three parts of a head, each with its length. Its times count from `base`.
    pub fn put_head(head: &StreamHead, base: Timestamp, out: &mut Vec<u8>) {
        let StreamHead {
            id: _,
            origin,
            first,
            next,
            closed,
            appended_bytes,
            touched,
            changed,
            is_json,
            writer_seq,
            producers,
            overflowed,
            cohorts,
            fork_links,
            tailed,
            salts,
            annotations,
            undo,
            began,
        } = head;
        let (first_producer, other_producers) = producers.parts();
        let has_origin = !matches!(origin, Origin::Earlier);
        let has_beginning = *began != LogicalTime::default();
        let has_rare_fields = writer_seq.is_some()
            || !other_producers.is_empty()
            || *cohorts != Cohorts::default()
            || fork_links.is_some()
            || *tailed != TailState::No;
        let flags = [
            (*closed, CLOSED),
            (*is_json, IS_JSON),
            (*overflowed, OVERFLOWED),
            (has_origin, HAS_ORIGIN),
            (has_rare_fields, HAS_RARE_FIELDS),
            (has_beginning, HAS_BEGINNING),
            (!salts.is_empty(), HAS_SALTS),
            (annotations.is_some(), HAS_ANNOTATIONS),
            (undo.is_some(), HAS_UNDO),
        ];
        put_with(out, |out| {
            put_number(flags.iter().map(|&(is_set, flag)| u64::from(is_set) * flag).sum(), out);
            put_number(first.0, out);
            put_number(next.0, out);
            put_number(*appended_bytes, out);
            put_near(touched.0, base.0, out);
            put_near(changed.0, touched.0, out);
            if has_beginning {
                put_number(began.batch.0, out);
            }
            if !salts.is_empty() {
                put_number(salts.ranges().count() as u64, out);
                let mut end = Seq(0);
                for SaltRange { first, last, .. } in salts.ranges() {
                    put_number(first - end, out);
                    put_near(last.0, next.0, out);
                    end = last;
                }
            }
            if let Some((_, state)) = first_producer {
                codec::encode(state, out);
            }
        });
        put_bytes(first_producer.map_or("", |(id, _)| id.as_str()).as_bytes(), out);
        put_with(out, |out| {
            // Streams that have had the same owners have the same epochs and salts.
            if has_beginning {
                codec::encode(&began.epoch, out);
            }
            salts.ranges().for_each(|range| codec::encode(&range.salt, out));
            if has_origin {
                codec::encode(origin, out);
            }
            if let Some(annotations) = annotations {
                codec::encode(annotations, out);
            }
            if let Some(undo) = undo {
                codec::encode(undo, out);
            }
            if has_rare_fields {
                codec::encode(&(writer_seq, other_producers, cohorts, fork_links, tailed), out);
            }
        });
    }

    /// The `others` are the states that a producer of the same ID has in other stored streams of the name.
    pub fn put_producer(
        producer: &ProducerState,
        others: &[(StreamId, ProducerState)],
        out: &mut Vec<u8>,
    ) {
        put_with(out, |out| codec::encode(producer, out));
        out.push(0);
        put_with(out, |out| others.iter().for_each(|other| codec::encode(other, out)));
    }

    /// Finds the parts that [`Self::put_head`] or [`Self::put_producer`] has written. No bytes are no state.
    #[inline]
    pub fn split(bytes: &'a [u8]) -> Result<Self, DecodeError> {
        let mut fields = Fields(bytes);
        if fields.is_empty() {
            return Ok(Self::default());
        }
        Ok(Self { numbers: fields.bytes()?, producer: fields.bytes()?, rest: fields.bytes()? })
    }

    /// Writes the parts as [`Self::split`] finds them.
    pub fn put(self, out: &mut Vec<u8>) {
        [self.numbers, self.producer, self.rest].into_iter().for_each(|part| put_bytes(part, out));
    }

    pub fn is_none(self) -> bool {
        self.numbers.is_empty()
    }

    pub fn head(self, id: StreamId, base: Timestamp) -> Result<StreamHead, DecodeError> {
        let (mut numbers, mut rest) = (Fields(self.numbers), Fields(self.rest));
        let flags = numbers.number()?;
        let (first, next) = (Seq(numbers.number()?), Seq(numbers.number()?));
        let appended_bytes = numbers.number()?;
        let touched = Timestamp(numbers.near(base.0)?);
        let changed = Timestamp(numbers.near(touched.0)?);
        let mut began = LogicalTime::default();
        if flags & HAS_BEGINNING != 0 {
            began = LogicalTime { epoch: rest.value()?, batch: BatchNo(numbers.number()?) };
        }
        let (mut salts, mut end) = (Salts::default(), Seq(0));
        for _ in 0..if flags & HAS_SALTS == 0 { 0 } else { numbers.number()? } {
            let first = end + numbers.number()?;
            end = Seq(numbers.near(next.0)?).max(first);
            salts.add(SaltRange { first, last: end, salt: rest.value::<Salt>()? });
        }
        let mut first_producer = None;
        if !numbers.is_empty() {
            let id = str::from_utf8(self.producer).map_err(|_| DecodeError::Malformed)?;
            first_producer = Some((ProducerId::intern(id), codec::decode(numbers.0)?));
        }
        let origin = if flags & HAS_ORIGIN == 0 { Origin::Earlier } else { rest.value()? };
        let annotations = if flags & HAS_ANNOTATIONS == 0 { None } else { Some(rest.value()?) };
        let undo = if flags & HAS_UNDO == 0 { None } else { Some(rest.value()?) };
        let (writer_seq, other_producers, cohorts, fork_links, tailed) =
            if flags & HAS_RARE_FIELDS == 0 { Default::default() } else { codec::decode(rest.0)? };
        Ok(StreamHead {
            id,
            origin,
            first,
            next,
            closed: flags & CLOSED != 0,
            appended_bytes,
            touched,
            changed,
            is_json: flags & IS_JSON != 0,
            writer_seq,
            producers: Producers::from_parts(first_producer, other_producers),
            overflowed: flags & OVERFLOWED != 0,
            cohorts,
            fork_links,
            tailed,
            salts,
            annotations,
            undo,
            began,
        })
    }

    /// Gives the producer's state in the row's `own` stream, and then in each other.
    pub fn for_each_producer(
        self,
        own: StreamId,
        mut take: impl FnMut(StreamId, ProducerState),
    ) -> Result<(), DecodeError> {
        take(own, codec::decode(self.numbers)?);
        let mut others = self.rest;
        while !others.is_empty() {
            let (stream, state) = codec::take(&mut others)?;
            take(stream, state);
        }
        Ok(())
    }
}
