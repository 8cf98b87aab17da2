//! Walking through runs in the order of names, adding up what they say of each stream.

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;
use freshet_core::codec::{self, DecodeError};
use freshet_core::stream::Head;
use freshet_core::{HashRange, HashSeed, NameHash, StreamName};
use futures::future::try_join_all;

use super::{Archive, Block, BlockRef, Extent, Index, Row, Run, Source, Table};
use crate::{ReadError, keys};

/// What some runs add up to for one name.
pub(crate) struct Stream {
    pub name: StreamName,
    pub hash: NameHash,
    pub head: Head,
    pub sources: Vec<Source>,
    /// The stream objects of earlier streams of this name.
    pub superseded: Vec<String>,
}

impl Stream {
    pub fn object_keys(&self) -> Vec<String> {
        let mut objects: Vec<_> = self.sources.iter().filter_map(|s| s.extent.object).collect();
        objects.sort_unstable();
        objects.dedup();
        objects
            .into_iter()
            .map(|object| keys::stream_object(self.hash, self.head.id, object))
            .collect()
    }

    fn absorb(&mut self, newer: Self) {
        if newer.head.is_fresh_start() {
            self.superseded.extend(self.object_keys());
            self.sources.clear();
        }
        self.head.absorb(newer.head);
        self.sources.extend(newer.sources);
    }
}

pub(crate) struct Scan<'a> {
    /// Oldest first.
    cursors: Vec<Cursor<'a>>,
}

impl<'a> Scan<'a> {
    /// Skips the names outside `range`, which a split leaves behind. Reads the tables' record
    /// blocks only `with_records`.
    pub async fn open(
        archive: &'a Archive,
        seed: HashSeed,
        range: HashRange,
        runs: &'a [Run],
        with_records: bool,
    ) -> Result<Self, ReadError> {
        let cursor = |run: &'a Run| Cursor {
            archive,
            seed,
            range,
            with_records,
            tables: run.tables(),
            open: OpenTable::default(),
            streams: VecDeque::new(),
        };
        let mut cursors: Vec<_> = runs.iter().map(cursor).collect();
        try_join_all(cursors.iter_mut().map(Cursor::refill)).await?;
        Ok(Self { cursors })
    }

    pub async fn next(&mut self) -> Result<Option<Stream>, ReadError> {
        let fronts = self
            .cursors
            .iter()
            .enumerate()
            .filter_map(|(at, c)| Some((&c.streams.front()?.name, at)));
        let Some((_, oldest)) = fronts.min() else { return Ok(None) };
        let mut sum: Option<Stream> = None;
        for cursor in &mut self.cursors[oldest..] {
            let same = |stream: &mut Stream| sum.as_ref().is_none_or(|sum| sum.name == stream.name);
            match (cursor.streams.pop_front_if(same), &mut sum) {
                (Some(newer), Some(sum)) => sum.absorb(newer),
                (Some(oldest), None) => sum = Some(oldest),
                (None, _) => continue,
            }
            cursor.refill().await?;
        }
        Ok(sum)
    }
}

struct Cursor<'a> {
    archive: &'a Archive,
    seed: HashSeed,
    range: HashRange,
    with_records: bool,
    /// Those not yet opened.
    tables: &'a [Table],
    open: OpenTable,
    /// The rest of the current directory block.
    streams: VecDeque<Stream>,
}

#[derive(Default)]
struct OpenTable {
    bytes: Bytes,
    directory: VecDeque<BlockRef>,
    /// Where `bytes` begin in the table.
    origin: u64,
    last_block: Option<Arc<Block>>,
}

impl Cursor<'_> {
    async fn refill(&mut self) -> Result<(), ReadError> {
        while self.streams.is_empty() {
            if let Some(block) = self.open.directory.pop_front() {
                self.decode(block)?;
            } else if let Some(table) = self.tables.split_off_first() {
                self.open = self.fetch(table).await?;
            } else {
                break;
            }
        }
        Ok(())
    }

    async fn fetch(&self, table: &Table) -> Result<OpenTable, ReadError> {
        let origin = if self.with_records { 0 } else { table.directory.into() };
        let open = |bytes: Bytes| {
            let sound = !self.with_records || crc32c::crc32c(&bytes) == table.checksum;
            let index = Index::decode(&table.index.open(&bytes, origin).filter(|_| sound)?).ok()?;
            let directory: VecDeque<_> = index.blocks.into_iter().map(|(_, block)| block).collect();
            let sound =
                self.with_records || directory.iter().all(|b| b.stored(&bytes, origin).is_some());
            sound.then_some(OpenTable { bytes, directory, origin, last_block: None })
        };
        let range = table.locate(origin..table.bytes());
        match self.archive.fresh(table.object, range.clone()).and_then(open) {
            Some(table) => Ok(table),
            None => self.archive.bucket.read(&table.object_key(), range, open).await,
        }
    }

    fn decode(&mut self, block: BlockRef) -> Result<(), DecodeError> {
        let block = block.open(&self.open.bytes, self.open.origin).ok_or(DecodeError::Malformed)?;
        let mut rest = &block[..];
        while !rest.is_empty() {
            let row: Row = codec::take(&mut rest)?;
            let name = StreamName::new(row.name).map_err(|_| DecodeError::Malformed)?;
            let hash = self.seed.hash(&name);
            if self.range.contains(hash) {
                let sources =
                    row.extents()?.into_iter().map(|extent| self.source(extent)).collect();
                let (head, superseded) = (row.head()?, Vec::new());
                self.streams.push_back(Stream { name, hash, head, sources, superseded });
            }
        }
        Ok(())
    }

    fn source(&mut self, extent: Extent) -> Source {
        let OpenTable { bytes, last_block, .. } = &mut self.open;
        let block = (self.with_records && extent.object.is_none()).then(|| {
            last_block.take_if(|last| last.at != extent.block);
            last_block.get_or_insert_with(|| Block::new(bytes.clone(), extent.block)).clone()
        });
        Source { extent, block }
    }
}
