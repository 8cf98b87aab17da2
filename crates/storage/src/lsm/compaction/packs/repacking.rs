//! Moving the blocks that are in use out of the packs that must go, before a compaction writes their extents.
//!
//! Such a pack takes one GET, and its blocks are copied as they are stored.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;
use freshet_core::{HashRange, ObjectId, portion};
use freshet_host::{Event, Task, ThreadPool};
use futures::stream::{self, BoxStream, StreamExt};

use super::policy::PackJudge;
use super::survey::{LiveBlocks, PackSurvey};
use super::writer::{PackPlace, PackWriter};
use crate::compression::frame_bytes;
use crate::lsm::{Extent, PackRef, RecordSource, Scan, TableSizes};
use crate::{ReadError, RetryingStore, keys};

/// Those of whole packs also have no more than half a table's bytes together.
const PARALLEL_READS: usize = 64;

pub(crate) struct Repacking {
    live: BTreeMap<ObjectId, LiveBlocks>,
    /// For each pack that has been copied, the old offset and the new place of each stretch of blocks, in order.
    moves: BTreeMap<ObjectId, Vec<(u32, PackPlace)>>,
    /// The extents that return to the table, in order, each with its block.
    unpacked: BoxStream<'static, (Extent, Result<RecordSource, ReadError>)>,
    /// Whether some pack with dead records stays in use.
    pub leaves_dead_records: bool,
    /// Why some pack that was due to be rewritten stays in use.
    pub damage: Option<ReadError>,
}

impl Repacking {
    /// Surveys the packs of the runs in `scan`, and copies the live blocks of those that must go to `writer`.
    ///
    /// A pack from before a split must go whatever it holds, since the other half may delete its part.
    pub async fn run(
        scan: Scan<'_>,
        bucket: RetryingStore,
        (shard, sizes): (HashRange, TableSizes),
        judge: PackJudge,
        writer: &mut PackWriter,
    ) -> Result<Self, ReadError> {
        let most_unpacked = (sizes.object_bytes / size_of::<Extent>()).max(PARALLEL_READS);
        let PackSurvey { packs: live, to_unpack } =
            PackSurvey::of(scan, judge, most_unpacked).await?;
        let (mut moves, mut damage, mut leaves_dead_records) = (BTreeMap::new(), None, false);
        let mut due = Vec::new();
        for (&object, blocks) in &live {
            let is_own = blocks.pack.halvings == PackRef::halvings_of(shard);
            match is_own {
                true if blocks.fill_the_pack() => {}
                true if judge.can_wait(blocks.pack) => leaves_dead_records = true,
                _ => due.push((object, blocks)),
            }
        }

        let mut due = &due[..];
        while !due.is_empty() {
            let count =
                portion(due, sizes.object_bytes.div_ceil(2), |(_, it)| it.span().len()).count();
            let group = due.split_off(..count.min(PARALLEL_READS)).expect("it is a part of them");
            let reads = group.iter().map(|(object, live)| read_live(&bucket, shard, *object, live));
            for (read, (object, live)) in Vec::from_iter(reads).into_iter().zip(group) {
                match read.await {
                    Err(error) if error.is_damage() => damage = Some(error),
                    blocks => {
                        moves.insert(*object, copy(blocks?, live, writer));
                        bucket.host().note(Event::PackRewritten);
                    }
                }
                writer.until_there_is_room().await;
            }
        }

        let unpack = move |extent: Extent| {
            let reader = bucket.clone();
            bucket.host().spawn(ThreadPool::Background, async move {
                let source = RecordSource::unpack(&reader, shard.start, extent.clone()).await;
                (extent, source)
            })
        };
        let unpacked = stream::iter(to_unpack).map(unpack).buffered(PARALLEL_READS).boxed();
        Ok(Self { live, moves, unpacked, leaves_dead_records, damage })
    }

    /// Gives a packed extent its new place, or its block if it returns to the table. The extent must have records
    /// that are kept. Extents must come in the order of the scan, though some may be left out.
    pub async fn apply(&mut self, source: &mut RecordSource) -> Result<(), ReadError> {
        let Extent { object: Some(object), block, .. } = source.extent else { return Ok(()) };
        if self.live.get(&object).is_some_and(|live| live.include(block)) {
            if let Some(moves) = self.moves.get(&object) {
                let (start, to) = moves[moves.partition_point(|(it, _)| *it <= block.offset) - 1];
                let offset = to.offset + (block.offset - start);
                PackPlace { offset, ..to }.give_to(&mut source.extent);
            }
            return Ok(());
        }
        let unpacked = loop {
            let (extent, unpacked) = self.unpacked.next().await.expect("the survey has listed it");
            if extent == source.extent {
                break unpacked;
            }
        };
        match unpacked {
            Err(error) if error.is_damage() => self.damage = Some(error),
            unpacked => *source = unpacked?,
        }
        Ok(())
    }
}

/// Blocks as they are stored, each with its offset.
type StoredBlocks = Vec<(u32, Bytes)>;

/// Fetches and checks a pack's live blocks. Damage to the others does not matter.
fn read_live(
    bucket: &RetryingStore,
    shard: HashRange,
    object: ObjectId,
    live: &LiveBlocks,
) -> Task<Result<StoredBlocks, ReadError>> {
    let (reader, key) = (bucket.clone(), keys::pack(live.pack.shard(shard.start), object));
    let (Range { start, end }, ranges, checksums) =
        (live.span(), live.ranges.clone(), live.checksums);
    let check = move |bytes: Bytes| {
        let blocks = split_into_blocks(&bytes, start, &ranges)?;
        let found: u64 = blocks.iter().map(|(_, block)| u64::from(crc32c::crc32c(block))).sum();
        (found == checksums).then_some(blocks)
    };
    let read = async move { reader.read(&key, start.into()..end.into(), check).await };
    bucket.host().spawn(ThreadPool::Background, read)
}

/// The blocks in these `ranges` of a pack, whose `bytes` begin at `origin`.
fn split_into_blocks(bytes: &Bytes, origin: u32, ranges: &[Range<u32>]) -> Option<StoredBlocks> {
    let mut blocks = Vec::new();
    for range in ranges {
        let mut rest = bytes.get((range.start - origin) as usize..(range.end - origin) as usize)?;
        while !rest.is_empty() {
            let offset = range.end - rest.len() as u32;
            blocks.push((offset, bytes.slice_ref(rest.split_off(..frame_bytes(rest)?)?)));
        }
    }
    Some(blocks)
}

/// Returns the old offset and the new place of each stretch of blocks that have stayed together.
fn copy(blocks: StoredBlocks, live: &LiveBlocks, writer: &mut PackWriter) -> Vec<(u32, PackPlace)> {
    let (mut moves, outlook) = (Vec::<(u32, PackPlace)>::new(), live.outlook());
    for (offset, block) in blocks {
        let place = writer.add(&block, outlook);
        let continues = |(start, to): &(u32, PackPlace)| {
            place == PackPlace { offset: to.offset + (offset - start), ..*to }
        };
        if !moves.last().is_some_and(continues) {
            moves.push((offset, place));
        }
    }
    moves
}
