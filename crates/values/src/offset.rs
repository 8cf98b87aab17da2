//! Offsets: positions that name their stream, so that they are safe to save.
//!
//! A name can be used again, as after a TTL, and the later stream numbers its records from 0 too. A saved
//! number would put a reader into the middle of that stream. An offset is refused there.

use std::fmt;
use std::ops::Range;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::salt::SaltEnd;
use crate::{Era, OffsetMark, Salt, Seq, StreamId};

/// Digits in each half of an offset's text.
const DIGITS: usize = 16;
/// The second half is the tag times this. Offsets are meant to be opaque, but `y-durable-streams` adds 1 to
/// that half and expects to skip nothing. So its last four digits are no part of the tag.
const TAG_UNIT: u64 = 10_000;
/// A stream's tag has twelve digits. That package adds in floating point, so the half must stay below 2^53.
const TAGS: Range<u64> = 100_000_000_000..900_000_000_000;
/// The first two of those four digits hold the [`OffsetMark`].
const MARK_PLACE: usize = 2 * DIGITS - 3;
const PENDING: u64 = 1_000_000_000_000;
/// A list of offsets can hold a [`SaltEnd`] too, with this plus the salt for a tag. No text has such a tag.
const SALT_END: u64 = 2;

/// A hash of a stream's ID that fits in an offset.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StreamTag(pub u64);

impl StreamTag {
    /// The tag of a plain number, which is meant for whichever stream has the name. Only a caller may choose
    /// it: no answer has it.
    pub const ANY: Self = Self(0);

    /// Stands where no stream is known yet. Every stream refuses its offsets, and so does their parser.
    pub const fn unknown() -> Self {
        Self(1)
    }

    /// The form in which a head keeps the tag of an original that it is still being copied from. No text has it, so a
    /// node of 0.2.0 accepts no offset for it.
    pub fn pending(self) -> Self {
        Self(self.0.saturating_add(PENDING))
    }

    pub fn if_pending(self) -> Option<Self> {
        self.0.checked_sub(PENDING).map(Self)
    }

    pub fn names_a_stream(self) -> bool {
        TAGS.contains(&self.0)
    }

    /// The stream's tag in the era in which it was created.
    pub fn of(id: StreamId) -> Self {
        Self::in_era(id, id.node.era())
    }

    /// Clients have saved the results, so this function must never change.
    pub fn in_era(StreamId { node, serial }: StreamId, era: Era) -> Self {
        let id = u128::from(node.0) << 64 | u128::from(serial);
        let age = era.0.saturating_sub(node.era().0);
        let hash = xxhash_rust::xxh3::xxh3_64_with_seed(&id.to_le_bytes(), age);
        Self(TAGS.start + hash % (TAGS.end - TAGS.start))
    }

    /// The offset with this very tag. A stream's tag is valid for all of its numbers, but the tag of one of its offsets
    /// may have a salt, and is then valid only up to that offset.
    pub fn at(self, seq: Seq) -> Offset {
        Offset { seq, tag: self }
    }

    /// The tag of the stream's offsets that have this salt.
    pub fn salted(self, salt: Option<Salt>) -> Self {
        let Some(salt) = salt.filter(|_| self.names_a_stream()) else { return self };
        let place = self.0 - TAGS.start + u64::from(u32::from(salt));
        Self(TAGS.start + place % (TAGS.end - TAGS.start))
    }

    /// The salt that makes this tag of a `stream`'s, if one does.
    pub fn salt_over(self, stream: Self) -> Option<Salt> {
        if !(self.names_a_stream() && stream.names_a_stream()) {
            return None;
        }
        let count = TAGS.end - TAGS.start;
        u32::try_from((self.0 + count - stream.0) % count).ok()?.try_into().ok()
    }
}

/// The position before the record `seq`, in the stream with this `tag`. As text it is two numbers of sixteen
/// digits with `_` between them, and one stream's offsets sort as their numbers do.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Offset {
    pub seq: Seq,
    pub tag: StreamTag,
}

/// An offset as a reader of text has it, which may lie within a character or a CRLF.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct MarkedOffset {
    pub boundary: Offset,
    pub mark: OffsetMark,
}

/// The error for a text that is no offset, or none from which whole records can be read.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadOffset {
    #[error(
        "give an offset as the stream has returned it, such as 0000000000000042_3141592653580000"
    )]
    Malformed,
    #[error(
        "an event gave this offset within a character, so whole records cannot go on from it; read its text with a plain GET first"
    )]
    WithinCharacter,
}

impl Offset {
    /// The text, without the cost of `Display`.
    pub fn to_ascii(self) -> [u8; 2 * DIGITS + 1] {
        let mut text = [b'_'; _];
        let numbers = [self.seq.0, self.tag.0.saturating_mul(TAG_UNIT)];
        for (half, mut rest) in text.chunks_mut(DIGITS + 1).zip(numbers) {
            // Each division waits for the one before, so there is only one for four digits.
            for digits in half[..DIGITS].rchunks_exact_mut(4) {
                let group = (rest % 10_000) as u32;
                digits
                    .copy_from_slice(&[1000, 100, 10, 1].map(|it| b'0' + (group / it % 10) as u8));
                rest /= 10_000;
            }
        }
        text
    }

    /// The text, unless the offset names no stream, as from a node of 0.2.0 that sends no tags.
    pub fn text_to_save(self) -> Option<String> {
        self.tag.names_a_stream().then(|| self.to_string())
    }

    /// Whether `other` has the same tag, and is no later.
    pub fn reaches(self, other: Self) -> bool {
        self.tag == other.tag && other.seq <= self.seq
    }

    pub fn at_most(self, end: Seq) -> Self {
        self.tag.at(self.seq.min(end))
    }

    pub fn of_salt_end(SaltEnd { salt, last }: SaltEnd) -> Self {
        StreamTag(SALT_END + u64::from(salt.map_or(0, u32::from))).at(last)
    }

    pub fn as_salt_end(self) -> Option<SaltEnd> {
        let number = u32::try_from(self.tag.0.checked_sub(SALT_END)?).ok()?;
        (number < Salt::LIMIT).then(|| SaltEnd { salt: number.try_into().ok(), last: self.seq })
    }
}

impl From<Seq> for Offset {
    fn from(seq: Seq) -> Self {
        StreamTag::ANY.at(seq)
    }
}

/// Refuses an offset whose reader lacks bytes before the boundary. [`MarkedOffset`] takes every offset.
impl FromStr for Offset {
    type Err = BadOffset;

    fn from_str(text: &str) -> Result<Self, BadOffset> {
        text.parse::<MarkedOffset>()?.between_records()
    }
}

impl MarkedOffset {
    pub fn to_ascii(self) -> [u8; 2 * DIGITS + 1] {
        let mut text = self.boundary.to_ascii();
        text[MARK_PLACE..][..2].copy_from_slice(&self.mark.to_digits());
        text
    }

    /// The boundary, for a read of whole records.
    pub fn between_records(self) -> Result<Offset, BadOffset> {
        match self.mark {
            OffsetMark::AtBoundary | OffsetMark::AfterCr => Ok(self.boundary),
            OffsetMark::Held { .. } | OffsetMark::Unspecified => Err(BadOffset::WithinCharacter),
        }
    }

    /// The first record of which the reader may lack a byte. A trim at this offset must keep it.
    pub fn first_needed(self) -> Seq {
        self.mark.first_needed(self.boundary.seq)
    }
}

impl From<Offset> for MarkedOffset {
    fn from(boundary: Offset) -> Self {
        Self { boundary, mark: OffsetMark::AtBoundary }
    }
}

impl FromStr for MarkedOffset {
    type Err = BadOffset;

    fn from_str(text: &str) -> Result<Self, BadOffset> {
        let number = |half: &str| {
            let is_plain = half.len() == DIGITS && half.bytes().all(|it| it.is_ascii_digit());
            half.parse::<u64>().ok().filter(|_| is_plain).ok_or(BadOffset::Malformed)
        };
        let (seq, tag) = text.split_once('_').ok_or(BadOffset::Malformed)?;
        let boundary = StreamTag(number(tag)? / TAG_UNIT).at(Seq(number(seq)?));
        let mark =
            OffsetMark::from_digits([MARK_PLACE, MARK_PLACE + 1].map(|it| text.as_bytes()[it]));
        let is_possible = boundary.tag == StreamTag::ANY || boundary.tag.names_a_stream();
        is_possible.then_some(Self { boundary, mark }).ok_or(BadOffset::Malformed)
    }
}

impl fmt::Display for Offset {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(str::from_utf8(&self.to_ascii()).expect("it is ASCII"))
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::NodeEpoch;

    fn tag(node: u64, serial: u64) -> StreamTag {
        StreamTag::of(StreamId { node: NodeEpoch(node), serial })
    }

    proptest! {
        #[test]
        fn offsets_sort_as_their_numbers_and_parse_back(a in 0..1u64 << 53, b in 0..1u64 << 53, node: u64, serial: u64) {
            let (left, right) = (tag(node, serial).at(Seq(a)), tag(node, serial).at(Seq(b)));
            prop_assert_eq!(left.to_ascii().cmp(&right.to_ascii()), a.cmp(&b));
            prop_assert_eq!(left.to_string().parse(), Ok(left));
        }

        #[test]
        fn adding_one_to_the_second_half_in_floating_point_changes_nothing(node: u64, serial: u64) {
            let offset = tag(node, serial).at(Seq(42));
            let text = offset.to_string();
            let (first, second) = text.split_once('_').unwrap();
            let moved = format!("{first}_{:016}", second.parse::<f64>()? + 1.0);
            prop_assert!(moved > text);
            prop_assert_eq!(moved.parse(), Ok(offset));
        }
    }

    #[test]
    fn the_second_half_is_sixteen_digits_and_zeros_name_no_stream() {
        let parse = |rest: &str| format!("0000000000000042{rest}").parse::<Offset>();
        assert_eq!(parse("_0000000000000001"), Ok(Seq(42).into()));
        assert_eq!(parse("_9999999999999999"), Err(BadOffset::Malformed));
        for rest in ["", "_", "_1", "-0000000000000000", "_000000000000000x", "_+000000000000000"] {
            assert_eq!(parse(rest), Err(BadOffset::Malformed), "{rest}");
        }
    }

    #[test]
    fn a_mark_parses_back_even_with_one_added_and_has_the_digit_that_0_3_0_looks_at() {
        let boundary = tag(3, 7).at(Seq(42));
        let held = |records| OffsetMark::Held { records };
        let marks = [OffsetMark::Unspecified, held(1), held(2), held(3), OffsetMark::AfterCr];
        for (digit, mark) in marks.into_iter().enumerate() {
            let text = |last| format!("0000000000000042_8038315626435{digit}0{last}");
            let marked = MarkedOffset { boundary, mark };
            assert_eq!(marked.to_ascii(), text(0).as_bytes());
            assert_eq!([text(0).parse(), text(1).parse()], [Ok(marked); 2]);
            assert_eq!(text(0).parse::<Offset>().is_ok(), mark == OffsetMark::AfterCr);
        }
    }

    #[test]
    fn an_offset_of_no_known_stream_is_refused() {
        assert_eq!(
            StreamTag::unknown().at(Seq(42)).to_string().parse::<Offset>(),
            Err(BadOffset::Malformed)
        );
    }

    #[test]
    fn an_offset_that_a_client_has_saved_keeps_its_meaning() {
        assert_eq!(tag(3, 7).at(Seq(42)).to_string(), "0000000000000042_8038315626430000");
    }
}
