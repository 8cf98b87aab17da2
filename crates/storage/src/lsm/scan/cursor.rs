//! A scan's place in one run. A row stays in its block until the scan takes it.

use std::cmp::Ordering;
use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use freshet_admission::Tenant;
use freshet_core::codec::DecodeError;
use freshet_core::stream::{ProducerId, ProducerState, StreamHead};
use freshet_core::{HashRange, HashSeed, LogicalTime, StreamId};

use super::ascents::{AscentCount, Ascents};
use super::lost_rows::LostRows;
use super::source::{Block, LastOpenedBlock, RecordSource};
use super::table_stream::TableStream;
use crate::lsm::{
    DirectoryBlock, Index, Part, RowKey, RowValue, Run, RunReader, Table, WholeHead,
    upgrade_directory_block,
};
use crate::{ReadError, timing};

/// What the cursors of one scan have in common.
#[derive(Clone, Copy)]
pub(super) struct ScanScope<'a> {
    pub run_reader: &'a RunReader,
    pub seed: HashSeed,
    pub range: HashRange,
    pub with_records: bool,
}

pub(super) struct Cursor<'a> {
    pub scope: ScanScope<'a>,
    window_bytes: u64,
    /// The rank of the run.
    pub rank: LogicalTime,
    ascents: Ascents,
    /// Those not yet opened.
    tables: VecDeque<&'a Table>,
    open: Option<OpenTable<'a>>,
    /// The rows that have been skipped. `None` if damage is an error.
    pub lost: Option<LostRows>,
    /// The current directory block, unless its rows have all been passed.
    block: Option<Bytes>,
    /// The row that comes next. Between the scan's calls, there is none only at the end of the run.
    front: Option<FrontRow>,
    /// The name in that row's key, or else in the last key that was passed.
    name: Vec<u8>,
    /// Its first bytes, which decide most comparisons.
    name_start: u128,
}

struct FrontRow {
    kind: RowKind,
    /// Its offset in the block, and that of the next row.
    at: Range<usize>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum RowKind {
    Head,
    Extents,
    Forks,
    LaterExtents,
    KeptExtents,
    Producer,
}

struct OpenTable<'a> {
    table: &'a Table,
    index: Arc<Index>,
    /// The number of the directory block to open next.
    next_block: usize,
    directory: TableStream<'a>,
    records: Option<TableStream<'a>>,
    last_block: Option<Arc<Block>>,
    last_opened: LastOpenedBlock,
}

impl<'a> Cursor<'a> {
    /// It has no row until [`skip_to_head`](Self::skip_to_head).
    pub fn new(
        scope: ScanScope<'a>,
        run: &'a Run,
        ascents: Ascents,
        window_bytes: u64,
        lost: Option<LostRows>,
    ) -> Self {
        let (open, block, front, name, name_start) = Default::default();
        let (rank, mut tables) = (run.rank(), VecDeque::from_iter(run.tables()));
        if ascents.may_be_several() {
            // A stream's rows may go on in the table that was written next, whatever that table's first key is.
            tables.make_contiguous().sort_by_key(|table| table.object);
        }
        Self {
            scope,
            window_bytes,
            rank,
            ascents,
            tables,
            open,
            lost,
            block,
            front,
            name,
            name_start,
        }
    }

    /// Passes all rows.
    pub async fn count_ascents(mut self) -> Result<AscentCount, ReadError> {
        self.advance().await?;
        while !self.has_ended() {
            self.advance().await?;
        }
        let has_unread_rows = self.lost.is_some_and(|lost| lost.describe().next().is_some());
        Ok(AscentCount { count: self.ascents.met(), has_unread_rows })
    }

    pub fn has_ended(&self) -> bool {
        self.front.is_none()
    }

    /// The name in the next row's key.
    pub fn name(&self) -> &[u8] {
        &self.name
    }

    #[inline]
    pub fn compare_names(&self, other: &Self) -> Ordering {
        self.name_start.cmp(&other.name_start).then_with(|| self.name.cmp(&other.name))
    }

    fn kind(&self) -> Option<RowKind> {
        self.front.as_ref().map(|front| front.kind)
    }

    /// Whether the next row is of this kind, and of this stream.
    fn is_at(&self, kind: RowKind, name: &str) -> bool {
        self.kind() == Some(kind) && self.name == name.as_bytes()
    }

    pub fn is_at_head(&self) -> bool {
        self.kind() == Some(RowKind::Head)
    }

    pub fn is_at_later_extents(&self, name: &str) -> bool {
        self.is_at(RowKind::LaterExtents, name)
    }

    /// The key and the value of the next row.
    #[inline]
    fn row(&self) -> Result<(&[u8], RowValue<'_>), DecodeError> {
        let (block, front) = self.block.as_ref().zip(self.front.as_ref()).expect("a row is next");
        let found = DirectoryBlock::new(block)?.parts_at(front.at.start)?;
        found.map(|(key, value, _)| (key, value)).ok_or(DecodeError::Malformed)
    }

    pub async fn skip_to_head(&mut self) -> Result<(), ReadError> {
        while !self.is_at_head() {
            self.advance().await?;
            if self.has_ended() {
                break;
            }
        }
        Ok(())
    }

    pub fn whole_head(&self) -> Result<Option<WholeHead>, DecodeError> {
        self.row()?.1.whole_head()
    }

    /// Takes the head row that comes next, and its pages in the same table. Their extents are added to
    /// `sources`. It leaves `stream` empty if a salvage finds the head row malformed.
    pub async fn take_stream(
        &mut self,
        name: &str,
        stream: &mut Option<StreamHead>,
        sources: &mut Vec<RecordSource>,
    ) -> Result<(), ReadError> {
        loop {
            let start = sources.len();
            if let Err(error) = self.decode_row(stream, sources) {
                sources.truncate(start);
                self.skip_block(error.into())?;
            }
            // The futures that wait for the store are large, and rarely needed, so they are boxed.
            if !self.share_last_block(&mut sources[start..]) {
                Box::pin(self.add_blocks(&mut sources[start..])).await?;
            }
            self.advance().await?;
            let has_page = self.is_at(RowKind::Extents, name) || self.is_at(RowKind::Forks, name);
            if !has_page || stream.is_none() {
                return Ok(());
            }
        }
    }

    fn decode_row(
        &self,
        stream: &mut Option<StreamHead>,
        sources: &mut Vec<RecordSource>,
    ) -> Result<(), DecodeError> {
        let (_, row) = self.row()?;
        row.for_each_extent(|extent| sources.push(RecordSource { extent, block: None }))?;
        match stream {
            None => self.table().resolve_readers(stream.insert(row.head()?)),
            Some(head) if self.kind() == Some(RowKind::Forks) => head.absorb(row.head()?),
            Some(_) => {}
        }
        Ok(())
    }

    /// Takes a page of the later extents of the stream that was taken last, if one comes next.
    pub async fn take_later_extents(
        &mut self,
        name: &str,
    ) -> Result<Option<Vec<RecordSource>>, ReadError> {
        if !self.is_at_later_extents(name) {
            return Ok(None);
        }
        Ok(Some(self.take_page().await?.1))
    }

    /// Takes a page of the extents of one of the name's kept streams, if one comes next.
    pub async fn take_kept_extents(
        &mut self,
        name: &str,
    ) -> Result<Option<(StreamId, Vec<RecordSource>)>, ReadError> {
        if !self.is_at(RowKind::KeptExtents, name) {
            return Ok(None);
        }
        self.take_page().await.map(Some)
    }

    async fn take_page(&mut self) -> Result<(StreamId, Vec<RecordSource>), ReadError> {
        let (stream, extents) =
            self.take_part(|row| Ok((row.stream()?, row.extents()?)))?.unwrap_or_default();
        let mut page =
            Vec::from_iter(extents.into_iter().map(|extent| RecordSource { extent, block: None }));
        Box::pin(self.add_blocks(&mut page)).await?;
        self.advance().await?;
        Ok((stream, page))
    }

    /// The ID in the next row, if that is of a producer of this name.
    pub fn peek_producer(&self, name: &str) -> Option<&str> {
        let (key, _) = self.is_at(RowKind::Producer, name).then(|| self.row().ok())??;
        match parse_key(key).ok()?.part {
            Part::Producer(id) => Some(id),
            _ => None,
        }
    }

    /// Takes the producer's row that comes next, and gives its states to `take`, unless a salvage finds it malformed.
    pub async fn take_producer(
        &mut self,
        take: impl FnMut(StreamId, ProducerState),
    ) -> Result<(), ReadError> {
        self.take_part(|row| row.for_each_producer(take))?;
        self.advance().await
    }

    fn take_part<T>(
        &mut self,
        part: impl FnOnce(RowValue) -> Result<T, DecodeError>,
    ) -> Result<Option<T>, ReadError> {
        match self.row().and_then(|(_, row)| part(row)) {
            Ok(part) => Ok(Some(part)),
            Err(error) => self.skip_block(error.into()).map(|()| None),
        }
    }

    fn table(&self) -> &'a Table {
        self.open.as_ref().expect("a row is next").table
    }

    async fn advance(&mut self) -> Result<(), ReadError> {
        if self.step()? { Ok(()) } else { Box::pin(self.open_next_block()).await }
    }

    /// Goes to the next row of the shard within the block. Returns whether there is one.
    fn step(&mut self) -> Result<bool, ReadError> {
        let from = self.front.take().map_or(0, |front| front.at.end);
        match self.find_row(from) {
            Ok(Some(front)) => self.front = Some(front),
            Ok(None) => self.block = None,
            Err(error) => self.skip_block(error)?,
        }
        Ok(self.front.is_some())
    }

    /// Finds the first row of the shard from this offset on, and notes its name. The order of the other
    /// shards' rows is checked too, since a lookup searches among all.
    fn find_row(&mut self, mut start: usize) -> Result<Option<FrontRow>, ReadError> {
        let Some(block) = &self.block else { return Ok(None) };
        let ScanScope { seed, range, .. } = self.scope;
        let hashes = self.table().hashes;
        let is_all_own = range.overlap(hashes) == Some(hashes);
        let block = DirectoryBlock::new(block)?;
        while let Some((key, _, end)) = block.parts_at(start)? {
            let (name, kind) =
                if key.contains(&0) { name_and_kind(key)? } else { (key, RowKind::Head) };
            if kind == RowKind::Head && name <= &self.name[..] && !self.ascents.begin_next() {
                let key = self.table().object_key();
                return Err(ReadError::Damaged(format!("the names in {key} are out of order")));
            }
            name.clone_into(&mut self.name);
            if self.ascents.is_in_wanted() && (is_all_own || range.contains(seed.hash_bytes(name)))
            {
                self.name_start = start_of(name);
                return Ok(Some(FrontRow { kind, at: start..end }));
            }
            start = end;
        }
        Ok(None)
    }

    /// Opens blocks and tables until there is a row, or the run ends.
    async fn open_next_block(&mut self) -> Result<(), ReadError> {
        while self.front.is_none() {
            if let Some(open) = &mut self.open
                && let Some(&(_, at)) = open.index.blocks.get(open.next_block)
            {
                open.next_block += 1;
                let block = Block::new(open.directory.take(at).await, at);
                match block.raw().and_then(|raw| Ok(upgrade_directory_block(raw)?)) {
                    Ok(block) => self.block = Some(block),
                    Err(error) => self.skip_block(error)?,
                }
                self.step()?;
            } else if let Some(table) = self.tables.pop_front() {
                match self.open_table(table).await {
                    Ok(open) => self.open = Some(open),
                    Err(error) => self.skip(error, table.first_name.clone(), None, None)?,
                }
            } else {
                self.open = None;
                break;
            }
        }
        Ok(())
    }

    /// Gives up the rest of the block that was opened last, if it may.
    pub fn skip_block(&mut self, error: ReadError) -> Result<(), ReadError> {
        (self.block, self.front) = (None, None);
        let OpenTable { index, next_block, .. } = self.open.as_ref().expect("a table is open");
        let first = index.blocks[next_block - 1].0.clone();
        let end = index.blocks.get(*next_block).map(|(key, _)| key.clone());
        self.skip(error, first, end, Some(index.clone()))
    }

    /// Notes the loss of the rows from `first` to `end`, or to the end of the table, if it may.
    fn skip(
        &mut self,
        error: ReadError,
        first: Box<str>,
        end: Option<Box<str>>,
        index: Option<Arc<Index>>,
    ) -> Result<(), ReadError> {
        let Some(lost) = self.lost.as_mut().filter(|_| error.is_loss()) else {
            return Err(error);
        };
        let end = end.or_else(|| self.tables.front().map(|next| next.first_name.clone()));
        lost.add(first, end, index);
        Ok(())
    }

    fn open_table(
        &self,
        table: &'a Table,
    ) -> impl Future<Output = Result<OpenTable<'a>, ReadError>> + use<'a> {
        let ScanScope { run_reader, with_records, .. } = self.scope;
        let (start, end) = (table.directory.into(), table.index.offset.into());
        let stream = |part| TableStream::new(run_reader, table, part, self.window_bytes);
        let directory = stream(start..end);
        let records = with_records.then(|| stream(0..start));
        let mut fetch = run_reader.index(Tenant::DEFAULT, table);
        async move {
            // The fetch is shared with loads, and gives up when they must. A scan can wait longer.
            let host = run_reader.bucket().host();
            let deadline = host.now() + timing::BACKGROUND_READ_PATIENCE;
            let index = loop {
                match fetch.await {
                    Err(ReadError::Unavailable(_)) if host.now() < deadline => {
                        fetch = run_reader.index(Tenant::DEFAULT, table)
                    }
                    index => break index?,
                }
            };
            Ok(OpenTable {
                table,
                index,
                next_block: 0,
                directory,
                records,
                last_block: None,
                last_opened: LastOpenedBlock::default(),
            })
        }
    }

    /// Gives the record block that was read last to the sources that lie in it. Returns whether no other is needed.
    fn share_last_block(&self, sources: &mut [RecordSource]) -> bool {
        let Some(OpenTable { records: Some(_), last_block, .. }) = &self.open else { return true };
        sources.iter_mut().filter(|source| source.extent.object.is_none()).all(|source| {
            source.block = last_block.as_ref().filter(|it| it.at == source.extent.block).cloned();
            source.block.is_some()
        })
    }

    /// Reads the record blocks of the sources that lie in the table.
    async fn add_blocks(&mut self, sources: &mut [RecordSource]) -> Result<(), ReadError> {
        let Some(OpenTable { records: Some(records), last_block, last_opened, .. }) =
            &mut self.open
        else {
            return Ok(());
        };
        for source in sources.iter_mut().filter(|source| source.extent.object.is_none()) {
            let at = source.extent.block;
            if last_block.as_ref().is_none_or(|last| last.at != at) {
                let stored = match records.take(at).await {
                    Err(error) if !error.is_damage() => return Err(error),
                    stored => stored,
                };
                *last_block = Some(Block::in_table(stored, at, last_opened.clone()));
            }
            source.block = last_block.clone();
        }
        Ok(())
    }
}

fn parse_key(key: &[u8]) -> Result<RowKey<'_>, DecodeError> {
    RowKey::parse(str::from_utf8(key).map_err(|_| DecodeError::Malformed)?)
}

fn name_and_kind(key: &[u8]) -> Result<(&[u8], RowKind), DecodeError> {
    let RowKey { name, part } = parse_key(key)?;
    let kind = match part {
        Part::Head => RowKind::Head,
        Part::Extents { .. } => RowKind::Extents,
        Part::Forks(_) => RowKind::Forks,
        Part::LaterExtents { .. } => RowKind::LaterExtents,
        Part::KeptExtents { .. } => RowKind::KeptExtents,
        Part::Producer(id) if ProducerId::new(id).is_ok() => RowKind::Producer,
        Part::Producer(_) => return Err(DecodeError::Malformed),
    };
    Ok((name.as_bytes(), kind))
}

/// The first bytes of a name, as a number that sorts like them.
fn start_of(name: &[u8]) -> u128 {
    u128::from_be_bytes(
        name.first_chunk()
            .copied()
            .unwrap_or_else(|| std::array::from_fn(|at| name.get(at).copied().unwrap_or_default())),
    )
}
