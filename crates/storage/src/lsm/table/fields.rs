//! The fields of a directory row. They are postcard's, and are written here without serde because a
//! checkpoint writes twenty of them for each stream, and each merge reads and writes them again.

use freshet_core::codec::{self, DecodeError};
use serde::Deserialize;

const MAX_NUMBER_BYTES: usize = 10;

#[inline]
pub(super) fn put_number(mut number: u64, out: &mut Vec<u8>) {
    while number >= 0x80 {
        out.push(number as u8 | 0x80);
        number >>= 7;
    }
    out.push(number as u8);
}

/// Writes `number` as its signed difference from `base`, which is short if the two are close.
#[inline]
pub(super) fn put_near(number: u64, base: u64, out: &mut Vec<u8>) {
    let difference = number.wrapping_sub(base).cast_signed();
    put_number((difference << 1 ^ difference >> 63).cast_unsigned(), out);
}

#[inline]
pub(super) fn put_bytes(bytes: &[u8], out: &mut Vec<u8>) {
    put_number(bytes.len() as u64, out);
    out.extend_from_slice(bytes);
}

/// Like [`put_bytes`], for the bytes that `write` adds.
#[inline]
pub(super) fn put_with(out: &mut Vec<u8>, write: impl FnOnce(&mut Vec<u8>)) {
    let start = out.len();
    out.push(0);
    write(out);
    match out.len() - start - 1 {
        length @ ..0x80 => out[start] = length as u8,
        length => {
            let mut prefix = Vec::new();
            put_number(length as u64, &mut prefix);
            out.splice(start..=start, prefix);
        }
    }
}

/// The fields that have yet to be read.
#[derive(Clone, Copy, Debug)]
pub(super) struct Fields<'a>(pub &'a [u8]);

impl<'a> Fields<'a> {
    pub fn is_empty(self) -> bool {
        self.0.is_empty()
    }

    #[inline]
    pub fn number(&mut self) -> Result<u64, DecodeError> {
        let mut number = 0;
        for (at, &byte) in self.0.iter().take(MAX_NUMBER_BYTES).enumerate() {
            number |= u64::from(byte & 0x7f) << (7 * at);
            if byte < 0x80 {
                self.0 = &self.0[at + 1..];
                return Ok(number);
            }
        }
        Err(DecodeError::Malformed)
    }

    #[inline]
    pub fn near(&mut self, base: u64) -> Result<u64, DecodeError> {
        let number = self.number()?;
        Ok(base.wrapping_add(number >> 1 ^ (number & 1).wrapping_neg()))
    }

    #[inline]
    pub fn bytes(&mut self) -> Result<&'a [u8], DecodeError> {
        let length = self.number()?;
        let length = usize::try_from(length).map_err(|_| DecodeError::Malformed)?;
        self.0.split_off(..length).ok_or(DecodeError::Malformed)
    }

    pub fn value<T: Deserialize<'a>>(&mut self) -> Result<T, DecodeError> {
        codec::take(&mut self.0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn fields_are_read_back_as_they_were_written() {
        let numbers = [0, 1, 127, 128, 16_383, 16_384, u64::MAX / 2, u64::MAX];
        for (number, base) in numbers.into_iter().flat_map(|it| numbers.map(|base| (it, base))) {
            let (mut out, bytes) = (Vec::new(), vec![7; number.min(20_000) as usize]);
            put_number(number, &mut out);
            put_near(number, base, &mut out);
            put_with(&mut out, |out| out.extend(&bytes));
            let mut fields = Fields(&out);
            assert_eq!((fields.number(), fields.near(base)), (Ok(number), Ok(number)));
            assert_eq!(fields.bytes(), Ok(&bytes[..]));
            assert!(fields.is_empty());
        }
    }
}
