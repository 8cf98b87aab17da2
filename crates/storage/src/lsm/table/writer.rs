//! Writing a table, one row after another in the order of their keys.

use std::borrow::Cow;
use std::fmt::Write;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use freshet_core::cluster::{ClusterVersion, SupportedVersions};
use freshet_core::stream::{ProducerId, ProducerState, StreamHead, TailState};
use freshet_core::{HashRange, LogicalTime, NameHash, ObjectId, StreamId, StreamName, Timestamp};

use super::directory::{DirectoryBlockWriter, NewRow};
use super::filter::Filter;
use super::key::separator;
use super::row_state::RowState;
use super::stems::add_stems;
use super::{
    BlockRef, ChangeTimes, Extent, Index, Part, RecordBlocks, RowKey, StreamRef, Table,
    TableSource, WholeHead,
};

const USUAL_KEY_BYTES: usize = 48;
const USUAL_STATE_BYTES: usize = 128;

/// The sizes that blocks and objects are filled to, and their format.
#[derive(Clone, Copy, Debug)]
pub struct TableSizes {
    /// The cluster's version. The default is one that every member supports.
    pub version: ClusterVersion,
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
            version: SupportedVersions::THIS_RELEASE.oldest,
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
    /// The time that those in the rows count from. It is the first head's.
    time: Option<Timestamp>,
    hashes: Vec<u64>,
    /// About the number of rows in the whole run, by which the filter is sized. It can stay 0 for a small run.
    pub run_rows: usize,
    /// The number of head rows with a whole head, less the number that have none and need one.
    whole_head_lead: isize,
    expires: Option<Timestamp>,
    tailed: TailState,
}

struct OpenRow {
    stream: StreamId,
    key: Range<u32>,
    state: Range<u32>,
    whole_head: Range<u32>,
    /// Only a head row and a row of later or kept extents have any. They are cut into pages when the table is finished.
    extents: Range<u32>,
    /// The extents that were [placed](TableWriter::place) later, and come before those.
    placed: Range<u32>,
    /// 0 in all but a head row.
    changed: Timestamp,
}

impl TableWriter {
    pub fn new(sizes: TableSizes) -> Self {
        let records = RecordBlocks::new(sizes.record_block_bytes);
        let (rows, keys, states, time, hashes, run_rows, whole_head_lead, expires, tailed) =
            Default::default();
        Self {
            sizes,
            records,
            rows,
            keys,
            states,
            time,
            hashes,
            run_rows,
            whole_head_lead,
            expires,
            tailed,
        }
    }

    /// Makes room for about so many streams, and so many bytes of compressed blocks. All at once, since
    /// growing would copy the table and leave as much again with the allocator.
    pub fn reserve(&mut self, streams: usize, stored_bytes: usize) {
        self.records.reserve(stored_bytes, streams);
        self.rows.reserve(streams);
        self.hashes.reserve(streams);
        self.keys.reserve(streams * USUAL_KEY_BYTES);
        self.states.reserve(streams * USUAL_STATE_BYTES);
    }

    pub fn is_empty(&self) -> bool {
        self.rows.is_empty()
    }

    pub fn is_full(&self) -> bool {
        let rows = self.keys.len() + self.states.len() + self.rows.len() * size_of::<OpenRow>() / 2;
        self.records.bytes() + rows >= self.sizes.object_bytes
    }

    /// Adds the stream's head and its fork references. Returns the number of its head row.
    pub fn end_stream(&mut self, name: &str, hash: NameHash, head: &StreamHead) -> usize {
        let last_key = self.rows.last().map(|row| &self.keys[row.key.start as usize..]);
        assert!(last_key < Some(name), "a table's names must ascend");
        // The feeds of release 0.4.0 find an undeletion only by the time of the last change.
        if self.sizes.version < ClusterVersion::V4 && head.changed < head.last_event() {
            return self.end_stream(
                name,
                hash,
                &StreamHead { changed: head.last_event(), ..head.clone() },
            );
        }
        let paged = head.page_fork_refs(self.sizes.fork_refs_per_row());
        let inline = paged.as_ref().map_or(head, |(bare, _)| bare);
        let state = self.add_head(inline);
        let row = self.add_row(RowKey { name, part: Part::Head }, head.id, state);
        self.rows[row].extents = self.records.end_stream();
        self.whole_head_lead -= isize::from(!head.is_fresh_start());
        self.rows[row].changed = head.last_event();
        self.hashes.push(hash.0);
        for (page, number) in paged.iter().flat_map(|(_, pages)| pages).zip(0..) {
            let state = self.add_head(page);
            self.add_row(RowKey { name, part: Part::Forks(number) }, head.id, state);
        }
        // A fork may have gone unannounced at any time.
        let doubted = head.costly_fork_refs().next().map(|_| Timestamp(0));
        self.expires = self.expires.into_iter().chain(head.next_deadline()).chain(doubted).min();
        if head.is_tailed() {
            self.tailed = TailState::Now;
        }
        row
    }

    /// Gives a whole head to a head row that is not a fresh start. One that is needs none.
    pub fn add_whole_head(&mut self, row: usize, whole: &WholeHead<impl AsRef<[u8]>>) {
        self.rows[row].whole_head = self.add_state(|out| out.extend_from_slice(whole.0.as_ref()));
        self.whole_head_lead += 2;
    }

    /// Adds the records since the last row as [later extents](Part::LaterExtents) of a stream whose head is in
    /// an earlier table. They follow the extent `previous`. Returns the number of their row.
    pub fn end_later_extents(&mut self, name: &str, stream: StreamId, previous: &Extent) -> usize {
        let part = Part::LaterExtents { after: previous.records.end, latest: previous.latest };
        let row = self.add_row(RowKey { name, part }, stream, 0..0);
        self.rows[row].extents = self.records.end_stream();
        row
    }

    /// Adds the records since the last row as those of a [kept](Part::KeptExtents) stream of the name that was ended last.
    /// They follow the extent `previous`, if there is one. Add such streams in the order of their IDs.
    pub fn end_kept_extents(
        &mut self,
        name: &str,
        stream: StreamId,
        previous: Option<&Extent>,
    ) -> usize {
        let (after, latest) = previous.map(|it| (it.records.end, it.latest)).unwrap_or_default();
        let row = self.add_row(
            RowKey { name, part: Part::KeptExtents { stream, after, latest } },
            stream,
            0..0,
        );
        self.rows[row].extents = self.records.end_stream();
        row
    }

    /// Notes that something in the table is due to be dropped at this time.
    pub fn note_expiry(&mut self, at: Timestamp) {
        self.expires = self.expires.into_iter().chain([at]).min();
    }

    /// Adds a producer of the name that was ended last, in this table or the one before, with its state in each of
    /// the name's streams that has one. Add them in the order of their IDs.
    pub fn add_producer(
        &mut self,
        name: &StreamName,
        hash: NameHash,
        id: &ProducerId,
        states: &[(StreamId, ProducerState)],
    ) {
        let Some(((stream, first), others)) = states.split_first() else { return };
        let (key, hash) = StreamRef { name, hash, id: *stream }.producer_key(id);
        let state = self.add_state(|out| RowState::put_producer(first, others, out));
        self.add_row(key, *stream, state);
        self.hashes.push(hash.0);
    }

    fn add_head(&mut self, head: &StreamHead) -> Range<u32> {
        let time = *self.time.get_or_insert(head.touched);
        self.add_state(|out| RowState::put_head(head, time, out))
    }

    fn add_state(&mut self, put: impl FnOnce(&mut Vec<u8>)) -> Range<u32> {
        let start = self.states.len() as u32;
        put(&mut self.states);
        start..self.states.len() as u32
    }

    fn add_row(&mut self, key: RowKey, stream: StreamId, state: Range<u32>) -> usize {
        let key_start = self.keys.len() as u32;
        match key.part {
            Part::Head => self.keys.push_str(key.name),
            _ => write!(self.keys, "{key}").expect("a string takes any text"),
        }
        self.rows.push(OpenRow {
            stream,
            key: key_start..self.keys.len() as u32,
            state,
            whole_head: 0..0,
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
        mut self,
        hashes: HashRange,
        rank: LogicalTime,
        now: Timestamp,
    ) -> (Vec<u8>, Table, Index) {
        let (mut bytes, extents) = self.records.finish();
        let directory = bytes.len() as u32;
        let time = self.time.unwrap_or_default();
        let mut packer = DirectoryPacker::new(self.sizes.directory_block_bytes, time, &mut bytes);
        let at = |part: &Range<u32>| part.start as usize..part.end as usize;
        let state = |part| RowState::split(&self.states[at(part)]).expect("it was written here");
        for row in &self.rows {
            let (key, stream) = (&self.keys[at(&row.key)], row.stream);
            let own = match (&extents[at(&row.placed)], &extents[at(&row.extents)]) {
                ([], all) | (all, []) => Cow::Borrowed(all),
                (placed, later) => Cow::Owned([placed, later].concat()),
            };
            let mut pages = own.chunks(self.sizes.extents_per_row());
            let mut previous = pages.next().unwrap_or_default();
            let (state, whole_head) = (state(&row.state), state(&row.whole_head));
            packer.add(NewRow { key, stream, state, whole_head, extents: previous }, row.changed);
            for page in pages {
                let last = &previous[previous.len() - 1];
                let (after, latest) = (last.records.end, last.latest);
                let RowKey { name, part } = RowKey::parse(key).expect("it was written here");
                let part = match part {
                    Part::Head => Part::Extents { after, latest },
                    Part::KeptExtents { .. } => Part::KeptExtents { stream, after, latest },
                    _ => Part::LaterExtents { after, latest },
                };
                let key = &RowKey { name, part }.to_string();
                packer
                    .add(NewRow { key, stream, extents: page, ..NewRow::default() }, Timestamp(0));
                previous = page;
            }
        }
        let names = self.rows.iter().map(|row| &self.keys[at(&row.key)]);
        let names = names.filter(|key| !key.contains('\0'));
        let stem_depth = add_stems(names, self.run_rows, &mut self.hashes);
        let filter = Filter::new(self.hashes, Filter::bits_for(self.run_rows));
        let index = packer.finish(filter, stem_depth, self.whole_head_lead > 0);
        let first_name =
            index.blocks.first().map(|(first, _)| Box::clone(first)).unwrap_or_default();
        let latest = index.changed.iter().copied().max().unwrap_or_default();
        let version = self.sizes.version;
        let table = Table {
            object: ObjectId::default(),
            offset: 0,
            directory,
            index: BlockRef::write_index(version, &index.encode(), &mut bytes),
            rank,
            first_name,
            hashes,
            written: now,
            source: TableSource::Compaction,
            obsoletes: None,
            expires: self.expires,
            forgotten: LogicalTime::default(),
            tailed: self.tailed,
            changes: ChangeTimes { latest, ..ChangeTimes::default() },
        };
        (bytes, table, index)
    }
}

/// Packs rows into directory blocks, onto the end of a table.
struct DirectoryPacker<'a> {
    block_bytes: usize,
    table: &'a mut Vec<u8>,
    /// The index's entry for each block. That of the open block has no place yet.
    blocks: Vec<(Box<str>, BlockRef)>,
    /// The time of the latest change in each block.
    changed: Vec<Timestamp>,
    swaths: Vec<Range<u32>>,
    open: DirectoryBlockWriter,
    /// The last key of the last block that was closed.
    previous_key: String,
}

impl<'a> DirectoryPacker<'a> {
    fn new(block_bytes: usize, time: Timestamp, table: &'a mut Vec<u8>) -> Self {
        let (blocks, changed, swaths, previous_key) = Default::default();
        let open = DirectoryBlockWriter::new(time);
        Self { block_bytes, table, blocks, changed, swaths, open, previous_key }
    }

    /// Adds the row of a stream that has last `changed` at this time.
    fn add(&mut self, row: NewRow, changed: Timestamp) {
        if self.open.is_empty() {
            self.blocks.push((separator(&self.previous_key, row.key).into(), BlockRef::default()));
            self.changed.push(changed);
            self.swaths.push(0..0);
        }
        let latest = self.changed.last_mut().expect("the block's first row added its entry");
        *latest = changed.max(*latest);
        // A table's records lie in the order of their rows.
        let swath = self.swaths.last_mut().expect("the block's first row added its entry");
        for Extent { block, .. } in row.extents.iter().filter(|extent| extent.object.is_none()) {
            let start = if swath.end == 0 { block.offset } else { swath.start };
            *swath = start..block.offset + block.stored_bytes;
        }
        self.open.add(row);
        if self.open.unpacked_bytes() >= self.block_bytes {
            row.key.clone_into(&mut self.previous_key);
            self.close_block();
        }
    }

    fn finish(mut self, filter: Filter, stem_depth: u8, has_whole_heads: bool) -> Index {
        if !self.open.is_empty() {
            self.close_block();
        }
        let Self { blocks, changed, swaths, .. } = self;
        Index { filter, stem_depth, blocks, changed, has_whole_heads, swaths }
    }

    fn close_block(&mut self) {
        let (_, block) = self.blocks.last_mut().expect("the block's first row added its entry");
        *block = self.open.finish(|raw| BlockRef::write(raw, self.table));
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
        let extent = Extent {
            records,
            latest,
            object: Some(ObjectId::default()),
            pack: None,
            block,
            within,
        };
        writer.place(row, vec![extent; 1000]);
        assert!(writer.is_full());
    }
}
