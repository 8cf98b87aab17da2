//! Walking through runs in the order of names, adding up what they say of each stream.

mod lost_rows;
mod source;
mod table_stream;

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

use freshet_admission::Tenant;
use freshet_core::codec::DecodeError;
use freshet_core::stream::{ProducerId, ProducerState, StreamHead};
use freshet_core::{HashRange, HashSeed, NameHash, Seq, StreamId, StreamName};
use futures::future::try_join_all;

pub(crate) use self::lost_rows::LostRowEffects;
use self::lost_rows::LostRows;
use self::source::{Block, LastOpenedBlock};
pub(crate) use self::source::{RecordSource, load};
use self::table_stream::{TableStream, window_bytes};
use super::{Index, Part, Row, RowKey, Run, RunReader, Table};
use crate::{ReadError, keys, timing};

/// What some runs add up to for one name. Its extents, and the producers that have rows of their own, may be
/// too many for memory, and are taken from the scan afterwards.
pub(crate) struct ScannedStream {
    pub name: StreamName,
    pub hash: NameHash,
    pub head: StreamHead,
}

/// Some consecutive extents of a name. An object's extents may be spread over several pages.
pub(crate) struct ExtentPage {
    pub hash: NameHash,
    pub stream: StreamId,
    /// Whether they belong to an earlier stream of the name, which has been deleted.
    pub is_superseded: bool,
    pub sources: Vec<RecordSource>,
}

impl ExtentPage {
    pub fn object_keys(&self) -> Vec<String> {
        let objects = BTreeSet::from_iter(self.sources.iter().filter_map(RecordSource::object));
        let key = |object| keys::stream_object(self.hash, self.stream, object);
        objects.into_iter().map(key).collect()
    }
}

/// One run's extents of the last stream, as far as they have not been taken.
struct UntakenExtents {
    cursor: usize,
    name: StreamName,
    /// Those from the table of the head. Any later ones are still ahead of the cursor.
    page: ExtentPage,
}

pub(crate) struct Scan<'a> {
    /// Oldest first.
    cursors: Vec<Cursor<'a>>,
    /// The stream that was returned last, unless it has been deleted.
    current: Option<(StreamName, StreamId)>,
    /// Oldest first.
    extents: VecDeque<UntakenExtents>,
    /// What a lost row may have done to that stream.
    doubt: LostRowEffects,
}

impl<'a> Scan<'a> {
    /// Skips the names outside `range`, which a split leaves behind. Reads the tables' record
    /// blocks only `with_records`.
    pub async fn open(
        run_reader: &'a RunReader,
        seed: HashSeed,
        range: HashRange,
        runs: &'a [Run],
        with_records: bool,
    ) -> Result<Self, ReadError> {
        Self::open_with(run_reader, seed, range, runs, with_records, None).await
    }

    /// A scan with records that skips the rows that cannot be read. See [`doubt`](Self::doubt).
    pub async fn salvage(
        run_reader: &'a RunReader,
        seed: HashSeed,
        range: HashRange,
        runs: &'a [Run],
    ) -> Result<Self, ReadError> {
        Self::open_with(run_reader, seed, range, runs, true, Some(LostRows::default())).await
    }

    /// The same without records.
    pub async fn surviving_heads(
        run_reader: &'a RunReader,
        seed: HashSeed,
        range: HashRange,
        runs: &'a [Run],
    ) -> Result<Self, ReadError> {
        Self::open_with(run_reader, seed, range, runs, false, Some(LostRows::default())).await
    }

    async fn open_with(
        run_reader: &'a RunReader,
        seed: HashSeed,
        range: HashRange,
        runs: &'a [Run],
        with_records: bool,
        lost: Option<LostRows>,
    ) -> Result<Self, ReadError> {
        let all_bytes = runs.iter().map(|run| run.bytes_in(range)).sum();
        let cursor = |run: &'a Run| Cursor {
            run_reader,
            seed,
            range,
            with_records,
            window_bytes: window_bytes(run_reader, run.bytes_in(range), all_bytes),
            tables: run.tables(),
            open: None,
            lost: lost.clone(),
            rows: VecDeque::new(),
        };
        let mut cursors: Vec<_> = runs.iter().map(cursor).collect();
        try_join_all(cursors.iter_mut().map(Cursor::refill)).await?;
        Ok(Self {
            cursors,
            current: None,
            extents: VecDeque::new(),
            doubt: LostRowEffects::default(),
        })
    }

    /// What is unknown of the last stream because rows were skipped.
    pub fn doubt(&self) -> LostRowEffects {
        self.doubt
    }

    /// The ranges of keys that were skipped, in words.
    pub fn skipped(&self) -> impl Iterator<Item = String> {
        self.cursors.iter().flat_map(|cursor| &cursor.lost).flat_map(LostRows::describe)
    }

    /// The next stream. Extents and producers of the last one that have not been taken are skipped.
    pub async fn next(&mut self) -> Result<Option<ScannedStream>, ReadError> {
        self.extents.clear();
        for cursor in &mut self.cursors {
            cursor.skip_to_head().await?;
        }
        let fronts = self.cursors.iter().enumerate();
        let fronts = fronts.filter_map(|(at, cursor)| Some((&cursor.rows.front()?.0, at)));
        let Some((name, _)) = fronts.min() else { return Ok(None) };
        let (name, mut sum) = (name.clone(), None::<ScannedStream>);
        self.doubt = LostRowEffects::default();
        for (at, cursor) in self.cursors.iter_mut().enumerate() {
            let Some((stream, sources)) = cursor.take_stream(&name).await? else {
                if cursor.lost.as_ref().is_some_and(|lost| lost.may_include(&name, cursor.seed)) {
                    self.doubt.note_lost_row();
                }
                continue;
            };
            if let Some(sum) = &mut sum
                && self.doubt.may_be_longer
                && stream.head.next > Seq(0)
            {
                sum.head.replace_lost_cohorts(&stream.head);
            }
            let follows_lost_row = self.doubt.note_row(&stream.head);
            let page = ExtentPage {
                hash: stream.hash,
                stream: stream.head.id,
                is_superseded: false,
                sources,
            };
            // A lost row between two streams must have deleted the older, and created the newer.
            let continues = |sum: &&mut ScannedStream| {
                !(stream.head.is_fresh_start() || follows_lost_row && sum.head.id != stream.head.id)
            };
            if let Some(sum) = sum.as_mut().filter(continues) {
                sum.head.absorb(stream.head);
            } else {
                self.extents.iter_mut().for_each(|older| older.page.is_superseded = true);
                if let Some(earlier) = sum.replace(stream) {
                    self.doubt.note_replaced(&earlier.head);
                }
            }
            self.extents.push_back(UntakenExtents { cursor: at, name: name.clone(), page });
        }
        let head = sum.as_ref().map(|sum| &sum.head).filter(|head| !head.is_deleted());
        self.current = head.map(|head| (name, head.id));
        Ok(sum)
    }

    /// The next page of the last name's extents: first those of its earlier streams, and then the stream's own,
    /// in the order of their records.
    pub async fn next_extents(&mut self) -> Result<Option<ExtentPage>, ReadError> {
        while let Some(UntakenExtents { cursor, name, page }) = self.extents.front_mut() {
            if !page.sources.is_empty() {
                return Ok(Some(ExtentPage {
                    sources: std::mem::take(&mut page.sources),
                    ..*page
                }));
            }
            match self.cursors[*cursor].take_later_extents(name).await? {
                Some(sources) => page.sources = sources,
                None => drop(self.extents.pop_front()),
            }
        }
        Ok(None)
    }

    /// Takes the last name's extents, and fails if any of their blocks in tables cannot be read.
    pub async fn check_blocks(&mut self) -> Result<(), ReadError> {
        while let Some(page) = self.next_extents().await? {
            let mut blocks = page.sources.iter().filter_map(|source| source.block.as_ref());
            blocks.try_for_each(|block| block.raw().map(drop))?;
        }
        Ok(())
    }

    /// The next producer row of the last stream, in the order of IDs, summed over the runs. Those
    /// of deleted streams are left out, and that is how they leave the bucket.
    pub async fn next_producer(
        &mut self,
    ) -> Result<Option<(ProducerId, ProducerState)>, ReadError> {
        assert!(self.extents.is_empty(), "a stream's extents come before its producers");
        let Some(stream) = &self.current else { return Ok(None) };
        let fronts = self.cursors.iter().filter_map(|cursor| cursor.peek_producer(stream));
        let Some(id) = fronts.min().cloned() else { return Ok(None) };
        let mut sum: Option<ProducerState> = None;
        for cursor in &mut self.cursors {
            if cursor.peek_producer(stream) == Some(&id)
                && let Some((_, Decoded::Producer(.., newer))) = cursor.rows.pop_front()
            {
                match &mut sum {
                    Some(sum) => sum.absorb(newer),
                    None => sum = Some(newer),
                }
                cursor.refill().await?;
            }
        }
        Ok(sum.map(|sum| (id, sum)))
    }
}

struct Cursor<'a> {
    run_reader: &'a RunReader,
    seed: HashSeed,
    range: HashRange,
    with_records: bool,
    window_bytes: u64,
    /// Those not yet opened.
    tables: &'a [Table],
    open: Option<OpenTable<'a>>,
    /// The rows that have been skipped. `None` if damage is an error.
    lost: Option<LostRows>,
    /// The rest of the current directory block, as yet without record blocks.
    rows: VecDeque<(StreamName, Decoded)>,
}

/// A row, by its kind.
enum Decoded {
    Head(Box<ScannedStream>, Vec<RecordSource>),
    Extents(Vec<RecordSource>),
    Forks(Box<StreamHead>),
    LaterExtents(Vec<RecordSource>),
    Producer(StreamId, ProducerId, ProducerState),
}

impl Decoded {
    fn new(name: &StreamName, hash: NameHash, part: Part, row: Row) -> Result<Self, DecodeError> {
        let source = |extent| RecordSource { extent, block: None };
        let sources = || Ok(row.extents()?.into_iter().map(source).collect());
        Ok(match part {
            Part::Head => {
                let stream = ScannedStream { name: name.clone(), hash, head: row.head()? };
                Self::Head(Box::new(stream), sources()?)
            }
            Part::Extents { .. } => Self::Extents(sources()?),
            Part::Forks(_) => Self::Forks(Box::new(row.head()?)),
            Part::LaterExtents { .. } => Self::LaterExtents(sources()?),
            Part::Producer(id) => {
                let id = ProducerId::new(id).map_err(|_| DecodeError::Malformed)?;
                Self::Producer(row.stream, id, row.producer()?)
            }
        })
    }
}

struct OpenTable<'a> {
    table: &'a Table,
    index: Arc<Index>,
    /// The number of the directory block to decode next.
    next_block: usize,
    directory: TableStream<'a>,
    records: Option<TableStream<'a>>,
    last_block: Option<Arc<Block>>,
    last_opened: LastOpenedBlock,
}

impl<'a> Cursor<'a> {
    /// Takes the head row of `name` and its pages in the same table, if they come next.
    async fn take_stream(
        &mut self,
        name: &StreamName,
    ) -> Result<Option<(ScannedStream, Vec<RecordSource>)>, ReadError> {
        let mut stream: Option<(ScannedStream, Vec<RecordSource>)> = None;
        loop {
            let belongs = |(own, row): &mut (StreamName, Decoded)| match row {
                Decoded::Head(..) => stream.is_none() && own == name,
                Decoded::Extents(_) | Decoded::Forks(_) => own == name,
                Decoded::LaterExtents(..) | Decoded::Producer(..) => false,
            };
            let Some((_, row)) = self.rows.pop_front_if(belongs) else { return Ok(stream) };
            match (row, &mut stream) {
                (Decoded::Head(first, mut sources), _) => {
                    self.add_blocks(&mut sources).await?;
                    stream = Some((*first, sources));
                }
                (Decoded::Extents(mut page), Some((_, sources))) => {
                    self.add_blocks(&mut page).await?;
                    sources.extend(page);
                }
                (Decoded::Forks(page), Some((stream, _))) => stream.head.absorb(*page),
                // A page whose head row was skipped.
                _ if self.lost.is_some() => {}
                _ => return Err(DecodeError::Malformed.into()),
            }
            self.refill().await?;
        }
    }

    /// Takes a page of the later extents of the stream that was taken last, if one comes next.
    async fn take_later_extents(
        &mut self,
        name: &StreamName,
    ) -> Result<Option<Vec<RecordSource>>, ReadError> {
        let belongs = |(own, row): &mut (StreamName, Decoded)| {
            own == name && matches!(row, Decoded::LaterExtents(_))
        };
        let Some((_, Decoded::LaterExtents(mut page))) = self.rows.pop_front_if(belongs) else {
            return Ok(None);
        };
        self.add_blocks(&mut page).await?;
        self.refill().await?;
        Ok(Some(page))
    }

    async fn skip_to_head(&mut self) -> Result<(), ReadError> {
        while self.rows.pop_front_if(|(_, row)| !matches!(row, Decoded::Head(..))).is_some() {
            self.refill().await?;
        }
        Ok(())
    }

    /// The ID in the next row, if that is of a producer of this stream.
    fn peek_producer(&self, (name, stream): &(StreamName, StreamId)) -> Option<&ProducerId> {
        match self.rows.front()? {
            (own, Decoded::Producer(of, id, _)) if of == stream && own == name => Some(id),
            _ => None,
        }
    }

    async fn refill(&mut self) -> Result<(), ReadError> {
        while self.rows.is_empty() {
            if let Some(open) = &mut self.open
                && let Some((first, at)) = open.index.blocks.get(open.next_block).cloned()
            {
                open.next_block += 1;
                let (table, index, next_block) = (open.table, open.index.clone(), open.next_block);
                let block = Block::new(open.directory.take(at).await, at);
                if let Err(error) = block.raw().and_then(|raw| Ok(self.decode(table, &raw)?)) {
                    let end = index.blocks.get(next_block).map(|(key, _)| key.clone());
                    self.skip(error, first, end, Some(index))?;
                }
            } else if let Some(table) = self.tables.split_off_first() {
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

    /// Notes the loss of the rows from `first` to `end`, or to the end of the table, if it may.
    fn skip(
        &mut self,
        error: ReadError,
        first: Box<str>,
        end: Option<Box<str>>,
        index: Option<Arc<Index>>,
    ) -> Result<(), ReadError> {
        let Some(lost) = self.lost.as_mut().filter(|_| error.is_damage()) else {
            return Err(error);
        };
        let end = end.or_else(|| self.tables.first().map(|next| next.first_name.clone()));
        lost.add(first, end, index);
        Ok(())
    }

    fn open_table(
        &self,
        table: &'a Table,
    ) -> impl Future<Output = Result<OpenTable<'a>, ReadError>> + use<'a> {
        let (start, end) = (table.directory.into(), table.index.offset.into());
        let stream = |part| TableStream::new(self.run_reader, table, part, self.window_bytes);
        let directory = stream(start..end);
        let records = self.with_records.then(|| stream(0..start));
        let (run_reader, mut fetch) =
            (self.run_reader, self.run_reader.index(Tenant::DEFAULT, table));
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

    fn decode(&mut self, table: &Table, block: &[u8]) -> Result<(), DecodeError> {
        let mut last: Option<(StreamName, NameHash)> = None;
        for row in Row::all(block) {
            let row = row?;
            let key = RowKey::parse(row.key)?;
            let (name, hash) = match &last {
                Some(same) if same.0.as_str() == key.name => same,
                _ => {
                    let name = StreamName::new(key.name).map_err(|_| DecodeError::Malformed)?;
                    let hash = self.seed.hash(&name);
                    last.insert((name, hash))
                }
            };
            if self.range.contains(*hash) {
                let mut row = Decoded::new(name, *hash, key.part, row)?;
                if let Decoded::Head(stream, _) = &mut row {
                    table.resolve_readers(&mut stream.head);
                }
                self.rows.push_back((name.clone(), row));
            }
        }
        Ok(())
    }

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
