//! What an offset says about a character or a line break that its record boundary divides.
//!
//! A client decodes each server-sent event by itself, so an event of text ends with a whole character. Its
//! reader is then a few bytes before or behind the boundary, and the mark says so.

use crate::Seq;

/// The most bytes that an unfinished character of UTF-8 has. No record is empty, so they lie in at most as many records.
pub const MAX_HELD_BYTES: u8 = 3;

/// Where a reader of text is, compared with the record boundary that its offset names.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum OffsetMark {
    /// The reader has every byte before the boundary, and none behind it.
    AtBoundary,
    /// The reader has had a CR as a line break. An LF behind the boundary belongs to that line break.
    AfterCr,
    /// The reader lacks the first bytes of a character, which begin this many records before the boundary.
    Held { records: u8 },
    /// Release 0.3.0 wrote this mark for both [`Self::AfterCr`] and [`Self::Held`]. The records tell which it is.
    Unspecified,
}

impl OffsetMark {
    /// Release 0.3.0 looks only at the first digit, so its nodes read every mark as [`Self::Unspecified`].
    pub(crate) fn to_digits(self) -> [u8; 2] {
        match self {
            Self::AtBoundary => *b"00",
            Self::Unspecified => *b"50",
            Self::Held { records } => [b'5', b'0' + records],
            Self::AfterCr => *b"54",
        }
    }

    pub(crate) fn from_digits(digits: [u8; 2]) -> Self {
        match digits {
            [b'5', records @ b'1'..=b'3'] => Self::Held { records: records - b'0' },
            [b'5', b'4'] => Self::AfterCr,
            [b'5', _] => Self::Unspecified,
            _ => Self::AtBoundary,
        }
    }

    /// The first record of which a reader with this mark at `boundary` may lack a byte.
    pub fn first_needed(self, boundary: Seq) -> Seq {
        let records = match self {
            Self::AtBoundary | Self::AfterCr => 0,
            Self::Held { records } => records,
            Self::Unspecified => MAX_HELD_BYTES,
        };
        Seq(boundary.0.saturating_sub(records.into()))
    }
}
