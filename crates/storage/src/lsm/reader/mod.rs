//! The run reader: a node's lookups and reads in its shards' runs, and the caches behind them.

mod block_address;
mod blocks;
mod cache;
mod change_scan;
mod changed_blocks;
mod extents;
mod filters;
mod head_blocks;
mod histories;
mod list_scan;
mod long_readers;
mod lookup;
mod opened_blocks;
mod prefetch;
mod read_memory;
mod read_turns;
mod recent_writes;
mod record_reader;
mod segment_budget;
mod segments;
mod swaths;

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::task::Poll;

use bytes::Bytes;
use freshet_admission::FairQueue;
use freshet_core::ObjectId;
use futures::TryStreamExt;
use futures::stream::FuturesOrdered;
use parking_lot::Mutex;

pub(super) use self::block_address::BlockAddress;
use self::cache::Cache;
pub use self::change_scan::{ChangePage, ChangeQuery};
pub(super) use self::extents::{ExtentQuery, ExtentTable, FoundExtents};
pub use self::histories::HistoryKey;
pub use self::list_scan::{ListPlan, ListQuery, ListScan};
use self::long_readers::LongReaders;
pub use self::lookup::HeadRows;
use self::opened_blocks::OpenedBlocks;
use self::read_memory::ReadMemory;
pub use self::read_turns::ReadTurn;
use self::read_turns::ReadTurns;
use self::recent_writes::RecentWrites;
pub use self::record_reader::RecordReader;
use self::segment_budget::SegmentBudget;
use super::{Index, Table, WrittenTable};
use crate::{ReadError, RetryingStore, StorePriority};

/// How many directories may be fetched for reads at once. It is under half of the GETs that reads get, so the reads
/// that have found their extents can also fetch them. The others wait before they have cost a GET.
const SEARCHES_AT_ONCE: u32 = 384;

#[derive(Clone, Copy, Debug)]
pub struct CacheSizes {
    pub index_bytes: usize,
    /// The cache of blocks begins with this limit.
    pub block_bytes: usize,
    /// For objects that this node has just written, which compactions and readers want next.
    pub fresh_bytes: usize,
    /// For blocks that readers are waiting for.
    pub reading_bytes: usize,
    /// What a compaction fetches at once. It holds a few of these for each of its inputs.
    pub window_bytes: usize,
}

pub struct RunReader {
    bucket: RetryingStore,
    pub(super) sizes: CacheSizes,
    /// About the most of a directory that one GET fetches for many lookups. With 0, it is one block.
    segment_bytes: usize,
    segment_budget: SegmentBudget,
    indexes: Cache<Arc<Index>>,
    blocks: Arc<Cache<Bytes>>,
    histories: Cache<Bytes>,
    long_readers: Mutex<LongReaders>,
    opened_blocks: OpenedBlocks,
    recent_writes: Mutex<RecentWrites>,
    /// A block has been asked for, or an object written, since the last rest.
    in_use: AtomicBool,
    read_memory: Arc<ReadMemory>,
    /// Has a permit for each search of a directory on behalf of a read.
    searches: FairQueue,
    turns: ReadTurns,
}

impl RunReader {
    pub fn new(bucket: RetryingStore, sizes: CacheSizes) -> Self {
        // With several stripes, one would evict indexes while the others had room.
        let (indexes, blocks) =
            (Cache::new(sizes.index_bytes, 1), Cache::new(sizes.block_bytes, 4).into());
        let read_memory = ReadMemory::new(sizes.reading_bytes);
        let (long_readers, recent_writes, in_use) = Default::default();
        Self {
            bucket,
            sizes,
            segment_bytes: 0,
            segment_budget: SegmentBudget::default(),
            indexes,
            blocks,
            histories: Cache::new(history_part(sizes.block_bytes), 4),
            long_readers,
            opened_blocks: OpenedBlocks::new(sizes.block_bytes),
            recent_writes,
            in_use,
            read_memory,
            searches: FairQueue::new(SEARCHES_AT_ONCE),
            turns: ReadTurns::new(sizes.reading_bytes),
        }
    }

    /// Lets many lookups at once fetch a directory in segments of this size.
    pub fn with_segments(self, segment_bytes: usize) -> Self {
        Self { segment_bytes, ..self }
    }

    pub fn bucket(&self) -> &RetryingStore {
        &self.bucket
    }

    /// The bucket, for a pass through whole tables and for what that writes.
    pub(crate) fn bucket_for_compaction(&self) -> RetryingStore {
        self.bucket.with_priority(StorePriority::Compaction)
    }

    pub fn cached_bytes(&self) -> u64 {
        let (indexes, blocks) = self.index_and_block_bytes();
        (indexes + blocks + self.recent_writes.lock().bytes()) as u64
    }

    /// Histories count as blocks.
    pub fn index_and_block_bytes(&self) -> (usize, usize) {
        (self.indexes.bytes() as usize, (self.blocks.bytes() + self.histories.bytes()) as usize)
    }

    /// Lets the blocks and histories grow to so many bytes together, or shrinks them to that.
    pub fn limit_blocks(&self, bytes: usize) {
        self.histories.set_limit(history_part(bytes));
        self.blocks.set_limit(bytes.saturating_sub(self.histories.bytes() as usize));
    }

    fn note_use(&self) {
        // Every thread comes here, and only reads can share a line of the processor's cache.
        if !self.in_use.load(Relaxed) {
            self.in_use.store(true, Relaxed);
        }
    }

    /// Lets go of all but the filters, if nothing has been used since the last call.
    pub fn release_if_idle(&self) {
        if !self.in_use.swap(false, Relaxed) {
            self.blocks.clear();
            self.histories.clear();
            *self.recent_writes.lock() = RecentWrites::default();
        }
    }

    /// Keeps at hand what this node has just written.
    pub fn admit(&self, written: &WrittenTable) {
        self.keep(written, 0, &written.object);
    }

    /// The same, but for the records.
    pub(crate) fn admit_directory(&self, written: &WrittenTable) {
        let origin = written.table.offset + u64::from(written.table.directory);
        self.keep(written, origin, &Bytes::copy_from_slice(&written.object[origin as usize..]));
    }

    fn keep(&self, WrittenTable { table, index, .. }: &WrittenTable, origin: u64, bytes: &Bytes) {
        self.note_use();
        self.indexes.insert(table.place(), table.index.raw_bytes, index.clone());
        self.recent_writes.lock().insert(table.object, origin, bytes, self.sizes.fresh_bytes);
    }

    /// Lets go of all that is cached of these tables, but for objects that are still `in_use`.
    /// Left to be evicted, their blocks would fill the cache however little is being read.
    pub fn forget<'a>(
        &self,
        tables: impl IntoIterator<Item = &'a Table>,
        in_use: impl Fn(ObjectId) -> bool,
    ) {
        let mut ends = BTreeMap::new();
        for table in tables {
            self.indexes.remove(table.place());
            if !in_use(table.object) {
                self.recent_writes.lock().remove(table.object);
            }
            let Range { start, end } = table.locate(0..table.bytes());
            ends.insert((table.object, start), (table.object, end));
        }
        self.blocks
            .retain(|place| ends.range(..=place).next_back().is_none_or(|(_, end)| end <= place));
    }

    /// A part of an object that this node wrote not long ago.
    pub(super) fn recent_writes(&self, object: ObjectId, range: Range<u64>) -> Option<Bytes> {
        self.recent_writes.lock().get(object, range)
    }
}

/// The most that histories may take of the memory for blocks.
fn history_part(block_bytes: usize) -> usize {
    block_bytes / 4 * 3
}

/// Runs lookups in several runs at once, and returns their answers from the newest that
/// `is_first_needed` on, or else all. Both are oldest first. Older runs are not waited for, and cannot
/// fail it.
pub(super) async fn back_to<T>(
    lookups: impl DoubleEndedIterator<Item = impl Future<Output = Result<T, ReadError>>>,
    is_first_needed: impl Fn(&T) -> bool,
) -> Result<Vec<T>, ReadError> {
    let (mut lookups, mut answers) = (lookups.rev(), Vec::new());
    let mut newest_first = FuturesOrdered::new();
    // A lookup that is answered from memory may make the older ones needless, so they begin only once one waits.
    for lookup in lookups.by_ref() {
        let mut lookup = Box::pin(lookup);
        let Poll::Ready(answer) = futures::poll!(&mut lookup) else {
            newest_first.push_back(lookup);
            break;
        };
        answers.push(answer?);
        if answers.last().is_some_and(&is_first_needed) {
            break;
        }
    }
    if !newest_first.is_empty() {
        newest_first.extend(lookups.map(Box::pin));
    }
    while !answers.last().is_some_and(&is_first_needed)
        && let Some(answer) = newest_first.try_next().await?
    {
        answers.push(answer);
    }
    answers.reverse();
    Ok(answers)
}
