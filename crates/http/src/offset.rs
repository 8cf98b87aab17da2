//! Offsets: the form that sequence numbers take in the Durable Streams protocol.

use freshet_core::Seq;

/// Digits in each half of an offset.
const DIGITS: usize = 16;

/// A sequence number as the protocol's sortable token: the number, `_`, and sixteen zeros.
///
/// Offsets are meant to be opaque, but `y-durable-streams` adds 1 to the second half of one and
/// expects to skip nothing. So that half may hold any digits, and they are ignored.
pub struct Offset([u8; 2 * DIGITS + 1]);

impl Offset {
    pub fn parse(text: &[u8]) -> Option<Seq> {
        let (number, rest) = text.split_at_checked(DIGITS)?;
        let ignored = rest.strip_prefix(b"_")?;
        let is_well_formed = ignored.len() == DIGITS && ignored.iter().all(u8::is_ascii_digit);
        decimal(number).filter(|_| is_well_formed).map(Seq)
    }

    pub fn as_bytes(&self) -> &[u8] {
        &self.0
    }
}

impl From<Seq> for Offset {
    fn from(Seq(mut rest): Seq) -> Self {
        let mut text = [b'0'; _];
        text[DIGITS] = b'_';
        for digit in text[..DIGITS].iter_mut().rev() {
            *digit += (rest % 10) as u8;
            rest /= 10;
        }
        Self(text)
    }
}

/// Parses ASCII digits. Returns `None` for any other byte, or on overflow.
pub fn decimal(digits: &[u8]) -> Option<u64> {
    digits.iter().try_fold(0u64, |number, &digit| {
        number.checked_mul(10)?.checked_add(char::from(digit).to_digit(10)?.into())
    })
}

#[cfg(test)]
mod tests {
    use freshet_core::batch::MAX_NUMBER;
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn offsets_sort_as_their_numbers_and_parse_back(a in 0..MAX_NUMBER, b in 0..MAX_NUMBER) {
            let (left, right) = (Offset::from(Seq(a)), Offset::from(Seq(b)));
            prop_assert_eq!(left.as_bytes().cmp(right.as_bytes()), a.cmp(&b));
            prop_assert_eq!(Offset::parse(left.as_bytes()), Some(Seq(a)));
        }
    }

    #[test]
    fn the_second_half_of_an_offset_is_sixteen_digits_that_mean_nothing() {
        let parse = |rest: &str| Offset::parse(format!("0000000000000042{rest}").as_bytes());
        assert_eq!(parse("_0000000000000001"), Some(Seq(42)));
        for rest in ["", "_", "_1", "-0000000000000000", "_000000000000000x"] {
            assert_eq!(parse(rest), None, "{rest}");
        }
    }
}
