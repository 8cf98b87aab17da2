//! A table's index: all of it that stays in memory, at under three bytes for each stream.

use freshet_core::codec::{self, DecodeError};
use freshet_core::{NameHash, Timestamp};
use serde::{Deserialize, Serialize};

use super::BlockRef;
use super::filter::{Filter, StoredFilter};

pub struct Index {
    pub(crate) filter: Filter,
    /// Each directory block, with its first key or a separator that stands for it.
    pub(crate) blocks: Vec<(Box<str>, BlockRef)>,
    /// The time of the latest change in each block: a zone map, by which the change feed skips blocks.
    pub(crate) changed: Vec<Timestamp>,
    /// Whether most of the table's head rows need no older run, so that a lookup does not fetch those
    /// at once.
    pub(crate) has_whole_heads: bool,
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
        if !self.filter.may_contain(hash) {
            return None;
        }
        let after = self.blocks.partition_point(|(first, _)| **first <= *key);
        Some(self.blocks[after.checked_sub(1)?].1)
    }

    pub(super) fn encode(&self) -> Vec<u8> {
        let stored = StoredIndex {
            filter: self.filter.to_stored(),
            blocks: self.blocks.iter().map(|(first, block)| (&**first, *block)).collect(),
            changed: self.changed.clone(),
        };
        let mut bytes = Vec::new();
        codec::encode(&(stored, self.has_whole_heads), &mut bytes);
        bytes
    }

    pub fn decode(mut bytes: &[u8]) -> Result<Self, DecodeError> {
        let StoredIndex { filter, blocks, changed } = codec::take(&mut bytes)?;
        // Up to version 9, an index ends here.
        let has_whole_heads = !bytes.is_empty() && codec::decode(bytes)?;
        if changed.len() != blocks.len() {
            return Err(DecodeError::Malformed);
        }
        let blocks = blocks.into_iter().map(|(first, block)| (first.into(), block)).collect();
        Ok(Self { filter: Filter::from_stored(filter)?, blocks, changed, has_whole_heads })
    }
}
