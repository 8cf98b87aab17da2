//! Runs whose checksums all hold, around hostile rows, heads, extents and records.

use freshet_core::stream::{StreamHead, TailState};
use freshet_core::{BatchNo, HashRange, LogicalTime, ObjectId, StreamName, Timestamp};
use freshet_storage::keys;
use freshet_storage::lsm::{BlockRef, Extent, Manifest, Run, Table, TableSource};
use serde::{Deserialize, Serialize};
use xorf::BinaryFuse16;

use crate::shelf::{SEED, Shelf, runtime};
use crate::{encoded, sequence};

/// A run of one table.
#[derive(Serialize, Deserialize)]
pub struct Contents {
    pub record_blocks: Vec<Vec<u8>>,
    /// An extent whose block's offset is the number of a record block is pointed at that block.
    pub rows: Vec<(StreamName, StreamHead, Vec<Extent>)>,
    /// More of the directory, as it is.
    pub raw_rows: Vec<u8>,
}

fn add_block(raw: &[u8], object: &mut Vec<u8>) -> BlockRef {
    let (offset, stored) = (object.len() as u32, zstd::bulk::compress(raw, 1).unwrap());
    object.extend(&stored);
    let (stored_bytes, raw_bytes) = (stored.len() as u32, raw.len() as u32);
    BlockRef { offset, stored_bytes, raw_bytes, checksum: crc32c::crc32c(&stored) }
}

fn index(names: &[StreamName], directory: BlockRef) -> Vec<u8> {
    let mut hashes: Vec<_> = names.iter().map(|name| SEED.hash(name).0).collect();
    hashes.sort_unstable();
    hashes.dedup();
    let BinaryFuse16 { descriptor: shape, fingerprints } = hashes.try_into().unwrap();
    let fingerprints: Vec<_> = fingerprints.iter().flat_map(|f| f.to_le_bytes()).collect();
    let filter = (shape.seed, shape.segment_length, shape.segment_count_length, fingerprints);
    encoded(&(filter, vec![("", directory)], vec![Timestamp(0)]))
}

impl Contents {
    async fn write(self, shelf: &Shelf, serial: u64, names: &mut Vec<StreamName>) -> Table {
        let (mut bytes, mut rows) = (Vec::new(), Vec::new());
        let blocks: Vec<_> =
            self.record_blocks.iter().map(|raw| add_block(raw, &mut bytes)).collect();
        for (name, head, mut extents) in self.rows {
            for extent in &mut extents {
                extent.block = *blocks.get(extent.block.offset as usize).unwrap_or(&extent.block);
                if let Some(object) = &mut extent.object {
                    // No key is ever used twice.
                    object.serial = object.serial % 64 * 1024 + 1024 + serial;
                    let key = keys::stream_object(SEED.hash(&name), head.id, *object);
                    shelf.put(&key, bytes.clone()).await;
                }
            }
            rows.extend(encoded(&(&name, head.id, encoded(&head), encoded(&extents))));
            names.push(name);
        }
        let directory = add_block(&[rows, self.raw_rows].concat(), &mut bytes);
        let table = Table {
            object: ObjectId { serial, ..ObjectId::default() },
            offset: 0,
            directory: directory.offset,
            index: add_block(&index(names, directory), &mut bytes),
            rank: LogicalTime { batch: BatchNo(serial), ..LogicalTime::default() },
            first_name: "".into(),
            hashes: HashRange::ALL,
            written: Timestamp(0),
            source: TableSource::Compaction,
            obsoletes: None,
            expires: None,
            forgotten: LogicalTime::default(),
            tailed: TailState::Until(Timestamp(serial)),
            changes: Default::default(),
        };
        shelf.put(&table.object_key(), bytes).await;
        table
    }
}

pub fn run(input: &[u8]) -> Option<()> {
    runtime().block_on(async {
        let (shelf, mut runs, mut names) = (Shelf::new(), Vec::new(), Vec::new());
        for (contents, serial) in sequence::<Contents>(input).zip(0..8) {
            runs.push(Run::new(vec![contents.write(&shelf, serial, &mut names).await]));
        }
        shelf.use_runs(&Manifest { range: HashRange::ALL, runs }, &names).await
    })
}
