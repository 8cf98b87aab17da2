//! Writing a table, one row after another in the order of their keys.

use std::borrow::Cow;
use std::fmt::Write;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use freshet_core::stream::{ProducerId, ProducerState, StreamHead, TailState};
use freshet_core::{HashRange, LogicalTime, NameHash, ObjectId, StreamId, Timestamp, codec};
use serde::Serialize;

use super::directory::DirectoryBlocks;
use super::{BlockRef, ChangeTimes, Extent, Index, Part, RecordBlocks, RowKey, StreamRef, Table};

/// The sizes that blocks and objects are filled to.
#[derive(Clone, Copy, Debug)]
pub struct TableSizes {
    /// Waking a cold stream fetches one of these from each run that knows it.
    pub directory_block_bytes: usize,
    /// Small streams share these, and a read of one pays for its neighbours.
    pub record_block_bytes: usize,
    pub stream_block_bytes: usize,
    /// For tables and stream objects. A compaction holds the one that it is writing in memory.
    pub object_bytes: usize,
}

impl Default for TableSizes {
    fn default() -> Self {
        Self {
            directory_block_bytes: 16 << 10,
            record_block_bytes: 64 << 10,
            stream_block_bytes: 1 << 20,
            object_bytes: 16 << 20,
        }
    }
}

impl TableSizes {
    /// The size of the parts in which a large checkpoint is uploaded. By default, one takes about
    /// as long to transfer as S3 takes to answer.
    pub(crate) fn part_bytes(self) -> usize {
        self.object_bytes.div_ceil(4)
    }

    /// The least that a checkpoint puts into a stream object. By default that fills a block.
    pub(crate) fn checkpoint_object_bytes(self) -> usize {
        self.object_bytes.div_ceil(16)
    }

    /// How many of one stream's extents a compaction deals with at a time. It holds about three times
    /// as many, in a few copies, which together take about half as much as a table.
    pub(crate) fn extents_per_portion(self) -> usize {
        (self.object_bytes / 32 / Extent::MOST_BYTES).max(16)
    }

    /// A page of extents is at most half a directory block.
    fn extents_per_row(self) -> usize {
        (self.directory_block_bytes / 2 / Extent::MOST_BYTES).max(1)
    }

    /// A fork reference holds a name of up to 512 bytes, so a page of them is at most half a block too.
    fn fork_refs_per_row(self) -> usize {
        (self.directory_block_bytes / 1200).max(1)
    }
}

/// A table that has been uploaded, with what its writer can spare the first readers from fetching.
pub struct WrittenTable {
    pub table: Table,
    pub index: Arc<Index>,
    /// The whole object that it lies in.
    pub object: Bytes,
}

pub(crate) struct TableWriter {
    sizes: TableSizes,
    /// Add a stream's records here, and then call [`end_stream`](Self::end_stream).
    pub records: RecordBlocks,
    /// A row cannot be finished before its last record block is, so its parts wait here.
    rows: Vec<OpenRow>,
    keys: String,
    states: Vec<u8>,
    hashes: Vec<u64>,
    expires: Option<Timestamp>,
    tailed: TailState,
}

struct OpenRow {
    stream: StreamId,
    key: Range<usize>,
    state: Range<usize>,
    /// Only a head row and a row of later extents have any. They are cut into pages when the table is finished.
    extents: Range<usize>,
    /// The extents that were [placed](TableWriter::place) later, and come before those.
    placed: Range<usize>,
    /// 0 in all but a head row.
    changed: Timestamp,
}

impl TableWriter {
    pub fn new(sizes: TableSizes) -> Self {
        let records = RecordBlocks::new(sizes.record_block_bytes);
        let (rows, keys, states, hashes) = Default::default();
        Self { sizes, records, rows, keys, states, hashes, expires: None, tailed: TailState::No }
    }

    pub fn is_empty(&self) -> bool {
        self.rows.is_empty()
    }

    pub fn is_full(&self) -> bool {
        self.records.bytes() + self.keys.len() + self.states.len() >= self.sizes.object_bytes
    }

    /// Adds the stream's head and its fork references. Returns the number of its head row.
    pub fn end_stream(&mut self, name: &str, hash: NameHash, head: &StreamHead) -> usize {
        let paged = head.page_fork_refs(self.sizes.fork_refs_per_row());
        let inline = paged.as_ref().map_or(head, |(bare, _)| bare);
        let row = self.add_row(RowKey { name, part: Part::Head }, head.id, inline);
        self.rows[row].extents = self.records.end_stream();
        self.rows[row].changed = head.changed;
        self.hashes.push(hash.0);
        for (page, number) in paged.iter().flat_map(|(_, pages)| pages).zip(0..) {
            self.add_row(RowKey { name, part: Part::Forks(number) }, head.id, page);
        }
        // A fork may have gone unannounced at any time.
        let doubted = head.costly_fork_refs().next().map(|_| Timestamp(0));
        self.expires = self.expires.into_iter().chain(head.next_deadline()).chain(doubted).min();
        if head.is_tailed() {
            self.tailed = TailState::Now;
        }
        row
    }

    /// Adds the records since the last row as [later extents](Part::LaterExtents) of a stream whose head is in
    /// an earlier table. They follow the extent `previous`. Returns the number of their row.
    pub fn end_later_extents(&mut self, name: &str, stream: StreamId, previous: &Extent) -> usize {
        let part = Part::LaterExtents { after: previous.records.end, latest: previous.latest };
        let row = self.add_row(RowKey { name, part }, stream, &());
        self.rows[row].extents = self.records.end_stream();
        row
    }

    /// Notes that something in the table is due to be dropped at this time.
    pub fn note_expiry(&mut self, at: Timestamp) {
        self.expires = self.expires.into_iter().chain([at]).min();
    }

    /// Adds a producer of the stream that was ended last, in this table or the one before. Add them
    /// in the order of their IDs.
    pub fn add_producer(&mut self, stream: StreamRef, id: &ProducerId, producer: &ProducerState) {
        let (key, hash) = stream.producer_key(id);
        self.add_row(key, stream.id, producer);
        self.hashes.push(hash.0);
    }

    fn add_row(&mut self, key: RowKey, stream: StreamId, state: &impl Serialize) -> usize {
        let (key_start, state_start) = (self.keys.len(), self.states.len());
        write!(self.keys, "{key}").expect("a string takes any text");
        codec::encode(state, &mut self.states);
        self.rows.push(OpenRow {
            stream,
            key: key_start..self.keys.len(),
            state: state_start..self.states.len(),
            extents: 0..0,
            placed: 0..0,
            changed: Timestamp::default(),
        });
        self.rows.len() - 1
    }

    /// Tells a row that has been ended where its earlier records are, in stream objects.
    pub fn place(&mut self, row: usize, extents: Vec<Extent>) {
        extents.into_iter().for_each(|extent| self.records.refer(extent));
        let before = std::mem::replace(&mut self.rows[row].placed, self.records.end_stream());
        assert!(before.is_empty());
    }

    /// The table's bytes, and its description as if it were alone in an object yet to be named.
    pub fn finish(
        self,
        hashes: HashRange,
        rank: LogicalTime,
        now: Timestamp,
    ) -> (Vec<u8>, Table, Index) {
        let (mut bytes, extents) = self.records.finish();
        let directory = bytes.len() as u32;
        let mut packer = DirectoryBlocks::new(self.sizes.directory_block_bytes, &mut bytes);
        for row in &self.rows {
            let (key, state) = (&self.keys[row.key.clone()], &self.states[row.state.clone()]);
            let own = match (&extents[row.placed.clone()], &extents[row.extents.clone()]) {
                ([], all) | (all, []) => Cow::Borrowed(all),
                (placed, later) => Cow::Owned([placed, later].concat()),
            };
            let mut pages = own.chunks(self.sizes.extents_per_row());
            let mut previous = pages.next().unwrap_or_default();
            packer.add(key, row.stream, state, previous);
            packer.note_change(row.changed);
            for page in pages {
                let last = &previous[previous.len() - 1];
                let (after, latest) = (last.records.end, last.latest);
                let name = RowKey::name_in(key);
                let part = if name == key {
                    Part::Extents { after, latest }
                } else {
                    Part::LaterExtents { after, latest }
                };
                packer.add(&RowKey { name, part }.to_string(), row.stream, &[], page);
                previous = page;
            }
        }
        let index = packer.finish(self.hashes);
        let first_name =
            index.blocks.first().map(|(first, _)| Box::clone(first)).unwrap_or_default();
        let latest = index.changed.iter().copied().max().unwrap_or_default();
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
            forgotten: LogicalTime::default(),
            tailed: self.tailed,
            changes: ChangeTimes { latest, ..ChangeTimes::default() },
        };
        (bytes, table, index)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_table_fills_up_even_if_all_its_records_are_in_stream_objects() {
        let mut writer =
            TableWriter::new(TableSizes { object_bytes: 10_000, ..TableSizes::default() });
        let row = writer.end_stream("long", NameHash(1), &StreamHead::default());
        assert!(!writer.is_full());
        let (records, latest, block, within) = Default::default();
        let extent = Extent { records, latest, object: Some(ObjectId::default()), block, within };
        writer.place(row, vec![extent; 1000]);
        assert!(writer.is_full());
    }
}
