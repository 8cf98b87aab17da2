//! Compaction: several runs of a shard become one, and large streams get objects of their own.

mod spill;
mod tiers;

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;
use freshet_core::stream::Origin;
use freshet_core::stream::fork::Review;
use freshet_core::{HashRange, HashSeed, Moment, StreamName, Timestamp};
use freshet_host::{Lane, Task};

use self::spill::Spill;
pub use self::tiers::Tiers;
use crate::run::{Archive, Run, Scan, Sizes, Stream, Table, TableWriter, Written};
use crate::{Lease, ReadError, keys};

/// Streams wait in order behind those whose objects are being uploaded, up to these limits.
const WAITING_STREAMS: usize = 16_384;
const PARALLEL_SPILLS: usize = 64;
/// The rest are found by the next merge.
const MOST_EXPIRED: usize = 1 << 20;

pub struct Merge {
    pub archive: Arc<Archive>,
    pub lease: Arc<Lease>,
    pub seed: HashSeed,
    pub sizes: Sizes,
    /// A stream with this much in the inputs' own blocks moves it to a stream object.
    pub stream_object_bytes: usize,
    pub range: HashRange,
    /// Neighbours in the manifest, oldest first.
    pub inputs: Vec<Run>,
    /// The first input is the shard's oldest run, so the merge sees every stream whole.
    pub from_oldest: bool,
}

#[derive(Default)]
pub struct Merged {
    pub tables: Vec<Table>,
    /// Every object that was written: to be deleted if the merge is abandoned.
    pub created: Vec<String>,
    /// Stream objects that the output no longer refers to: to be deleted once it is committed.
    pub retired: Vec<String>,
    /// Streams that seem to have expired, or whose oldest records have. Only their owner can tell,
    /// and it does so in its log.
    pub expired: Vec<StreamName>,
    /// The anchors for which alone something was kept.
    pub reviews: Vec<Review>,
}

#[expect(clippy::large_enum_variant, reason = "nearly every stream is the large variant")]
enum Waiting {
    Ready(Stream),
    Spilling(Task<Result<spill::Spilled, ReadError>>),
}

struct Output<'a> {
    merge: &'a Merge,
    now: Timestamp,
    writer: TableWriter,
    forgotten: Moment,
    merged: Merged,
}

impl Merge {
    pub async fn run(&self) -> Result<Merged, ReadError> {
        let host = self.archive.bucket().host();
        let mut scan = Scan::open(&self.archive, self.seed, self.range, &self.inputs, true).await?;
        let mut output = Output {
            merge: self,
            now: host.wall(),
            writer: self.writer(),
            forgotten: self.inputs[0].tables()[0].forgotten,
            merged: Merged::default(),
        };
        let (mut waiting, mut spills, mut held_bytes) = (VecDeque::new(), 0, 0);
        loop {
            let stream = scan.next().await?;
            let done = stream.is_none();
            if let Some(stream) = stream {
                let (bytes, next) = self.start(stream);
                spills += usize::from(matches!(next, Waiting::Spilling(_)));
                held_bytes += bytes;
                waiting.push_back((bytes, next));
            }
            loop {
                let crowded = waiting.len() > WAITING_STREAMS
                    || spills > PARALLEL_SPILLS
                    || held_bytes > 4 * self.sizes.object_bytes;
                let due = |(_, next): &mut _| done || crowded || matches!(next, Waiting::Ready(_));
                let Some((bytes, next)) = waiting.pop_front_if(due) else { break };
                held_bytes -= bytes;
                match next {
                    Waiting::Ready(stream) => output.add(stream).await?,
                    Waiting::Spilling(task) => {
                        spills -= 1;
                        let spilled = task.await?;
                        output.merged.created.extend(spilled.created);
                        output.add(spilled.stream).await?;
                    }
                }
            }
            if done {
                return Ok(output.finish().await);
            }
        }
    }

    /// It has all its room from the start, since growing would copy the table and leave as much
    /// again with the allocator.
    fn writer(&self) -> TableWriter {
        let input_bytes: u64 = self.inputs.iter().map(|run| run.bytes_in(self.range)).sum();
        let bytes = self.sizes.object_bytes.min(input_bytes as usize);
        let mut writer = TableWriter::new(self.sizes);
        writer.records.reserve(bytes + bytes / 16);
        writer
    }

    /// Also says how much the stream holds in memory while it waits. Even one that has nothing to
    /// upload keeps the blocks that its records are in.
    fn start(&self, mut stream: Stream) -> (usize, Waiting) {
        let Some(rewritten) = spill::plan(self, &mut stream) else {
            let in_tables = stream.sources.iter().filter(|source| source.block.is_some());
            return (in_tables.map(|source| source.extent.bytes()).sum(), Waiting::Ready(stream));
        };
        let (spill, host) = (Spill::new(self, stream, rewritten), self.archive.bucket().host());
        (spill.bytes(), Waiting::Spilling(host.spawn(Lane::Spare, spill.run())))
    }
}

impl Output<'_> {
    async fn add(&mut self, mut stream: Stream) -> Result<(), ReadError> {
        self.merged.retired.append(&mut stream.superseded);
        if self.merge.from_oldest {
            // No older run is left for a tombstone to hide.
            if let Origin::Deleted { cleared } = stream.head.origin {
                self.forgotten = self.forgotten.max(cleared);
                return Ok(());
            }
            let expired = stream.head.lapses().is_some_and(|deadline| deadline <= self.now);
            if expired && self.merged.expired.len() < MOST_EXPIRED {
                self.merged.expired.push(stream.name.clone());
            }
            let anchors =
                stream.head.costly_anchors().take(MOST_EXPIRED - self.merged.reviews.len());
            self.merged.reviews.extend(anchors.map(|(id, anchor)| anchor.review(&stream.name, id)));
        }
        let kept = stream.head.kept();
        for source in stream.sources {
            match &source.block {
                Some(block) => {
                    spill::copy(&source.extent, &block.raw()?, &kept, &mut self.writer.records)?;
                }
                None => self.writer.records.refer(source.extent),
            }
        }
        self.writer.end_stream(stream.name.as_str(), stream.hash, &stream.head);
        if self.writer.is_full() {
            self.end_table().await;
        }
        Ok(())
    }

    async fn end_table(&mut self) {
        let Merge { archive, lease, range, inputs, .. } = self.merge;
        let writer = std::mem::replace(&mut self.writer, self.merge.writer());
        let (bytes, table, index) =
            writer.finish(*range, inputs[inputs.len() - 1].rank(), self.now);
        let object = Bytes::from(bytes.into_boxed_slice());
        let id =
            archive.bucket().upload(lease, keys::run_object, std::slice::from_ref(&object)).await;
        let written =
            Written { table: Table { object: id, ..table }, index: Arc::new(index), object };
        // Only records of the last minutes are worth keeping: their number follows the load, and
        // not the shard's size.
        if inputs.iter().all(|run| run.tables()[0].in_checkpoint) {
            archive.admit(&written);
        } else {
            archive.admit_directory(&written);
        }
        self.merged.created.push(written.table.object_key());
        self.merged.tables.push(written.table);
    }

    async fn finish(mut self) -> Merged {
        // A run that holds nothing still has a table, to remember what has been forgotten.
        if !self.writer.is_empty() || self.merged.tables.is_empty() {
            self.end_table().await;
        }
        let inputs = self.merge.inputs.iter().flat_map(Run::tables);
        let obsoletes = inputs.filter_map(|table| table.obsoletes).min();
        for table in &mut self.merged.tables {
            table.obsoletes = obsoletes.filter(|_| !self.merge.from_oldest);
            table.forgotten = self.forgotten;
        }
        self.merged
    }
}
