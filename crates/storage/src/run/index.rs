//! A table's index: all of it that stays in memory, at under three bytes for each stream.

use freshet_core::codec::{self, DecodeError};
use freshet_core::{NameHash, StreamName};
use serde::{Deserialize, Serialize};
use xorf::{BinaryFuse16, Filter};

use super::BlockRef;

pub struct Index {
    /// Wrong once in 65,536. Creating a stream asks every run's filter, and with 8 bits one
    /// creation in fifteen would wait for a GET.
    filter: BinaryFuse16,
    /// Each directory block, with its first name.
    pub(super) blocks: Vec<(Box<str>, BlockRef)>,
}

#[derive(Serialize, Deserialize)]
struct Stored<'a> {
    seed: u64,
    segment_length: u32,
    segment_count_length: u32,
    fingerprints: &'a [u8],
    blocks: Vec<(&'a str, BlockRef)>,
}

impl Index {
    pub(super) fn new(mut hashes: Vec<u64>, blocks: Vec<(Box<str>, BlockRef)>) -> Self {
        hashes.sort_unstable();
        hashes.dedup();
        let filter = BinaryFuse16::try_from(hashes).expect("distinct hashes always fit a filter");
        Self { filter, blocks }
    }

    /// The only directory block that can have a row for `name`.
    pub fn block_of(&self, name: &StreamName, hash: NameHash) -> Option<BlockRef> {
        if !self.filter.contains(&hash.0) {
            return None;
        }
        let after = self.blocks.partition_point(|(first, _)| **first <= *name.as_str());
        Some(self.blocks[after.checked_sub(1)?].1)
    }

    pub(super) fn encode(&self) -> Vec<u8> {
        let BinaryFuse16 { descriptor, fingerprints } = &self.filter;
        let fingerprints: Vec<_> = fingerprints.iter().flat_map(|f| f.to_le_bytes()).collect();
        let stored = Stored {
            seed: descriptor.seed,
            segment_length: descriptor.segment_length,
            segment_count_length: descriptor.segment_count_length,
            fingerprints: &fingerprints,
            blocks: self.blocks.iter().map(|(first, block)| (&**first, *block)).collect(),
        };
        let mut bytes = Vec::new();
        codec::encode(&stored, &mut bytes);
        bytes
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, DecodeError> {
        let Stored { seed, segment_length, segment_count_length, fingerprints, blocks } =
            codec::decode(bytes)?;
        let fingerprints = fingerprints.as_chunks().0;
        let reach = u64::from(segment_count_length) + 2 * u64::from(segment_length);
        let in_bounds = segment_length.is_power_of_two()
            && segment_count_length > 0
            && segment_count_length % segment_length == 0
            && reach <= fingerprints.len() as u64;
        if !in_bounds {
            return Err(DecodeError::Malformed);
        }
        let blocks = blocks.into_iter().map(|(first, block)| (first.into(), block)).collect();
        let mut index = Self::new(Vec::new(), blocks);
        let shape = &mut index.filter.descriptor;
        (shape.seed, shape.segment_count_length) = (seed, segment_count_length);
        (shape.segment_length, shape.segment_length_mask) = (segment_length, segment_length - 1);
        index.filter.fingerprints = fingerprints.iter().map(|f| u16::from_le_bytes(*f)).collect();
        Ok(index)
    }
}
