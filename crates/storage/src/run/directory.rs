//! The rows of a table's directory, one for each name.

use std::ops::Range;

use freshet_core::codec::{self, DecodeError};
use freshet_core::stream::Head;
use freshet_core::{ObjectId, Seq, StreamId, Timestamp};
use serde::{Deserialize, Serialize};

use super::BlockRef;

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

impl Extent {
    pub(crate) fn bytes(&self) -> usize {
        self.within.len()
    }
}

/// The head and the extents stay encoded, since most who pass a row want at most one of them.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Row<'a> {
    pub name: &'a str,
    pub stream: StreamId,
    #[serde(serialize_with = "as_bytes")]
    pub(super) head: &'a [u8],
    #[serde(serialize_with = "as_bytes")]
    pub(super) extents: &'a [u8],
}

fn as_bytes<S: serde::Serializer>(bytes: &&[u8], serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_bytes(bytes)
}

impl<'a> Row<'a> {
    /// Looks for `name` in a directory block.
    pub fn find(mut block: &'a [u8], name: &str) -> Result<Option<Self>, DecodeError> {
        while !block.is_empty() {
            let row: Self = codec::take(&mut block)?;
            if row.name >= name {
                return Ok((row.name == name).then_some(row));
            }
        }
        Ok(None)
    }

    pub fn head(&self) -> Result<Head, DecodeError> {
        codec::decode(self.head)
    }

    pub fn extents(&self) -> Result<Vec<Extent>, DecodeError> {
        codec::decode(self.extents)
    }
}
