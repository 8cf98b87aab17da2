//! The label at the end of a run object, by which a backup or a rebuild can judge one that no manifest names.
//!
//! It is a *skippable frame* of zstd within the index block of the object's last table. So that block's
//! checksum covers it, and whoever reads the table passes over it.

use bytes::Bytes;
use freshet_core::codec::Versioned;
use freshet_core::{BatchNo, HashRange, StreamEpoch};
use serde::{Deserialize, Serialize};

use super::block::BlockRef;
use crate::frame;

const SKIPPABLE_FRAME_MAGIC: u32 = 0x184d_2a50;

#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub struct RunLabel {
    /// The WAL of the node that has written the object had reached this batch. Zero if that is not known.
    pub wal_end: BatchNo,
    /// The shard of each table, with a stream epoch in which it has been adopted.
    pub shards: Vec<(HashRange, StreamEpoch)>,
}

impl Versioned for RunLabel {
    const VERSION: u8 = 1;
}

impl RunLabel {
    /// The room to leave for the label of an object with so many tables.
    pub fn most_bytes(tables: usize) -> usize {
        64 + 32 * tables
    }

    /// Adds the label to an `object` that ends with the block `index`.
    pub fn write(&self, object: &mut Vec<u8>, index: &mut BlockRef) {
        let mut framed = Vec::new();
        frame::write(&mut framed, |payload| payload.extend(self.to_bytes()));
        let length = framed.len() as u32;
        let front = [SKIPPABLE_FRAME_MAGIC, length + 4].map(u32::to_le_bytes).concat();
        let label = [front, framed, length.to_le_bytes().into()].concat();
        index.stored_bytes += label.len() as u32;
        index.checksum = crc32c::crc32c_append(index.checksum, &label);
        object.extend(label);
    }

    /// Finds the label in the `last` bytes of an object. A torn one has none, nor has an earlier release's.
    pub fn read(last: &Bytes) -> Option<Self> {
        let (rest, length) = last.split_last_chunk()?;
        let start = rest.len().checked_sub(u32::from_le_bytes(*length) as usize)?;
        Self::from_bytes(&frame::read(&last.slice(start..))?).ok()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_label_is_found_from_the_end_and_is_covered_by_its_blocks_checksum() {
        let mut object = Vec::new();
        let mut index = BlockRef::write(b"index", &mut object);
        assert_eq!(RunLabel::read(&object.clone().into()), None);
        let label =
            RunLabel { wal_end: BatchNo(7), shards: vec![(HashRange::ALL, StreamEpoch(3))] };
        label.write(&mut object, &mut index);
        assert_eq!(RunLabel::read(&object.clone().into()), Some(label));
        assert_eq!(index.open(&object, 0).unwrap(), "index");
        *object.last_mut().unwrap() ^= 1;
        assert_eq!(index.open(&object, 0), None);
    }
}
