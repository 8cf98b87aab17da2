//! The binary encoding of everything that Freshet stores or sends between nodes: postcard.
//!
//! It has no field names or tags, so the order of a type's fields and variants is part of the
//! format.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

/// Why bytes could not be decoded.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum DecodeError {
    #[error("the bytes are malformed")]
    Malformed,
    #[error("format version {0} is unknown to this release; upgrade this node")]
    Version(u8),
}

/// A value that may be read by a different release than wrote it. Its encoding begins with a
/// version byte, which must be raised whenever the type, or any type inside it, changes shape.
pub trait Versioned: Serialize + for<'de> Deserialize<'de> {
    const VERSION: u8;

    fn to_bytes(&self) -> Bytes {
        let mut bytes = vec![Self::VERSION];
        encode(self, &mut bytes);
        bytes.into()
    }

    fn from_bytes(bytes: &[u8]) -> Result<Self, DecodeError> {
        match bytes.split_first() {
            Some((&version, rest)) if version == Self::VERSION => decode(rest),
            Some((&version, rest)) => Self::from_earlier_version(version, rest),
            None => Err(DecodeError::Malformed),
        }
    }

    /// Decodes the `bytes` that follow another version's byte. By default none is known.
    fn from_earlier_version(version: u8, _bytes: &[u8]) -> Result<Self, DecodeError> {
        Err(DecodeError::Version(version))
    }
}

/// Adds `value` to the end of `bytes`.
pub fn encode<T: Serialize + ?Sized>(value: &T, bytes: &mut Vec<u8>) {
    postcard::serialize_with_flavor(value, OntoVec(bytes))
        .expect("a vector takes any value of known length");
}

/// Most fields are a byte long, and postcard's own writers call `memcpy` for each.
struct OntoVec<'a>(&'a mut Vec<u8>);

impl postcard::ser_flavors::Flavor for OntoVec<'_> {
    type Output = ();

    #[inline]
    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        self.0.push(byte);
        Ok(())
    }

    #[inline]
    fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
        match *bytes {
            [byte] => self.0.push(byte),
            _ => self.0.extend_from_slice(bytes),
        }
        Ok(())
    }

    fn finalize(self) -> postcard::Result<()> {
        Ok(())
    }
}

/// Decodes a value that fills `bytes` exactly.
pub fn decode<'a, T: Deserialize<'a>>(mut bytes: &'a [u8]) -> Result<T, DecodeError> {
    let value = take(&mut bytes)?;
    if bytes.is_empty() { Ok(value) } else { Err(DecodeError::Malformed) }
}

/// Decodes the value at the front of `bytes`, and steps past it.
pub fn take<'a, T: Deserialize<'a>>(bytes: &mut &'a [u8]) -> Result<T, DecodeError> {
    let (value, rest) = postcard::take_from_bytes(bytes).map_err(|_| DecodeError::Malformed)?;
    *bytes = rest;
    Ok(value)
}
