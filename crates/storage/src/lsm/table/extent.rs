//! Extents, which say where a stream's records are.

use std::ops::Range;

use freshet_core::{NodeEpoch, ObjectId, Seq, Timestamp};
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
