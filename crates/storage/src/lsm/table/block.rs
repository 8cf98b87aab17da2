//! Blocks: the unit of compression, of checksums and of caching.

use std::ops::Range;

use bytes::Bytes;
use freshet_core::cluster::ClusterVersion;
use serde::{Deserialize, Serialize};

use crate::compression::{compress, compress_as_mock, decompress};

/// Where a block lies in its table or stream object, and what it must hold.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct BlockRef {
    pub offset: u32,
    pub stored_bytes: u32,
    pub raw_bytes: u32,
    pub checksum: u32,
}

impl BlockRef {
    /// Compresses `raw` onto the end of `object`.
    pub(in crate::lsm) fn write(raw: &[u8], object: &mut Vec<u8>) -> Self {
        Self::write_with(compress, raw, object)
    }

    /// The same for a table's index, whose format depends on the cluster's version.
    pub(super) fn write_index(version: ClusterVersion, raw: &[u8], object: &mut Vec<u8>) -> Self {
        Self::write_with(if version.is_mock() { compress_as_mock } else { compress }, raw, object)
    }

    fn write_with(compress: fn(&[u8], &mut Vec<u8>), raw: &[u8], object: &mut Vec<u8>) -> Self {
        let start = object.len();
        compress(raw, object);
        let stored = &object[start..];
        let small = |bytes: usize| u32::try_from(bytes).expect("no table nears 4 GiB");
        let offset = small(start);
        let checksum = crc32c::crc32c(stored);
        Self { offset, stored_bytes: small(stored.len()), raw_bytes: small(raw.len()), checksum }
    }

    pub(crate) fn range(self) -> Range<u64> {
        self.offset.into()..u64::from(self.offset) + u64::from(self.stored_bytes)
    }

    /// Finds the block in `bytes`, which begin at `origin`, if it is there and sound.
    pub(crate) fn stored(self, bytes: &[u8], origin: u64) -> Option<&[u8]> {
        let start = usize::try_from(u64::from(self.offset).checked_sub(origin)?).ok()?;
        let stored = bytes.get(start..)?.get(..self.stored_bytes as usize)?;
        (crc32c::crc32c(stored) == self.checksum).then_some(stored)
    }

    /// The same, decompressed.
    pub fn open(self, bytes: &[u8], origin: u64) -> Option<Bytes> {
        decompress(self.stored(bytes, origin)?, self.raw_bytes as usize).map(Bytes::from)
    }
}
