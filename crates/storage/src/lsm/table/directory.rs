//! The rows of a table's directory. Each is of a bounded size, and so is each directory block.

use std::ops::Range;

use freshet_core::codec::{self, DecodeError};
use freshet_core::stream::{ProducerState, StreamHead};
use freshet_core::{NodeEpoch, ObjectId, Seq, StreamId, Timestamp};
use serde::{Deserialize, Serialize};

use super::key::separator;
use super::{BlockRef, Index};

/// Consecutive records of one stream, within one block.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Extent {
    pub records: Range<Seq>,
    /// The timestamp of the last of them.
    pub latest: Timestamp,
    /// The stream object that holds the block, unless the row's own table does.
    pub object: Option<ObjectId>,
    pub block: BlockRef,
    /// Their bytes within the block.
    pub within: Range<u32>,
}

/// The object of an extent whose records are lost. No node has the epoch 0.
const LOST: ObjectId = ObjectId { node: NodeEpoch(0), serial: 0 };

impl Extent {
    /// Stands for records whose loss has been accepted, so that a reader can be told of it.
    pub(crate) fn lost(records: Range<Seq>, latest: Timestamp) -> Self {
        Self { records, latest, object: Some(LOST), block: BlockRef::default(), within: 0..0 }
    }

    pub(crate) fn is_lost(&self) -> bool {
        self.object == Some(LOST)
    }

    /// About the most that one takes in a row.
    pub(crate) const MOST_BYTES: usize = 64;

    pub(crate) fn bytes(&self) -> usize {
        self.within.len()
    }
}

/// A row, of the kind that its [key](super::RowKey) says. The state and the extents stay encoded,
/// since most who pass a row want at most one of them.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Row<'a> {
    pub key: &'a str,
    pub stream: StreamId,
    /// A [`StreamHead`], a page of its fork references in the same form, or a [`ProducerState`].
    #[serde(serialize_with = "as_bytes")]
    pub(super) state: &'a [u8],
    #[serde(serialize_with = "as_bytes")]
    pub(super) extents: &'a [u8],
}

fn as_bytes<S: serde::Serializer>(bytes: &&[u8], serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_bytes(bytes)
}

impl<'a> Row<'a> {
    /// The rows of a directory block. Stop at the first error.
    pub fn all(mut block: &'a [u8]) -> impl Iterator<Item = Result<Self, DecodeError>> {
        std::iter::from_fn(move || (!block.is_empty()).then(|| codec::take(&mut block)))
    }

    /// Looks for `key` in a directory block.
    pub fn find(block: &'a [u8], key: &str) -> Result<Option<Self>, DecodeError> {
        for row in Self::all(block) {
            let row = row?;
            if row.key >= key {
                return Ok((row.key == key).then_some(row));
            }
        }
        Ok(None)
    }

    pub fn head(&self) -> Result<StreamHead, DecodeError> {
        codec::decode(self.state)
    }

    pub fn producer(&self) -> Result<ProducerState, DecodeError> {
        codec::decode(self.state)
    }

    pub fn extents(&self) -> Result<Vec<Extent>, DecodeError> {
        codec::decode(self.extents)
    }
}

/// Packs rows into directory blocks, onto the end of a table.
pub(super) struct DirectoryBlocks<'a> {
    block_bytes: usize,
    table: &'a mut Vec<u8>,
    /// The index's entry for each block. That of the open block has no place yet.
    blocks: Vec<(Box<str>, BlockRef)>,
    /// The time of the latest change in each block.
    changed: Vec<Timestamp>,
    open: Vec<u8>,
    /// The last key of the last block that was closed.
    previous_key: String,
    scratch: Vec<u8>,
}

impl<'a> DirectoryBlocks<'a> {
    pub fn new(block_bytes: usize, table: &'a mut Vec<u8>) -> Self {
        let (blocks, changed, open, previous_key, scratch) = Default::default();
        Self { block_bytes, table, blocks, changed, open, previous_key, scratch }
    }

    pub fn add(&mut self, key: &str, stream: StreamId, state: &[u8], extents: &[Extent]) {
        if self.open.is_empty() {
            self.blocks.push((separator(&self.previous_key, key).into(), BlockRef::default()));
            self.changed.push(Timestamp::default());
        }
        self.scratch.clear();
        codec::encode(extents, &mut self.scratch);
        codec::encode(&Row { key, stream, state, extents: &self.scratch }, &mut self.open);
        if self.open.len() >= self.block_bytes {
            key.clone_into(&mut self.previous_key);
            self.close_block();
        }
    }

    /// Notes when the stream of the last row changed.
    pub fn note_change(&mut self, at: Timestamp) {
        let latest = self.changed.last_mut().expect("a row has been added");
        *latest = at.max(*latest);
    }

    /// The table's index, with a filter of these hashes.
    pub fn finish(mut self, hashes: Vec<u64>) -> Index {
        if !self.open.is_empty() {
            self.close_block();
        }
        Index::new(hashes, self.blocks, self.changed)
    }

    fn close_block(&mut self) {
        let (_, block) = self.blocks.last_mut().expect("the block's first row added its entry");
        *block = BlockRef::write(&self.open, self.table);
        self.open.clear();
    }
}
