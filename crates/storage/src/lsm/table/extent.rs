//! Extents, which say where a stream's records are.

use std::ops::Range;

use freshet_core::{NameHash, NodeEpoch, ObjectId, Seq, StreamId, Timestamp};
use serde::{Deserialize, Serialize};

use super::{BlockRef, PackRef};
use crate::keys;

/// Consecutive records of one stream, within one block.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Extent {
    pub records: Range<Seq>,
    /// The timestamp of the last of them.
    pub latest: Timestamp,
    /// The stream object or the pack that holds the block, unless the row's own table does.
    pub object: Option<ObjectId>,
    /// Set if the object is a pack. The extent then fills its block. Only released tables hold extents in their
    /// derived encoding, and those have no packs.
    #[serde(skip)]
    pub pack: Option<PackRef>,
    pub block: BlockRef,
    /// Their bytes within the block.
    pub within: Range<u32>,
}

/// The object of an extent whose records are lost. No node has the epoch 0.
const LOST: ObjectId = ObjectId { node: NodeEpoch(0), serial: 0 };

impl Extent {
    /// Stands for records whose loss has been accepted, so that a reader can be told of it.
    pub(crate) fn lost(records: Range<Seq>, latest: Timestamp) -> Self {
        Self {
            records,
            latest,
            object: Some(LOST),
            pack: None,
            block: BlockRef::default(),
            within: 0..0,
        }
    }

    pub(crate) fn is_lost(&self) -> bool {
        self.object == Some(LOST)
    }

    /// The stream's own object with the records, if they are in one.
    pub(crate) fn stream_object(&self) -> Option<ObjectId> {
        self.object.filter(|_| self.pack.is_none() && !self.is_lost())
    }

    /// The key of the stream object or the pack with the records, unless they are in a table or are lost.
    pub fn object_key(&self, hash: NameHash, stream: StreamId) -> Option<String> {
        let object = self.object.filter(|_| !self.is_lost())?;
        Some(match self.pack {
            Some(pack) => keys::pack(pack.shard(hash), object),
            None => keys::stream_object(hash, stream, object),
        })
    }

    /// About the most that one takes in a row.
    pub(crate) const MOST_BYTES: usize = 64;

    pub(crate) fn bytes(&self) -> usize {
        self.within.len()
    }
}
