//! How unsigned numbers fit into SQL's signed columns.
//!
//! Counts, which SQL compares, saturate. All else keeps its 64 bits, and may look negative.

use freshet_core::cluster::Fingerprint;
use freshet_core::{BatchNo, NameHash, NodeEpoch, ObjectId};

use crate::{EpochRow, TableKey};

pub fn count(count: u64) -> i64 {
    i64::try_from(count).unwrap_or(i64::MAX)
}

impl TableKey {
    pub(crate) fn to_columns(self) -> [i64; 3] {
        [self.shard.0, self.object.node.0, self.object.serial].map(u64::cast_signed)
    }

    pub(crate) fn from_columns(columns: [i64; 3]) -> Self {
        let [shard, node, serial] = columns.map(i64::cast_unsigned);
        Self { shard: NameHash(shard), object: ObjectId { node: NodeEpoch(node), serial } }
    }
}

impl EpochRow {
    pub(crate) fn from_columns(sealed: bool, columns: [i64; 5]) -> Self {
        let [node, commits, trim, floor, seal] = columns.map(i64::cast_unsigned);
        let seal_fingerprint = Fingerprint(seal as u32);
        Self {
            node: NodeEpoch(node),
            sealed,
            seal_fingerprint,
            commits,
            trim: BatchNo(trim),
            floor,
        }
    }
}
