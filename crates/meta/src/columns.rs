//! How unsigned numbers fit into SQL's signed columns.
//!
//! Counts, which SQL compares, saturate. All else keeps its 64 bits, and may look negative.

use freshet_core::cluster::Fingerprint;
use freshet_core::{BatchNo, NameHash, NodeEpoch, ObjectId};

use crate::{EpochRow, TableKey};

pub fn count(count: u64) -> i64 {
    i64::try_from(count).unwrap_or(i64::MAX)
}

pub fn from_table_key(key: TableKey) -> [i64; 3] {
    [key.shard.0, key.object.node.0, key.object.serial].map(u64::cast_signed)
}

pub fn to_table_key(columns: [i64; 3]) -> TableKey {
    let [shard, node, serial] = columns.map(i64::cast_unsigned);
    TableKey { shard: NameHash(shard), object: ObjectId { node: NodeEpoch(node), serial } }
}

pub fn to_epoch_row(sealed: bool, columns: [i64; 5]) -> EpochRow {
    let [node, commits, trim, floor, fingerprint] = columns.map(i64::cast_unsigned);
    let seal = sealed.then_some(Fingerprint(fingerprint as u32));
    EpochRow { node: NodeEpoch(node), seal, commits, trim: BatchNo(trim), floor }
}
