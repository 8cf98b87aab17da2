//! Writing a table, one stream after another in the order of their names.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use freshet_core::stream::Head;
use freshet_core::{HashRange, Moment, NameHash, ObjectId, StreamId, Timestamp, codec};

use super::{BlockRef, Extent, Index, RecordBlocks, Row, Table};

/// The sizes that blocks and objects are filled to.
#[derive(Clone, Copy, Debug)]
pub struct Sizes {
    /// Waking a cold stream fetches one of these from each run that knows it.
    pub directory_block_bytes: usize,
    /// Small streams share these, and a read of one pays for its neighbours.
    pub record_block_bytes: usize,
    pub stream_block_bytes: usize,
    /// For tables and stream objects. A merge holds the one that it is writing in memory.
    pub object_bytes: usize,
}

impl Default for Sizes {
    fn default() -> Self {
        Self {
            directory_block_bytes: 16 << 10,
            record_block_bytes: 64 << 10,
            stream_block_bytes: 1 << 20,
            object_bytes: 16 << 20,
        }
    }
}

/// A table that has been uploaded, with what its writer can spare the first readers from fetching.
pub struct Written {
    pub table: Table,
    pub index: Arc<Index>,
    /// The whole object that it lies in.
    pub object: Bytes,
}

pub(crate) struct TableWriter {
    sizes: Sizes,
    /// Add a stream's records here, and then call [`end_stream`](Self::end_stream).
    pub records: RecordBlocks,
    /// A row cannot be finished before its last record block is, so its parts wait here.
    rows: Vec<OpenRow>,
    names: String,
    heads: Vec<u8>,
    hashes: Vec<u64>,
    expires: Option<Timestamp>,
}

struct OpenRow {
    stream: StreamId,
    name: Range<usize>,
    head: Range<usize>,
    extents: Range<usize>,
}

impl TableWriter {
    pub fn new(sizes: Sizes) -> Self {
        let records = RecordBlocks::new(sizes.record_block_bytes);
        let (rows, names, heads, hashes) = Default::default();
        Self { sizes, records, rows, names, heads, hashes, expires: None }
    }

    pub fn is_empty(&self) -> bool {
        self.rows.is_empty()
    }

    pub fn is_full(&self) -> bool {
        self.records.bytes() + self.names.len() + self.heads.len() >= self.sizes.object_bytes
    }

    /// Returns the number of its row.
    pub fn end_stream(&mut self, name: &str, hash: NameHash, head: &Head) -> usize {
        let (name_start, head_start) = (self.names.len(), self.heads.len());
        self.names.push_str(name);
        codec::encode(head, &mut self.heads);
        self.rows.push(OpenRow {
            stream: head.id,
            name: name_start..self.names.len(),
            head: head_start..self.heads.len(),
            extents: self.records.end_stream(),
        });
        self.hashes.push(hash.0);
        // A fork may have gone unannounced at any time.
        let doubted = head.costly_anchors().next().map(|_| Timestamp(0));
        self.expires = self.expires.into_iter().chain(head.lapses()).chain(doubted).min();
        self.rows.len() - 1
    }

    /// Tells a row that was ended without records where they are, in stream objects.
    pub fn place(&mut self, row: usize, extents: Vec<Extent>) {
        extents.into_iter().for_each(|extent| self.records.refer(extent));
        let before = std::mem::replace(&mut self.rows[row].extents, self.records.end_stream());
        assert!(before.is_empty());
    }

    /// The table's bytes, and its description as if it were alone in an object yet to be named.
    pub fn finish(
        self,
        hashes: HashRange,
        rank: Moment,
        now: Timestamp,
    ) -> (Vec<u8>, Table, Index) {
        let (mut bytes, extents) = self.records.finish();
        let directory = bytes.len() as u32;
        let (mut blocks, mut open, mut encoded) = (Vec::new(), Vec::new(), Vec::new());
        let mut first_in_block = None;
        for (at, row) in self.rows.iter().enumerate() {
            let (name, head) = (&self.names[row.name.clone()], &self.heads[row.head.clone()]);
            encoded.clear();
            codec::encode(&extents[row.extents.clone()], &mut encoded);
            codec::encode(&Row { name, stream: row.stream, head, extents: &encoded }, &mut open);
            let first = *first_in_block.get_or_insert(name);
            if open.len() >= self.sizes.directory_block_bytes || at + 1 == self.rows.len() {
                blocks.push((Box::from(first), BlockRef::write(&open, &mut bytes)));
                first_in_block = None;
                open.clear();
            }
        }
        let first_name = blocks.first().map(|(first, _)| Box::clone(first)).unwrap_or_default();
        let index = Index::new(self.hashes, blocks);
        let table = Table {
            object: ObjectId::default(),
            offset: 0,
            directory,
            index: BlockRef::write(&index.encode(), &mut bytes),
            rank,
            first_name,
            hashes,
            written: now,
            in_checkpoint: false,
            obsoletes: None,
            expires: self.expires,
            forgotten: Moment::default(),
        };
        (bytes, table, index)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_table_fills_up_even_if_all_its_records_are_in_stream_objects() {
        let mut writer = TableWriter::new(Sizes { object_bytes: 10_000, ..Sizes::default() });
        let row = writer.end_stream("long", NameHash(1), &Head::default());
        assert!(!writer.is_full());
        let (records, latest, block, within) = Default::default();
        let extent = Extent { records, latest, object: Some(ObjectId::default()), block, within };
        writer.place(row, vec![extent; 1000]);
        assert!(writer.is_full());
    }
}
