//! The binary encoding of everything that Freshet stores or sends between nodes: postcard.
//!
//! It has no field names or tags, so the order of a type's fields and variants is part of the
//! format.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::mock_release;
use crate::version::{ClusterVersion, SupportedVersions, TooOld};

/// Why bytes could not be decoded.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum DecodeError {
    #[error("the bytes are malformed")]
    Malformed,
    #[error("format version {0} is unknown to this release")]
    Version(u8),
    #[error(
        "this release is too old: a later one has written format version {0}. Upgrade this program"
    )]
    LaterVersion(u8),
    #[error(transparent)]
    TooOld(#[from] TooOld),
}

impl DecodeError {
    /// Whether the bytes are sound, and a later release would read them.
    pub fn needs_later_release(self) -> bool {
        matches!(self, Self::LaterVersion(_) | Self::TooOld(_))
    }
}

/// A value that may be read by a different release than wrote it. Its encoding begins with a
/// version byte, which must be raised whenever the type, or any type inside it, changes shape.
pub trait Versioned: Serialize + for<'de> Deserialize<'de> {
    const VERSION: u8;

    /// The cluster's version that a reader of this value must support. Most values do not record one. They
    /// get the oldest that this release writes, which every member of its cluster can read.
    fn cluster_version(&self) -> ClusterVersion {
        SupportedVersions::THIS_RELEASE.oldest
    }

    fn to_bytes(&self) -> Bytes {
        self.to_bytes_in(self.cluster_version())
    }

    /// Encodes the value for a cluster of this version. A type whose [`VERSION`](Self::VERSION) has risen
    /// since the last release overrides this, to write the earlier format until the upgrade is finalised.
    fn to_bytes_in(&self, cluster: ClusterVersion) -> Bytes {
        with_version(Self::VERSION, self, cluster)
    }

    fn from_bytes(bytes: &[u8]) -> Result<Self, DecodeError> {
        let (&version, rest) = bytes.split_first().ok_or(DecodeError::Malformed)?;
        let value = match version.checked_sub(Self::VERSION) {
            None => Self::from_earlier_version(version, rest)?,
            Some(0) => decode(rest)?,
            Some(1) if mock_release::IS_BUILT => decode(&mock_release::scrambled(rest))?,
            Some(_) => return Err(DecodeError::LaterVersion(version)),
        };
        TooOld::check(value.cluster_version())?;
        Ok(value)
    }

    /// Decodes the `bytes` that follow an earlier version's byte. By default none is known.
    fn from_earlier_version(version: u8, _bytes: &[u8]) -> Result<Self, DecodeError> {
        Err(DecodeError::Version(version))
    }
}

/// Encodes `value` after the byte of its `version`.
pub fn with_version(version: u8, value: &impl Serialize, cluster: ClusterVersion) -> Bytes {
    let mut bytes = vec![version];
    encode(value, &mut bytes);
    if cluster.is_mock() {
        bytes[0] += 1;
        mock_release::scramble(&mut bytes[1..]);
    }
    bytes.into()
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
