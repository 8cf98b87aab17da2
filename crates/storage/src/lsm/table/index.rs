//! A table's index: all of it that stays in memory, at a few bytes for each stream.

use std::ops::Range;

use freshet_core::codec::{self, DecodeError};
use freshet_core::{NameHash, Timestamp};
use serde::{Deserialize, Serialize};

use super::BlockRef;
use super::filter::{Filter, StoredFilter};

pub struct Index {
    pub(crate) filter: Filter,
    /// The filter has every [stem](super::stems) of the table's names down to this depth.
    pub(super) stem_depth: u8,
    /// Each directory block, with its first key or a separator that stands for it.
    pub(crate) blocks: Vec<(Box<str>, BlockRef)>,
    /// The time of the latest change in each block: a zone map, by which the change feed skips blocks.
    pub(crate) changed: Vec<Timestamp>,
    /// Whether most of the table's head rows need no older run, so that a lookup does not fetch those
    /// at once.
    pub(crate) has_whole_heads: bool,
    /// Each block's *swath*: the part of the table that holds the records of its rows. A table that was written before
    /// the cluster had version 3 states none.
    pub(crate) swaths: Vec<Range<u32>>,
}

#[derive(Serialize, Deserialize)]
struct StoredIndex<'a> {
    filter: StoredFilter,
    #[serde(borrow)]
    blocks: Vec<(&'a str, BlockRef)>,
    changed: Vec<Timestamp>,
}

impl Index {
    /// The only directory block that can have a row with this key, whose hash in the filter is
    /// `hash`.
    pub fn block_of(&self, key: &str, hash: NameHash) -> Option<BlockRef> {
        Some(self.blocks[self.number_of_block(key, hash)?].1)
    }

    /// The same block's place in [`Self::blocks`].
    pub(crate) fn number_of_block(&self, key: &str, hash: NameHash) -> Option<usize> {
        if !self.filter.may_contain(hash) {
            return None;
        }
        self.blocks.partition_point(|(first, _)| **first <= *key).checked_sub(1)
    }

    /// Whether the table may have the head of a name that begins with the stems of these hashes, shortest first.
    pub fn may_have_stems(&self, stems: &[NameHash]) -> bool {
        stems.iter().take(self.stem_depth.into()).rev().all(|&stem| self.filter.may_contain(stem))
    }

    pub(super) fn encode(&self) -> Vec<u8> {
        let stored = StoredIndex {
            filter: self.filter.stored.clone(),
            blocks: self.blocks.iter().map(|(first, block)| (&**first, *block)).collect(),
            changed: self.changed.clone(),
        };
        let mut bytes = Vec::new();
        codec::encode(
            &(stored, self.has_whole_heads, self.filter.bits, self.stem_depth),
            &mut bytes,
        );
        codec::encode(&self.swaths, &mut bytes);
        bytes
    }

    pub fn decode(mut bytes: &[u8]) -> Result<Self, DecodeError> {
        let StoredIndex { filter, blocks, changed } = codec::take(&mut bytes)?;
        // Up to version 9, an index ends here.
        let (has_whole_heads, bits, stem_depth) =
            if bytes.is_empty() { (false, Filter::MOST_BITS, 0) } else { codec::take(&mut bytes)? };
        let swaths: Vec<_> = if bytes.is_empty() { Vec::new() } else { codec::decode(bytes)? };
        if changed.len() != blocks.len() || ![0, blocks.len()].contains(&swaths.len()) {
            return Err(DecodeError::Malformed);
        }
        let blocks = blocks.into_iter().map(|(first, block)| (first.into(), block)).collect();
        let filter = Filter::from_stored(filter, bits)?;
        Ok(Self { filter, stem_depth, blocks, changed, has_whole_heads, swaths })
    }
}
